//! Paged scans and watches. Concurrent readers of one object take turns.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use pyo3::prelude::*;
use pyo3::types::PyList;
use slotdb::TableChangeSet;
use tokio::sync::Mutex;

use crate::arguments::parse_optional_duration;
use crate::objects::FractionType;
use crate::operation::Operation;
use crate::results::{ToPython, create_page};

#[pyclass(frozen, module = "slotdb._native")]
pub struct Pages(Arc<Mutex<slotdb::Pages>>, FractionType);

impl Pages {
    pub fn new(pages: slotdb::Pages, fraction_type: FractionType) -> Self {
        Self(Arc::new(Mutex::new(pages)), fraction_type)
    }
}

#[pymethods]
impl Pages {
    fn read_page(&self) -> Operation {
        let pages = self.0.clone();
        Operation::new(async move { pages.lock().await.next_page().await }).with_fraction_type(self.1)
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
pub struct Watch {
    watch: Arc<Mutex<slotdb::Watch<TableChangeSet>>>,
    /// A copy that can be read while `watch` is locked by a waiting reader.
    resume_position: Arc<AtomicU64>,
    fraction_type: FractionType,
}

impl Watch {
    pub fn new(watch: slotdb::Watch<TableChangeSet>, fraction_type: FractionType) -> Self {
        Self {
            resume_position: Arc::new(watch.get_resume_position().0.into()),
            watch: Arc::new(Mutex::new(watch)),
            fraction_type,
        }
    }
}

#[pymethods]
impl Watch {
    fn read_change_set(&self, timeout: Option<&Bound<'_, PyAny>>) -> PyResult<Operation> {
        let timeout = parse_optional_duration("timeout", timeout)?;
        let (watch, resume_position) = (self.watch.clone(), self.resume_position.clone());
        Ok(Operation::new(async move {
            let mut watch = watch.lock().await;
            let read = async {
                loop {
                    let change_set = watch.next_change_set_or_progress().await?;
                    resume_position.store(watch.get_resume_position().0, Ordering::Relaxed);
                    if change_set.is_some() {
                        return slotdb::Result::Ok(change_set);
                    }
                }
            };
            match timeout {
                Some(timeout) => tokio::time::timeout(timeout, read).await.unwrap_or(Ok(None)),
                None => read.await,
            }
        })
        .with_fraction_type(self.fraction_type))
    }

    fn get_resume_position(&self) -> u64 {
        self.resume_position.load(Ordering::Relaxed)
    }
}
