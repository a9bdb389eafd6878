//! Access from browsers, limits on callers, and the operational endpoints.

use std::time::Duration;

use slotdb_emulator::{Fault, FaultKind};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::{Cluster, expect_status};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::test]
async fn node_without_tokens_refuses_web_pages() {
    let cluster = Cluster::start().await;
    let put =
        |name: &str, value: &str| cluster.create_request(0, "PUT /v1/tables/t/rows/1").header(name, value).body("1");
    for (name, value) in [
        ("Origin", "https://example.test"),
        ("Origin", "null"),
        ("Sec-Fetch-Site", "cross-site"),
        ("Sec-Fetch-Site", "same-site"),
        ("Host", "example.test:7410"),
        ("Host", "localhost.example.test"),
        ("Host", "127.0.0.1.example.test"),
    ] {
        expect_status(put(name, value), 403).await;
    }
    expect_status(cluster.create_request(0, "GET /v1/tables/t/rows/1"), 404).await;
    for (name, value) in [("Host", "localhost:7410"), ("Host", "[::1]:7410"), ("Sec-Fetch-Site", "none")] {
        expect_status(put(name, value), 200).await;
    }
}

#[tokio::test]
async fn stalled_and_oversized_requests_are_ended() {
    let cluster = Cluster::start_with_options(|options| options.stall_timeout = Duration::from_secs(2)).await;
    let head = "PUT /v1/tables/t/rows/1 HTTP/1.1\r\nHost: localhost\r\n";
    let responses = [
        String::new(),
        head.to_owned(),
        format!("{head}Content-Length: 9\r\n\r\n1"),
        format!("{head}Content-Length: 16777217\r\n\r\n"),
    ]
    .map(async |request| read_until_closed(send_text(&cluster, &request).await).await);
    let responses = futures::future::join_all(responses).await;
    assert_eq!(responses[..2], ["", ""]);
    assert!(responses[2].starts_with("HTTP/1.1 408") && responses[3].starts_with("HTTP/1.1 413"), "{responses:?}");
}

#[tokio::test]
async fn connections_and_watches_past_the_limit_are_refused() {
    let cluster =
        Cluster::start_with_options(|options| (options.max_connections, options.max_watch_bytes) = (4, 6 * (64 << 10)))
            .await;
    let mut streams = Vec::new();
    for expected_status in [["200"; 6].as_slice(), &["503"; 4]].concat() {
        let mut stream = send_text(&cluster, "GET /v1/tables/t/watch HTTP/1.1\r\nHost: localhost\r\n\r\n").await;
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await.unwrap();
        assert_eq!(&status_line[9..], expected_status.as_bytes());
        streams.push(stream);
    }
    // More idle connections than the server keeps open past its limit.
    for _ in 0..300 {
        streams.push(send_text(&cluster, "").await);
    }
    for (path, expected_status) in [("/healthz", 200), ("/metrics", 200), ("/v1/tables", 503)] {
        let request = format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n");
        let response = read_until_closed(send_text(&cluster, &request).await).await;
        assert!(response.starts_with(&format!("HTTP/1.1 {expected_status}")), "{response}");
        assert!(response.contains("connection: close"), "{response}");
    }
    drop(streams);
    wait_for_status(&cluster, "GET /v1/tables/t/watch", 200).await;
}

#[tokio::test]
async fn caller_that_does_not_read_holds_the_budget_until_it_is_disconnected() {
    let cluster = Cluster::start_with_options(|options| {
        (options.max_buffered_bytes, options.stall_timeout) = (20 << 20, Duration::from_secs(5));
    })
    .await;
    let value = format!("\"{}\"", "x".repeat(1_000_000));
    expect_status(cluster.create_request(0, "PUT /v1/tables/t/rows/1").body(value), 200).await;
    let body = format!(r#"{{"keys":[{}]}}"#, [r#"{"table":"t","key":1}"#; 15].join(","));
    let request = format!("POST /v1/get HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let mut stalled_stream = send_text(&cluster, &request).await;
    stalled_stream.read_u8().await.unwrap();
    let get_rows = || cluster.create_request(0, "POST /v1/get").body(body.clone());
    assert_eq!(expect_status(get_rows(), 503).await["error"], "overloaded");
    expect_status(cluster.create_request(0, "GET /v1/tables"), 200).await;
    wait_until_response(get_rows, 200).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn response_that_fits_the_send_buffer_outlasts_the_stall_timeout() {
    let cluster = Cluster::start_with_options(|options| options.stall_timeout = Duration::from_secs(3)).await;
    let value = format!("\"{}\"", "x".repeat(300_000));
    expect_status(cluster.create_request(0, "PUT /v1/tables/t/rows/1").body(value.clone()), 200).await;
    let request = "GET /v1/tables/t/rows/1 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    let stream = send_text(&cluster, request).await;
    tokio::time::sleep(Duration::from_secs(7)).await;
    assert!(read_until_closed(stream).await.contains(&value));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn caller_that_reads_slowly_gets_the_whole_response() {
    let cluster = Cluster::start_with_options(|options| options.stall_timeout = Duration::from_secs(5)).await;
    let value = format!("\"{}\"", "x".repeat(1_000_000));
    expect_status(cluster.create_request(0, "PUT /v1/tables/t/rows/1").body(value.clone()), 200).await;
    let body = format!(r#"{{"keys":[{}]}}"#, [r#"{"table":"t","key":1}"#; 8].join(","));
    let head = "POST /v1/get HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n";
    let mut stream = send_text(&cluster, &format!("{head}Content-Length: {}\r\n\r\n{body}", body.len())).await;
    // At most 640 KiB in each `stall_timeout`, which is under a third of a full send buffer of 4 MiB.
    let mut prefix = vec![0; 1 << 20];
    for chunk in prefix.chunks_mut(64 << 10) {
        stream.read_exact(chunk).await.unwrap();
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    let response = String::from_utf8(prefix).unwrap() + &read_until_closed(stream).await;
    assert_eq!(response.matches(&value).count(), 8);
}

#[tokio::test]
async fn abandoned_writes_fill_only_the_share_of_their_caller() {
    let cluster = Cluster::start_with_options(|options| options.max_buffered_bytes = 4 << 20).await;
    let create_put = |caller: usize| {
        let request = cluster.create_request(0, "PUT /v1/tables/t/rows/1?timeout_ms=600000");
        request.header("X-Forwarded-For", format!("192.0.2.{caller}")).body(format!("\"{}\"", "x".repeat(900_000)))
    };
    let fault_id = cluster.emulator.add_fault(Fault::new(FaultKind::InternalError)).unwrap();
    // An admitted write waits for the bucket, until this caller disconnects.
    let is_refused = async |caller| {
        create_put(caller).timeout(Duration::from_secs(2)).send().await.is_ok_and(|response| response.status() == 503)
    };
    let flood = async { while !is_refused(0).await {} };
    tokio::time::timeout(TEST_TIMEOUT, flood).await.expect("three abandoned writes fill the share");
    // Another caller has the same share with a probability of 1 in 256.
    let mut refusals = Vec::new();
    while refusals.last() != Some(&false) {
        assert!(refusals.len() < 4, "no other caller was admitted");
        refusals.push(is_refused(refusals.len() + 1).await);
    }
    cluster.emulator.remove_fault(fault_id).unwrap();
    wait_until_response(|| create_put(0), 200).await;
}

#[tokio::test]
async fn large_body_waits_for_unanswered_ones_but_not_for_a_stalled_one() {
    let cluster = Cluster::start().await;
    let create_transaction = |timeout_ms: u32| {
        let body = r#"{"mutations":[{"op":"put","table":"t","key":1,"value":1}]}"#.to_owned() + &" ".repeat(9 << 20);
        cluster.create_request(0, &format!("POST /v1/transactions?timeout_ms={timeout_ms}")).body(body)
    };
    let headers = "POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 16000000\r\n\r\n";
    let _stalled_stream = send_text(&cluster, headers).await;
    expect_status(create_transaction(20_000), 200).await;

    let fault_id = cluster.emulator.add_fault(Fault::new(FaultKind::InternalError)).unwrap();
    // Each waits for the bucket. One that was slow to send holds no permit, so the pair is repeated.
    let find_refusal = async {
        loop {
            let (first, second) = tokio::join!(create_transaction(400).send(), create_transaction(400).send());
            let texts = [first.unwrap().text().await.unwrap(), second.unwrap().text().await.unwrap()];
            if texts.iter().any(|text| text.contains("waited for earlier ones")) {
                break;
            }
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, find_refusal).await.expect("two bodies of 9 MiB exceed their class's limit");
    cluster.emulator.remove_fault(fault_id).unwrap();
    wait_until_response(|| create_transaction(20_000), 200).await;
}

#[tokio::test]
async fn a_rejection_omits_a_row_that_the_budget_cannot_hold() {
    let cluster = Cluster::start_with_options(|options| options.max_buffered_bytes = 1_400_000).await;
    for (key, value_bytes, has_row) in [(1, 500_000, true), (2, 1_000_000, false)] {
        let create_put = || cluster.create_request(0, &format!("PUT /v1/tables/t/rows/{key}"));
        expect_status(create_put().body(format!("\"{}\"", "x".repeat(value_bytes))), 200).await;
        let verdict = expect_status(create_put().header("If-None-Match", "*").body("1"), 412).await;
        assert_eq!(verdict["failed_check"]["row"].is_object(), has_row);
    }
}

#[tokio::test]
async fn every_caller_reads_an_unfolded_insert() {
    let cluster = Cluster::start().await;
    for key in 0..5 {
        let insert = cluster.create_request(1, "POST /v1/tables/t/rows?route=direct");
        assert!(insert.body(format!(r#"{{"key":{key},"value":1}}"#)).send().await.unwrap().status().is_success());
        let get = cluster.create_request(1, &format!("GET /v1/tables/t/rows/{key}?consistency=local"));
        expect_status(get.header("X-Forwarded-For", format!("192.0.2.{key}")), 200).await;
    }
}

#[tokio::test]
async fn readiness_follows_the_bucket_and_metrics_count_requests() {
    let cluster = Cluster::start().await;
    expect_status(cluster.create_request(0, "PUT /v1/tables/t/rows/1").body("1"), 200).await;
    expect_status(cluster.create_request(0, "GET /v1/tables/t/rows/2"), 404).await;
    let metrics = cluster.create_request(0, "GET /metrics").send().await.unwrap().text().await.unwrap();
    for expected_line in [
        "slotdb_write_duration_seconds_count 1",
        r#"slotdb_http_request_duration_seconds_count{operation="put_row"} 1"#,
        r#"slotdb_http_errors_total{operation="get_row",status="404"} 1"#,
    ] {
        assert!(metrics.lines().any(|line| line == expected_line), "no {expected_line} in {metrics}");
    }
    wait_for_status(&cluster, "GET /readyz", 200).await;
    let fault_id = cluster.emulator.add_fault(Fault::new(FaultKind::InternalError)).unwrap();
    wait_for_status(&cluster, "GET /readyz", 503).await;
    expect_status(cluster.create_request(0, "GET /healthz"), 200).await;
    cluster.emulator.remove_fault(fault_id).unwrap();
    wait_for_status(&cluster, "GET /readyz", 200).await;
}

async fn send_text(cluster: &Cluster, text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(cluster.servers[0].get_url().trim_start_matches("http://")).await.unwrap();
    stream.write_all(text.as_bytes()).await.unwrap();
    stream
}

async fn read_until_closed(mut stream: TcpStream) -> String {
    let mut text = String::new();
    tokio::time::timeout(TEST_TIMEOUT, stream.read_to_string(&mut text)).await.unwrap().unwrap();
    text
}

async fn wait_for_status(cluster: &Cluster, request_line: &str, status: u16) {
    wait_until_response(|| cluster.create_request(0, request_line), status).await;
}

async fn wait_until_response(create_request: impl Fn() -> reqwest::RequestBuilder, status: u16) {
    let poll_status = async {
        while !create_request().send().await.is_ok_and(|response| response.status() == status) {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll_status)
        .await
        .unwrap_or_else(|_| panic!("the status never became {status}"));
}
