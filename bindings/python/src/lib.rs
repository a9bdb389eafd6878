//! `slotdb._native`: converts arguments and results, and runs the Rust client's futures.
//!
//! Every request is an [`operation::Operation`], which the Python layer either waits for or awaits
//! on an event loop. Resends, deduplication and read-your-writes stay in the Rust client.

mod arguments;
mod calls;
mod database;
mod dataclass;
mod discarded_items;
mod encoder;
mod errors;
mod event_loop;
mod imports;
mod objects;
mod operation;
mod preload;
mod results;
mod runtime;
mod streams;
mod transaction;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::{
        database::Database,
        discarded_items::ItemGuard,
        event_loop::Dispatcher,
        operation::Operation,
        preload::load_imports,
        streams::{BlockingIterator, Pages, View, Watch},
        transaction::{ReadWriteTransaction, TransactionBuilder},
    };
}
