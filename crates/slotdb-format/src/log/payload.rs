//! The compression of a batch's entries. Part of the stored format.
//!
//! A payload is an LZ4 block or, from cluster version 5, a Zstandard frame. No LZ4 block starts with Zstandard's magic
//! number, which would be a match at an offset of at least 253 after two literals.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

use crate::codec::DecodeError;

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const ZSTD_LEVEL: i32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayloadCodec {
    Lz4,
    /// Slower, and a fifth smaller for the entries of an on-sale. See `journal/leader-pipeline.md`.
    Zstd,
}

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(ZSTD_LEVEL).expect("the level is valid").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(super) fn compress_payload(codec: PayloadCodec, bytes: &[u8]) -> Vec<u8> {
    match codec {
        PayloadCodec::Lz4 => lz4_flex::block::compress(bytes),
        PayloadCodec::Zstd => {
            let result = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(bytes));
            let mut payload = result.expect("the buffer has the maximum size");
            payload.shrink_to_fit();
            payload
        }
    }
}

/// Fails if the result would exceed `max_bytes`.
pub(super) fn decompress_payload(payload: &[u8], max_bytes: usize) -> Result<Vec<u8>, DecodeError> {
    let result = match payload.starts_with(&ZSTD_MAGIC) {
        true => DECOMPRESSOR
            .with_borrow_mut(|decompressor| decompressor.decompress(payload, max_bytes))
            .map_err(|error| error.to_string()),
        false => lz4_flex::block::decompress(payload, max_bytes).map_err(|error| error.to_string()),
    };
    result.map_err(DecodeError::Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_codec_is_recognized_and_bounded() {
        for bytes in [b"seat 42 ".repeat(1000), ZSTD_MAGIC.to_vec()] {
            for codec in [PayloadCodec::Lz4, PayloadCodec::Zstd] {
                let payload = compress_payload(codec, &bytes);
                assert_eq!(payload.starts_with(&ZSTD_MAGIC), codec == PayloadCodec::Zstd);
                assert_eq!(decompress_payload(&payload, bytes.len()).as_ref(), Ok(&bytes));
                assert!(decompress_payload(&payload, bytes.len() - 1).is_err());
                assert_ne!(decompress_payload(&payload[..payload.len() - 1], bytes.len()).as_ref(), Ok(&bytes));
            }
        }
    }
}
