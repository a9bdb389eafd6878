//! Signs the requests to an S3 Express directory bucket with a session, which `CreateSession` grants for 5 minutes.
//!
//! `object_store` has sessions too, but renews them while requests wait, and ignores the endpoint when it does.

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use object_store::aws::{AwsCredential, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpService,
};
use object_store::{ClientOptions, CredentialProvider};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::credentials::{MAX_AGE, refresh_in_background};
use super::http_errors::create_invalid_request_error;
use super::responses::find_element_text;
use super::signature::sign_request;
use super::store_errors::is_transient;
use super::transport::Connector;

const SIGNING_SERVICE: &str = "s3express";
const TOKEN_HEADER: &str = "x-amz-s3session-token";
const SESSION_LIFETIME: Duration = Duration::from_secs(300);
/// A session is renewed at this age. The cache in front of the source may then return it for `MAX_AGE` more.
const RENEWAL_AGE: Duration = SESSION_LIFETIME.saturating_sub(MAX_AGE).checked_div(2).unwrap();

/// The zone of a directory bucket, whose name is `BASE--ZONE--x-s3`.
pub(super) fn parse_zone_id(bucket_name: &str) -> Option<&str> {
    Some(bucket_name.strip_suffix("--x-s3")?.rsplit_once("--")?.1)
}

/// The URL to which a key is appended.
pub(super) fn create_bucket_endpoint(endpoint: Option<&str>, bucket_name: &str, zone_id: &str, region: &str) -> String {
    match endpoint {
        Some(endpoint) => format!("{}/{bucket_name}", endpoint.trim_end_matches('/')),
        None => format!("https://{bucket_name}.s3express-{zone_id}.{region}.amazonaws.com"),
    }
}

/// Its clients share one session. The `object_store` client above them must not sign.
#[derive(Debug)]
pub(super) struct SessionConnector {
    connector: Connector,
    source: Arc<SessionSource>,
    sessions: AwsCredentialProvider,
}

impl SessionConnector {
    pub fn new(
        connector: Connector,
        bucket_endpoint: &str,
        region: String,
        credentials: &AwsCredentialProvider,
    ) -> Self {
        let source = Arc::new(SessionSource {
            url: format!("{bucket_endpoint}?session"),
            region,
            credentials: credentials.clone(),
            client: OnceLock::new(),
            latest: Mutex::new(None),
        });
        Self { connector, sessions: refresh_in_background(&(source.clone() as AwsCredentialProvider)), source }
    }
}

impl HttpConnector for SessionConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = self.connector.connect(options)?;
        self.source.client.get_or_init(|| client.clone());
        let (sessions, region) = (self.sessions.clone(), self.source.region.clone());
        Ok(HttpClient::new(SigningService { client, sessions, region }))
    }
}

#[derive(Debug)]
struct SigningService {
    client: HttpClient,
    sessions: AwsCredentialProvider,
    region: String,
}

#[async_trait::async_trait]
impl HttpService for SigningService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let session = self.sessions.get_credential().await.map_err(|error| {
            // As text, so that a status of CreateSession is never taken for that of `request`.
            let kind = if is_transient(&error) { HttpErrorKind::Connect } else { HttpErrorKind::InvalidRequest };
            create_error(kind, format!("cannot create a session: {error}"))
        })?;
        let AwsCredential { key_id, secret_key, token } = &*session;
        let token = token.as_deref().unwrap_or_default().parse().map_err(create_invalid_request_error)?;
        request.headers_mut().insert(TOKEN_HEADER, token);
        let key = AwsCredential { key_id: key_id.clone(), secret_key: secret_key.clone(), token: None };
        sign_request(&mut request, &key, SIGNING_SERVICE, &self.region, false)?;
        self.client.execute(request).await
    }
}

/// Returns a session that is younger than `RENEWAL_AGE`. Concurrent callers share one request.
struct SessionSource {
    url: String,
    region: String,
    credentials: AwsCredentialProvider,
    /// Set by the first connection, and so before any request.
    client: OnceLock<HttpClient>,
    /// With the time at which it was requested.
    latest: Mutex<Option<(Instant, Arc<AwsCredential>)>>,
}

impl SessionSource {
    async fn create_session(&self, credential: &AwsCredential) -> Result<AwsCredential, HttpError> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.uri_mut() = self.url.parse().map_err(create_invalid_request_error)?;
        sign_request(&mut request, credential, SIGNING_SERVICE, &self.region, true)?;
        let response = self.client.get().expect("a client has connected").execute(request).await?;
        let (status, bytes) = (response.status(), response.into_body().bytes().await?);
        let text = String::from_utf8_lossy(&bytes);
        match ["AccessKeyId", "SecretAccessKey", "SessionToken"].map(|name| find_element_text(&text, name)) {
            [Some(key_id), Some(secret_key), token @ Some(_)] if status.is_success() => Ok(AwsCredential {
                key_id: key_id.to_owned(),
                secret_key: secret_key.to_owned(),
                token: token.map(str::to_owned),
            }),
            _ => {
                let is_transient = matches!(status.as_u16(), 408 | 429 | 500 | 502..);
                let kind = if is_transient { HttpErrorKind::Connect } else { HttpErrorKind::InvalidRequest };
                let code = find_element_text(&text, "Code").unwrap_or_default();
                Err(create_error(kind, format!("status {} with the error code {code:?}", status.as_u16())))
            }
        }
    }
}

#[async_trait::async_trait]
impl CredentialProvider for SessionSource {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut latest = self.latest.lock().await;
        if let Some((_, session)) = latest.as_ref().filter(|(requested_at, _)| requested_at.elapsed() < RENEWAL_AGE) {
            return Ok(session.clone());
        }
        let requested_at = Instant::now();
        let session = self.create_session(&*self.credentials.get_credential().await?).await;
        let session = session.map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(latest.insert((requested_at, Arc::new(session))).1.clone())
    }
}

/// Omits the session.
impl fmt::Debug for SessionSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SessionSource").field(&self.url).finish()
    }
}

fn create_error(kind: HttpErrorKind, message: String) -> HttpError {
    HttpError::new(kind, std::io::Error::other(message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_bucket_has_the_endpoint_of_its_zone() {
        let name = "log--data--use1-az4--x-s3";
        assert_eq!([name, "log", "log--x-s3"].map(parse_zone_id), [Some("use1-az4"), None, None]);
        let create_endpoint = |endpoint| create_bucket_endpoint(endpoint, name, "use1-az4", "us-east-1");
        assert_eq!(create_endpoint(None), format!("https://{name}.s3express-use1-az4.us-east-1.amazonaws.com"));
        assert_eq!(create_endpoint(Some("http://127.0.0.1:9000/")), format!("http://127.0.0.1:9000/{name}"));
    }
}
