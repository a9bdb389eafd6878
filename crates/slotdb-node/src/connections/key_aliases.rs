//! The ids under which named tokens resolve idempotency keys.
//!
//! A resolve gives its intent id the key's verdict, which may concern any table. Sending that id again, as a write or
//! to resolve it, would return the verdict as that of the token's own write. So the node submits the resolve under an
//! alias that no named token may send. Resolving a key twice has no effect, so nodes need not agree on the alias.

use std::sync::LazyLock;

use slotdb_format::ids::{IntentId, Sequence, WriterId};
use slotdb_format::wire::EncodedSubmission;

const ALIAS_SEQUENCE_BIT: u64 = 1 << 62;

/// It is secret, so that no token can choose an id whose alias is another client's. It leaves the day unchanged.
static WRITER_MASK: LazyLock<u64> = LazyLock::new(rand::random);

pub(super) fn is_alias(intent_id: IntentId) -> bool {
    intent_id.sequence.0 >= ALIAS_SEQUENCE_BIT
}

/// The alias of an id, or the id of an alias.
pub(super) fn toggle_alias(IntentId { writer_id, sequence }: IntentId) -> IntentId {
    let writer_id = WriterId(writer_id.0 ^ u128::from(*WRITER_MASK));
    IntentId { writer_id, sequence: Sequence(sequence.0 ^ ALIAS_SEQUENCE_BIT) }
}

/// `encoded` is valid, and its id is no alias.
pub(super) fn apply_alias(encoded: &EncodedSubmission) -> EncodedSubmission {
    let mut submission = encoded.decode().expect("the submission was validated");
    submission.intent.id = toggle_alias(submission.intent.id);
    submission.intent.settled_below.0 |= ALIAS_SEQUENCE_BIT;
    EncodedSubmission::from(&submission).with_timeout_ms(encoded.get_timeout_ms())
}
