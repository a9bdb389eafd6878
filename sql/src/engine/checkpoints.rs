//! Adds calls of [`check_limits`] to the operators that can compute for long between two batches, and bounds
//! the size of a batch.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::{Accumulator, ColumnarValue, JoinType};
use datafusion::physical_expr::expressions::{Column, lit};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, NestedLoopJoinExecBuilder};
use datafusion::physical_plan::projection::{ProjectionExec, ProjectionExpr};
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};

use super::boundary::{BatchLimit, split_batches};
use crate::limits::check_limits;

/// What an operator may build from one batch. Only one with more than 64 columns gets fewer rows than the default.
const MAX_BATCH_VALUES: usize = 1 << 19;
/// The text that all aggregates of an operator may copy from one batch. Their memory is counted only after the batch.
const MAX_AGGREGATED_BYTES: usize = 4 << 20;

/// Must run last, since the other rules do not see through its expressions.
#[derive(Debug)]
pub struct InsertCheckpoints;

impl PhysicalOptimizerRule for InsertCheckpoints {
    fn name(&self) -> &str {
        "InsertCheckpoints"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, config: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let plan = plan.transform_up(insert_checkpoints)?.data;
        Ok(plan.transform_up(|node| split_wide_input(node, config.execution.batch_size.get()))?.data)
    }
}

/// The rows of a batch from which `node` builds at most [`MAX_BATCH_VALUES`].
pub fn compute_max_row_count(node: &Arc<dyn ExecutionPlan>) -> usize {
    let set_count = node.downcast_ref::<AggregateExec>().map_or(1, |aggregate| aggregate.group_expr().groups().len());
    (MAX_BATCH_VALUES / (node.schema().fields().len() * set_count).max(1)).max(1)
}

/// These operators build as many rows as their last input has. The others follow the session's batch size.
fn split_wide_input(node: Arc<dyn ExecutionPlan>, batch_size: usize) -> Result<Transformed<Arc<dyn ExecutionPlan>>> {
    let max_row_count = compute_max_row_count(&node);
    let copy_count = node.downcast_ref::<AggregateExec>().map_or(0, count_text_operands);
    let is_wide = max_row_count < batch_size || copy_count > 1;
    if !is_wide || !["AggregateExec", "CrossJoinExec", "ProjectionExec"].contains(&node.name()) {
        return Ok(Transformed::no(node));
    }
    let text_bytes = MAX_AGGREGATED_BYTES.checked_div(copy_count).unwrap_or(usize::MAX);
    let batch_limit = BatchLimit { row_count: max_row_count, text_bytes };
    let mut input_count = node.children().len();
    node.map_children(|input| {
        input_count -= 1;
        Ok(if input_count == 0 { Transformed::yes(split_batches(input, batch_limit)) } else { Transformed::no(input) })
    })
}

/// The arguments and sort keys of the aggregates that are text or bytes.
fn count_text_operands(node: &AggregateExec) -> usize {
    let (schema, reads_rows) = (node.input_schema(), node.mode().input_mode() == AggregateInputMode::Raw);
    let calls = node.aggr_expr().iter().filter(|_| reads_rows).map(|call| call.all_expressions());
    let operands = calls.flat_map(|call| call.args.into_iter().take(1).chain(call.order_by_exprs));
    operands
        .filter(|operand| matches!(operand.data_type(&schema), Ok(DataType::Utf8View | DataType::BinaryView)))
        .count()
}

fn insert_checkpoints(node: Arc<dyn ExecutionPlan>) -> Result<Transformed<Arc<dyn ExecutionPlan>>> {
    let node: Arc<dyn ExecutionPlan> = if let Some(join) = node.downcast_ref::<HashJoinExec>() {
        // These emit every pair of rows that they find, so the boundary above them is soon reached.
        let emits_pairs =
            matches!(join.join_type(), JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full);
        if emits_pairs && join.filter().is_none() {
            return Ok(Transformed::no(node));
        }
        join.builder().with_filter(Some(wrap_filter(join.filter()))).build_exec()?
    } else if let Some(join) = node.downcast_ref::<NestedLoopJoinExec>() {
        Arc::new(NestedLoopJoinExecBuilder::from(join).with_filter(Some(wrap_filter(join.filter()))).build()?)
    } else if let Some(filter) = node.downcast_ref::<FilterExec>() {
        // It would collect 8,192 rows of any size, and count none of them.
        Arc::new(filter.with_batch_size(1)?)
    } else if let Some(projection) = node.downcast_ref::<ProjectionExec>() {
        // Each of up to 1,664 outputs becomes an array, also a constant.
        let wrap_output = |output: &ProjectionExpr| match output.expr.downcast_ref::<Column>() {
            Some(_) => output.clone(),
            None => ProjectionExpr::new(Arc::new(Checkpoint(output.expr.clone())), output.alias.clone()),
        };
        Arc::new(ProjectionExec::try_new(projection.expr().iter().map(wrap_output), projection.input().clone())?)
    } else {
        return Ok(Transformed::no(node));
    };
    Ok(Transformed::yes(node))
}

/// A join evaluates its filter for each batch of candidate pairs, whether or not any of them is emitted.
fn wrap_filter(filter: Option<&JoinFilter>) -> JoinFilter {
    let filter = filter.cloned().unwrap_or_else(|| JoinFilter::new(lit(true), Vec::new(), Arc::new(Schema::empty())));
    let expression = Arc::new(Checkpoint(filter.expression().clone()));
    JoinFilter::new(expression, filter.column_indices().to_vec(), filter.schema().clone())
}

/// Has the value of its operand.
#[derive(Debug, Eq)]
struct Checkpoint(Arc<dyn PhysicalExpr>);

impl PartialEq for Checkpoint {
    fn eq(&self, other: &Self) -> bool {
        self.0.eq(&other.0)
    }
}

impl std::hash::Hash for Checkpoint {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl PhysicalExpr for Checkpoint {
    fn return_field(&self, schema: &Schema) -> Result<FieldRef> {
        self.0.return_field(schema)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        check_limits()?;
        self.0.evaluate(batch)
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        vec![&self.0]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn PhysicalExpr>>) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(Self(children.remove(0))))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt_sql(formatter)
    }
}

/// A window computes all frames of a partition in one step, and evaluates its accumulator for each.
#[derive(Debug)]
pub struct CheckedAccumulator(pub Box<dyn Accumulator>);

impl Accumulator for CheckedAccumulator {
    fn evaluate(&mut self) -> Result<ScalarValue> {
        check_limits()?;
        self.0.evaluate()
    }

    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        check_limits()?;
        self.0.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.0.supports_retract_batch()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        check_limits()?;
        self.0.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        check_limits()?;
        self.0.merge_batch(states)
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}
