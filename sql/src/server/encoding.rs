//! Converts parameters from the protocol's types, and results to them.

use std::sync::Arc;

use arrow_pg::datatypes::{arrow_schema_to_pg_fields, encode_recordbatch, into_pg_type};
use chrono::{NaiveDate, TimeDelta};
use datafusion::arrow::array::{ArrayRef, AsArray, BinaryArray, RecordBatch};
use datafusion::arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, Schema};
use datafusion::common::ScalarValue;
use datafusion::error::DataFusionError;
use futures::{StreamExt, TryStreamExt, stream};
use pgwire::api::Type;
use pgwire::api::portal::{Format, Portal};
use pgwire::api::results::{FieldFormat, FieldInfo, QueryResponse};
use pgwire::error::{PgWireError, PgWireResult};

use crate::engine::{QueryOutput, QueryPlan, convert_schema};
use crate::error::{ErrorKind, SqlError};
use crate::functions::{FUNCTIONS, Numeric, SqlType, Value, check_float, check_range, create_scalar, fail, refuse};

/// For each parameter, the type that the client declared, or else the one that its context implies, or else text.
pub fn resolve_parameter_types(plan: &QueryPlan, declared_types: &[Option<Type>]) -> PgWireResult<Vec<Type>> {
    let declared_types = declared_types.iter().map(|declared| declared.clone().filter(|other| *other != Type::UNKNOWN));
    let declared_types = Vec::from_iter(declared_types);
    let values = declared_types
        .iter()
        .map(|declared| declared.as_ref().map(|wire_type| decode_parameter(None, wire_type, true)).transpose());
    let mut inferred_types = plan.infer_parameter_types(values.collect::<Result<_, _>>()?)?;
    inferred_types.resize(inferred_types.len().max(declared_types.len()), None);
    let types = inferred_types.into_iter().enumerate().map(|(index, inferred_type)| {
        match (declared_types.get(index).cloned().flatten(), inferred_type) {
            (Some(declared_type), _) => Ok(declared_type),
            (_, None) => Ok(Type::TEXT),
            (_, Some(SqlType::Numeric)) => Ok(Type::NUMERIC),
            (_, Some(inferred_type)) => into_pg_type(&inferred_type.to_arrow()),
        }
    });
    types.collect()
}

/// Each value keeps its own type. Converting it to that of its context would round `12.5` beside an integer column.
pub fn decode_parameters<S: Clone>(portal: &Portal<S>, types: &[Type]) -> PgWireResult<Vec<ScalarValue>> {
    check_format_count(&portal.parameter_format, types.len())?;
    if portal.parameters.len() != types.len() {
        let message =
            format!("the statement has {} parameters, but {} are bound", types.len(), portal.parameters.len());
        return Err(ErrorKind::Protocol.with_message(message).into());
    }
    let parameters = portal.parameters.iter().zip(types).enumerate().map(|(index, (bytes, wire_type))| {
        decode_parameter(bytes.as_deref(), wire_type, portal.parameter_format.is_text(index))
    });
    Ok(parameters.collect::<Result<_, _>>()?)
}

fn decode_parameter(bytes: Option<&[u8]>, wire_type: &Type, is_text: bool) -> Result<ScalarValue, SqlError> {
    let sql_type = match *wire_type {
        Type::BOOL => SqlType::Boolean,
        Type::INT2 | Type::INT4 => SqlType::Integer,
        Type::INT8 | Type::OID => SqlType::Bigint,
        Type::NUMERIC => SqlType::Numeric,
        Type::FLOAT8 => SqlType::Float,
        Type::TEXT | Type::VARCHAR | Type::NAME => SqlType::Text,
        Type::BYTEA => SqlType::Bytea,
        Type::DATE => SqlType::Date,
        Type::TIMESTAMP => SqlType::Timestamp,
        Type::TIMESTAMPTZ => SqlType::Timestamptz,
        Type::INTERVAL => SqlType::Interval,
        _ => return refuse(format!("a parameter of the type {wire_type} is not supported")),
    };
    let Some(bytes) = bytes else {
        return Ok(if sql_type == SqlType::Text { ScalarValue::Null } else { sql_type.to_arrow().try_into()? });
    };
    if !is_text && sql_type != SqlType::Text {
        return match decode_binary(bytes, sql_type) {
            Some(value) => create_scalar(&value, sql_type.to_arrow()),
            None => fail(format!("a binary parameter is not a valid {sql_type}")),
        };
    }
    let Ok(text) = str::from_utf8(bytes) else { return fail("a parameter is not UTF-8") };
    let mut casts = FUNCTIONS.iter().filter(|function| function.name.starts_with("::") && function.result == sql_type);
    match casts.find(|function| function.parameters == [SqlType::Text]) {
        Some(cast) => create_scalar(&(cast.evaluate)(&[Value::Text(text.into())])?, sql_type.to_arrow()),
        None => Ok(text.into()),
    }
}

fn decode_binary(bytes: &[u8], sql_type: SqlType) -> Option<Value<'_>> {
    let decode_integer = |bytes: &[u8]| match *bytes {
        [high, low] => Some(i16::from_be_bytes([high, low]).into()),
        [_, _, _, _] => Some(i32::from_be_bytes(bytes.try_into().ok()?).into()),
        _ => Some(i64::from_be_bytes(bytes.try_into().ok()?)),
    };
    let epoch = NaiveDate::from_ymd_opt(2000, 1, 1)?;
    let decode_time = || {
        let time = epoch.and_hms_opt(0, 0, 0)?.checked_add_signed(TimeDelta::microseconds(decode_integer(bytes)?));
        check_range(time).ok()
    };
    Some(match sql_type {
        SqlType::Boolean => Value::Boolean(<[u8; 1]>::try_from(bytes).ok()? != [0]),
        SqlType::Integer => Value::Integer(decode_integer(bytes)?.try_into().ok()?),
        SqlType::Bigint => Value::Bigint(decode_integer(bytes)?),
        SqlType::Numeric => Value::Numeric(decode_decimal(bytes)?),
        SqlType::Float => Value::Float(check_float(f64::from_be_bytes(bytes.try_into().ok()?), true).ok()?),
        SqlType::Text | SqlType::Bytea => Value::Bytea(bytes.into()),
        SqlType::Date => {
            Value::Date(check_range(epoch.checked_add_signed(TimeDelta::try_days(decode_integer(bytes)?)?)).ok()?)
        }
        SqlType::Timestamp => Value::Timestamp(decode_time()?),
        SqlType::Timestamptz => Value::Timestamptz(decode_time()?),
        SqlType::Interval => {
            let bytes: &[u8; 16] = bytes.try_into().ok()?;
            let (days, months) = (decode_integer(&bytes[8..12])? as i32, decode_integer(&bytes[12..])? as i32);
            Value::Interval(IntervalMonthDayNano::new(months, days, decode_integer(&bytes[..8])?.checked_mul(1000)?))
        }
    })
}

pub fn describe_columns(schema: &Schema, format: &Format) -> PgWireResult<Vec<FieldInfo>> {
    check_format_count(format, schema.fields().len())?;
    let schema = convert_schema(schema, |_, data_type| match data_type {
        DataType::Decimal256(..) => Some(DataType::Decimal128(38, 0)),
        DataType::Null => Some(DataType::Utf8),
        _ => None,
    });
    arrow_schema_to_pg_fields(&schema, format, None)
}

pub fn encode_output(output: QueryOutput, format: &Format) -> PgWireResult<QueryResponse> {
    let columns = Arc::new(describe_columns(&output.schema, format)?);
    // The library encodes decimals of only 28 digits, and its text of floats, times and intervals is not PostgreSQL's.
    let output = output.convert(|index, data_type| match SqlType::from_arrow(data_type)? {
        SqlType::Numeric => Some(DataType::Utf8View),
        SqlType::Float | SqlType::Timestamp | SqlType::Timestamptz | SqlType::Interval if format.is_text(index) => {
            Some(DataType::Utf8View)
        }
        _ => None,
    });
    let row_columns = columns.clone();
    let rows = output.batches.map(move |batch| {
        let batch = encode_binary_columns(batch?, &row_columns).map_err(SqlError::from)?;
        Ok::<_, PgWireError>(stream::iter(encode_recordbatch(row_columns.clone(), batch)))
    });
    Ok(QueryResponse::new(columns, rows.try_flatten()))
}

/// The library encodes a NULL interval as a value.
fn encode_binary_columns(batch: RecordBatch, columns: &[FieldInfo]) -> Result<RecordBatch, DataFusionError> {
    let encode_interval = |IntervalMonthDayNano { months, days, nanoseconds }| {
        [&(nanoseconds / 1000).to_be_bytes()[..], &days.to_be_bytes(), &months.to_be_bytes()].concat()
    };
    let arrays = batch.columns().iter().zip(columns).map(|(array, column)| {
        let array: ArrayRef = match (column.format(), column.datatype()) {
            (FieldFormat::Binary, &Type::NUMERIC) if let Some(texts) = array.as_string_view_opt() => {
                Arc::new(BinaryArray::from_iter(texts.iter().map(|text| text.map(encode_decimal))))
            }
            (FieldFormat::Binary, _) if let Some(intervals) = array.as_primitive_opt::<IntervalMonthDayNanoType>() => {
                Arc::new(BinaryArray::from_iter(intervals.iter().map(|interval| interval.map(encode_interval))))
            }
            _ => array.clone(),
        };
        (column.name(), array)
    });
    Ok(RecordBatch::try_from_iter(arrays)?)
}

/// The 16-bit words of a `numeric`: the count of its digits in base 10,000, the exponent of the first, the sign, the
/// scale and the digits.
fn encode_decimal(text: &str) -> Vec<u8> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let (sign, whole) = whole.strip_prefix('-').map_or((0, whole), |whole| (0x4000, whole));
    let (whole_width, fraction_width) = (whole.len().next_multiple_of(4), fraction.len().next_multiple_of(4));
    let digits = format!("{whole:0>whole_width$}{fraction:0<fraction_width$}");
    let header = [digits.len() / 4, whole_width / 4 - 1, sign, fraction.len()].map(|word| word as u16);
    let words = digits
        .as_bytes()
        .chunks(4)
        .map(|chunk| chunk.iter().fold(0, |word, digit| word * 10 + u16::from(digit - b'0')));
    header.into_iter().chain(words).flat_map(u16::to_be_bytes).collect()
}

/// The inverse of [`encode_decimal`]. `None` unless `bytes` are a finite number.
fn decode_decimal(bytes: &[u8]) -> Option<Numeric> {
    let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(i16::from_be_bytes));
    let [_, exponent, sign @ (0 | 0x4000), scale, digits @ ..] = &words[..] else { return None };
    let fraction = String::from_iter(digits.iter().map(|digit| format!("{digit:04}")));
    let text = format!("{}0.{fraction}e{}", if *sign == 0 { "" } else { "-" }, (i32::from(*exponent) + 1) * 4);
    Numeric::parse(&text).ok()?.round((*scale).into(), bigdecimal::RoundingMode::Down).ok()
}

fn check_format_count(format: &Format, value_count: usize) -> Result<(), SqlError> {
    match format {
        Format::Individual(codes) if codes.len() != value_count => {
            Err(ErrorKind::Protocol.with_message(format!("{} format codes for {value_count} values", codes.len())))
        }
        _ => Ok(()),
    }
}
