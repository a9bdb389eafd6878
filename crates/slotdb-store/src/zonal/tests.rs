use std::time::Duration;

use futures::future::join_all;
use slotdb_emulator::{Emulator, EmulatorConfig, Fault, FaultKind, Operation};
use slotdb_format::ids::{DatabaseId, EpochId, NodeId, SlotNumber};
use slotdb_format::log::ZonalBucketId;
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};

use super::*;
use crate::bucket::{Bucket, BucketOptions};

const BUCKET_NAMES: [&str; 3] = ["test--az1--x-s3", "test--az2--x-s3", "test--az3--x-s3"];
const DATABASE_ID: DatabaseId = DatabaseId(7);

fn start_emulator() -> Emulator {
    Emulator::start(EmulatorConfig::default()).unwrap()
}

fn open_regional(emulator: &Emulator) -> Bucket {
    let options = BucketOptions::new("s3://test/db").with_endpoint(emulator.get_endpoint());
    let options = BucketOptions { request_timeout: Duration::from_secs(20), ..options };
    Bucket::open(&options.with_credentials("test", "test-secret")).unwrap()
}

fn create_options() -> ZonalOptions {
    ZonalOptions::new(BUCKET_NAMES.map(|name| format!("s3://{name}/db")))
}

async fn register_buckets(emulator: &Emulator) -> (ZonalBuckets, [ZonalBucketId; 3]) {
    let buckets = ZonalBuckets::new(open_regional(emulator));
    let policy = buckets.register(&create_options(), DATABASE_ID).await.unwrap();
    (buckets, policy.quorum.bucket_ids)
}

fn create_name(bucket_id: ZonalBucketId) -> ObjectName {
    let epoch_id = EpochId { claim_slot: SlotNumber(5), node_id: NodeId(1) };
    ObjectName::Zonal { bucket_id, epoch_id, slot_number: SlotNumber(1) }
}

fn create_get(bucket_id: ZonalBucketId) -> StoreRequest {
    StoreRequest::Get(create_name(bucket_id))
}

fn create_put(bucket_id: ZonalBucketId) -> StoreRequest {
    StoreRequest::Put { name: create_name(bucket_id), chunks: vec!["slot".into()], condition: PutCondition::CreateOnly }
}

#[tokio::test]
async fn process_without_the_setting_reaches_the_bucket_of_an_id() {
    let emulator = start_emulator();
    let (configured, [first_id, second_id, _]) = register_buckets(&emulator).await;
    assert_eq!(configured.execute(create_put(first_id)).await, StoreResponse::Done);

    let unconfigured = ZonalBuckets::new(open_regional(&emulator));
    assert!(matches!(unconfigured.execute(create_get(first_id)).await, StoreResponse::Found(_)));
    assert_eq!(unconfigured.execute(create_put(first_id)).await, StoreResponse::ConditionFailed);
    assert_eq!(unconfigured.execute(create_get(second_id)).await, StoreResponse::NotFound);

    let other_database = unconfigured.register(&create_options(), DatabaseId(8)).await.unwrap();
    assert_eq!(unconfigured.execute(create_get(other_database.quorum.bucket_ids[0])).await, StoreResponse::NotFound);
}

#[tokio::test]
async fn id_without_its_url_fails_instead_of_missing() {
    let emulator = start_emulator();
    let (_, [first_id, second_id, _]) = register_buckets(&emulator).await;
    let regional = open_regional(&emulator);
    let [first_path, second_path] = [first_id, second_id].map(|id| format!("zonal-buckets/{:016x}", id.0).into());
    let first_url = regional.get_object(&first_path).await.unwrap().unwrap().bytes;
    regional.put_object(&second_path, vec![first_url], PutCondition::Overwrite).await.unwrap();
    regional.delete_object(&first_path).await.unwrap();
    let buckets = ZonalBuckets::new(regional);
    for request in [create_get(first_id), create_put(first_id), create_get(second_id), create_put(second_id)] {
        assert_eq!(buckets.execute(request).await, StoreResponse::Failed);
    }
    register_buckets(&emulator).await;
    assert_eq!(buckets.execute(create_get(second_id)).await, StoreResponse::NotFound);
}

#[tokio::test]
async fn invalid_settings_are_refused_with_their_cause() {
    let regional = open_regional(&start_emulator());
    for (urls, write_quorum, expected_message) in [
        (["s3://a/x", "s3://b/x", "s3://a/y"], 3, "a is named twice"),
        (["s3://a", "s3://test/other", "s3://c"], 3, "test is the regional bucket"),
        (["s3://a", "gs://b", "s3://c"], 3, "the regional bucket's scheme"),
        (["s3://a", "", "s3://c"], 3, "invalid bucket URL"),
        (["s3://a", "s3://b", "s3://c"], 2, "must be 3"),
    ] {
        let error = ZonalOptions { write_quorum, ..ZonalOptions::new(urls) }.validate(&regional).unwrap_err();
        assert!(error.to_string().contains(expected_message), "{error}");
    }
    assert!(create_options().validate(&Bucket::open(&BucketOptions::new("memory")).unwrap()).is_err());
}

#[tokio::test]
async fn bucket_that_ignores_create_only_gets_no_slot() {
    let emulator = start_emulator();
    let outage = emulator.add_fault(Fault::new(FaultKind::Hang).with_bucket(BUCKET_NAMES[1])).unwrap();
    let (buckets, [first_id, second_id, _]) = register_buckets(&emulator).await;
    assert_eq!(buckets.execute(create_put(first_id)).await, StoreResponse::Done);

    emulator.add_fault(Fault::new(FaultKind::IgnoreCreateOnly).with_bucket(BUCKET_NAMES[1])).unwrap();
    emulator.remove_fault(outage).unwrap();
    assert_eq!(buckets.execute(create_put(second_id)).await, StoreResponse::Failed);
    assert_eq!(buckets.execute(create_get(second_id)).await, StoreResponse::NotFound);
    let error = buckets.register(&create_options(), DATABASE_ID).await.unwrap_err().to_string();
    assert!(error.contains(BUCKET_NAMES[1]) && error.contains("does not enforce create-only"), "{error}");
}

#[tokio::test]
async fn one_bucket_that_refuses_every_request_is_tolerated_and_two_are_not() {
    let emulator = start_emulator();
    for (name, is_tolerated) in BUCKET_NAMES.into_iter().zip([true, false]) {
        let fault = Fault::new(FaultKind::Conflict).with_operation(Operation::CreateSession).with_bucket(name);
        emulator.add_fault(fault).unwrap();
        let result = ZonalBuckets::new(open_regional(&emulator)).register(&create_options(), DATABASE_ID).await;
        assert_eq!(result.is_ok(), is_tolerated, "{result:?}");
    }
}

#[tokio::test]
async fn silent_bucket_holds_a_bounded_number_of_requests() {
    let emulator = start_emulator();
    let (buckets, [first_id, second_id, _]) = register_buckets(&emulator).await;
    emulator.add_fault(Fault::new(FaultKind::Hang).with_bucket(BUCKET_NAMES[0])).unwrap();
    let mut blocked = Box::pin(join_all((0..256).map(|_| Box::pin(buckets.execute(create_get(first_id))))));
    let count_gets = || emulator.get_counters().zonal_operations[&Operation::Get].request_count;
    let probe_count = count_gets();
    while count_gets() < probe_count + 256 {
        tokio::time::sleep(Duration::from_millis(1)).await;
        assert!(futures::poll!(&mut blocked).is_pending());
    }
    assert_eq!(futures::poll!(Box::pin(buckets.execute(create_get(first_id)))), StoreResponse::Failed.into());
    assert_eq!(buckets.execute(create_put(second_id)).await, StoreResponse::Done);
    assert_eq!(buckets.execute(StoreRequest::Get(ObjectName::Floor)).await, StoreResponse::NotFound);
}

#[tokio::test]
async fn requests_carry_a_session_that_is_renewed_in_the_background() {
    let emulator = start_emulator();
    let (buckets, [bucket_id, ..]) = register_buckets(&emulator).await;
    let count_sessions = || emulator.get_counters().get_operation(Operation::CreateSession).request_count;
    assert_eq!(count_sessions(), 3);

    emulator.set_clock_offset_ms(301_000).unwrap();
    assert_eq!(buckets.execute(create_get(bucket_id)).await, StoreResponse::Failed);
    emulator.set_clock_offset_ms(0).unwrap();

    let renewal = emulator.add_fault(Fault::new(FaultKind::Hold).with_operation(Operation::CreateSession)).unwrap();
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(100)).await;
    tokio::time::resume();
    while count_sessions() == 3 {
        assert_eq!(buckets.execute(create_get(bucket_id)).await, StoreResponse::NotFound);
    }
    assert_eq!(buckets.execute(create_get(bucket_id)).await, StoreResponse::NotFound);

    emulator.set_clock_offset_ms(301_000).unwrap();
    emulator.remove_fault(renewal).unwrap();
    let renewed = async { while buckets.execute(create_get(bucket_id)).await != StoreResponse::NotFound {} };
    tokio::time::timeout(Duration::from_secs(20), renewed).await.unwrap();
    assert_eq!(count_sessions(), 4);
}

#[tokio::test]
async fn failed_session_fails_the_request() {
    let emulator = start_emulator();
    let (_, [bucket_id, ..]) = register_buckets(&emulator).await;
    for kind in [FaultKind::Conflict, FaultKind::InternalError] {
        let fault = emulator.add_fault(Fault::new(kind).with_operation(Operation::CreateSession)).unwrap();
        let buckets = ZonalBuckets::new(open_regional(&emulator));
        assert_eq!(buckets.execute(create_get(bucket_id)).await, StoreResponse::Failed);
        assert_eq!(buckets.execute(create_put(bucket_id)).await, StoreResponse::Failed);
        emulator.remove_fault(fault).unwrap();
        assert_eq!(buckets.execute(create_get(bucket_id)).await, StoreResponse::NotFound);
    }
}
