//! A table's name together with its creation position, which no later table of that name matches.
//!
//! [`super::Operation::CreateIndex`] accepts one in place of a name. A new operation would not do: during an upgrade it
//! could reach a leader that cannot decode it. Such a leader takes this for the name of a table that does not exist.

use super::Name;
use crate::ids::Position;

/// No table's name has a control character.
const SEPARATOR: char = '\0';

pub fn create_pinned_name(table: &str, creation_position: Position) -> Name {
    format!("{table}{SEPARATOR}{creation_position}").into()
}

/// The table's name, and its creation position if `name` has one.
pub fn split_pinned_name(name: &str) -> (&str, Option<Position>) {
    let parts =
        name.split_once(SEPARATOR).and_then(|(table, number)| Some((table, Some(Position(number.parse().ok()?)))));
    parts.unwrap_or((name, None))
}
