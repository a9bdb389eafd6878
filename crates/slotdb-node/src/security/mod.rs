//! TLS settings and tokens, which follow their directory while the node runs.
//!
//! No error or `Debug` output of this module contains a token or a key.

mod access;
pub mod files;
mod grants;
mod settings;
mod tokens;
mod validity;

use std::fmt;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::RwLock;
use slotdb_format::time::Timestamp;
pub use slotdb_format::writer_day::WriterOwner;
use slotdb_net::{ClientTls, ServerTls};

pub use self::access::{Access, Permission, Rights, TableOperation};
use self::files::Files;
pub use self::grants::Grant;
use self::settings::{Settings, Version};
pub use self::tokens::{NamedToken, NamedTokens, TokenHash, find_token_hashes, parse_named_tokens};
use self::validity::CertificateExpiry;
use crate::NodeError;

/// A change is applied after two reads, so within a second.
const RELOAD_INTERVAL: Duration = Duration::from_millis(400);

/// The contents of a security directory, as `slotdb security init` writes it. Clones share their reloads.
#[derive(Clone)]
pub struct Security {
    settings: Arc<RwLock<Settings>>,
    is_outdated: Arc<AtomicBool>,
}

impl Security {
    pub fn load(directory: &Path) -> Result<Self, NodeError> {
        let mut settings = Settings::parse(Files::read(directory)).map_err(NodeError::InvalidOptions)?;
        // Otherwise a mirror's node that restarts would refuse named tokens until its primary logs an entry. Unlike the
        // time of a modification, that of a change cannot be set back.
        if let Ok(metadata) = std::fs::metadata(directory.join(files::NAMED_TOKENS_FILE)) {
            let change_time = Timestamp((metadata.ctime() * 1000 + metadata.ctime_nsec() / 1_000_000).cast_unsigned());
            settings.client_grants.values_mut().for_each(|grant| grant.issue_time = grant.issue_time.min(change_time));
        }
        Ok(Self { settings: Arc::new(RwLock::new(settings)), is_outdated: Arc::default() })
    }

    pub fn get_certificate_expiry(&self) -> CertificateExpiry {
        self.settings.read().certificates.expiry
    }

    pub fn get_server_tls(&self) -> ServerTls {
        self.settings.read().certificates.server_tls.clone()
    }

    /// Whether a file of the directory is invalid, so that its earlier certificates or tokens may be in use.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated.load(Relaxed)
    }

    /// Returns `None` for a missing or unknown token.
    pub fn find_client_grant(&self, token: Option<&str>) -> Option<Grant> {
        let grant = self.settings.read().client_grants.get(&TokenHash::new(token?))?.clone();
        Some(Grant { owner: token.map(WriterOwner::from_token), ..grant })
    }

    pub(crate) fn find_peer_grant(&self, token: Option<&str>) -> Option<Grant> {
        self.settings.read().peer_grants.get(&TokenHash::new(token?)).cloned()
    }

    pub(crate) fn get_peer_tls(&self) -> ClientTls {
        self.settings.read().certificates.peer_tls.clone()
    }

    pub(crate) fn get_peer_token(&self) -> String {
        self.settings.read().peer_token.clone()
    }

    /// Applies each change of the directory, and warns of the certificate's expiry. Never returns.
    pub(crate) async fn follow_directory(self) {
        let files = self.settings.read().get_files().clone();
        let mut previous = self.settings.read().parse_version(files);
        loop {
            tokio::select! {
                () = self.get_certificate_expiry().log_warnings() => {}
                () = self.reload_next_change(&mut previous) => {}
            }
        }
    }

    /// `previous` is the last read of the directory.
    async fn reload_next_change(&self, previous: &mut Version) {
        let (mut is_applied, mut reported_errors) = (false, Vec::new());
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let directory = previous.files.directory.clone();
            let Ok(files) = tokio::task::spawn_blocking(move || Files::read(&directory)).await else { continue };
            let is_unchanged = files == previous.files;
            if is_unchanged && is_applied {
                continue;
            }
            let latest = self.settings.read().parse_version(files);
            let revoked_token_count = self.settings.write().apply_versions(previous, &latest);
            if latest.errors == previous.errors {
                self.is_outdated.store(!latest.errors.is_empty(), Relaxed);
                for error in latest.errors.iter().filter(|error| !reported_errors.contains(*error)) {
                    tracing::error!("a file of the security directory is applied only in its removals: {error}");
                }
                reported_errors.clone_from(&latest.errors);
            }
            // A certificate that is not valid yet becomes valid without a change.
            is_applied = is_unchanged && latest.errors.is_empty() && previous.errors.is_empty();
            *previous = latest;
            if let Some(revoked_token_count) = revoked_token_count {
                return tracing::info!(revoked_token_count, "reloaded the security directory");
            }
        }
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
