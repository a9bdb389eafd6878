//! What a server process sets up around its nodes: runtimes, and the order of a shutdown.

use std::future::Future;
use std::io::Write;
use std::num::NonZeroUsize;

use anyhow::Context;
use futures::future::{join_all, select_all, try_join_all};
use slotdb_http::HttpServer;
use slotdb_node::{NodeHandle, Runtimes};
use tokio::runtime::{Builder, Handle, Runtime};

use super::signals::StopSignals;

/// More threads than these only add wake-ups, because one thread sequences all requests.
const MAX_DEFAULT_CONNECTION_THREADS: usize = 4;
const MAX_DEFAULT_THREADS: usize = 6;
/// The cores for the threads that a write passes after that of its connection.
const WRITE_PATH_CORE_COUNT: usize = 2;
const MAX_COMMIT_THREADS: usize = 3;
const BACKGROUND_THREADS: usize = 2;

/// Runs the nodes that `start_nodes` returns until a signal arrives or one of them fails. Once they have started, it
/// prints `first_line` and their addresses.
///
/// The first SIGINT or SIGTERM hands leadership over. A second one ends the process at once.
pub fn run_nodes<F: Future<Output = anyhow::Result<(Vec<NodeHandle>, Vec<HttpServer>)>>>(
    thread_count: Option<NonZeroUsize>,
    first_line: Option<String>,
    start_nodes: impl FnOnce(Runtimes) -> F,
) -> anyhow::Result<()> {
    let core_count = std::thread::available_parallelism().map_or(2, usize::from);
    let connection_thread_count = thread_count.map_or(core_count.min(MAX_DEFAULT_CONNECTION_THREADS), usize::from);
    let thread_count = thread_count.map_or(core_count.min(MAX_DEFAULT_THREADS), usize::from);
    let client = create_runtime("slotdb-task", thread_count)?;
    let read = create_runtime("slotdb-read", thread_count)?;
    let commit = create_runtime("slotdb-commit", thread_count.min(MAX_COMMIT_THREADS))?;
    let background = create_runtime("slotdb-storage", thread_count.min(BACKGROUND_THREADS))?;
    let connections: Result<_, _> = (0..connection_thread_count).map(|_| start_connection_thread()).collect();
    let runtimes = Runtimes {
        connections: connections.context("cannot start the slotdb-client threads")?,
        client: client.handle().clone(),
        read: read.handle().clone(),
        spare_core_count: core_count.saturating_sub(connection_thread_count + WRITE_PATH_CORE_COUNT),
        commit: commit.handle().clone(),
        background: background.handle().clone(),
    };
    let result = client.block_on(async {
        let mut signals = StopSignals::register().context("cannot register signal handlers")?;
        let (nodes, http_servers) = tokio::select! {
            nodes = start_nodes(runtimes) => nodes?,
            signal = signals.receive() => {
                tracing::warn!(signal, "stopping before the node has started");
                return Ok(());
            }
        };
        print_addresses(first_line, &nodes, &http_servers)?;
        tokio::select! {
            (result, ..) = select_all(nodes.iter().map(|node| Box::pin(node.wait_stopped()))) => return Ok(result?),
            signal = signals.receive() => tracing::warn!(signal, "shutting down"),
        }
        let stop_nodes = async {
            join_all(http_servers.iter().map(HttpServer::shutdown)).await;
            try_join_all(nodes.iter().map(NodeHandle::shutdown)).await
        };
        tokio::select! {
            result = stop_nodes => drop(result?),
            signal = signals.receive() => tracing::warn!(signal, "stopping without a handover"),
        }
        Ok(())
    });
    // They end with the process. A task that polls a timer of a runtime that has shut down would panic.
    std::mem::forget([client, read, commit, background]);
    result
}

/// A separate thread writes the lines, because standard output may be a pipe that is full or has no reader.
fn print_addresses(
    first_line: Option<String>,
    nodes: &[NodeHandle],
    http_servers: &[HttpServer],
) -> anyhow::Result<()> {
    let urls = Vec::from_iter(http_servers.iter().map(HttpServer::get_url));
    let addresses = Vec::from_iter(nodes.iter().map(|node| node.get_address().to_string()));
    let http_line = (!urls.is_empty()).then(|| format!("http on {}", urls.join(",")));
    let lines = [first_line, http_line, Some(format!("listening on {}", addresses.join(",")))];
    let print_lines = move || {
        if let Err(error) = lines.iter().flatten().try_for_each(|line| writeln!(std::io::stdout(), "{line}")) {
            tracing::warn!(%error, "cannot print the addresses to standard output");
        }
    };
    std::thread::Builder::new().spawn(print_lines).map(drop).context("cannot start the thread for standard output")
}

fn create_runtime(name: &str, thread_count: usize) -> anyhow::Result<Runtime> {
    let runtime = Builder::new_multi_thread().worker_threads(thread_count).thread_name(name).enable_all().build();
    runtime.with_context(|| format!("cannot start the {name} threads"))
}

/// The thread ends with the process. See `journal/connection-threads.md`.
fn start_connection_thread() -> std::io::Result<Handle> {
    // Verdicts are wake-ups from another thread. By default a busy thread takes one of those for 30 other tasks.
    let runtime = Builder::new_current_thread().global_queue_interval(2).enable_all().build()?;
    let handle = runtime.handle().clone();
    let run_tasks = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name("slotdb-client".to_owned()).spawn(run_tasks).map(|_| handle)
}
