//! Every HTTP status and a lost reply, on the real client: a write that the store rejected never counts as written.

use futures::{StreamExt, stream};
use slotdb_backup::{back_up_database, verify_database};
use slotdb_checkpoint::{CheckpointBucket, read_newest};
use slotdb_format::ids::SlotNumber;
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_test_database::{RETENTION, TestDatabase, create_checkpointer};

use crate::proxy::{Failure, Proxy, Request, open_bucket};
use crate::retries::{create_client, create_source, start_emulator};

const STATUSES: [u16; 16] = [301, 304, 307, 400, 401, 403, 404, 405, 408, 409, 412, 416, 429, 500, 501, 503];

/// Fails the first PUT whose path contains `path_part`.
pub fn fail_first_put(path_part: &'static str, failure: Failure) -> impl FnMut(usize, &Request) -> Option<Failure> {
    let mut failure = Some(failure);
    move |_, request| failure.take_if(|_| request.method == "PUT" && request.path.contains(path_part))
}

/// The simulation injects the results that this test allows, so together they cover every status.
#[tokio::test]
async fn no_error_status_counts_as_a_write_an_absent_object_or_an_empty_listing() {
    let (emulator, name) = (start_emulator(), ObjectName::Slot(SlotNumber(1)));
    for status in STATUSES {
        let proxy = Proxy::start(&emulator, move |_, _| Some(Failure::Status(status))).await;
        let bucket = proxy.open_bucket("source");
        let version = slotdb_format::store::ObjectVersion { etag: Some("1".to_owned()), version: None };
        for condition in [PutCondition::CreateOnly, PutCondition::IfMatch(version), PutCondition::Overwrite] {
            let response = bucket.execute(StoreRequest::Put { name, chunks: vec!["x".into()], condition }).await;
            assert!(
                matches!(response, StoreResponse::Failed | StoreResponse::ConditionFailed),
                "{status}: {response:?}"
            );
        }
        for request in [StoreRequest::Get(name), StoreRequest::Delete(name), StoreRequest::ListInbox] {
            assert_eq!(bucket.execute(request.clone()).await, StoreResponse::Failed, "{status} for {request:?}");
        }
    }
}

#[tokio::test]
async fn a_deletion_that_reports_success_has_deleted() {
    let emulator = start_emulator();
    let run_case = async |status| {
        let proxy = Proxy::start(&emulator, move |index, _| (index == 0).then_some(Failure::Status(status))).await;
        let (path, client) = (format!("objects/{status}"), create_client(&open_bucket(&emulator.get_endpoint(), "db")));
        client.put_object(&path, "x".into(), PutCondition::Overwrite).await.unwrap();
        let result = create_client(&proxy.open_bucket("db")).delete_objects(vec![path.clone()]).await;
        assert_eq!(result.is_ok(), client.get_object(&path).await.unwrap().is_none(), "status {status}");
    };
    stream::iter(STATUSES).for_each_concurrent(None, run_case).await;
}

#[tokio::test]
async fn a_checkpoint_is_reported_as_published_exactly_if_it_is_complete_and_the_floor_names_it() {
    let emulator = start_emulator();
    let failures = STATUSES.map(Failure::Status).into_iter().chain([Failure::LostReply]);
    let cases =
        failures.flat_map(|failure| ["/tables/", "/archive/", "/checkpoints/", "/floor"].map(|path| (path, failure)));
    let run_case = async |(case_index, (path_part, failure))| {
        let prefix = format!("case-{case_index}");
        let mut database =
            TestDatabase::create_in(open_bucket(&emulator.get_endpoint(), &prefix).get_object_store()).await;
        database.write_batches(2).await;
        let proxy = Proxy::start(&emulator, fail_first_put(path_part, failure)).await;
        let client = create_client(&proxy.open_bucket(&prefix));
        database.checkpointer = create_checkpointer(&client, Default::default(), RETENTION);

        let is_reported = matches!(database.publish_through(&client).await, Ok(Some(_)));
        let is_published = read_newest(&database.client).await.unwrap().record.cursor == database.cursor;
        assert_eq!(is_reported, is_published, "{failure:?} for {path_part}");
        assert_eq!(verify_database(&database.client).await.unwrap().problems, [], "{failure:?} for {path_part}");
        assert_eq!(database.publish_through(&client).await.unwrap().is_some(), !is_published);
        database.assert_recoverable().await;
    };
    stream::iter(cases.enumerate()).for_each_concurrent(8, run_case).await;
}

#[tokio::test]
async fn a_backup_with_a_rejected_put_fails() {
    let (emulator, database) = create_source().await;
    for (index, path_part) in ["/floor", "/archive/", "/tables/", "/lease", "/checkpoints/"].into_iter().enumerate() {
        let proxy = Proxy::start(&emulator, fail_first_put(path_part, Failure::Status(412))).await;
        let destination = create_client(&proxy.open_bucket(&format!("copy-{index}")));
        let error = back_up_database(&database.client, &destination, None, &drop).await.expect_err(path_part);
        assert!(error.to_string().contains(&path_part[1..]), "{error}");
    }
}
