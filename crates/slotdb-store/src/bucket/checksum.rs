//! Makes the store refuse an upload that was damaged in transit.
//!
//! Comparing the ETag afterwards would be too late: a create-only object that has landed cannot be replaced, and a
//! damaged slot stops every reader of the log. So a process writes only to a store that has refused it a damaged PUT.
//!
//! Status 400 has other causes too, such as an expired token. So a refusal counts only beside an intact PUT with the
//! same headers that succeeds, and only if its error code names a checksum or is repeated.
//!
//! `object_store` sends S3 a SHA-256, and the other stores no checksum. Those get `Content-MD5`, and so does an S3
//! server that ignores the SHA-256 or, as with Object Lock, accepts no PUT without more. MD5 takes about three times
//! as long to compute, so the rest do not.

use std::sync::atomic::Ordering;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::future::join_all;
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::client::{HttpError, HttpRequest};
use object_store::path::Path;
use object_store::{PutMode, PutOptions};
use parking_lot::Mutex;

use super::http_errors::create_invalid_request_error;
use super::probe_paths::create_probe_path;
use super::store_errors::{DAMAGED_UPLOAD_CODES, INCOMPLETE_UPLOAD_CODES, find_error_code, find_status};
use super::{Bucket, BucketError, retry_request};

/// How many damaged uploads in a row a store must refuse if its error code is not one of [`DAMAGED_UPLOAD_CODES`].
const UNKNOWN_CODE_REFUSAL_COUNT: usize = 4;

/// The extension of a PUT that tests the store's checksums.
#[derive(Clone, Copy)]
pub(super) struct ProbeUpload {
    pub has_md5: bool,
    /// The transport changes the body after its checksums are computed.
    pub is_damaged: bool,
}

impl Bucket {
    /// Selects a checksum that the store enforces, or fails with [`BucketError::ChecksumNotEnforced`]. A process
    /// calls this, or a probe that includes it, before its first write.
    pub async fn select_checksum(&self) -> Result<(), BucketError> {
        let garbage_paths = Mutex::default();
        let result = retry_request(|| self.try_select_checksum(&garbage_paths)).await;
        // Nothing reads the objects, and a node's probe deletes one that remains.
        let delete_object = async |path: Path| {
            if self.delete_object(&path).await.is_err_and(|error| error.is_transient()) {
                let bucket = self.clone();
                tokio::spawn(async move { retry_request(|| bucket.delete_object(&path)).await });
            }
        };
        join_all(garbage_paths.into_inner().into_iter().map(delete_object)).await;
        result
    }

    /// One attempt. Adds the objects that it may have created to `garbage_paths`.
    pub(super) async fn try_select_checksum(&self, garbage_paths: &Mutex<Vec<Path>>) -> Result<(), BucketError> {
        if self.is_in_memory() {
            return Ok(());
        }
        if !self.sends_md5.load(Ordering::Relaxed) {
            match self.is_checksum_enforced(false, garbage_paths).await {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(BucketError::Store(error)) if is_upload_refusal(&error) => {}
                Err(error) => return Err(error),
            }
        }
        if !self.is_checksum_enforced(true, garbage_paths).await? {
            return Err(BucketError::ChecksumNotEnforced);
        }
        self.sends_md5.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Fails if the store refuses an intact upload.
    async fn is_checksum_enforced(&self, has_md5: bool, garbage_paths: &Mutex<Vec<Path>>) -> Result<bool, BucketError> {
        for _ in 0..UNKNOWN_CODE_REFUSAL_COUNT {
            let (intact_path, damaged_path) = (create_probe_path(), create_probe_path());
            garbage_paths.lock().extend([intact_path.clone(), damaged_path.clone()]);
            let (intact_result, refusal) = futures::join!(
                self.upload_probe_object(&intact_path, ProbeUpload { has_md5, is_damaged: false }),
                self.find_damage_refusal(&damaged_path, has_md5),
            );
            intact_result?;
            let Some(refusal) = refusal? else { return Ok(false) };
            garbage_paths.lock().retain(|path| *path != damaged_path);
            if find_error_code(&refusal).is_some_and(|code| DAMAGED_UPLOAD_CODES.contains(&code)) {
                break;
            }
        }
        Ok(true)
    }

    /// Uploads a damaged object. Returns the store's error, or `None` if it has kept the object.
    async fn find_damage_refusal(
        &self,
        path: &Path,
        has_md5: bool,
    ) -> Result<Option<object_store::Error>, BucketError> {
        match self.upload_probe_object(path, ProbeUpload { has_md5, is_damaged: true }).await {
            // A server may report the mismatch after it has stored the object.
            Err(BucketError::Store(error)) if is_upload_refusal(&error) => {
                Ok(self.get_object(path).await?.is_none().then_some(error))
            }
            result => result.map(|()| None),
        }
    }

    async fn upload_probe_object(&self, path: &Path, upload: ProbeUpload) -> Result<(), BucketError> {
        let mut options = PutOptions::from(PutMode::Create);
        options.extensions.insert(upload);
        self.limit_duration(path, 0, self.log_store.put_opts(path, "intact".into(), options)).await??;
        Ok(())
    }
}

/// Whether the store has received the whole upload, and has answered with status 400.
fn is_upload_refusal(error: &object_store::Error) -> bool {
    find_status(error) == Some(400)
        && !find_error_code(error).is_some_and(|code| INCOMPLETE_UPLOAD_CODES.contains(&code))
}

pub(super) async fn add_content_md5(request: &mut HttpRequest) -> Result<(), HttpError> {
    let (mut body, mut digest) = (request.body().clone(), Md5::new());
    while let Some(frame) = body.frame().await {
        digest.update(frame?.into_data().unwrap_or_default());
    }
    let value = BASE64_STANDARD.encode(digest.finalize()).parse().map_err(create_invalid_request_error)?;
    request.headers_mut().insert("content-md5", value);
    Ok(())
}

/// Inverts the lowest bit of each byte.
pub(super) async fn damage_body(request: &mut HttpRequest) -> Result<(), HttpError> {
    let bytes = request.body().clone().collect().await?.to_bytes();
    *request.body_mut() = Vec::from_iter(bytes.iter().map(|byte| byte ^ 1)).into();
    Ok(())
}
