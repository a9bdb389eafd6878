//! A compressed response is `COMPRESSED_TAG`, the size of the response, and its LZ4 block. See `journal/rate-limits.md`.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use crate::codec::{DecodeError, append_value, take_value};

/// No variant of [`super::ClientResponse`] has this index.
const COMPRESSED_TAG: u8 = 127;
/// A smaller response saves no packet. A larger one would delay the other connections of its thread.
const COMPRESSED_SIZES: RangeInclusive<usize> = 2 << 10..=64 << 10;

/// `None` if `body` has another size, or shrinks by less than an eighth.
pub fn compress_response(body: &[u8]) -> Option<Vec<u8>> {
    if !COMPRESSED_SIZES.contains(&body.len()) {
        return None;
    }
    let max_block_bytes = lz4_flex::block::get_maximum_output_size(body.len());
    let mut bytes = append_value(&(COMPRESSED_TAG, body.len()), Vec::with_capacity(size_of::<u64>() + max_block_bytes));
    let header_bytes = bytes.len();
    bytes.resize(header_bytes + max_block_bytes, 0);
    let block_bytes = lz4_flex::block::compress_into(body, &mut bytes[header_bytes..]).ok()?;
    bytes.truncate(header_bytes + block_bytes);
    (bytes.len() < body.len() - body.len() / 8).then_some(bytes)
}

/// Returns `body` itself unless it is a result of [`compress_response`].
pub fn decompress_response(body: &[u8]) -> Result<Cow<'_, [u8]>, DecodeError> {
    let [COMPRESSED_TAG, fields @ ..] = body else { return Ok(Cow::Borrowed(body)) };
    let (size_bytes, block) = take_value::<usize>(fields)?;
    if !COMPRESSED_SIZES.contains(&size_bytes) {
        return Err(DecodeError::Malformed(format!("a compressed response has {size_bytes} bytes")));
    }
    let result = lz4_flex::block::decompress(block, size_bytes);
    result.map(Cow::Owned).map_err(|error| DecodeError::Malformed(error.to_string()))
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn only_a_response_that_shrinks_is_compressed_and_damage_is_an_error() {
        let body = br#"{"cart":"c0ffee"}"#.repeat(200);
        let compressed = compress_response(&body).unwrap();
        assert!(compressed.len() < body.len() / 10);
        assert_eq!(decompress_response(&compressed).unwrap(), body);
        assert!(matches!(decompress_response(&body), Ok(Cow::Borrowed(_))));
        assert!(decompress_response(&compressed[..compressed.len() - 1]).is_err());
        assert!(decompress_response(&append_value(&(COMPRESSED_TAG, usize::MAX), Vec::new())).is_err());

        let random = Vec::from_iter((0..1000u32).flat_map(|index| xxh3_64(&index.to_le_bytes()).to_le_bytes()));
        assert_eq!([&random[..], &body[..100], &body.repeat(100)].map(compress_response), [None, None, None]);
    }
}
