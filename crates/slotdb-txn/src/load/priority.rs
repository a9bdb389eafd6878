//! The one transaction whose indexes of pools are not dropped while it waits for their scans.
//!
//! Without it, transactions that together need more than the indexes may hold would make each other start again for ever.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;

/// A transaction keeps it with its loaded records, so it ends with the transaction.
pub struct Priority {
    /// What its scans have added to the indexes.
    pub scanned_bytes: AtomicUsize,
    _sender: oneshot::Sender<Infallible>,
    end: Shared<oneshot::Receiver<Infallible>>,
}

impl Priority {
    pub fn create() -> Arc<Self> {
        let (sender, receiver) = oneshot::channel();
        Arc::new(Self { scanned_bytes: AtomicUsize::new(0), _sender: sender, end: receiver.shared() })
    }

    /// Does not prolong the priority.
    pub fn wait_for_end(&self) -> impl Future<Output = ()> + Send + use<> {
        self.end.clone().map(drop)
    }
}
