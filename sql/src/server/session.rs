//! The transaction of one connection, and the commands that change it or the settings.
//!
//! As in PostgreSQL, every statement is in a transaction. Without BEGIN, that ends with the `Query` message or at the
//! next `Sync`. An error or a rollback restores the settings with which the transaction began.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use chrono::{NaiveDateTime, Utc};
use datafusion::sql::sqlparser::ast::{
    ContextModifier, Expr, Ident, ObjectName, Reset, Set, Statement, TransactionAccessMode, TransactionMode,
};
use pgwire::messages::response::TransactionStatus;
use slotdb::{Consistency, Position};

use super::settings::{ISOLATION_LEVELS, Settings, parse_word};
use crate::engine::{Engine, ParsedStatement, QueryPlan, parse_statements};
use crate::error::{ErrorKind, Result};
use crate::functions::refuse;
use crate::table::{Nodes, Snapshot};

/// The settings whose values the server sends to the client, by the names that it sends.
const REPORTED_SETTINGS: [&str; 4] = ["application_name", "client_encoding", "DateStyle", "TimeZone"];

pub struct Session {
    engine: Engine,
    nodes: Arc<Nodes>,
    state: Mutex<State>,
}

struct State {
    /// RESET restores them.
    startup_settings: Settings,
    settings: Settings,
    transaction: Option<Transaction>,
}

struct Transaction {
    /// `Idle` before BEGIN.
    status: TransactionStatus,
    initial_settings: Settings,
    /// One of [`ISOLATION_LEVELS`].
    isolation_level: &'static str,
    has_run_query: bool,
    /// The snapshot of the first query with each consistency, if the isolation level keeps it.
    positions: Vec<(Consistency, Position)>,
    start_time: NaiveDateTime,
    /// Drivers set one around their own queries. ROLLBACK TO is refused, so only the names are kept.
    savepoint_names: Vec<String>,
}

impl Session {
    pub fn new(engine: Engine, nodes: Arc<Nodes>, startup_parameters: &BTreeMap<String, String>) -> Result<Self> {
        let settings = Settings::from_startup_parameters(startup_parameters)?;
        let state = State { startup_settings: settings.clone(), settings, transaction: None };
        Ok(Self { engine, nodes, state: Mutex::new(state) })
    }

    pub fn get_statement_timeout(&self) -> Duration {
        self.lock_state().settings.get_statement_timeout()
    }

    pub fn get_transaction_status(&self) -> TransactionStatus {
        self.lock_state().transaction.as_ref().map_or(TransactionStatus::Idle, |transaction| transaction.status)
    }

    pub fn list_reported_settings(&self) -> [(&'static str, String); 4] {
        let settings = &self.lock_state().settings;
        let get_value =
            |name: &str| settings.get_value(&name.to_ascii_lowercase()).expect("it is a setting").to_owned();
        REPORTED_SETTINGS.map(|name| (name, get_value(name)))
    }

    pub fn accepts_warnings(&self) -> bool {
        self.lock_state().settings.get_value("client_min_messages").is_ok_and(|level| level != "error")
    }

    /// Commits the transaction, unless BEGIN has made it a block.
    pub fn commit_implicit_transaction(&self) {
        self.lock_state().transaction.take_if(|transaction| transaction.status == TransactionStatus::Idle);
    }

    /// Called after every error.
    pub fn fail_transaction(&self) {
        let state = &mut *self.lock_state();
        let Some(mut transaction) = state.transaction.take() else { return };
        state.settings = transaction.initial_settings.clone();
        if transaction.status != TransactionStatus::Idle {
            transaction.status = TransactionStatus::Error;
            state.transaction = Some(transaction);
        }
    }

    /// Whether [`Self::run_command`] runs `statement`, which then returns no rows.
    pub fn is_command(statement: &Statement) -> bool {
        matches!(
            statement,
            Statement::StartTransaction { .. }
                | Statement::Commit { .. }
                | Statement::Rollback { .. }
                | Statement::Set(_)
                | Statement::Reset(_)
                | Statement::Deallocate { .. }
                | Statement::Close { .. }
                | Statement::UNLISTEN { .. }
                | Statement::Savepoint { .. }
                | Statement::ReleaseSavepoint { .. }
        )
    }

    /// Returns the command's tag.
    pub fn run_command(&self, statement: &Statement) -> Result<&'static str> {
        let state = &mut *self.lock_state();
        if let Statement::Commit { chain: false, .. } | Statement::Rollback { chain: false, savepoint: None } =
            statement
        {
            let transaction = state.transaction.take();
            let has_failed = transaction.as_ref().is_some_and(|block| block.status == TransactionStatus::Error);
            if matches!(statement, Statement::Commit { .. }) && !has_failed {
                return Ok("COMMIT");
            }
            if let Some(transaction) = transaction {
                state.settings = transaction.initial_settings;
            }
            return Ok("ROLLBACK");
        }
        let transaction = state.enter_transaction()?;
        Ok(match statement {
            Statement::StartTransaction { modes, begin, .. } => {
                transaction.apply_modes(modes)?;
                transaction.status = TransactionStatus::Transaction;
                if *begin { "BEGIN" } else { "START TRANSACTION" }
            }
            Statement::Set(assignment) => state.run_set(assignment).map(|()| "SET")?,
            Statement::Reset(statement) => {
                match &statement.reset {
                    Reset::ALL => state.settings = state.startup_settings.clone(),
                    Reset::ConfigurationParameter(name) => state.assign_value(&format_name(name), None)?,
                }
                "RESET"
            }
            Statement::Savepoint { .. } | Statement::ReleaseSavepoint { .. }
                if transaction.status == TransactionStatus::Idle =>
            {
                return Err(ErrorKind::NoTransaction.with_message("a savepoint needs a transaction block"));
            }
            Statement::Savepoint { name } => {
                transaction.savepoint_names.push(fold_identifier(name));
                "SAVEPOINT"
            }
            Statement::ReleaseSavepoint { name } => {
                let index = transaction.savepoint_names.iter().rposition(|other| *other == fold_identifier(name));
                let index =
                    index.ok_or_else(|| ErrorKind::Planning.with_message(format!("there is no savepoint {name}")));
                transaction.savepoint_names.truncate(index?);
                "RELEASE"
            }
            Statement::Deallocate { .. } => "DEALLOCATE",
            Statement::Close { .. } => "CLOSE CURSOR",
            // LISTEN is refused, so there is no channel to leave.
            Statement::UNLISTEN { .. } => "UNLISTEN",
            _ => return refuse(format!("{statement} is not supported")),
        })
    }

    /// Like [`Self::plan_query`], but starts no transaction: asyncpg sends no `Sync` after it has prepared a statement.
    pub async fn plan_description(&self, statement: &ParsedStatement) -> Result<QueryPlan> {
        let was_in_transaction = self.lock_state().transaction.is_some();
        let plan = self.plan_query(statement).await?;
        if !was_in_transaction {
            self.commit_implicit_transaction();
        }
        Ok(plan)
    }

    pub async fn plan_query(&self, statement: &ParsedStatement) -> Result<QueryPlan> {
        let start_time = self.lock_state().enter_transaction()?.start_time;
        let (name, value) = match &statement.syntax {
            Statement::ShowVariable { variable } => {
                match &Vec::from_iter(variable.iter().map(|word| word.value.to_ascii_lowercase())).join(".")[..] {
                    name @ "slotdb.position" => (name.to_owned(), self.open_snapshot().await?.position.to_string()),
                    name => self.lock_state().show_value(name)?,
                }
            }
            syntax if is_unlock_statement(syntax)? => ("pg_advisory_unlock_all".to_owned(), String::new()),
            _ => {
                let plan = self.engine.plan_query(statement, self.open_snapshot().await?, start_time).await?;
                return Ok(plan.with_unsupported_time_zone(self.lock_state().settings.get_unsupported_time_zone()));
            }
        };
        // `name` is one of the known settings. The statement reads no table, so it fixes no snapshot.
        let statements = parse_statements(&format!("SELECT '{}' AS \"{name}\"", value.replace('\'', "''")))?;
        self.engine.plan_query(&statements[0], Snapshot::without_tables(self.nodes.clone()), start_time).await
    }

    async fn open_snapshot(&self) -> Result<Snapshot> {
        let (consistency, position) = {
            let mut state = self.lock_state();
            let consistency = state.settings.consistency;
            let mut positions = state.enter_transaction()?.positions.iter();
            (consistency, positions.find_map(|(other, position)| (*other == consistency).then_some(*position)))
        };
        let snapshot =
            Snapshot::open(self.nodes.clone(), position.map_or(consistency, Consistency::AtPosition)).await?;
        let mut state = self.lock_state();
        let transaction = state.enter_transaction()?;
        transaction.has_run_query = true;
        if position.is_none() && matches!(transaction.isolation_level, "repeatable read" | "serializable") {
            transaction.positions.push((consistency, snapshot.position));
        }
        Ok(snapshot)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl State {
    /// Starts a transaction if there is none.
    fn enter_transaction(&mut self) -> Result<&mut Transaction> {
        let name = "default_transaction_isolation";
        let isolation_level = parse_word(name, &ISOLATION_LEVELS, self.settings.get_value(name)?)?;
        let transaction = self.transaction.get_or_insert_with(|| Transaction {
            status: TransactionStatus::Idle,
            initial_settings: self.settings.clone(),
            isolation_level,
            has_run_query: false,
            positions: Vec::new(),
            start_time: Utc::now().naive_utc(),
            savepoint_names: Vec::new(),
        });
        if transaction.status == TransactionStatus::Error {
            return Err(ErrorKind::FailedTransaction.with_message("the transaction has failed; end it with ROLLBACK"));
        }
        Ok(transaction)
    }

    fn run_set(&mut self, statement: &Set) -> Result<()> {
        match statement {
            Set::SetTransaction { modes, snapshot: None, session: false } => {
                self.enter_transaction()?.apply_modes(modes)
            }
            Set::SetTransaction { modes, snapshot: None, session: true } => {
                modes.iter().try_for_each(|mode| match mode {
                    TransactionMode::IsolationLevel(level) => {
                        self.settings.set_value("default_transaction_isolation", &level.to_string())
                    }
                    TransactionMode::AccessMode(mode) => {
                        let value = if *mode == TransactionAccessMode::ReadOnly { "on" } else { "off" };
                        self.settings.set_value("default_transaction_read_only", value)
                    }
                })
            }
            Set::SingleAssignment {
                scope: None | Some(ContextModifier::Session),
                hivevar: false,
                variable,
                values,
            } => self.assign_value(&format_name(variable), format_values(values)),
            Set::SetTimeZone { local: false, value } => {
                self.assign_value("timezone", format_values(std::slice::from_ref(value)))
            }
            _ => refuse(format!("{statement} is not supported")),
        }
    }

    /// A `value` of `None` restores that of the start-up.
    fn assign_value(&mut self, name: &str, value: Option<String>) -> Result<()> {
        match (name, value) {
            ("transaction_isolation", Some(value)) => self.enter_transaction()?.set_isolation_level(&value),
            ("transaction_isolation", None) => refuse("transaction_isolation cannot be reset"),
            (_, Some(value)) => self.settings.set_value(name, &value),
            (_, None) => self.settings.reset_value(name, &self.startup_settings),
        }
    }

    /// Returns the title of the column, and the value. `name` has the words of SHOW, joined by dots.
    fn show_value(&mut self, name: &str) -> Result<(String, String)> {
        let (name, value) = match name {
            "transaction_isolation" | "transaction.isolation.level" => {
                ("transaction_isolation", self.enter_transaction()?.isolation_level)
            }
            "time.zone" => ("timezone", self.settings.get_value("timezone")?),
            _ => (name, self.settings.get_value(name)?),
        };
        Ok((name.to_owned(), value.to_owned()))
    }
}

impl Transaction {
    /// An access mode changes nothing, since every write is refused.
    fn apply_modes(&mut self, modes: &[TransactionMode]) -> Result<()> {
        modes.iter().try_for_each(|mode| match mode {
            TransactionMode::IsolationLevel(level) => self.set_isolation_level(&level.to_string()),
            TransactionMode::AccessMode(_) => Ok(()),
        })
    }

    fn set_isolation_level(&mut self, value: &str) -> Result<()> {
        let level = parse_word("transaction_isolation", &ISOLATION_LEVELS, value)?;
        if level != self.isolation_level && (self.has_run_query || !self.savepoint_names.is_empty()) {
            let message = "the isolation level must be set before the transaction's first query or savepoint";
            return Err(ErrorKind::ActiveTransaction.with_message(message));
        }
        self.isolation_level = level;
        Ok(())
    }
}

/// Pools send it when a connection is returned. No session can hold such a lock.
fn is_unlock_statement(statement: &Statement) -> Result<bool> {
    static UNLOCK_STATEMENT: OnceLock<Statement> = OnceLock::new();
    if UNLOCK_STATEMENT.get().is_none() {
        // Parsing fails if the current statement is cancelled.
        _ = UNLOCK_STATEMENT.set(parse_statements("SELECT pg_advisory_unlock_all()")?.remove(0).syntax);
    }
    Ok(UNLOCK_STATEMENT.get() == Some(statement))
}

pub fn fold_identifier(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

fn format_name(name: &ObjectName) -> String {
    let parts = name.0.iter().map(|part| part.as_ident().map_or_else(|| part.to_string(), |word| word.value.clone()));
    Vec::from_iter(parts).join(".").to_ascii_lowercase()
}

/// `None` for DEFAULT.
fn format_values(values: &[Expr]) -> Option<String> {
    if let [Expr::Identifier(Ident { value, quote_style: None, .. })] = values
        && value.eq_ignore_ascii_case("default")
    {
        return None;
    }
    let texts = values.iter().map(|value| match value {
        Expr::Value(value) if let Some(text) = value.clone().into_string() => text,
        Expr::Identifier(name) => fold_identifier(name),
        value => value.to_string(),
    });
    Some(Vec::from_iter(texts).join(", "))
}
