"""Every value and argument arrives exactly, or is refused with its path and its type."""

import enum
import json
import math
import random
import struct
import subprocess
from collections import OrderedDict
from collections.abc import Callable
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal
from types import SimpleNamespace
from typing import Any, NamedTuple
from uuid import UUID

import pytest
import slotdb
from conftest import BINARY

AMOUNT = "1234567890123.123456789"


class Price(float):
    def __repr__(self) -> str:
        return "Price()"


class Count(int):
    def __repr__(self) -> str:
        return "Count()"


class Point(NamedTuple):
    x: int
    y: int


class Section(enum.StrEnum):
    FLOOR = "floor"


class RepeatedItems(dict[str, int]):
    def items(self) -> Any:
        return [("a", 1), ("a", 2)]


def run_command(addresses: str, *arguments: str) -> str:
    return subprocess.check_output([BINARY, *arguments, "--nodes", addresses], text=True)


def get_value(database: slotdb.Database, table: str, key: slotdb.Key) -> Any:
    row = database.get(table, key)
    assert row is not None
    return row.value


def test_changing_one_field_keeps_the_digits_of_the_others(
    addresses: str, database: slotdb.Database, table: str
) -> None:
    run_command(
        addresses, "put", table, "1", f'{{"amount":{AMOUNT},"rate":0.1,"tiny":1E-400,"count":1,"state":"open"}}'
    )
    value = get_value(database, table, 1)
    assert [type(field) for field in value.values()] == [Decimal, float, Decimal, int, str]
    write = database.transaction().check_field(table, 1, "amount", "==", value["amount"])
    assert write.put(table, 1, {**value, "state": "paid"}).commit()
    expected = f'{{"amount":{AMOUNT},"rate":0.1,"tiny":1E-400,"count":1,"state":"paid"}}'
    assert expected in run_command(addresses, "get", table, "1")
    database.create_index(table, "by_amount", ["amount"])
    for bound, row_count in [(value["amount"], 1), (float(AMOUNT), 0)]:
        assert len(database.scan(table, index="by_amount", prefix=bound).rows) == row_count


def test_an_exponent_too_long_for_decimal_is_readable(addresses: str, database: slotdb.Database, table: str) -> None:
    run_command(addresses, "put", table, "1", "[0e99999999999999999999,1e-999999999999999999]")
    assert get_value(database, table, 1) == [0.0, Decimal("1e-999999999999999999")]


def test_decimal_is_stored_as_a_number(addresses: str, database: slotdb.Database, table: str) -> None:
    numbers = [Decimal("19.90"), Decimal(7), Decimal("1E+3"), Decimal("0.10000000000000001")]
    assert database.transaction().put(table, 1, {}).update(table, 1, {"numbers": numbers}).commit()
    assert "[19.90,7,1E+3,0.10000000000000001]" in run_command(addresses, "get", table, "1")
    assert [Decimal(str(number)) for number in get_value(database, table, 1)["numbers"]] == numbers


def test_every_float_reads_as_the_same_float(database: slotdb.Database, table: str) -> None:
    generator = random.Random(1)
    floats = [*struct.unpack("20000d", generator.randbytes(160_000)), -0.0, 5e-324, 1e23]
    # These lie halfway between two shortest forms.
    floats += [2.0**exponent + index / 8 for exponent in range(44, 52) for index in range(100)]
    floats += [2.0**exponent for exponent in range(-1074, 1024)]
    floats = list(filter(math.isfinite, floats))
    assert database.transaction().put(table, 1, floats).commit()
    assert list(map(repr, get_value(database, table, 1))) == list(map(repr, floats))


def test_subclasses_encode_as_the_json_module_does(addresses: str, database: slotdb.Database, table: str) -> None:
    reordered = OrderedDict(a=1, b=2)
    reordered.move_to_end("a")
    keys = {Section.FLOOR: 0, Count(2): 0, Price(1e16): 0, True: 0, None: 0, 2**70: 0}
    value = [Price(0.5), Price(1e-7), Count(3), Count(10**40), Section.FLOOR, reordered, Point(1, 2), keys]
    assert database.transaction().put(table, 1, value).commit()
    assert json.dumps(value, separators=(",", ":")) in run_command(addresses, "get", table, "1")


def test_every_read_of_a_decimal_handle_gives_the_stored_digits(database: slotdb.Database, table: str) -> None:
    exact, start = database.with_options(fractions="decimal").with_options(timeout=60), database.last_position
    assert exact.transaction().put(table, 1, [Decimal("19.90"), 2]).commit()
    rejection = exact.transaction().check_absent(table, 1).commit().failed_check
    assert rejection is not None
    rows: list[Any] = [exact.get(table, 1), *exact.scan(table).rows, *exact.scan_page(table).rows, rejection.row]
    rows += next(exact.scan_pages(table)).rows + next(iter(exact.watch(table, after=start))).changes

    def read_and_conflict_once(transaction: slotdb.ReadWriteTransaction) -> None:
        rows.extend([transaction.get(table, 1), transaction.scan(table)[0]])
        transaction.put(table, 2, 0)
        if len(rows) == 8:
            assert database.transaction().put(table, 3, 0).commit()

    exact.run_transaction(read_and_conflict_once)
    assert [repr(row.value) for row in rows] == ["[Decimal('19.90'), 2]"] * 10
    assert repr(database.scan(table).rows[0].value) == "[19.9, 2]"


def test_times_and_uuids_are_strings_that_sort_in_their_order(database: slotdb.Database, table: str) -> None:
    noon = datetime(2027, 1, 2, 12, tzinfo=UTC)
    times = [noon.astimezone(timezone(timedelta(hours=9))), noon + timedelta(microseconds=1), noon + timedelta(hours=1)]
    database.create_index(table, "by_time", ["at"])
    for number, time in enumerate(times):
        assert database.transaction().put(table, (UUID(int=9 - number), time), {"at": time, "on": time.date()}).commit()

    rows = database.scan(table, index="by_time", start=noon, end=times[2]).rows
    assert [datetime.fromisoformat(row.value["at"]) for row in rows] == times[:2]
    assert rows[0].key == ("00000000-0000-0000-0000-000000000009", "2027-01-02T12:00:00.000000Z")
    assert rows[0].value == {"at": "2027-01-02T12:00:00.000000Z", "on": "2027-01-02"}
    assert database.transaction().check_field(table, (UUID(int=9), noon), "at", "<", times[1]).commit()
    with pytest.raises(slotdb.InvalidInputError, match="has no time zone"):
        database.get(table, noon.replace(tzinfo=None))


def test_datetime_with_nanoseconds_is_refused(database: slotdb.Database, table: str) -> None:
    class Timestamp(datetime):
        """As in pandas, whose `NaT` has a `nanosecond` of NaN."""

        nanosecond: float = 0

    time = Timestamp(2027, 1, 2, tzinfo=UTC)
    assert database.transaction().put(table, time, 0).commit()
    assert database.get(table, "2027-01-02T00:00:00.000000Z")
    for nanosecond in (100, math.nan):
        time.nanosecond = nanosecond
        with pytest.raises(slotdb.InvalidInputError, match="whole number of microseconds"):
            database.transaction().put(table, time, 1)
        with pytest.raises(slotdb.InvalidInputError, match="whole number of microseconds"):
            database.transaction().put(table, 1, {"at": time})


def test_nanosecond_of_whole_microseconds_is_accepted(database: slotdb.Database, table: str) -> None:
    class DatetimeWithNanoseconds(datetime):
        """As in proto-plus, where `nanosecond` is the whole fraction of the second."""

        nanosecond = 500_000_000

    assert database.transaction().put(table, DatetimeWithNanoseconds(2027, 1, 2, 3, 4, 5, 500_000, UTC), 0).commit()
    assert database.get(table, "2027-01-02T03:04:05.500000Z")


@pytest.mark.parametrize("actual_year", [-1, 0, 10_000])
def test_datetime_with_year_out_of_range_is_refused(database: slotdb.Database, table: str, actual_year: int) -> None:
    class Timestamp(datetime):
        """As in pandas, where the base class has a placeholder for such a `year`."""

        year = actual_year

    with pytest.raises(slotdb.InvalidInputError, match="outside the years 1 to 9999"):
        database.transaction().put(table, Timestamp(1970, 1, 2, tzinfo=UTC), 0)


def test_numpy_scalar_with_a_unit_is_not_a_number_of_seconds(database: slotdb.Database, table: str) -> None:
    class Scalar:
        """As in NumPy, where `float` of a `timedelta64` in months or nanoseconds discards the unit."""

        def __init__(self, kind: str) -> None:
            self.dtype = SimpleNamespace(kind=kind)

        def __float__(self) -> float:
            return 2.0

    scalars: dict[str, Any] = {kind: Scalar(kind) for kind in "iufmMb"}
    for kind in "iuf":
        assert database.transaction().put(table, 1, 0, ttl=scalars[kind]).commit()
    for kind in "mMb":
        with pytest.raises(slotdb.InvalidInputError, match="number of seconds"):
            database.transaction().put(table, 1, 0, ttl=scalars[kind])


def test_values_without_a_json_form_are_refused(database: slotdb.Database, table: str) -> None:
    cases: list[tuple[Any, str]] = [
        (math.nan, ": the float NaN"),
        (Price("inf"), ": the float inf"),
        (Decimal("NaN"), ": the Decimal NaN"),
        (datetime(2027, 1, 2), ": the datetime 2027-01-02 00:00:00 has no time zone"),
        (timedelta(1), ": the type timedelta has no JSON form"),
        (b"a", ": the type bytes"),
        ({1}, ": the type set"),
        ("\ud800", ": the str contains a lone surrogate"),
        (10**5000, ": ValueError: Exceeds the limit"),
        ({(1, 2): 0}, "[(1, 2)]: a dict key must be str, int, float, bool or None, not tuple"),
        ({1: "a", "1": "b"}, "['1']: this str key and an earlier key have the same JSON name"),
        ({"null": 0, None: 1}, "[None]: this NoneType key"),
        (RepeatedItems(a=1), "['a']: this str key"),
    ]
    builder = database.transaction()
    calls: dict[str, Callable[[Any], object]] = {
        "value": lambda value: database.insert(table, 1, value),
        "operand": lambda value: builder.check_field(table, 1, "a", "==", value),
        'fields["a.b"]': lambda value: builder.update(table, 1, {"a.b": value}),
    }
    for parameter, call in calls.items():
        for part, expected in cases:
            with pytest.raises(slotdb.InvalidInputError) as raised:
                call({"lines": [0, part]})
            assert str(raised.value).startswith(f"{parameter}['lines'][1]{expected}")
    assert database.get(table, 1) is None


def test_depth_limit_is_that_of_the_nodes(database: slotdb.Database, table: str) -> None:
    value = json.loads("[" * 64 + "]" * 64)
    assert database.transaction().put(table, 1, value).commit()
    with pytest.raises(slotdb.InvalidInputError, match="more than 64 levels"):
        database.transaction().put(table, 1, [value])


@pytest.mark.parametrize("argument", [True, "1", 2**64, -(2**64), math.nan, timedelta(1)], ids=lambda _: "")
def test_numeric_arguments_are_not_coerced(database: slotdb.Database, argument: Any) -> None:
    builder = database.transaction()
    calls: dict[str, Callable[[], object]] = {
        "delta": lambda: builder.increment("rows", 1, "count", argument),
        "floor": lambda: builder.increment("rows", 1, "count", floor=argument),
        "ceiling": lambda: builder.increment("rows", 1, "count", ceiling=argument),
        "version": lambda: builder.check_version("rows", 1, argument),
        "ttl": lambda: builder.set_expiry("rows", 1, argument),
        "timeout": lambda: database.with_options(timeout=argument),
        "at_position": lambda: database.with_options(at_position=argument),
        "at_time_ms": lambda: database.with_options(at_time_ms=argument),
        "min_position": lambda: database.with_options(min_position=argument),
        "position": lambda: database.advance_last_position(argument),
        "limit": lambda: database.scan("rows", limit=argument),
        "page_rows": lambda: next(database.scan_pages("rows", page_rows=argument)),
        "after": lambda: database.watch("rows", after=argument),
        "history": lambda: database.set_retention(history=argument),
    }
    for name, call in calls.items():
        with pytest.raises(slotdb.InvalidInputError, match=f"^{name} must be .*, not {type(argument).__name__} "):
            call()


def test_reverse_must_be_a_bool(database: slotdb.Database, table: str) -> None:
    with pytest.raises(slotdb.InvalidInputError, match="reverse must be a bool, not str 'false'"):
        database.scan(table, reverse="false")  # type: ignore[arg-type]


def test_fractional_ttl_rounds_up_and_zero_is_refused(database: slotdb.Database, table: str) -> None:
    watch = database.watch(table, after=database.last_position)
    for ttl, expected_ms in [(1e-12, 1), (0.0004, 1), (1.1, 1100)]:
        assert database.transaction().put(table, str(ttl), 1, ttl=ttl).commit()
        change_set = next(change_set for change_set in watch if not change_set.changes[0].deleted)
        assert change_set.changes[0].expires_at_ms == change_set.time_ms + expected_ms
    with pytest.raises(slotdb.InvalidInputError, match="ttl"):
        database.transaction().put(table, 1, 1, ttl=0).commit()
