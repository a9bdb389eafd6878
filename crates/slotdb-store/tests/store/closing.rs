//! A writer that loses its duty in mid-flush closes the engine without an error in the log.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use parking_lot::Mutex;
use slotdb_checkpoint::{CheckpointRecord, Engine};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::StateKey;
use slotdb_store::ObjectClient;

use crate::database::create_engine;

/// Keeps the errors of SlateDB's flush tasks, from every test of this process.
struct FlushErrors(Mutex<Vec<String>>);

static FLUSH_ERRORS: FlushErrors = FlushErrors(Mutex::new(Vec::new()));

impl log::Log for FlushErrors {
    fn enabled(&self, _metadata: &log::Metadata<'_>) -> bool {
        true
    }

    fn log(&self, record: &log::Record<'_>) {
        self.0.lock().extend(Some(record.args().to_string()).filter(|message| message.contains("l0_")));
    }

    fn flush(&self) {}
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoning_a_slow_upload_logs_no_error() {
    log::set_logger(&FLUSH_ERRORS).unwrap();
    log::set_max_level(log::LevelFilter::Warn);
    let abandon_upload = async |upload_ms| {
        let throttle = ThrottleConfig { wait_put_per_call: Duration::from_millis(upload_ms), ..Default::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), throttle));
        let (mut engine, parent) = (create_engine(&ObjectClient::new(store.clone())), CheckpointRecord::default());
        let changes = vec![(StateKey { keyspace: KeyspaceId(16), key: "key".into() }, None)];
        let _ = tokio::time::timeout(Duration::from_millis(300), engine.write_changes(&parent, changes)).await;
        drop(engine);
        // The session holds the store until it has closed.
        while Arc::strong_count(&store) > 1 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let uploads = futures::future::join_all((0..40).map(|step| abandon_upload(2500 + step % 4 * 400)));
    tokio::time::timeout(Duration::from_secs(120), uploads).await.unwrap();
    assert_eq!(*FLUSH_ERRORS.0.lock(), [""; 0]);
}
