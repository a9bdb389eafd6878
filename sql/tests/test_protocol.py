"""Message sequences that libpq does not send."""

import contextlib
import socket
import struct

import pytest
from psycopg.conninfo import conninfo_to_dict

from harness.servers import TIMEOUT_SECONDS


@pytest.fixture
def exchange(connection_string):
    """Sends messages and `Sync`. Returns the types of the responses, and all of their bytes."""
    port = int(conninfo_to_dict(connection_string)["port"])
    with socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS) as client, client.makefile("rb") as reader:

        def exchange(*messages, ending=(b"S", b"")):
            with contextlib.suppress(ConnectionError):
                client.sendall(
                    b"".join(tag + struct.pack("!i", len(body) + 4) + body for tag, body in (*messages, ending))
                )
            tags, content = "", b""
            with contextlib.suppress(ConnectionError):
                while not tags.endswith("Z") and (header := reader.read(5)):
                    tags += chr(header[0])
                    content += reader.read(struct.unpack("!i", header[1:])[0] - 4)
            return tags, content

        exchange(ending=(b"", struct.pack("!hh", 3, 0) + b"user\0test\0\0"))
        yield exchange


def create_parse(text):
    return b"P", b"\0" + text.encode() + b"\0\0\0"


def create_execute(max_rows):
    return b"E", b"\0" + struct.pack("!i", max_rows)


BIND = (b"B", b"\0\0" + bytes(6))


def test_a_portal_is_read_in_parts(exchange):
    parse = create_parse("SELECT * FROM generate_series(1, 5)")
    assert exchange(parse, BIND, create_execute(2), create_execute(2), create_execute(2**31 - 1))[0] == "12DDsDDsDCZ"


def test_rows_never_differ_from_their_description(exchange, create_table, put_rows):
    table = create_table({1: {"cents": 1}})
    assert exchange(create_parse(f"SELECT cents FROM {table}"), (b"D", b"S\0"), BIND, create_execute(0))[0] == "1tT2DCZ"
    put_rows(table, {1: {"cents": "1"}})
    tags, content = exchange(BIND, create_execute(0), BIND, create_execute(0))
    assert tags == "2EZ" and b"prepare it again" in content


def test_a_huge_message_ends_the_connection(exchange):
    assert "Z" not in exchange(create_parse(" " * (64 << 20)))[0]
