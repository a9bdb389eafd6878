//! `slotdb seal`.

use std::process::ExitCode;

use anyhow::{Context, ensure};
use serde::Serialize;
use slotdb::Position;
use slotdb_backup::{PrefixKind, classify_prefix};
use slotdb_backup::{check_sealable, seal_database, validate_seal};
use slotdb_format::log::DatabaseSeal;
use slotdb_store::StorageError;

use super::{Source, require_database};
use crate::confirmation::ConfirmationArgs;
use crate::data::output::{Incomplete, Printer};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("succession").required(true).args(["successor", "no_successor"]))]
pub struct SealArgs {
    /// The database that replaces this one. Every refused request names it.
    #[arg(long, value_name = "URL")]
    successor: Option<String>,
    /// No database replaces this one.
    #[arg(long)]
    no_successor: bool,
    #[command(flatten)]
    confirmation: ConfirmationArgs,
}

#[derive(Serialize)]
struct JsonSummary {
    last_position: Position,
    successor: Option<String>,
}

pub async fn run_seal(args: SealArgs, source: &Source, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    confirm_seal(&args.confirmation, source).await?;
    validate_seal(&DatabaseSeal { successor: args.successor.clone() })?;
    check_sealable(&source.client).await?;
    // Any later storage error can follow a write that has landed.
    let last_position =
        seal_source(source, args.successor.clone()).await.map_err(|error| match error.is::<StorageError>() {
            true => Incomplete::new(&error, "the database may be sealed; run the command again").into(),
            false => error,
        })?;
    printer.print_item(&JsonSummary { last_position, successor: args.successor }, |summary| {
        format!("{} is sealed after position {}", source.args.bucket, summary.last_position)
    })?;
    Ok(ExitCode::SUCCESS)
}

pub(super) async fn confirm_seal(confirmation: &ConfirmationArgs, source: &Source) -> anyhow::Result<()> {
    ensure!(!source.is_regional_only, "a seal must keep every acknowledged write, so it cannot use --regional-only");
    let url = &source.args.bucket;
    ensure!(
        classify_prefix(&source.client).await? == PrefixKind::Database,
        "{url} holds a backup, which accepts no writes; to retire the database that it was taken from, run \
         `slotdb seal --bucket LIVE_URL --successor NEW_URL`"
    );
    source.bucket.select_checksum().await.with_context(|| format!("cannot write to {url}"))?;
    let prompt = format!("Seal {url}? It will refuse every read and write, and this cannot be undone.");
    confirmation.require_confirmation(&prompt).await
}

/// Returns the last position of the log. Succeeds again for the same `successor`.
pub(super) async fn seal_source(source: &Source, successor: Option<String>) -> anyhow::Result<Position> {
    // The confirmation or a copy may have taken any time.
    require_database(&source.bucket, source.database_id).await?;
    let requested_seal = DatabaseSeal { successor };
    let (seal, last_position) = seal_database(&source.client, &requested_seal).await?;
    ensure!(seal == requested_seal, "the earlier seal of {} cannot be changed: {seal}", source.args.bucket);
    Ok(last_position)
}
