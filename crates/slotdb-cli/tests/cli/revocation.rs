//! A removed token stops working, and the node releases what it held.

use std::io::Write;

use futures::future::join_all;
use serde_json::json;

use crate::access::{add_token, run_security};
use crate::identity::wait_until;
use crate::security::{read_token, run_init};
use crate::token_rights::SecureNode;

async fn wait_until_refused(node: &SecureNode, token: &str) {
    wait_until("the token is refused", async || node.try_connect(token).await.is_err()).await;
}

#[tokio::test]
async fn removal_applies_while_other_files_change_or_are_invalid() {
    let node = SecureNode::start(&["first", "second", "third", "kept"]).await;
    let directory = node.get_directory();
    let [first, second, third, kept, read_only, read_write] =
        ["first", "second", "third", "kept", "read-only", "read-write"].map(|name| read_token(directory, name));

    run_security("remove-token", directory, &["first"]).expect_exit_code(0);
    let mut admin_file = std::fs::File::options().append(true).open(directory.join("admin.token")).unwrap();
    wait_until("the token is refused while the directory keeps changing", async || {
        add_token(directory, &["venue"]);
        writeln!(admin_file, "# edited").unwrap();
        node.try_connect(&first).await.is_err()
    })
    .await;

    std::fs::write(directory.join("node.key"), "invalid").unwrap();
    std::fs::write(directory.join("read-only.token"), format!("{read_only}\nshort\n")).unwrap();
    run_security("remove-token", directory, &["second"]).expect_exit_code(0);
    wait_until_refused(&node, &second).await;

    // An invalid file still revokes the tokens that it has lost.
    std::fs::write(directory.join("read-write.token"), format!("short # {read_write}\n")).unwrap();
    wait_until_refused(&node, &read_write).await;
    run_security("remove-token", directory, &["third"]).expect_exit_code(0);
    writeln!(std::fs::File::options().append(true).open(directory.join("tokens.json")).unwrap(), ",").unwrap();
    wait_until_refused(&node, &third).await;
    for token in [&kept, &read_only] {
        node.try_connect(token).await.unwrap();
    }
    run_security("remove-token", directory, &["kept"]).expect_error("tokens.json: trailing characters");
}

#[test]
fn remove_token_fails_if_another_file_keeps_the_token_valid() {
    let directory = tempfile::tempdir().unwrap();
    run_init(directory.path()).expect_exit_code(0);
    std::fs::write(directory.path().join("admin.token"), add_token(directory.path(), &["shop"])).unwrap();
    run_security("remove-token", directory.path(), &["shop"]).expect_error("admin.token lists it too");
}

#[tokio::test]
async fn removal_ends_open_http_requests() {
    let node = SecureNode::start(&["partner --allow own=write"]).await;
    let (directory, admin) = (node.get_directory(), node.connect("admin").await);
    let tokens = ["partner", "read-write"].map(|name| read_token(directory, name));
    let path = format!("/v1/tables/own/rows?min_position={}&timeout_ms=3600000", admin.get_last_position().0 + 1000);
    let reads = tokens.each_ref().map(|token| tokio::spawn(node.create_request(token, "GET", &path).send()));
    for token in &tokens {
        node.create_request(token, "GET", "/v1/tables").send().await.unwrap().error_for_status().unwrap();
    }

    run_security("remove-token", directory, &["partner"]).expect_exit_code(0);
    std::fs::write(directory.join("read-write.token"), "").unwrap();
    for token in &tokens {
        wait_until_refused(&node, token).await;
    }
    join_all((0..1000).map(|key| admin.transaction().put("own", key, json!({})).commit())).await;
    for read in reads {
        let status = read.await.unwrap().unwrap().status().as_u16();
        assert!([401, 403].contains(&status), "{status}");
    }
}

#[tokio::test]
async fn open_http_requests_survive_added_rights_and_end_at_a_later_loss() {
    let node = SecureNode::start(&["partner --allow own=write"]).await;
    let (directory, admin) = (node.get_directory(), node.connect("admin").await);
    let token = read_token(directory, "partner");
    let send_read = |path: &str| tokio::spawn(node.create_request(&token, "GET", path).send());
    let [short_read, long_read] = [1000, 1_000_000].map(|distance| {
        let min_position = admin.get_last_position().0 + distance;
        send_read(&format!("/v1/tables/own/rows?min_position={min_position}&timeout_ms=3600000"))
    });
    let may_read_other = async || send_read("/v1/tables/other/rows").await.unwrap().unwrap().status().is_success();
    assert!(!may_read_other().await);

    add_token(directory, &["partner", "--allow", "own=write", "--allow", "other=read"]);
    wait_until("the token has the added right", may_read_other).await;
    join_all((0..1000).map(|key| admin.transaction().put("own", key, json!({})).commit())).await;
    assert_eq!(short_read.await.unwrap().unwrap().status(), 200);

    add_token(directory, &["partner", "--replace-rights", "--allow", "other=read"]);
    assert_eq!(long_read.await.unwrap().unwrap().status(), 403);
}
