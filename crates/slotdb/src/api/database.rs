//! The handle to a database and its per-handle settings.

use std::sync::Arc;
use std::time::Duration;

use slotdb_client::{Reply, Request};

use super::create_mismatch_error;
use super::polling::PollTimer;
use crate::runtime::{Completion, Connector, Sessions, Timeout};
use crate::{
    ConnectOptions, Consistency, ControlStatus, NodeControl, NodeStatistics, NodeStatus, Position, Result, Route,
    ZonalNodeStatus,
};

/// A client with any number of requests in flight. Clones, and the handles that the `with_*`
/// methods return, share one connection and read each other's writes.
///
/// Dropping a request's future does not cancel a write: it may still be applied, once.
#[derive(Clone)]
pub struct Database {
    pub(super) sessions: Arc<Sessions>,
    pub(super) timeout: Duration,
    /// See [`Self::with_slow_pages`].
    pub(super) allows_slow_pages: bool,
    pub(super) route: Route,
    pub(super) consistency: Consistency,
    pub(super) min_position: Position,
    /// Whether reads include the client's acknowledged inserts that are not in the log yet.
    pub(super) merges_unfolded: bool,
}

impl Database {
    /// Connects to one of the nodes at `addresses`, each `host:port`, with default options.
    pub async fn connect(addresses: impl IntoIterator<Item = impl Into<String>>) -> Result<Self> {
        Self::connect_with_options(addresses, ConnectOptions::default()).await
    }

    /// Returns once a node has accepted the connection.
    pub async fn connect_with_options(
        addresses: impl IntoIterator<Item = impl Into<String>>,
        options: ConnectOptions,
    ) -> Result<Self> {
        let database = Self::connect_lazily(addresses, options)?;
        database.get_status().await?;
        Ok(database)
    }

    /// Performs no I/O and needs no runtime. The first request connects, on the runtime that polls it.
    pub fn connect_lazily(
        addresses: impl IntoIterator<Item = impl Into<String>>,
        options: ConnectOptions,
    ) -> Result<Self> {
        let connector = Connector::for_addresses(addresses.into_iter().map(Into::into).collect(), &options)?;
        Ok(Self::from_connector(connector, &options))
    }

    pub(super) fn from_connector(connector: Connector, options: &ConnectOptions) -> Self {
        Self {
            sessions: Arc::new(Sessions::new(connector, options.limits)),
            timeout: options.timeout,
            allows_slow_pages: false,
            route: options.route,
            consistency: Consistency::Strong,
            min_position: Position(0),
            merges_unfolded: true,
        }
    }

    /// A handle whose reads use `consistency`. The default is [`Consistency::Strong`].
    #[must_use]
    pub fn with_consistency(&self, consistency: Consistency) -> Self {
        Self { consistency, ..self.clone() }
    }

    /// A handle whose `Strong` and `Local` reads see at least `position`. Other handles are not affected.
    #[must_use]
    pub fn with_min_position(&self, min_position: Position) -> Self {
        Self { min_position, ..self.clone() }
    }

    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// A handle whose timeouts restart whenever a part of a message crosses the connection.
    /// For a caller that reads pages of the largest size for an unlimited time, as a watch and the commands do.
    #[doc(hidden)]
    #[must_use]
    pub fn with_slow_pages(&self) -> Self {
        Self { allows_slow_pages: true, ..self.clone() }
    }

    /// The route of this handle's inserts.
    pub fn get_route(&self) -> Route {
        self.route
    }

    /// A handle whose inserts use `route`.
    #[must_use]
    pub fn with_route(&self, route: Route) -> Self {
        Self { route, ..self.clone() }
    }

    /// The highest position that this client has written or read. It does not cover inserts that
    /// took the direct path until they are folded; see [`Self::wait_until_folded`].
    pub fn get_last_position(&self) -> Position {
        self.sessions.get_last_position()
    }

    /// Makes every later `Strong` and `Local` read of this client see at least `position`.
    pub fn advance_last_position(&self, position: Position) {
        self.sessions.advance_last_position(position);
    }

    /// Waits until every insert acknowledged so far is in the log, and returns a position that covers
    /// all acknowledged writes. Returns at once if no insert is unfolded.
    pub async fn wait_until_folded(&self) -> Result<Position> {
        match self.execute_request(Request::WaitUntilFolded).await.result? {
            Reply::Folded(position) => Ok(position),
            _ => Err(create_mismatch_error()),
        }
    }

    /// The status of the node that this client is connected to.
    pub async fn get_status(&self) -> Result<NodeStatus> {
        match self.execute_request(Request::Status).await.result? {
            Reply::Status(status) => Ok(*status),
            _ => Err(create_mismatch_error()),
        }
    }

    /// Repeats `control` on that node until it is complete or the timeout has passed, and returns the last status.
    /// It needs the admin permission, and cluster version 5.
    pub async fn control_node(&self, control: NodeControl) -> Result<ControlStatus> {
        let (started_at, timeout) = (std::time::Instant::now(), self.timeout);
        let mut timer = PollTimer::default();
        loop {
            let Reply::Control(result) = self.execute_request(Request::Control(control)).await.result? else {
                return Err(create_mismatch_error());
            };
            let status = result.map_err(slotdb_client::ClientError::from)?;
            if status.is_complete || started_at.elapsed() >= timeout {
                return Ok(status);
            }
            timer.wait_for_next_poll().await;
        }
    }

    /// How that node uses zonal buckets.
    pub async fn get_zonal_status(&self) -> Result<ZonalNodeStatus> {
        match self.execute_request(Request::ZonalStatus).await.result? {
            Reply::ZonalStatus(status) => Ok(*status),
            _ => Err(create_mismatch_error()),
        }
    }

    /// Where that node's time goes. The result also describes the clients of the first 16 `writer_hashes`, which come
    /// from the leader's result.
    pub async fn get_statistics(&self, mut writer_hashes: Vec<u64>) -> Result<NodeStatistics> {
        writer_hashes.truncate(slotdb_format::wire::MAX_REPORTED_WRITERS);
        match self.execute_request(Request::Statistics { writer_hashes }).await.result? {
            Reply::Statistics(statistics) => Ok(*statistics),
            _ => Err(create_mismatch_error()),
        }
    }

    /// Closes the connection of all handles. Unfinished and later requests fail; acknowledged writes are unaffected.
    pub async fn close(&self) {
        self.sessions.close();
    }

    pub(super) fn execute_request(&self, request: Request) -> impl Future<Output = Completion> {
        self.sessions.execute_request(request, self.get_request_timeout(), false)
    }

    pub(super) fn get_request_timeout(&self) -> Timeout {
        Timeout { duration: self.timeout, allows_slow_download: self.allows_slow_pages }
    }
}

impl std::fmt::Debug for Database {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Database").field("last_position", &self.get_last_position()).finish_non_exhaustive()
    }
}
