use futures::StreamExt;
use slotdb_checkpoint::CheckpointBucket;
use slotdb_emulator::{Emulator, EmulatorConfig, Fault, FaultKind, Operation, StorageProfile};
use slotdb_format::codec::{DecodeError, MAX_FORMAT_VERSION, ObjectKind, encode_object};
use slotdb_format::ids::{DatabaseId, NodeId, SlotNumber};
use slotdb_format::store::MAX_LISTED_INBOX_OBJECTS;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use super::*;

pub(super) const SLOT: ObjectName = ObjectName::Slot(SlotNumber(7));

pub(super) fn start_emulator() -> Emulator {
    Emulator::start(EmulatorConfig::default()).unwrap()
}

fn create_options(emulator: &Emulator, prefix: &str) -> BucketOptions {
    let options = BucketOptions::new(format!("s3://test/{prefix}")).with_endpoint(emulator.get_endpoint());
    BucketOptions { request_timeout: Duration::from_secs(30), ..options.with_credentials("test", "test-secret") }
}

fn open_bucket(emulator: &Emulator, prefix: &str) -> Bucket {
    Bucket::open(&create_options(emulator, prefix)).unwrap()
}

fn create_put(name: ObjectName, chunks: &[&'static str], condition: PutCondition) -> StoreRequest {
    StoreRequest::Put { name, chunks: chunks.iter().copied().map(Bytes::from).collect(), condition }
}

#[tokio::test]
async fn requests_map_to_their_responses() {
    let emulator = start_emulator();
    for bucket in [open_bucket(&emulator, "a/b"), Bucket::open(&BucketOptions::new("memory")).unwrap()] {
        let put = async |chunks, condition| bucket.execute(create_put(SLOT, chunks, condition)).await;
        assert_eq!(bucket.execute(StoreRequest::Get(SLOT)).await, StoreResponse::NotFound);
        assert_eq!(
            bucket.execute(StoreRequest::GetPrefix { name: SLOT, byte_count: 2 }).await,
            StoreResponse::NotFound
        );
        assert_eq!(put(&["ab", "c"], PutCondition::CreateOnly).await, StoreResponse::Done);
        assert_eq!(put(&["x"], PutCondition::CreateOnly).await, StoreResponse::ConditionFailed);
        let StoreResponse::Found(object) = bucket.execute(StoreRequest::Get(SLOT)).await else { panic!("not found") };
        assert_eq!(object.bytes, "abc");
        for (byte_count, expected) in [(2, "ab"), (4096, "abc")] {
            let response = bucket.execute(StoreRequest::GetPrefix { name: SLOT, byte_count }).await;
            assert!(matches!(&response, StoreResponse::Found(prefix) if prefix.bytes == expected), "{response:?}");
        }
        assert_eq!(put(&["y"], PutCondition::IfMatch(object.version.clone())).await, StoreResponse::Done);
        assert_eq!(put(&["z"], PutCondition::IfMatch(object.version)).await, StoreResponse::ConditionFailed);
        for _ in 0..2 {
            assert_eq!(bucket.execute(StoreRequest::Delete(SLOT)).await, StoreResponse::Done);
        }
        assert_eq!(bucket.execute(StoreRequest::Get(SLOT)).await, StoreResponse::NotFound);
    }
}

#[tokio::test]
async fn listing_stays_within_the_prefix_and_is_counted() {
    let emulator = start_emulator();
    let (bucket, neighbor) = (open_bucket(&emulator, "db"), open_bucket(&emulator, "db2"));
    let [own_name, other_name] = [1, 2].map(|number| InboxName { node_id: NodeId(0xab), number });
    bucket.execute(create_put(ObjectName::Inbox(own_name), &["row"], PutCondition::CreateOnly)).await;
    neighbor.execute(create_put(ObjectName::Inbox(other_name), &["row"], PutCondition::CreateOnly)).await;
    assert_eq!(bucket.execute(StoreRequest::ListInbox).await, StoreResponse::Listed(vec![own_name]));
    bucket.warm_connections(4).await;
    bucket.get_object_store().delete(&to_path(ObjectName::Inbox(own_name))).await.unwrap();
    let counts = bucket.get_request_counts();
    // The listing is downloaded.
    assert!(counts.downloaded_bytes > 0);
    let expected = RequestCounts {
        put_count: 1,
        put_bytes: 3,
        get_count: 4,
        list_count: 1,
        delete_count: 1,
        downloaded_bytes: counts.downloaded_bytes,
        ..RequestCounts::default()
    };
    assert_eq!(counts, expected);
}

#[tokio::test]
async fn a_create_that_landed_is_never_reported_as_a_failed_condition() {
    for kind in [FaultKind::LostReply, FaultKind::ErrorAfterApply] {
        let emulator = start_emulator();
        let bucket = open_bucket(&emulator, "db");
        emulator.add_fault(Fault::new(kind).with_count(1)).unwrap();
        assert_eq!(bucket.execute(create_put(SLOT, &["a"], PutCondition::CreateOnly)).await, StoreResponse::Failed);
        assert_eq!(emulator.get_counters().get_operation(Operation::Put).request_count, 1);
        assert_eq!(bucket.get_request_counts().error_count, 1);
        assert!(matches!(bucket.execute(StoreRequest::Get(SLOT)).await, StoreResponse::Found(_)));
    }
}

#[tokio::test]
async fn a_hanging_request_times_out() {
    let emulator = start_emulator();
    let options = BucketOptions { request_timeout: Duration::from_millis(50), ..create_options(&emulator, "db") };
    emulator.add_fault(Fault::new(FaultKind::Hang)).unwrap();
    let result = Bucket::open(&options).unwrap().try_execute(StoreRequest::Get(SLOT)).await;
    assert!(matches!(result, Err(BucketError::Timeout { .. })), "{result:?}");
}

#[tokio::test]
async fn the_probe_survives_transient_errors_and_reads_the_store_clock() {
    let emulator = start_emulator();
    let year_ms = 365 * 86_400_000;
    emulator.set_clock_offset_ms(year_ms).unwrap();
    emulator.add_fault(Fault::new(FaultKind::LostReply).with_operation(Operation::Put).with_count(4)).unwrap();
    let bucket = open_bucket(&emulator, "db");
    bucket.probe_for_node().await.unwrap();
    let sample = bucket.get_clock_sample().unwrap();
    let local_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    assert!((sample.store_time.0 as i64 - year_ms - local_ms).abs() < 120_000);
    assert_eq!(emulator.get_counters().object_count, 0);
}

#[tokio::test]
async fn the_probe_deletes_only_abandoned_probe_objects() {
    let emulator = start_emulator();
    let bucket = open_bucket(&emulator, "db");
    let paths = [format!("probe/{:032}", 1), format!("probe/{:032}", 2), "probe/database".to_owned()].map(Path::from);
    for (path, offset_ms) in paths.iter().zip([-7_200_000, -60_000, -7_200_000]) {
        emulator.set_clock_offset_ms(offset_ms).unwrap();
        bucket.put_object(path, Vec::new(), PutCondition::CreateOnly).await.unwrap();
    }
    emulator.set_clock_offset_ms(0).unwrap();
    bucket.check_requirements().await.unwrap();
    assert_eq!(bucket.list_directory("probe", None, |object| Some(object.location)).await.unwrap(), paths[1..]);
}

#[tokio::test]
async fn the_probe_waits_for_each_key_at_most_twice() {
    let emulator = Emulator::start(EmulatorConfig { profile: StorageProfile::Gcs, ..Default::default() }).unwrap();
    open_bucket(&emulator, "db").check_requirements().await.unwrap();
    let counters = emulator.get_counters();
    // Two creates lose the race. The second writes wait, and each of three keys refuses its delete once.
    assert!(counters.throttled_count <= 8, "throttled_count is {}", counters.throttled_count);
    assert_eq!(counters.object_count, 0);
}

#[tokio::test]
async fn a_directory_bucket_is_refused_as_the_main_bucket() {
    let emulator = start_emulator();
    let options = &*open_bucket(&emulator, "db").options;
    let bucket = Bucket::open(&BucketOptions { url: "s3://main--az1--x-s3/db".to_owned(), ..options.clone() }).unwrap();
    for result in [bucket.probe_for_node().await, bucket.check_requirements().await] {
        assert!(result.unwrap_err().to_string().contains("main--az1--x-s3 is a directory bucket"));
    }
}

#[tokio::test]
async fn the_probe_refuses_a_store_that_ignores_create_only() {
    let emulator = start_emulator();
    emulator.add_fault(Fault::new(FaultKind::IgnoreCreateOnly)).unwrap();
    let result = open_bucket(&emulator, "db").check_requirements().await;
    assert!(matches!(result, Err(BucketError::ConditionNotEnforced(_))), "{result:?}");
}

#[tokio::test]
async fn concurrent_processes_agree_on_the_database_id() {
    let emulator = start_emulator();
    let buckets: Vec<Bucket> = (0..8).map(|_| open_bucket(&emulator, "db")).collect();
    assert_eq!(buckets[0].read_database_id().await.unwrap(), None);
    emulator.add_fault(Fault::new(FaultKind::Conflict).with_operation(Operation::Put).with_count(8)).unwrap();
    let ids = futures::future::try_join_all(buckets.iter().map(Bucket::create_database_id)).await.unwrap();
    let stored_id = buckets[0].read_database_id().await.unwrap().unwrap();
    assert_eq!(ids, [stored_id; 8]);
}

#[tokio::test]
async fn a_newer_format_is_refused() {
    let bucket = Bucket::open(&BucketOptions::new("memory")).unwrap();
    let mut object = encode_object(ObjectKind::Database, &DatabaseId(1)).to_vec();
    object[4..6].copy_from_slice(&(MAX_FORMAT_VERSION + 1).to_le_bytes());
    // The checksum covers the version.
    *object.last_mut().unwrap() ^= 1;
    bucket.put_object(&Path::from("database"), vec![object.into()], PutCondition::CreateOnly).await.unwrap();
    let result = bucket.read_database_id().await;
    assert!(matches!(result, Err(BucketError::DatabaseObject(DecodeError::NewerFormat(_)))), "{result:?}");
}

#[test]
fn invalid_urls_are_refused_without_quoting_secrets() {
    let emulator = start_emulator();
    let valid = create_options(&emulator, "db");
    assert!(!format!("{valid:?}").contains("test-secret"));
    let urls = ["bucket", "file:///data", "s3://", "s3://id:test-secret@bucket", "s3://bucket?key=test-secret"];
    let endpoints = ["127.0.0.1:9000", "http://id:test-secret@127.0.0.1"];
    let with_urls = urls.map(|url| BucketOptions { url: url.to_owned(), ..valid.clone() });
    for options in with_urls.into_iter().chain(endpoints.map(|endpoint| valid.clone().with_endpoint(endpoint))) {
        let message = Bucket::open(&options).unwrap_err().to_string();
        assert!(message.starts_with("invalid") && !message.contains("test-secret"), "{message}");
    }
}

#[tokio::test]
async fn the_probe_needs_a_listing() {
    let emulator = start_emulator();
    let fault = Fault::new(FaultKind::Hold).with_operation(Operation::List);
    emulator.add_fault(fault).unwrap();
    let bucket = open_bucket(&emulator, "db");
    let mut probe = Box::pin(bucket.check_requirements());
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut probe).await.is_err());
    emulator.clear_faults();
    probe.await.unwrap();
}

/// Serves `response` to every request. Its parts are sent `delay` apart, and the connection then stays open.
async fn start_scripted_server(response: Vec<String>, delay: Duration) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let response = response.clone();
            tokio::spawn(async move {
                let mut lines = BufReader::new(stream).lines();
                while lines.next_line().await?.is_some_and(|line| !line.is_empty()) {}
                for part in response {
                    lines.get_mut().write_all(part.as_bytes()).await?;
                    tokio::time::sleep(delay).await;
                }
                lines.next_line().await
            });
        }
    });
    endpoint
}

pub(super) fn create_head(status: u16, headers: &str, content_length: usize) -> String {
    format!("HTTP/1.1 {status} Status\r\n{headers}connection: close\r\ncontent-length: {content_length}\r\n\r\n")
}

fn open_scripted_bucket(url: &str, endpoint: &str, request_timeout: Duration) -> Bucket {
    let options = BucketOptions::new(url).with_endpoint(endpoint).with_credentials("test", "test-secret");
    Bucket::open(&BucketOptions { request_timeout, ..options }).unwrap()
}

#[tokio::test]
async fn only_the_stores_own_404_shows_that_an_object_is_missing() {
    for (headers, body, expected_error) in [
        ("", "<Error><Code>NoSuchKey</Code></Error>", None),
        ("x-ms-error-code: BlobNotFound\r\n", "", None),
        ("", "<Error><Code>NoSuchBucket</Code></Error>", Some("NoSuchBucket")),
        ("x-ms-error-code: ContainerNotFound\r\n", "", Some("ContainerNotFound")),
        ("", "404 page not found", Some("no error code")),
    ] {
        let endpoint = start_scripted_server(vec![create_head(404, headers, body.len()) + body], Duration::ZERO).await;
        let bucket = open_scripted_bucket("s3://test/db", &endpoint, Duration::from_secs(30));
        let floor = crate::ObjectClient::new(bucket.get_object_store()).get_object("floor").await;
        let slot = bucket.get_object(&to_path(SLOT)).await;
        for result in [floor.map_err(|error| error.to_string()), slot.map_err(|error| error.to_string())] {
            match expected_error {
                None => assert_eq!(result, Ok(None)),
                Some(expected) => assert!(result.as_ref().is_err_and(|error| error.contains(expected)), "{result:?}"),
            }
        }
    }
}

fn create_token_response() -> String {
    let body = r#"{"access_token": "exchanged", "issued_token_type": "urn:ietf:params:oauth:token-type:access_token",
        "token_type": "Bearer", "expires_in": 3600}"#;
    create_head(200, "", body.len()) + body
}

/// Writes `credentials.json` in `directory`. Its subject token is the file `token` there.
fn write_federation_file(directory: &std::path::Path, file_type: &str, token_url: &str) -> String {
    let file = serde_json::json!({
        "type": file_type,
        "audience": "test",
        "subject_token_type": "urn:ietf:params:oauth:token-type:jwt",
        "token_url": token_url,
        "credential_source": {"file": directory.join("token")},
    });
    let path = directory.join("credentials.json");
    std::fs::write(&path, file.to_string()).unwrap();
    path.to_str().unwrap().to_owned()
}

#[tokio::test]
async fn a_federation_file_gives_a_token_even_after_a_permanent_error() {
    let token_url = start_scripted_server(vec![create_token_response()], Duration::ZERO).await;
    let directory = tempfile::tempdir().unwrap();
    let read_file = |file_type| {
        let path = write_federation_file(directory.path(), file_type, &token_url);
        federation::read_federation_file(&path, Duration::from_secs(30))
    };
    assert!(read_file("service_account").is_none());
    let credentials = read_file("external_account").unwrap();
    let message = credentials.get_credential().await.unwrap_err().to_string();
    assert!(message.contains("credentials.json"), "{message}");
    std::fs::write(directory.path().join("token"), "subject").unwrap();
    assert_eq!(credentials.get_credential().await.unwrap().bearer, "exchanged");
}

#[tokio::test]
async fn a_federation_file_gives_a_token_after_an_exchange_that_gets_no_response() {
    let server_url = start_scripted_server(vec![create_token_response()], Duration::ZERO).await;
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let token_url = format!("http://{}", proxy.local_addr().unwrap());
    tokio::spawn(async move {
        let _stalled_connection = proxy.accept().await.unwrap();
        loop {
            let (mut client, _) = proxy.accept().await.unwrap();
            let mut server = tokio::net::TcpStream::connect(server_url.trim_start_matches("http://")).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut server).await });
        }
    });
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("token"), "subject").unwrap();
    let path = write_federation_file(directory.path(), "external_account", &token_url);
    let credentials = federation::read_federation_file(&path, Duration::from_secs(1)).unwrap();
    let get_token = async {
        loop {
            // Like a log request, each attempt is cancelled before the timeout of the exchange.
            if let Ok(Ok(token)) = tokio::time::timeout(Duration::from_millis(100), credentials.get_credential()).await
            {
                return token;
            }
        }
    };
    let token = tokio::time::timeout(Duration::from_secs(30), get_token).await.expect("the exchange is repeated");
    assert_eq!(token.bearer, "exchanged");
}

#[tokio::test]
async fn a_download_times_out_only_when_it_stalls() {
    let download = async |sent_count: usize| {
        // The stall timeout is 2 s, and the whole body takes 3 s.
        let parts = [vec![create_head(200, "etag: 1\r\n", 150)], vec!["x".to_owned(); sent_count]].concat();
        let endpoint = start_scripted_server(parts, Duration::from_millis(20)).await;
        let store = open_scripted_bucket("s3://test/db", &endpoint, Duration::from_millis(200)).get_object_store();
        store.get(&Path::from("table")).await?.bytes().await
    };
    let (slow, stalled) = tokio::join!(download(150), download(1));
    assert_eq!(slow.unwrap().len(), 150);
    assert!(stalled.unwrap_err().to_string().contains("sent nothing for 2000 ms"));
}

#[tokio::test]
async fn listings_of_the_inbox_and_the_abort_lists_omit_foreign_objects() {
    let emulator = start_emulator();
    let (bucket, name) = (open_bucket(&emulator, "db"), InboxName { node_id: NodeId(0xab), number: 1 });
    let client = crate::ObjectClient::new(bucket.get_object_store());
    for (directory, object_name) in [("inbox", ObjectName::Inbox(name)), ("aborts", ObjectName::AbortList(0))] {
        let own_path = object_name.to_string();
        let foreign_names = ["", "README.txt", "7", "ab-2", &format!("copy/{own_path}")];
        for path in foreign_names.map(|name| format!("{directory}/{name}")).iter().chain([&own_path]) {
            let request = reqwest::Client::new().put(format!("{}/test/db/{path}", emulator.get_endpoint()));
            request.send().await.unwrap().error_for_status().unwrap();
        }
        let paths = client.list_objects(directory, None).map(|object| object.unwrap().path);
        assert_eq!(paths.collect::<Vec<_>>().await, [own_path]);
    }
    assert_eq!(bucket.list_inbox().await.unwrap(), [name]);
}

#[tokio::test]
async fn foreign_object_does_not_hide_that_an_inbox_listing_is_truncated() {
    let bucket = Bucket::open(&BucketOptions::new("memory")).unwrap();
    let names = (0..=MAX_LISTED_INBOX_OBJECTS as u64).map(|number| InboxName { node_id: NodeId(1), number });
    let paths = names.map(|name| ObjectName::Inbox(name).to_string()).chain([format!("{INBOX_DIRECTORY}/.keep")]);
    for path in paths {
        bucket.log_store.put(&Path::from(path), PutPayload::default()).await.unwrap();
    }
    assert_eq!(bucket.list_inbox().await.unwrap().len(), MAX_LISTED_INBOX_OBJECTS);
}

#[tokio::test]
async fn a_slot_that_keeps_arriving_is_downloaded_once_and_does_not_time_out() {
    // The whole body takes 4 s.
    let parts = [vec![create_head(200, "etag: 1\r\n", 200)], vec!["x".to_owned(); 200]].concat();
    let endpoint = start_scripted_server(parts, Duration::from_millis(20)).await;
    let bucket = open_scripted_bucket("s3://test/db", &endpoint, Duration::from_secs(3));
    let send_hedge = async {
        while bucket.get_request_counts().downloaded_bytes == 0 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        bucket.execute(StoreRequest::Get(SLOT)).await
    };
    for response in <[_; 2]>::from(tokio::join!(bucket.execute(StoreRequest::Get(SLOT)), send_hedge)) {
        assert!(matches!(&response, StoreResponse::Found(slot) if slot.bytes.len() == 200), "{response:?}");
    }
    assert_eq!(bucket.get_request_counts().get_count, 1);
}
