//! Runs a physical plan on threads of its own.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties, execute_stream};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use crate::error::{Result, SqlError};
use crate::limits::Workers;

/// Nothing runs before the first poll. The polling thread runs the root of `plan`.
pub fn execute_plan(
    plan: Arc<dyn ExecutionPlan>,
    context: Arc<TaskContext>,
) -> BoxStream<'static, Result<RecordBatch>> {
    let start = async move {
        let workers = Workers::start(count_partitions(&plan).clamp(1, context.session_config().target_partitions()))?;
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

/// The most of any operator.
fn count_partitions(plan: &Arc<dyn ExecutionPlan>) -> usize {
    plan.children().into_iter().map(count_partitions).fold(plan.output_partitioning().partition_count(), usize::max)
}
