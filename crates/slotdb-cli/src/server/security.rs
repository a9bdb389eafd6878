//! `slotdb security init`: a private certificate authority, a certificate for all nodes, and tokens.
//!
//! The authority's key is discarded, so nobody can issue another certificate under it.

use std::fs::{DirBuilder, OpenOptions};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, bail};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose,
};
use slotdb_format::time::DAY;
use slotdb_node::Permission;
use slotdb_node::security::files::{
    CA_CERTIFICATE_FILE, CERTIFICATE_FILE, NODE_SERVER_NAME, PEER_TOKEN_FILE, PRIVATE_KEY_FILE,
};

use super::named_tokens::{AddTokenArgs, RemoveTokenArgs, add_token, create_token, remove_token};
use crate::data::output::{Incomplete, print_message};

const VALIDITY_DAYS: u32 = 3650;
const BUILT_IN_NAMES: [&str; 4] = [NODE_SERVER_NAME, "localhost", "127.0.0.1", "::1"];

#[derive(clap::Subcommand)]
pub enum SecurityCommand {
    /// Write certificates and tokens to a new directory.
    Init {
        directory: PathBuf,
        /// DNS names (wildcards allowed) or IP addresses by which clients reach the nodes.
        #[arg(long = "host", value_name = "HOST", value_delimiter = ',', value_parser = parse_host)]
        hosts: Vec<String>,
    },
    /// Add a named token that is limited to tables and operations, and print it.
    AddToken(AddTokenArgs),
    /// Remove a named token. Nodes close its connections.
    RemoveToken(RemoveTokenArgs),
}

pub fn run_security(command: SecurityCommand) -> anyhow::Result<()> {
    match command {
        SecurityCommand::Init { directory, hosts } => initialize_directory(&directory, hosts),
        SecurityCommand::AddToken(args) => add_token(args),
        SecurityCommand::RemoveToken(args) => remove_token(args),
    }
}

fn initialize_directory(directory: &Path, hosts: Vec<String>) -> anyhow::Result<()> {
    let mut files = create_certificates(hosts)?;
    let token_file_names = Permission::ALL.map(Permission::get_token_file_name);
    files.extend(token_file_names.into_iter().chain([PEER_TOKEN_FILE]).map(|name| (name, create_token() + "\n")));
    if let Some((name, _)) = files.iter().find(|(name, _)| directory.join(name).exists()) {
        bail!("{} already exists; choose a new directory", directory.join(name).display());
    }
    let result = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    result.with_context(|| format!("cannot create {}", directory.display()))?;
    for (name, content) in files {
        let advice = "the directory is incomplete; remove the files that were written, and run the command again";
        write_private_file(&directory.join(name), &content).map_err(|error| Incomplete::new(&error, advice))?;
    }
    let directory = directory.display();
    let instructions = format!(
        "Copy {directory} to each node and run: slotdb serve --security-directory {directory} ...\n\
         Give each client {CA_CERTIFICATE_FILE} and one of: {}",
        token_file_names.join(", ")
    );
    if let Err(error) = writeln!(std::io::stdout(), "{instructions}") {
        print_message(format_args!("wrote {directory}, but cannot print to standard output: {error}"));
    }
    Ok(())
}

/// Returns file names with their PEM text.
fn create_certificates(mut hosts: Vec<String>) -> anyhow::Result<Vec<(&'static str, String)>> {
    let mut authority = create_parameters("slotdb certificate authority", Vec::new())?;
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;

    hosts.extend(BUILT_IN_NAMES.map(str::to_owned));
    let mut node = create_parameters("slotdb node", hosts)?;
    node.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    node.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    node.use_authority_key_identifier_extension = true;
    let node_key = KeyPair::generate()?;
    Ok(vec![
        (CA_CERTIFICATE_FILE, authority.pem()),
        (CERTIFICATE_FILE, node.signed_by(&node_key, &authority)?.pem()),
        (PRIVATE_KEY_FILE, node_key.serialize_pem()),
    ])
}

fn create_parameters(common_name: &str, hosts: Vec<String>) -> anyhow::Result<CertificateParams> {
    let mut parameters = CertificateParams::new(hosts)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    // A machine whose clock is behind must accept the certificate too.
    parameters.not_before = (SystemTime::now() - DAY).into();
    parameters.not_after = (SystemTime::now() + DAY * VALIDITY_DAYS).into();
    Ok(parameters)
}

fn write_private_file(path: &Path, content: &str) -> anyhow::Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(content.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}

fn parse_host(text: &str) -> Result<String, &'static str> {
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_'))
    };
    if text.parse::<IpAddr>().is_ok() || text.strip_prefix("*.").unwrap_or(text).split('.').all(is_label) {
        Ok(text.to_owned())
    } else {
        Err("expected a DNS name or an IP address, without a scheme or port")
    }
}
