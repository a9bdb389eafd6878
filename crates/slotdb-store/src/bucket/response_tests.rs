//! Redirects, wrong answers with a success status and damaged uploads, for each provider and each kind of request.

use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use slotdb_checkpoint::CheckpointBucket;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use super::tests::{SLOT, create_head, start_emulator};
use super::transport::{Connector, Server};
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

struct TestServer {
    endpoint: String,
    /// The head of each request.
    heads: Arc<Mutex<Vec<String>>>,
}

impl TestServer {
    /// `create_response` gets the request's head and body.
    async fn start<F: Future<Output = String> + Send>(
        create_response: impl Fn(String, Vec<u8>) -> F + Send + Sync + 'static,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = Self { endpoint: format!("http://{}", listener.local_addr().unwrap()), heads: Arc::default() };
        let heads = server.heads.clone();
        tokio::spawn(async move {
            loop {
                let (mut stream, mut head) = (BufReader::new(listener.accept().await.unwrap().0), String::new());
                while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head).await.unwrap() > 0 {}
                let mut body = vec![0; find_header(&head, "content-length").map_or(0, |text| text.parse().unwrap())];
                stream.read_exact(&mut body).await.unwrap();
                heads.lock().push(head.clone());
                let _ = stream.write_all(create_response(head, body).await.as_bytes()).await;
            }
        });
        server
    }

    async fn start_with_response(status: u16, headers: &str, body: &str) -> Self {
        let response = create_head(status, headers, body.len()) + body;
        Self::start(move |_, _| std::future::ready(response.clone())).await
    }

    /// Azure takes the account from the environment, so its client is built here, on the same connector.
    fn open_bucket(&self, scheme: &str) -> Bucket {
        let url = if scheme == "az" { "memory".to_owned() } else { format!("{scheme}://test/db") };
        let options = BucketOptions::new(url).with_endpoint(&self.endpoint).with_credentials("test", "test");
        let bucket = Bucket::open(&BucketOptions { request_timeout: Duration::from_secs(30), ..options }).unwrap();
        if scheme != "az" {
            return bucket;
        }
        let builder =
            object_store::azure::MicrosoftAzureBuilder::new().with_account("test").with_access_key("dGVzdA==");
        let connector = Connector {
            counters: Arc::default(),
            clock: bucket.clock.clone(),
            stall_timeout: bucket.request_timeout,
            server: Server::CredentialSource,
        };
        let [log_store, bulk_store] =
            providers::create_azure_clients(builder, &bucket.options, "test", connector).unwrap().map(Arc::from);
        Bucket { log_store, bulk_store, ..bucket }
    }

    async fn assert_transient_failure(&self, scheme: &str, kind: RequestKind, case: &str) {
        let result = send_request(&self.open_bucket(scheme), kind).await;
        assert!(result.as_ref().is_err_and(BucketError::is_transient), "{scheme} {kind:?}, {case}: {result:?}");
    }
}

fn find_header<'a>(head: &'a str, name: &str) -> Option<&'a str> {
    head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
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
    let address = emulator.get_address();
    for (bucket_name, is_signed) in [("test", true), ("test", false), ("test--use1-az4--x-s3", true)] {
        let is_damaged = Arc::new(Mutex::new(true));
        let proxy = TestServer::start(move |head, mut body| {
            if !body.is_empty() && std::mem::take(&mut *is_damaged.lock()) {
                body[0] ^= 1;
            }
            async move {
                let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
                let head = format!("{}\r\nconnection: close\r\n\r\n", head.trim_end());
                stream.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
                stream.read_to_string(&mut response).await.unwrap();
                response
            }
        });
        let options = BucketOptions::new(format!("s3://{bucket_name}/db")).with_endpoint(proxy.await.endpoint);
        let options = if is_signed { options.with_credentials("test", "test") } else { options };
        let class = if bucket_name == "test" { BucketClass::Regional } else { BucketClass::Zonal };
        let client =
            crate::ObjectClient::new(Bucket::create(options, class, &Default::default()).unwrap().get_object_store());
        client.put_object("object", "intact".into(), PutCondition::Overwrite).await.unwrap();
        let object = client.get_object("object").await.unwrap().unwrap();
        assert_eq!(object.bytes, "intact", "{bucket_name}, is_signed is {is_signed}");
    }
}
