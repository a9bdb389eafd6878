//! Connects a node of a primary to the bucket of its mirror.
use std::sync::Arc;

use slotdb_backup::{promote_database, seal_database};
use slotdb_cluster::{Input, MirrorInput, MirrorOutput};
use slotdb_format::ids::{DatabaseId, NodeId, Position};
use slotdb_format::log::{DatabaseSeal, LogCursor};
use slotdb_format::model::{MirrorSetting, MirrorStatus, QueryResult, ReadResponse};
use slotdb_format::store::StoreResponse;
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::stored::witness::{WitnessLocation, WitnessReading};
use slotdb_format::wire::MirrorProgress;
use slotdb_mirror::{BatchQueue, CopyTask, Promotion, check_witness, revoke_settings, run_copy};
use slotdb_store::{ObjectClient, SegmentFetcher, SegmentRepair, start_threads};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::context::Context;
use crate::inputs::Event;
use crate::mirror_client::MirrorClient;

/// The copy task keeps this multiple of the node's backlog, with which it shares the newest batches.
const QUEUE_BACKLOG_FACTOR: usize = 2;
/// Of the segments that a node keeps until the mirror's checkpoint has them. They share their memory with its own cache.
const MAX_MIRRORED_BYTES: u64 = 256 << 20;

pub struct MirrorTasks {
    segments: Arc<SegmentFetcher>,
    /// Dropping the guard ends the copy task.
    copy: Option<(BatchQueue, DropGuard)>,
    /// The segments that this node has written to one mirror. Dropping the guard ends their repair.
    mirrored: Option<(DatabaseId, Arc<SegmentFetcher>, DropGuard)>,
}

impl MirrorTasks {
    pub fn new(segments: Arc<SegmentFetcher>) -> Self {
        Self { segments, copy: None, mirrored: None }
    }

    pub fn handle_output(&mut self, context: &Arc<Context>, output: MirrorOutput) {
        let (runtime, task_context) = (&context.runtimes.background, context.clone());
        match output {
            MirrorOutput::ReadWitness { setting, location, sent_at } => {
                let (mirror_id, client) = (setting.mirror_id, get_client(context, setting));
                context.spawn_essential_task(runtime, "witness", async move {
                    let reading = match client.open_for_witness(location).await {
                        Ok(bucket) => check_witness(bucket, task_context.identity.database_id, mirror_id).await,
                        Err(error) => WitnessReading::Unavailable(error),
                    };
                    send_input(&task_context, MirrorInput::Witness { mirror_id, location, sent_at, reading });
                });
            }
            MirrorOutput::StartCopy { setting, cursor, position } => {
                let queue = BatchQueue::new(
                    position,
                    context.options.tuning.backlog_bytes.saturating_mul(QUEUE_BACKLOG_FACTOR),
                );
                let (is_awaited, client) = (setting.is_awaited(), get_client(context, setting));
                let sources = (queue.clone(), self.segments.clone());
                let task = copy_log(task_context, (client, is_awaited), sources, cursor.map(|cursor| *cursor));
                let cancellation = CancellationToken::new();
                self.copy = Some((queue, cancellation.clone().drop_guard()));
                context.spawn_essential_task(runtime, "mirror", async move {
                    _ = cancellation.run_until_cancelled(task).await
                });
            }
            MirrorOutput::Copy { batches, sent_at } => self.get_queue().push_batches(batches, sent_at),
            MirrorOutput::Probe { sent_at } => self.get_queue().request_probe(sent_at),
            MirrorOutput::PutSegment { setting, operation_id, name, object } => {
                let client = get_client(context, setting);
                let mirrored = self.get_mirrored_segments(context, &client);
                context.spawn_essential_task(runtime, "segment", async move {
                    // The read of the witness and the copy report why the mirror cannot be opened.
                    let response = match client.open_for_writes(WitnessLocation::Mirror).await {
                        Ok(mirror) => mirror.bucket.put_segment(name, object.clone()).await,
                        Err(_) => StoreResponse::Failed,
                    };
                    if response == StoreResponse::Done {
                        mirrored.insert_segment(name, object);
                    }
                    task_context.inputs.push_completion(Event::Input(Input::Store { operation_id, response }));
                });
            }
            MirrorOutput::AddSegment(name) => self.get_queue().add_mirrored_segment(name),
            MirrorOutput::AcceptDatabases(ids) => *context.identity.accepted_ids.lock() = ids,
            MirrorOutput::Revoke(setting) => {
                let (mirror_id, revision, client) = (setting.mirror_id, setting.revision, get_client(context, setting));
                context.spawn_task(runtime, async move {
                    let revoke = async {
                        let third_bucket = client.open_for_writes(WitnessLocation::ThirdBucket).await?;
                        revoke_settings(&third_bucket.client, mirror_id, revision)
                            .await
                            .map_err(|error| error.to_string())
                    };
                    match revoke.await {
                        Ok(()) => send_input(&task_context, MirrorInput::Revoked { mirror_id, revision }),
                        Err(error) => tracing::warn!(error, "cannot stop waiting for the mirror"),
                    }
                });
            }
            MirrorOutput::Promote(setting) => {
                let client = get_client(context, setting);
                context.spawn_task(runtime, async move {
                    match promote_own_mirror(&task_context, &client).await {
                        Ok(Promotion { fork_position, .. }) => tracing::warn!(%fork_position, "promoted the mirror"),
                        Err(error) => tracing::warn!(error, "cannot promote the mirror, whose primary is silent"),
                    }
                    send_input(&task_context, MirrorInput::PromotionEnded);
                });
            }
            MirrorOutput::StopCopy => self.copy = None,
            MirrorOutput::SealLog(seal) => context.spawn_task(runtime, seal_log(task_context, seal)),
        }
    }

    /// Starts their repair at the first call for a mirror.
    fn get_mirrored_segments(&mut self, context: &Context, client: &Arc<MirrorClient>) -> Arc<SegmentFetcher> {
        let mirror_id = client.get_mirror_id();
        self.mirrored.take_if(|(other_id, ..)| *other_id != mirror_id);
        let start_repair = || {
            let (runtime, cancellation) = (&context.runtimes.background, CancellationToken::new());
            let _runtime_guard = runtime.enter();
            // It is only a cache, so it never reads this bucket.
            let segments =
                SegmentFetcher::new(Arc::new(ObjectClient::from_bucket(&context.options.bucket)), MAX_MIRRORED_BYTES);
            let repair =
                cancellation.clone().run_until_cancelled_owned(repair_mirror(client.clone(), segments.clone()));
            context.spawn_task(runtime, async move { _ = repair.await });
            (mirror_id, segments, cancellation.drop_guard())
        };
        self.mirrored.get_or_insert_with(start_repair).1.clone()
    }

    fn get_queue(&self) -> &BatchQueue {
        &self.copy.as_ref().expect("a copy task runs").0
    }
}

pub(crate) fn get_client(context: &Context, setting: MirrorSetting) -> Arc<MirrorClient> {
    let mut client = context.mirror_client.lock();
    client.take_if(|client| client.get_mirror_id() != setting.mirror_id);
    let create_client = || {
        let (options, routes) = (&context.options, context.store_proxy.routes.clone());
        let access = (options.bucket.clone(), options.mirror.clone());
        Arc::new(MirrorClient::new(setting, access, routes, context.runtimes.background.clone()))
    };
    client.get_or_insert_with(create_client).clone()
}

async fn repair_mirror(mirror: Arc<MirrorClient>, segments: Arc<SegmentFetcher>) {
    // The mirror is open once a segment has landed in it.
    while segments.get_cached_bytes() == 0 {
        tokio::time::sleep(RENEWAL_INTERVAL).await;
    }
    if let Ok(opened) = mirror.open_for_writes(WitnessLocation::Mirror).await {
        SegmentRepair::new(opened.client.clone(), segments, mirror.get_mirror_id(), true).run_rounds(|| false).await
    }
}

async fn promote_own_mirror(context: &Arc<Context>, client: &MirrorClient) -> Result<Promotion, String> {
    let third_bucket = client.open_for_writes(WitnessLocation::ThirdBucket).await?;
    let mirror = ObjectClient::from_bucket(&context.options.bucket);
    let promotion = promote_database((&mirror, Some(&third_bucket.client)), context.identity.database_id, None);
    promotion.await.map_err(|error| error.to_string())
}

fn send_input(context: &Context, input: MirrorInput) {
    context.inputs.push_completion(Event::Input(Input::Mirror(Box::new(input))));
}

async fn copy_log(
    context: Arc<Context>,
    (client, is_awaited): (Arc<MirrorClient>, bool),
    (queue, segments): (BatchQueue, Arc<SegmentFetcher>),
    cursor: Option<LogCursor>,
) {
    let (mirror_id, on_progress) =
        (client.get_mirror_id(), |progress| send_input(&context, MirrorInput::Progress(Box::new(progress))));
    let open = async || {
        let mirror = client.open_for_writes(WitnessLocation::Mirror).await?;
        start_threads("mirror").map(|spawner| (mirror.client.clone(), spawner)).map_err(|error| error.to_string())
    };
    let (mirror, spawner) = loop {
        match open().await {
            Ok(opened) => break opened,
            Err(error) => on_progress(create_error_report(mirror_id, &error)),
        }
        tokio::time::sleep(RENEWAL_INTERVAL).await;
    };
    let primary = ObjectClient::from_bucket(&context.options.bucket);
    let first_node_id = NodeId(rand::random());
    let task = CopyTask { primary, mirror, mirror_id, segments, spawner, is_awaited, queue, cursor, first_node_id };
    run_copy(task, on_progress).await
}

fn create_error_report(mirror_id: DatabaseId, error: &str) -> MirrorProgress {
    MirrorProgress {
        mirror_id,
        error: Some(format!("cannot write to the mirror: {error}")),
        ..MirrorProgress::default()
    }
}

/// The seal keeps the database closed even if the witness later becomes unreadable.
async fn seal_log(context: Arc<Context>, seal: DatabaseSeal) {
    let client = ObjectClient::from_bucket(&context.options.bucket);
    loop {
        match seal_database(&client, &seal).await {
            Ok((_, Position(position))) => {
                return tracing::warn!(position, "sealed the log, because the mirror has been promoted");
            }
            Err(error) => tracing::warn!(%error, "cannot seal the log, although the mirror has been promoted"),
        }
        tokio::time::sleep(RENEWAL_INTERVAL).await;
    }
}

/// Makes a purge count as finished in the answer to `Query::Retention` only once it has finished in the mirror too.
pub fn limit_erasure(context: &Context, mut response: ReadResponse) -> ReadResponse {
    if let (QueryResult::Retention(status), MirrorStatus::Primary(primary)) =
        (&mut response.result, &*context.mirror_status.lock())
    {
        status.erased_position = status.erased_position.min(primary.erased_position);
    }
    response
}
