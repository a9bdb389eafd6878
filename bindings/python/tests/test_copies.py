"""Every result and error survives `pickle`, `copy` and `deepcopy`, as a process pool or a cache needs."""

import copy
import dataclasses
import pickle
from collections.abc import Callable
from typing import Any

import pytest
import slotdb
from slotdb import _types

CopyFunction = Callable[[Any], Any]

COPY_FUNCTIONS: dict[str, CopyFunction] = {
    "pickle": lambda value: pickle.loads(pickle.dumps(value)),
    "copy": copy.copy,
    "deepcopy": copy.deepcopy,
}
pytestmark = pytest.mark.parametrize("copy_value", COPY_FUNCTIONS.values(), ids=COPY_FUNCTIONS.keys())


def test_every_result_class_is_copied(database: slotdb.Database, table: str, copy_value: CopyFunction) -> None:
    start = database.last_position
    receipt = database.insert(table, 1, {"n": 1})
    assert not database.insert(table, 1, {"n": 2})
    rejection = database.transaction(idempotency_key=table).create(table, 1, {}).commit()
    database.create_index(table, "by_n", ["n"])
    change_set = next(iter(database.watch(table, after=start)))
    table_info = next(info for info in database.list_tables() if info.name == table)
    results: list[Any] = [
        *(receipt, rejection, rejection.failed_check, database.lookup_key(table), database.get(table, 1)),
        *(database.scan(table), database.scan_page(table), database.scan_page_json(table)),
        *(next(database.scan_pages(table)), change_set, change_set.changes[0], table_info, table_info.indexes[0]),
        database.run_transaction_once(f"{table}-run", lambda transaction: 7),
        database.list_conflicts(after=start)[0],
        slotdb.SubscriptionStatus("feed", [table], start, 0, None),
    ]
    classes = {value for value in vars(_types).values() if isinstance(value, type) and dataclasses.is_dataclass(value)}
    assert {type(result) for result in results} == classes
    assert [copy_value(result) for result in results] == results


def test_copy_of_a_page_checks_its_range(database: slotdb.Database, table: str, copy_value: CopyFunction) -> None:
    page = copy_value(database.scan(table, prefix=1))
    for key, expected in [(2, True), (1, False)]:
        assert database.transaction().put(table, key, {}).commit()
        assert database.transaction().check_range_unchanged(page).commit().committed == expected


def test_errors_keep_their_fields(copy_value: CopyFunction) -> None:
    for error in [
        slotdb.InvalidInputError("a"),
        slotdb.RefusedError("b", "sealed"),
        slotdb.OutcomeUnknownError("c", "id"),
    ]:
        result: slotdb.Error = copy_value(error)
        assert (type(result), str(result), vars(result)) == (type(error), str(error), vars(error))
