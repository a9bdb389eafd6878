//! Finds the members of an object, and of the large objects nested in it, in one scan.
//!
//! The syntax was validated when the text was stored, so the scan only matches quotes and brackets.

use memchr::memchr2;

use super::{Member, Node, Object, Span};
use crate::limits::MAX_JSON_DEPTH;

/// A smaller nested object stays text, and is scanned again if a path enters it.
const MIN_RETAINED_OBJECT_BYTES: usize = 256;
/// Up to this length, a byte loop finds the end of a string faster than a vector search.
const SHORT_STRING_BYTES: usize = 16;

/// `span` locates a value in `buffer`. `None` if it is not an object.
pub(super) fn parse_object(buffer: &[u8], span: Span) -> Option<Object> {
    let text = &buffer[..span.end as usize];
    let mut parser = Parser { text, buffer_index: span.buffer_index, offset: span.start as usize, members: Vec::new() };
    (parser.skip_separators()? == b'{').then_some(())?;
    parser.parse_members(MAX_JSON_DEPTH)?;
    Some(Object::new(span, parser.members))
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
            b'{' | b'[' => self.skip_container()?,
            b'"' => self.skip_string()?,
            _ => self.offset += self.text[start..].iter().position(|byte| matches!(byte, 0..=b' ' | b',' | b'}'))?,
        }
        Some(Node::Text(self.create_span(start)))
    }

    /// Returns the byte at the new `offset`.
    fn skip_separators(&mut self) -> Option<u8> {
        loop {
            match *self.text.get(self.offset)? {
                0..=b' ' | b',' | b':' => self.offset += 1,
                byte => return Some(byte),
            }
        }
    }

    fn skip_string(&mut self) -> Option<()> {
        self.offset += 1;
        loop {
            let rest = self.text.get(self.offset..)?;
            let near_index = rest.iter().take(SHORT_STRING_BYTES).position(|byte| matches!(byte, b'"' | b'\\'));
            let index = near_index.or_else(|| memchr2(b'"', b'\\', rest))?;
            if rest[index] == b'"' {
                self.offset += index + 1;
                return Some(());
            }
            self.offset += index + 2;
        }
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
