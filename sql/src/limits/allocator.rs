//! Counts the bytes of all allocations, including those for which DataFusion makes no reservation.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicUsize};

use mimalloc::MiMalloc;

const SHARD_COUNT: usize = 64;

/// Has its own cache line. It is negative if its threads free what other threads have allocated.
#[repr(align(128))]
struct Shard(AtomicIsize);

static SHARDS: [Shard; SHARD_COUNT] = [const { Shard(AtomicIsize::new(0)) }; SHARD_COUNT];
static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

struct ThreadCounter {
    shard_index: Cell<usize>,
    /// Freeing does not decrease it.
    allocated_bytes: Cell<usize>,
}

thread_local! {
    // It has no destructor, so an access neither allocates nor fails.
    static COUNTER: ThreadCounter =
        const { ThreadCounter { shard_index: Cell::new(SHARD_COUNT), allocated_bytes: Cell::new(0) } };
}

/// The size of all live allocations of the process.
pub fn get_heap_bytes() -> usize {
    SHARDS.iter().map(|shard| shard.0.load(Relaxed)).sum::<isize>().max(0) as usize
}

/// The bytes that this thread has allocated since its previous call, whether or not they were freed.
pub fn take_allocated_bytes() -> usize {
    COUNTER.with(|counter| counter.allocated_bytes.replace(0))
}

fn count_change(byte_count: isize) {
    COUNTER.with(|counter| {
        if counter.shard_index.get() == SHARD_COUNT {
            counter.shard_index.set(THREAD_COUNT.fetch_add(1, Relaxed) % SHARD_COUNT);
        }
        SHARDS[counter.shard_index.get()].0.fetch_add(byte_count, Relaxed);
        if byte_count > 0 {
            counter.allocated_bytes.set(counter.allocated_bytes.get().saturating_add(byte_count as usize));
        }
    });
}

/// `pointer` is null if the allocation has failed.
fn count_allocation(pointer: *mut u8, byte_count: isize) -> *mut u8 {
    if !pointer.is_null() {
        count_change(byte_count);
    }
    pointer
}

pub struct CountingAllocator;

// SAFETY: each method passes its arguments to the same method of `MiMalloc`, and returns the result unchanged.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_allocation(unsafe { MiMalloc.alloc(layout) }, layout.size() as isize)
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_allocation(unsafe { MiMalloc.alloc_zeroed(layout) }, layout.size() as isize)
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let byte_count = new_size as isize - layout.size() as isize;
        count_allocation(unsafe { MiMalloc.realloc(pointer, layout, new_size) }, byte_count)
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count_change(-(layout.size() as isize));
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}
