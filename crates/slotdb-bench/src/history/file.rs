//! Files of length-prefixed values, used for histories and for the log archive.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::marker::PhantomData;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use slotdb_format::codec::{append_value, decode_value};

pub struct FrameFileWriter<T> {
    file: BufWriter<File>,
    buffer: Vec<u8>,
    value_type: PhantomData<T>,
}

impl<T: Serialize> FrameFileWriter<T> {
    /// Fails if `path` exists, so that no earlier record is lost.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { file: BufWriter::new(file), buffer: Vec::new(), value_type: PhantomData })
    }

    pub fn append(&mut self, value: &T) -> anyhow::Result<()> {
        self.buffer.clear();
        self.buffer = append_value(value, std::mem::take(&mut self.buffer));
        self.file.write_all(&u32::try_from(self.buffer.len())?.to_le_bytes())?;
        Ok(self.file.write_all(&self.buffer)?)
    }

    pub fn flush(&mut self) -> anyhow::Result<()> {
        Ok(self.file.flush()?)
    }
}

pub struct FrameFileReader<T> {
    file: BufReader<File>,
    buffer: Vec<u8>,
    value_type: PhantomData<T>,
}

impl<T: DeserializeOwned> FrameFileReader<T> {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { file: BufReader::with_capacity(1 << 16, file), buffer: Vec::new(), value_type: PhantomData })
    }

    pub fn read_next(&mut self) -> anyhow::Result<Option<T>> {
        if self.file.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut prefix = [0; 4];
        self.file.read_exact(&mut prefix).context("the file is truncated")?;
        let length = u32::from_le_bytes(prefix);
        self.buffer.clear();
        self.file.by_ref().take(length.into()).read_to_end(&mut self.buffer)?;
        ensure!(self.buffer.len() == length as usize, "the file is truncated");
        Ok(Some(decode_value(&self.buffer)?))
    }
}
