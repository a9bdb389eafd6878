//! `slotdb retention`, `slotdb purge` and `slotdb retire-writers`.

use std::collections::BTreeSet;
use std::pin::pin;
use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use chrono::{DateTime, SecondsFormat};
use futures::StreamExt;
use futures::future::{join_all, select};
use futures::stream::FuturesUnordered;
use indicatif::HumanBytes;
use serde_json::json;
use slotdb::model::Query;
use slotdb::{ConnectOptions, Consistency, Database, Error, Position, RefusalReason, RetentionStatus};
use slotdb_flags::ConnectArgs;

use super::NoArgs;
use super::POLL_INTERVAL;
use super::output::{Incomplete, Printer};
use crate::confirmation::ConfirmationArgs;

#[derive(clap::Args)]
pub struct PurgeArgs {
    /// Keep the history from this position on [default: keep none].
    #[arg(long, value_name = "POSITION")]
    before_position: Option<u64>,
    /// Also erase changes that a subscription has not acknowledged.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    confirmation: ConfirmationArgs,
}

#[derive(clap::Args)]
pub struct RetireWritersArgs {
    /// Retire the writer ids of the UTC day this many days ago, and of all before it. 0 includes today's.
    #[arg(long, value_name = "DAYS", default_value_t = 7)]
    age_days: u16,
}

pub async fn retire_writers(
    args: RetireWritersArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let time = database.retire_writers(args.age_days).await?;
    let date = DateTime::from_timestamp_millis(time.0.try_into()?).context("the date is out of range")?.date_naive();
    printer.print_item(&json!({ "retired_before_ms": time }), |_| {
        format!("the writer ids dated before {date} are retired")
    })?;
    Ok(ExitCode::SUCCESS)
}

pub async fn show_retention(_: NoArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    printer.print_item(&database.get_retention().await?, |status| {
        let keys = status.idempotency_key_ms.map_or("for ever".to_owned(), |ms| format!("for {}", format_seconds(ms)));
        format!("{}\nidempotency keys: kept {keys}", format_history(status))
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Returns once the buckets, the listed nodes and their leader have erased the purged values.
pub async fn purge_history(
    args: PurgeArgs,
    connection: &ConnectArgs,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let database = connection.connect().await?;
    let end = args.before_position.map_or("now".to_owned(), |position| format!("position {position}"));
    let prompt = format!("Erase all history and all conflicts before {end}? Nothing can then restore them.");
    args.confirmation.require_confirmation(&prompt).await?;
    let (before_position, options) = (args.before_position.map(Position), connection.load_options()?);
    let position = if args.force {
        database.force_purge(before_position).await?
    } else {
        database.start_purge(before_position).await?
    };
    eprintln!("erasing the history before position {position}; this continues if the command is interrupted");

    let unfinished = || {
        format!(
            "the purge continues; `slotdb purge --before-position {position}` waits for it again. \
             A sealed database keeps the values, so then purge its successor and delete its prefix"
        )
    };
    let to_incomplete = |error: anyhow::Error| Incomplete::new(&error, &unfinished());
    crate::mirror::wait_for_mirror_erasure(&database, position).await.map_err(to_incomplete)?;
    // After an error, the wait for each node shows which of them has failed.
    let wait_for_current_node = async {
        while database.get_retention().await.is_ok_and(|status| status.erased_position < position) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    // The node of `database` may be one that never confirms.
    let wait_for_any_given_node = async {
        let waits = connection.nodes.iter().map(|address| wait_for_node(address, options.clone(), position));
        let mut waits = FuturesUnordered::from_iter(waits);
        while let Some(Ok(Erasure::NodeAbsent(_))) = waits.next().await {}
    };
    select(pin!(wait_for_current_node), pin!(wait_for_any_given_node)).await;
    let addresses = list_nodes(&database, connection).await.map_err(|error| to_incomplete(error.into()))?;
    let results = join_all(addresses.iter().map(|address| wait_for_node(address, options.clone(), position))).await;
    let mut absent_nodes = Vec::new();
    for (address, result) in addresses.iter().zip(results) {
        let result = result.with_context(|| format!("{address} has not confirmed the erasure"));
        if let Erasure::NodeAbsent(error) = result.map_err(to_incomplete)? {
            eprintln!("{address} has not answered, and serves no purged value when it returns: {error}");
            absent_nodes.push(address);
        }
    }
    ensure!(absent_nodes.len() < addresses.len(), to_incomplete(anyhow!("no node has answered")));
    database.with_consistency(Consistency::Local).query(Query::KeyErasure { position }).await.map_err(|error| {
        match error {
            Error::InvalidInput(cause) => Incomplete::new(
                &anyhow!(cause.0),
                &format!("the values and conflicts before position {position} are erased"),
            ),
            error => to_incomplete(error.into()),
        }
    })?;
    let result = json!({ "position": position, "absent_nodes": absent_nodes });
    printer.print_item(&result, |_| format!("the history before position {position} is erased"))?;
    printer.flush()?;
    Ok(ExitCode::SUCCESS)
}

/// Whether the node of `database` confirms the purge at `position`. Fails if it cannot clear its disk cache.
async fn is_erased(database: &Database, position: Position) -> slotdb::Result<bool> {
    if database.get_retention().await?.erased_position >= position {
        return Ok(true);
    }
    match database.with_consistency(Consistency::Local).query(Query::KeyErasure { position }).await {
        // The keys of an unfinished purge need not be hashed yet.
        Ok(_) | Err(Error::InvalidInput(_)) => Ok(false),
        Err(error) => Err(error),
    }
}

/// The nodes of `connection`, and their leader.
async fn list_nodes(database: &Database, connection: &ConnectArgs) -> slotdb::Result<BTreeSet<String>> {
    Ok(connection.nodes.iter().cloned().chain(database.get_status().await?.leader_address).collect())
}

enum Erasure {
    Confirmed,
    NodeAbsent(String),
}

/// A node is absent only if it answers no request. One that lacks the store still reports its status.
async fn wait_for_node(address: &str, options: ConnectOptions, position: Position) -> slotdb::Result<Erasure> {
    let database = Database::connect_lazily([address], ConnectOptions { discover_nodes: false, ..options })?;
    let mut result = Ok(());
    loop {
        match database.get_status().await {
            Err(Error::Refused(RefusalReason::Unavailable(reason))) => return Ok(Erasure::NodeAbsent(reason.into())),
            status => status.and(result)?,
        }
        result = match is_erased(&database, position).await {
            Ok(true) => return Ok(Erasure::Confirmed),
            result => result.map(drop),
        };
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub(super) fn format_history(status: &RetentionStatus) -> String {
    let time = status.oldest_time_ms.and_then(|time| DateTime::from_timestamp_millis(time.0.try_into().ok()?));
    let start = time.map_or("the start".to_owned(), |time| time.to_rfc3339_opts(SecondsFormat::Millis, true));
    let purge = match status.erased_position < status.purge_position {
        true => format!("\npurge: erasing the history before position {}", status.purge_position),
        false => String::new(),
    };
    format!(
        "history: kept for {}, readable from {start} (position {}){purge}\nhistory size: {} of log, {} in {} older checkpoints",
        format_seconds(status.history_ms),
        status.oldest_position,
        HumanBytes(status.archive_bytes),
        HumanBytes(status.checkpoint_bytes),
        status.checkpoint_count,
    )
}

fn format_seconds(duration_ms: u64) -> String {
    format!("{} s", duration_ms as f64 / 1000.0)
}
