//! `slotdb status`: two samples of each node's counters, and the rates between them.

use std::fmt::Write;
use std::process::ExitCode;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use slotdb::{Consistency, Database, NodeRole, NodeStatus, RetentionStatus};
use slotdb_flags::ConnectArgs;

use super::activity::{
    ActivityReport, Finding, diagnose_activity, format_activity, format_diagnosis, sample_statistics,
};
use super::history::format_history;
use super::indexes::format_build;
use super::output::Printer;
use super::zonal_status::{ZonalReport, sample_zonal_status};
use crate::bill::{Bill, Prices, RequestUsage, Usage};

/// One silent node must not hold up the report.
const DEFAULT_NODE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Measure rates over this time.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(10..), value_name = "MS")]
    sample_ms: u32,
    #[command(flatten)]
    prices: Prices,
}

/// Request rates are those of the regional bucket, summed over the nodes that answered.
#[derive(Serialize)]
struct Report {
    /// `None` unless the nodes that answered have the same one.
    database_id: Option<String>,
    leader_address: Option<String>,
    writes_per_second: f64,
    /// Includes LIST requests.
    put_requests_per_second: f64,
    put_megabytes_per_second: f64,
    get_requests_per_second: f64,
    /// These two include the zonal buckets.
    writes_per_put: f64,
    request_dollars_per_hour: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    zonal: Option<ZonalReport>,
    /// `None` if no node has described it.
    history: Option<HistoryReport>,
    index_builds: Vec<slotdb::IndexBuildInfo>,
    nodes: Vec<NodeReport>,
    /// `None` if no node has sent its statistics.
    activity: Option<ActivityReport>,
    /// At the sampled rates, for the nodes that answered.
    dollars_per_month: Bill,
    /// The likeliest cause is first.
    diagnosis: Vec<Finding>,
}

#[derive(Serialize)]
struct HistoryReport {
    #[serde(flatten)]
    retention: RetentionStatus,
    storage_dollars_per_month: f64,
}

#[derive(Serialize)]
struct NodeReport {
    address: String,
    /// Log entries behind the most advanced node of its database.
    lag_entry_count: Option<u64>,
    status: Option<NodeStatus>,
    error: Option<String>,
}

type Samples = slotdb::Result<[NodeStatus; 2]>;

/// Exits with a failure unless every node answers, all serve one database, and one of them leads.
pub async fn show_status(
    args: StatusArgs,
    connection: &ConnectArgs,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let mut options = slotdb::ConnectOptions { discover_nodes: false, ..connection.load_options()? };
    if connection.timeout_ms.is_none() {
        options.timeout = DEFAULT_NODE_TIMEOUT;
    }
    let interval = Duration::from_millis(args.sample_ms.into());
    let clients =
        Vec::from_iter(connection.nodes.iter().map(|address| Database::connect_lazily([address], options.clone())));
    let nodes = connection.nodes.iter().zip(&clients);
    let nodes = Vec::from_iter(nodes.filter_map(|(address, client)| Some((address.as_str(), client.as_ref().ok()?))));
    let (samples, zonal_samples, statistics) = tokio::join!(
        join_all(clients.iter().map(async |client| sample_node(&client.clone()?, interval).await)),
        join_all(nodes.iter().map(|(_, client)| sample_zonal_status(client, interval))),
        sample_statistics(&nodes, interval),
    );
    let zonal = ZonalReport::new(&args.prices, &Vec::from_iter(zonal_samples.into_iter().flatten()));
    // The query of the history reads the bucket, so it follows the samples.
    let (index_builds, history) = match clients.iter().zip(&samples).find(|(_, samples)| samples.is_ok()) {
        Some((Ok(client), _)) => {
            let client = client.with_consistency(Consistency::Local);
            let index_builds = client.list_index_builds().await.unwrap_or_default();
            (index_builds, read_history(&client, args.prices.storage_price).await.ok())
        }
        _ => (Vec::new(), None),
    };
    let report = create_report(&args, &connection.nodes, samples, zonal, history, ActivityReport::new(&statistics));
    let report = Report { index_builds, ..report };
    printer.print_item(&report, format_report)?;
    printer.flush()?;
    let is_healthy = report.database_id.is_some()
        && report.leader_address.is_some()
        && report.nodes.iter().all(|node| node.error.is_none());
    Ok(if is_healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn read_history(database: &Database, storage_price: f64) -> slotdb::Result<HistoryReport> {
    let retention = database.get_retention().await?;
    let gigabytes = (retention.archive_bytes + retention.checkpoint_bytes) as f64 / 1e9;
    Ok(HistoryReport { retention, storage_dollars_per_month: gigabytes * storage_price })
}

async fn sample_node(database: &Database, interval: Duration) -> Samples {
    let first = database.get_status().await?;
    tokio::time::sleep(interval).await;
    Ok([first, database.get_status().await?])
}

fn create_report(
    args: &StatusArgs,
    addresses: &[String],
    samples: Vec<Samples>,
    zonal: Option<ZonalReport>,
    history: Option<HistoryReport>,
    activity: Option<ActivityReport>,
) -> Report {
    let get_rates = |get_count: fn(&NodeStatus) -> u64| {
        samples.iter().flatten().map(move |[first, last]| {
            let elapsed_ms = last.uptime_ms.saturating_sub(first.uptime_ms).max(1);
            get_count(last).saturating_sub(get_count(first)) as f64 * 1000.0 / elapsed_ms as f64
        })
    };
    // Every node applies every write.
    let writes_per_second = get_rates(|status| status.applied_intent_count).fold(0.0, f64::max);
    let put_rate = get_rates(|status| status.put_count + status.list_count).fold(0.0, |sum, rate| sum + rate);
    let get_rate = get_rates(|status| status.get_count).fold(0.0, |sum, rate| sum + rate);

    let statuses = || samples.iter().flatten().map(|[_, last]| last);
    let database_id = statuses().next().map(|status| status.database_id.clone());
    let database_id = database_id.filter(|first_id| statuses().all(|status| status.database_id == *first_id));
    let get_lag = |own: &NodeStatus| {
        let peers = statuses().filter(|status| status.database_id == own.database_id);
        peers.map(|status| status.position.0).max().unwrap_or(0) - own.position.0
    };
    let leader = statuses().filter(|status| status.role == NodeRole::Leader).max_by_key(|status| status.position);
    let leader_address = leader
        .map(|status| status.address.clone())
        .or_else(|| statuses().find_map(|status| status.leader_address.clone()));
    let nodes = addresses.iter().zip(&samples).map(|(address, samples)| NodeReport {
        address: address.clone(),
        lag_entry_count: samples.as_ref().ok().map(|[_, last]| get_lag(last)),
        status: samples.as_ref().ok().map(|[_, last]| last.clone()),
        error: samples.as_ref().err().map(ToString::to_string),
    });
    let upload_byte_rate = get_rates(|status| status.put_bytes).fold(0.0, |sum, rate| sum + rate);
    let get_activity = |get_value: fn(&ActivityReport) -> f64| activity.as_ref().map_or(0.0, get_value);
    let download_byte_rate = get_activity(|activity| activity.downloaded_bytes_per_second);
    let history_bytes =
        history.as_ref().map_or(0, |history| history.retention.archive_bytes + history.retention.checkpoint_bytes);
    let usage = Usage {
        regional: RequestUsage { put_rate, get_rate, upload_byte_rate, download_byte_rate },
        zonal: zonal.as_ref().map(|zonal| zonal.usage).unwrap_or_default(),
        stored_bytes: get_activity(|activity| activity.checkpoint_bytes as f64) + history_bytes as f64,
        client_byte_rate: get_activity(|activity| activity.client_bytes_per_second),
        peer_byte_rate: get_activity(|activity| activity.peer_bytes_per_second),
        node_count: statuses().count(),
    };
    let bill = args.prices.compute_bill(&usage);
    let total_put_rate = put_rate + usage.zonal.put_rate;
    Report {
        database_id,
        leader_address,
        writes_per_second,
        put_requests_per_second: put_rate,
        put_megabytes_per_second: upload_byte_rate / 1e6,
        get_requests_per_second: get_rate,
        writes_per_put: if total_put_rate > 0.0 { writes_per_second / total_put_rate } else { 0.0 },
        request_dollars_per_hour: bill.get_request_dollars_per_hour(),
        zonal,
        history,
        index_builds: Vec::new(),
        nodes: nodes.collect(),
        dollars_per_month: bill,
        diagnosis: activity.as_ref().map(diagnose_activity).unwrap_or_default(),
        activity,
    }
}

/// What keeps the diagnosis from being complete.
fn list_omissions(report: &Report) -> Vec<String> {
    let has_statistics =
        |address: &str| report.activity.iter().flat_map(|activity| &activity.nodes).any(|node| node.address == address);
    let nodes = report.nodes.iter().filter_map(|node| match &node.status {
        None => Some(format!("The node {} does not answer.", node.address)),
        Some(NodeStatus { role: NodeRole::Detached, leader_address: Some(leader), .. }) => Some(format!(
            "The node {} serves once the leader {leader}, which has an older format, is replaced.",
            node.address
        )),
        Some(status) if status.role == NodeRole::Detached => {
            Some(format!("The node {} cannot reach a leader, so its requests go through the bucket.", node.address))
        }
        Some(_) if !has_statistics(&node.address) => Some(format!("The node {} has sent no statistics.", node.address)),
        Some(_) => None,
    });
    let has_leader = report.nodes.iter().flat_map(|node| &node.status).any(|status| status.role == NodeRole::Leader);
    let leader = match &report.leader_address {
        _ if has_leader => None,
        Some(address) => Some(format!("The leader was not sampled. Add {address} and the other nodes to --nodes.")),
        None => Some("No node leads, so no transaction can commit.".to_owned()),
    };
    nodes.chain(leader).collect()
}

fn format_report(report: &Report) -> String {
    let width = report.nodes.iter().map(|node| node.address.len()).max().unwrap_or(0);
    // The positions of a restored database have 13 or more digits.
    let positions = report.nodes.iter().filter_map(|node| Some(node.status.as_ref()?.position.to_string().len()));
    let column_width = positions.fold(10, usize::max);
    let format_line = |address: &str, role: &str, columns: [String; 5]| {
        format!("{address:width$}  {role:9}{}\n", columns.map(|column| format!("  {column:>column_width$}")).concat())
    };
    let mut text =
        format_line("NODE", "ROLE", ["POSITION", "LAG", "STALE MS", "PENDING", "CHECKPOINT"].map(Into::into));
    for node in &report.nodes {
        text += &match &node.status {
            Some(status) => {
                let columns = [
                    Some(status.position.0),
                    node.lag_entry_count,
                    status.staleness_ms,
                    Some(status.pending_intent_count),
                    Some(status.checkpoint_position.0),
                ];
                let columns = columns.map(|count| count.map_or_else(|| "-".to_owned(), |count| count.to_string()));
                format_line(&node.address, &format!("{:?}", status.role).to_lowercase(), columns)
            }
            None => format!("{:width$}  {}\n", node.address, node.error.as_deref().unwrap_or_default()),
        };
    }
    let statuses = report.nodes.iter().filter_map(|node| Some((&node.address, node.status.as_ref()?)));
    text += "\n";
    if let Some(zonal) = &report.zonal {
        text += &(zonal.format_table() + "\n");
    }
    text.extend(report.activity.as_ref().map(format_activity));
    match &report.database_id {
        Some(database_id) => text += &format!("database: {database_id}\n"),
        None => statuses.for_each(|(address, status)| {
            text += &format!("conflict: {address} serves database {}\n", status.database_id);
        }),
    }
    let _ = write!(
        text,
        "leader: {}\n{:.0} writes/s, {:.1} PUT and LIST/s, {:.1} GET/s, {:.1} MB/s uploaded\n{:.1} writes per PUT, ${:.2} per hour in requests",
        report.leader_address.as_deref().unwrap_or("none"),
        report.writes_per_second,
        report.put_requests_per_second,
        report.get_requests_per_second,
        report.put_megabytes_per_second,
        report.writes_per_put,
        report.request_dollars_per_hour,
    );
    if let Some(version) = report.nodes.iter().filter_map(|node| Some(node.status.as_ref()?.cluster_version)).max() {
        let _ = write!(text, "\ncluster version: {version}");
    }
    report.index_builds.iter().for_each(|build| _ = write!(text, "\n{}", format_build(build)));
    if let Some(HistoryReport { retention, storage_dollars_per_month }) = &report.history {
        let _ = write!(text, "\n{}, ${storage_dollars_per_month:.2} per month", format_history(retention));
    }
    let diagnosis = format_diagnosis(&report.diagnosis, &list_omissions(report));
    format!("{text}\n\n{}\n{diagnosis}", report.dollars_per_month.format_table())
}
