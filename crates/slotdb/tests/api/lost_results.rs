//! A verdict whose results have left the history says so.

use std::time::Duration;

use slotdb::json::JsonVerdict;
use slotdb::{Database, Error, KeyVerdict};

use crate::cluster::{Cluster, TIMEOUT};

#[tokio::test]
async fn every_report_of_a_purged_commit_says_that_its_results_are_lost() -> Result<(), Error> {
    let mut cluster =
        Cluster::start_with_options(1, |options| options.tuning.layer_age = Duration::from_millis(100)).await;
    let increment =
        |database: &Database| database.transaction().idempotency_key("count").increment("rows", 1, "count", 7);
    let delete = |database: &Database| database.transaction().idempotency_key("delete").delete("rows", 2);
    let (writer, administrator) = (cluster.connect().await, cluster.database.clone());
    let first = increment(&writer).commit().await?;
    assert!(!first.are_results_lost && delete(&administrator).commit().await?.is_committed());
    let position = administrator.start_purge(None).await?;
    let wait_for_purge = async {
        while administrator.get_retention().await.unwrap().oldest_position < position {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_purge).await.unwrap();
    cluster.replace_leader().await;

    let database = cluster.connect().await;
    let verdicts: [KeyVerdict; 4] = [
        increment(&database).commit().await?.into(),
        database.resolve_intent(first.intent_id).await?.into(),
        database.resolve_key("count").await?.into(),
        database.lookup_key("count").await?.unwrap(),
    ];
    for verdict in verdicts {
        let expected = serde_json::json!({"outcome": "committed", "position": first.position, "results_lost": true});
        assert_eq!(serde_json::json!(JsonVerdict::from(verdict)), expected);
    }
    assert!(!delete(&database).commit().await?.are_results_lost);
    assert!(!database.lookup_key("delete").await?.unwrap().are_results_lost);
    Ok(())
}
