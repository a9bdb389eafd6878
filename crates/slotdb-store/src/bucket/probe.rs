//! Tries every [`RequestKind`] and a damaged upload on objects under `probe/`.
//!
//! The checks run concurrently, and the longest sends four requests in a row. Each request is retried by itself, so a
//! PUT whose reply was lost fails its condition on the next attempt. No check is cancelled, since its PUT could land
//! after the clean-up. Some stores accept one write a second to a key, so each second write has an object of its own.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use object_store::path::Path;
use object_store::{Error, Extensions, GetOptions, PutMode};
use parking_lot::Mutex;
use slotdb_format::store::{PutCondition, StoredObject};
use slotdb_format::time::{KEY_WRITE_INTERVAL, MAX_CLOCK_SKEW_MS, StoreClockSample, Timestamp};
use tokio_util::sync::CancellationToken;

use super::options::BucketClass;
use super::probe_paths::{PROBE_DIRECTORY, create_probe_path, is_probe_path};
use super::request_kind::RequestKind;
use super::retry::attempt_put;
use super::{Bucket, BucketError, retry_request, to_stored_object};

const CONCURRENT_CREATE_COUNT: usize = 3;
/// The content of every object after its first write.
const TEXT: &str = "0123456789";
/// A probe object of this age belongs to a process that has died.
const ABANDONED_PROBE_AGE_MS: i64 = 3_600_000;
const MAX_ABANDONED_PROBE_DELETES: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cleanup {
    Awaited,
    /// For a process that keeps running: a delete that the store delays continues in the background.
    DetachedIfDelayed,
}

/// The objects that exist before the checks. All are created at once.
struct Objects {
    /// Of several concurrent creates. The reads use it too.
    raced: Path,
    replaced: Path,
    /// Gets a PUT with the version of `replaced`.
    kept: Path,
    overwritten: Path,
    deleted: Path,
    bulk_deleted: Path,
}

struct Probe<'a> {
    bucket: &'a Bucket,
    cleanup: Cleanup,
    objects: Objects,
    started_at: Instant,
    /// When the store accepts a second write of each object. Empty unless it limits the writes of a key.
    writable_times: HashMap<Path, tokio::time::Instant>,
    /// Cancelled once the clean-up need not be awaited.
    detachment: CancellationToken,
    garbage_paths: Mutex<Vec<Path>>,
}

impl Bucket {
    /// Fails with [`BucketError::WriteNotVisible`] if the whole probe should be repeated.
    pub(super) async fn run_probe(&self, cleanup: Cleanup) -> Result<(), BucketError> {
        let paths: [Path; 6] = std::array::from_fn(|_| create_probe_path());
        let [raced, replaced, kept, overwritten, deleted, bulk_deleted] = paths.clone();
        let mut probe = Probe {
            bucket: self,
            cleanup,
            objects: Objects { raced, replaced, kept, overwritten, deleted, bulk_deleted },
            started_at: Instant::now(),
            writable_times: HashMap::new(),
            detachment: CancellationToken::new(),
            garbage_paths: Mutex::new(paths.into()),
        };
        let checksum_paths = Mutex::default();
        let select_checksum = retry_request(|| self.try_select_checksum(&checksum_paths));
        let check_kinds = async {
            probe.create_objects().await?;
            select_error(join_all(probe.list_kinds().map(|kind| probe.check_kind(kind))).await)
        };
        let result = select_error(<[_; 2]>::from(futures::join!(check_kinds, select_checksum)));
        let garbage_paths = [std::mem::take(probe.garbage_paths.get_mut()), checksum_paths.into_inner()].concat();
        let deletions =
            garbage_paths.into_iter().map(|path| probe.run_delete(path, RequestKind::Delete, &probe.detachment));
        let deletions = join_all(deletions).await.into_iter().map(|result| result.map(drop));
        result.and(select_error(deletions))
    }

    /// One attempt, of two round trips, of the checks on which the safety of a zonal log depends.
    pub(crate) async fn probe_zonal_writes(&self) -> Result<(), BucketError> {
        let path = create_probe_path();
        let check_create = async {
            self.race_creates(&path).await?;
            let (late, object) =
                futures::join!(self.put_text(&path, "late", PutCondition::CreateOnly), self.get_object(&path));
            match (late?, object?) {
                (true, _) => Err(BucketError::ConditionNotEnforced(RequestKind::Create.get_description())),
                (_, None) => Err(BucketError::WriteNotVisible),
                _ => Ok(()),
            }
        };
        let garbage_paths = Mutex::new(vec![path.clone()]);
        let results = futures::join!(check_create, self.try_select_checksum(&garbage_paths));
        for path in garbage_paths.into_inner() {
            let bucket = self.clone();
            tokio::spawn(async move { bucket.delete_object(&path).await });
        }
        select_error(<[_; 2]>::from(results))
    }

    /// Succeeds if any create shows that the object exists, whether it won or lost. Returns whether the store
    /// limits the writes of a key.
    async fn race_creates(&self, path: &Path) -> Result<bool, BucketError> {
        let creates = (0..CONCURRENT_CREATE_COUNT).map(|_| self.put_text(path, TEXT, PutCondition::CreateOnly));
        let results = join_all(creates).await;
        let is_key_limited = results.iter().any(|result| result.as_ref().is_err_and(BucketError::is_key_limited));
        match results.iter().filter(|result| matches!(result, Ok(true))).count() {
            0 if results.iter().all(Result::is_err) => results.into_iter().try_fold(false, |_, result| result),
            // A store that accepts one write a second to a key answers only one of the creates.
            0 | 1 => Ok(is_key_limited),
            _ => Err(BucketError::ConditionNotEnforced(RequestKind::Create.get_description())),
        }
    }

    /// One attempt. Returns whether the condition held.
    async fn put_text(&self, path: &Path, text: &'static str, condition: PutCondition) -> Result<bool, BucketError> {
        match self.limit_duration(path, 0, attempt_put(&*self.log_store, path, text.into(), condition)).await? {
            Err(BucketError::ConditionFailed { .. }) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// One attempt. A bulk delete has an absent object too, like those of garbage collection.
    async fn delete_probe_object(&self, path: &Path, kind: RequestKind) -> Result<(), BucketError> {
        if kind != RequestKind::BulkDelete {
            return self.delete_object(path).await;
        }
        let paths = stream::iter([Ok(path.clone()), Ok(create_probe_path())]);
        let results = self
            .limit_duration(path, 0, self.bulk_store.delete_stream(paths.boxed()).collect::<Vec<_>>().boxed())
            .await?;
        select_error(results.into_iter().map(|result| match result {
            Ok(_) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }))
    }
}

impl Probe<'_> {
    fn list_kinds(&self) -> impl Iterator<Item = RequestKind> {
        RequestKind::ALL.iter().copied().filter(|kind| self.bucket.class == BucketClass::Regional || kind.is_zonal())
    }

    async fn create_objects(&mut self) -> Result<(), BucketError> {
        let Objects { raced, replaced, kept, overwritten, deleted, bulk_deleted } = &self.objects;
        // Two objects with the same content can have the same version.
        let texts =
            [(replaced, "replaced"), (kept, "kept"), (overwritten, TEXT), (deleted, TEXT), (bulk_deleted, TEXT)];
        let get_writable_time = |path: &Path| (path.clone(), tokio::time::Instant::now() + KEY_WRITE_INTERVAL);
        let creates = join_all(texts.map(|(path, text)| {
            self.put_text(path, text, PutCondition::CreateOnly).map_ok(move |_| get_writable_time(path))
        }));
        let race = retry_request(|| self.bucket.race_creates(raced));
        let (race, creates) =
            futures::join!(race.map_ok(|is_key_limited| (is_key_limited, get_writable_time(raced))), creates);
        let (is_key_limited, raced_time) = race?;
        let writable_times = creates.into_iter().chain([Ok(raced_time)]).collect::<Result<_, _>>()?;
        if is_key_limited {
            self.writable_times = writable_times;
            self.detach_cleanup();
        }
        Ok(())
    }

    async fn check_kind(&self, kind: RequestKind) -> Result<(), BucketError> {
        let result = match kind {
            RequestKind::Create => self.check_create().await,
            RequestKind::Replace => self.check_replace().await,
            RequestKind::Overwrite => self.check_overwrite().await,
            RequestKind::Get => self.check_get().await,
            RequestKind::GetRange => self.check_ranges().await,
            RequestKind::Head => self.check_head().await,
            RequestKind::Delete => self.check_delete(&self.objects.deleted, kind).await,
            RequestKind::BulkDelete => self.check_delete(&self.objects.bulk_deleted, kind).await,
            RequestKind::List => self.check_listing().await,
            RequestKind::ListAfter => self.check_listing_from_key().await,
            RequestKind::ListNextPage => self.check_next_page().await,
            // Every other request to a directory bucket needs a session.
            RequestKind::CreateSession => Ok(()),
        };
        result.map_err(|error| match error {
            BucketError::WriteNotVisible | BucketError::ConditionNotEnforced(_) => error,
            error => BucketError::ProbeFailed { request: kind.get_description(), cause: Arc::new(error) },
        })
    }

    async fn check_create(&self) -> Result<(), BucketError> {
        match self.put_text(&self.objects.raced, "late", PutCondition::CreateOnly).await? {
            true => Err(BucketError::ConditionNotEnforced(RequestKind::Create.get_description())),
            false => Ok(()),
        }
    }

    async fn check_replace(&self) -> Result<(), BucketError> {
        let Objects { replaced: replaced_path, kept: kept_path, .. } = &self.objects;
        let (replaced, kept) = futures::try_join!(self.read_object(replaced_path), self.read_object(kept_path))?;
        // Two objects can have the same version on a store that derives it from the time.
        require_visible(replaced.version != kept.version)?;
        let if_match = PutCondition::IfMatch(replaced.version.clone());
        let (stale, current) = futures::join!(self.put_text(kept_path, "stale", if_match.clone()), async {
            self.put_text(replaced_path, "current", if_match.clone()).await?;
            self.read_object(replaced_path).await
        },);
        let (is_stale_accepted, current) = (stale?, current?);
        require_visible(current.bytes == "current")?;
        match is_stale_accepted || current.version == replaced.version {
            true => Err(BucketError::ConditionNotEnforced(RequestKind::Replace.get_description())),
            false => Ok(()),
        }
    }

    async fn check_overwrite(&self) -> Result<(), BucketError> {
        let (bucket, path) = (self.bucket, &self.objects.overwritten);
        self.wait_until_writable(path).await;
        let put = retry_request(|| async {
            let put = bucket.log_store.put_opts(path, "overwritten".into(), PutMode::Overwrite.into());
            Ok(bucket.limit_duration(path, 0, put).await??)
        });
        let extensions = put.await?.extensions;
        let object = self.read_object(path).await?;
        require_visible(object.bytes == "overwritten")?;
        self.check_date(&extensions, object.modified_at)
    }

    async fn check_get(&self) -> Result<(), BucketError> {
        let (bucket, path, absent_path) = (self.bucket, &self.objects.raced, create_probe_path());
        let read_present = retry_request(|| async {
            let Some(response) = bucket.start_get(path, GetOptions::new()).await? else { return Ok(None) };
            let (metadata, extensions) = (response.meta.clone(), response.extensions.clone());
            let object = to_stored_object(metadata, bucket.limit_duration(path, 0, response.bytes()).await??);
            self.check_date(&extensions, object.modified_at)?;
            Ok(Some(object))
        });
        let (present, absent) = futures::try_join!(read_present, retry_request(|| bucket.get_object(&absent_path)))?;
        require_visible(present.is_some_and(|object| object.bytes == TEXT))?;
        require_answer(absent.is_none(), "it returned an object that was never written")
    }

    /// Checks the `Date` of the response with `extensions`. Log time follows it, and a proxy may have set it.
    fn check_date(&self, extensions: &Extensions, modified_at: Timestamp) -> Result<(), BucketError> {
        require_answer(modified_at != Timestamp(0), "it has no Last-Modified header")?;
        if self.bucket.is_in_memory() {
            return Ok(());
        }
        let sample = extensions.get::<StoreClockSample>();
        let date = sample.ok_or(BucketError::WrongAnswer("it has no Date header, which row expiry needs"))?.store_time;
        let offset_ms = date.get_offset_ms(modified_at);
        let max_offset_ms = self.started_at.elapsed().as_millis() as i64 + MAX_CLOCK_SKEW_MS;
        match (-MAX_CLOCK_SKEW_MS..=max_offset_ms).contains(&offset_ms) {
            true => Ok(()),
            false => Err(BucketError::ContradictoryDate { offset_ms }),
        }
    }

    /// A read of a table lies within its object, and that of a slot's start can end after it.
    async fn check_ranges(&self) -> Result<(), BucketError> {
        futures::try_join!(self.check_range(2..5, &TEXT[2..5]), self.check_range(0..4096, TEXT)).map(drop)
    }

    async fn check_range(&self, range: Range<u64>, expected: &str) -> Result<(), BucketError> {
        let options = GetOptions::new().with_range(Some(range));
        // `object_store` reports this only as text, and as transient.
        let convert_error = |error: BucketError| match error.to_string().contains("non-partial response") {
            true => BucketError::WrongAnswer("its status is not 206"),
            false => error,
        };
        let read_range = || self.bucket.read_object(&self.objects.raced, options.clone()).map_err(convert_error);
        let object = retry_request(read_range).await?;
        require_answer(object.ok_or(BucketError::WriteNotVisible)?.bytes == expected, "it has other bytes")
    }

    async fn check_head(&self) -> Result<(), BucketError> {
        let (bucket, path) = (self.bucket, &self.objects.raced);
        let response = retry_request(|| bucket.start_get(path, GetOptions::new().with_head(true))).await?;
        require_visible(response.is_some())
    }

    async fn check_delete(&self, path: &Path, kind: RequestKind) -> Result<(), BucketError> {
        self.wait_until_writable(path).await;
        // The error of a delete shows a missing permission, so this one is awaited in spite of a key limit.
        if self.run_delete(path.clone(), kind, &CancellationToken::new()).await? {
            let object = retry_request(|| self.bucket.get_object(path)).await?;
            require_answer(object.is_none(), "the object still exists")?;
        }
        self.garbage_paths.lock().retain(|garbage_path| garbage_path != path);
        Ok(())
    }

    /// Only a listing finds the acknowledged inserts of a node that has died.
    async fn check_listing(&self) -> Result<(), BucketError> {
        let listing = retry_request(|| self.bucket.list_directory(PROBE_DIRECTORY, None, Some)).await?;
        let raced = listing.iter().find(|object| object.location == self.objects.raced);
        let abandoned_before_ms =
            raced.ok_or(BucketError::WriteNotVisible)?.last_modified.timestamp_millis() - ABANDONED_PROBE_AGE_MS;
        let abandoned = listing.into_iter().filter(|object| {
            object.last_modified.timestamp_millis() < abandoned_before_ms && is_probe_path(&object.location)
        });
        self.garbage_paths.lock().extend(abandoned.map(|object| object.location).take(MAX_ABANDONED_PROBE_DELETES));
        Ok(())
    }

    /// A store may also return earlier keys, which the callers skip.
    async fn check_listing_from_key(&self) -> Result<(), BucketError> {
        let Objects { raced, kept, .. } = &self.objects;
        let (first, second) = (raced.min(kept), raced.max(kept));
        let list_paths = || self.bucket.list_directory(PROBE_DIRECTORY, Some(first), |object| Some(object.location));
        require_visible(retry_request(list_paths).await?.contains(second))
    }

    /// Asks for one object first, so that the others are on further pages.
    async fn check_next_page(&self) -> Result<(), BucketError> {
        let Objects { raced, replaced, kept, overwritten, .. } = &self.objects;
        let (mut missing_paths, mut page_token, mut max_keys) =
            (vec![raced, replaced, kept, overwritten], None, Some(1));
        loop {
            let page = retry_request(|| self.bucket.list_page(PROBE_DIRECTORY, None, page_token.clone(), max_keys));
            let page = page.await?;
            missing_paths.retain(|path| page.objects.iter().all(|object| object.location != **path));
            if missing_paths.is_empty() || page.next_token.is_none() {
                return require_visible(missing_paths.is_empty());
            }
            (page_token, max_keys) = (page.next_token, None);
        }
    }

    /// Returns whether the delete has succeeded, and fails only on a permanent error. Nothing needs the object gone,
    /// so the retries continue in the background after `request_timeout`, or once `detachment` is cancelled.
    async fn run_delete(
        &self,
        path: Path,
        kind: RequestKind,
        detachment: &CancellationToken,
    ) -> Result<bool, BucketError> {
        let (bucket, key_limited) = (self.bucket.clone(), detachment.child_token());
        let (is_detachable, token) = (self.cleanup == Cleanup::DetachedIfDelayed, key_limited.clone());
        let deletion = tokio::spawn(async move {
            let report_key_limit = |error: &BucketError| {
                if is_detachable && error.is_key_limited() {
                    token.cancel();
                }
            };
            retry_request(|| bucket.delete_probe_object(&path, kind).inspect_err(report_key_limit)).await
        });
        match tokio::time::timeout(self.bucket.request_timeout, key_limited.run_until_cancelled(deletion)).await {
            Ok(Some(Ok(Ok(())))) => Ok(true),
            Ok(Some(Ok(Err(error)))) if !error.is_transient() => Err(error),
            _ => {
                self.detach_cleanup();
                Ok(false)
            }
        }
    }

    /// A write that the store refuses would wait for longer.
    async fn wait_until_writable(&self, path: &Path) {
        if let Some(instant) = self.writable_times.get(path) {
            tokio::time::sleep_until(*instant).await;
        }
    }

    fn detach_cleanup(&self) {
        if self.cleanup == Cleanup::DetachedIfDelayed {
            self.detachment.cancel();
        }
    }

    async fn put_text(&self, path: &Path, text: &'static str, condition: PutCondition) -> Result<bool, BucketError> {
        self.wait_until_writable(path).await;
        retry_request(|| self.bucket.put_text(path, text, condition.clone())).await
    }

    async fn read_object(&self, path: &Path) -> Result<StoredObject, BucketError> {
        retry_request(|| self.bucket.get_object(path)).await?.ok_or(BucketError::WriteNotVisible)
    }
}

/// The first permanent error, or else the first transient one.
fn select_error(results: impl IntoIterator<Item = Result<(), BucketError>>) -> Result<(), BucketError> {
    results.into_iter().filter_map(Result::err).min_by_key(BucketError::is_transient).map_or(Ok(()), Err)
}

fn require_visible(condition: bool) -> Result<(), BucketError> {
    if condition { Ok(()) } else { Err(BucketError::WriteNotVisible) }
}

fn require_answer(condition: bool, reason: &'static str) -> Result<(), BucketError> {
    if condition { Ok(()) } else { Err(BucketError::WrongAnswer(reason)) }
}
