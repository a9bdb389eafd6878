//! S3 semantics. The conformance tests are `object_store`'s own suite.

use futures::future::join_all;
use object_store::aws::S3CopyIfNotExists;
use object_store::integration;

use super::*;

async fn run_conformance_suite(emulator: &Emulator) {
    let store =
        create_builder(emulator, "client").with_copy_if_not_exists(S3CopyIfNotExists::Multipart).build().unwrap();
    integration::put_get_delete_list(&store).await;
    integration::put_get_attributes(&store).await;
    integration::get_opts(&store).await;
    integration::put_opts(&store, true).await;
    integration::list_uses_directories_correctly(&store).await;
    integration::list_with_delimiter(&store).await;
    integration::rename_and_copy(&store).await;
    integration::copy_if_not_exists(&store).await;
    integration::copy_rename_nonexistent_object(&store).await;
    integration::stream_get(&store).await;
    integration::multipart(&store, &store).await;
    integration::multipart_out_of_order(&store).await;
    // This one leaves objects behind, which the others do not expect.
    integration::list_paginated(&store, &store).await;
}

#[tokio::test]
async fn conforms_in_memory() {
    run_conformance_suite(&start_emulator()).await;
}

#[tokio::test]
async fn conforms_on_disk() {
    let directory = tempfile::tempdir().unwrap();
    run_conformance_suite(&start_on_disk(directory.path())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_creates_have_one_winner() {
    let directory = tempfile::tempdir().unwrap();
    for emulator in [start_emulator(), start_on_disk(directory.path())] {
        let store = create_builder(&emulator, "client").with_unsigned_payload(true).build().unwrap();
        let bodies: Vec<String> = (0..32).map(|index| index.to_string()).collect();
        for round in 0..30 {
            let key = format!("log/{round}");
            let results = join_all(bodies.iter().map(|body| create_object(&store, &key, body))).await;
            let loser_count =
                results.iter().filter(|result| matches!(result, Err(Error::AlreadyExists { .. }))).count();
            assert_eq!(loser_count, bodies.len() - 1);
            let winner_index = results.iter().position(Result::is_ok).unwrap();
            assert_eq!(read_object(&store, &key).await.unwrap(), bodies[winner_index]);
        }
    }
}

#[tokio::test]
async fn keys_with_markup_and_whitespace_round_trip() {
    let emulator = start_emulator();
    let store = connect_store(&emulator, "client");
    let mut keys = [" a <b>&amp;\"'+?#= ", "a", "a <b>&amp;\"'+?#=", "é/座席"];
    keys.sort();
    let paths = keys.map(|key| Path::parse(key).unwrap());
    for path in &paths {
        store.put(path, "body".into()).await.unwrap();
    }
    assert_eq!(list_keys(&store).await, keys);
    for (index, path) in paths.iter().enumerate() {
        store.delete(path).await.unwrap();
        assert_eq!(list_keys(&store).await, keys[index + 1..]);
    }
}

#[tokio::test]
async fn listing_is_complete_across_pages_in_both_orders() {
    let emulator = start_emulator();
    let store = connect_store(&emulator, "client");
    let keys: Vec<String> = (0..2_100).map(|index| format!("{:04}/{}", index / 2, index % 2)).collect();
    for chunk in keys.chunks(50) {
        join_all(chunk.iter().map(|key| create_object(&store, key, ""))).await;
    }
    let other_bucket = create_builder(&emulator, "client").with_bucket_name("bucket0").build().unwrap();
    create_object(&other_bucket, "other", "").await.unwrap();

    for profile in [StorageProfile::None, StorageProfile::Express] {
        emulator.set_profile(profile);
        let mut listed = list_keys(&store).await;
        assert_eq!(listed.is_sorted(), profile == StorageProfile::None);
        listed.sort();
        assert_eq!(listed, keys);
        assert_eq!(store.list_with_delimiter(None).await.unwrap().common_prefixes.len(), 1_050);
        let after_offset: Vec<_> =
            store.list_with_offset(None, &Path::from(keys[99].as_str())).try_collect().await.unwrap();
        assert_eq!(after_offset.len(), 2_000);
    }
    assert_eq!(emulator.get_counters().get_operation(Operation::List).request_count, 2 * (3 + 2 + 2));
}

#[tokio::test]
async fn invalid_requests_get_an_s3_error_and_store_nothing() {
    let emulator = start_emulator();
    let long_key_request = format!("PUT /bucket/{} HTTP/1.1", "k".repeat(1_025));
    for (head, status, code) in [
        ("PUT /bucket/key?tagging HTTP/1.1", 501, "NotImplemented"),
        ("PUT /bucket/key HTTP/1.1\r\nIf-None-Match: \"etag\"", 501, "NotImplemented"),
        ("PUT /bucket/key HTTP/1.1\r\nIf-Match: \"etag\"", 404, "NoSuchKey"),
        ("PUT /bucket/key HTTP/1.1\r\nContent-Length: 2000000000", 400, "EntityTooLarge"),
        ("PUT /bucket/%ff HTTP/1.1", 400, "InvalidURI"),
        ("PUT /bucket/key?uploadId=1&partNumber=1 HTTP/1.1", 404, "NoSuchUpload"),
        ("POST /bucket?delete HTTP/1.1", 400, "MalformedXML"),
        ("GET /bucket?list-type=2&max-keys=x HTTP/1.1", 400, "InvalidArgument"),
        ("GET / HTTP/1.1", 400, "InvalidBucketName"),
        (&long_key_request, 400, "KeyTooLongError"),
    ] {
        let response = send_raw_request(&emulator, &format!("{head}\r\n\r\n")).await;
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")) && response.contains(code), "{head}: {response}");
    }
    assert_eq!(emulator.get_counters().object_count, 0);
}

#[tokio::test]
async fn requests_of_web_pages_are_refused() {
    let emulator = start_emulator();
    let store = connect_store(&emulator, "client");
    create_object(&store, "key", "data").await.unwrap();
    for header in ["Host: page.test", "Origin: http://page.test", "Sec-Fetch-Site: cross-site"] {
        for target in ["GET /bucket/key", "DELETE /bucket/key", "POST /_emulator"] {
            let response = send_raw_request(&emulator, &format!("{target} HTTP/1.1\r\n{header}\r\n\r\n")).await;
            assert!(response.starts_with("HTTP/1.1 403"), "{target}, {header}: {response}");
        }
    }
    assert_eq!(read_object(&store, "key").await.unwrap(), "data");
}

#[tokio::test]
async fn a_directory_bucket_restricts_listings_and_fails_by_itself() {
    let emulator = start_emulator();
    let regional = connect_store(&emulator, "client");
    let zonal = create_builder(&emulator, "client").with_bucket_name("bucket--x-s3").build().unwrap();
    for store in [&regional, &zonal] {
        create_object(store, "log/1", "").await.unwrap();
    }
    assert_eq!(emulator.get_counters().zonal_operations[&Operation::Put].request_count, 1);
    for (query, status) in [("prefix=log/", 200), ("prefix=lo", 400), ("prefix=log/&start-after=log/0", 501)] {
        let request = format!("GET /bucket--x-s3?list-type=2&{query} HTTP/1.1\r\n\r\n");
        let response = send_raw_request(&emulator, &request).await;
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{response}");
    }

    emulator.add_fault(Fault::new(FaultKind::SlowDown).with_bucket("bucket--x-s3")).unwrap();
    assert!(create_object(&zonal, "log/2", "").await.is_err());
    create_object(&regional, "log/2", "").await.unwrap();
    emulator.clear_faults();
    emulator.empty_bucket("bucket--x-s3").unwrap();
    assert_eq!((list_keys(&zonal).await.len(), list_keys(&regional).await.len()), (0, 2));
}
