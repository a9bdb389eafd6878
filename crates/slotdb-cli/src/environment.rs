//! Refuses an environment variable with an unusable value by name. `slotdb-store` checks those of the store's clients.

use std::ffi::OsStr;

use anyhow::{anyhow, ensure};
use clap::parser::ValueSource;
use clap::{ArgMatches, Command, Parser};
use slotdb_store::{parse_bucket_url, parse_endpoint};

use crate::data::output::print_message;

/// Those that no flag reads. Their readers would ignore an unusable value, or panic.
const OTHER_VARIABLES: [&str; 3] = ["SLOTDB_TOKEN", "TOKIO_WORKER_THREADS", "MIMALLOC_PURGE_DELAY"];

/// Like [`Parser::parse`], whose errors name only flags.
pub fn parse_command_line<T: Parser>() -> anyhow::Result<T> {
    let command = T::command();
    let matches = command.clone().try_get_matches().unwrap_or_else(|error| {
        if let Some(name) = error.use_stderr().then(|| find_invalid_variable(&command, &error)).flatten() {
            print_message(format_args!("error: invalid environment variable {name}"));
        }
        error.exit()
    });
    for name in OTHER_VARIABLES.into_iter().map(OsStr::new).chain(list_used_variables(&command, &matches)) {
        if let Some(value) = std::env::var_os(name) {
            let name = name.to_string_lossy();
            check_value(&name, &value).map_err(|error| anyhow!("invalid environment variable {name}: {error}"))?;
        }
    }
    Ok(T::from_arg_matches(&matches)?)
}

/// The variable without which the command line does not fail with `error`.
fn find_invalid_variable(command: &Command, error: &clap::Error) -> Option<String> {
    use clap::error::ErrorKind::{InvalidUtf8, InvalidValue, ValueValidation};
    let mut names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    let is_cause = |name: &String| {
        let other_error = ignore_variable(command.clone(), name).try_get_matches().err();
        other_error.is_none_or(|other_error| other_error.to_string() != error.to_string())
    };
    let is_value_error = matches!(error.kind(), InvalidUtf8 | InvalidValue | ValueValidation);
    names.find(|name| is_value_error && name.starts_with("SLOTDB_") && is_cause(name))
}

fn ignore_variable(command: Command, name: &str) -> Command {
    let command = command.mut_args(|arg| if arg.get_env() == Some(name.as_ref()) { arg.env(None) } else { arg });
    command.mut_subcommands(|subcommand| ignore_variable(subcommand, name))
}

/// The variables that gave the value of a flag.
fn list_used_variables<'a>(command: &'a Command, matches: &ArgMatches) -> Vec<&'a OsStr> {
    let variables = command.get_arguments().filter_map(|arg| Some((arg.get_id().as_str(), arg.get_env()?)));
    let used_variables = variables.filter(|(id, _)| matches.value_source(id) == Some(ValueSource::EnvVariable));
    let mut names = Vec::from_iter(used_variables.map(|(_, name)| name));
    if let Some((name, matches)) = matches.subcommand() {
        names.extend(
            command.find_subcommand(name).into_iter().flat_map(|command| list_used_variables(command, matches)),
        );
    }
    names
}

/// Checks what the type of a flag does not. The error omits the value, which can be a secret.
fn check_value(name: &str, value: &OsStr) -> anyhow::Result<()> {
    let get_text = || value.to_str().ok_or_else(|| anyhow!("it is not UTF-8"));
    match name {
        "SLOTDB_TOKEN" => drop(get_text()?),
        "SLOTDB_BUCKET" if value != "memory" => drop(parse_bucket_url(get_text()?)?),
        "SLOTDB_ZONAL_BUCKETS" => get_text()?.split(',').try_for_each(|url| parse_bucket_url(url.trim()).map(drop))?,
        "SLOTDB_ENDPOINT" => drop(parse_endpoint(get_text()?)?),
        "SLOTDB_NODES" | "SLOTDB_ADVERTISE" => {
            let has_port =
                |address: &str| address.rsplit_once(':').is_some_and(|(_, port)| port.trim().parse::<u16>().is_ok());
            ensure!(get_text()?.split(',').all(has_port), "expected HOST:PORT");
        }
        "SLOTDB_CA_CERTIFICATE" | "SLOTDB_TOKEN_FILE" | "SLOTDB_SECURITY_DIRECTORY" => {
            std::fs::metadata(value).map_err(|error| anyhow!("cannot read {}: {error}", value.display()))?;
        }
        "TOKIO_WORKER_THREADS" => drop(get_text()?.parse::<std::num::NonZeroUsize>()?),
        "MIMALLOC_PURGE_DELAY" => drop(get_text()?.parse::<i64>()?),
        _ => {}
    }
    Ok(())
}
