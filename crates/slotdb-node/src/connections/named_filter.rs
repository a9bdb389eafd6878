//! Keeps what a request does not name within the rights of a named token.
//!
//! The verdict of an idempotency key or of an untagged id may concern any table, and a table's name may have belonged
//! to a dropped table at an earlier position. Both are known only from the response.
//!
//! A refusal tells a client that nothing was applied, so the commit of the token's own write is never checked.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use slotdb_format::collections::{HashMap, HashSet};
use slotdb_format::ids::{ConnectionId, IntentId, Position, RequestId, WriterId};
use slotdb_format::model::{
    Consistency, InvalidInput, Name, Outcome, Query, QueryResult, ReadRequest, ReadResponse, Verdict,
};
use slotdb_format::wire::{ClientResponse, EncodedResponse, Refusal, RequestError, decode_client_response};
use slotdb_txn::Catalog;
use tokio::sync::Semaphore;

use super::key_aliases::{is_alias, toggle_alias};
use crate::Access;
use crate::clients::{FilterResult, ResponseFilter};
use crate::context::Context;

/// Past this many, the connection is closed. A client takes a new writer id each day, and after an unknown outcome.
const MAX_UNTAGGED_WRITERS: usize = 4096;
/// Responses that wait for their log entry. Further ones are refused.
const MAX_DEFERRED_RESPONSES: usize = 1024;
const FOREIGN_VERDICT: &str = "reading this verdict, which concerns a dropped table or one outside its rights";
const INVALID_KEY_VERDICT: &str = "the transaction was invalid; repeat it for the cause";

enum CheckedRead {
    /// Rows of these tables at an earlier position.
    PastRows(Vec<Name>),
    KeyVerdict,
    Results(Position),
}

pub(super) struct NamedFilter {
    context: Arc<Context>,
    connection_id: ConnectionId,
    access: Access,
    reads: Mutex<HashMap<RequestId, CheckedRead>>,
    /// The untagged ids under which this connection has written.
    writer_ids: Mutex<HashSet<WriterId>>,
    deferral_permits: Arc<Semaphore>,
}

impl NamedFilter {
    /// `None` if `access` applies to all tables.
    pub fn for_access(context: &Arc<Context>, connection_id: ConnectionId, access: &Access) -> Option<Arc<Self>> {
        matches!(access, Access::Named { .. }).then(|| {
            Arc::new(Self {
                context: context.clone(),
                connection_id,
                access: access.clone(),
                reads: Mutex::default(),
                writer_ids: Mutex::default(),
                deferral_permits: Arc::new(Semaphore::new(MAX_DEFERRED_RESPONSES)),
            })
        })
    }

    /// Called once a read is admitted, and before it is dispatched.
    pub fn record_read(&self, request_id: RequestId, request: &ReadRequest) {
        let is_past = matches!(request.consistency, Consistency::AtPosition(_) | Consistency::AtTime(_));
        let read = match &request.query {
            Query::Get { keys } if is_past => {
                let mut tables = Vec::from_iter(keys.iter().map(|(table, _)| table.clone()));
                tables.dedup();
                CheckedRead::PastRows(tables)
            }
            Query::Scan { table, .. } if is_past => CheckedRead::PastRows(vec![table.clone()]),
            Query::KeyVerdict { .. } => CheckedRead::KeyVerdict,
            Query::Results { position, .. } => CheckedRead::Results(*position),
            _ => return,
        };
        self.reads.lock().insert(request_id, read);
    }

    /// Called before a write under an untagged id is dispatched. Returns `false` if the connection must be closed.
    pub fn record_writer(&self, writer_id: WriterId) -> bool {
        let mut writer_ids = self.writer_ids.lock();
        writer_ids.insert(writer_id);
        writer_ids.len() <= MAX_UNTAGGED_WRITERS
    }

    /// A tagged id of another token is refused before it is dispatched.
    fn may_be_foreign(&self, intent_id: IntentId) -> bool {
        !intent_id.is_tagged() && !self.writer_ids.lock().contains(&intent_id.writer_id)
    }

    fn check_rejection(&self, verdict: &Verdict, is_key_verdict: bool) -> Result<(), RequestError> {
        match &verdict.outcome {
            // The rejection of an attempt whose key is used has no table.
            Outcome::Rejected(check) if !check.table.is_empty() => {
                let is_permitted = self.access.may_read(&check.table)
                    && (!is_key_verdict || get_catalog(&self.context)?.has_table_since(&check.table, verdict.position));
                if is_permitted { Ok(()) } else { Err(Refusal::PermissionDenied(FOREIGN_VERDICT.to_owned()).into()) }
            }
            _ => Ok(()),
        }
    }

    fn check_past_rows(&self, tables: &[Name], position: Position) -> Result<(), RequestError> {
        let catalog = get_catalog(&self.context)?;
        match tables.iter().find(|table| !catalog.has_table_since(table, position)) {
            None => Ok(()),
            Some(table) => Err(Refusal::PermissionDenied(format!(
                "reading table {table:?} at position {position}, because that table was dropped"
            ))
            .into()),
        }
    }

    fn check_read(&self, read: &CheckedRead, response: &ClientResponse) -> FilterResult {
        let ClientResponse::Read { result: Ok(read_response), .. } = response else { return FilterResult::Send };
        let result = match (read, &read_response.result) {
            (CheckedRead::PastRows(tables), _) => self.check_past_rows(tables, read_response.position),
            (CheckedRead::KeyVerdict, QueryResult::KeyVerdict { verdict: Some(verdict), .. }) => {
                return self.check_verdict(response, verdict, true);
            }
            (CheckedRead::Results(position), QueryResult::Results(results)) if !results.is_empty() => {
                return self.defer_results(response, *position);
            }
            _ => Ok(()),
        };
        result.map_or_else(|error| FilterResult::Replace(create_refusal(response, error)), |()| FilterResult::Send)
    }

    fn check_verdict(&self, response: &ClientResponse, verdict: &Verdict, is_key_verdict: bool) -> FilterResult {
        match self.check_rejection(verdict, is_key_verdict) {
            Err(error) => FilterResult::Replace(create_refusal(response, error)),
            // The cause may name any table and key.
            Ok(()) if is_key_verdict && matches!(verdict.outcome, Outcome::Invalid(_)) => FilterResult::Replace(
                replace_outcome(response, Outcome::Invalid(InvalidInput::new(INVALID_KEY_VERDICT))),
            ),
            Ok(()) => FilterResult::Send,
        }
    }

    /// `response` answers a resolve of a key, and has its alias.
    fn check_key_response(&self, response: &ClientResponse) -> FilterResult {
        let mut response = Box::new(response.clone());
        if let ClientResponse::Decided { intent_id, .. }
        | ClientResponse::DecidedWithResults { intent_id, .. }
        | ClientResponse::SubmitFailed { intent_id, .. } = &mut *response
        {
            *intent_id = toggle_alias(*intent_id);
        }
        let result = match &*response {
            ClientResponse::Decided { verdict, .. } => self.check_verdict(&response, verdict, true),
            ClientResponse::DecidedWithResults { position, results, .. } if !results.is_empty() => {
                self.defer_results(&response, *position)
            }
            _ => FilterResult::Send,
        };
        if matches!(result, FilterResult::Send) { FilterResult::Replace(response) } else { result }
    }

    /// Results name no table, so `response` waits until the entry at `position` has been read.
    fn defer_results(&self, response: &ClientResponse, position: Position) -> FilterResult {
        let Ok(permit) = self.deferral_permits.clone().try_acquire_owned() else {
            return FilterResult::Replace(create_refusal(response, Refusal::Overloaded.into()));
        };
        let (context, connection_id) = (self.context.clone(), self.connection_id);
        let (access, mut response) = (self.access.clone(), Box::new(response.clone()));
        self.context.spawn_task(&self.context.runtimes.background, async move {
            let Some(output) = context.clients.find_output(connection_id) else { return };
            let queue = output.lock().get_read_queue();
            let result = tokio::select! {
                result = check_entry(&context, &access, position) => result,
                () = queue.wait_until_closed() => return,
            };
            match (result, &mut *response) {
                (Ok(()), _) => {}
                // The entry has left the history since its results were read.
                (
                    Err(RequestError::Refused(Refusal::NotRetained { .. })),
                    ClientResponse::DecidedWithResults { results, .. },
                ) => results.clear(),
                (Err(error), _) => response = create_refusal(&response, error),
            }
            let mut output = output.lock();
            output.queue_unfiltered_response(&response);
            output.flush();
            drop(permit);
        });
        FilterResult::Defer
    }
}

impl ResponseFilter for NamedFilter {
    fn check_response(&self, response: &ClientResponse) -> FilterResult {
        match response {
            ClientResponse::Decided { intent_id, .. }
            | ClientResponse::DecidedWithResults { intent_id, .. }
            | ClientResponse::SubmitFailed { intent_id, .. }
                if is_alias(*intent_id) =>
            {
                self.check_key_response(response)
            }
            ClientResponse::Decided { intent_id, verdict } => {
                self.check_verdict(response, verdict, self.may_be_foreign(*intent_id))
            }
            ClientResponse::DecidedWithResults { intent_id, position, results }
                if self.may_be_foreign(*intent_id) && !results.is_empty() =>
            {
                self.defer_results(response, *position)
            }
            ClientResponse::Read { request_id, .. } => {
                let read = self.reads.lock().remove(request_id);
                read.map_or(FilterResult::Send, |read| self.check_read(&read, response))
            }
            _ => FilterResult::Send,
        }
    }

    fn check_encoded_response(&self, response: &EncodedResponse) -> FilterResult {
        let Some(read) = self.reads.lock().remove(&response.request_id) else { return FilterResult::Send };
        match (&read, response.decode_position()) {
            (_, None) => FilterResult::Send,
            // The rows stay encoded.
            (CheckedRead::PastRows(tables), Some(position)) => match self.check_past_rows(tables, position) {
                Ok(()) => FilterResult::Send,
                Err(error) => FilterResult::Replace(Box::new(ClientResponse::Read {
                    request_id: response.request_id,
                    result: Err(error),
                })),
            },
            _ => self.check_read(&read, &decode_client_response(&response.bytes).expect("this node encoded it")),
        }
    }
}

fn get_catalog(context: &Context) -> Result<Arc<Catalog>, RequestError> {
    let catalog = context.reads.get_catalog();
    catalog.ok_or_else(|| Refusal::Unavailable("it has not caught up with the log yet".to_owned()).into())
}

/// Fails unless `access` may read every table that the entry at `position` wrote.
async fn check_entry(context: &Context, access: &Access, position: Position) -> Result<(), RequestError> {
    let service = context.checkpoint_service.get().and_then(Weak::upgrade);
    let service = service.ok_or_else(|| Refusal::Unavailable("it is stopping".to_owned()))?;
    let _permit = context.reads.history_permits.acquire().await;
    let batch = service.read_batch(position).await?;
    let catalog = get_catalog(context)?;
    let tables = match catalog.list_written_tables(&batch, position) {
        // Only the catalog at `position` tells a dropped index from a dropped table.
        None => service.read_catalog(position).await?.list_written_tables(&batch, position),
        tables => tables,
    };
    match tables {
        Some(tables)
            if tables.iter().all(|table| access.may_read(table) && catalog.has_table_since(table, position)) =>
        {
            Ok(())
        }
        _ => Err(Refusal::PermissionDenied(FOREIGN_VERDICT.to_owned()).into()),
    }
}

/// The refusal of the request that `response` answers.
fn create_refusal(response: &ClientResponse, error: RequestError) -> Box<ClientResponse> {
    Box::new(match *response {
        ClientResponse::Read { request_id, .. } => ClientResponse::Read { request_id, result: Err(error) },
        ClientResponse::Decided { intent_id, .. } | ClientResponse::DecidedWithResults { intent_id, .. } => {
            ClientResponse::SubmitFailed { intent_id, error }
        }
        _ => unreachable!("only reads and verdicts are checked"),
    })
}

fn replace_outcome(response: &ClientResponse, outcome: Outcome) -> Box<ClientResponse> {
    let mut response = Box::new(response.clone());
    match &mut *response {
        ClientResponse::Decided { verdict, .. }
        | ClientResponse::Read {
            result: Ok(ReadResponse { result: QueryResult::KeyVerdict { verdict: Some(verdict), .. }, .. }),
            ..
        } => verdict.outcome = outcome,
        _ => unreachable!("only these responses have a verdict"),
    }
    response
}
