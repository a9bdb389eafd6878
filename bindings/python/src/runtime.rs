//! The runtime that runs this process's futures.

use std::sync::Mutex;

use pyo3::prelude::*;
use slotdb::host::{HostRuntime, ProcessIdentity};

/// This process's runtime. A forked child starts its own, and leaves its copy of the parent's untouched.
/// The lock is held only under the GIL, as `os.fork` is, so a child never inherits it locked.
pub fn get_runtime(_py: Python<'_>) -> std::io::Result<&'static HostRuntime> {
    static RUNTIME: Mutex<Option<(ProcessIdentity, &HostRuntime)>> = Mutex::new(None);
    let mut current = lock_mutex(&RUNTIME);
    let process = ProcessIdentity::get_current();
    match *current {
        Some((owner, runtime)) if owner == process => Ok(runtime),
        _ => Ok(current.insert((process, Box::leak(Box::new(HostRuntime::start()?)))).1),
    }
}

pub fn lock_mutex<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
