//! Polls a future only after its own wake-ups, for a task that wakes far more often for other causes.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

pub struct RareEvents<F> {
    future: Pin<Box<F>>,
    signal: Arc<Signal>,
}

struct Signal {
    is_woken: AtomicBool,
    task_waker: Waker,
}

impl<F: Future> RareEvents<F> {
    /// `task_waker` wakes the task that calls [`Self::poll_if_woken`].
    pub fn new(future: F, task_waker: Waker) -> Self {
        Self { future: Box::pin(future), signal: Arc::new(Signal { is_woken: AtomicBool::new(true), task_waker }) }
    }

    pub fn poll_if_woken(&mut self) -> Poll<F::Output> {
        if !self.signal.is_woken.load(Ordering::Acquire) || !self.signal.is_woken.swap(false, Ordering::AcqRel) {
            return Poll::Pending;
        }
        self.future.as_mut().poll(&mut Context::from_waker(&self.signal.clone().into()))
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::Release);
        self.task_waker.wake_by_ref();
    }
}
