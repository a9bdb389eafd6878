//! A loopback HTTP server for tests, which answers by itself or changes what passes to and from an emulator.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use slotdb_emulator::Emulator;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use super::environment::Environment;
use super::options::BucketClass;
use super::tests::create_head;
use super::{Bucket, BucketError, BucketOptions};

pub(super) struct TestServer {
    pub endpoint: String,
    /// The head of each request.
    pub heads: Arc<Mutex<Vec<String>>>,
}

impl TestServer {
    /// `create_response` gets the request's head and body.
    pub async fn start<F: Future<Output = String> + Send>(
        create_response: impl Fn(String, Vec<u8>) -> F + Send + Sync + 'static,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = Self { endpoint: format!("http://{}", listener.local_addr().unwrap()), heads: Arc::default() };
        let shared = Arc::new((server.heads.clone(), create_response));
        tokio::spawn(async move {
            loop {
                let (mut stream, shared) = (BufReader::new(listener.accept().await.unwrap().0), shared.clone());
                tokio::spawn(async move {
                    let mut head = String::new();
                    while !head.ends_with("\r\n\r\n") {
                        stream.read_line(&mut head).await.ok().filter(|byte_count| *byte_count > 0)?;
                    }
                    let mut body =
                        vec![0; find_header(&head, "content-length").map_or(0, |text| text.parse().unwrap())];
                    stream.read_exact(&mut body).await.ok()?;
                    shared.0.lock().push(head.clone());
                    stream.write_all(shared.1(head, body).await.as_bytes()).await.ok()
                });
            }
        });
        server
    }

    pub async fn start_with_response(status: u16, headers: &str, body: &str) -> Self {
        let response = create_response(status, headers, body);
        Self::start(move |_, _| std::future::ready(response.clone())).await
    }

    /// `change_request` can change a request's head and body, or return the response. Otherwise `change_response` gets
    /// the request's head and the response of `emulator`.
    pub async fn start_proxy(
        emulator: &Emulator,
        change_request: impl Fn(&mut String, &mut Vec<u8>) -> Option<String> + Send + Sync + 'static,
        change_response: fn(&str, String) -> String,
    ) -> Self {
        let address = emulator.get_address();
        Self::start(move |mut head, mut body| {
            let own_response = change_request(&mut head, &mut body);
            async move {
                if let Some(response) = own_response {
                    return response;
                }
                let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
                let head = format!("{}\r\nconnection: close\r\n\r\n", head.trim_end());
                stream.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
                stream.read_to_string(&mut response).await.unwrap();
                change_response(&head, response)
            }
        })
        .await
    }

    pub fn open_bucket(&self, scheme: &str) -> Bucket {
        self.open_url(&format!("{scheme}://test/db"))
    }

    pub fn open_url(&self, url: &str) -> Bucket {
        let options = BucketOptions::new(url).with_endpoint(&self.endpoint).with_credentials("test", "test");
        open_bucket_with(BucketOptions { request_timeout: Duration::from_secs(30), ..options }, &[]).unwrap()
    }
}

/// Uses `variables` and dummy keys instead of the environment of this process. A directory bucket is a zonal one.
pub(super) fn open_bucket_with(options: BucketOptions, variables: &[(&str, &str)]) -> Result<Bucket, BucketError> {
    let azure_keys = [("AZURE_STORAGE_ACCOUNT_NAME", "test"), ("AZURE_STORAGE_ACCOUNT_KEY", "dGVzdA==")];
    let variables = azure_keys.iter().chain(variables).map(|&(name, value)| (name.into(), value.into()));
    let class = if options.url.contains("--x-s3") { BucketClass::Zonal } else { BucketClass::Regional };
    Bucket::create(options, class, &Default::default(), &Environment(variables.collect()))
}

pub(super) fn create_response(status: u16, headers: &str, body: &str) -> String {
    create_head(status, headers, body.len()) + body
}

pub(super) fn find_header<'a>(head: &'a str, name: &str) -> Option<&'a str> {
    head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
}

/// Renames the header, so that the receiver ignores it.
pub(super) fn hide_header(message: &str, name: &str) -> String {
    message.replacen(&format!("\r\n{name}: "), &format!("\r\nhidden-{name}: "), 1)
}
