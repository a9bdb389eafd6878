//! A local copy of a range, which answers as a `Local` scan would.
//!
//! It has no task of its own: a read applies the changes that have been pushed. If the copy then cannot show the
//! guarantees, the read asks for the progress of the watches, and as a last resort scans. So it fails as a scan does.

use slotdb_client::ViewRows;
use slotdb_format::model::Query;
use tokio::time::Instant;

use super::{Database, Page, Scan, Watch, WatchOptions};
use crate::runtime::{Mutex, ProcessIdentity};
use crate::{Consistency, InvalidInput, KeyRange, Position, Result, TableChangeSet};

/// The result of [`Database::view`]. Tasks and threads may share it.
#[must_use = "nothing is read until `read_rows` is awaited"]
pub struct View {
    database: Database,
    /// Of the handle that created it.
    consistency: Consistency,
    scan: Scan,
    options: WatchOptions,
    process: ProcessIdentity,
    copy: Mutex<Option<RangeCopy>>,
}

struct RangeCopy {
    rows: ViewRows,
    watch: Watch<TableChangeSet>,
}

impl Database {
    /// A copy of the rows of `table` within `range`, which one watch keeps current from its first read on.
    /// Its reads are `Local`. They are invalid if this handle reads at a position or time.
    pub fn view(&self, table: &str, range: KeyRange) -> View {
        View {
            database: self.with_consistency(Consistency::Local),
            consistency: self.consistency,
            scan: Scan::new(table, range.clone()),
            options: WatchOptions::new().table(table, range),
            process: ProcessIdentity::get_current(),
            copy: Mutex::new(None),
        }
    }
}

impl View {
    /// As [`Scan::fields`].
    pub fn fields(self, paths: impl IntoIterator<Item = impl AsRef<str>> + Clone) -> Self {
        let (scan, options) = (self.scan.fields(paths.clone()), self.options.fields(paths));
        Self { scan, options, copy: Mutex::new(None), ..self }
    }

    /// What a `Local` scan of the range could return now. It sends nothing while the copy is current.
    pub async fn read_rows(&self) -> Result<Page> {
        let result = self.read_page().await;
        // A caller that reads in a loop must still let the driver run.
        tokio::task::coop::consume_budget().await;
        result
    }

    async fn read_page(&self) -> Result<Page> {
        if self.consistency.get_rules().is_past {
            return Err(InvalidInput::new(
                "a view has the present rows, but its handle reads at a position or time; use a scan",
            )
            .into());
        }
        let (started_at, sessions) = (Instant::now(), &self.database.sessions);
        if !sessions.has_unfolded_inserts(&self.scan.table) {
            let min_position = sessions.get_last_position().max(self.database.min_position);
            if let Some(page) = self.read_copy(started_at, min_position) {
                return Ok(page);
            }
            if self.access_copy(|copy| copy.as_ref().map(drop)).is_some() {
                self.database.query(Query::WatchProgress).await?;
                if let Some(page) = self.read_copy(started_at, min_position) {
                    return Ok(page);
                }
            }
        }
        let mut pages = self.database.scan_incrementally(self.scan.clone());
        let page = pages.read_merged_page().await?;
        if !pages.has_unfolded_rows() {
            self.replace_copy(&page, started_at);
        }
        Ok(page)
    }

    /// A forked child does not wait for the lock, which a thread of its parent may have held.
    fn access_copy<T>(&self, access: impl FnOnce(&mut Option<RangeCopy>) -> Option<T>) -> Option<T> {
        access(&mut *if self.process.is_current() { self.copy.lock() } else { self.copy.try_lock()? })
    }

    fn read_copy(&self, started_at: Instant, min_position: Position) -> Option<Page> {
        self.access_copy(|copy| {
            // The scan that follows reports the cause if it lasts, and finds a table that was created again.
            copy.take_if(|copy| copy.apply_changes().is_err());
            let RangeCopy { rows, watch } = copy.as_ref()?;
            let (progress, started_at) = watch.get_progress(started_at)?;
            let rows = rows.read_rows(&progress, started_at, min_position)?;
            Some(Page::from_rows(&self.scan, rows, progress.position, progress.time))
        })
    }

    /// Keeps a copy whose watch is open.
    fn replace_copy(&self, page: &Page, now: Instant) {
        self.access_copy(|copy| {
            copy.take_if(|copy| copy.apply_changes().is_err() || copy.watch.get_progress(now).is_none());
            copy.get_or_insert_with(|| RangeCopy {
                rows: ViewRows::new(page.rows.iter().cloned()),
                watch: self.database.watch_tables(self.options.clone(), page.position).into_view_watch(),
            });
            copy.take_if(|copy| copy.apply_changes().is_err()).map(drop)
        });
    }
}

impl RangeCopy {
    /// Also starts the watch's next request.
    fn apply_changes(&mut self) -> Result<()> {
        while let Some(TableChangeSet { position, changes, .. }) = self.watch.take_received_change_set()? {
            changes.into_iter().for_each(|change| self.rows.apply_change(position, change));
        }
        Ok(())
    }
}
