//! `string_agg` with ORDER BY. DataFusion's keeps arrays and scalars for each group, which take kilobytes.

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::Accumulator;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::physical_expr::expressions::Literal;

#[derive(Debug)]
pub struct OrderedConcatenation {
    delimiter: String,
    key_fields: Vec<SortField>,
    /// For each value, its key in Arrow's row format and then its text. Each of them follows its length.
    entries: Vec<u8>,
}

impl OrderedConcatenation {
    pub fn new(arguments: &AccumulatorArgs<'_>) -> Result<Self> {
        let delimiter =
            arguments.exprs[1].downcast_ref::<Literal>().and_then(|literal| literal.value().try_as_str()?);
        let delimiter = delimiter.expect("the binder has checked it").to_owned();
        let key_fields = arguments
            .order_bys
            .iter()
            .map(|key| Ok(SortField::new_with_options(key.expr.data_type(arguments.schema)?, key.options)));
        Ok(Self { delimiter, key_fields: key_fields.collect::<Result<_>>()?, entries: Vec::new() })
    }
}

fn take_part<'a>(entries: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = entries.split_first_chunk()?;
    *entries = rest;
    entries.split_off(..usize::from_le_bytes(*length))
}

impl Accumulator for OrderedConcatenation {
    /// `arguments` are the texts, the delimiter and the keys.
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let keys = RowConverter::new(self.key_fields.clone())?.convert_columns(&arguments[2..])?;
        let texts = cast(&arguments[0], &DataType::Utf8View)?;
        for (key, text) in keys.iter().zip(texts.as_string_view()) {
            for part in text.into_iter().flat_map(|text| [key.data(), text.as_bytes()]) {
                self.entries.extend(part.len().to_le_bytes());
                self.entries.extend_from_slice(part);
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_binary::<i64>().iter().flatten().for_each(|entries| self.entries.extend_from_slice(entries));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::LargeBinary(Some(std::mem::take(&mut self.entries)))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut entries = &self.entries[..];
        let mut pairs = Vec::from_iter(std::iter::from_fn(|| take_part(&mut entries).zip(take_part(&mut entries))));
        pairs.sort_by_key(|(key, _)| *key);
        let texts = Vec::from_iter(pairs.into_iter().map(|(_, text)| text));
        let text = String::from_utf8(texts.join(self.delimiter.as_bytes())).expect("each part is UTF-8");
        Ok(ScalarValue::LargeUtf8((!texts.is_empty()).then_some(text)))
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.delimiter.len() + size_of_val(&self.key_fields[..]) + self.entries.capacity()
    }
}
