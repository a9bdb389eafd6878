//! Simulation, model checking and decoder tests.

mod abort_list;
mod catch_up;
mod client_backlogs;
mod clocks;
mod compaction;
mod damage;
mod decoders;
mod direct_inserts;
mod direct_model;
mod direct_takeover;
mod discovery;
mod drops;
mod failover;
mod goal_model;
mod handover;
mod history;
mod idle;
#[cfg(debug_assertions)]
mod jobs;
mod lagging_links;
mod mirror;
mod mirror_model;
mod model_check;
mod mutations;
mod own_access;
mod partial_access;
#[cfg(debug_assertions)]
mod planted_bugs;
#[cfg(debug_assertions)]
mod planted_progress_bugs;
mod progress;
mod references;
mod request_faults;
mod retirement;
mod scenarios;
mod schemas;
mod seed_runner;
mod seeds;
mod segment_model;
mod segments;
mod shared_cache;
mod slow_leaders;
mod slow_nodes;
mod slow_takeovers;
mod store_routes;
mod synchronous_model;
mod takeover;
#[cfg(debug_assertions)]
mod upgrades;
mod watches;
mod zonal;
#[cfg(debug_assertions)]
mod zonal_model;
