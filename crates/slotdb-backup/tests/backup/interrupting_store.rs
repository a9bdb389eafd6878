//! A store that holds back every write from a given one on, as a paused process or a slow network does.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tokio::sync::watch;

#[derive(Clone, Debug)]
pub struct InterruptingStore {
    inner: Arc<dyn ObjectStore>,
    first_held_index: usize,
    write_count: Arc<AtomicUsize>,
    held_count: watch::Sender<usize>,
    is_released: watch::Sender<bool>,
}

impl InterruptingStore {
    pub fn new(inner: Arc<dyn ObjectStore>, first_held_index: usize) -> Self {
        let (write_count, held_count, is_released) = Default::default();
        Self { inner, first_held_index, write_count, held_count, is_released }
    }

    pub async fn wait_for_held_write(&self) {
        self.held_count.subscribe().wait_for(|count| *count > 0).await.unwrap();
    }

    /// Applies the held writes, also those whose caller is gone, and holds no later one.
    pub async fn release_writes(&self) {
        self.is_released.send_replace(true);
        self.held_count.subscribe().wait_for(|count| *count == 0).await.unwrap();
    }

    async fn run_write<T: Send + 'static>(&self, write: impl Future<Output = T> + Send + 'static) -> T {
        if self.write_count.fetch_add(1, Ordering::SeqCst) < self.first_held_index {
            return write.await;
        }
        self.held_count.send_modify(|count| *count += 1);
        let store = self.clone();
        let held_write = async move {
            store.is_released.subscribe().wait_for(|is_released| *is_released).await.unwrap();
            let result = write.await;
            store.held_count.send_modify(|count| *count -= 1);
            result
        };
        tokio::spawn(held_write).await.unwrap()
    }
}

impl fmt::Display for InterruptingStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "InterruptingStore({})", self.inner)
    }
}

#[async_trait::async_trait]
impl ObjectStore for InterruptingStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.inner.get_opts(path, options).await
    }

    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let (inner, path) = (self.inner.clone(), path.clone());
        self.run_write(async move { inner.put_opts(&path, payload, options).await }).await
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("slotdb uses no multipart upload")
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let delete_object = move |path: Path| {
            let (store, inner) = (store.clone(), store.inner.clone());
            async move { store.run_write(async move { inner.delete(&path).await.map(|()| path) }).await }
        };
        paths.and_then(delete_object).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.inner.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.inner.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("slotdb copies no object within a store")
    }
}
