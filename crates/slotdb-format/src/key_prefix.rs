//! Fixed-size key prefixes, which order most keys by integer comparison, without following a pointer.

use std::cmp::Ordering;

/// The result of [`encode_key_prefix`] in 16 bytes. A lower prefix means a lower key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyPrefix(u128);

impl KeyPrefix {
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        Self(u128::from_be_bytes(encode_key_prefix(key)))
    }

    /// Calls `compare_keys` only if the prefixes are equal and do not hold their whole keys.
    #[inline]
    pub fn compare(self, other: Self, compare_keys: impl FnOnce() -> Ordering) -> Ordering {
        let is_truncated = usize::from(self.0 as u8) == size_of::<Self>();
        if self == other && is_truncated { compare_keys() } else { self.cmp(&other) }
    }
}

/// The first `BYTES - 1` bytes of `key`, padded with zeros, then its length, which is capped at `BYTES`.
/// A lower result means a lower key. Keys with equal results are equal unless their length was capped.
#[inline]
pub fn encode_key_prefix<const BYTES: usize>(key: &[u8]) -> [u8; BYTES] {
    let (mut bytes, length) = ([0; BYTES], key.len().min(BYTES));
    bytes[..length].copy_from_slice(&key[..length]);
    bytes[BYTES - 1] = length as u8;
    bytes
}
