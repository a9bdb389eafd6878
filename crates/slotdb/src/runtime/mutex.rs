//! A mutex whose whole state is in the mutex, so that a new one works in a forked child.
//!
//! `parking_lot` links waiting threads into one table for the process, and a child inherits the entries of threads
//! that it does not have. For the same reason this crate does not enable Tokio's `parking_lot` feature.

use std::sync::{MutexGuard, PoisonError, TryLockError};

/// Ignores poisoning.
#[derive(Debug, Default)]
pub(crate) struct Mutex<T>(std::sync::Mutex<T>);

impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Self(value.into())
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        match self.0.try_lock() {
            Ok(guard) => Some(guard),
            Err(TryLockError::Poisoned(error)) => Some(error.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }
}
