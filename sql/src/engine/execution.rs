//! Runs a physical plan on threads of its own.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties, execute_stream};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use super::checkpoints::compute_max_row_count;
use crate::error::{Result, SqlError};
use crate::limits::Workers;

/// Nothing runs before the first poll. The polling thread runs the root of `plan`.
pub fn execute_plan(plan: Arc<dyn ExecutionPlan>, context: TaskContext) -> BoxStream<'static, Result<RecordBatch>> {
    let start = async move {
        let config = context.session_config().clone();
        let batch_size =
            list_operators(&plan).into_iter().map(compute_max_row_count).fold(config.batch_size(), usize::min);
        let partition_counts =
            list_operators(&plan).into_iter().map(|node| node.output_partitioning().partition_count());
        let workers = Workers::start(partition_counts.fold(1, usize::max).min(config.target_partitions()))?;
        let context = Arc::new(context.with_session_config(config.with_batch_size(batch_size)));
        let mut batches = {
            let _guard = workers.enter();
            execute_stream(plan, context)?.map_err(SqlError::from)
        };
        Ok::<_, SqlError>(stream::poll_fn(move |context| {
            let _guard = workers.enter();
            batches.poll_next_unpin(context)
        }))
    };
    stream::once(start).try_flatten().boxed()
}

fn list_operators(plan: &Arc<dyn ExecutionPlan>) -> Vec<&Arc<dyn ExecutionPlan>> {
    plan.children().into_iter().flat_map(list_operators).chain([plan]).collect()
}
