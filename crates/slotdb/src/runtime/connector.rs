//! Opens connections to nodes. All of one client's connections go to the same database.

use std::sync::OnceLock;

use slotdb_core::ids::DatabaseId;
use slotdb_core::model::InvalidInput;
use slotdb_core::wire::{CLIENT_PROTOCOL_VERSION, Hello};
use slotdb_net::{ClientTls, Connection, NetError};

use super::ConnectOptions;

pub(crate) struct Connector {
    target: Target,
    /// Learned from the first handshake.
    database_id: OnceLock<DatabaseId>,
}

/// What reports that a socket is readable.
#[derive(Clone)]
pub(super) enum Reactor {
    Tokio,
    #[cfg(feature = "host")]
    Host(super::host::HostSockets),
}

enum Target {
    Remote {
        addresses: Vec<String>,
        tls: Option<ClientTls>,
        token: Option<String>,
    },
    /// The node's threads exist only in the process that started it.
    #[cfg(feature = "embedded")]
    Embedded {
        node: slotdb_node::NodeHandle,
        process_id: u32,
    },
}

impl Connector {
    pub fn for_addresses(addresses: Vec<String>, options: &ConnectOptions) -> Result<Self, InvalidInput> {
        if addresses.is_empty() {
            return Err(InvalidInput::new("addresses is empty; give at least one node as host:port"));
        }
        if let Some(address) = addresses.iter().find(|address| !is_host_and_port(address)) {
            return Err(InvalidInput(format!("address {address:?} is not of the form host:port")));
        }
        let tls = match (&options.ca_certificate_pem, &options.tls_server_name) {
            (Some(pem), Some(name)) => Some(ClientTls::from_pem(pem).and_then(|tls| tls.with_server_name(name))),
            (Some(pem), None) => Some(ClientTls::from_pem(pem)),
            (None, Some(_)) => return Err(InvalidInput::new("a TLS server name requires a CA certificate")),
            (None, None) => None,
        };
        let tls = tls.transpose().map_err(|error| InvalidInput(error.to_string()))?;
        let target = Target::Remote { addresses, tls, token: options.token.clone() };
        Ok(Self { target, database_id: OnceLock::new() })
    }

    #[cfg(feature = "embedded")]
    pub fn for_node(node: slotdb_node::NodeHandle) -> Self {
        Self { target: Target::Embedded { node, process_id: std::process::id() }, database_id: OnceLock::new() }
    }

    #[cfg(feature = "embedded")]
    pub fn get_node(&self) -> Option<&slotdb_node::NodeHandle> {
        match &self.target {
            Target::Embedded { node, process_id } if *process_id == std::process::id() => Some(node),
            _ => None,
        }
    }

    pub fn get_node_count(&self) -> usize {
        match &self.target {
            Target::Remote { addresses, .. } => addresses.len(),
            #[cfg(feature = "embedded")]
            Target::Embedded { .. } => 1,
        }
    }

    pub fn get_address(&self, node_index: usize) -> &str {
        match &self.target {
            Target::Remote { addresses, .. } => &addresses[node_index],
            #[cfg(feature = "embedded")]
            Target::Embedded { .. } => "embedded node",
        }
    }

    pub(super) async fn open_connection(&self, node_index: usize, reactor: &Reactor) -> Result<Connection, NetError> {
        match (&self.target, reactor) {
            (Target::Remote { addresses, tls, token }, Reactor::Tokio) => {
                self.send_hello(Connection::connect(&addresses[node_index], tls.as_ref()).await?, token.clone()).await
            }
            #[cfg(feature = "host")]
            (Target::Remote { addresses, tls, token }, Reactor::Host(sockets)) => {
                let address = &addresses[node_index];
                let handshake = async |socket| {
                    self.send_hello(Connection::connect_over(socket, address, tls.as_ref()).await?, token.clone()).await
                };
                sockets.run_handshake(slotdb_net::open_socket(address).await?, handshake).await
            }
            #[cfg(feature = "embedded")]
            (Target::Embedded { .. }, _) => {
                let reason = "an embedded node does not survive a fork; open the database in the child process";
                let node = self.get_node().ok_or_else(|| NetError::Denied(reason.to_owned()))?;
                self.send_hello(Connection::from_stream(node.connect_local()), None).await
            }
        }
    }

    async fn send_hello(&self, mut connection: Connection, token: Option<String>) -> Result<Connection, NetError> {
        let database_id = self.database_id.get().copied();
        let hello = Hello { protocol_version: CLIENT_PROTOCOL_VERSION, is_peer: false, database_id, token };
        let accepted_id = connection.send_hello(&hello).await?;
        self.database_id.get_or_init(|| accepted_id);
        Ok(connection)
    }
}

fn is_host_and_port(address: &str) -> bool {
    address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && !host.contains(['/', ',', ' ']) && port.parse::<u16>().is_ok())
}
