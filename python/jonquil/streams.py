"""Verified updates in ascending order of height. A stream fails over by itself, with no gap or duplicate."""

from collections.abc import Coroutine, Generator
from typing import Any, Generic, Self, TypeVar

from ._event_loop import await_call
from ._native import NativeStream
from .errors import ClientClosedError

T = TypeVar("T")


class BaseStream(Generic[T]):
    """A timeout, a cancellation or an exception loses no update: the next call continues the stream."""

    def __init__(self, native: NativeStream[T]) -> None:
        self._native = native

    def close(self) -> None:
        """Unsubscribe. An iteration ends, and `receive_update` raises `ClientClosedError`."""
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class Stream(BaseStream[T]):
    def receive_update(self, timeout: float | None = None) -> T:
        """Raise `TimeoutError` after `timeout` seconds without an update."""
        # A call between the removal of the update and `return` would let a signal handler discard it.
        while (update := self._native.guarded_update) is None:
            self._native.wait_for_update().wait_for_result(timeout)
        return update

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        try:
            return self.receive_update()
        except ClientClosedError:
            raise StopIteration from None


class AsyncStream(BaseStream[T]):
    async def receive_update(self) -> T:
        while True:
            # It waits even for a queued update, so that a backlog does not starve the event loop.
            await await_call(self._native.wait_for_update())
            if (update := self._native.taken_update) is not None:
                return update

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> T:
        try:
            return await self.receive_update()
        except ClientClosedError:
            raise StopAsyncIteration from None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()


class StreamCoroutine(Coroutine[Any, Any, AsyncStream[T]]):
    """The coroutine that opens a stream. `async with` awaits it, and closes the stream on exit."""

    def __init__(self, coroutine: Coroutine[Any, Any, AsyncStream[T]]) -> None:
        self._coroutine = coroutine

    def send(self, value: Any, /) -> Any:
        return self._coroutine.send(value)

    def throw(self, *exception: Any) -> Any:
        return self._coroutine.throw(*exception)

    def close(self) -> None:
        self._coroutine.close()

    def __await__(self) -> Generator[Any, None, AsyncStream[T]]:
        return self._coroutine.__await__()

    async def __aenter__(self) -> AsyncStream[T]:
        self._stream = await self._coroutine
        return self._stream

    async def __aexit__(self, *exception: object) -> None:
        self._stream.close()
