//! Multipart uploads. Open uploads do not survive a restart.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;

use super::{
    Content, ObjectMetadata, StagedBody, StagedLocation, Storage, StorageError, StoredHeaders, WriteCondition,
};

const MIN_PART_BYTES: u64 = 5 << 20;
const MAX_OPEN_UPLOADS: usize = 100_000;

/// The object's path and the upload id.
pub type UploadKey = (String, String);

#[derive(Default)]
pub struct UploadTable(Mutex<HashMap<UploadKey, Upload>>);

#[derive(Clone)]
struct Upload {
    headers: StoredHeaders,
    parts: BTreeMap<u32, Arc<StagedBody>>,
}

impl Storage {
    /// Returns the upload id.
    pub fn create_upload(&self, path: String, headers: StoredHeaders) -> Result<String, StorageError> {
        let upload_id = format!("{:032x}", rand::random::<u128>());
        let mut uploads = self.uploads.0.lock();
        if uploads.len() >= MAX_OPEN_UPLOADS {
            return Err(StorageError::TooManyUploads);
        }
        uploads.insert((path, upload_id.clone()), Upload { headers, parts: BTreeMap::new() });
        Ok(upload_id)
    }

    pub fn add_part(&self, key: &UploadKey, part_number: u32, body: StagedBody) -> Result<(), StorageError> {
        let mut uploads = self.uploads.0.lock();
        let upload = uploads.get_mut(key).ok_or(StorageError::NoSuchUpload)?;
        upload.parts.insert(part_number, Arc::new(body));
        Ok(())
    }

    pub fn abort_upload(&self, key: &UploadKey) -> Result<(), StorageError> {
        let upload = self.uploads.0.lock().remove(key);
        upload.map(drop).ok_or(StorageError::NoSuchUpload)
    }

    /// `part_list` holds the number and ETag of each part. A failure leaves the upload open.
    pub fn complete_upload(
        &self,
        key: &UploadKey,
        part_list: &[(u32, String)],
        condition: &WriteCondition,
    ) -> Result<Arc<ObjectMetadata>, StorageError> {
        let upload = self.uploads.0.lock().get(key).cloned().ok_or(StorageError::NoSuchUpload)?;
        if part_list.is_empty() || !part_list.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(StorageError::InvalidPartOrder);
        }
        let mut parts: Vec<&StagedBody> = Vec::with_capacity(part_list.len());
        for (number, etag) in part_list {
            let part = upload
                .parts
                .get(number)
                .filter(|part| part.etag.trim_matches('"') == etag.trim_matches('"'))
                .ok_or(StorageError::InvalidPart(*number))?;
            if part.size_bytes < MIN_PART_BYTES && parts.len() + 1 < part_list.len() {
                return Err(StorageError::PartTooSmall(*number));
            }
            parts.push(part);
        }
        let part_etags: String = parts.iter().map(|part| part.etag.as_str()).collect();
        let etag = format!("\"{:032x}-{}\"", xxhash_rust::xxh3::xxh3_128(part_etags.as_bytes()), parts.len());
        let sources = parts.iter().map(|part| {
            let content = match &part.location {
                StagedLocation::Memory(bytes) => Content::Memory(bytes.clone()),
                StagedLocation::File(file) => Content::File(file.open_body()?),
            };
            Ok((content, part.size_bytes))
        });
        let size_bytes = parts.iter().map(|part| part.size_bytes).sum();
        let body = self.stage_concatenation(sources, size_bytes, etag)?;
        let metadata = self.commit_object(key.0.clone(), body, upload.headers, condition)?;
        self.uploads.0.lock().remove(key);
        Ok(metadata)
    }
}
