//! The threads that run a scheduler's jobs.
//!
//! A job goes to the thread that became idle last, whose caches and heap are warm. Tokio's blocking pool takes its
//! idle threads in turn. No job waits for another, and the scheduler bounds their number.

use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

type Task = Box<dyn FnOnce() + Send>;
/// A task, with the means by which its thread becomes idle again. A thread ends when no sender is left.
struct Assignment(Task, Sender<Assignment>);

/// Dropping it ends each thread after its task.
#[derive(Default)]
pub struct Workers {
    idle: Arc<Mutex<Vec<Sender<Assignment>>>>,
}

impl Workers {
    pub fn start_task(&self, task: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
        let idle_sender = self.idle.lock().pop();
        let sender = idle_sender.map_or_else(|| start_thread(Arc::downgrade(&self.idle)), Ok)?;
        sender.send(Assignment(Box::new(task), sender.clone())).expect("a thread runs while it has a sender");
        Ok(())
    }
}

fn start_thread(idle: Weak<Mutex<Vec<Sender<Assignment>>>>) -> std::io::Result<Sender<Assignment>> {
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new().name("slotdb-evaluate".to_owned()).spawn(move || {
        for Assignment(task, sender) in receiver {
            task();
            if let Some(idle) = idle.upgrade() {
                idle.lock().push(sender);
            }
        }
    })?;
    Ok(sender)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_task_waits_for_another_and_the_last_idle_thread_is_reused() {
        let (workers, (id_sender, thread_ids)) = (Workers::default(), mpsc::channel());
        let start_task = || {
            let ((release_sender, release), id_sender) = (mpsc::channel::<()>(), id_sender.clone());
            let task = move || {
                id_sender.send(std::thread::current().id()).unwrap();
                _ = release.recv();
            };
            workers.start_task(task).unwrap();
            (thread_ids.recv().unwrap(), release_sender)
        };
        let [(first_id, first_release), (second_id, second_release)] = [start_task(), start_task()];
        assert_ne!(first_id, second_id);
        for (idle_count, release) in [(1, first_release), (2, second_release)] {
            drop(release);
            while workers.idle.lock().len() < idle_count {
                std::thread::yield_now();
            }
        }
        assert_eq!(start_task().0, second_id);
    }
}
