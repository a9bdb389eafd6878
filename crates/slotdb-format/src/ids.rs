//! Identifiers and counters, one type for each meaning.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

macro_rules! define_counter {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl $name {
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl std::ops::Add<u64> for $name {
            type Output = Self;

            fn add(self, count: u64) -> Self {
                Self(self.0.saturating_add(count))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

macro_rules! define_random_id {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "postcard::fixint::le")] pub u128);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:032x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({:x})", stringify!($name), self.0)
            }
        }
    };
}

define_counter! {
    /// The number of a log entry. The first entry is 1; position 0 is the empty database.
    Position
}
define_counter! {
    /// The number of a log object. The first slot is 0.
    SlotNumber
}
define_counter! {
    /// The number of a checkpoint. Checkpoint 0 is the empty database and has no object.
    CheckpointNumber
}
define_counter! {
    /// The number that a writer gives an intent.
    Sequence
}
define_counter! {
    /// A table or secondary index. Each owns one range of the state's keys.
    KeyspaceId
}
define_counter! {
    /// Matches a response to its request on one connection.
    RequestId
}
define_counter! {
    /// A connection of one node. Never reused within a process.
    ConnectionId
}

define_random_id! {
    /// One client instance in one process.
    WriterId
}
define_random_id! {
    /// One run of one node process.
    NodeId
}
define_random_id! {
    /// Chosen when a database is created, so that processes of two databases never mix.
    DatabaseId
}

impl KeyspaceId {
    /// Lower keyspaces are reserved.
    pub const FIRST_USER: Self = Self(16);
}

/// One leader's run of slots. Epochs that took effect are ordered by `claim_slot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EpochId {
    pub claim_slot: SlotNumber,
    pub node_id: NodeId,
}

/// Identifies an intent across retries, nodes and paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IntentId {
    pub writer_id: WriterId,
    pub sequence: Sequence,
}

impl fmt::Display for IntentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.writer_id, self.sequence)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("intent id {0:?} is not 32 hexadecimal digits, a hyphen and a decimal sequence number")]
pub struct ParseIntentIdError(String);

impl FromStr for IntentId {
    type Err = ParseIntentIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_parts = || {
            let (writer, sequence) = text.split_once('-').filter(|(writer, _)| writer.len() == 32)?;
            Some(Self {
                writer_id: WriterId(u128::from_str_radix(writer, 16).ok()?),
                sequence: Sequence(sequence.parse().ok()?),
            })
        };
        parse_parts().ok_or_else(|| ParseIntentIdError(text.to_owned()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("database id {0:?} is not 32 hexadecimal digits; `slotdb status` shows it")]
pub struct ParseDatabaseIdError(String);

impl FromStr for DatabaseId {
    type Err = ParseDatabaseIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_well_formed = text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let id = u128::from_str_radix(text, 16).ok().filter(|_| is_well_formed);
        id.map(Self).ok_or_else(|| ParseDatabaseIdError(text.to_owned()))
    }
}
