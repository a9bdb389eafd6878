//! Input that a request cannot use is refused, and the refusal reaches the caller.

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::{Cluster, expect_status};

#[tokio::test]
async fn surplus_body_or_null_bound_changes_nothing() {
    let cluster = Cluster::start().await;
    expect_status(cluster.create_request(0, "PUT /v1/tables/holds"), 200).await;
    expect_status(cluster.create_request(0, "PUT /v1/tables/t/rows/7").body("1"), 200).await;
    let mut requests = vec![
        ("DELETE /v1/tables/t", json!({ "key": 8 })),
        ("DELETE /v1/tables/t/rows/7", json!({ "version": 1 })),
        ("GET /v1/tables/t/rows", json!({ "prefix": 8 })),
        (
            "POST /v1/transactions",
            json!({ "mutations": [{ "op": "delete_range", "table": "t", "prefix": [], "limit": null }] }),
        ),
    ];
    for bound in ["prefix", "start", "end"] {
        let allocation =
            json!({ "op": "allocate", "table": "holds", "pool": "t", "value": 1, "ranges": [{ bound: null }] });
        requests.push(("POST /v1/transactions", json!({ "mutations": [allocation] })));
        let tables = json!([{ "table": "t", bound: null }]).to_string();
        let query = form_urlencoded::byte_serialize(tables.as_bytes()).collect::<String>();
        let response = cluster.create_request(0, &format!("GET /v1/watch?tables={query}")).send().await.unwrap();
        assert_eq!(response.status(), 400, "{bound}");
        expect_status(cluster.create_request(0, &format!("GET /v1/tables/t/count?{bound}=null")), 400).await;
        expect_status(cluster.create_request(0, &format!("GET /v1/tables/t/count?{bound}=%22null%22")), 200).await;
    }
    for limit in ["floor", "ceiling"] {
        let increment = json!({ "op": "increment", "table": "holds", "key": 7, "path": "n", "delta": 1, limit: null });
        requests.push(("POST /v1/transactions", json!({ "mutations": [increment] })));
    }
    for (request_line, body) in requests {
        expect_status(cluster.create_request(0, request_line).json(&body), 400).await;
    }
    expect_status(cluster.create_request(0, "GET /v1/tables/t/rows/7"), 200).await;
    expect_status(cluster.create_request(0, "GET /v1/tables/holds/rows/7"), 404).await;
    expect_status(cluster.create_request(0, "DELETE /v1/tables/t/rows/7").body("{}"), 200).await;
}

#[tokio::test]
async fn array_in_place_of_an_object_is_refused() {
    let cluster = Cluster::start().await;
    expect_status(cluster.create_request(0, "PUT /v1/tables/holds"), 200).await;
    let allocate = |range| json!({ "op": "allocate", "table": "holds", "pool": "t", "value": 1, "ranges": [range] });
    for (request_line, body) in [
        ("POST /v1/transactions", json!({ "mutations": [allocate(json!([43, "VIP"]))] })),
        ("POST /v1/transactions", json!({ "mutations": [allocate(json!([]))] })),
        ("POST /v1/transactions", json!({ "mutations": [["delete", "t", 7]] })),
        ("POST /v1/transactions", json!({ "checks": [["t", 7, "absent", null, null]] })),
        ("POST /v1/get", json!({ "keys": [["t", 7]] })),
        ("GET /v1/watch?tables=[[%22t%22,43,%22VIP%22]]", json!({})),
    ] {
        let error = expect_status(cluster.create_request(0, request_line).json(&body), 400).await;
        assert!(error["message"].as_str().unwrap().contains("expected a JSON object"), "{error}");
    }
}

#[tokio::test]
async fn caller_that_sends_its_whole_body_first_reads_the_refusal() {
    let cluster = Cluster::start().await;
    let address = cluster.servers[0].get_url().replace("http://", "");
    for (query, size_bytes, expected) in [("", 40 << 20, "HTTP/1.1 413"), ("?unknown=1", 16 << 20, "HTTP/1.1 400")] {
        let mut stream = TcpStream::connect(&address).await.unwrap();
        let head = format!(
            "PUT /v1/tables/t/rows/1{query} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {size_bytes}\r\n\r\n"
        );
        stream.write_all(&[head.into_bytes(), vec![b' '; size_bytes]].concat()).await.unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await.unwrap();
        assert_eq!(status_line, expected.as_bytes());
    }
}

#[tokio::test]
async fn partial_encoded_or_dated_write_changes_nothing() {
    let cluster = Cluster::start().await;
    let put = || cluster.create_request(0, "PUT /v1/tables/t/rows/7").body("1");
    for (name, value) in [
        ("Content-Range", "bytes 4-4/5"),
        ("Content-Encoding", "gzip"),
        ("Transfer-Encoding", "gzip, chunked"),
        ("If-Unmodified-Since", "Thu, 01 Jan 1970 00:00:00 GMT"),
    ] {
        let error = expect_status(put().header(name, value), 400).await;
        assert!(error["message"].as_str().unwrap().contains(name), "{error}");
    }
    expect_status(cluster.create_request(0, "GET /v1/tables/t/rows/7"), 404).await;
    expect_status(put().header("Content-Encoding", "Identity").header("Transfer-Encoding", "chunked"), 200).await;
}
