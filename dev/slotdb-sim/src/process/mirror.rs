//! A process's tasks for the mirror: those of a primary's node, and the commands of an operator.
use futures::FutureExt;
use futures::future::{AbortHandle, abortable};
use slotdb_checkpoint::{Engine, StorageError};
use slotdb_cluster::{Input, MirrorInput, MirrorOutput};
use slotdb_format::ids::{DatabaseId, NodeId};
use slotdb_format::model::MirrorSetting;
use slotdb_format::store::PutCondition;
use slotdb_format::stored::witness::WitnessLocation;
use slotdb_lsm::compaction::{TreeConfig, TreeWriter};
use slotdb_mirror::{BatchQueue, CopyTask, Promoter, check_witness, detach_mirror, revoke_settings, run_copy};

use super::Context;
use super::tasks::{TaskResult, Tasks};
use crate::environment::{Command, Random};
use crate::oracle::MirrorModel;

pub const PRIMARY_ID: DatabaseId = DatabaseId(1);
pub const MIRROR_ID: DatabaseId = DatabaseId(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperatorCommand {
    Promote,
    Detach,
}

pub(super) struct MirrorTasks {
    queue_bytes: usize,
    tree: TreeConfig,
    copy: Option<(BatchQueue, AbortHandle)>,
}

impl MirrorTasks {
    pub fn new(queue_bytes: usize, tree: TreeConfig) -> Self {
        Self { queue_bytes, tree, copy: None }
    }

    fn get_queue(&self) -> &BatchQueue {
        &self.copy.as_ref().expect("a copy task runs").0
    }

    pub fn handle_output(&mut self, output: MirrorOutput, tasks: &Tasks, context: &mut Context) {
        let (primary, mirror) = (tasks.bucket.clone(), tasks.bucket.to_mirror_client());
        let to_result = |input| TaskResult::Input(Input::Mirror(Box::new(input)));
        if matches!(output, MirrorOutput::StartCopy { .. } | MirrorOutput::StopCopy) {
            self.copy.take().into_iter().for_each(|(_, task)| task.abort());
        }
        match output {
            MirrorOutput::ReadWitness { setting, location, sent_at } => tasks.start_task(async move {
                let bucket = if location == WitnessLocation::Mirror { mirror } else { primary.to_third_client() };
                let reading = check_witness(&bucket, PRIMARY_ID, setting.mirror_id).await;
                to_result(MirrorInput::Witness { mirror_id: setting.mirror_id, location, sent_at, reading })
            }),
            MirrorOutput::StartCopy { setting, cursor, position } => {
                let (queue, send_result) = (BatchQueue::new(position, self.queue_bytes), tasks.create_result_sender());
                let (cursor, first_node_id) =
                    (cursor.map(|cursor| *cursor), NodeId(context.environment.random.draw_id()));
                let task = CopyTask {
                    primary,
                    mirror,
                    mirror_id: setting.mirror_id,
                    segments: tasks.segments.clone(),
                    spawner: tasks.engine_tasks.clone(),
                    is_awaited: setting.is_awaited(),
                    queue: queue.clone(),
                    cursor,
                    first_node_id,
                };
                let (task, handle) = abortable(run_copy(task, move |progress| {
                    send_result(to_result(MirrorInput::Progress(Box::new(progress))))
                }));
                tasks.start_task(task.map(|_| TaskResult::Wake));
                self.copy = Some((queue, handle));
            }
            MirrorOutput::Copy { batches, sent_at } => self.get_queue().push_batches(batches, sent_at),
            MirrorOutput::Revoke(MirrorSetting { mirror_id, revision, .. }) => tasks.start_task(async move {
                let result = revoke_settings(&primary.to_third_client(), mirror_id, revision).await;
                result.map_or(TaskResult::Wake, |()| to_result(MirrorInput::Revoked { mirror_id, revision }))
            }),
            MirrorOutput::Promote(MirrorSetting { mirror_id, .. }) => {
                let seed = context.environment.random.draw_id() as u64;
                let command =
                    create_command(OperatorCommand::Promote, (mirror_id, true, false), tasks, self.tree, seed);
                tasks.start_task(command.map(move |_| to_result(MirrorInput::PromotionEnded)))
            }
            MirrorOutput::Probe { sent_at } => self.get_queue().request_probe(sent_at),
            MirrorOutput::PutSegment { operation_id, name, object, .. } => {
                let command =
                    Command::Put { path: name.to_string(), bytes: object, condition: PutCondition::Overwrite };
                tasks.store_routes.start_node_request(operation_id, command.redirect_to_mirror())
            }
            MirrorOutput::AddSegment(name) => self.get_queue().add_mirrored_segment(name),
            // The seal needs a runtime, so only real processes write it. A restarted node reads the witness again.
            MirrorOutput::StopCopy | MirrorOutput::SealLog(_) | MirrorOutput::AcceptDatabases(_) => {}
        }
    }
}

/// `tasks` are those of a process in the mirror's region.
pub(super) fn start_operator_command(
    command: OperatorCommand,
    model: &MirrorModel,
    tasks: &Tasks,
    tree: TreeConfig,
    seed: u64,
) {
    let accepts_loss = !model.is_promotion_lossless || seed.is_multiple_of(2);
    let result = create_command(command, (model.mirror_id, model.has_third_witness, accepts_loss), tasks, tree, seed);
    tasks.start_task(result.map(move |result| TaskResult::Operator(command, result)));
}

fn create_command(
    command: OperatorCommand,
    (mirror_id, has_third_witness, accepts_loss): (DatabaseId, bool, bool),
    tasks: &Tasks,
    tree: TreeConfig,
    seed: u64,
) -> impl Future<Output = Result<(), StorageError>> + use<> {
    let (mirror, cache, spawner) = (tasks.bucket.clone(), tasks.cache.clone(), tasks.engine_tasks.clone());
    let third_bucket = has_third_witness.then(|| mirror.to_third_client());
    async move {
        let random = std::cell::RefCell::new(Random::new(seed));
        let create_engine = || {
            let spawners = [spawner.clone() as _, spawner.clone() as _];
            Ok(Engine::new(TreeWriter::new(tree, cache.clone(), spawners, random.borrow_mut().draw_id())))
        };
        match command {
            OperatorCommand::Promote => {
                let draw_integer = |range| random.borrow_mut().draw_integer(range);
                let (mirror, third_bucket) = (&mirror, third_bucket.as_ref());
                let old_primary = accepts_loss.then_some(&slotdb_mirror::StoppedPrimary as _);
                let promoter = Promoter { mirror, third_bucket, mirror_id, old_primary, create_engine, draw_integer };
                promoter.promote_mirror().await.map(drop)
            }
            OperatorCommand::Detach => detach_mirror(third_bucket.as_ref().unwrap_or(&mirror), mirror_id).await,
        }
    }
}
