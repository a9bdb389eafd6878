"""The blocking API. Calls release the GIL while they wait, and objects may be shared between threads."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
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


class TransactionBuilder(BaseTransactionBuilder):
    def commit(self) -> Verdict:
        """Sends the transaction. A failed check is a verdict, not an error."""
        return self._native.commit().wait()


class ReadWriteTransaction(BaseReadWriteTransaction):
    def get(self, table: str, key: Key) -> Row | None:
        return self.get_many([(table, key)])[0]

    def get_many(self, keys: Iterable[tuple[str, Key]]) -> list[Row | None]:
        return self._native.get_many(list(keys)).wait()

    def scan(self, table: str, **options: Unpack[ScanOptions]) -> list[Row]:
        return self._native.scan(table, options).wait()


class Watch(BaseWatch):
    def read_change_set(self, timeout: float | None = None) -> ChangeSet | None:
        """Returns the next transaction, or `None` if there is none within `timeout` seconds."""
        # After a call such as `next`, a signal handler could raise and discard the change set.
        for change_set in self._native.create_iterator(timeout):
            return change_set
        return None

    def __iter__(self) -> Iterator[ChangeSet]:
        return self._native.create_iterator(None)


class View:
    def __init__(self, native: _native.View) -> None:
        self._native = native

    def read_rows(self) -> Page:
        """Returns what a `local` scan could return now. It sends nothing while the copy is current."""
        return self._native.read_rows().wait()


class Database(BaseDatabase):
    """A client. It may be created before a fork: each process gets its own writer id and connection."""

    def transaction(self, *, idempotency_key: str | None = None) -> TransactionBuilder:
        """Starts a transaction that is sent once. A repeated `idempotency_key` gets the first verdict."""
        return TransactionBuilder(self._native.create_builder(idempotency_key))

    def run_transaction(self, body: Callable[[ReadWriteTransaction], T]) -> T:
        """Runs `body` serializably, again after each conflict. If it raises, nothing is written."""
        attempt: _native.ReadWriteTransaction = self._native.begin_transaction()
        try:
            while True:
                result = check_closure_result(body(ReadWriteTransaction(attempt)))
                if (next_attempt := attempt.commit_or_retry().wait()) is None:
                    return result
                attempt = next_attempt
        finally:
            attempt.abort()

    def run_transaction_once(self, idempotency_key: str, body: Callable[[ReadWriteTransaction], T]) -> KeyedRun[T]:
        """As `run_transaction`, unless `idempotency_key` has a verdict. The attempt that commits gives it one."""
        attempt: _native.ReadWriteTransaction = self._native.begin_transaction()
        try:
            while (verdict := attempt.use_idempotency_key(idempotency_key).wait()) is None:
                value = check_closure_result(body(ReadWriteTransaction(attempt)))
                if (next_attempt := attempt.commit_or_retry().wait()) is None:
                    return KeyedRun(attempt.get_key_verdict(), False, value)
                attempt = next_attempt
            return KeyedRun(verdict, True, None)
        finally:
            attempt.abort()

    def insert(self, table: str, key: Key, value: object) -> InsertReceipt:
        """Writes a row with a client-made key. The first row with a key wins."""
        return self._native.insert(table, key, value).wait()

    def get(self, table: str, key: Key) -> Row | None:
        return self._native.get(table, key).wait()

    def get_many(self, keys: Iterable[tuple[str, Key]]) -> list[Row | None]:
        """Reads `(table, key)` pairs from one snapshot."""
        return self._native.get_many(list(keys)).wait()

    def scan(self, table: str, **options: Unpack[ScanOptions]) -> Page:
        """Reads all matching rows into memory, from one snapshot."""
        return self._native.scan(table, options).wait()

    def scan_pages(self, table: str, *, page_rows: int = 1000, **options: Unpack[ScanOptions]) -> Iterator[Page]:
        """Reads the matching rows a page at a time, from one snapshot. After an error, it reads the same page."""
        return self._native.scan_pages(table, page_rows, options).create_iterator()

    def scan_page(self, table: str, *, cursor: str | None = None, **options: Unpack[ScanOptions]) -> CursorPage:
        """Reads at most `limit` rows, by default 1,000. With a page's `cursor`, reads the next page of its snapshot."""
        return self._native.scan_page(table, cursor, options).wait()

    def scan_page_json(self, table: str, *, cursor: str | None = None, **options: Unpack[ScanOptions]) -> JsonPage:
        """As `scan_page`, but creates no objects for the rows, which is most of the time of a large read."""
        return self._native.scan_page_json(table, cursor, options).wait()

    def count(self, table: str, **options: Unpack[ScanOptions]) -> int:
        """Returns the number of rows that `scan` would read. No row leaves the node."""
        return self._native.count(table, options).wait()

    def split_ranges(self, table: str, parts: int, **options: Unpack[ScanOptions]) -> list[ScanOptions]:
        """Divides a scan into at most `parts` of about equal size. Each is `options` with its own `start` and `end`."""
        return split_options(options, self._native.find_split_keys(table, parts, options).wait())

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
    ) -> Watch:
        """Follows the changes of one or several tables, starting after the position `after`.

        `prefix` applies to each table that has none of its own. With `previous`, a change has the row before it.
        With `snapshot` in place of `after`, the first change set has every row. With `coalesce`, a change set comes at
        most once in that many seconds, and has the last change of each row.
        """
        return Watch(self._create_watch(table, after, snapshot, prefix, previous, fields, coalesce))

    def view(self, table: str, *, prefix: Key = (), fields: Sequence[str] | None = None) -> View:
        """Returns a local copy of the rows under `prefix`, which one watch keeps current from its first read on."""
        return View(self._native.view(table, prefix, fields))

    def resolve_intent(self, intent_id: str) -> Verdict:
        """Returns the verdict of a write whose outcome was unknown, or aborts it for good."""
        return self._native.resolve_intent(intent_id).wait()

    def resolve_key(self, idempotency_key: str) -> Verdict:
        """Returns the first verdict of `idempotency_key`, or aborts the key for good."""
        return self._native.resolve_key(idempotency_key).wait()

    def lookup_key(self, idempotency_key: str) -> KeyVerdict | None:
        """Returns the verdict of `idempotency_key`, or `None` if it has none yet. It changes nothing."""
        return self._native.lookup_key(idempotency_key).wait()

    def wait_until_folded(self) -> int:
        """Waits until all acknowledged inserts are in the log. Returns a position that covers all writes."""
        return self._native.wait_until_folded().wait()

    def wait_until_mirrored(self, position: int) -> None:
        """Waits until the database's mirror has every entry up to `position`, so that a promotion keeps them."""
        self._native.wait_until_mirrored(position).wait()

    def create_table(self, table: str, *, direct: bool = False) -> int:
        """Succeeds without effect if the table exists with the same options. Returns the position."""
        return self._native.create_table(table, direct).wait()

    def create_index(
        self, table: str, name: str, paths: Sequence[str], *, unique: bool = False, include: Sequence[str] = ()
    ) -> None:
        """Builds an index on the JSON fields at `paths` and waits until it is ready."""
        self._native.create_index(table, name, paths, unique, include).wait()

    def set_schema(self, table: str, fields: Mapping[str, str]) -> None:
        """Declares a type for each path, as in `{"cents": "integer", "note": "string?"}`, and checks existing rows."""
        self._native.set_schema(table, list(fields.items())).wait()

    def open_subscription(self, name: str, tables: Sequence[str], *, start: int | None = None) -> int:
        """Returns the position after which a watch continues. Creates the subscription at `start`, or now."""
        return self._native.open_subscription(name, tables, start).wait()

    def acknowledge_subscription(self, name: str, position: int) -> None:
        """Records that every change up to `position` is processed. An earlier position has no effect."""
        self._native.acknowledge_subscription(name, position).wait()

    def drop_subscription(self, name: str) -> None:
        """Fails if it does not exist."""
        self._native.drop_subscription(name).wait()

    def list_subscriptions(self) -> list[SubscriptionStatus]:
        return self._native.list_subscriptions().wait()

    def drop_table(self, table: str) -> int:
        """Deletes a table with its rows and indexes. Fails if it does not exist. Returns the position."""
        return self._native.drop_table(table).wait()

    def drop_index(self, table: str, name: str) -> int:
        """Deletes an index, or cancels its build. Fails if it does not exist. Returns the position."""
        return self._native.drop_index(table, name).wait()

    def list_tables(self) -> list[TableInfo]:
        return self._native.list_tables().wait()

    def list_conflicts(self, *, after: int = 0, limit: int = 1000) -> list[Conflict]:
        return self._native.list_conflicts(after, limit).wait()

    def set_retention(self, *, history: float | None = None, idempotency_keys: float | None = None) -> int:
        """Sets, in seconds, how long history and idempotency keys are kept. `None` changes nothing."""
        return self._native.set_retention(history, idempotency_keys).wait()

    def get_retention(self) -> dict[str, int | None]:
        """Returns the retention settings, and the start and size of the history, as `GET /v1/retention` does."""
        return self._native.get_retention().wait()

    def get_status(self) -> dict[str, Any]:
        """Returns the status of the connected node."""
        return self._native.get_status().wait()

    def close(self) -> None:
        """Closes this process's connection for all handles. Later requests are refused."""
        self._native.close().wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
