//! Prints a result as a table.
//!
//! Every cell is padded to the widest of its column, so a table's size can be far above that of its values. A long or
//! wide result is printed as several tables.

use std::io::Write;

use anyhow::ensure;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::arrow::util::pretty::pretty_format_batches_with_schema;

use crate::limits::check_limits;

const MAX_TABLE_ROWS: usize = 10_000;
/// Unless the table has only one row.
const MAX_TABLE_BYTES: usize = 2 << 20;
const MAX_ROW_BYTES: usize = 32 << 20;
/// The library wraps a longer line.
const MAX_COLUMN_WIDTH: usize = u16::MAX as usize;
/// A border and two spaces.
const CELL_PADDING_BYTES: usize = 3;

pub struct TableWriter<W> {
    sink: W,
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
    /// Of `batches`, and of the rows that `write_batch` is about to add.
    size: TableSize,
}

#[derive(Clone, Default)]
struct TableSize {
    row_count: usize,
    line_count: usize,
    column_widths: Vec<usize>,
}

impl TableSize {
    fn add_row(&mut self, cells: &[String]) {
        self.column_widths.resize(cells.len(), 0);
        let mut row_height = 1;
        for (width, cell) in self.column_widths.iter_mut().zip(cells) {
            let line_widths = cell.split('\n').map(str::len);
            *width = line_widths.clone().fold(*width, usize::max).min(MAX_COLUMN_WIDTH);
            row_height = row_height.max(line_widths.map(|width| 1 + width / MAX_COLUMN_WIDTH).sum());
        }
        self.row_count += 1;
        self.line_count += row_height;
    }

    fn count_bytes(&self) -> usize {
        self.line_count * self.column_widths.iter().map(|width| width + CELL_PADDING_BYTES).sum::<usize>()
    }

    fn for_header(schema: &SchemaRef) -> Self {
        let mut size = Self::default();
        size.add_row(&Vec::from_iter(schema.fields().iter().map(|field| field.name().clone())));
        Self { row_count: 0, ..size }
    }
}

impl<W: Write> TableWriter<W> {
    pub fn new(sink: W, schema: SchemaRef) -> Self {
        Self { sink, batches: Vec::new(), size: TableSize::for_header(&schema), schema }
    }

    pub fn write_batch(&mut self, batch: &RecordBatch) -> anyhow::Result<()> {
        let (options, mut start_index) = (FormatOptions::default(), 0);
        let formatters = batch.columns().iter().map(|array| ArrayFormatter::try_new(array, &options));
        let formatters = formatters.collect::<Result<Vec<_>, _>>()?;
        for index in 0..batch.num_rows() {
            check_limits()?;
            let cells = Vec::from_iter(formatters.iter().map(|formatter| formatter.value(index).to_string()));
            self.size.add_row(&cells);
            let is_full = self.size.row_count > MAX_TABLE_ROWS || self.size.count_bytes() > MAX_TABLE_BYTES;
            if is_full && self.size.row_count > 1 {
                self.batches.push(batch.slice(start_index, index - start_index));
                self.print_table()?;
                (start_index, self.size) = (index, TableSize::for_header(&self.schema));
                self.size.add_row(&cells);
            }
            ensure!(
                self.size.count_bytes() <= MAX_ROW_BYTES,
                "as a table, one row and its header would have more than {MAX_ROW_BYTES} bytes; use --format csv or jsonl"
            );
        }
        self.batches.extend((batch.num_rows() > 0).then(|| batch.slice(start_index, batch.num_rows() - start_index)));
        Ok(())
    }

    /// Prints the remaining rows.
    pub fn print_table(&mut self) -> anyhow::Result<()> {
        let table = pretty_format_batches_with_schema(self.schema.clone(), &std::mem::take(&mut self.batches))?;
        Ok(writeln!(self.sink, "{table}")?)
    }
}
