//! An operator between the others, with six jobs.
//!
//! - It hides which columns are constant or equal. DataFusion would keep that knowledge across an outer join or a
//!   rollup, which add NULLs, and omit sort keys by it.
//! - It hides the order of its input, except between a sort and the limit or the output that needs it. DataFusion would
//!   merge an outer sort and its limit with an inner one, across an `OFFSET` or a filter.
//! - It counts the text of a batch against the memory limit. Text is stored as views, so a constant or a joined row is
//!   stored once, but a sort, a group or a file writer copies it for each row, and counts that only afterwards.
//! - It counts the whole input of a window, whose operator counts nothing and may buffer all of it.
//! - It splits the batches that a wide operator reads.
//! - It calls [`check_limits`] for each batch, and whenever the planner rebuilds it.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::config::ConfigOptions;
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties};
use futures::{StreamExt, TryStreamExt, stream};

use crate::limits::check_limits;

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
    check_limits()?;
    let is_sort = node.name().starts_with("Sort");
    let passes_order = ["ProjectionExec", "FilterExec", "ScalarSubqueryExec"].contains(&node.name());
    let keeps_input_order = node.name().ends_with("LimitExec") || keeps_order && passes_order;
    let node = node.map_children(|input| insert_boundaries(input, keeps_input_order).map(Transformed::yes))?.data;
    let is_partial = node.downcast_ref::<AggregateExec>().is_some_and(|node| *node.mode() == AggregateMode::Partial);
    Ok(if is_sort && keeps_order || is_partial { node } else { BoundaryExec::wrap(node, keeps_order) })
}

/// Must run last, since other rules put a sort below a window.
#[derive(Debug)]
pub struct CountWindowInputs;

impl PhysicalOptimizerRule for CountWindowInputs {
    fn name(&self) -> &str {
        "CountWindowInputs"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _config: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let count_input = |node: Arc<dyn ExecutionPlan>| {
            if !node.name().ends_with("WindowAggExec") {
                return Ok(Transformed::no(node));
            }
            let column_count = node.schema().fields().len();
            node.map_children(|input| {
                let window_function_count = Some(column_count - input.schema().fields().len());
                let properties = input.properties().clone();
                Ok(Transformed::yes(Arc::new(BoundaryExec {
                    input,
                    properties,
                    keeps_order: true,
                    window_function_count,
                    batch_limit: None,
                }) as _))
            })
        };
        Ok(plan.transform_up(count_input)?.data)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct BatchLimit {
    pub row_count: usize,
    /// A single row can exceed it.
    pub text_bytes: usize,
}

impl BatchLimit {
    fn split_batch(self, batch: RecordBatch) -> Vec<RecordBatch> {
        let row_count = batch.num_rows();
        let has_excess_text = || batch.columns().iter().map(count_text_bytes).sum::<usize>() > self.text_bytes;
        let part_row_count = match row_count {
            _ if row_count > self.row_count => self.row_count,
            2.. if has_excess_text() => row_count.div_ceil(2),
            _ => return vec![batch],
        };
        let starts = (0..row_count).step_by(part_row_count);
        starts.flat_map(|start| self.split_batch(batch.slice(start, part_row_count.min(row_count - start)))).collect()
    }
}

pub fn split_batches(input: Arc<dyn ExecutionPlan>, batch_limit: BatchLimit) -> Arc<dyn ExecutionPlan> {
    let (properties, batch_limit) = (input.properties().clone(), Some(batch_limit));
    Arc::new(BoundaryExec { input, properties, keeps_order: true, window_function_count: None, batch_limit })
}

fn count_text_bytes(array: &ArrayRef) -> usize {
    let views = array.as_string_view_opt().map(|texts| texts.views());
    let views = views.or_else(|| Some(array.as_binary_view_opt()?.views()));
    // The low 32 bits of a view are its length.
    views.into_iter().flatten().map(|view| *view as u32 as usize).sum()
}

/// The size of a copy of `array`, whose buffers other arrays may share.
fn count_bytes(array: &ArrayRef) -> usize {
    match array.data_type() {
        DataType::Utf8View | DataType::BinaryView => array.len() * size_of::<u128>() + count_text_bytes(array),
        _ => array.to_data().get_slice_memory_size().unwrap_or_else(|_| array.get_array_memory_size()),
    }
}

#[derive(Debug)]
struct BoundaryExec {
    input: Arc<dyn ExecutionPlan>,
    properties: Arc<PlanProperties>,
    keeps_order: bool,
    /// Set if a window reads this operator.
    window_function_count: Option<usize>,
    /// Set if this operator only splits batches.
    batch_limit: Option<BatchLimit>,
}

impl BoundaryExec {
    fn wrap(input: Arc<dyn ExecutionPlan>, keeps_order: bool) -> Arc<dyn ExecutionPlan> {
        let orderings = input.properties().equivalence_properties().oeq_class().iter().filter(|_| keeps_order).cloned();
        let orderings = EquivalenceProperties::new_with_orderings(input.schema(), orderings);
        let properties = Arc::new(PlanProperties::clone(input.properties()).with_eq_properties(orderings));
        Arc::new(Self { input, properties, keeps_order, window_function_count: None, batch_limit: None })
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
        check_limits()?;
        let input = children.remove(0);
        Ok(match self.window_function_count.is_some() || self.batch_limit.is_some() {
            true => Arc::new(Self { properties: input.properties().clone(), input, ..*self }),
            false => Self::wrap(input, self.keeps_order),
        })
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        check_limits()?;
        let batches = self.input.execute(partition, context.clone())?.map(|batch| {
            check_limits()?;
            batch
        });
        if let Some(batch_limit) = self.batch_limit {
            let split_batch = move |batch: RecordBatch| {
                stream::iter(batch_limit.split_batch(batch).into_iter().map(|part| {
                    check_limits()?;
                    Ok::<_, DataFusionError>(part)
                }))
            };
            return Ok(Box::pin(RecordBatchStreamAdapter::new(
                self.schema(),
                batches.map_ok(split_batch).try_flatten(),
            )));
        }
        if let Some(function_count) = self.window_function_count {
            let reservation = MemoryConsumer::new("the rows of a window").register(context.memory_pool());
            let batches = batches.map(move |batch| {
                let batch = batch?;
                // A window concatenates its batches, and collects each result as a scalar.
                let result_bytes = batch.num_rows() * function_count * size_of::<ScalarValue>();
                reservation.try_grow(2 * batch.columns().iter().map(count_bytes).sum::<usize>() + result_bytes)?;
                Ok(batch)
            });
            return Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)));
        }
        // A scan has counted its batch, and a filter passes on a part of one batch.
        if matches!(self.input.name(), "StreamingTableExec" | "CooperativeExec" | "FilterExec") {
            return Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)));
        }
        let reservation = MemoryConsumer::new("the text of a batch").register(context.memory_pool());
        let batches = batches.map(move |batch| {
            let batch = batch?;
            reservation.try_resize(batch.columns().iter().map(count_text_bytes).sum())?;
            Ok(batch)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
