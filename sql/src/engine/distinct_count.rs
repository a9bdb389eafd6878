//! `count(DISTINCT x)` of text or bytes. DataFusion's allocates a table for 512 values in each group, and counts none.

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, LargeBinaryArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{HashSet, ScalarValue};
use datafusion::error::Result;
use datafusion::logical_expr::Accumulator;

#[derive(Debug)]
pub struct DistinctTextCounter {
    /// `Utf8View` or `BinaryView`.
    data_type: DataType,
    values: HashSet<Box<[u8]>>,
    value_bytes: usize,
}

impl DistinctTextCounter {
    pub fn new(data_type: DataType) -> Self {
        Self { data_type, values: HashSet::new(), value_bytes: 0 }
    }

    fn insert_values(&mut self, array: &dyn Array) -> Result<()> {
        for value in cast(array, &DataType::BinaryView)?.as_binary_view().iter().flatten() {
            if !self.values.contains(value) {
                self.value_bytes += value.len();
                self.values.insert(value.into());
            }
        }
        Ok(())
    }
}

impl Accumulator for DistinctTextCounter {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.insert_values(&arguments[0])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.insert_values(&values))
    }

    /// A list of the values, as in `count`'s own state.
    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        // A builder of views would allocate a block of 8 KiB for each group.
        let values = LargeBinaryArray::from_iter_values(std::mem::take(&mut self.values));
        self.value_bytes = 0;
        let values = cast(&BinaryViewArray::from(&values), &self.data_type)?;
        Ok(vec![SingleRowListArrayBuilder::new(values).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Int64(Some(self.values.len() as i64)))
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.values.capacity() * size_of::<Box<[u8]>>() + self.value_bytes
    }
}
