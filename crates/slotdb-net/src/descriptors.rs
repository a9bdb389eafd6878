//! Prepares a process for many sockets. Only programs call it: a library's host may rely on `select`.

const RESERVED_DESCRIPTORS: u64 = 16_384;

/// Raises the open file limit and grows the descriptor table once. It is fastest before any thread starts.
///
/// In a multi-threaded process, Linux waits for an RCU grace period each time the table doubles,
/// which would stall `accept` just when many clients connect.
pub fn reserve_descriptors() {
    let limit = rlimit::increase_nofile_limit(u64::MAX).unwrap_or(1);
    let highest_descriptor = limit.min(RESERVED_DESCRIPTORS).saturating_sub(1);
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest_descriptor as i32);
}
