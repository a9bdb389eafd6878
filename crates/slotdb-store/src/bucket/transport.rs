//! The HTTP layer below `object_store`: it counts, times out and inspects each attempt.
//!
//! The library's own timeout is the same for every request and includes the body, so it would fail
//! every transfer of a large table over a slow link. A download here fails only when it stalls.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{FutureExt, stream};
use http_body_util::{BodyExt, StreamBody};
use object_store::aws::AwsCredentialProvider;
use object_store::azure::AzureCredentialProvider;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};
use percent_encoding::percent_decode_str;
use reqwest::header::CONTENT_LENGTH;
use slotdb_checkpoint::ARCHIVE_DIRECTORY;
use slotdb_lsm::table::TABLE_DIRECTORY;

use super::checksum::{ProbeUpload, add_content_md5, damage_body};
use super::counters::RequestCounters;
use super::http_client::{create_http_client, is_loopback_host};
use super::http_errors::{add_causes, create_invalid_request_error};
use super::listing::omit_foreign_keys;
use super::pacing::MIN_WINDOW_UPLOAD_BYTES;
use super::pacing::Pace;
use super::request_kind::RequestKind;
use super::responses::{check_not_found, check_redirect, redact_response};
use super::signature::{renew_azure_signature, renew_s3_signature};
use super::store_clock::StoreClock;
use super::success::ExpectedResponse;

/// The progress of an upload is not visible, so its timeout grows with its size at this rate.
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 5e5;
/// In multiples of the timeout of a log request.
pub(super) const STALL_TIMEOUT_FACTOR: u32 = 10;

#[derive(Clone, Debug)]
pub(super) struct Connector {
    pub counters: Arc<RequestCounters>,
    pub clock: StoreClock,
    /// The longest wait for a response, and for each part of its body.
    pub stall_timeout: Duration,
    pub server: Server,
    /// Whether each PUT gets `Content-MD5`.
    pub sends_md5: Arc<AtomicBool>,
    /// That of large tables and archive objects.
    pub pace: Pace,
    /// Whether the environment names a proxy for all programs.
    has_proxy: bool,
}

/// What a connector's requests go to.
#[derive(Clone, Debug)]
pub(super) enum Server {
    /// A metadata service or a token endpoint.
    CredentialSource,
    S3(AwsCredentialProvider),
    Google,
    Azure(AzureCredentialProvider),
}

impl Connector {
    pub fn new(request_timeout: Duration, clock: StoreClock, has_proxy: bool) -> Self {
        let (stall_timeout, server) = (request_timeout * STALL_TIMEOUT_FACTOR, Server::CredentialSource);
        Self {
            counters: Arc::default(),
            clock,
            stall_timeout,
            server,
            sends_md5: Arc::default(),
            pace: Pace::default(),
            has_proxy,
        }
    }

    pub fn with_server(&self, server: Server) -> Self {
        Self { server, ..self.clone() }
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = create_http_client(options, true)?;
        let loopback_client = match self.has_proxy || options.get_config_value(&ClientConfigKey::ProxyUrl).is_some() {
            true => create_http_client(options, false)?,
            false => client.clone(),
        };
        Ok(HttpClient::new(Service { client, loopback_client, connector: self.clone() }))
    }
}

#[derive(Debug)]
struct Service {
    client: reqwest::Client,
    /// Uses no proxy, for which a loopback address would be its own machine.
    loopback_client: reqwest::Client,
    connector: Connector,
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Connector { counters, clock, server, .. } = &self.connector;
        if let Server::CredentialSource = server {
            return self.read_response(self.send_request(request).await?).await;
        }
        let kind = RequestKind::from_request(&request).ok_or_else(|| {
            create_invalid_request_error(std::io::Error::other(
                "no RequestKind lists this request, so no probe has tried it",
            ))
        })?;
        if kind.is_put() {
            self.prepare_upload(&mut request).await?;
        }
        let expected_response = ExpectedResponse::from_request(&request, kind);
        counters.count_request(kind, request.body().content_length());
        let sent_at = crate::read_monotonic_clock();
        let mut response = self.send_request(request).await?;
        clock.record_response(sent_at, &mut response);
        let mut response = expected_response.check_response(self.read_response(response).await?).await?;
        if kind.is_listing() {
            response = omit_foreign_keys(response).await?;
        }
        // A response to HEAD has no error code, and no error of a PUT counts as success.
        if kind == RequestKind::Head || kind.is_put() { Ok(response) } else { check_not_found(response).await }
    }
}

impl Service {
    async fn prepare_upload(&self, request: &mut HttpRequest) -> Result<(), HttpError> {
        let probe = request.extensions().get::<ProbeUpload>().copied();
        if probe.map_or(self.connector.sends_md5.load(Ordering::Relaxed), |probe| probe.has_md5) {
            add_content_md5(request).await?;
            match &self.connector.server {
                Server::S3(credentials) => renew_s3_signature(request, credentials).await?,
                Server::Azure(credentials) => renew_azure_signature(request, credentials).await?,
                Server::Google | Server::CredentialSource => {}
            }
        }
        if probe.is_some_and(|probe| probe.is_damaged) { damage_body(request).await } else { Ok(()) }
    }

    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let client =
            if request.uri().host().is_some_and(is_loopback_host) { &self.loopback_client } else { &self.client };
        let upload_time = Duration::from_secs_f64(request.body().content_length() as f64 / MIN_UPLOAD_BYTES_PER_SECOND);
        let pace = &self.connector.pace;
        let response = match pace.is_limited() && is_job_upload(&request) {
            true => send_paced_request(client, request, pace.clone()).boxed(),
            false => client.call(request),
        };
        run_with_timeout(self.connector.stall_timeout + upload_time, response).await?.map_err(add_causes)
    }

    async fn read_response(&self, response: HttpResponse) -> Result<HttpResponse, HttpError> {
        check_redirect(&response)?;
        redact_response(response.map(|body| read_body(body, self.connector.clone()))).await
    }
}

fn is_job_upload(request: &HttpRequest) -> bool {
    request.body().content_length() as u64 >= MIN_WINDOW_UPLOAD_BYTES && {
        let path = percent_decode_str(request.uri().path()).decode_utf8_lossy();
        path.rsplit('/').nth(1).is_some_and(|directory| [TABLE_DIRECTORY, ARCHIVE_DIRECTORY].contains(&directory))
    }
}

/// The body of an [`HttpRequest`] cannot wait, so this bypasses the adapter of `object_store`. Every error is transient.
async fn send_paced_request(
    client: &reqwest::Client,
    request: HttpRequest,
    pace: Pace,
) -> Result<HttpResponse, HttpError> {
    let convert_error = |error: reqwest::Error| HttpError::new(HttpErrorKind::Request, error.without_url());
    let (mut head, body) = request.into_parts();
    head.headers.insert(CONTENT_LENGTH, body.content_length().into());
    let body = reqwest::Body::wrap_stream(pace.limit_body(body.into_data_stream()));
    let request = client.request(head.method, head.uri.to_string()).headers(head.headers).body(body);
    let response: http::Response<reqwest::Body> = request.send().await.map_err(convert_error)?.into();
    Ok(response.map(|body| HttpResponseBody::new(body.map_err(convert_error))))
}

/// Counts the bytes of `body`, and fails it if it stalls.
fn read_body(body: HttpResponseBody, connector: Connector) -> HttpResponseBody {
    HttpResponseBody::new(StreamBody::new(stream::try_unfold((body, connector), |(mut body, connector)| async move {
        let Some(frame) =
            run_with_timeout(connector.stall_timeout, body.frame()).await?.transpose().map_err(add_causes)?
        else {
            return Ok(None);
        };
        connector.counters.count_download(frame.data_ref().map_or(0, |bytes| bytes.len()));
        Ok(Some((frame, (body, connector))))
    })))
}

async fn run_with_timeout<F: Future>(timeout: Duration, future: F) -> Result<F::Output, HttpError> {
    tokio::time::timeout(timeout, future).await.map_err(|_| {
        let message = format!("the store sent nothing for {} ms", timeout.as_millis());
        HttpError::new(HttpErrorKind::Timeout, std::io::Error::new(std::io::ErrorKind::TimedOut, message))
    })
}
