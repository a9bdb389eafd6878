//! Connects the node to the storage engine, whose tasks run on the background runtime.

use std::sync::Arc;

use slotdb_cluster::Input;
use slotdb_format::ids::{ConnectionId, RequestId};
use slotdb_format::log::EpochMode;
use slotdb_format::model::{Query, ReadRequest};
use slotdb_format::wire::EncodedResponse;
use slotdb_store::{CheckpointService, LogEnd, ObjectClient};
use slotdb_txn::Checkpoint;
use tokio_util::task::AbortOnDropHandle;

use crate::NodeError;
use crate::context::Context;
use crate::inputs::Event;
use crate::jobs::PeerJobNetwork;
use crate::promotion_repair::{repair_mirror_of_sealed_database, repair_own_bucket};
use crate::reads::run_history_read;
use crate::shared_cache::PeerCacheNetwork;

/// Every waiting read of history holds its task, and the node's thread copies that.
const MAX_HISTORY_TASK_BYTES: usize = 8 << 10;

pub struct Checkpoints {
    pub service: CheckpointService,
    context: Arc<Context>,
}

impl Checkpoints {
    /// Returns the newest checkpoint. Later ones arrive as [`Input::Checkpoint`].
    pub async fn open(context: &Arc<Context>) -> Result<(Self, Checkpoint), NodeError> {
        let options = &context.options;
        let config = options.storage.clone();
        let callback_context = context.clone();
        let client = {
            let _runtime = context.runtimes.background.enter();
            ObjectClient::from_bucket(&options.bucket)
        };
        let opening = CheckpointService::open(client.clone(), config, move |checkpoint| {
            callback_context.inputs.push_completion(Event::Input(Input::Checkpoint(checkpoint)));
        });
        let result = AbortOnDropHandle::new(context.runtimes.background.spawn(opening)).await;
        let (service, checkpoint) = result
            .map_err(|error| NodeError::Internal(error.to_string()))?
            .map_err(|error| NodeError::from_bucket(&options.bucket, &error))?;
        let (replacement, task_context) = (service.wait_for_replacement(), context.clone());
        let guard = options.bucket.guard_prefix(context.identity.database_id);
        // No job delays the threads of the log, so a gap between two of their steps is a pause.
        context.spawn_task(&context.runtimes.commit, async move {
            tokio::select! { () = replacement => {}, () = guard => {} }
            let (url, database_id) = (task_context.options.bucket.get_url(), task_context.identity.database_id);
            let cause =
                format!("its object database no longer has this node's id {database_id}, so the prefix was replaced");
            task_context.stop(Err(NodeError::Bucket { url: url.to_owned(), cause }));
        });
        context
            .jobs
            .get_or_init(|| service.get_jobs().clone())
            .set_network(Arc::new(PeerJobNetwork(context.peer_client.clone())));
        service.get_table_cache().set_network(Arc::new(PeerCacheNetwork {
            peer_client: context.peer_client.clone(),
            object_client: client,
            runtime: context.runtimes.background.clone(),
        }));
        if checkpoint.cursor.get_role().mode == EpochMode::Copy {
            context.spawn_task(&context.runtimes.background, repair_own_bucket(context.clone()));
        }
        context.spawn_task(&context.runtimes.background, repair_mirror_of_sealed_database(context.clone()));
        Ok((Self { service, context: context.clone() }, checkpoint))
    }

    pub fn start_history_read(
        &self,
        connection_id: ConnectionId,
        request_id: RequestId,
        request: ReadRequest,
        end: LogEnd,
    ) {
        let (context, service) = (self.context.clone(), self.service.clone());
        let task = async move {
            let timeout = request.timeouts.total;
            let preparation = service.prepare_history_read(&request);
            let execute_read = async || {
                let result = match request.query {
                    Query::Retention => service
                        .read_retention(&end)
                        .await
                        .map(|response| crate::mirror::limit_erasure(&context, response)),
                    Query::KeyErasure { position } => service.check_key_erasure(position).await,
                    _ => {
                        let result = service.read_retained_history(request.clone(), &end).await;
                        result.and_then(|response| {
                            slotdb_cluster::require_released(&context.mirror_status.lock(), response)
                        })
                    }
                };
                EncodedResponse::new(request_id, result)
            };
            // The box is allocated only once the read has its permits.
            let read = async { Box::pin(execute_read()).await };
            run_history_read(&context, connection_id, request_id, timeout, preparation, read).await;
        };
        debug_assert!(size_of_val(&task) <= MAX_HISTORY_TASK_BYTES, "the task has {} bytes", size_of_val(&task));
        self.context.spawn_task(&self.context.runtimes.background, task);
    }
}
