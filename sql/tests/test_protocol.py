"""Message sequences that libpq does not send."""

from contextlib import closing

import pytest
from psycopg.conninfo import conninfo_to_dict
from wire_client import BIND, DESCRIBE_PORTAL, SYNC, WireClient, create_execute, create_parse, create_query


@pytest.fixture
def exchange(connection_string):
    """Sends messages and `Sync`. Returns the types of the responses, and all of their bytes."""
    with closing(WireClient(("127.0.0.1", int(conninfo_to_dict(connection_string)["port"])))) as client:

        def exchange(*messages, ending=SYNC):
            responses = client.exchange(*messages, ending)
            return "".join(tag for tag, _ in responses), b"".join(body for _, body in responses)

        yield exchange


def test_a_portal_is_read_in_parts(exchange):
    parse = create_parse("SELECT * FROM generate_series(1, 5)")
    assert exchange(parse, BIND, create_execute(2), create_execute(2), create_execute(2**31 - 1))[0] == "12DDsDDsDCZ"


def test_rows_never_differ_from_their_description(exchange, create_table, put_rows):
    table = create_table({1: {"cents": 1}})
    assert exchange(create_parse(f"SELECT cents FROM {table}"), (b"D", b"S\0"), BIND, create_execute(0))[0] == "1tT2DCZ"
    put_rows(table, {1: {"cents": "1"}})
    tags, content = exchange(BIND, create_execute(0), BIND, create_execute(0))
    assert tags == "2EZ" and b"prepare it again" in content


@pytest.mark.parametrize(
    "new_row", [{"cents": 1.5, "fee": 3}, {"fee": 3, "cents": 1}, {"cents": 1, "fee": 3, "tax": 2}]
)
@pytest.mark.parametrize("description", [[DESCRIBE_PORTAL], []], ids=["portal", "none"])
def test_rows_never_differ_from_an_earlier_execution(exchange, create_table, put_rows, new_row, description):
    old_row = {"cents": 1, "fee": 3}
    table = create_table({1: old_row})
    assert exchange(create_parse(f"SELECT * FROM {table}"), BIND, *description, create_execute(0))[0].endswith("DCZ")
    put_rows(table, {1: new_row})
    assert exchange(BIND, create_execute(0))[0] == "2EZ"
    assert exchange(BIND, DESCRIBE_PORTAL, create_execute(0))[0] == "2TDCZ"
    # The client may now have either description.
    assert exchange(BIND, create_execute(0))[0] == "2EZ"
    put_rows(table, {1: old_row})
    assert exchange(BIND, create_execute(0))[0] == "2EZ"


@pytest.mark.parametrize("messages", [[(b"D", b"S\0")], [BIND, DESCRIBE_PORTAL]], ids=["statement", "portal"])
def test_a_described_statement_gets_no_second_description(exchange, create_table, put_rows, messages):
    table = create_table({1: {"cents": 1}})
    assert exchange(create_parse(f"SELECT cents FROM {table}"), (b"D", b"S\0"))[0] == "1tTZ"
    put_rows(table, {1: {"cents": "1"}})
    tags, content = exchange(*messages)
    assert tags.endswith("EZ") and b"cached plan must not change result type" in content


@pytest.mark.parametrize("statement", ["DEALLOCATE ALL", "DEALLOCATE NAMED"])
def test_deallocate_removes_a_statement(exchange, statement):
    bind = (b"B", b"\0named\0" + bytes(6))
    assert exchange((b"P", b"named\0SELECT 1\0\0\0"), bind)[0] == "12Z"
    assert exchange(ending=create_query(statement))[0] == "CZ"
    assert exchange(bind)[0] == "EZ"


def test_a_huge_message_ends_the_connection(exchange):
    assert "Z" not in exchange(create_parse(" " * (64 << 20)))[0]
