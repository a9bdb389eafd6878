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

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::state::order::TreeKey;

    proptest! {
        #[test]
        fn prefixes_order_keys_as_their_bytes_do(shared in vec(0..2u8, 10..18), suffixes in [vec(0..2u8, 0..4), vec(0..2u8, 0..4)]) {
            let [left, right] = suffixes.map(|suffix| [&shared[..], &suffix].concat());
            prop_assert_eq!(KeyPrefix::new(&left).compare(KeyPrefix::new(&right), || left.cmp(&right)), left.cmp(&right));
        }

        #[test]
        fn tree_keys_order_keys_as_their_bytes_do(shared in vec(0..2u8, 18..26), suffixes in [vec(0..2u8, 0..4), vec(0..2u8, 0..4)]) {
            let [left, right] = suffixes.map(|suffix| [&shared[..], &suffix].concat());
            prop_assert_eq!(TreeKey::new(&left).cmp(&TreeKey::new(&right)), left.cmp(&right));
        }
    }
}
