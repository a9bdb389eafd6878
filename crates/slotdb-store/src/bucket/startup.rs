//! What a process establishes before it uses a bucket: that the store enforces conditional PUTs and
//! allows every kind of request, and which database the prefix holds.

use std::time::Instant;

use futures::TryFutureExt;
use futures::future::join_all;
use object_store::path::Path;
use slotdb_format::codec::{ObjectKind, decode_object, encode_object};
use slotdb_format::ids::DatabaseId;
use slotdb_format::store::{PutCondition, StoredObject};
use slotdb_format::time::{self, MAX_CLOCK_SAMPLE_DURATION, STORE_RESOLUTION, StoreClockSample, Timestamp};
use tokio_util::sync::CancellationToken;

use super::retry::{Access, Backoff, MAX_DELAY, attempt_put, retry_transient_errors};
use super::session::parse_zone_id;
use super::{Bucket, BucketError, parse_bucket_url};

const DATABASE_OBJECT: &str = "database";
const PROBE_DIRECTORY: &str = "probe";
const CREATE_ONLY: &str = "create-only PUT (If-None-Match)";
const CONCURRENT_CREATE_COUNT: usize = 3;
/// A probe object of this age belongs to a process that has died.
const ABANDONED_PROBE_AGE_MS: u64 = 3_600_000;
const MAX_ABANDONED_PROBE_DELETES: usize = 64;

/// The store's clock read `store_time`, rounded down to a second, at some moment from `started_at` to `taken_at`.
#[derive(Clone, Copy, Debug)]
pub struct ClockSample {
    pub started_at: Instant,
    pub taken_at: Instant,
    pub store_time: Timestamp,
}

impl ClockSample {
    /// The same sample on the monotonic clock of a state machine.
    pub fn convert_instants(self, convert_instant: impl Fn(Instant) -> time::Instant) -> StoreClockSample {
        let [sent_at, answered_at] = [self.started_at, self.taken_at].map(convert_instant);
        StoreClockSample { sent_at, answered_at, store_time: self.store_time }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cleanup {
    Awaited,
    /// A delete that the store refuses as a second write of its key is retried in the background.
    DetachedAtKeyLimit,
}

impl Bucket {
    /// Returns `None` if no database was created under this prefix. Fails on a newer format.
    pub async fn read_database_id(&self) -> Result<Option<DatabaseId>, BucketError> {
        retry_request(|| self.read_database_object()).await
    }

    /// Creates the `database` object unless another process does so first, and returns the id in it.
    pub async fn create_database_id(&self) -> Result<DatabaseId, BucketError> {
        let object = encode_object(ObjectKind::Database, &DatabaseId(rand::random()));
        retry_request(|| async {
            match self.put_object(&Path::from(DATABASE_OBJECT), vec![object.clone()], PutCondition::CreateOnly).await {
                Ok(()) | Err(BucketError::ConditionFailed { .. }) => {
                    self.read_database_object().await?.ok_or(BucketError::WriteNotVisible)
                }
                Err(error) => Err(error),
            }
        })
        .await
    }

    /// Fails with [`BucketError::ConditionNotEnforced`] if the store accepts a create of an existing
    /// object, more than one of several concurrent creates, or an `If-Match` with a stale version.
    pub async fn probe_conditional_puts(&self) -> Result<ClockSample, BucketError> {
        self.probe_and_clean_up(Cleanup::Awaited).await
    }

    /// [`Self::probe_conditional_puts`] for a process that keeps running. On a store that accepts one write a second
    /// to a key, it returns a second earlier, before its objects are deleted.
    pub async fn probe_for_node(&self) -> Result<ClockSample, BucketError> {
        self.refuse_directory_bucket()?;
        self.probe_and_clean_up(Cleanup::DetachedAtKeyLimit).await
    }

    /// The collection of a database's garbage lists from a given key on, which a directory bucket does not implement.
    pub fn refuse_directory_bucket(&self) -> Result<(), BucketError> {
        match parse_bucket_url(self.get_url()) {
            Ok(url) if url.scheme == "s3" && parse_zone_id(&url.bucket_name).is_some() => {
                Err(BucketError::DirectoryBucket(url.bucket_name))
            }
            _ => Ok(()),
        }
    }

    async fn probe_and_clean_up(&self, cleanup: Cleanup) -> Result<ClockSample, BucketError> {
        let mut backoff = Backoff::new(Access::Read);
        loop {
            let (paths, mut garbage_paths) = (std::array::from_fn(|_| create_probe_path()), Vec::new());
            let mut is_key_limited = false;
            let result = self.run_probe(&paths, &mut garbage_paths, &mut is_key_limited).await;
            let deletions = (paths.into_iter().chain(garbage_paths))
                .map(|path| self.delete_probe_object(path, cleanup, is_key_limited));
            let deletion = join_all(deletions).await.into_iter().collect::<Result<(), _>>();
            match result {
                // A retry of only the read would accept a store whose reads always lag.
                Err(error @ BucketError::WriteNotVisible) => backoff.wait_for_retry(error).await?,
                result => return result.and_then(|sample| deletion.map(|()| sample)),
            }
        }
    }

    /// One attempt of the part of [`Self::probe_conditional_puts`] on which a zonal log depends.
    pub(crate) async fn probe_create_only(&self) -> Result<(), BucketError> {
        let path = create_probe_path();
        let result = async {
            self.race_creates(&path).await?;
            let (late, object) =
                futures::join!(self.put_text(&path, "late", PutCondition::CreateOnly), self.get_object(&path));
            match (late?, object?) {
                (true, _) => Err(BucketError::ConditionNotEnforced(CREATE_ONLY)),
                (_, None) => Err(BucketError::WriteNotVisible),
                _ => Ok(()),
            }
        };
        let result = result.await;
        let bucket = self.clone();
        tokio::spawn(async move { bucket.delete_object(&path).await });
        result
    }

    /// Retries each request by itself. A PUT whose reply was lost fails its condition on the next attempt.
    /// Each condition is checked on an object of its own, since some stores accept one PUT of a key in a second.
    async fn run_probe(
        &self,
        paths: &[Path; 3],
        abandoned_paths: &mut Vec<Path>,
        is_key_limited: &mut bool,
    ) -> Result<ClockSample, BucketError> {
        let [raced_path, replaced_path, kept_path] = paths;
        let put_text =
            |path, text, condition: PutCondition| retry_request(move || self.put_text(path, text, condition.clone()));
        let started_at = Instant::now();
        // Every PUT is awaited even if another fails, since a cancelled one could land after its object is deleted.
        let (race, replaced, kept) = futures::join!(
            retry_request(|| self.race_creates(raced_path)),
            put_text(replaced_path, "replaced", PutCondition::CreateOnly),
            put_text(kept_path, "kept", PutCondition::CreateOnly),
        );
        *is_key_limited = race?;
        replaced.and(kept)?;
        let taken_at = Instant::now();

        // Only a listing finds the acknowledged inserts of a node that has died.
        let (raced, replaced, kept, listing) = futures::try_join!(
            self.read_probe_object(raced_path),
            self.read_probe_object(replaced_path),
            self.read_probe_object(kept_path),
            retry_request(|| self.list_directory(PROBE_DIRECTORY, Some))
        )?;
        // Two objects can have the same version on a store that derives it from the time.
        if !listing.iter().any(|object| object.location == *raced_path) || replaced.version == kept.version {
            return Err(BucketError::WriteNotVisible);
        }
        if raced.modified_at == Timestamp(0) {
            return Err(BucketError::NoModificationTime);
        }
        let abandoned_before_ms = raced.modified_at.0.saturating_sub(ABANDONED_PROBE_AGE_MS) as i64;
        let abandoned = listing.into_iter().filter(|object| {
            object.last_modified.timestamp_millis() < abandoned_before_ms && is_probe_path(&object.location)
        });
        abandoned_paths.extend(abandoned.map(|object| object.location).take(MAX_ABANDONED_PROBE_DELETES));

        // A refused PUT would wait for longer. Meanwhile a DELETE shows the permission, which the clean-up then need not.
        if *is_key_limited {
            self.delete_probe_object(create_probe_path(), Cleanup::Awaited, false).await?;
            tokio::time::sleep(MAX_DELAY.saturating_sub(taken_at.elapsed())).await;
        }
        let if_match = PutCondition::IfMatch(replaced.version.clone());
        let mut samples = vec![ClockSample { started_at, taken_at, store_time: raced.modified_at }];
        let replace_object = async {
            let started_at = Instant::now();
            put_text(replaced_path, "current", if_match.clone()).await?;
            let taken_at = Instant::now();
            let current = self.read_probe_object(replaced_path).await?;
            samples.push(ClockSample { started_at, taken_at, store_time: current.modified_at });
            Ok::<_, BucketError>(current)
        };
        let (late, stale, current) = futures::join!(
            put_text(raced_path, "late", PutCondition::CreateOnly),
            put_text(kept_path, "stale", if_match.clone()),
            replace_object,
        );
        match (late?, stale?, current?) {
            (true, ..) => Err(BucketError::ConditionNotEnforced(CREATE_ONLY)),
            (_, _, current) if current.bytes != "current" => Err(BucketError::WriteNotVisible),
            (_, is_accepted, current) if is_accepted || current.version == replaced.version => {
                Err(BucketError::ConditionNotEnforced("conditional PUT (If-Match)"))
            }
            _ => match samples
                .into_iter()
                // The start-up counts towards a takeover from `started_at`, so the first of two fast samples is better.
                .min_by_key(|sample| STORE_RESOLUTION.max(sample.taken_at - sample.started_at))
                .filter(|sample| sample.taken_at - sample.started_at <= MAX_CLOCK_SAMPLE_DURATION)
            {
                Some(sample) => Ok(sample),
                None => retry_request(|| self.sample_clock(raced_path)).await,
            },
        }
    }

    /// Succeeds if any create shows that the object exists, whether it won or lost. Returns whether the store
    /// limits the writes of a key.
    async fn race_creates(&self, path: &Path) -> Result<bool, BucketError> {
        let creates = (0..CONCURRENT_CREATE_COUNT)
            .map(|index| async move { self.put_text(path, &index.to_string(), PutCondition::CreateOnly).await });
        let results = join_all(creates).await;
        let is_key_limited = results.iter().any(|result| result.as_ref().is_err_and(BucketError::is_key_limited));
        match results.iter().filter(|result| matches!(result, Ok(true))).count() {
            0 if results.iter().all(Result::is_err) => results.into_iter().try_fold(false, |_, result| result),
            // A store that accepts one write a second to a key answers only one of the creates.
            0 | 1 => Ok(is_key_limited),
            _ => Err(BucketError::ConditionNotEnforced(CREATE_ONLY)),
        }
    }

    /// One attempt. The text is random, so that a PUT of an earlier attempt that lands late is recognized.
    async fn sample_clock(&self, path: &Path) -> Result<ClockSample, BucketError> {
        let (text, started_at) = (rand::random::<u64>().to_string(), Instant::now());
        self.put_text(path, &text, PutCondition::Overwrite).await?;
        let taken_at = Instant::now();
        if taken_at - started_at > MAX_CLOCK_SAMPLE_DURATION {
            return Err(BucketError::Timeout { path: path.clone(), timeout: MAX_CLOCK_SAMPLE_DURATION });
        }
        let object = self.get_object(path).await?.filter(|object| object.bytes == text);
        Ok(ClockSample { started_at, taken_at, store_time: object.ok_or(BucketError::WriteNotVisible)?.modified_at })
    }

    /// Fails only on a permanent error. Nothing reads the object, so the retries continue in the background after
    /// `request_timeout`, or earlier as `cleanup` says.
    async fn delete_probe_object(&self, path: Path, cleanup: Cleanup, is_key_limited: bool) -> Result<(), BucketError> {
        let (bucket, key_limited) = (self.clone(), CancellationToken::new());
        if cleanup == Cleanup::DetachedAtKeyLimit && is_key_limited {
            key_limited.cancel();
        }
        let report_key_limit = {
            let key_limited = key_limited.clone();
            move |error: &BucketError| {
                if cleanup == Cleanup::DetachedAtKeyLimit && error.is_key_limited() {
                    key_limited.cancel()
                }
            }
        };
        let deletion =
            tokio::spawn(
                async move { retry_request(|| bucket.delete_object(&path).inspect_err(&report_key_limit)).await },
            );
        match tokio::time::timeout(self.request_timeout, key_limited.run_until_cancelled(deletion)).await {
            Ok(Some(Ok(Err(error)))) if !error.is_transient() => Err(error),
            _ => Ok(()),
        }
    }

    async fn put_text(&self, path: &Path, text: &str, condition: PutCondition) -> Result<bool, BucketError> {
        let put = attempt_put(&*self.log_store, path, text.to_owned().into(), condition);
        match self.limit_duration(path, 0, put).await? {
            Err(BucketError::ConditionFailed { .. }) => Ok(false),
            result => result.map(|()| true),
        }
    }

    async fn read_probe_object(&self, path: &Path) -> Result<StoredObject, BucketError> {
        retry_request(|| self.get_object(path)).await?.ok_or(BucketError::WriteNotVisible)
    }

    async fn read_database_object(&self) -> Result<Option<DatabaseId>, BucketError> {
        let object = self.get_object(&Path::from(DATABASE_OBJECT)).await?;
        let database_id = object.map(|object| decode_object(ObjectKind::Database, &object.bytes));
        database_id.transpose().map_err(BucketError::DatabaseObject)
    }
}

fn create_probe_path() -> Path {
    get_probe_path(rand::random())
}

pub(super) fn get_probe_path(id: u128) -> Path {
    Path::from(format!("{PROBE_DIRECTORY}/{id:032x}"))
}

/// Excludes the objects of a database under a nested prefix.
fn is_probe_path(path: &Path) -> bool {
    let name = path.as_ref().strip_prefix(PROBE_DIRECTORY).and_then(|name| name.strip_prefix('/'));
    name.is_some_and(|name| name.len() == 32 && u128::from_str_radix(name, 16).is_ok())
}

/// Logs each transient error, so that an operator sees why the process has not started.
pub(crate) async fn retry_request<T, F: Future<Output = Result<T, BucketError>>>(
    attempt: impl Fn() -> F,
) -> Result<T, BucketError> {
    let log_error = |error: &BucketError| {
        if error.is_transient() {
            tracing::warn!(%error, "a start-up request to the store failed; retrying");
        }
    };
    retry_transient_errors(Access::Write, || attempt().inspect_err(log_error)).await
}
