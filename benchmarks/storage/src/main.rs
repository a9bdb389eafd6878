//! Benchmarks of checkpointed state. See README.md.

mod load;
mod read;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    /// Measure random reads of rows that are ten times the cache.
    Read(read::ReadArgs),
    /// Add indexed orders to a stopped database on the emulator, bypassing the log.
    Load(load::LoadArgs),
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Read(args) => read::measure_reads(args).await,
        Command::Load(args) => load::load_rows(args).await,
    }
}
