"""A statement stops when it is told to, delays no other connection, and keeps the process near its memory limit."""

import json
import os
import re
import signal
import subprocess
import threading
import time
from contextlib import closing, contextmanager
from pathlib import Path

import psycopg
import pytest
from psycopg import errors
from wire_client import BIND, SYNC, WireClient, create_execute, create_parse, create_query

from harness.servers import ENVIRONMENT, SLOTDB_SQL, TIMEOUT_SECONDS, run_server, wait_until

ROWS = "(SELECT i, i % 2 AS k FROM generate_series(1, 1000000) i)"
LONG_LIST = ", ".join(f"i + {number}" for number in range(8000))
RANDOM_TEXT = "SELECT string_agg((i * i % 20011 % 2)::text, '') FROM generate_series(1, 20000) i"
# Each takes many minutes, in one step of an operator or of the planner.
ENDLESS_QUERIES = {
    "hash join": f"SELECT count(*) FROM {ROWS} a JOIN {ROWS} b ON a.k = b.k AND a.i < b.i AND a.i > b.i",
    "loop join": f"SELECT count(*) FROM {ROWS} a JOIN {ROWS} b ON a.i < b.i AND a.i > b.i",
    "cross join": f"SELECT count(*) FROM {ROWS} a, {ROWS} b WHERE a.i < b.i OR b.i IS NULL",
    "semi join": f"SELECT count(*) FROM {ROWS} a WHERE EXISTS (SELECT 1 FROM {ROWS} b WHERE a.k = b.k)",
    "anti join": f"SELECT count(*) FROM {ROWS} a WHERE k NOT IN (SELECT k FROM {ROWS} b)",
    "function": "SELECT max(regexp_replace(i || repeat('x', 10000), 'x', '', 'g')) FROM generate_series(1, 8000) i",
    "pattern": f"SELECT repeat(({RANDOM_TEXT}), 700) ~ '1.{{250}}.{{250}}2'",
    "parsing": "SELECT " + "CAST(" * 40,
    "planning": f"WITH w AS (SELECT i FROM generate_series(1, 2) i WHERE 0 IN ({LONG_LIST})) "
    + " UNION ALL ".join(["SELECT i FROM w"] * 120),
}


@contextmanager
def run_limited_server(cluster, *flags):
    """Yields its process id and a function that connects. It has two cores, so one query can occupy all of them."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    command = ["taskset", "-c", cores, SLOTDB_SQL, "serve", "--listen=127.0.0.1:0", *cluster.flags, *flags]
    with run_server(*command) as server:
        url = f"postgresql://test@{server.address}/slotdb?sslmode=disable&gssencmode=disable&connect_timeout={TIMEOUT_SECONDS}"
        # Without it, a server that does not stop a statement would block the test forever.
        watchdog = threading.Timer(TIMEOUT_SECONDS, server.process.kill)
        watchdog.start()
        try:
            yield server.process.pid, lambda: psycopg.connect(url, autocommit=True)
        finally:
            watchdog.cancel()


def get_cpu_seconds(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def wait_until_idle(process_id):
    def is_idle():
        start_seconds = get_cpu_seconds(process_id)
        time.sleep(0.3)
        return get_cpu_seconds(process_id) == start_seconds

    wait_until(is_idle)


@pytest.mark.parametrize("name", ENDLESS_QUERIES)
def test_a_statement_stops_and_blocks_no_other(cluster, create_table, name):
    """The bounds are of processor time, which a busy machine does not stretch."""
    table = create_table({1: {}})
    with run_limited_server(cluster) as (process_id, connect), connect() as other_connection:
        for method in ("cancel", "close", "timeout"):
            connection, start_seconds = connect(), get_cpu_seconds(process_id)
            connection.execute(f"SET statement_timeout = {1000 if method == 'timeout' else 0}")
            connection.pgconn.send_query(ENDLESS_QUERIES[name].encode())
            if method == "timeout":
                stop_seconds = start_seconds + 2
            else:
                wait_until(lambda start_seconds=start_seconds: get_cpu_seconds(process_id) > start_seconds + 2)
                assert other_connection.execute("SELECT 1").fetchall() == [(1,)]
                assert other_connection.execute(f"SELECT count(*) FROM {table} GROUP BY _key1").fetchall() == [(1,)]
                connection.cancel_safe() if method == "cancel" else connection.close()
                stop_seconds = get_cpu_seconds(process_id)
            if method != "close":
                (result,) = iter(connection.pgconn.get_result, None)
                assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57014", result.error_message
                assert connection.execute("RESET ALL; SELECT 1").nextset()
                connection.close()
            wait_until_idle(process_id)
            # One second on each core.
            assert get_cpu_seconds(process_id) < stop_seconds + 2, method


def test_a_suspended_portal_does_not_compute(cluster):
    query = f"SELECT 1 UNION ALL {ENDLESS_QUERIES['loop join']}"
    with run_limited_server(cluster) as (process_id, connect), connect() as connection:
        with closing(WireClient((connection.info.host, connection.info.port))) as client:
            client.exchange(create_query("BEGIN; SET statement_timeout = '5s'"))
            assert [tag for tag, _ in client.exchange(create_parse(query), BIND, create_execute(1), SYNC)] == [*"12DsZ"]
            wait_until_idle(process_id)
            start_seconds = get_cpu_seconds(process_id)
            client.exchange(create_query("SET statement_timeout = '2s'"))
            (_, error), _ = client.exchange(create_execute(1), SYNC)
            assert b"statement_timeout" in error and get_cpu_seconds(process_id) > start_seconds
        wait_until_idle(process_id)


def test_a_signal_stops_a_join_that_writes_a_file(cluster, tmp_path):
    command = [SLOTDB_SQL, "query", *cluster.flags, ENDLESS_QUERIES["loop join"], f"--output={tmp_path}/rows.csv"]
    with subprocess.Popen(command, env=ENVIRONMENT) as process:
        try:
            wait_until(lambda: get_cpu_seconds(process.pid) > 2)
            process.terminate()
            assert process.wait(TIMEOUT_SECONDS) == 1
        finally:
            process.kill()
    assert not list(tmp_path.iterdir())


MEMORY_LIMIT_MIB = 64
# For what the program allocates beside its queries, and what the allocator has not returned yet.
TOLERANCE_MIB = 256
SERIES = "generate_series(1, 1000000000) i"
LARGE_QUERIES = {
    "distinct integers": f"SELECT count(DISTINCT i) FROM {SERIES}",
    "distinct text": f"SELECT count(DISTINCT lpad(i::text, 200)) FROM {SERIES}",
    "distinct text in groups": f"SELECT count(DISTINCT lpad(i::text, 200)) FROM {SERIES} GROUP BY i % 10",
    "distinct text in many groups": f"SELECT count(DISTINCT i::text) FROM {SERIES} GROUP BY i",
    "wide aggregate": f"SELECT {', '.join(f'max({number}.5)' for number in range(1000))} FROM {SERIES} GROUP BY i",
    "distinct decimals": f"SELECT sum(DISTINCT i * 0.5) FROM {SERIES}",
    "ordered aggregate": f"SELECT string_agg(lpad(i::text, 200), '' ORDER BY i) FROM {SERIES}",
    "plan": ENDLESS_QUERIES["planning"],
}


def get_memory_mib(process_id, field):
    """0 once the process has exited."""
    match = re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())
    return int(match[1]) >> 10 if match else 0


@contextmanager
def cap_memory(process_id):
    """Kills the process when its own memory passes the cap, as a container would, and then fails."""
    is_done, sizes_mib = threading.Event(), [0]

    def watch_memory():
        while not is_done.wait(0.002) and sizes_mib[-1] <= MEMORY_LIMIT_MIB + TOLERANCE_MIB:
            sizes_mib.append(get_memory_mib(process_id, "RssAnon"))
        if not is_done.is_set():
            os.kill(process_id, signal.SIGKILL)

    thread = threading.Thread(target=watch_memory)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()
        assert max(sizes_mib) <= MEMORY_LIMIT_MIB + TOLERANCE_MIB


@pytest.fixture
def capped_connection(cluster):
    with (
        run_limited_server(cluster, f"--memory-limit-mib={MEMORY_LIMIT_MIB}", "--sample-rows=10") as (
            process_id,
            connect,
        ),
        cap_memory(process_id),
        connect() as connection,
    ):
        yield connection


@pytest.mark.parametrize("name", LARGE_QUERIES)
def test_a_statement_that_needs_more_memory_fails(capped_connection, name):
    with pytest.raises(errors.OutOfMemory, match="--memory-limit-mib"):
        capped_connection.execute(LARGE_QUERIES[name])
    assert capped_connection.execute("SELECT 1").fetchall() == [(1,)]


def test_a_filter_collects_no_wide_rows(capped_connection, cluster):
    cluster.run_command("create-table", "wide_rows")
    lines = "".join(json.dumps({"id": key, "text": f"{key:08}" * 5000}) + "\n" for key in range(6000))
    cluster.run_command("import", "wide_rows", "-", "--format=jsonl", "--key=id", input_text=lines)
    query = "SELECT count(*), max(length(text)) FROM wide_rows WHERE id % 10 > 0"
    assert capped_connection.execute(query).fetchall() == [(5400, 40000)]


def test_distinct_text_takes_little_memory_for_each_group(capped_connection):
    counts = "SELECT count(DISTINCT (i % 3)::text) AS n FROM generate_series(0, 99999) i GROUP BY i / 5"
    assert capped_connection.execute(f"SELECT n, count(*) FROM ({counts}) t GROUP BY 1").fetchall() == [(3, 20000)]


def test_an_ordered_string_agg_takes_little_memory_for_each_group(capped_connection):
    texts = (
        "SELECT string_agg('seat number ' || i, ',' ORDER BY i DESC) FROM generate_series(2, 100001) i GROUP BY i / 2"
    )
    query = f"SELECT count(*), min(text) FROM ({texts}) t (text)"
    assert capped_connection.execute(query).fetchall() == [(50000, "seat number 100001,seat number 100000")]


@pytest.fixture(scope="module")
def documents(cluster):
    """8 MB of text, and 100 small columns."""
    cluster.run_command("create-table", "documents")
    rows = [{"id": key, "body": f"{key:08}" * 500} | {f"f{n}": key + n for n in range(100)} for key in range(2000)]
    lines = "".join(json.dumps(row) + "\n" for row in rows)
    cluster.run_command("import", "documents", "-", "--format=jsonl", "--key=id", input_text=lines)
    return "documents"


def test_distinct_on_keeps_one_copy_of_its_sort_key(capped_connection, documents):
    columns = ", ".join(f"f{number}" for number in range(100))
    query = f"SELECT DISTINCT ON (id / 2) {columns} FROM {documents} ORDER BY id / 2, body DESC"
    assert capped_connection.execute(query).fetchall() == [tuple(range(key, key + 100)) for key in range(1, 2000, 2)]


def test_many_aggregates_of_one_text_stay_near_the_limit(capped_connection, documents):
    calls = ", ".join(f"string_agg(body, '{number}')" for number in range(200))
    with pytest.raises(errors.OutOfMemory, match="--memory-limit-mib"):
        capped_connection.execute(f"SELECT {calls} FROM {documents} GROUP BY id")


@pytest.mark.parametrize("tables", ["{outputs} FROM {series}", "* FROM (SELECT {outputs}) t, {series}"])
def test_wide_rows_come_in_small_batches(capped_connection, tables):
    outputs = ", ".join(f"{number}.5 AS c{number}" for number in range(1600))
    with closing(capped_connection.cursor().stream("SELECT " + tables.format(outputs=outputs, series=SERIES))) as rows:
        assert next(rows)[1599] == 1599.5


@pytest.mark.parametrize(
    "rows",
    ["(SELECT %s::text AS a) t", "(SELECT repeat('x', i) AS a FROM generate_series(999999, 1000000) i) t WHERE a = %s"],
)
def test_a_large_constant_is_not_copied_for_each_column(capped_connection, rows):
    text = "x" * 1_000_000
    assert capped_connection.execute(f"EXPLAIN SELECT {', '.join(['a'] * 1000)} FROM {rows}", [text]).fetchall()
    assert capped_connection.execute(f"SELECT a FROM {rows}", [text]).fetchall() == [(text,)]


def test_trimming_by_a_large_set_ends(capped_connection):
    query = "SELECT btrim(repeat('a', 3000000) || 'c', repeat('b', 3000000) || 'a')"
    assert capped_connection.execute(query).fetchall() == [("c",)]


def test_prepared_statements_count_toward_the_memory_limit(capped_connection):
    for index in range(1000):
        if capped_connection.pgconn.prepare(b"s%d" % index, f"SELECT 0 IN ({LONG_LIST})".encode()).error_message:
            break
    assert b"--memory-limit-mib" in capped_connection.pgconn.error_message
    capped_connection.execute("DEALLOCATE ALL")
    assert not capped_connection.pgconn.prepare(b"last", f"SELECT 0 IN ({LONG_LIST})".encode()).error_message


def test_a_table_does_not_pad_every_row_to_one_wide_value(cluster):
    query = "SELECT CASE WHEN i = 5000 THEN repeat('x', 60000) ELSE i::text END AS text FROM generate_series(1, 9999) i"
    command = [SLOTDB_SQL, "query", *cluster.flags, f"--memory-limit-mib={MEMORY_LIMIT_MIB}", query + " ORDER BY i"]
    with (
        subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.PIPE, text=True) as process,
        cap_memory(process.pid),
    ):
        cells = [line.strip("| \n") for line in process.stdout if line.startswith("|")]
    assert [cell for cell in cells if cell != "text"] == [str(i) if i != 5000 else "x" * 60000 for i in range(1, 10000)]
