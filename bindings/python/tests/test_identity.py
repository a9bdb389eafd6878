"""A client keeps to one database."""

import pytest
import slotdb
from conftest import TIMEOUT_SECONDS


def test_a_pinned_client_uses_only_its_database(database: slotdb.Database, addresses: str) -> None:
    database_id = str(database.get_status()["database_id"])
    with slotdb.Database(addresses, database_id=database_id, timeout=TIMEOUT_SECONDS) as pinned:
        assert pinned.get_status()["database_id"] == database_id
    other = slotdb.Database(addresses, database_id="0" * 32, timeout=TIMEOUT_SECONDS)
    with other, pytest.raises(slotdb.RefusedError, match=database_id) as raised:
        other.get_status()
    assert raised.value.reason == "wrong_database"
    with pytest.raises(slotdb.InvalidInputError, match="32 hexadecimal digits"):
        slotdb.Database(addresses, database_id="tickets")
