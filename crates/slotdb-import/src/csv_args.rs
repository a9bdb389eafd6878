//! The options of `slotdb import` for files of cells, and their defaults in each format.

use anyhow::{Context, anyhow};

use super::Format;
use super::cell::{Apostrophes, Backslashes, CellRules, CellType, EmptyCells, Quoting, TotalRows, Whitespace};
use super::header::Header;

#[derive(clap::Args, Clone, Default, PartialEq)]
#[command(next_help_heading = "CSV, PostgreSQL and MySQL")]
pub struct CsvArgs {
    /// The names of all columns, in order, of a file without a header.
    #[arg(long, value_delimiter = ',', value_name = "COLUMN")]
    pub columns: Vec<String>,
    /// The JSON type of a column: string, integer, number, boolean or json [default: number or
    /// boolean if all its cells are, else string].
    #[arg(long = "type", value_delimiter = ',', value_parser = parse_column_type, value_name = "COLUMN=TYPE")]
    pub types: Vec<(String, CellType)>,
    /// [default: the one of , ; tab and | that separates the key columns in the header]
    #[arg(long, value_name = "CHARACTER")]
    pub delimiter: Option<char>,
    /// Numbers use this decimal separator, and may group thousands with another character.
    #[arg(long, value_parser = [".", ","])]
    decimal_separator: Option<String>,
    /// What to do with white space around a string cell [default: stop].
    #[arg(long, value_enum)]
    pub whitespace: Option<Whitespace>,
    /// Texts that mean null, such as NA,n/a. A quoted cell of a string column is never null.
    #[arg(long = "null", value_delimiter = ',', value_name = "TEXT")]
    null_texts: Vec<String>,
    /// What an empty cell of a string column is [default: null, but "" if it is quoted].
    #[arg(long, value_enum)]
    empty_cells: Option<EmptyCells>,
    /// What to do with a CSV cell that looks like an escape of PostgreSQL or MySQL [default: stop].
    #[arg(long, value_enum)]
    backslashes: Option<Backslashes>,
    /// What to do with an apostrophe before a formula, as in '=1+1 [default: stop].
    #[arg(long, value_enum)]
    apostrophes: Option<Apostrophes>,
    /// What to do with a record whose first text or key is "Total" or the like [default: stop].
    #[arg(long, value_enum)]
    total_rows: Option<TotalRows>,
}

impl CsvArgs {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// `is_exported` selects the notation of `slotdb export`. Like a database's format, it has one meaning.
    pub fn create_rules(&self, format: Format, header: &Header, is_exported: bool) -> CellRules {
        let (is_dump, is_exact) = (format.is_dump(), format.is_dump() || is_exported);
        let decimal_separator = self.decimal_separator.as_ref().and_then(|text| text.chars().next());
        let apostrophes = if is_exported { Apostrophes::Strip } else { Apostrophes::Keep };
        CellRules {
            is_dump,
            has_ambiguous_empty_cells: format == Format::PostgresCsv && self.empty_cells.is_none(),
            is_exported,
            has_quoted_header: header.is_all_quoted(),
            quoting: Quoting::default(),
            apostrophes: self.apostrophes.or(is_exact.then_some(apostrophes)),
            total_rows: self.total_rows.or(is_exact.then_some(TotalRows::Keep)),
            delimiter: header.delimiter,
            decimal_separator: decimal_separator.or(is_exact.then_some('.')),
            whitespace: self.whitespace.or(is_exact.then_some(Whitespace::Keep)),
            backslashes: self.backslashes.or(is_exact.then_some(Backslashes::Keep)),
            empty_cells: self.empty_cells,
            null_texts: self.null_texts.clone(),
        }
    }
}

fn parse_column_type(text: &str) -> anyhow::Result<(String, CellType)> {
    let (column, type_name) = text.rsplit_once('=').context("expected COLUMN=TYPE")?;
    let cell_type = clap::ValueEnum::from_str(type_name, true);
    Ok((column.to_owned(), cell_type.map_err(|_| anyhow!("the types are string, integer, number, boolean and json"))?))
}
