//! Plans and runs statements.
//!
//! Only queries run. Three independent guards keep a statement from writing or from reaching a file: the kinds that
//! [`ParsedStatement`] admits, DataFusion's check of the plan, and a runtime without object stores or temporary files.

mod arithmetic;
mod dialect;
mod functions;
mod growing_functions;
mod intervals;
mod json_operators;
mod kernels;
mod macros;
mod statement;
mod subqueries;
mod types;

use std::num::NonZeroU32;
use std::sync::{Arc, OnceLock};

pub use arithmetic::parse_decimal;
use datafusion::arrow::array::{AsArray, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Field, Schema, SchemaRef};
use datafusion::catalog::{CatalogProviderList, MemoryCatalogProvider, MemoryCatalogProviderList};
use datafusion::common::ParamValues;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::object_store::ObjectStoreUrl;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder, SessionStateDefaults};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::{SQLOptions, SessionConfig, SessionContext};
use datafusion::sql::parser::Statement;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::pg_catalog::{create_current_database_udf, create_current_schema_udf, setup_pg_catalog};
use futures::StreamExt;
use futures::stream::BoxStream;
use growing_functions::{GROWING_FUNCTIONS, GrowingFunction};
pub use statement::{MAX_STATEMENT_BYTES, ParsedStatement, parse_statements};

use crate::error::Result;
use crate::table::{Snapshot, SnapshotSchema, TableOptions};

const CATALOG_NAME: &str = "slotdb";
const SCHEMA_NAME: &str = "public";
/// They build an array of any size. PostgreSQL's `generate_series` would return rows instead.
const REMOVED_FUNCTIONS: [&str; 4] = ["array_repeat", "array_resize", "generate_series", "range"];

#[derive(clap::Args)]
#[command(next_help_heading = "Queries")]
pub struct EngineArgs {
    /// Memory for the scans, sorts, joins and aggregations of all running queries. A query that needs more fails.
    #[arg(long, default_value = "2048", value_name = "MIB")]
    memory_limit_mib: NonZeroU32,
    #[command(flatten)]
    tables: TableOptions,
}

pub struct Engine {
    base_state: SessionState,
    table_options: TableOptions,
    /// Kept between statements, because tools pass the object ids of one to the next.
    catalog_state: OnceLock<SessionState>,
}

impl Engine {
    pub fn new(args: &EngineArgs) -> Result<Self> {
        let runtime = RuntimeEnvBuilder::new()
            .with_memory_limit((args.memory_limit_mib.get() as usize) << 20, 1.0)
            .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled))
            .build_arc()?;
        runtime.deregister_object_store(ObjectStoreUrl::local_filesystem().as_ref())?;
        let mut config = SessionConfig::new()
            .with_default_catalog_and_schema(CATALOG_NAME, SCHEMA_NAME)
            .with_create_default_catalog_and_schema(false)
            .with_information_schema(true);
        let options = config.options_mut();
        options.execution.time_zone = Some("UTC".to_owned());
        // The reservation serves only a sort that spills.
        options.execution.sort_spill_reservation_bytes = 0;
        options.sql_parser.parse_float_as_decimal = true;
        options.sql_parser.map_string_types_to_utf8view = false;
        let mut planners = vec![Arc::new(arithmetic::WideSums) as _, Arc::new(json_operators::JsonOperators) as _];
        planners.push(Arc::new(macros::MacroOperators) as _);
        planners.extend(SessionStateDefaults::default_expr_planners());
        let builder = SessionStateBuilder::new().with_config(config).with_runtime_env(runtime).with_default_features();
        // It matches a join's columns by name, and so can filter `a.id` in place of `b.id`. No scan here uses its filters.
        let mut rules = PhysicalOptimizer::new().rules;
        rules.retain(|rule| !rule.name().starts_with("FilterPushdown"));
        let mut base_state = builder.with_expr_planners(planners).with_physical_optimizer_rules(rules).build();
        base_state.register_function_rewrite(Arc::new(arithmetic::ExactOperators))?;
        for name in GROWING_FUNCTIONS {
            let (function, memory_pool) = (base_state.udf(name)?, base_state.runtime_env().memory_pool.clone());
            base_state.register_udf(Arc::new(GrowingFunction { function, memory_pool }.into()))?;
        }
        for name in REMOVED_FUNCTIONS.into_iter().chain(["date_part"]) {
            base_state.deregister_udf(name)?;
        }
        for kind in macros::Macro::NAMED {
            base_state.register_udf(Arc::new(kind.create_function()))?;
        }
        base_state.register_udf(Arc::new(create_current_database_udf(CATALOG_NAME)))?;
        base_state.register_udf(Arc::new(create_current_schema_udf()))?;
        Ok(Self { base_state, table_options: args.tables, catalog_state: OnceLock::new() })
    }

    /// An engine for another client. It shares the memory limit, and no knowledge of any table.
    pub fn create_sibling(&self) -> Self {
        Self { base_state: self.base_state.clone(), table_options: self.table_options, catalog_state: OnceLock::new() }
    }

    pub async fn plan_query(&self, statement: &ParsedStatement, snapshot: Snapshot) -> Result<QueryPlan> {
        statement.check_read_only()?;
        let names = statement.unqualified_names.clone();
        let schema = SnapshotSchema::new(snapshot, self.table_options, names, !statement.uses_catalog);
        let mut state = if statement.uses_catalog { self.load_catalog_state()? } else { self.create_state() };
        let catalog = state.catalog_list().catalog(CATALOG_NAME).expect("`create_state` registers it");
        catalog.register_schema(SCHEMA_NAME, Arc::new(schema))?;
        // JSON names differ by case, so folding `eventId` could select the field `eventid`.
        state.config_mut().options_mut().sql_parser.enable_ident_normalization = statement.uses_catalog;
        state.mark_start_execution();
        let plan = state.statement_to_plan(Statement::Statement(Box::new(statement.syntax.clone()))).await?;
        SQLOptions::new()
            .with_allow_ddl(false)
            .with_allow_dml(false)
            .with_allow_statements(false)
            .verify_plan(&plan)?;
        arithmetic::check_column_pairs(&plan)?;
        if !statement.uses_catalog {
            subqueries::check_subqueries(&plan)?;
        }
        Ok(QueryPlan { state, plan })
    }

    fn create_state(&self) -> SessionState {
        let catalogs = MemoryCatalogProviderList::new();
        catalogs.register_catalog(CATALOG_NAME.to_owned(), Arc::new(MemoryCatalogProvider::new()));
        SessionStateBuilder::new_from_existing(self.base_state.clone()).with_catalog_list(Arc::new(catalogs)).build()
    }

    fn load_catalog_state(&self) -> Result<SessionState> {
        if let Some(state) = self.catalog_state.get() {
            return Ok(state.clone());
        }
        let context = SessionContext::new_with_state(self.create_state());
        setup_pg_catalog(&context, CATALOG_NAME, EmptyContextProvider).map_err(|error| *error)?;
        Ok(self.catalog_state.get_or_init(|| context.state()).clone())
    }
}

pub struct QueryPlan {
    state: SessionState,
    plan: LogicalPlan,
}

pub struct QueryOutput {
    pub schema: SchemaRef,
    /// Dropping it stops the query.
    pub batches: BoxStream<'static, Result<RecordBatch>>,
}

impl QueryPlan {
    /// The type of each parameter, if its context implies one.
    pub fn list_parameter_types(&self) -> Result<Vec<Option<DataType>>> {
        let types = self.plan.get_parameter_types()?;
        let numbers = types.keys().filter_map(|name| name.strip_prefix('$')?.parse::<u16>().ok());
        let numbers = 1..=numbers.max().unwrap_or(0);
        Ok(numbers.map(|number| types.get(&format!("${number}")).cloned().flatten()).collect())
    }

    pub fn bind_parameters(self, parameters: &ParamValues) -> Result<Self> {
        Ok(Self { plan: self.plan.replace_params_with_values(parameters)?, ..self })
    }

    pub fn get_output_schema(&self) -> Result<SchemaRef> {
        let plan = self.state.analyzer().execute_and_check(
            types::resolve_types(self.plan.clone())?,
            self.state.config_options(),
            |_, _| {},
        )?;
        Ok(create_output_schema(plan.schema().as_arrow()))
    }

    pub async fn execute(self) -> Result<QueryOutput> {
        let plan = self.state.create_physical_plan(&types::resolve_types(self.plan)?).await?;
        let schema = create_output_schema(&plan.schema());
        let batch_schema = schema.clone();
        let batches = execute_stream(plan, self.state.task_ctx())?;
        Ok(QueryOutput { schema, batches: batches.map(move |batch| Ok(cast_batch(&batch?, &batch_schema)?)).boxed() })
    }
}

/// Replaces the types that clients cannot read, or would read as floating point.
fn create_output_schema(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| {
        let data_type = match field.data_type() {
            DataType::Null => DataType::Utf8,
            // A product of quotients.
            DataType::Decimal256(_, 38..) => DataType::Decimal128(DECIMAL128_MAX_PRECISION, macros::QUOTIENT_SCALE),
            DataType::Decimal256(_, scale) => DataType::Decimal128(DECIMAL128_MAX_PRECISION, *scale),
            // A literal such as `1e3` has a negative scale.
            DataType::Decimal128(_, ..0) => DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0),
            data_type => data_type.clone(),
        };
        Field::clone(field).with_data_type(data_type).with_nullable(true)
    });
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

/// A value that does not fit its type in `schema` is an error.
pub fn cast_batch(batch: &RecordBatch, schema: &SchemaRef) -> datafusion::error::Result<RecordBatch> {
    let arrays = batch.columns().iter().zip(schema.fields());
    let arrays = arrays.map(|(array, field)| {
        // Arithmetic checks only for 128 bits, and the text of a number with 39 digits would lack the last.
        if let Some(decimals) = array.as_primitive_opt::<Decimal128Type>().filter(|decimals| decimals.scale() >= 0) {
            decimals.validate_decimal_precision(DECIMAL128_MAX_PRECISION)?;
        }
        kernels::cast_array(array, field.data_type())
    });
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema.clone(), arrays.collect::<Result<_, _>>()?, &options)?)
}
