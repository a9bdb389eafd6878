//! The commands that act as a client of running nodes.

mod activity;
mod control;
mod history;
mod index_comparison;
mod indexes;
pub mod output;
mod pinned_table;
pub mod read;
mod retries;
mod schema;
mod status;
mod subscriptions;
mod transfer;
mod watch_start;
mod write;
mod zonal_status;

use std::process::ExitCode;
use std::time::Duration;

pub use output::report_error;

use output::Printer;
use slotdb_flags::ConnectArgs;

/// Between the checks of work that a command waits for.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum DataCommand {
    /// List tables and their indexes.
    Tables(Invocation<NoArgs>),
    /// Create a table.
    CreateTable(Invocation<schema::CreateTableArgs>),
    /// Create an index on JSON fields and wait until it is built.
    CreateIndex(Invocation<schema::CreateIndexArgs>),
    /// Declare the fields that a table's rows must or may have, and wait until the existing rows are checked.
    SetSchema(Invocation<schema::SetSchemaArgs>),
    /// List the named subscriptions with their lag.
    Subscriptions(Invocation<NoArgs>),
    /// Print the position after which a subscription continues, and create it if it does not exist.
    OpenSubscription(Invocation<subscriptions::OpenArgs>),
    /// Record that a subscription's changes up to a position are processed.
    AcknowledgeSubscription(Invocation<subscriptions::AcknowledgeArgs>),
    /// Delete a subscription.
    DropSubscription(Invocation<subscriptions::DropArgs>),
    /// Delete a table with its rows and indexes.
    DropTable(Invocation<schema::DropTableArgs>),
    /// Delete an index.
    DropIndex(Invocation<schema::DropIndexArgs>),
    /// Set how long history and idempotency keys are kept.
    SetRetention(Invocation<schema::RetentionArgs>),
    /// List the rows that keep an index from being built, such as the duplicates under a unique one, and compare
    /// a ready index with its table.
    IndexViolations(Invocation<indexes::ViolationArgs>),
    /// Delete the deduplication records of earlier days' clients, and refuse their writer ids.
    RetireWriters(Invocation<history::RetireWritersArgs>),
    /// Show the retention settings, the oldest readable time and the size of the history.
    Retention(Invocation<NoArgs>),
    /// Copy a table as of a past position or time, even a dropped one, into a new table. Run it again to continue.
    RestoreTable(Invocation<transfer::RestoreTableArgs>),
    /// Give up the history, and wait until every deleted or overwritten value is erased.
    Purge(Invocation<history::PurgeArgs>),
    /// Read one row.
    Get(Invocation<read::GetArgs>),
    /// Read a range of rows from one snapshot.
    Scan(Invocation<read::ScanArgs>),
    /// Count the rows of a range in one snapshot.
    Count(Invocation<read::CountArgs>),
    /// Print the keys that divide a range into parts of about equal size, for parallel scans.
    SplitRanges(Invocation<read::SplitArgs>),
    /// Print committed changes as they happen.
    Watch(Invocation<read::WatchArgs>),
    /// List direct inserts that lost to a different row.
    Conflicts(Invocation<read::ConflictsArgs>),
    /// Write one row.
    Put(Invocation<write::PutArgs>),
    /// Delete one row.
    Delete(Invocation<write::DeleteArgs>),
    /// Delete the rows of a key range, in one transaction or in batches.
    DeleteRange(Invocation<write::DeleteRangeArgs>),
    /// Commit checks and mutations, given as JSON, atomically.
    Transaction(Invocation<write::TransactionArgs>),
    /// Get the final verdict of a write whose outcome is unknown.
    Resolve(Invocation<write::ResolveArgs>),
    /// Get the verdict of an idempotency key, leaving an unused key unused.
    LookupKey(Invocation<write::LookupKeyArgs>),
    /// Load a JSON Lines or CSV file. Run it again to continue after an interruption.
    Import(Invocation<transfer::ImportArgs>),
    /// Write one snapshot of a table as JSON Lines or CSV.
    Export(Invocation<transfer::ExportArgs>),
    /// Show each node's role and lag, where time goes, the bill, and the cause of slow requests.
    Status(Invocation<status::StatusArgs>),
    /// Move the leadership, checkpoint duty and the clients off a node, which keeps running.
    Drain(control::DrainArgs),
    /// Make a node the leader.
    TransferLeader(control::NodeArgs),
}

#[derive(clap::Args)]
pub struct NoArgs {}

/// A command's own arguments with those that all data commands share.
#[derive(clap::Args)]
pub struct Invocation<T: clap::Args> {
    #[command(flatten)]
    args: T,
    /// Print JSON, one object on each line.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectArgs,
}

impl<T: clap::Args> Invocation<T> {
    pub async fn run(
        self,
        command: impl AsyncFnOnce(T, &slotdb::Database, &mut Printer) -> anyhow::Result<ExitCode>,
    ) -> anyhow::Result<ExitCode> {
        let printer = Printer::new(self.json);
        self.run_with_printer(printer, command).await
    }

    pub async fn run_write(
        self,
        command: impl AsyncFnOnce(T, &slotdb::Database, &mut Printer) -> anyhow::Result<ExitCode>,
    ) -> anyhow::Result<ExitCode> {
        let printer = Printer::for_write(self.json);
        self.run_with_printer(printer, command).await
    }

    async fn run_with_printer(
        self,
        mut printer: Printer,
        command: impl AsyncFnOnce(T, &slotdb::Database, &mut Printer) -> anyhow::Result<ExitCode>,
    ) -> anyhow::Result<ExitCode> {
        let exit_code = command(self.args, &self.connection.connect().await?, &mut printer).await?;
        printer.flush()?;
        Ok(exit_code)
    }
}

impl DataCommand {
    /// Lists every command that reads an input, for [`ConnectArgs::check_input_pipe`].
    fn check_input_pipe(&self) -> anyhow::Result<()> {
        let (connection, input_path) = match self {
            Self::Put(Invocation { args, connection, .. }) if args.value == "-" => (connection, args.value.as_ref()),
            Self::Transaction(Invocation { args, connection, .. }) => (connection, args.file.as_path()),
            Self::Import(Invocation { args, connection, .. }) => (connection, args.source.get_path()),
            _ => return Ok(()),
        };
        connection.check_input_pipe(input_path)
    }
}

pub async fn run_data_command(command: DataCommand) -> anyhow::Result<ExitCode> {
    command.check_input_pipe()?;
    match command {
        DataCommand::Tables(invocation) => invocation.run(schema::list_tables).await,
        DataCommand::CreateTable(invocation) => invocation.run_write(schema::create_table).await,
        DataCommand::CreateIndex(invocation) => invocation.run_write(schema::create_index).await,
        DataCommand::SetSchema(invocation) => invocation.run_write(schema::set_schema).await,
        DataCommand::Subscriptions(invocation) => invocation.run(subscriptions::list_subscriptions).await,
        DataCommand::OpenSubscription(invocation) => invocation.run_write(subscriptions::open_subscription).await,
        DataCommand::AcknowledgeSubscription(invocation) => {
            invocation.run_write(subscriptions::acknowledge_subscription).await
        }
        DataCommand::DropSubscription(invocation) => invocation.run_write(subscriptions::drop_subscription).await,
        DataCommand::DropTable(invocation) => invocation.run_write(schema::drop_table).await,
        DataCommand::DropIndex(invocation) => invocation.run_write(schema::drop_index).await,
        DataCommand::SetRetention(invocation) => invocation.run_write(schema::set_retention).await,
        DataCommand::IndexViolations(invocation) => invocation.run(indexes::list_violations).await,
        DataCommand::RetireWriters(invocation) => invocation.run_write(history::retire_writers).await,
        DataCommand::Retention(invocation) => invocation.run(history::show_retention).await,
        DataCommand::Purge(Invocation { args, json, connection }) => {
            history::purge_history(args, &connection, &mut Printer::for_write(json)).await
        }
        DataCommand::RestoreTable(invocation) => invocation.run_write(transfer::restore_table).await,
        DataCommand::Get(invocation) => invocation.run(read::get_row).await,
        DataCommand::Scan(invocation) => invocation.run(read::scan_rows).await,
        DataCommand::Count(invocation) => invocation.run(read::count_rows).await,
        DataCommand::SplitRanges(invocation) => invocation.run(read::split_range).await,
        DataCommand::Watch(invocation) => invocation.run(read::watch_changes).await,
        DataCommand::Conflicts(invocation) => invocation.run(read::list_conflicts).await,
        DataCommand::Put(invocation) => invocation.run_write(write::put_row).await,
        DataCommand::Delete(invocation) => invocation.run_write(write::delete_row).await,
        DataCommand::DeleteRange(invocation) => invocation.run_write(write::delete_range).await,
        DataCommand::Transaction(invocation) => invocation.run_write(write::commit_transaction).await,
        DataCommand::Resolve(invocation) => invocation.run_write(write::resolve_outcome).await,
        DataCommand::LookupKey(invocation) => invocation.run_write(write::lookup_key).await,
        DataCommand::Import(invocation) => invocation.run_write(transfer::import_rows).await,
        DataCommand::Export(invocation) => invocation.run(transfer::export_rows).await,
        DataCommand::Drain(args) => control::drain_node(args).await,
        DataCommand::TransferLeader(args) => control::transfer_leader(args).await,
        DataCommand::Status(Invocation { args, json, connection }) => {
            status::show_status(args, &connection, &mut Printer::new(json)).await
        }
    }
}
