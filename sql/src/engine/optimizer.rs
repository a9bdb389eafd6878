//! The rules of DataFusion's optimizers that keep a result unchanged.

use std::sync::Arc;

use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;
use datafusion::optimizer::eliminate_limit::EliminateLimit;
use datafusion::optimizer::push_down_limit::PushDownLimit;
use datafusion::optimizer::{AnalyzerRule, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::ensure_coop::EnsureCooperative;
use datafusion::physical_optimizer::ensure_requirements::EnsureRequirements;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_optimizer::output_requirements::OutputRequirements;
use datafusion::physical_optimizer::sanity_checker::SanityCheckPlan;

use super::boundary::{CountWindowInputs, InsertBoundaries};
use super::checkpoints::InsertCheckpoints;

/// The binder has given all operands one type, so this only types the bounds of window frames.
pub fn list_analyzer_rules() -> Vec<Arc<dyn AnalyzerRule + Send + Sync>> {
    vec![Arc::new(TypeCoercion::new())]
}

/// Only the rules for LIMIT, which look at no column. [`super::rewrite`] does the work of the others, which confuse
/// columns of one name, take keys for unique that are not, or lose NULLs.
pub fn list_logical_rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    vec![Arc::new(EliminateLimit::new()), Arc::new(PushDownLimit::new())]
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
        Arc::new(InsertCheckpoints),
    ]
}
