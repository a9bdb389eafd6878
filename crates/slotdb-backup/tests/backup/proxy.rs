//! An HTTP proxy in front of the emulator that fails the requests that a test selects.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use slotdb_emulator::Emulator;
use slotdb_store::{Bucket, BucketOptions};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::task::AbortOnDropHandle;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    /// The request is not applied.
    Status(u16),
    /// The request is applied, then the connection is reset.
    LostReply,
    /// The request is applied, and the last byte of the response is lost.
    TruncatedReply,
}

#[derive(Clone, Debug)]
pub struct Request {
    pub method: String,
    pub path: String,
    pub range: Option<String>,
    pub body_length: usize,
}

pub struct Proxy {
    endpoint: String,
    requests: Arc<Mutex<Vec<Request>>>,
    _task: AbortOnDropHandle<()>,
}

impl Proxy {
    /// `select_failure` gets the index of each request, from 0, and the request.
    pub async fn start(
        emulator: &Emulator,
        select_failure: impl FnMut(usize, &Request) -> Option<Failure> + Send + 'static,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let (address, requests) = (emulator.get_address(), Arc::new(Mutex::new(Vec::new())));
        let shared = Arc::new((requests.clone(), Mutex::new(select_failure)));
        let task = tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let shared = shared.clone();
                tokio::spawn(async move {
                    let mut client = BufReader::new(client);
                    let (request, bytes) = read_request(&mut client).await?;
                    let failure = {
                        let mut requests = shared.0.lock();
                        requests.push(request.clone());
                        shared.1.lock()(requests.len() - 1, &request)
                    };
                    if let Some(Failure::Status(status)) = failure {
                        let head = format!("HTTP/1.1 {status} Fault\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
                        return client.write_all(head.as_bytes()).await;
                    }
                    let (mut server, mut response) = (TcpStream::connect(address).await?, Vec::new());
                    server.write_all(&bytes).await?;
                    server.read_to_end(&mut response).await?;
                    match failure {
                        Some(Failure::LostReply) => client.get_ref().set_zero_linger(),
                        Some(_) => client.write_all(&response[..response.len() - 1]).await,
                        None => client.write_all(&response).await,
                    }
                });
            }
        });
        Self { endpoint, requests, _task: AbortOnDropHandle::new(task) }
    }

    pub fn open_bucket(&self, prefix: &str) -> Bucket {
        open_bucket(&self.endpoint, prefix)
    }

    pub fn get_requests(&self) -> Vec<Request> {
        self.requests.lock().clone()
    }
}

pub fn open_bucket(endpoint: &str, prefix: &str) -> Bucket {
    let options = BucketOptions::new(format!("s3://test/{prefix}")).with_endpoint(endpoint);
    let options = BucketOptions { request_timeout: Duration::from_secs(30), ..options };
    Bucket::open(&options.with_credentials("test", "test")).unwrap()
}

/// Also returns the request's bytes, with a header that makes the server close the connection.
async fn read_request(client: &mut BufReader<TcpStream>) -> std::io::Result<(Request, Vec<u8>)> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if client.read_line(&mut head).await? == 0 {
            return Err(std::io::ErrorKind::UnexpectedEof.into());
        }
    }
    let content_length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; content_length.map_or(0, |length| length.parse().unwrap())];
    client.read_exact(&mut body).await?;
    let mut words = head.split(' ').map(str::to_owned);
    let range = head.lines().find_map(|line| line.strip_prefix("range: ")).map(str::to_owned);
    let request =
        Request { method: words.next().unwrap(), path: words.next().unwrap(), range, body_length: body.len() };
    Ok((request, [head.trim_end().as_bytes(), b"\r\nconnection: close\r\n\r\n", &body].concat()))
}
