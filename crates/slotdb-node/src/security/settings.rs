//! One validated version of a security directory.

use std::collections::HashMap;
use std::sync::Arc;

use slotdb_net::{ClientTls, ServerTls};
use tokio_util::sync::CancellationToken;

use super::access::{Access, Permission};
use super::files::{
    CA_CERTIFICATE_FILE, CERTIFICATE_FILE, Files, NAMED_TOKENS_FILE, NODE_SERVER_NAME, PEER_TOKEN_FILE,
    PRIVATE_KEY_FILE,
};
use super::tokens::{TokenHash, parse_named_tokens, parse_tokens};
use super::validity::CertificateExpiry;

const MIN_TOKEN_BYTES: usize = 16;

/// What an accepted token permits, and until when.
#[derive(Clone, Debug)]
pub struct Grant {
    pub access: Access,
    /// Cancelled when the token is removed or `access` changes.
    pub revocation: CancellationToken,
}

impl Grant {
    pub fn new(access: Access) -> Self {
        Self { access, revocation: CancellationToken::new() }
    }
}

pub(super) type Grants = HashMap<TokenHash, Grant>;

pub(super) struct Settings {
    pub files: Files,
    pub server_tls: ServerTls,
    pub peer_tls: ClientTls,
    pub certificate_expiry: CertificateExpiry,
    pub client_grants: Grants,
    pub peer_grants: Grants,
    /// The one that this node presents.
    pub peer_token: String,
}

impl Settings {
    pub fn parse(files: Files) -> Result<Self, String> {
        let (certificate, private_key) = (files.get_text(CERTIFICATE_FILE)?, files.get_text(PRIVATE_KEY_FILE)?);
        let server_tls = ServerTls::from_pem(certificate.as_bytes(), private_key.as_bytes())
            .map_err(|error| files.describe_error(CERTIFICATE_FILE, error))?;
        let authorities = files.get_text(CA_CERTIFICATE_FILE)?;
        let peer_tls = ClientTls::from_pem(authorities.as_bytes())
            .and_then(|tls| tls.with_server_name(NODE_SERVER_NAME))
            .map_err(|error| files.describe_error(CA_CERTIFICATE_FILE, error))?;
        let certificate_expiry = CertificateExpiry::verify_chain(&server_tls, certificate, authorities)
            .map_err(|(file_name, cause)| files.describe_error(file_name, cause))?;
        let peer_tokens = read_tokens(&files, PEER_TOKEN_FILE)?;
        let peer_token =
            peer_tokens.first().ok_or_else(|| files.describe_error(PEER_TOKEN_FILE, "it lists no token"))?.clone();
        let peer_grants = peer_tokens.iter().map(|token| (TokenHash::new(token), Grant::new(Access::ADMIN))).collect();
        let client_grants = read_client_grants(&files)?;
        Ok(Self { files, server_tls, peer_tls, certificate_expiry, client_grants, peer_grants, peer_token })
    }

    /// Takes over the unchanged grants of `previous`. Returns the revocations of the others.
    pub fn inherit_grants(&mut self, previous: &Self) -> Vec<CancellationToken> {
        let mut revocations = Vec::new();
        for (grants, previous_grants) in
            [(&mut self.client_grants, &previous.client_grants), (&mut self.peer_grants, &previous.peer_grants)]
        {
            for (hash, previous_grant) in previous_grants {
                match grants.get_mut(hash) {
                    Some(grant) if grant.access == previous_grant.access => grant.clone_from(previous_grant),
                    _ => revocations.push(previous_grant.revocation.clone()),
                }
            }
        }
        revocations
    }
}

/// A token that is listed twice gets the first of: its named rights, its lowest level.
fn read_client_grants(files: &Files) -> Result<Grants, String> {
    let named_tokens = parse_named_tokens(files.get_text(NAMED_TOKENS_FILE)?)
        .map_err(|cause| files.describe_error(NAMED_TOKENS_FILE, cause))?;
    let mut grants = Grants::new();
    for (name, token) in named_tokens {
        let access = Access::Named { name: name.into(), rights: Arc::new(token.rights) };
        for hash in token.sha256 {
            grants.entry(hash).or_insert_with(|| Grant::new(access.clone()));
        }
    }
    for permission in Permission::ALL {
        for token in read_tokens(files, permission.get_token_file_name())? {
            grants.entry(TokenHash::new(&token)).or_insert_with(|| Grant::new(Access::AllTables(permission)));
        }
    }
    Ok(grants)
}

fn read_tokens(files: &Files, file_name: &str) -> Result<Vec<String>, String> {
    let tokens = parse_tokens(files.get_text(file_name)?).map_err(|cause| files.describe_error(file_name, cause))?;
    if tokens.iter().any(|token| token.len() < MIN_TOKEN_BYTES) {
        return Err(files.describe_error(file_name, format_args!("a token is shorter than {MIN_TOKEN_BYTES} bytes")));
    }
    Ok(tokens)
}
