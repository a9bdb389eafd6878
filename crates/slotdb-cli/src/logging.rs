//! Structured logs on standard error.
//!
//! In a node, a separate thread writes them and drops lines when its queue is full, so a blocked terminal or
//! pipe cannot stall the node.

use std::io::IsTerminal;

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, Targets, filter_fn};
use tracing_subscriber::prelude::*;

const MAX_QUEUED_LINES: usize = 4096;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    /// One JSON object on each line.
    Json,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct LogArgs {
    /// A level (error, warn, info, debug), or a list such as `warn,slotdb_node=debug`.
    #[arg(long, env = "SLOTDB_LOG", default_value = "info", value_parser = parse_filter, value_name = "FILTER")]
    log: Targets,
    #[arg(long, env = "SLOTDB_LOG_FORMAT", value_enum, default_value_t = LogFormat::Text, value_name = "FORMAT")]
    log_format: LogFormat,
}

impl LogArgs {
    /// Dropping the guard flushes the queued lines.
    pub fn start_logging(&self) -> anyhow::Result<WorkerGuard> {
        // At verbose levels, HTTP and TLS libraries log URLs and headers, which can hold credentials.
        let library_limit =
            filter_fn(|metadata| metadata.target().starts_with("slotdb") || *metadata.level() <= LevelFilter::WARN);
        let (writer, guard) =
            NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES).finish(std::io::stderr());
        let layer = tracing_subscriber::fmt::layer().with_writer(writer);
        let layer = match self.log_format {
            LogFormat::Text => layer.with_ansi(std::io::stderr().is_terminal()).boxed(),
            LogFormat::Json => layer.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(layer).with(self.log.clone()).with(library_limit).try_init()?;
        Ok(guard)
    }
}

/// The parser of `Targets` takes an unknown level for a target, and disables every target that the filter omits. Here
/// those keep their warnings, and only a module of slotdb may omit its level, which is then `trace`.
fn parse_filter(text: &str) -> Result<Targets, String> {
    let is_name = |name: &str| name.chars().all(|character| character.is_ascii_alphanumeric() || character == '_');
    let mut directives = text.trim_end_matches(',').split(',').map(str::trim);
    directives.try_fold(Targets::new().with_default(LevelFilter::WARN), |targets, directive| {
        let is_module = directive.starts_with("slotdb") && directive.split("::").all(is_name);
        let (target, level) =
            directive.rsplit_once('=').unwrap_or(if is_module { (directive, "trace") } else { ("", directive) });
        match level.parse::<LevelFilter>().ok().filter(|_| !level.is_empty()) {
            Some(level) if target.is_empty() => Ok(targets.with_default(level)),
            Some(level) => Ok(targets.with_target(target, level)),
            None => Err(format!("{level:?} is not one of the levels off, error, warn, info, debug and trace")),
        }
    })
}

/// Prints the warnings of a maintenance command. Those of store requests are omitted: a request is retried, or its
/// error ends the command.
pub fn start_maintenance_logging() -> anyhow::Result<()> {
    let targets = ["slotdb_backup", "slotdb_history"].map(|target| (target, LevelFilter::WARN));
    let layer = tracing_subscriber::fmt::layer().without_time().with_target(false).with_ansi(false);
    // The report of a failed write to standard error would panic, and replace the exit status.
    let layer = layer.with_writer(std::io::stderr).log_internal_errors(false);
    Ok(tracing_subscriber::registry().with(layer).with(Targets::from_iter(targets)).try_init()?)
}

#[cfg(test)]
mod tests {
    use tracing::Level;

    use super::*;

    #[test]
    fn only_an_explicit_level_hides_warnings() {
        for (filter, expected) in [("slotdb_nod=debug", true), ("INFO, slotdb_node=off", true), ("error", false)] {
            assert_eq!(parse_filter(filter).unwrap().would_enable("slotdb_store", &Level::WARN), expected, "{filter}");
        }
    }

    #[test]
    fn filter_may_have_a_trailing_comma_or_a_module_without_a_level() {
        for (filter, level) in [("info,", Level::INFO), ("slotdb_node", Level::TRACE), ("slotdb", Level::TRACE)] {
            assert!(parse_filter(filter).unwrap().would_enable("slotdb_node::reactor", &level), "{filter}");
        }
        for filter in ["", ",", "warning", "slotdb_node=", "slotdb_node:debug", "slotdb_node debug"] {
            assert!(parse_filter(filter).is_err(), "{filter}");
        }
    }
}
