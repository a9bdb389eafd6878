//! How a worker process uses its machine. Hundreds of them wake in turn, each with cold caches; see journal/client-cpu.md.

use std::io;
use std::ops::Range;
use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, LocalOptions, LocalRuntime};

use super::LoadArgs;

const WORKER_NICE_LEVEL: i32 = 15;

/// Without this, thousands of workers that share a machine with the nodes each get as much CPU time
/// as the thread that sequences all their writes. Their own delay still counts as latency.
pub fn lower_priority() -> io::Result<()> {
    let level = rustix::process::getpriority_process(None)?;
    Ok(rustix::process::setpriority_process(None, level.max(WORKER_NICE_LEVEL))?)
}

/// A runtime that runs out of work sleeps until `wake_interval` after its last sleep, and only then waits for events.
pub fn create_runtime(wake_interval: Duration) -> io::Result<LocalRuntime> {
    let mut builder = Builder::new_current_thread();
    if !wake_interval.is_zero() {
        let next_wake = Mutex::new(Instant::now());
        builder.on_thread_park(move || {
            let mut next_wake = next_wake.lock().expect("only this thread locks it");
            std::thread::sleep(next_wake.saturating_duration_since(Instant::now()));
            *next_wake = Instant::now() + wake_interval;
        });
    }
    builder.enable_all().build_local(LocalOptions::default())
}

pub fn configure_address_space(command: &mut Command, load: &LoadArgs) {
    // Huge pages would multiply the memory of a process with one connection.
    let has_huge_pages = load.get_connection_count() > load.workers;
    // With 2, the allocator also returns only whole huge pages.
    command.env("MIMALLOC_ALLOW_THP", if has_huge_pages { "2" } else { "0" });
    #[cfg(target_os = "linux")]
    linux::configure_address_space(command, has_huge_pages);
}

#[cfg(target_os = "linux")]
pub use linux::{restrict_to_last_cores, run_on_cores, set_idle_scheduling};

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
mod linux {
    use std::os::unix::process::CommandExt;

    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    use super::*;

    /// The workers get the same addresses, as those of a forking server do, and so share the branch predictors' entries.
    /// Where either setting is not permitted, they run without it.
    pub fn configure_address_space(command: &mut Command, has_huge_pages: bool) {
        const QUERY_PERSONALITY: libc::c_ulong = 0xffff_ffff;
        // SAFETY: the hook only makes system calls without pointers.
        unsafe {
            command.pre_exec(move || {
                if let personality @ 0.. = libc::personality(QUERY_PERSONALITY) {
                    libc::personality((personality | libc::ADDR_NO_RANDOMIZE) as libc::c_ulong);
                }
                if has_huge_pages {
                    // The parent's allocator has disabled them, which a child inherits.
                    _ = rustix::thread::disable_transparent_huge_pages(false);
                }
                Ok(())
            });
        }
    }

    /// Counts among the cores that the process may use.
    pub fn restrict_to_last_cores(core_count: usize) -> io::Result<()> {
        let (allowed, mut selected) = (sched_getaffinity(None)?, CpuSet::new());
        let cores = (0..CpuSet::MAX_CPU).rev().filter(|core| allowed.is_set(*core));
        cores.take(core_count).for_each(|core| selected.set(core));
        Ok(sched_setaffinity(None, &selected)?)
    }

    /// Runs `spawn`, whose processes inherit the cores at `indexes` among those that the thread may use.
    pub fn run_on_cores<T>(indexes: Range<usize>, spawn: impl FnOnce() -> T) -> io::Result<T> {
        let (allowed, mut selected) = (sched_getaffinity(None)?, CpuSet::new());
        let cores = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).cycle();
        cores.skip(indexes.start).take(indexes.len()).for_each(|core| selected.set(core));
        sched_setaffinity(None, &selected)?;
        let result = spawn();
        sched_setaffinity(None, &allowed)?;
        Ok(result)
    }

    pub fn set_idle_scheduling() -> io::Result<()> {
        // SAFETY: `sched_param` holds only integers, and the call only reads it.
        let result = unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}

#[cfg(not(target_os = "linux"))]
pub fn restrict_to_last_cores(_: usize) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
pub fn run_on_cores<T>(_: Range<usize>, _: impl FnOnce() -> T) -> io::Result<T> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
pub fn set_idle_scheduling() -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
