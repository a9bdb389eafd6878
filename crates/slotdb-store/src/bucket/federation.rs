//! Credentials from a Workload Identity Federation file of Google Cloud, which `object_store` cannot read.

use std::sync::Arc;
use std::time::Duration;

use google_cloud_auth::credentials::{AccessTokenCredentials, external_account};
use object_store::CredentialProvider;
use object_store::gcp::{GcpCredential, GcpCredentialProvider};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use super::http_errors::format_causes;

/// Returns `None` unless `path` is a federation file. `object_store` reads, or reports, any other.
pub(super) fn read_federation_file(path: &str, stall_timeout: Duration) -> Option<GcpCredentialProvider> {
    let file: serde_json::Value = serde_json::from_slice(&std::fs::read(path).ok()?).ok()?;
    if file["type"] != "external_account" {
        return None;
    }
    Some(Arc::new(FederatedCredentials { path: path.to_owned(), file, stall_timeout, source: Mutex::default() }))
}

struct FederatedCredentials {
    path: String,
    file: serde_json::Value,
    /// The longest wait for a token.
    stall_timeout: Duration,
    /// Replaced after any error.
    source: Mutex<Option<TokenSource>>,
}

struct TokenSource {
    /// They renew their token in the background, but stop for good after an error that they consider permanent.
    /// Their token exchange has no timeout.
    credentials: AccessTokenCredentials,
    /// Set until a caller gets a token. It outlasts the callers that are cancelled, as most are by a shorter timeout.
    deadline: Option<Instant>,
}

#[async_trait::async_trait]
impl CredentialProvider for FederatedCredentials {
    type Credential = GcpCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<GcpCredential>> {
        let to_error = |error: &dyn std::fmt::Display| {
            let message = format!("cannot get a token with the federation file {}: {error}", self.path);
            object_store::Error::Generic { store: "GCS", source: message.into() }
        };
        let mut current = self.source.lock().await;
        let source = match &mut *current {
            Some(source) => source,
            None => {
                let result = external_account::Builder::new(self.file.clone()).build_access_token_credentials();
                current.insert(TokenSource {
                    credentials: result.map_err(|error| to_error(&format_causes(&error)))?,
                    deadline: None,
                })
            }
        };
        let deadline = *source.deadline.get_or_insert_with(|| Instant::now() + self.stall_timeout);
        let result = match timeout_at(deadline, source.credentials.access_token()).await {
            Ok(result) => result.map_err(|error| to_error(&format_causes(&error))),
            Err(_) => Err(to_error(&format!("no response within {} ms", self.stall_timeout.as_millis()))),
        };
        source.deadline = None;
        current.take_if(|_| result.is_err());
        Ok(Arc::new(GcpCredential { bearer: result?.token }))
    }
}

/// Omits the file, which can hold a client secret.
impl std::fmt::Debug for FederatedCredentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("FederatedCredentials").field(&self.path).finish()
    }
}
