//! A node that is receiving a request shows that it is alive, since the client's ping waits behind that request.

use std::time::Duration;

use slotdb_format::wire::{CLIENT_PROTOCOL_VERSION, ClientRequest, ClientResponse, Hello};
use slotdb_net::Connection;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::cluster::{Cluster, TIMEOUT};

/// Subscribes and sends the length of a frame. Returns the socket for the frame's body, and its connection.
async fn start_upload(cluster: &Cluster) -> (TcpStream, Connection) {
    let socket = std::net::TcpStream::connect(cluster.nodes[0].get_address()).unwrap();
    socket.set_nonblocking(true).unwrap();
    let [mut upload, stream] = [socket.try_clone().unwrap(), socket].map(|socket| TcpStream::from_std(socket).unwrap());
    let mut connection = Connection::from_stream(stream);
    let hello = Hello { protocol_version: CLIENT_PROTOCOL_VERSION, is_peer: false, database_id: None, token: None };
    connection.send_hello(&hello).await.unwrap();
    connection.writer.send_message(&ClientRequest::Subscribe { is_movable: true }).await.unwrap();
    upload.write_u32_le(1 << 20).await.unwrap();
    (upload, connection)
}

#[tokio::test]
async fn a_node_answers_while_a_frame_arrives_slowly() {
    let cluster = Cluster::start(1).await;
    let (mut upload, mut connection) = start_upload(&cluster).await;
    let sender = tokio::spawn(async move {
        while upload.write_u8(0).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    });
    let wait_for_pongs = async {
        for _ in 0..3 {
            while connection.reader.read_message::<ClientResponse>().await.unwrap() != ClientResponse::Pong {}
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_pongs).await.unwrap();
    sender.abort();
}

#[tokio::test]
async fn a_part_of_a_frame_gets_a_second_pong_since_the_first_may_count_for_a_ping() {
    let cluster = Cluster::start(1).await;
    let (mut upload, mut connection) = start_upload(&cluster).await;
    let mut wait_for_pong =
        async || while connection.reader.read_message::<ClientResponse>().await.unwrap() != ClientResponse::Pong {};
    let wait_for_pongs = async {
        while tokio::time::timeout(Duration::from_millis(200), wait_for_pong()).await.is_err() {
            upload.write_u8(0).await.unwrap();
        }
        wait_for_pong().await;
    };
    tokio::time::timeout(TIMEOUT, wait_for_pongs).await.unwrap();
}
