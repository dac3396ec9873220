"""The exceptions of the client. A bad argument raises `ValueError` or `TypeError` instead."""

import inspect
import warnings
from typing import Literal

RetryHint = Literal["never", "otherNode", "later"]
"""Whether the same request can succeed: never, on another node, or later."""


class JonquilError(Exception):
    name: str
    """Stable: the class name without the suffix `Error`, which for an `RpcError` is the name in JSON-RPC."""
    retry: RetryHint = "later"
    retry_after: float | None = None
    """Seconds until a rate limit admits the request, if the node stated them."""
    endpoint: str | None = None
    """The node that the error is about. After a failover, it is the one with the most informative error."""

    def __init_subclass__(cls) -> None:
        cls.name = cls.__name__.removesuffix("Error")


class ClientClosedError(JonquilError):
    """The client or the stream was closed before or during the call."""

    retry: RetryHint = "never"


class UnreachableError(JonquilError):
    """No connection could be made, so the request was not sent."""


class QueueFullError(JonquilError):
    """Too many submissions are waiting to be sent, so this one was not."""


class NoResponseError(JonquilError):
    """The node gave no valid response in time. It may have received the request."""


class OutdatedCheckpointError(JonquilError):
    """No endpoint has a recent block, so the validator set that it proves may have been replaced."""


class UnverifiedClockError(JonquilError):
    """Nothing was signed, because no endpoint shows a recent or a new block."""


class ExpiryTimeoutError(JonquilError):
    """Neither inclusion nor expiry could be verified within `expiry_timeout`."""


class VerificationError(JonquilError):
    """An answer failed verification: the node is faulty, or the genesis file is of another chain.

    It is also raised for damaged transaction bytes, whose original may have executed.
    """

    retry: RetryHint = "otherNode"


class ConflictingCertificatesError(VerificationError):
    """Two blocks are certified at one height: a third or more of the validators are faulty."""

    retry: RetryHint = "never"


class RpcError(JonquilError):
    """A node answered with an error. One that a later release has added has the `name` "Unknown"."""

    code: int


class ChainStalledError(RpcError):
    """The node reaches no quorum, or no block has committed recently."""


class NodeBehindError(RpcError):
    """The node lacks a required height, is syncing or rebuilding its index, or failed its read barrier."""


class MempoolFullError(RpcError):
    """The node has no room for the transaction."""


class RateLimitedError(RpcError):
    """The client or the account has exceeded its share of the node."""


class HistoryPrunedError(RpcError):
    """The node no longer has the requested height."""


class InvalidTransactionError(RpcError):
    """The signature, payload or window is invalid, the nonce or position is used, or the fee is unpaid.

    This does not show that the transaction has never executed.
    """


class SlowSubscriberError(RpcError):
    """The node ended a subscription that was read too slowly."""


class PredecessorMissingError(RpcError):
    """The node has not accepted an earlier transaction of the session, which this one must not overtake."""


class InvalidParamsError(RpcError):
    """A parameter of the request is invalid."""


class InternalError(RpcError):
    """The node failed to serve a valid request."""


InternalError.name = "InternalError"


class SubmissionError(JonquilError):
    """A transaction has no confirmation. `__cause__` is the error of the node or the connection, if any."""

    transaction_id: str

    def _set_cause(self, cause: JonquilError) -> None:
        self.__cause__, self.endpoint = cause, cause.endpoint
        self.retry, self.retry_after = cause.retry, cause.retry_after


class TransactionExpiredError(SubmissionError):
    """Verified: it is in no block and never will be. No other error makes it safe to sign again."""

    retry: RetryHint = "never"


class TransactionRefusedError(SubmissionError):
    """No node accepted it. It may still execute: submit the same transaction again, or resolve it."""


class OutcomeUnknownError(SubmissionError):
    """It may or may not have executed: submit the same transaction again, or resolve it."""


class OutdatedStateWarning(UserWarning):
    """A read or stream of the latest state has a block older than `max_block_age` by the local clock."""


def _warn_outdated_state() -> None:
    """Called from Rust. The text is constant, so that Python shows it once for each line of the caller."""
    frame, stack_level = inspect.currentframe(), 1
    while frame and frame.f_globals.get("__package__") == __package__:
        frame, stack_level = frame.f_back, stack_level + 1
    message = "the state is outdated: the chain has stalled, no endpoint is current, or the clock is ahead"
    warnings.warn(message, OutdatedStateWarning, stack_level)


_RPC_ERROR_CLASSES = {error_class.name: error_class for error_class in RpcError.__subclasses__()}


def _build_rpc_error(
    message: str, endpoint: str, name: str, code: int, retry: RetryHint, retry_after: float | None
) -> RpcError:
    """Called from Rust, which owns the codes and the retry hints."""
    error = _RPC_ERROR_CLASSES.get(name, RpcError)(message)
    error.endpoint, error.name, error.code = endpoint, name, code
    error.retry, error.retry_after = retry, retry_after
    return error
