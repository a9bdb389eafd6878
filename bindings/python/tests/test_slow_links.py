"""Pages and writes that need seconds to cross a healthy link still arrive."""

import json
import os
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import slotdb
from conftest import BINARY, TIMEOUT_SECONDS, StartNode, run_server


@contextmanager
def open_slow_link(address: str, bytes_per_second: int) -> Iterator[str]:
    """Yields the address of a relay that limits each direction."""

    def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
        with suppress(OSError), destination:
            while data := source.recv(1400):
                destination.sendall(data)
                time.sleep(len(data) / bytes_per_second)

    def accept_connections(listener: socket.socket) -> None:
        with suppress(OSError):
            while True:
                client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", int(address.split(":")[1])))
                for arguments in ((client, node), (node, client)):
                    arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        threading.Thread(target=accept_connections, args=(listener,), daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"


def test_full_page_crosses_a_slow_link() -> None:
    commands = [("export", "rows"), ("scan", "rows"), ("watch", "rows", "--after", "0", "--limit", "100")]
    with (
        run_server("serve", "--bucket", "memory", "--listen", "127.0.0.1:0", "--no-http") as (_, address),
        slotdb.Database(address, timeout=TIMEOUT_SECONDS) as database,
        # Each connection needs 8 s for a page of 4 MiB, and 0.1 s for a row.
        open_slow_link(address, 500_000) as slow_address,
        ThreadPoolExecutor(16) as executor,
    ):
        database.create_table("rows")
        assert all(executor.map(lambda key: database.insert("rows", key, os.urandom(50_000)), range(100)))

        def count_rows(command: tuple[str, ...]) -> int:
            arguments = [BINARY, *command, "--json", "--no-discovery", "--nodes", slow_address, "--timeout-ms", "3000"]
            return subprocess.check_output(arguments, timeout=10 * TIMEOUT_SECONDS).count(b'"value_base64"')

        assert list(executor.map(count_rows, commands)) == [100] * len(commands)


def test_upload_that_outlasts_the_stall_timeout_of_the_node_commits() -> None:
    with (
        run_server("serve", "--bucket", "memory", "--listen", "127.0.0.1:0", "--no-http") as (_, address),
        slotdb.Database(address, timeout=TIMEOUT_SECONDS) as database,
        # The row needs 66 s, and a node closes a stalled connection after 30 to 60 s.
        open_slow_link(address, 15_000) as slow_address,
        slotdb.Database(slow_address, discover_nodes=False, timeout=2 * TIMEOUT_SECONDS) as slow_database,
    ):
        database.create_table("rows")
        assert slow_database.insert("rows", 1, os.urandom(1_000_000))


def test_repeated_restore_table_looks_up_its_batches_behind_a_page() -> None:
    with (
        run_server("serve", "--bucket", "memory", "--listen", "127.0.0.1:0", "--no-http") as (_, address),
        slotdb.Database(address, timeout=TIMEOUT_SECONDS) as database,
        open_slow_link(address, 800_000) as slow_address,
        ThreadPoolExecutor(16) as executor,
    ):
        database.create_table("rows")
        # Two pages, of which the second is read ahead and needs 5 s.
        assert all(executor.map(lambda key: database.insert("rows", key, os.urandom(50_000)), range(160)))
        position = json.loads(
            subprocess.check_output([BINARY, "put", "rows", "160", "0", "--json", "--nodes", address])
        )
        arguments = [BINARY, "restore-table", "rows", "--as", "copy", "--at-position", str(position["position"])]
        subprocess.check_call([*arguments, "--nodes", address], timeout=TIMEOUT_SECONDS)
        arguments += ["--json", "--concurrency", "1", "--no-discovery", "--nodes", slow_address, "--timeout-ms", "3000"]
        assert json.loads(subprocess.check_output(arguments, timeout=10 * TIMEOUT_SECONDS))["resumed_count"] == 161


def test_write_with_tls_crosses_a_slow_link(start_node: StartNode, tmp_path: Path) -> None:
    directory = tmp_path / "security"
    subprocess.run([BINARY, "security", "init", directory], capture_output=True, check=True)
    token = (directory / "admin.token").read_text().split()[-1]
    with start_node("--security-directory", directory) as (_, address), ExitStack() as stack:
        addresses = [stack.enter_context(open_slow_link(address, 32_000)) for _ in range(3)]
        options: dict[str, Any] = {"token": token, "ca_certificate": directory / "ca.pem"}
        stack.enter_context(slotdb.Database(address, timeout=TIMEOUT_SECONDS, **options)).create_table("rows")
        database = stack.enter_context(slotdb.Database(addresses, discover_nodes=False, timeout=10, **options))
        database.list_tables()
        time.sleep(1)
        # The link needs 7 s.
        assert database.transaction().put("rows", 1, "x" * 224_000).commit()
