//! The start of a connection: TLS, the token and the first settings.

use std::sync::Arc;

use futures::SinkExt;
use pgwire::api::auth::{
    DefaultServerParameterProvider, finish_authentication, protocol_negotiation, save_startup_parameters_to_metadata,
};
use pgwire::api::{
    ClientInfo, ConnectionManager, PgWireConnectionState, PidSecretKeyGenerator, RandomPidSecretKeyGenerator,
};
use pgwire::error::PgWireResult;
use pgwire::messages::startup::Authentication;
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage};
use slotdb::{ConnectOptions, RefusalReason};
use slotdb_net::ServerTls;
use tokio::io::AsyncReadExt;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::codec::Decoder;

use super::handler::Socket;
use super::session::Session;
use crate::engine::Engine;
use crate::error::{ErrorKind, SqlError};
use crate::table::Nodes;

/// pgwire would buffer up to 1 GiB.
const MAX_LOGIN_MESSAGE_BYTES: usize = 16 << 10;
const MIN_READ_BYTES: usize = 4 << 10;

pub struct Server {
    pub engine: Engine,
    pub addresses: Vec<String>,
    /// Without a token.
    pub options: ConnectOptions,
    pub tls: Option<ServerTls>,
    pub requires_token: bool,
    pub max_connections: u16,
    /// Each connection that has logged in holds one.
    pub permits: Semaphore,
    pub cancellations: Arc<ConnectionManager>,
}

/// `None` if the client has left, or only cancelled the statement of another connection.
pub async fn log_in<'a>(
    socket: &mut Socket,
    server: &'a Server,
) -> PgWireResult<Option<(Session, SemaphorePermit<'a>)>> {
    let startup = match read_message(socket, MAX_LOGIN_MESSAGE_BYTES).await? {
        Some(PgWireFrontendMessage::Startup(startup)) => startup,
        Some(PgWireFrontendMessage::CancelRequest(request)) => {
            server.cancellations.cancel(request.pid, &request.secret_key).await;
            return Ok(None);
        }
        _ => return Ok(None),
    };
    protocol_negotiation(socket, &startup).await?;
    save_startup_parameters_to_metadata(socket, &startup);
    socket.set_state(PgWireConnectionState::AuthenticationInProgress);
    if server.tls.is_some() && !socket.is_secure() {
        return Err(ErrorKind::Authentication.with_message("this server requires TLS").into());
    }
    let mut options = server.options.clone();
    if server.requires_token {
        socket.send(PgWireBackendMessage::Authentication(Authentication::CleartextPassword)).await?;
        let message = read_message(socket, MAX_LOGIN_MESSAGE_BYTES).await?;
        let Some(PgWireFrontendMessage::PasswordMessageFamily(message)) = message else { return Ok(None) };
        options.token = Some(message.into_password()?.password);
    }
    let nodes = Nodes::connect(&server.addresses, options).await.map_err(|error| match error {
        slotdb::Error::Refused(RefusalReason::PermissionDenied(cause)) => ErrorKind::Authentication.with_message(cause),
        error => SqlError::from(error),
    })?;
    let permit = server.permits.try_acquire().map_err(|_| {
        ErrorKind::TooManyConnections.with_message(format!("--max-connections is {}", server.max_connections))
    })?;
    let session = Session::new(server.engine.clone(), Arc::new(nodes), &startup.parameters)?;

    let (_, secret_key) = RandomPidSecretKeyGenerator::default().generate(socket);
    socket.set_pid_and_secret_key(socket.socket_addr().port().into(), secret_key);
    let mut parameters = DefaultServerParameterProvider::default();
    (parameters.is_superuser, parameters.default_transaction_read_only) = (false, true);
    let [application_name, client_encoding, date_style, time_zone] =
        session.list_reported_settings().map(|(_, value)| value);
    (parameters.application_name, parameters.client_encoding) = (Some(application_name), Some(client_encoding));
    (parameters.date_style, parameters.time_zone) = (date_style, time_zone);
    finish_authentication(socket, &parameters).await?;
    Ok(Some((session, permit)))
}

/// `None` at the end of the connection. The socket's own stream would read without a limit while bytes are ready.
pub async fn read_message(socket: &mut Socket, max_bytes: usize) -> PgWireResult<Option<PgWireFrontendMessage>> {
    let mut buffer = std::mem::take(socket.read_buffer_mut());
    loop {
        if let Some(message) = socket.codec_mut().decode(&mut buffer)? {
            *socket.read_buffer_mut() = buffer;
            return Ok(Some(message));
        }
        if buffer.len() > max_bytes {
            let message = format!("a message exceeds the limit of {max_bytes} bytes");
            return Err(ErrorKind::TooComplex.with_message(message).into());
        }
        buffer.reserve(MIN_READ_BYTES);
        if socket.get_mut().read_buf(&mut buffer).await? == 0 {
            return Ok(None);
        }
    }
}
