//! A bucket whose own connection is faulty, and whose peer reaches an emulator.

use futures::{FutureExt, TryStreamExt};
use slotdb_checkpoint::CheckpointBucket;
use slotdb_emulator::Emulator;
use slotdb_format::store_proxy::{BucketId, ProxyOperation, ProxyRequest, ProxyResult};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::test_server::{TestServer, open_bucket_with};
use super::tests::{SLOT, create_head, start_emulator};
use super::*;
use crate::ObjectClient;

fn open_endpoint(endpoint: &str) -> Bucket {
    let options = BucketOptions::new("s3://test/db").with_endpoint(endpoint).with_credentials("test", "test");
    open_bucket_with(BucketOptions { request_timeout: Duration::from_secs(600), ..options }, &[]).unwrap()
}

fn add_peer(bucket: &Bucket, emulator: &Emulator) -> Bucket {
    let peer = open_endpoint(&emulator.get_endpoint());
    let routes = StoreRoutes::new(move |_, request| {
        let peer = peer.clone();
        async move { Ok(peer.execute_for_peer(&request, u64::MAX).await) }.boxed()
    });
    routes.router.synchronize_node(["peer"].into_iter());
    bucket.with_routes(&routes)
}

/// Status 403 is no transient error, so no caller would repeat these.
#[tokio::test]
async fn denied_bulk_request_of_each_kind_is_answered_through_the_peer() {
    let (emulator, server) = (start_emulator(), TestServer::start_with_response(403, "", "").await);
    let bucket = add_peer(&open_endpoint(&server.endpoint), &emulator);
    let client = ObjectClient::from_bucket(&bucket);
    let put = |path, condition| client.put_object(path, "12345".into(), condition);
    put("tables/a", PutCondition::CreateOnly).await.unwrap();
    put("tables/b", PutCondition::Overwrite).await.unwrap();
    let error = put("tables/a", PutCondition::CreateOnly).await.unwrap_err();
    assert!(matches!(error, crate::StorageError::ConditionFailed { .. }), "{error}");
    let object = client.get_object("tables/a").await.unwrap().unwrap();
    assert_eq!(
        Some(&object),
        open_endpoint(&emulator.get_endpoint()).get_object(&"tables/a".into()).await.unwrap().as_ref()
    );
    put("tables/a", PutCondition::IfMatch(object.version)).await.unwrap();
    assert_eq!(bucket.get_object_store().get_range(&"tables/a".into(), 3..9).await.unwrap(), "45");
    let listed: Vec<_> = client.list_objects("tables", Some("tables/a".to_owned())).try_collect().await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|object| (&*object.path, object.byte_count))), [("tables/b", 5)]);
    client.delete_objects(vec!["tables/a".to_owned(), "tables/c".to_owned()]).await.unwrap();
    assert_eq!(client.get_object("tables/a").await.unwrap(), None);
    assert!(bucket.get_clock_sample().is_some());
}

#[tokio::test]
async fn write_of_the_log_gets_one_attempt_and_its_repeat_goes_through_the_peer() {
    let (emulator, server) = (start_emulator(), TestServer::start_with_response(500, "", "").await);
    let bucket = add_peer(&open_endpoint(&server.endpoint), &emulator);
    let put = StoreRequest::Put { name: SLOT, chunks: vec!["1".into()], condition: PutCondition::CreateOnly };
    assert_eq!(bucket.execute(put.clone()).await, StoreResponse::Failed);
    assert_eq!(bucket.execute(StoreRequest::Get(SLOT)).await, StoreResponse::NotFound);
    assert_eq!(bucket.execute(put).await, StoreResponse::Done);
    assert_eq!(server.heads.lock().iter().filter(|head| head.starts_with("PUT")).count(), 1);
}

/// The server sends 4 of 10 bytes, and then closes the connection or keeps it open.
#[tokio::test]
async fn peer_reads_the_rest_of_a_stalled_or_broken_body_only_from_the_same_version() {
    for (is_stalled, is_same_version) in [(true, true), (false, true), (false, false)] {
        let (emulator, path) = (start_emulator(), Path::from("tables/a"));
        let peer = open_endpoint(&emulator.get_endpoint());
        peer.put_object(&path, vec!["0123456789".into()], PutCondition::Overwrite).await.unwrap();
        let etag = peer.get_object(&path).await.unwrap().unwrap().version.etag.filter(|_| is_same_version);
        let headers =
            format!("etag: {}\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n", etag.unwrap_or("\"1\"".into()));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let bucket = open_endpoint(&format!("http://{}", listener.local_addr().unwrap()));
        let server = tokio::spawn(async move {
            let mut stream = listener.accept().await.unwrap().0;
            assert!(stream.read(&mut [0; 4096]).await.unwrap() > 0);
            stream.write_all((create_head(200, &headers, 10) + "abcd").as_bytes()).await.unwrap();
            is_stalled.then_some(stream)
        });
        // Without a peer, no repeat can be answered before the headers.
        let routed = add_peer(&bucket, &emulator);
        let router = routed.routed_log_store.as_ref().unwrap().routes.router.clone();
        router.synchronize_node(std::iter::empty());
        let response = routed.get_object_store().get(&path).await.unwrap();
        router.synchronize_node(["peer"].into_iter());
        assert_eq!(response.bytes().await.ok(), is_same_version.then(|| "abcd456789".into()));
        drop(server);
    }
}

#[tokio::test]
async fn peer_refuses_a_path_outside_the_prefix_and_a_body_above_its_limit() {
    let emulator = start_emulator();
    let peer = open_endpoint(&emulator.get_endpoint());
    peer.put_object(&"a".into(), vec!["12345".into()], PutCondition::Overwrite).await.unwrap();
    for (path, max_bytes, is_found) in [("a", 5, true), ("a", 4, false), ("../db/a", 5, false)] {
        let operation = ProxyOperation::Get { path: path.to_owned(), range: None };
        let result = peer
            .execute_for_peer(&ProxyRequest { bucket_id: BucketId::Regional, is_bulk: true, operation }, max_bytes)
            .await
            .result;
        assert!(if is_found {
            matches!(result, ProxyResult::Found(..))
        } else {
            matches!(result, ProxyResult::Failed { .. })
        });
    }
}
