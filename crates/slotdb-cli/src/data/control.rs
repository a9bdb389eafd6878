//! `slotdb drain` and `slotdb transfer-leader`.

use std::process::ExitCode;

use anyhow::{Context, anyhow, bail};
use slotdb::{ConnectOptions, Database, Error, NodeControl, NodeRole, RefusalReason};
use slotdb_flags::ConnectArgs;

use super::output::Incomplete;

#[derive(clap::Args)]
pub struct DrainArgs {
    #[command(flatten)]
    node: NodeArgs,
    /// Let a drained node take clients, checkpoint duty and a rank again.
    #[arg(long)]
    undo: bool,
}

#[derive(clap::Args)]
#[command(mut_arg("nodes", |argument| argument.hide(true)), mut_arg("no_discovery", |argument| argument.hide(true)))]
pub struct NodeArgs {
    /// The address of the node.
    #[arg(value_name = "HOST:PORT")]
    address: String,
    #[command(flatten)]
    connection: ConnectArgs,
}

pub async fn drain_node(DrainArgs { node, undo }: DrainArgs) -> anyhow::Result<ExitCode> {
    run_control(&node, if undo { NodeControl::Undrain } else { NodeControl::Drain }).await?;
    println!("{} {}", node.address, if undo { "is no longer drained" } else { "is drained" });
    Ok(ExitCode::SUCCESS)
}

pub async fn transfer_leader(node: NodeArgs) -> anyhow::Result<ExitCode> {
    run_control(&node, NodeControl::TakeLeadership).await?;
    println!("{} leads", node.address);
    Ok(ExitCode::SUCCESS)
}

async fn run_control(NodeArgs { address, connection }: &NodeArgs, control: NodeControl) -> anyhow::Result<()> {
    let options = ConnectOptions { discover_nodes: false, ..connection.load_options()? };
    let timeout_ms = options.timeout.as_millis();
    let database = Database::connect_with_options([address], options).await?;
    if !database.has_cluster_version_5().await? {
        bail!("the cluster has version 4; finish its upgrade first, or stop the node with SIGTERM");
    }
    let advice = match control {
        NodeControl::Drain => "the node may go on draining; run the command again to wait, or with --undo",
        _ => "the change may still take effect; run the command again",
    };
    let report_incomplete = |error: anyhow::Error| Incomplete::new(&error, advice).into();
    let status = match database.control_node(control).await {
        // The node may have acted on a request whose response was lost, or on an earlier poll.
        Err(error @ Error::Refused(RefusalReason::Unavailable(_))) => return Err(report_incomplete(error.into())),
        result => result.with_context(|| format!("{address} refuses"))?,
    };
    let state = match (control, status.role) {
        _ if status.is_complete => return Ok(()),
        (NodeControl::Drain, NodeRole::Leader) => {
            "still leads, because no follower is current, undrained and has the store".to_owned()
        }
        (NodeControl::Drain, NodeRole::Follower) if status.movable_client_count > 0 => {
            format!("still has {} clients that have found no other node", status.movable_client_count)
        }
        (NodeControl::TakeLeadership, NodeRole::Follower) => {
            "does not lead, because it lags or its leader does not answer".to_owned()
        }
        (_, role) => format!("has the role {role:?}"),
    };
    Err(report_incomplete(anyhow!("after {timeout_ms} ms, {address} {state}")))
}
