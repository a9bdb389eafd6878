//! Ends the process without the destructors of C libraries.
//!
//! Threads of nodes and of store requests run until the process ends. AWS-LC's destructor frees its source of random
//! numbers, and a thread that then starts a TLS handshake aborts the process.

use std::process::ExitCode;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// Call it just before `main` returns `exit_code`. Rust flushes standard output before the handler runs.
#[allow(unsafe_code)]
pub fn skip_destructors(exit_code: ExitCode) {
    static EXIT_STATUS: AtomicU8 = AtomicU8::new(0);
    extern "C" fn exit_immediately() {
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(EXIT_STATUS.load(Relaxed).into()) }
    }
    // `ExitCode` has no accessor for its value.
    EXIT_STATUS.store((0..=u8::MAX).find(|status| ExitCode::from(*status) == exit_code).unwrap_or(1), Relaxed);
    // SAFETY: the handler is a function of this executable, and does not unwind. The last one registered runs first.
    unsafe { libc::atexit(exit_immediately) };
}
