//! How many PUTs the writer makes on a slow link and on a store that refuses them.

use slotdb_format::ids::{DatabaseId, Sequence, WriterId};
use slotdb_format::log::SealedBatch;
use slotdb_format::model::{Insert, Intent, Operation as WriteOperation, Submission};
use slotdb_format::time::StoreClockSample;
use slotdb_txn::{Checkpoint, Sequencer};

use super::*;
use crate::NodeTuning;
use crate::tests::script::create_cursor;

/// Runs the writer of one of three nodes in steps of a millisecond.
struct Fixture {
    writer: SegmentWriter,
    replica: Replica,
    now: Instant,
    /// Each with the time at which it arrives.
    responses: Vec<(Instant, SegmentTag, StoreResponse)>,
    put_count: u64,
    write_count: u64,
}

impl Fixture {
    fn new() -> Self {
        let (now, tuning) = (Instant(1), NodeTuning::default());
        let replica = Replica::new(now, tuning.clone(), Checkpoint::empty());
        let store_clock = StoreClockSample { sent_at: now, answered_at: now, store_time: Timestamp(1) };
        let (node_id, database_id, address) = (NodeId(1), DatabaseId(1), String::new());
        let writer =
            SegmentWriter::new(&NodeConfig { node_id, database_id, address, started_at: now, store_clock, tuning });
        Self { writer, replica, now, responses: Vec::new(), put_count: 0, write_count: 0 }
    }

    fn add_write(&mut self, value_bytes: usize) {
        self.write_count += 1;
        let insert =
            Insert { table: "orders".into(), table_id: None, key: 1.into(), value: vec![7; value_bytes].into() };
        let id = IntentId { writer_id: WriterId(1), sequence: Sequence(self.write_count) };
        let intent = Intent { id, settled_below: Sequence(0), operation: WriteOperation::Insert(insert) };
        self.writer.add_submission((&Submission { unfolded: Vec::new(), intent }).into(), false);
    }

    /// `respond` gives the latency in milliseconds and the response of the PUT with an index.
    fn run_for(&mut self, duration_ms: u64, respond: impl Fn(u64) -> (u64, StoreResponse)) {
        for _ in 0..duration_ms {
            self.now = self.now + Duration::from_millis(1);
            for (_, tag, response) in self.responses.extract_if(.., |(due_at, ..)| *due_at <= self.now) {
                self.writer.handle_response(self.now, tag, &response);
            }
            let mut effects = Effects::default();
            self.writer.update_state(self.now, 3, &self.replica);
            self.writer.run_due_work(self.now, 3, &self.replica, &mut effects);
            while let Some(output) = effects.outputs.pop_front() {
                if let Output::BuildSegment(job) = output {
                    self.writer.handle_built(job.execute());
                } else if let Output::Store { operation_id, .. } = output
                    && let Some(Operation::WriteSegment(tag)) = effects.finish_operation(operation_id)
                {
                    let (latency_ms, response) = respond(self.put_count);
                    self.responses.push((self.now + Duration::from_millis(latency_ms), tag, response));
                    self.put_count += 1;
                }
            }
        }
    }

    /// Starts one segment for each of `latencies_ms`, 10 ms apart.
    fn start_segments(&mut self, latencies_ms: &[u64]) {
        for latency_ms in latencies_ms {
            self.add_write(1000);
            self.run_for(10, |_| (*latency_ms, StoreResponse::Done));
        }
    }

    fn count_inline_writes(&self) -> usize {
        self.writer.finished.iter().filter(|(_, stored)| stored.is_none()).count()
    }
}

#[test]
fn segments_that_wait_for_a_slow_link_share_their_hedges() {
    let mut fixture = Fixture::new();
    // The last to start lands first.
    fixture.start_segments(&Vec::from_iter((0..12).map(|index| 1500 - 20 * index)));
    fixture.run_for(2000, |_| (1500, StoreResponse::Done));
    assert_eq!(fixture.writer.finished.len(), 12);
    let (put_count, inline_count) = (fixture.put_count, fixture.count_inline_writes());
    assert!((13..=15).contains(&put_count) && inline_count <= 1, "{put_count} PUTs and {inline_count} inline writes");
}

#[test]
fn each_segment_that_a_later_one_has_overtaken_is_hedged() {
    let mut fixture = Fixture::new();
    fixture.start_segments(&[5000, 5000, 5000, 50]);
    fixture.run_for(300, |_| (50, StoreResponse::Done));
    assert_eq!((fixture.put_count, fixture.writer.finished.len()), (4 + 3, 4));
}

#[test]
fn segments_are_fewer_while_the_store_refuses_puts() {
    let mut fixture = Fixture::new();
    let mut count_puts_per_second = |is_throttled: bool| {
        let initial_count = fixture.put_count;
        let respond =
            |index| (50, if is_throttled && index % 4 == 0 { StoreResponse::Failed } else { StoreResponse::Done });
        for _ in 0..1000 {
            fixture.add_write(300);
            fixture.run_for(1, respond);
        }
        fixture.put_count - initial_count
    };
    let counts = [false, true, true, true].map(&mut count_puts_per_second);
    assert!(counts[0] > 160 && counts[3] < 20, "{counts:?}");
    let counts = [false; 25].map(count_puts_per_second);
    assert!(counts[24] > 160, "{counts:?}");
}

#[test]
fn backlog_share_of_a_small_backlog_rises_with_its_age() {
    let Fixture { mut writer, mut replica, now, .. } = Fixture::new();
    let (cursor, mut sequencer) = (create_cursor(), Sequencer::new(&replica.state));
    sequencer.append_tick(Timestamp(1000));
    let (time, entries) = sequencer.take_batch().unwrap();
    replica.reader.reset(cursor);
    replica.accept_committed(SealedBatch::seal(cursor.epoch.unwrap().id, cursor.head, time, entries));
    let percentages = [7000, 10_000, 60_000].map(|age_ms| {
        replica.log_time = time.add_offset_ms(age_ms);
        writer.update_state(now, 3, &replica);
        (writer.backlog_share * 100.0).round()
    });
    assert_eq!(percentages, [0.0, 25.0, 50.0]);
}
