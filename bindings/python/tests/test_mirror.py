"""A client waits for the mirror, and reads from its nodes."""

import subprocess

import pytest
import slotdb
from conftest import BINARY, TIMEOUT_SECONDS, StartNode, run_server

MIRROR_URL = "s3://mirror/db"


def test_a_mirrored_write_is_on_the_mirror(start_node: StartNode) -> None:
    with start_node() as (_, address), slotdb.Database(address, timeout=TIMEOUT_SECONDS) as primary:
        primary.create_table("seats")
        with pytest.raises(slotdb.InvalidInputError, match="no mirror"):
            primary.wait_until_mirrored(1)
        subprocess.run(
            [BINARY, "mirror", "add", MIRROR_URL, "--bucket", "s3://test/db", "--nodes", address], check=True
        )
        primary.wait_until_mirrored(primary.transaction().put("seats", 1, {"row": "A"}).commit().position)
    with (
        run_server("serve", "--bucket", MIRROR_URL, "--listen", "127.0.0.1:0", "--no-http") as (_, address),
        slotdb.Database(address, timeout=TIMEOUT_SECONDS, consistency="stale") as mirror,
    ):
        row = mirror.get("seats", 1)
        assert row is not None
        assert row.value == {"row": "A"}
