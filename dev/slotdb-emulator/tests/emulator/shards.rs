use futures::StreamExt;

use super::*;

fn start_router(shards: &[Emulator]) -> Emulator {
    let shards = shards.iter().map(|shard| shard.get_address().to_string().parse().unwrap()).collect();
    Emulator::start(EmulatorConfig { shards, ..EmulatorConfig::default() }).unwrap()
}

#[tokio::test]
async fn two_routers_present_their_shards_as_one_store() {
    let shards = [start_emulator(), start_emulator(), start_emulator()];
    let routers = [start_router(&shards), start_router(&shards)];
    let [first, second] = routers.each_ref().map(|router| connect_store(router, "client"));
    // Each of the two shards with tables needs two pages.
    let mut keys = vec!["db/lease".to_owned(), "db/log/1".to_owned()];
    keys.extend((0..2_500).map(|index| format!("db/tables/{index:04}")));
    for key in &keys {
        create_object(&first, key, key).await.unwrap();
    }
    let object_counts = shards.each_ref().map(|shard| shard.get_counters().object_count);
    assert!(object_counts[0] == 2 && object_counts[1..].iter().all(|&count| count > 1_000), "{object_counts:?}");

    for key in &keys[..10] {
        assert!(matches!(create_object(&second, key, "").await, Err(Error::AlreadyExists { .. })));
        assert_eq!(read_object(&second, key).await.unwrap(), key);
        assert_eq!(second.head(&Path::from(&**key)).await.unwrap().size, key.len() as u64);
    }
    assert_eq!(list_keys(&second).await, keys);
    let directories = second.list_with_delimiter(Some(&"db".into())).await.unwrap().common_prefixes;
    assert_eq!(directories, ["db/log", "db/tables"].map(Path::from));

    let deleted_paths = futures::stream::iter(keys.split_off(1)).map(|key| Ok(Path::from(key))).boxed();
    second.delete_stream(deleted_paths).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(list_keys(&first).await, keys);
}

#[tokio::test]
async fn a_listing_fails_if_one_shard_does() {
    let shards = [start_emulator(), start_emulator()];
    let router = start_router(&shards);
    shards[1].add_fault(Fault::new(FaultKind::Refuse)).unwrap();
    let error = connect_store(&router, "client").list(None).try_collect::<Vec<_>>().await.unwrap_err();
    assert!(error.to_string().contains(&format!("shard {} did not answer", shards[1].get_address())), "{error}");
}
