//! The rules that name the causes of slow requests. `docs/operations/monitoring.md` lists them; no node acts on them.

use serde::Serialize;
use slotdb_format::wire::MAX_CREDIT_LIMIT;

use super::report::{ActivityReport, ClientReport, NodeActivity, StoreReport};
use crate::data::output::format_key;

/// Twice the usual median of a regional PUT.
const SLOW_STORE_MS: f64 = 150.0;
const STALLED_STORE_MS: f64 = 2000.0;
const FAILURE_SHARE: f64 = 0.05;
/// The timer then runs 8 ms late on average.
const STARVED_SHARE: f64 = 0.25;
const SATURATED_SHARE: f64 = 0.9;
/// A new leader also has a low credit limit, but its writes do not queue.
const QUEUED_MS: f64 = 20.0;
/// Of all writes, or of all requests for cache misses.
const AFFECTED_SHARE: f64 = 0.1;
/// Fewer events than this are no pattern.
const MIN_EVENT_COUNT: f64 = 3.0;
/// A node's share of the values without a checkpoint at which writes wait.
const UNFLUSHED_MIB_PER_NODE: u64 = 512;
/// 16 times the highest cost of the base class.
const COSTLY_REQUEST_BYTES: f64 = 65_536.0;
const COSTLY_CLIENT_BYTES_PER_SECOND: f64 = 1e6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    StarvedNode,
    Store,
    ColdCache,
    CostlyClient,
    HotKey,
    Overload,
}

#[derive(Serialize)]
pub struct Finding {
    pub cause: Cause,
    pub message: String,
}

pub fn diagnose_activity(report: &ActivityReport) -> Vec<Finding> {
    // A starved node measures everything as slow.
    let (starved_nodes, nodes): (Vec<_>, Vec<_>) =
        report.nodes.iter().partition(|node| node.scheduling_delay_share >= STARVED_SHARE);
    let overload = describe_overload(report, &nodes);
    let starved_messages = starved_nodes.iter().map(|node| {
        let percent = node.scheduling_delay_share * 100.0;
        format!(
            "The node {} is starved of CPU: its threads were kept waiting {percent:.0}% of the time. \
             Check its CPU limit and the other processes of its machine.",
            node.address
        )
    });
    let findings = starved_messages.map(|message| (Cause::StarvedNode, Some(message))).chain([
        (Cause::Store, nodes.iter().find_map(|node| describe_store(node))),
        (Cause::ColdCache, describe_cold_cache(&report.nodes, report.writes_per_second + report.reads_per_second)),
        (Cause::CostlyClient, describe_costly_client(report, overload.is_some())),
        (Cause::HotKey, describe_hot_key(report)),
        (Cause::Overload, overload),
    ]);
    findings.filter_map(|(cause, message)| Some(Finding { cause, message: message? })).collect()
}

/// No request waits for a DELETE, and a LIST is slower than the others on any store.
fn iter_awaited_operations(node: &NodeActivity) -> impl Iterator<Item = (&String, &StoreReport)> {
    node.store.iter().filter(|(operation, _)| !matches!(operation.as_str(), "delete" | "list"))
}

fn is_slow(store: &StoreReport) -> bool {
    store.latency.p50_bound_ms.is_none_or(|bound_ms| bound_ms > SLOW_STORE_MS)
}

/// Whether the sample has a slow request, but too few of its kind to show that the store is slow or that it is not.
pub(super) fn is_store_undecided(node: &NodeActivity) -> bool {
    let is_rare = |store: &StoreReport| (store.latency.count as f64) < MIN_EVENT_COUNT;
    let has_slow_request = iter_awaited_operations(node).any(|(_, store)| is_rare(store) && is_slow(store))
        || (node.oldest_store_request_ms > SLOW_STORE_MS && node.store.get("put").is_none_or(is_rare));
    has_slow_request && describe_store(node).is_none()
}

fn describe_store(node: &NodeActivity) -> Option<String> {
    let symptom = iter_awaited_operations(node).find_map(|(operation, store)| {
        let (count, failure_count, name) = (store.latency.count, store.failure_count, operation.to_uppercase());
        if failure_count as f64 >= MIN_EVENT_COUNT.max(FAILURE_SHARE * count as f64) {
            return Some(format!("{failure_count} of {count} {name} requests failed"));
        }
        let mean_ms = store.latency.mean_ms;
        (is_slow(store) && count as f64 >= MIN_EVENT_COUNT).then(|| format!("a {name} takes {mean_ms:.0} ms"))
    });
    let age_ms = node.oldest_store_request_ms;
    let symptom = symptom.or((age_ms >= STALLED_STORE_MS).then(|| format!("a request has waited {age_ms:.0} ms")))?;
    Some(format!(
        "The store is slow or failing: {symptom} on {}. The node's log has any errors, and `slotdb doctor` measures \
         the bucket.",
        node.address
    ))
}

/// Nodes count reads of the bucket, not delayed requests: a request can need several reads, or share one with others.
fn describe_cold_cache(nodes: &[NodeActivity], request_rate: f64) -> Option<String> {
    let miss_rate: f64 = nodes.iter().map(|node| node.cache_misses_per_second).sum();
    let node = nodes.iter().max_by(|a, b| a.cache_misses_per_second.total_cmp(&b.cache_misses_per_second))?;
    (miss_rate >= MIN_EVENT_COUNT.max(AFFECTED_SHARE * request_rate)).then(|| {
        format!(
            "The cache of {} is cold: its requests wait for {:.0} reads/s of the bucket, of {:.0} ms each. If it does \
             not warm up, raise --cache-mib or set --cache-directory.",
            node.address, node.cache_misses_per_second, node.cache_miss_mean_ms
        )
    })
}

/// A client with cheap requests is named only in an overload, and only if it has more than half of the cost.
fn describe_costly_client(report: &ActivityReport, is_overloaded: bool) -> Option<String> {
    let get_request_cost =
        |client: &ClientReport| client.cost_bytes_per_second / (client.writes_per_second + client.reads_per_second);
    let costly = report.clients.iter().filter(|client| get_request_cost(client) >= COSTLY_REQUEST_BYTES);
    let (share, rate) = costly
        .clone()
        .fold((0.0, 0.0), |(share, rate), client| (share + client.cost_share, rate + client.cost_bytes_per_second));
    let client = match share > 0.5 && rate >= COSTLY_CLIENT_BYTES_PER_SECOND {
        true => costly.clone().next()?,
        false => report.clients.first().filter(|client| is_overloaded && client.cost_share > 0.5)?,
    };
    Some(format!(
        "The client {} with the token {:?} is costly: it causes {:.0}% of the work, with {:.0} requests/s of {:.1} kB \
         each. Slow it down or make its requests smaller.",
        client.address,
        client.token_name,
        client.cost_share * 100.0,
        client.writes_per_second + client.reads_per_second,
        get_request_cost(client) / 1e3,
    ))
}

/// Writes to one key take no lock, so a key slows its callers only by rejecting them.
fn describe_hot_key(report: &ActivityReport) -> Option<String> {
    let min_rate = MIN_EVENT_COUNT.max(AFFECTED_SHARE * report.writes_per_second);
    let key = report.hot_keys.iter().find(|key| key.rates.rejections_per_second >= min_rate)?;
    Some(format!(
        "The key {} of the table {:?} is hot: it rejects {:.0} of all {:.0} writes/s, which their callers must retry. \
         An increment or an allocation needs no retry.",
        format_key(&key.key),
        key.table,
        key.rates.rejections_per_second,
        report.writes_per_second,
    ))
}

fn describe_overload(report: &ActivityReport, nodes: &[&NodeActivity]) -> Option<String> {
    // As in the nodes' default limit. Requests to the store for tables are in no statistic, so this is their only sign.
    let unflushed_mib = report.nodes.iter().map(|node| node.unflushed_bytes >> 20).max()?;
    let is_refusing = report.refusals_per_second.contains_key("state_memory");
    if is_refusing || unflushed_mib >= UNFLUSHED_MIB_PER_NODE * report.nodes.len().max(4) as u64 {
        return Some(
            "The cluster is at its capacity: writes wait for checkpoints, or are refused for lack of them. If the nodes' logs \
             have no error of a checkpoint, reduce the load, or add nodes."
                .to_owned(),
        );
    }
    let causes = ["overloaded", "pending_count", "pending_bytes", "connection_limit"];
    let refusal_rate: f64 = causes.iter().filter_map(|cause| report.refusals_per_second.get(*cause)).sum();
    let queue_ms = report.write_stages.as_ref().map_or(0.0, |stages| stages.queue_ms + stages.slot_wait_ms);
    let symptom = nodes.iter().find_map(|node| {
        let threads = [("sequencer", node.sequencer_busy_share), ("main thread", node.node_thread_busy_share)];
        let (thread, share) = threads.into_iter().find(|(_, share)| *share >= SATURATED_SHARE)?;
        Some(format!("the {thread} of {} is {:.0}% busy", node.address, share * 100.0))
    });
    let is_limited = nodes.iter().any(|node| node.credit_limit_bytes < MAX_CREDIT_LIMIT as u64 / 64);
    let symptom = symptom
        .or((refusal_rate >= MIN_EVENT_COUNT).then(|| format!("nodes refuse {refusal_rate:.0} requests/s")))
        .or((is_limited && queue_ms >= QUEUED_MS).then(|| "writes wait in their clients for credit".to_owned()))?;
    Some(format!("The cluster is at its capacity: {symptom}. Reduce the load, or use larger machines."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cold_cache_is_described_by_the_misses_of_its_node_and_not_by_hits() {
        let nodes = [("a", 20.0), ("b", 80.0)].map(|(address, cache_misses_per_second)| NodeActivity {
            address: address.to_owned(),
            cache_misses_per_second,
            ..Default::default()
        });
        let message = describe_cold_cache(&nodes, 100.0).unwrap();
        assert!(message.contains("b is cold") && message.contains(" 80 reads/s"), "{message}");
        assert_eq!(describe_cold_cache(&nodes, 900.0), Some(message));
        assert_eq!(describe_cold_cache(&nodes, 1100.0), None);
    }

    #[test]
    fn writes_that_wait_for_checkpoints_are_named_before_any_is_refused() {
        let list_causes = |unflushed_bytes| {
            let node =
                NodeActivity { unflushed_bytes, credit_limit_bytes: MAX_CREDIT_LIMIT as u64, ..Default::default() };
            let findings = diagnose_activity(&ActivityReport { nodes: vec![node], ..Default::default() });
            Vec::from_iter(findings.into_iter().map(|finding| finding.cause))
        };
        assert_eq!((list_causes(1 << 30), list_causes(2 << 30)), (vec![], vec![Cause::Overload]));
    }
}
