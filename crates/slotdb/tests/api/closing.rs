//! Requests that race with `Database::close`.

use std::time::Duration;

use slotdb::{ConnectOptions, Database};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_request_that_starts_while_its_client_closes_ends() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    for _ in 0..10_000 {
        let database = Database::connect_lazily([&address], ConnectOptions::default()).unwrap();
        let start_requests = |_| {
            let database = database.clone();
            tokio::spawn(async move {
                database.close().await;
                for _ in 0..200 {
                    assert!(database.get_status().await.is_err());
                }
            })
        };
        let tasks = futures::future::try_join_all((0..3).map(start_requests));
        tokio::time::timeout(Duration::from_secs(20), tasks).await.expect("every request ends").unwrap();
    }
}
