//! The file formats of imports and exports.

use std::path::Path;

use anyhow::bail;

/// The columns of an exported CSV file. `key` and `value` hold JSON text.
pub const EXPORT_COLUMNS: [&str; 4] = ["key", "value", "value_base64", "expires_at_ms"];

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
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
    pub fn is_postgres(self) -> bool {
        matches!(self, Self::PostgresCsv | Self::PostgresText)
    }

    /// A database's own format, which marks every null and has no summary rows or padding.
    pub fn is_dump(self) -> bool {
        !matches!(self, Self::Jsonl | Self::Csv)
    }

    /// `explicit`, or else the format of the extension. Standard streams, pipes and devices are JSON Lines.
    pub fn select_for_path(explicit: Option<Self>, path: &Path) -> anyhow::Result<Self> {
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

pub fn is_standard_stream(path: &Path) -> bool {
    path == Path::new("-")
}
