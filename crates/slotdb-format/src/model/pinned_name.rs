//! [`Operation::CreatePinnedIndex`] as format 4 stores it: a `CreateIndex` whose table's name ends with the position.

use super::Operation;
use crate::ids::Position;

/// No table's name has a control character.
const SEPARATOR: char = '\0';

impl Operation {
    /// Converts the format 4 form of a pinned index. Any other operation stays as it is.
    #[inline]
    pub(crate) fn decode_pinned_name(&mut self) {
        if let Self::CreateIndex { table, name, paths, is_unique } = self
            && let Some((table, number)) = table.split_once(SEPARATOR)
            && let Ok(table_position) = number.parse().map(Position)
        {
            let (table, name, paths, is_unique) = (table.into(), name.clone(), paths.clone(), *is_unique);
            *self = Self::CreatePinnedIndex { table, table_position, name, paths, is_unique };
        }
    }

    /// The format 4 form of a pinned index; `None` for any other operation.
    pub(crate) fn encode_pinned_name(&self) -> Option<Self> {
        let Self::CreatePinnedIndex { table, table_position, name, paths, is_unique } = self else { return None };
        let table = format!("{table}{SEPARATOR}{table_position}").into();
        Some(Self::CreateIndex { table, name: name.clone(), paths: paths.clone(), is_unique: *is_unique })
    }
}
