"""The interfaces. Each executes a list of calls, one at a time, and returns `[seconds, result]` for each.

A call is an object with `call`, `table` and the fields below. A key is an array and a row is `[key, value]`.
A client library runs in a program of its own, which reads each list as one line of JSON and answers with one line.

| `call` | Fields | Result |
|---|---|---|
| `get`; `get_many`; `scan` | `key`, `local`; `keys`; `prefix`, `index` | The rows |
| `insert`; `insert_concurrently` | `key`, `value`; `rows` | Whether all rows were accepted |
| `create`; `update` | `rows`; `key`, `path`, `value` | The outcome of one transaction |
| `increment`; `allocate` | `keys`, `path`; `pool`, `count`, `value` | `{"results": ...}` of one transaction |
| `increment_once`; `lookup` | `keys`, `path`, `idempotency_key`; `idempotency_key` | The same, of a closure or key |
| `closure` | `keys`, `path` | Reads the rows, adds 1 to each one's field, and returns the fields' sum |
| `create_index` | `index`, `path` | `null` |
| `scan_by_cursor` | `prefix`, `limit` | The rows, read a page at a time with each page's cursor |
| `scan_as_json` | `prefix`, `limit` | As `scan_by_cursor`. Python and Node.js answer with the pages' JSON `bodies` |
| `scan_compressed`; `poll` | `prefix`, `index` | The rows, with gzip; with `If-None-Match` |
| `watch` | `after`, `count` | The rows that the next `count` transactions wrote |
| `watch_previous` | `after`, `count`, `other_table` | The rows that they replaced, in a watch of both tables |
| `resolve` | `idempotency_key` | The outcome |
"""

import gzip
import http.client
import itertools
import json
import sys
import time
from collections.abc import Iterable
from typing import Any
from urllib.parse import quote, urlencode

from cluster import NODE_PROGRAMS, PYTHON_PROGRAMS, RUST_RUNNER, Cluster

Call = dict[str, Any]
TIMEOUT_SECONDS = 120
WRITE_CALLS = {"insert", "insert_concurrently", "create", "increment", "update", "closure", "create_index", "resolve"}
HTTP_ONLY_CALLS = frozenset(["scan_compressed", "poll"])


class Interface:
    """HTTP and the CLI count only the time in which the product works: not their caller's JSON conversions."""

    unsupported_calls: frozenset[str] = frozenset()
    elapsed_seconds = 0.0

    def execute_calls(self, calls: list[Call]) -> list[Any]:
        results = []
        for call in calls:
            self.elapsed_seconds = 0.0
            result = self.execute_call(call["table"], call)
            results.append([self.elapsed_seconds, result])
        return results

    def execute_call(self, table: str, call: Call) -> object:
        raise NotImplementedError


class Library(Interface):
    unsupported_calls = HTTP_ONLY_CALLS

    def __init__(self, cluster: Cluster, command: list[str]) -> None:
        self.process = cluster.start_process([*command, cluster.address])

    def execute_calls(self, calls: list[Call]) -> list[Any]:
        self.process.stdin.write(encode_json(calls) + b"\n")
        self.process.stdin.flush()
        results = json.loads(self.process.stdout.readline() or sys.exit(f"{self.process.args} has exited"))
        for timed_result in results:
            if isinstance(result := timed_result[1], dict) and "bodies" in result:
                timed_result[1] = convert_rows(row for body in result["bodies"] for row in json.loads(body)["rows"])
        return results


class ParsingLibrary(Library):
    """Rust with the time of parsing the values that it reads, as Python and Node.js must."""

    unsupported_calls = HTTP_ONLY_CALLS | WRITE_CALLS | {"scan_as_json"}


class Http(Interface):
    unsupported_calls = frozenset(["insert_concurrently", "increment_once"])

    def __init__(self, cluster: Cluster) -> None:
        self.connection = http.client.HTTPConnection(cluster.http_address, timeout=TIMEOUT_SECONDS)
        # The entity tag and the body of each path that has been polled.
        self.polled_results: dict[str, tuple[str, bytes]] = {}

    def execute_calls(self, calls: list[Call]) -> list[Any]:
        # A node closes a connection that has been idle.
        self.connection.close()
        self.connection.connect()
        return super().execute_calls(calls)

    def execute_call(self, table: str, call: Call) -> object:
        match call["call"]:
            case "get":
                path = f"tables/{table}/rows/{quote(encode_json(call['key']), safe='')}"
                return convert_rows([self.send_request("GET", path + ("?consistency=local" if call["local"] else ""))])
            case "get_many":
                return convert_rows(self.get_rows(table, call["keys"], "strong"))
            case "scan":
                return convert_rows(self.scan_rows(table, call["prefix"], call["index"]))
            case "scan_by_cursor" | "scan_as_json":
                return convert_rows(self.scan_rows(table, call["prefix"], None, call["limit"]))
            case "scan_compressed" | "poll":
                path = f"tables/{table}/rows?{urlencode({'prefix': encode_json(call['prefix']), 'limit': 10_000})}"
                body = self.poll_path(path) if call["call"] == "poll" else self.get_compressed(path)
                return convert_rows(json.loads(body)["rows"])
            case "insert":
                row = {"key": call["key"], "value": call["value"]}
                return self.send_request("POST", f"tables/{table}/rows", row)["outcome"] == "committed"
            case "closure":
                return self.add_one(table, call["keys"], call["path"])
            case "create_index":
                self.send_request("PUT", f"tables/{table}/indexes/{call['index']}", {"paths": [call["path"]]})
                return None
            case "watch":
                return convert_changes(
                    self.read_change_sets(f"tables/{table}/watch?after={call['after']}", call["count"])
                )
            case "watch_previous":
                query = {
                    "tables": encode_json([table, call["other_table"]]),
                    "after": call["after"],
                    "previous": "true",
                }
                return convert_previous_rows(self.read_change_sets(f"watch?{urlencode(query)}", call["count"]))
            case "resolve":
                return self.send_request("POST", "resolve", {"idempotency_key": call["idempotency_key"]})["outcome"]
            case "lookup":
                return convert_verdict(self.send_request("GET", f"verdict?idempotency_key={call['idempotency_key']}"))
            case _:
                return convert_verdict(self.send_request("POST", "transactions", create_transaction(table, call)))

    def get_rows(self, table: str, keys: list[Any], consistency: str) -> list[Any]:
        body = {"keys": [{"table": table, "key": key} for key in keys]}
        return self.send_request("POST", f"get?consistency={consistency}", body)["rows"]

    def scan_rows(self, table: str, prefix: list[Any], index: str | None, limit: int = 10_000) -> list[Any]:
        rows, options = [], {"limit": limit} | ({"index": index} if index else {})
        bounds = {"prefix": encode_json(prefix)}
        while bounds:
            page = self.send_request("GET", f"tables/{table}/rows?{urlencode(options | bounds)}")
            rows += page["rows"]
            bounds = page["cursor"] and {"cursor": page["cursor"]}
        return rows

    def get_compressed(self, path: str) -> bytes:
        """Decompressing is part of the time."""
        _, body = self.exchange_messages("GET", path, None, {"Accept-Encoding": "gzip"}, 200)
        start = time.perf_counter()
        text = gzip.decompress(body)
        self.elapsed_seconds += time.perf_counter() - start
        return text

    def poll_path(self, path: str) -> bytes:
        """Only the conditional request is timed."""
        if path not in self.polled_results:
            response, body = self.exchange_messages("GET", path, None, {}, 200)
            self.polled_results[path], self.elapsed_seconds = (response.headers["ETag"], body), 0.0
        entity_tag, body = self.polled_results[path]
        self.exchange_messages("GET", path, None, {"If-None-Match": entity_tag}, 304)
        return body

    def add_one(self, table: str, keys: list[Any], path: str) -> int:
        checks, mutations = [], []
        for row in self.get_rows(table, keys, "strong_snapshot"):
            row["value"][path] += 1
            checks.append({"table": table, "key": row["key"], "condition": "version", "version": row["version"]})
            mutations.append({"op": "put", "table": table, "key": row["key"], "value": row["value"]})
        self.send_request("POST", "transactions", {"checks": checks, "mutations": mutations})
        return sum(mutation["value"][path] for mutation in mutations)

    def read_change_sets(self, path: str, count: int) -> list[Any]:
        start = time.perf_counter()
        self.connection.request("GET", f"/v1/{path}")
        response, chunks, event_count = self.connection.getresponse(), [b""], 0
        # The first event only reports the position.
        while event_count <= count:
            chunks.append(response.read1(1 << 20) or sys.exit("the watch has ended"))
            event_count += (chunks[-2][-1:] + chunks[-1]).count(b"\n\n")
        self.elapsed_seconds += time.perf_counter() - start
        self.connection.close()
        self.connection.connect()
        events = b"".join(chunks).split(b"\n\n")[1 : count + 1]
        return [json.loads(event.split(b"data: ", 1)[1]) for event in events]

    def send_request(self, method: str, path: str, body: object = None) -> Any:
        return json.loads(self.exchange_messages(method, path, None if body is None else encode_json(body), {}, 200)[1])

    def exchange_messages(
        self, method: str, path: str, body: bytes | None, headers: dict[str, str], expected_status: int
    ) -> tuple[http.client.HTTPResponse, bytes]:
        start = time.perf_counter()
        self.connection.request(method, f"/v1/{path}", body, headers)
        response = self.connection.getresponse()
        text = response.read()
        self.elapsed_seconds += time.perf_counter() - start
        if response.status != expected_status:
            sys.exit(f"{method} {path} has the status {response.status}: {text[:500]!r}")
        return response, text


class CommandLine(Interface):
    unsupported_calls = HTTP_ONLY_CALLS | {"get_many", "insert_concurrently", "closure", "increment_once"}

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    def execute_call(self, table: str, call: Call) -> object:
        match call["call"]:
            case "get":
                flags = ["--local"] if call["local"] else []
                return convert_rows(self.run_command(["get", table, json.dumps(call["key"]), *flags]))
            case "scan":
                flags = ["--index", call["index"]] if call["index"] else []
                return convert_rows(self.run_command(["scan", table, "--prefix", json.dumps(call["prefix"]), *flags]))
            case "scan_by_cursor" | "scan_as_json":
                command = ["scan", table, "--prefix", json.dumps(call["prefix"]), "--limit", str(call["limit"])]
                rows, flags = [], ["--page"]
                while flags:
                    *page_rows, end = self.run_command(command + flags)
                    rows += page_rows
                    flags = end["cursor"] and ["--cursor", end["cursor"]]
                return convert_rows(rows)
            case "watch_previous":
                flags = ["--after", str(call["after"]), "--limit", str(call["count"]), "--previous"]
                return convert_previous_rows(self.run_command(["watch", table, call["other_table"], *flags]))
            case "insert":
                [verdict] = self.run_command(["put", table, json.dumps(call["key"]), "-", "--if-absent"], call["value"])
                return verdict["outcome"] == "committed"
            case "create_index":
                self.run_command(["create-index", table, call["index"], call["path"]])
                return None
            case "watch":
                flags = ["--after", str(call["after"]), "--limit", str(call["count"])]
                return convert_changes(self.run_command(["watch", table, *flags]))
            case "resolve":
                return self.run_command(["resolve", "--idempotency-key", call["idempotency_key"]])[0]["outcome"]
            case "lookup":
                return convert_verdict(*self.run_command(["lookup-key", call["idempotency_key"]]))
            case _:
                return convert_verdict(*self.run_command(["transaction"], create_transaction(table, call)))

    def run_command(self, arguments: list[str], input_value: object = None) -> list[Any]:
        input_bytes = b"" if input_value is None else encode_json(input_value)
        start = time.perf_counter()
        output = self.cluster.run_command(*arguments, "--json", input_bytes=input_bytes)
        self.elapsed_seconds += time.perf_counter() - start
        return [json.loads(line) for line in output.splitlines()]


def start_interfaces(cluster: Cluster) -> dict[str, Interface]:
    return {
        "Rust": Library(cluster, [RUST_RUNNER]),
        "Rust, parsed": ParsingLibrary(cluster, [RUST_RUNNER, "--parse"]),
        "Python": Library(cluster, [sys.executable, str(PYTHON_PROGRAMS / "feature_runner.py")]),
        "Node.js": Library(cluster, ["node", str(NODE_PROGRAMS / "feature-runner.js")]),
        "HTTP": Http(cluster),
        "CLI": CommandLine(cluster),
    }


def create_transaction(table: str, call: Call) -> dict[str, Any]:
    """The JSON form of a `create`, `increment`, `allocate` or `update` call."""
    if call["call"] == "create":
        mutations = [{"key": key, "value": value} for key, value in call["rows"]]
    elif call["call"] == "increment":
        mutations = [{"key": key, "path": call["path"], "delta": 1} for key in call["keys"]]
    elif call["call"] == "allocate":
        mutations = [{"prefix": []} | {name: call[name] for name in ["pool", "count", "value"]}]
    else:
        mutations = [{"key": call["key"], "set": {call["path"]: call["value"]}}]
    return {"mutations": [{"op": call["call"], "table": table, **mutation} for mutation in mutations]}


def convert_verdict(verdict: dict[str, Any]) -> object:
    return {"results": verdict["results"]} if "results" in verdict else verdict["outcome"]


def convert_changes(change_sets: list[Any]) -> list[Any]:
    return convert_rows(itertools.chain.from_iterable(change_set["changes"] for change_set in change_sets))


def convert_previous_rows(change_sets: list[Any]) -> list[Any]:
    return convert_rows(change["previous"] for change_set in change_sets for change in change_set["changes"])


def convert_rows(rows: Iterable[Any]) -> list[Any]:
    return [row and [row["key"], row["value"]] for row in rows]


def encode_json(value: object) -> bytes:
    return json.dumps(value, ensure_ascii=False, separators=(",", ":")).encode()
