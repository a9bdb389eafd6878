//! Threads for work that must never delay a commit.

use std::future::Future;

use slotdb_checkpoint::StorageError;
use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;

/// A Tokio runtime whose threads have a low scheduling priority. Dropping it cancels its tasks
/// without blocking.
pub(crate) struct BackgroundRuntime(Option<Runtime>);

impl BackgroundRuntime {
    pub fn new(thread_name: &str, thread_count: usize) -> Result<Self, StorageError> {
        let mut builder = Builder::new_multi_thread();
        builder
            .worker_threads(thread_count)
            .thread_name(thread_name)
            .on_thread_start(lower_thread_priority)
            .enable_time();
        let runtime =
            builder.build().map_err(|error| StorageError::Engine(format!("cannot start threads: {error}")))?;
        Ok(Self(Some(runtime)))
    }

    /// Dropping the returned future cancels `task`.
    pub async fn run_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T, StorageError>> + Send + 'static,
    ) -> Result<T, StorageError> {
        let runtime = self.0.as_ref().expect("the runtime has not been stopped");
        AbortOnDropHandle::new(runtime.spawn(task)).await.map_err(|error| StorageError::Engine(error.to_string()))?
    }

    /// Returns at once. The runtime stops when `task` has finished, and cannot be used meanwhile.
    pub fn stop_after(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        let Some(runtime) = self.0.take() else { return };
        let (handle, owner) = (runtime.handle().clone(), Self(Some(runtime)));
        handle.spawn(async move {
            task.await;
            drop(owner);
        });
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// At nice level 5 a thread gets about a third of the share of a normal one, so it yields a busy
/// core but is not starved. Only Linux has a nice level for each thread.
pub fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 5) {
        tracing::debug!(%error, "cannot lower the priority of a background thread");
    }
}
