//! The position that a statement reads, and the samples from which its columns come.

use std::num::NonZeroUsize;
use std::sync::Arc;

use slotdb::limits::MAX_PAGE_ROWS;
use slotdb::model::{Query, QueryResult};
use slotdb::{Consistency, Database, KeyRange, Position, Scan, TableInfo};

use super::columns::Sample;
use super::nodes::Nodes;
use crate::error::{ErrorKind, Result};

/// A sample of large rows ends early, at this many bytes for each of `--sample-rows`.
const SAMPLE_BYTES_PER_ROW: usize = 4096;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct TableOptions {
    /// Rows at each end of a table from which its columns are inferred.
    #[arg(long, default_value = "1000", value_name = "COUNT")]
    sample_rows: NonZeroUsize,
    /// Read whole tables, and filter them only in this process. For checking a result.
    #[arg(long)]
    pub no_pushdown: bool,
}

#[derive(Debug)]
pub struct Snapshot {
    pub position: Position,
    pub(super) nodes: Arc<Nodes>,
    pub(super) tables: Vec<TableInfo>,
}

impl Snapshot {
    pub async fn open(nodes: Arc<Nodes>, consistency: Consistency) -> Result<Self> {
        let consistency = consistency.get_rules().snapshot_consistency;
        let response = nodes.database.with_consistency(consistency).query(Query::Tables).await?;
        let QueryResult::Tables(tables) = response.result else {
            return Err(ErrorKind::Protocol.with_message("the node did not respond with a list of tables"));
        };
        Ok(Self { position: response.position, nodes, tables })
    }

    /// For a statement of constants.
    pub fn without_tables(nodes: Arc<Nodes>) -> Self {
        Self { position: Position(0), nodes, tables: Vec::new() }
    }

    pub(super) fn pin_client(&self, client: &Database) -> Database {
        client.with_consistency(Consistency::AtPosition(self.position))
    }

    /// Reads both ends of `table`, which usually hold its oldest and its newest rows.
    pub(super) async fn read_sample(&self, table: &str, options: TableOptions) -> Result<Sample> {
        let database = self.pin_client(&self.nodes.database);
        let row_limit = options.sample_rows.get();
        let (mut sample, mut range) = (Sample::default(), KeyRange::all());
        for is_reverse in [false, true] {
            let scan = Scan::new(table, range.clone()).limit(row_limit).page_rows(row_limit.min(MAX_PAGE_ROWS));
            let mut pages = database.scan_pages(if is_reverse { scan.reverse() } else { scan });
            let (mut row_count, mut byte_count) = (0, 0);
            while byte_count / SAMPLE_BYTES_PER_ROW < row_limit
                && let Some(page) = pages.next_page().await?
            {
                for row in &page.rows {
                    sample.add_row(row)?;
                    byte_count += row.value.as_bytes().len();
                }
                row_count += page.rows.len();
                if let Some(row) = page.rows.last() {
                    range.start = [&row.key.as_bytes()[..], &[0]].concat().into();
                }
            }
            if pages.is_finished() && row_count < row_limit {
                sample.is_whole_table = true;
                break;
            }
        }
        Ok(sample)
    }
}
