//! Empty buffers that the connections of a thread share. An idle connection then holds none, and a thread with
//! thousands of connections copies through a few buffers that stay in its processor's cache.

use std::cell::RefCell;

/// A connection keeps a buffer that has grown past this capacity.
const SPARE_BUFFER_BYTES: usize = 32 << 10;
const MAX_SPARE_BUFFERS: usize = 4;

thread_local! {
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = RefCell::default();
}

/// Replaces `buffer` if it is empty and smaller than a spare one.
pub(crate) fn acquire_spare_buffer(buffer: &mut Vec<u8>) {
    if buffer.is_empty() && buffer.capacity() < SPARE_BUFFER_BYTES {
        let spare = SPARE_BUFFERS.try_with(|buffers| buffers.borrow_mut().pop()).ok().flatten();
        *buffer = spare.unwrap_or_else(|| Vec::with_capacity(SPARE_BUFFER_BYTES));
    }
}

/// Takes `buffer` if it is an empty spare one.
pub(crate) fn release_spare_buffer(buffer: &mut Vec<u8>) {
    if buffer.is_empty() && buffer.capacity() == SPARE_BUFFER_BYTES {
        let spare = std::mem::take(buffer);
        _ = SPARE_BUFFERS.try_with(|buffers| {
            let mut buffers = buffers.borrow_mut();
            if buffers.len() < MAX_SPARE_BUFFERS {
                buffers.push(spare);
            }
        });
    }
}
