//! The message loop of one connection.
//!
//! pgwire's own loop cancels a statement only while it is planned, misses a client that has left, and continues after
//! a failed login unless the error is marked fatal.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use futures::SinkExt;
use pgwire::api::ClientInfo;
use pgwire::error::{ErrorInfo, PgWireResult};
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage};
use pgwire::tokio::server::negotiate_tls;
use slotdb_net::ServerTls;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::handler::{Handler, Socket};
use super::interruption::Interruptions;
use super::login::{Server, log_in, read_message};
use super::session::Session;
use crate::engine::MAX_STATEMENT_BYTES;
use crate::limits::spawn_thread;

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
    let (session, _permit) = match result {
        Ok(Some(login)) => login,
        result => return report_fatal_error(&mut socket, result.map(drop)).await,
    };
    let closure = CancellationToken::new();
    let mut thread = spawn_thread({
        let (server, closure) = (server.clone(), closure.clone());
        async move {
            let serve = async {
                let result = handle_messages(&mut socket, session, &server, closure.clone()).await;
                report_fatal_error(&mut socket, result).await
            };
            closure.run_until_cancelled(serve).await.unwrap_or(Ok(()))
        }
    });
    tokio::select! {
        result = &mut thread => return result?,
        _ = wait_until_closed(&duplicate) => closure.cancel(),
    }
    thread.await?
}

async fn report_fatal_error(socket: &mut Socket, result: PgWireResult<()>) -> io::Result<()> {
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

async fn handle_messages(
    socket: &mut Socket,
    session: Session,
    server: &Server,
    closure: CancellationToken,
) -> PgWireResult<()> {
    let (process_id, secret_key) = socket.pid_and_secret_key();
    let (cancellation, _registration) = server.cancellations.register(process_id, secret_key);
    let handler = Handler::new(session, Interruptions::new(cancellation, closure).await);
    let (mut is_idle, mut is_awaiting_sync) = (true, false);
    while let Some(message) = read_message(socket, MAX_MESSAGE_BYTES).await? {
        if is_idle {
            handler.interruptions.discard_cancel_request().await;
        }
        let is_sync = matches!(message, PgWireFrontendMessage::Sync(_));
        let ends_transaction = is_sync || !message.is_extended_query();
        match message {
            PgWireFrontendMessage::Terminate(_) => break,
            _ if is_sync => is_awaiting_sync = false,
            _ if is_awaiting_sync => continue,
            message => {
                if let Err(error) = handler.handle_message(socket, message).await {
                    handler.report_error(socket, error).await?;
                    is_awaiting_sync = !ends_transaction;
                }
            }
        }
        if ends_transaction {
            handler.finish_messages(socket).await?;
        }
        is_idle = ends_transaction || socket.read_buffer().is_empty();
    }
    Ok(())
}
