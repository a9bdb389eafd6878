//! Replays the acknowledged commits in the order of their positions. Each result, and every row of the database,
//! must equal the replay's, so a lost, repeated or unacknowledged write fails the check.

use std::collections::BTreeMap;
use std::ops::RangeToInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use serde_json::{Value, json};
use slotdb::{Consistency, Database, Key, KeyRange, MutationResult, Position, Scan};

use super::load::ACCOUNTS;

#[derive(Clone, Debug)]
pub enum Step {
    Create {
        table: &'static str,
        key: i64,
        value: Value,
        has_ttl: bool,
    },
    /// Increments the field `n`.
    Add {
        table: &'static str,
        key: i64,
        delta: i64,
    },
    DeleteFirst {
        table: &'static str,
        limit: u32,
    },
    Drop {
        table: &'static str,
    },
    Copy {
        table: &'static str,
        position: Position,
        destination: &'static str,
    },
}

/// The index tells apart steps that are recorded at a position that has a commit of its own.
type Commits = BTreeMap<(Position, usize), (Vec<Step>, Vec<MutationResult>)>;

#[derive(Clone, Default)]
pub struct Checker(Arc<Mutex<Commits>>);

/// Each row with whether it has an expiry.
#[derive(Default)]
pub struct Tables(BTreeMap<&'static str, BTreeMap<Key, (Value, bool)>>);

impl Checker {
    pub fn record_commit(&self, position: Position, steps: Vec<Step>, results: Vec<MutationResult>) {
        let index = usize::from(matches!(steps[..], [Step::Copy { .. }]));
        assert!(
            self.0.lock().insert((position, index), (steps, results)).is_none(),
            "two commits have position {position}"
        );
    }

    pub fn discard_commits_after(&self, position: Position) {
        self.0.lock().retain(|(commit_position, _), _| *commit_position <= position);
    }

    /// Compares the database at `position`, or now, with the replay. No commit up to then may be in flight.
    pub async fn check_tables(&self, database: &Database, position: Option<Position>) -> Tables {
        let snapshot = database.with_consistency(position.map_or(Consistency::Strong, Consistency::AtPosition));
        let expected = replay_commits(&self.0.lock(), ..=position.unwrap_or(Position(u64::MAX)));
        let tables = snapshot.list_tables().await.unwrap();
        assert_eq!(Vec::from_iter(tables.iter().map(|table| &*table.name)), Vec::from_iter(expected.0.keys().copied()));
        for (table, expected_rows) in tables.iter().zip(expected.0.values()) {
            let scan = Scan::new(&table.name, KeyRange::all());
            let rows = snapshot.scan(scan.clone()).await.unwrap().rows;
            assert_eq!(rows.len(), expected_rows.len(), "{}", table.name);
            for (row, (key, (value, has_expiry))) in rows.iter().zip(expected_rows) {
                let stored_value: Value = serde_json::from_slice(row.value.as_bytes()).unwrap();
                assert_eq!((&row.key, &stored_value, row.expires_at.is_some()), (key, value, *has_expiry));
            }
            for index in &table.indexes {
                let indexed_count =
                    expected_rows.values().filter(|(value, _)| value.get(&index.paths[0]).is_some()).count();
                assert_eq!(snapshot.scan(scan.clone().index(&index.name)).await.unwrap().rows.len(), indexed_count);
            }
        }
        expected
    }
}

/// Requires `destination` to have the schema, rows and exact expiries that `table` had at `position`.
/// Returns a position at which it had.
pub async fn compare_copy(database: &Database, (table, position): (&str, Position), destination: &str) -> Position {
    let read_table = async |database: &Database, name: &str| {
        let info = database.list_tables().await.unwrap().into_iter().find(|info| *info.name == *name).unwrap();
        let page = database.scan(Scan::new(name, KeyRange::all())).await.unwrap();
        let rows = Vec::from_iter(page.rows.into_iter().map(|row| (row.key, row.value, row.expires_at)));
        ((info.options, info.indexes), rows, page.position)
    };
    let source = read_table(&database.with_consistency(Consistency::AtPosition(position)), table).await;
    let copy = read_table(database, destination).await;
    assert_eq!(copy.0, source.0);
    assert!(copy.1 == source.1, "the rows of {destination} differ from those of {table} at position {position}");
    copy.2
}

fn replay_commits(commits: &Commits, positions: RangeToInclusive<Position>) -> Tables {
    let mut tables = Tables::default();
    for ((position, _), (steps, results)) in
        commits.iter().take_while(|((position, _), _)| positions.contains(position))
    {
        let counters = steps.iter().filter_map(|step| tables.apply_step(step, commits));
        assert_eq!(*results, Vec::from_iter(counters.map(MutationResult::Counter)), "position {position}");
    }
    tables
}

impl Tables {
    pub fn sum_balances(&self) -> i64 {
        self.0[ACCOUNTS].values().map(|(value, _)| value["n"].as_i64().unwrap()).sum()
    }

    pub fn count_rows(&self, table: &str) -> usize {
        self.0[table].len()
    }

    /// Returns the step's result.
    fn apply_step(&mut self, step: &Step, commits: &Commits) -> Option<i64> {
        match step.clone() {
            Step::Create { table, key, value, has_ttl } => {
                _ = self.0.entry(table).or_default().insert(key.into(), (value, has_ttl))
            }
            Step::Add { table, key, delta } => {
                let (value, _) = self.0.entry(table).or_default().entry(key.into()).or_insert((json!({}), false));
                value["n"] = (value["n"].as_i64().unwrap_or(0) + delta).into();
                return value["n"].as_i64();
            }
            Step::DeleteFirst { table, limit } => {
                let rows = self.0.get_mut(table).unwrap();
                return Some((0..limit).map_while(|_| rows.pop_first()).count() as i64);
            }
            Step::Drop { table } => _ = self.0.remove(table),
            Step::Copy { table, position, destination } => {
                self.0.insert(destination, replay_commits(commits, ..=position).0.remove(table).unwrap());
            }
        }
        None
    }
}
