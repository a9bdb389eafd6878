//! Keeps what a request does not name within the rights of a named token.
//!
//! The verdict of an idempotency key may concern any table, and a table's name may have belonged
//! to a dropped table at an earlier position. Both are known only from the response.
//!
//! A resolve gives its own id the key's verdict, and any request under that id then repeats it. So a repeated verdict is
//! checked as that of a key, unless its log entry has the same id.
//!
//! A refusal tells a client that nothing was applied, so the commit of a write is never refused.

use std::sync::{Arc, Weak};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use slotdb_cluster::RepeatedVerdict;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::{ConnectionId, IntentId, Position, RequestId};
use slotdb_format::log::Batch;
use slotdb_format::model::{InvalidInput, Name, Outcome, Query, QueryResult, ReadRequest, ReadResponse, Verdict};
use slotdb_format::wire::{
    ClientResponse, Denial, DenialCode, EncodedResponse, Refusal, RequestError, decode_client_response,
};
use slotdb_format::writer_day::WriterOwner;
use slotdb_store::CheckpointService;
use slotdb_txn::Catalog;
use tokio::sync::Semaphore;

use crate::Access;
use crate::clients::{FilterResult, ResponseFilter};
use crate::context::Context;

/// Responses that wait for their log entry. Further ones are refused.
const MAX_DEFERRED_RESPONSES: usize = 1024;
const INVALID_KEY_VERDICT: &str = "the transaction was invalid; only the token that sent it gets the cause";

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
    owner: Option<WriterOwner>,
    reads: Mutex<HashMap<RequestId, CheckedRead>>,
    deferral_permits: Arc<Semaphore>,
}

impl NamedFilter {
    /// `None` if `access` applies to all tables.
    pub fn for_access(
        context: &Arc<Context>,
        connection_id: ConnectionId,
        access: &Access,
        owner: Option<WriterOwner>,
    ) -> Option<Arc<Self>> {
        matches!(access, Access::Named { .. }).then(|| {
            Arc::new(Self {
                context: context.clone(),
                connection_id,
                access: access.clone(),
                owner,
                reads: Mutex::default(),
                deferral_permits: Arc::new(Semaphore::new(MAX_DEFERRED_RESPONSES)),
            })
        })
    }

    /// Refuses `query` if it looks up an id without this token's tag.
    pub fn check_id_lookup(&self, query: &Query) -> Result<(), Refusal> {
        match query {
            Query::IsDecided { intent_id } if !self.owns_id(*intent_id) => {
                Err(Refusal::PermissionDenied("looking up an id that its clients did not create".into()))
            }
            _ => Ok(()),
        }
    }

    fn owns_id(&self, intent_id: IntentId) -> bool {
        intent_id.is_tagged() && self.owner.is_some_and(|owner| owner.owns(intent_id.writer_id))
    }

    /// Called once a read is admitted, and before it is dispatched.
    pub fn record_read(&self, request_id: RequestId, request: &ReadRequest) {
        let is_past = request.consistency.get_rules().is_past;
        let read = match &request.query {
            Query::Get { keys } if is_past => {
                let mut tables = Vec::from_iter(keys.iter().map(|(table, _)| table.clone()));
                tables.dedup();
                CheckedRead::PastRows(tables)
            }
            Query::Scan { table, .. } | Query::SplitKeys { table, .. } if is_past => {
                CheckedRead::PastRows(vec![table.clone()])
            }
            Query::KeyVerdict { .. } => CheckedRead::KeyVerdict,
            Query::Results { position, .. } => CheckedRead::Results(*position),
            _ => return,
        };
        self.reads.lock().insert(request_id, read);
    }

    fn check_rejection(&self, verdict: &Verdict, is_key_verdict: bool) -> Result<(), RequestError> {
        match &verdict.outcome {
            Outcome::Rejected(check) if !check.is_key_used() => {
                let is_permitted = self.access.may_read(&check.table)
                    && (!is_key_verdict || get_catalog(&self.context)?.has_table_since(&check.table, verdict.position));
                if is_permitted { Ok(()) } else { Err(create_verdict_denial()) }
            }
            _ => Ok(()),
        }
    }

    fn check_past_rows(&self, tables: &[Name], position: Position) -> Result<(), RequestError> {
        let catalog = get_catalog(&self.context)?;
        match tables.iter().find(|table| !catalog.has_table_since(table, position)) {
            None => Ok(()),
            Some(table) => Err(Refusal::PermissionDenied(
                format!("reading table {table:?} at position {position}, because that table was dropped").into(),
            )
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
            Ok(()) if is_key_verdict && matches!(verdict.outcome, Outcome::Invalid(_)) => {
                FilterResult::Replace(hide_cause(response))
            }
            Ok(()) => FilterResult::Send,
        }
    }

    /// `response` with what the token may not read removed, or its refusal.
    async fn restrict_repeat(
        &self,
        mut response: ClientResponse,
        repeat: RepeatedVerdict,
    ) -> Result<ClientResponse, RequestError> {
        let RepeatedVerdict { is_resolve, batch } = repeat;
        let (intent_id, position, result) = match &response {
            ClientResponse::Decided { intent_id, verdict } if matches!(verdict.outcome, Outcome::Invalid(_)) => {
                let is_own = read_entry_id(&self.context, verdict.position, batch)
                    .await?
                    .is_some_and(|entry_id| entry_id.writer_id == intent_id.writer_id || self.owns_id(entry_id));
                return Ok(if is_own { response } else { *hide_cause(&response) });
            }
            ClientResponse::Decided { intent_id, verdict } => {
                (*intent_id, verdict.position, self.check_rejection(verdict, true))
            }
            ClientResponse::DecidedWithResults { intent_id, position, results } if !results.is_empty() => {
                (*intent_id, *position, check_entry(&self.context, &self.access, *position, batch.clone()).await)
            }
            _ => return Ok(response),
        };
        let Err(error) = result else { return Ok(response) };
        let is_denied = matches!(error, RequestError::Refused(Refusal::PermissionDenied(_)));
        if !is_denied && !matches!(error, RequestError::Refused(Refusal::NotRetained { .. })) {
            return Err(error);
        }
        if read_entry_id(&self.context, position, batch).await? != Some(intent_id) {
            match &mut response {
                ClientResponse::DecidedWithResults { results, .. } if !is_denied || !is_resolve => results.clear(),
                _ => return Ok(*create_refusal(&response, error)),
            }
        }
        Ok(response)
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
                result = check_entry(&context, &access, position, None) => result,
                () = queue.wait_until_closed() => return,
            };
            if let Err(error) = result {
                response = create_refusal(&response, error);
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
            ClientResponse::Decided { verdict, .. } => self.check_verdict(response, verdict, false),
            ClientResponse::Read { request_id, .. } => {
                let read = self.reads.lock().remove(request_id);
                read.map_or(FilterResult::Send, |read| self.check_read(&read, response))
            }
            _ => FilterResult::Send,
        }
    }

    fn check_repeat(
        &self,
        response: ClientResponse,
        repeat: RepeatedVerdict,
    ) -> BoxFuture<'_, Result<ClientResponse, RequestError>> {
        Box::pin(self.restrict_repeat(response, repeat))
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

fn create_verdict_denial() -> RequestError {
    let message = "reading this verdict, which concerns a dropped table or one outside its rights";
    Refusal::PermissionDenied(Denial::new(DenialCode::HiddenVerdict, message)).into()
}

fn get_catalog(context: &Context) -> Result<Arc<Catalog>, RequestError> {
    let catalog = context.reads.get_catalog();
    catalog.ok_or_else(|| Refusal::Unavailable("it has not caught up with the log yet".to_owned()).into())
}

fn get_service(context: &Context) -> Result<Arc<CheckpointService>, RequestError> {
    let service = context.checkpoint_service.get().and_then(Weak::upgrade);
    service.ok_or_else(|| Refusal::Unavailable("it is stopping".to_owned()).into())
}

/// The batch with the entry at `position`, which is `batch` if that is in memory.
async fn read_batch(
    context: &Context,
    position: Position,
    batch: Option<Arc<Batch>>,
) -> Result<Arc<Batch>, RequestError> {
    let Some(batch) = batch else {
        let _permit = context.reads.history_permits.acquire().await;
        return get_service(context)?.read_batch(position).await;
    };
    Ok(batch)
}

/// The intent id of the entry at `position`. `None` if that has left the history.
async fn read_entry_id(
    context: &Context,
    position: Position,
    batch: Option<Arc<Batch>>,
) -> Result<Option<IntentId>, RequestError> {
    let batch = match read_batch(context, position, batch).await {
        Err(RequestError::Refused(Refusal::NotRetained { .. })) => return Ok(None),
        result => result?,
    };
    let entry = batch.entries.get_entry((position.0 - batch.first_position.0) as usize);
    Ok(entry.get_intent().map(|(intent_id, _)| intent_id))
}

/// Fails unless `access` may read every table that the entry at `position` wrote.
async fn check_entry(
    context: &Context,
    access: &Access,
    position: Position,
    batch: Option<Arc<Batch>>,
) -> Result<(), RequestError> {
    let batch = read_batch(context, position, batch).await?;
    let catalog = get_catalog(context)?;
    let tables = match catalog.list_written_tables(&batch, position) {
        // Only the catalog at `position` tells a dropped index from a dropped table.
        None => {
            let _permit = context.reads.history_permits.acquire().await;
            get_service(context)?.read_catalog(position).await?.list_written_tables(&batch, position)
        }
        tables => tables,
    };
    match tables {
        Some(tables)
            if tables.iter().all(|table| access.may_read(table) && catalog.has_table_since(table, position)) =>
        {
            Ok(())
        }
        _ => Err(create_verdict_denial()),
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

/// The cause of an invalid transaction may name any table and key.
fn hide_cause(response: &ClientResponse) -> Box<ClientResponse> {
    let mut response = Box::new(response.clone());
    match &mut *response {
        ClientResponse::Decided { verdict, .. }
        | ClientResponse::Read {
            result: Ok(ReadResponse { result: QueryResult::KeyVerdict { verdict: Some(verdict), .. }, .. }),
            ..
        } => verdict.outcome = Outcome::Invalid(InvalidInput::new(INVALID_KEY_VERDICT)),
        _ => unreachable!("only these responses have a verdict"),
    }
    response
}
