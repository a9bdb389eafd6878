//! How `slotdb promote` seals the old primary of an asynchronous mirror.
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, bail, ensure};
use futures::future::BoxFuture;
use slotdb_backup::{check_sealable, read_mirror_setting, read_primary_url, seal_database};
use slotdb_checkpoint::CheckpointBucket;
use slotdb_format::log::{DatabaseSeal, LogCursor};
use slotdb_format::model::MirrorSetting;
use slotdb_format::store::ObjectName;
use slotdb_format::stored::lease::{IDLE_RENEWAL_INTERVAL, Lease, RENEWAL_INTERVAL};
use slotdb_format::stored::witness::{WITNESS_LEASE, Witness};
use slotdb_mirror::{OldPrimary, StoppedPrimary, is_log_growing};
use slotdb_store::{Bucket, ObjectClient, StorageError};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::seal::keeps_mirror;
use super::{Source, require_database};
use crate::mirror::parse_endpoint;

const RUNNING_PRIMARY_ADVICE: &str = "stop all of its nodes, or omit --primary-stopped so that the promotion seals it";

#[derive(clap::Args)]
pub struct OldPrimaryArgs {
    /// The old primary, whose log the promotion seals [default: the --bucket that `mirror add` was given].
    #[arg(long, value_name = "URL")]
    primary: Option<String>,
    /// Base URL of the old primary's server [default: --endpoint]. If that needs other credentials, set the
    /// SLOTDB_PRIMARY_AWS_*, SLOTDB_PRIMARY_GOOGLE_* or SLOTDB_PRIMARY_AZURE_* variables; this then has no default.
    #[arg(long, env = "SLOTDB_PRIMARY_ENDPOINT", hide_env_values = true, value_name = "URL", value_parser = parse_endpoint)]
    primary_endpoint: Option<String>,
    /// State that no node of the old primary runs, so that the promotion neither seals it nor waits for its lease.
    /// The command refuses if it sees a node run. One that it cannot see may sell the same seats as the promoted database.
    #[arg(long, requires = "accept_loss", conflicts_with = "primary")]
    primary_stopped: bool,
}

pub(super) struct PrimaryBucket<'a> {
    args: OldPrimaryArgs,
    mirror: &'a Source,
    witness: &'a Witness,
    /// Once checked, its client and the seal that it must get.
    checked: OnceCell<(ObjectClient, DatabaseSeal)>,
    has_failed_check: AtomicBool,
}

impl<'a> PrimaryBucket<'a> {
    pub fn new(args: OldPrimaryArgs, mirror: &'a Source, witness: &'a Witness) -> Self {
        Self { args, mirror, witness, checked: OnceCell::new(), has_failed_check: AtomicBool::new(false) }
    }

    pub fn to_old_primary(&self) -> &dyn OldPrimary {
        if self.args.primary_stopped { &StoppedPrimary } else { self }
    }

    /// Whether [`OldPrimary::check_stoppable`] has failed, which ends a promotion before its next write.
    pub fn has_failed_check(&self) -> bool {
        self.has_failed_check.load(Ordering::Relaxed)
    }

    async fn check_bucket(&self) -> Result<&(ObjectClient, DatabaseSeal), StorageError> {
        self.checked.get_or_try_init(|| self.open_bucket()).await.map_err(|error| {
            match error.downcast::<Superseded>() {
                Ok(Superseded(cause)) => StorageError::InvalidArgument(cause),
                Err(error) => create_unreachable_error(&error),
            }
        })
    }

    /// Fails if the buckets show that `--primary-stopped` is false, or that a forced removal has dropped this mirror
    /// without marking a witness. It changes nothing, and a primary that does not answer soon delays it no further.
    pub async fn check_operator_statements(&self) -> anyhow::Result<()> {
        let check_log = async {
            let is_growing = self.args.primary_stopped
                && is_log_growing(&self.mirror.client, self.witness.mirror_id).await == Ok(true);
            ensure!(
                !is_growing,
                "a node of the old primary is copying its log to the mirror; {RUNNING_PRIMARY_ADVICE}"
            );
            Ok(())
        };
        let check_primary = async {
            let Ok(Ok(bucket)) = timeout(RENEWAL_INTERVAL, self.find_bucket()).await else { return Ok(()) };
            let client = ObjectClient::from_bucket(&bucket);
            let is_running = async { self.args.primary_stopped && is_lease_renewed(&client).await == Ok(true) };
            let (attachment, is_running) = futures::join!(
                timeout(WITNESS_LEASE, self.read_attachment(&client, bucket.get_url())),
                timeout(WITNESS_LEASE, is_running)
            );
            match attachment {
                Ok(Err(error)) if error.is::<Superseded>() => Err(error),
                _ if is_running == Ok(true) => {
                    bail!("a node of the old primary is renewing its lease; {RUNNING_PRIMARY_ADVICE}")
                }
                _ => Ok(()),
            }
        };
        futures::try_join!(check_log, check_primary).map(drop)
    }

    /// Fails unless the bucket holds the mirror's primary.
    pub async fn find_bucket(&self) -> anyhow::Result<Bucket> {
        let url = match self.args.primary.clone() {
            Some(url) => url,
            None => read_primary_url(&self.mirror.client).await?.context("the mirror does not record its URL")?,
        };
        let bucket = Bucket::open_primary(&self.mirror.args.to_options(), &url, &self.args.primary_endpoint)?;
        require_database(&bucket, Some(self.witness.primary_id)).await?;
        Ok(bucket)
    }

    async fn open_bucket(&self) -> anyhow::Result<(ObjectClient, DatabaseSeal)> {
        let bucket = self.find_bucket().await?;
        let (client, url) = (ObjectClient::from_bucket(&bucket), bucket.get_url());
        let (setting, seal) = self.read_attachment(&client, url).await?;
        if seal.is_none() {
            bucket.select_checksum().await.with_context(|| format!("cannot write to {url}"))?;
        }
        Ok((client, DatabaseSeal { successor: Some(setting.url) }))
    }

    /// The setting and the seal of the primary at `url`. Fails with [`Superseded`] if the mirror must not replace it.
    async fn read_attachment(
        &self,
        client: &ObjectClient,
        url: &str,
    ) -> anyhow::Result<(MirrorSetting, Option<DatabaseSeal>)> {
        let (setting, seal) = futures::try_join!(read_mirror_setting(client), check_sealable(client))?;
        let Some(setting) = setting.filter(|setting| setting.mirror_id == self.witness.mirror_id) else {
            let cause = format!(
                "the mirror has been removed from its primary {url}; `slotdb restore` makes a database from it"
            );
            return Err(anyhow::Error::msg(Superseded(cause)));
        };
        // A cut-over of release 0.5.0 has left the mirror attached.
        if let Some(seal) = seal.as_ref().filter(|seal| seal.successor.is_some() && !keeps_mirror(seal, &setting)) {
            return Err(anyhow::Error::msg(Superseded(format!(
                "another database has replaced the primary {url}: {seal}"
            ))));
        }
        Ok((setting, seal))
    }
}

/// Waits for half as long again as the holder may take to renew it.
async fn is_lease_renewed(client: &ObjectClient) -> Result<bool, StorageError> {
    let read_lease = async || {
        Ok::<_, StorageError>(client.get_object(&ObjectName::Lease.to_string()).await?.map(|object| object.bytes))
    };
    let Some(lease) = read_lease().await? else { return Ok(false) };
    let is_busy = Lease::decode_for_log(&lease, &LogCursor::default()).is_ok_and(|lease| !lease.is_idle);
    tokio::time::sleep(if is_busy { RENEWAL_INTERVAL } else { IDLE_RENEWAL_INTERVAL } * 3 / 2).await;
    Ok(read_lease().await? != Some(lease))
}

/// The primary continues without this mirror.
#[derive(Debug)]
struct Superseded(String);

impl std::fmt::Display for Superseded {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

fn create_unreachable_error(cause: &anyhow::Error) -> StorageError {
    StorageError::Unavailable(format!(
        "cannot seal the old primary, which may keep selling: {cause:#}; correct --primary or --primary-endpoint, or stop all \
         of its nodes and pass --primary-stopped"
    ))
}

impl OldPrimary for PrimaryBucket<'_> {
    fn check_stoppable(&self) -> BoxFuture<'_, Result<(), StorageError>> {
        Box::pin(async {
            self.check_bucket().await.map(drop).inspect_err(|_| self.has_failed_check.store(true, Ordering::Relaxed))
        })
    }

    fn stop_commits(&self) -> BoxFuture<'_, Result<(), StorageError>> {
        Box::pin(async {
            let (client, seal) = self.check_bucket().await?;
            seal_database(client, seal).await.map(drop).map_err(|error| create_unreachable_error(&error.into()))
        })
    }
}
