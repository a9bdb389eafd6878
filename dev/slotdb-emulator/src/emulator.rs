//! The in-process emulator.
//!
//! It owns its runtime, so its latencies do not depend on the caller's executor, and it can be
//! started and dropped in synchronous or asynchronous code.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use hyper::http::uri::Authority;
use object_store::aws::AmazonS3Builder;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;

use crate::pipeline::Pipeline;
use crate::{Counters, DistantBucket, EmulatorError, Fault, FaultId, FaultStatus, StorageProfile, server};

const MAX_WORKER_THREADS: usize = 8;

/// The default is an in-memory store on a free loopback port with no added latency.
#[derive(Clone, Debug)]
pub struct EmulatorConfig {
    pub listen_address: SocketAddr,
    pub profile: StorageProfile,
    /// Objects are held in memory if this is `None`.
    pub data_directory: Option<PathBuf>,
    /// Seed of the latency and fault samples.
    pub seed: u64,
    pub distant_buckets: Vec<DistantBucket>,
    /// The access key id whose requests have no latency and no request limit.
    pub unlimited_client: Option<String>,
    /// If there are any, each request is forwarded to these emulators, and the other settings of the store are unused.
    pub shards: Vec<Authority>,
}

impl Default for EmulatorConfig {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
            profile: StorageProfile::None,
            data_directory: None,
            seed: 0,
            distant_buckets: Vec::new(),
            unlimited_client: None,
            shards: Vec::new(),
        }
    }
}

/// A running emulator. Dropping it stops the server.
pub struct Emulator {
    address: SocketAddr,
    pipeline: Arc<Pipeline>,
    stop: CancellationToken,
    thread: Option<JoinHandle<()>>,
}

impl Emulator {
    /// Returns once the emulator accepts connections.
    pub fn start(config: EmulatorConfig) -> Result<Self, EmulatorError> {
        let pipeline = Arc::new(Pipeline::new(&config)?);
        let stop = CancellationToken::new();
        let (address_sender, address_receiver) = mpsc::sync_channel(1);
        let (thread_pipeline, thread_stop) = (pipeline.clone(), stop.clone());
        let run_server = move || match create_runtime(config.listen_address) {
            Ok((runtime, listener, address)) => {
                let _ = address_sender.send(Ok(address));
                runtime.block_on(thread_stop.run_until_cancelled(server::accept_connections(
                    listener,
                    address.ip(),
                    thread_pipeline,
                )));
            }
            Err(error) => drop(address_sender.send(Err(error))),
        };
        let thread =
            thread::Builder::new().name("emulator-accept".into()).spawn(run_server).map_err(EmulatorError::Runtime)?;
        let address = address_receiver.recv().expect("the server thread reports its start-up result")?;
        Ok(Self { address, pipeline, stop, thread: Some(thread) })
    }

    /// Returns the base URL, such as `http://127.0.0.1:41234`.
    pub fn get_endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Applies to requests that arrive from now on.
    pub fn set_profile(&self, profile: StorageProfile) {
        self.pipeline.latency.set_profile(profile);
    }

    /// Offsets the store's clock, as seen in `Last-Modified` and `Date`.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) -> Result<(), EmulatorError> {
        self.pipeline.storage.clock.set_offset_ms(offset_ms)
    }

    pub fn add_fault(&self, fault: Fault) -> Result<FaultId, EmulatorError> {
        self.pipeline.faults.add_fault(fault)
    }

    /// Removes the fault and releases the requests that it blocks.
    pub fn remove_fault(&self, id: FaultId) -> Result<(), EmulatorError> {
        self.pipeline.faults.remove_fault(id)
    }

    /// Removes all faults and releases the requests that they block.
    pub fn clear_faults(&self) {
        self.pipeline.faults.clear_faults();
    }

    pub fn get_fault_status(&self, id: FaultId) -> Result<FaultStatus, EmulatorError> {
        self.pipeline.faults.get_status(id)
    }

    pub fn get_counters(&self) -> Counters {
        self.pipeline.get_counters()
    }

    /// Deletes every object of `bucket`, as the loss of its zone would.
    pub fn empty_bucket(&self, bucket: &str) -> Result<(), EmulatorError> {
        self.pipeline.storage.empty_bucket(bucket).map_err(EmulatorError::EmptyBucket)
    }

    /// Closes the port and all connections, and discards the requests that are not yet applied.
    pub fn shutdown(self) {}
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.stop.cancel();
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

fn create_runtime(address: SocketAddr) -> Result<(Runtime, TcpListener, SocketAddr), EmulatorError> {
    let core_count = thread::available_parallelism().map_or(2, usize::from);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_WORKER_THREADS))
        .thread_name("emulator")
        .enable_all()
        .build()
        .map_err(EmulatorError::Runtime)?;
    let _context = runtime.enter();
    let convert_error = |cause| EmulatorError::Listen { address, cause };
    let listener = server::bind_listener(address).map_err(convert_error)?;
    let bound_address = listener.local_addr().map_err(convert_error)?;
    Ok((runtime, listener, bound_address))
}

/// Returns an `object_store` S3 builder with dummy credentials for the emulator at `endpoint`.
///
/// `access_key_id` is the name by which [`Fault::with_client`] selects this client.
pub fn create_s3_builder(endpoint: &str, bucket: &str, access_key_id: &str) -> AmazonS3Builder {
    AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(true)
        .with_region("us-east-1")
        .with_bucket_name(bucket)
        .with_access_key_id(access_key_id)
        .with_secret_access_key("emulator")
}
