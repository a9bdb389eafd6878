//! Connects a node of a primary to the bucket of its mirror.
use std::sync::Arc;

use slotdb_backup::{promote_database, seal_database};
use slotdb_cluster::{Input, MirrorInput, MirrorOutput};
use slotdb_format::ids::{DatabaseId, NodeId, Position};
use slotdb_format::log::{DatabaseSeal, LogCursor};
use slotdb_format::model::{MirrorSetting, MirrorStatus, QueryResult, ReadResponse};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::stored::witness::{WitnessLocation, WitnessReading};
use slotdb_format::wire::MirrorProgress;
use slotdb_mirror::{BatchQueue, CopyTask, Promotion, check_witness, revoke_settings, run_copy};
use slotdb_store::{Bucket, ObjectClient, SegmentFetcher, start_threads};
use tokio::sync::OnceCell;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::context::Context;
use crate::inputs::Event;

/// The copy task keeps this multiple of the node's backlog, with which it shares the newest batches.
const QUEUE_BACKLOG_FACTOR: usize = 2;

/// It is opened on first use, and again after a failure.
struct MirrorClient {
    setting: MirrorSetting,
    /// For each [`WitnessLocation`].
    opened: [OnceCell<(Bucket, ObjectClient)>; 2],
}

pub struct MirrorTasks {
    segments: Arc<SegmentFetcher>,
    client: Option<Arc<MirrorClient>>,
    /// Dropping the guard ends the copy task.
    copy: Option<(BatchQueue, DropGuard)>,
}

impl MirrorTasks {
    pub fn new(segments: Arc<SegmentFetcher>) -> Self {
        Self { segments, client: None, copy: None }
    }

    pub fn handle_output(&mut self, context: &Arc<Context>, output: MirrorOutput) {
        let (runtime, task_context) = (&context.runtimes.background, context.clone());
        match output {
            MirrorOutput::ReadWitness { setting, location, sent_at } => {
                let (mirror_id, client) = (setting.mirror_id, self.get_client(setting));
                context.spawn_essential_task(runtime, "witness", async move {
                    let reading = match client.open_bucket(&task_context, location).await {
                        Ok((_, mirror)) => check_witness(mirror, task_context.identity.database_id, mirror_id).await,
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
                let (is_awaited, client) = (setting.is_awaited(), self.get_client(setting));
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
            MirrorOutput::AcceptDatabases(ids) => *context.identity.accepted_ids.lock() = ids,
            MirrorOutput::Revoke(setting) => {
                let (mirror_id, revision, client) = (setting.mirror_id, setting.revision, self.get_client(setting));
                context.spawn_task(runtime, async move {
                    let revoke = async {
                        let third_bucket = client.open_for_writes(&task_context, WitnessLocation::ThirdBucket).await?;
                        revoke_settings(third_bucket, mirror_id, revision).await.map_err(|error| error.to_string())
                    };
                    match revoke.await {
                        Ok(()) => send_input(&task_context, MirrorInput::Revoked { mirror_id, revision }),
                        Err(error) => tracing::warn!(error, "cannot stop waiting for the mirror"),
                    }
                });
            }
            MirrorOutput::Promote(setting) => {
                let client = self.get_client(setting);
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

    fn get_queue(&self) -> &BatchQueue {
        &self.copy.as_ref().expect("a copy task runs").0
    }

    fn get_client(&mut self, setting: MirrorSetting) -> Arc<MirrorClient> {
        self.client.take_if(|client| client.setting.mirror_id != setting.mirror_id);
        self.client.get_or_insert_with(|| Arc::new(MirrorClient { setting, opened: Default::default() })).clone()
    }
}

impl MirrorClient {
    async fn open_for_writes(
        &self,
        context: &Arc<Context>,
        location: WitnessLocation,
    ) -> Result<&ObjectClient, String> {
        let (bucket, client) = self.open_bucket(context, location).await?;
        bucket.select_checksum().await.map(|_| client).map_err(|error| error.to_string())
    }

    async fn open_bucket(
        &self,
        context: &Arc<Context>,
        location: WitnessLocation,
    ) -> Result<&(Bucket, ObjectClient), String> {
        let open = async || {
            let (context, setting) = (context.clone(), self.setting.clone());
            // Loading the system's root certificates blocks for tens of milliseconds.
            let open = move || {
                let (options, access) = (context.options.bucket.get_options(), &context.options.mirror);
                match setting.witness_url.filter(|_| location == WitnessLocation::ThirdBucket) {
                    Some(url) => Bucket::open_witness(options, &url, access),
                    None => Bucket::open_mirror(options, &setting.url, access),
                }
            };
            let bucket = tokio::task::spawn_blocking(open).await.map_err(|error| error.to_string())?;
            let bucket = bucket.map_err(|error| error.to_string())?;
            let client = ObjectClient::from_bucket(&bucket);
            Ok((bucket, client))
        };
        self.opened[location as usize].get_or_try_init(open).await
    }
}

async fn promote_own_mirror(context: &Arc<Context>, client: &MirrorClient) -> Result<Promotion, String> {
    let third_bucket = client.open_for_writes(context, WitnessLocation::ThirdBucket).await?;
    let mirror = ObjectClient::from_bucket(&context.options.bucket);
    let promotion = promote_database((&mirror, Some(third_bucket)), context.identity.database_id, false);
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
        (client.setting.mirror_id, |progress| send_input(&context, MirrorInput::Progress(Box::new(progress))));
    let open = async || {
        let mirror = client.open_for_writes(&context, WitnessLocation::Mirror).await?;
        start_threads("mirror").map(|spawner| (mirror.clone(), spawner)).map_err(|error| error.to_string())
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
