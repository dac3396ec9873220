"""The blocking and the asyncio client. Each method is defined and documented once, in Rust."""

import functools
from collections.abc import Callable, Coroutine, Sequence
from os import PathLike
from typing import Any, Concatenate, ParamSpec, Self, TypedDict, TypeVar, Unpack

from ._event_loop import await_call
from ._native import Call, NativeClient, NativeStream
from .results import Verified
from .streams import AsyncStream, Stream, StreamCoroutine

P = ParamSpec("P")
T = TypeVar("T")


class ClientOptions(TypedDict, total=False):
    """docs/client.md has the meanings and the defaults. Durations are in seconds."""

    trusted_checkpoint: str | PathLike[str] | None
    """A file with the validator set to start from, instead of that of the genesis file."""
    ca_file: str | PathLike[str] | None
    """PEM certificates of the authorities for TLS, instead of those of the system."""
    authorization: str | None
    """The `Authorization` header for the endpoints with TLS."""
    connect_timeout: float
    request_timeout: float
    coalescing_interval: float
    resend_timeout: float
    expiry_timeout: float
    stream_timeout: float
    idle_interval: float
    max_send_count: int
    max_refusal_count: int
    max_read_attempt_count: int
    max_block_age: float


class BaseClient:
    def __init__(
        self, genesis: str | PathLike[str], endpoints: str | Sequence[str], **options: Unpack[ClientOptions]
    ) -> None:
        """Trust only the `genesis` file. Each endpoint is connected when it is first needed.

        `endpoints` are `host:port` or URLs, in order of preference, as a sequence or separated by commas.
        """
        endpoint_list = endpoints.split(",") if isinstance(endpoints, str) else endpoints
        self._native = NativeClient(genesis, endpoint_list, options)

    @property
    def chain_id(self) -> str:
        return self._native.get_chain_id()

    @property
    def highest_height(self) -> int:
        """The highest height that this client has verified. No later read returns an older state."""
        return self._native.get_highest_height()

    def raise_highest_height(self, height: int) -> None:
        """Restore the `highest_height` that an earlier process stored."""
        self._native.raise_highest_height(height)

    def is_outdated(self, result: Verified) -> bool:
        """Return whether the block of `result` is older than `max_block_age` by the local clock."""
        return self._native.is_outdated(result.time_us)

    def close(self) -> None:
        """Close the connections. Calls in progress and later calls raise `ClientClosedError`."""
        self._native.close()


def make_blocking(
    method: Callable[Concatenate[NativeClient, P], Call[T]],
) -> Callable[Concatenate[BaseClient, P], T]:
    def call_method(self: BaseClient, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return method(self._native, *args, **kwargs).wait_for_result()

    functools.update_wrapper(call_method, method)
    return call_method


def make_awaitable(
    method: Callable[Concatenate[NativeClient, P], Call[T]],
) -> Callable[Concatenate[BaseClient, P], Coroutine[Any, Any, T]]:
    async def call_method(self: BaseClient, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await await_call(method(self._native, *args, **kwargs))

    functools.update_wrapper(call_method, method)
    return call_method


def make_blocking_stream(
    method: Callable[Concatenate[NativeClient, P], Call[NativeStream[T]]],
) -> Callable[Concatenate[BaseClient, P], Stream[T]]:
    def open_stream(self: BaseClient, /, *args: P.args, **kwargs: P.kwargs) -> Stream[T]:
        return Stream(method(self._native, *args, **kwargs).wait_for_result())

    functools.update_wrapper(open_stream, method)
    return open_stream


def make_awaitable_stream(
    method: Callable[Concatenate[NativeClient, P], Call[NativeStream[T]]],
) -> Callable[Concatenate[BaseClient, P], StreamCoroutine[T]]:
    def open_stream(self: BaseClient, /, *args: P.args, **kwargs: P.kwargs) -> StreamCoroutine[T]:
        async def await_stream() -> AsyncStream[T]:
            return AsyncStream(await await_call(method(self._native, *args, **kwargs)))

        return StreamCoroutine(await_stream())

    functools.update_wrapper(open_stream, method)
    return open_stream


class Client(BaseClient):
    """Its methods block without the GIL, and any number of threads can share it."""

    fetch_time_us = make_blocking(NativeClient.fetch_time_us)
    submit_transaction = make_blocking(NativeClient.submit_transaction)
    resubmit_transaction = make_blocking(NativeClient.resubmit_transaction)
    submit_transactions = make_blocking(NativeClient.submit_transactions)
    resolve_transaction = make_blocking(NativeClient.resolve_transaction)
    get_transaction = make_blocking(NativeClient.get_transaction)
    get_account = make_blocking(NativeClient.get_account)
    get_order_book = make_blocking(NativeClient.get_order_book)
    get_open_orders = make_blocking(NativeClient.get_open_orders)
    get_order = make_blocking(NativeClient.get_order)
    get_trade_keys = make_blocking(NativeClient.get_trade_keys)
    get_allowance = make_blocking(NativeClient.get_allowance)
    get_cancel_deadline = make_blocking(NativeClient.get_cancel_deadline)
    get_parameters = make_blocking(NativeClient.get_parameters)
    get_units = make_blocking(NativeClient.get_units)
    propose_parameter_change = make_blocking(NativeClient.propose_parameter_change)
    propose_validator_change = make_blocking(NativeClient.propose_validator_change)
    describe_change = make_blocking(NativeClient.describe_change)
    submit_change = make_blocking(NativeClient.submit_change)
    get_block = make_blocking(NativeClient.get_block)
    get_block_transactions = make_blocking(NativeClient.get_block_transactions)
    get_validator_activity = make_blocking(NativeClient.get_validator_activity)
    get_status = make_blocking(NativeClient.get_status)
    get_account_history = make_blocking(NativeClient.get_account_history)
    get_order_history = make_blocking(NativeClient.get_order_history)
    get_height_at_time = make_blocking(NativeClient.get_height_at_time)
    fetch_checkpoint = make_blocking(NativeClient.fetch_checkpoint)
    subscribe_blocks = make_blocking_stream(NativeClient.subscribe_blocks)
    subscribe_fees = make_blocking_stream(NativeClient.subscribe_fees)
    subscribe_book = make_blocking_stream(NativeClient.subscribe_book)
    subscribe_book_changes = make_blocking_stream(NativeClient.subscribe_book_changes)
    subscribe_market_fills = make_blocking_stream(NativeClient.subscribe_market_fills)
    subscribe_account_fills = make_blocking_stream(NativeClient.subscribe_account_fills)
    subscribe_order_ends = make_blocking_stream(NativeClient.subscribe_order_ends)
    subscribe_confirmations = make_blocking_stream(NativeClient.subscribe_confirmations)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class AsyncClient(BaseClient):
    """Its methods are coroutines that can be cancelled, on any number of event loops."""

    fetch_time_us = make_awaitable(NativeClient.fetch_time_us)
    submit_transaction = make_awaitable(NativeClient.submit_transaction)
    resubmit_transaction = make_awaitable(NativeClient.resubmit_transaction)
    submit_transactions = make_awaitable(NativeClient.submit_transactions)
    resolve_transaction = make_awaitable(NativeClient.resolve_transaction)
    get_transaction = make_awaitable(NativeClient.get_transaction)
    get_account = make_awaitable(NativeClient.get_account)
    get_order_book = make_awaitable(NativeClient.get_order_book)
    get_open_orders = make_awaitable(NativeClient.get_open_orders)
    get_order = make_awaitable(NativeClient.get_order)
    get_trade_keys = make_awaitable(NativeClient.get_trade_keys)
    get_allowance = make_awaitable(NativeClient.get_allowance)
    get_cancel_deadline = make_awaitable(NativeClient.get_cancel_deadline)
    get_parameters = make_awaitable(NativeClient.get_parameters)
    get_units = make_awaitable(NativeClient.get_units)
    propose_parameter_change = make_awaitable(NativeClient.propose_parameter_change)
    propose_validator_change = make_awaitable(NativeClient.propose_validator_change)
    describe_change = make_awaitable(NativeClient.describe_change)
    submit_change = make_awaitable(NativeClient.submit_change)
    get_block = make_awaitable(NativeClient.get_block)
    get_block_transactions = make_awaitable(NativeClient.get_block_transactions)
    get_validator_activity = make_awaitable(NativeClient.get_validator_activity)
    get_status = make_awaitable(NativeClient.get_status)
    get_account_history = make_awaitable(NativeClient.get_account_history)
    get_order_history = make_awaitable(NativeClient.get_order_history)
    get_height_at_time = make_awaitable(NativeClient.get_height_at_time)
    fetch_checkpoint = make_awaitable(NativeClient.fetch_checkpoint)
    subscribe_blocks = make_awaitable_stream(NativeClient.subscribe_blocks)
    subscribe_fees = make_awaitable_stream(NativeClient.subscribe_fees)
    subscribe_book = make_awaitable_stream(NativeClient.subscribe_book)
    subscribe_book_changes = make_awaitable_stream(NativeClient.subscribe_book_changes)
    subscribe_market_fills = make_awaitable_stream(NativeClient.subscribe_market_fills)
    subscribe_account_fills = make_awaitable_stream(NativeClient.subscribe_account_fills)
    subscribe_order_ends = make_awaitable_stream(NativeClient.subscribe_order_ends)
    subscribe_confirmations = make_awaitable_stream(NativeClient.subscribe_confirmations)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()
