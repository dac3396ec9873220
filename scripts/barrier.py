"""A barrier for the machines of a measurement. It carries only times."""

import socket
import struct
import threading
import time

BARRIER_PORT = 6999
BARRIER_TIMEOUT_S = 150
TIME_FORMAT = struct.Struct("d")


def serve_barrier(peer_count: int, delay_s: float) -> None:
    """Answers clock probes, and sends one start time once `peer_count` machines have arrived."""
    start_times: list[float] = []
    barrier = threading.Barrier(peer_count, lambda: start_times.append(int(time.time() + delay_s) + 1))

    def serve_peer(connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while connection.recv(1) == b"t":
            connection.sendall(TIME_FORMAT.pack(time.time()))
        barrier.wait(BARRIER_TIMEOUT_S)
        connection.sendall(TIME_FORMAT.pack(start_times[0]))

    # The listener closes before the barrier opens, so that it accepts no connection of the next barrier.
    with socket.create_server(("0.0.0.0", BARRIER_PORT), backlog=2048) as listener:
        listener.settimeout(BARRIER_TIMEOUT_S)
        for _ in range(peer_count - 1):
            threading.Thread(target=serve_peer, args=(listener.accept()[0],), daemon=True).start()
        last_connection = listener.accept()[0]
    serve_peer(last_connection)


def join_barrier(host: str, set_clock: bool) -> float:
    """Returns the start time. With `set_clock`, it first sets the system clock to that of `host`."""
    deadline = time.monotonic() + BARRIER_TIMEOUT_S
    while True:
        try:
            connection = socket.create_connection((host, BARRIER_PORT), timeout=BARRIER_TIMEOUT_S)
            break
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)

    def request_time(request: bytes) -> float:
        connection.sendall(request)
        return float(TIME_FORMAT.unpack(connection.recv(TIME_FORMAT.size))[0])

    if set_clock:
        probes = []
        for _ in range(12):
            sent_at = time.time()
            remote_time = request_time(b"t")
            round_trip = time.time() - sent_at
            probes.append((round_trip, remote_time - sent_at - round_trip / 2))
        time.clock_settime(time.CLOCK_REALTIME, time.time() + min(probes)[1])
    return request_time(b"b")
