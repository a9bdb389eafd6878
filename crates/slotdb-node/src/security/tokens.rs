//! The formats of token files.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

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
    split_lines(text).flatten().map(TokenHash::new).chain(quoted_hashes)
}

/// The words of each line, up to its comment.
fn split_lines(text: &str) -> impl Iterator<Item = impl Iterator<Item = &str>> {
    let lines = text.trim_start_matches('\u{feff}').lines();
    lines.map(|line| line.split_whitespace().take_while(|word| !word.starts_with('#')))
}

/// Parses the `text` of a token file, for nodes and clients. A line holds at most one token, and a
/// word that starts with `#` begins a comment.
pub fn parse_tokens(text: &str) -> Result<Vec<String>, String> {
    let mut tokens = Vec::new();
    for (line_number, mut words) in (1..).zip(split_lines(text)) {
        tokens.extend(words.next().map(str::to_owned));
        if words.next().is_some() {
            return Err(format!(
                "line {line_number} has more than one word; put each token on its own line, and # before a comment"
            ));
        }
    }
    Ok(tokens)
}
