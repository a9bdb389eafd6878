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
        self.get_nested_field(path.split('.'))
    }

    /// As [`Self::get_field`], for the member names of a path.
    pub(crate) fn get_nested_field<'a>(&mut self, mut names: impl Iterator<Item = &'a str>) -> Option<Cow<'_, str>> {
        let buffers = &self.buffers;
        let node = names.try_fold(&mut self.root, |node, name| node.get_object(buffers)?.get_value(buffers, name))?;
        match node.get_span() {
            Some(span) => str::from_utf8(buffers.get_text(span)).ok().map(Cow::Borrowed),
            None => String::from_utf8(encode_node(node, buffers)).ok().map(Cow::Owned),
        }
    }

    /// Sets the field at `path` to the valid JSON text `field`, creating missing objects along the
    /// path, or removes it.
    pub fn replace_field(&mut self, path: &str, field: Option<&Bytes>) -> Result<(), EditError> {
        let span = field.map(|field| self.buffers.add_text(field.slice_ref(field.trim_ascii())));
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

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::option;
    use proptest::prelude::*;
    use serde_json::{Value as Json, json};

    use super::*;

    /// Spellings of five names.
    const NAMES: [&str; 7] = [r#""a""#, r#""\u0061""#, r#""b""#, r#""ab""#, r#""a\u0062""#, r#""q\"""#, r#""\\""#];

    fn generate_object(value: impl Strategy<Value = String>) -> impl Strategy<Value = String> {
        vec((prop::sample::select(&NAMES[..]), value), 0..24).prop_map(|members| {
            let (colon, comma) = if members.len() % 3 == 0 { (" :\t", " , ") } else { (":", ",") };
            let members: Vec<_> = members.iter().map(|(name, value)| format!("{name}{colon}{value}")).collect();
            format!("{{ {}\n}}", members.join(comma))
        })
    }

    fn generate_text() -> impl Strategy<Value = String> {
        let scalars = ["-1.5", "null", r#""}\"{, a long string: \\""#, r#"[{"a":"]"}, []]"#, "{}"];
        prop::sample::select(scalars.to_vec()).prop_map(str::to_owned).prop_recursive(2, 64, 12, generate_object)
    }

    /// Returns `false` if a value along `names` is not an object.
    fn replace_in_model(model: &mut Json, names: &[&str], field: Option<Json>) -> bool {
        let Some(object) = model.as_object_mut() else { return false };
        match (names, field) {
            ([name], Some(field)) => _ = object.insert((*name).to_owned(), field),
            ([name, ..], None) if names.len() == 1 || !object.contains_key(*name) => _ = object.remove(*name),
            (_, field) => return replace_in_model(object.entry(names[0]).or_insert(json!({})), &names[1..], field),
        }
        true
    }

    proptest! {
        #[test]
        fn reads_and_updates_agree_with_a_decoded_model(
            text in generate_object(generate_text()),
            updates in vec((vec(prop::sample::select(&["a", "b", "ab", "q\"", "\\", "new"][..]), 1..4), option::of(generate_text())), 0..80),
        ) {
            let parse_json = |text: &[u8]| serde_json::from_slice::<Json>(text).unwrap();
            let mut model = parse_json(text.as_bytes());
            let mut document = Document::new(&Value::Json(format!(" {text} ").into()));
            for (names, field) in updates {
                let (path, field) = (names.join("."), field.map(Bytes::from));
                let expected = names.iter().try_fold(&model, |value, name| value.as_object()?.get(*name));
                prop_assert_eq!(document.get_field(&path).map(|text| parse_json(text.as_bytes())), expected.cloned());
                let mut updated = document.clone();
                let is_valid = replace_in_model(&mut model, &names, field.as_deref().map(parse_json));
                prop_assert_eq!(updated.replace_field(&path, field.as_ref()).is_ok(), is_valid);
                if is_valid {
                    prop_assert_eq!(&parse_json(updated.encode_updated_value().unwrap().as_bytes()), &model);
                    document = updated;
                }
            }
        }
    }
}
