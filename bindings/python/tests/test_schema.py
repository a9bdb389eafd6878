"""Dropping tables and indexes, and the retention."""

import pytest
import slotdb


def test_a_dropped_index_and_table_do_not_exist(database: slotdb.Database, table: str) -> None:
    database.create_index(table, "by_cart", ["cart"])
    position = database.drop_index(table, "by_cart")
    with pytest.raises(slotdb.InvalidInputError, match="does not exist"):
        database.scan(table, index="by_cart")
    assert database.drop_table(table) > position
    with pytest.raises(slotdb.InvalidInputError, match="does not exist"):
        database.drop_table(table)


def test_the_retention_is_read_as_it_was_set(database: slotdb.Database) -> None:
    database.set_retention(history=86_400)
    assert database.get_retention()["history_ms"] == 86_400_000
