"""An emulator and three nodes as separate processes, and the paths of the programs under test."""

import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Self

ROOT = Path(__file__).resolve().parents[2]
SLOTDB = str(ROOT / "target/release/slotdb")
RUST_RUNNER = str(ROOT / "target/release/feature-runner")
PYTHON_PROGRAMS = ROOT / "bindings/python/benchmarks"
NODE_PROGRAMS = ROOT / "bindings/node/benchmarks"
BUCKET = "s3://bench/database"


class Cluster(contextlib.ExitStack):
    """Kills its processes and deletes `directory` when it exits."""

    def __init__(self, storage_profile: str) -> None:
        super().__init__()
        self.storage_profile = storage_profile

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as cleanup:
            cleanup.push(self)
            self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
            self.environment = {name: value for name, value in os.environ.items() if not name.startswith("SLOTDB_")}
            self.environment |= {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy", "SLOTDB_LOG": "warn"}
            self.environment["SLOTDB_STATE_DIRECTORY"] = str(self.directory)
            self.environment["SLOTDB_ENDPOINT"], _ = self.start_server(
                "emulator", "--storage-profile", self.storage_profile
            )
            # The first node leads, so all requests go through a follower.
            for _ in range(3):
                self.address, self.http_address = self.start_server("serve", "--bucket", BUCKET)
                self.environment["SLOTDB_NODES"] = self.address
                self.run_command("tables")
            cleanup.pop_all()
        return self

    def start_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=self.environment)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start_server(self, *arguments: str) -> tuple[str, str]:
        """Returns the server's address and its HTTP address, if it prints one."""
        http_address = ""
        for line in map(bytes.decode, self.start_process([SLOTDB, *arguments, "--listen", "127.0.0.1:0"]).stdout):
            if line.startswith("http on "):
                http_address = line.split("/")[-1].strip()
            elif line.startswith("listening on "):
                return line.split()[-1], http_address
        sys.exit(f"slotdb {arguments[0]} exited before it listened")

    def run_command(self, *arguments: str, input_bytes: bytes = b"") -> bytes:
        """Runs `slotdb` in `directory` and returns its standard output."""
        options = {"input": input_bytes, "env": self.environment, "cwd": self.directory}
        process = subprocess.run([SLOTDB, *arguments], capture_output=True, check=False, **options)
        if process.returncode != 0:
            sys.exit(f"slotdb {arguments[0]} exited with status {process.returncode}: {process.stderr.decode()}")
        return process.stdout
