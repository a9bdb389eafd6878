//! TLS settings and tokens, which follow their directory while the node runs.
//!
//! No error or `Debug` output of this module contains a token or a key.

mod access;
pub mod files;
mod settings;
mod tokens;
mod validity;

use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::RwLock;
use slotdb_net::{ClientTls, ServerTls};

pub use self::access::{Access, Permission, Rights, TableOperation};
use self::files::Files;
pub use self::settings::Grant;
use self::settings::Settings;
pub use self::tokens::{NamedToken, NamedTokens, TokenHash, parse_named_tokens, parse_tokens};
use self::validity::CertificateExpiry;
use crate::NodeError;

const RELOAD_INTERVAL: Duration = Duration::from_millis(500);

/// The contents of a security directory, as `slotdb security init` writes it. Clones share their reloads.
#[derive(Clone)]
pub struct Security {
    settings: Arc<RwLock<Settings>>,
    is_outdated: Arc<AtomicBool>,
}

impl Security {
    pub fn load(directory: &Path) -> Result<Self, NodeError> {
        let settings = Settings::parse(Files::read(directory)).map_err(NodeError::InvalidOptions)?;
        Ok(Self { settings: Arc::new(RwLock::new(settings)), is_outdated: Arc::default() })
    }

    pub fn get_certificate_expiry(&self) -> CertificateExpiry {
        self.settings.read().certificate_expiry
    }

    pub fn get_server_tls(&self) -> ServerTls {
        self.settings.read().server_tls.clone()
    }

    /// Whether the directory is invalid, so that an earlier version of it is in use.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated.load(Relaxed)
    }

    /// Returns `None` for a missing or unknown token.
    pub fn find_client_grant(&self, token: Option<&str>) -> Option<Grant> {
        self.settings.read().client_grants.get(&TokenHash::new(token?)).cloned()
    }

    pub(crate) fn find_peer_grant(&self, token: Option<&str>) -> Option<Grant> {
        self.settings.read().peer_grants.get(&TokenHash::new(token?)).cloned()
    }

    pub(crate) fn get_peer_tls(&self) -> ClientTls {
        self.settings.read().peer_tls.clone()
    }

    pub(crate) fn get_peer_token(&self) -> String {
        self.settings.read().peer_token.clone()
    }

    /// Applies each change of the directory, and warns of the certificate's expiry. Never returns.
    pub(crate) async fn follow_directory(self) {
        loop {
            tokio::select! {
                () = self.get_certificate_expiry().log_warnings() => {}
                () = self.reload_next_version() => {}
            }
        }
    }

    /// A version counts once two consecutive reads agree, so a file that is being rewritten revokes no token.
    async fn reload_next_version(&self) {
        let (mut previous_files, mut reported_files) = (self.settings.read().files.clone(), None);
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let directory = previous_files.directory.clone();
            let Ok(files) = tokio::task::spawn_blocking(move || Files::read(&directory)).await else { continue };
            if files != previous_files {
                previous_files = files;
                continue;
            }
            let result = (files != self.settings.read().files).then(|| Settings::parse(files)).transpose();
            self.is_outdated.store(result.is_err(), Relaxed);
            match result {
                Ok(Some(settings)) => return self.replace_settings(settings),
                Ok(None) => reported_files = None,
                Err(_) if reported_files.as_ref() == Some(&previous_files) => {}
                Err(error) => {
                    tracing::error!("the previous certificates and tokens stay in use: {error}");
                    reported_files = Some(previous_files.clone());
                }
            }
        }
    }

    fn replace_settings(&self, mut settings: Settings) {
        let mut current = self.settings.write();
        let revocations = settings.inherit_grants(&current);
        *current = settings;
        drop(current);
        revocations.iter().for_each(|revocation| revocation.cancel());
        tracing::info!(revoked_token_count = revocations.len(), "reloaded the security directory");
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
