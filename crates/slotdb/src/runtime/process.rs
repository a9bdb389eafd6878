//! Tells a process from the ancestors whose memory it has inherited.
//!
//! A process id alone cannot: that of an exited ancestor is used again, and a PID namespace has its own.

#[cfg(target_os = "linux")]
use std::sync::atomic::AtomicU32;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

/// The number of forks between the first ancestor that used the client and this process.
static FORK_GENERATION: AtomicU64 = AtomicU64::new(0);

/// Differs from the identity of every ancestor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessIdentity {
    fork_generation: u64,
    /// Detects a `clone` system call, which runs no fork handler.
    process_id: u32,
}

impl ProcessIdentity {
    pub fn get_current() -> Self {
        #[cfg(unix)]
        register_fork_handler();
        Self { fork_generation: FORK_GENERATION.load(Ordering::Relaxed), process_id: get_process_id() }
    }

    pub fn is_current(self) -> bool {
        self == Self::get_current()
    }
}

#[cfg(not(target_os = "linux"))]
fn get_process_id() -> u32 {
    std::process::id()
}

/// Every request needs it, so it is cached in a page that the kernel clears in each child.
#[cfg(target_os = "linux")]
fn get_process_id() -> u32 {
    use once_cell::race::OnceRef;

    static CACHE: OnceRef<'static, AtomicU32> = OnceRef::new();
    static IS_UNSUPPORTED: AtomicBool = AtomicBool::new(false);
    let create_cache = || match IS_UNSUPPORTED.load(Ordering::Relaxed) {
        true => Err(()),
        false => map_uninherited_integer().ok_or_else(|| IS_UNSUPPORTED.store(true, Ordering::Relaxed)),
    };
    let Ok(cache) = CACHE.get_or_try_init(create_cache) else { return std::process::id() };
    if cache.load(Ordering::Relaxed) == 0 {
        cache.store(std::process::id(), Ordering::Relaxed);
    }
    cache.load(Ordering::Relaxed)
}

/// An integer that is 0 at first, and again in a child process. `None` before Linux 4.14.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn map_uninherited_integer() -> Option<&'static AtomicU32> {
    let (size_bytes, protection) = (size_of::<AtomicU32>(), libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: a new anonymous mapping is aligned and zeroed, and is never unmapped.
    unsafe {
        let address =
            libc::mmap(std::ptr::null_mut(), size_bytes, protection, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0);
        (address != libc::MAP_FAILED && libc::madvise(address, size_bytes, libc::MADV_WIPEONFORK) == 0)
            .then(|| AtomicU32::from_ptr(address.cast()))
    }
}

/// Racing threads each register one, which is harmless. A child could inherit a `Once` in its running state.
#[cfg(unix)]
#[allow(unsafe_code)]
fn register_fork_handler() {
    static IS_REGISTERED: AtomicBool = AtomicBool::new(false);
    extern "C" fn advance_generation() {
        FORK_GENERATION.fetch_add(1, Ordering::Relaxed);
    }
    if !IS_REGISTERED.load(Ordering::Acquire) {
        // SAFETY: the handler only increments an atomic integer, which is async-signal-safe.
        let status = unsafe { libc::pthread_atfork(None, None, Some(advance_generation)) };
        assert_eq!(status, 0, "pthread_atfork failed");
        IS_REGISTERED.store(true, Ordering::Release);
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    #[allow(unsafe_code)]
    fn a_descendant_with_the_process_id_of_its_ancestor_has_another_identity() {
        let ancestor = ProcessIdentity::get_current();
        let mut status = -1;
        // SAFETY: the child only reads atomic integers and its process id before it exits.
        unsafe {
            match libc::fork() {
                0 => libc::_exit(ProcessIdentity { process_id: std::process::id(), ..ancestor }.is_current().into()),
                child_id => assert_eq!(libc::waitpid(child_id, &raw mut status, 0), child_id),
            }
        }
        assert_eq!((status, ancestor.is_current()), (0, true));
    }

    #[test]
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code)]
    fn a_child_that_has_run_no_fork_handler_has_another_identity() {
        let ancestor = ProcessIdentity::get_current();
        let mut status = -1;
        // SAFETY: the child only uses atomic integers and its process id before it exits.
        unsafe {
            match libc::syscall(libc::SYS_clone, libc::SIGCHLD, 0, 0, 0, 0) as libc::pid_t {
                0 => libc::_exit(ancestor.is_current().into()),
                child_id => assert_eq!(libc::waitpid(child_id, &raw mut status, 0), child_id),
            }
        }
        assert_eq!((status, ancestor.is_current()), (0, true));
    }
}
