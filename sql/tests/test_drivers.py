"""JDBC, psycopg and asyncpg with their default settings."""

import asyncio
import subprocess
from contextlib import ExitStack
from pathlib import Path

import asyncpg
import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from harness.servers import ENVIRONMENT

# From Debian's libpostgresql-jdbc-java.
JDBC_JAR = "/usr/share/java/postgresql.jar"
OLD_ROW = {"price": 20, "fee": 3}
# Each changes the inferred columns: a type, their order, their count.
NEW_ROWS = [{"price": 19.99, "fee": 3}, {"fee": 7, "price": 30}, {"tax": 1, "price": 30, "fee": 7}]
# JDBC and psycopg prepare a statement on the server after five executions.
EXECUTION_COUNT = 8


@pytest.fixture
def port(connection_string):
    return int(conninfo_to_dict(connection_string)["port"])


@pytest.fixture
def start_jdbc_client(port):
    with ExitStack() as stack:

        def start_jdbc_client(time_zone="UTC"):
            source, url = (
                Path(__file__).with_name("JdbcClient.java"),
                f"jdbc:postgresql://127.0.0.1:{port}/slotdb?user=test",
            )
            command = ["java", f"-Duser.timezone={time_zone}", "-cp", JDBC_JAR, source, url]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            process = stack.enter_context(subprocess.Popen(command, env=ENVIRONMENT, text=True, **pipes))

            def run_line(line):
                print(line, file=process.stdin, flush=True)
                return process.stdout.readline().strip()

            return run_line

        yield start_jdbc_client


@pytest.fixture
def check_changed_columns(create_table, put_rows):
    def check_changed_columns(read_price):
        """Each driver prepares the statement again, or reads a new description."""
        for index, new_row in enumerate(NEW_ROWS):
            table = create_table({5: OLD_ROW}, str(index))
            query = f"SELECT * FROM {table} WHERE _key1 = 5"
            assert {float(read_price(query)) for _ in range(EXECUTION_COUNT)} == {20}
            put_rows(table, {1: new_row})
            assert {float(read_price(query)) for _ in range(EXECUTION_COUNT)} == {20}

    return check_changed_columns


def test_jdbc_reads_changed_columns(start_jdbc_client, check_changed_columns):
    check_changed_columns(start_jdbc_client())


@pytest.mark.parametrize("is_binary", [False, True])
def test_psycopg_reads_changed_columns(connection_string, check_changed_columns, is_binary):
    with psycopg.connect(connection_string, row_factory=psycopg.rows.dict_row) as connection:
        check_changed_columns(lambda query: connection.execute(query, binary=is_binary).fetchone()["price"])


def test_asyncpg_reads_changed_columns(port, check_changed_columns):
    with asyncio.Runner() as runner:
        connection = runner.run(asyncpg.connect(host="127.0.0.1", port=port, user="test"))
        check_changed_columns(lambda query: runner.run(connection.fetchrow(query))["price"])
        runner.run(connection.close())


@pytest.mark.parametrize(
    "lines",
    [["setTransactionIsolation", "setAutoCommit"], ["setAutoCommit", "BEGIN ISOLATION LEVEL REPEATABLE READ"]],
    ids=["method", "statement"],
)
def test_jdbc_keeps_a_snapshot(start_jdbc_client, create_table, put_rows, lines):
    table, run_line = create_table({1: {"price": 1}}), start_jdbc_client()
    assert [run_line(line) for line in lines] == ["done", "done"]
    assert run_line(f"SELECT price FROM {table}") == "1"
    put_rows(table, {1: {"price": 2}})
    assert run_line(f"SELECT price FROM {table}") == "1"
    # The value of Connection.TRANSACTION_REPEATABLE_READ.
    assert run_line("getTransactionIsolation") == "4"
    run_line("commit")
    assert run_line(f"SELECT price FROM {table}") == "2"


def test_jdbc_connects_from_another_time_zone(start_jdbc_client):
    run_line, query = start_jdbc_client("Asia/Tokyo"), "SELECT extract(hour FROM to_timestamp(0)) AS price"
    assert run_line("SELECT 1 AS price") == "1"
    assert run_line(query) == "error 0A000"
    assert run_line("SET TIME ZONE 'UTC'") == "done"
    assert run_line(query) == "0"


@pytest.mark.parametrize("time_zone", ["UTC", "Asia/Kolkata"])
def test_jdbc_binds_a_date(start_jdbc_client, time_zone):
    assert start_jdbc_client(time_zone)("SELECT date '2027-01-07' = ? AS price") == "t"


def test_psycopg_keeps_a_snapshot_after_its_own_begin(connection_string, create_table, put_rows):
    table = create_table({1: {"price": 1}})
    with psycopg.connect(connection_string) as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert connection.execute(f"SELECT price FROM {table}").fetchall() == [(1,)]
        put_rows(table, {1: {"price": 2}})
        assert connection.execute(f"SELECT price FROM {table}").fetchall() == [(1,)]


def test_an_asyncpg_pool_restores_the_settings_of_the_startup(port, create_table, put_rows):
    table = create_table({1: {"price": 1}})
    settings = {"default_transaction_isolation": "repeatable read", "statement_timeout": "2min"}

    async def use_pool():
        options = {"host": "127.0.0.1", "port": port, "user": "test", "min_size": 1, "max_size": 1}
        async with asyncpg.create_pool(**options, server_settings=settings) as pool:
            await pool.execute("SET statement_timeout = '1h'; SET default_transaction_isolation = 'read committed'")
            assert await pool.fetchval("SHOW statement_timeout") == "2min"
            async with pool.acquire() as connection, connection.transaction():
                assert await connection.fetchval(f"SELECT price FROM {table}") == 1
                put_rows(table, {1: {"price": 2}})
                assert [row["price"] async for row in connection.cursor(f"SELECT price FROM {table}")] == [1]
            assert await pool.fetchval(f"SELECT price FROM {table} WHERE _key1 = $1", 1) == 2

    asyncio.run(use_pool())
