//! The certificates and tokens in use, and how a read of their directory changes them.

use slotdb_net::{ClientTls, ServerTls};

use super::files::{CA_CERTIFICATE_FILE, CERTIFICATE_FILE, Files, NODE_SERVER_NAME, PEER_TOKEN_FILE, PRIVATE_KEY_FILE};
use super::grants::{Grants, Listing, list_client_tokens, list_peer_tokens, read_tokens, update_grants};
use super::validity::CertificateExpiry;

const CERTIFICATE_FILES: [&str; 3] = [CA_CERTIFICATE_FILE, CERTIFICATE_FILE, PRIVATE_KEY_FILE];

#[derive(Clone)]
pub(super) struct Certificates {
    /// The read that they came from.
    files: Files,
    pub server_tls: ServerTls,
    pub peer_tls: ClientTls,
    pub expiry: CertificateExpiry,
}

/// One read of the directory, with the parts of it that are valid.
pub(super) struct Version {
    pub files: Files,
    pub errors: Vec<String>,
    certificates: Option<Certificates>,
    peer_token: Option<String>,
    client_tokens: Listing,
    peer_tokens: Listing,
}

pub(super) struct Settings {
    pub certificates: Certificates,
    pub client_grants: Grants,
    pub peer_grants: Grants,
    /// The one that this node presents.
    pub peer_token: String,
}

impl Certificates {
    fn parse(files: &Files) -> Result<Self, String> {
        let (certificate, private_key) = (files.get_text(CERTIFICATE_FILE)?, files.get_text(PRIVATE_KEY_FILE)?);
        let server_tls = ServerTls::from_pem(certificate.as_bytes(), private_key.as_bytes())
            .map_err(|error| files.describe_error(CERTIFICATE_FILE, error))?;
        let authorities = files.get_text(CA_CERTIFICATE_FILE)?;
        let peer_tls = ClientTls::from_pem(authorities.as_bytes())
            .and_then(|tls| tls.with_server_name(NODE_SERVER_NAME))
            .map_err(|error| files.describe_error(CA_CERTIFICATE_FILE, error))?;
        let expiry = CertificateExpiry::verify_chain(&server_tls, certificate, authorities)
            .map_err(|(file_name, cause)| files.describe_error(file_name, cause))?;
        Ok(Self { files: files.clone(), server_tls, peer_tls, expiry })
    }
}

impl Version {
    fn parse(files: Files, client_grants: &Grants, peer_grants: &Grants) -> Self {
        let mut errors = Vec::new();
        let certificates = Certificates::parse(&files).map_err(|error| errors.push(error)).ok();
        let peer_tokens = list_peer_tokens(&files, peer_grants, &mut errors);
        let peer_token = read_tokens(&files, PEER_TOKEN_FILE).ok().and_then(|tokens| {
            errors.extend(tokens.is_empty().then(|| files.describe_error(PEER_TOKEN_FILE, "it lists no token")));
            tokens.into_iter().next()
        });
        let client_tokens = list_client_tokens(&files, client_grants, &mut errors);
        Self { files, errors, certificates, peer_token, client_tokens, peer_tokens }
    }
}

impl Settings {
    /// Fails unless every file is valid.
    pub fn parse(files: Files) -> Result<Self, String> {
        let version = Version::parse(files, &Grants::new(), &Grants::new());
        let create_grants =
            |listing: Listing| listing.into_iter().map(|(hash, access)| (hash, access.into())).collect();
        match (version.certificates, version.peer_token) {
            (Some(certificates), Some(peer_token)) if version.errors.is_empty() => Ok(Self {
                certificates,
                client_grants: create_grants(version.client_tokens),
                peer_grants: create_grants(version.peer_tokens),
                peer_token,
            }),
            _ => Err(version.errors.into_iter().next().unwrap_or_default()),
        }
    }

    /// The read from which the certificates came.
    pub fn get_files(&self) -> &Files {
        &self.certificates.files
    }

    pub fn parse_version(&self, files: Files) -> Version {
        Version::parse(files, &self.client_grants, &self.peer_grants)
    }

    /// Applies what two consecutive reads agree on. Returns the number of revoked tokens, or `None` if nothing changed.
    pub fn apply_versions(&mut self, previous: &Version, latest: &Version) -> Option<usize> {
        let mut is_changed = false;
        if let Some(certificates) = &latest.certificates
            && latest.files.has_equal_texts(&previous.files, &CERTIFICATE_FILES)
            && !latest.files.has_equal_texts(self.get_files(), &CERTIFICATE_FILES)
        {
            (self.certificates, is_changed) = (certificates.clone(), true);
        }
        if let Some(peer_token) = &latest.peer_token
            && latest.peer_token == previous.peer_token
            && *peer_token != self.peer_token
        {
            (self.peer_token, is_changed) = (peer_token.clone(), true);
        }
        let counts = [
            update_grants(&mut self.client_grants, &previous.client_tokens, &latest.client_tokens),
            update_grants(&mut self.peer_grants, &previous.peer_tokens, &latest.peer_tokens),
        ];
        (is_changed || counts != [(0, 0); 2]).then(|| counts.iter().map(|(_, revoked_count)| revoked_count).sum())
    }
}
