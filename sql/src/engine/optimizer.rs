//! The rules of DataFusion's optimizers that keep a result unchanged.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::ensure_coop::EnsureCooperative;
use datafusion::physical_optimizer::ensure_requirements::EnsureRequirements;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_optimizer::output_requirements::OutputRequirements;
use datafusion::physical_optimizer::sanity_checker::SanityCheckPlan;

use super::boundary::{CountWindowInputs, InsertBoundaries};

/// Only what runs a subquery or a join, or limits a scan. The simplifier, for one, loses NULLs.
const LOGICAL_RULES: [&str; 9] = [
    "replace_distinct_aggregate",
    "decorrelate_predicate_subquery",
    "scalar_subquery_to_join",
    "extract_equijoin_predicate",
    "eliminate_cross_join",
    "eliminate_limit",
    "push_down_limit",
    "push_down_filter",
    "optimize_projections",
];

pub fn list_logical_rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    let rules = Optimizer::new().rules.into_iter().filter(|rule| LOGICAL_RULES.contains(&rule.name()));
    rules.map(|rule| if rule.name() == FilterPushdown.name() { Arc::new(FilterPushdown) } else { rule }).collect()
}

/// Only what makes a plan runnable and parallel. The pushdown of filters, for one, confuses `a.id` with `b.id`.
pub fn list_physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    vec![
        Arc::new(InsertBoundaries),
        Arc::new(OutputRequirements::new_add_mode()),
        Arc::new(JoinSelection::new()),
        Arc::new(EnsureRequirements::new()),
        Arc::new(OutputRequirements::new_remove_mode()),
        Arc::new(EnsureCooperative::new()),
        Arc::new(CountWindowInputs),
        Arc::new(SanityCheckPlan::new()),
    ]
}

/// Leaves a filter above an aggregate that makes a row even of an empty input.
#[derive(Debug)]
struct FilterPushdown;

impl OptimizerRule for FilterPushdown {
    fn name(&self) -> &str {
        "push_down_filter"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        PushDownFilter::new().apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let mut input = &plan;
        while let LogicalPlan::Filter(filter) = input {
            input = &filter.input;
        }
        match input {
            LogicalPlan::Aggregate(aggregate)
                if matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_), ..]) =>
            {
                Ok(Transformed::no(plan))
            }
            _ => PushDownFilter::new().rewrite(plan, config),
        }
    }
}
