//! Launches `slotdb` processes for the benchmark, the audit and the tests of the command.
//!
//! `command` builds their command lines, which never carry the user's credentials or settings. A [`ChildProcess`]
//! is asynchronous and talks over pipes. A [`ServerProcess`] is blocking and writes to a log file. Both are killed
//! on drop.

mod child;
mod command;
mod server;

pub use child::ChildProcess;
pub use command::{SECRET_ACCESS_KEY, create_command, create_node_command, get_running_binary, set_credentials};
pub use rustix::process::Signal;
pub use server::{ServerAddresses, ServerProcess};
