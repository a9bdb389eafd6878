//! Builds, writes and serves this node's segments. None of it runs on a thread that a hold needs.

use std::ops::Range;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::task::SpawnExt;
use futures::{StreamExt, stream};
use slotdb_cluster::wire::requests::{read_from_writer, search_copies};
use slotdb_cluster::{Input, OperationId, SegmentJob};
use slotdb_format::segment::SegmentName;
use slotdb_format::store::StoreResponse;
use slotdb_format::stored::witness::WitnessLocation;
use slotdb_lsm::compaction::Spawner;
use slotdb_store::{ObjectClient, SegmentFetcher, SegmentRepair, start_threads};

use crate::NodeError;
use crate::context::Context;
use crate::former_writers::FormerWriters;
use crate::inputs::Event;
use crate::value_recovery::recover_values;

pub struct Segments {
    context: Arc<Context>,
    fetcher: Arc<SegmentFetcher>,
    /// A node that writes no segment starts no thread.
    threads: Option<Spawner>,
}

impl Segments {
    pub fn new(context: Arc<Context>, fetcher: Arc<SegmentFetcher>) -> Self {
        let peer_client = context.peer_client.clone();
        fetcher.set_peers(Box::new(move |name, range| {
            read_from_writer(&*peer_client, name, range, |timeout| async move { tokio::time::sleep(timeout).await })
        }));
        let (peer_client, weak_context) = (context.peer_client.clone(), Arc::downgrade(&context));
        let (writers, runtime) = (FormerWriters::new(peer_client.clone()), context.runtimes.background.clone());
        context.spawn_task(&runtime, writers.clone().follow_members());
        context.spawn_task(&runtime, recover_values(context.clone(), fetcher.clone()));
        let request_timeout = context.options.bucket.get_request_timeout();
        fetcher.set_copy_search(Box::new(move |name, range| {
            let former = runtime.spawn(writers.clone().read_copy(name, range.clone(), request_timeout));
            let former = stream::once(former).filter_map(async |result| result.ok().flatten());
            let mirrored = stream::once(read_from_mirror(weak_context.clone(), name, range.clone()));
            let cached =
                search_copies(&*peer_client, name, range, |timeout| async move { tokio::time::sleep(timeout).await });
            stream::select(stream::select(cached, former), mirrored.filter_map(async |copy| copy.map(Ok))).boxed()
        }));
        Self { context, fetcher, threads: None }
    }

    pub fn start_job(&mut self, job: SegmentJob) {
        if self.threads.is_none() {
            let (context, segments) = (self.context.clone(), self.fetcher.clone());
            let repair = async move {
                SegmentRepair::new(
                    ObjectClient::from_bucket(&context.options.bucket),
                    segments,
                    context.identity.database_id,
                    false,
                )
                .run_rounds(|| context.identity.seal.get().is_some())
                .await
            };
            self.context.spawn_task(&self.context.runtimes.background, repair);
        }
        let threads = match self.threads.take().map_or_else(|| start_threads("segment"), Ok) {
            Ok(threads) => self.threads.insert(threads),
            Err(error) => return self.context.stop(Err(NodeError::Internal(error.to_string()))),
        };
        let context = self.context.clone();
        let task = async move {
            match std::panic::catch_unwind(AssertUnwindSafe(|| job.execute())) {
                Ok(result) => context.inputs.push_completion(Event::Input(Input::SegmentBuilt(result))),
                Err(_) => context.stop(Err(NodeError::Internal("the job of a segment panicked".to_owned()))),
            }
        };
        threads.spawn(task).expect("a spawner accepts tasks while it exists");
    }

    /// The cache has the segment before any reference to it exists.
    pub fn start_put(&self, operation_id: OperationId, name: SegmentName, object: Bytes) {
        let (context, fetcher) = (self.context.clone(), self.fetcher.clone());
        self.context.spawn_essential_task(&self.context.runtimes.background, "segment", async move {
            let put = context.options.bucket.put_segment(name, object.clone());
            let response = context.statistics.store_requests.measure_request("segment_put", put).await;
            if response == StoreResponse::Done {
                fetcher.insert_segment(name, object);
            }
            context.inputs.push_completion(Event::Input(Input::Store { operation_id, response }));
        });
    }
}

/// A synchronous mirror has a copy of each segment. An outage of the mirror must stop no checkpoint, so it gives `None`.
async fn read_from_mirror(context: Weak<Context>, name: SegmentName, range: Range<u64>) -> Option<Bytes> {
    let context = context.upgrade()?;
    let client = context.mirror_client.lock().clone()?;
    let open_timeout = context.options.bucket.get_request_timeout();
    // The threads of a flush have no sockets.
    let task = context.runtimes.background.spawn(async move {
        let mirror = tokio::time::timeout(open_timeout, client.open_for_writes(WitnessLocation::Mirror)).await;
        mirror.ok()?.ok()?.bucket.get_segment_range(name, range).await
    });
    drop(context);
    task.await.ok()?
}
