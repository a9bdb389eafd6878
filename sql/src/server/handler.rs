//! The simple and the extended query protocol.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use datafusion::sql::sqlparser::ast::{CloseCursor, Set, Statement};
use futures::{SinkExt, TryStreamExt};
use pgwire::api::portal::{Format, Portal, PortalExecutionState};
use pgwire::api::query::{ExtendedQueryHandler, send_execution_response, send_query_response, send_ready_for_query};
use pgwire::api::results::{
    DescribePortalResponse, DescribeResponse, DescribeStatementResponse, FieldInfo, Response, Tag,
};
use pgwire::api::stmt::{QueryParser, StoredStatement};
use pgwire::api::store::{Entry, PortalStore};
use pgwire::api::{ClientInfo, ClientPortalStore, DEFAULT_NAME, Type};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::extendedquery::{Execute, PortalSuspended, TARGET_TYPE_BYTE_STATEMENT};
use pgwire::messages::response::{EmptyQueryResponse, TransactionStatus};
use pgwire::messages::startup::ParameterStatus;
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage};
use pgwire::tokio::server::{MaybeTls, PgWireMessageServerCodec};
use tokio_util::codec::Framed;

use super::encoding::{decode_parameters, describe_columns, encode_output, resolve_parameter_types};
use super::interruption::Interruptions;
use super::prepared::PreparedStatement;
use super::session::{Session, fold_identifier};
use crate::engine::{QueryOutput, parse_statements};
use crate::error::ErrorKind;
use crate::limits::check_heap;

pub type Socket = Framed<MaybeTls, PgWireMessageServerCodec<Arc<PreparedStatement>>>;

pub struct Handler {
    session: Session,
    pub interruptions: Interruptions,
    /// For DEALLOCATE ALL, since pgwire's store cannot list them.
    statement_names: Mutex<HashSet<String>>,
    /// The values that the client was last told.
    reported_settings: Mutex<[(&'static str, String); 4]>,
}

impl Handler {
    pub fn new(session: Session, interruptions: Interruptions) -> Self {
        let reported_settings = Mutex::new(session.list_reported_settings());
        Self { session, interruptions, statement_names: Mutex::default(), reported_settings }
    }

    pub async fn handle_message(&self, socket: &mut Socket, message: PgWireFrontendMessage) -> PgWireResult<()> {
        match message {
            PgWireFrontendMessage::Query(message) => self.run_simple_query(socket, &message.query).await,
            PgWireFrontendMessage::Parse(message) => {
                let name = message.name.clone();
                check_retained_memory(name.as_deref())?;
                self.interruptions.restart_timeout();
                self.run_step(self.on_parse(socket, message)).await?;
                self.lock_statement_names().extend(name);
                Ok(())
            }
            PgWireFrontendMessage::Bind(message) => {
                check_retained_memory(message.portal_name.as_deref())?;
                self.on_bind(socket, message).await
            }
            PgWireFrontendMessage::Describe(message) => self.run_step(self.on_describe(socket, message)).await,
            PgWireFrontendMessage::Execute(message) => {
                self.execute_portal(socket, message).await?;
                self.interruptions.restart_timeout();
                Ok(())
            }
            PgWireFrontendMessage::Close(message) => {
                if let (TARGET_TYPE_BYTE_STATEMENT, Some(name)) = (message.target_type, &message.name) {
                    self.lock_statement_names().remove(name);
                }
                self.on_close(socket, message).await
            }
            PgWireFrontendMessage::Flush(message) => self.on_flush(socket, message).await,
            _ => Err(ErrorKind::Protocol.with_message("the message is not part of a query").into()),
        }
    }

    pub async fn report_error(&self, socket: &mut Socket, error: PgWireError) -> PgWireResult<()> {
        let error = ErrorInfo::from(error);
        if error.is_fatal() {
            return Err(PgWireError::UserError(Box::new(error)));
        }
        self.session.fail_transaction();
        // An interrupted portal may have lost a row.
        socket.portal_store().clear_portals();
        Ok(socket.send(PgWireBackendMessage::ErrorResponse(error.into())).await?)
    }

    /// Follows `Sync` and `Query`, also after an error.
    pub async fn finish_messages(&self, socket: &mut Socket) -> PgWireResult<()> {
        self.session.commit_implicit_transaction();
        self.interruptions.restart_timeout();
        let (status, settings) = (self.session.get_transaction_status(), self.session.list_reported_settings());
        if status == TransactionStatus::Idle {
            socket.portal_store().clear_portals();
        }
        let old_settings =
            std::mem::replace(&mut *self.reported_settings.lock().expect("no holder panics"), settings.clone());
        for (name, value) in settings.into_iter().filter(|setting| !old_settings.contains(setting)) {
            socket.feed(PgWireBackendMessage::ParameterStatus(ParameterStatus::new(name.to_owned(), value))).await?;
        }
        send_ready_for_query(socket, status).await
    }

    async fn run_step<T>(&self, step: impl Future<Output = PgWireResult<T>>) -> PgWireResult<T> {
        self.interruptions.run_step(self.session.get_statement_timeout(), step).await
    }

    async fn run_simple_query(&self, socket: &mut Socket, text: &str) -> PgWireResult<()> {
        self.interruptions.restart_timeout();
        let statements = self.run_step(async { Ok(parse_statements(text)?) }).await?;
        if statements.is_empty() {
            socket.feed(PgWireBackendMessage::EmptyQueryResponse(EmptyQueryResponse::new())).await?;
        }
        for statement in &statements {
            if Session::is_command(&statement.syntax) {
                self.run_command(socket, &statement.syntax, statements.len() > 1).await?;
            } else {
                self.run_step(async {
                    let output = self.session.plan_query(statement).await?.execute(&[]).await?;
                    send_query_response(socket, encode_output(output, &Format::UnifiedText)?, true).await
                })
                .await?;
            }
            self.interruptions.restart_timeout();
        }
        Ok(())
    }

    /// `shares_message` is set if the `Query` message has other statements, which are in the same transaction.
    async fn run_command(&self, socket: &mut Socket, statement: &Statement, shares_message: bool) -> PgWireResult<()> {
        let tag = self.session.run_command(statement)?;
        let store = socket.portal_store();
        match statement {
            Statement::Deallocate { name, .. } if name.quote_style.is_none() && fold_identifier(name) == "all" => {
                self.lock_statement_names().drain().for_each(|name| store.rm_statement(&name));
            }
            Statement::Deallocate { name, .. } => {
                self.lock_statement_names().remove(&fold_identifier(name));
                store.rm_statement(&fold_identifier(name));
            }
            Statement::Close { cursor: CloseCursor::Specific { name } } => store.rm_portal(&fold_identifier(name)),
            Statement::Close { .. } | Statement::Commit { .. } | Statement::Rollback { .. } => store.clear_portals(),
            Statement::Set(Set::SetTransaction { session: false, .. })
                if !shares_message
                    && self.session.get_transaction_status() == TransactionStatus::Idle
                    && self.session.accepts_warnings() =>
            {
                let warning = ErrorKind::NoTransaction.with_message("SET TRANSACTION needs a transaction block");
                let mut warning = ErrorInfo::from(PgWireError::from(warning));
                warning.severity = "WARNING".to_owned();
                socket.feed(PgWireBackendMessage::NoticeResponse(warning.into())).await?;
            }
            _ => {}
        }
        send_execution_response(socket, Tag::new(tag)).await
    }

    async fn execute_portal(&self, socket: &mut Socket, message: Execute) -> PgWireResult<()> {
        let name = message.name.as_deref().unwrap_or(DEFAULT_NAME);
        let portal = match socket.portal_store().get_portal(name) {
            Some(Entry::Value(portal)) => portal,
            Some(Entry::Empty) => {
                return Ok(socket.feed(PgWireBackendMessage::EmptyQueryResponse(EmptyQueryResponse::new())).await?);
            }
            None => return Err(PgWireError::PortalNotFound(name.to_owned())),
        };
        let syntax = &portal.statement.statement.parsed.syntax;
        if Session::is_command(syntax) {
            return self.run_command(socket, syntax, false).await;
        }
        self.run_step(self.send_rows(socket, &portal, message.max_rows)).await
    }

    /// Streams the rows, whereas pgwire's `on_execute` would hold all of them in memory first.
    async fn send_rows(
        &self,
        socket: &mut Socket,
        portal: &Portal<Arc<PreparedStatement>>,
        max_rows: i32,
    ) -> PgWireResult<()> {
        let mut state = portal.state.lock().await;
        if let PortalExecutionState::Initial = *state
            && let Response::Query(response) = self.do_query(socket, portal, 0).await?
        {
            *state = PortalExecutionState::Suspended(response);
        }
        let mut row_count = 0;
        if let PortalExecutionState::Suspended(response) = &mut *state {
            while let Some(row) = response.data_rows().try_next().await? {
                socket.feed(PgWireBackendMessage::DataRow(row)).await?;
                row_count += 1;
                if usize::try_from(max_rows) == Ok(row_count) {
                    return Ok(socket.send(PgWireBackendMessage::PortalSuspended(PortalSuspended::new())).await?);
                }
            }
        }
        *state = PortalExecutionState::Finished;
        send_execution_response(socket, Tag::new("SELECT").with_rows(row_count)).await
    }

    async fn start_portal(&self, portal: &Portal<Arc<PreparedStatement>>) -> PgWireResult<QueryOutput> {
        let StoredStatement { statement, parameter_types: declared_types, .. } = &*portal.statement;
        let plan = self.session.plan_query(&statement.parsed).await?;
        let described_types = statement.get_parameter_types();
        let types = described_types.map_or_else(|| resolve_parameter_types(&plan, declared_types), Ok)?;
        Ok(plan.execute(&decode_parameters(portal, &types)?).await?)
    }

    fn lock_statement_names(&self) -> std::sync::MutexGuard<'_, HashSet<String>> {
        self.statement_names.lock().expect("no holder panics")
    }
}

/// A statement or a portal that has a name stays in memory beside any number of others.
fn check_retained_memory(name: Option<&str>) -> PgWireResult<()> {
    Ok(name.map_or(Ok(()), |_| check_heap())?)
}

#[async_trait]
impl ExtendedQueryHandler for Handler {
    type Statement = Arc<PreparedStatement>;
    type QueryParser = StatementParser;

    fn query_parser(&self) -> Arc<StatementParser> {
        Arc::new(StatementParser)
    }

    async fn do_describe_statement<C: ClientInfo + Send + Sync>(
        &self,
        _client: &mut C,
        stored: &StoredStatement<Self::Statement>,
    ) -> PgWireResult<DescribeStatementResponse> {
        let statement = &stored.statement;
        if Session::is_command(&statement.parsed.syntax) {
            return Ok(DescribeStatementResponse::no_data());
        }
        let plan = self.session.plan_description(&statement.parsed).await?;
        let described_types = statement.get_parameter_types();
        let types = described_types.map_or_else(|| resolve_parameter_types(&plan, &stored.parameter_types), Ok)?;
        // The types of the columns can depend on those of the parameters, so each is bound to a NULL of its type.
        let mut portal = Portal::<()>::default();
        portal.parameters = vec![None; types.len()];
        let schema = plan.get_output_schema(&decode_parameters(&portal, &types)?)?;
        let columns = describe_columns(&schema, &Format::UnifiedText)?;
        statement.record_statement_description(&types, &columns)?;
        Ok(DescribeStatementResponse::new(types, columns))
    }

    async fn do_describe_portal<C: ClientInfo + Send + Sync>(
        &self,
        _client: &mut C,
        portal: &Portal<Self::Statement>,
    ) -> PgWireResult<DescribePortalResponse> {
        let statement = &portal.statement.statement;
        if Session::is_command(&statement.parsed.syntax) {
            return Ok(DescribePortalResponse::no_data());
        }
        // Starting the portal here samples the tables once, and describes exactly the rows that follow.
        let mut state = portal.state.lock().await;
        if let PortalExecutionState::Initial = *state {
            let response = encode_output(self.start_portal(portal).await?, &portal.result_column_format)?;
            statement.record_portal_description(&response.row_schema())?;
            *state = PortalExecutionState::Suspended(response);
        }
        match &*state {
            PortalExecutionState::Suspended(response) => {
                Ok(DescribePortalResponse::new(response.row_schema().to_vec()))
            }
            _ => Err(ErrorKind::Unsupported.with_message("a finished portal cannot be described").into()),
        }
    }

    async fn do_query<C: ClientInfo + Send + Sync>(
        &self,
        _client: &mut C,
        portal: &Portal<Self::Statement>,
        _max_rows: usize,
    ) -> PgWireResult<Response> {
        let output = self.start_portal(portal).await?;
        // The portal's formats are for the old columns, so their count may be wrong too.
        portal.statement.statement.check_columns(&describe_columns(&output.schema, &Format::UnifiedText)?)?;
        Ok(Response::Query(encode_output(output, &portal.result_column_format)?))
    }
}

pub struct StatementParser;

#[async_trait]
impl QueryParser for StatementParser {
    type Statement = Arc<PreparedStatement>;

    async fn parse_sql<C: Sync>(
        &self,
        _client: &C,
        text: &str,
        _types: &[Option<Type>],
    ) -> PgWireResult<Option<Self::Statement>> {
        let mut statements = parse_statements(text)?;
        if statements.len() > 1 {
            return Err(ErrorKind::Syntax.with_message("a prepared statement cannot have several commands").into());
        }
        Ok(statements.pop().map(|parsed| Arc::new(PreparedStatement::new(parsed))))
    }

    fn get_parameter_types(&self, _statement: &Self::Statement) -> PgWireResult<Vec<Type>> {
        unreachable!("`Handler` describes statements")
    }

    fn get_result_schema(
        &self,
        _statement: &Self::Statement,
        _format: Option<&Format>,
    ) -> PgWireResult<Vec<FieldInfo>> {
        unreachable!("`Handler` describes statements")
    }
}
