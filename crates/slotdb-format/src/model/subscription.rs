//! What the leader knows of a named subscription.

use serde::Deserialize;

use super::Value;
use crate::ids::Position;

/// Maps the name of a subscription to `{"tables": [...], "position": ...}`.
pub const SUBSCRIPTION_TABLE: &str = "slotdb_subscriptions";

/// `None` unless `value`, a row of [`SUBSCRIPTION_TABLE`], has a valid position.
pub fn parse_acknowledged_position(value: &Value) -> Option<Position> {
    #[derive(Deserialize)]
    struct Subscription {
        position: Position,
    }
    Some(serde_json::from_slice::<Subscription>(value.as_bytes()).ok()?.position)
}
