//! A node that is receiving a request shows that it is alive, since the client's ping waits behind that request.

use std::time::Duration;

use slotdb_format::wire::{CLIENT_PROTOCOL_VERSION, ClientRequest, ClientResponse, Hello};
use slotdb_net::Connection;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::cluster::{Cluster, TIMEOUT};

#[tokio::test]
async fn a_node_answers_while_a_frame_arrives_slowly() {
    let cluster = Cluster::start(1).await;
    let socket = std::net::TcpStream::connect(cluster.nodes[0].get_address()).unwrap();
    socket.set_nonblocking(true).unwrap();
    let [mut upload, stream] = [socket.try_clone().unwrap(), socket].map(|socket| TcpStream::from_std(socket).unwrap());
    let mut connection = Connection::from_stream(stream);
    let hello = Hello { protocol_version: CLIENT_PROTOCOL_VERSION, is_peer: false, database_id: None, token: None };
    connection.send_hello(&hello).await.unwrap();
    connection.writer.send_message(&ClientRequest::Subscribe { is_movable: true }).await.unwrap();
    upload.write_u32_le(1 << 20).await.unwrap();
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
