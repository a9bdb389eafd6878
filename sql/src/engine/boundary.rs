//! An operator between the others, with three jobs.
//!
//! - It hides which columns are constant or equal. DataFusion would keep that knowledge across an outer join or a
//!   rollup, which add NULLs, and omit sort keys by it.
//! - It hides the order of its input, except between a sort and the limit or the output that needs it. DataFusion would
//!   merge an outer sort and its limit with an inner one, across an `OFFSET` or a filter.
//! - It counts the text of a batch against the memory limit. Text is stored as views, so a constant or a joined row is
//!   stored once, but a sort, a group or a file writer copies it for each row, and counts that only afterwards.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties};
use futures::StreamExt;

/// Must run before the rules that use the properties of a plan.
#[derive(Debug)]
pub struct InsertBoundaries;

impl PhysicalOptimizerRule for InsertBoundaries {
    fn name(&self) -> &str {
        "InsertBoundaries"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _config: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        insert_boundaries(plan, true)
    }
}

fn insert_boundaries(node: Arc<dyn ExecutionPlan>, keeps_order: bool) -> Result<Arc<dyn ExecutionPlan>> {
    let is_sort = node.name().starts_with("Sort");
    let passes_order = ["ProjectionExec", "FilterExec", "ScalarSubqueryExec"].contains(&node.name());
    let keeps_input_order = node.name().ends_with("LimitExec") || keeps_order && passes_order;
    let node = node.map_children(|input| insert_boundaries(input, keeps_input_order).map(Transformed::yes))?.data;
    let is_partial = node.downcast_ref::<AggregateExec>().is_some_and(|node| *node.mode() == AggregateMode::Partial);
    Ok(if is_sort && keeps_order || is_partial { node } else { BoundaryExec::wrap(node, keeps_order) })
}

fn count_bytes(array: &ArrayRef) -> usize {
    let views = array.as_string_view_opt().map(|texts| texts.views());
    let views = views.or_else(|| Some(array.as_binary_view_opt()?.views()));
    // The low 32 bits of a view are its length.
    views.into_iter().flatten().map(|view| *view as u32 as usize).sum()
}

#[derive(Debug)]
struct BoundaryExec {
    input: Arc<dyn ExecutionPlan>,
    properties: Arc<PlanProperties>,
    keeps_order: bool,
}

impl BoundaryExec {
    fn wrap(input: Arc<dyn ExecutionPlan>, keeps_order: bool) -> Arc<dyn ExecutionPlan> {
        let orderings = input.properties().equivalence_properties().oeq_class().iter().filter(|_| keeps_order).cloned();
        let orderings = EquivalenceProperties::new_with_orderings(input.schema(), orderings);
        let properties = Arc::new(PlanProperties::clone(input.properties()).with_eq_properties(orderings));
        Arc::new(Self { input, properties, keeps_order })
    }
}

impl DisplayAs for BoundaryExec {
    fn fmt_as(&self, _format: DisplayFormatType, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for BoundaryExec {
    fn name(&self) -> &str {
        "BoundaryExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![self.keeps_order]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn apply_expressions(
        &self,
        _visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::wrap(children.remove(0), self.keeps_order))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        // A scan has counted its batch, and a filter repeats nothing.
        if matches!(self.input.name(), "StreamingTableExec" | "CooperativeExec" | "FilterExec") {
            return self.input.execute(partition, context);
        }
        let reservation = MemoryConsumer::new("the text of a batch").register(context.memory_pool());
        let batches = self.input.execute(partition, context)?.map(move |batch| {
            let batch = batch?;
            reservation.try_resize(batch.columns().iter().map(count_bytes).sum())?;
            Ok(batch)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
