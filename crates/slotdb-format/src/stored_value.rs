//! The value of a key, as log entries and tables store it.
//!
//! A type with the parameter [`Value`], the default, holds its value. Only one with [`LoggedValue`] can hold a reference.

use serde::{Deserialize, Serialize};

use crate::ids::Position;
use crate::model::Value;
use crate::segment::ValueReference;
use crate::time::Timestamp;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredValue<V = Value> {
    Live {
        value: V,
        expires_at: Option<Timestamp>,
    },
    /// A deleted row of a direct table. It is absent to reads and checks, but not to inserts.
    Tombstone,
}

/// A value as a slot or a memory layer has it. Only the row of a table is ever a reference.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LoggedValue {
    Inline(Value),
    Reference(Box<ValueReference>),
    /// Only in an [`crate::log::Effect`], from cluster version 6 on. A record has it as `Inline`.
    Recovered(Box<RecoveredValue>),
}

/// A lost value of which a copy has appeared. Its effect is no new write: the row keeps `version`, and no watch reports it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveredValue {
    pub version: Position,
    pub value: Value,
}

/// [`Value`] or [`LoggedValue`].
pub trait EffectValue: From<Value> + Serialize {
    /// The value, or else its reference.
    fn as_inline(&self) -> Result<&Value, &ValueReference>;

    /// The size of the value, wherever it is.
    #[inline]
    fn get_byte_count(&self) -> usize {
        self.as_inline().map_or_else(ValueReference::get_byte_count, |value| value.as_bytes().len())
    }
}

impl EffectValue for Value {
    #[inline]
    fn as_inline(&self) -> Result<&Value, &ValueReference> {
        Ok(self)
    }
}

impl EffectValue for LoggedValue {
    #[inline]
    fn as_inline(&self) -> Result<&Value, &ValueReference> {
        match self {
            Self::Inline(value) => Ok(value),
            Self::Reference(reference) => Err(reference),
            Self::Recovered(recovered) => Ok(&recovered.value),
        }
    }
}

impl From<Value> for LoggedValue {
    #[inline]
    fn from(value: Value) -> Self {
        Self::Inline(value)
    }
}

impl LoggedValue {
    #[inline]
    pub fn into_inline(self) -> Result<Value, ValueReference> {
        match self {
            Self::Inline(value) => Ok(value),
            Self::Reference(reference) => Err(*reference),
            Self::Recovered(recovered) => Ok(recovered.value),
        }
    }
}

impl<V> StoredValue<V> {
    /// The value, unless this is a tombstone or has expired at log time `time`.
    pub fn get_live_value(&self, time: Timestamp) -> Option<&V> {
        match self {
            Self::Live { value, expires_at } if expires_at.is_none_or(|expires_at| time < expires_at) => Some(value),
            _ => None,
        }
    }

    pub fn get_expiry(&self) -> Option<Timestamp> {
        match self {
            Self::Live { expires_at, .. } => *expires_at,
            Self::Tombstone => None,
        }
    }

    #[inline]
    pub fn try_map_value<W, E>(self, convert: impl FnOnce(V) -> Result<W, E>) -> Result<StoredValue<W>, E> {
        match self {
            Self::Live { value, expires_at } => Ok(StoredValue::Live { value: convert(value)?, expires_at }),
            Self::Tombstone => Ok(StoredValue::Tombstone),
        }
    }

    #[inline]
    pub fn map_value<W>(self, convert: impl FnOnce(V) -> W) -> StoredValue<W> {
        let Ok(converted) = self.try_map_value(|value| Ok::<_, std::convert::Infallible>(convert(value)));
        converted
    }
}

impl<V: EffectValue> StoredValue<V> {
    pub fn get_value_bytes(&self) -> usize {
        match self {
            Self::Live { value, .. } => value.get_byte_count(),
            Self::Tombstone => 0,
        }
    }

    #[inline]
    pub fn get_reference(&self) -> Option<&ValueReference> {
        if let Self::Live { value, .. } = self { value.as_inline().err() } else { None }
    }
}

impl StoredValue {
    #[inline]
    pub fn into_logged(self) -> StoredValue<LoggedValue> {
        self.map_value(LoggedValue::Inline)
    }
}

impl StoredValue<LoggedValue> {
    #[inline]
    pub fn into_inline(self) -> Result<StoredValue, ValueReference> {
        self.try_map_value(LoggedValue::into_inline)
    }
}
