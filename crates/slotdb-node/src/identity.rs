//! Which database a node serves, and whether it may offer that database to clients.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slotdb_backup::{PrefixKind, classify_prefix, read_predecessor_id, refuse_lost_id};
use slotdb_format::ids::DatabaseId;
use slotdb_format::log::DatabaseSeal;
use slotdb_format::time::MAX_CLOCK_SKEW_MS;
use slotdb_format::wire::Hello;
use slotdb_net::NetError;
use slotdb_store::{Bucket, ObjectClient, run_with_disk_timeout};

use crate::clock::{get_store_clock, measure_store_skew_ms};
use crate::{NodeError, NodeOptions};

/// In the cache directory. It holds the URL of the last database that was served from there.
const LAST_DATABASE_FILE: &str = "last-database";
/// Between the notices that another database's node sends to an address that has answered.
pub(crate) const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// A node refuses clients until it has missed this many.
const MISSED_NOTICE_COUNT: u32 = 3;

pub struct Identity {
    pub database_id: DatabaseId,
    pub seal: OnceLock<DatabaseSeal>,
    /// The sealed database that this one has replaced. Its nodes may not know that, so their notices do not count.
    pub predecessor_id: OnceLock<DatabaseId>,
    /// The databases that this one continues without loss, or would after its promotion. Their clients may connect.
    pub accepted_ids: Mutex<Vec<DatabaseId>>,
    /// False if the operator has named the database, or if no client or load balancer can know the address.
    pub accepts_notices: bool,
    /// The database of a running cluster that expects one of its nodes at this address, and when it last said so.
    notice: Mutex<Option<(DatabaseId, Instant)>>,
}

impl Identity {
    pub fn new(database_id: DatabaseId, options: &NodeOptions) -> Self {
        let accepts_notices = options.database_id.is_none() && options.listen_address.port() != 0;
        Self {
            database_id,
            seal: OnceLock::new(),
            predecessor_id: OnceLock::new(),
            accepted_ids: Mutex::default(),
            accepts_notices,
            notice: Mutex::default(),
        }
    }

    /// The id under which the node answers `hello`.
    pub fn select_id(&self, hello: &Hello) -> DatabaseId {
        let is_accepted = |id: &DatabaseId| !hello.is_peer && self.accepted_ids.lock().contains(id);
        hello.database_id.filter(is_accepted).unwrap_or(self.database_id)
    }

    /// An authenticated node has said that this address belonged to a node of `expected_id`.
    pub fn record_notice(&self, expected_id: DatabaseId) {
        if expected_id == self.database_id || self.predecessor_id.get() == Some(&expected_id) || !self.accepts_notices {
            return;
        }
        let was_serving = self.check_serving().is_ok();
        *self.notice.lock() = Some((expected_id, Instant::now()));
        if was_serving && let Err(error) = self.check_serving() {
            tracing::error!("{error}");
        }
    }

    /// Fails while clients must not use this node.
    pub fn check_serving(&self) -> Result<(), NetError> {
        if let Some(seal) = self.seal.get() {
            return Err(NetError::Sealed(seal.clone()));
        }
        let notice =
            self.notice.lock().filter(|(_, received_at)| received_at.elapsed() < NOTICE_INTERVAL * MISSED_NOTICE_COUNT);
        notice.map_or(Ok(()), |(expected_id, _)| {
            Err(NetError::WrongDatabase(format!(
                "the node has database {0}, but refuses clients while a running cluster of database {expected_id} \
                 expects its address; correct --bucket, seal or stop that cluster, or pass --database-id {0}",
                self.database_id
            )))
        })
    }
}

/// Sets [`Identity::predecessor_id`] from `bucket`.
pub async fn load_predecessor_id(identity: &Identity, bucket: &Bucket) -> Result<(), NodeError> {
    let id = read_predecessor_id(&ObjectClient::new(bucket.get_object_store())).await;
    if let Some(id) = id.map_err(|error| NodeError::from_bucket(bucket, &error))? {
        identity.predecessor_id.get_or_init(|| id);
    }
    Ok(())
}

/// Reads the predecessor again while a notice keeps the node from serving, since a seal may record it after the node's start.
pub async fn follow_predecessor(identity: &Identity, bucket: &Bucket) {
    while identity.predecessor_id.get().is_none() {
        tokio::time::sleep(NOTICE_INTERVAL).await;
        if matches!(identity.check_serving(), Err(NetError::WrongDatabase(_)))
            && let Err(error) = load_predecessor_id(identity, bucket).await
        {
            tracing::warn!(%error, "cannot read the object predecessor");
        }
    }
}

/// Fails if `bucket` holds a backup or an unfinished copy.
pub async fn refuse_backup(bucket: &Bucket) -> Result<(), NodeError> {
    let client = ObjectClient::new(bucket.get_object_store());
    let contents = match classify_prefix(&client).await.map_err(|error| NodeError::from_bucket(bucket, &error))? {
        PrefixKind::Database => return Ok(()),
        PrefixKind::Backup => "a backup, which a node would change",
        PrefixKind::EarlierCopy => {
            "a backup of format 1 or 2, or a restore of such a release on which no node has run; they have the same \
             objects, and a node would change a backup"
        }
    };
    let url = bucket.get_url();
    Err(NodeError::InvalidOptions(format!(
        "{url} holds {contents}; run `slotdb restore --bucket {url} --to NEW_URL`, and start the node on NEW_URL"
    )))
}

/// Returns the id of the database to serve. `stored_id` is `None` for an empty prefix, where a database is
/// created unless `options` show that an existing one was meant, or its first log time is uncertain.
pub async fn select_database(options: &NodeOptions, stored_id: Option<DatabaseId>) -> Result<DatabaseId, NodeError> {
    let url = options.bucket.get_url();
    let record_path = options.storage.cache_directory.as_ref().map(|directory| directory.join(LAST_DATABASE_FILE));
    if stored_id.is_none() {
        let client = ObjectClient::new(options.bucket.get_object_store());
        refuse_lost_id(&client).await.map_err(|error| NodeError::from_bucket(&options.bucket, &error))?;
    }
    let database_id = match (stored_id, options.database_id) {
        (Some(stored_id), Some(expected_id)) if stored_id != expected_id => {
            return Err(NodeError::InvalidOptions(format!("{url} holds database {stored_id}, not {expected_id}")));
        }
        (Some(stored_id), _) => stored_id,
        (None, Some(expected_id)) => {
            return Err(NodeError::InvalidOptions(format!("{url} holds no database, but {expected_id} is expected")));
        }
        (None, None) => {
            if let Some((path, owned_path)) = record_path.as_ref().zip(record_path.clone())
                && let Ok(last_url) = run_with_disk_timeout(|| std::fs::read_to_string(owned_path))
                && !last_url.is_empty()
                && last_url != url
            {
                return Err(NodeError::InvalidOptions(format!(
                    "{url} holds no database, and the cache directory was last used for {last_url}; correct the \
                     URL, or delete {} to create a new database",
                    path.display()
                )));
            }
            let skew_ms = measure_store_skew_ms(get_store_clock(&options.bucket)?);
            if skew_ms.abs() > MAX_CLOCK_SKEW_MS {
                return Err(NodeError::InvalidOptions(format!(
                    "cannot create a database in {url}: this machine's clock is {} ms {} the store's, and the limit \
                     is {MAX_CLOCK_SKEW_MS} ms; correct the wrong clock, since log time starts from them",
                    skew_ms.abs(),
                    if skew_ms > 0 { "ahead of" } else { "behind" }
                )));
            }
            let bucket = &options.bucket;
            bucket.create_database_id().await.map_err(|error| NodeError::from_bucket(bucket, &error))?
        }
    };
    if let Some((directory, path)) = options.storage.cache_directory.as_ref().zip(record_path) {
        // The cache directory is optional, so the node runs without this record.
        let (directory, owned_path, url) = (directory.clone(), path.clone(), url.to_owned());
        let write_record = || std::fs::create_dir_all(directory).and_then(|()| std::fs::write(owned_path, url));
        if let Err(error) = run_with_disk_timeout(write_record) {
            tracing::warn!(%error, path = %path.display(), "cannot record the database's URL");
        }
    }
    Ok(database_id)
}
