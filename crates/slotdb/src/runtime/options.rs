//! Settings of a client.

use std::time::Duration;

use slotdb_client::ClientLimits;
use slotdb_format::ids::DatabaseId;
use slotdb_format::limits::DEFAULT_TIMEOUT;
use slotdb_format::model::Route;

/// Has no `Debug`, so that the token cannot reach a log.
#[derive(Clone)]
pub struct ConnectOptions {
    /// The client uses only nodes of this database. By default it compares the databases of all its addresses,
    /// refuses requests while they differ, and otherwise keeps to the one that it found.
    pub database_id: Option<DatabaseId>,
    /// Requires `ca_certificate_pem`, unless every address is a loopback address or `localhost`.
    pub token: Option<String>,
    /// Enables TLS. The nodes' certificates must chain to one of these.
    pub ca_certificate_pem: Option<Vec<u8>>,
    /// The name that the certificates must have, if it is not the host of each address.
    pub tls_server_name: Option<String>,
    /// Whether the client learns the cluster's other nodes, which it uses while no given address answers. On by default.
    /// A client with a token and without TLS learns none.
    pub discover_nodes: bool,
    /// The limit for each request, including its resends. The default is 10 seconds.
    pub timeout: Duration,
    /// How inserts become durable.
    pub route: Route,
    pub limits: ClientLimits,
    /// How `slotdb status` and the metrics name this client: up to 64 bytes.
    pub application_name: Option<String>,
}

impl Default for ConnectOptions {
    fn default() -> Self {
        Self {
            database_id: None,
            token: None,
            ca_certificate_pem: None,
            tls_server_name: None,
            discover_nodes: true,
            timeout: DEFAULT_TIMEOUT,
            route: Route::default(),
            limits: ClientLimits::default(),
            application_name: None,
        }
    }
}
