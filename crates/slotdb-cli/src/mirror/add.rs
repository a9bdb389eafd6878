//! `slotdb mirror add`.
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde_json::json;
use slotdb::model::{MirrorSetting, MirrorStatus, Query};
use slotdb::{Database, DatabaseId, Position};
use slotdb_backup::{reserve_mirror, seed_mirror, write_primary_url};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_store::{ObjectClient, RETRY_TIMEOUT};

use super::access::MirrorAccessArgs;
use super::setting::{check_change_permission, commit_change, read_current_position, wait_for_catch_up};
use crate::bucket_args::BucketArgs;
use crate::data::output::{Incomplete, Printer};
use crate::maintenance::{create_progress_bar, require_database};

/// A mirror has caught up once it gets the end of the log within this many renewal intervals.
const MAX_LAG_INTERVAL_COUNT: u32 = 2;

#[derive(clap::Args)]
pub struct AddArgs {
    /// An empty prefix in a bucket of another region, or that of an interrupted run.
    #[arg(value_name = "URL")]
    url: String,
    /// An empty prefix in a bucket of a third region. Nodes that restart then serve while the mirror is unreachable, and a
    /// promotion needs both buckets.
    #[arg(long, value_name = "URL")]
    witness: Option<String>,
    #[command(flatten)]
    bucket: BucketArgs,
    #[command(flatten)]
    access: MirrorAccessArgs,
}

/// Whether one of the two prefixes is inside the other.
fn is_overlapping(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(|url| format!("{}/", url.trim_end_matches('/')));
    left.starts_with(&right) || right.starts_with(&left)
}

/// The setting is logged before the first copy, so that the primary keeps the history which that copy needs. Each step
/// continues after an interruption.
pub(super) async fn add_mirror(args: AddArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let (url, own_url) = (args.url, &args.bucket.bucket);
    // Servers of two providers may have the same URL.
    ensure!(url == *own_url || !is_overlapping(&url, own_url), "{url} overlaps the database's own prefix");
    for (witness_url, other_url) in args.witness.iter().flat_map(|witness| [(witness, &url), (witness, own_url)]) {
        ensure!(!is_overlapping(witness_url, other_url), "the witness {witness_url} overlaps {other_url}");
    }
    let third_bucket = args.witness.as_ref().map(|url| args.access.open_witness(&args.bucket.to_options(), url));
    let third_bucket = third_bucket.transpose()?;
    let (bucket, mirror) = (args.bucket.open_bucket()?, args.access.open_bucket(&args.bucket.to_options(), &url)?);
    let current = match read_current_status(database).await? {
        MirrorStatus::Absent => None,
        MirrorStatus::Primary(status) if status.setting.url == url => Some(status.setting),
        MirrorStatus::Primary(status) => bail!("the database has the mirror {}; remove it first", status.setting.url),
        MirrorStatus::Mirror { .. } => {
            bail!("the node serves a mirror, which cannot have a mirror before its promotion")
        }
    };
    let node = database.get_status().await?;
    ensure!(
        node.cluster_version >= ClusterVersion::V5.to_number(),
        "a mirror needs cluster version 5; upgrade every node, and wait until `slotdb status` shows that version"
    );
    let primary_id = require_database(&bucket, Some(node.database_id.parse()?))
        .await
        .context("the nodes serve another database than --bucket")?;
    let setting =
        MirrorSetting { witness_url: args.witness, ..MirrorSetting::new(primary_id, url.clone(), primary_id) };
    setting.validate()?;
    check_change_permission(database, &setting).await?;
    mirror.check_requirements().await.context("cannot use the mirror's bucket")?;
    if let Some(bucket) = &third_bucket {
        bucket.check_requirements().await.context("cannot use the bucket of --witness")?;
    }
    bucket.require_separate_buckets(&mirror, third_bucket.as_ref()).await?;
    let (primary, mirror) = (ObjectClient::from_bucket(&bucket), ObjectClient::from_bucket(&mirror));
    let third_bucket = third_bucket.as_ref().map(ObjectClient::from_bucket);
    let current_id = current.as_ref().map(|current| current.mirror_id);
    let mirror_id =
        reserve_mirror(primary_id, current_id, &mirror, setting.witness_url.as_deref().zip(third_bucket.as_ref()))
            .await?;
    if current.is_none_or(|current| current.mirror_id != mirror_id) {
        let result = database.set_mirror(mirror_id, true, Some(MirrorSetting { mirror_id, ..setting })).await;
        let advice = "the mirror's prefix is reserved, and the mirror may be set; run the command again";
        result.map_err(|error| Incomplete::new(&error.into(), advice))?;
    }
    let progress = create_progress_bar()?;
    let seed = async {
        // That of a read is the end of a batch, unlike that of a verdict.
        let position = database.query(Query::Mirror { position: None }).await?.position;
        seed_mirror(&primary, position, (&mirror, mirror_id), &|count| progress.set_position(count)).await?;
        anyhow::Ok(write_primary_url(&mirror, own_url).await?)
    };
    let result = seed.await;
    progress.finish_and_clear();
    let advice =
        "the mirror is set, but its first copy is unfinished; run the command again, or `slotdb mirror remove`";
    result.map_err(|error| Incomplete::new(&error, advice))?;
    let position = finish_addition(database, mirror_id).await.map_err(|error| {
        let advice = "the mirror is set, but has not caught up; give every node access to its bucket and run the command again, or \
            run `slotdb mirror remove`";
        Incomplete::new(&error, advice)
    })?;
    let result = json!({ "url": url, "database_id": mirror_id.to_string(), "position": position });
    printer.print_item(&result, |_| {
        format!("{url} mirrors the database, and has reached position {position}\ndatabase: {mirror_id}")
    })?;
    Ok(ExitCode::SUCCESS)
}

/// A node reports the absence of a mirror only from a current state. A node of a mirror refuses a strong read.
async fn read_current_status(database: &Database) -> anyhow::Result<MirrorStatus> {
    match database.get_mirror_status().await? {
        MirrorStatus::Primary(_) => {
            read_current_position(database).await?;
            Ok(database.get_mirror_status().await?)
        }
        status => Ok(status),
    }
}

/// Returns the mirror's position once it has caught up with the writes that have continued during its first copy.
async fn finish_addition(database: &Database, mirror_id: DatabaseId) -> anyhow::Result<Position> {
    wait_for_catch_up(database, database.query(Query::Mirror { position: None }).await?.position).await?;
    // The leader has now shown that it reads the witness, so this revision can start the lease of a third bucket's.
    let (_, mut position) = commit_change(database, mirror_id, |next| next).await?;
    let (mut min_lag, mut improved_at) = (Duration::MAX, Instant::now());
    loop {
        let started_at = Instant::now();
        wait_for_catch_up(database, position).await?;
        let lag = started_at.elapsed();
        if lag <= RENEWAL_INTERVAL * MAX_LAG_INTERVAL_COUNT {
            return Ok(position);
        }
        if lag < min_lag {
            (min_lag, improved_at) = (lag, Instant::now());
        }
        ensure!(improved_at.elapsed() < RETRY_TIMEOUT, "the mirror is {lag:.1?} behind, and its lag does not fall");
        position = read_current_position(database).await?;
    }
}
