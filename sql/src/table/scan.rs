//! Divides a scan into partitions, each of which reads some ranges from one node.

use std::pin::pin;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::DataFusionError;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::future::{poll_fn, try_join_all};
use futures::stream;
use slotdb::limits::{MAX_PAGE_ROWS, MAX_SPLIT_PARTS};
use slotdb::model::{Name, Query, QueryResult, Selection};
use slotdb::{Database, KeyRange, RowRef, Scan};
use tokio::runtime::Handle;

use super::batch::{BatchBuilder, BatchEncoder};
use super::snapshot::Snapshot;
use crate::error::{ErrorKind, Result};

/// More ranges than this are parallel enough without being split.
const MAX_SPLIT_RANGES: usize = 16;

#[derive(Debug)]
pub struct TableScan {
    pub table: Name,
    pub index: Option<Name>,
    pub selection: Option<Arc<Selection>>,
    pub limit: Option<usize>,
    pub encoder: BatchEncoder,
    /// Continues a range after its node has failed.
    pub fallback_client: Database,
}

impl TableScan {
    /// At least one partition, and at most `max_count`.
    pub async fn create_partitions(
        self,
        snapshot: &Snapshot,
        mut ranges: Vec<KeyRange>,
        max_count: usize,
    ) -> Result<Vec<Arc<dyn PartitionStream>>> {
        let is_large =
            max_count > 1 && (ranges.len() > MAX_SPLIT_RANGES || self.split_ranges(&mut ranges, max_count).await?);
        let clients =
            if is_large { snapshot.nodes.list_scan_clients().await } else { vec![self.fallback_client.clone()] };
        let (scan, count) = (Arc::new(self), ranges.len().clamp(1, max_count));
        let partitions = (0..count).zip(clients.iter().cycle()).map(|(index, client)| {
            let ranges = ranges.iter().skip(index).step_by(count).rev().cloned().collect();
            let (client, main_runtime) = (snapshot.pin_client(client), Handle::current());
            Arc::new(ScanPartition { scan: scan.clone(), client, ranges, main_runtime }) as _
        });
        Ok(partitions.collect())
    }

    /// Returns whether any of `ranges` had enough rows to be split.
    async fn split_ranges(&self, ranges: &mut Vec<KeyRange>, part_count: usize) -> Result<bool> {
        let parts = try_join_all(std::mem::take(ranges).into_iter().map(async |range| {
            let scan = self.index.iter().fold(Scan::new(&self.table, range), |scan, index| scan.index(index));
            self.fallback_client.split_ranges(&scan, part_count.min(MAX_SPLIT_PARTS) as u32).await
        }))
        .await?;
        *ranges = parts.concat();
        Ok(ranges.len() > parts.len())
    }
}

#[derive(Clone, Debug)]
struct ScanPartition {
    scan: Arc<TableScan>,
    client: Database,
    /// What is left to read, last range first.
    ranges: Vec<KeyRange>,
    /// Has the sockets, timers and tasks of `client`, which outlive the workers of the query.
    main_runtime: Handle,
}

impl PartitionStream for ScanPartition {
    fn schema(&self) -> &SchemaRef {
        &self.scan.encoder.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let reservation = MemoryConsumer::new(format!("scan of {}", self.scan.table)).register(context.memory_pool());
        let batches = stream::try_unfold((self.clone(), reservation), |(mut partition, reservation)| async {
            let main_runtime = partition.main_runtime.clone();
            let batch = {
                let mut read = pin!(partition.read_batch(&reservation));
                poll_fn(|context| {
                    let _guard = main_runtime.enter();
                    read.as_mut().poll(context)
                })
                .await?
            };
            Ok::<_, DataFusionError>(batch.map(|batch| (batch, (partition, reservation))))
        });
        Box::pin(RecordBatchStreamAdapter::new(self.schema().clone(), batches))
    }
}

impl ScanPartition {
    /// `reservation` counts the page and its batch, until the next page replaces them.
    async fn read_batch(&mut self, reservation: &MemoryReservation) -> Result<Option<RecordBatch>> {
        let Some(range) = self.ranges.pop() else { return Ok(None) };
        let TableScan { table, index, selection, limit, encoder, fallback_client } = &*self.scan;
        let limit = limit.unwrap_or(usize::MAX).clamp(1, MAX_PAGE_ROWS) as u32;
        let (table, index, selection) = (table.clone(), index.clone(), selection.clone());
        let query = Query::Scan { table, index, range, is_reverse: false, limit, selection };
        let mut result = read_page(&self.client, query.clone(), encoder).await;
        if let Err(slotdb::Error::Refused(_)) = result {
            self.client = fallback_client.clone();
            result = read_page(&self.client, query, encoder).await;
        }
        let (result, builder, page_bytes) = result?;
        let (batch, remaining) = match result {
            QueryResult::Page { remaining, .. } => (builder?.finish()?, remaining),
            QueryResult::Count { row_count, remaining } => {
                (encoder.create_batch(Vec::new(), row_count as usize)?, remaining)
            }
            _ => return Err(ErrorKind::Protocol.with_message("the node did not respond with a page")),
        };
        reservation.try_resize(page_bytes + batch.get_array_memory_size())?;
        self.ranges.extend(remaining);
        Ok(Some(batch))
    }
}

/// The result without its rows, the builder that has them, and their size.
async fn read_page<'a>(
    client: &Database,
    query: Query,
    encoder: &'a BatchEncoder,
) -> slotdb::Result<(QueryResult, Result<BatchBuilder<'a>>, usize)> {
    let (mut builder, mut page_bytes) = (Ok(encoder.start_batch()), 0);
    let visit_row = |row: RowRef<'_>| {
        page_bytes += row.key.len() + row.value.len();
        if let Ok(Err(error)) = builder.as_mut().map(|builder| builder.append_row(row)) {
            builder = Err(error);
        }
    };
    let response = client.query_rows(query, visit_row).await?;
    Ok((response.result, builder, page_bytes))
}
