//! The tokens of the connected clients whose writer ids have no tag, which are those of earlier releases.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use slotdb_format::ids::WriterId;
use slotdb_format::writer_day::WriterOwner;

#[derive(Default)]
pub struct UntaggedWriters {
    /// Each registration is one element of its writer's list.
    owners: Mutex<BTreeMap<WriterId, Vec<WriterOwner>>>,
}

/// Dropping it ends the registration.
pub struct WriterRegistration {
    writers: Arc<UntaggedWriters>,
    writer_id: WriterId,
    owner: WriterOwner,
}

impl UntaggedWriters {
    pub fn register_writer(self: &Arc<Self>, writer_id: WriterId, owner: WriterOwner) -> WriterRegistration {
        self.owners.lock().entry(writer_id).or_default().push(owner);
        WriterRegistration { writers: self.clone(), writer_id, owner }
    }

    /// Whether `writer_id` is registered, and only for tokens other than `owner`.
    pub fn is_foreign(&self, writer_id: WriterId, owner: WriterOwner) -> bool {
        self.owners.lock().get(&writer_id).is_some_and(|owners| !owners.contains(&owner))
    }
}

impl Drop for WriterRegistration {
    fn drop(&mut self) {
        let mut owners_by_writer = self.writers.owners.lock();
        let owners = owners_by_writer.get_mut(&self.writer_id).expect("the writer is registered");
        let index = owners.iter().position(|owner| *owner == self.owner).expect("the owner is registered");
        owners.swap_remove(index);
        if owners.is_empty() {
            owners_by_writer.remove(&self.writer_id);
        }
    }
}
