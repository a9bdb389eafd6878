//! Prometheus metrics. HTTP figures are recorded as they occur; the node's come from its status.

use std::time::{Duration, UNIX_EPOCH};

use axum::http::StatusCode;
use prometheus::core::Collector;
use prometheus::{
    Gauge, GaugeVec, Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, IntGauge, Opts, PullingGauge,
    Registry, TextEncoder,
};
use slotdb::model::MirrorStatus;
use slotdb::{FlowStatus, NodeRole, NodeStatus, ZonalBucketStatus, ZonalNodeStatus};
use slotdb_node::{LATENCY_BUCKETS_SECONDS, NodeHandle};

pub struct Metrics {
    pub open_connections: IntGauge,
    pub refused_connections: IntCounter,
    registry: Registry,
    durations: HistogramVec,
    errors: IntCounterVec,
}

pub struct EndpointMetrics {
    operation: &'static str,
    duration: Histogram,
    errors: IntCounterVec,
}

impl Metrics {
    pub fn new(node: &NodeHandle) -> Self {
        Self::create_registered(node).expect("the metric names are valid and distinct")
    }

    fn create_registered(node: &NodeHandle) -> prometheus::Result<Self> {
        let registry = Registry::new();
        register_metric(&registry, node.get_write_durations().clone())?;
        if let Some(security) = node.get_security().cloned() {
            let source = security.clone();
            let get_expiry = move || {
                source.get_certificate_expiry().get_time().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
            };
            let (name, help) = ("slotdb_certificate_expiry_timestamp_seconds", "When TLS handshakes start to fail");
            register_metric(&registry, PullingGauge::new(name, help, Box::new(get_expiry))?)?;
            let (name, help) = ("slotdb_security_directory_invalid", "1 while a changed directory cannot be loaded");
            register_metric(
                &registry,
                PullingGauge::new(name, help, Box::new(move || security.is_outdated().into()))?,
            )?;
        }
        let durations = HistogramOpts::new("slotdb_http_request_duration_seconds", "Time until the response starts")
            .buckets(LATENCY_BUCKETS_SECONDS.to_vec());
        let errors = Opts::new("slotdb_http_errors_total", "Responses with a status of 400 or above");
        let open_connections = IntGauge::new("slotdb_http_connections", "Open HTTP connections")?;
        let refused = IntCounter::new("slotdb_http_refused_connections_total", "Connections past the limit")?;
        Ok(Self {
            open_connections: register_metric(&registry, open_connections)?,
            refused_connections: register_metric(&registry, refused)?,
            durations: register_metric(&registry, HistogramVec::new(durations, &["operation"])?)?,
            errors: register_metric(&registry, IntCounterVec::new(errors, &["operation", "status"])?)?,
            registry,
        })
    }

    pub fn create_endpoint_metrics(&self, operation: &'static str) -> EndpointMetrics {
        EndpointMetrics {
            operation,
            duration: self.durations.with_label_values(&[operation]),
            errors: self.errors.clone(),
        }
    }

    pub fn encode_text(&self, status: &NodeStatus, node: &NodeHandle) -> prometheus::Result<String> {
        let mut families = convert_status(status)?.gather();
        families.extend(convert_flow_status(node.get_flow_status())?.gather());
        families.extend(convert_zonal_status(&node.get_zonal_status())?.gather());
        families.extend(convert_mirror_status(node.get_mirror_status())?.gather());
        families.extend(node.gather_statistics()?);
        families.extend(self.registry.gather());
        TextEncoder::new().encode_to_string(&families)
    }
}

impl EndpointMetrics {
    pub fn record_response(&self, status: StatusCode, duration: Duration) {
        self.duration.observe(duration.as_secs_f64());
        if status.as_u16() >= 400 {
            self.errors.with_label_values(&[self.operation, status.as_str()]).inc();
        }
    }
}

fn convert_status(status: &NodeStatus) -> prometheus::Result<Registry> {
    let registry = Registry::new_custom(Some("slotdb".to_owned()), None)?;
    let roles = GaugeVec::new(Opts::new("role", "1 for the node's role, 0 for the others"), &["role"])?;
    let roles = register_metric(&registry, roles)?;
    for (name, role) in [
        ("leader", NodeRole::Leader),
        ("follower", NodeRole::Follower),
        ("candidate", NodeRole::Candidate),
        ("detached", NodeRole::Detached),
    ] {
        roles.with_label_values(&[name]).set(f64::from(status.role == role));
    }
    let staleness_seconds = status.staleness_ms.map_or(f64::INFINITY, |staleness_ms| staleness_ms as f64 / 1e3);
    for (name, help, value) in [
        ("uptime_seconds", "Time since the node started", status.uptime_ms as f64 / 1e3),
        ("staleness_seconds", "Time since the node was last known to be current", staleness_seconds),
        ("position", "The last applied log position", status.position.0 as f64),
        ("checkpoint_position", "The position of the newest checkpoint", status.checkpoint_position.0 as f64),
        ("followers", "Nodes connected to this leader", status.follower_count as f64),
        ("pending_intents", "Writes that wait for a verdict", status.pending_intent_count as f64),
        ("memory_state_bytes", "State that no checkpoint holds yet", status.memory_state_bytes as f64),
    ] {
        register_metric(&registry, Gauge::new(name, help)?)?.set(value);
    }
    for (name, help, count) in [
        ("epochs_total", "Epochs that this node has led", status.epoch_count),
        ("applied_intents_total", "Log entries applied", status.applied_intent_count),
        ("conflicts_total", "Direct inserts that lost to a different row", status.conflict_count),
        ("direct_inserts_total", "Inserts acknowledged on the direct path", status.direct_insert_count),
        ("refusals_total", "Refused requests", status.refusal_count),
        ("reads_total", "Read requests", status.read_count),
        ("store_puts_total", "PUT requests to the bucket", status.put_count),
        ("store_put_bytes_total", "Bytes written to the bucket", status.put_bytes),
        ("store_gets_total", "GET requests to the bucket", status.get_count),
        ("store_lists_total", "LIST requests to the bucket", status.list_count),
        ("store_errors_total", "Failed requests to the bucket", status.store_error_count),
    ] {
        register_metric(&registry, IntCounter::new(name, help)?)?.inc_by(count);
    }
    Ok(registry)
}

fn convert_flow_status(status: FlowStatus) -> prometheus::Result<Registry> {
    let registry = Registry::new_custom(Some("slotdb".to_owned()), None)?;
    let credit_limit = Gauge::new("credit_limit_bytes", "What a connection may have unanswered in one size class")?;
    register_metric(&registry, credit_limit)?.set(status.credit_limit as f64);
    let options = Opts::new("unanswered_writes_total", "Writes that the node refused or stopped working on");
    let counters = register_metric(&registry, IntCounterVec::new(options, &["cause"])?)?;
    for (cause, count) in [
        ("pending_count", status.pending_count_refusal_count),
        ("pending_bytes", status.pending_bytes_refusal_count),
        ("state_memory", status.state_memory_refusal_count),
        ("beyond_credit", status.excess_cost_refusal_count),
        ("timeout", status.expired_count),
        ("connection_closed", status.abandoned_count),
    ] {
        counters.with_label_values(&[cause]).inc_by(count);
    }
    Ok(registry)
}

/// Empty for a node that uses no zonal bucket.
fn convert_zonal_status(status: &ZonalNodeStatus) -> prometheus::Result<Registry> {
    let registry = Registry::new_custom(Some("slotdb_zonal".to_owned()), None)?;
    if let Some(write_quorum) = status.write_quorum {
        register_metric(&registry, Gauge::new("write_quorum", "The node's setting")?)?.set(write_quorum.into());
        let is_committing = Gauge::new("committing", "1 if the node leads and commits in its zonal buckets")?;
        register_metric(&registry, is_committing)?.set(status.is_committing.into());
    }
    let reachable = GaugeVec::new(Opts::new("bucket_reachable", "1 if the leader reaches the bucket"), &["bucket"])?;
    let reachable = register_metric(&registry, reachable)?;
    for bucket in &status.buckets {
        bucket.is_reachable.into_iter().for_each(|value| reachable.with_label_values(&[&bucket.url]).set(value.into()));
    }
    let register_counter = |name: &str, help: &str, get_count: fn(&ZonalBucketStatus) -> u64| {
        let counters = register_metric(&registry, IntCounterVec::new(Opts::new(name, help), &["bucket"])?)?;
        status.buckets.iter().for_each(|bucket| counters.with_label_values(&[&bucket.url]).inc_by(get_count(bucket)));
        prometheus::Result::Ok(())
    };
    register_counter("puts_total", "PUT requests to the zonal bucket", |bucket| bucket.put_count)?;
    register_counter("put_bytes_total", "Bytes written to the zonal bucket", |bucket| bucket.put_bytes)?;
    register_counter("gets_total", "GET requests to the zonal bucket", |bucket| bucket.get_count)?;
    register_counter("errors_total", "Failed requests to the zonal bucket", |bucket| bucket.error_count)?;
    Ok(registry)
}

/// Empty for a database that has no mirror, and is none.
fn convert_mirror_status(status: MirrorStatus) -> prometheus::Result<Registry> {
    let registry = Registry::new_custom(Some("slotdb_mirror".to_owned()), None)?;
    let gauges = match status {
        MirrorStatus::Absent => Vec::new(),
        MirrorStatus::Primary(status) => vec![
            ("lag_seconds", "The age of the oldest commit that the mirror lacks", status.lag_ms as f64 / 1e3),
            ("position", "The last position that the mirror has", status.mirrored_position.0 as f64),
            (
                "checkpoint_position",
                "The position of the mirror's newest checkpoint",
                status.checkpoint_position.0 as f64,
            ),
            ("failing", "1 while the node or its leader cannot use the mirror", status.error.is_some().into()),
            ("serving", "1 on a node of a mirror", 0.0),
        ],
        MirrorStatus::Mirror { .. } => vec![("serving", "1 on a node of a mirror", 1.0)],
    };
    for (name, help, value) in gauges {
        register_metric(&registry, Gauge::new(name, help)?)?.set(value);
    }
    Ok(registry)
}

fn register_metric<T: Collector + Clone + 'static>(registry: &Registry, metric: T) -> prometheus::Result<T> {
    registry.register(Box::new(metric.clone())).map(|()| metric)
}
