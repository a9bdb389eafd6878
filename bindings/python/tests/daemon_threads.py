"""A program that exits while daemon threads wait in the Python code of arguments. `test_exit.py` runs it.

There is a thread for each parameter of each native method, each part of its argument, and each call of a special
method during that part's conversion. No request is sent, since no operation is polled.
"""

import inspect
import itertools
import os
import queue
import sys
import threading
import time
from collections.abc import Callable, Iterator
from datetime import date
from decimal import Decimal
from typing import Any

from slotdb import _native

SPECIAL_METHODS = ["bool", "float", "getattribute", "getitem", "index", "int", "iter", "len", "repr", "str"]
BOUNDS = {"prefix": (1,)}
OPTIONS = {"start": (0.5,), "index": "a", "reverse": True, "limit": 1, "fields": ["a"], "where": [("a", "==", 1)]}
SAMPLES_BY_NAMES: dict[str, object] = {
    "table name path token idempotency_key intent_id cursor application_name": "a",
    "after at_position at_time_ms ceiling delta floor limit min_position page_rows parts position start version": 1,
    "coalesce history idempotency_keys timeout ttl": 1,
    "direct discover_nodes is_json previous unique": False,
    "fields include paths removed tables": ["a"],
    "keys prefixes": [("a", 1)],
    "key prefix": ("a", 1),
    "ca_certificate_pem consistency database_id fractions route tls_server_name": None,
    "addresses": ["127.0.0.1:1"],
    "bounds": BOUNDS,
    "encoded_value": b"1",
    "operand": 1,
    "operator": "==",
    "options": OPTIONS,
    "selection": ("a", None, [BOUNDS], 1, False),
    "value": {"a": [2**70, 0.5, Decimal(1), Decimal("NaN")], "b": date(2027, 1, 1)},
    "update.fields": [("b", {1: object()})],
    "set_schema.fields": [("a", "text")],
    "with_options.at_time_ms": None,
}
SAMPLES = {name: sample for names, sample in SAMPLES_BY_NAMES.items() for name in names.split()}

# Nothing is written to it. The threads resume when the interpreter finalizes, which closes it.
exit_reader, exit_writer = os.pipe()
are_threads_blocked: queue.SimpleQueue[bool] = queue.SimpleQueue()
thread_state = threading.local()


class ExitSignal:
    def __init__(self, wait_seconds: float) -> None:
        self.wait_seconds = wait_seconds

    def __del__(
        self, close: Callable[[int], None] = os.close, writer: int = exit_writer, sleep: Any = time.sleep
    ) -> None:
        close(writer)
        sleep(self.wait_seconds)


def count_call() -> None:
    remaining_count = getattr(thread_state, "remaining_count", -1)
    thread_state.remaining_count = remaining_count - 1
    if remaining_count == 0:
        are_threads_blocked.put(True)
        os.read(exit_reader, 1)


def create_substitutes(sample: Any) -> Iterator[object]:
    """Yields a proxy of `sample` and an instance of a subclass, whose special methods are Python code."""

    def create_method(name: str) -> Callable[..., object]:
        def call_method(_: object, *arguments: object) -> object:
            count_call()
            return getattr(sample, name)(*arguments)

        return call_method

    names = [f"__{name}__" for name in SPECIAL_METHODS] + ["items"]
    methods = {name: create_method(name) for name in names if hasattr(sample, name)}
    yield type("Proxy", (), methods)()
    if type(sample) in (str, bytes, int, float, Decimal, list, tuple, dict):
        yield type("Subclass", (type(sample),), methods)(sample)


def create_variants(sample: object) -> Iterator[Any]:
    """Yields copies of `sample` with a substitute for one part."""
    yield from create_substitutes(sample)
    if isinstance(sample, list | tuple):
        for index, item in enumerate(sample):
            yield from (type(sample)([*sample[:index], new, *sample[index + 1 :]]) for new in create_variants(item))
    elif isinstance(sample, dict):
        for key, item in sample.items():
            yield from ({key: new} for new in create_variants(item))
            yield from ({new: item} for new in create_substitutes(key))


def list_methods() -> Iterator[Callable[..., object]]:
    database = _native.Database(["127.0.0.1:1"], None, None, None, None, False, None)
    yield _native.Database
    watch = database.watch([("a", 1)], 1, False, None, None)
    for instance in (database, database.create_builder(None), database.begin_transaction(), watch):
        yield from (getattr(instance, name) for name in dir(instance) if not name.startswith("_"))


def run_call(method: Callable[..., object], arguments: dict[str, object], blocking_call_index: int) -> None:
    thread_state.remaining_count = blocking_call_index
    try:
        method(**arguments)
    except Exception:
        pass
    finally:
        thread_state.remaining_count = -1
        are_threads_blocked.put(False)


def main() -> None:
    """Prints the number of threads that wait."""
    threading.stack_size(256 << 10)
    blocked_count = 0
    for method in itertools.islice(list_methods(), int(sys.argv[1]), None, int(sys.argv[2])):
        names = inspect.signature(method).parameters
        samples = {name: SAMPLES.get(f"{method.__name__}.{name}", SAMPLES[name]) for name in names}
        for name, sample in samples.items():
            for variant in create_variants(sample):
                for call_index in itertools.count():
                    arguments = (method, {**samples, name: variant}, call_index)
                    threading.Thread(target=run_call, args=arguments, daemon=True).start()
                    if not are_threads_blocked.get():
                        break
                    blocked_count += 1
    print(blocked_count)
    vars(sys)["exit_signal"] = ExitSignal(0.5)


if __name__ == "__main__":
    main()
