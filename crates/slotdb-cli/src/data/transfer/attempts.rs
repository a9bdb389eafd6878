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
//! Databases share the file, because a copy has another id but keeps the idempotency keys. An import that finishes or
//! restarts ends the attempts so far with a key in its database, which only later copies have too. An earlier copy
//! may resume them at any time, so an attempt that was interrupted is never deleted.
//!
//! Invariant: an attempt sends its batches in order, and only the first [`WINDOW_BATCHES`] of those
//! that it has not seen commit.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use futures::future::try_join_all;
use slotdb::{Database, Position};

use crate::data::retries::commit_with_retries;

pub const WINDOW_BATCHES: usize = 128;

/// Starts the line `end:DATABASE_ID:END_ID`. It ends the attempts above it in that database, and in each that has the
/// key of `END_ID`.
const END_PREFIX: &str = "end:";
/// Of the file that a finished import moves the lines to. Release 0.3.0 would resume them if they stayed.
const ARCHIVE_EXTENSION: &str = "archive";

/// The attempts at one import, each on a line of `ID:TABLE_POSITION:DATABASE_ID`. It is only appended to, and is locked
/// while this exists.
pub struct StateFile {
    path: PathBuf,
    file: File,
    /// Those of the archive, then those of `file`.
    lines: Vec<String>,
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
            sync_parent_directory(&path).map(|()| file)
        };
        let mut file =
            open_file().with_context(|| format!("cannot create {}; pass --state-directory", path.display()))?;
        file.try_lock()
            .map_err(|error| anyhow!("cannot lock {}: {error}; is the same import running?", path.display()))?;
        ensure!(file.metadata()?.nlink() > 0, "another run of the same import has just finished");
        let archive_path = path.with_extension(ARCHIVE_EXTENSION);
        let mut text = match std::fs::read_to_string(&archive_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            result => result.with_context(|| format!("cannot read {}", archive_path.display()))?,
        };
        file.read_to_string(&mut text).with_context(|| format!("cannot read {}", path.display()))?;
        // A crash in `finish_import` can leave a line in both files.
        let mut seen_lines = HashSet::new();
        let lines = text.split_whitespace().filter(|line| seen_lines.insert(*line)).map(str::to_owned).collect();
        Ok(Self { path, file, lines, database_id })
    }

    /// Later runs in this database, and in its later copies, ignore every attempt so far.
    pub async fn end_attempts(&mut self, database: &Database) -> anyhow::Result<()> {
        if self.lines.is_empty() {
            return Ok(());
        }
        let line = self.commit_end_key(database).await?;
        self.append_line(line)
    }

    /// Returns the line for the key. Until that is stored the key has no effect, so a run that fails here can be resumed.
    async fn commit_end_key(&self, database: &Database) -> anyhow::Result<String> {
        let end_id = generate_id();
        let key = create_end_key(&end_id);
        let verdict = commit_with_retries(|| database.transaction().idempotency_key(&key).commit()).await?;
        ensure!(verdict.is_committed(), "idempotency key {key:?} was aborted");
        Ok(format!("{END_PREFIX}{}:{end_id}", self.database_id))
    }

    /// The attempts that have not ended in this database, oldest first.
    async fn list_open_attempts(&self, database: &Database) -> anyhow::Result<Vec<Attempt<'_>>> {
        let (mut attempts, mut ended_database_ids) = (Vec::new(), Vec::new());
        for line in self.lines.iter().rev() {
            if let Some(fields) = line.strip_prefix(END_PREFIX) {
                match split_fields(fields) {
                    [database_id, _] if database_id == self.database_id => break,
                    // Earlier builds ended a database's own attempts without a key.
                    [database_id, ""] => ended_database_ids.push(database_id),
                    [_, end_id] if database.lookup_key(&create_end_key(end_id)).await?.is_some() => break,
                    _ => {}
                }
                continue;
            }
            // An attempt whose line is incomplete sent nothing.
            let [id, position_text, database_id] = split_fields(line);
            // Those builds ended each attempt of another database with a key for its id.
            let has_ended = ended_database_ids.contains(&database_id)
                || !ended_database_ids.is_empty() && database.lookup_key(&create_end_key(id)).await?.is_some();
            if !has_ended {
                let table_position = Position(position_text.parse().unwrap_or(0));
                attempts.push(Attempt { id: AttemptId(id.to_owned()), table_position, database_id });
            }
        }
        attempts.reverse();
        Ok(attempts)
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
        for attempt in self.list_open_attempts(database).await? {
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
        let id = generate_id();
        self.append_line(format!("{id}:{table_position}:{}", self.database_id))?;
        Ok(AttemptId(id))
    }

    /// Moves the lines to the archive. `is_resumed` says whether an earlier attempt had committed rows of this import.
    pub async fn finish_import(mut self, database: &Database, is_resumed: bool) -> anyhow::Result<()> {
        let attempts = self.list_open_attempts(database).await?;
        if is_resumed || attempts.iter().filter(|attempt| attempt.database_id == self.database_id).count() > 1 {
            let line = self.commit_end_key(database).await?;
            self.lines.push(line);
        } else {
            // This run was the whole import, so nothing is left to resume or to end.
            self.lines.pop();
        }
        if !self.lines.is_empty() {
            let path = self.path.with_extension(ARCHIVE_EXTENSION);
            replace_file(&path, &self.lines.join("\n")).with_context(|| format!("cannot write {}", path.display()))?;
        }
        let result = std::fs::remove_file(&self.path).and_then(|()| sync_parent_directory(&self.path));
        result.with_context(|| format!("cannot remove {}", self.path.display()))
    }

    fn append_line(&mut self, line: String) -> anyhow::Result<()> {
        // The leading line break ends a line that a crash left incomplete.
        let result = self.file.write_all(format!("\n{line}").as_bytes()).and_then(|()| self.file.sync_all());
        self.lines.push(line);
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }
}

fn generate_id() -> String {
    format!("{:032x}", rand::random::<u128>())
}

fn create_end_key(end_id: &str) -> String {
    format!("import:{end_id}:end")
}

/// A field that `line` lacks is empty.
fn split_fields<const COUNT: usize>(line: &str) -> [&str; COUNT] {
    let mut fields = line.split(':');
    std::array::from_fn(|_| fields.next().unwrap_or_default())
}

/// Atomic and durable.
fn replace_file(path: &Path, text: &str) -> std::io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    std::fs::rename(temporary_path, path)?;
    sync_parent_directory(path)
}

fn sync_parent_directory(path: &Path) -> std::io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}
