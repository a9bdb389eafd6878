//! Tables, indexes and retention.

use std::fmt::Write;
use std::process::ExitCode;
use std::time::Duration;

use serde_json::json;
use slotdb::{Database, DeclaredField, IndexDefinition, TableInfo, TableOptions};

use super::NoArgs;
use super::indexes::report_build_progress;
use super::output::{Printer, escape_controls};
use crate::confirmation::ConfirmationArgs;

#[derive(clap::Args)]
pub struct CreateTableArgs {
    table: String,
    /// Accept inserts on the direct path. Such a table cannot have a unique index.
    #[arg(long)]
    direct: bool,
}

#[derive(clap::Args)]
pub struct CreateIndexArgs {
    table: String,
    index: String,
    /// Dot-separated paths of the indexed fields.
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<String>,
    /// Reject a transaction that gives two rows the same indexed values.
    #[arg(long)]
    unique: bool,
    /// Store this field in the index too. A scan of only such fields and the indexed ones reads no row.
    #[arg(long, value_name = "PATH", conflicts_with = "unique")]
    include: Vec<String>,
}

#[derive(clap::Args)]
pub struct SetSchemaArgs {
    table: String,
    /// A TYPE is string, integer, decimal(PLACES), number, boolean, object or array. A `?` after it makes the field optional.
    #[arg(value_name = "PATH:TYPE", value_parser = parse_declared_field, required_unless_present = "remove")]
    fields: Vec<DeclaredField>,
    /// Remove the schema.
    #[arg(long, conflicts_with = "fields")]
    remove: bool,
}

fn parse_declared_field(text: &str) -> anyhow::Result<DeclaredField> {
    let (path, type_text) =
        text.rsplit_once(':').ok_or_else(|| anyhow::anyhow!("expected PATH:TYPE, as in cents:integer"))?;
    Ok(DeclaredField::parse(path, type_text)?)
}

#[derive(clap::Args)]
pub struct DropTableArgs {
    table: String,
    #[command(flatten)]
    confirmation: ConfirmationArgs,
}

#[derive(clap::Args)]
pub struct DropIndexArgs {
    table: String,
    index: String,
    #[command(flatten)]
    confirmation: ConfirmationArgs,
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct RetentionArgs {
    /// How long past snapshots and changes stay readable.
    #[arg(long, value_name = "SECONDS")]
    history_seconds: Option<u32>,
    /// How long an idempotency key keeps its verdict.
    #[arg(long, value_name = "SECONDS")]
    idempotency_key_seconds: Option<u32>,
}

pub async fn list_tables(_: NoArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    for table in database.list_tables().await? {
        printer.print_item(&table, format_table)?;
    }
    Ok(ExitCode::SUCCESS)
}

pub async fn create_table(
    args: CreateTableArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let position = database.create_table(&args.table, TableOptions { direct: args.direct }).await?;
    let result = json!({ "table": args.table, "position": position });
    printer.print_item(&result, |_| format!("table {} is ready", args.table))?;
    Ok(ExitCode::SUCCESS)
}

pub async fn create_index(
    args: CreateIndexArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let definition = IndexDefinition::new(&args.index, args.paths).include(args.include);
    let creation = database.create_index(&args.table, if args.unique { definition.unique() } else { definition });
    tokio::select! {
        result = creation => result?,
        never = report_build_progress(database, &args.table, &args.index) => match never {},
    }
    let result = json!({ "table": args.table, "index": args.index });
    printer.print_item(&result, |_| format!("index {} is ready", args.index))?;
    Ok(ExitCode::SUCCESS)
}

pub async fn set_schema(args: SetSchemaArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    database.set_schema(&args.table, args.fields).await?;
    let state = if args.remove { "removed" } else { "set" };
    printer
        .print_item(&json!({ "table": args.table }), |_| format!("the schema of table {} is {state}", args.table))?;
    Ok(ExitCode::SUCCESS)
}

pub async fn drop_table(args: DropTableArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    args.confirmation.require_confirmation(&format!("Drop table {:?} with all its rows?", args.table)).await?;
    let position = database.drop_table(&args.table).await?;
    let result = json!({ "table": args.table, "position": position });
    printer.print_item(&result, |_| format!("table {} is dropped at position {position}", args.table))?;
    Ok(ExitCode::SUCCESS)
}

pub async fn drop_index(args: DropIndexArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    args.confirmation.require_confirmation(&format!("Drop index {:?} of table {:?}?", args.index, args.table)).await?;
    let position = database.drop_index(&args.table, &args.index).await?;
    let result = json!({ "table": args.table, "index": args.index, "position": position });
    printer.print_item(&result, |_| format!("index {} is dropped at position {position}", args.index))?;
    Ok(ExitCode::SUCCESS)
}

pub async fn set_retention(
    args: RetentionArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let [history, idempotency_keys] = [args.history_seconds, args.idempotency_key_seconds]
        .map(|seconds| seconds.map(|seconds| Duration::from_secs(seconds.into())));
    let position = database.set_retention(history, idempotency_keys).await?;
    printer.print_item(&json!({ "position": position }), |_| "retention is set".to_owned())?;
    Ok(ExitCode::SUCCESS)
}

fn format_table(table: &TableInfo) -> String {
    let mut text = format!("{}{}", table.name, if table.options.direct { " (direct)" } else { "" });
    let pending = table.pending_schema.iter().map(|pending| {
        (&pending.fields, if pending.has_failed { ", not applied: some rows do not fit" } else { ", being checked" })
    });
    for (fields, state) in
        [(&table.declared_fields, "")].into_iter().chain(pending).filter(|(fields, _)| !fields.is_empty())
    {
        let fields = Vec::from_iter(fields.iter().map(|field| format!("{}:{}", field.path, field.format_type())));
        let _ = write!(text, "\n  schema {}{state}", escape_controls(&fields.join(" ")));
    }
    for index in &table.indexes {
        let state = match &index.build_error {
            Some(error) => format!(", failed: {error}"),
            None if index.is_ready => String::new(),
            None => ", building".to_owned(),
        };
        let kind = if index.is_unique { "unique index" } else { "index" };
        let included =
            (!index.included_paths.is_empty()).then(|| format!(" including {}", index.included_paths.join(", ")));
        let state = included.unwrap_or_default() + &state;
        let line = escape_controls(&format!("{kind} {} on {}{state}", index.name, index.paths.join(", ")));
        let _ = write!(text, "\n  {line}");
    }
    text
}
