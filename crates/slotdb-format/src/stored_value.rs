//! The value of a key, as log entries and tables store it.

use serde::{Deserialize, Serialize};

use crate::model::Value;
use crate::time::Timestamp;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredValue {
    Live {
        value: Value,
        expires_at: Option<Timestamp>,
    },
    /// A deleted row of a direct table. It is absent to reads and checks, but not to inserts.
    Tombstone,
}

impl StoredValue {
    /// The value, unless this is a tombstone or has expired at log time `time`.
    pub fn get_live_value(&self, time: Timestamp) -> Option<&Value> {
        match self {
            Self::Live { value, expires_at } if expires_at.is_none_or(|expires_at| time < expires_at) => Some(value),
            _ => None,
        }
    }

    pub fn get_expiry(&self) -> Option<Timestamp> {
        match self {
            Self::Live { expires_at, .. } => *expires_at,
            Self::Tombstone => None,
        }
    }

    pub fn get_value_bytes(&self) -> usize {
        match self {
            Self::Live { value, .. } => value.as_bytes().len(),
            Self::Tombstone => 0,
        }
    }
}
