//! A client whose nodes are replaced by nodes at other addresses.

use std::time::Duration;

use slotdb::{ConnectOptions, Database, Error, RefusalReason, TableOptions};

use crate::cluster::{Cluster, TIMEOUT, start_node};
use crate::proxy::Proxy;

async fn connect_with(address: String, options: ConnectOptions) -> Database {
    let database = Database::connect_with_options([address], ConnectOptions { timeout: TIMEOUT, ..options });
    database.await.unwrap()
}

/// Adds a node, and stops the oldest one once `database` has had a response from after the join.
async fn replace_oldest_node(cluster: &mut Cluster, database: &Database) {
    cluster.nodes.push(start_node(&cluster.emulator, |_| {}).await);
    while cluster.nodes[0].get_status().await.unwrap().follower_count == 0 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let name = format!("t{}", cluster.nodes[1].get_address().port());
    database.create_table(&name, TableOptions::default()).await.unwrap();
    cluster.nodes.remove(0).shutdown().await.unwrap();
}

#[tokio::test]
async fn client_follows_replaced_nodes_unless_it_is_pinned_or_would_send_a_token_in_clear_text() {
    let mut cluster = Cluster::start(1).await;
    let address = cluster.get_addresses().remove(0);
    let database = connect_with(address.clone(), ConnectOptions::default()).await;
    let pinned = connect_with(address.clone(), ConnectOptions { discover_nodes: false, ..Default::default() }).await;
    let with_token = connect_with(address, ConnectOptions { token: Some("t".repeat(32)), ..Default::default() }).await;
    replace_oldest_node(&mut cluster, &database).await;
    for client in [pinned, with_token] {
        let result = client.with_timeout(Duration::from_secs(1)).get_status().await;
        assert!(matches!(result, Err(Error::Refused(RefusalReason::Unavailable(_)))), "{result:?}");
    }
    for _ in 0..2 {
        replace_oldest_node(&mut cluster, &database).await;
    }
    assert_eq!(database.get_status().await.unwrap().address, cluster.get_addresses()[0]);
}

#[tokio::test]
async fn client_does_not_use_an_advertised_address_of_another_database() {
    let other = Cluster::start(1).await;
    let advertised = other.get_addresses().remove(0);
    let cluster = Cluster::start_with_options(1, |options| options.advertise_address = Some(advertised.clone())).await;
    let proxy = Proxy::start(cluster.nodes[0].get_address()).await;
    let database = connect_with(proxy.address.clone(), ConnectOptions::default()).await;
    let database_id = database.get_status().await.unwrap().database_id;
    proxy.set_silent(true);
    let result = database.with_timeout(Duration::from_secs(6)).get_status().await;
    assert!(matches!(result, Err(Error::Refused(RefusalReason::Unavailable(_)))), "{result:?}");
    proxy.set_silent(false);
    assert_eq!(database.get_status().await.unwrap().database_id, database_id);
}
