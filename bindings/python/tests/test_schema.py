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


def test_a_schema_and_included_fields_are_listed(database: slotdb.Database) -> None:
    database.create_table(table := "refunds")
    database.set_schema(table, {"cents": "integer", "note": "string?"})
    database.create_index(table, "by_event", ["event"], include=["cents"])
    with pytest.raises(slotdb.InvalidInputError, match="must have the type integer"):
        database.insert(table, 1, {"cents": "9800"})
    (info,) = [info for info in database.list_tables() if info.name == table]
    assert info.declared_fields == {"cents": "integer", "note": "string?"}
    assert info.indexes[0].included_paths == ["cents"]


def test_a_subscription_keeps_its_position(database: slotdb.Database, table: str) -> None:
    start = database.open_subscription(table, [table])
    position = database.transaction().put(table, 1, {}).commit().position
    (status,) = database.list_subscriptions()
    assert (status.position, status.error) == (start, None) and status.lag_ms
    database.acknowledge_subscription(table, position)
    assert database.open_subscription(table, [table]) == position
    database.drop_subscription(table)
    assert database.list_subscriptions() == []
