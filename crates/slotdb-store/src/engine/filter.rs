//! One binary fuse filter for each table: 18 bits a key, and 1 false positive in 65,536 lookups.
//!
//! A lookup is three loads and no branch, so the cache misses of all runs overlap.
//!
//! ```text
//! filter = seed: u64 LE | segment length: u32 LE | segment count length: u32 LE | fingerprints: u16 LE...
//! ```

use std::sync::Arc;

use bytes::{Buf, BufMut};
use slatedb::{Filter, FilterBuilder, FilterPolicy, FilterQuery, RowEntry};
use slotdb_format::codec::DecodeError;
use xorf::{BinaryFuse16, Descriptor, Filter as _};
use xxhash_rust::xxh3::xxh3_64;

const POLICY_NAME: &str = "slotdb-fuse16";

pub fn hash_key(key: &[u8]) -> u64 {
    xxh3_64(key)
}

pub struct KeyFilter(BinaryFuse16);

impl KeyFilter {
    /// Decodes a table's filter section, which SlateDB frames as `LZ4(filter count: u16 | name
    /// length: u16 | name | filter length: u64 | filter) | CRC-32`, big-endian.
    pub fn decode_section(section: &[u8]) -> Result<Self, DecodeError> {
        let (compressed, checksum) = section.split_last_chunk::<4>().ok_or(DecodeError::Truncated)?;
        if crc32fast::hash(compressed) != u32::from_be_bytes(*checksum) {
            return Err(DecodeError::ChecksumMismatch);
        }
        let section = lz4_flex::block::decompress_size_prepended(compressed)
            .map_err(|error| DecodeError::Malformed(error.to_string()))?;
        let expected_prefix = [&[0, 1, 0, POLICY_NAME.len() as u8], POLICY_NAME.as_bytes()].concat();
        let filter = section.strip_prefix(&expected_prefix[..]).and_then(|rest| Self::decode(rest.get(8..)?));
        filter.ok_or_else(|| DecodeError::Malformed(format!("it has no valid {POLICY_NAME} filter")))
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let seed = bytes.try_get_u64_le().ok()?;
        let (segment_length, segment_count_length) = (bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?);
        let fingerprints: Box<[u16]> = bytes.as_chunks().0.iter().map(|pair| u16::from_le_bytes(*pair)).collect();
        let is_valid = segment_length.is_power_of_two()
            && segment_count_length.is_multiple_of(segment_length)
            && fingerprints.len() as u64 >= u64::from(segment_count_length.max(1)) + 2 * u64::from(segment_length);
        let segment_length_mask = segment_length.wrapping_sub(1);
        let descriptor = Descriptor { seed, segment_length, segment_length_mask, segment_count_length };
        is_valid.then_some(Self(BinaryFuse16 { descriptor, fingerprints }))
    }

    #[inline]
    pub fn may_contain(&self, key_hash: u64) -> bool {
        self.0.contains(&key_hash)
    }
}

/// Makes SlateDB write the filters. It never consults one, since nothing reads through it.
pub struct KeyFilterPolicy;

impl FilterPolicy for KeyFilterPolicy {
    fn name(&self) -> &str {
        POLICY_NAME
    }

    fn builder(&self) -> Box<dyn FilterBuilder> {
        Box::<KeyHashes>::default()
    }

    fn decode(&self, data: &[u8]) -> Arc<dyn Filter> {
        Arc::new(EncodedFilter(data.into()))
    }

    fn estimate_size(&self, key_count: usize) -> usize {
        key_count * 9 / 4
    }
}

#[derive(Default)]
struct KeyHashes {
    hashes: Vec<u64>,
    last_key: Vec<u8>,
}

impl FilterBuilder for KeyHashes {
    fn add_entry(&mut self, entry: &RowEntry) {
        // Readers rely on this. SlateDB keeps older versions only for snapshots, and none is ever taken.
        assert!(entry.key != self.last_key, "a table must have one version of each key");
        entry.key[..].clone_into(&mut self.last_key);
        self.hashes.push(hash_key(&entry.key));
    }

    fn build(&mut self) -> Arc<dyn Filter> {
        let mut hashes = std::mem::take(&mut self.hashes);
        hashes.sort_unstable();
        hashes.dedup();
        let BinaryFuse16 { descriptor, fingerprints } =
            BinaryFuse16::try_from(hashes).expect("construction retries 1,000 seeds and the hashes are distinct");
        let mut bytes = Vec::with_capacity(16 + 2 * fingerprints.len());
        bytes.put_u64_le(descriptor.seed);
        bytes.put_u32_le(descriptor.segment_length);
        bytes.put_u32_le(descriptor.segment_count_length);
        bytes.extend(fingerprints.iter().flat_map(|fingerprint| fingerprint.to_le_bytes()));
        Arc::new(EncodedFilter(bytes.into()))
    }
}

#[derive(Clone)]
struct EncodedFilter(Arc<[u8]>);

impl Filter for EncodedFilter {
    fn might_match(&self, _query: &FilterQuery) -> bool {
        true
    }

    fn encode(&self, writer: &mut dyn BufMut) {
        writer.put_slice(&self.0);
    }

    fn size(&self) -> usize {
        self.0.len()
    }

    fn clamp_allocated_size(&self) -> Arc<dyn Filter> {
        Arc::new(self.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filters_of_every_small_size_contain_their_keys() {
        for key_count in (1..300).chain([11_480, 11_521, 100_000]) {
            let hashes: Vec<u64> = (0..key_count).map(|index: u64| hash_key(&index.to_le_bytes())).collect();
            let mut bytes = Vec::new();
            KeyHashes { hashes: [&hashes[..], &hashes[..1]].concat(), ..KeyHashes::default() }
                .build()
                .encode(&mut bytes);
            let filter = KeyFilter::decode(&bytes).unwrap();
            assert!(hashes.iter().all(|hash| filter.may_contain(*hash)), "{key_count} keys");
            assert!(hashes.iter().filter(|hash| filter.may_contain(!**hash)).count() < 10, "{key_count} keys");
        }
    }
}
