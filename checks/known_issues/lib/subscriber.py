"""A minimal blocking WebSocket client for JSON-RPC subscriptions, and a probe of the monitoring endpoints."""

import socket

from lib.network import HOST, Network
from lib.operations import read_monitoring_path


def get_probe_status(network: Network, index: int, path: str = "/healthz") -> int:
    """Returns the HTTP status of `path` on the monitoring port of node `index`."""
    return read_monitoring_path(network, index, path)[0]


class WebSocket:
    def __init__(self, port: int, query: str = "") -> None:
        self.socket, self.buffer, self.call_count = socket.create_connection((HOST, port), 5), b"", 0
        self.socket.sendall(
            f"GET /?{query} HTTP/1.1\r\nHost: {HOST}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n".encode()
        )
        while b"\r\n\r\n" not in self.buffer:
            self.fill_buffer(len(self.buffer) + 1)
        self.buffer = self.buffer.partition(b"\r\n\r\n")[2]

    def fill_buffer(self, byte_count: int) -> None:
        while len(self.buffer) < byte_count:
            if not (data := self.socket.recv(1 << 20)):
                raise ConnectionResetError("the node closed the WebSocket")
            self.buffer += data
