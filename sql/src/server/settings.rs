//! The settings of a session. A value is applied or refused, whether SET or the start-up message gives it.

use std::collections::BTreeMap;
use std::time::Duration;

use slotdb::{Consistency, Position};

use crate::error::{ErrorKind, Result, SqlError};

/// Each setting that is one of some words, with the default first. Only two change anything: `client_min_messages` and
/// `default_transaction_isolation`. The others accept just the values that give the same results.
const ENUMERATED_SETTINGS: [(&str, &[&str]); 9] = [
    ("client_encoding", &["UTF8", "SQL_ASCII"]),
    ("client_min_messages", &["notice", "error", "warning", "log", "debug1", "debug2", "debug3", "debug4", "debug5"]),
    ("datestyle", &["ISO, YMD", "ISO, MDY"]),
    ("default_transaction_isolation", &ISOLATION_LEVELS),
    ("default_transaction_read_only", &["on"]),
    ("extra_float_digits", &["1", "2", "3"]),
    ("intervalstyle", &["postgres"]),
    ("search_path", &["public"]),
    ("standard_conforming_strings", &["on"]),
];
pub const ISOLATION_LEVELS: [&str; 4] = ["read committed", "read uncommitted", "repeatable read", "serializable"];
const UTC_NAMES: [&str; 6] = ["UTC", "Etc/UTC", "GMT", "Etc/GMT", "Universal", "Zulu"];
const DURATION_UNITS_MS: [(&str, u32); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];
/// As in PostgreSQL.
const MAX_NAME_BYTES: usize = 63;

#[derive(Clone, Default)]
pub struct Settings {
    /// `slotdb.at_position` or `slotdb.at_time`, of which the later one replaces the other.
    pub consistency: Consistency,
    /// 0 means no limit.
    statement_timeout_ms: u32,
    /// What SHOW returns, by the name in lower case. A setting that is missing has its default.
    texts: BTreeMap<String, String>,
}

impl Settings {
    pub fn from_startup_parameters(parameters: &BTreeMap<String, String>) -> Result<Self> {
        let mut assignments = parse_options(parameters.get("options").map_or("", String::as_str))?;
        let mut settings = Self::default();
        for (name, value) in parameters {
            match &name.to_ascii_lowercase()[..] {
                "user" | "database" | "options" => {}
                // The negotiation of the protocol has told the client that it is not supported.
                name if name.starts_with("_pq_.") => {}
                // JDBC always sends the zone of its machine. See `get_unsupported_time_zone`.
                "timezone" => {
                    let name = find_word(&UTC_NAMES, value).unwrap_or(value);
                    settings.texts.insert("timezone".to_owned(), name.to_owned());
                }
                name => assignments.push((name.to_owned(), value.clone())),
            }
        }
        let is_assigned = |name| assignments.iter().any(|(other, _)| other == name);
        if is_assigned("slotdb.at_position") && is_assigned("slotdb.at_time") {
            return Err(ErrorKind::Data.with_message("slotdb.at_position and slotdb.at_time exclude each other"));
        }
        assignments.iter().try_for_each(|(name, value)| settings.set_value(name, value))?;
        Ok(settings)
    }

    pub fn get_statement_timeout(&self) -> Duration {
        match self.statement_timeout_ms {
            0 => Duration::MAX,
            timeout_ms => Duration::from_millis(timeout_ms.into()),
        }
    }

    /// The zone of the start-up message, if it is not UTC. A statement that depends on it must be refused.
    pub fn get_unsupported_time_zone(&self) -> Option<String> {
        self.texts.get("timezone").filter(|name| !UTC_NAMES.contains(&&name[..])).cloned()
    }

    /// `name` is in lower case, as in the other methods.
    pub fn get_value(&self, name: &str) -> Result<&str> {
        let default = match name {
            "application_name" | "slotdb.at_position" | "slotdb.at_time" => "",
            "statement_timeout" => "0",
            "timezone" => UTC_NAMES[0],
            _ => find_words(name)?[0],
        };
        Ok(self.texts.get(name).map_or(default, String::as_str))
    }

    pub fn set_value(&mut self, name: &str, value: &str) -> Result<()> {
        let text = match name {
            "application_name" => {
                let bytes = value.bytes().take(MAX_NAME_BYTES);
                bytes.map(|byte| if matches!(byte, b' '..=b'~') { byte.into() } else { '?' }).collect()
            }
            "slotdb.at_position" | "slotdb.at_time" => {
                self.consistency = parse_consistency(name, value)?;
                self.texts.retain(|name, _| !name.starts_with("slotdb.at_"));
                value.to_owned()
            }
            "statement_timeout" => {
                self.statement_timeout_ms = parse_duration_ms(value)
                    .ok_or_else(|| create_error(name, "a whole number of ms, s, min, h or d, below 2^31 ms", value))?;
                format_duration(self.statement_timeout_ms)
            }
            "timezone" => parse_word(name, &UTC_NAMES[..], value)?.to_owned(),
            _ => {
                let letters = value.replace(|character: char| !character.is_alphanumeric(), "").to_ascii_lowercase();
                let value = match (name, &letters[..]) {
                    ("client_encoding", "utf8" | "unicode") => "UTF8",
                    ("datestyle", "iso") => self.get_value(name)?,
                    ("datestyle", "isomdy") => "ISO, MDY",
                    ("default_transaction_read_only" | "standard_conforming_strings", "true") => "on",
                    _ => value,
                };
                parse_word(name, find_words(name)?, value)?.to_owned()
            }
        };
        self.texts.insert(name.to_owned(), text);
        Ok(())
    }

    /// Restores the value that the setting has in `defaults`.
    pub fn reset_value(&mut self, name: &str, defaults: &Self) -> Result<()> {
        defaults.get_value(name)?;
        let names = match name {
            "slotdb.at_position" | "slotdb.at_time"
                if self.texts.contains_key(name) || defaults.texts.contains_key(name) =>
            {
                self.consistency = defaults.consistency;
                &["slotdb.at_position", "slotdb.at_time"][..]
            }
            "statement_timeout" => {
                self.statement_timeout_ms = defaults.statement_timeout_ms;
                &[name]
            }
            _ => &[name],
        };
        for name in names {
            self.texts.remove(*name);
            self.texts.extend(defaults.texts.get(*name).map(|text| (name.to_string(), text.clone())));
        }
        Ok(())
    }
}

/// The names and values of `-c name=value` and `--name=value`. A backslash escapes the next character.
fn parse_options(text: &str) -> Result<Vec<(String, String)>> {
    let (mut words, mut characters) = (vec![String::new()], text.chars());
    while let Some(character) = characters.next() {
        let word = words.last_mut().expect("it starts with one word");
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_ascii_whitespace() => words.push(String::new()),
            _ => word.push(character),
        }
    }
    let (mut words, mut assignments) = (words.iter().filter(|word| !word.is_empty()), Vec::new());
    while let Some(word) = words.next() {
        let assignment = match word.strip_prefix("-c").or(word.strip_prefix("--")) {
            Some("") => words.next().map(String::as_str),
            assignment => assignment,
        };
        let (name, value) = assignment
            .and_then(|assignment| assignment.split_once('='))
            .ok_or_else(|| create_error("options", "a list of -c name=value", text))?;
        assignments.push((name.replace('-', "_").to_ascii_lowercase(), value.to_owned()));
    }
    Ok(assignments)
}

fn create_error(name: &str, expected: &str, value: &str) -> SqlError {
    ErrorKind::Data.with_message(format!("{name} must be {expected}, not {value:?}"))
}

fn find_words(name: &str) -> Result<&'static [&'static str]> {
    let words = ENUMERATED_SETTINGS.iter().find_map(|(known, words)| (*known == name).then_some(*words));
    words.ok_or_else(|| ErrorKind::Unsupported.with_message(format!("the setting {name:?} is not supported")))
}

fn find_word(words: &[&'static str], value: &str) -> Option<&'static str> {
    words.iter().copied().find(|word| word.eq_ignore_ascii_case(value))
}

pub fn parse_word(name: &str, words: &[&'static str], value: &str) -> Result<&'static str> {
    find_word(words, value).ok_or_else(|| create_error(name, &words.join(" or "), value))
}

fn parse_consistency(name: &str, value: &str) -> Result<Consistency> {
    if name == "slotdb.at_position" {
        let position = value.parse().map_err(|_| create_error(name, "a position", value))?;
        return Ok(Consistency::AtPosition(Position(position)));
    }
    let time = value.parse().map_err(|_| create_error(name, "a time such as 2027-01-07T13:00:00Z", value))?;
    Ok(Consistency::AtTime(slotdb_flags::convert_time(time)))
}

fn parse_duration_ms(text: &str) -> Option<u32> {
    let (count, unit) = text.split_at(text.find(|character: char| !character.is_ascii_digit()).unwrap_or(text.len()));
    let unit = Some(unit.trim_ascii()).filter(|unit| !unit.is_empty()).unwrap_or("ms");
    let (_, unit_ms) = DURATION_UNITS_MS.iter().find(|(name, _)| *name == unit)?;
    // PostgreSQL reads a number with a leading zero as octal.
    let count = count.parse::<u32>().ok().filter(|number| *number == 0 || !count.starts_with('0'))?;
    count.checked_mul(*unit_ms).filter(|duration_ms| i32::try_from(*duration_ms).is_ok())
}

fn format_duration(duration_ms: u32) -> String {
    let unit = DURATION_UNITS_MS.iter().find(|(_, unit_ms)| duration_ms > 0 && duration_ms.is_multiple_of(*unit_ms));
    unit.map_or("0".to_owned(), |(name, unit_ms)| format!("{}{name}", duration_ms / unit_ms))
}
