//! The probe on stores that each break one rule.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use object_store::client::{HttpRequest, HttpRequestBody};
use reqwest::header::HeaderName;
use slotdb_checkpoint::CheckpointBucket;

use super::request_kind::RequestKind;
use super::test_server::{TestServer, create_response, find_header, hide_header};
use super::tests::{SLOT, start_emulator};
use super::*;

const REGIONAL_URL: &str = "s3://test/db";
const ZONAL_URL: &str = "s3://test--az1--x-s3/db";
const SHA256_HEADERS: [&str; 2] = ["x-amz-content-sha256", "x-amz-checksum-sha256"];
/// `intact`, with the lowest bit of each byte inverted.
const DAMAGED_BODY: &[u8] = b"hou`bu";

fn parse_kind(head: &str) -> RequestKind {
    let (mut request, words) = (HttpRequest::new(HttpRequestBody::empty()), Vec::from_iter(head.split(' ')));
    (*request.method_mut(), *request.uri_mut()) = (words[0].parse().unwrap(), words[1].parse().unwrap());
    for (name, value) in head.lines().filter_map(|line| line.split_once(": ")) {
        request.headers_mut().insert(name.parse::<HeaderName>().unwrap(), value.parse().unwrap());
    }
    RequestKind::from_request(&request).unwrap()
}

fn create_error_response(status: u16, code: &str) -> String {
    create_response(status, "", &format!("<Error><Code>{code}</Code></Error>"))
}

fn hide_headers(head: &mut String, names: &[&str]) {
    *head = names.iter().fold(head.clone(), |head, name| hide_header(&head, name));
}

async fn expect_refusal(bucket: Bucket, expected: &str) {
    let error = bucket.check_requirements().await.expect_err(expected);
    assert!(error.to_string().contains(expected) && !error.is_transient(), "{error}, not {expected:?}");
}

#[tokio::test]
async fn store_that_denies_any_one_kind_of_request_is_refused() {
    let emulator = start_emulator();
    for (url, &kind) in
        [REGIONAL_URL, ZONAL_URL].into_iter().flat_map(|url| std::iter::repeat(url).zip(RequestKind::ALL))
    {
        let deny_kind = move |head: &mut String, _: &mut _| {
            (parse_kind(head) == kind).then(|| create_error_response(403, "AccessDenied"))
        };
        let proxy = TestServer::start_proxy(&emulator, deny_kind, |_, response| response).await;
        let result = proxy.open_url(url).check_requirements().await;
        let is_needed = if url == ZONAL_URL { kind.is_zonal() } else { kind != RequestKind::CreateSession };
        assert_eq!(result.as_ref().is_err_and(|error| error.to_string().contains("403")), is_needed, "{url} {kind:?}");
        assert_eq!(result.is_ok(), !is_needed, "{url} {kind:?}: {result:?}");
    }
}

#[tokio::test]
async fn request_of_an_unlisted_kind_is_not_sent() {
    let server = TestServer::start_with_response(403, "", "").await;
    for scheme in ["s3", "gs", "az"] {
        let (store, path) = (server.open_bucket(scheme).get_object_store(), to_path(SLOT));
        let upload = async { store.put_multipart(&path).await?.put_part("part".into()).await };
        for result in [
            upload.await,
            store.copy(&path, &path).await,
            store.list_with_delimiter(None).await.map(drop),
            store.get_opts(&path, GetOptions::new().with_if_match(Some("1"))).await.map(drop),
        ] {
            assert!(result.as_ref().is_err_and(|error| error.to_string().contains("no RequestKind")), "{result:?}");
        }
    }
    assert_eq!(*server.heads.lock(), [""; 0]);
}

#[tokio::test]
async fn store_with_a_wrong_answer_is_refused() {
    fn replace_date(response: String, date: &str) -> String {
        hide_header(&response, "date").replacen("\r\n", &format!("\r\ndate: {date}\r\n"), 1)
    }
    type ChangeResponse = fn(&str, String) -> String;
    let emulator = start_emulator();
    let cases: [(ChangeResponse, &str); 7] = [
        (|_, response| response.replacen(" 206 ", " 200 ", 1), "GET of a range failed"),
        (|_, response| response.replace("\r\n\r\n234", "\r\n\r\n012"), "it has other bytes"),
        (|head, response| if head.starts_with("GET") { hide_header(&response, "date") } else { response }, "no Date"),
        (|head, response| if head.starts_with("PUT") { hide_header(&response, "date") } else { response }, "no Date"),
        (|_, response| replace_date(response, "Thu, 01 Jan 2015 00:00:00 GMT"), "Date header is -"),
        (|_, response| replace_date(response, "Fri, 01 Jan 2100 00:00:00 GMT"), "Date header is +"),
        (|_, response| hide_header(&response, "last-modified"), "no Last-Modified"),
    ];
    for (change_response, expected) in cases {
        let proxy = TestServer::start_proxy(&emulator, |_, _| None, change_response).await;
        expect_refusal(proxy.open_bucket("s3"), expected).await;
    }
}

#[tokio::test]
async fn store_that_keeps_a_deleted_object_is_refused() {
    let emulator = start_emulator();
    let denial = "<Error><Key>db/a</Key><Code>AccessDenied</Code><Message>Denied</Message></Error>";
    let create_result = |result: &str| {
        create_response(200, "", &format!("<DeleteResult>{result}<Deleted><Key>db/b</Key></Deleted></DeleteResult>"))
    };
    for (kind, response, expected) in [
        (RequestKind::Delete, create_response(204, "", ""), "DELETE failed: the store's answer is wrong"),
        (RequestKind::BulkDelete, create_result("<Deleted><Key>db/a</Key></Deleted>"), "the object still exists"),
        (RequestKind::BulkDelete, create_result(denial), "AccessDenied"),
    ] {
        let answer_kind = move |head: &mut String, body: &mut Vec<u8>| {
            let body = String::from_utf8_lossy(body);
            let key = responses::find_element_text(&body, "Key").unwrap_or_default();
            (parse_kind(head) == kind).then(|| match response.split_once("\r\n\r\n").unwrap().1 {
                "" => response.clone(),
                text => create_response(200, "", &text.replace("db/a", key)),
            })
        };
        let proxy = TestServer::start_proxy(&emulator, answer_kind, |_, response| response).await;
        expect_refusal(proxy.open_bucket("s3"), expected).await;
    }
}

#[tokio::test]
async fn denied_part_of_an_azure_batch_is_a_permanent_error() {
    for (status, is_transient) in [(403, false), (401, false), (503, true)] {
        let body = format!("--b\r\nContent-ID: 0\r\n\r\nHTTP/1.1 {status} Status\r\n\r\n\r\n--b--\r\n");
        let server = TestServer::start_with_response(202, "content-type: multipart/mixed; boundary=b\r\n", &body).await;
        let error = server.open_bucket("az").delete_object(&to_path(SLOT)).await.unwrap_err();
        assert_eq!(error.is_transient(), is_transient, "{error}");
    }
}

#[tokio::test]
async fn upload_has_a_checksum_that_the_store_enforces_and_md5_only_if_needed() {
    for (ignored_headers, expects_md5) in [(&SHA256_HEADERS[..], true), (&["content-md5"], false), (&[], false)] {
        let (emulator, is_damaged) = (start_emulator(), AtomicBool::new(true));
        let damage_once = move |head: &mut String, body: &mut Vec<u8>| {
            hide_headers(head, ignored_headers);
            if body == b"slot" && is_damaged.swap(false, Ordering::Relaxed) {
                body[0] ^= 1;
            }
            None
        };
        let proxy = TestServer::start_proxy(&emulator, damage_once, |_, response| response).await;
        let bucket = proxy.open_bucket("s3");
        bucket.check_requirements().await.unwrap();
        let client = crate::ObjectClient::new(bucket.get_object_store());
        client.put_object("object", "slot".into(), PutCondition::CreateOnly).await.unwrap();
        assert_eq!(client.get_object("object").await.unwrap().unwrap().bytes, "slot");
        bucket.put_object(&to_path(SLOT), vec!["slot".into()], PutCondition::CreateOnly).await.unwrap();
        let heads = proxy.heads.lock().clone();
        for head in heads.iter().filter(|head| head.starts_with("PUT") && !head.contains("/probe/")) {
            let is_signed = find_header(head, "authorization").unwrap().contains("content-md5");
            assert_eq!([find_header(head, "content-md5").is_some(), is_signed], [expects_md5; 2], "{head}");
        }
    }
}

#[tokio::test]
async fn store_that_keeps_a_damaged_upload_is_refused() {
    fn report_mismatch(head: &str, response: String) -> String {
        if find_header(head, "x-is-damaged").is_some() { create_error_response(400, "BadDigest") } else { response }
    }
    let emulator = start_emulator();
    let ignore_checksums = |head: &mut String, body: &mut Vec<u8>| {
        if body == DAMAGED_BODY {
            *head = head.replacen("\r\n", "\r\nx-is-damaged: true\r\n", 1);
        }
        hide_headers(head, &[&SHA256_HEADERS[..], &["content-md5"]].concat());
        None
    };
    for change_response in [|_: &str, response| response, report_mismatch] {
        let proxy = TestServer::start_proxy(&emulator, ignore_checksums, change_response).await;
        expect_refusal(proxy.open_url(REGIONAL_URL), "checksum is wrong").await;
        let result = proxy.open_url(ZONAL_URL).probe_zonal_writes().await;
        assert!(matches!(result, Err(BucketError::ChecksumNotEnforced)), "{result:?}");
    }
    for scheme in ["gs", "az"] {
        let server = TestServer::start_with_response(201, "etag: 1\r\n", "").await;
        let result = server.open_bucket(scheme).select_checksum().await;
        assert!(matches!(result, Err(BucketError::ChecksumNotEnforced)), "{result:?}");
    }
}

#[tokio::test]
async fn unrelated_refusal_of_a_damaged_upload_is_not_taken_for_an_enforced_checksum() {
    for refusal_count in 1..=3 {
        let (emulator, damaged_count) = (start_emulator(), AtomicUsize::new(0));
        let ignore_sha256 = move |head: &mut String, body: &mut Vec<u8>| {
            hide_headers(head, &SHA256_HEADERS);
            (body == DAMAGED_BODY && damaged_count.fetch_add(1, Ordering::Relaxed) < refusal_count)
                .then(|| create_error_response(400, "ExpiredToken"))
        };
        let bucket = TestServer::start_proxy(&emulator, ignore_sha256, |_, response| response).await.open_bucket("s3");
        bucket.check_requirements().await.unwrap();
        assert!(bucket.sends_md5.load(Ordering::Relaxed), "after {refusal_count} refusals");
    }
}

#[tokio::test]
async fn store_that_refuses_intact_uploads_too_fails_with_its_own_error() {
    let emulator = start_emulator();
    for code in ["ExpiredToken", "InvalidRequest"] {
        let refuse_uploads =
            move |head: &mut String, _: &mut _| head.starts_with("PUT").then(|| create_error_response(400, code));
        let proxy = TestServer::start_proxy(&emulator, refuse_uploads, |_, response| response).await;
        let result = proxy.open_bucket("s3").select_checksum().await;
        assert!(result.as_ref().is_err_and(|error| error.to_string().contains(code)), "{result:?}");
    }
}

#[tokio::test]
async fn store_that_reports_damage_with_an_unknown_code_is_accepted() {
    let emulator = start_emulator();
    let refuse_damage =
        |_: &mut _, body: &mut Vec<u8>| (body == DAMAGED_BODY).then(|| create_error_response(400, "InvalidOperation"));
    let bucket = TestServer::start_proxy(&emulator, refuse_damage, |_, response| response).await.open_bucket("s3");
    bucket.select_checksum().await.unwrap();
    assert!(!bucket.sends_md5.load(Ordering::Relaxed));
    assert_eq!(bucket.list_page("probe", None, None, None).await.unwrap().objects, []);
}

#[tokio::test]
async fn bucket_with_object_lock_gets_md5() {
    let emulator = start_emulator();
    let require_md5 = |head: &mut String, _: &mut _| {
        (head.starts_with("PUT") && find_header(head, "content-md5").is_none())
            .then(|| create_error_response(400, "InvalidRequest"))
    };
    let bucket = TestServer::start_proxy(&emulator, require_md5, |_, response| response).await.open_bucket("s3");
    bucket.select_checksum().await.unwrap();
    bucket.put_object(&to_path(SLOT), vec!["slot".into()], PutCondition::CreateOnly).await.unwrap();
}

#[tokio::test]
async fn one_zonal_bucket_that_accepts_writes_and_denies_another_request_is_refused() {
    let emulator = start_emulator();
    let deny_deletes = |head: &mut String, _: &mut _| {
        head.starts_with("DELETE /test--az2").then(|| create_error_response(403, "AccessDenied"))
    };
    let proxy = TestServer::start_proxy(&emulator, deny_deletes, |_, response| response).await;
    let options = crate::ZonalOptions::new([1, 2, 3].map(|zone| format!("s3://test--az{zone}--x-s3/db")));
    let database_id = slotdb_format::ids::DatabaseId(1);
    let error = crate::ZonalBuckets::new(proxy.open_bucket("s3")).register(&options, database_id).await.unwrap_err();
    assert!(error.to_string().contains("az2") && error.to_string().contains("DELETE failed"), "{error}");
}
