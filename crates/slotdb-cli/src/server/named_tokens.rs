//! `slotdb security add-token` and `remove-token`: edits of a security directory's named tokens.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use slotdb_node::security::files::{NAMED_TOKENS_FILE, PEER_TOKEN_FILE};
use slotdb_node::security::{
    NamedToken, NamedTokens, Permission, Rights, TableOperation, TokenHash, find_token_hashes, parse_named_tokens,
};

use crate::data::output::Incomplete;

#[derive(clap::Args)]
pub struct AddTokenArgs {
    directory: PathBuf,
    /// It identifies the token's clients in errors and in `slotdb status`. An existing name gets a further token.
    name: String,
    /// A table and its operations, of: read, insert, update, delete, write (all of them). Each includes read. For
    /// an existing name, the given rights apply to all its tokens, and must include those that it has.
    #[arg(long = "allow", value_name = "TABLE=OPERATION,...", value_parser = parse_allowance)]
    allowances: Vec<(String, BTreeSet<TableOperation>)>,
    /// Permit resolving and looking up idempotency keys, including those of other tokens.
    #[arg(long)]
    allow_resolve: bool,
    /// Give an existing name exactly the rights of this command, even if that removes some.
    #[arg(long)]
    replace_rights: bool,
}

#[derive(clap::Args)]
pub struct RemoveTokenArgs {
    directory: PathBuf,
    name: String,
    /// Keep the token that was added last, which ends a rotation.
    #[arg(long)]
    keep_newest: bool,
}

/// 256 bits from a cryptographic generator that the operating system seeds.
pub fn create_token() -> String {
    format!("slotdb_{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>())
}

pub fn add_token(args: AddTokenArgs) -> anyhow::Result<()> {
    let mut rights = Rights { may_resolve_keys: args.allow_resolve, ..Rights::default() };
    for (table, operations) in args.allowances {
        rights.tables.entry(table).or_default().extend(operations);
    }
    let token = create_token();
    edit_tokens(&args.directory, |tokens| {
        let named_token = tokens.entry(args.name.clone()).or_default();
        named_token.sha256.push(TokenHash::new(&token));
        if args.replace_rights || rights != Rights::default() {
            ensure!(
                args.replace_rights || rights.includes(&named_token.rights),
                "{:?} has rights that this command omits: {}; repeat them, or pass --replace-rights to remove them",
                args.name,
                serde_json::to_string(&named_token.rights)?
            );
            named_token.rights = rights;
        }
        Ok(())
    })?;
    writeln!(std::io::stdout(), "{token}").map_err(|error| {
        let cause = anyhow!("added a token to {:?}, but cannot print it to standard output: {error}", args.name);
        Incomplete::new(&cause, "nobody has that token; run the command again for another").into()
    })
}

pub fn remove_token(args: RemoveTokenArgs) -> anyhow::Result<()> {
    edit_tokens(&args.directory, |tokens| {
        let mut named_token = tokens.remove(&args.name).with_context(|| {
            format!("no token is named {:?}; the names are {:?}", args.name, Vec::from_iter(tokens.keys()))
        })?;
        if args.keep_newest {
            let sha256 = Vec::from_iter(named_token.sha256.pop());
            tokens.insert(args.name.clone(), NamedToken { sha256, ..named_token.clone() });
        }
        match find_listing(&args.directory, tokens, &named_token.sha256) {
            Some(location) => bail!("a token of {:?} would stay valid, because {location} lists it too", args.name),
            None => Ok(()),
        }
    })
}

/// A name of `tokens`, or a token file of `directory`, that lists one of `hashes`.
fn find_listing(directory: &Path, tokens: &NamedTokens, hashes: &[TokenHash]) -> Option<String> {
    let is_listed = |file_name: &&str| {
        let text = std::fs::read_to_string(directory.join(file_name)).unwrap_or_default();
        find_token_hashes(&text).any(|hash| hashes.contains(&hash))
    };
    let name = tokens.iter().find(|(_, token)| token.sha256.iter().any(|hash| hashes.contains(hash)));
    let file_name = || Permission::ALL.map(Permission::get_token_file_name).into_iter().find(is_listed);
    name.map(|(name, _)| format!("the name {name:?}")).or_else(|| file_name().map(str::to_owned))
}

/// Concurrent edits take turns, and a node never reads a partial file.
fn edit_tokens(directory: &Path, edit: impl FnOnce(&mut NamedTokens) -> anyhow::Result<()>) -> anyhow::Result<()> {
    let is_initialized = directory.join(PEER_TOKEN_FILE).exists();
    ensure!(is_initialized, "{} has no {PEER_TOKEN_FILE}; run `slotdb security init` first", directory.display());
    let lock = std::fs::File::open(directory)?;
    lock.lock()?;
    let path = directory.join(NAMED_TOKENS_FILE);
    let mut tokens = match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => NamedTokens::new(),
        result => (result.map_err(|error| error.to_string()).and_then(|text| parse_named_tokens(&text)))
            .map_err(|cause| anyhow!("cannot use {}: {cause}", path.display()))?,
    };
    edit(&mut tokens)?;
    let write_file = || -> anyhow::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        writeln!(file, "{}", serde_json::to_string_pretty(&tokens)?)?;
        // It holds only hashes, and the node may run as another user.
        file.as_file().set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o644))?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        Ok(())
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

fn parse_allowance(text: &str) -> Result<(String, BTreeSet<TableOperation>), String> {
    let (table, names) = (text.rsplit_once('=').filter(|(table, _)| !table.is_empty()))
        .ok_or("expected a table and its operations, such as tickets=read,update")?;
    let mut operations = BTreeSet::new();
    for name in names.split(',') {
        match name {
            "write" => operations.extend(TableOperation::ALL),
            _ => _ = operations.insert(name.parse().map_err(|error| format!("{error}, `write`"))?),
        }
    }
    Ok((table.to_owned(), operations))
}
