//! One partition of a scan: some ranges, read from one node.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::stream;
use slotdb::limits::MAX_PAGE_ROWS;
use slotdb::model::{Name, Query, QueryResult};
use slotdb::{Database, KeyRange};

use super::batch::BatchEncoder;
use crate::error::{ErrorKind, Result};

#[derive(Debug)]
pub struct TableScan {
    pub table: Name,
    pub index: Option<Name>,
    pub limit: Option<usize>,
    pub encoder: BatchEncoder,
    /// Continues a range after its node has failed.
    pub fallback_client: Database,
}

#[derive(Clone, Debug)]
pub struct ScanPartition {
    pub scan: Arc<TableScan>,
    pub client: Database,
    /// What is left to read, last range first.
    pub ranges: Vec<KeyRange>,
}

impl PartitionStream for ScanPartition {
    fn schema(&self) -> &SchemaRef {
        &self.scan.encoder.schema
    }

    fn execute(&self, _context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let batches = stream::try_unfold(self.clone(), |mut partition| async {
            Ok(partition.read_batch().await?.map(|batch| (batch, partition)))
        });
        Box::pin(RecordBatchStreamAdapter::new(self.schema().clone(), batches))
    }
}

impl ScanPartition {
    async fn read_batch(&mut self) -> Result<Option<RecordBatch>> {
        let Some(range) = self.ranges.pop() else { return Ok(None) };
        let TableScan { table, index, limit, encoder, fallback_client } = &*self.scan;
        let limit = limit.unwrap_or(usize::MAX).clamp(1, MAX_PAGE_ROWS) as u32;
        let query = Query::Scan {
            table: table.clone(),
            index: index.clone(),
            range,
            is_reverse: false,
            limit,
            selection: None,
        };
        let mut result = self.client.query(query.clone()).await;
        if let Err(slotdb::Error::Refused(_)) = result {
            self.client = fallback_client.clone();
            result = self.client.query(query).await;
        }
        let QueryResult::Page { rows, remaining } = result?.result else {
            return Err(ErrorKind::Protocol.with_message("the node did not respond with a page"));
        };
        self.ranges.extend(remaining);
        encoder.encode_rows(&rows).map(Some)
    }
}
