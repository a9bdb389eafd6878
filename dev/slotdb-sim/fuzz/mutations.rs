//! Fuzzing of running nodes with mutated peer messages, jobs and stored objects.

#![no_main]

use slotdb_sim::mutations::MutationTarget::{PeerMessages, PeerRequests, StoredObjects};

libfuzzer_sys::fuzz_target!(|input: (u64, u8)| {
    let target = [PeerMessages, PeerRequests, StoredObjects][usize::from(input.1 % 3)];
    slotdb_sim::mutations::run_with_mutations(input.0, target).unwrap();
});
