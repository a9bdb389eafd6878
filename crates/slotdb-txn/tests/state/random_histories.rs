//! Random intents, retries, checkpoints, failovers and reads, compared with the naive model.

use std::collections::BTreeMap;

use futures::executor::block_on;
use proptest::collection::vec;
use proptest::prelude::*;
use slotdb_format::ids::{IntentId, Position};
use slotdb_format::model::*;
use slotdb_txn::{IntentStatus, Snapshot};

use crate::harness::*;
use crate::model::{ModelState, normalize_verdict, store_verdict};
use crate::steps::{Step, generate_step};

proptest! {
    #[test]
    fn verdicts_and_reads_match_the_model(steps in vec(generate_step(), 1..300)) {
        run_history(steps, None);
    }

    /// A threshold of 1 separates every value, and the others some.
    #[test]
    fn verdicts_and_reads_match_the_model_with_segments(
        steps in vec(generate_step(), 1..300),
        min_separated_bytes in prop_oneof![Just(1), 8..24usize],
    ) {
        run_history(steps, Some(min_separated_bytes));
    }
}

#[cfg(debug_assertions)]
#[test]
fn the_model_detects_planted_bugs() {
    use proptest::strategy::ValueTree;
    use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};

    for (bug, min_separated_bytes) in [
        (PlantedBug::DeduplicateByWatermark, None),
        (PlantedBug::ForgetRejection, None),
        (PlantedBug::ReferenceInConflict, Some(1)),
        (PlantedBug::IgnoreOwnCheckpoint, Some(1)),
    ] {
        set_planted_bug(Some(bug));
        let mut runner = proptest::test_runner::TestRunner::deterministic();
        let mut histories = (0..50).map(|_| vec(generate_step(), 300).new_tree(&mut runner).unwrap().current());
        let is_detected =
            histories.any(|steps| std::panic::catch_unwind(|| run_history(steps, min_separated_bytes)).is_err());
        assert!(is_detected, "{bug:?} was not detected");
    }
}

fn run_history(steps: Vec<Step>, min_separated_bytes: Option<usize>) {
    let mut database = TestDatabase::new();
    database.min_separated_bytes = min_separated_bytes;
    let position = database.commit(create_index("seats", "u", true));
    let mut states = vec![ModelState::default(); position.0 as usize + 1];
    (states[position.0 as usize].position, states[position.0 as usize].time) = (position, database.time);
    let held_snapshot = database.state.get_snapshot();
    let (intents, open_intents, sequences) = Default::default();
    let mut history = History { database, states, held_snapshot, intents, open_intents, sequences };
    for step in steps.into_iter().chain([Step::CommitAll]) {
        history.run_step(step);
    }
}

struct History {
    database: TestDatabase,
    /// The model at each position, up to the last closed batch.
    states: Vec<ModelState>,
    held_snapshot: Snapshot,
    intents: Vec<Intent>,
    /// The intents submitted since the last batch was closed.
    open_intents: Vec<Intent>,
    sequences: BTreeMap<u128, u64>,
}

impl History {
    fn run_step(&mut self, step: Step) {
        match step {
            Step::Submit { writer, skipped_count, unsettled_count, operation } => {
                let sequence = self.advance_sequence(writer, skipped_count + 1);
                let operation = self.resolve_positions(operation);
                self.submit(create_intent(writer, sequence, sequence.saturating_sub(unsettled_count), operation));
            }
            Step::Repeat { .. } if self.intents.is_empty() => {}
            Step::Repeat { intent, has_new_id: false } => self.submit(intent.get(&self.intents).clone()),
            Step::Repeat { intent, has_new_id: true } => {
                let sequence = self.advance_sequence(1, 1);
                self.submit(create_intent(1, sequence, 0, intent.get(&self.intents).operation.clone()));
            }
            Step::SubmitOldId { writer, offset, operation } => {
                let sequence = self.advance_sequence(writer, 0).saturating_sub(offset);
                self.submit(create_intent(writer, sequence, 0, self.resolve_positions(operation)));
            }
            Step::CloseBatch => self.close_batch(),
            Step::CommitBatch => self.database.commit_batch(),
            Step::CommitAll => {
                self.close_batch();
                self.database.commit_all();
                self.intents.clone().iter().rev().take(8).for_each(|intent| self.check_status(intent.id));
            }
            Step::SealLayer { is_leader } => self.database.seal_layers(is_leader),
            Step::WriteCheckpoint { is_leader } => self.database.write_checkpoint(is_leader),
            Step::InstallCheckpoint => {
                self.database.install_checkpoint();
                self.database.collect_segments();
            }
            Step::AdvanceTime { duration_ms } => self.database.time.0 += duration_ms,
            Step::RunBackgroundWork => self.database.run_background_step(),
            Step::ReplaceLeader => {
                self.database.replace_leader();
                self.open_intents.clear();
                self.states.truncate(self.database.state.get_position().0 as usize + 1);
            }
            Step::HoldSnapshot { offset } => {
                let state = &self.database.state;
                let position = Position(state.get_position().0.saturating_sub(offset).max(3));
                let snapshot = state.get_snapshot_at(position);
                assert_eq!(snapshot.is_some(), position >= state.get_checkpoint().cursor.head.position);
                self.held_snapshot = snapshot.unwrap_or(state.get_snapshot());
            }
            Step::Read { query, unfolded } => {
                self.check_query(&self.database.state.get_snapshot(), &query, &unfolded);
                if !self.has_lost_segment(&query, &unfolded) {
                    self.check_query(&self.held_snapshot, &query, &unfolded);
                }
                self.check_write_summary(&query);
            }
        }
    }

    fn advance_sequence(&mut self, writer: u128, count: u64) -> u64 {
        let sequence = self.sequences.entry(writer).or_default();
        *sequence += count;
        *sequence
    }

    fn resolve_positions(&self, mut operation: Operation) -> Operation {
        let Operation::Transaction(transaction) = &mut operation else { return operation };
        for mutation in &mut transaction.mutations {
            if let MutationKind::CreateUntil { expires_at, .. } = &mut mutation.kind {
                expires_at.0 += self.database.time.0 - 10;
            }
        }
        for check in &mut transaction.checks {
            if let Check::RangeUnchanged { position, .. } | Check::Row { condition: Condition::Version(position), .. } =
                check
            {
                position.0 = self.database.state.get_position().0.saturating_sub(position.0);
            }
        }
        operation
    }

    fn submit(&mut self, intent: Intent) {
        self.database.sequence(Vec::new(), &intent);
        self.open_intents.push(intent.clone());
        self.intents.push(intent);
    }

    /// Requires the batch to hold, in order, exactly the intents that the model has not applied.
    fn close_batch(&mut self) {
        let mut intents = std::mem::take(&mut self.open_intents).into_iter();
        let batch_count = self.database.uncommitted.len();
        self.database.close_batch();
        let batch = self.database.uncommitted.get(batch_count).cloned();
        for (batch, (position, entry)) in
            batch.iter().flat_map(|batch| std::iter::repeat(batch).zip(batch.iter_entries()))
        {
            let mut state = self.states.last().unwrap().clone();
            (state.position, state.time) = (position, batch.time);
            if let Some(origin) = &entry.origin {
                let intent = intents.find(|intent| state.get_status(intent.id) == IntentStatus::NotApplied);
                let intent = intent.expect("an applied intent was sequenced again");
                assert_eq!(origin.intent_id, intent.id);
                let outcome = origin.to_verdict(position).outcome;
                let is_range_failure =
                    matches!(&outcome, Outcome::Rejected(check) if check.reason == FailureReason::RangeChanged);
                if outcome == Outcome::Committed && origin.first_position.is_none() {
                    self.assert_ranges_unchanged(&intent.operation, &state);
                }
                let expected = state.apply_intent(&intent, is_range_failure.then_some(outcome));
                assert_eq!(
                    normalize_verdict(origin.to_stored_verdict(position)),
                    store_verdict(expected),
                    "{intent:?}"
                );
            }
            self.states.push(state);
        }
        let state = self.states.last().unwrap();
        assert_eq!(intents.find(|intent| state.get_status(intent.id) == IntentStatus::NotApplied), None);
    }

    fn assert_ranges_unchanged(&self, operation: &Operation, current: &ModelState) {
        let Operation::Transaction(Transaction { checks, .. }) = operation else { return };
        if let Some(Check::RangeUnchanged { table, index, range, position }) = checks.first() {
            let expected = current.scan(table, index.as_deref(), range);
            for state in &self.states[position.0 as usize..] {
                assert_eq!(state.scan(table, index.as_deref(), range), expected, "{operation:?}");
            }
        }
    }

    fn check_status(&mut self, intent_id: IntentId) {
        let status = match self.database.get_status(intent_id) {
            IntentStatus::Decided(verdict) => IntentStatus::Decided(normalize_verdict(verdict)),
            status => status,
        };
        assert_eq!(status, self.states[self.database.state.get_position().0 as usize].get_status(intent_id));
    }

    /// Whether the held snapshot, whose checkpoint may be old, fails to answer because a segment has been collected.
    fn has_lost_segment(&self, query: &Query, unfolded: &[Insert]) -> bool {
        let has_failed = match query {
            Query::Scan { .. } => scan_all_pages(&self.held_snapshot, query.clone(), unfolded).is_err(),
            _ => block_on(self.held_snapshot.execute_query(query, unfolded)).is_err(),
        };
        has_failed && self.held_snapshot.has_missing_segment()
    }

    fn check_query(&self, snapshot: &Snapshot, query: &Query, unfolded: &[Insert]) {
        let mut state = self.states[snapshot.get_position().0 as usize].clone();
        assert_eq!(snapshot.get_time(), state.time);
        state.merge_unfolded(unfolded);
        let expected = evaluate_query(&state, query);
        if let Query::Scan { table, index, .. } = query {
            let result = scan_all_pages(snapshot, query.clone(), unfolded);
            let result = result.ok().map(|rows| QueryResult::Page { rows, remaining: None });
            let is_ready = index.as_ref().is_none_or(|index| is_index_ready(snapshot, table, index));
            assert_eq!(result, is_ready.then_some(expected), "{query:?}");
        } else {
            assert_eq!(block_on(snapshot.execute_query(query, unfolded)).unwrap().result, expected, "{query:?}");
        }
    }

    fn check_write_summary(&self, query: &Query) {
        let state = &self.database.state;
        if !self.database.summarize_uncommitted().affects_query(state, query) {
            let latest = self.states.last().unwrap();
            let mut committed = self.states[state.get_position().0 as usize].clone();
            committed.time = latest.time;
            assert_eq!(evaluate_query(&committed, query), evaluate_query(latest, query), "{query:?}");
        }
    }
}

fn evaluate_query(state: &ModelState, query: &Query) -> QueryResult {
    match query {
        Query::Get { keys } => QueryResult::Rows(keys.iter().map(|(table, key)| state.get_row(table, key)).collect()),
        Query::Scan { table, index, range, is_reverse, .. } => {
            let mut rows = state.scan(table, index.as_deref(), range);
            if *is_reverse {
                rows.reverse();
            }
            QueryResult::Page { rows, remaining: None }
        }
        Query::Conflicts { after, limit } => {
            let conflicts = state.conflicts.iter().filter(|conflict| conflict.position > *after);
            QueryResult::Conflicts(conflicts.take(*limit as usize).cloned().collect())
        }
        _ => unreachable!("{query:?} is not generated"),
    }
}

fn is_index_ready(snapshot: &Snapshot, table: &Name, index: &Name) -> bool {
    let QueryResult::Tables(tables) = block_on(snapshot.execute_query(&Query::Tables, &[])).unwrap().result else {
        panic!("expected tables");
    };
    let mut indexes = tables.iter().filter(|info| info.name == *table).flat_map(|info| &info.indexes);
    indexes.any(|info| info.name == *index && info.is_ready)
}
