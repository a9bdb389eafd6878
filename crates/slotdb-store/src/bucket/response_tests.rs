//! Redirects, wrong answers with a success status and damaged uploads, for each provider and each kind of request.

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use slotdb_checkpoint::CheckpointBucket;

use super::test_server::{TestServer, create_response, find_header, open_bucket_with};
use super::tests::{SLOT, start_emulator};
use super::*;

const SCHEMES: [&str; 3] = ["s3", "gs", "az"];
const OBJECT_HEADERS: &str = "etag: \"1\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n";
const ERROR_BODY: &str = "<?xml version=\"1.0\"?>\n<Error><Code>InternalError</Code></Error>";

#[derive(Clone, Copy, Debug, PartialEq)]
enum RequestKind {
    Create,
    Replace,
    Overwrite,
    Get,
    GetRange,
    Head,
    Delete,
    BulkDelete,
    List,
}

const REQUEST_KINDS: [RequestKind; 9] = {
    use RequestKind::*;
    [Create, Replace, Overwrite, Get, GetRange, Head, Delete, BulkDelete, List]
};

async fn send_request(bucket: &Bucket, kind: RequestKind) -> Result<(), BucketError> {
    let (path, store) = (to_path(SLOT), bucket.get_object_store());
    let put = |condition| bucket.put_object(&path, vec!["1234".into(), "56789".into()], condition);
    let version = ObjectVersion { etag: Some("1".to_owned()), version: Some("1".to_owned()) };
    match kind {
        RequestKind::Create => put(PutCondition::CreateOnly).await,
        RequestKind::Replace => put(PutCondition::IfMatch(version)).await,
        RequestKind::Overwrite => put(PutCondition::Overwrite).await,
        RequestKind::Get => bucket.get_object(&path).await.map(drop),
        RequestKind::GetRange => Ok(store.get_range(&path, 0..2).await.map(drop)?),
        RequestKind::Head => Ok(store.head(&path).await.map(drop)?),
        RequestKind::Delete => bucket.delete_object(&path).await,
        RequestKind::BulkDelete => {
            let paths = stream::iter(["a", "b"]).map(|path| Ok(Path::from(path))).boxed();
            Ok(store.delete_stream(paths).try_collect::<Vec<_>>().await.map(drop)?)
        }
        RequestKind::List => bucket.list_inbox().await.map(drop),
    }
}

impl TestServer {
    async fn assert_transient_failure(&self, scheme: &str, kind: RequestKind, case: &str) {
        let result = send_request(&self.open_bucket(scheme), kind).await;
        assert!(result.as_ref().is_err_and(BucketError::is_transient), "{scheme} {kind:?}, {case}: {result:?}");
    }
}

async fn assert_redirects_fail() {
    let target = TestServer::start_with_response(200, OBJECT_HEADERS, "").await;
    for status in [301, 302, 303, 307, 308] {
        let server = TestServer::start_with_response(status, &format!("location: {}/\r\n", target.endpoint), "").await;
        for (scheme, kind) in SCHEMES.into_iter().flat_map(|scheme| REQUEST_KINDS.map(|kind| (scheme, kind))) {
            server.assert_transient_failure(scheme, kind, &format!("status {status}")).await;
        }
    }
    assert_eq!(*target.heads.lock(), [""; 0]);
}

#[tokio::test]
async fn no_request_follows_a_redirect() {
    assert_redirects_fail().await;
}

#[cfg(debug_assertions)]
#[tokio::test]
#[should_panic(expected = "status 301: Ok")]
async fn following_redirects_is_caught() {
    use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
    set_planted_bug(Some(PlantedBug::FollowRedirects));
    assert_redirects_fail().await;
}

#[tokio::test]
async fn no_request_succeeds_with_a_wrong_body() {
    let page_headers = format!("{OBJECT_HEADERS}content-type: text/html; charset=utf-8\r\n");
    for (status, headers, body) in [
        (200, page_headers.clone(), "<html><body>Unavailable</body></html>"),
        (206, page_headers + "content-range: bytes 0-1/100\r\n", "<h"),
        (200, format!("{OBJECT_HEADERS}content-type: application/xml\r\n"), ERROR_BODY),
        (200, String::new(), ERROR_BODY),
        (200, String::new(), "<Result/>"),
        (200, String::new(), ""),
        (203, OBJECT_HEADERS.to_owned(), ""),
    ] {
        let server = TestServer::start_with_response(status, &headers, body).await;
        for (scheme, kind) in SCHEMES.into_iter().flat_map(|scheme| REQUEST_KINDS.map(|kind| (scheme, kind))) {
            server.assert_transient_failure(scheme, kind, &format!("status {status}, {headers:?}, {body:?}")).await;
        }
    }
}

#[tokio::test]
async fn listing_is_complete_only_if_its_last_page_says_so() {
    let create_bucket_page = |content| format!("<ListBucketResult xmlns=\"x\">{content}</ListBucketResult>\n");
    let bucket_pages = [
        (create_bucket_page("<IsTruncated>false</IsTruncated>"), true),
        (create_bucket_page("<IsTruncated>true</IsTruncated>"), false),
        (create_bucket_page("<IsTruncated>true</IsTruncated><NextMarker>a</NextMarker>"), false),
        (create_bucket_page("<IsTruncated>true</IsTruncated><NextContinuationToken></NextContinuationToken>"), false),
        (create_bucket_page(""), false),
        ("<ListBucketResult><IsTruncated>false</IsTruncated>".to_owned(), false),
    ];
    let azure_pages = [
        ("\u{feff}<EnumerationResults><Blobs /><NextMarker /></EnumerationResults>".to_owned(), true),
        ("<EnumerationResults><Blobs /></EnumerationResults>".to_owned(), false),
        ("<Error><Blobs /><NextMarker /></Error>".to_owned(), false),
    ];
    for (scheme, pages) in [("s3", &bucket_pages[..]), ("gs", &bucket_pages), ("az", &azure_pages)] {
        for (page, is_complete) in pages {
            let server = TestServer::start_with_response(200, "", page).await;
            match is_complete {
                true => assert_eq!(server.open_bucket(scheme).list_inbox().await.unwrap(), []),
                false => server.assert_transient_failure(scheme, RequestKind::List, page).await,
            }
        }
    }
}

#[tokio::test]
async fn bulk_delete_succeeds_only_with_a_result_for_each_key() {
    for (scheme, result_count) in SCHEMES.into_iter().flat_map(|scheme| [(scheme, 1), (scheme, 2)]) {
        let create_result = |index: usize| match scheme {
            "s3" => format!("<Deleted><Key>db/{}</Key></Deleted>", ["a", "b"][index]),
            "gs" => format!("--b\r\nContent-ID: <response-x+{index}>\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n\r\n"),
            _ => format!("--b\r\nContent-ID: {index}\r\n\r\nHTTP/1.1 202 Accepted\r\n\r\n\r\n"),
        };
        let results = String::from_iter((0..result_count).map(create_result));
        let body =
            if scheme == "s3" { format!("<DeleteResult>{results}</DeleteResult>") } else { results + "--b--\r\n" };
        let server = TestServer::start_with_response(200, "content-type: multipart/mixed; boundary=b\r\n", &body).await;
        match result_count {
            1 => server.assert_transient_failure(scheme, RequestKind::BulkDelete, &body).await,
            _ => send_request(&server.open_bucket(scheme), RequestKind::BulkDelete).await.expect(scheme),
        }
    }
}

#[tokio::test]
async fn slow_down_in_a_response_with_status_200_is_throttling() {
    for (code, is_throttled) in [("SlowDown", true), ("InternalError", false)] {
        let fields = format!("<Code>{code}</Code><Message>text</Message>");
        let key_results = format!("<Deleted><Key>db/a</Key></Deleted><Error><Key>db/b</Key>{fields}</Error>");
        for (kind, body) in [
            (RequestKind::BulkDelete, format!("<Error>{fields}</Error>")),
            (RequestKind::BulkDelete, format!("<DeleteResult>{key_results}</DeleteResult>")),
            (RequestKind::List, format!("<Error>{fields}</Error>")),
        ] {
            let server = TestServer::start_with_response(200, "", &body).await;
            let error = send_request(&server.open_bucket("s3"), kind).await.unwrap_err();
            assert_eq!((error.is_transient(), error.is_throttled()), (true, is_throttled), "{kind:?}: {error}");
        }
    }
}

#[tokio::test]
async fn status_of_one_key_of_a_batch_can_be_throttling_or_a_denial() {
    for scheme in ["gs", "az"] {
        for (status, is_transient, is_throttled) in
            [(429, true, true), (503, true, true), (500, true, false), (403, false, false)]
        {
            let create_result = |index: usize| {
                let id = if scheme == "gs" { format!("<response-x+{index}>") } else { index.to_string() };
                format!("--b\r\nContent-ID: {id}\r\n\r\nHTTP/1.1 {status} Error\r\n\r\n\r\n")
            };
            let body = String::from_iter((0..2).map(create_result)) + "--b--\r\n";
            let headers = "content-type: multipart/mixed; boundary=b\r\n";
            let server = TestServer::start_with_response(200, headers, &body).await;
            let error = send_request(&server.open_bucket(scheme), RequestKind::BulkDelete).await.unwrap_err();
            assert_eq!((error.is_transient(), error.is_throttled()), (is_transient, is_throttled), "{scheme}: {error}");
        }
    }
}

#[tokio::test]
async fn put_to_google_and_azure_has_its_md5_and_is_repeated_after_a_mismatch() {
    for (scheme, code) in [("gs", "BadDigest"), ("az", "Md5Mismatch")] {
        let server = TestServer::start_with_response(400, "", &format!("<Error><Code>{code}</Code></Error>")).await;
        for kind in [RequestKind::Create, RequestKind::Replace, RequestKind::Overwrite] {
            server.assert_transient_failure(scheme, kind, code).await;
            let head = server.heads.lock().pop().unwrap();
            assert_eq!(find_header(&head, "content-md5"), Some("JfnnlDI7RTiF9RgfG2JNCw=="), "{head}");
            assert_eq!(head.matches("authorization: ").count(), usize::from(scheme == "az"), "{head}");
        }
    }
}

#[tokio::test]
async fn upload_to_s3_that_is_damaged_in_transit_is_refused_and_repeated() {
    let emulator = start_emulator();
    for (bucket_name, is_signed) in [("test", true), ("test", false), ("test--use1-az4--x-s3", true)] {
        let is_damaged = Mutex::new(true);
        let damage_once = move |_: &mut _, body: &mut Vec<u8>| {
            if !body.is_empty() && std::mem::take(&mut *is_damaged.lock()) {
                body[0] ^= 1;
            }
            None
        };
        let proxy = TestServer::start_proxy(&emulator, damage_once, |_, response| response).await;
        let options = BucketOptions::new(format!("s3://{bucket_name}/db")).with_endpoint(proxy.endpoint);
        let options = if is_signed { options.with_credentials("test", "test") } else { options };
        let client = crate::ObjectClient::new(open_bucket_with(options, &[]).unwrap().get_object_store());
        client.put_object("object", "intact".into(), PutCondition::Overwrite).await.unwrap();
        let object = client.get_object("object").await.unwrap().unwrap();
        assert_eq!(object.bytes, "intact", "{bucket_name}, is_signed is {is_signed}");
    }
}

fn create_listing_page(scheme: &str, keys: &[String], next_token: &str) -> String {
    let create_object = |key| match scheme {
        "az" => format!(
            "<Blob><Name>{key}</Name><Properties><Last-Modified>Thu, 01 Jan 2026 00:00:00 GMT</Last-Modified>\
             <Content-Length>0</Content-Length><Content-Type>a/b</Content-Type></Properties></Blob>"
        ),
        _ => format!(
            "<Contents><Key>{key}</Key><Size>0</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        ),
    };
    let objects = String::from_iter(keys.iter().map(create_object));
    let page = match (scheme, next_token) {
        ("az", _) => format!(
            "<EnumerationResults><Blobs>{objects}</Blobs><NextMarker>{next_token}</NextMarker></EnumerationResults>"
        ),
        (_, "") => format!("<ListBucketResult><IsTruncated>false</IsTruncated>{objects}</ListBucketResult>"),
        _ => format!(
            "<ListBucketResult><NextContinuationToken>{next_token}</NextContinuationToken>{objects}</ListBucketResult>"
        ),
    };
    create_response(200, "", &page)
}

fn create_inbox_name(number: u64) -> InboxName {
    InboxName { node_id: slotdb_format::ids::NodeId(1), number }
}

#[tokio::test]
async fn listing_omits_keys_that_are_no_paths_and_applies_the_offset() {
    let [first, second, phantom] = [1, 2, 3].map(|number| ObjectName::Inbox(create_inbox_name(number)).to_string());
    let paths = ["inbox//a", &first, "inbox/../a", "inbox/a&#x1;", "inbox/a\tb", &format!("{phantom}/"), &second];
    for scheme in SCHEMES {
        let page = create_listing_page(scheme, &paths.map(|path| format!("a&amp;b/{path}")), "");
        let server = TestServer::start(move |_, _| std::future::ready(page.clone())).await;
        let bucket = server.open_url(&format!("{scheme}://test/a&b"));
        assert_eq!(bucket.list_inbox().await.unwrap(), [1, 2].map(create_inbox_name), "{scheme}");
        let client = crate::ObjectClient::new(bucket.get_object_store());
        let objects = client.list_objects(INBOX_DIRECTORY, Some(second.clone())).try_collect::<Vec<_>>().await;
        assert_eq!(objects.unwrap().len(), 0, "{scheme}");
    }
}

#[tokio::test]
async fn each_page_of_a_listing_has_its_own_timeout() {
    const PAGE_COUNT: usize = 60;
    let list_pages = async |scheme: &'static str| {
        let server = TestServer::start(move |head, _| async move {
            let index = head.split_once("=page").map_or(0, |(_, remainder)| remainder[..2].parse().unwrap());
            tokio::time::sleep(Duration::from_millis(60)).await;
            match index {
                PAGE_COUNT => {
                    create_listing_page(scheme, &[format!("db/{}", ObjectName::Inbox(create_inbox_name(1)))], "")
                }
                _ => create_listing_page(scheme, &[], &format!("page{:02}", index + 1)),
            }
        });
        let bucket = Bucket { request_timeout: Duration::from_secs(3), ..server.await.open_bucket(scheme) };
        assert_eq!(bucket.list_inbox().await.unwrap(), [create_inbox_name(1)]);
    };
    futures::future::join_all(SCHEMES.map(list_pages)).await;
    let server = TestServer::start(|_, _| std::future::ready(create_listing_page("s3", &[], "same"))).await;
    assert!(matches!(server.open_bucket("s3").list_inbox().await, Err(BucketError::WrongAnswer(_))));
}

#[tokio::test]
async fn error_names_its_cause() {
    // A socket that is bound and does not listen refuses connections.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let closed = TestServer { endpoint: format!("http://{}", socket.local_addr().unwrap()), heads: Arc::default() };
    let garbled = TestServer::start(|_, _| std::future::ready("no HTTP\r\n\r\n".to_owned())).await;
    for (scheme, kind) in SCHEMES.into_iter().flat_map(|scheme| REQUEST_KINDS.map(|kind| (scheme, kind))) {
        for (server, expected) in [(&closed, "Connection refused"), (&garbled, "invalid HTTP")] {
            let error = send_request(&server.open_bucket(scheme), kind).await.unwrap_err();
            assert!(error.to_string().contains(expected) && error.is_transient(), "{scheme} {kind:?}: {error}");
        }
    }
    let truncated = super::tests::create_head(200, OBJECT_HEADERS, 100);
    let server = TestServer::start(move |_, _| std::future::ready(truncated.clone())).await;
    let error = send_request(&server.open_bucket("s3"), RequestKind::Get).await.unwrap_err();
    assert!(error.to_string().contains("end of file before message length"), "{error}");
}
