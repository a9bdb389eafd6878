//! Converts rows to a record batch. A value that its column cannot hold exactly is an error.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, BinaryViewBuilder, BooleanBuilder, Decimal128Builder, Int64Builder, RecordBatch, RecordBatchOptions,
    StringViewBuilder, TimestampMicrosecondBuilder,
};
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::error::DataFusionError;
use slotdb::json::JsonKey;
use slotdb::model::json::visit_members;
use slotdb::model::{KeyPartRef, Name};
use slotdb::{Key, RowRef};

use super::columns::{Column, ColumnType, Source, create_json_error};
use crate::error::{ErrorKind, Result, SqlError};
use crate::json::{ScaledNumber, decode_string};

#[derive(Debug)]
pub struct BatchEncoder {
    pub schema: SchemaRef,
    table: Name,
    columns: Vec<Column>,
    /// The fields to read, sorted by the length of the name and then by the name, with the index of each one's column. An ambiguous name has none.
    fields: Vec<(String, Option<usize>)>,
}

impl BatchEncoder {
    /// A row that has one of `ambiguous_names` is an error: the statement took that name for something else.
    pub fn new(table: Name, columns: Vec<Column>, ambiguous_names: Vec<String>) -> Self {
        let field_columns = columns.iter().enumerate().filter(|(_, column)| column.source == Source::Field);
        let mut fields = Vec::from_iter(field_columns.map(|(index, column)| (column.name.clone(), Some(index))));
        fields.extend(ambiguous_names.into_iter().map(|name| (name, None)));
        fields.sort_by_cached_key(|(name, _)| (name.len(), name.clone()));
        let schema = Arc::new(Schema::new(Vec::from_iter(columns.iter().map(Column::to_field))));
        Self { schema, table, columns, fields }
    }

    pub fn iter_field_names(&self) -> impl Iterator<Item = &str> {
        self.fields.iter().map(|(name, _)| &name[..])
    }

    pub fn reads_whole_value(&self) -> bool {
        self.columns.iter().any(|column| column.source == Source::Value)
    }

    pub fn start_batch(&self) -> BatchBuilder<'_> {
        let builders = Vec::from_iter(self.columns.iter().map(ColumnBuilder::new));
        BatchBuilder { encoder: self, field_ranges: vec![None; builders.len()], builders, row_count: 0 }
    }

    pub fn create_batch(&self, arrays: Vec<ArrayRef>, row_count: usize) -> Result<RecordBatch> {
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        Ok(RecordBatch::try_new_with_options(self.schema.clone(), arrays, &options).map_err(DataFusionError::from)?)
    }

    /// Locates the field of each column in `text`, the JSON of `row`.
    fn find_fields(&self, row: RowRef<'_>, text: &str, field_ranges: &mut [Option<Range<usize>>]) -> Result<()> {
        let mut ambiguous_name = None;
        visit_members(text.as_bytes(), |name, field| {
            let order =
                |(field, _): &(String, _)| field.len().cmp(&name.len()).then_with(|| field.as_bytes().cmp(name));
            match self.fields.binary_search_by(order).map(|index| &self.fields[index]) {
                // Of duplicate members, the last counts.
                Ok((_, Some(index))) => {
                    let start = field.as_ptr().addr() - text.as_ptr().addr();
                    field_ranges[*index] = (field != b"null").then(|| start..start + field.len());
                }
                Ok((name, None)) => ambiguous_name = Some(name),
                Err(_) => {}
            }
        });
        let Some(name) = ambiguous_name else { return Ok(()) };
        Err(ErrorKind::Planning.with_message(format!(
            "the name {name:?} is ambiguous: it is an alias or a column of another table, and row {} of table {:?} has such a \
             field, which was not sampled; qualify the name with its table, or rename the alias",
            format_key(row.key),
            self.table
        )))
    }

    fn describe_misfit(&self, column: &Column, row: RowRef<'_>, text: Option<&str>) -> SqlError {
        let expected = match column.column_type {
            ColumnType::Integer => "a 64-bit integer".to_owned(),
            ColumnType::Decimal { precision, scale } => format!("a numeric({precision}, {scale})"),
            ColumnType::Text => "a string".to_owned(),
            ColumnType::Boolean => "a boolean".to_owned(),
            ColumnType::Json => "JSON".to_owned(),
            ColumnType::Bytes => "a byte string".to_owned(),
            ColumnType::Time => "a time".to_owned(),
        };
        let name = &column.name;
        let detail = match (column.source, text) {
            (Source::KeyPart(index), _) => format!("; _key->>{index} reads it as text"),
            (_, Some(text)) => format!(", but {text:.60}; _value->>'{}' reads it as text", name.replace('\'', "''")),
            _ => String::new(),
        };
        let (key, table) = (format_key(row.key), &self.table);
        ErrorKind::Data.with_message(format!("in row {key} of table {table:?}, {name:?} is not {expected}{detail}"))
    }
}

pub struct BatchBuilder<'a> {
    encoder: &'a BatchEncoder,
    builders: Vec<ColumnBuilder>,
    /// For each column. All are `None` between rows.
    field_ranges: Vec<Option<Range<usize>>>,
    row_count: usize,
}

impl BatchBuilder<'_> {
    pub fn append_row(&mut self, row: RowRef<'_>) -> Result<()> {
        let Self { encoder, builders, field_ranges, row_count } = self;
        let mut text = "";
        if row.is_json && !encoder.fields.is_empty() {
            text = str::from_utf8(row.value).map_err(|_| create_json_error(&row.to_row()))?;
            encoder.find_fields(row, text, field_ranges)?;
        }
        for ((column, builder), range) in encoder.columns.iter().zip(builders).zip(field_ranges) {
            let field = range.take().map(|range| &text[range]);
            builder
                .append_cell(column.source, row, field)
                .ok_or_else(|| encoder.describe_misfit(column, row, field))?;
        }
        *row_count += 1;
        Ok(())
    }

    pub fn finish(self) -> Result<RecordBatch> {
        self.encoder.create_batch(self.builders.into_iter().map(ColumnBuilder::finish).collect(), self.row_count)
    }
}

fn copy_key(key: &[u8]) -> Key {
    Key::from_encoded(key.to_vec().into())
}

/// Always a JSON array, so that `_key->>0` is the first part of any key.
fn format_key(key: &[u8]) -> String {
    let text = serde_json::to_string(&JsonKey(copy_key(key))).expect("a node returns well-formed keys");
    if text.starts_with('[') { text } else { format!("[{text}]") }
}

enum ColumnBuilder {
    Integer(Int64Builder),
    Decimal { builder: Decimal128Builder, precision: u8, scale: u32 },
    Text(StringViewBuilder),
    Boolean(BooleanBuilder),
    Json(StringViewBuilder),
    Bytes(BinaryViewBuilder),
    Time(TimestampMicrosecondBuilder),
}

impl ColumnBuilder {
    fn new(column: &Column) -> Self {
        let data_type = column.to_field().data_type().clone();
        match column.column_type {
            ColumnType::Integer => Self::Integer(Int64Builder::new()),
            ColumnType::Decimal { precision, scale } => {
                Self::Decimal { builder: Decimal128Builder::new().with_data_type(data_type), precision, scale }
            }
            ColumnType::Text => Self::Text(StringViewBuilder::new()),
            ColumnType::Boolean => Self::Boolean(BooleanBuilder::new()),
            ColumnType::Json => Self::Json(StringViewBuilder::new()),
            ColumnType::Bytes => Self::Bytes(BinaryViewBuilder::new()),
            ColumnType::Time => Self::Time(TimestampMicrosecondBuilder::new().with_data_type(data_type)),
        }
    }

    /// `None` if the value does not fit.
    fn append_cell(&mut self, source: Source, row: RowRef<'_>, field_text: Option<&str>) -> Option<()> {
        match (source, self) {
            (Source::Field, builder) if let Some(text) = field_text => builder.append_json(text)?,
            (Source::KeyPart(index), builder) if let Some(part) = copy_key(row.key).decode_parts().nth(index) => {
                builder.append_key_part(part.ok()?)?;
            }
            (Source::Field | Source::KeyPart(_), builder) => builder.append_null(),
            (Source::Key, Self::Json(builder)) => builder.append_value(format_key(row.key)),
            (Source::Value, Self::Json(builder)) if row.is_json => {
                builder.append_value(str::from_utf8(row.value).ok()?)
            }
            (Source::Value, Self::Bytes(builder)) if !row.is_json => builder.append_value(row.value),
            (Source::Version, Self::Integer(builder)) => builder.append_value(row.version.0.try_into().ok()?),
            (Source::Expiry, Self::Time(builder)) => {
                builder
                    .append_option(row.expires_at.map(|time| time.0.saturating_mul(1000).try_into()).transpose().ok()?);
            }
            _ => return None,
        }
        Some(())
    }

    fn append_json(&mut self, text: &str) -> Option<()> {
        match self {
            Self::Integer(builder) => builder.append_value(slotdb::model::json::parse_integer(text)?),
            Self::Decimal { builder, precision, scale } => {
                builder.append_value(ScaledNumber::parse(text)?.rescale(*precision, *scale)?);
            }
            Self::Text(builder) => builder.append_value(decode_string(text)?),
            Self::Boolean(builder) => builder.append_value(text.parse().ok()?),
            Self::Json(builder) => builder.append_value(text),
            Self::Bytes(_) | Self::Time(_) => return None,
        }
        Some(())
    }

    fn append_key_part(&mut self, part: KeyPartRef<'_>) -> Option<()> {
        match (self, part) {
            (Self::Integer(builder), KeyPartRef::Integer(integer)) => builder.append_value(integer),
            (Self::Text(builder), KeyPartRef::String(text)) => builder.append_value(text),
            (Self::Boolean(builder), KeyPartRef::Boolean(boolean)) => builder.append_value(boolean),
            (Self::Bytes(builder), KeyPartRef::Bytes(bytes)) => builder.append_value(bytes),
            _ => return None,
        }
        Some(())
    }

    fn append_null(&mut self) {
        match self {
            Self::Integer(builder) => builder.append_null(),
            Self::Decimal { builder, .. } => builder.append_null(),
            Self::Text(builder) | Self::Json(builder) => builder.append_null(),
            Self::Boolean(builder) => builder.append_null(),
            Self::Bytes(builder) => builder.append_null(),
            Self::Time(builder) => builder.append_null(),
        }
    }

    fn finish(self) -> ArrayRef {
        match self {
            Self::Integer(mut builder) => Arc::new(builder.finish()),
            Self::Decimal { mut builder, .. } => Arc::new(builder.finish()),
            Self::Text(mut builder) | Self::Json(mut builder) => Arc::new(builder.finish()),
            Self::Boolean(mut builder) => Arc::new(builder.finish()),
            Self::Bytes(mut builder) => Arc::new(builder.finish()),
            Self::Time(mut builder) => Arc::new(builder.finish()),
        }
    }
}
