//! Rules out most rows that fail a filter with one search of their text, which is several times faster than parsing it.

use memchr::memmem::Finder;
use memchr::{memchr, memchr3};

use super::object::find_quote_or_backslash;

/// Finds the members that can be the field at a path.
pub(crate) struct MemberFinder {
    quoted_name: Finder<'static>,
    /// The only string that passes, with its closing quote.
    expected_string: Option<Vec<u8>>,
}

/// The search of some consecutive rows. It keeps each result until that is passed, so it reads no byte again.
pub struct CandidateSearch<'a> {
    bytes: &'a [u8],
    escape_offset: Option<usize>,
    member_offset: Option<usize>,
}

impl<'a> CandidateSearch<'a> {
    /// `bytes` contains the values of the rows, with any other bytes between them.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, escape_offset: None, member_offset: None }
    }
}

impl MemberFinder {
    /// If there is an `expected_string`, no other string passes.
    pub fn new(path: &str, expected_string: Option<&[u8]>) -> Self {
        let name = path.rsplit('.').next().unwrap_or(path);
        let expected_string = expected_string.filter(|content| find_quote_or_backslash(content).is_none());
        Self {
            quoted_name: Finder::new(format!("\"{name}\"").as_bytes()).into_owned(),
            expected_string: expected_string.map(|content| [content, b"\""].concat()),
        }
    }

    /// No value between `start` and the returned offset has a member of this name, at any depth, that `passes`.
    /// `start` does not decrease during a `search`.
    #[inline]
    pub fn find_candidate(
        &self,
        search: &mut CandidateSearch<'_>,
        start: usize,
        passes: impl FnMut(&[u8]) -> bool,
    ) -> usize {
        let rest = &search.bytes[start..];
        // An escape can spell the name in another way, or hide the end of a string.
        let escape_offset = search.escape_offset.filter(|offset| *offset >= start);
        let escape_offset = escape_offset.unwrap_or_else(|| start + memchr(b'\\', rest).unwrap_or(rest.len()));
        let member_offset = search.member_offset.filter(|offset| *offset >= start);
        let member_offset =
            member_offset.unwrap_or_else(|| start + self.find_member(rest, passes).unwrap_or(rest.len()));
        (search.escape_offset, search.member_offset) = (Some(escape_offset), Some(member_offset));
        escape_offset.min(member_offset)
    }

    #[inline]
    fn find_member(&self, bytes: &[u8], mut passes: impl FnMut(&[u8]) -> bool) -> Option<usize> {
        let mut start = 0;
        loop {
            let offset = start + self.quoted_name.find(&bytes[start..])?;
            let after_name = bytes[offset + self.quoted_name.needle().len()..].trim_ascii_start();
            let may_pass = |value: &[u8]| match (value, &self.expected_string) {
                ([b'"', content @ ..], Some(expected)) => content.starts_with(expected),
                ([b'"', content @ ..], None) => find_quote_or_backslash(content)
                    .is_none_or(|length| content[length] != b'"' || passes(&value[..length + 2])),
                ([b'{' | b'[', ..], _) => true,
                _ => memchr3(b',', b'}', b']', value).is_none_or(|length| passes(value[..length].trim_ascii_end())),
            };
            if after_name.strip_prefix(b":").map(<[u8]>::trim_ascii_start).is_some_and(may_pass) {
                return Some(offset);
            }
            start = offset + 1;
        }
    }
}
