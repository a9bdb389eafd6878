//! Live seat maps. Each watch follows one section for the whole run, and records what it is delivered.

use std::time::Duration;

use anyhow::{Context, bail};
use futures::FutureExt;
use serde::Deserialize;
use serde_json::value::RawValue;
use slotdb::{ChangeKind, Error};
use slotdb_format::ids::Position;
use slotdb_format::model::Key;
use slotdb_format::time::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

use super::tasks::TaskSpawner;
use super::{OBSERVER_GRACE_PERIOD, Role, Session, Target, WorkerConfig};
use crate::history::{Delivery, Event, RowsDigest, Schedule, Table, TableNames, WatchRecord};
use crate::workload::{Workload, WorkloadArgs};

const DELIVERIES_PER_RECORD: usize = 64;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Starts this worker's share of `--watch-count` and `--http-watch-count`.
pub async fn start_watches(
    sessions: &'static [Session],
    config: &'static WorkerConfig,
    schedule: Schedule,
    spawner: TaskSpawner,
) -> anyhow::Result<()> {
    let args = &config.load;
    let indexes = config.select_share(args.watch_count + args.http_watch_count);
    if config.role != Role::Buyer || indexes.len() == 0 {
        return Ok(());
    }
    let http = (args.http_watch_count > 0).then(|| create_http_client(&config.target)).transpose()?;
    let table = TableNames::new(&args.table_prefix).get_name(Table::Seats);
    let workload_args = WorkloadArgs { seed: !args.workload.seed, ..args.workload.clone() };
    let mut workload = Workload::new(&workload_args, config.index, config.role_count);
    let after = sessions[0].get_node_position().await?;
    for (index, session) in indexes.zip(sessions.iter().cycle()) {
        let (event_id, http) = (workload.choose_seats().event_id, http.clone().filter(|_| index >= args.watch_count));
        let record = WatchRecord { event_id, is_http: http.is_some(), after, end: after, ..Default::default() };
        let (mut watch, table) = (Watch { session, record }, table.clone());
        spawner.spawn_task(async move {
            let timeout = schedule.end + OBSERVER_GRACE_PERIOD - session.clock.now();
            let follow = match &http {
                Some(http) => watch.follow_http(http, &config.http_urls, &table).boxed_local(),
                None => watch.follow_native().boxed_local(),
            };
            tokio::time::timeout(timeout, follow).await.unwrap_or(Ok(()))?;
            watch.record.closed_at = Some(session.clock.now());
            session.record_event(Event::Watch(watch.record))
        });
    }
    Ok(())
}

fn create_http_client(target: &Target) -> anyhow::Result<reqwest::Client> {
    let mut builder = reqwest::Client::builder().no_proxy();
    if let Target::Nodes { token, ca_certificate_pem, .. } = target {
        if let Some(pem) = ca_certificate_pem {
            builder = builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(pem)?);
        }
        if let Some(token) = token {
            let header = (reqwest::header::AUTHORIZATION, format!("Bearer {token}").try_into()?);
            builder = builder.default_headers([header].into_iter().collect());
        }
    }
    Ok(builder.build()?)
}

struct Watch<'a> {
    session: &'a Session,
    /// The part that is not in the history yet.
    record: WatchRecord,
}

impl Watch<'_> {
    /// Returns only on an error that is not a refusal.
    async fn follow_native(&mut self) -> anyhow::Result<()> {
        let mut watch = self.session.watch_seats(self.record.event_id, self.record.end);
        loop {
            match watch.next_change_set_or_progress().await {
                Ok(Some(change_set)) => {
                    let digests = change_set.changes.iter().map(|change| {
                        let content = match &change.kind {
                            ChangeKind::Put { value, expires_at } => Some((xxh3_64(value.as_bytes()), *expires_at)),
                            ChangeKind::Delete => None,
                        };
                        RowsDigest::from_change(change.key.as_bytes(), content)
                    });
                    self.add_delivery(change_set.position, digests.sum())?;
                }
                Ok(None) => {}
                Err(Error::Refused(_)) => self.wait_after_error().await,
                Err(error) => bail!("the watch of event {} failed: {error}", self.record.event_id),
            }
            self.record.end = watch.get_resume_position();
        }
    }

    /// Resumes on the next of `urls` whenever a stream is refused or ends. Returns only on a wrong response.
    async fn follow_http(&mut self, http: &reqwest::Client, urls: &[String], table: &str) -> anyhow::Result<()> {
        for base_url in urls.iter().cycle().skip(rand::random_range(0..urls.len())) {
            let WatchRecord { event_id, end, .. } = self.record;
            let url = format!("{base_url}/v1/tables/{table}/watch?prefix={event_id}&after={}", end.0);
            if let Ok(response) = http.get(&url).send().await
                && response.status() != reqwest::StatusCode::SERVICE_UNAVAILABLE
            {
                self.read_stream(response.error_for_status()?).await.with_context(|| format!("cannot read {url}"))?;
            }
            self.wait_after_error().await;
        }
        Ok(())
    }

    /// Each event has its data in one line, so the other lines are not needed.
    async fn read_stream(&mut self, mut response: reqwest::Response) -> anyhow::Result<()> {
        let mut buffer = Vec::new();
        while let Ok(Some(chunk)) = response.chunk().await {
            buffer.extend_from_slice(&chunk);
            let complete_length = buffer.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1);
            for data in
                str::from_utf8(&buffer[..complete_length])?.lines().filter_map(|line| line.strip_prefix("data:"))
            {
                // An event without a position is an error, which ends the stream.
                let HttpEvent { position: Some(position), changes } = serde_json::from_str(data)? else { continue };
                if !changes.is_empty() {
                    self.add_delivery(position, compute_http_digest(&changes))?;
                }
                self.record.end = position;
            }
            buffer.drain(..complete_length);
        }
        Ok(())
    }

    fn add_delivery(&mut self, position: Position, digest: RowsDigest) -> anyhow::Result<()> {
        self.record.deliveries.push(Delivery { position, digest, received_at: self.session.clock.now() });
        if self.record.deliveries.len() < DELIVERIES_PER_RECORD {
            return Ok(());
        }
        let WatchRecord { event_id, is_http, .. } = self.record;
        let next = WatchRecord { event_id, is_http, after: position, end: position, ..Default::default() };
        let complete = WatchRecord { end: position, ..std::mem::replace(&mut self.record, next) };
        self.session.record_event(Event::Watch(complete))
    }

    /// The delay doubles up to 32 times, so that refused watches do not become a load of their own.
    async fn wait_after_error(&mut self) {
        self.record.error_count += 1;
        tokio::time::sleep(RETRY_DELAY * (1 << (self.record.error_count - 1).min(5))).await;
    }
}

#[derive(Deserialize)]
struct HttpEvent<'a> {
    position: Option<Position>,
    #[serde(default, borrow)]
    changes: Vec<HttpChange<'a>>,
}

#[derive(Deserialize)]
struct HttpChange<'a> {
    key: (u32, u32, u32),
    #[serde(borrow)]
    value: Option<&'a RawValue>,
    expires_at_ms: Option<u64>,
}

/// A put over an expired row follows a deletion of that row, which is no effect in the log.
fn compute_http_digest(changes: &[HttpChange<'_>]) -> RowsDigest {
    let effects =
        changes.chunk_by(|left, right| left.key == right.key && left.value.is_none() && right.value.is_some());
    let digests = effects.filter_map(<[_]>::last).map(|change| {
        let content = change.value.map(|value| (xxh3_64(value.get().as_bytes()), change.expires_at_ms.map(Timestamp)));
        RowsDigest::from_change(Key::from(change.key).as_bytes(), content)
    });
    digests.sum()
}
