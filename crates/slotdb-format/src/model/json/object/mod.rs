//! The tree of a [`Document`](super::Document): objects whose names and values are spans of text.

mod parser;

use bytes::Bytes;

pub(crate) use self::parser::find_quote_or_backslash;
use self::parser::parse_object;
pub use self::parser::visit_members;
use super::tokens::decode_string;
use crate::collections::HashMap;

/// An object gets a hash index once it has more members, and has been searched more often, than these.
const MAX_LINEAR_MEMBERS: usize = 16;
const MAX_LINEAR_SEARCHES: usize = 3;

/// The texts that spans refer to: the parsed value, then the names and values of updates.
#[derive(Clone, Default)]
pub(super) struct Buffers(Vec<Bytes>);

#[derive(Clone, Copy)]
pub(super) struct Span {
    pub buffer_index: u32,
    pub start: u32,
    pub end: u32,
}

#[derive(Clone)]
pub(super) enum Node {
    Text(Span),
    Object(Box<Object>),
}

#[derive(Clone)]
pub(super) struct Member {
    pub quoted_name: Span,
    /// `None` once the member is removed.
    pub value: Option<Node>,
}

#[derive(Clone)]
pub(super) struct Object {
    /// `None` once an update has entered the object, which is then written without whitespace.
    original: Option<Span>,
    members: Vec<Member>,
    /// The size of the members, each with its colon and one comma. Maintained if `original` is `None`.
    member_bytes: usize,
    search_count: usize,
    name_index: Option<Box<NameIndex>>,
}

#[derive(Clone, Default)]
struct NameIndex {
    last_members: HashMap<Bytes, usize>,
    /// For a member whose name also occurs earlier, the preceding occurrence.
    duplicates: HashMap<usize, usize>,
}

impl Buffers {
    pub fn add_text(&mut self, text: Bytes) -> Span {
        let span = Span { buffer_index: self.0.len() as u32, start: 0, end: text.len() as u32 };
        self.0.push(text);
        span
    }

    pub fn get_text(&self, span: Span) -> &[u8] {
        &self.0[span.buffer_index as usize][span.start as usize..span.end as usize]
    }

    fn decode_name(&self, quoted_name: Span) -> Bytes {
        let text = self.get_text(quoted_name);
        if text.contains(&b'\\') {
            str::from_utf8(text).ok().and_then(decode_string).unwrap_or_default().into_owned().into()
        } else {
            self.0[quoted_name.buffer_index as usize].slice_ref(&text[1..text.len() - 1])
        }
    }

    fn has_name(&self, member: &Member, name: &str) -> bool {
        let text = self.get_text(member.quoted_name);
        let content = &text[1..text.len() - 1];
        (content.first() == name.as_bytes().first() || content.first() == Some(&b'\\'))
            && member.value.is_some()
            && if content.len() > name.len() {
                content[..=name.len()].contains(&b'\\') && self.decode_name(member.quoted_name) == name
            } else {
                content == name.as_bytes() && !content.contains(&b'\\')
            }
    }
}

impl Span {
    /// This span, one separator and `next`, if that is how they lie in one buffer.
    fn join(self, next: Self) -> Option<Self> {
        (self.buffer_index == next.buffer_index && self.end + 1 == next.start).then_some(Self { end: next.end, ..self })
    }

    fn get_byte_count(self) -> usize {
        (self.end - self.start) as usize
    }
}

impl Node {
    /// `None` if the node is not an object.
    pub fn get_object(&mut self, buffers: &Buffers) -> Option<&mut Object> {
        if let Self::Text(span) = *self {
            *self = Self::Object(Box::new(parse_object(&buffers.0[span.buffer_index as usize], span)?));
        }
        if let Self::Object(object) = self { Some(object) } else { None }
    }

    /// The node's text, unless an update has changed it.
    pub fn get_span(&self) -> Option<Span> {
        match self {
            Self::Text(span) => Some(*span),
            Self::Object(object) => object.original,
        }
    }

    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Text(span) => span.get_byte_count(),
            Self::Object(object) => object.original.map_or((object.member_bytes + 1).max(2), Span::get_byte_count),
        }
    }

    pub fn append_text(&self, buffers: &Buffers, output: &mut Vec<u8>) {
        let members = match (self, self.get_span()) {
            (Self::Object(object), None) => &object.members,
            (_, span) => return output.extend_from_slice(span.map_or(&[], |span| buffers.get_text(span))),
        };
        output.push(b'{');
        let mut members = members.iter().filter(|member| member.value.is_some()).peekable();
        while let Some(member) = members.next() {
            if let Some(mut run) = member.get_compact_span() {
                // Members that only a comma separates are copied together.
                while let Some(next) = members.peek().and_then(|next| run.join(next.get_compact_span()?)) {
                    run = next;
                    members.next();
                }
                output.extend_from_slice(buffers.get_text(run));
            } else if let Some(value) = &member.value {
                output.extend_from_slice(buffers.get_text(member.quoted_name));
                output.push(b':');
                value.append_text(buffers, output);
            }
            output.push(b',');
        }
        output.pop_if(|byte| *byte == b',');
        output.push(b'}');
    }
}

impl Member {
    /// The text of an unchanged member that has no whitespace around its colon.
    fn get_compact_span(&self) -> Option<Span> {
        self.quoted_name.join(self.value.as_ref()?.get_span()?)
    }

    fn get_byte_count(&self) -> usize {
        self.value.as_ref().map_or(0, |value| self.quoted_name.get_byte_count() + value.get_byte_count() + 2)
    }
}

impl Object {
    pub fn new(original: Span, members: Vec<Member>) -> Self {
        Self { original: Some(original), members, member_bytes: 0, search_count: 0, name_index: None }
    }

    pub fn get_value(&mut self, buffers: &Buffers, name: &str) -> Option<&mut Node> {
        let index = self.find_member(buffers, name)?;
        self.members[index].value.as_mut()
    }

    /// Sets the field at `path` to `field`, creating missing objects along the path, or removes it.
    /// `None` if a value along the path is not an object.
    pub fn replace_field(&mut self, buffers: &mut Buffers, path: &str, field: Option<Span>) -> Option<()> {
        if self.original.take().is_some() {
            self.member_bytes = self.members.iter().map(Member::get_byte_count).sum();
        }
        let (name, inner_path) = path.split_once('.').map_or((path, None), |(name, inner)| (name, Some(inner)));
        let index = match (self.find_member(buffers, name), field) {
            (Some(index), _) => index,
            (None, Some(_)) => self.append_empty_object(buffers, name),
            (None, None) => return Some(()),
        };
        self.remove_duplicates(buffers, name, index);
        let member = &mut self.members[index];
        self.member_bytes -= member.get_byte_count();
        match inner_path {
            Some(inner_path) => {
                member.value.as_mut()?.get_object(buffers)?.replace_field(buffers, inner_path, field)?
            }
            None => member.value = field.map(Node::Text),
        }
        self.member_bytes += member.get_byte_count();
        Some(())
    }

    /// The index of the last member called `name`.
    fn find_member(&mut self, buffers: &Buffers, name: &str) -> Option<usize> {
        self.search_count += 1;
        if self.search_count <= MAX_LINEAR_SEARCHES || self.members.len() <= MAX_LINEAR_MEMBERS {
            return self.members.iter().rposition(|member| buffers.has_name(member, name));
        }
        let name_index = self.name_index.get_or_insert_with(|| Box::new(NameIndex::new(buffers, &self.members)));
        name_index.last_members.get(name.as_bytes()).copied().filter(|index| self.members[*index].value.is_some())
    }

    /// Returns the index of the new member.
    fn append_empty_object(&mut self, buffers: &mut Buffers, name: &str) -> usize {
        let quoted_name = buffers.add_text(serde_json::to_vec(name).expect("a string is serializable").into());
        let member = Member { quoted_name, value: Some(Node::Text(buffers.add_text(Bytes::from_static(b"{}")))) };
        if let Some(name_index) = &mut self.name_index {
            name_index.last_members.insert(buffers.decode_name(quoted_name), self.members.len());
        }
        self.member_bytes += member.get_byte_count();
        self.members.push(member);
        self.members.len() - 1
    }

    /// Removes the members called `name` that precede `last_index`.
    fn remove_duplicates(&mut self, buffers: &Buffers, name: &str, last_index: usize) {
        let indexes: Vec<usize> = match &mut self.name_index {
            Some(name_index) => {
                let first = name_index.duplicates.remove(&last_index);
                std::iter::successors(first, |index| name_index.duplicates.remove(index)).collect()
            }
            None => (0..last_index).filter(|index| buffers.has_name(&self.members[*index], name)).collect(),
        };
        for index in indexes {
            self.member_bytes -= self.members[index].get_byte_count();
            self.members[index].value = None;
        }
    }
}

impl NameIndex {
    fn new(buffers: &Buffers, members: &[Member]) -> Self {
        let mut name_index = Self::default();
        name_index.last_members.reserve(members.len());
        for (index, member) in members.iter().enumerate().filter(|(_, member)| member.value.is_some()) {
            let duplicate = name_index.last_members.insert(buffers.decode_name(member.quoted_name), index);
            name_index.duplicates.extend(duplicate.map(|duplicate| (index, duplicate)));
        }
        name_index
    }
}
