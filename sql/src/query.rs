//! `slotdb-sql query`.

use std::collections::HashSet;
use std::fs::Permissions;
use std::future::pending;
use std::io::{BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow, bail};
use clap::ValueEnum;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::{csv, json};
use datafusion::parquet::arrow::ArrowWriter;
use datafusion::parquet::basic::Compression;
use datafusion::parquet::file::properties::WriterProperties;
use futures::TryStreamExt;
use slotdb_flags::{ConnectArgs, SnapshotArgs};
use tokio::signal::unix::{SignalKind, signal};

use crate::engine::{Engine, EngineArgs, QueryOutput, parse_statements};
use crate::error::ErrorKind;
use crate::limits::run_until;
use crate::table::{Nodes, Snapshot};
use crate::table_format::TableWriter;

const MAX_PARQUET_SCALE: i8 = 20;
const MAX_ROW_GROUP_BYTES: usize = 64 << 20;

#[derive(clap::Args)]
pub struct QueryArgs {
    /// The SQL text, or `-` to read it from standard input.
    statement: String,
    /// Write the result to this file, which appears only once it is complete.
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// [default: the extension of --output, or table]
    #[arg(long, value_enum)]
    format: Option<Format>,
    #[command(flatten)]
    snapshot: SnapshotArgs,
    #[command(flatten)]
    engine: EngineArgs,
    #[command(flatten)]
    connection: ConnectArgs,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Table,
    Csv,
    Jsonl,
    Parquet,
}

pub async fn run_query(args: QueryArgs) -> anyhow::Result<()> {
    let format = match (args.format, &args.output) {
        (Some(format), _) => format,
        (None, None) => Format::Table,
        (None, Some(path)) => Format::from_str(&path.extension().unwrap_or_default().to_string_lossy(), true)
            .map_err(|_| anyhow!("--output must end in .parquet, .csv or .jsonl, unless --format is given"))?,
    };
    let text = match &args.statement[..] {
        "-" => {
            args.connection.check_input_pipe(Path::new("-"))?;
            std::io::read_to_string(std::io::stdin()).context("cannot read the statement")?
        }
        text => text.to_owned(),
    };
    let engine = Engine::new(&args.engine)?;
    let plan_statement = async {
        let statements = parse_statements(&text)?;
        let [statement] = &statements[..] else { bail!("expected one statement, but found {}", statements.len()) };
        let nodes = Nodes::connect(&args.connection.nodes, args.connection.load_options()?).await?;
        let snapshot = Snapshot::open(Arc::new(nodes), args.snapshot.get_consistency()).await?;
        Ok(engine.plan_query(statement, snapshot, chrono::Utc::now().naive_utc()).await?.execute(&[]).await?)
    };
    // Only the memory limit stops these. A signal ends the process.
    let output = run_until(pending(), plan_statement).await?;
    match &args.output {
        Some(path) => {
            write_file(output, format, path).await.with_context(|| format!("cannot write {}", path.display()))
        }
        None => run_until(pending(), write_output(output, format, std::io::stdout())).await,
    }
}

async fn write_file(output: QueryOutput, format: Format, path: &Path) -> anyhow::Result<()> {
    if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        bail!("it is not a regular file");
    }
    // Handling the signals lets the temporary file be removed.
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let directory = path.parent().unwrap_or(Path::new("."));
    let file = tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(directory)?;
    let stop = async move {
        ErrorKind::Cancelled.with_message(tokio::select! {
            _ = interrupt.recv() => "the query was interrupted",
            _ = terminate.recv() => "the query was terminated",
        })
    };
    run_until(stop, write_output(output, format, file.as_file())).await?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
}

async fn write_output(output: QueryOutput, format: Format, sink: impl Write + Send) -> anyhow::Result<()> {
    let QueryOutput { schema, mut batches } = output.convert(|_, data_type| match (format, data_type) {
        // Most readers take a wider decimal for a float.
        (Format::Parquet, DataType::Decimal256(_, scale)) => {
            Some(DataType::Decimal128(38, MAX_PARQUET_SCALE.min(*scale)))
        }
        (Format::Table | Format::Csv, DataType::Decimal256(..)) | (_, DataType::Interval(_)) => {
            Some(DataType::Utf8View)
        }
        _ => None,
    });
    let mut names = HashSet::new();
    if let Format::Jsonl | Format::Parquet = format
        && let Some(field) = schema.fields().iter().find(|field| !names.insert(field.name().clone()))
    {
        bail!("the result has several columns named {:?}; rename them with AS", field.name());
    }
    let mut sink = BufWriter::new(sink);
    match format {
        Format::Table => {
            let mut writer = TableWriter::new(&mut sink, schema);
            while let Some(batch) = batches.try_next().await? {
                writer.write_batch(&batch)?;
            }
            writer.print_table()?;
        }
        Format::Csv => {
            let mut writer = csv::Writer::new(&mut sink);
            // An empty result has a header too.
            writer.write(&RecordBatch::new_empty(schema))?;
            while let Some(batch) = batches.try_next().await? {
                writer.write(&batch)?;
            }
        }
        Format::Jsonl => {
            let builder = json::WriterBuilder::new().with_explicit_nulls(true);
            let mut writer = builder.build::<_, json::writer::LineDelimited>(&mut sink);
            while let Some(batch) = batches.try_next().await? {
                writer.write(&batch)?;
            }
            writer.finish()?;
        }
        Format::Parquet => {
            let properties = WriterProperties::builder().set_compression(Compression::SNAPPY);
            let properties = properties.set_max_row_group_bytes(Some(MAX_ROW_GROUP_BYTES)).build();
            let mut writer = ArrowWriter::try_new(&mut sink, schema, Some(properties))?;
            while let Some(batch) = batches.try_next().await? {
                writer.write(&batch)?;
            }
            writer.close()?;
        }
    }
    Ok(sink.flush()?)
}
