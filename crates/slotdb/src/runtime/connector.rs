//! Opens connections to nodes. All of one client's connections go to the same database.

use std::net::SocketAddr;

use once_cell::race::OnceBox;
use slotdb_format::ids::DatabaseId;
use slotdb_format::model::InvalidInput;
#[cfg(feature = "embedded")]
use slotdb_format::wire::CLIENT_PROTOCOL_VERSION;
use slotdb_format::wire::{Hello, validate_application_name};
use slotdb_format::writer_day::WriterOwner;
use slotdb_net::{ClientTls, Connection, NetError, connect_to_any, negotiate_protocol, open_socket};
use tokio::net::TcpStream;

use super::ConnectOptions;

pub(super) struct Handshake {
    pub connection: Connection,
    pub database_id: DatabaseId,
    /// `None` for an embedded node.
    pub socket_address: Option<SocketAddr>,
}

pub(super) type HandshakeResult = Result<Handshake, NetError>;

pub(crate) struct Connector {
    target: Target,
    tls: Option<ClientTls>,
    token: Option<String>,
    /// See [`ConnectOptions::discover_nodes`].
    pub(super) discovers_nodes: bool,
    pub(super) application_name: Option<String>,
    /// See [`ConnectOptions::database_id`].
    pub(super) pinned_id: Option<DatabaseId>,
    /// `pinned_id`, or else the database that all answering addresses served before the first request was sent.
    /// Setting it takes no lock, which a fork could copy while it is held.
    database_id: OnceBox<DatabaseId>,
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
    },
    /// The node's threads exist only in the process that started it.
    #[cfg(feature = "embedded")]
    Embedded {
        node: slotdb_node::NodeHandle,
        process: super::ProcessIdentity,
    },
}

impl Connector {
    pub fn for_addresses(addresses: Vec<String>, options: &ConnectOptions) -> Result<Self, InvalidInput> {
        options.application_name.as_deref().map_or(Ok(()), validate_application_name)?;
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
        if tls.is_none()
            && options.token.is_some()
            && let Some(address) = addresses.iter().find(|address| !is_loopback(address))
        {
            return Err(InvalidInput(format!(
                "a token requires a CA certificate, which enables TLS, because {address:?} is not a loopback address"
            )));
        }
        let tls = tls.transpose().map_err(|error| InvalidInput(error.to_string()))?;
        // Behind a tunnel, even an advertised loopback address may belong to another program.
        let discovers_nodes = options.discover_nodes && (tls.is_some() || options.token.is_none());
        Ok(Self {
            tls,
            discovers_nodes,
            token: options.token.clone(),
            ..Self::new(Target::Remote { addresses }, options)
        })
    }

    fn new(target: Target, options: &ConnectOptions) -> Self {
        let database_id = options.database_id.map(Box::new).map_or_else(OnceBox::new, OnceBox::with_value);
        // The client of an embedded node cannot report an invalid name, and the node would disconnect it.
        let application_name = options.application_name.clone().filter(|name| validate_application_name(name).is_ok());
        Self {
            target,
            application_name,
            tls: None,
            token: None,
            discovers_nodes: false,
            pinned_id: options.database_id,
            database_id,
        }
    }

    #[cfg(feature = "embedded")]
    pub fn for_node(node: slotdb_node::NodeHandle, options: &ConnectOptions) -> Self {
        Self::new(Target::Embedded { node, process: super::ProcessIdentity::get_current() }, options)
    }

    #[cfg(feature = "embedded")]
    pub fn get_node(&self) -> Option<&slotdb_node::NodeHandle> {
        match &self.target {
            Target::Embedded { node, process } if process.is_current() => Some(node),
            _ => None,
        }
    }

    pub fn get_owner(&self) -> Option<WriterOwner> {
        match &self.target {
            Target::Remote { .. } => self.token.as_deref().map(WriterOwner::from_token),
            #[cfg(feature = "embedded")]
            Target::Embedded { node, .. } => node.get_local_owner(),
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

    pub(super) fn get_database_id(&self) -> Option<DatabaseId> {
        self.database_id.get().copied()
    }

    /// Binds the client to `database_id`, unless it is bound.
    pub(super) fn bind_database(&self, database_id: DatabaseId) {
        self.database_id.get_or_init(|| Box::new(database_id));
    }

    /// Whether the addresses may lead to more than one node.
    pub(super) fn may_have_several_nodes(&self) -> bool {
        match &self.target {
            Target::Remote { addresses, .. } => addresses.len() > 1 || addresses[0].parse::<SocketAddr>().is_err(),
            #[cfg(feature = "embedded")]
            Target::Embedded { .. } => false,
        }
    }

    /// `first_index` selects which of a host name's addresses is tried first.
    pub(super) async fn open_connection(
        &self,
        node_index: usize,
        first_index: usize,
        reactor: &Reactor,
    ) -> HandshakeResult {
        #[cfg(feature = "embedded")]
        if matches!(self.target, Target::Embedded { .. }) {
            let reason = "an embedded node does not survive a fork; open the database in the child process";
            let node = self.get_node().ok_or_else(|| NetError::Denied(reason.to_owned()))?;
            return self
                .send_hello(
                    Connection::from_stream(node.connect_local()),
                    self.get_database_id(),
                    CLIENT_PROTOCOL_VERSION,
                )
                .await;
        }
        self.open_address(self.get_address(node_index), first_index, reactor).await
    }

    /// Removes the advertised `addresses` that are malformed or given, and returns the number of the given ones.
    pub(super) fn retain_new_addresses(&self, addresses: &mut Vec<String>) -> usize {
        addresses.retain(|address| is_host_and_port(address));
        let is_given =
            |address: &mut String| (0..self.get_node_count()).any(|index| self.get_address(index) == address);
        addresses.extract_if(.., is_given).count()
    }

    /// Checks the certificate and the database of a given or learned `address`.
    pub(super) async fn open_address(&self, address: &str, first_index: usize, reactor: &Reactor) -> HandshakeResult {
        let expected_id = self.get_database_id();
        connect_to_any(address, first_index, |stream| self.run_handshake(stream, address, expected_id, reactor)).await
    }

    /// The database that is served at `socket_address`, which is an address of the node at `node_index`.
    pub(super) async fn probe_database(
        &self,
        node_index: usize,
        socket_address: SocketAddr,
    ) -> Result<DatabaseId, NetError> {
        let stream = open_socket(socket_address).await?;
        Ok(self.run_handshake(stream, self.get_address(node_index), self.pinned_id, &Reactor::Tokio).await?.database_id)
    }

    async fn run_handshake(
        &self,
        stream: TcpStream,
        address: &str,
        expected_id: Option<DatabaseId>,
        reactor: &Reactor,
    ) -> HandshakeResult {
        let (tls, socket_address) = (self.tls.as_ref(), Some(stream.peer_addr()?));
        let handshake = |stream, version| async move {
            match reactor {
                Reactor::Tokio => {
                    self.send_hello(Connection::connect_over_tcp(stream, address, tls).await?, expected_id, version)
                        .await
                }
                #[cfg(feature = "host")]
                Reactor::Host(sockets) => {
                    let handshake = |socket| async move {
                        self.send_hello(Connection::connect_over(socket, address, tls).await?, expected_id, version)
                            .await
                    };
                    sockets.run_handshake(stream, handshake).await
                }
            }
        };
        Ok(Handshake { socket_address, ..negotiate_protocol(stream, false, handshake).await? })
    }

    async fn send_hello(
        &self,
        mut connection: Connection,
        database_id: Option<DatabaseId>,
        protocol_version: u32,
    ) -> HandshakeResult {
        let hello = Hello { protocol_version, is_peer: false, database_id, token: self.token.clone() };
        let accepted_id = connection.send_hello(&hello).await?;
        Ok(Handshake { connection, database_id: accepted_id, socket_address: None })
    }
}

/// Any other host name may resolve to another machine by the time of a connection.
fn is_loopback(address: &str) -> bool {
    address.parse::<SocketAddr>().is_ok_and(|address| address.ip().to_canonical().is_loopback())
        || address.rsplit_once(':').is_some_and(|(host, _)| host.eq_ignore_ascii_case("localhost"))
}

fn is_host_and_port(address: &str) -> bool {
    address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && !host.contains(['/', ',', ' ']) && port.parse::<u16>().is_ok())
}
