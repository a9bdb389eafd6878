"""Attaches the native module to asyncio event loops. It calls `add_dispatcher` on its first request in each."""

import asyncio
import os
import weakref
from collections.abc import Callable
from contextvars import Context

from ._native import Dispatcher

DISPATCHERS: dict[int, Dispatcher] = {}
"""By the `id` of the event loop."""
_LOOPS: dict[int, weakref.ref[asyncio.AbstractEventLoop]] = {}


def add_dispatcher(loop: asyncio.AbstractEventLoop) -> Dispatcher:
    dispatcher, loop_id = Dispatcher(), id(loop)
    for descriptor in dispatcher.get_descriptors():
        loop.add_reader(descriptor, dispatcher.resume_tasks)

    def remove_dispatcher(_: object) -> None:
        del DISPATCHERS[loop_id], _LOOPS[loop_id]

    # Unlike `weakref.finalize`, this callback also runs during exit handlers, when a new loop can get the same `id`.
    _LOOPS[loop_id] = weakref.ref(loop, remove_dispatcher)
    DISPATCHERS[loop_id] = dispatcher
    return dispatcher


def schedule_wakeup(
    loop: asyncio.AbstractEventLoop, callback: Callable[[object], object], waiter: object, context: Context
) -> None:
    loop.call_soon(callback, waiter, context=context)


def _resume_inherited_tasks() -> None:
    """The responses to their requests go to the parent, so they raise an error if the child runs their loop."""
    for loop_id, reference in list(_LOOPS.items()):
        if (loop := reference()) is not None and not loop.is_closed() and not loop.is_running():
            loop.call_soon(DISPATCHERS[loop_id].resume_tasks)


os.register_at_fork(after_in_child=_resume_inherited_tasks)
