//! The file that an export writes.
//!
//! The result is that of a shell's `>`: links are followed, the file's own permissions decide, and it keeps its
//! mode, owner and other names. Unlike with `>`, a regular file is unchanged until the export is complete. The rows
//! go to a file without a name, so not even SIGKILL leaves a temporary file behind while they are written.

use std::collections::BTreeMap;
use std::fs::{File, Metadata, Permissions};
use std::io::{self, ErrorKind, Seek};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FallocateFlags};
use rustix::io::Errno;
use tokio::signal::unix::{SignalKind, signal};

use slotdb_import::is_standard_stream;

/// Linux follows this many symbolic links in one path.
const MAX_LINK_COUNT: usize = 40;
/// Linux's limit for the value of an extended attribute, and for the list of a file's attribute names.
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
const TEMPORARY_PREFIX: &str = ".slotdb-export-";

pub struct Destination {
    /// Receives the rows.
    pub file: File,
    kind: DestinationKind,
}

enum DestinationKind {
    StandardOutput,
    /// A pipe, a device, or a descriptor such as `/dev/fd/3`. It is written directly.
    Stream,
    /// A regular file, which gets the rows in [`Destination::finish`]. `path` is not a symbolic link.
    Staged {
        path: PathBuf,
        existing: Option<File>,
    },
}

impl Destination {
    /// Fails if `path` cannot be written. For a FIFO, it waits for a reader.
    pub fn open(path: &Path) -> io::Result<Self> {
        let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let stdout_id = get_file_id(&stdout.metadata()?);
        // Opening it again would lose the offset and the append mode, and fails for a socket.
        if is_standard_stream(path) || path.metadata().is_ok_and(|metadata| get_file_id(&metadata) == stdout_id) {
            return Ok(Self { file: stdout, kind: DestinationKind::StandardOutput });
        }
        let existing = match File::options().write(true).open(path) {
            Ok(file) if !file.metadata()?.is_file() => return Ok(Self { file, kind: DestinationKind::Stream }),
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            result => Some(result?),
        };
        let Some(path) = resolve_links(path)? else {
            return Ok(Self { file: File::create(path)?, kind: DestinationKind::Stream });
        };
        let file = match tempfile::tempfile_in(get_directory(&path)) {
            Err(_) if existing.is_some() => tempfile::tempfile()?,
            result => result?,
        };
        Ok(Self { file, kind: DestinationKind::Staged { path, existing } })
    }

    pub fn is_standard_output(&self) -> bool {
        matches!(self.kind, DestinationKind::StandardOutput)
    }

    /// Makes the rows the durable content of a regular file. From here on, the process ignores requests to stop.
    pub fn finish(self) -> io::Result<()> {
        let DestinationKind::Staged { path, existing } = self.kind else { return Ok(()) };
        // A write error that is reported late must not lead to the fallback below, which overwrites the file.
        self.file.sync_all()?;
        for kind in [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup(), SignalKind::quit()] {
            drop(signal(kind)?);
        }
        match existing {
            Some(existing) if existing.metadata()?.nlink() > 1 => overwrite_file(&self.file, &existing)?,
            // A rename is atomic, but needs a writable directory and a file that can be made equal to `existing`.
            Some(existing) => {
                rename_file(&self.file, &path, Some(&existing)).or_else(|_| overwrite_file(&self.file, &existing))?;
            }
            None => rename_file(&self.file, &path, None)?,
        }
        match File::open(get_directory(&path)) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
            directory => directory?.sync_all(),
        }
    }
}

fn get_file_id(metadata: &Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

fn get_directory(absolute_path: &Path) -> &Path {
    absolute_path.parent().unwrap_or(absolute_path)
}

/// The absolute path at which the symbolic links from `path` end, whether or not a file is there.
/// `None` if they lead to an open descriptor, whose holder would not see a new file of that name.
fn resolve_links(path: &Path) -> io::Result<Option<PathBuf>> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..=MAX_LINK_COUNT {
        let directory = get_directory(&path).canonicalize()?;
        if directory.starts_with("/proc") || directory == Path::new("/dev/fd") {
            return Ok(None);
        } else if !path.is_symlink() {
            return Ok(Some(path));
        }
        path = directory.join(path.read_link()?);
    }
    Err(Errno::LOOP.into())
}

/// Gives the content of `staged` the name `path`, with the owner, mode and extended attributes of `existing`.
fn rename_file(staged: &File, path: &Path, existing: Option<&File>) -> io::Result<()> {
    let prepare_file = |file: &File| {
        existing.map_or(Ok(()), |existing| copy_metadata(existing, file))?;
        file.sync_all()
    };
    prepare_file(staged)?;
    let mut builder = tempfile::Builder::new();
    builder.prefix(TEMPORARY_PREFIX);
    let descriptor_path = format!("/proc/self/fd/{}", staged.as_raw_fd());
    let link_file = |name: &Path| Ok(rustix::fs::linkat(CWD, &descriptor_path, CWD, name, AtFlags::SYMLINK_FOLLOW)?);
    let temporary_path = match builder.make_in(get_directory(path), link_file) {
        Ok(link) => link.into_temp_path(),
        // Only a file that was opened with O_TMPFILE can be linked, and not every file system has that flag.
        Err(_) => {
            let mode = if existing.is_some() { 0o600 } else { 0o666 };
            let copy = builder.permissions(Permissions::from_mode(mode)).tempfile_in(get_directory(path))?;
            copy_content(staged, copy.as_file())?;
            prepare_file(copy.as_file())?;
            copy.into_temp_path()
        }
    };
    Ok(temporary_path.persist(path)?)
}

fn copy_metadata(source: &File, target: &File) -> io::Result<()> {
    let metadata = source.metadata()?;
    // A change of the owner clears the set-user-ID bit, so the mode is set after it.
    fchown(target, Some(metadata.uid()), Some(metadata.gid()))?;
    target.set_permissions(metadata.permissions())?;
    match read_attributes(source)? == read_attributes(target)? {
        true => Ok(()),
        false => Err(io::Error::other("the extended attributes differ")),
    }
}

/// The extended attributes, which include access control lists, by name.
fn read_attributes(file: &File) -> io::Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let (mut names, mut value) = (vec![0; MAX_ATTRIBUTE_BYTES], vec![0; MAX_ATTRIBUTE_BYTES]);
    let names_bytes = match rustix::fs::flistxattr(file, &mut names[..]) {
        Err(Errno::NOTSUP) => 0,
        result => result?,
    };
    let names = names[..names_bytes].split(|byte| *byte == 0).filter(|name| !name.is_empty());
    let attributes = names.map(|name| {
        let value_bytes = rustix::fs::fgetxattr(file, name, &mut value[..])?;
        Ok((name.to_vec(), value[..value_bytes].to_vec()))
    });
    attributes.collect()
}

/// Reserves the space first, so that a full disk leaves `existing` unchanged.
fn overwrite_file(staged: &File, existing: &File) -> io::Result<()> {
    let size_bytes = staged.metadata()?.len();
    // Other errors mean that the file system cannot reserve space.
    if let Err(error @ (Errno::NOSPC | Errno::DQUOT)) =
        rustix::fs::fallocate(existing, FallocateFlags::KEEP_SIZE, 0, size_bytes)
    {
        return Err(error.into());
    }
    copy_content(staged, existing)?;
    existing.set_len(size_bytes)?;
    existing.sync_all()
}

fn copy_content(mut source: &File, mut target: &File) -> io::Result<()> {
    source.rewind()?;
    io::copy(&mut source, &mut target).map(drop)
}
