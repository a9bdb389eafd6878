//! The settings and the transaction block of one connection.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use chrono::{NaiveDateTime, Utc};
use datafusion::sql::sqlparser::ast::{
    ContextModifier, Expr, Reset, Set, Statement, TransactionIsolationLevel, TransactionMode,
};
use pgwire::messages::response::TransactionStatus;
use slotdb::{Consistency, Position};

use crate::engine::{Engine, ParsedStatement, QueryPlan, parse_statements};
use crate::error::{ErrorKind, Result};
use crate::table::{Nodes, Snapshot};

/// Settings that drivers send or ask for. Each accepts only the values that would change nothing.
const FIXED_SETTINGS: [(&str, &[&str]); 8] = [
    ("client_encoding", &["UTF8", "UTF-8", "unicode"]),
    ("datestyle", &["ISO, YMD", "ISO", "ISO, MDY"]),
    ("default_transaction_read_only", &["on", "true"]),
    ("extra_float_digits", &["1", "2", "3"]),
    ("intervalstyle", &["postgres"]),
    ("search_path", &["public"]),
    ("standard_conforming_strings", &["on", "true"]),
    ("timezone", &["UTC", "Etc/UTC", "GMT"]),
];

pub struct Session {
    engine: Engine,
    nodes: Arc<Nodes>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    settings: Settings,
    /// Transactions that state no isolation level read one snapshot.
    is_repeatable_by_default: bool,
    transaction: Option<Transaction>,
}

#[derive(Clone, Default)]
struct Settings {
    consistency: Consistency,
    /// 0 means no limit.
    statement_timeout_ms: u64,
}

struct Transaction {
    /// A rollback restores them.
    initial_settings: Settings,
    is_repeatable: bool,
    /// The snapshot of the first query, if `is_repeatable`.
    position: Option<Position>,
    start_time: NaiveDateTime,
    /// Drivers set one around their own queries. ROLLBACK TO is refused, so only the names are kept.
    savepoint_names: Vec<String>,
}

impl Session {
    pub fn new(engine: Engine, nodes: Arc<Nodes>) -> Self {
        Self { engine, nodes, state: Mutex::default() }
    }

    /// Of the other parameters, the server reports its own values to the client.
    pub fn apply_startup_parameters(&self, parameters: &BTreeMap<String, String>) -> Result<()> {
        let options = parameters.get("options").into_iter().flat_map(|options| options.split_whitespace());
        let options = options.map(|option| option.trim_start_matches("-c")).filter(|option| !option.is_empty());
        let options = options.map(|option| option.split_once('=').unwrap_or((option, "")));
        let parameters = parameters.iter().map(|(name, value)| (&name[..], &value[..]));
        let parameters = parameters.filter(|(name, _)| *name == "statement_timeout" || name.starts_with("slotdb."));
        options.chain(parameters).try_for_each(|(name, value)| self.lock_state().settings.set_value(name, Some(value)))
    }

    pub fn get_statement_timeout(&self) -> Duration {
        match self.lock_state().settings.statement_timeout_ms {
            0 => Duration::MAX,
            timeout_ms => Duration::from_millis(timeout_ms),
        }
    }

    pub fn is_in_transaction(&self) -> bool {
        self.lock_state().transaction.is_some()
    }

    /// Whether [`Self::run_command`] runs `statement`, which then returns no rows.
    pub fn is_command(statement: &Statement) -> bool {
        use Statement::{Commit, Deallocate, ReleaseSavepoint, Reset, Rollback, Savepoint, Set, StartTransaction};
        matches!(
            statement,
            StartTransaction { .. }
                | Commit { .. }
                | Rollback { .. }
                | Set(_)
                | Reset(_)
                | Deallocate { .. }
                | Savepoint { .. }
                | ReleaseSavepoint { .. }
        )
    }

    /// Returns the command's tag.
    pub fn run_command(&self, statement: &Statement, status: TransactionStatus) -> Result<&'static str> {
        let state = &mut *self.lock_state();
        match statement {
            Statement::Commit { chain: false, .. } if status != TransactionStatus::Error => {
                state.transaction = None;
                return Ok("COMMIT");
            }
            Statement::Commit { chain: false, .. } | Statement::Rollback { chain: false, savepoint: None } => {
                if let Some(transaction) = state.transaction.take() {
                    state.settings = transaction.initial_settings;
                }
                return Ok("ROLLBACK");
            }
            _ => check_transaction_status(status)?,
        }
        match statement {
            Statement::StartTransaction { modes, .. } => {
                let is_repeatable = find_repeatability(modes).unwrap_or(state.is_repeatable_by_default);
                let initial_settings = state.settings.clone();
                state.transaction.get_or_insert(Transaction {
                    initial_settings,
                    is_repeatable,
                    position: None,
                    savepoint_names: Vec::new(),
                    start_time: Utc::now().naive_utc(),
                });
                return Ok("BEGIN");
            }
            Statement::Set(Set::SetTransaction { modes, snapshot: None, session }) => {
                match (find_repeatability(modes), &mut state.transaction) {
                    (Some(is_repeatable), _) if *session => state.is_repeatable_by_default = is_repeatable,
                    (Some(is_repeatable), Some(transaction)) => transaction.is_repeatable = is_repeatable,
                    _ => {}
                }
            }
            Statement::Set(Set::SingleAssignment {
                scope: None | Some(ContextModifier::Session),
                variable,
                values,
                ..
            }) => {
                let value = Vec::from_iter(values.iter().map(format_value)).join(", ");
                let value = Some(&value[..]).filter(|value| !value.eq_ignore_ascii_case("default"));
                state.settings.set_value(&variable.to_string(), value)?;
            }
            Statement::Set(Set::SetTimeZone { value, .. }) => {
                state.settings.set_value("timezone", Some(&format_value(value)))?;
            }
            Statement::Reset(statement) => {
                match &statement.reset {
                    Reset::ALL => state.settings = Settings::default(),
                    Reset::ConfigurationParameter(name) => state.settings.set_value(&name.to_string(), None)?,
                }
                return Ok("RESET");
            }
            Statement::Savepoint { name } | Statement::ReleaseSavepoint { name } => {
                let Some(Transaction { savepoint_names, .. }) = &mut state.transaction else {
                    return Err(ErrorKind::Planning.with_message("a savepoint needs a transaction block"));
                };
                let name =
                    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() };
                if matches!(statement, Statement::Savepoint { .. }) {
                    savepoint_names.push(name);
                    return Ok("SAVEPOINT");
                }
                let index = savepoint_names.iter().rposition(|other| *other == name);
                savepoint_names.truncate(
                    index.ok_or_else(|| ErrorKind::Planning.with_message(format!("there is no savepoint {name}")))?,
                );
                return Ok("RELEASE");
            }
            Statement::Deallocate { .. } => return Ok("DEALLOCATE"),
            _ => return Err(ErrorKind::Unsupported.with_message(format!("{statement} is not supported"))),
        }
        Ok("SET")
    }

    pub async fn plan_query(&self, statement: &ParsedStatement, status: TransactionStatus) -> Result<QueryPlan> {
        check_transaction_status(status)?;
        let consistency = match &*self.lock_state() {
            State { settings, transaction: Some(Transaction { position: Some(position), .. }), .. }
                if settings.consistency == Consistency::Strong =>
            {
                Consistency::AtPosition(*position)
            }
            state => state.settings.consistency,
        };
        let snapshot = Snapshot::open(self.nodes.clone(), consistency).await?;
        if let Some(transaction) = &mut self.lock_state().transaction
            && transaction.is_repeatable
            && consistency == Consistency::Strong
        {
            transaction.position = Some(snapshot.position);
        }
        let start_time =
            self.lock_state().transaction.as_ref().map_or(Utc::now().naive_utc(), |block| block.start_time);
        let Statement::ShowVariable { variable } = &statement.syntax else {
            return self.engine.plan_query(statement, snapshot, start_time).await;
        };
        let name = Vec::from_iter(variable.iter().map(|word| word.value.to_ascii_lowercase())).join(".");
        let value = self.lock_state().get_value(&name, snapshot.position)?;
        // `name` is one of the known settings, and `value` is none of the client's text.
        self.engine
            .plan_query(&parse_statements(&format!("SELECT '{value}' AS \"{name}\""))?[0], snapshot, start_time)
            .await
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl State {
    fn get_value(&self, name: &str, position: Position) -> Result<String> {
        let is_repeatable =
            self.transaction.as_ref().map_or(self.is_repeatable_by_default, |block| block.is_repeatable);
        Ok(match name {
            "slotdb.position" => position.to_string(),
            "statement_timeout" => self.settings.statement_timeout_ms.to_string(),
            "transaction_isolation" | "transaction.isolation.level" => {
                if is_repeatable { "serializable" } else { "read committed" }.to_owned()
            }
            _ => find_fixed_values(name)?[0].to_owned(),
        })
    }
}

impl Settings {
    /// A `value` of `None` restores the default.
    fn set_value(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        let create_error = |expected| ErrorKind::Data.with_message(format!("{name} must be {expected}"));
        match (&name.to_ascii_lowercase()[..], value) {
            ("slotdb.at_position" | "slotdb.at_time", None) => self.consistency = Consistency::Strong,
            ("slotdb.at_position", Some(value)) => {
                let position = value.parse().map_err(|_| create_error("a position"))?;
                self.consistency = Consistency::AtPosition(Position(position));
            }
            ("slotdb.at_time", Some(value)) => {
                let time = value.parse().map_err(|_| create_error("a time such as 2027-01-07T13:00:00Z"))?;
                self.consistency = Consistency::AtTime(slotdb_flags::convert_time(time));
            }
            ("statement_timeout", value) => {
                let timeout_ms = value.map_or(Some(0), parse_duration_ms);
                self.statement_timeout_ms =
                    timeout_ms.ok_or_else(|| create_error("a whole number of ms, s, min or h"))?;
            }
            ("application_name" | "client_min_messages", _) => {}
            (name, value) => {
                let values = find_fixed_values(name)?;
                if value.is_some_and(|value| !values.iter().any(|known| known.eq_ignore_ascii_case(value))) {
                    return Err(create_error(values[0]));
                }
            }
        }
        Ok(())
    }
}

fn check_transaction_status(status: TransactionStatus) -> Result<()> {
    let message = "the transaction has failed; end it with ROLLBACK";
    if status == TransactionStatus::Error { Err(ErrorKind::FailedTransaction.with_message(message)) } else { Ok(()) }
}

fn find_fixed_values(name: &str) -> Result<&'static [&'static str]> {
    let values = FIXED_SETTINGS.iter().find_map(|(known, values)| (*known == name).then_some(*values));
    values.ok_or_else(|| ErrorKind::Unsupported.with_message(format!("the setting {name:?} is not supported")))
}

/// `None` if `modes` has no isolation level.
fn find_repeatability(modes: &[TransactionMode]) -> Option<bool> {
    use TransactionIsolationLevel::{ReadCommitted, ReadUncommitted};
    modes.iter().find_map(|mode| match mode {
        TransactionMode::IsolationLevel(level) => Some(!matches!(level, ReadCommitted | ReadUncommitted)),
        TransactionMode::AccessMode(_) => None,
    })
}

fn format_value(value: &Expr) -> String {
    match value {
        Expr::Value(value) if let Some(text) = value.clone().into_string() => text,
        value => value.to_string(),
    }
}

fn parse_duration_ms(text: &str) -> Option<u64> {
    let (count, unit) = text.split_at(text.find(|character: char| !character.is_ascii_digit()).unwrap_or(text.len()));
    let unit_ms = match unit.trim_ascii() {
        "" | "ms" => 1,
        "s" => 1000,
        "min" => 60_000,
        "h" => 3_600_000,
        _ => return None,
    };
    count.parse::<u64>().ok()?.checked_mul(unit_ms)
}
