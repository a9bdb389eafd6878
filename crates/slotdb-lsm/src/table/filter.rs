//! One binary fuse filter for each table: 18 bits a key, and 1 false positive in 65,536 lookups.
//!
//! ```text
//! filter = seed: u64 LE | segment length: u32 LE | segment count length: u32 LE | fingerprints: u16 LE...
//! ```

use bytes::BufMut;
use xorf::BinaryFuse16;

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
