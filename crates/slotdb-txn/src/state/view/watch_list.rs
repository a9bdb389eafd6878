//! The loads that must learn what a layer wrote before the state releases it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use crate::SealedLayer;

pub(crate) trait LayerObserver: Send + Sync {
    fn observe_released_layer(&self, sealed: &Arc<SealedLayer>);
}

/// The watches of all loads that are running or whose results are held. Clones share the list.
#[derive(Clone, Default)]
pub(crate) struct KeyWatches(Arc<Mutex<Vec<Weak<dyn LayerObserver>>>>);

impl KeyWatches {
    /// `layers` are about to leave the state, oldest first.
    pub fn observe_released_layers(&self, layers: &[Arc<SealedLayer>]) {
        let mut watches = Vec::new();
        lock_mutex(&self.0).retain(|watch| watch.upgrade().map(|watch| watches.push(watch)).is_some());
        for watch in watches {
            layers.iter().for_each(|sealed| watch.observe_released_layer(sealed));
        }
    }

    pub(crate) fn add_watch(&self, watch: &Arc<impl LayerObserver + 'static>) {
        let mut watches = lock_mutex(&self.0);
        if watches.len() == watches.capacity() {
            watches.retain(|watch| watch.strong_count() > 0);
            let watch_count = watches.len();
            watches.reserve(watch_count);
        }
        watches.push(Arc::downgrade(watch) as _);
    }
}

pub(super) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
