//! Compression and checksums of the parts of tables and segments.
//!
//! ```text
//! section = uncompressed length: u32 LE | LZ4 block
//! ```

use xxhash_rust::xxh3::xxh3_64;

use crate::block::Extent;
use crate::codec::DecodeError;

/// Reuses one output buffer.
#[derive(Default)]
pub struct Compressor {
    buffer: Vec<u8>,
}

impl Compressor {
    pub fn compress(&mut self, bytes: &[u8]) -> &[u8] {
        let capacity = 4 + lz4_flex::block::get_maximum_output_size(bytes.len());
        self.buffer.resize(capacity.max(self.buffer.len()), 0);
        let (prefix, output) = self.buffer.split_at_mut(4);
        prefix.copy_from_slice(&u32::try_from(bytes.len()).expect("a section is under 4 GiB").to_le_bytes());
        let length = lz4_flex::block::compress_into(bytes, output).expect("the buffer has the maximum size");
        &self.buffer[..4 + length]
    }
}

pub fn create_extent(offset: u64, stored: &[u8]) -> Extent {
    Extent { offset, length: stored.len() as u64, checksum: xxh3_64(stored) }
}

pub fn verify_checksum(stored: &[u8], checksum: u64) -> Result<&[u8], DecodeError> {
    if xxh3_64(stored) == checksum { Ok(stored) } else { Err(DecodeError::ChecksumMismatch) }
}

/// `stored` has passed its checksum.
pub fn decompress(stored: &[u8]) -> Result<Vec<u8>, DecodeError> {
    lz4_flex::block::decompress_size_prepended(stored).map_err(|error| DecodeError::Malformed(error.to_string()))
}

pub fn decode_section(stored: &[u8], checksum: u64) -> Result<Vec<u8>, DecodeError> {
    decompress(verify_checksum(stored, checksum)?)
}
