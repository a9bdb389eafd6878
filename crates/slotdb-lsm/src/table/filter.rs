//! One binary fuse filter for each table: 18 bits a key, and 1 false positive in 65,536 lookups.
//!
//! ```text
//! filter = seed: u64 LE | segment length: u32 LE | segment count length: u32 LE | fingerprints: u16 LE...
//! ```

use bytes::{Buf, BufMut};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::KeyspaceId;
use xorf::{BinaryFuse16, Descriptor, Filter};

use super::section::verify_checksum;
use super::{TableFormat, TableInfo, format1};
use crate::KeyHash;

pub struct TableFilter {
    format: TableFormat,
    filter: BinaryFuse16,
}

impl TableFilter {
    /// `stored` is the extent `info.filter` of the object.
    pub fn decode(info: &TableInfo, stored: &[u8]) -> Result<Self, DecodeError> {
        let filter = match info.format {
            TableFormat::Format1 => decode_filter(&format1::decode_filter(stored)?),
            TableFormat::Format2 => decode_filter(verify_checksum(stored, info.filter.checksum)?),
        };
        let filter = filter.ok_or_else(|| DecodeError::Malformed("its filter has invalid dimensions".to_owned()))?;
        Ok(Self { format: info.format, filter })
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.filter.fingerprints)
    }

    /// `hash` is that of `keyspace` and `key`.
    #[inline]
    pub fn may_contain(&self, keyspace: KeyspaceId, key: &[u8], hash: KeyHash) -> bool {
        self.may_contain_hash(self.convert_hash(keyspace, key, hash))
    }

    /// The argument of `may_contain_hash` for a key.
    #[inline]
    pub fn convert_hash(&self, keyspace: KeyspaceId, key: &[u8], hash: KeyHash) -> u64 {
        match self.format {
            TableFormat::Format1 => format1::hash_key(keyspace, key),
            TableFormat::Format2 => hash.0,
        }
    }

    /// Three loads and no branch.
    #[inline]
    pub fn may_contain_hash(&self, hash: u64) -> bool {
        self.filter.contains(&hash)
    }
}

fn decode_filter(mut bytes: &[u8]) -> Option<BinaryFuse16> {
    let seed = bytes.try_get_u64_le().ok()?;
    let (segment_length, segment_count_length) = (bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?);
    let fingerprints: Box<[u16]> = bytes.as_chunks().0.iter().map(|pair| u16::from_le_bytes(*pair)).collect();
    let is_valid = segment_length.is_power_of_two()
        && segment_count_length.is_multiple_of(segment_length)
        && fingerprints.len() as u64 >= u64::from(segment_count_length.max(1)) + 2 * u64::from(segment_length);
    let segment_length_mask = segment_length.wrapping_sub(1);
    let descriptor = Descriptor { seed, segment_length, segment_length_mask, segment_count_length };
    is_valid.then_some(BinaryFuse16 { descriptor, fingerprints })
}

pub fn encode_filter(mut hashes: Vec<u64>) -> Vec<u8> {
    hashes.sort_unstable();
    hashes.dedup();
    let BinaryFuse16 { descriptor, fingerprints } =
        BinaryFuse16::try_from(hashes).expect("construction retries 1,000 seeds and the hashes are distinct");
    let mut bytes = Vec::with_capacity(16 + 2 * fingerprints.len());
    bytes.put_u64_le(descriptor.seed);
    bytes.put_u32_le(descriptor.segment_length);
    bytes.put_u32_le(descriptor.segment_count_length);
    bytes.extend(fingerprints.iter().flat_map(|fingerprint| fingerprint.to_le_bytes()));
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filters_of_every_small_size_contain_their_keys() {
        for key_count in (1..300).chain([11_480, 11_521, 100_000]) {
            let hash_key = |index: u64| KeyHash::new(KeyspaceId(1), &index.to_le_bytes()).0;
            let hashes: Vec<u64> = (0..key_count).map(hash_key).collect();
            let filter = decode_filter(&encode_filter([&hashes[..], &hashes[..1]].concat())).unwrap();
            assert!(hashes.iter().all(|hash| filter.contains(hash)), "{key_count} keys");
            assert!(hashes.iter().filter(|hash| filter.contains(&!**hash)).count() < 10, "{key_count} keys");
        }
    }
}
