//! A row's value, scanned once for any number of field reads and updates.

use std::borrow::Cow;

use bytes::Bytes;

use super::object::{Buffers, Node};
use super::validation::{decode_text, validate_depth};
use crate::limits::MAX_VALUE_BYTES;
use crate::model::{InvalidInput, Value};

/// The first access scans the text. A byte value has no fields.
#[derive(Clone)]
pub struct Document {
    buffers: Buffers,
    root: Node,
}

/// Why an update was refused. The document is then unusable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EditError {
    #[error("field {0:?} is not inside a JSON object")]
    NotAnObject(String),
    #[error("the updated value has {0} bytes; the limit is {MAX_VALUE_BYTES}")]
    TooLarge(usize),
    #[error(transparent)]
    InvalidField(#[from] InvalidInput),
}

impl Document {
    pub fn new(value: &Value) -> Self {
        let mut buffers = Buffers::default();
        let text = if let Value::Json(text) = value { text.clone() } else { Bytes::new() };
        Self { root: Node::Text(buffers.add_text(text)), buffers }
    }

    /// Scans the text now, so that clones share the work.
    pub fn scan_text(&mut self) {
        self.root.get_object(&self.buffers);
    }

    /// The text of the field at `path`. It is copied only if it is an object that was updated.
    pub fn get_field(&mut self, path: &str) -> Option<Cow<'_, str>> {
        let buffers = &self.buffers;
        let node = path
            .split('.')
            .try_fold(&mut self.root, |node, name| node.get_object(buffers)?.get_value(buffers, name))?;
        match node.get_span() {
            Some(span) => str::from_utf8(buffers.get_text(span)).ok().map(Cow::Borrowed),
            None => String::from_utf8(encode_node(node, buffers)).ok().map(Cow::Owned),
        }
    }

    /// Sets the field at `path` to the valid JSON text `field`, creating missing objects along the
    /// path, or removes it.
    pub fn replace_field(&mut self, path: &str, field: Option<&Bytes>) -> Result<(), EditError> {
        let span = field.map(|field| self.buffers.add_text(field.clone()));
        let object = self.root.get_object(&self.buffers);
        object
            .and_then(|object| object.replace_field(&mut self.buffers, path, span))
            .ok_or_else(|| EditError::NotAnObject(path.to_owned()))?;
        if self.root.get_byte_count() > MAX_VALUE_BYTES {
            return Err(EditError::TooLarge(self.root.get_byte_count()));
        }
        Ok(field.map_or(Ok(()), |field| validate_depth(decode_text(field)?, path.split('.').count()))?)
    }

    /// The value with all updates, or `None` if there was none.
    pub fn encode_updated_value(&self) -> Option<Value> {
        self.root.get_span().is_none().then(|| Value::Json(encode_node(&self.root, &self.buffers).into()))
    }
}

fn encode_node(node: &Node, buffers: &Buffers) -> Vec<u8> {
    let mut output = Vec::with_capacity(node.get_byte_count());
    node.append_text(buffers, &mut output);
    debug_assert_eq!(output.len(), node.get_byte_count());
    output
}
