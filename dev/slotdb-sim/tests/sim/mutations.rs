//! No node panics on a mutated peer message, job or stored object.

use slotdb_sim::mutations::{MutationTarget, run_with_mutations};

use crate::seed_runner::check_seeds;

fn check_target(target: MutationTarget) {
    check_seeds(0..40, |seed| run_with_mutations(seed, target), Result::is_ok);
    let is_mutated = |seed| run_with_mutations(seed, target).is_ok_and(|mutation_count| mutation_count > 0);
    assert!((0..40).any(is_mutated), "no input of {target:?} was mutated");
}

#[test]
fn mutated_peer_messages_cause_no_panic() {
    check_target(MutationTarget::PeerMessages);
}

#[test]
fn mutated_jobs_and_responses_cause_no_panic() {
    check_target(MutationTarget::PeerRequests);
}

#[test]
fn mutated_objects_with_valid_checksums_cause_no_panic() {
    check_target(MutationTarget::StoredObjects);
}
