//! The message loop of one connection.
//!
//! pgwire's own loop cancels a statement only while it is planned, misses a client that has left, and continues after
//! a failed login unless the error is marked fatal.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use futures::SinkExt;
use pgwire::api::query::ExtendedQueryHandler;
use pgwire::api::store::PortalStore;
use pgwire::api::{ClientInfo, ClientPortalStore, PgWireConnectionState};
use pgwire::error::{ErrorInfo, PgWireResult};
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage};
use pgwire::tokio::server::{negotiate_tls, process_error};
use slotdb_net::ServerTls;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::handler::{Handler, Socket};
use super::login::{Server, log_in, read_message};
use crate::engine::MAX_STATEMENT_BYTES;
use crate::error::ErrorKind;

/// Longer than the default timeout of the request that checks the token, whose error is more specific.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_MESSAGE_BYTES: usize = 16 * MAX_STATEMENT_BYTES;

/// `eviction` closes the connection unless it has logged in.
pub async fn serve_connection(
    stream: TcpStream,
    server: Arc<Server>,
    eviction: oneshot::Receiver<()>,
) -> io::Result<()> {
    let duplicate = TcpStream::from_std(stream.as_fd().try_clone_to_owned()?.into())?;
    let login = async {
        let acceptor = server.tls.as_ref().map(ServerTls::create_acceptor);
        let mut socket = negotiate_tls(stream, acceptor).await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        io::Result::Ok((log_in(&mut socket, &server).await, socket))
    };
    let (result, mut socket) = tokio::select! {
        result = timeout(LOGIN_TIMEOUT, login) => result??,
        _ = eviction => return Ok(()),
    };
    let result = match result {
        Ok(Some((session, _permit))) => tokio::select! {
            result = handle_messages(&mut socket, Handler::new(session), &server) => result,
            result = wait_until_closed(&duplicate) => return result,
        },
        result => result.map(drop),
    };
    if let Err(error) = result {
        let mut error = ErrorInfo::from(error);
        error.severity = "FATAL".to_owned();
        socket.send(PgWireBackendMessage::ErrorResponse(error.into())).await?;
    }
    Ok(())
}

/// Reads nothing from `stream`.
async fn wait_until_closed(stream: &TcpStream) -> io::Result<()> {
    while !stream.ready(Interest::READABLE).await?.is_read_closed() {
        // Clears the readiness, so that the next call waits for a new event.
        let _ = stream.try_io(Interest::READABLE, || Err::<(), _>(io::ErrorKind::WouldBlock.into()));
    }
    Ok(())
}

async fn handle_messages(socket: &mut Socket, handler: Handler, server: &Server) -> PgWireResult<()> {
    let (process_id, secret_key) = socket.pid_and_secret_key();
    let (cancellation, _registration) = server.cancellations.register(process_id, secret_key);
    while let Some(message) = read_message(socket, MAX_MESSAGE_BYTES).await? {
        match (&message, socket.state()) {
            (PgWireFrontendMessage::Terminate(_), _) => break,
            (PgWireFrontendMessage::Sync(_), _) => socket.set_state(PgWireConnectionState::ReadyForQuery),
            (_, PgWireConnectionState::AwaitingSync) => continue,
            _ => {}
        }
        // `Sync` is not interrupted: after an error in it, the client would wait for a second one.
        if let PgWireFrontendMessage::Sync(message) = message {
            handler.on_sync(socket, message).await?;
            continue;
        }
        let is_extended_query = message.is_extended_query();
        let cancel_request = cancellation.start_query().await;
        let timeout = tokio::time::sleep(handler.session.get_statement_timeout());
        let result = tokio::select! {
            result = handler.handle_message(socket, message) => result,
            _ = cancel_request => Err(ErrorKind::Cancelled.with_message("the client cancelled the statement").into()),
            () = timeout => Err(ErrorKind::Cancelled.with_message("the statement exceeded statement_timeout").into()),
        };
        if let Err(error) = result {
            // An interrupted portal may have lost a row.
            socket.portal_store().clear_portals();
            process_error(socket, error, is_extended_query).await?;
        }
    }
    Ok(())
}
