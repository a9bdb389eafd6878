//! The global allocator: mimalloc behind a small last-in, first-out cache for each thread.
//!
//! mimalloc reuses a freed block only after the other free blocks of its page, so the short-lived allocations of a
//! request cycle through megabytes and miss the processor's cache. This cache returns the block that was freed last.
//! See `journal/cpu-at-peak.md`.
//!
//! Invariant: a block whose layout has a [`SizeClass`] was allocated with the layout of that class.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

const BLOCK_ALIGNMENT: usize = 16;
const MAX_CACHED_BLOCK_BYTES: usize = 16 << 10;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_CACHED_BLOCK_BYTES).index + 1;
/// The limits of each class. A thread caches at most 0.75 MiB in all.
const MAX_CLASS_BLOCKS: usize = 32;
const MAX_CLASS_BYTES: usize = 32 << 10;

thread_local! {
    static THREAD_CACHE: BlockCache = const { BlockCache::new() };
}

pub struct CachingAllocator;

/// Multiples of `BLOCK_ALIGNMENT`, with four classes for each doubling. mimalloc rounds sizes in the same way.
#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    size_bytes: usize,
}

/// A stack of free blocks for each class. A linked list would touch each block, which may be in another core's cache.
struct BlockCache {
    block_counts: [Cell<u8>; CLASS_COUNT],
    blocks: [[Cell<*mut u8>; MAX_CLASS_BLOCKS]; CLASS_COUNT],
}

impl SizeClass {
    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        (layout.size() <= MAX_CACHED_BLOCK_BYTES && layout.align() <= BLOCK_ALIGNMENT)
            .then(|| Self::from_size(layout.size()))
    }

    #[inline]
    const fn from_size(size_bytes: usize) -> Self {
        let last_offset = size_bytes.saturating_sub(1);
        let step_bits = (last_offset | (4 * BLOCK_ALIGNMENT)).ilog2() - 2;
        let step_count = last_offset >> step_bits;
        let index = 4 * (step_bits - BLOCK_ALIGNMENT.ilog2()) as usize + step_count;
        Self { index, size_bytes: (step_count + 1) << step_bits }
    }

    #[inline]
    fn get_layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is at most `MAX_CACHED_BLOCK_BYTES`.
        unsafe { Layout::from_size_align_unchecked(self.size_bytes, BLOCK_ALIGNMENT) }
    }
}

impl BlockCache {
    const fn new() -> Self {
        Self {
            block_counts: [const { Cell::new(0) }; CLASS_COUNT],
            blocks: [const { [const { Cell::new(null_mut()) }; MAX_CLASS_BLOCKS] }; CLASS_COUNT],
        }
    }

    #[inline]
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let top_index = self.block_counts[class.index].get().checked_sub(1)?;
        self.block_counts[class.index].set(top_index);
        Some(self.blocks[class.index][usize::from(top_index)].get())
    }

    /// Returns `false`, and does not take `block`, if the stack is full.
    ///
    /// # Safety
    /// `block` is an allocation of `class` that nothing else uses.
    #[inline]
    unsafe fn push_block(&self, class: SizeClass, block: *mut u8) -> bool {
        let block_count = usize::from(self.block_counts[class.index].get());
        let has_room = block_count < MAX_CLASS_BLOCKS && (block_count + 1) * class.size_bytes <= MAX_CLASS_BYTES;
        if has_room {
            self.blocks[class.index][block_count].set(block);
            self.block_counts[class.index].update(|count| count + 1);
        }
        has_room
    }
}

impl Drop for BlockCache {
    fn drop(&mut self) {
        for class in (1..=MAX_CACHED_BLOCK_BYTES).step_by(BLOCK_ALIGNMENT).map(SizeClass::from_size) {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: the cache owned the block, which has the layout of its class.
                unsafe { MiMalloc.dealloc(block, class.get_layout()) };
            }
        }
    }
}

// SAFETY: the layout of a class covers each layout in it, and a block is in at most one stack. Since Rust 1.93, a
// thread-local variable registers its destructor without the global allocator.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = SizeClass::from_layout(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let cached_block = THREAD_CACHE.try_with(|cache| cache.pop_block(class)).ok().flatten();
        cached_block.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.get_layout()) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = SizeClass::from_layout(layout) else { return unsafe { MiMalloc.dealloc(block, layout) } };
        if !THREAD_CACHE.try_with(|cache| unsafe { cache.push_block(class, block) }).unwrap_or(false) {
            unsafe { MiMalloc.dealloc(block, class.get_layout()) };
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if SizeClass::from_layout(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match (SizeClass::from_layout(layout), SizeClass::from_layout(new_layout)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, new_size) },
            (class, new_class) if class == new_class => block,
            _ => unsafe {
                let new_block = self.alloc(new_layout);
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

/// They run with this allocator as the global one.
#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn each_size_has_the_smallest_class_that_covers_it() {
        let mut previous = SizeClass { index: 0, size_bytes: BLOCK_ALIGNMENT };
        for size_bytes in 1..=MAX_CACHED_BLOCK_BYTES {
            let class = SizeClass::from_size(size_bytes);
            let is_next = size_bytes > previous.size_bytes;
            assert!(if is_next { class.index == previous.index + 1 } else { class == previous }, "{size_bytes}");
            assert!((size_bytes..=size_bytes * 5 / 4 + BLOCK_ALIGNMENT).contains(&class.size_bytes), "{size_bytes}");
            previous = class;
        }
    }

    #[test]
    fn the_last_freed_block_is_reused_and_can_be_zeroed() {
        for size_bytes in [1, 24, 1000, MAX_CACHED_BLOCK_BYTES] {
            let _other_block = black_box(vec![1_u8; size_bytes]);
            let freed_block = black_box(vec![0xff_u8; size_bytes]);
            let freed_address = freed_block.as_ptr().addr();
            drop(freed_block);
            let block = black_box(vec![0_u8; size_bytes]);
            assert_eq!(block.as_ptr().addr(), freed_address);
            assert!(block.iter().all(|byte| *byte == 0));
        }
    }

    #[test]
    fn resizing_preserves_the_content_across_classes_and_threads() {
        let content = Vec::from_iter((0..3 * MAX_CACHED_BLOCK_BYTES).map(|index| (index % 251) as u8));
        let mut bytes = Vec::new();
        for chunk in content.chunks(37) {
            bytes.reserve_exact(chunk.len());
            bytes.extend_from_slice(chunk);
        }
        let shrink_bytes = move || {
            for length in (0..=content.len()).rev().step_by(37) {
                bytes.truncate(length);
                bytes.shrink_to_fit();
                assert_eq!(bytes, content[..length]);
            }
        };
        std::thread::spawn(shrink_bytes).join().unwrap();
    }

    #[test]
    fn a_thread_caches_at_most_768_kib() {
        let mut classes = Vec::from_iter((1..=MAX_CACHED_BLOCK_BYTES).map(SizeClass::from_size));
        classes.dedup();
        let blocks = classes.iter().flat_map(|class| (0..100).map(|_| vec![1_u8; class.size_bytes]));
        drop(black_box(Vec::from_iter(blocks)));
        let count_bytes = |class: &SizeClass| {
            usize::from(THREAD_CACHE.with(|cache| cache.block_counts[class.index].get())) * class.size_bytes
        };
        let cached_bytes: usize = classes.iter().map(count_bytes).sum();
        assert!((1..=768 << 10).contains(&cached_bytes), "cached_bytes is {cached_bytes}");
    }
}
