//! Copies of an inbox that gains objects during each listing.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions,
    PutOptions, PutPayload, PutResult, Result,
};
use slotdb_backup::{back_up_database, extend_backup, restore_database};
use slotdb_format::ids::{NodeId, SlotNumber};
use slotdb_format::store::{INBOX_DIRECTORY, InboxName};
use slotdb_store::ObjectClient;
use slotdb_test_database::{TestDatabase, list_paths};

use crate::interruptions::{parse_inbox_number, write_named_insert};

#[derive(Debug)]
struct GrowingInboxStore {
    inner: Arc<dyn ObjectStore>,
    listing_count: AtomicU64,
    /// The objects that land behind the cursor of the listing with this index.
    list_missed_names: fn(u64) -> Vec<InboxName>,
}

impl fmt::Display for GrowingInboxStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "GrowingInboxStore({})", self.inner)
    }
}

#[async_trait::async_trait]
impl ObjectStore for GrowingInboxStore {
    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let listing = self.inner.list(prefix);
        if prefix == Some(&INBOX_DIRECTORY.into()) {
            let listing_index = self.listing_count.fetch_add(1, Ordering::Relaxed);
            assert!(listing_index < 10, "the copy does not end under continuous inserts");
            for name in (self.list_missed_names)(listing_index) {
                write_named_insert(&self.inner, name).now_or_never().unwrap();
            }
        }
        listing
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.inner.get_opts(path, options).await
    }

    async fn put_opts(&self, _: &Path, _: PutPayload, _: PutOptions) -> Result<PutResult> {
        unreachable!("a copy only reads its source")
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("a copy only reads its source")
    }

    fn delete_stream(&self, _: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        unreachable!("a copy only reads its source")
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.inner.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("a copy only reads its source")
    }
}

fn create_reserved_name(term_number: u64, number: u64) -> InboxName {
    InboxName::new_reserved(SlotNumber(0), term_number as u32, number)
}

fn create_unreserved_name(number: u64) -> InboxName {
    InboxName { node_id: NodeId(u128::from(number) << 64), number }
}

/// The source starts with `listed_name`. Each kind of copy must have exactly the objects with `expected_numbers`.
async fn assert_copied_numbers(
    listed_name: InboxName,
    list_missed_names: fn(u64) -> Vec<InboxName>,
    expected_numbers: &[u64],
) {
    for command in ["backup", "increment", "restore"] {
        let (database, store) = (TestDatabase::create().await, Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
        let destination = ObjectClient::new(store.clone());
        if command == "increment" {
            back_up_database(&database.client, &destination, None, &drop).await.unwrap();
        }
        write_named_insert(&database.store, listed_name).await;
        let source = GrowingInboxStore { inner: database.store, listing_count: AtomicU64::new(0), list_missed_names };
        let source = ObjectClient::new(Arc::new(source));
        match command {
            "backup" => back_up_database(&source, &destination, None, &drop).await.unwrap(),
            "increment" => extend_backup(&source, &destination, None, &drop).await.unwrap(),
            _ => restore_database(&source, &destination, None, &drop).await.unwrap(),
        };
        let mut numbers = Vec::from_iter(list_paths(&store, "inbox").await.iter().map(|path| parse_inbox_number(path)));
        numbers.sort_unstable();
        assert_eq!(numbers, expected_numbers, "{command}");
    }
}

#[tokio::test]
async fn a_copy_has_the_predecessor_of_a_reserved_insert_and_ends() {
    let list_missed_names = |index| match index {
        0 => vec![create_reserved_name(1, 1)],
        _ => {
            vec![create_reserved_name(1, 2 + index), create_reserved_name(1 + index, 0), create_unreserved_name(index)]
        }
    };
    assert_copied_numbers(create_reserved_name(1, 2), list_missed_names, &[1, 2]).await;
}

#[tokio::test]
async fn a_copy_has_the_predecessors_of_an_unreserved_write_and_ends() {
    let list_missed_names = |index| match index {
        0 => vec![create_unreserved_name(1), create_reserved_name(1, 100)],
        _ => vec![create_unreserved_name(2 + index), create_reserved_name(1, 100 + index)],
    };
    // The second listing finds write 1, which may follow insert 101.
    assert_copied_numbers(create_unreserved_name(2), list_missed_names, &[1, 2, 100, 101]).await;
}
