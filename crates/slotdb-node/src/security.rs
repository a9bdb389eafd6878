//! TLS settings and tokens, and what each token permits.
//!
//! No error or `Debug` output of this module contains a token or a key.

mod validity;

use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use slotdb_format::model::Operation;
use slotdb_net::{ClientTls, ServerTls};
use subtle::ConstantTimeEq;

use self::validity::CertificateExpiry;
use crate::NodeError;

const MIN_TOKEN_BYTES: usize = 16;

/// Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Permission {
    /// Reads, watches and status.
    ReadOnly,
    /// Transactions, inserts and resolving outcomes.
    ReadWrite,
    /// Tables, indexes and retention.
    Admin,
}

impl Permission {
    pub const ALL: [Self; 3] = [Self::ReadOnly, Self::ReadWrite, Self::Admin];

    /// The file of a security directory that lists the tokens of this level, one on each line.
    pub fn get_token_file_name(self) -> &'static str {
        match self {
            Self::ReadOnly => "read-only.token",
            Self::ReadWrite => "read-write.token",
            Self::Admin => "admin.token",
        }
    }

    /// On failure, returns a description of what is not permitted.
    pub(crate) fn check_operation(self, operation: &Operation) -> Result<(), &'static str> {
        let (required, description) = match operation {
            Operation::Transaction(_) | Operation::Insert(_) => (Self::ReadWrite, "writes"),
            Operation::Abort | Operation::ResolveKey(_) => (Self::ReadWrite, "resolving an outcome"),
            Operation::CreateTable { .. }
            | Operation::CreateIndex { .. }
            | Operation::DropTable { .. }
            | Operation::DropIndex { .. } => (Self::Admin, "schema changes"),
            Operation::SetRetention { .. } => (Self::Admin, "retention changes"),
        };
        if self >= required { Ok(()) } else { Err(description) }
    }
}

/// The contents of a security directory, as `slotdb security init` writes it.
#[derive(Clone)]
pub struct Security {
    server_tls: ServerTls,
    peer_tls: ClientTls,
    certificate_expiry: CertificateExpiry,
    client_tokens: Arc<[(String, Permission)]>,
    /// Never empty. The node presents the first and accepts all.
    peer_tokens: Arc<[String]>,
}

impl Security {
    pub const CA_CERTIFICATE_FILE: &str = "ca.pem";
    pub const CERTIFICATE_FILE: &str = "node.pem";
    pub const PRIVATE_KEY_FILE: &str = "node.key";
    pub const PEER_TOKEN_FILE: &str = "peer.token";
    /// Nodes verify each other's certificates against this name, so their addresses can change.
    pub const NODE_SERVER_NAME: &str = "node.slotdb.internal";

    pub fn load(directory: &Path) -> Result<Self, NodeError> {
        let create_error = |file_name: &str, cause: &dyn fmt::Display| {
            NodeError::InvalidOptions(format!("cannot use {}: {cause}", directory.join(file_name).display()))
        };
        let read_file = |file_name: &str| {
            std::fs::read_to_string(directory.join(file_name)).map_err(|error| create_error(file_name, &error))
        };
        let read_tokens = |file_name: &str| {
            let tokens = Self::parse_tokens(&read_file(file_name)?).map_err(|cause| create_error(file_name, &cause))?;
            if tokens.iter().any(|token| token.len() < MIN_TOKEN_BYTES) {
                return Err(create_error(file_name, &format!("a token is shorter than {MIN_TOKEN_BYTES} bytes")));
            }
            Ok(tokens)
        };

        let (certificate, private_key) = (read_file(Self::CERTIFICATE_FILE)?, read_file(Self::PRIVATE_KEY_FILE)?);
        let server_tls = ServerTls::from_pem(certificate.as_bytes(), private_key.as_bytes())
            .map_err(|error| create_error(Self::CERTIFICATE_FILE, &error))?;
        let authorities = read_file(Self::CA_CERTIFICATE_FILE)?;
        let peer_tls = ClientTls::from_pem(authorities.as_bytes())
            .and_then(|tls| tls.with_server_name(Self::NODE_SERVER_NAME))
            .map_err(|error| create_error(Self::CA_CERTIFICATE_FILE, &error))?;
        let certificate_expiry = CertificateExpiry::verify_chain(&server_tls, &certificate, &authorities)
            .map_err(|(file_name, cause)| create_error(file_name, &cause))?;
        let peer_tokens = read_tokens(Self::PEER_TOKEN_FILE)?;
        if peer_tokens.is_empty() {
            return Err(create_error(Self::PEER_TOKEN_FILE, &"it lists no token"));
        }
        let mut client_tokens = Vec::new();
        for permission in Permission::ALL {
            let tokens = read_tokens(permission.get_token_file_name())?;
            client_tokens.extend(tokens.into_iter().map(|token| (token, permission)));
        }
        Ok(Self {
            server_tls,
            peer_tls,
            certificate_expiry,
            client_tokens: client_tokens.into(),
            peer_tokens: peer_tokens.into(),
        })
    }

    /// Parses the `text` of a token file, for nodes and clients. A line holds at most one token, and a
    /// word that starts with `#` begins a comment.
    pub fn parse_tokens(text: &str) -> Result<Vec<String>, String> {
        let mut tokens = Vec::new();
        for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            let mut words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
            tokens.extend(words.next().map(str::to_owned));
            if words.next().is_some() {
                return Err(format!(
                    "line {line_number} has more than one word; put each token on its own line, and # before a comment"
                ));
            }
        }
        Ok(tokens)
    }

    pub fn get_certificate_expiry(&self) -> CertificateExpiry {
        self.certificate_expiry
    }

    pub fn get_server_tls(&self) -> &ServerTls {
        &self.server_tls
    }

    /// Returns `None` for a missing or unknown token.
    pub fn find_permission(&self, token: Option<&str>) -> Option<Permission> {
        self.client_tokens.iter().find(|(known, _)| is_same_token(known, token)).map(|(_, permission)| *permission)
    }

    pub(crate) fn is_peer_token(&self, token: Option<&str>) -> bool {
        self.peer_tokens.iter().any(|known| is_same_token(known, token))
    }

    pub(crate) fn get_peer_tls(&self) -> &ClientTls {
        &self.peer_tls
    }

    pub(crate) fn get_peer_token(&self) -> &str {
        &self.peer_tokens[0]
    }
}

impl fmt::Debug for Security {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Security").finish_non_exhaustive()
    }
}

/// The rule for every listener of a node: only a loopback address may go without TLS and tokens.
pub fn check_listen_address(address: SocketAddr, security: Option<&Security>) -> Result<(), NodeError> {
    if address.ip().to_canonical().is_loopback() || security.is_some() {
        return Ok(());
    }
    Err(NodeError::InvalidOptions(format!(
        "{address} is not a loopback address, so it requires TLS and tokens; \
         run `slotdb security init DIRECTORY --host HOST` and pass --security-directory DIRECTORY"
    )))
}

fn is_same_token(known: &str, presented: Option<&str>) -> bool {
    presented.is_some_and(|presented| known.as_bytes().ct_eq(presented.as_bytes()).into())
}
