//! Standard output as text or JSON Lines, and exit statuses.
//!
//! Text output escapes control characters, so a stored value cannot send commands to a terminal.

use std::fmt::Write as _;
use std::io::{self, BufWriter, ErrorKind, Stdout, Write};
use std::process::ExitCode;

use serde::Serialize;
use slotdb::Value;
use slotdb::json::{JsonKey, JsonObject, JsonRow};

/// The row is absent, or the transaction did not commit. Usage errors exit with 2.
pub const EXIT_NEGATIVE: u8 = 3;
const EXIT_OUTCOME_UNKNOWN: u8 = 4;
/// The capacity of a pipe.
const OUTPUT_BUFFER_BYTES: usize = 64 << 10;

/// The error of a command that may have applied some of its writes.
#[derive(Debug)]
pub struct Incomplete(String);

impl Incomplete {
    /// Keeps only the text of `cause`, because `advice` replaces the step that follows an unknown outcome.
    pub fn new(cause: &anyhow::Error, advice: &str) -> Self {
        Self(format!("{}\n{advice}", format_error(cause)))
    }
}

impl std::fmt::Display for Incomplete {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for Incomplete {}

pub struct Printer {
    is_json: bool,
    /// The exit status reports a write, so a failure to print must not change it.
    reports_write: bool,
    stdout: BufWriter<Stdout>,
    line: Vec<u8>,
}

impl Printer {
    pub fn new(is_json: bool) -> Self {
        let stdout = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, io::stdout());
        Self { is_json, reports_write: false, stdout, line: Vec::new() }
    }

    /// A printer for the result of a write. It reports its errors on standard error and does not return them.
    pub fn for_write(is_json: bool) -> Self {
        Self { reports_write: true, ..Self::new(is_json) }
    }

    /// Prints `item` as one line of JSON, or as the text that `format_text` returns.
    pub fn print_item<T: Serialize>(&mut self, item: &T, format_text: impl FnOnce(&T) -> String) -> io::Result<()> {
        let text = if self.is_json { serde_json::to_string(item) } else { Ok(format_text(item)) };
        let result = text.map_err(io::Error::from).and_then(|text| writeln!(self.stdout, "{text}"));
        self.check_result(result)
    }

    /// As [`Self::print_item`], for an item that holds row values.
    pub fn print_object<T: JsonObject>(&mut self, item: &T, format_text: impl FnOnce(&T) -> String) -> io::Result<()> {
        self.line.clear();
        let result = match self.is_json {
            true => item.append_to(&mut self.line).map_err(io::Error::from),
            false => self.line.write_all(format_text(item).as_bytes()),
        };
        self.line.push(b'\n');
        let result = result.and_then(|()| self.stdout.write_all(&self.line));
        self.check_result(result)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        let result = self.stdout.flush();
        self.check_result(result)
    }

    fn check_result(&self, result: io::Result<()>) -> io::Result<()> {
        match result {
            Err(error) if self.reports_write => {
                print_message(format_args!("cannot print the result, which the exit status still reports: {error}"));
                Ok(())
            }
            result => result,
        }
    }
}

/// Unlike `eprintln!`, does not panic if standard error fails, which would replace the exit status.
pub fn print_message(message: impl std::fmt::Display) {
    _ = writeln!(io::stderr(), "{message}");
}

/// Joins `error` and its causes, without a cause that the preceding text already ends with.
fn format_error(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| if text.ends_with(&cause) { text } else { format!("{text}: {cause}") })
}

/// Prints the error and returns the exit status for it.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    // The reader of a pipe, such as `head`, has all that it asked for.
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe) {
        return ExitCode::FAILURE;
    }
    print_message(format_args!("error: {}", format_error(error)));
    if let Some(slotdb::Error::OutcomeUnknown { intent_id, .. }) = error.downcast_ref() {
        print_message(format_args!("to get its final verdict, run: slotdb resolve --intent-id {intent_id}"));
        return ExitCode::from(EXIT_OUTCOME_UNKNOWN);
    }
    if error.is::<Incomplete>() { ExitCode::from(EXIT_OUTCOME_UNKNOWN) } else { ExitCode::FAILURE }
}

/// Tab-separated key, value, version and expiry.
pub fn format_row(row: &JsonRow) -> String {
    let mut text = format!("{}\t{}\tversion {}", format_key(&row.key), format_value(&row.value.0), row.version);
    if let Some(expires_at_ms) = row.expires_at_ms {
        let _ = write!(text, "\texpires {}", format_time(expires_at_ms));
    }
    text
}

/// The form that a KEY argument accepts.
pub fn format_key(key: &JsonKey) -> String {
    serde_json::to_string(key).map_or_else(|_| key.0.to_string(), |json| escape_controls(&json))
}

pub fn format_value(value: &Value) -> String {
    match value {
        Value::Json(bytes) => escape_controls(&String::from_utf8_lossy(bytes)),
        Value::Bytes(bytes) => format!("b\"{}\"", bytes.escape_ascii()),
    }
}

pub fn format_time(time_ms: u64) -> String {
    let time = i64::try_from(time_ms).ok().and_then(chrono::DateTime::from_timestamp_millis);
    time.map_or_else(|| format!("{time_ms} ms"), |time| time.to_rfc3339_opts(chrono::SecondsFormat::Millis, true))
}

/// Keeps JSON text valid and on one line.
pub fn escape_controls(text: &str) -> String {
    // A control character is below 0x20, is 0x7f, or starts with 0xc2. Without an early exit, this vectorizes.
    if !text.bytes().fold(false, |is_found, byte| is_found | matches!(byte, ..0x20 | 0x7f | 0xc2)) {
        return text.to_owned();
    }
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '\n' | '\r' | '\t' => escaped.push(' '),
            _ if character.is_control() => drop(write!(escaped, "\\u{:04x}", u32::from(character))),
            _ => escaped.push(character),
        }
    }
    escaped
}
