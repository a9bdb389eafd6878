//! The control API, the counters and the life cycle.

use std::time::{SystemTime, UNIX_EPOCH};

use slotdb_emulator::{EmulatorClient, EmulatorError, FaultId, OperationCounters};

use super::*;

#[tokio::test]
async fn client_controls_the_emulator_during_an_outage() {
    let emulator = start_emulator();
    let store = connect_store(&emulator, "client");
    let client = EmulatorClient::new(&emulator.get_endpoint()).unwrap();
    let id = client.add_fault(Fault::new(FaultKind::Refuse)).await.unwrap();
    create_object(&store, "key", "body").await.unwrap_err();
    assert_eq!(client.get_fault_status(id).await.unwrap().injected_count, 1);
    client.set_clock_offset_ms(-3_600_000).await.unwrap();
    client.set_profile(StorageProfile::Brief).await.unwrap();
    client.remove_fault(id).await.unwrap();

    let start = SystemTime::now();
    create_object(&store, "key", "body").await.unwrap();
    assert!(start.elapsed().unwrap() >= Duration::from_millis(30));
    let modified = store.head(&Path::from("key")).await.unwrap().last_modified;
    let age_seconds = start.duration_since(UNIX_EPOCH).unwrap().as_secs() as i64 - modified.timestamp();
    assert!((3_540..=3_600).contains(&age_seconds), "{age_seconds}");
    assert_eq!(store.list_with_delimiter(None).await.unwrap().objects[0].last_modified, modified);
    assert_eq!(client.get_counters().await.unwrap(), emulator.get_counters());
}

#[tokio::test]
async fn invalid_commands_name_their_cause() {
    let emulator = start_emulator();
    let client = EmulatorClient::new(&emulator.get_endpoint()).unwrap();
    let fault = Fault::new(FaultKind::Hold).with_probability(f64::NAN);
    for (error, expected) in [
        (client.add_fault(fault).await.unwrap_err(), "probability NaN"),
        (client.remove_fault(FaultId(7)).await.unwrap_err(), "id 7"),
        (client.set_clock_offset_ms(i64::MIN).await.unwrap_err(), "offset_ms"),
        (EmulatorClient::new("localhost").unwrap_err(), "http://HOST:PORT"),
    ] {
        assert!(error.to_string().contains(expected), "{error}");
    }
    let body = r#"{"command":"add_fault","fault":{"kind":"hold","clinet":"a"}}"#;
    let request = format!("POST /_emulator HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    assert!(send_raw_request(&emulator, &request).await.contains("unknown field `clinet`"));
}

#[tokio::test]
async fn counters_track_requests_bytes_and_objects() {
    let emulator = start_emulator();
    let store = connect_store(&emulator, "client");
    create_object(&store, "db/log/1", "12345").await.unwrap();
    create_object(&store, "db/log/1", "123").await.unwrap_err();
    create_object(&store, "db/inbox/1", "1234567").await.unwrap();
    store.put(&Path::from("db/log/1"), "1234".into()).await.unwrap();
    store.get_range(&Path::from("db/log/1"), 1..3).await.unwrap();
    store.delete(&Path::from("db/inbox/1")).await.unwrap();
    store.list_with_delimiter(Some(&Path::from("db/log"))).await.unwrap();

    let counters = emulator.get_counters();
    let expected = OperationCounters { request_count: 3, error_count: 1, received_bytes: 12, sent_bytes: 0 };
    assert_eq!(counters.get_directory_operation("db/log", Operation::Put), expected);
    assert_eq!(counters.get_directory_operation("db/log", Operation::List).request_count, 1);
    assert_eq!(counters.get_operation(Operation::Put).received_bytes, 19);
    assert_eq!(counters.get_operation(Operation::Get).sent_bytes, 2);
    assert_eq!(counters.count_put_class_requests(), 5);
    assert_eq!((counters.object_count, counters.object_bytes), (1, 4));
}

#[tokio::test]
async fn shutdown_closes_connections_and_a_used_port_is_an_error() {
    let emulator = start_emulator();
    let config = EmulatorConfig { listen_address: emulator.get_address(), ..EmulatorConfig::default() };
    assert!(matches!(Emulator::start(config), Err(EmulatorError::Listen { .. })));

    let store = connect_store(&emulator, "client");
    let id = emulator.add_fault(Fault::new(FaultKind::Hold)).unwrap();
    let stop = async {
        wait_until(|| emulator.get_fault_status(id).unwrap().blocked_count == 1).await;
        emulator.shutdown();
    };
    tokio::join!(create_object(&store, "key", "body"), stop).0.unwrap_err();
}
