//! Server-sent events.

use reqwest::Response;
use serde_json::{Value, json};

use crate::cluster::{Cluster, expect_status};

struct Events {
    response: Response,
    buffer: String,
}

impl Events {
    /// The id and data of the next `change` event, or `None` at the end of the stream.
    async fn read_change(&mut self) -> Option<(String, Value)> {
        loop {
            while let Some(end) = self.buffer.find("\n\n") {
                let event: String = self.buffer.drain(..end + 2).collect();
                let get_field = |prefix| event.lines().find_map(|line| line.strip_prefix(prefix)).unwrap();
                if get_field("event: ") != "progress" {
                    return Some((get_field("id: ").to_owned(), serde_json::from_str(get_field("data: ")).unwrap()));
                }
            }
            self.buffer += std::str::from_utf8(&self.response.chunk().await.unwrap()?).unwrap();
        }
    }
}

#[tokio::test]
async fn watch_resumes_on_another_node_without_a_gap_or_a_repeat() {
    let cluster = Cluster::start().await;
    let open_watch = async |node_index, last_event_id: &str| {
        let request = cluster.create_request(node_index, "GET /v1/tables/t/watch?prefix=a&after=0");
        let response = request.header("Last-Event-ID", last_event_id).send().await.unwrap();
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Events { response, buffer: String::new() }
    };
    let put = async |key: &str, value: &'static str| {
        expect_status(cluster.create_request(1, &format!("PUT /v1/tables/t/rows/{key}")).body(value), 200).await
    };
    let mut events = open_watch(0, "").await;
    put("b", "0").await;
    put("a", "[1,\n\n\"data: x\"]").await;
    let (id, change_set) = events.read_change().await.unwrap();
    assert_eq!(change_set["changes"][0]["value"], serde_json::json!([1, "data: x"]));

    cluster.servers[0].shutdown().await;
    assert_eq!(events.read_change().await, None);
    put("a", "2").await;
    let mut events = open_watch(1, &id).await;
    put("a", "3").await;
    for expected_value in [2, 3] {
        assert_eq!(events.read_change().await.unwrap().1["changes"][0]["value"], expected_value);
    }
    expect_status(cluster.create_request(1, "GET /v1/tables/absent/watch"), 400).await;
}

#[tokio::test]
async fn status_of_a_watch_shows_whether_its_position_is_retained() {
    let cluster = Cluster::start().await;
    let put = async |value| expect_status(cluster.create_request(0, "PUT /v1/tables/t/rows/a").body(value), 200).await;
    let purged_position = put("0").await["position"].take();
    put("1").await;
    let database = slotdb::Database::connect(cluster.node_addresses.clone()).await.unwrap();
    let oldest_position = database.start_purge(None).await.unwrap();
    put("2").await;
    while database.get_retention().await.unwrap().erased_position < oldest_position {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    let create_request = |after: String| cluster.create_request(0, &format!("GET /v1/tables/t/watch?after={after}"));
    assert_eq!(expect_status(create_request(purged_position.to_string()), 410).await["position"], oldest_position.0);
    let response = create_request(oldest_position.to_string()).send().await.unwrap();
    let (_, change_set) = Events { response, buffer: String::new() }.read_change().await.unwrap();
    assert_eq!(change_set["changes"][0]["value"], 2);
}

#[tokio::test]
async fn a_quiet_watch_reports_each_position_that_it_reaches() {
    // A keep-alive event would report the position too.
    let cluster = Cluster::start_with_options(|options| options.keep_alive_interval = std::time::Duration::MAX).await;
    let mut response = cluster.create_request(0, "GET /v1/tables/t/watch?prefix=a").send().await.unwrap();
    let verdict = expect_status(cluster.create_request(0, "PUT /v1/tables/t/rows/b").body("0"), 200).await;
    let position = verdict["position"].as_u64().unwrap();
    let mut text = String::new();
    let parse_last_id = |text: &str| text.lines().rev().find_map(|line| line.strip_prefix("id: ")?.parse::<u64>().ok());
    while parse_last_id(&text) < Some(position) {
        text += std::str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
    }
    assert!(!text.contains("event: change"), "{text}");
}

#[tokio::test]
async fn a_watch_of_several_tables_has_expiries_and_previous_rows() {
    let cluster = Cluster::start().await;
    let write = async |request_line, body| expect_status(cluster.create_request(0, request_line).body(body), 200).await;
    write("PUT /v1/tables/u", "").await;
    let request_line = r#"GET /v1/watch?previous=true&tables=["u",{"table":"t","prefix":7}]"#;
    let mut events =
        Events { response: cluster.create_request(1, request_line).send().await.unwrap(), buffer: String::new() };
    write("PUT /v1/tables/t/rows/8", "0").await;
    let version = write("PUT /v1/tables/u/rows/1", "1").await["position"].clone();
    write("DELETE /v1/tables/u/rows/1", "").await;
    write("PUT /v1/tables/t/rows/7?ttl_ms=1", "2").await;
    let mut changes = Vec::new();
    while changes.len() < 4 {
        changes.push(events.read_change().await.unwrap().1["changes"][0].take());
    }
    let previous = json!({"key": [1], "value": 1, "version": version});
    assert_eq!(changes[0], json!({"op": "put", "table": "u", "key": [1], "value": 1}));
    assert_eq!(changes[1], json!({"op": "delete", "table": "u", "key": [1], "previous": previous}));
    let expiry = &changes[3];
    assert_eq!(json!([expiry["table"], expiry["expired"], expiry["previous"]["value"]]), json!(["t", true, 2]));
    for tables in ["[]", "u", r#"["u","absent"]"#, r#"[{"table":"u","prefx":1}]"#] {
        expect_status(cluster.create_request(0, &format!("GET /v1/watch?tables={tables}")), 400).await;
    }
}

#[tokio::test]
async fn a_change_set_larger_than_the_buffers_is_one_event() {
    const ROW_COUNT: usize = 48;
    let cluster = Cluster::start_with_options(|options| options.max_buffered_bytes = 24 << 20).await;
    let mut position = Value::Null;
    for key in 0..2 * ROW_COUNT {
        let request = cluster.create_request(0, &format!("PUT /v1/tables/t/rows/{key}")).json(&"x".repeat(500_000));
        position = expect_status(request, 200).await["position"].take();
    }
    let deletion = json!({ "mutations": [{ "op": "delete_range", "table": "t", "prefix": [], "limit": ROW_COUNT }] });
    let request = cluster.create_request(0, &format!("GET /v1/tables/t/watch?previous=true&after={position}"));
    let mut positions = Vec::new();
    for _ in 0..2 {
        let verdict = expect_status(cluster.create_request(0, "POST /v1/transactions").json(&deletion), 200).await;
        positions.push(verdict["position"].to_string());
    }
    let mut events = Events { response: request.send().await.unwrap(), buffer: String::new() };
    for (index, position) in positions.into_iter().enumerate() {
        let (id, change_set) = events.read_change().await.unwrap();
        let keys = change_set["changes"].as_array().unwrap().iter().map(|change| change["previous"]["key"][0].clone());
        assert_eq!((id, keys.collect()), (position, Value::from_iter(index * ROW_COUNT..(index + 1) * ROW_COUNT)));
    }
}

#[tokio::test]
async fn watch_starts_with_a_snapshot_of_some_fields_unless_it_resumes() {
    let cluster = Cluster::start().await;
    let put = async |key: u32, state: &str| {
        let request = cluster.create_request(0, &format!("PUT /v1/tables/t/rows/{key}"));
        expect_status(request.body(json!({"state": state, "buyer": "secret"}).to_string()), 200).await["position"]
            .to_string()
    };
    let snapshot_id = put(1, "held").await;
    let path = r#"GET /v1/tables/t/watch?snapshot=true&fields=["state"]&coalesce_ms=1"#;
    let mut response = cluster.create_request(1, path).send().await.unwrap();
    let mut text = String::new();
    while !text.ends_with("}\n\n") {
        text += std::str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
    }
    assert!(text.starts_with(&format!(":\n\nid: {snapshot_id}\nevent: snapshot\n")), "{text}");
    assert!(text.contains(r#""changes":[{"op":"put","key":[1],"value":{"state":"held"}}]"#), "{text}");

    let change_id = put(2, "sold").await;
    let resumed = cluster.create_request(0, path).header("Last-Event-ID", snapshot_id).send().await.unwrap();
    for response in [response, resumed] {
        let (id, change_set) = Events { response, buffer: String::new() }.read_change().await.unwrap();
        assert_eq!(id, change_id);
        assert_eq!(change_set["changes"], json!([{"op": "put", "key": [2], "value": {"state": "sold"}}]));
    }
    expect_status(cluster.create_request(0, "GET /v1/tables/t/watch?snapshot=true&after=0"), 400).await;
}

#[tokio::test]
async fn coalescing_watch_sends_its_changes_early_once_they_fill_the_buffers() {
    let cluster = Cluster::start_with_options(|options| options.max_buffered_bytes = 1 << 20).await;
    let put = async || {
        let request = cluster.create_request(0, "PUT /v1/tables/t/rows/1").json(&"x".repeat(50_000));
        expect_status(request, 200).await["position"].as_u64().unwrap()
    };
    let response = cluster.create_request(0, "GET /v1/tables/t/watch?coalesce_ms=3600000").send().await.unwrap();
    let mut events = Events { response, buffer: String::new() };
    // The first change does not wait.
    put().await;
    events.read_change().await.unwrap();
    let first_position = put().await;
    for _ in 0..40 {
        put().await;
    }
    let event = tokio::time::timeout(std::time::Duration::from_secs(30), events.read_change()).await;
    let (id, change_set) = event.expect("the watch holds 2 MB outside the buffers").unwrap();
    assert!(id.parse::<u64>().unwrap() > first_position && change_set["changes"].as_array().unwrap().len() == 1);
}

/// The keys and values of the page have under 100 KB.
#[tokio::test]
async fn page_of_small_changes_counts_with_its_memory() {
    for (max_buffered_bytes, expected_event) in [(512 << 10, "event: error"), (8 << 20, "event: change")] {
        let cluster = Cluster::start_with_options(|options| options.max_buffered_bytes = max_buffered_bytes).await;
        for start in (0..5000).step_by(250) {
            let create_put = |key| json!({ "op": "put", "table": "t", "key": [key], "value": 0 });
            let body = json!({ "mutations": Value::from_iter((start..start + 250).map(create_put)) });
            expect_status(cluster.create_request(0, "POST /v1/transactions").json(&body), 200).await;
        }
        let mut response = cluster.create_request(0, "GET /v1/tables/t/watch?after=0").send().await.unwrap();
        let mut text = String::new();
        while !text.contains("event: error") && !text.contains("event: change") {
            text += std::str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
        }
        assert!(text.contains(expected_event), "{text:.300}");
    }
}
