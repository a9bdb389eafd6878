//! Conditional and compressed reads.

use std::io::Read;

use serde_json::{Value, json};

use crate::cluster::{Cluster, expect_status};

/// The status and the entity tag of a GET that sends `known_tag`.
async fn poll_path(cluster: &Cluster, node_index: usize, path: &str, known_tag: &str) -> (u16, String) {
    let request = cluster.create_request(node_index, &format!("GET /v1/tables/t/{path}"));
    let response = request.header("If-None-Match", format!("\"other\", {known_tag}")).send().await.unwrap();
    let (status, tag) = (response.status().as_u16(), response.headers()["etag"].to_str().unwrap().to_owned());
    assert_eq!(response.bytes().await.unwrap().is_empty(), status == 304);
    (status, tag)
}

async fn write_row(cluster: &Cluster, method: &str, key: &str) {
    let body = if method == "PUT" { "0" } else { "" };
    expect_status(cluster.create_request(0, &format!("{method} /v1/tables/t/rows/{key}")).body(body), 200).await;
}

#[tokio::test]
async fn a_read_is_unmodified_on_any_node_until_its_rows_change() {
    let cluster = Cluster::start().await;
    write_row(&cluster, "PUT", "[7,1]").await;
    let changes = [("rows/[7,1]", "PUT", "[7,1]"), ("rows?prefix=7", "PUT", "[7,1]")];
    for (path, method, key) in
        changes.into_iter().chain([("rows?prefix=7", "PUT", "[7,2]"), ("rows?prefix=7", "DELETE", "[7,2]")])
    {
        let (_, tag) = poll_path(&cluster, 0, path, "").await;
        write_row(&cluster, "PUT", "[8,1]").await;
        assert_eq!(poll_path(&cluster, 1, path, &tag).await, (304, tag.clone()));
        write_row(&cluster, method, key).await;
        assert_eq!(poll_path(&cluster, 1, path, &tag).await.0, 200, "{path} after {method} {key}");
    }
}

#[tokio::test]
async fn a_first_page_is_modified_by_a_change_on_a_later_one() {
    let cluster = Cluster::start().await;
    for key in ["1", "2"] {
        write_row(&cluster, "PUT", key).await;
    }
    let (_, tag) = poll_path(&cluster, 0, "rows?limit=1", "").await;
    write_row(&cluster, "PUT", "2").await;
    assert_eq!(poll_path(&cluster, 0, "rows?limit=1", &tag).await.0, 200);
}

#[tokio::test]
async fn a_large_result_is_compressed_only_if_the_caller_accepts_gzip() {
    let cluster = Cluster::start().await;
    let value = json!(vec!["available"; 1000]);
    expect_status(cluster.create_request(0, "PUT /v1/tables/t/rows/1").json(&value), 200).await;
    for (accepted, is_compressed) in [("br, GZIP;q=0.5", true), ("gzip", true), ("gzip; q=0.0", false), ("br", false)] {
        let request = cluster.create_request(0, "GET /v1/tables/t/rows").header("Accept-Encoding", accepted);
        let response = request.send().await.unwrap();
        assert_eq!(response.headers().contains_key("content-encoding"), is_compressed, "{accepted}");
        let mut body = response.bytes().await.unwrap().to_vec();
        if is_compressed {
            let compressed = std::mem::take(&mut body);
            flate2::read::GzDecoder::new(&compressed[..]).read_to_end(&mut body).unwrap();
            assert!(compressed.len() < body.len() / 10);
        }
        assert_eq!(serde_json::from_slice::<Value>(&body).unwrap()["rows"][0]["value"], value);
    }
}
