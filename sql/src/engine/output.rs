//! Converts results to the types that a client or a file takes.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::error::DataFusionError;

use crate::error::Result;
use crate::functions::{
    NumericType, PARSED_TEXT_SCALE, Value, build_array, format_float, format_interval, format_time,
};

/// `choose_type` returns the new type of the column at an index, if it changes.
pub fn convert_schema(schema: &Schema, choose_type: impl Fn(usize, &DataType) -> Option<DataType>) -> SchemaRef {
    let fields = schema.fields().iter().enumerate().map(|(index, field)| {
        let data_type = choose_type(index, field.data_type()).unwrap_or_else(|| field.data_type().clone());
        Field::clone(field).with_data_type(data_type).with_nullable(true)
    });
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

/// A number, a time or an interval becomes PostgreSQL's text. A decimal that does not fit its new type is an error.
pub fn convert_batch(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let arrays =
        batch.columns().iter().zip(schema.fields()).map(|(array, field)| convert_array(array, field.data_type()));
    let (arrays, options) =
        (arrays.collect::<Result<_>>()?, RecordBatchOptions::new().with_row_count(Some(batch.num_rows())));
    Ok(RecordBatch::try_new_with_options(schema.clone(), arrays, &options).map_err(DataFusionError::from)?)
}

fn convert_array(array: &ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    if array.data_type() == data_type {
        return Ok(array.clone());
    }
    // Values of mixed scales are shown with the greatest, unless that is only a bound for quotients or parsed text.
    let scale = NumericType::from_arrow(array.data_type()).scale;
    build_array(data_type, array.len(), None, |index, append| {
        let text = match Value::read(array, index)? {
            value if *data_type != DataType::Utf8View => return append(&value),
            Value::Numeric(number) if scale < PARSED_TEXT_SCALE => number.pad_scale(scale).to_string(),
            Value::Numeric(number) => number.to_string(),
            Value::Float(float) => format_float(float),
            Value::Timestamp(time) => format_time(time),
            Value::Timestamptz(time) => format_time(time) + "+00",
            Value::Interval(interval) => format_interval(interval),
            value => return append(&value),
        };
        append(&Value::Text(text.into()))
    })
}
