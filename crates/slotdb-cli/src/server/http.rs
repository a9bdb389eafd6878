//! The HTTP servers of `slotdb serve` and `slotdb dev`.

use std::net::SocketAddr;

use anyhow::Context;
use slotdb_http::{HttpOptions, HttpServer};
use slotdb_node::NodeHandle;

/// Leaves room for ten nodes with consecutive ports on one machine.
const PORT_OFFSET: u16 = 10;

/// The default HTTP address of a node. Port 0 stays 0.
pub fn derive_address(listen_address: SocketAddr) -> SocketAddr {
    let port = listen_address.port();
    SocketAddr::new(listen_address.ip(), if port == 0 { 0 } else { port.checked_add(PORT_OFFSET).unwrap_or(0) })
}

pub fn start_servers<'a>(
    nodes: impl IntoIterator<Item = (&'a NodeHandle, SocketAddr)>,
) -> anyhow::Result<Vec<HttpServer>> {
    let servers = nodes.into_iter().map(|(node, address)| HttpServer::start(node.clone(), &HttpOptions::new(address)));
    servers.collect::<Result<Vec<_>, _>>().context("cannot start the HTTP server")
}
