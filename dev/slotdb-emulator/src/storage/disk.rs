//! The data directory: one file per object.
//!
//! `objects/HASH` holds the body, a JSON trailer with the path and metadata, and the trailer's
//! length as a little-endian `u32`. `HASH` is the XXH3-128 of the path, so a key is never
//! interpreted as a file path. A file is written in `staging/` and published by an atomic rename,
//! so killing the process at any point leaves the old or the new object. Nothing is synced:
//! objects survive a process crash, but not a power loss.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tempfile::{NamedTempFile, TempPath};

use super::ObjectMetadata;

const LOCK_FILE_NAME: &str = "emulator.lock";

pub struct DataDirectory {
    objects_path: PathBuf,
    staging_path: PathBuf,
    lock: File,
}

/// A file in `staging/`, deleted on drop unless it is published.
pub struct StagedFile(TempPath);

impl Drop for DataDirectory {
    /// Closing the file would not release the lock while a child process that is being spawned shares it.
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

impl DataDirectory {
    pub fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        let (objects_path, staging_path) = (path.join("objects"), path.join("staging"));
        let lock_path = path.join(LOCK_FILE_NAME);
        if !lock_path.exists() && (objects_path.exists() || staging_path.exists()) {
            return Err(io::Error::other("it contains an objects or staging entry that the emulator did not create"));
        }
        let lock = File::create(lock_path)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another emulator is using it"),
            TryLockError::Error(error) => error,
        })?;
        if staging_path.exists() {
            fs::remove_dir_all(&staging_path)?;
        }
        fs::create_dir(&staging_path)?;
        fs::create_dir_all(&objects_path)?;
        Ok(Self { objects_path, staging_path, lock })
    }

    pub fn scan_objects(&self, mut visit: impl FnMut(String, ObjectMetadata)) -> io::Result<()> {
        for entry in fs::read_dir(&self.objects_path)? {
            let file_path = entry?.path();
            let (path, metadata) = read_trailer(&file_path).map_err(|error| {
                io::Error::other(format!("cannot read object file {}: {error}", file_path.display()))
            })?;
            visit(path, metadata);
        }
        Ok(())
    }

    pub fn open_object(&self, path: &str) -> io::Result<File> {
        File::open(self.get_file_path(path))
    }

    pub fn stage_file(&self, write_body: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<StagedFile> {
        let mut file = NamedTempFile::new_in(&self.staging_path)?;
        write_body(file.as_file_mut())?;
        Ok(StagedFile(file.into_temp_path()))
    }

    /// Returns the replaced file, if any. Its blocks are freed when the caller closes it.
    pub fn publish_file(&self, file: StagedFile, path: &str) -> io::Result<Option<File>> {
        let replaced = self.open_object(path).ok();
        file.0.persist(self.get_file_path(path))?;
        Ok(replaced)
    }

    /// Returns the unlinked file. Its blocks are freed when the caller closes it.
    pub fn remove_object(&self, path: &str) -> io::Result<File> {
        let removed = self.open_object(path)?;
        fs::remove_file(self.get_file_path(path))?;
        Ok(removed)
    }

    fn get_file_path(&self, path: &str) -> PathBuf {
        self.objects_path.join(format!("{:032x}", xxhash_rust::xxh3::xxh3_128(path.as_bytes())))
    }
}

impl StagedFile {
    pub fn open_body(&self) -> io::Result<File> {
        File::open(&self.0)
    }

    pub fn append_trailer(&self, path: &str, metadata: &ObjectMetadata) -> io::Result<()> {
        let mut trailer = serde_json::to_vec(&(path, metadata))?;
        trailer.extend((trailer.len() as u32).to_le_bytes());
        File::options().append(true).open(&self.0)?.write_all(&trailer)
    }
}

fn read_trailer(file_path: &Path) -> io::Result<(String, ObjectMetadata)> {
    let create_error = || io::Error::other("the file is truncated or corrupt");
    let file = File::open(file_path)?;
    let mut length_bytes = [0; size_of::<u32>()];
    let length_offset = file.metadata()?.len().checked_sub(length_bytes.len() as u64).ok_or_else(create_error)?;
    file.read_exact_at(&mut length_bytes, length_offset)?;
    let trailer_length = u32::from_le_bytes(length_bytes);
    let trailer_offset = length_offset.checked_sub(trailer_length.into()).ok_or_else(create_error)?;
    let mut trailer = vec![0; trailer_length as usize];
    file.read_exact_at(&mut trailer, trailer_offset)?;
    let (path, metadata): (String, ObjectMetadata) = serde_json::from_slice(&trailer)?;
    if metadata.size_bytes != trailer_offset {
        return Err(create_error());
    }
    Ok((path, metadata))
}
