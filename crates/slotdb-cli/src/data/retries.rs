//! Retries of the writes of long-running commands.

use std::time::Duration;

use slotdb::{Error, RefusalReason};

/// How often a write is sent again after an unknown outcome.
pub const MAX_UNKNOWN_RETRY_COUNT: u32 = 5;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(800);

/// An overloaded node is making progress and has applied nothing of a refused write, so there is no limit.
pub async fn retry_overloaded<T, F>(mut commit: impl FnMut() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let mut retry_delay = FIRST_RETRY_DELAY;
    loop {
        match commit().await {
            Err(Error::Refused(
                RefusalReason::Overloaded | RefusalReason::LimitReached(_) | RefusalReason::QueueFull,
            )) => tokio::time::sleep(retry_delay).await,
            result => return result,
        }
        retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
    }
}

/// As [`retry_overloaded`], and also after an unknown outcome, so `commit` must be idempotent.
pub async fn commit_with_retries<T, F>(mut commit: impl FnMut() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    for _ in 0..MAX_UNKNOWN_RETRY_COUNT {
        match retry_overloaded(&mut commit).await {
            Err(Error::OutcomeUnknown { .. }) => tokio::time::sleep(FIRST_RETRY_DELAY).await,
            result => return result,
        }
    }
    retry_overloaded(commit).await
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_refusals_for_overload_are_retried_without_a_limit() {
        for (reason, expected) in [
            (RefusalReason::Overloaded, Some(1001)),
            (RefusalReason::QueueFull, Some(1001)),
            (RefusalReason::Closed, None),
        ] {
            let mut send_count = 0;
            let commit = || {
                send_count += 1;
                ready(if send_count > 1000 { Ok(send_count) } else { Err(Error::Refused(reason.clone())) })
            };
            assert_eq!(commit_with_retries(commit).await.ok(), expected, "{reason}");
        }
    }
}
