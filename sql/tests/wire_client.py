"""A client that sends the messages of the protocol itself."""

import contextlib
import socket
import struct

from harness.servers import TIMEOUT_SECONDS

SYNC = (b"S", b"")
BIND = (b"B", b"\0\0" + bytes(6))
DESCRIBE_PORTAL = (b"D", b"P\0")


def create_query(text):
    return b"Q", text.encode() + b"\0"


def create_parse(text):
    return b"P", b"\0" + text.encode() + b"\0\0\0"


def create_execute(max_rows):
    return b"E", b"\0" + struct.pack("!i", max_rows)


class WireClient:
    def __init__(self, address, **parameters):
        """`address` is a host and a port, or the path of a Unix socket."""
        self.socket = socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
        self.socket.settimeout(TIMEOUT_SECONDS)
        self.socket.connect(address)
        self.reader = self.socket.makefile("rb")
        parameters = {"user": "test", "database": "postgres"} | parameters
        text = "".join(f"{name}\0{value}\0" for name, value in parameters.items())
        self.startup_responses = self.exchange((b"", struct.pack("!hh", 3, 0) + text.encode() + b"\0"))

    def close(self):
        self.reader.close()
        self.socket.close()

    def exchange(self, *messages):
        """Returns the type and the body of each response, up to ReadyForQuery or the end of the connection."""
        with contextlib.suppress(ConnectionError):
            self.socket.sendall(b"".join(tag + struct.pack("!i", len(body) + 4) + body for tag, body in messages))
        responses = []
        with contextlib.suppress(ConnectionError):
            while header := self.reader.read(5):
                responses.append((chr(header[0]), self.reader.read(struct.unpack("!i", header[1:])[0] - 4)))
                if header.startswith(b"Z"):
                    break
        return responses
