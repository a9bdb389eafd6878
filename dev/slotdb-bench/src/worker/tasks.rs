//! Runs each request and watch of a worker as a task of its own, so that a response polls nothing else.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use tokio::sync::mpsc;

/// It needs a `LocalRuntime`. Unlike a `JoinSet`, it wakes its owner only for a failure.
pub struct TaskSpawner(mpsc::Sender<anyhow::Error>);

impl TaskSpawner {
    pub fn spawn_task(&self, task: impl Future<Output = anyhow::Result<()>> + 'static) {
        let sender = self.0.clone();
        tokio::task::spawn_local(AssertUnwindSafe(task).catch_unwind().map(move |result| {
            if let Err(error) = result.unwrap_or_else(|_| Err(anyhow::anyhow!("a task of the worker panicked"))) {
                _ = sender.try_send(error);
            }
        }));
    }
}

/// Runs the future that `create_parent` returns. Ends with the first failure, or when it and all its tasks have ended.
pub async fn run_tasks<F>(create_parent: impl FnOnce(TaskSpawner) -> F) -> anyhow::Result<()>
where
    F: Future<Output = anyhow::Result<()>> + 'static,
{
    let (sender, mut receiver) = mpsc::channel(1);
    TaskSpawner(sender.clone()).spawn_task(create_parent(TaskSpawner(sender)));
    receiver.recv().await.map_or(Ok(()), Err)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_that_outlives_its_parent_is_awaited_and_its_failure_is_returned() {
        let runtime = tokio::runtime::LocalRuntime::new().unwrap();
        let run_child = |finish_child: fn() -> anyhow::Result<()>| {
            let result = runtime.block_on(run_tasks(|spawner| async move {
                spawner.spawn_task(tokio::task::yield_now().map(move |()| finish_child()));
                Ok(())
            }));
            result.map_err(|error| error.to_string())
        };
        assert_eq!(run_child(|| Ok(())), Ok(()));
        assert_eq!(run_child(|| anyhow::bail!("failed")), Err("failed".to_owned()));
        assert_eq!(run_child(|| panic!()), Err("a task of the worker panicked".to_owned()));
    }
}
