//! Framing, the handshake and TLS, over in-memory streams and loopback sockets.

use std::time::Duration;

use bytes::Bytes;
use slotdb_format::ids::DatabaseId;
use slotdb_format::limits::MAX_FRAME_BYTES;
use slotdb_format::wire::{CLIENT_PROTOCOL_VERSION, Hello, HelloResponse};
use slotdb_net::{ClientTls, Connection, NetError, ServerTls, negotiate_protocol, open_socket};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional, duplex};
use tokio::net::{TcpListener, TcpStream};

const DATABASE_ID: DatabaseId = DatabaseId(5);

fn create_hello() -> Hello {
    Hello {
        protocol_version: CLIENT_PROTOCOL_VERSION,
        is_peer: false,
        database_id: None,
        token: Some("token".to_owned()),
    }
}

fn create_tls_pair(name: &str) -> (ClientTls, ServerTls) {
    let certified = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
    let (certificate, key) = (certified.cert.pem(), certified.signing_key.serialize_pem());
    (
        ClientTls::from_pem(certificate.as_bytes()).unwrap(),
        ServerTls::from_pem(certificate.as_bytes(), key.as_bytes()).unwrap(),
    )
}

/// Returns the connecting side's result.
async fn run_handshake(
    hello: Hello,
    client_tls: Option<ClientTls>,
    server_tls: Option<ServerTls>,
) -> Result<DatabaseId, NetError> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let authorize = |hello: &Hello| hello.token.clone().ok_or_else(|| NetError::Denied("no token".to_owned()));
        let mut connection = Connection::accept(listener.accept().await?.0, server_tls.as_ref()).await?;
        connection.receive_hello(DATABASE_ID, authorize).await
    });
    Connection::connect(&address, client_tls.as_ref()).await?.send_hello(&hello).await
}

#[tokio::test]
async fn trailing_bytes_arrive_in_order_with_other_messages() {
    let (near, far) = duplex(1000);
    let (mut sender, mut receiver) = (Connection::from_stream(near), Connection::from_stream(far));
    let messages = [0, 5, 70_000, 700_000, 200, 70_000]
        .map(|length| (length, Bytes::from_iter((0..length).map(|index: u32| index as u8))));
    for (number, bytes) in &messages {
        sender.writer.queue_message_with_trailing_bytes(&(number, Bytes::new()), bytes.clone()).unwrap();
        sender.writer.queue_message(number).unwrap();
        // Leaves the next message behind a partial write.
        futures::FutureExt::now_or_never(sender.writer.flush()).transpose().unwrap();
    }
    assert!(sender.writer.get_queued_bytes() > 800_000);
    let receive_all = async {
        for message in &messages {
            assert!(receiver.reader.read_message::<(u32, Bytes)>().await.unwrap() == *message);
            assert_eq!(receiver.reader.read_message::<u32>().await.unwrap(), message.0);
        }
    };
    tokio::join!(sender.writer.flush(), receive_all).0.unwrap();
    let result = sender.writer.queue_message_with_trailing_bytes(&Bytes::new(), vec![0; MAX_FRAME_BYTES].into());
    assert!(matches!(result, Err(NetError::FrameTooLarge { .. })) && sender.writer.get_queued_bytes() == 0);
}

#[tokio::test]
async fn frames_survive_fragmentation_and_cancellation() {
    let (near, far) = duplex(7);
    let (mut sender, mut receiver) = (Connection::from_stream(near), Connection::from_stream(far));
    let messages: Vec<String> = [0, 1, 5, 4096, 3, 700_000, 2].map(|length| "x".repeat(length)).into();
    messages.iter().for_each(|message| sender.writer.queue_message(message).unwrap());
    let mut received = Vec::new();
    while received.len() < messages.len() {
        tokio::select! {
            result = sender.writer.flush(), if sender.writer.get_queued_bytes() > 0 => result.unwrap(),
            message = receiver.reader.read_message::<String>() => received.push(message.unwrap()),
            () = tokio::task::yield_now() => {}
        }
    }
    assert!(received == messages);
    drop(sender);
    assert!(matches!(receiver.reader.read_message::<String>().await, Err(NetError::Closed)));
}

#[tokio::test]
async fn oversized_frame_is_refused_from_its_length_alone() {
    let (mut near, far) = duplex(64);
    near.write_all(&(MAX_FRAME_BYTES as u32 + 1).to_le_bytes()).await.unwrap();
    let mut connection = Connection::from_stream(far);
    assert!(matches!(connection.reader.read_message::<String>().await, Err(NetError::FrameTooLarge { .. })));
    assert!(matches!(
        connection.writer.queue_message(&"x".repeat(MAX_FRAME_BYTES)),
        Err(NetError::FrameTooLarge { .. })
    ));
    assert_eq!(connection.writer.get_queued_bytes(), 0);
}

#[tokio::test]
async fn hello_is_denied_with_its_cause() {
    assert_eq!(run_handshake(create_hello(), None, None).await.unwrap(), DATABASE_ID);
    for (hello, expected_cause) in [
        (Hello { protocol_version: 2, ..create_hello() }, "protocol version"),
        (Hello { database_id: Some(DatabaseId(6)), ..create_hello() }, "different database"),
        (Hello { token: None, ..create_hello() }, "no token"),
    ] {
        let error = run_handshake(hello, None, None).await.unwrap_err();
        assert!(error.is_permanent() && error.to_string().contains(expected_cause), "{error}");
    }
}

#[tokio::test]
async fn tls_requires_a_trusted_certificate_for_the_name() {
    let (client, server) = create_tls_pair("127.0.0.1");
    assert_eq!(run_handshake(create_hello(), Some(client.clone()), Some(server.clone())).await.unwrap(), DATABASE_ID);
    let untrusting_client = create_tls_pair("127.0.0.1").0;
    let renamed_client = client.with_server_name("other.example").unwrap();
    for client in [untrusting_client, renamed_client] {
        assert!(matches!(
            run_handshake(create_hello(), Some(client), Some(server.clone())).await,
            Err(NetError::Tls(_))
        ));
    }
}

#[tokio::test]
async fn tls_on_one_side_only_is_a_permanent_error() {
    let (client, server) = create_tls_pair("127.0.0.1");
    for (client, server) in [(Some(client), None), (None, Some(server))] {
        let error = run_handshake(create_hello(), client, server).await.unwrap_err();
        assert!(error.is_permanent() && error.to_string().contains("TLS"), "{error}");
    }
}

#[tokio::test]
async fn each_part_of_a_tls_record_counts_as_input() {
    let (client_tls, server_tls) = create_tls_pair("127.0.0.1");
    for is_upload in [true, false] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut server_relay = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (client_stream, mut client_relay) = duplex(1 << 16);
        let connect = async {
            let mut client = Connection::connect_over(client_stream, "127.0.0.1:1", Some(&client_tls)).await.unwrap();
            client.send_hello(&create_hello()).await.map(|_| client).unwrap()
        };
        let accept = async {
            let mut server = Connection::accept(listener.accept().await.unwrap().0, Some(&server_tls)).await.unwrap();
            server.receive_hello(DATABASE_ID, |_| Ok(())).await.map(|()| server).unwrap()
        };
        let (client, server) = tokio::select! {
            connections = async { tokio::join!(connect, accept) } => connections,
            result = copy_bidirectional(&mut client_relay, &mut server_relay) => panic!("the relay ended: {result:?}"),
        };
        let (mut sender, mut receiver) = if is_upload { (client, server) } else { (server, client) };
        let (message, mut part) = ("x".repeat(10_000), [0; 1000]);
        sender.writer.send_message(&message).await.unwrap();
        for _ in 0..3 {
            if is_upload {
                client_relay.read_exact(&mut part).await.and(server_relay.write_all(&part).await).unwrap();
            } else {
                server_relay.read_exact(&mut part).await.and(client_relay.write_all(&part).await).unwrap();
            }
            tokio::time::timeout(Duration::from_secs(60), receiver.reader.fill_buffer()).await.unwrap().unwrap();
            assert!(receiver.reader.has_partial_frame() && receiver.reader.get_buffered_bytes() == 0);
        }
        tokio::select! {
            received = receiver.reader.read_message::<String>() => assert!(received.unwrap() == message),
            result = copy_bidirectional(&mut client_relay, &mut server_relay) => panic!("the relay ended: {result:?}"),
        }
        assert!(!receiver.reader.has_partial_frame());
    }
}

/// Returns the version of the client's connection, and those of the hellos that the node has read. A node of release
/// 0.4.0 accepts only its own version.
async fn negotiate_with_node(is_peer: bool, is_old_node: bool) -> (u32, Vec<u32>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, old_version) = (listener.local_addr().unwrap(), if is_peer { 4 } else { 3 });
    let serve_node = async {
        let mut versions = Vec::new();
        loop {
            let mut connection = Connection::accept(listener.accept().await.unwrap().0, None).await.unwrap();
            if !is_old_node {
                connection.receive_hello(DatabaseId(5), |_| Ok(())).await.unwrap();
                return (vec![connection.protocol_version], connection);
            }
            let version = connection.reader.read_message::<Hello>().await.unwrap().protocol_version;
            versions.push(version);
            if version == old_version {
                connection.writer.send_message(&HelloResponse::Accepted { database_id: DatabaseId(5) }).await.unwrap();
                return (versions, connection);
            }
            let reason = format!("the node uses protocol version {old_version}, not {version}");
            connection.writer.send_message(&HelloResponse::Denied { reason }).await.unwrap();
        }
    };
    let handshake = |stream, protocol_version| async move {
        let mut connection = Connection::from_stream(stream);
        connection.send_hello(&Hello { protocol_version, is_peer, database_id: None, token: None }).await?;
        Ok(connection)
    };
    let client = negotiate_protocol(open_socket(address).await.unwrap(), is_peer, handshake);
    let (connection, (versions, _node_connection)) = tokio::join!(client, serve_node);
    (connection.unwrap().protocol_version, versions)
}

#[tokio::test]
async fn both_sides_use_the_highest_common_version() {
    assert_eq!(negotiate_with_node(false, false).await, (5, vec![5]));
    assert_eq!(negotiate_with_node(true, false).await, (6, vec![6]));
    assert_eq!(negotiate_with_node(false, true).await, (3, vec![5, 3]));
    assert_eq!(negotiate_with_node(true, true).await, (4, vec![6, 4]));
}

#[tokio::test]
async fn node_answers_each_hello_in_a_form_that_its_sender_decodes() {
    let database_id = DatabaseId(5);
    let limit_reason = "it has reached its connection limit: 7".to_owned();
    for (protocol_version, is_full, expected) in [
        (3, false, HelloResponse::Accepted { database_id }),
        (99, false, HelloResponse::Negotiated { database_id, protocol_version: CLIENT_PROTOCOL_VERSION }),
        (3, true, HelloResponse::Denied { reason: limit_reason }),
        (4, true, HelloResponse::ConnectionLimit { limit: "7".to_owned() }),
    ] {
        let (client_stream, node_stream) = tokio::io::duplex(4096);
        let (mut client, mut node) = (Connection::from_stream(client_stream), Connection::from_stream(node_stream));
        client.writer.send_message(&Hello { protocol_version, database_id: None, ..create_hello() }).await.unwrap();
        let admit_hello = |_: &Hello| if is_full { Err(NetError::for_connection_limit(7)) } else { Ok(()) };
        assert_eq!(node.receive_hello(database_id, admit_hello).await.is_err(), is_full);
        assert_eq!(client.reader.read_message::<HelloResponse>().await.unwrap(), expected);
    }
}
