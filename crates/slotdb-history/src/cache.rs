//! Keeps what recent reads of history have built, so that later ones share it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use slotdb_format::time::Instant;

const MAX_ITEM_COUNT: usize = 1024;
pub(crate) const MAX_UNUSED_DURATION: Duration = Duration::from_secs(20);

/// Least recently used first. The time is that of the first [`Self::evict_unused`] after the item's last use.
pub(crate) struct RecentItems<T>(Mutex<Vec<(Option<Instant>, Arc<T>)>>);

impl<T> RecentItems<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// The most recently used item for which `is_usable` holds.
    pub fn find_item(&self, is_usable: impl Fn(&T) -> bool) -> Option<Arc<T>> {
        let mut items = self.0.lock();
        let index = items.iter().rposition(|(_, item)| is_usable(item))?;
        let (_, item) = items.remove(index);
        items.push((None, item.clone()));
        Some(item)
    }

    pub fn insert_item(&self, item: T) -> Arc<T> {
        let (item, mut items) = (Arc::new(item), self.0.lock());
        items.push((None, item.clone()));
        let _evicted = (items.len() > MAX_ITEM_COUNT).then(|| items.remove(0));
        item
    }

    /// Calls `is_evicted` from the most recently used item on. The items are dropped after the lock.
    pub fn evict_items(&self, mut is_evicted: impl FnMut(&T) -> bool) {
        let mut items = self.0.lock();
        items.reverse();
        let _evicted: Vec<_> = items.extract_if(.., |(_, item)| is_evicted(item)).collect();
        items.reverse();
        drop(items);
    }

    pub fn evict_unused(&self, now: Instant) {
        self.evict_unused_except(now, |_| false);
    }

    pub fn evict_unused_except(&self, now: Instant, is_in_use: impl Fn(&T) -> bool) {
        let is_unused = |(used_at, item): &mut (Option<Instant>, Arc<T>)| {
            !is_in_use(item) && now - *used_at.get_or_insert(now) >= MAX_UNUSED_DURATION
        };
        let _evicted: Vec<_> = self.0.lock().extract_if(.., is_unused).collect();
    }
}
