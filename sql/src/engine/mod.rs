//! Plans and runs statements.
//!
//! Only queries run. Three independent guards keep a statement from writing or from reaching a file: the kinds that
//! [`ParsedStatement`] admits, DataFusion's check of the plan, and a runtime without object stores or temporary files.

mod binder;
mod boundary;
mod catalog;
mod checkpoints;
mod dialect;
mod distinct_count;
mod execution;
mod operators;
mod optimizer;
mod ordered_concatenation;
mod output;
mod parameters;
mod rewrite;
mod statement;
mod syntax;

use std::num::NonZeroU32;
use std::sync::Arc;

use binder::{Binder, Parameters, Table, Tables};
use chrono::NaiveDateTime;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::{CatalogProviderList, MemoryCatalogProvider, MemoryCatalogProviderList, SchemaProvider};
use datafusion::common::ScalarValue;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::object_store::ObjectStoreUrl;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::{Analyze, Explain, LogicalPlan};
use datafusion::prelude::{SQLOptions, SessionConfig};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, Query};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use futures::StreamExt;
use futures::stream::BoxStream;
use output::convert_batch;
pub use output::convert_schema;
pub use statement::{MAX_STATEMENT_BYTES, ParsedStatement, parse_statements};

use crate::error::Result;
use crate::limits::set_memory_limit;
use crate::table::{Snapshot, SnapshotSchema, TableOptions};

const CATALOG_NAME: &str = "slotdb";
const SCHEMA_NAME: &str = "public";
const INFORMATION_SCHEMA: &str = "information_schema";

#[derive(clap::Args)]
#[command(next_help_heading = "Queries")]
pub struct EngineArgs {
    /// Memory for all running queries, including their planning. A query that needs more fails.
    #[arg(long, default_value = "2048", value_name = "MIB")]
    memory_limit_mib: NonZeroU32,
    #[command(flatten)]
    tables: TableOptions,
}

/// A clone shares the memory limit.
#[derive(Clone)]
pub struct Engine {
    base_state: SessionState,
    table_options: TableOptions,
}

impl Engine {
    pub fn new(args: &EngineArgs) -> Result<Self> {
        let memory_limit_bytes = (args.memory_limit_mib.get() as usize) << 20;
        set_memory_limit(memory_limit_bytes);
        let runtime = RuntimeEnvBuilder::new()
            .with_memory_limit(memory_limit_bytes, 1.0)
            .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled))
            .build_arc()?;
        runtime.deregister_object_store(ObjectStoreUrl::local_filesystem().as_ref())?;
        let mut config = SessionConfig::new()
            .with_default_catalog_and_schema(CATALOG_NAME, SCHEMA_NAME)
            .with_create_default_catalog_and_schema(false);
        let options = config.options_mut();
        options.execution.time_zone = Some("UTC".to_owned());
        // The reservation serves only a sort that spills.
        options.execution.sort_spill_reservation_bytes = 0;
        // JSON names differ by case, so folding `eventId` could select the field `eventid`.
        options.sql_parser.enable_ident_normalization = false;
        let builder = SessionStateBuilder::new().with_config(config).with_runtime_env(runtime).with_default_features();
        let base_state = builder
            .with_analyzer_rules(optimizer::list_analyzer_rules())
            .with_optimizer_rules(optimizer::list_logical_rules())
            .with_physical_optimizer_rules(optimizer::list_physical_rules())
            .build();
        Ok(Self { base_state, table_options: args.tables })
    }

    /// `start_time` is the result of `now()`.
    pub async fn plan_query(
        &self,
        statement: &ParsedStatement,
        snapshot: Snapshot,
        start_time: NaiveDateTime,
    ) -> Result<QueryPlan> {
        statement.check_read_only()?;
        let schema = Arc::new(SnapshotSchema::new(snapshot, self.table_options, !statement.uses_catalog));
        let mut state = self.create_state().build();
        let catalog = state.catalog_list().catalog(CATALOG_NAME).expect("`create_state` registers it");
        catalog.register_schema(SCHEMA_NAME, schema.clone())?;
        state.mark_start_execution();
        let mut syntax = statement.syntax.clone();
        let mut tables = Tables::new();
        let query = take_query(&mut syntax)?;
        if let Some(query) = &query {
            for name in
                state.resolve_table_references(&Statement::Statement(ast::Statement::Query(query.clone()).into()))?
            {
                let is_public = name.schema() == Some(SCHEMA_NAME);
                let name = match name.schema() {
                    Some(INFORMATION_SCHEMA) => format!("{INFORMATION_SCHEMA}.{}", name.table()),
                    _ => name.table().to_owned(),
                };
                if statement.uses_catalog && !is_public && catalog::is_catalog_name(&name) {
                    catalog::load_catalog_table(&name, &*schema, &mut tables).await?;
                } else if let Some(table) = schema.table(&name).await? {
                    tables.insert(name, Table::Provider(table));
                }
            }
        }
        let plan = state.statement_to_plan(Statement::Statement(Box::new(syntax))).await?;
        SQLOptions::new()
            .with_allow_ddl(false)
            .with_allow_dml(false)
            .with_allow_statements(false)
            .verify_plan(&plan)?;
        Ok(QueryPlan { state, plan, query, schema, tables, start_time, unsupported_time_zone: None })
    }

    fn create_state(&self) -> SessionStateBuilder {
        let catalogs = MemoryCatalogProviderList::new();
        catalogs.register_catalog(CATALOG_NAME.to_owned(), Arc::new(MemoryCatalogProvider::new()));
        SessionStateBuilder::new_from_existing(self.base_state.clone()).with_catalog_list(Arc::new(catalogs))
    }
}

/// Returns the query of `statement`, and leaves a trivial one for DataFusion, which plans only what surrounds it.
fn take_query(statement: &mut ast::Statement) -> Result<Option<Box<Query>>> {
    match statement {
        ast::Statement::Explain { statement, .. } => take_query(statement),
        ast::Statement::Query(query) => {
            let trivial_query = Parser::new(&PostgreSqlDialect {}).try_with_sql("SELECT 1")?.parse_query()?;
            Ok(Some(std::mem::replace(query, trivial_query)))
        }
        _ => Ok(None),
    }
}

pub struct QueryPlan {
    state: SessionState,
    /// DataFusion's plan of the statement without `query`.
    plan: LogicalPlan,
    /// `None` for DESCRIBE.
    query: Option<Box<Query>>,
    schema: Arc<SnapshotSchema>,
    tables: Tables,
    start_time: NaiveDateTime,
    unsupported_time_zone: Option<String>,
}

pub struct QueryOutput {
    pub schema: SchemaRef,
    /// Dropping it stops the query.
    pub batches: BoxStream<'static, Result<RecordBatch>>,
}

impl QueryPlan {
    /// If the session's time zone is not UTC, every call whose result could depend on it is refused.
    pub fn with_unsupported_time_zone(self, unsupported_time_zone: Option<String>) -> Self {
        Self { unsupported_time_zone, ..self }
    }

    fn create_binder<'a>(&'a self, parameters: Parameters<'a>) -> Binder<'a> {
        Binder::new(&self.state, &self.tables, parameters, self.start_time, self.unsupported_time_zone.as_deref())
    }

    /// A parameter of the type `Utf8` gets its type from its context, as a string literal does.
    fn bind_parameters(&self, parameters: &[ScalarValue]) -> Result<LogicalPlan> {
        let Some(query) = &self.query else {
            return Ok(self.plan.clone());
        };
        let binder = self.create_binder(Parameters::Values(parameters));
        let plan = binder.bind_statement(query)?;
        self.schema.add_resolved_names(binder.into_resolved_names());
        Ok(match self.plan.clone() {
            LogicalPlan::Explain(explain) => {
                LogicalPlan::Explain(Explain { plan: plan.into(), stringified_plans: Vec::new(), ..explain })
            }
            LogicalPlan::Analyze(analyze) => LogicalPlan::Analyze(Analyze { input: plan.into(), ..analyze }),
            _ => plan,
        })
    }

    pub fn get_output_schema(&self, parameters: &[ScalarValue]) -> Result<SchemaRef> {
        let plan = self.bind_parameters(parameters)?;
        let plan = self.state.analyzer().execute_and_check(plan, self.state.config_options(), |_, _| {})?;
        Ok(plan.schema().inner().clone())
    }

    pub async fn execute(self, parameters: &[ScalarValue]) -> Result<QueryOutput> {
        let plan = self.state.create_physical_plan(&self.bind_parameters(parameters)?).await?;
        Ok(QueryOutput { schema: plan.schema(), batches: execution::execute_plan(plan, (&self.state).into()) })
    }
}

impl QueryOutput {
    /// See [`convert_schema`] and [`convert_batch`].
    pub fn convert(self, choose_type: impl Fn(usize, &DataType) -> Option<DataType>) -> Self {
        let schema = convert_schema(&self.schema, choose_type);
        let batch_schema = schema.clone();
        Self { schema, batches: self.batches.map(move |batch| convert_batch(&batch?, &batch_schema)).boxed() }
    }
}
