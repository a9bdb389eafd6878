//! Rules out most rows that fail a filter with one search of their text, which is several times faster than parsing it.

use memchr::memmem::Finder;
use memchr::{memchr, memchr3};

use super::object::find_quote_or_backslash;

/// Finds the members that can be the field at a path.
pub(crate) struct MemberFinder(Finder<'static>);

impl MemberFinder {
    pub fn new(path: &str) -> Self {
        let name = path.rsplit('.').next().unwrap_or(path);
        Self(Finder::new(format!("\"{name}\"").as_bytes()).into_owned())
    }

    /// `false` only if the JSON that `bytes` contains has no member of this name, at any depth, that `passes`.
    #[inline]
    pub fn may_have_member(&self, bytes: &[u8], mut passes: impl FnMut(&[u8]) -> bool) -> bool {
        // An escape can spell the name in another way, or hide the end of a string.
        if memchr(b'\\', bytes).is_some() {
            return true;
        }
        let mut rest = bytes;
        while let Some(offset) = self.0.find(rest) {
            if let Some(value) = rest[offset + self.0.needle().len()..].trim_ascii_start().strip_prefix(b":") {
                let value = value.trim_ascii_start();
                let token = match value {
                    [b'"', content @ ..] => find_quote_or_backslash(content).map(|length| &value[..length + 2]),
                    [b'{' | b'[', ..] => None,
                    _ => memchr3(b',', b'}', b']', value).map(|length| value[..length].trim_ascii_end()),
                };
                if token.is_none_or(&mut passes) {
                    return true;
                }
            }
            rest = &rest[offset + 1..];
        }
        false
    }
}
