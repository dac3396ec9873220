"""Reserves loopback ports across processes, by the convention of crates/cli/tests/support/ports.rs."""

import os
import socket
from contextlib import suppress

FIRST_PORT = 10_000
FIRST_RESERVATION_PORT = 9_500
RANGE_SIZE = 32
RANGE_COUNT = 500


def reserve_port_range() -> int:
    """Returns the first of RANGE_SIZE free TCP ports, which stay reserved until this process exits."""
    for offset in range(RANGE_COUNT):
        range_index = (os.getpid() + offset) % RANGE_COUNT
        base_port = FIRST_PORT + range_index * RANGE_SIZE
        with suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as reservation:
            reservation.bind(("127.0.0.1", FIRST_RESERVATION_PORT + range_index))
            for port in range(base_port, base_port + RANGE_SIZE):
                socket.create_server(("127.0.0.1", port)).close()
            reservation.detach()
            return base_port
    raise RuntimeError(f"no {RANGE_SIZE} consecutive ports are free")
