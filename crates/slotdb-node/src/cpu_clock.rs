//! The CPU time of the calling thread. A client's cost must not include time in which that thread was preempted.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The thread's CPU clock takes a system call, so the monotonic clock extends each reading for this long.
const CPU_READING_LIFETIME: Duration = Duration::from_micros(20);

thread_local! {
    static LAST_READING: Cell<Option<(Duration, Instant)>> = const { Cell::new(None) };
}

/// Too high by at most `CPU_READING_LIFETIME`.
pub fn read_thread_cpu_time() -> Duration {
    if let Some((cpu_time, age)) = LAST_READING.get().map(|(cpu_time, read_at)| (cpu_time, read_at.elapsed()))
        && age < CPU_READING_LIFETIME
    {
        return cpu_time + age;
    }
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative");
    LAST_READING.set(Some((cpu_time, Instant::now())));
    cpu_time
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_time_on_a_core_is_counted() {
        let read_exact_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        for sleep_us in [20, 100, 10_000].repeat(10) {
            let before = read_exact_time();
            std::thread::sleep(Duration::from_micros(sleep_us));
            for _ in 0..1000 {
                let (cpu_time, after) = (read_thread_cpu_time(), read_exact_time());
                let expected = before..=after + CPU_READING_LIFETIME;
                assert!(expected.contains(&cpu_time), "cpu_time is {cpu_time:?}, expected {expected:?}");
            }
        }
    }
}
