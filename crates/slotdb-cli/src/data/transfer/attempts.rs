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
//! Databases share the file, because a copy has another id but keeps the idempotency keys. An import starts with a key,
//! and one that finishes or restarts ends the attempts so far with another. An attempt is open in every database that
//! has its start key and no later end key. A copy can be taken at any position, so only the line of an attempt that
//! can commit no batch is deleted.
//!
//! The start key is older than the key of every batch, so no batch's key has expired while it is retained. Without
//! it, a missing key shows that a batch was not sent only if the key cannot have expired in this database.
//!
//! Invariant: an attempt sends its batches in order, and only the first [`WINDOW_BATCHES`] of those
//! that it has not seen commit.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use futures::future::try_join_all;
use slotdb::model::Query;
use slotdb::{Database, Position, Timestamp};

use crate::data::pinned_table::PinnedTable;
use crate::data::retries::commit_with_retries;

pub const WINDOW_BATCHES: usize = 128;

/// Starts the line `end:DATABASE_ID:END_ID`. It ends the attempts above it in that database, and in each that has the
/// key of `END_ID`.
const END_PREFIX: &str = "end:";
/// Of the file that has every line up to the last finished import.
const ARCHIVE_EXTENSION: &str = "archive";
const EXPIRED_KEYS_MESSAGE: &str = "the progress of an earlier import of these rows is unknown, because its idempotency \
                                    keys may have expired; pass --restart to send all rows";
const OLD_ATTEMPT_MESSAGE: &str = "release 0.3.0 has begun an import of these rows; finish it with release 0.4.0, or \
                                   pass --restart to send all rows";

/// The attempts at one import, each on a line of `ID:TABLE_POSITION:DATABASE_ID:START_ID:START_TIME_MS`.
/// It is locked while this exists.
pub struct StateFile {
    path: PathBuf,
    file: File,
    /// Those of the archive, then those of `file`.
    lines: Vec<String>,
    /// Those of `file`.
    file_lines: Vec<String>,
    database_id: String,
    /// Of the import that this run resumes.
    start_id: Option<String>,
}

struct Attempt {
    id: AttemptId,
    table_position: Position,
    start_id: String,
    /// A log time of its database, at or before that of its first batch.
    start_time: Timestamp,
    /// Whether it is known to have started here. Only then can a batch be in transit to this database.
    is_local: bool,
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
        let file = open_file().with_context(|| format!("cannot create {}; pass --state-directory", path.display()))?;
        file.try_lock()
            .map_err(|error| anyhow!("cannot lock {}: {error}; is the same import running?", path.display()))?;
        ensure!(file.metadata()?.nlink() > 0, "another run of the same import has just finished");
        let archive_path = path.with_extension(ARCHIVE_EXTENSION);
        let mut text = match std::fs::read_to_string(&archive_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            result => result.with_context(|| format!("cannot read {}", archive_path.display()))?,
        };
        let file_text = std::io::read_to_string(&file).with_context(|| format!("cannot read {}", path.display()))?;
        let file_lines = file_text.split_whitespace().map(str::to_owned).collect();
        text = format!("{text}\n{file_text}");
        let mut seen_lines = HashSet::new();
        let lines = text.split_whitespace().filter(|line| seen_lines.insert(*line)).map(str::to_owned).collect();
        Ok(Self { path, file, lines, file_lines, database_id, start_id: None })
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
        Ok(format!("{END_PREFIX}{}:{}", self.database_id, commit_key(database, create_end_key).await?))
    }

    /// The attempts that may have started and have not ended in this database, oldest first.
    async fn list_open_attempts(&self, table: &PinnedTable<'_>) -> anyhow::Result<Vec<Attempt>> {
        let (mut attempts, mut has_end) = (Vec::new(), false);
        for line in self.lines.iter().rev() {
            if let Some(fields) = line.strip_prefix(END_PREFIX) {
                let [database_id, end_id] = split_fields(fields);
                has_end = database_id == self.database_id || table.is_key_used(create_end_key(end_id)).await?;
                if has_end {
                    break;
                }
                continue;
            }
            let [id, position_text, database_id, start_id, time_text] = split_fields(line);
            ensure!(line.split(':').count() != 2 || !self.file_lines.contains(line), OLD_ATTEMPT_MESSAGE);
            // An attempt whose line is incomplete sent nothing.
            let (Ok(table_position), Ok(start_time)) = (position_text.parse(), time_text.parse()) else { continue };
            attempts.push(Attempt {
                id: AttemptId(id.to_owned()),
                table_position: Position(table_position),
                start_id: start_id.to_owned(),
                start_time: Timestamp(start_time),
                is_local: database_id == self.database_id || table.is_key_used(create_start_key(start_id)).await?,
            });
        }
        // A later start key cannot have expired before that end key, or have been copied into a database that existed.
        attempts.retain(|attempt| !has_end || attempt.is_local);
        attempts.reverse();
        Ok(attempts)
    }

    /// The indexes of the batches that no recorded attempt has committed, or can still commit, into `table`. Each has
    /// the number of its parts that have committed.
    pub async fn find_remaining_batches(
        &mut self,
        table: &PinnedTable<'_>,
        batch_count: usize,
    ) -> anyhow::Result<BTreeMap<usize, usize>> {
        let (database, table_position) = (table.database, table.creation_position);
        let mut batches = vec![BatchProgress::default(); batch_count];
        let list_remaining = |batches: &[BatchProgress], table_position: Position| -> Vec<(usize, usize)> {
            (0..batch_count).filter_map(|index| Some((index, batches[index].count_parts(table_position)?))).collect()
        };
        let mut attempts = self.list_open_attempts(table).await?;
        for attempt in attempts.iter().filter(|attempt| attempt.is_local) {
            if attempt.table_position == table_position {
                self.start_id.get_or_insert(attempt.start_id.clone());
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
        if let Some(start_id) = &self.start_id {
            ensure!(table.is_key_used(create_start_key(start_id)).await?, EXPIRED_KEYS_MESSAGE);
            attempts.clear();
        }
        // Of the attempts without a start key here, the oldest key is that of the first batch.
        if batches.first().is_some_and(|batch| batch.count_parts(table_position) == Some(0)) {
            attempts.retain(|attempt| attempt.table_position == table_position);
            ensure!(!may_have_expired_keys(database, &attempts).await?, EXPIRED_KEYS_MESSAGE);
        }
        Ok(BTreeMap::from_iter(list_remaining(&batches, table_position)))
    }

    pub async fn begin_attempt(&mut self, table: &PinnedTable<'_>) -> anyhow::Result<AttemptId> {
        let start_id = match self.start_id.take() {
            Some(start_id) => start_id,
            None => commit_key(table.database, create_start_key).await?,
        };
        let (id, Timestamp(time_ms)) = (generate_id(), table.database.query(Query::Tables).await?.time);
        self.append_line(format!("{id}:{}:{}:{start_id}:{time_ms}", table.creation_position, self.database_id))?;
        Ok(AttemptId(id))
    }

    /// Undoes [`Self::begin_attempt`]. Every batch that the attempt has sent must be known not to be applied.
    pub fn remove_attempt(self) -> anyhow::Result<()> {
        let line_bytes = self.file_lines.last().map_or(0, |line| "\n".len() + line.len()) as u64;
        let result = self.file.set_len(self.file.metadata()?.len() - line_bytes).and_then(|()| self.file.sync_all());
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Ends the attempts, and leaves those of this database in the archive only.
    pub async fn finish_import(mut self, database: &Database) -> anyhow::Result<()> {
        let end_line = self.commit_end_key(database).await?;
        self.record_line(end_line);
        replace_file(&self.path.with_extension(ARCHIVE_EXTENSION), &self.lines)?;
        let is_end = |line: &String| line.starts_with(END_PREFIX);
        self.file_lines.retain(|line| {
            let [_, _, database_id] = split_fields(line);
            is_end(line) || database_id != self.database_id && !database_id.is_empty()
        });
        if !self.file_lines.iter().all(is_end) {
            return replace_file(&self.path, &self.file_lines);
        }
        let result = std::fs::remove_file(&self.path).and_then(|()| sync_parent_directory(&self.path));
        result.with_context(|| format!("cannot remove {}", self.path.display()))
    }

    fn record_line(&mut self, line: String) {
        self.file_lines.push(line.clone());
        self.lines.push(line);
    }

    fn append_line(&mut self, line: String) -> anyhow::Result<()> {
        // The leading line break ends a line that a crash left incomplete.
        let result = self.file.write_all(format!("\n{line}").as_bytes()).and_then(|()| self.file.sync_all());
        self.record_line(line);
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// Whether `database` can have had keys of one of `attempts`, and expired them.
async fn may_have_expired_keys(database: &Database, attempts: &[Attempt]) -> anyhow::Result<bool> {
    if attempts.is_empty() {
        return Ok(false);
    }
    let retention = database.get_retention().await?;
    // A copy has no history from before the point that it was restored to.
    let may_be_copy = |attempt: &Attempt| {
        retention.oldest_position > attempt.table_position && retention.oldest_time_ms >= Some(attempt.start_time)
    };
    // A retention can be raised but not removed, so its length says nothing about earlier expiries.
    Ok(retention.idempotency_key_ms.is_some() && attempts.iter().any(may_be_copy))
}

fn generate_id() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// Commits the key of a new id, and returns the id.
async fn commit_key(database: &Database, create_key: fn(&str) -> String) -> anyhow::Result<String> {
    let id = generate_id();
    let key = create_key(&id);
    let verdict = commit_with_retries(|| database.transaction().idempotency_key(&key).commit()).await?;
    ensure!(verdict.is_committed(), "idempotency key {key:?} was aborted");
    Ok(id)
}

fn create_start_key(start_id: &str) -> String {
    format!("import:{start_id}:start")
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
fn replace_file(path: &Path, lines: &[String]) -> anyhow::Result<()> {
    let write_file = || {
        let temporary_path = path.with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(lines.join("\n").as_bytes())?;
        file.sync_all()?;
        std::fs::rename(temporary_path, path)?;
        sync_parent_directory(path)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

fn sync_parent_directory(path: &Path) -> std::io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}
