//! The HTTP layer below `object_store`: it counts, times out and inspects each attempt.
//!
//! The library's own timeout is the same for every request and includes the body, so it would fail
//! every transfer of a large table over a slow link. A download here fails only when it stalls.

use std::sync::Arc;
use std::time::Duration;

use futures::stream;
use http_body_util::{BodyExt, StreamBody};
use object_store::ClientOptions;
use object_store::azure::AzureCredentialProvider;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};

use super::checksum::{add_content_md5, renew_azure_signature};
use super::counters::RequestCounters;
use super::http_client::create_http_client;
use super::responses::{check_not_found, check_redirect, redact_response};
use super::store_clock::StoreClock;
use super::success::ExpectedResponse;

/// The progress of an upload is not visible, so its timeout grows with its size at this rate.
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 5e5;

#[derive(Clone, Debug)]
pub(super) struct Connector {
    pub counters: Arc<RequestCounters>,
    pub clock: StoreClock,
    /// The longest wait for a response, and for each part of its body.
    pub stall_timeout: Duration,
    pub server: Server,
}

/// What a connector's requests go to.
#[derive(Clone, Debug)]
pub(super) enum Server {
    /// A metadata service or a token endpoint.
    CredentialSource,
    /// `object_store` adds the checksum of a PUT.
    S3,
    Google,
    Azure(AzureCredentialProvider),
}

impl Connector {
    pub fn with_server(&self, server: Server) -> Self {
        Self { server, ..self.clone() }
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = HttpClient::new(create_http_client(options)?);
        Ok(HttpClient::new(Service { client, connector: self.clone() }))
    }
}

#[derive(Debug)]
struct Service {
    client: HttpClient,
    connector: Connector,
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Connector { counters, clock, stall_timeout, server } = &self.connector;
        if request.method() == "PUT" && matches!(server, Server::Google | Server::Azure(_)) {
            add_content_md5(&mut request).await?;
            if let Server::Azure(credentials) = server {
                renew_azure_signature(&mut request, credentials).await?;
            }
        }
        let expected_response = match server {
            Server::CredentialSource => ExpectedResponse::Credentials,
            _ => ExpectedResponse::from_request(&request),
        };
        counters.count_request(&request);
        // A bulk delete is a POST. A response to HEAD has no error code, and no error of a PUT counts as success.
        let may_report_absence = matches!(request.method().as_str(), "GET" | "DELETE" | "POST");
        let upload_time = Duration::from_secs_f64(request.body().content_length() as f64 / MIN_UPLOAD_BYTES_PER_SECOND);
        let sent_at = crate::read_monotonic_clock();
        let response = run_with_timeout(*stall_timeout + upload_time, self.client.execute(request)).await??;
        if !matches!(server, Server::CredentialSource) {
            clock.record_response(sent_at, &response);
        }
        check_redirect(&response)?;
        let response = redact_response(response.map(|body| read_body(body, self.connector.clone()))).await?;
        let response = expected_response.check_response(response).await?;
        if may_report_absence { check_not_found(response).await } else { Ok(response) }
    }
}

/// Counts the bytes of `body`, and fails it if it stalls.
fn read_body(body: HttpResponseBody, connector: Connector) -> HttpResponseBody {
    HttpResponseBody::new(StreamBody::new(stream::try_unfold((body, connector), |(mut body, connector)| async move {
        let Some(frame) = run_with_timeout(connector.stall_timeout, body.frame()).await?.transpose()? else {
            return Ok(None);
        };
        connector.counters.count_download(frame.data_ref().map_or(0, |bytes| bytes.len()));
        Ok(Some((frame, (body, connector))))
    })))
}

pub(super) fn create_invalid_request_error(error: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::InvalidRequest, error)
}

async fn run_with_timeout<F: Future>(timeout: Duration, future: F) -> Result<F::Output, HttpError> {
    tokio::time::timeout(timeout, future).await.map_err(|_| {
        let message = format!("the store sent nothing for {} ms", timeout.as_millis());
        HttpError::new(HttpErrorKind::Timeout, std::io::Error::new(std::io::ErrorKind::TimedOut, message))
    })
}
