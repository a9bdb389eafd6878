//! Finds the batches that earlier runs of an import committed.
//!
//! Each run is an attempt with a random id, which is synced to a state file before its first write.
//! A batch's idempotency key is that id and its index. Resolving the key gives the batch's final
//! outcome and aborts it if it is still in transit, so the database alone records the progress.
//!
//! A batch that is invalid as a whole is sent in parts, in order. Each has a key of its own, and the last has the batch's.
//!
//! A batch counts only if it committed after the table's creation; an earlier one went into a dropped table.
//!
//! Databases share the file, because a cut-over changes the database's id but keeps its idempotency keys. An import
//! that finishes or restarts ends only the attempts of its own database in the file. It ends the others with a key in
//! that database, which every later copy of it has too.
//!
//! Invariant: an attempt sends its batches in order, and only the first [`WINDOW_BATCHES`] of those
//! that it has not seen commit.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use futures::future::try_join_all;
use slotdb::{Database, Position};

use crate::data::retries::commit_with_retries;

pub const WINDOW_BATCHES: usize = 128;

/// Starts the line `end:DATABASE_ID`.
const END_PREFIX: &str = "end:";

/// The attempts at one import, each on a line of `ID:TABLE_POSITION:DATABASE_ID`. It is only appended to, and is locked
/// while this exists.
pub struct StateFile {
    path: PathBuf,
    file: File,
    text: String,
    database_id: String,
}

struct Attempt<'a> {
    id: AttemptId,
    table_position: Position,
    database_id: &'a str,
}

#[derive(Clone)]
pub struct AttemptId(String);

/// What the attempts have committed of one batch.
#[derive(Clone, Copy, Default)]
struct BatchProgress {
    /// Of the batch, or of its last part. `Position(0)` if that has not committed.
    commit_position: Position,
    /// The parts that have committed, and the position of the latest.
    part_count: usize,
    part_position: Position,
}

impl BatchProgress {
    /// The committed parts in the table that was created at `table_position`. `None` if it has the whole batch.
    fn count_parts(&self, table_position: Position) -> Option<usize> {
        let part_count = if self.part_position > table_position { self.part_count } else { 0 };
        (self.commit_position <= table_position).then_some(part_count)
    }
}

impl AttemptId {
    pub fn create_idempotency_key(&self, batch_index: usize) -> String {
        format!("import:{}:{batch_index}", self.0)
    }

    pub fn create_part_key(&self, batch_index: usize, part_index: usize) -> String {
        format!("import:{}:{batch_index}:{part_index}", self.0)
    }

    /// Adds to `progress` what this attempt has committed of a batch, from part `first_part` on.
    async fn resolve_batch(
        &self,
        database: &Database,
        (batch_index, first_part): (usize, usize),
        mut progress: BatchProgress,
    ) -> slotdb::Result<BatchProgress> {
        let verdict = database.resolve_key(&self.create_idempotency_key(batch_index)).await?;
        if verdict.is_committed() {
            return Ok(BatchProgress { commit_position: verdict.position, ..progress });
        }
        for part_index in first_part.. {
            let verdict = database.resolve_key(&self.create_part_key(batch_index, part_index)).await?;
            if !verdict.is_committed() {
                break;
            }
            (progress.part_count, progress.part_position) = (part_index + 1, verdict.position);
        }
        Ok(progress)
    }

    fn create_end_key(&self) -> String {
        format!("import:{}:end", self.0)
    }
}

impl StateFile {
    /// `fingerprint` identifies the table and the rows.
    pub fn open(directory: Option<PathBuf>, fingerprint: u128, database_id: String) -> anyhow::Result<Self> {
        let directory = directory
            .or_else(|| Some(Path::new(&std::env::var_os("XDG_STATE_HOME")?).join("slotdb")))
            .or_else(|| Some(std::env::home_dir()?.join(".local/state/slotdb")))
            .context("there is no home directory; pass --state-directory")?;
        let path = directory.join(format!("import-{fingerprint:032x}"));
        let open_file = || {
            std::fs::create_dir_all(&directory)?;
            let file = File::options().read(true).append(true).create(true).open(&path)?;
            File::open(&directory)?.sync_all().map(|()| file)
        };
        let mut file =
            open_file().with_context(|| format!("cannot create {}; pass --state-directory", path.display()))?;
        file.try_lock()
            .map_err(|error| anyhow!("cannot lock {}: {error}; is the same import running?", path.display()))?;
        ensure!(file.metadata()?.nlink() > 0, "another run of the same import has just finished");
        let mut text = String::new();
        file.read_to_string(&mut text).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { path, file, text, database_id })
    }

    /// Later runs in this database ignore every attempt so far, and those in other databases ignore its own.
    pub async fn end_attempts(&mut self, database: &Database) -> anyhow::Result<()> {
        for attempt in list_open_attempts(&self.text).iter().filter(|attempt| attempt.database_id != self.database_id) {
            let key = attempt.id.create_end_key();
            _ = commit_with_retries(|| database.transaction().idempotency_key(&key).commit()).await?;
        }
        self.append_line(&format!("{END_PREFIX}{}", self.database_id))
    }

    /// The indexes of the batches that no recorded attempt has committed, or can still commit, into the table
    /// that was created at `table_position`. Each has the number of its parts that have committed.
    pub async fn find_remaining_batches(
        &self,
        database: &Database,
        batch_count: usize,
        table_position: Position,
    ) -> anyhow::Result<BTreeMap<usize, usize>> {
        let mut batches = vec![BatchProgress::default(); batch_count];
        let list_remaining = |batches: &[BatchProgress], table_position: Position| -> Vec<(usize, usize)> {
            (0..batch_count).filter_map(|index| Some((index, batches[index].count_parts(table_position)?))).collect()
        };
        let own_end = format!("{END_PREFIX}{}", self.database_id);
        for attempt in list_open_attempts(self.text.rsplit(&own_end).next().unwrap_or_default()) {
            if database.lookup_key(&attempt.id.create_end_key()).await?.is_some() {
                continue;
            }
            for window in list_remaining(&batches, attempt.table_position).chunks(WINDOW_BATCHES) {
                let resolves = window.iter().map(|batch| attempt.id.resolve_batch(database, *batch, batches[batch.0]));
                for ((index, _), progress) in window.iter().zip(try_join_all(resolves).await?) {
                    batches[*index] = progress;
                }
                // The attempt never saw this window's first batch commit, so it sent none past the window.
                if window.iter().all(|(index, _)| batches[*index].commit_position <= attempt.table_position) {
                    break;
                }
            }
        }
        Ok(BTreeMap::from_iter(list_remaining(&batches, table_position)))
    }

    pub fn begin_attempt(&mut self, table_position: Position) -> anyhow::Result<AttemptId> {
        let id = format!("{:032x}", rand::random::<u128>());
        self.append_line(&format!("{id}:{table_position}:{}", self.database_id))?;
        Ok(AttemptId(id))
    }

    /// Removes the file unless another database has an unfinished import in it.
    pub async fn finish_import(mut self, database: &Database) -> anyhow::Result<()> {
        self.end_attempts(database).await?;
        if list_open_attempts(&self.text).is_empty() {
            std::fs::remove_file(&self.path).with_context(|| format!("cannot remove {}", self.path.display()))?;
        }
        Ok(())
    }

    fn append_line(&mut self, line: &str) -> anyhow::Result<()> {
        // The leading line break ends a line that a crash left incomplete.
        let text = format!("\n{line}");
        self.text += &text;
        let result = self.file.write_all(text.as_bytes()).and_then(|()| self.file.sync_all());
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// The attempts in `text` that their own database has not ended.
fn list_open_attempts(text: &str) -> Vec<Attempt<'_>> {
    let mut attempts: Vec<Attempt<'_>> = Vec::new();
    for line in text.split_whitespace() {
        if let Some(database_id) = line.strip_prefix(END_PREFIX) {
            attempts.retain(|attempt| attempt.database_id != database_id);
            continue;
        }
        // An attempt whose line is incomplete sent nothing.
        let mut fields = line.split(':');
        let [id, position_text, database_id] = std::array::from_fn(|_| fields.next().unwrap_or_default());
        let table_position = Position(position_text.parse().unwrap_or(0));
        attempts.push(Attempt { id: AttemptId(id.to_owned()), table_position, database_id });
    }
    attempts
}
