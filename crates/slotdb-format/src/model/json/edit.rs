//! What an update or an increment does to a document, at the leader and in a closure's view of its own writes.

use super::{Document, parse_integer};
use crate::model::{FailureReason, MutationKind};

#[derive(Clone)]
pub enum EditFailure {
    Rejected(FailureReason),
    Invalid(String),
}

impl Document {
    /// Applies an update or an increment, and ignores any other `kind`. Returns the sum of an increment.
    pub fn apply_edit(&mut self, kind: &MutationKind) -> Result<Option<i64>, EditFailure> {
        let result = match kind {
            MutationKind::Update(updates) => updates
                .iter()
                .try_for_each(|update| self.replace_field(&update.path, update.value.as_ref()))
                .map(|()| None),
            MutationKind::Increment { path, delta, floor, ceiling } => {
                let count = self.get_field(path).map_or(Some(0), |field| parse_integer(&field));
                let count =
                    count.ok_or_else(|| EditFailure::Invalid(format!("field {path:?} is not a 64-bit integer")))?;
                let sum = i128::from(count) + i128::from(*delta);
                if floor.is_some_and(|floor| sum < floor.into()) {
                    return Err(EditFailure::Rejected(FailureReason::BelowFloor { path: path.clone() }));
                } else if ceiling.is_some_and(|ceiling| sum > ceiling.into()) {
                    return Err(EditFailure::Rejected(FailureReason::AboveCeiling { path: path.clone() }));
                }
                let sum = i64::try_from(sum)
                    .map_err(|_| EditFailure::Invalid(format!("field {path:?} overflows 64 bits")))?;
                self.replace_field(path, Some(&sum.to_string().into())).map(|()| Some(sum))
            }
            _ => Ok(None),
        };
        result.map_err(|error| EditFailure::Invalid(error.to_string()))
    }
}
