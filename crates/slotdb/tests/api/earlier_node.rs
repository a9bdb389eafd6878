//! Requests that a node of the previous release cannot decode.

use std::time::Duration;

use serde_json::json;
use slotdb::{ConnectOptions, Database, Error, InvalidInput, RefusalReason};
use slotdb_format::ids::DatabaseId;
use slotdb_format::model::Query;
use slotdb_format::wire::{ClientRequest, ClientResponse};
use slotdb_net::{Connection, NetError};
use tokio::net::{TcpListener, TcpStream};

/// Answers a page of no conflicts as that release does, and closes the connection at any other read or write.
async fn serve_client(stream: TcpStream) -> Result<(), NetError> {
    let mut connection = Connection::accept(stream, None).await?;
    connection.receive_hello(DatabaseId(1), |_| Ok(())).await?;
    loop {
        let response = match connection.reader.read_message().await? {
            ClientRequest::Ping => ClientResponse::Pong,
            ClientRequest::Read { request_id, request }
                if matches!(request.query, Query::Conflicts { limit: 0, .. }) =>
            {
                ClientResponse::Read { request_id, result: Err(InvalidInput::new("the limit is 0").into()) }
            }
            _ => return Ok(()),
        };
        connection.writer.send_message(&response).await?;
    }
}

#[tokio::test]
async fn new_requests_are_refused_with_the_upgrade_step_before_they_are_sent() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = ConnectOptions { timeout: Duration::from_secs(60), ..Default::default() };
    let database = Database::connect_lazily([listener.local_addr().unwrap().to_string()], options).unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serve_client(stream));
        }
    });
    let replacement = database.run_transaction(|transaction| async move { transaction.replace("seats", 1, json!({})) });
    let allocation = database.transaction().allocate("seats", slotdb::Allocation::new("venue", 1, json!({}))).commit();
    for result in [
        replacement.await,
        allocation.await.map(drop),
        database.lookup_key("key").await.map(drop),
        database.get_table_creation_position("seats").await.map(drop),
    ] {
        let Err(Error::Refused(RefusalReason::Unavailable(message))) = result else { panic!("unexpected {result:?}") };
        assert!(message.ends_with("upgrade them first"), "{message}");
    }
}
