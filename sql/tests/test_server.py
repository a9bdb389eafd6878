"""Snapshots, cancellation, limits and the protocol."""

import json
import os
import re
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from datetime import UTC, date, datetime
from pathlib import Path

import psycopg
import pytest
from psycopg import errors, pq
from psycopg.conninfo import conninfo_to_dict

from harness.servers import ENVIRONMENT, SLOTDB_SQL, run_cluster, run_server, run_sql_server, wait_until

ENDLESS_QUERY = "SELECT max(value % 7) FROM generate_series(1, 1000000000000000) value"


def test_a_query_reads_one_snapshot_of_all_tables(fetch_rows, create_table, cluster):
    tables = [create_table({key: {"cents": 0} for key in range(30)}, suffix) for suffix in ("_a", "_b")]
    is_done = threading.Event()

    def transfer_money():
        mutations = [
            {"op": "increment", "table": table, "key": 15, "path": "cents", "delta": amount}
            for table, amount in zip(tables, (1, -1), strict=True)
        ]
        while not is_done.is_set():
            cluster.run_command("transaction", input_text=json.dumps({"mutations": mutations}))

    with ThreadPoolExecutor() as executor:
        writer, totals = executor.submit(transfer_money), set()
        try:
            while len(totals) < 15 and not writer.done():
                query = f"SELECT (SELECT sum(cents) FROM {tables[0]}) a, (SELECT sum(cents) FROM {tables[1]}) b"
                ((credit, debit),) = fetch_rows(query)
                assert credit == -debit
                totals.add(credit)
        finally:
            is_done.set()
        writer.result()


def test_reading_the_past(connection, connection_string, fetch_rows, create_table, put_rows, run_query):
    table = create_table({1: {"old": 1}})
    ((position,),) = fetch_rows("SHOW slotdb.position")
    put_rows(table, {1: {"new": 2}})
    assert run_query(f"SELECT old FROM {table}", "--format=csv", f"--at-position={position}").stdout == "old\n1\n"
    with psycopg.connect(connection_string, options=f"-c slotdb.at_position={position}") as past:
        assert past.execute(f"SELECT old FROM {table}").fetchall() == [(1,)]
    connection.execute(f"SET slotdb.at_position = {position}")
    assert fetch_rows(f"SELECT old FROM {table}") == [(1,)]
    connection.execute("RESET slotdb.at_position")
    connection.execute(f"BEGIN; SET slotdb.at_position = {position}; ROLLBACK")
    assert fetch_rows(f"SELECT new FROM {table}") == [(2,)]


def test_reading_at_a_time(connection, fetch_rows, create_table, put_rows, cluster):
    table = create_table({})
    # An expiry shows the log time of its write.
    cluster.run_command("put", table, "1", "{}", "--ttl-ms=3600000")
    ((write_time,),) = fetch_rows(f"SELECT _expires_at - interval '1 hour' FROM {table}")
    wait_until(lambda: (datetime.now(UTC) - write_time).total_seconds() > 0.2)
    put_rows(table, {2: {}})
    connection.execute(f"SET slotdb.at_time = '{write_time.isoformat()}'")
    assert fetch_rows(f"SELECT _key1 FROM {table}") == [(1,)]


@pytest.mark.parametrize(("level", "expected"), [("READ COMMITTED", 2), ("REPEATABLE READ", 1)])
def test_a_prepared_statement_follows_the_isolation_level(
    connection, fetch_rows, create_table, put_rows, level, expected
):
    table = create_table({1: {"cents": 1}})
    query = f"SELECT cents FROM {table} WHERE _key1 = %s"
    connection.execute(f"BEGIN ISOLATION LEVEL {level}")
    assert fetch_rows(query, [1], prepare=True) == [(1,)]
    put_rows(table, {1: {"cents": 2}})
    assert fetch_rows(query, [1], prepare=True) == [(expected,)]
    connection.execute("COMMIT")
    assert fetch_rows(query, [1], prepare=True) == [(2,)]


def test_a_failed_transaction_refuses_queries(connection_string):
    with psycopg.connect(connection_string) as connection:
        with pytest.raises(psycopg.DataError):
            connection.execute("SELECT 1 / 0")
        with pytest.raises(errors.InFailedSqlTransaction):
            connection.execute("SELECT 1")
        connection.rollback()
        assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_parameters_and_descriptions(connection, fetch_rows, create_table):
    table = create_table({1: {"name": "'; --", "day": "2027-01-02"}})
    query = f"SELECT %s, _key1 + %s FROM {table} WHERE name = %s AND day::date = %s AND _key1 = %s LIMIT %s"
    assert fetch_rows(query, [None, 2, "'; --", date(2027, 1, 2), "1", 5]) == [(None, 3)]
    connection.pgconn.prepare(b"named", f"SELECT name, sum(_key1) FROM {table} WHERE _key1 = $1 GROUP BY 1".encode())
    description = connection.pgconn.describe_prepared(b"named")
    type_names = [
        connection.adapters.types[oid].name for oid in (description.param_type(0), *map(description.ftype, (0, 1)))
    ]
    assert type_names == ["int8", "text", "numeric"]
    assert connection.pgconn.exec_prepared(b"named", [b"1"]).get_value(0, 0) == b"'; --"
    assert connection.pgconn.exec_prepared(b"named", []).status == pq.ExecStatus.FATAL_ERROR


def test_a_subquery_in_the_select_list_is_evaluated(fetch_rows, create_table):
    table = create_table({1: {"n": 1}, 2: {"n": 1}})
    assert fetch_rows(f"SELECT (SELECT count(*) FROM {table} b WHERE b.n = a.n) FROM {table} a") == [(2,), (2,)]
    with pytest.raises(errors.FeatureNotSupported, match="cannot read a table's rows"):
        fetch_rows(f"SELECT n FROM {table}, pg_catalog.pg_class")


def test_now_is_the_start_of_the_transaction(connection, fetch_rows):
    start = datetime.now(UTC)
    assert start <= fetch_rows("SELECT now()")[0][0] <= datetime.now(UTC)
    with connection.transaction():
        assert fetch_rows("SELECT now()") == fetch_rows("SELECT current_timestamp")


def test_psql_describes_tables(connection_string, create_table):
    table = create_table({1: {"cents": 1}})
    command = ["psql", "--no-psqlrc", "--no-align", "--set=ON_ERROR_STOP=1", connection_string]
    script = f"\\dt\n\\d {table}\nDESCRIBE {table};"
    output = subprocess.check_output(command, input=script, env=ENVIRONMENT, text=True)
    assert f"public|{table}|table" in output and "cents|bigint" in output and "cents|Int64" in output


def test_a_running_query_can_be_cancelled(connection, fetch_rows):
    # The first row shows that planning is over. The others are streamed, or the first would never arrive.
    rows = connection.cursor().stream(
        "SELECT value FROM generate_series(1, 1000000000000000) value WHERE value > %s", [0]
    )
    next(rows)
    connection.cancel_safe()
    with pytest.raises(errors.QueryCanceled):
        for _ in rows:
            pass
    connection.execute("SET statement_timeout = '300ms'")
    with pytest.raises(errors.QueryCanceled, match="statement_timeout"):
        fetch_rows(ENDLESS_QUERY)
    connection.execute("RESET ALL")
    assert fetch_rows("SELECT 1") == [(1,)]


def test_a_query_stops_when_its_client_leaves(cluster):
    with run_server(SLOTDB_SQL, "serve", "--listen=127.0.0.1:0", "--max-connections=1", *cluster.flags) as server:

        def is_busy():
            def get_cpu_seconds():
                fields = Path(f"/proc/{server.process.pid}/stat").read_text().split()
                return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

            start = get_cpu_seconds()
            time.sleep(0.3)
            return get_cpu_seconds() > start + 0.02

        url = f"postgresql://test@{server.address}/slotdb?sslmode=disable&gssencmode=disable"
        connection = psycopg.connect(url)
        connection.pgconn.send_query(ENDLESS_QUERY.encode())
        wait_until(is_busy)
        with pytest.raises(psycopg.OperationalError, match="--max-connections is 1"):
            psycopg.connect(url)
        connection.close()
        wait_until(lambda: not is_busy())
        psycopg.connect(url).close()


def test_only_connections_that_have_logged_in_count_toward_the_limit(cluster):
    with run_sql_server(*cluster.flags, "--max-connections=1") as connection_string, ExitStack() as stack:
        address = ("127.0.0.1", int(conninfo_to_dict(connection_string)["port"]))
        silent = [stack.enter_context(socket.create_connection(address, timeout=10)) for _ in range(129)]
        # The oldest is closed before the login timeout of 15 s.
        assert silent[0].recv(1) == b""
        connection = stack.enter_context(psycopg.connect(connection_string, autocommit=True))
        with pytest.raises(psycopg.OperationalError, match="--max-connections is 1"):
            psycopg.connect(connection_string)
        silent += [stack.enter_context(socket.create_connection(address)) for _ in range(129)]
        # A cancel request needs a connection of its own.
        rows = connection.cursor().stream("SELECT value FROM generate_series(1, 1000000000000000) value")
        next(rows)
        connection.cancel_safe()
        with pytest.raises(errors.QueryCanceled):
            for _ in rows:
                pass


def test_the_memory_limit_fails_only_the_query(cluster, create_table):
    table = create_table({key: {"text": "x" * 1000} for key in range(3000)})
    with (
        run_sql_server(*cluster.flags, "--memory-limit-mib=4") as connection_string,
        psycopg.connect(connection_string, autocommit=True) as connection,
    ):
        for query in (
            "SELECT value FROM generate_series(1, 100000000) value ORDER BY value % 1000",
            f"SELECT text FROM {table} LIMIT 3000",
            "SELECT length(repeat('x', 5000000))",
            "SELECT length(replace(repeat('x', 3000), 'x', repeat('y', 3000)))",
            "SELECT max(length(lpad(value::text, 1000))) FROM generate_series(1, 8000) value",
        ):
            with pytest.raises(errors.OutOfMemory, match="--memory-limit-mib"):
                connection.execute(query)
        assert connection.execute("SELECT repeat('ab', 2), lpad('1', 3, '0')").fetchall() == [("abab", "001")]
        assert connection.execute("SELECT sum(i) OVER () FROM generate_series(1, 2) i").fetchall() == [(3,), (3,)]
        assert connection.execute("SELECT 2 UNION SELECT 1 ORDER BY 1").fetchall() == [(1,), (2,)]


LARGE_TEXT = "'" + "x" * 200_000 + "'"
ROWS = "generate_series(1, 20000) i"
LARGE_VALUE_QUERIES = [
    f"SELECT max(length(regexp_replace(repeat('x', 500 + i % 2), 'x', repeat('y', 500), 'g'))) FROM {ROWS}",
    f"SELECT max(length(i || {LARGE_TEXT})) FROM {ROWS}",
    f"SELECT {LARGE_TEXT}, i FROM {ROWS}",
    f"SELECT i FROM {ROWS} ORDER BY CASE WHEN i > 1 THEN {LARGE_TEXT} END, i",
    f"SELECT count(*) FROM {ROWS} GROUP BY CASE WHEN i > 1 THEN {LARGE_TEXT} END, i",
    f"SELECT string_agg({LARGE_TEXT}, '') FROM {ROWS}",
    f"SELECT max(length(greatest(i::text, {LARGE_TEXT}))) FROM {ROWS}",
    f"SELECT count(*) FROM {ROWS} WHERE CASE WHEN i > 1 THEN {LARGE_TEXT} ELSE i::text END = '1'",
    f"SELECT count(*) FROM {ROWS} JOIN generate_series(1, 2) j ON CASE WHEN i > 1 THEN {LARGE_TEXT} END = j::text",
    f"SELECT DISTINCT t, i FROM (SELECT {LARGE_TEXT} AS t) a, {ROWS}",
    f"SELECT i FROM (SELECT {LARGE_TEXT} AS t) a, {ROWS} WHERE t > i::text ORDER BY t, i",
    f"SELECT DISTINCT (SELECT {LARGE_TEXT}), i FROM {ROWS}",
    f"SELECT DISTINCT i, max(CASE WHEN i = 1 THEN {LARGE_TEXT} END) OVER () FROM {ROWS}",
    f"SELECT DISTINCT i, max(CASE WHEN i = 1 THEN {LARGE_TEXT} END) OVER (ORDER BY i) FROM {ROWS}",
    f"SELECT DISTINCT i, first_value(CASE WHEN i = 1 THEN {LARGE_TEXT} END) OVER (ORDER BY i) FROM {ROWS}",
]


@pytest.mark.parametrize("index", range(len(LARGE_VALUE_QUERIES)))
def test_a_large_value_in_every_row_stays_within_the_memory_limit(cluster, index):
    """A copy for each row of a batch would take 1.6 GB."""
    with run_server(SLOTDB_SQL, "serve", "--listen=127.0.0.1:0", "--memory-limit-mib=32", *cluster.flags) as server:
        url = f"postgresql://test@{server.address}/slotdb?sslmode=disable&gssencmode=disable"
        with psycopg.connect(url) as connection, suppress(errors.OutOfMemory, errors.StatementTooComplex):
            connection.execute(LARGE_VALUE_QUERIES[index])
        peak_kib = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{server.process.pid}/status").read_text())[1]
        assert int(peak_kib) < 500_000


@pytest.mark.parametrize("call", ["sum(i)", "lead(i, 1000000000)"])
def test_the_rows_of_a_window_count_toward_the_memory_limit(cluster, call):
    with (
        run_sql_server(*cluster.flags, "--memory-limit-mib=4") as connection_string,
        psycopg.connect(connection_string) as connection,
        pytest.raises(errors.OutOfMemory, match="the rows of a window"),
    ):
        connection.execute(f"SELECT {call} OVER () FROM generate_series(1, 1000000) i LIMIT 1")


def format_keys(key_count):
    return ", ".join(f"i + {number}" for number in range(key_count))


HUGE_STATEMENTS = {
    "terms": "SELECT 1" + "+1" * 130_000,
    "unions": "SELECT 1" + " UNION SELECT 1" * 17_000,
    "parentheses": "SELECT " + "(" * 9999,
    "length": " " * 300_000,
    "unions of values": "UNION ".join(["VALUES(1)"] * 17_000),
    "columns of values": f"VALUES ({'1, ' * 1700}1)",
    "window keys": f"SELECT sum(i) OVER (PARTITION BY {format_keys(33)}) FROM generate_series(1, 2) i",
    "window functions": "SELECT "
    + ", ".join(f"sum({number}) OVER (ORDER BY {format_keys(30)})" for number in range(60))
    + " FROM generate_series(1, 2) i",
    "rollup keys": f"SELECT 1 FROM generate_series(1, 2) i GROUP BY ROLLUP ({'i, ' * 100}i)",
    "group keys": f"SELECT 1 FROM generate_series(1, 2) i GROUP BY {format_keys(1700)}",
    "sort keys": f"SELECT 1 FROM generate_series(1, 2) i ORDER BY {format_keys(129)}",
    "windows": f"SELECT {', '.join(f'sum(i) OVER (ORDER BY i + {n})' for n in range(129))} FROM (SELECT 1) t (i)",
}


@pytest.mark.parametrize(
    "query",
    HUGE_STATEMENTS.values(),
    ids=HUGE_STATEMENTS,
)
def test_a_huge_statement_is_refused(fetch_rows, query):
    with pytest.raises((errors.StatementTooComplex, errors.SyntaxError)):
        fetch_rows(query)
    assert fetch_rows("SELECT 1") == [(1,)]


def test_a_setting_is_never_ignored(connection):
    for statement in ("SET TIME ZONE 'Asia/Tokyo'", "SET datafusion.runtime.memory_limit = '9G'", "SET ROLE other"):
        with pytest.raises((psycopg.DataError, psycopg.NotSupportedError)):
            connection.execute(statement)


def test_a_scan_continues_after_its_follower_fails(tmp_path):
    with run_cluster(tmp_path, node_count=2) as cluster:
        cluster.run_command("create-table", "rows")
        lines = "".join(json.dumps({"id": key, "text": "x" * 2000}) + "\n" for key in range(40_000))
        cluster.run_command("import", "rows", "-", "--format=jsonl", "--key=id", input_text=lines)
        leader_address = json.loads(cluster.run_command("status", "--json"))["leader_address"]
        (follower,) = [node for node in cluster.nodes if node.address != leader_address]
        with (
            run_sql_server(cluster.flags[0], "--timeout-ms=5000", "--sample-rows=10") as connection_string,
            psycopg.connect(connection_string) as connection,
        ):
            rows = connection.cursor().stream("SELECT id, text FROM rows")
            first_id, _ = next(rows)
            follower.process.kill()
            assert sorted([first_id, *(key for key, _ in rows)]) == list(range(40_000))
