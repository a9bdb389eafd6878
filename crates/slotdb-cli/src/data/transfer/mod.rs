//! `slotdb import`, `slotdb export` and `slotdb restore-table`.
//!
//! `import` checks and commits the rows that `slotdb_import` reads, and `attempts` finds what an interrupted run
//! committed. `export` writes a snapshot to a `destination`, with `columns` for CSV of plain records.

mod attempts;
mod columns;
mod constraints;
mod destination;
mod export;
mod import;
mod restore_table;

use std::time::Duration;

pub use export::{ExportArgs, export_rows};
pub use import::{ImportArgs, import_rows};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
pub use restore_table::{RestoreTableArgs, restore_table};

/// It draws only if standard error is a terminal, and is cleared when it is dropped.
fn create_progress_bar(length: Option<u64>, template: &str) -> anyhow::Result<ProgressBar> {
    let bar = length.map_or_else(ProgressBar::no_length, ProgressBar::new);
    let bar = bar.with_style(ProgressStyle::with_template(template)?).with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(200));
    }
    Ok(bar)
}
