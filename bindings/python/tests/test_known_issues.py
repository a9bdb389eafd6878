"""The README's known issues. Each test asserts the right behaviour, and is expected to fail."""

import _thread
import itertools
import operator
import signal

import pytest
import slotdb


class KnownIssueError(Exception):
    """Unlike a failed assertion, which is an error of the setup, this is the expected failure."""


@pytest.mark.xfail(raises=KnownIssueError, strict=True)
def test_a_signal_during_next_on_a_wrapping_iterator_skips_no_page(database: slotdb.Database, table: str) -> None:
    for key in range(2):
        assert database.transaction().put(table, key, key).commit()
    pages = database.scan_pages(table, page_rows=1)
    # The signal arrives after the read, and no Python code runs before `next` returns.
    interrupted_pages = itertools.compress(enumerate(pages), map(operator.not_, iter(_thread.interrupt_main, True)))
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            next(interrupted_pages)
    finally:
        signal.signal(signal.SIGINT, handler)
    if next(pages).rows[0].key != (0,):
        raise KnownIssueError("the first page was skipped")
