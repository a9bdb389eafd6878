//! `slotdb-sql`: read-only SQL over a slotdb database.
//!
//! DataFusion plans and runs each statement. [`table`] supplies the rows, [`engine`] decides what may run, and
//! [`query`] and [`server`] deliver the results.

mod engine;
mod error;
mod functions;
mod json;
mod query;
mod server;
mod table;

use std::io::Write;
use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
/// Address space only. The libraries recurse over a syntax tree, whose depth only the statement's length bounds.
const THREAD_STACK_BYTES: usize = 256 << 20;

/// Read-only SQL over a slotdb database.
#[derive(Parser)]
#[command(name = "slotdb-sql", version)]
enum Command {
    /// Run one statement, and print its result or write it to a file.
    Query(query::QueryArgs),
    /// Serve the PostgreSQL protocol.
    Serve(server::ServeArgs),
    /// List the supported functions, operators and casts.
    Functions,
}

fn main() -> ExitCode {
    match run_command(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(command: Command) -> anyhow::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().thread_stack_size(THREAD_STACK_BYTES).enable_all().build()?;
    let task = runtime.spawn(async {
        match command {
            Command::Query(args) => query::run_query(args).await,
            Command::Serve(args) => server::run_server(args).await,
            Command::Functions => {
                functions::list_signatures().try_for_each(|line| Ok(writeln!(std::io::stdout(), "{line}")?))
            }
        }
    });
    runtime.block_on(task)?
}
