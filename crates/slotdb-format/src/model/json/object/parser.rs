//! Finds the members of an object, and of the large objects nested in it, in one scan.
//!
//! The syntax was validated when the text was stored, so the scan only matches quotes and brackets.

use memchr::memchr2;

use super::{Member, Node, Object, Span, decode_string};
use crate::limits::MAX_JSON_DEPTH;

/// A smaller nested object stays text, and is scanned again if a path enters it.
const MIN_RETAINED_OBJECT_BYTES: usize = 256;
/// Up to this many words, a search of each finds the end of a string faster than a vector search.
const SHORT_STRING_WORDS: usize = 5;

/// `span` locates a value in `buffer`. `None` if it is not an object.
pub(super) fn parse_object(buffer: &[u8], span: Span) -> Option<Object> {
    let text = &buffer[..span.end as usize];
    let mut parser = Parser { text, buffer_index: span.buffer_index, offset: span.start as usize, members: Vec::new() };
    (parser.skip_separators()? == b'{').then_some(())?;
    parser.parse_members(MAX_JSON_DEPTH)?;
    Some(Object::new(span, parser.members))
}

/// Calls `visit` with the decoded name and the text of each member of `text`, in order, and allocates nothing unless a
/// name has an escape. `text` is valid JSON, and has no member unless it is an object.
#[inline]
pub fn visit_members<'a>(text: &'a [u8], mut visit: impl FnMut(&[u8], &'a [u8])) {
    let mut parser = Parser { text, buffer_index: 0, offset: 0, members: Vec::new() };
    let mut parse = || {
        (parser.skip_separators()? == b'{').then_some(())?;
        parser.offset += 1;
        while parser.skip_separators()? == b'"' {
            let name_start = parser.offset;
            let (has_escape, name_end) = (parser.skip_string()?, parser.offset);
            let (first_byte, value_start) = (parser.skip_separators()?, parser.offset);
            parser.skip_value(first_byte)?;
            let decoded_name;
            let name = if has_escape {
                decoded_name = decode_string(str::from_utf8(&text[name_start..name_end]).ok()?)?;
                &decoded_name[..]
            } else {
                &text[name_start + 1..name_end - 1]
            };
            visit(name, &text[value_start..parser.offset]);
        }
        Some(())
    };
    parse();
}

#[inline(always)]
pub(crate) fn find_quote_or_backslash(text: &[u8]) -> Option<usize> {
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    // The lowest set bit is the top bit of the first byte that equals `byte`.
    let mark_byte = |word: u64, byte: u8| {
        let difference = word ^ (ONES * u64::from(byte));
        difference.wrapping_sub(ONES) & !difference & (ONES << 7)
    };
    for (index, word) in text.as_chunks::<8>().0.iter().take(SHORT_STRING_WORDS).enumerate() {
        let word = u64::from_le_bytes(*word);
        let marks = mark_byte(word, b'"') | mark_byte(word, b'\\');
        if marks != 0 {
            return Some(index * 8 + marks.trailing_zeros() as usize / 8);
        }
    }
    memchr2(b'"', b'\\', text)
}

struct Parser<'a> {
    text: &'a [u8],
    buffer_index: u32,
    offset: usize,
    /// The members of every object that is open at `offset`, outermost first.
    members: Vec<Member>,
}

impl Parser<'_> {
    /// Consumes the object that starts at `offset`, and pushes its members.
    fn parse_members(&mut self, remaining_depth: usize) -> Option<()> {
        self.offset += 1;
        while self.skip_separators()? == b'"' {
            let name_start = self.offset;
            self.skip_string()?;
            let quoted_name = self.create_span(name_start);
            let value = self.parse_value(remaining_depth)?;
            self.members.push(Member { quoted_name, value: Some(value) });
        }
        self.offset += 1;
        Some(())
    }

    fn parse_value(&mut self, remaining_depth: usize) -> Option<Node> {
        let first_byte = self.skip_separators()?;
        let start = self.offset;
        match first_byte {
            b'{' if remaining_depth > 0 => {
                let outer_member_count = self.members.len();
                self.parse_members(remaining_depth - 1)?;
                if self.offset - start >= MIN_RETAINED_OBJECT_BYTES {
                    let members = self.members.split_off(outer_member_count);
                    return Some(Node::Object(Box::new(Object::new(self.create_span(start), members))));
                }
                self.members.truncate(outer_member_count);
            }
            _ => self.skip_value(first_byte)?,
        }
        Some(Node::Text(self.create_span(start)))
    }

    /// Returns the byte at the new `offset`.
    #[inline(always)]
    fn skip_separators(&mut self) -> Option<u8> {
        loop {
            match *self.text.get(self.offset)? {
                0..=b' ' | b',' | b':' => self.offset += 1,
                byte => return Some(byte),
            }
        }
    }

    /// Returns whether the string has an escape.
    #[inline(always)]
    fn skip_string(&mut self) -> Option<bool> {
        let mut has_escape = false;
        self.offset += 1;
        loop {
            let rest = self.text.get(self.offset..)?;
            let index = find_quote_or_backslash(rest)?;
            if rest[index] == b'"' {
                self.offset += index + 1;
                return Some(has_escape);
            }
            (self.offset, has_escape) = (self.offset + index + 2, true);
        }
    }

    /// `first_byte` is the one at `offset`.
    #[inline(always)]
    fn skip_value(&mut self, first_byte: u8) -> Option<()> {
        match first_byte {
            b'{' | b'[' => self.skip_container()?,
            b'"' => _ = self.skip_string()?,
            _ => {
                self.offset +=
                    self.text[self.offset..].iter().position(|byte| matches!(byte, 0..=b' ' | b',' | b'}'))?
            }
        }
        Some(())
    }

    fn skip_container(&mut self) -> Option<()> {
        let mut depth = 0usize;
        loop {
            match self.text.get(self.offset)? {
                b'"' => {
                    self.skip_string()?;
                    continue;
                }
                b'[' | b'{' => depth += 1,
                b']' | b'}' => depth -= 1,
                _ => {}
            }
            self.offset += 1;
            if depth == 0 {
                return Some(());
            }
        }
    }

    /// The text from `start` to `offset`.
    fn create_span(&self, start: usize) -> Span {
        Span { buffer_index: self.buffer_index, start: start as u32, end: self.offset as u32 }
    }
}
