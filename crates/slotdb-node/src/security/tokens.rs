//! The formats of token files.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use slotdb_net::split_token_lines;

use super::access::Rights;

/// Tokens are compared by their SHA-256, so the time of a lookup reveals nothing about them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenHash(#[serde(with = "hex")] [u8; 32]);

impl TokenHash {
    pub fn new(token: &str) -> Self {
        Self(Sha256::digest(token).into())
    }
}

/// The content of `tokens.json`, by name.
pub type NamedTokens = BTreeMap<String, NamedToken>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedToken {
    /// Oldest first. There are several during a rotation.
    pub sha256: Vec<TokenHash>,
    pub rights: Rights,
}

pub fn parse_named_tokens(text: &str) -> Result<NamedTokens, String> {
    serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|error| error.to_string())
}

/// The hash of each word outside a comment, and each quoted hash, in the `text` of a file that may be invalid.
pub fn find_token_hashes(text: &str) -> impl Iterator<Item = TokenHash> {
    let quoted_hashes = text.split('"').filter_map(|digits| hex::FromHex::from_hex(digits).ok().map(TokenHash));
    split_token_lines(text).flatten().map(TokenHash::new).chain(quoted_hashes)
}
