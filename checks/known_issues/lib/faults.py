"""Faults of one node: a delayed link, and a clock offset, which needs `cc`."""

import contextlib
import json
import queue
import socket
import subprocess
import threading
import time
import tomllib
from pathlib import Path

from lib.network import HOST, JONQUIL, PROXY_PORT_OFFSET, Network
from lib.operations import LINK_PORT_OFFSET

CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*read_clock)(clockid_t, struct timespec *);
    if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = read_clock(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += OFFSET_SECONDS;
    return result;
}
"""


def compile_library(library_path: Path, source: str) -> Path:
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path, "-ldl"],
        input=source,
        text=True,
        check=True,
    )
    return library_path


def compile_clock_offset(directory: Path, offset_seconds: int) -> Path:
    """Returns a library for LD_PRELOAD that adds `offset_seconds` to the wall clock of one process."""
    return compile_library(
        directory / "clock_offset.so", CLOCK_SOURCE.replace("OFFSET_SECONDS", str(offset_seconds))
    )


def prepare_clock_offset(directory: Path, offset_seconds: int) -> tuple[str, ...]:
    """Returns the command of a node whose wall clock has `offset_seconds` added."""
    return "env", f"LD_PRELOAD={compile_clock_offset(directory, offset_seconds)}", JONQUIL, "node"


def forward_with_delay(source: socket.socket, destination: socket.socket, delay_seconds: float) -> None:
    """Starts the threads that forward the bytes of `source` after `delay_seconds`."""
    segments: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def receive_segments() -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                segments.put((time.monotonic() + delay_seconds, data))
        segments.put((0, b""))

    def send_segments() -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for due_time, data in iter(segments.get, (0, b"")):
                time.sleep(max(due_time - time.monotonic(), 0))
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    for target in (receive_segments, send_segments):
        threading.Thread(target=target, daemon=True).start()


def start_delay_proxy(
    listen_port: int, target_port: int, request_delay_seconds: float, response_delay_seconds: float
) -> None:
    listener = socket.create_server((HOST, listen_port))

    def accept_connections() -> None:
        while True:
            client, server = listener.accept()[0], socket.socket()
            if server.connect_ex((HOST, target_port)):
                client.close()
                server.close()
                continue
            forward_with_delay(client, server, request_delay_seconds)
            forward_with_delay(server, client, response_delay_seconds)

    threading.Thread(target=accept_connections, daemon=True).start()


def delay_inbound_traffic(network: Network, index: int, delay_seconds: float) -> None:
    """Delays all that the other genesis validators send to validator `index` by `delay_seconds`."""
    validators = json.loads((network.homes[0] / "genesis.json").read_text())["validators"]
    for other_index, validator in enumerate(validators):
        proxy_port = network.base_port + LINK_PORT_OFFSET + other_index
        delays = (delay_seconds, 0.0) if other_index == index else (0.0, delay_seconds)
        start_delay_proxy(proxy_port, network.get_peer_port(other_index), *delays)
        dialer_indexes = set(range(len(validators))) - {index} if other_index == index else [index]
        network.set_config(f"network.peers.{validator['public_key']}", f"{HOST}:{proxy_port}", dialer_indexes)


def delay_follower_feed(network: Network, index: int, delay_seconds: float) -> None:
    """Leaves follower `index` only its first upstream, and delays all that it sends by `delay_seconds`."""
    config = tomllib.loads((network.homes[index] / "config.toml").read_text())
    proxy_port, feed_port = (
        network.base_port + PROXY_PORT_OFFSET,
        config["follower"]["upstreams"][0].rpartition(":")[2],
    )
    start_delay_proxy(proxy_port, int(feed_port), 0, delay_seconds)
    network.set_config("follower.upstreams", [f"{HOST}:{proxy_port}"], [index])
