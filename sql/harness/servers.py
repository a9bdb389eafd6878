"""Starts slotdb, slotdb-sql and PostgreSQL on loopback. SLOTDB_BINARY and SLOTDB_SQL_BINARY name the programs."""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg

SLOTDB = os.environ.get("SLOTDB_BINARY", "slotdb")
SLOTDB_SQL = os.environ.get("SLOTDB_SQL_BINARY", "slotdb-sql")
TIMEOUT_SECONDS = 120
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith(("SLOTDB_", "PG", "AWS_"))} | {
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": "dummy",
}

Connection = psycopg.Connection[tuple[Any, ...]]


@dataclass
class Server:
    process: subprocess.Popen[bytes]
    address: str


@dataclass
class Cluster:
    nodes: list[Server]
    flags: list[str]
    bucket_flags: list[str]
    directory: Path

    def run_command(self, *arguments: str | Path, input_text: str | None = None) -> str:
        """Returns the output of a `slotdb` command, which must succeed."""
        environment = ENVIRONMENT | {"SLOTDB_STATE_DIRECTORY": str(self.directory / "state")}
        command = [SLOTDB, *arguments, *self.flags]
        result = subprocess.run(command, input=input_text, env=environment, capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"{command} failed: {result.stderr}")
        return result.stdout


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition did not hold within {TIMEOUT_SECONDS} s")
        time.sleep(0.02)


@contextmanager
def run_server(*command: str | Path) -> Iterator[Server]:
    with (
        tempfile.NamedTemporaryFile() as log,
        subprocess.Popen(command, stdout=log, stderr=log, env=ENVIRONMENT) as process,
    ):

        def list_addresses() -> list[str]:
            text = Path(log.name).read_text()
            if process.poll() is not None:
                raise RuntimeError(f"{command} exited: {text}")
            lines = text.splitlines(keepends=True)
            return [line.split()[2] for line in lines if line.startswith("listening on ") and line.endswith("\n")]

        try:
            wait_until(list_addresses)
            yield Server(process, list_addresses()[0])
        finally:
            process.kill()


@contextmanager
def run_cluster(
    directory: Path, node_count: int = 3, security_directory: Path | None = None, storage_profile: str = "none"
) -> Iterator[Cluster]:
    with ExitStack() as stack:
        emulator_flags = ["--listen=127.0.0.1:0", f"--storage-profile={storage_profile}"]
        emulator = stack.enter_context(run_server(SLOTDB, "emulator", *emulator_flags))
        bucket_flags = ["--bucket=s3://test/db", f"--endpoint={emulator.address}"]
        command = [SLOTDB, "serve", *bucket_flags, "--listen=127.0.0.1:0"]
        flags = [f"--timeout-ms={TIMEOUT_SECONDS * 1000}"]
        if security_directory:
            command.append(f"--security-directory={security_directory}")
            flags += [f"--ca-certificate={security_directory}/ca.pem", f"--token-file={security_directory}/admin.token"]
        nodes = [stack.enter_context(run_server(*command, "--no-http")) for _ in range(node_count)]
        yield Cluster(nodes, ["--nodes=" + ",".join(node.address for node in nodes), *flags], bucket_flags, directory)


@contextmanager
def run_sql_server(*flags: str) -> Iterator[str]:
    """Yields its connection string."""
    with run_server(SLOTDB_SQL, "serve", "--listen=127.0.0.1:0", *flags) as server:
        yield f"host=127.0.0.1 port={server.address.split(':')[1]} user=test dbname=slotdb gssencmode=disable"


@contextmanager
def run_postgres(*settings: str, locale: str = "C.UTF-8") -> Iterator[Connection]:
    """Starts Debian's PostgreSQL, with only a Unix socket."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    # PostgreSQL refuses to run as root.
    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as directory:
        if user:
            shutil.chown(directory, user)
        options: dict[str, Any] = {"user": user, "cwd": directory, "stdout": subprocess.DEVNULL, "env": ENVIRONMENT}
        initialization = [
            "--username=test",
            "--auth=trust",
            "--encoding=UTF8",
            f"--locale={locale}",
            "--no-sync",
            "data",
        ]
        subprocess.run([programs / "initdb", *initialization], check=True, **options)
        flags = [f"--{setting}" for setting in ("listen_addresses=", "fsync=off", "timezone=UTC", *settings)]
        command = [str(programs / "postgres"), "-D", "data", "-k", directory, *flags]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL, **options) as process:
            try:
                wait_until(
                    lambda: subprocess.run([programs / "pg_isready", "-h", directory], **options).returncode == 0
                )
                with psycopg.connect(host=directory, user="test", dbname="postgres", autocommit=True) as connection:
                    yield connection
            finally:
                process.send_signal(signal.SIGQUIT)
