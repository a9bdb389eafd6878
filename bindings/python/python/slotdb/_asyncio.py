"""The asyncio API. Each method is documented on its blocking counterpart.

Cancelling a write does not withdraw it: it may still be applied, once.
"""

from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from typing import Any, Self, TypeVar, Unpack

from . import _native
from ._base import (
    BaseDatabase,
    BaseReadWriteTransaction,
    BaseTransactionBuilder,
    BaseWatch,
    check_closure_result,
    split_options,
)
from ._types import (
    ChangeSet,
    Conflict,
    CursorPage,
    InsertReceipt,
    JsonPage,
    Key,
    KeyedRun,
    KeyVerdict,
    Page,
    Row,
    ScanOptions,
    SubscriptionStatus,
    TableInfo,
    Verdict,
    WatchedTables,
)

T = TypeVar("T")


class _ReadIterator(AsyncIterator[T]):
    """Ends only when `read` gives `None`. A generator would also end at its first exception or cancellation."""

    def __init__(self, read: Callable[[], Awaitable[T | None]]) -> None:
        self._read = read

    async def __anext__(self) -> T:
        if (item := await self._read()) is None:
            raise StopAsyncIteration
        return item

    async def aclose(self) -> None:
        """For `contextlib.aclosing`. A watch ends on its node when it is garbage-collected."""


class AsyncTransactionBuilder(BaseTransactionBuilder):
    async def commit(self) -> Verdict:
        return await self._native.commit()


class AsyncReadWriteTransaction(BaseReadWriteTransaction):
    async def get(self, table: str, key: Key) -> Row | None:
        return (await self.get_many([(table, key)]))[0]

    async def get_many(self, keys: Iterable[tuple[str, Key]]) -> list[Row | None]:
        return await self._native.get_many(list(keys))

    async def scan(self, table: str, **options: Unpack[ScanOptions]) -> list[Row]:
        return await self._native.scan(table, options)


class AsyncWatch(BaseWatch):
    async def read_change_set(self, timeout: float | None = None) -> ChangeSet | None:
        return await self._native.read_change_set(timeout)

    def __aiter__(self) -> AsyncIterator[ChangeSet]:
        return _ReadIterator(self.read_change_set)


class AsyncView:
    def __init__(self, native: _native.View) -> None:
        self._native = native

    async def read_rows(self) -> Page:
        return await self._native.read_rows()


class AsyncDatabase(BaseDatabase):
    """A client for asyncio. It is not bound to one event loop, and it may be created before a fork."""

    def transaction(self, *, idempotency_key: str | None = None) -> AsyncTransactionBuilder:
        return AsyncTransactionBuilder(self._native.create_builder(idempotency_key))

    async def run_transaction(self, body: Callable[[AsyncReadWriteTransaction], Awaitable[T]]) -> T:
        attempt: _native.ReadWriteTransaction = self._native.begin_transaction()
        try:
            while True:
                result = check_closure_result(await body(AsyncReadWriteTransaction(attempt)))
                if (next_attempt := await attempt.commit_or_retry()) is None:
                    return result
                attempt = next_attempt
        finally:
            attempt.abort()

    async def run_transaction_once(
        self, idempotency_key: str, body: Callable[[AsyncReadWriteTransaction], Awaitable[T]]
    ) -> KeyedRun[T]:
        attempt: _native.ReadWriteTransaction = self._native.begin_transaction()
        try:
            while (verdict := await attempt.use_idempotency_key(idempotency_key)) is None:
                value = check_closure_result(await body(AsyncReadWriteTransaction(attempt)))
                if (next_attempt := await attempt.commit_or_retry()) is None:
                    return KeyedRun(attempt.get_key_verdict(), False, value)
                attempt = next_attempt
            return KeyedRun(verdict, True, None)
        finally:
            attempt.abort()

    async def insert(self, table: str, key: Key, value: object) -> InsertReceipt:
        return await self._native.insert(table, key, value)

    async def get(self, table: str, key: Key) -> Row | None:
        return await self._native.get(table, key)

    async def get_many(self, keys: Iterable[tuple[str, Key]]) -> list[Row | None]:
        return await self._native.get_many(list(keys))

    async def scan(self, table: str, **options: Unpack[ScanOptions]) -> Page:
        return await self._native.scan(table, options)

    def scan_pages(self, table: str, *, page_rows: int = 1000, **options: Unpack[ScanOptions]) -> AsyncIterator[Page]:
        return _ReadIterator(self._native.scan_pages(table, page_rows, options).read_page)

    async def scan_page(self, table: str, *, cursor: str | None = None, **options: Unpack[ScanOptions]) -> CursorPage:
        return await self._native.scan_page(table, cursor, options)

    async def scan_page_json(
        self, table: str, *, cursor: str | None = None, **options: Unpack[ScanOptions]
    ) -> JsonPage:
        return await self._native.scan_page_json(table, cursor, options)

    async def count(self, table: str, **options: Unpack[ScanOptions]) -> int:
        return await self._native.count(table, options)

    async def split_ranges(self, table: str, parts: int, **options: Unpack[ScanOptions]) -> list[ScanOptions]:
        return split_options(options, await self._native.find_split_keys(table, parts, options))

    def watch(
        self,
        table: WatchedTables,
        *,
        after: int | None = None,
        snapshot: bool = False,
        prefix: Key = (),
        previous: bool = False,
        fields: Sequence[str] | None = None,
        coalesce: float | None = None,
    ) -> AsyncWatch:
        return AsyncWatch(self._create_watch(table, after, snapshot, prefix, previous, fields, coalesce))

    def view(self, table: str, *, prefix: Key = (), fields: Sequence[str] | None = None) -> AsyncView:
        return AsyncView(self._native.view(table, prefix, fields))

    async def resolve_intent(self, intent_id: str) -> Verdict:
        return await self._native.resolve_intent(intent_id)

    async def resolve_key(self, idempotency_key: str) -> Verdict:
        return await self._native.resolve_key(idempotency_key)

    async def lookup_key(self, idempotency_key: str) -> KeyVerdict | None:
        return await self._native.lookup_key(idempotency_key)

    async def wait_until_folded(self) -> int:
        return await self._native.wait_until_folded()

    async def wait_until_mirrored(self, position: int) -> None:
        await self._native.wait_until_mirrored(position)

    async def create_table(self, table: str, *, direct: bool = False) -> int:
        return await self._native.create_table(table, direct)

    async def create_index(
        self, table: str, name: str, paths: Sequence[str], *, unique: bool = False, include: Sequence[str] = ()
    ) -> None:
        await self._native.create_index(table, name, paths, unique, include)

    async def set_schema(self, table: str, fields: Mapping[str, str]) -> None:
        await self._native.set_schema(table, list(fields.items()))

    async def open_subscription(self, name: str, tables: Sequence[str], *, start: int | None = None) -> int:
        return await self._native.open_subscription(name, tables, start)

    async def acknowledge_subscription(self, name: str, position: int) -> None:
        await self._native.acknowledge_subscription(name, position)

    async def drop_subscription(self, name: str) -> None:
        await self._native.drop_subscription(name)

    async def list_subscriptions(self) -> list[SubscriptionStatus]:
        return await self._native.list_subscriptions()

    async def drop_table(self, table: str) -> int:
        return await self._native.drop_table(table)

    async def drop_index(self, table: str, name: str) -> int:
        return await self._native.drop_index(table, name)

    async def list_tables(self) -> list[TableInfo]:
        return await self._native.list_tables()

    async def list_conflicts(self, *, after: int = 0, limit: int = 1000) -> list[Conflict]:
        return await self._native.list_conflicts(after, limit)

    async def set_retention(self, *, history: float | None = None, idempotency_keys: float | None = None) -> int:
        return await self._native.set_retention(history, idempotency_keys)

    async def get_retention(self) -> dict[str, int | None]:
        return await self._native.get_retention()

    async def get_status(self) -> dict[str, Any]:
        return await self._native.get_status()

    async def close(self) -> None:
        await self._native.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()
