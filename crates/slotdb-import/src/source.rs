//! An input file as a sequence of valid rows. It can be read any number of times.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use encoding_rs::Encoding;
use indicatif::ProgressBar;
use slotdb::limits::{MAX_KEY_BYTES, MAX_KEY_PARTS};

use super::csv::Layout;
use super::csv_args::CsvArgs;
use super::decode::DecodingReader;
use super::jsonl::read_json_lines;
use super::row::{RowConsumer, SourceRow};
use super::{Format, is_standard_stream};

const READ_BUFFER_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
pub struct SourceArgs {
    /// A JSON Lines, CSV, PostgreSQL or MySQL file, or - for standard input.
    file: PathBuf,
    /// [default: by the file's extension]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// The fields or columns that form each row's key; the whole record is its value. Without it,
    /// the file must have the form that `slotdb export` writes.
    #[arg(long, value_delimiter = ',', value_name = "FIELD")]
    key: Vec<String>,
    /// The encoding of a file without a byte order mark [default: utf-8].
    #[arg(long, value_parser = parse_encoding, value_name = "LABEL")]
    encoding: Option<&'static Encoding>,
    #[command(flatten)]
    csv: CsvArgs,
}

impl SourceArgs {
    pub fn get_path(&self) -> &Path {
        &self.file
    }
}

pub struct Source {
    args: SourceArgs,
    format: Format,
    file: File,
    /// `None` for JSON Lines.
    layout: Option<Layout>,
}

impl Source {
    /// A pipe is copied to a temporary file first.
    pub fn open(args: SourceArgs) -> anyhow::Result<Self> {
        let format = Format::select_for_path(args.format, &args.file)?;
        ensure!(format != Format::Jsonl || args.csv.is_default(), "the CSV options do not apply to JSON Lines");
        let copy_stream = |stream: &mut dyn Read| {
            tempfile::tempfile().and_then(|mut file| std::io::copy(stream, &mut file).map(|_| file))
        };
        let file = match is_standard_stream(&args.file) {
            true => copy_stream(&mut std::io::stdin()),
            false => File::open(&args.file)
                .and_then(|mut file| if file.metadata()?.is_file() { Ok(file) } else { copy_stream(&mut file) }),
        };
        Ok(Self {
            file: file.with_context(|| format!("cannot read {}", args.file.display()))?,
            format,
            args,
            layout: None,
        })
    }

    pub fn get_size_bytes(&self) -> anyhow::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// Finds the columns and their types, which [`Self::read_rows`] requires, and returns notices for the user.
    pub fn read_layout(&mut self, progress: &ProgressBar) -> anyhow::Result<Vec<String>> {
        if self.format == Format::Jsonl {
            return Ok(Vec::new());
        }
        let mut layout = Layout::read_header(self.open_text(progress)?, self.format, &self.args.key, &self.args.csv)?;
        let notices = layout.infer_types(|| self.open_text(progress))?;
        self.layout = Some(layout);
        Ok(notices)
    }

    /// Passes every row to `consume_row`, and advances `progress` by bytes.
    pub fn read_rows(&mut self, progress: &ProgressBar, consume_row: RowConsumer<'_>) -> anyhow::Result<()> {
        let text = self.open_text(progress)?;
        let mut consume_valid_row = |row: SourceRow| {
            validate_row(&row).with_context(|| format!("line {}", row.line_number))?;
            consume_row(row)
        };
        match &self.layout {
            None => read_json_lines(text, &self.args.key, &mut consume_valid_row),
            Some(layout) => layout.read_rows(text, &mut consume_valid_row),
        }
    }

    /// Rewinds the file and `progress`.
    fn open_text(&self, progress: &ProgressBar) -> anyhow::Result<impl BufRead> {
        (&self.file).rewind()?;
        progress.reset();
        let bytes = BufReader::with_capacity(READ_BUFFER_BYTES, progress.wrap_read(&self.file));
        let text = DecodingReader::new(bytes, self.args.encoding.unwrap_or(encoding_rs::UTF_8));
        let mut text = BufReader::with_capacity(READ_BUFFER_BYTES, text);
        ensure!(
            !text.fill_buf()?.iter().take(4).any(|byte| *byte == 0),
            "the file starts with NUL bytes; for UTF-16 without a byte order mark, pass --encoding utf-16le or utf-16be"
        );
        Ok(text)
    }
}

fn validate_row(row: &SourceRow) -> anyhow::Result<()> {
    let (size_bytes, part_count) = (row.key.as_bytes().len(), row.key.count_parts()?);
    ensure!(size_bytes <= MAX_KEY_BYTES, "the key has {size_bytes} bytes; the limit is {MAX_KEY_BYTES}");
    ensure!((1..=MAX_KEY_PARTS).contains(&part_count), "the key has {part_count} parts; expected 1 to {MAX_KEY_PARTS}");
    Ok(row.value.validate()?)
}

fn parse_encoding(label: &str) -> anyhow::Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or_else(|| anyhow!("expected a label such as utf-8, utf-16le, windows-1252 or shift_jis"))
}
