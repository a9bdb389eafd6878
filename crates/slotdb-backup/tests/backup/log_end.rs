//! The lease and `resume-slot` both show how far the log reached, and either may be damaged, outdated or absent.

use bytes::Bytes;
use slotdb_backup::{back_up_database, verify_database};
use slotdb_checkpoint::CheckpointBucket;
use slotdb_format::ids::SlotNumber;
use slotdb_format::store::{ObjectName, PutCondition};
use slotdb_format::stored::lease::encode_lease_without_holder;
use slotdb_store::{Bucket, BucketOptions, ObjectClient};
use slotdb_test_database::TestDatabase;

async fn put_object(database: &TestDatabase, name: ObjectName, bytes: Bytes) {
    database.client.put_object(&name.to_string(), bytes, PutCondition::Overwrite).await.unwrap();
}

#[tokio::test]
async fn damaged_lease_does_not_stop_a_backup() {
    let mut database = TestDatabase::create().await;
    database.write_batches(3).await;
    put_object(&database, ObjectName::Lease, "damaged".into()).await;
    let destination = ObjectClient::from_bucket(&Bucket::open(&BucketOptions::new("memory")).unwrap());
    let summary = back_up_database(&database.client, &destination, None, &drop).await.unwrap();
    assert_eq!(summary.last_position, database.cursor.head.position);
}

#[tokio::test]
async fn either_record_shows_that_the_last_slot_is_missing() {
    let other_objects = [None, Some("damaged".into()), Some(encode_lease_without_holder(SlotNumber(0), None))];
    for [name, other_name] in [[ObjectName::Lease, ObjectName::ResumeSlot], [ObjectName::ResumeSlot, ObjectName::Lease]]
    {
        for other_object in other_objects.clone() {
            let mut database = TestDatabase::create().await;
            database.write_batches(3).await;
            let resume_slot = database.cursor.resume_slot;
            put_object(&database, name, encode_lease_without_holder(resume_slot, None)).await;
            let other_problem_count = usize::from(other_object == Some("damaged".into()));
            if let Some(bytes) = other_object {
                put_object(&database, other_name, bytes).await;
            }
            let problems = verify_database(&database.client).await.unwrap().problems;
            assert_eq!(problems.len(), other_problem_count, "{problems:?}");
            assert!(problems.iter().all(|problem| problem.to_string().contains(&other_name.to_string())));

            let last_path = ObjectName::Slot(SlotNumber(resume_slot.0 - 1)).to_string();
            database.client.delete_objects(vec![last_path.clone()]).await.unwrap();
            let problems = verify_database(&database.client).await.unwrap().problems;
            assert_eq!(problems.len(), other_problem_count + 1, "{name}: {problems:?}");
            assert!(problems[0].to_string().contains(&last_path), "{name}: {problems:?}");
        }
    }
}
