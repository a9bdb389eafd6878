//! The sequencer's time for one allocation in each tenth of a sale, and for a plain hold of the same seats.
//!
//! `cargo run --release -p slotdb-txn --example allocation_benchmark [ROW_COUNT]`

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::sync::Arc;
use std::time::{Duration, Instant};

use slotdb_format::ids::{IntentId, Sequence, WriterId};
use slotdb_format::log::Batch;
use slotdb_format::model::*;
use slotdb_format::time::Timestamp;
use slotdb_txn::{Checkpoint, KeyProbe, LoadRequest, LoadedRecords, Sequencer, State};

/// Eight groups fill a row, and leave one seat that no later buyer can use.
const SEATS_PER_ROW: u32 = 33;
const GROUP_SIZE: u32 = 4;

struct Leader {
    state: State,
    sequencer: Sequencer,
    sequence: Sequence,
}

impl Leader {
    /// Commits one batch. Returns the time on the sequencer, and that of loads, which run on other threads in a node.
    fn commit_batch(&mut self, operations: impl Iterator<Item = Operation>) -> [Duration; 2] {
        let (mut sequencer_time, mut load_time) = (Duration::ZERO, Duration::ZERO);
        for operation in operations {
            self.sequence = self.sequence.next();
            let id = IntentId { writer_id: WriterId(1), sequence: self.sequence };
            let submission =
                Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: self.sequence, operation } };
            let mut loaded = LoadedRecords::default();
            loop {
                let start = Instant::now();
                let result =
                    self.sequencer.sequence_submission(&submission, KeyProbe::default(), &loaded, Timestamp(1));
                sequencer_time += start.elapsed();
                let Err(request) = result else { break };
                loaded = execute_load(request, &mut load_time);
            }
        }
        let (time, entries) = self.sequencer.take_batch().expect("each operation has an entry");
        assert!(entries.iter().filter_map(|entry| entry.get_origin()).all(|origin| origin.outcome.is_committed()));
        self.state.apply_batch(&Arc::new(Batch { first_position: self.state.get_position().next(), time, entries }));
        let start = Instant::now();
        self.sequencer.advance_state(self.state.get_view(), None);
        let step = self.sequencer.run_background_step(Timestamp(1));
        sequencer_time += start.elapsed();
        step.loads.into_iter().for_each(|request| _ = execute_load(request, &mut load_time));
        [sequencer_time, load_time]
    }
}

fn execute_load(request: LoadRequest, load_time: &mut Duration) -> LoadedRecords {
    let start = Instant::now();
    let loaded = futures::executor::block_on(request.execute()).expect("the state is in memory");
    *load_time += start.elapsed();
    loaded
}

fn create_transaction(table: &str, keys: impl Iterator<Item = Key>, kind: &MutationKind) -> Operation {
    let mutations = keys.map(|key| Mutation { table: table.into(), key, kind: kind.clone() }).collect();
    Operation::Transaction(Transaction { mutations, ..Transaction::default() })
}

fn main() {
    let row_count: u32 = std::env::args().nth(1).map_or(3000, |text| text.parse().expect("ROW_COUNT is an integer"));
    let (value, ttl) = (Value::from(serde_json::json!({"cart": 1})), Duration::from_secs(600));
    let create = MutationKind::Create { value: value.clone(), ttl_ms: Some(ttl.as_millis() as u64) };
    let allocate = MutationKind::Allocate(Box::new(Allocation::new("venue", GROUP_SIZE, value).adjacent().ttl(ttl)));
    for is_allocation in [false, true] {
        let state = State::new(Checkpoint::empty());
        let mut leader = Leader { sequencer: Sequencer::new(&state), state, sequence: Sequence(0) };
        let tables = ["venue", "seats"]
            .map(|name| Operation::CreateTable { name: name.into(), options: TableOptions::default() });
        leader.commit_batch(tables.into_iter());
        let list_keys = |row: u32, seats: std::ops::Range<u32>| seats.map(move |seat| Key::from((row, seat)));
        leader.commit_batch(
            (0..row_count).map(|row| create_transaction("venue", list_keys(row, 0..SEATS_PER_ROW), &create)),
        );
        let create_hold = |row, group: u32| match is_allocation {
            true => create_transaction("seats", [Key::default()].into_iter(), &allocate),
            false => create_transaction("seats", list_keys(row, group * GROUP_SIZE..(group + 1) * GROUP_SIZE), &create),
        };
        let group_count = SEATS_PER_ROW / GROUP_SIZE;
        let times = Vec::from_iter(
            (0..row_count).map(|row| leader.commit_batch((0..group_count).map(|group| create_hold(row, group)))),
        );
        print!("{:10} microseconds each, by tenth:", if is_allocation { "allocation" } else { "plain hold" });
        for tenth in times.chunks(times.len().div_ceil(10)) {
            let total: Duration = tenth.iter().map(|[sequencer_time, _]| sequencer_time).sum();
            print!(" {:.1}", total.as_secs_f64() * 1e6 / (tenth.len() as f64 * f64::from(group_count)));
        }
        let slowest = times.iter().map(|[sequencer_time, _]| *sequencer_time).max().unwrap_or_default();
        println!(
            "; slowest batch {slowest:.1?}; loads {:.1?}",
            times.iter().map(|[_, load_time]| load_time).sum::<Duration>()
        );
    }
}
