//! Infers a table's columns from a sample of its rows.
//!
//! A column has the type of most of its sampled values. It is never widened to text, which would order numbers
//! wrongly, nor to floating point, which would round them.

use std::cmp::Reverse;
use std::collections::HashMap;

use datafusion::arrow::datatypes::{DataType, Field, TimeUnit};
use slotdb::limits::MAX_DECIMAL_DIGITS;
use slotdb::model::KeyPartRef;
use slotdb::model::json::visit_members;
use slotdb::{DeclaredField, FieldType, Row, Value};

use crate::error::{ErrorKind, Result, SqlError};
use crate::json::ScaledNumber;

/// Bounds the schema of a table whose member names are data. The most frequent fields are kept.
const MAX_FIELD_COLUMNS: usize = 1000;
/// A sample of whole amounts and halves must still admit cents.
const MIN_SCALE: u32 = 2;
/// Numbers with a greater scale are usually floating-point results, whose scale varies from row to row.
const MAX_FIXED_SCALE: u32 = 9;
const FLOAT_SCALE: u32 = 24;
/// Ten billion values of this precision cannot overflow a 128-bit sum.
pub const SUMMABLE_PRECISION: u8 = 28;
const MAX_PRECISION: u8 = 38;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnType {
    Integer,
    Decimal {
        precision: u8,
        scale: u32,
    },
    Text,
    Boolean,
    /// The text of any JSON value.
    Json,
    Bytes,
    Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    KeyPart(usize),
    /// The top-level field with the column's name.
    Field,
    Key,
    Value,
    Version,
    Expiry,
}

#[derive(Clone, Debug)]
pub struct Column {
    pub name: String,
    pub source: Source,
    pub column_type: ColumnType,
}

impl Column {
    pub fn to_field(&self) -> Field {
        let data_type = match self.column_type {
            ColumnType::Integer => DataType::Int64,
            ColumnType::Decimal { precision, scale } => DataType::Decimal128(precision, scale as i8),
            ColumnType::Text | ColumnType::Json => DataType::Utf8View,
            ColumnType::Boolean => DataType::Boolean,
            ColumnType::Bytes => DataType::BinaryView,
            ColumnType::Time => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        };
        Field::new(&self.name, data_type, true)
    }
}

#[derive(Default)]
pub struct Sample {
    pub is_whole_table: bool,
    key_parts: Vec<TypeCounts>,
    /// With the order in which each field first appeared.
    fields: HashMap<String, (usize, TypeCounts)>,
    values: TypeCounts,
}

impl Sample {
    pub fn add_row(&mut self, row: &Row) -> Result<()> {
        for (index, part) in row.key.decode_parts().enumerate() {
            self.key_parts.resize_with(self.key_parts.len().max(index + 1), TypeCounts::default);
            let counts = &mut self.key_parts[index];
            match part.map_err(slotdb::Error::from)? {
                KeyPartRef::Bytes(_) => counts.bytes += 1,
                KeyPartRef::String(_) => counts.strings += 1,
                KeyPartRef::Integer(_) | KeyPartRef::Decimal(_) => counts.numbers += 1,
                KeyPartRef::Boolean(_) => counts.booleans += 1,
            }
        }
        match row.value {
            Value::Json(_) => self.values.documents += 1,
            Value::Bytes(_) => self.values.bytes += 1,
        }
        visit_fields(row, |name, text| {
            let order = self.fields.len();
            match self.fields.get_mut(name) {
                Some((_, counts)) => counts,
                None => &mut self.fields.entry(name.to_owned()).or_insert((order, TypeCounts::default())).1,
            }
            .add_json(text);
        })
    }

    /// A declared field is a column of its type, whatever the sample has.
    pub fn infer_columns(mut self, declared_fields: &[DeclaredField]) -> Vec<Column> {
        let create_column = |name: &str, source, column_type| Column { name: name.to_owned(), source, column_type };
        let mut columns = Vec::from_iter(self.key_parts.iter().enumerate().map(|(index, counts)| {
            create_column(&format!("_key{}", index + 1), Source::KeyPart(index), counts.infer_type())
        }));
        let value_type = if self.values.bytes > self.values.documents { ColumnType::Bytes } else { ColumnType::Json };
        let row_columns = [
            create_column("_key", Source::Key, ColumnType::Json),
            create_column("_value", Source::Value, value_type),
            create_column("_version", Source::Version, ColumnType::Integer),
            create_column("_expires_at", Source::Expiry, ColumnType::Time),
        ];
        // A path with a dot names a nested field.
        for field in declared_fields.iter().filter(|field| !field.path.contains('.')) {
            let order = self.fields.len();
            let (_, counts) = self.fields.entry(field.path.clone()).or_insert((order, TypeCounts::default()));
            (counts.declared_type, counts.total) = (Some(field.field_type), usize::MAX);
        }
        self.fields.retain(|name, _| {
            !name.contains('\0') && columns.iter().chain(&row_columns).all(|column| column.name != *name)
        });
        let mut fields = Vec::from_iter(self.fields);
        fields.sort_by_key(|(_, (order, counts))| (Reverse(counts.total), *order));
        fields.truncate(MAX_FIELD_COLUMNS);
        fields.sort_by_key(|(_, (order, _))| *order);
        columns
            .extend(fields.iter().map(|(name, (_, counts))| create_column(name, Source::Field, counts.infer_type())));
        columns.extend(row_columns);
        columns
    }
}

/// Calls `visit` with the name and the JSON text of each top-level field of `row`.
fn visit_fields<'a>(row: &'a Row, mut visit: impl FnMut(&str, &'a str)) -> Result<()> {
    let Value::Json(bytes) = &row.value else { return Ok(()) };
    let mut is_valid = true;
    visit_members(bytes, |name, text| match (str::from_utf8(name), str::from_utf8(text)) {
        (Ok(name), Ok(text)) => visit(name, text),
        _ => is_valid = false,
    });
    is_valid.then_some(()).ok_or_else(|| create_json_error(row))
}

pub fn create_json_error(row: &Row) -> SqlError {
    ErrorKind::Data.with_message(format!("row {} is not valid JSON", row.key))
}

#[derive(Default)]
struct TypeCounts {
    declared_type: Option<FieldType>,
    total: usize,
    numbers: usize,
    strings: usize,
    booleans: usize,
    documents: usize,
    bytes: usize,
    /// A number has a decimal point, as `20.0` does, or is not a 64-bit integer.
    has_decimal: bool,
    max_scale: u32,
    max_whole_digits: u32,
}

impl TypeCounts {
    fn add_json(&mut self, text: &str) {
        self.total += 1;
        match text.as_bytes()[0] {
            b'n' => {}
            b'"' => self.strings += 1,
            b't' | b'f' => self.booleans += 1,
            b'{' | b'[' => self.documents += 1,
            _ => {
                self.numbers += 1;
                self.has_decimal |= text.parse::<i64>().is_err();
                if let Some(number) = ScaledNumber::parse(text) {
                    self.max_scale = self.max_scale.max(number.scale);
                    self.max_whole_digits = self.max_whole_digits.max(number.count_whole_digits());
                }
            }
        }
    }

    fn infer_type(&self) -> ColumnType {
        match self.declared_type {
            Some(FieldType::String) => return ColumnType::Text,
            Some(FieldType::Integer) => return ColumnType::Integer,
            Some(FieldType::Decimal(scale)) => {
                return ColumnType::Decimal { precision: MAX_DECIMAL_DIGITS, scale: scale.into() };
            }
            Some(FieldType::Number) => return self.infer_decimal_type(),
            Some(FieldType::Boolean) => return ColumnType::Boolean,
            Some(FieldType::Object | FieldType::Array) => return ColumnType::Json,
            None => {}
        }
        // Of equal counts, the last wins.
        let candidates = [
            (self.bytes, ColumnType::Bytes),
            (self.documents, ColumnType::Json),
            (self.booleans, ColumnType::Boolean),
            (self.strings, ColumnType::Text),
            (self.numbers, if self.has_decimal { self.infer_decimal_type() } else { ColumnType::Integer }),
        ];
        let candidates = candidates.into_iter().filter(|(count, _)| *count > 0);
        candidates.max_by_key(|(count, _)| *count).map_or(ColumnType::Text, |(_, column_type)| column_type)
    }

    fn infer_decimal_type(&self) -> ColumnType {
        let min_scale = if self.max_scale > MAX_FIXED_SCALE { FLOAT_SCALE } else { MIN_SCALE };
        let scale = self.max_scale.max(min_scale).min(u32::from(MAX_PRECISION).saturating_sub(self.max_whole_digits));
        let is_summable =
            self.max_scale <= MAX_FIXED_SCALE && self.max_whole_digits + scale < SUMMABLE_PRECISION.into();
        ColumnType::Decimal { precision: if is_summable { SUMMABLE_PRECISION } else { MAX_PRECISION }, scale }
    }
}
