//! Runs the programs in `workers/`, which call a language binding, and adds their calls to the history.
//!
//! A worker gets the node addresses as its last argument. It writes one [`WorkerCall`] on each line of its
//! standard output, and finishes its calls and exits when its standard input closes.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::Context;
use serde::Deserialize;
use slotdb::model::{MutationKind, Operation, Transaction, Verdict};
use slotdb::{Consistency, Key, KeyPart, KeyRange, Outcome, Position, Row};
use tokio::process::{Child, Command};

use super::HEALTHY_TIMEOUT;
use super::client::Recorder;
use super::workload::{create_mutation, create_order, create_tag_update};
use crate::history::{Call, Filter, Read, Selection, Write, WriteResult};
use crate::schema::COUNTERS;

pub struct Worker {
    command: String,
    child: Child,
    output_path: PathBuf,
}

/// Times are on `CLOCK_MONOTONIC`.
#[derive(Deserialize)]
struct WorkerCall {
    client_index: usize,
    start_us: u64,
    end_us: u64,
    #[serde(flatten)]
    request: WorkerRequest,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum WorkerRequest {
    /// Adds 1 to a counter without bounds.
    Increment {
        counter: i64,
        tag: i64,
        result: WorkerResult,
    },
    /// An order with the key `(period, tag)`.
    Insert {
        period: i64,
        tag: i64,
        result: WorkerResult,
    },
    Scan {
        table: String,
        prefix: Vec<i64>,
        is_local: bool,
        position: u64,
        rows: Vec<WorkerRow>,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum WorkerResult {
    Committed(u64),
    Stored,
    Refused(String),
    /// With the intent id.
    Unknown(String),
}

/// The key, value and version.
type WorkerRow = (Vec<i64>, serde_json::Value, u64);

pub fn start_workers(commands: &[String], addresses: &[String], directory: &Path) -> anyhow::Result<Vec<Worker>> {
    let start_worker = |(index, command): (usize, &String)| {
        let output_path = directory.join(format!("worker-{index}.jsonl"));
        let output = File::options().create(true).append(true).open(&output_path)?;
        let mut words = command.split_whitespace();
        let mut process = Command::new(words.next().context("--worker-command is empty")?);
        process.args(words).arg(addresses.join(",")).stdin(Stdio::piped()).stdout(output).kill_on_drop(true);
        let child = process.spawn().with_context(|| format!("cannot run {command:?}"))?;
        Ok(Worker { command: command.clone(), child, output_path })
    };
    commands.iter().enumerate().map(start_worker).collect()
}

pub async fn collect_workers(workers: Vec<Worker>, recorder: &Recorder) -> anyhow::Result<()> {
    for Worker { command, mut child, output_path } in workers {
        // `wait` closes the standard input.
        let exit_status = tokio::time::timeout(HEALTHY_TIMEOUT, child.wait()).await;
        let output = std::fs::read_to_string(&output_path)?;
        if !matches!(exit_status, Ok(Ok(status)) if status.success()) || output.is_empty() {
            recorder.add_failure(format!("{command:?} ended with {exit_status:?} after {} bytes", output.len()));
        }
        println!("  {command}: {} calls", output.lines().count());
        for line in output.lines() {
            let call = serde_json::from_str(line).with_context(|| format!("{command:?} wrote {line:?}"))?;
            add_call(call, recorder)?;
        }
    }
    Ok(())
}

fn add_call(worker_call: WorkerCall, recorder: &Recorder) -> anyhow::Result<()> {
    let [start_us, end_us] = [worker_call.start_us, worker_call.end_us].map(|us| recorder.convert_time_us(us));
    let call = Call { client_index: worker_call.client_index, start_us, end_us };
    let (operation, result) = match worker_call.request {
        WorkerRequest::Increment { counter, tag, result } => {
            let increment = MutationKind::Increment { path: "count".to_owned(), delta: 1, floor: None, ceiling: None };
            let mutations = [increment, create_tag_update(tag)].map(|kind| create_mutation(COUNTERS, counter, kind));
            (Operation::Transaction(Transaction { mutations: mutations.into(), ..Transaction::default() }), result)
        }
        WorkerRequest::Insert { period, tag, result } => (create_order((period, tag), period, tag), result),
        WorkerRequest::Scan { table, prefix, is_local, position, rows } => {
            let create_row = |(key, value, version): WorkerRow| Row {
                key: create_key(key),
                value: value.into(),
                version: Position(version),
                expires_at: None,
            };
            let filter = Filter::Range(KeyRange::prefix(create_key(prefix)));
            let selection = Selection { table: table.into(), filter, rows: rows.into_iter().map(create_row).collect() };
            let consistency = if is_local { Consistency::Local } else { Consistency::Strong };
            let position = Position(position);
            recorder.add_read(Read { call, consistency, is_final: false, position, time: None, selection });
            return Ok(());
        }
    };
    let (intent_id, result) = match result {
        WorkerResult::Committed(position) => {
            (None, WriteResult::Decided(Verdict::new(Position(position), Outcome::Committed)))
        }
        WorkerResult::Stored => (None, WriteResult::Stored),
        WorkerResult::Refused(message) => (None, WriteResult::NotApplied(message)),
        WorkerResult::Unknown(intent_id) => {
            (Some(intent_id.parse::<slotdb::WriteId>()?.intent_id), WriteResult::Unknown)
        }
    };
    recorder.add_write(Write { call, operation, intent_id, read_set: Vec::new(), result });
    Ok(())
}

fn create_key(parts: Vec<i64>) -> Key {
    Key::from_parts(parts.into_iter().map(KeyPart::from))
}
