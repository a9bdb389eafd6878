"""The exit of a process whose daemon threads use the client."""

import platform
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import TIMEOUT_SECONDS

# Limits the number of threads of one process.
SHARD_COUNT = 4


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
def test_a_process_exits_normally_while_daemon_threads_convert_every_parameter(shard_index: int) -> None:
    command = [sys.executable, str(Path(__file__).with_name("daemon_threads.py")), str(shard_index), str(SHARD_COUNT)]
    blocked_count = int(subprocess.check_output(command, timeout=TIMEOUT_SECONDS))
    assert blocked_count > 0


@pytest.mark.xfail(
    sys.version_info < (3, 13, 8) and platform.libc_ver()[0] == "glibc",
    reason="the interpreter runs a finalizer outside call_python",
    raises=subprocess.CalledProcessError,
    strict=True,
)
def test_known_issue_a_process_exits_normally_while_a_daemon_thread_runs_a_finalizer_in_a_call() -> None:
    program = """
import os, resource, sys, threading
import slotdb
from daemon_threads import ExitSignal, exit_reader

class Item(str):
    def __del__(self):
        is_running.set()
        os.read(exit_reader, 1)

class Items(list):
    def __iter__(self): yield Item()

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
sys.exit_signal, is_running = ExitSignal(5), threading.Event()
builder = slotdb.Database("127.0.0.1:1").transaction()
threading.Thread(target=builder.put, args=("rows", 1, Items()), daemon=True).start()
is_running.wait()
"""
    subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parent, timeout=TIMEOUT_SECONDS, check=True)
