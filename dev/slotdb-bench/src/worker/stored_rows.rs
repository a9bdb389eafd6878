//! The orders of `--stored-rows`, which the buyers load before they are ready.

use std::time::Duration;

use anyhow::ensure;
use slotdb::Route;

use super::{Session, WorkerConfig};
use crate::history::{Write, WriteResult};

const TRANSACTION_BYTES: u32 = 256 << 10;
const MAX_TRANSACTION_ROWS: u32 = 250;
/// For orders without a fixed size.
const MEAN_ORDER_BYTES: u32 = 2_400;
const LOAD_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Writes this buyer's share, one transaction at a time, and records it in a history of its own.
pub async fn load_stored_rows(config: &WorkerConfig) -> anyhow::Result<()> {
    let (args, name) = (&config.load, format!("loader-{}", config.index));
    let database = config.target.open_database(Route::Log, LOAD_TIMEOUT).await?;
    let session = Session::create(database, &config.history_directory, &name, args.create_client_info())?;
    let format = args.workload.get_order_format();
    let group_length =
        (TRANSACTION_BYTES / format.fixed_bytes.unwrap_or(MEAN_ORDER_BYTES).max(1)).clamp(1, MAX_TRANSACTION_ROWS);
    for group_index in config.select_share(args.stored_rows.div_ceil(group_length.into()).try_into()?) {
        let first_index = u64::from(group_index) * u64::from(group_length);
        let count = (args.stored_rows - first_index).min(group_length.into()) as u32;
        let (write, deadline) =
            (Write::StoredOrders { format, first_index, count }, session.clock.now() + LOAD_TIMEOUT);
        loop {
            let result = session.execute_write(write, session.clock.now()).await?;
            if matches!(result, WriteResult::Committed(_)) {
                break;
            }
            ensure!(result == WriteResult::Refused && session.clock.now() < deadline, "{write:?} ended as {result:?}");
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
    session.finish()
}
