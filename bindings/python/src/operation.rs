//! Runs futures, and the socket I/O of their requests, on the calling Python thread.
//!
//! The runtime's background thread never takes the GIL, so busy Python code does not delay pings or resends.
//! A future is polled only by its caller, so cancelling it cannot lose a result that it had produced.

use std::pin::Pin;
use std::sync::{Mutex, OnceLock};
use std::task::{Poll, Waker};
use std::time::Duration;

use pyo3::exceptions::{PyRuntimeError, PyStopIteration};
use pyo3::prelude::*;
use slotdb::host::{HostRuntime, ProcessIdentity};

use crate::errors::convert_error;
use crate::event_loop::Waiter;
use crate::objects::FractionType;
use crate::results::ToPython;
use crate::runtime::{get_runtime, lock_mutex};

/// How often a blocked caller runs Python's signal handlers.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

type Output = slotdb::Result<Box<dyn ToPython + Send>>;

/// A forked child neither polls nor drops it, because its timers and channels belong to the parent's runtime.
struct ProcessFuture {
    process: ProcessIdentity,
    future: Pin<Box<dyn Future<Output = Output> + Send>>,
}

impl Drop for ProcessFuture {
    fn drop(&mut self) {
        if !self.process.is_current() {
            std::mem::forget(std::mem::replace(&mut self.future, Box::pin(std::future::pending())));
        }
    }
}

/// A request that starts when it is first polled.
#[pyclass(frozen, generic, module = "slotdb._native")]
pub struct Operation {
    future: Mutex<Option<ProcessFuture>>,
    /// Set when it is first awaited.
    waiter: OnceLock<Py<Waiter>>,
    fraction_type: FractionType,
}

impl Operation {
    pub fn new<T: ToPython + Send + 'static>(future: impl Future<Output = slotdb::Result<T>> + Send + 'static) -> Self {
        let future = Box::pin(async move { Ok(Box::new(future.await?) as _) });
        let future = ProcessFuture { process: ProcessIdentity::get_current(), future };
        Self { future: Mutex::new(Some(future)), waiter: OnceLock::new(), fraction_type: FractionType::default() }
    }

    /// For an operation whose result can hold row values.
    pub fn with_fraction_type(self, fraction_type: FractionType) -> Self {
        Self { fraction_type, ..self }
    }

    /// `None` while the result is not ready. A scan also converts pages during the poll.
    fn poll_result<'py>(
        &self,
        py: Python<'py>,
        runtime: &HostRuntime,
        future: &mut ProcessFuture,
        waker: &Waker,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        if !future.process.is_current() {
            return Err(PyRuntimeError::new_err(
                "the request started before a fork; the parent process gets its result",
            ));
        }
        self.fraction_type.apply_to(|| match runtime.poll_future(&mut future.future, waker) {
            Poll::Ready(output) => output.map_err(|error| convert_error(py, error))?.to_python(py).map(Some),
            Poll::Pending => Ok(None),
        })
    }

    fn take_future(&self) -> PyResult<ProcessFuture> {
        lock_mutex(&self.future).take().ok_or_else(|| PyRuntimeError::new_err("the operation has finished"))
    }
}

#[pymethods]
impl Operation {
    /// Blocks without the GIL until the result is ready or a signal handler raises.
    pub fn wait<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let (mut future, runtime) = (self.take_future()?, get_runtime(py)?);
        let waiter = runtime.create_waiter();
        let waker = waiter.get_waker();
        loop {
            if let Some(result) = self.poll_result(py, runtime, &mut future, &waker)? {
                return Ok(result);
            }
            py.detach(|| waiter.wait_until_woken(SIGNAL_CHECK_INTERVAL));
            py.check_signals()?;
        }
    }

    fn __await__(operation: Py<Self>) -> Py<Self> {
        operation
    }

    /// An exception in the awaiting coroutine, such as a cancellation, drops the operation and so its future.
    fn __next__(&self, py: Python<'_>) -> PyResult<&Py<Waiter>> {
        let waiter = match self.waiter.get() {
            Some(waiter) => waiter,
            None => {
                let waiter = Py::new(py, Waiter::for_running_loop(py)?)?;
                self.waiter.get_or_init(|| waiter)
            }
        };
        let mut future = self.take_future()?;
        if let Some(result) = self.poll_result(py, get_runtime(py)?, &mut future, &waiter.get().create_waker())? {
            return Err(PyStopIteration::new_err((result.unbind(),)));
        }
        *lock_mutex(&self.future) = Some(future);
        waiter.get().set_blocking(true);
        Ok(waiter)
    }
}
