//! Counts the text of a batch against the memory limit before an operator can copy it.
//!
//! Text is stored as views, so a constant or a joined row is stored once, however many rows repeat it. A sort, a group
//! or a file writer copies it for each row, and counts that only afterwards.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties};
use futures::StreamExt;

/// For a plan that is already optimized.
pub fn count_repeated_text(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let result = plan.transform_up(|node| {
        let can_repeat =
            node.name() == "ProjectionExec" || node.name().contains("Join") || node.name().contains("Window");
        Ok(if can_repeat { Transformed::yes(Arc::new(CountTextExec(node)) as _) } else { Transformed::no(node) })
    });
    Ok(result?.data)
}

fn count_bytes(array: &ArrayRef) -> usize {
    let views = array.as_string_view_opt().map(|texts| texts.views());
    let views = views.or_else(|| Some(array.as_binary_view_opt()?.views()));
    // The low 32 bits of a view are its length.
    views.into_iter().flatten().map(|view| *view as u32 as usize).sum()
}

#[derive(Debug)]
struct CountTextExec(Arc<dyn ExecutionPlan>);

impl DisplayAs for CountTextExec {
    fn fmt_as(&self, _format: DisplayFormatType, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for CountTextExec {
    fn name(&self) -> &str {
        "CountTextExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.0.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.0]
    }

    fn apply_expressions(
        &self,
        _visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self(children.remove(0))))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let reservation = MemoryConsumer::new("the text of a batch").register(context.memory_pool());
        let batches = self.0.execute(partition, context)?.map(move |batch| {
            let batch = batch?;
            reservation.try_resize(batch.columns().iter().map(count_bytes).sum())?;
            Ok(batch)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
