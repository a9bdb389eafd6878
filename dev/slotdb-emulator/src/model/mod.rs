//! The behavior of the emulated service: latency, faults and request accounting.

pub mod counters;
pub mod fault;
pub mod profile;
pub mod rate_limits;
pub mod timer;

use serde::{Deserialize, Serialize};

/// The parts of a request on which its latency, faults and counters depend.
#[derive(Clone, Copy, Debug)]
pub struct RequestSummary<'a> {
    pub operation: Operation,
    /// The access key id.
    pub client: &'a str,
    pub bucket: &'a str,
    /// The part of the first key before its last `/`.
    pub directory: &'a str,
    /// The object key, the prefix of a LIST, or the keys of a bulk delete.
    pub keys: &'a [&'a str],
    pub body_bytes: usize,
}

/// Whether `bucket` has the suffix of an S3 Express One Zone directory bucket.
pub fn is_zonal_bucket(bucket: &str) -> bool {
    bucket.ends_with("--x-s3")
}

/// An S3 API operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Put,
    Get,
    Head,
    List,
    Delete,
    BulkDelete,
    Copy,
    CreateMultipart,
    UploadPart,
    CompleteMultipart,
    AbortMultipart,
    CreateSession,
}

impl Operation {
    /// Whether the operation makes an object visible.
    pub fn is_object_write(self) -> bool {
        matches!(self, Self::Put | Self::Copy | Self::CompleteMultipart)
    }

    pub fn is_read(self) -> bool {
        matches!(self, Self::Get | Self::Head | Self::List)
    }

    pub fn is_delete(self) -> bool {
        matches!(self, Self::Delete | Self::BulkDelete)
    }

    /// Whether S3 Standard bills the operation at the PUT price, as it does LIST.
    pub fn is_billed_as_put(self) -> bool {
        self.is_object_write() || matches!(self, Self::List | Self::CreateMultipart | Self::UploadPart)
    }
}
