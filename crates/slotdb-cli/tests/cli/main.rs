//! Runs the `slotdb` binary as a user does.

mod access;
mod audit;
mod bench;
mod checksums;
mod clocks;
mod confirmation;
mod copy_guards;
mod current_position;
mod data;
#[cfg(target_os = "linux")]
mod descriptors;
mod diagnosis;
mod direct_path;
mod doctor;
mod environment;
mod exit_statuses;
mod export_destination;
mod hashed_keys;
mod history;
mod identity;
mod import_dialects;
mod import_progress;
mod indexes;
mod maintenance;
mod member_names;
mod mirror;
mod process;
mod providers;
mod recovery;
mod restore_table;
mod revocation;
mod round_trip;
mod security;
mod servers;
mod slow_store;
mod standard_output;
mod store;
mod store_routes;
#[cfg(target_os = "linux")]
mod suspension;
mod token_ids;
mod token_rights;
mod transfer;
mod upgrade;
mod write_targets;
mod zonal;
