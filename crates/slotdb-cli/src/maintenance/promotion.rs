//! `slotdb promote` and `slotdb lost-writes`.
use std::future::pending;
use std::process::ExitCode;

use anyhow::{Context, anyhow, bail, ensure};
use futures::FutureExt;
use serde::Serialize;
use serde_json::json;
use slotdb::json::{JsonKey, JsonValue};
use slotdb::model::{Intent, Name, Operation};
use slotdb_backup::{
    LogEntry, list_unfolded_inserts, promote_database, read_mirror_setting, read_promotion, scan_log, seal_database,
};
use slotdb_checkpoint::{CheckpointBucket, LOSS_NOTICE_PATH, read_newest};
use slotdb_format::log::DatabaseSeal;
use slotdb_format::stored::witness::{Witness, WitnessStatus};
use slotdb_mirror::{MirrorTail, Promotion, read_witness};
use slotdb_store::{ObjectClient, StorageError};

use super::Source;
use super::log::{describe_entry, format_entry};
use super::old_primary::{OldPrimaryArgs, PrimaryBucket};
use crate::data::output::{Incomplete, Printer, escape_controls, format_key, format_time, format_value, print_message};
use crate::mirror::{MirrorAccessArgs, WitnessAccessArgs};

#[derive(clap::Args)]
pub struct PromoteArgs {
    /// Give up the primary's writes that the mirror lacks. Only a synchronous mirror is promoted without it.
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    old_primary: OldPrimaryArgs,
    #[command(flatten)]
    access: WitnessAccessArgs,
}

#[derive(clap::Args)]
pub struct LostWritesArgs {
    /// The promoted mirror [default: the mirror of --bucket].
    #[arg(long, value_name = "URL")]
    mirror: Option<String>,
    #[command(flatten)]
    access: MirrorAccessArgs,
}

/// An insert on route `direct` that no leader has logged.
#[derive(Serialize)]
struct JsonStoredInsert {
    intent_id: String,
    table: Name,
    key: JsonKey,
    #[serde(flatten)]
    value: JsonValue,
}

pub async fn run_promote(args: PromoteArgs, source: &Source, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let url = &source.args.bucket;
    let Some((witness, _)) = read_witness(&source.client).await? else {
        bail!("{url} is not a mirror; pass the URL that `slotdb mirror add` was given as --bucket");
    };
    source.bucket.select_checksum().await.with_context(|| format!("cannot write to {url}"))?;
    let mut third_bucket = None;
    if let Some(url) = &witness.third_url {
        let bucket = args.access.open_bucket(&source.args.to_options(), url)?;
        bucket.select_checksum().await.with_context(|| format!("cannot write to the witness {url}"))?;
        third_bucket = Some(ObjectClient::from_bucket(&bucket));
    }
    let deciding_witness = third_bucket.as_ref().unwrap_or(&source.client);
    let primary = PrimaryBucket::new(args.old_primary, source, &witness);
    let old_primary = args.accept_loss.then(|| primary.to_old_primary());
    // A promotion that has begun must finish, and it reports a marked removal itself.
    let is_attached = |witness: &Witness| witness.status == WitnessStatus::Attached;
    if is_attached(&witness) && read_witness(deciding_witness).await?.is_some_and(|(witness, _)| is_attached(&witness))
    {
        primary.check_operator_statements().await?;
    }
    let tail = MirrorTail { mirror: &source.client, mirror_id: witness.mirror_id, end: None };
    let result = tokio::select! {
        result = promote_database((&source.client, third_bucket.as_ref()), witness.mirror_id, old_primary) => result,
        // A promotion that is not lossless reads the values itself, and waits for a missing segment.
        never = repair_segments(&tail, &primary).then(|_| pending()), if args.accept_loss => never,
    };
    let promotion @ Promotion { fork_position, start_position, fork_time } = match result {
        Ok(promotion) => promotion,
        Err(error) if !may_have_begun(&error, primary.has_failed_check(), deciding_witness).await => {
            return Err(error.into());
        }
        Err(error) => {
            return Err(Incomplete::new(&error.into(), "the promotion may have begun; run the command again").into());
        }
    };
    // The mirror's nodes already serve, so this read does not delay the takeover.
    let has_lost_values = promotion.is_lossless() && {
        let result = check_lost_values(MirrorTail { end: Some(fork_position), ..tail }, &primary).await;
        let advice = "the mirror is promoted, but its values are not checked; run the command again";
        result.map_err(|error| Incomplete::new(&error.into(), advice))?
    };
    let database_id = witness.mirror_id.to_string();
    let result = json!({
        "database_id": database_id, "fork_position": fork_position, "fork_time_ms": fork_time, "start_position": start_position,
        "is_lossless": promotion.is_lossless() && !has_lost_values,
    });
    printer.print_item(&result, |_| {
        let time = fork_time.map(|time| format!(" of {}", format_time(time.0))).unwrap_or_default();
        let outcome = match promotion.is_lossless() {
            true if has_lost_values => "except for the values that its bucket has lost; `slotdb verify` names their rows".to_owned(),
            true => "which are all that any client has seen".to_owned(),
            false => format!("and continues from position {start_position}"),
        };
        format!("{url} is promoted. It has the writes up to position {fork_position}{time}, {outcome}\ndatabase: {database_id}")
    })?;
    if has_lost_values && !args.accept_loss {
        printer.flush()?;
        let advice = "take those rows from a restore of the old primary; until the nodes record the loss, 45 s after the \
            promotion, another run with --primary and --primary-endpoint of a bucket that answers repairs them";
        return Err(Incomplete::new(&anyhow!("the mirror is promoted, but its bucket has lost values"), advice).into());
    }
    Ok(ExitCode::SUCCESS)
}

/// Replaces the unreadable segments of `tail` from the old primary, if that answers. Returns whether none remains.
async fn repair_segments(
    tail: &MirrorTail<'_, ObjectClient>,
    primary: &PrimaryBucket<'_>,
) -> Result<bool, StorageError> {
    let names = tail.find_unreadable_segments().await?;
    if names.is_empty() {
        return Ok(true);
    }
    let replace = async {
        let client = ObjectClient::from_bucket(&primary.find_bucket().await?);
        anyhow::Ok(tail.replace_segments(&client, &names).await?.is_empty())
    };
    let result = replace.await.inspect_err(|error| {
        print_message(format_args!("warning: cannot repair {} segments from the old primary: {error:#}", names.len()))
    });
    Ok(result.unwrap_or(false))
}

/// Whether a value of the promoted mirror is unreadable after a repair, or one of its own checkpoints has recorded a loss.
/// Fails while a flush that has read the values before the repair may still publish their markers.
async fn check_lost_values(
    tail: MirrorTail<'_, ObjectClient>,
    primary: &PrimaryBucket<'_>,
) -> Result<bool, StorageError> {
    if !repair_segments(&tail, primary).await? {
        return Ok(true);
    }
    let has_notice = tail.mirror.get_object(LOSS_NOTICE_PATH).await?.is_some();
    let record = read_newest(tail.mirror).await?.record;
    let has_marker = record.engine.last_marker_time.0 > 0;
    match tail.end.filter(|end| has_notice && !has_marker && record.cursor.head.position < *end) {
        Some(end) => Err(StorageError::Unavailable(format!(
            "a node may be recording values as lost, which only the nodes' checkpoint of position {end} will show"
        ))),
        None => Ok(has_marker),
    }
}

/// The first write of a promotion raises `deciding_witness`. After an error of the store, that PUT may still land.
async fn may_have_begun(error: &StorageError, has_failed_check: bool, deciding_witness: &ObjectClient) -> bool {
    if !matches!(error, StorageError::InvalidArgument(_)) && !has_failed_check {
        return true;
    }
    read_witness(deciding_witness)
        .await
        .map_or(true, |found| found.is_some_and(|(witness, _)| witness.status == WitnessStatus::Promoted))
}

pub async fn list_lost_writes(
    args: LostWritesArgs,
    source: &Source,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    ensure!(!source.is_regional_only, "a seal must keep every acknowledged write, so it cannot use --regional-only");
    let (client, primary_id) = (&source.client, source.database_id.context("the database has no readable id")?);
    let url = match args.mirror {
        Some(url) => url,
        None => {
            read_mirror_setting(client)
                .await?
                .context("--bucket has no mirror; name the promoted one with --mirror")?
                .url
        }
    };
    let mirror = ObjectClient::from_bucket(&args.access.open_bucket(&source.args.to_options(), &url)?);
    let fork_position =
        read_promotion(&mirror, primary_id).await.with_context(|| format!("cannot use {url}"))?.fork_position;
    source.bucket.select_checksum().await.context("cannot write to --bucket")?;
    let result = seal_and_print_writes(source, DatabaseSeal { successor: Some(url) }, fork_position, printer).await;
    result.map_err(|error| match error.is::<StorageError>() {
        true => {
            Incomplete::new(&error, "the database may be sealed, and the list is incomplete; run the command again")
                .into()
        }
        false => error,
    })
}

async fn seal_and_print_writes(
    source: &Source,
    seal: DatabaseSeal,
    fork_position: slotdb::Position,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let client = &source.client;
    let (_, last_position) = seal_database(client, &seal).await?;
    let mut entry_count = 0;
    let print_entry = |entry: LogEntry<'_>| {
        if entry.entry.origin.is_some() {
            entry_count += 1;
            printer.print_item(&describe_entry(entry), format_entry)?;
        }
        anyhow::Ok(())
    };
    scan_log(client, Some(fork_position), u64::MAX, print_entry).await?;
    let inserts = list_unfolded_inserts(client).await?;
    let insert_count = inserts.len();
    for Intent { id, operation, .. } in inserts {
        let Operation::Insert(insert) = operation else { continue };
        let (key, value) = (JsonKey(insert.key), JsonValue(insert.value));
        printer.print_item(
            &JsonStoredInsert { intent_id: id.to_string(), table: insert.table, key, value },
            |insert| {
                let (table, key, value) =
                    (escape_controls(&insert.table), format_key(&insert.key), format_value(&insert.value.0));
                format!("inbox\tstored\t{id}\n\t{table}\t{key}\t{value}")
            },
        )?;
    }
    printer.flush()?;
    eprintln!(
        "{} is sealed after position {last_position}; the mirror lacks {entry_count} verdicts after position {fork_position}, \
         and {insert_count} stored inserts",
        source.args.bucket
    );
    Ok(ExitCode::SUCCESS)
}
