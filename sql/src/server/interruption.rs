//! Decides when the statement of a connection must stop: at its timeout, a cancel request or the connection's end.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use pgwire::api::ConnectionHandle;
use pgwire::error::PgWireResult;
use tokio_util::sync::CancellationToken;

use crate::error::ErrorKind;
use crate::limits::run_until;

pub struct Interruptions {
    cancellation: Arc<ConnectionHandle>,
    /// Cancelled when the client has left.
    closure: CancellationToken,
    state: Mutex<State>,
}

struct State {
    cancel_request: Shared<oneshot::Receiver<()>>,
    /// What the steps of the current statement have taken so far. The time between them is the client's.
    elapsed_time: Duration,
}

impl Interruptions {
    pub async fn new(cancellation: Arc<ConnectionHandle>, closure: CancellationToken) -> Self {
        let state = State { cancel_request: cancellation.start_query().await.shared(), elapsed_time: Duration::ZERO };
        Self { cancellation, closure, state: Mutex::new(state) }
    }

    /// A request that arrived while the connection was idle cancels nothing.
    pub async fn discard_cancel_request(&self) {
        let cancel_request = self.cancellation.start_query().await.shared();
        self.lock_state().cancel_request = cancel_request;
    }

    /// The next step belongs to another statement, which has the whole timeout.
    pub fn restart_timeout(&self) {
        self.lock_state().elapsed_time = Duration::ZERO;
    }

    /// Runs one step of a statement, such as its parsing or its execution.
    pub async fn run_step<T>(&self, timeout: Duration, step: impl Future<Output = PgWireResult<T>>) -> PgWireResult<T> {
        let (start_time, closure) = (Instant::now(), self.closure.clone());
        let cancel_request = self.lock_state().cancel_request.clone();
        let timer = tokio::time::sleep(timeout.saturating_sub(self.lock_state().elapsed_time));
        let stop = async move {
            ErrorKind::Cancelled.with_message(tokio::select! {
                _ = cancel_request => "the client cancelled the statement",
                () = timer => "the statement exceeded statement_timeout",
                () = closure.cancelled() => "the client closed the connection",
            })
        };
        let result = run_until(stop, step).await;
        self.lock_state().elapsed_time += start_time.elapsed();
        result
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}
