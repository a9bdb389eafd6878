"""Attaches the native module to asyncio event loops. It calls `add_dispatcher` on its first request in each."""

import asyncio
import weakref

from ._native import Dispatcher

DISPATCHERS: dict[int, Dispatcher] = {}
"""By the `id` of the event loop."""


def add_dispatcher(loop: asyncio.AbstractEventLoop) -> Dispatcher:
    dispatcher = Dispatcher()
    for descriptor in dispatcher.get_descriptors():
        loop.add_reader(descriptor, dispatcher.resume_tasks)
    DISPATCHERS[id(loop)] = dispatcher
    weakref.finalize(loop, DISPATCHERS.pop, id(loop)).atexit = False
    return dispatcher
