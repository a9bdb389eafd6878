//! Awaits an operation on an asyncio event loop, which reads the responses itself when the sockets are readable.
//!
//! The reader callback resumes the waiting tasks directly. An `asyncio.Future` would schedule them for another
//! iteration of the loop, which runs more Python code than the rest of the request. See journal/bindings.md.

use std::collections::HashMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::Waker;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use slotdb::host::{ProcessIdentity, ReadyQueue};

use crate::calls::call_python;
use crate::imports::get_imports;
use crate::runtime::{get_runtime, lock_mutex};

/// Resumes the tasks of one event loop. It holds no reference to the loop while no task waits.
#[pyclass(frozen, module = "slotdb._native")]
pub struct Dispatcher {
    /// No other process may read `ready_queue`, which runs this one's clients on their sockets.
    process: ProcessIdentity,
    ready_queue: ReadyQueue,
    next_token: AtomicU64,
    wakeups: Mutex<HashMap<u64, Wakeup>>,
}

/// `context.run(callback, waiter)` resumes a task.
struct Wakeup {
    callback: Py<PyAny>,
    context: Py<PyAny>,
    waiter: Py<Waiter>,
}

/// What a pending operation yields to its task: the part of a future's interface that `asyncio.Task` uses.
#[pyclass(frozen, module = "slotdb._native")]
pub struct Waiter {
    event_loop: Py<PyAny>,
    dispatcher: Py<Dispatcher>,
    token: u64,
    is_blocking: AtomicBool,
}

impl Waiter {
    pub fn for_running_loop(py: Python<'_>) -> PyResult<Self> {
        let imports = get_imports(py)?;
        let event_loop = imports.get_running_loop.bind(py).call0()?;
        let dispatcher = match imports.dispatchers.bind(py).get_item(event_loop.as_ptr().addr())? {
            Some(dispatcher) => dispatcher,
            None => call_python(imports.add_dispatcher.bind(py), (&event_loop,))?,
        };
        let dispatcher = dispatcher.cast_into::<Dispatcher>()?.unbind();
        if !dispatcher.get().process.is_current() {
            // The loop shares its selector with the parent, which would get this process's events.
            return Err(PyRuntimeError::new_err(
                "this event loop ran slotdb requests before a fork; create a new event loop in the child process",
            ));
        }
        let token = dispatcher.get().next_token.fetch_add(1, Relaxed);
        Ok(Self { event_loop: event_loop.unbind(), dispatcher, token, is_blocking: false.into() })
    }

    pub fn create_waker(&self) -> Waker {
        self.dispatcher.get().ready_queue.create_waker(self.token)
    }
}

#[pymethods]
impl Waiter {
    #[getter(_asyncio_future_blocking)]
    fn is_blocking(&self) -> bool {
        self.is_blocking.load(Relaxed)
    }

    #[setter(_asyncio_future_blocking)]
    pub fn set_blocking(&self, is_blocking: bool) {
        self.is_blocking.store(is_blocking, Relaxed);
    }

    fn get_loop(&self) -> &Py<PyAny> {
        &self.event_loop
    }

    #[pyo3(signature = (callback, *, context))]
    fn add_done_callback(waiter: &Bound<'_, Self>, callback: Py<PyAny>, context: Py<PyAny>) {
        let wakeup = Wakeup { callback, context, waiter: waiter.clone().unbind() };
        lock_mutex(&waiter.get().dispatcher.get().wakeups).insert(waiter.get().token, wakeup);
    }

    /// The resumed task polls the operation, which has the result.
    fn result(&self) {}

    /// Resumes the task soon. The result `False` makes the task raise `CancelledError` itself.
    #[pyo3(signature = (msg=None))]
    fn cancel(&self, py: Python<'_>, msg: Option<&Bound<'_, PyAny>>) -> PyResult<bool> {
        _ = msg;
        if let Some(Wakeup { callback, context, waiter }) = self.dispatcher.get().take_wakeup(self.token) {
            call_python(get_imports(py)?.schedule_wakeup.bind(py), (&self.event_loop, callback, waiter, context))?;
        }
        Ok(false)
    }
}

#[pymethods]
impl Dispatcher {
    #[new]
    fn new(py: Python<'_>) -> PyResult<Self> {
        let ready_queue = get_runtime(py)?.create_ready_queue()?;
        Ok(Self {
            process: ProcessIdentity::get_current(),
            ready_queue,
            next_token: AtomicU64::new(0),
            wakeups: Mutex::default(),
        })
    }

    /// `resume_tasks` is due whenever one of them is readable.
    fn get_descriptors(&self) -> [i32; 2] {
        self.ready_queue.get_descriptors()
    }

    fn resume_tasks(&self, py: Python<'_>) -> PyResult<()> {
        let (run_name, is_inherited) = (get_imports(py)?.run_name.bind(py), !self.process.is_current());
        // An inherited operation raises an error when it is polled.
        let tokens = if is_inherited {
            lock_mutex(&self.wakeups).keys().copied().collect()
        } else {
            self.ready_queue.take_tokens()
        };
        let mut tokens = tokens.into_iter();
        let result = tokens.try_for_each(|token| match self.take_wakeup(token) {
            Some(Wakeup { callback, context, waiter }) => {
                call_python(&context.bind(py).getattr(run_name)?, (callback, waiter)).map(drop)
            }
            None => Ok(()),
        });
        // A task passes on `KeyboardInterrupt` and `SystemExit`. The other tasks resume if the loop runs again.
        tokens.filter(|_| !is_inherited).for_each(|token| self.ready_queue.create_waker(token).wake());
        result
    }
}

impl Dispatcher {
    fn take_wakeup(&self, token: u64) -> Option<Wakeup> {
        lock_mutex(&self.wakeups).remove(&token)
    }
}
