"""The methods that perform no I/O, shared by the blocking and the asyncio classes."""

import copy
import inspect
import itertools
import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self, TypeVar, Unpack

from . import _native
from ._errors import InvalidInputError
from ._types import Key, KeyRange, Operator, Options, Page, Row, ScanBound, ScanOptions, WatchedTables

T = TypeVar("T")


def check_closure_result(result: T) -> T:
    """Refuses a result whose code would run only after the commit, or never."""
    if inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        if inspect.iscoroutine(result):
            result.close()
        raise InvalidInputError(
            f"body returned an object of type {type(result).__name__}, whose code has not run, so nothing was "
            "committed; await it with AsyncDatabase, or return a list in place of a generator"
        )
    return result


def split_options(options: ScanOptions, keys: Sequence[ScanBound]) -> list[ScanOptions]:
    """The parts of `options` between the ascending `keys`."""
    bounds = [options.get("start"), *keys, options.get("end")]
    return [options | {"start": start, "end": end} for start, end in itertools.pairwise(bounds)]


class BaseDatabase:
    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        token: str | None = None,
        ca_certificate: str | os.PathLike[str] | None = None,
        tls_server_name: str | None = None,
        database_id: str | None = None,
        discover_nodes: bool = True,
        application_name: str | None = None,
        **options: Unpack[Options],
    ) -> None:
        """Creates a client, which connects on its first request.

        `addresses` are `host:port` strings, or one string with commas between them.
        `ca_certificate` is the path of a PEM file and enables TLS. `timeout` is in seconds.
        With `database_id`, only nodes of that database are used; otherwise all addresses must serve the same one.
        With `discover_nodes`, the other nodes of the cluster are used while no given address answers.
        `application_name` names the client in `slotdb status` and the metrics.
        """
        if isinstance(addresses, str):
            addresses = [address.strip() for address in addresses.split(",")]
        pem = None if ca_certificate is None else Path(ca_certificate).read_bytes()
        native = _native.Database(
            list(addresses), token, pem, tls_server_name, database_id, discover_nodes, application_name
        )
        self._native = native.with_options(**options)

    def with_options(self, **options: Unpack[Options]) -> Self:
        """Returns a handle with other settings that shares this one's connection and last position."""
        handle = copy.copy(self)
        handle._native = self._native.with_options(**options)
        return handle

    @property
    def last_position(self) -> int:
        """The highest position that this client has written or read. Unfolded inserts have none yet."""
        return self._native.get_last_position()

    def advance_last_position(self, position: int) -> None:
        """Makes every later `strong` and `local` read of this client see at least `position`."""
        self._native.advance_last_position(position)

    def _create_watch(
        self,
        table: WatchedTables,
        after: int | None,
        snapshot: bool,
        prefix: Key,
        previous: bool,
        fields: Sequence[str] | None,
        coalesce: float | None,
    ) -> _native.Watch:
        if snapshot == (after is not None):
            raise InvalidInputError("a watch needs either after or snapshot=True")
        tables = [table] if isinstance(table, str) else table
        prefixes = [(element, prefix) if isinstance(element, str) else element for element in tables]
        return self._native.watch(prefixes, after, previous, fields, coalesce)


class BaseTransactionBuilder:
    """Checks see the state before the transaction. Mutations apply in order, all or none. A `ttl` is in seconds."""

    def __init__(self, native: _native.TransactionBuilder) -> None:
        self._native = native

    def check_unchanged(self, table: str, key: Key, row: Row | None) -> Self:
        """Requires that the key still has `row`, the result of reading it."""
        if row is None:
            return self.check_absent(table, key)
        if row._unfolded_value is None:
            return self.check_version(table, key, row.version)
        self._native.check_unfolded(table, key, row._unfolded_value, not isinstance(row.value, bytes))
        return self

    def check_range_unchanged(self, page: Page) -> Self:
        """Requires that no row in the range that `page` covers has changed since it was read."""
        self._native.check_range(page._range_check)
        return self

    def check_absent(self, table: str, key: Key) -> Self:
        self._native.check_absent(table, key)
        return self

    def check_exists(self, table: str, key: Key) -> Self:
        self._native.check_exists(table, key)
        return self

    def check_version(self, table: str, key: Key, version: int) -> Self:
        self._native.check_version(table, key, version)
        return self

    def check_field(self, table: str, key: Key, path: str, operator: Operator, operand: object) -> Self:
        """Requires that the row exists and that its field at the dot-separated `path` compares to `operand`."""
        self._native.check_field(table, key, path, operator, operand)
        return self

    def create(self, table: str, key: Key, value: object, *, ttl: float | None = None) -> Self:
        """Rejects the transaction if the row exists."""
        self._native.create(table, key, value, ttl)
        return self

    def put(self, table: str, key: Key, value: object, *, ttl: float | None = None) -> Self:
        self._native.put(table, key, value, ttl)
        return self

    def delete(self, table: str, key: Key) -> Self:
        self._native.delete(table, key)
        return self

    def update(
        self, table: str, key: Key, fields: Mapping[str, object] | None = None, *, remove: Sequence[str] = ()
    ) -> Self:
        """Sets and removes fields by path. Rejects the transaction if the row is absent."""
        self._native.update(table, key, list(fields.items()) if fields else [], remove)
        return self

    def increment(
        self, table: str, key: Key, path: str, delta: int = 1, *, floor: int | None = None, ceiling: int | None = None
    ) -> Self:
        """Adds to an integer field, which counts as 0 if absent. Rejects a result outside the bounds.

        The verdict has the new value.
        """
        self._native.increment(table, key, path, delta, floor, ceiling)
        return self

    def delete_range(self, table: str, *, limit: int | None = None, **bounds: Unpack[KeyRange]) -> Self:
        """Deletes the rows of a range, at most 10,000, or only its first `limit`. The verdict has their number.

        At least one bound is required. `prefix=()` covers the whole table.
        """
        self._native.delete_range(table, bounds, limit)
        return self

    def allocate(
        self,
        table: str,
        value: object,
        *,
        pool: str,
        prefix: Key | None = None,
        ranges: Sequence[KeyRange] | None = None,
        count: int = 1,
        adjacent: bool = False,
        ttl: float | None = None,
    ) -> Self:
        """Creates rows under the first `count` keys that `pool` has and `table` has not. The verdict has the keys.

        It searches `prefix`, or else each of `ranges` in turn. With too few keys, the rejection is `exhausted`.
        """
        self._native.allocate(table, value, (pool, prefix, ranges, count, adjacent), ttl)
        return self

    def set_expiry(self, table: str, key: Key, ttl: float | None) -> Self:
        """Makes the row expire `ttl` after the commit, or never. Rejects the transaction if the row is absent."""
        self._native.set_expiry(table, key, ttl)
        return self


class BaseReadWriteTransaction:
    """One attempt of `run_transaction`. Reads come from one snapshot and see the attempt's own writes."""

    def __init__(self, native: _native.ReadWriteTransaction) -> None:
        self._native = native

    def put(self, table: str, key: Key, value: object, *, ttl: float | None = None) -> None:
        """Creates or replaces the row. Without `ttl` it has no expiry; `replace` and `update` keep the expiry."""
        self._native.put(table, key, value, ttl)

    def replace(self, table: str, key: Key, value: object) -> None:
        """Sets the whole value and keeps the expiry. The commit raises if the row is absent."""
        self._native.replace(table, key, value)

    def update(
        self, table: str, key: Key, fields: Mapping[str, object] | None = None, *, remove: Sequence[str] = ()
    ) -> None:
        """Sets and removes fields by path, and keeps the expiry. The commit raises if the row is absent."""
        self._native.update(table, key, list(fields.items()) if fields else [], remove)

    def increment(
        self, table: str, key: Key, path: str, delta: int = 1, *, floor: int | None = None, ceiling: int | None = None
    ) -> None:
        """Adds to an integer field without reading the row. The commit raises for a result outside the bounds."""
        self._native.increment(table, key, path, delta, floor, ceiling)

    def delete(self, table: str, key: Key) -> None:
        self._native.delete(table, key)


class BaseWatch:
    """Whole transactions in log order. After an error, reading again continues without a gap or a repeat."""

    def __init__(self, native: _native.Watch) -> None:
        self._native = native

    @property
    def resume_position(self) -> int:
        """The `after` with which a new watch continues where this one is."""
        return self._native.get_resume_position()
