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
                manifest if manifest.runs.iter().flatten().any(|(_, info)| info.get_metadata_range().is_empty()) => {
                    Err(DecodeError::Malformed("a table ends before its index and filter".to_owned()))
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
    use slotdb_format::block::Extent;

    use super::*;
    use crate::table::info::TableSummary;

    #[test]
    fn table_that_ends_before_its_metadata_or_exceeds_any_object_is_malformed() {
        for (byte_count, is_valid) in [(99, false), (200, true), (u64::MAX, false)] {
            let (key, extent) = ((0u8, ""), Extent { offset: 100, length: 50, checksum: 0 });
            let info = (1u8, byte_count, key, key, [0u8; 7], TableSummary::default(), extent, extent);
            let name = TableName { generation: Default::default(), id: 1 };
            let bytes = append_value(&vec![vec![(name, info)]], MANIFEST_PREFIX.to_vec());
            assert_eq!(Manifest::decode(&bytes).is_ok(), is_valid, "{byte_count} bytes");
        }
    }

    #[test]
    fn run_without_a_table_is_malformed() {
        let result = Manifest::decode(&Manifest { runs: vec![Vec::new()] }.encode());
        assert_eq!(result, Err(DecodeError::Malformed("a run has no table".to_owned())));
    }
}
