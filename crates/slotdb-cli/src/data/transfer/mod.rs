//! `slotdb import`, `slotdb export` and `slotdb restore-table`.
//!
//! `source` turns a file into rows: `decode` gives text, which `jsonl` reads, or `csv` with `header`,
//! `records`, `inference` and `cell`. `import` checks and commits the rows, and `attempts` finds what
//! an interrupted run committed. `export` writes a snapshot to a `destination`, with `columns` for CSV of plain records,
//! in the `notation` that keeps their types.

mod attempts;
mod cell;
mod columns;
mod csv;
mod csv_args;
mod decode;
mod destination;
mod export;
mod header;
mod import;
mod inference;
mod jsonl;
mod mysql;
mod notation;
mod number;
mod records;
mod restore_table;
mod row;
mod source;

use std::path::Path;
use std::time::Duration;

use anyhow::bail;
pub use export::{ExportArgs, export_rows};
pub use import::{ImportArgs, import_rows};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
pub use restore_table::{RestoreTableArgs, restore_table};

/// The columns of an exported CSV file. `key` and `value` hold JSON text.
const EXPORT_COLUMNS: [&str; 4] = ["key", "value", "value_base64", "expires_at_ms"];

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// JSON Lines.
    Jsonl,
    Csv,
    /// What PostgreSQL's `COPY ... (FORMAT csv)` writes. For import only.
    PostgresCsv,
    /// What PostgreSQL's `COPY` writes by default. For import only.
    PostgresText,
    /// What MySQL's `INTO OUTFILE` writes with `ENCLOSED BY '"'`. For import only.
    MysqlCsv,
    /// What MySQL's `INTO OUTFILE` writes by default, and `mysql --batch`. For import only.
    MysqlText,
}

impl Format {
    fn is_postgres(self) -> bool {
        matches!(self, Self::PostgresCsv | Self::PostgresText)
    }

    /// A database's own format, which marks every null and has no summary rows or padding.
    fn is_dump(self) -> bool {
        !matches!(self, Self::Jsonl | Self::Csv)
    }

    /// `explicit`, or else the format of the extension. Standard streams, pipes and devices are JSON Lines.
    fn select_for_path(explicit: Option<Self>, path: &Path) -> anyhow::Result<Self> {
        let extension = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
        let is_device_directory = |directory: &Path| ["/dev", "/dev/fd"].map(Path::new).contains(&directory);
        match (explicit, extension.as_str()) {
            (Some(format), _) => Ok(format),
            (_, "csv" | "tsv") => Ok(Self::Csv),
            (_, "jsonl" | "ndjson" | "json") => Ok(Self::Jsonl),
            _ if is_standard_stream(path) || path.parent().is_some_and(is_device_directory) => Ok(Self::Jsonl),
            _ if path.metadata().is_ok_and(|metadata| !metadata.is_file()) => Ok(Self::Jsonl),
            _ => bail!("the name {} does not end in .jsonl or .csv; pass --format (see --help)", path.display()),
        }
    }
}

fn is_standard_stream(path: &Path) -> bool {
    path == Path::new("-")
}

/// It draws only if standard error is a terminal, and is cleared when it is dropped.
fn create_progress_bar(length: Option<u64>, template: &str) -> anyhow::Result<ProgressBar> {
    let bar = length.map_or_else(ProgressBar::no_length, ProgressBar::new);
    let bar = bar.with_style(ProgressStyle::with_template(template)?).with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(200));
    }
    Ok(bar)
}
