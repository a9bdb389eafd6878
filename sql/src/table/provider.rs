//! DataFusion's interfaces for a schema and for a table.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::catalog::{SchemaProvider, Session, TableProvider};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::streaming::StreamingTableExec;
use slotdb::TableInfo;
use slotdb::limits::MAX_PAGE_ROWS;

use super::batch::BatchEncoder;
use super::columns::{Column, Sample};
use super::constraints::collect_constraints;
use super::pushdown::{AccessPath, choose_access_path, create_selection};
use super::scan::TableScan;
use super::snapshot::{Snapshot, TableOptions};
use crate::error::ErrorKind;

/// The tables as one statement sees them. Each is sampled when it is first named.
#[derive(Debug)]
pub struct SnapshotSchema {
    context: Arc<StatementContext>,
    sampled_tables: Mutex<HashMap<String, Arc<Table>>>,
}

#[derive(Debug)]
struct StatementContext {
    snapshot: Snapshot,
    options: TableOptions,
    may_read_rows: bool,
    /// The unqualified names that would mean something else if a table had a field of that name.
    resolved_names: Mutex<BTreeSet<String>>,
}

impl SnapshotSchema {
    pub fn new(snapshot: Snapshot, options: TableOptions, may_read_rows: bool) -> Self {
        let context = Arc::new(StatementContext { snapshot, options, may_read_rows, resolved_names: Mutex::default() });
        Self { context, sampled_tables: Mutex::default() }
    }

    /// Makes each later scan fail on a row that has one of `names` as a field that was not sampled.
    pub fn add_resolved_names(&self, names: BTreeSet<String>) {
        self.context.resolved_names.lock().expect("no holder panics").extend(names);
    }

    fn find_table(&self, name: &str) -> Option<&TableInfo> {
        self.context.snapshot.tables.iter().find(|table| *table.name == *name)
    }
}

#[async_trait]
impl SchemaProvider for SnapshotSchema {
    fn table_names(&self) -> Vec<String> {
        self.context.snapshot.tables.iter().map(|table| table.name.to_string()).collect()
    }

    fn table_exist(&self, name: &str) -> bool {
        self.find_table(name).is_some()
    }

    async fn table_type(&self, name: &str) -> Result<Option<TableType>> {
        Ok(self.table_exist(name).then_some(TableType::Base))
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        let Some(info) = self.find_table(name) else { return Ok(None) };
        if let Some(table) = self.sampled_tables.lock().expect("no holder panics").get(name) {
            return Ok(Some(table.clone()));
        }
        let context = self.context.clone();
        let sample = match context.snapshot.read_sample(name, context.options).await {
            // Every token may list the tables, but not see the fields of all of them.
            Err(error) if error.kind == ErrorKind::Permission && !context.may_read_rows => Sample::default(),
            result => result?,
        };
        let (is_small, columns) = (sample.is_whole_table, sample.infer_columns(&info.declared_fields));
        let schema = Arc::new(Schema::new(Vec::from_iter(columns.iter().map(Column::to_field))));
        let table = Arc::new(Table { context, info: info.clone(), columns, schema, is_small });
        self.sampled_tables.lock().expect("no holder panics").insert(name.to_owned(), table.clone());
        Ok(Some(table))
    }
}

#[derive(Debug)]
struct Table {
    context: Arc<StatementContext>,
    info: TableInfo,
    columns: Vec<Column>,
    schema: SchemaRef,
    /// The sample was the whole table.
    is_small: bool,
}

impl Table {
    fn create_encoder(&self, projection: Option<&Vec<usize>>) -> BatchEncoder {
        let columns = match projection {
            Some(indexes) => indexes.iter().map(|index| self.columns[*index].clone()).collect(),
            None => self.columns.clone(),
        };
        let resolved_names = self.context.resolved_names.lock().expect("no holder panics");
        let ambiguous_names = resolved_names.iter().filter(|name| self.schema.index_of(name).is_err());
        BatchEncoder::new(self.info.name.clone(), columns, ambiguous_names.cloned().collect())
    }
}

#[async_trait]
impl TableProvider for Table {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        use TableProviderFilterPushDown::{Inexact, Unsupported};
        Ok(vec![if self.context.options.no_pushdown { Unsupported } else { Inexact }; filters.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let StatementContext { snapshot, options, may_read_rows, .. } = &*self.context;
        if !may_read_rows {
            let message = "a statement that uses pg_catalog or information_schema cannot read a table's rows";
            return Err(ErrorKind::Unsupported.with_message(message).into());
        }
        let limit = limit.filter(|_| !options.no_pushdown);
        let (constraints, encoder) = (collect_constraints(&self.columns, filters), self.create_encoder(projection));
        let AccessPath { index, ranges } =
            choose_access_path(&self.columns, &self.info.indexes, &constraints, &encoder);
        let selection = (!options.no_pushdown).then(|| Arc::new(create_selection(&constraints, &encoder)));
        let (schema, fallback_client) = (encoder.schema.clone(), snapshot.pin_client(&snapshot.nodes.database));
        let scan = TableScan { table: self.info.name.clone(), index, selection, limit, encoder, fallback_client };
        let is_small = self.is_small || limit.is_some_and(|limit| limit <= MAX_PAGE_ROWS);
        let max_count = if is_small { 1 } else { session.config().target_partitions() };
        let partitions = scan.create_partitions(snapshot, ranges, max_count).await?;
        Ok(Arc::new(StreamingTableExec::try_new(schema, partitions, None, [], false, limit)?))
    }
}
