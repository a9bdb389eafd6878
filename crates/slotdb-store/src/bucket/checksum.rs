//! Makes the store refuse an upload that was damaged in transit.
//!
//! Comparing the ETag afterwards would be too late: a create-only object that has landed cannot be replaced, and a
//! damaged slot stops every reader of the log. So a process writes only to a store that has refused it a damaged PUT.
//!
//! `object_store` sends S3 a SHA-256, and the other stores no checksum. Those get `Content-MD5`, and so does an S3
//! server that ignores the SHA-256. MD5 takes about three times as long to compute, so the rest do not.

use std::sync::atomic::Ordering;

use base64::prelude::{BASE64_STANDARD, Engine};
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::client::{HttpError, HttpRequest};
use object_store::path::Path;
use object_store::{PutMode, PutOptions};

use super::http_errors::create_invalid_request_error;
use super::probe_paths::create_probe_path;
use super::store_errors::{INCOMPLETE_UPLOAD_CODES, find_error_code, find_status};
use super::{Bucket, BucketError, retry_request};

/// The extension of a PUT whose body the transport changes after its checksums are computed.
#[derive(Clone, Copy)]
pub(super) struct DamagedUpload {
    pub has_md5: bool,
}

impl Bucket {
    /// Selects a checksum that the store enforces, or fails with [`BucketError::ChecksumNotEnforced`]. A process
    /// calls this, or a probe that includes it, before its first write.
    pub async fn select_checksum(&self) -> Result<(), BucketError> {
        retry_request(|| self.try_select_checksum()).await
    }

    /// One attempt.
    pub(super) async fn try_select_checksum(&self) -> Result<(), BucketError> {
        let has_md5 = self.sends_md5.load(Ordering::Relaxed);
        if self.is_in_memory() || self.is_damage_refused(has_md5).await? {
            return Ok(());
        }
        if has_md5 || !self.is_damage_refused(true).await? {
            return Err(BucketError::ChecksumNotEnforced);
        }
        self.sends_md5.store(true, Ordering::Relaxed);
        Ok(())
    }

    async fn is_damage_refused(&self, has_md5: bool) -> Result<bool, BucketError> {
        let path = create_probe_path();
        let result = self.upload_damaged_object(&path, has_md5).await;
        if !matches!(result, Ok(true)) {
            // Nothing reads the object, and a later probe deletes one that remains.
            let bucket = self.clone();
            tokio::spawn(async move { bucket.delete_object(&path).await });
        }
        result
    }

    /// Returns whether the store has refused it. Stores report a wrong checksum with many error codes.
    async fn upload_damaged_object(&self, path: &Path, has_md5: bool) -> Result<bool, BucketError> {
        let mut options = PutOptions::from(PutMode::Create);
        options.extensions.insert(DamagedUpload { has_md5 });
        let error = match self.limit_duration(path, 0, self.log_store.put_opts(path, "intact".into(), options)).await? {
            Ok(_) => return Ok(false),
            Err(error) => error,
        };
        let is_incomplete = find_error_code(&error).is_some_and(|code| INCOMPLETE_UPLOAD_CODES.contains(&code));
        if find_status(&error) != Some(400) || is_incomplete {
            return Err(error.into());
        }
        // A server may report the mismatch after it has stored the object.
        Ok(self.get_object(path).await?.is_none())
    }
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
