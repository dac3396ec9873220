"""A WebSocket proxy in front of one node, which passes each message of the node through a coroutine."""

import asyncio
import contextlib
import json
import threading
from collections.abc import Awaitable, Callable

import websockets
from websockets.asyncio.server import ServerConnection

from .network import HOST, Json

# Takes the client's connection, the request of a response (None for a notification), and the node's message.
MessageHandler = Callable[[ServerConnection, Json, Json], Awaitable[None]]
# Takes the client's connection and a request, which it may modify. Returns whether to forward the request.
RequestHandler = Callable[[ServerConnection, Json], Awaitable[bool]]


def start_websocket_proxy(
    listen_port: int,
    target_port: int,
    handle_message: MessageHandler,
    handle_request: RequestHandler | None = None,
) -> str:
    """Serves on a daemon thread, and returns the endpoint of the proxy."""
    options: Json = {"max_size": None, "compression": None, "ping_interval": None}
    is_listening = threading.Event()

    async def handle_connection(client: ServerConnection) -> None:
        requests: dict[Json, Json] = {}
        assert client.request is not None
        url = f"ws://{HOST}:{target_port}{client.request.path}"
        with contextlib.suppress(OSError, websockets.WebSocketException):
            async with websockets.connect(url, proxy=None, **options) as server:

                async def forward_requests() -> None:
                    with contextlib.suppress(websockets.WebSocketException):
                        async for text in client:
                            request = json.loads(text)
                            if handle_request is None or await handle_request(client, request):
                                requests[request.get("id")] = request
                                await server.send(text if handle_request is None else json.dumps(request))
                    await server.close()

                forwarding_task = asyncio.create_task(forward_requests())
                async for text in server:
                    message = json.loads(text)
                    await handle_message(client, requests.pop(message.get("id"), None), message)
                forwarding_task.cancel()

    async def serve_connections() -> None:
        async with websockets.serve(handle_connection, HOST, listen_port, **options):
            is_listening.set()
            await asyncio.Future()

    threading.Thread(target=asyncio.run, args=(serve_connections(),), daemon=True).start()
    is_listening.wait(10)
    return f"{HOST}:{listen_port}"
