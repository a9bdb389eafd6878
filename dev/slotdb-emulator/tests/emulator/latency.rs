//! Lower bounds of latency, and requests whose client disconnects.

use std::time::Instant;

use futures::future::join_all;

use super::*;

#[tokio::test]
async fn no_request_is_faster_than_its_profile() {
    let emulator = start_emulator();
    let store = &connect_store(&emulator, "client");
    emulator.set_profile(StorageProfile::Brief);
    join_all((0..100).map(|index| async move {
        let key = format!("{index}/key");
        let start = Instant::now();
        create_object(store, &key, "body").await.unwrap();
        let after_put = Instant::now();
        read_object(store, &key).await.unwrap();
        let after_get = Instant::now();
        store.list_with_delimiter(None).await.unwrap();
        assert!(after_put - start >= Duration::from_millis(30));
        assert!(after_get - after_put >= Duration::from_millis(10));
        assert!(after_get.elapsed() >= Duration::from_millis(20));
    }))
    .await;
}

#[tokio::test]
async fn put_survives_a_disconnect_only_if_its_body_is_complete() {
    let emulator = start_emulator();
    let store = connect_store(&emulator, "client");
    emulator.set_profile(StorageProfile::Brief);
    for index in 0..100 {
        let body_bytes = 1 + index * 5_000;
        for (directory, sent_bytes) in [("truncated", body_bytes - 1), ("complete", body_bytes)] {
            let mut stream = TcpStream::connect(emulator.get_address()).await.unwrap();
            let request = format!(
                "PUT /bucket/{directory}/{index} HTTP/1.1\r\nContent-Length: {body_bytes}\r\n\r\n{}",
                "x".repeat(sent_bytes)
            );
            stream.write_all(request.as_bytes()).await.unwrap();
        }
    }
    wait_until(|| emulator.get_counters().object_count >= 100).await;
    let keys = list_keys(&store).await;
    assert!(keys.iter().all(|key| key.starts_with("complete/")), "{keys:?}");
}

#[tokio::test]
async fn the_slow_profile_closes_an_idle_connection() {
    let emulator = start_emulator();
    emulator.set_profile(StorageProfile::Slow);
    let start = Instant::now();
    let mut stream = TcpStream::connect(emulator.get_address()).await.unwrap();
    stream.write_all(b"GET /bucket/key HTTP/1.1\r\n\r\n").await.unwrap();
    let mut response = String::new();
    tokio::time::timeout(TIMEOUT, stream.read_to_string(&mut response)).await.unwrap().unwrap();
    assert!(response.starts_with("HTTP/1.1 404"), "{response}");
    assert!(start.elapsed() >= Duration::from_secs(5));
    assert_eq!(emulator.get_counters().connection_count, 1);
}
