//! Opens a connection to another node.

use slotdb_format::ids::DatabaseId;
use slotdb_format::wire::Hello;
use slotdb_net::{Connection, NetError, connect_to_any, negotiate_protocol};
use tokio::net::TcpStream;

use super::link_frames::PART_BYTES;
use crate::Security;
use crate::context::Context;

/// `expected_id` is set only for an address at which this process has seen a node of that database. An address
/// from the log may be that of the cluster from which this database was restored.
pub(super) async fn open_connection(
    context: &Context,
    address: &str,
    expected_id: Option<DatabaseId>,
) -> Result<Connection, NetError> {
    let security = context.options.security.as_ref();
    let token = security.map(Security::get_peer_token);
    let token = &token;
    let handshake = |stream: TcpStream, protocol_version| async move {
        // Otherwise a ping waits behind megabytes of parts in the kernel's buffer.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(PART_BYTES as u32)?;
        let mut connection =
            Connection::connect_over_tcp(stream, address, security.map(Security::get_peer_tls).as_ref()).await?;
        let hello = Hello { protocol_version, is_peer: true, database_id: expected_id, token: token.clone() };
        match connection.send_hello(&hello).await? {
            database_id if database_id == context.identity.database_id => Ok(connection),
            database_id => Err(NetError::WrongDatabase(format!("the node serves a different database, {database_id}"))),
        }
    };
    connect_to_any(address, 0, |stream| negotiate_protocol(stream, true, handshake)).await
}
