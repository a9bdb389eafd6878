//! The state machine without a log or a network: scenarios, and random histories against a model.

mod allocation;
mod background;
mod costs;
mod drops;
mod exactly_once;
mod expiry;
mod fields;
mod harness;
mod hashed_keys;
mod index_options;
mod indexes;
mod model;
mod prepared;
mod purge_probes;
mod random_histories;
mod range_deletion;
mod ranges;
mod reads;
mod references;
mod retirement;
mod rows;
mod scans;
mod scheduler;
mod steps;
mod stored_verdicts;
mod validation;
