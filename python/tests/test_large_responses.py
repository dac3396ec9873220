"""A node sends a response as one WebSocket frame, up to the documented limit of 512 MiB."""

import threading
from contextlib import suppress

from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect
from websockets.sync.server import ServerConnection, serve

from jonquil import Client
from localnet import Localnet

FRAME_BYTES = 257 << 20


def test_frame_above_256_mib_is_accepted(localnet: Localnet, recipient: str) -> None:
    def pad_history(downstream: ServerConnection) -> None:
        assert downstream.request is not None
        url = f"ws://{localnet.endpoints[0]}{downstream.request.path}"
        with suppress(ConnectionClosed), connect(url, proxy=None) as upstream:
            for request in downstream:
                upstream.send(request)
                width = FRAME_BYTES if "getAccountHistory" in str(request) else 0
                downstream.send(upstream.recv().ljust(width))

    with serve(pad_history, "127.0.0.1", 0, compression=None) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoint = f"127.0.0.1:{server.socket.getsockname()[1]}"
        with Client(localnet.genesis, endpoint, connect_timeout=60, request_timeout=60) as client:
            assert client.get_account_history(recipient).entries == ()
