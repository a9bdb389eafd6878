//! Converts parameters from the protocol's types, and results to them.

use std::sync::Arc;

use arrow_pg::datatypes::df::deserialize_parameters_with_server_types;
use arrow_pg::datatypes::{arrow_schema_to_pg_fields, encode_recordbatch, into_pg_type};
use datafusion::arrow::array::{ArrayRef, AsArray, BinaryArray, RecordBatch};
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{ParamValues, ScalarValue};
use datafusion::error::DataFusionError;
use futures::{StreamExt, TryStreamExt, stream};
use pgwire::api::Type;
use pgwire::api::portal::{Format, Portal};
use pgwire::api::results::{FieldFormat, FieldInfo, QueryResponse};
use pgwire::error::{PgWireError, PgWireResult};

use crate::engine::{QueryOutput, QueryPlan, cast_batch, parse_decimal};
use crate::error::{ErrorKind, SqlError};

/// For each parameter, the type that the client declared, or else the one that its context implies, or else text.
pub fn resolve_parameter_types(plan: &QueryPlan, declared_types: &[Option<Type>]) -> PgWireResult<Vec<Type>> {
    let mut inferred_types = plan.list_parameter_types()?;
    inferred_types.resize(inferred_types.len().max(declared_types.len()), None);
    let types = inferred_types.into_iter().enumerate().map(|(index, inferred_type)| {
        match (declared_types.get(index).cloned().flatten(), inferred_type) {
            (Some(declared_type), _) if declared_type != Type::UNKNOWN => Ok(declared_type),
            (_, None | Some(DataType::Null)) => Ok(Type::TEXT),
            (_, Some(DataType::Decimal256(..))) => Ok(Type::NUMERIC),
            (_, Some(inferred_type)) => into_pg_type(&inferred_type),
        }
    });
    types.collect()
}

/// Each value keeps its own type. Converting it to that of its context would round `12.5` beside an integer column.
pub fn decode_parameters<S: Clone>(portal: &Portal<S>, types: &[Type]) -> PgWireResult<ParamValues> {
    check_format_count(&portal.parameter_format, types.len())?;
    if portal.parameters.len() != types.len() {
        let message =
            format!("the statement has {} parameters, but {} are bound", types.len(), portal.parameters.len());
        return Err(ErrorKind::Protocol.with_message(message).into());
    }
    let mut parameters =
        deserialize_parameters_with_server_types(portal, &[], &Vec::from_iter(types.iter().map(Some)))?;
    if let ParamValues::List(parameters) = &mut parameters {
        // The library gives a decimal below 0.1, or a null one, an invalid precision, and rounds to 28 digits.
        for (index, parameter) in parameters.iter_mut().enumerate() {
            let ScalarValue::Decimal128(..) = parameter.value else { continue };
            parameter.value = match &portal.parameters[index] {
                Some(text) if portal.parameter_format.is_text(index) => parse_decimal(&String::from_utf8_lossy(text)),
                Some(bytes) => parse_decimal(&decode_decimal(bytes).unwrap_or_default()),
                None => Ok(ScalarValue::Decimal128(None, 1, 0)),
            }
            .map_err(SqlError::from)?;
        }
    }
    Ok(parameters)
}

pub fn describe_columns(schema: &Schema, format: &Format) -> PgWireResult<Vec<FieldInfo>> {
    check_format_count(format, schema.fields().len())?;
    arrow_schema_to_pg_fields(schema, format, None)
}

pub fn encode_output(QueryOutput { schema, batches }: QueryOutput, format: &Format) -> PgWireResult<QueryResponse> {
    let columns = Arc::new(describe_columns(&schema, format)?);
    // The library encodes decimals of only 28 digits, whereas their text has all 38.
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        DataType::Decimal128(..) => Field::clone(field).with_data_type(DataType::Utf8),
        _ => Field::clone(field),
    });
    let (text_schema, row_columns) = (Arc::new(Schema::new(Vec::from_iter(fields))), columns.clone());
    let rows = batches.map(move |batch| {
        let batch = cast_batch(&batch?, &text_schema).map_err(SqlError::from)?;
        let batch = encode_binary_decimals(batch, &row_columns).map_err(SqlError::from)?;
        Ok::<_, PgWireError>(stream::iter(encode_recordbatch(row_columns.clone(), batch)))
    });
    Ok(QueryResponse::new(columns, rows.try_flatten()))
}

fn encode_binary_decimals(batch: RecordBatch, columns: &[FieldInfo]) -> Result<RecordBatch, DataFusionError> {
    let is_binary_decimal =
        |column: &FieldInfo| *column.datatype() == Type::NUMERIC && column.format() == FieldFormat::Binary;
    if !columns.iter().any(is_binary_decimal) {
        return Ok(batch);
    }
    let arrays = batch.columns().iter().zip(columns).map(|(array, column)| match array.as_string_opt::<i32>() {
        Some(texts) if is_binary_decimal(column) => (
            column.name(),
            Arc::new(BinaryArray::from_iter(texts.iter().map(|text| text.map(encode_decimal)))) as ArrayRef,
        ),
        _ => (column.name(), array.clone()),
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
fn decode_decimal(bytes: &[u8]) -> Option<String> {
    let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(i16::from_be_bytes));
    let [_, exponent, sign @ (0 | 0x4000), _, digits @ ..] = &words[..] else { return None };
    let fraction = String::from_iter(digits.iter().map(|digit| format!("{digit:04}")));
    Some(format!("{}0.{fraction}e{}", if *sign == 0 { "" } else { "-" }, (i32::from(*exponent) + 1) * 4))
}

fn check_format_count(format: &Format, value_count: usize) -> Result<(), SqlError> {
    match format {
        Format::Individual(codes) if codes.len() != value_count => {
            Err(ErrorKind::Protocol.with_message(format!("{} format codes for {value_count} values", codes.len())))
        }
        _ => Ok(()),
    }
}
