//! Keeps the renewal of temporary credentials off the path of every request.
//!
//! `object_store` renews a token four or five minutes before it expires. It blocks every request
//! meanwhile, and fails them if the renewal fails, although the old token is still valid.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use object_store::CredentialProvider;
use parking_lot::Mutex;
use tokio::time::Instant;

const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// Shorter than the remaining lifetime at which the source stops returning a token.
pub(super) const MAX_AGE: Duration = Duration::from_secs(180);

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

/// Returns the credential that `source` gave last, and asks it again in the background.
pub(super) fn refresh_in_background<T: Send + Sync + 'static>(source: &Provider<T>) -> Provider<T> {
    let shared = Shared { source: source.clone(), latest: Mutex::new(None), refresh_at: Mutex::new(None) };
    Arc::new(CachedCredentials(Arc::new(shared)))
}

struct CachedCredentials<T>(Arc<Shared<T>>);

struct Shared<T> {
    source: Provider<T>,
    latest: Mutex<Option<(Instant, Arc<T>)>>,
    /// `None` while a background refresh runs.
    refresh_at: Mutex<Option<Instant>>,
}

impl<T: Send + Sync + 'static> Shared<T> {
    async fn fetch_credential(&self) -> object_store::Result<Arc<T>> {
        let result = self.source.get_credential().await;
        let now = Instant::now();
        *self.refresh_at.lock() = Some(now + REFRESH_INTERVAL);
        result.inspect(|credential| *self.latest.lock() = Some((now, credential.clone())))
    }
}

#[async_trait::async_trait]
impl<T: Send + Sync + 'static> CredentialProvider for CachedCredentials<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let now = Instant::now();
        let latest = self.0.latest.lock().clone().filter(|(fetched_at, _)| now - *fetched_at < MAX_AGE);
        let Some((_, credential)) = latest else { return self.0.fetch_credential().await };
        if self.0.refresh_at.lock().take_if(|refresh_at| *refresh_at <= now).is_some() {
            let shared = self.0.clone();
            tokio::spawn(async move {
                if let Err(error) = shared.fetch_credential().await {
                    tracing::warn!(%error, "cannot renew the store's credentials");
                }
            });
        }
        Ok(credential)
    }
}

/// Omits the credential.
impl<T> fmt::Debug for CachedCredentials<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CachedCredentials")
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const FETCH_DURATION: Duration = Duration::from_secs(1);

    /// Returns its token after `FETCH_DURATION`, or fails if it has none.
    #[derive(Debug)]
    struct SlowSource(Mutex<Option<u32>>);

    #[async_trait::async_trait]
    impl CredentialProvider for SlowSource {
        type Credential = u32;

        async fn get_credential(&self) -> object_store::Result<Arc<u32>> {
            sleep(FETCH_DURATION).await;
            let error = || object_store::Error::Generic { store: "test", source: "no token".into() };
            self.0.lock().map(Arc::new).ok_or_else(error)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn requests_do_not_wait_for_a_slow_or_failing_renewal() {
        let source = Arc::new(SlowSource(Mutex::new(Some(1))));
        let cached = refresh_in_background(&(source.clone() as Provider<u32>));
        assert_eq!(*cached.get_credential().await.unwrap(), 1);
        for (source_token, expected_token) in [(None, 1), (Some(2), 2)] {
            *source.0.lock() = source_token;
            for _ in 0..60 {
                let started_at = Instant::now();
                cached.get_credential().await.unwrap();
                assert_eq!(started_at.elapsed(), Duration::ZERO);
                sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(*cached.get_credential().await.unwrap(), expected_token);
        }
        *source.0.lock() = None;
        sleep(MAX_AGE).await;
        assert!(cached.get_credential().await.is_err());
    }
}
