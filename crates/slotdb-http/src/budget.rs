//! A limit on the bytes that all connections together hold in memory, and on each caller's part of them.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::ApiError;

/// A buffer up to this size is not counted, so large transfers cannot lock small requests out. The
/// connection limit bounds those.
const UNCOUNTED_BYTES: usize = 16 << 10;

pub struct ByteBudget {
    limit_bytes: usize,
    /// A share's own limit, if this is one, and then the limit of all shares.
    semaphores: Vec<Arc<Semaphore>>,
}

/// Returns its bytes to the budget when it is dropped.
#[derive(Default)]
pub struct Reservation(Vec<OwnedSemaphorePermit>);

impl ByteBudget {
    pub fn new(limit_bytes: usize) -> Self {
        let limit_bytes = limit_bytes.min(Semaphore::MAX_PERMITS);
        Self { limit_bytes, semaphores: vec![Arc::new(Semaphore::new(limit_bytes))] }
    }

    /// A budget for one caller, which always leaves a quarter of this one to the others.
    pub fn create_share(&self) -> Self {
        let mut share = Self::new(self.limit_bytes - self.limit_bytes / 4);
        share.semaphores.extend(self.semaphores.iter().cloned());
        share
    }

    /// Grows `reservation` to cover a buffer of `size_bytes`. It never waits, because two growing
    /// reservations could wait for each other.
    pub fn reserve_bytes(&self, reservation: &mut Reservation, size_bytes: usize) -> Result<(), ApiError> {
        self.reserve_all_bytes(reservation, size_bytes.saturating_sub(UNCOUNTED_BYTES))
    }

    /// Like [`Self::reserve_bytes`], for a buffer that its holder can release instead. It returns `false` once under half
    /// of this budget is free, so that the holder has the bytes to send it, and other requests keep theirs.
    pub fn reserve_spare_bytes(&self, reservation: &mut Reservation, size_bytes: usize) -> bool {
        let is_spare = self.semaphores.iter().all(|semaphore| semaphore.available_permits() >= self.limit_bytes / 2);
        (is_spare || size_bytes <= UNCOUNTED_BYTES) && self.reserve_bytes(reservation, size_bytes).is_ok()
    }

    /// Like [`Self::reserve_bytes`], for memory that the connection limit does not bound.
    pub fn reserve_all_bytes(&self, reservation: &mut Reservation, size_bytes: usize) -> Result<(), ApiError> {
        let reserved_bytes = reservation.0.first().map_or(0, OwnedSemaphorePermit::num_permits);
        let missing_bytes @ 1.. = size_bytes.saturating_sub(reserved_bytes) else { return Ok(()) };
        let acquire_bytes = |semaphore: &Arc<Semaphore>| {
            semaphore.clone().try_acquire_many_owned(u32::try_from(missing_bytes).ok()?).ok()
        };
        let permits: Option<Vec<_>> = self.semaphores.iter().map(acquire_bytes).collect();
        let mut permits = permits.ok_or_else(|| ApiError::for_overload("the node's HTTP buffers are full"))?;
        permits.iter_mut().zip(reservation.0.drain(..)).for_each(|(permit, reserved)| permit.merge(reserved));
        reservation.0 = permits;
        Ok(())
    }

    /// Counts `buffer`, of which `reservation` may cover a part, until the last reference to the result is dropped.
    pub fn track_buffer(&self, buffer: Vec<u8>, mut reservation: Reservation) -> Result<Bytes, ApiError> {
        self.reserve_bytes(&mut reservation, buffer.len())?;
        Ok(reservation.attach_buffer(buffer))
    }
}

impl Reservation {
    /// Keeps the reservation until the last reference to the result is dropped.
    pub fn attach_buffer(self, buffer: Vec<u8>) -> Bytes {
        if self.0.is_empty() { buffer.into() } else { Bytes::from_owner(TrackedBuffer { buffer, _reservation: self }) }
    }
}

struct TrackedBuffer {
    buffer: Vec<u8>,
    _reservation: Reservation,
}

impl AsRef<[u8]> for TrackedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spare_bytes_end_at_half_of_the_budget() {
        let (budget, mut reservation) = (ByteBudget::new(1000 << 10), Reservation::default());
        let results = [600, 610, 1].map(|size_kib| budget.reserve_spare_bytes(&mut reservation, size_kib << 10));
        assert_eq!(results, [true, false, true]);
        assert!(budget.reserve_bytes(&mut reservation, 1000 << 10).is_ok());
    }
}
