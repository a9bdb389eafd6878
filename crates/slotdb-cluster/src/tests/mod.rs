//! Scripted scenarios for one [`crate::Node`]. The test plays the store and the other nodes.

mod admission;
mod checkpoint_age;
mod direct_inserts;
mod elections;
mod folds;
mod late_heartbeats;
pub(crate) mod purges;
mod read_rules;
mod recovered_batches;
mod resends;
mod resume_record;
pub(crate) mod script;
mod seals;
mod segments;
mod skipped_entries;
mod stream_gaps;
mod upgrades;
