//! Runs the client state machine on Tokio: one task for each process.

mod command;
mod connector;
mod driver;
#[cfg(feature = "host")]
pub mod host;
mod mutex;
mod options;
mod process;
mod session;
mod survey;
mod timer;
mod watch_channel;
mod watch_receiver;
mod watch_state;

pub(crate) use command::{Completion, Timeout};
pub(crate) use connector::Connector;
pub(crate) use mutex::Mutex;
pub use options::ConnectOptions;
pub use process::ProcessIdentity;
pub(crate) use session::{Sessions, StartedRequest};
pub(crate) use watch_channel::{PushOptions, WatchEvent};
pub(crate) use watch_receiver::WatchReceiver;

/// Reads the operating system's generator, because a user-space one repeats itself after a fork.
pub(crate) fn generate_random() -> u128 {
    let mut bytes = [0; size_of::<u128>()];
    getrandom::fill(&mut bytes).expect("the operating system provides random numbers");
    u128::from_le_bytes(bytes)
}
