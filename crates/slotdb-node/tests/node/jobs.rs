//! Merges on other nodes than the checkpointer, with the default sizes.

use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use slotdb::{JobStatistics, Value};

use super::*;

const ROWS_PER_ROUND: i64 = 64;

/// 128 KiB that cannot be compressed.
fn create_value(key: i64) -> Value {
    let mut bytes = vec![0; 128 << 10];
    StdRng::seed_from_u64(key as u64).fill_bytes(&mut bytes);
    bytes.into()
}

/// The keys of all rounds alternate, so a merge rewrites every table.
fn iter_keys(round: i64) -> impl Iterator<Item = i64> {
    (0..ROWS_PER_ROUND).map(move |index| index * 1000 + round)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_merges_for_the_checkpointer_and_the_leader_runs_no_job() {
    let emulator = start_emulator();
    let start_node = |_| {
        let mut options = create_options(&emulator);
        options.tuning.layer_age = Duration::from_millis(200);
        start_node(options)
    };
    let nodes = try_join_all((0..4).map(start_node)).await.unwrap();
    let leader_index = wait_for_leader(&nodes).await;
    let clients = futures::future::join_all(nodes.chunks(1).map(connect_client)).await;
    let (database, mut round_count, mut jobs) = (&clients[leader_index], 0, Vec::<JobStatistics>::new());
    wait_until("a node that has sent no job has merged", async || {
        if round_count < 16 {
            let put_row = |key| database.transaction().put(TABLE, key, create_value(key)).commit();
            try_join_all(iter_keys(round_count).map(put_row)).await.unwrap();
            round_count += 1;
            let is_flushed =
                async || nodes[0].get_status().await.unwrap().checkpoint_position >= database.get_last_position();
            wait_until("a checkpoint has the round", is_flushed).await;
        }
        let reports = try_join_all(clients.iter().map(|client| client.get_statistics(Vec::new()))).await.unwrap();
        jobs = reports.iter().map(|report| report.jobs).collect();
        jobs.iter().any(|jobs| jobs.merge_count > 0 && jobs.sent_count == 0)
    })
    .await;
    assert!(jobs.iter().any(|jobs| jobs.sent_count > 0), "{jobs:?}");
    assert_eq!(jobs[leader_index], JobStatistics::default());

    // The checkpoint of a later write includes the merge.
    assert!(database.transaction().delete(TABLE, -1).commit().await.unwrap().is_committed());
    let is_flushed =
        async || nodes[leader_index].get_status().await.unwrap().checkpoint_position >= database.get_last_position();
    wait_until("a later checkpoint is open", is_flushed).await;
    for round in 0..round_count {
        let rows = try_join_all(iter_keys(round).map(|key| database.get(TABLE, key))).await.unwrap();
        assert!(
            rows.into_iter().map(|lookup| lookup.row.unwrap().value).eq(iter_keys(round).map(create_value)),
            "round {round}"
        );
    }
}
