//! Commands beside a leader that writes slots faster than they read them. Time is simulated.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use slotdb_backup::verify_database;
use slotdb_backup::{check_sealable, find_log_goal, seal_database};
use slotdb_checkpoint::{CheckpointBucket, publish_record, read_newest};
use slotdb_format::codec::FORMAT_VERSION;
use slotdb_format::ids::{EpochId, NodeId, Position, SlotNumber};
use slotdb_format::log::DatabaseSeal;
use slotdb_format::log::{Entry, EpochHeader, LogHead, SealedBatch, Slot};
use slotdb_format::store::{ObjectName, PutCondition};
use slotdb_format::time::Timestamp;
use slotdb_store::ObjectClient;

const SLOT_INTERVAL: Duration = Duration::from_millis(5);
/// At most 128 slots are read at once, so a reader gains nothing on the leader.
const GET_LATENCY: Duration = Duration::from_millis(900);
/// A command that has not ended by then is chasing the leader.
const MAX_SLOT_COUNT: u64 = 30_000;

/// Each slot has one new entry.
struct Leader {
    store: Arc<dyn ObjectStore>,
    head: LogHead,
    /// Caps `complete_below`, as a PUT in flight does.
    max_complete_below: SlotNumber,
    is_copying_zonal_batches: bool,
}

impl Leader {
    async fn start() -> Self {
        let (store, max_complete_below) = (Arc::new(InMemory::new()), SlotNumber(u64::MAX));
        let mut leader = Self { store, head: LogHead::default(), max_complete_below, is_copying_zonal_batches: false };
        leader.write_slots(1000).await;
        leader
    }

    fn create_distant_client(&self) -> ObjectClient {
        let throttle = ThrottleConfig { wait_get_per_call: GET_LATENCY, ..ThrottleConfig::default() };
        ObjectClient::new(Arc::new(ThrottledStore::new(self.store.clone(), throttle)))
    }

    /// Returns `false` if it meets a foreign slot.
    async fn write_slots(&mut self, slot_count: u64) -> bool {
        let client = ObjectClient::new(self.store.clone());
        for _ in 0..slot_count {
            let (slot_number, start) = (SlotNumber(self.head.position.0), self.head);
            let epoch_id = EpochId { claim_slot: SlotNumber(0), node_id: NodeId(1) };
            let entries = vec![Entry { origin: None, effects: Default::default() }];
            let zonal_slot = self.is_copying_zonal_batches.then_some(slot_number);
            let batch = SealedBatch::seal_with_zonal_slot(epoch_id, zonal_slot, start, Timestamp(1), entries);
            let complete_below = slot_number.min(self.max_complete_below);
            let (header, batches) =
                (EpochHeader { slot_number, epoch_id, window: 1, complete_below }, vec![batch.encoded.clone()]);
            let (leader_address, format_version) = (String::new(), FORMAT_VERSION);
            let slot = match slot_number.0 {
                0 => Slot::Claim {
                    role: Default::default(),
                    header,
                    start,
                    leader_address,
                    format_version,
                    predecessor: None,
                    zonal: None,
                    batches,
                },
                _ => Slot::Data { header, batches },
            };
            let path = ObjectName::Slot(slot_number).to_string();
            if client.put_object(&path, slot.encode().concat().into(), PutCondition::CreateOnly).await.is_err() {
                return false;
            }
            self.head = batch.get_head();
            tokio::time::sleep(SLOT_INTERVAL).await;
        }
        true
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_ends_after_the_writes_that_preceded_it() {
    let mut leader = Leader::start().await;
    let (client, start_position) = (leader.create_distant_client(), leader.head.position);
    let report = tokio::select! {
        report = verify_database(&client) => report.unwrap(),
        _ = leader.write_slots(MAX_SLOT_COUNT) => panic!("the scan has not ended"),
    };
    assert_eq!(report.problems, []);
    assert!(*report.log_positions.unwrap().end() >= start_position);
}

#[tokio::test(start_paused = true)]
async fn only_a_batch_that_is_proven_to_be_new_is_a_goal() {
    let mut leader = Leader::start().await;
    let mut goal = tokio::spawn(find_log_goal(ObjectClient::new(leader.store.clone())));
    leader.max_complete_below = SlotNumber(leader.head.position.0 - 1);
    leader.write_slots(1000).await;
    (leader.max_complete_below, leader.is_copying_zonal_batches) = (SlotNumber(u64::MAX), true);
    leader.write_slots(1000).await;
    leader.is_copying_zonal_batches = false;
    let position: Position = tokio::select! {
        position = &mut goal => position.unwrap(),
        _ = leader.write_slots(MAX_SLOT_COUNT) => panic!("the search has not ended"),
    };
    assert!((Position(3001)..=leader.head.position).contains(&position), "{position}");
}

#[tokio::test(start_paused = true)]
async fn a_database_is_sealable_before_the_first_checkpoint_after_its_upgrade() {
    let mut leader = Leader::start().await;
    let client = leader.create_distant_client();
    let mut record = read_newest(&client).await.unwrap().record;
    (record.number, record.cursor.window) = (record.number.next(), 1);
    assert_eq!(record.cursor.get_claim_format_version(), Some(2));
    publish_record(&client, record, PutCondition::CreateOnly).await.unwrap().unwrap();
    tokio::select! {
        result = check_sealable(&client) => assert_eq!(result.unwrap(), None),
        _ = leader.write_slots(MAX_SLOT_COUNT) => panic!("the check has not ended"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_seal_stops_a_leader_that_it_cannot_overtake() {
    let mut leader = Leader::start().await;
    let (client, seal) = (leader.create_distant_client(), DatabaseSeal { successor: None });
    let write_slots = async { assert!(!leader.write_slots(MAX_SLOT_COUNT).await, "the leader was not stopped") };
    let (result, ()) = tokio::join!(seal_database(&client, &seal), write_slots);
    assert_eq!(result.unwrap(), (seal, leader.head.position));
}
