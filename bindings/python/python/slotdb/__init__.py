"""Client for slotdb, a transactional database on object storage. Start with `Database` or `AsyncDatabase`."""

from . import _native
from ._asyncio import AsyncDatabase, AsyncReadWriteTransaction, AsyncTransactionBuilder, AsyncView, AsyncWatch
from ._blocking import Database, ReadWriteTransaction, TransactionBuilder, View, Watch
from ._errors import Error, InvalidInputError, OutcomeUnknownError, RefusedError
from ._types import (
    Change,
    ChangeSet,
    Conflict,
    CursorPage,
    FailedCheck,
    IndexInfo,
    InsertReceipt,
    JsonPage,
    Key,
    KeyedRun,
    KeyPart,
    KeyRange,
    KeyVerdict,
    MutationResult,
    Options,
    Page,
    Row,
    ScanOptions,
    SubscriptionStatus,
    TableInfo,
    Verdict,
)

_native.load_imports()

__all__ = [
    "AsyncDatabase",
    "AsyncReadWriteTransaction",
    "AsyncTransactionBuilder",
    "AsyncView",
    "AsyncWatch",
    "Change",
    "ChangeSet",
    "Conflict",
    "CursorPage",
    "Database",
    "Error",
    "FailedCheck",
    "IndexInfo",
    "InsertReceipt",
    "InvalidInputError",
    "JsonPage",
    "Key",
    "KeyPart",
    "KeyRange",
    "KeyVerdict",
    "KeyedRun",
    "MutationResult",
    "Options",
    "OutcomeUnknownError",
    "Page",
    "ReadWriteTransaction",
    "RefusedError",
    "Row",
    "ScanOptions",
    "SubscriptionStatus",
    "TableInfo",
    "TransactionBuilder",
    "Verdict",
    "View",
    "Watch",
]
