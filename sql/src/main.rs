//! `slotdb-sql`: read-only SQL over a slotdb database.
//!
//! DataFusion plans and runs each statement. [`table`] supplies the rows, [`engine`] decides what may run, and
//! [`query`] and [`server`] deliver the results.

mod engine;
mod error;
mod functions;
mod json;
mod limits;
mod query;
mod server;
mod table;
mod table_format;

use std::io::Write;
use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: limits::CountingAllocator = limits::CountingAllocator;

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
    let runtime = limits::create_runtime_builder().enable_all().build()?;
    let _guard = runtime.enter();
    let task = limits::spawn_thread(async {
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
