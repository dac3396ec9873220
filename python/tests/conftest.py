from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

import jonquil
from localnet import Localnet


@pytest.fixture(scope="session")
def localnet() -> Iterator[Localnet]:
    with TemporaryDirectory() as directory, ExitStack() as stack:
        yield Localnet(stack, Path(directory, "net"), "--block-interval", "100ms", "--followers", "1")


@pytest.fixture
def client(localnet: Localnet) -> Iterator[jonquil.Client]:
    with localnet.create_client() as client:
        yield client


@pytest.fixture
def signer(localnet: Localnet) -> jonquil.Signer:
    return jonquil.Signer(localnet.allocate_key(), localnet.chain_id)


@pytest.fixture
def recipient() -> str:
    """An address without a balance."""
    return jonquil.SigningKey.generate_random().address
