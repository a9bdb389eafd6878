//! A direct-mapped cache of table pages in one sparse file.
//!
//! An entry's checksum is seeded with its table and page index, so a lost, stale, torn, shared or full
//! file gives misses and never wrong data. There is no index to recover. Every I/O error or stall is a miss.
//!
//! ```text
//! entry = XXH3-128 of the page: u128 LE | page length: u32 LE | page
//! ```

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use bytes::{Buf, BufMut, Bytes};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::{Mutex, RwLock};
use slotdb_lsm::table::{ReadPriority, TableError, TableName, TableStore};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::bucket::{MAX_REQUEST_BYTES, read_available_bytes, select_bytes, start_request};
use super::disk_threads::DiskThreads;
use super::reservations::Reservations;
use crate::ObjectClient;

const FILE_NAME: &str = "table-chunks";
/// Holds the generation of the last erasure. Without it the generation is 0.
const GENERATION_FILE_NAME: &str = "erasure-generation";
const HEADER_BYTES: usize = 20;
/// A multiple of the file system's block size.
const ENTRY_BYTES: usize = 4096;
const PAGE_BYTES: u64 = (ENTRY_BYTES - HEADER_BYTES) as u64;
/// The buffer of one system call stays in the processor's cache.
const MAX_TRANSFER_PAGES: u64 = 64;
/// Further writes are skipped, so a slow disk holds a bounded amount of memory.
const MAX_PENDING_WRITE_BYTES: usize = 128 << 20;
/// Copying this much from the operating system's cache costs less than waking a thread that may block.
const MAX_INLINE_READ_BYTES: u64 = 64 << 10;

pub struct DiskCache {
    client: ObjectClient,
    file: Arc<PageFile>,
}

struct PageFile {
    file: File,
    entry_count: u64,
    write_permits: Arc<Semaphore>,
    /// A page is written only if no erasure has begun since its read did.
    generation: RwLock<u64>,
    generation_path: PathBuf,
    reservations: Mutex<Reservations>,
    /// Every read is a miss while damaged pages wait to be discarded.
    pending_discard_count: AtomicUsize,
    /// The read that may block.
    read_file: ReadFunction,
    threads: DiskThreads,
}

type ReadFunction = fn(&File, &mut [u8], u64) -> io::Result<()>;

impl DiskCache {
    pub fn open(client: ObjectClient, directory: &Path, capacity_bytes: u64) -> io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let mut options = File::options();
        let file =
            options.read(true).write(true).create(true).truncate(false).mode(0o600).open(directory.join(FILE_NAME))?;
        let entry_count = (capacity_bytes / ENTRY_BYTES as u64).max(1);
        file.set_len(entry_count * ENTRY_BYTES as u64)?;
        let write_permits = Arc::new(Semaphore::new(MAX_PENDING_WRITE_BYTES));
        let generation_path = directory.join(GENERATION_FILE_NAME);
        let stored = std::fs::read_to_string(&generation_path).ok().and_then(|text| text.parse().ok());
        let generation = RwLock::new(stored.unwrap_or(0));
        let (reservations, threads) = (Mutex::default(), DiskThreads::new(client.clone()));
        let file = PageFile {
            file,
            entry_count,
            write_permits,
            generation,
            generation_path,
            reservations,
            pending_discard_count: AtomicUsize::new(0),
            read_file: File::read_exact_at,
            threads,
        };
        Ok(Self { client, file: Arc::new(file) })
    }
}

impl TableStore for DiskCache {
    fn get_range(
        &self,
        name: TableName,
        range: Range<u64>,
        priority: ReadPriority,
    ) -> BoxFuture<'static, Result<Bytes, TableError>> {
        if priority == ReadPriority::Background {
            return self.client.get_range(name, range, priority);
        }
        let (client, file, pages) = (self.client.clone(), self.file.clone(), to_page_indexes(&range));
        let mut page_bytes = pages.start * PAGE_BYTES..pages.end * PAGE_BYTES;
        // The last page may reach past the object. A request may end there, but a further part must not start there.
        if page_bytes.end - page_bytes.start > MAX_REQUEST_BYTES {
            page_bytes.end = range.end;
        }
        let within_pages = range.start - page_bytes.start..range.end - page_bytes.start;
        let copy = self.read_copy(name, range);
        start_request(&self.client, async move {
            if let Some(bytes) = copy.await {
                return Ok(bytes);
            }
            let generation = file.generation.try_read().map(|generation| *generation);
            let bytes = read_available_bytes(&client, name, page_bytes, priority).await?;
            let selected = select_bytes(name, &bytes, within_pages)?;
            if file.reservations.lock().is_available(name, &file.locate_entries(name, pages.clone())) {
                file.start_write(name, pages.start, vec![bytes], generation);
            }
            Ok(selected)
        })
    }

    fn put(&self, name: TableName, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), TableError>> {
        self.client.put(name, chunks)
    }

    fn read_copy(&self, name: TableName, range: Range<u64>) -> BoxFuture<'static, Option<Bytes>> {
        if self.file.pending_discard_count.load(SeqCst) > 0 {
            return ready(None).boxed();
        }
        if range.end - range.start <= MAX_INLINE_READ_BYTES
            && let Ok(bytes) = self.file.read_range(name, &range, read_without_blocking)
        {
            return ready(bytes).boxed();
        }
        let file = self.file.clone();
        let read = self.file.threads.run_read(move || file.read_range(name, &range, file.read_file));
        read.map(|result| result?.ok()?).boxed()
    }

    fn has_room_for_copy(&self, name: TableName, range: Range<u64>) -> bool {
        let entries = self.file.locate_entries(name, to_page_indexes(&range));
        entries.end <= self.file.entry_count && self.file.reservations.lock().is_available(name, &entries)
    }

    fn keep_copy(&self, name: TableName, chunks: Vec<Bytes>) {
        let byte_count: usize = chunks.iter().map(Bytes::len).sum();
        let entries = self.file.locate_entries(name, to_page_indexes(&(0..byte_count as u64)));
        self.file.reservations.lock().reserve_entries(name, entries);
        let generation = self.file.generation.try_read().map(|generation| *generation);
        self.file.clone().start_write(name, 0, chunks, generation);
    }

    fn release_copy(&self, name: TableName) {
        self.file.reservations.lock().release_entries(name, self.file.locate_entries(name, 0..0).start);
    }

    fn erase_copies(&self, generation: u64) -> io::Result<()> {
        let PageFile { file, entry_count, generation: current, generation_path, .. } = &*self.file;
        let mut current = current.write();
        if *current != generation {
            file.set_len(0)?;
            file.set_len(entry_count * ENTRY_BYTES as u64)?;
            file.sync_all()?;
            // The directory may have been deleted. Without this record, the next process only erases again.
            if let Err(error) = std::fs::write(generation_path, generation.to_string()) {
                tracing::debug!(%error, "cannot record the erasure of the disk cache");
            }
            *current = generation;
        }
        Ok(())
    }

    /// A write that is still pending may restore the pages, and a full queue keeps them. Their next read then fails and discards them again.
    fn discard_range(&self, name: TableName, range: Range<u64>) {
        let Ok(permit) = self.file.write_permits.clone().try_acquire_many_owned(ENTRY_BYTES as u32) else { return };
        let file = self.file.clone();
        file.pending_discard_count.fetch_add(1, SeqCst);
        self.file.threads.start_write(move || {
            for page_index in to_page_indexes(&range) {
                let _ = file.file.write_all_at(&[0; HEADER_BYTES], file.locate_entry(name, page_index).0);
            }
            file.pending_discard_count.fetch_sub(1, SeqCst);
            drop(permit);
        });
    }
}

/// Reads from the bucket alone. The file that could not be opened may still hold the pages of an earlier process.
pub struct UnopenedCache {
    pub client: ObjectClient,
    pub directory: PathBuf,
}

impl TableStore for UnopenedCache {
    fn get_range(
        &self,
        name: TableName,
        range: Range<u64>,
        priority: ReadPriority,
    ) -> BoxFuture<'static, Result<Bytes, TableError>> {
        self.client.get_range(name, range, priority)
    }

    fn put(&self, name: TableName, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), TableError>> {
        self.client.put(name, chunks)
    }

    fn erase_copies(&self, generation: u64) -> io::Result<()> {
        let path = self.directory.join(FILE_NAME);
        // On a read-only file system, removing an absent file fails with another error than `NotFound`.
        match std::fs::metadata(&path) {
            _ if generation == 0 => Ok(()),
            Ok(_) => std::fs::remove_file(path),
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

impl PageFile {
    /// `None` unless all of `range` is cached.
    fn read_range(&self, name: TableName, range: &Range<u64>, read_file: ReadFunction) -> io::Result<Option<Bytes>> {
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        for (offset, adjacent_pages) in self.group_pages(name, to_page_indexes(range)) {
            let mut entries = vec![0; adjacent_pages.clone().count() * ENTRY_BYTES];
            read_file(&self.file, &mut entries, offset)?;
            for (page_index, entry) in adjacent_pages.zip(entries.chunks(ENTRY_BYTES)) {
                let (mut header, page) = entry.split_at(HEADER_BYTES);
                let (checksum, page) = (header.get_u128_le(), page.get(..header.get_u32_le() as usize));
                let seed = self.locate_entry(name, page_index).1;
                let to_index = |offset: u64| offset.saturating_sub(page_index * PAGE_BYTES).min(PAGE_BYTES) as usize;
                let page = page.filter(|page| xxh3_128_with_seed(page, seed) == checksum);
                let Some(part) = page.and_then(|page| page.get(to_index(range.start)..to_index(range.end))) else {
                    return Ok(None);
                };
                bytes.extend_from_slice(part);
            }
        }
        Ok(Some(bytes.into()))
    }

    /// The concatenation of `chunks` starts with page `first_index`.
    fn start_write(
        self: Arc<Self>,
        name: TableName,
        first_index: u64,
        chunks: Vec<Bytes>,
        read_generation: Option<u64>,
    ) {
        let byte_count = u32::try_from(chunks.iter().map(Bytes::len).sum::<usize>()).unwrap_or(u32::MAX);
        let Ok(permit) = self.write_permits.clone().try_acquire_many_owned(byte_count) else { return };
        self.clone().threads.start_write(move || {
            let (_permit, generation) = (permit, self.generation.read());
            if read_generation != Some(*generation) {
                return;
            }
            let page_indexes = first_index..first_index + u64::from(byte_count).div_ceil(PAGE_BYTES);
            if let Err(error) = self.write_pages(name, page_indexes, chunks.into()) {
                tracing::debug!(%error, "cannot write to the disk cache");
            }
        });
    }

    fn write_pages(&self, name: TableName, page_indexes: Range<u64>, mut chunks: VecDeque<Bytes>) -> io::Result<()> {
        let mut entries = Vec::new();
        for (offset, adjacent_pages) in self.group_pages(name, page_indexes) {
            entries.clear();
            for page_index in adjacent_pages {
                let (entry_start, page_start) = (entries.len(), entries.len() + HEADER_BYTES);
                entries.resize(page_start, 0);
                while let Some(chunk) = chunks.front_mut().filter(|_| entries.len() < entry_start + ENTRY_BYTES) {
                    entries.put(chunk.take(entry_start + ENTRY_BYTES - entries.len()));
                    chunks.pop_front_if(|chunk| chunk.is_empty());
                }
                let (mut header, page) = entries[entry_start..].split_at_mut(HEADER_BYTES);
                header.put_u128_le(xxh3_128_with_seed(page, self.locate_entry(name, page_index).1));
                header.put_u32_le(page.len() as u32);
            }
            self.file.write_all_at(&entries, offset)?;
        }
        Ok(())
    }

    /// Divides `page_indexes` into ranges that one system call transfers, each with its offset in the file.
    fn group_pages(&self, name: TableName, mut page_indexes: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
        std::iter::from_fn(move || {
            let (start, (offset, seed)) = (page_indexes.start, self.locate_entry(name, page_indexes.start));
            // The file or the seeds may wrap around.
            let max_count = (self.entry_count - offset / ENTRY_BYTES as u64).min((u64::MAX - seed).saturating_add(1));
            page_indexes.start = page_indexes.end.min(start + max_count.min(MAX_TRANSFER_PAGES));
            (start < page_indexes.end).then_some((offset, start..page_indexes.start))
        })
    }

    /// The indexes of the entries of `page_indexes`, as if the file did not wrap around.
    fn locate_entries(&self, name: TableName, page_indexes: Range<u64>) -> Range<u64> {
        let start = self.locate_entry(name, page_indexes.start).0 / ENTRY_BYTES as u64;
        start..start + page_indexes.end - page_indexes.start
    }

    /// The entry's offset and checksum seed. The pages of one table are adjacent.
    fn locate_entry(&self, name: TableName, page_index: u64) -> (u64, u64) {
        let seed = xxh3_64(&name.id.to_le_bytes()).wrapping_add(page_index);
        (seed % self.entry_count * ENTRY_BYTES as u64, seed)
    }
}

/// Fails unless the operating system has all of `buffer` in memory.
#[cfg(target_os = "linux")]
fn read_without_blocking(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let (byte_count, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
    let read_count = rustix::io::preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, flags)?;
    if read_count == byte_count { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
}

#[cfg(not(target_os = "linux"))]
fn read_without_blocking(_file: &File, _buffer: &mut [u8], _offset: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

fn to_page_indexes(range: &Range<u64>) -> Range<u64> {
    range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::Duration;

    use object_store::memory::InMemory;
    use slotdb_format::ids::CheckpointNumber;
    use tokio::time::{sleep, timeout};

    use super::*;

    const NAME: TableName = TableName { generation: CheckpointNumber(1), id: 7 };
    const RANGE: Range<u64> = 0..MAX_INLINE_READ_BYTES + 1;
    const TEST_TIMEOUT: Duration = Duration::from_secs(30);
    /// The disk stalls while the test holds this for writing.
    static DISK_LOCK: tokio::sync::RwLock<()> = tokio::sync::RwLock::const_new(());
    static READ_COUNT: AtomicUsize = AtomicUsize::new(0);

    #[tokio::test]
    async fn stalled_disk_is_bypassed_until_it_answers() {
        let (client, directory) = (ObjectClient::new(Arc::new(InMemory::new())), tempfile::tempdir().unwrap());
        let bytes = Bytes::from(vec![7; RANGE.end as usize]);
        client.put(NAME, vec![bytes.clone()]).await.unwrap();
        let mut cache = DiskCache::open(client, directory.path(), 1 << 20).unwrap();
        Arc::get_mut(&mut cache.file).unwrap().read_file = |file, buffer, offset| {
            READ_COUNT.fetch_add(1, Relaxed);
            drop(DISK_LOCK.blocking_read());
            file.read_exact_at(buffer, offset)
        };
        let stall = DISK_LOCK.write().await;
        let read_range = || timeout(TEST_TIMEOUT, cache.get_range(NAME, RANGE, ReadPriority::Interactive));
        for result in futures::future::join_all((0..200).map(|_| read_range())).await {
            assert!(result.expect("the read waits for the disk").unwrap() == bytes);
        }
        let blocked_count = READ_COUNT.load(Relaxed);
        assert!(blocked_count < 200, "each read has blocked a thread");
        assert_eq!(cache.read_copy(NAME, RANGE).now_or_never(), Some(None));

        drop(stall);
        let wait_for_copy = async {
            while cache.read_copy(NAME, RANGE).await.is_none() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(TEST_TIMEOUT, wait_for_copy).await.expect("the disk is not used again");
    }
}
