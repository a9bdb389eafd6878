//! The methods of `slotdb::Database`, each returning an [`Operation`].

use pyo3::prelude::*;
use pyo3::types::PyDict;
use slotdb::json::JsonPage;
use slotdb::{
    ConnectOptions, DatabaseId, IndexDefinition, InvalidInput, KeyRange, Position, TableOptions, WatchOptions,
};

use crate::arguments::{
    parse_consistency, parse_duration, parse_fields, parse_key, parse_keys, parse_optional_duration, parse_route,
    parse_scan, parse_unsigned, parse_value,
};
use crate::calls::Sequence;
use crate::errors::{convert_error, create_input_error};
use crate::objects::FractionType;
use crate::operation::Operation;
use crate::streams::{MergedPage, Pages, View, Watch};
use crate::transaction::{ReadWriteTransaction, TransactionBuilder};

#[pyclass(frozen, module = "slotdb._native")]
pub struct Database(slotdb::Database, FractionType);

#[pymethods]
impl Database {
    #[new]
    #[expect(clippy::too_many_arguments, reason = "they are keyword arguments")]
    fn new(
        py: Python<'_>,
        addresses: Sequence<String>,
        token: Option<String>,
        ca_certificate_pem: Option<&[u8]>,
        tls_server_name: Option<String>,
        database_id: Option<&str>,
        discover_nodes: bool,
        application_name: Option<String>,
    ) -> PyResult<Self> {
        let database_id = database_id.map(str::parse::<DatabaseId>).transpose();
        let database_id = database_id.map_err(|error| convert_error(py, InvalidInput(error.to_string()).into()))?;
        let options = ConnectOptions {
            database_id,
            token,
            ca_certificate_pem: ca_certificate_pem.map(Vec::from),
            tls_server_name,
            discover_nodes,
            application_name,
            ..ConnectOptions::default()
        };
        slotdb::Database::connect_lazily(addresses.0, options)
            .map(|database| Self(database, FractionType::default()))
            .map_err(|error| convert_error(py, error))
    }

    #[pyo3(signature = (*, consistency=None, at_position=None, at_time_ms=None, min_position=None, timeout=None, route=None, fractions=None))]
    #[expect(clippy::too_many_arguments, reason = "they are keyword arguments")]
    fn with_options(
        &self,
        consistency: Option<&str>,
        at_position: Option<&Bound<'_, PyAny>>,
        at_time_ms: Option<&Bound<'_, PyAny>>,
        min_position: Option<&Bound<'_, PyAny>>,
        timeout: Option<&Bound<'_, PyAny>>,
        route: Option<&str>,
        fractions: Option<&str>,
    ) -> PyResult<Self> {
        let mut database = self.0.clone();
        if let Some(consistency) = parse_consistency(consistency, at_position, at_time_ms)? {
            database = database.with_consistency(consistency);
        }
        if let Some(position) = min_position {
            database = database.with_min_position(Position(parse_unsigned("min_position", position)?));
        }
        if let Some(seconds) = timeout {
            database = database.with_timeout(parse_duration("timeout", seconds)?);
        }
        if let Some(route) = route {
            database = database.with_route(parse_route(route)?);
        }
        let fraction_type = match fractions {
            None => self.1,
            Some("float") => FractionType::Float,
            Some("decimal") => FractionType::Decimal,
            Some(name) => {
                return Err(create_input_error(format!("fractions must be \"float\" or \"decimal\", not {name:?}")));
            }
        };
        Ok(Self(database, fraction_type))
    }

    fn get_last_position(&self) -> u64 {
        self.0.get_last_position().0
    }

    fn advance_last_position(&self, position: &Bound<'_, PyAny>) -> PyResult<()> {
        self.0.advance_last_position(Position(parse_unsigned("position", position)?));
        Ok(())
    }

    fn create_builder(&self, idempotency_key: Option<String>) -> TransactionBuilder {
        let builder = self.0.transaction();
        TransactionBuilder::new(
            idempotency_key.into_iter().fold(builder, |builder, key| builder.idempotency_key(key)),
            self.1,
        )
    }

    fn begin_transaction(&self) -> ReadWriteTransaction {
        ReadWriteTransaction(self.0.begin_transaction(), self.1)
    }

    fn insert(&self, table: String, key: &Bound<'_, PyAny>, value: &Bound<'_, PyAny>) -> PyResult<Operation> {
        let (key, value) = (parse_key(key)?, parse_value(value)?);
        Ok(self.create_operation(|database| async move { database.insert(&table, key, value).await }))
    }

    fn get(&self, table: String, key: &Bound<'_, PyAny>) -> PyResult<Operation> {
        let key = parse_key(key)?;
        Ok(self.create_operation(|database| async move { Ok(database.get(&table, key).await?.row) }))
    }

    fn get_many(&self, keys: &Bound<'_, PyAny>) -> PyResult<Operation> {
        let keys = parse_keys(keys)?;
        Ok(self.create_operation(|database| async move {
            Ok(database.get_many(keys).await?.into_iter().map(|lookup| lookup.row).collect::<Vec<_>>())
        }))
    }

    fn scan(&self, table: &str, options: &Bound<'_, PyDict>) -> PyResult<Operation> {
        Ok(Operation::new(MergedPage::read_pages(self.0.scan_incrementally(parse_scan(table, options)?)))
            .with_fraction_type(self.1))
    }

    fn scan_pages(&self, table: &str, page_rows: &Bound<'_, PyAny>, options: &Bound<'_, PyDict>) -> PyResult<Pages> {
        Ok(Pages::new(
            self.0.scan_pages(parse_scan(table, options)?.page_rows(parse_unsigned("page_rows", page_rows)?)),
            self.1,
        ))
    }

    fn scan_page(&self, table: &str, cursor: Option<String>, options: &Bound<'_, PyDict>) -> PyResult<Operation> {
        let scan = parse_scan(table, options)?;
        Ok(self.create_operation(|database| async move { database.scan_page(scan, cursor.as_deref()).await }))
    }

    fn scan_page_json(&self, table: &str, cursor: Option<String>, options: &Bound<'_, PyDict>) -> PyResult<Operation> {
        let scan = parse_scan(table, options)?;
        Ok(self.create_operation(|database| async move {
            Ok(JsonPage::try_from(database.scan_page(scan, cursor.as_deref()).await?)?)
        }))
    }

    fn count(&self, table: &str, options: &Bound<'_, PyDict>) -> PyResult<Operation> {
        let scan = parse_scan(table, options)?;
        Ok(self.create_operation(|database| async move { Ok(database.count(scan).await?.row_count) }))
    }

    fn find_split_keys(
        &self,
        table: &str,
        parts: &Bound<'_, PyAny>,
        options: &Bound<'_, PyDict>,
    ) -> PyResult<Operation> {
        let (scan, part_count) = (parse_scan(table, options)?, parse_unsigned("parts", parts)?);
        Ok(self.create_operation(|database| async move { database.find_split_keys(&scan, part_count).await }))
    }

    /// `prefixes` has a `(table, prefix)` pair for each range. Without `after`, the watch starts with a snapshot.
    fn watch(
        &self,
        prefixes: &Bound<'_, PyAny>,
        after: Option<&Bound<'_, PyAny>>,
        previous: bool,
        fields: Option<&Bound<'_, PyAny>>,
        coalesce: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Watch> {
        let mut options = WatchOptions::new().include_previous(previous);
        for (table, prefix) in parse_keys(prefixes)? {
            options = options.table(&table, KeyRange::prefix(prefix));
        }
        let options = fields.map(parse_fields).transpose()?.into_iter().fold(options, WatchOptions::fields);
        let options = parse_optional_duration("coalesce", coalesce)?.into_iter().fold(options, WatchOptions::coalesce);
        let watch = match after {
            Some(after) => self.0.watch_tables(options, Position(parse_unsigned("after", after)?)),
            None => self.0.watch_from_snapshot(options),
        };
        Ok(Watch::new(watch, after.is_none() || coalesce.is_some(), self.1))
    }

    fn view(&self, table: &str, prefix: &Bound<'_, PyAny>, fields: Option<&Bound<'_, PyAny>>) -> PyResult<View> {
        let view = self.0.view(table, KeyRange::prefix(parse_key(prefix)?));
        Ok(View(fields.map(parse_fields).transpose()?.into_iter().fold(view, slotdb::View::fields).into(), self.1))
    }

    fn resolve_intent(&self, intent_id: &str) -> PyResult<Operation> {
        let intent_id = intent_id.parse::<slotdb::WriteId>().map_err(|error| create_input_error(error.to_string()))?;
        Ok(self.create_operation(|database| async move { database.resolve_intent(intent_id).await }))
    }

    fn resolve_key(&self, idempotency_key: String) -> Operation {
        self.create_operation(|database| async move { database.resolve_key(&idempotency_key).await })
    }

    fn lookup_key(&self, idempotency_key: String) -> Operation {
        self.create_operation(|database| async move { database.lookup_key(&idempotency_key).await })
    }

    fn wait_until_folded(&self) -> Operation {
        self.create_operation(|database| async move { database.wait_until_folded().await })
    }

    fn wait_until_mirrored(&self, position: &Bound<'_, PyAny>) -> PyResult<Operation> {
        let position = slotdb::Position(parse_unsigned("position", position)?);
        Ok(self.create_operation(move |database| async move { database.wait_until_mirrored(position).await }))
    }

    fn create_table(&self, table: String, direct: bool) -> Operation {
        self.create_operation(|database| async move { database.create_table(&table, TableOptions { direct }).await })
    }

    fn create_index(
        &self,
        table: String,
        name: &str,
        paths: Sequence<String>,
        unique: bool,
        include: Sequence<String>,
    ) -> Operation {
        let index = IndexDefinition::new(name, paths.0).include(include.0);
        let index = if unique { index.unique() } else { index };
        self.create_operation(|database| async move { database.create_index(&table, index).await })
    }

    fn set_schema(&self, table: String, fields: Sequence<(String, String)>) -> Operation {
        self.create_operation(|database| async move {
            let fields = fields.0.iter().map(|(path, type_text)| slotdb::DeclaredField::parse(path, type_text));
            database.set_schema(&table, fields.collect::<Result<Vec<_>, _>>()?).await
        })
    }

    fn open_subscription(
        &self,
        name: String,
        tables: Sequence<String>,
        start: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Operation> {
        let start = start.map(|start| parse_unsigned("start", start).map(Position)).transpose()?;
        Ok(self.create_operation(|database| async move { database.open_subscription(&name, tables.0, start).await }))
    }

    fn acknowledge_subscription(&self, name: String, position: &Bound<'_, PyAny>) -> PyResult<Operation> {
        let position = Position(parse_unsigned("position", position)?);
        Ok(self.create_operation(|database| async move { database.acknowledge_subscription(&name, position).await }))
    }

    fn drop_subscription(&self, name: String) -> Operation {
        self.create_operation(|database| async move { database.drop_subscription(&name).await })
    }

    fn list_subscriptions(&self) -> Operation {
        self.create_operation(|database| async move { database.list_subscriptions().await })
    }

    fn drop_table(&self, table: String) -> Operation {
        self.create_operation(|database| async move { database.drop_table(&table).await })
    }

    fn drop_index(&self, table: String, name: String) -> Operation {
        self.create_operation(|database| async move { database.drop_index(&table, &name).await })
    }

    fn list_tables(&self) -> Operation {
        self.create_operation(|database| async move { database.list_tables().await })
    }

    fn list_conflicts(&self, after: &Bound<'_, PyAny>, limit: &Bound<'_, PyAny>) -> PyResult<Operation> {
        let (after, limit) = (parse_unsigned("after", after)?, parse_unsigned("limit", limit)?);
        Ok(self.create_operation(|database| async move {
            Ok(database.list_conflicts(Position(after), limit).await?.conflicts)
        }))
    }

    fn set_retention(
        &self,
        history: Option<&Bound<'_, PyAny>>,
        idempotency_keys: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Operation> {
        let history = parse_optional_duration("history", history)?;
        let idempotency_keys = parse_optional_duration("idempotency_keys", idempotency_keys)?;
        Ok(self.create_operation(|database| async move { database.set_retention(history, idempotency_keys).await }))
    }

    fn get_retention(&self) -> Operation {
        self.create_operation(|database| async move { database.get_retention().await })
    }

    fn get_status(&self) -> Operation {
        self.create_operation(|database| async move { database.get_status().await })
    }

    fn close(&self) -> Operation {
        self.create_operation(|database| async move {
            database.close().await;
            Ok(())
        })
    }
}

impl Database {
    fn create_operation<T, F>(&self, create_future: impl FnOnce(slotdb::Database) -> F) -> Operation
    where
        T: crate::results::ToPython + Send + 'static,
        F: Future<Output = slotdb::Result<T>> + Send + 'static,
    {
        Operation::new(create_future(self.0.clone())).with_fraction_type(self.1)
    }
}
