//! What resolves a write whose outcome is unknown.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use slotdb_format::ids::IntentId;
use slotdb_format::model::InvalidInput;

/// The id of an intent, with its idempotency key. Another intent with that key may have committed, or may still commit,
/// so aborting this one does not settle the write. The text is the intent id, then a colon and the key in hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteId {
    pub intent_id: IntentId,
    pub idempotency_key: Option<Arc<str>>,
}

impl From<IntentId> for WriteId {
    fn from(intent_id: IntentId) -> Self {
        Self { intent_id, idempotency_key: None }
    }
}

impl fmt::Display for WriteId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.intent_id)?;
        self.idempotency_key.iter().try_for_each(|key| write!(formatter, ":{}", hex::encode(&**key)))
    }
}

impl FromStr for WriteId {
    type Err = InvalidInput;

    fn from_str(text: &str) -> Result<Self, InvalidInput> {
        let (id_text, key_text) = text.split_once(':').map_or((text, None), |(id, key)| (id, Some(key)));
        let parse_key = |key_text| {
            let key = hex::decode(key_text).ok().and_then(|bytes| String::from_utf8(bytes).ok());
            key.map(Arc::from)
                .ok_or_else(|| InvalidInput(format!("id {text:?} has no hexadecimal UTF-8 after its colon")))
        };
        let intent_id = id_text.parse::<IntentId>().map_err(|error| InvalidInput(error.to_string()))?;
        Ok(Self { intent_id, idempotency_key: key_text.map(parse_key).transpose()? })
    }
}
