//! JSON that passes through `serde_json` as text, whatever its member names.
//!
//! `serde_json` marks raw text with a reserved member name. Its `RawValue` refuses a value that has this name, and its
//! `Value` replaces the object with the name's content. A row may have any name, so these types use the marker directly.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error as _, IgnoredAny, MapAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value as Json;

use crate::limits::MAX_JSON_DEPTH;

const RAW_MARKER: &str = "$serde_json::private::RawValue";

/// One JSON value without surrounding white space. `S` is `String` or `&str`.
#[derive(Clone, Copy, Debug)]
pub struct JsonText<S = String>(pub(crate) S);

impl<S: AsRef<str>> JsonText<S> {
    pub fn get(&self) -> &str {
        self.0.as_ref()
    }

    pub fn into_inner(self) -> S {
        self.0
    }
}

impl<'de, S: Deserialize<'de>> Deserialize<'de> for JsonText<S> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut entries =
            deserializer.deserialize_newtype_struct(RAW_MARKER, EntriesVisitor::<IgnoredAny, S>(PhantomData))?;
        entries.pop().map(|(_, text)| Self(text)).ok_or_else(|| D::Error::custom("expected JSON text"))
    }
}

impl<S: AsRef<str>> Serialize for JsonText<S> {
    fn serialize<T: Serializer>(&self, serializer: T) -> Result<T::Ok, T::Error> {
        let mut marked = serializer.serialize_struct(RAW_MARKER, 1)?;
        marked.serialize_field(RAW_MARKER, self.get())?;
        marked.end()
    }
}

/// All members of an object, in their order.
#[derive(Debug)]
pub struct JsonMembers<S = String>(pub Vec<(String, JsonText<S>)>);

impl<'de, S: Deserialize<'de>> Deserialize<'de> for JsonMembers<S> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(EntriesVisitor(PhantomData)).map(Self)
    }
}

struct EntriesVisitor<K, V>(PhantomData<(K, V)>);

impl<'de, K: Deserialize<'de>, V: Deserialize<'de>> Visitor<'de> for EntriesVisitor<K, V> {
    type Value = Vec<(K, V)>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }
}

/// As `serde_json::from_slice`, but every object stays an object.
pub(crate) fn parse_tree(text: &[u8]) -> serde_json::Result<Json> {
    // The name contains a `$`, perhaps escaped.
    if memchr::memchr(b'$', text).is_none() && memchr::memmem::find(text, br"\u0024").is_none() {
        return serde_json::from_slice(text);
    }
    parse_subtree(serde_json::from_slice(text)?, MAX_JSON_DEPTH)
}

fn parse_subtree(JsonText(text): JsonText<&str>, remaining_depth: usize) -> serde_json::Result<Json> {
    if !text.starts_with(['{', '[']) {
        return serde_json::from_str(text);
    }
    let depth = remaining_depth.checked_sub(1).ok_or_else(|| serde_json::Error::custom("nested too deeply"))?;
    if text.starts_with('[') {
        return serde_json::from_str::<Vec<_>>(text)?.into_iter().map(|child| parse_subtree(child, depth)).collect();
    }
    let JsonMembers(members) = serde_json::from_str(text)?;
    members.into_iter().map(|(name, child)| Ok((name, parse_subtree(child, depth)?))).collect()
}
