//! A probe is computed on another thread, so the state may change before its submission is sequenced.

use slotdb_format::log::EntriesBuilder;
use slotdb_format::model::*;
use slotdb_txn::Probe;

use crate::harness::*;

struct ProbedSubmission {
    submission: Submission,
    probe: Probe,
    entries: EntriesBuilder,
}

impl ProbedSubmission {
    fn new(database: &TestDatabase, operation: Operation) -> Self {
        let submission = Submission { unfolded: Vec::new(), intent: create_intent(1, 1, 0, operation) };
        let (prober, mut entries) = (database.sequencer.create_prober(), EntriesBuilder::default());
        let probe = prober.probe_rows([&submission].into_iter()).remove(0);
        prober.prepare_insert(&submission, probe, &mut entries);
        Self { submission, probe, entries }
    }

    fn execute(self, database: &mut TestDatabase) -> Verdict {
        let Self { submission, probe, entries } = self;
        if entries.is_empty() || !database.sequencer.append_prepared(&entries, 0, probe, database.time) {
            database.run_with_loads(|database, loaded| {
                database.sequencer.sequence_submission(&submission, probe, loaded, database.time)
            });
        }
        database.commit_all();
        database.get_verdict(submission.intent.id)
    }
}

fn insert_seat(key: i64, text: &str) -> Operation {
    Operation::Insert(create_insert("seats", key, text))
}

#[test]
fn row_written_after_the_probe_is_found_wherever_it_is_stored() {
    let advances: [fn(&mut TestDatabase); 4] = [
        |_| {},
        TestDatabase::commit_all,
        |database| {
            database.commit_all();
            database.seal_layers(true);
        },
        |database| {
            database.commit_all();
            database.flush_to_checkpoint();
        },
    ];
    let hold = write_rows([0, 1, 2].map(|key| create_seat(key, "2", None)));
    for operation in [insert_seat(1, "2"), hold] {
        for advance in advances {
            let mut database = TestDatabase::new();
            let probed = ProbedSubmission::new(&database, operation.clone());
            database.submit(insert_seat(1, "1"));
            advance(&mut database);
            assert_eq!(expect_rejection(probed.execute(&mut database)).reason, FailureReason::RowExists);
            assert_eq!(database.get_text("seats", 1).as_deref(), Some("1"));
        }
    }
}

#[test]
fn index_created_after_the_probe_gets_the_row() {
    let mut database = TestDatabase::new();
    let probed = ProbedSubmission::new(&database, insert_seat(1, r#"{"cart":7}"#));
    database.commit(create_index("seats", "cart", false));
    database.finish_background_work();
    assert_eq!(probed.execute(&mut database).outcome, Outcome::Committed);
    assert_eq!(database.scan_keys("seats", Some("cart"), KeyRange::all()), [Key::from(1)]);
}

#[test]
fn intent_aborted_after_the_probe_writes_nothing() {
    let mut database = TestDatabase::new();
    let probed = ProbedSubmission::new(&database, insert_seat(1, "1"));
    database.sequence(Vec::new(), &create_intent(1, 1, 0, Operation::Abort));
    assert_eq!(probed.execute(&mut database).outcome, Outcome::Aborted);
    assert_eq!(database.get_text("seats", 1), None);
}

#[test]
fn probed_insert_gets_the_same_entry_as_an_unprobed_one() {
    let (mut probed_database, mut database) = (TestDatabase::new(), TestDatabase::new());
    ProbedSubmission::new(&probed_database, insert_seat(1, "1")).execute(&mut probed_database);
    database.sequence(Vec::new(), &create_intent(1, 1, 0, insert_seat(1, "1")));
    database.commit_all();
    assert_eq!(probed_database.committed, database.committed);
}
