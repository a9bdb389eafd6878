//! Chooses the route of each request to the store: direct, or through another node.
//!
//! A repeat of a late or failed request takes another route, and the first answer is used. No request is sent only to
//! test the store. The server and the simulation both run [`Router`]; see `docs/design/store-routes.md`.

mod class;
mod history;
mod request;
mod router;
mod selector;
mod silence;

pub use request::{Outcome, RequestInfo, Route};
pub use router::{Attempt, RouteClock, RouteCounts, Router};
