//! Counts of what happened in a run, which show that the checks had something to check.

use slotdb_format::model::{MutationKind, MutationResult, Operation, Outcome, QueryResult, Verdict};
use slotdb_format::wire::ClientResponse;

macro_rules! define_statistics {
    ($($(#[$documentation:meta])* $name:ident,)+) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Statistics {
            $($(#[$documentation])* pub $name: u64,)+
        }

        impl Statistics {
            pub fn add_counts(&mut self, other: &Self) {
                $(self.$name += other.$name;)+
            }

            pub fn list_counts(&self) -> Vec<(&'static str, u64)> {
                vec![$((stringify!($name), self.$name)),+]
            }
        }
    };
}

define_statistics! {
    event_count,
    simulated_ms,
    fault_count,
    epoch_count,
    committed_count,
    rejected_count,
    /// Rejections that saw a large row.
    large_rejection_count,
    aborted_count,
    /// Verdicts repeated for an idempotency key.
    repeated_verdict_count,
    /// Committed transactions with a range check.
    serializable_commit_count,
    allocation_count,
    exhausted_allocation_count,
    range_deleted_row_count,
    /// Committed attempts of closures with an idempotency key.
    keyed_attempt_count,
    /// Results that nodes have read from the bucket, for a repeated verdict and for a lookup.
    history_verdict_count,
    history_result_count,
    /// Verdicts that a client got without their results, which had left the history.
    expired_result_count,
    direct_insert_count,
    dropped_table_count,
    refused_count,
    unknown_outcome_count,
    read_count,
    watched_change_count,
    watched_expiry_count,
    watched_previous_count,
    pushed_page_count,
    view_read_count,
    /// Successful reads of past states, and steps of watches, that nodes have answered from the bucket.
    history_read_count,
    history_watch_count,
    not_retained_count,
    /// Runs that have continued until all deleted values had left the bucket.
    erasure_count,
    /// Requests of all nodes for slots, and for inbox objects.
    slot_read_count,
    inbox_write_count,
    segment_count,
    /// Committed values that were in a segment.
    reference_count,
    deleted_segment_count,
    /// Deleted segments that no batch has referenced.
    unreferenced_segment_count,
    checkpoint_count,
    /// See `JobCounters`.
    flush_job_count,
    merge_job_count,
    sent_job_count,
    repeated_job_count,
    /// Ranges of tables that a node has read for another.
    owner_read_count,
    /// Checkpoints that were deleted while an older one stayed, and archive objects that a merge replaced.
    thinned_checkpoint_count,
    merged_archive_object_count,
    finished_purge_count,
    deleted_slot_count,
    /// Slots written again after garbage collection.
    stray_slot_count,
    void_claim_count,
    /// Batches that a valid claim has carried.
    inherited_batch_count,
    /// Batches that committed in zonal buckets, by write quorum.
    quorum_three_batch_count,
    quorum_two_batch_count,
    /// Zonal epochs that another process ended, after a scan.
    zonal_takeover_count,
    /// Those whose successor has no zonal buckets.
    zonal_to_regional_takeover_count,
    /// Zonal epochs that their own leader ended.
    zonal_fallback_count,
    /// Claims that carried a zonal commit which the regional log lacked.
    uncopied_claim_count,
    zonal_read_count,
    deleted_zonal_slot_count,
    /// Objects that a zonal bucket lost.
    lost_zonal_object_count,
    /// Requests for the newest checkpoint, after a failed floor check or load.
    reload_count,
    /// See `SchedulerCounters`.
    queued_turn_count,
    overflow_count,
    worker_evaluation_count,
    valid_entry_count,
    invalid_entry_count,
    oversized_load_count,
    delayed_load_count,
}

impl Statistics {
    pub fn count_allocations(&mut self, operation: &Operation, verdict: &Verdict) {
        let allocations = verdict.results.iter().filter(|result| matches!(result, MutationResult::Keys(_)));
        self.allocation_count += allocations.count() as u64;
        let mutations = operation.get_transaction().into_iter().flat_map(|transaction| &transaction.mutations);
        for (mutation, result) in mutations.filter(|mutation| mutation.kind.has_result()).zip(&verdict.results) {
            if let (MutationKind::DeleteRange(_), MutationResult::Counter(row_count)) = (&mutation.kind, result) {
                self.range_deleted_row_count += *row_count as u64;
            }
        }
        match (operation, &verdict.outcome) {
            (Operation::Attempt(_), Outcome::Committed) => self.keyed_attempt_count += 1,
            (_, Outcome::Rejected(check)) if check.is_exhausted() => self.exhausted_allocation_count += 1,
            _ => {}
        }
    }

    pub fn count_history_read(&mut self, response: &ClientResponse) {
        if let ClientResponse::Read { result: Ok(response), .. } = response {
            match response.result {
                QueryResult::Changes(_) | QueryResult::Watch { .. } => self.history_watch_count += 1,
                QueryResult::Results(_) => self.history_result_count += 1,
                _ => self.history_read_count += 1,
            }
        }
    }
}
