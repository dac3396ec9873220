"""Awaits the calls of the native module on an asyncio event loop, without a thread."""

import asyncio
import itertools
from typing import TypeVar
from weakref import WeakKeyDictionary

from ._native import Call, CompletionQueue

T = TypeVar("T")


class Dispatcher:
    """Resolves the futures of one loop. It refers to the loop only through the pending futures."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.queue, self.tokens = CompletionQueue(), itertools.count()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.queue.fileno(), self.resolve_futures)

    def resolve_futures(self) -> None:
        for token in self.queue.take_tokens():
            future = self.futures.get(token)
            if future is not None and not future.done():
                future.set_result(None)


DISPATCHERS: WeakKeyDictionary[asyncio.AbstractEventLoop, Dispatcher] = WeakKeyDictionary()


async def await_call(call: Call[T]) -> T:
    loop = asyncio.get_running_loop()
    dispatcher = DISPATCHERS.get(loop) or DISPATCHERS.setdefault(loop, Dispatcher(loop))
    token = next(dispatcher.tokens)
    future = dispatcher.futures[token] = loop.create_future()
    call.register_listener(dispatcher.queue, token)
    try:
        await future
    except BaseException:
        call.cancel_task()
        raise
    finally:
        del dispatcher.futures[token]
    return call.wait_for_result()
