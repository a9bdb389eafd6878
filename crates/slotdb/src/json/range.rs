//! A scanned range and its snapshot as an opaque token, for cursors and range checks.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use slotdb_format::codec::{append_value, decode_value};

use crate::{Check, InvalidInput};

/// URL-safe text for a [`Check::RangeUnchanged`], whose bounds need not be valid keys.
pub fn encode_range_token(check: &Check) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(append_value(check, Vec::new()))
}

pub fn decode_range_token(token: &str) -> Result<Check, InvalidInput> {
    let check = BASE64_URL_SAFE_NO_PAD.decode(token).ok().and_then(|bytes| decode_value(&bytes).ok());
    check
        .filter(|check| matches!(check, Check::RangeUnchanged { .. }))
        .ok_or_else(|| InvalidInput::new("the text is not a token that a scan returned"))
}
