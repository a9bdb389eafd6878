//! The operations of the conformance suite as HTTP requests and as commands. Both have the same JSON forms.

use std::cell::Cell;

use reqwest::{Method, RequestBuilder, Url};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::process::Output;
use crate::transfer::Fixture;

pub struct InvalidInput;
pub type CallResult<T> = Result<T, InvalidInput>;

#[derive(Clone, Copy, PartialEq)]
pub enum InterfaceKind {
    Http,
    /// A write without an idempotency key gets a new one.
    KeyedHttp,
    /// It has no insert, so those use HTTP.
    CommandLine,
}

pub struct Interface {
    kind: InterfaceKind,
    fixture: Fixture,
    runtime: Runtime,
    http: reqwest::Client,
    key_count: Cell<u64>,
}

impl Interface {
    pub fn start(kind: InterfaceKind) -> Self {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        Self { kind, fixture: Fixture::start(&[]), runtime: Runtime::new().unwrap(), http, key_count: Cell::new(0) }
    }

    /// Returns the position.
    pub fn create_table(&self, table: &str, is_direct: bool) -> u64 {
        let options = json!({"direct": is_direct});
        let result = match self.is_command_line() {
            true => self.run_single(&["create-table", table], &options, ""),
            false => self.send_json(Method::PUT, &["tables", table], &options),
        };
        result.ok().unwrap()["position"].as_u64().unwrap()
    }

    pub fn create_index(&self, table: &str, path: &str) -> CallResult<()> {
        let result = match self.is_command_line() {
            true => self.run_single(&["create-index", table, path, path], &json!({}), ""),
            false => self.send_json(Method::PUT, &["tables", table, "indexes", path], &json!({"paths": [path]})),
        };
        result.map(drop)
    }

    pub fn set_schema(&self, table: &str, fields: &Value) -> CallResult<()> {
        if !self.is_command_line() {
            return self.send_json(Method::PUT, &["tables", table, "schema"], &json!({"fields": fields})).map(drop);
        }
        let fields = fields.as_object().unwrap().iter();
        let fields = Vec::from_iter(fields.map(|(path, name)| format!("{path}:{}", name.as_str().unwrap())));
        let arguments = Vec::from_iter(["set-schema", table].into_iter().chain(fields.iter().map(String::as_str)));
        self.run_single(&arguments, &json!({"remove": fields.is_empty()}), "").map(drop)
    }

    /// A lone put of JSON, or a lone delete, takes the command or the endpoint for one row.
    pub fn commit_transaction(
        &self,
        checks: &[Value],
        mutations: &[Value],
        idempotency_key: Option<&str>,
    ) -> CallResult<Value> {
        if let ([], [mutation]) = (checks, mutations)
            && (mutation["op"] == "delete" || (mutation["op"] == "put" && mutation.get("value").is_some()))
        {
            return self.mutate_row(mutation, idempotency_key);
        }
        let mutations = Vec::from_iter(mutations.iter().map(format_mutation)).join(",");
        let members = format!(r#""checks": {}, "mutations": [{mutations}]"#, json!(checks));
        if self.is_command_line() {
            let input = format!(r#"{{{members}, "idempotency_key": {}}}"#, json!(idempotency_key));
            return self.run_single(&["transaction"], &json!({}), &input);
        }
        let request = self.create_request(Method::POST, &["transactions"], &json!({}));
        self.send_write(request.body(format!("{{{members}}}")), idempotency_key)
    }

    fn mutate_row(&self, mutation: &Value, idempotency_key: Option<&str>) -> CallResult<Value> {
        let (table, key) = (mutation["table"].as_str().unwrap(), mutation["key"].to_string());
        let (name, value) = (mutation["op"].as_str().unwrap(), mutation.get("value").map(Value::to_string));
        if self.is_command_line() {
            let arguments = Vec::from_iter([name, table, &key].into_iter().chain(value.as_deref()));
            let options = json!({"ttl_ms": mutation["ttl_ms"], "idempotency_key": idempotency_key});
            return self.run_single(&arguments, &options, "");
        }
        let (method, options) = (name.to_uppercase().parse().unwrap(), json!({"ttl_ms": mutation["ttl_ms"]}));
        let request = self.create_request(method, &["tables", table, "rows", &key], &options);
        self.send_write(request.body(value.unwrap_or_default()), idempotency_key)
    }

    pub fn insert_row(&self, table: &str, row: &Value) -> CallResult<Value> {
        let request = self.create_request(Method::POST, &["tables", table, "rows"], &json!({}));
        self.send_write(request.body(row.to_string()), None)
    }

    pub fn resolve_key(&self, idempotency_key: &str) -> CallResult<Value> {
        let options = json!({"idempotency_key": idempotency_key});
        match self.is_command_line() {
            true => self.run_single(&["resolve"], &options, ""),
            false => self.send_json(Method::POST, &["resolve"], &options),
        }
    }

    pub fn lookup_key(&self, idempotency_key: &str) -> CallResult<Value> {
        match self.is_command_line() {
            true => self.run_single(&["lookup-key", idempotency_key], &json!({}), ""),
            false => self.send_read(&["verdict"], &json!({"idempotency_key": idempotency_key})),
        }
    }

    pub fn get_row(&self, table: &str, key: &Value) -> CallResult<Option<Value>> {
        let row = match self.is_command_line() {
            true => self.run_single(&["get", table, &key.to_string()], &json!({}), "")?,
            false => self.send_read(&["tables", table, "rows", &key.to_string()], &json!({}))?,
        };
        Ok(Some(row).filter(|row| row.get("version").is_some()))
    }

    /// Returns the rows and the cursor.
    pub fn scan_page(&self, table: &str, options: &Value) -> CallResult<(Vec<Value>, Value)> {
        if self.is_command_line() {
            let mut lines = self.run_command(&["scan", table, "--page"], options, "")?;
            let cursor = lines.pop().unwrap()["cursor"].take();
            return Ok((lines, cursor));
        }
        let page = self.send_read(&["tables", table, "rows"], options)?;
        Ok((page["rows"].as_array().unwrap().clone(), page["cursor"].clone()))
    }

    pub fn count_rows(&self, table: &str, options: &Value) -> CallResult<Value> {
        let mut result = match self.is_command_line() {
            true => self.run_single(&["count", table], options, "")?,
            false => self.send_read(&["tables", table, "count"], options)?,
        };
        Ok(result["row_count"].take())
    }

    pub fn split_range(&self, table: &str, options: &Value) -> CallResult<Vec<Value>> {
        match self.is_command_line() {
            true => self.run_command(&["split-ranges", table], options, ""),
            false => Ok(self.send_read(&["tables", table, "split"], options)?["keys"].as_array().unwrap().clone()),
        }
    }

    pub fn list_conflicts(&self) -> Vec<Value> {
        match self.is_command_line() {
            true => self.run_command(&["conflicts"], &json!({}), "").ok().unwrap(),
            false => self.send_read(&["conflicts"], &json!({})).ok().unwrap()["conflicts"].as_array().unwrap().clone(),
        }
    }

    /// Returns the first `count` change sets.
    pub fn watch_tables(&self, options: &Value, count: usize) -> Vec<Value> {
        if self.is_command_line() {
            return self.run_command(&["watch", "--limit", &count.to_string()], options, "").ok().unwrap();
        }
        self.runtime.block_on(async {
            let mut response = self.create_request(Method::GET, &["watch"], options).send().await.unwrap();
            let (mut stream, mut change_sets) = (Vec::<u8>::new(), Vec::new());
            while change_sets.len() < count {
                let chunk = response.chunk().await.unwrap();
                stream.extend(chunk.unwrap_or_else(|| panic!("the watch has ended: {}", stream.escape_ascii())));
                let lines = stream.split_inclusive(|byte| *byte == b'\n').filter(|line| line.ends_with(b"\n"));
                let events = lines.filter_map(|line| line.strip_prefix(b"data:")).map(parse_json);
                change_sets = events.filter(|event| event.get("changes").is_some()).take(count).collect();
            }
            change_sets
        })
    }

    fn is_command_line(&self) -> bool {
        self.kind == InterfaceKind::CommandLine
    }

    /// Returns the only line of the output, or `null`.
    fn run_single(&self, arguments: &[&str], options: &Value, input: &str) -> CallResult<Value> {
        Ok(self.run_command(arguments, options, input)?.pop().unwrap_or_default())
    }

    /// Each of `options` becomes a flag.
    fn run_command(&self, arguments: &[&str], options: &Value, input: &str) -> CallResult<Vec<Value>> {
        let mut command = self.fixture.server.create_client_command(arguments);
        for (name, value) in list_options(options) {
            let flag = format!("--{}", name.replace('_', "-"));
            match (name, value) {
                ("where", Value::Array(filters)) => filters.iter().for_each(|filter| {
                    command.args([
                        flag.clone(),
                        format_option(&filter[0]),
                        format_option(&filter[1]),
                        filter[2].to_string(),
                    ]);
                }),
                ("fields", Value::Array(paths)) => {
                    paths.iter().for_each(|path| _ = command.args(["--field", path.as_str().unwrap()]));
                }
                (_, Value::Bool(_)) => _ = command.arg(flag),
                _ => _ = command.arg(format!("{flag}={}", format_option(value))),
            }
        }
        let output = Output::collect(command.arg("--json"), input.as_bytes());
        match output.exit_code {
            Some(0 | 3) => Ok(Vec::from_iter(output.stdout.lines().map(|line| parse_json(line.as_bytes())))),
            Some(1 | 2) if !output.stderr.contains("refused") => Err(InvalidInput),
            _ => panic!("{output:?}"),
        }
    }

    /// Each of `options` becomes a parameter.
    fn create_request(&self, method: Method, path: &[&str], options: &Value) -> RequestBuilder {
        let mut url = Url::parse(self.fixture.server.http_urls.split(',').next().unwrap()).unwrap();
        url.path_segments_mut().unwrap().push("v1").extend(path);
        url.query_pairs_mut().extend_pairs(list_options(options).map(|(name, value)| (name, format_option(value))));
        if path != ["watch"] {
            url.query_pairs_mut().append_pair("timeout_ms", "60000");
        }
        self.http.request(method, url)
    }

    fn send_read(&self, path: &[&str], options: &Value) -> CallResult<Value> {
        self.send_request(self.create_request(Method::GET, path, options))
    }

    fn send_json(&self, method: Method, path: &[&str], body: &Value) -> CallResult<Value> {
        self.send_request(self.create_request(method, path, &json!({})).body(body.to_string()))
    }

    fn send_write(&self, request: RequestBuilder, idempotency_key: Option<&str>) -> CallResult<Value> {
        let new_key = format!("write {}", self.key_count.replace(self.key_count.get() + 1));
        let idempotency_key = idempotency_key.or((self.kind == InterfaceKind::KeyedHttp).then_some(&new_key));
        self.send_request(idempotency_key.iter().fold(request, |request, key| request.header("Idempotency-Key", *key)))
    }

    fn send_request(&self, request: RequestBuilder) -> CallResult<Value> {
        self.runtime.block_on(async {
            let response = request.send().await.unwrap();
            match (response.status().as_u16(), parse_json(&response.bytes().await.unwrap())) {
                (200 | 404 | 409, body) => Ok(body),
                (400, _) => Err(InvalidInput),
                (status, body) => panic!("status {status}: {body}"),
            }
        })
    }
}

/// The `set` of an update is a list of pairs, because a `Value` would sort the members of an object.
fn format_mutation(mutation: &Value) -> String {
    let Some(pairs) = mutation["set"].as_array() else { return mutation.to_string() };
    let members = Vec::from_iter(pairs.iter().map(|pair| format!("{}: {}", pair[0], pair[1]))).join(",");
    format!(r#"{{"op": "update", "table": {}, "key": {}, "set": {{{members}}}}}"#, mutation["table"], mutation["key"])
}

/// Omits those that are `null` or `false`.
fn list_options(options: &Value) -> impl Iterator<Item = (&str, &Value)> {
    let options = options.as_object().unwrap().iter().map(|(name, value)| (name.as_str(), value));
    options.filter(|(_, value)| !value.is_null() && **value != false)
}

fn format_option(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

/// Unlike `serde_json::from_slice`, reserves no member name.
fn parse_json(text: &[u8]) -> Value {
    slotdb::decode_json(&slotdb::Value::Json(text.to_vec().into())).unwrap()
}
