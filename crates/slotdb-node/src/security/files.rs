//! The files of a security directory, as text.

use std::fmt::Display;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use super::access::Permission;

pub const CA_CERTIFICATE_FILE: &str = "ca.pem";
pub const CERTIFICATE_FILE: &str = "node.pem";
pub const PRIVATE_KEY_FILE: &str = "node.key";
pub const PEER_TOKEN_FILE: &str = "peer.token";
/// The only optional file.
pub const NAMED_TOKENS_FILE: &str = "tokens.json";
/// Nodes verify each other's certificates against this name, so their addresses can change.
pub const NODE_SERVER_NAME: &str = "node.slotdb.internal";

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Files {
    pub directory: PathBuf,
    /// The text of each file, or the cause of the failure to read it.
    texts: Vec<(&'static str, Result<String, String>)>,
    /// The files that are absent although `ca.pem` is present, so that the directory is not being moved.
    deleted_names: Vec<&'static str>,
}

impl Files {
    pub fn read(directory: &Path) -> Self {
        let names = [CA_CERTIFICATE_FILE, CERTIFICATE_FILE, PRIVATE_KEY_FILE, PEER_TOKEN_FILE, NAMED_TOKENS_FILE];
        let names = names.into_iter().chain(Permission::ALL.map(Permission::get_token_file_name));
        let mut deleted_names = Vec::new();
        let mut read_file = |name| match std::fs::read_to_string(directory.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound && directory.join(CA_CERTIFICATE_FILE).exists() => {
                deleted_names.push(name);
                if name == NAMED_TOKENS_FILE { Ok("{}".to_owned()) } else { Err(error.to_string()) }
            }
            result => result.map_err(|error| error.to_string()),
        };
        let texts = names.map(|name| (name, read_file(name))).collect();
        Self { directory: directory.to_owned(), texts, deleted_names }
    }

    pub fn is_deleted(&self, file_name: &str) -> bool {
        self.deleted_names.contains(&file_name)
    }

    pub fn has_equal_texts(&self, other: &Self, file_names: &[&str]) -> bool {
        file_names.iter().all(|name| self.get_text(name) == other.get_text(name))
    }

    pub fn get_text(&self, file_name: &str) -> Result<&str, String> {
        let (_, text) = self.texts.iter().find(|(name, _)| *name == file_name).expect("`read` lists every file");
        text.as_deref().map_err(|cause| self.describe_error(file_name, cause))
    }

    pub fn describe_error(&self, file_name: &str, cause: impl Display) -> String {
        format!("cannot use {}: {cause}", self.directory.join(file_name).display())
    }
}
