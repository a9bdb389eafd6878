//! Which tables hold a checkpoint's records.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::codec::{DecodeError, append_value, decode_value};

use super::format1;
use super::info::{TableInfo, TableName};

/// A format 1 manifest starts with a varint in its shortest form, which these bytes are not.
const MANIFEST_PREFIX: [u8; 2] = [0x82, 0];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Newest first. The tables of one run are sorted and do not overlap.
    pub runs: Vec<Vec<(TableName, TableInfo)>>,
}

impl Manifest {
    pub fn encode(&self) -> Bytes {
        append_value(self, MANIFEST_PREFIX.to_vec()).into()
    }

    /// `bytes` is empty for checkpoint 0.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.strip_prefix(&MANIFEST_PREFIX) {
            Some(body) => match decode_value::<Self>(body)? {
                manifest if manifest.runs.iter().any(Vec::is_empty) => {
                    Err(DecodeError::Malformed("a run has no table".to_owned()))
                }
                manifest => Ok(manifest),
            },
            None if bytes.is_empty() => Ok(Self::default()),
            None => Ok(Self { runs: format1::decode_runs(bytes)? }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_without_a_table_is_malformed() {
        let result = Manifest::decode(&Manifest { runs: vec![Vec::new()] }.encode());
        assert_eq!(result, Err(DecodeError::Malformed("a run has no table".to_owned())));
    }
}
