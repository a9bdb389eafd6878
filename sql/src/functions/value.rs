//! The SQL types, their values, and their representation in Arrow.

use std::borrow::Cow;
use std::fmt;

use bigdecimal::BigDecimal;
use chrono::{DateTime, NaiveDate, NaiveDateTime};
use datafusion::arrow::array::{Array, AsArray};
use datafusion::arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Decimal256Type, Float64Type, Int32Type, Int64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, IntervalUnit, TimeUnit, TimestampMicrosecondType,
};

use super::numeric::{Numeric, NumericType};
use super::{fail, time};
use crate::error::Result;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SqlType {
    Boolean,
    Integer,
    Bigint,
    Numeric,
    Float,
    Text,
    Bytea,
    Date,
    Timestamp,
    Timestamptz,
    Interval,
}

impl SqlType {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Boolean => "boolean",
            Self::Integer => "integer",
            Self::Bigint => "bigint",
            Self::Numeric => "numeric",
            Self::Float => "float8",
            Self::Text => "text",
            Self::Bytea => "bytea",
            Self::Date => "date",
            Self::Timestamp => "timestamp",
            Self::Timestamptz => "timestamptz",
            Self::Interval => "interval",
        }
    }

    /// `None` for a string literal and for NULL, which get their type from their context.
    pub fn from_arrow(data_type: &DataType) -> Option<Self> {
        Some(match data_type {
            DataType::Boolean => Self::Boolean,
            DataType::Int32 => Self::Integer,
            DataType::Int64 => Self::Bigint,
            DataType::Decimal128(..) | DataType::Decimal256(..) => Self::Numeric,
            DataType::Float64 => Self::Float,
            DataType::Utf8View => Self::Text,
            DataType::BinaryView => Self::Bytea,
            DataType::Date32 => Self::Date,
            DataType::Timestamp(TimeUnit::Microsecond, None) => Self::Timestamp,
            DataType::Timestamp(TimeUnit::Microsecond, Some(_)) => Self::Timestamptz,
            DataType::Interval(IntervalUnit::MonthDayNano) => Self::Interval,
            _ => return None,
        })
    }

    /// Text and bytes are views, so a value that is repeated in many rows is stored once.
    pub fn to_arrow(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::Integer => DataType::Int32,
            Self::Bigint => DataType::Int64,
            Self::Numeric => NumericType::fixed(0).to_arrow(),
            Self::Float => DataType::Float64,
            Self::Text => DataType::Utf8View,
            Self::Bytea => DataType::BinaryView,
            Self::Date => DataType::Date32,
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
        }
    }

    /// Whether PostgreSQL converts this type to `target` without a cast.
    pub fn converts_to(self, target: Self) -> bool {
        use SqlType::{Bigint, Date, Float, Integer, Numeric, Timestamp, Timestamptz};
        self == target
            || matches!(
                (self, target),
                (Integer, Bigint | Numeric | Float)
                    | (Bigint, Numeric | Float)
                    | (Numeric, Float)
                    | (Date, Timestamp | Timestamptz)
                    | (Timestamp, Timestamptz)
            )
    }

    /// Whether PostgreSQL prefers this type within its category when it chooses among overloads.
    pub fn is_preferred(self) -> bool {
        matches!(self, Self::Float | Self::Text | Self::Timestamptz)
    }
}

impl fmt::Display for SqlType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_name())
    }
}

/// A float is finite, and a date is within the years 1 to 9999.
#[derive(Clone, Debug)]
pub enum Value<'a> {
    Null,
    Boolean(bool),
    Integer(i32),
    Bigint(i64),
    Numeric(Numeric),
    Float(f64),
    Text(Cow<'a, str>),
    Bytea(Cow<'a, [u8]>),
    Date(NaiveDate),
    Timestamp(NaiveDateTime),
    Timestamptz(NaiveDateTime),
    Interval(IntervalMonthDayNano),
}

impl<'a> Value<'a> {
    pub fn read(array: &'a dyn Array, index: usize) -> Result<Self> {
        if array.is_null(index) {
            return Ok(Self::Null);
        }
        Ok(match array.data_type() {
            DataType::Null => Self::Null,
            DataType::Boolean => Self::Boolean(array.as_boolean().value(index)),
            DataType::Int32 => Self::Integer(array.as_primitive::<Int32Type>().value(index)),
            DataType::Int64 => Self::Bigint(array.as_primitive::<Int64Type>().value(index)),
            DataType::Decimal128(_, scale) => {
                let mantissa = array.as_primitive::<Decimal128Type>().value(index);
                Self::Numeric(BigDecimal::new(mantissa.into(), (*scale).into()).into())
            }
            data_type @ DataType::Decimal256(..) => {
                let mantissa = array.as_primitive::<Decimal256Type>().value(index);
                Self::Numeric(Numeric::from_mantissa(mantissa, NumericType::from_arrow(data_type)))
            }
            DataType::Float64 => Self::Float(array.as_primitive::<Float64Type>().value(index)),
            DataType::Utf8View => Self::Text(array.as_string_view().value(index).into()),
            DataType::BinaryView => Self::Bytea(array.as_binary_view().value(index).into()),
            DataType::Date32 => {
                let date = NaiveDate::from_epoch_days(array.as_primitive::<Date32Type>().value(index));
                Self::Date(time::check_range(date)?)
            }
            DataType::Timestamp(TimeUnit::Microsecond, zone) => {
                let microseconds = array.as_primitive::<TimestampMicrosecondType>().value(index);
                let time = time::check_range(DateTime::from_timestamp_micros(microseconds).map(|t| t.naive_utc()))?;
                if zone.is_some() { Self::Timestamptz(time) } else { Self::Timestamp(time) }
            }
            DataType::Interval(IntervalUnit::MonthDayNano) => {
                Self::Interval(array.as_primitive::<IntervalMonthDayNanoType>().value(index))
            }
            data_type => return fail(format!("values of the type {data_type} are not supported")),
        })
    }
}
