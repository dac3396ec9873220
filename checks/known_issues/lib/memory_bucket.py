"""An S3 bucket in memory, whose objects, latency and errors a check sets directly."""

import hashlib
import sys
import threading
import time
import traceback
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

from .network import HOST

LAST_MODIFIED = "Fri, 01 Jan 2027 00:00:00 GMT"


class MemoryBucket(ThreadingHTTPServer):
    """`find_fault(method, key)` returns None, or an HTTP status and an S3 error code."""

    daemon_threads = True

    def __init__(self) -> None:
        super().__init__((HOST, 0), BucketHandler)
        self.objects: dict[str, bytes] = {}
        self.find_fault: Callable[[str, str], tuple[int, str] | None] = lambda method, key: None
        self.delay_seconds = 0.0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def get_address(self) -> str:
        options = f"endpoint=http://{HOST}:{self.server_port}&access_key_id=test&secret_access_key=test"
        return f"s3://history/jonquil?{options}"

    def handle_error(self, request: object, client_address: object) -> None:
        if not isinstance(sys.exception(), OSError):
            traceback.print_exc()


class BucketHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: MemoryBucket

    def send_answer(self, status: int, body: bytes = b"", **headers: str) -> None:
        self.send_response_only(status)
        for name, value in {"Content_Length": str(len(body)), **headers}.items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def send_listing(self, prefix: str) -> None:
        objects, entries = dict(self.server.objects), ""
        suffixes = (key.removeprefix(prefix).partition("/") for key in objects if key.startswith(prefix))
        for name in sorted({prefix + head + slash for head, slash, _ in suffixes}):
            if name.endswith("/"):
                entries += f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>"
            else:
                entries += f"<Contents><Key>{name}</Key><Size>{len(objects[name])}</Size>"
                entries += "<LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
        self.send_answer(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())

    def handle_request(self) -> None:
        server, url = self.server, urlsplit(self.path)
        key = unquote(url.path).removeprefix("/history").lstrip("/")
        body_bytes = int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(body_bytes)) < body_bytes:
            return
        time.sleep(server.delay_seconds)
        if fault := server.find_fault(self.command, key):
            return self.send_answer(fault[0], f"<Error><Code>{fault[1]}</Code></Error>".encode())
        if not key:
            return self.send_listing(parse_qs(url.query).get("prefix", [""])[0])
        if self.command == "PUT":
            server.objects[key] = body
        if (content := server.objects.get(key)) is None:
            return self.send_answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        headers = {"ETag": f'"{hashlib.md5(content).hexdigest()}"', "Last_Modified": LAST_MODIFIED}
        if not (range_text := self.headers.get("Range")):
            return self.send_answer(200, b"" if self.command == "PUT" else content, **headers)
        first, last = (int(text) for text in range_text.removeprefix("bytes=").split("-"))
        if first >= len(content):
            return self.send_answer(416, b"<Error><Code>InvalidRange</Code></Error>")
        last = min(last, len(content) - 1)
        self.send_answer(
            206, content[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(content)}", **headers
        )

    do_GET = do_HEAD = do_PUT = handle_request  # noqa: N815
