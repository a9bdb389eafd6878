//! The tokens that a node accepts. A file that is invalid adds none, and still revokes those that it no longer lists.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use slotdb_format::time::Timestamp;
use slotdb_format::writer_day::WriterOwner;
use slotdb_net::parse_tokens;
use tokio_util::sync::CancellationToken;

use super::access::{Access, Permission};
use super::files::{Files, NAMED_TOKENS_FILE, PEER_TOKEN_FILE};
use super::tokens::{TokenHash, find_token_hashes, parse_named_tokens};

const MIN_TOKEN_BYTES: usize = 16;

/// What an accepted token permits, and until when.
#[derive(Clone, Debug)]
pub struct Grant {
    pub access: Access,
    /// Identifies the writer ids of the token's clients. `None` if no token was presented.
    pub owner: Option<WriterOwner>,
    /// When this node started to accept the token with `access`.
    pub granted_at: Instant,
    /// The operator gave the token `access` at or before this time of the machine's wall clock.
    pub issue_time: Timestamp,
    /// Cancelled when the token is removed or `access` changes.
    pub revocation: CancellationToken,
    /// Cancelled when the token is removed or loses a right, also if it has gained others since this grant.
    pub rights_loss: CancellationToken,
}

impl From<Access> for Grant {
    fn from(access: Access) -> Self {
        let (revocation, rights_loss) = Default::default();
        Self {
            access,
            owner: None,
            granted_at: Instant::now(),
            issue_time: slotdb_store::read_wall_clock(),
            revocation,
            rights_loss,
        }
    }
}

pub(super) type Grants = HashMap<TokenHash, Grant>;
/// The tokens in one read of the directory.
pub(super) type Listing = HashMap<TokenHash, Access>;

/// A token that is listed twice gets the first of: its named rights, its lowest level.
pub(super) fn list_client_tokens(files: &Files, current: &Grants, errors: &mut Vec<String>) -> Listing {
    let mut listing = read_named_tokens(files).unwrap_or_else(|error| {
        errors.push(error);
        list_remaining_tokens(files, NAMED_TOKENS_FILE, current, |access| matches!(access, Access::Named { .. }))
    });
    for permission in Permission::ALL {
        let (file_name, access) = (permission.get_token_file_name(), Access::AllTables(permission));
        for (hash, access) in list_file_tokens(files, file_name, &access, current, errors) {
            listing.entry(hash).or_insert(access);
        }
    }
    listing
}

pub(super) fn list_peer_tokens(files: &Files, current: &Grants, errors: &mut Vec<String>) -> Listing {
    list_file_tokens(files, PEER_TOKEN_FILE, &Access::ADMIN, current, errors)
}

/// Applies two consecutive reads to `grants`, and returns the number of tokens that it has added and revoked.
/// A token is added or removed once both agree on it, so a file that is being rewritten changes nothing.
/// If its access matches neither read, it gets what both permit.
pub(super) fn update_grants(grants: &mut Grants, previous: &Listing, latest: &Listing) -> (usize, usize) {
    let is_unlisted = |hash: &TokenHash, grant: &mut Grant| {
        [previous, latest].iter().all(|listing| listing.get(hash) != Some(&grant.access))
    };
    let revoked_grants = Vec::from_iter(grants.extract_if(is_unlisted));
    let retained_count = grants.len();
    for (hash, access) in latest {
        if let Some(previous_access) = previous.get(hash) {
            grants.entry(*hash).or_insert_with(|| access.intersect_with(previous_access).into());
        }
    }
    for (hash, revoked) in &revoked_grants {
        revoked.revocation.cancel();
        match grants.get_mut(hash).filter(|grant| grant.access.includes(&revoked.access)) {
            Some(grant) => grant.rights_loss = revoked.rights_loss.clone(),
            None => revoked.rights_loss.cancel(),
        }
    }
    (grants.len() - retained_count, revoked_grants.len())
}

pub(super) fn read_tokens(files: &Files, file_name: &str) -> Result<Vec<String>, String> {
    let tokens = parse_tokens(files.get_text(file_name)?).map_err(|cause| files.describe_error(file_name, cause))?;
    if tokens.iter().any(|token| token.len() < MIN_TOKEN_BYTES) {
        return Err(files.describe_error(file_name, format_args!("a token is shorter than {MIN_TOKEN_BYTES} bytes")));
    }
    Ok(tokens)
}

fn read_named_tokens(files: &Files) -> Result<Listing, String> {
    let named_tokens = parse_named_tokens(files.get_text(NAMED_TOKENS_FILE)?)
        .map_err(|cause| files.describe_error(NAMED_TOKENS_FILE, cause))?;
    let mut listing = Listing::new();
    for (name, token) in named_tokens {
        let access = Access::Named { name: escape_name(name).into(), rights: Arc::new(token.rights) };
        for hash in token.sha256 {
            listing.entry(hash).or_insert_with(|| access.clone());
        }
    }
    Ok(listing)
}

/// Statistics identify a token by its name, which must differ from that of each level and of each other named token.
fn escape_name(name: String) -> String {
    const SUFFIX: &str = " (named)";
    let is_level = |permission| Access::AllTables(permission).get_name() == name.trim_end_matches(SUFFIX);
    if Permission::ALL.into_iter().any(is_level) { name + SUFFIX } else { name }
}

fn list_file_tokens(
    files: &Files,
    file_name: &str,
    access: &Access,
    current: &Grants,
    errors: &mut Vec<String>,
) -> Listing {
    match read_tokens(files, file_name) {
        Ok(tokens) => tokens.iter().map(|token| (TokenHash::new(token), access.clone())).collect(),
        Err(error) => {
            errors.push(error);
            list_remaining_tokens(files, file_name, current, |current_access| current_access == access)
        }
    }
}

/// The tokens of `current` that came from the invalid file `file_name` and still occur in it. All of them if the file
/// exists and cannot be read.
fn list_remaining_tokens(
    files: &Files,
    file_name: &str,
    current: &Grants,
    is_from_file: impl Fn(&Access) -> bool,
) -> Listing {
    let hashes: Option<HashSet<_>> = match files.get_text(file_name) {
        Ok(text) => Some(find_token_hashes(text).collect()),
        Err(_) => files.is_deleted(file_name).then(HashSet::new),
    };
    let is_remaining = |hash: &TokenHash| hashes.as_ref().is_none_or(|hashes| hashes.contains(hash));
    let grants = current.iter().filter(|(hash, grant)| is_from_file(&grant.access) && is_remaining(hash));
    grants.map(|(hash, grant)| (*hash, grant.access.clone())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_both_reads_list_has_the_rights_on_which_they_agree() {
        let parse_access = |tables: &str| Access::Named {
            name: "app".into(),
            rights: Arc::new(serde_json::from_str(&format!(r#"{{"tables":{{{tables}}}}}"#)).unwrap()),
        };
        let [read_only, read_write, admin] = Permission::ALL.map(Access::AllTables);
        let insert = parse_access(r#""a":["insert"]"#);
        let extended = parse_access(r#""a":["insert","update"],"b":[]"#);
        for (previous, latest, expected) in [
            (&insert, &extended, &insert),
            (&extended, &parse_access(r#""a":["insert","delete"],"c":[]"#), &insert),
            (&admin, &read_write, &read_write),
            (&admin, &insert, &insert),
            (&insert, &read_only, &parse_access(r#""a":[]"#)),
        ] {
            let (hash, initial) = (TokenHash::new("token"), Grant::from(parse_access("")));
            let mut grants = Grants::from([(hash, initial.clone())]);
            update_grants(&mut grants, &[(hash, previous.clone())].into(), &[(hash, latest.clone())].into());
            assert_eq!(grants.get(&hash).map(|grant| &grant.access), Some(expected));
            assert!(initial.revocation.is_cancelled());
        }
    }
}
