//! Retries of the writes of long-running commands.

use slotdb::{Error, RefusalReason};
use slotdb_format::retry::get_retry_delay;

/// How often a write is sent again after an unknown outcome.
pub const MAX_UNKNOWN_RETRY_COUNT: u32 = 5;

/// An overloaded node is making progress and has applied nothing of a refused write, so there is no limit.
pub async fn retry_overloaded<T, F>(mut commit: impl FnMut() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let mut retry_count = 0;
    loop {
        match commit().await {
            Err(Error::Refused(
                RefusalReason::Overloaded | RefusalReason::LimitReached(_) | RefusalReason::QueueFull,
            )) => tokio::time::sleep(get_retry_delay(retry_count)).await,
            result => return result,
        }
        retry_count += 1;
    }
}

/// As [`retry_overloaded`], and also after an unknown outcome, so `commit` must be idempotent.
pub async fn commit_with_retries<T, F>(mut commit: impl FnMut() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    for retry_count in 0..MAX_UNKNOWN_RETRY_COUNT {
        match retry_overloaded(&mut commit).await {
            Err(Error::OutcomeUnknown { .. }) => tokio::time::sleep(get_retry_delay(retry_count)).await,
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
