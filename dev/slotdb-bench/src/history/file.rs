//! LZ4-compressed files of length-prefixed values, used for histories, the log archive and the checker's shards.

use std::fs::File;
use std::io::{BufRead, Read, Write};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use anyhow::Context;
use lz4_flex::frame::{BlockSize, FrameDecoder, FrameEncoder, FrameInfo};
use serde::Serialize;
use serde::de::DeserializeOwned;
use slotdb_format::codec::{append_value, decode_value};

pub struct FrameFileWriter<T> {
    file: FrameEncoder<File>,
    buffer: Vec<u8>,
    value_type: PhantomData<T>,
}

impl<T: Serialize> FrameFileWriter<T> {
    /// Fails if `path` exists, so that no earlier record is lost.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        let file = FrameEncoder::with_frame_info(FrameInfo::new().block_size(BlockSize::Max64KB), file);
        Ok(Self { file, buffer: Vec::new(), value_type: PhantomData })
    }

    pub fn append(&mut self, value: &T) -> anyhow::Result<()> {
        self.buffer.clear();
        self.buffer = append_value(value, std::mem::take(&mut self.buffer));
        self.file.write_all(&u32::try_from(self.buffer.len())?.to_le_bytes())?;
        Ok(self.file.write_all(&self.buffer)?)
    }

    /// Completes the file. Nothing may be appended afterwards.
    pub fn finish(&mut self) -> anyhow::Result<()> {
        Ok(self.file.try_finish()?)
    }
}

pub struct FrameFileReader<T> {
    path: PathBuf,
    file: FrameDecoder<File>,
    buffer: Vec<u8>,
    value_type: PhantomData<T>,
}

impl<T: DeserializeOwned> FrameFileReader<T> {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { path: path.to_owned(), file: FrameDecoder::new(file), buffer: Vec::new(), value_type: PhantomData })
    }

    pub fn read_next(&mut self) -> anyhow::Result<Option<T>> {
        self.read_frame().with_context(|| format!("cannot read {}", self.path.display()))
    }

    fn read_frame(&mut self) -> anyhow::Result<Option<T>> {
        if self.file.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut prefix = [0; 4];
        self.file.read_exact(&mut prefix).context("the file is truncated")?;
        self.buffer.resize(u32::from_le_bytes(prefix) as usize, 0);
        self.file.read_exact(&mut self.buffer).context("the file is truncated")?;
        Ok(Some(decode_value(&self.buffer)?))
    }
}
