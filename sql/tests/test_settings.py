"""Sequences of settings, transaction commands and errors have the responses and the snapshots of PostgreSQL."""

import random
import re
import time
from contextlib import closing

import psycopg
import pytest
from allowlist import SCALE, SEED
from psycopg import errors
from psycopg.conninfo import conninfo_to_dict
from wire_client import BIND, DESCRIBE_PORTAL, SYNC, WireClient, create_execute, create_parse, create_query

LEVELS = ["read uncommitted", "read committed", "repeatable read", "serializable"]
# The last value of each is invalid.
SETTINGS = {
    "statement_timeout": ["0", "90000", "120s", "3 min", "1h", "24h", "3000000000"],
    "default_transaction_isolation": [*LEVELS, "default"],
    "application_name": ["report", "it's", "default", "x" * 70, ""],
    "client_min_messages": ["error", "WARNING", "notice", "loud"],
    "extra_float_digits": ["1", "3", "many"],
    "timezone": ["UTC", "Etc/UTC", "Nowhere/Town"],
}
FAILING_QUERY = "SELECT 1 / (i - 1) FROM generate_series(1, 1) i"


@pytest.fixture
def address(connection_string):
    return "127.0.0.1", int(conninfo_to_dict(connection_string)["port"])


def create_startup_parameters(generator):
    parameters, options = {}, []
    for name, values in SETTINGS.items():
        if generator.random() < 0.2:
            parameters[name] = generator.choice(values[:-1])
        if generator.random() < 0.2 and not (name == "timezone" and name in parameters):
            value = generator.choice(values[:-1]).replace(" ", "\\ ")
            options.append(generator.choice([f"-c {name}", f"-c{name}", f"--{name.replace('_', '-')}"]) + f"={value}")
    return parameters | {"options": " ".join(options)}


def create_statement(generator, table):
    name, level = generator.choice(list(SETTINGS)), generator.choice(LEVELS)
    value = generator.choice(SETTINGS[name]).replace("'", "''")
    mode = generator.choice(["", "", f"ISOLATION LEVEL {level}", f"READ ONLY, ISOLATION LEVEL {level}"])
    groups = [
        [f"SET {name} = '{value}'", f"SET SESSION {name.upper()} TO '{value}'"],
        [f"RESET {name}", f'RESET "{name}"', f"SET {name} TO DEFAULT", "RESET ALL"],
        [f"SHOW {name}", "SHOW transaction_isolation", "SHOW TRANSACTION ISOLATION LEVEL"],
        [f"BEGIN {mode}", f"START TRANSACTION {mode}"],
        [
            f"SET TRANSACTION ISOLATION LEVEL {level}",
            f"SET TRANSACTION ISOLATION LEVEL {generator.choice(LEVELS)}, ISOLATION LEVEL {level}",
            f"SET transaction_isolation = '{level}'",
            f"SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL {level}",
        ],
        ["COMMIT", "END", "ROLLBACK", "ROLLBACK"],
        [f"SELECT n FROM {table}"],
        [FAILING_QUERY, f"SELECT n FROM {table}", "SELECT 1", "UNLISTEN *"],
    ]
    return generator.choice(generator.choice(groups))


def create_messages(generator, statements):
    if generator.random() < 0.5:
        return [create_query("; ".join(statements))]
    messages = [[create_parse(statement), BIND, DESCRIBE_PORTAL, create_execute(0)] for statement in statements]
    return [message for group in messages for message in group] + [SYNC]


def summarize_responses(responses):
    """The rows, the tags and the transaction status, and the class of each error. SHOW is run as a SELECT."""
    summary = []
    for tag, body in responses:
        if tag == "E":
            code = re.search(b"\0C(.{5})\0", body)[1]
            summary.append((tag, code[:2] if code.startswith(b"22") else code))
        elif (tag, body) == ("C", b"SHOW\0"):
            summary.append((tag, b"SELECT 1\0"))
        elif tag in "DCZ":
            summary.append((tag, body))
    return summary


@pytest.mark.parametrize("part", range(2 * SCALE))
def test_random_sequences(address, postgres, create_table, put_rows, part):
    generator, table, write_count = random.Random(f"{SEED} {part}"), create_table({1: {"n": 0}}), 0
    postgres.execute(f"CREATE TABLE {table} AS SELECT 0::bigint AS n")
    postgres_address = f"{postgres.info.host}/.s.PGSQL.{postgres.info.port}"
    for _ in range(20):
        parameters = create_startup_parameters(generator)
        history = [parameters]
        with (
            closing(WireClient(address, **parameters)) as client,
            closing(WireClient(postgres_address, **parameters)) as reference,
        ):
            for _ in range(30):
                statements = [create_statement(generator, table) for _ in range(generator.choice([1, 1, 2, 4]))]
                if generator.random() < 0.1:
                    statements = [f"SHOW {name}" for name in SETTINGS]
                messages = create_messages(generator, statements)
                history.append((statements, "simple" if len(messages) == 1 else "extended"))
                expected = summarize_responses(reference.exchange(*messages))
                assert summarize_responses(client.exchange(*messages)) == expected, history
                # A later read shows whether it has kept the snapshot.
                if any(table in statement for statement in statements):
                    write_count += 1
                    put_rows(table, {1: {"n": write_count}})
                    postgres.execute(f"UPDATE {table} SET n = {write_count}")


@pytest.mark.parametrize(
    "parameters",
    [
        {"lock_timeout": "1s"},
        {"search_path": "other"},
        {"DateStyle": "German"},
        {"client_encoding": "LATIN1"},
        {"replication": "database"},
        {"options": "-c timezone=Asia/Tokyo"},
        {"options": "statement_timeout"},
        {"slotdb.at_position": "1", "slotdb.at_time": "2027-01-07T13:00:00Z"},
    ],
    ids=str,
)
def test_a_startup_parameter_that_cannot_be_applied_is_refused(address, parameters):
    with closing(WireClient(address, **parameters)) as client:
        assert [tag for tag, _ in client.startup_responses] == ["E"]


@pytest.mark.parametrize(
    "expression",
    [
        "current_date",
        "date_trunc('day', now())",
        "'2027-01-07 13:00'::timestamptz",
        "now() > '2027-01-07'",
        "now()::text",
    ],
)
def test_no_result_depends_on_an_unsupported_time_zone(address, expression):
    with closing(WireClient(address, TimeZone="Asia/Tokyo")) as client:

        def run_query(text):
            return dict(client.exchange(create_query(text)))

        assert "D" in run_query("SELECT now() AT TIME ZONE 'Asia/Tokyo', '2027-01-07'::date + 1")
        assert b"SET TIME ZONE 'UTC'" in run_query(f"SELECT {expression}")["E"]
        assert run_query("SET TIME ZONE 'UTC'")["S"] == b"TimeZone\0UTC\0"
        assert "D" in run_query(f"SELECT {expression}")


def test_the_position_follows_the_rules_of_settings(connection_string, connection, fetch_rows, create_table, put_rows):
    table = create_table({1: {"n": 1}})
    ((position,),) = fetch_rows("SHOW slotdb.position")
    put_rows(table, {1: {"n": 2}})
    query = f"SELECT n FROM {table}"
    with pytest.raises(psycopg.DataError):
        connection.execute(f"SET slotdb.at_position = {position}; {FAILING_QUERY}; RESET slotdb.at_position")
    assert fetch_rows(query) == [(2,)]
    connection.execute(f"SET slotdb.at_position = {position}; RESET slotdb.at_time")
    assert fetch_rows(query) == [(1,)]
    with psycopg.connect(connection_string, options=f"-c slotdb.at_position={position}") as past:
        for statement in ("RESET ALL", "RESET slotdb.at_position", "SET slotdb.at_position = DEFAULT"):
            past.execute(f"SET slotdb.at_position = 0; {statement}")
            assert past.execute(query).fetchall() == [(1,)]


def test_the_timeout_applies_to_each_statement_of_a_message(connection, fetch_rows):
    with pytest.raises(errors.QueryCanceled, match="statement_timeout"):
        connection.execute(
            "SET statement_timeout = 300; SELECT count(*) FROM generate_series(1, 1000000000000000) i WHERE i % 7 = 0"
        )
    assert fetch_rows("SHOW statement_timeout") == [("0",)]
    connection.execute("SET statement_timeout = 1000")
    # The later statement waits for the socket until the client has slept.
    connection.pgconn.send_query(b"RESET statement_timeout; SELECT repeat('x', 10000) FROM generate_series(1, 3000)")
    time.sleep(1.5)
    results = iter(connection.pgconn.get_result, None)
    assert [result.command_status for result in results] == [b"RESET", b"SELECT 3000"]


def test_an_isolation_level_without_a_transaction_gives_a_warning(connection):
    codes = []
    connection.add_notice_handler(lambda notice: codes.append(notice.sqlstate))
    connection.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
    assert codes == ["25P01"]


def test_abort_is_a_rollback(connection, fetch_rows):
    connection.execute("BEGIN; SET application_name = 'aborted'")
    assert connection.execute("ABORT WORK").statusmessage == "ROLLBACK"
    assert fetch_rows("SHOW application_name") == [("",)]
