//! Waits between the checks of a change that a node makes in the background.

use std::time::Duration;

use slotdb_format::retry::get_retry_delay;

const MAX_POLL_INTERVAL: Duration = Duration::from_millis(16);

#[derive(Default)]
pub(super) struct PollTimer {
    poll_count: u32,
}

impl PollTimer {
    pub async fn wait_for_next_poll(&mut self) {
        tokio::time::sleep(get_retry_delay(self.poll_count).min(MAX_POLL_INTERVAL)).await;
        self.poll_count = self.poll_count.saturating_add(1);
    }
}
