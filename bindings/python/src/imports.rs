//! The Python objects that this module uses, which `import slotdb` loads.
//!
//! A `PyOnceLock` releases the GIL while it is initialized, and so does an import. A child that another thread forked
//! then would wait for that initialization for ever, so none is left for a later call.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyString, PyType};

use crate::dataclass::Dataclass;

/// Defines [`Dataclasses`] with a field for each class.
macro_rules! define_dataclasses {
    ($($name:ident)+) => {
        #[expect(non_snake_case, reason = "the fields have the names of the classes")]
        pub struct Dataclasses {
            $(pub $name: Dataclass,)+
        }

        impl Dataclasses {
            fn import(py: Python<'_>) -> PyResult<Self> {
                Ok(Self { $($name: Dataclass::import(py, stringify!($name))?,)+ })
            }
        }
    };
}

define_dataclasses! {
    Change ChangeSet Conflict CursorPage FailedCheck IndexInfo InsertReceipt JsonPage KeyVerdict Page Row
    SubscriptionStatus TableInfo Verdict
}

pub struct Imports {
    pub dataclasses: Dataclasses,
    /// The module `slotdb._errors`.
    pub errors: Py<PyModule>,
    pub decimal_class: Py<PyType>,
    pub convert_to_text: Py<PyAny>,
    pub convert_to_float: Py<PyAny>,
    pub convert_to_integer: Py<PyAny>,
    pub format_representation: Py<PyAny>,
    /// Calls the `items` method of its argument.
    pub call_items: Py<PyAny>,
    pub get_running_loop: Py<PyAny>,
    pub dispatchers: Py<PyDict>,
    pub add_dispatcher: Py<PyAny>,
    pub schedule_wakeup: Py<PyAny>,
    pub run_name: Py<PyString>,
    pub opcode_names: Vec<String>,
}

pub fn get_imports(py: Python<'_>) -> PyResult<&'static Imports> {
    static IMPORTS: PyOnceLock<Imports> = PyOnceLock::new();
    let import = |module: &str, name: &str| py.import(module)?.getattr(name);
    IMPORTS.get_or_try_init(py, || {
        Ok(Imports {
            dataclasses: Dataclasses::import(py)?,
            errors: py.import("slotdb._errors")?.unbind(),
            decimal_class: import("decimal", "Decimal")?.cast_into()?.unbind(),
            convert_to_text: import("slotdb._text", "convert_to_text")?.unbind(),
            convert_to_float: import("slotdb._numbers", "convert_to_float")?.unbind(),
            convert_to_integer: import("operator", "index")?.unbind(),
            format_representation: import("builtins", "repr")?.unbind(),
            call_items: import("operator", "methodcaller")?.call1(("items",))?.unbind(),
            get_running_loop: import("asyncio", "get_running_loop")?.unbind(),
            dispatchers: import("slotdb._event_loop", "DISPATCHERS")?.cast_into()?.unbind(),
            add_dispatcher: import("slotdb._event_loop", "add_dispatcher")?.unbind(),
            schedule_wakeup: import("slotdb._event_loop", "schedule_wakeup")?.unbind(),
            run_name: PyString::intern(py, "run").unbind(),
            opcode_names: import("dis", "opname")?.extract()?,
        })
    })
}
