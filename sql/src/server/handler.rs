//! The simple and the extended query protocol.
//!
//! A prepared statement keeps only its syntax. Each execution is planned anew, so it reads a current snapshot.

use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use datafusion::sql::sqlparser::ast::Statement;
use futures::{SinkExt, TryStreamExt};
use pgwire::api::portal::{Format, Portal, PortalExecutionState};
use pgwire::api::query::{ExtendedQueryHandler, send_execution_response, send_query_response, send_ready_for_query};
use pgwire::api::results::{
    DescribePortalResponse, DescribeResponse, DescribeStatementResponse, FieldInfo, Response, Tag,
};
use pgwire::api::stmt::{QueryParser, StoredStatement};
use pgwire::api::store::{Entry, PortalStore};
use pgwire::api::{ClientInfo, ClientPortalStore, DEFAULT_NAME, Type};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::extendedquery::{Execute, PortalSuspended};
use pgwire::messages::response::{EmptyQueryResponse, TransactionStatus};
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage};
use pgwire::tokio::server::{MaybeTls, PgWireMessageServerCodec};
use tokio_util::codec::Framed;

use super::encoding::{decode_parameters, describe_columns, encode_output, resolve_parameter_types};
use super::session::Session;
use crate::engine::{ParsedStatement, QueryOutput, parse_statements};
use crate::error::ErrorKind;

pub type Socket = Framed<MaybeTls, PgWireMessageServerCodec<Arc<PreparedStatement>>>;

pub struct PreparedStatement {
    parsed: ParsedStatement,
    /// What the client was last told, and uses to encode parameters and decode rows. A new sample can change it.
    description: Mutex<Description>,
}

#[derive(Clone, Default)]
struct Description {
    parameter_types: Option<Vec<Type>>,
    columns: Option<Vec<(String, Type)>>,
}

impl PreparedStatement {
    fn lock_description(&self) -> std::sync::MutexGuard<'_, Description> {
        self.description.lock().expect("no holder panics")
    }
}

fn list_names_and_types(columns: &[FieldInfo]) -> Vec<(String, Type)> {
    columns.iter().map(|column| (column.name().to_owned(), column.datatype().clone())).collect()
}

pub struct Handler {
    pub session: Session,
}

impl Handler {
    pub fn new(session: Session) -> Self {
        Self { session }
    }

    pub async fn handle_message(&self, socket: &mut Socket, message: PgWireFrontendMessage) -> PgWireResult<()> {
        match message {
            PgWireFrontendMessage::Query(message) => self.run_simple_query(socket, &message.query).await,
            PgWireFrontendMessage::Parse(message) => self.on_parse(socket, message).await,
            PgWireFrontendMessage::Bind(message) => self.on_bind(socket, message).await,
            PgWireFrontendMessage::Describe(message) => self.on_describe(socket, message).await,
            PgWireFrontendMessage::Execute(message) => self.execute_portal(socket, message).await,
            PgWireFrontendMessage::Close(message) => self.on_close(socket, message).await,
            PgWireFrontendMessage::Flush(message) => self.on_flush(socket, message).await,
            _ => Err(ErrorKind::Protocol.with_message("the message is not part of a query").into()),
        }
    }

    async fn run_simple_query(&self, socket: &mut Socket, text: &str) -> PgWireResult<()> {
        let statements = parse_statements(text)?;
        if statements.is_empty() {
            socket.feed(PgWireBackendMessage::EmptyQueryResponse(EmptyQueryResponse::new())).await?;
        }
        for statement in &statements {
            if Session::is_command(&statement.syntax) {
                self.run_command(socket, &statement.syntax).await?;
            } else {
                let output =
                    self.session.plan_query(statement, socket.transaction_status()).await?.execute(&[]).await?;
                send_query_response(socket, encode_output(output, &Format::UnifiedText)?, true).await?;
            }
        }
        let status = socket.transaction_status();
        send_ready_for_query(socket, status).await
    }

    async fn run_command(&self, socket: &mut Socket, statement: &Statement) -> PgWireResult<()> {
        let tag = self.session.run_command(statement, socket.transaction_status())?;
        match statement {
            Statement::Deallocate { name, .. } => socket.portal_store().rm_statement(&name.value),
            Statement::Commit { .. } | Statement::Rollback { .. } => socket.portal_store().clear_portals(),
            _ => {}
        }
        let status =
            if self.session.is_in_transaction() { TransactionStatus::Transaction } else { TransactionStatus::Idle };
        socket.set_transaction_status(status);
        send_execution_response(socket, Tag::new(tag)).await
    }

    /// Streams the rows, whereas pgwire's `on_execute` would hold all of them in memory first.
    async fn execute_portal(&self, socket: &mut Socket, message: Execute) -> PgWireResult<()> {
        let name = message.name.as_deref().unwrap_or(DEFAULT_NAME);
        let portal = match socket.portal_store().get_portal(name) {
            Some(Entry::Value(portal)) => portal,
            Some(Entry::Empty) => return self.on_execute(socket, message).await,
            None => return Err(PgWireError::PortalNotFound(name.to_owned())),
        };
        let syntax = &portal.statement.statement.parsed.syntax;
        if Session::is_command(syntax) {
            return self.run_command(socket, syntax).await;
        }
        let mut state = portal.state.lock().await;
        if let PortalExecutionState::Initial = *state
            && let Response::Query(response) = self.do_query(socket, &portal, 0).await?
        {
            *state = PortalExecutionState::Suspended(response);
        }
        let mut row_count = 0;
        if let PortalExecutionState::Suspended(response) = &mut *state {
            while let Some(row) = response.data_rows().try_next().await? {
                socket.feed(PgWireBackendMessage::DataRow(row)).await?;
                row_count += 1;
                if usize::try_from(message.max_rows) == Ok(row_count) {
                    return Ok(socket.send(PgWireBackendMessage::PortalSuspended(PortalSuspended::new())).await?);
                }
            }
        }
        *state = PortalExecutionState::Finished;
        send_execution_response(socket, Tag::new("SELECT").with_rows(row_count)).await
    }

    async fn start_portal(
        &self,
        portal: &Portal<Arc<PreparedStatement>>,
        status: TransactionStatus,
    ) -> PgWireResult<QueryOutput> {
        let StoredStatement { statement, parameter_types: declared_types, .. } = &*portal.statement;
        let plan = self.session.plan_query(&statement.parsed, status).await?;
        let described_types = statement.lock_description().parameter_types.clone();
        let types = described_types.map_or_else(|| resolve_parameter_types(&plan, declared_types), Ok)?;
        Ok(plan.execute(&decode_parameters(portal, &types)?).await?)
    }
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
        client: &mut C,
        stored: &StoredStatement<Self::Statement>,
    ) -> PgWireResult<DescribeStatementResponse> {
        let statement = &stored.statement;
        if Session::is_command(&statement.parsed.syntax) {
            return Ok(DescribeStatementResponse::no_data());
        }
        let plan = self.session.plan_query(&statement.parsed, client.transaction_status()).await?;
        let types = resolve_parameter_types(&plan, &stored.parameter_types)?;
        // The types of the columns can depend on those of the parameters, so each is bound to a NULL of its type.
        let mut portal = Portal::<()>::default();
        portal.parameters = vec![None; types.len()];
        let schema = plan.get_output_schema(&decode_parameters(&portal, &types)?)?;
        let columns = describe_columns(&schema, &Format::UnifiedText)?;
        *statement.lock_description() =
            Description { parameter_types: Some(types.clone()), columns: Some(list_names_and_types(&columns)) };
        Ok(DescribeStatementResponse::new(types, columns))
    }

    async fn do_describe_portal<C: ClientInfo + Send + Sync>(
        &self,
        client: &mut C,
        portal: &Portal<Self::Statement>,
    ) -> PgWireResult<DescribePortalResponse> {
        let statement = &portal.statement.statement;
        if Session::is_command(&statement.parsed.syntax) {
            return Ok(DescribePortalResponse::no_data());
        }
        // Starting the portal here samples the tables once, and describes exactly the rows that follow.
        let mut state = portal.state.lock().await;
        if let PortalExecutionState::Initial = *state {
            let output = self.start_portal(portal, client.transaction_status()).await?;
            *state = PortalExecutionState::Suspended(encode_output(output, &portal.result_column_format)?);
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
        client: &mut C,
        portal: &Portal<Self::Statement>,
        _max_rows: usize,
    ) -> PgWireResult<Response> {
        let output = self.start_portal(portal, client.transaction_status()).await?;
        let response = encode_output(output, &portal.result_column_format)?;
        let described_columns = portal.statement.statement.lock_description().columns.clone();
        if described_columns.is_some_and(|columns| columns != list_names_and_types(&response.row_schema())) {
            let message = "the result's columns have changed since the statement was described; prepare it again";
            return Err(ErrorKind::Unsupported.with_message(message).into());
        }
        Ok(Response::Query(response))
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
        Ok(statements.pop().map(|parsed| Arc::new(PreparedStatement { parsed, description: Mutex::default() })))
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
