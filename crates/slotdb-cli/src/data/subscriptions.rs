//! Named subscriptions.

use std::process::ExitCode;

use serde_json::json;
use slotdb::{Database, Position, SubscriptionStatus};

use super::NoArgs;
use super::output::{Printer, escape_controls};

#[derive(clap::Args)]
pub struct OpenArgs {
    name: String,
    #[arg(required = true, value_name = "TABLE")]
    tables: Vec<String>,
    /// The position of a new subscription [default: the current one].
    #[arg(long, value_name = "POSITION")]
    start: Option<u64>,
}

#[derive(clap::Args)]
pub struct AcknowledgeArgs {
    name: String,
    position: u64,
}

#[derive(clap::Args)]
pub struct DropArgs {
    name: String,
}

pub async fn list_subscriptions(_: NoArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    for subscription in database.list_subscriptions().await? {
        printer.print_item(&subscription, |SubscriptionStatus { name, tables, position, lag_ms, error }| {
            let state = error.clone().unwrap_or_else(|| format!("lag {} ms", lag_ms.unwrap_or(0)));
            escape_controls(&format!("{name} of {}: position {position}, {state}", tables.join(", ")))
        })?;
    }
    Ok(ExitCode::SUCCESS)
}

pub async fn open_subscription(args: OpenArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let position = database.open_subscription(&args.name, args.tables, args.start.map(Position)).await?;
    printer.print_item(&json!({ "name": args.name, "position": position }), |_| position.to_string())?;
    Ok(ExitCode::SUCCESS)
}

pub async fn acknowledge_subscription(
    args: AcknowledgeArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    database.acknowledge_subscription(&args.name, Position(args.position)).await?;
    printer.print_item(&json!({ "name": args.name }), |_| format!("position {} is acknowledged", args.position))?;
    Ok(ExitCode::SUCCESS)
}

pub async fn drop_subscription(args: DropArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    database.drop_subscription(&args.name).await?;
    printer.print_item(&json!({ "name": args.name }), |_| format!("subscription {} is dropped", args.name))?;
    Ok(ExitCode::SUCCESS)
}
