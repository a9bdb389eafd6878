//! Each fault kind and each filter.

use object_store::ClientOptions;

use super::*;

#[tokio::test]
async fn failed_put_is_stored_only_if_the_fault_follows_the_write() {
    let emulator = start_emulator();
    let store = connect_store(&emulator, "client");
    for (kind, expected_message, is_stored) in [
        (FaultKind::InternalError, "<Code>InternalError", false),
        (FaultKind::SlowDown, "<Code>SlowDown", false),
        (FaultKind::Conflict, "<Code>ConditionalRequestConflict", false),
        (FaultKind::Refuse, "error sending request", false),
        (FaultKind::LostReply, "error sending request", true),
        (FaultKind::ErrorAfterApply, "<Code>InternalError", true),
    ] {
        let key = format!("{kind:?}");
        emulator.add_fault(Fault::new(kind).with_count(1)).unwrap();
        let message = create_object(&store, &key, "body").await.unwrap_err().to_string();
        assert!(message.contains(expected_message), "{kind:?}: {message}");
        assert_eq!(read_object(&store, &key).await.is_some(), is_stored, "{kind:?}");
    }
}

#[tokio::test]
async fn filters_select_by_client_key_and_operation() {
    let emulator = start_emulator();
    let (selected, other) = (connect_store(&emulator, "node/1"), connect_store(&emulator, "node/10"));
    let fault =
        Fault::new(FaultKind::SlowDown).with_client("node/1").with_key_substring("log/").with_operation(Operation::Put);
    let id = emulator.add_fault(fault).unwrap();
    create_object(&selected, "db/log/1", "a").await.unwrap_err();
    create_object(&selected, "db/inbox/1", "b").await.unwrap();
    create_object(&other, "db/log/1", "c").await.unwrap();
    assert_eq!(read_object(&selected, "db/log/1").await.unwrap(), "c");
    assert_eq!(emulator.get_fault_status(id).unwrap().injected_count, 1);
    emulator.remove_fault(id).unwrap();
    create_object(&selected, "db/log/2", "d").await.unwrap();
}

#[tokio::test]
async fn probability_selects_that_share_of_requests() {
    let emulator = start_emulator();
    let store = connect_store(&emulator, "client");
    emulator.add_fault(Fault::new(FaultKind::SlowDown).with_probability(0.25)).unwrap();
    let mut failure_count = 0;
    for index in 0..400 {
        failure_count += u64::from(create_object(&store, &index.to_string(), "").await.is_err());
    }
    assert!((70..130).contains(&failure_count), "{failure_count} failures");
    assert_eq!(emulator.get_counters().object_count, 400 - failure_count);
}

#[tokio::test]
async fn held_put_is_evaluated_at_its_release() {
    let emulator = start_emulator();
    let (stale, successor) = (connect_store(&emulator, "stale"), connect_store(&emulator, "successor"));
    let id = emulator.add_fault(Fault::new(FaultKind::Hold).with_client("stale")).unwrap();
    let take_over = async {
        wait_until(|| emulator.get_fault_status(id).unwrap().blocked_count == 2).await;
        assert_eq!(read_object(&stale, "log/2").await, None);
        create_object(&successor, "log/1", "fence").await.unwrap();
        emulator.remove_fault(id).unwrap();
    };
    let (fenced, unfenced, ()) =
        tokio::join!(create_object(&stale, "log/1", "stale"), create_object(&stale, "log/2", "stale"), take_over);
    assert!(matches!(fenced, Err(Error::AlreadyExists { .. })));
    unfenced.unwrap();
    assert_eq!(read_object(&stale, "log/1").await.unwrap(), "fence");
}

#[tokio::test]
async fn late_put_is_applied_after_its_client_times_out() {
    let emulator = start_emulator();
    let options = ClientOptions::new().with_allow_http(true).with_timeout(Duration::from_secs(2));
    let store = create_builder(&emulator, "client").with_client_options(options).build().unwrap();
    let id = emulator.add_fault(Fault::new(FaultKind::LateApply { delay_ms: 50 })).unwrap();
    let check_blocked = async {
        wait_until(|| emulator.get_fault_status(id).unwrap().blocked_count == 1).await;
        assert_eq!(emulator.get_counters().object_count, 0);
    };
    let (result, ()) = tokio::join!(create_object(&store, "key", "body"), check_blocked);
    result.unwrap_err();
    wait_until(|| emulator.get_counters().object_count == 1).await;
}

#[tokio::test]
async fn hanging_outage_applies_nothing_and_ends_with_the_fault() {
    let emulator = start_emulator();
    let store = connect_store(&emulator, "client");
    let id = emulator.add_fault(Fault::new(FaultKind::Hang)).unwrap();
    let end_outage = async {
        wait_until(|| emulator.get_fault_status(id).unwrap().blocked_count == 2).await;
        emulator.clear_faults();
    };
    let (put, list, ()) =
        tokio::join!(create_object(&store, "key", "body"), store.list_with_delimiter(None), end_outage);
    assert!(put.is_err() && list.is_err());
    assert_eq!(read_object(&store, "key").await, None);
}

#[tokio::test]
async fn delay_combines_with_ignoring_create_only() {
    let emulator = start_emulator();
    let store = connect_store(&emulator, "client");
    create_object(&store, "key", "first").await.unwrap();
    emulator.add_fault(Fault::new(FaultKind::IgnoreCreateOnly)).unwrap();
    emulator.add_fault(Fault::new(FaultKind::Delay { delay_ms: 150 }).with_count(1)).unwrap();
    let start = std::time::Instant::now();
    create_object(&store, "key", "second").await.unwrap();
    assert!(start.elapsed() >= Duration::from_millis(150));
    assert_eq!(read_object(&store, "key").await.unwrap(), "second");
}
