//! Paged scans, watches and views. Concurrent readers of one scan or watch take turns.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::PyList;
use slotdb::TableChangeSet;
use slotdb::host::ProcessIdentity;
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::arguments::parse_optional_duration;
use crate::dataclass::Dataclass;
use crate::discarded_items::DiscardedItems;
use crate::imports::get_imports;
use crate::objects::FractionType;
use crate::operation::Operation;
use crate::results::{ToPython, create_page};
use crate::runtime::lock_mutex;

struct Reader<S, T> {
    source: S,
    /// It stays here until it is returned, which a signal handler or a lack of memory can interrupt.
    unreturned: RefCell<Option<UnreturnedItem<T>>>,
}

enum UnreturnedItem<T> {
    Received(T),
    Converted(Py<PyAny>),
}

impl<T: ToPython> ToPython for UnreturnedItem<T> {
    fn to_python<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        match self {
            Self::Received(item) => item.to_python(py),
            Self::Converted(object) => Ok(object.bind(py).clone()),
        }
    }
}

impl<S, T: ToPython> ToPython for OwnedMutexGuard<Reader<S, T>> {
    fn to_python<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let object = self.unreturned.borrow().to_python(py)?;
        // Dropping the received item takes time in proportion to its size, so it precedes the signal check.
        self.unreturned.replace(Some(UnreturnedItem::Converted(object.clone().unbind())));
        // Otherwise a pending signal's handler would raise in the caller, and discard `object`.
        py.check_signals()?;
        self.unreturned.take();
        Ok(object)
    }
}

struct SharedReader<S, T> {
    reader: Arc<Mutex<Reader<S, T>>>,
    /// The process that last started a read.
    process: std::sync::Mutex<ProcessIdentity>,
}

impl<S, T> SharedReader<S, T> {
    fn new(source: S) -> Self {
        let reader = Arc::new(Mutex::new(Reader { source, unreturned: RefCell::new(None) }));
        Self { reader, process: ProcessIdentity::get_current().into() }
    }

    /// Fails if the lock was held at a fork, since nothing releases it in the child.
    fn get_reader(&self) -> PyResult<Arc<Mutex<Reader<S, T>>>> {
        let (mut owner, process) = (lock_mutex(&self.process), ProcessIdentity::get_current());
        if *owner != process && self.reader.try_lock().is_err() {
            return Err(PyRuntimeError::new_err(
                "the scan or watch was being read during a fork; start a new one in the child process",
            ));
        }
        *owner = process;
        Ok(self.reader.clone())
    }
}

/// Waits for one read for each item, and stops at a result of `None`.
///
/// The interpreter runs no signal handler between a native `__next__` and the assignment to the target of a `for`
/// statement. It does after a call of the built-in `next`, which [`DiscardedItems`] covers.
#[pyclass(frozen, generic, module = "slotdb._native")]
pub struct BlockingIterator {
    start_read: Box<dyn Fn() -> PyResult<Operation> + Send + Sync>,
    item_class: &'static Dataclass,
    discarded_items: DiscardedItems,
}

#[pymethods]
impl BlockingIterator {
    fn __iter__(iterator: Py<Self>) -> Py<Self> {
        iterator
    }

    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let read = || Ok(Some((self.start_read)()?.wait(py)?).filter(|item| !item.is_none()));
        self.discarded_items.read_item(py, self.item_class, read)
    }
}

#[pyclass(frozen, module = "slotdb._native")]
pub struct Pages(SharedReader<slotdb::Pages, slotdb::Page>, FractionType);

impl Pages {
    pub fn new(pages: slotdb::Pages, fraction_type: FractionType) -> Self {
        Self(SharedReader::new(pages), fraction_type)
    }
}

#[pymethods]
impl Pages {
    fn read_page(&self) -> PyResult<Operation> {
        let reader = self.0.get_reader()?;
        let read = async move {
            let mut reader = reader.lock_owned().await;
            if reader.unreturned.get_mut().is_none() {
                reader.unreturned = reader.source.next_page().await?.map(UnreturnedItem::Received).into();
            }
            Ok(reader)
        };
        Ok(Operation::new(read).with_fraction_type(self.1))
    }

    fn create_iterator(pages: Py<Self>, py: Python<'_>) -> PyResult<BlockingIterator> {
        Ok(BlockingIterator {
            start_read: Box::new(move || pages.get().read_page()),
            item_class: &get_imports(py)?.dataclasses.Page,
            discarded_items: DiscardedItems::default(),
        })
    }
}

/// The result of a whole scan.
pub struct MergedPage {
    /// The lists of rows that precede `last_page`.
    converted_rows: Vec<PyResult<Py<PyAny>>>,
    last_page: slotdb::Page,
}

impl MergedPage {
    /// Converts each page but the last while the node reads the next.
    pub async fn read_pages(mut pages: slotdb::Pages) -> slotdb::Result<Self> {
        let mut converted_rows = Vec::new();
        loop {
            let page = pages.next_page().await?.expect("an unfinished scan has a page");
            if pages.is_finished() {
                return Ok(Self { converted_rows, last_page: page });
            }
            // The next read is sent when this poll ends.
            tokio::task::yield_now().await;
            converted_rows.push(Python::attach(|py| page.rows.to_python(py).map(Bound::unbind)));
            if converted_rows.last().is_some_and(Result::is_err) {
                return Ok(Self { converted_rows, last_page: page });
            }
        }
    }
}

impl ToPython for MergedPage {
    fn to_python<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let rows = PyList::empty(py);
        for page_rows in &self.converted_rows {
            rows.as_sequence()
                .in_place_concat(page_rows.as_ref().map_err(|error| error.clone_ref(py))?.bind(py).cast()?)?;
        }
        rows.as_sequence().in_place_concat(self.last_page.rows.to_python(py)?.cast()?)?;
        create_page(&self.last_page, rows.into_any())
    }
}

#[pyclass(frozen, module = "slotdb._native")]
pub struct View(pub Arc<slotdb::View>, pub FractionType);

#[pymethods]
impl View {
    fn read_rows(&self) -> Operation {
        let view = self.0.clone();
        Operation::new(async move { view.read_rows().await }).with_fraction_type(self.1)
    }
}

type WatchReader = Reader<slotdb::Watch<TableChangeSet>, TableChangeSet>;

#[pyclass(frozen, module = "slotdb._native")]
pub struct Watch {
    reader: SharedReader<slotdb::Watch<TableChangeSet>, TableChangeSet>,
    /// A copy that can be read while `reader` is locked. It covers no change set that was not returned.
    resume_position: Arc<AtomicU64>,
    /// Its value before the last change set, if that may be a snapshot or cover several transactions.
    previous_position: Option<Arc<AtomicU64>>,
    discarded_items: DiscardedItems,
    fraction_type: FractionType,
}

impl Watch {
    pub fn new(watch: slotdb::Watch<TableChangeSet>, merges_changes: bool, fraction_type: FractionType) -> Self {
        let resume_position = Arc::new(watch.get_resume_position().0.into());
        Self {
            reader: SharedReader::new(watch),
            resume_position,
            previous_position: merges_changes.then(Arc::default),
            discarded_items: DiscardedItems::default(),
            fraction_type,
        }
    }
}

/// A change set, whose conversion advances the resume position.
struct WatchResult(OwnedMutexGuard<WatchReader>, Arc<AtomicU64>);

impl ToPython for WatchResult {
    fn to_python<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.0.to_python(py).inspect(|_| self.1.store(self.0.source.get_resume_position().0, Ordering::Relaxed))
    }
}

impl Watch {
    fn create_read_operation(&self, timeout: Option<Duration>) -> PyResult<Operation> {
        let (reader, resume_position) = (self.reader.get_reader()?, self.resume_position.clone());
        let previous_position = self.previous_position.clone();
        let read = async move {
            let mut reader = reader.lock_owned().await;
            while reader.unreturned.get_mut().is_none() {
                resume_position.store(reader.source.get_resume_position().0, Ordering::Relaxed);
                reader.unreturned =
                    reader.source.next_change_set_or_progress().await?.map(UnreturnedItem::Received).into();
            }
            if let Some(position) = previous_position {
                position.store(resume_position.load(Ordering::Relaxed), Ordering::Relaxed);
            }
            Ok(Some(WatchResult(reader, resume_position)))
        };
        let operation = Operation::new(async move {
            match timeout {
                Some(timeout) => tokio::time::timeout(timeout, read).await.unwrap_or(Ok(None)),
                None => read.await,
            }
        });
        Ok(operation.with_fraction_type(self.fraction_type))
    }
}

#[pymethods]
impl Watch {
    fn read_change_set(&self, timeout: Option<&Bound<'_, PyAny>>) -> PyResult<Operation> {
        self.create_read_operation(parse_optional_duration("timeout", timeout)?)
    }

    /// The iterator stops when a read exceeds `timeout`.
    fn create_iterator(
        watch: Py<Self>,
        py: Python<'_>,
        timeout: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<BlockingIterator> {
        let timeout = parse_optional_duration("timeout", timeout)?;
        Ok(BlockingIterator {
            item_class: &get_imports(py)?.dataclasses.ChangeSet,
            discarded_items: watch.get().discarded_items.clone(),
            start_read: Box::new(move || watch.get().create_read_operation(timeout)),
        })
    }

    fn get_resume_position(&self, py: Python<'_>) -> u64 {
        let discarded_position = self.discarded_items.get_min_position(py);
        match (discarded_position, &self.previous_position) {
            (None, _) => self.resume_position.load(Ordering::Relaxed),
            (Some(position), None) => position - 1,
            (Some(_), Some(previous_position)) => previous_position.load(Ordering::Relaxed),
        }
    }
}
