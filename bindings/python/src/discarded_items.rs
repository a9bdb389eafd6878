//! Recovers an item that the interpreter discards between the return of `next()` and the use of its result.
//!
//! A signal handler runs there, and its exception frees the caller's operand stack. The interpreter adds the caller's
//! frame to the traceback after it has freed a call's arguments and temporaries, and before it frees that stack. So an
//! item was never delivered if it is freed while the newest traceback entry is the call instruction that read it.
//! The same holds for the caller of a frame that only passes the item on, as `return next(pages)` does.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ptr::null_mut;
use std::sync::{Arc, Mutex, Weak};

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString};
use pyo3::{PyTraverseError, PyVisit, ffi};

use crate::dataclass::{Dataclass, set_frozen_attribute};
use crate::imports::get_imports;
use crate::runtime::lock_mutex;

thread_local! {
    /// How many blocking reads this thread has started.
    static READ_COUNT: Cell<u64> = const { Cell::new(0) };
}

type Queue = Mutex<VecDeque<Py<PyAny>>>;

/// The items that a scan or watch must return again. The lock is held only under the GIL.
#[derive(Clone, Default)]
pub struct DiscardedItems(Arc<Queue>);

impl DiscardedItems {
    /// Returns a discarded item, or else the result of `read`, which is an instance of `class`.
    pub fn read_item<'py>(
        &self,
        py: Python<'py>,
        class: &Dataclass,
        read: impl FnOnce() -> PyResult<Option<Bound<'py, PyAny>>>,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        READ_COUNT.set(READ_COUNT.get() + 1);
        let discarded_item = lock_mutex(&self.0).pop_front();
        let item = discarded_item.map_or_else(read, |item| Ok(Some(item.into_bound(py))))?;
        // Raising an error of `attach_guard` would lose the item.
        Ok(item.inspect(|item| _ = self.attach_guard(class, item)))
    }

    pub fn get_min_position(&self, py: Python<'_>) -> Option<u64> {
        let get_position = |item: &Py<PyAny>| item.getattr(py, "position").ok()?.extract(py).ok();
        lock_mutex(&self.0).iter().filter_map(get_position).min()
    }

    fn attach_guard(&self, class: &Dataclass, item: &Bound<'_, PyAny>) -> PyResult<()> {
        let py = item.py();
        // SAFETY: this thread is attached, and the result is a borrowed reference or null.
        let Some(frame) = (unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) }) else {
            return Ok(());
        };
        let guard = ItemGuard {
            item_copy: Some(class.copy_instance(item)?.unbind()),
            queue: Arc::downgrade(&self.0),
            read_count: READ_COUNT.get(),
            read_instructions: list_read_instructions(frame)?,
        };
        set_frozen_attribute(item, &PyString::new(py, "_guard"), Bound::new(py, guard)?.as_any())
    }
}

/// The address and instruction offset of `frame` and of its callers, up to the first frame that can use the item.
fn list_read_instructions(mut frame: Bound<'_, PyAny>) -> PyResult<Vec<(usize, usize)>> {
    let opcode_names = &get_imports(frame.py())?.opcode_names;
    let get_name =
        |instruction: &[u8]| Some(&*opcode_names[usize::from(instruction[0])]).filter(|name| *name != "CACHE");
    let (mut instructions, mut is_return_value) = (Vec::new(), false);
    while !frame.is_none() {
        let offset: usize = frame.getattr("f_lasti")?.extract()?;
        instructions.push((frame.as_ptr().addr(), offset));
        let code = frame.getattr("f_code")?.getattr("co_code")?.cast_into::<PyBytes>()?;
        let (executed, remaining) = code.as_bytes().split_at(offset + 2);
        let current_name = executed.chunks(2).rev().find_map(get_name);
        // In Python 3.11, either `PRECALL` or the `CALL` after it makes the call.
        let next_name = remaining.chunks(2).filter_map(get_name).nth(usize::from(current_name == Some("PRECALL")));
        is_return_value = match next_name {
            Some("RETURN_VALUE") => true,
            // `yield from` and `await` pass on a yielded value, but not a returned one.
            Some("YIELD_VALUE") if !(is_return_value && current_name == Some("SEND")) => false,
            // `Watch.read_change_set` returns the target of its `for` statement.
            _ if frame.getattr("f_globals")?.call_method1("get", ("__name__",))?.eq("slotdb._blocking")? => true,
            _ => break,
        };
        frame = frame.getattr("f_back")?;
    }
    Ok(instructions)
}

/// Only its item refers to it, so it is dropped when the item is freed.
#[pyclass(frozen, module = "slotdb._native")]
pub struct ItemGuard {
    /// Shares the item's fields.
    item_copy: Option<Py<PyAny>>,
    queue: Weak<Queue>,
    read_count: u64,
    read_instructions: Vec<(usize, usize)>,
}

#[pymethods]
impl ItemGuard {
    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.item_copy)
    }
}

impl ItemGuard {
    /// An exception at a `for` statement also frees its iterator, which may hold a delivered item, as `zip` does.
    fn is_reading_call(&self, traceback: &Bound<'_, PyAny>) -> PyResult<bool> {
        let frame = traceback.getattr("tb_frame")?;
        let offset: usize = traceback.getattr("tb_lasti")?.extract()?;
        if !self.read_instructions.contains(&(frame.as_ptr().addr(), offset)) {
            return Ok(false);
        }
        let opcode: usize = frame.getattr("f_code")?.getattr("co_code")?.get_item(offset)?.extract()?;
        Ok(get_imports(frame.py())?.opcode_names.get(opcode).is_some_and(|name| name.contains("CALL")))
    }
}

impl Drop for ItemGuard {
    fn drop(&mut self) {
        let Some(queue) = self.queue.upgrade().filter(|_| self.read_count == READ_COUNT.get()) else { return };
        let (mut class, mut error, mut traceback) = (null_mut(), null_mut(), null_mut());
        // SAFETY: the interpreter frees objects on an attached thread. The exception is restored unchanged.
        let is_discarded = unsafe {
            ffi::PyErr_Fetch(&raw mut class, &raw mut error, &raw mut traceback);
            let is_discarded = Bound::from_borrowed_ptr_or_opt(Python::assume_attached(), traceback)
                .is_some_and(|traceback| self.is_reading_call(&traceback).unwrap_or(false));
            ffi::PyErr_Restore(class, error, traceback);
            is_discarded
        };
        if is_discarded {
            lock_mutex(&queue).extend(self.item_copy.take());
        }
    }
}
