"""The verifying client of the Jonquil chain. It trusts the genesis file and no node."""

from ._native import Session as Session
from ._native import Signer as Signer
from ._native import SigningKey as SigningKey
from ._native import Transaction as Transaction
from ._native import describe_change as describe_change
from .client import AsyncClient as AsyncClient
from .client import Client as Client
from .client import ClientOptions as ClientOptions
from .errors import *  # noqa: F403
from .operations import *  # noqa: F403
from .results import *  # noqa: F403
from .streams import AsyncStream as AsyncStream
from .streams import Stream as Stream
from .units import Units as Units
