//! The commands that work on a bucket directly. They need no running node.

mod copy;
mod log;
mod old_primary;
mod promotion;
mod seal;
mod verify;

use std::process::ExitCode;

use anyhow::{anyhow, bail, ensure};
use slotdb_backup::{DATABASE_PATH, has_log, refuse_lost_id};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::DatabaseId;
use slotdb_format::store::ObjectName;
use slotdb_store::{Bucket, BucketError, ObjectClient, StorageError};

pub use self::copy::create_progress_bar;
use crate::bucket_args::BucketArgs;
use crate::data::output::Printer;
use crate::logging::start_maintenance_logging;

/// For a damaged `database` or `floor`. No node starts without them, so a stopped database needs no seal.
const RESTORE_ADVICE: &str = "stop the nodes, and run `slotdb restore` without --seal-source";

#[derive(clap::Subcommand)]
pub enum MaintenanceCommand {
    /// Check every retained object of a database.
    Verify(Invocation<crate::mirror::WitnessAccessArgs>),
    /// Print retained log entries.
    Log(Invocation<log::LogArgs>),
    /// Copy a database, which may be running, into an empty prefix.
    Backup(Invocation<copy::BackupArgs>),
    /// Create a database from a backup or from another database, optionally at a past position.
    Restore(Invocation<copy::RestoreArgs>),
    /// Retire a database for good: its nodes refuse every read and write. It can still be restored.
    Seal(Invocation<seal::SealArgs>),
    /// Make a mirror the primary. It first makes sure that the old primary acknowledges nothing more.
    Promote(Invocation<promotion::PromoteArgs>),
    /// Seal a primary whose mirror was promoted, and print the writes that the mirror lacks.
    LostWrites(Invocation<promotion::LostWritesArgs>),
}

#[derive(clap::Args)]
pub struct Invocation<T: clap::Args> {
    #[command(flatten)]
    bucket: BucketArgs,
    #[command(flatten)]
    args: T,
    /// Fail unless --bucket holds this database. A backup has an id of its own.
    #[arg(long, env = "SLOTDB_DATABASE_ID", value_name = "ID")]
    database_id: Option<DatabaseId>,
    /// Read no zonal bucket. The result lacks the latest commits, so use it only if two of them are lost.
    #[arg(long)]
    regional_only: bool,
    /// Print JSON, one object on each line.
    #[arg(long)]
    json: bool,
    /// The command uses the source's id only to compare it with `database_id`.
    #[arg(skip)]
    accepts_damaged_id: bool,
}

/// The database that a command reads.
struct Source {
    args: BucketArgs,
    bucket: Bucket,
    /// `None` if the object `database` is damaged or missing.
    database_id: Option<DatabaseId>,
    client: ObjectClient,
    is_regional_only: bool,
}

pub fn run_maintenance_command(command: MaintenanceCommand) -> anyhow::Result<ExitCode> {
    start_maintenance_logging()?;
    // An incremental backup also reads the floor of its destination.
    let is_backup = matches!(command, MaintenanceCommand::Backup(_));
    let result = tokio::runtime::Runtime::new()?.block_on(async {
        match command {
            MaintenanceCommand::Verify(invocation) => invocation.run(verify::run_verify, Printer::new).await,
            MaintenanceCommand::Log(invocation) => invocation.run(log::print_log, Printer::new).await,
            MaintenanceCommand::Backup(invocation) => invocation.run(copy::run_backup, Printer::for_write).await,
            MaintenanceCommand::Restore(mut invocation) => {
                invocation.accepts_damaged_id = !invocation.args.seal_source;
                invocation.run(copy::run_restore, Printer::for_write).await
            }
            MaintenanceCommand::Promote(invocation) => invocation.run(promotion::run_promote, Printer::for_write).await,
            MaintenanceCommand::LostWrites(invocation) => {
                invocation.run(promotion::list_lost_writes, Printer::new).await
            }
            MaintenanceCommand::Seal(invocation) => invocation.run(seal::run_seal, Printer::for_write).await,
        }
    });
    if is_backup { result } else { result.map_err(add_floor_advice) }
}

/// The id of the database in `bucket`, which must be `expected_id` if that is set.
pub async fn require_database(bucket: &Bucket, expected_id: Option<DatabaseId>) -> anyhow::Result<DatabaseId> {
    let url = bucket.get_url();
    let Some(stored_id) = bucket.read_database_id().await? else {
        if let Err(error @ StorageError::Missing { .. }) = refuse_lost_id(&ObjectClient::from_bucket(bucket)).await {
            return Err(error.into());
        }
        bail!("there is no database at {url}");
    };
    let expected_id = expected_id.unwrap_or(stored_id);
    ensure!(stored_id == expected_id, "{url} holds database {stored_id}, not {expected_id}");
    Ok(stored_id)
}

fn add_floor_advice(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(damage @ StorageError::Damaged { path, source })
            if *path == ObjectName::Floor.to_string() && !matches!(source, DecodeError::NewerFormat(_)) =>
        {
            anyhow!("{damage}; {RESTORE_ADVICE}")
        }
        _ => error,
    }
}

fn is_id_damaged(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(BucketError::DatabaseObject(cause)) => !matches!(cause, DecodeError::NewerFormat(_)),
        _ => matches!(error.downcast_ref(), Some(StorageError::Missing { path }) if path == DATABASE_PATH),
    }
}

impl<T: clap::Args> Invocation<T> {
    async fn run(
        self,
        command: impl AsyncFnOnce(T, &Source, &mut Printer) -> anyhow::Result<ExitCode>,
        create_printer: fn(bool) -> Printer,
    ) -> anyhow::Result<ExitCode> {
        let bucket = self.bucket.open_bucket()?;
        let client = ObjectClient::from_bucket(&bucket);
        let database_id = match require_database(&bucket, self.database_id).await {
            Err(error) if is_id_damaged(&error) => {
                ensure!(has_log(&client).await?, "there is no database at {}: {error}", bucket.get_url());
                ensure!(
                    self.accepts_damaged_id && self.database_id.is_none(),
                    "{error}; {RESTORE_ADVICE} or --database-id"
                );
                None
            }
            result => Some(result?),
        };
        let client = if self.regional_only { client.ignore_zonal_buckets() } else { client };
        let source = Source { args: self.bucket, bucket, database_id, client, is_regional_only: self.regional_only };
        let mut printer = create_printer(self.json);
        let result = command(self.args, &source, &mut printer).await;
        printer.flush()?;
        result.map_err(|error| match error.downcast_ref() {
            Some(StorageError::NotRetained { .. }) => {
                error.context("the history retention is too short for this command; raise it with `slotdb set-retention` by more than the command takes")
            }
            _ => error,
        })
    }
}
