"""The exit of a process whose daemon threads use the client."""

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
