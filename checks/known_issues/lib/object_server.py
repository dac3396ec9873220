"""An S3-compatible server (SeaweedFS) on fixed loopback ports. Call `enter_namespaces` first."""

import contextlib
import hashlib
import hmac
import http.client
import http.server
import json
import os
import re
import shutil
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path

from .network import HOST, require_condition, wait_until

S3_PORT, ACCESS_KEY, SECRET_KEY, BUCKET = 8333, "test-access", "test-secret", "history"


class ObjectServer:
    """One bucket. Each archive is a prefix of it."""

    def __init__(self, directory: Path) -> None:
        executable = shutil.which("weed")
        require_condition(executable is not None, "`weed` of SeaweedFS is not in PATH")
        directory.mkdir()
        credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        # A private /tmp keeps concurrent servers apart, whose sockets have fixed names there.
        mount_script = 'mount --bind . /mnt && mount -t tmpfs none /tmp && exec "$@"'
        command = ["unshare", "--mount", "sh", "-c", mount_script, "sh", str(executable), "server"]
        command += ["-dir=/mnt", f"-ip={HOST}", f"-ip.bind={HOST}", "-master.telemetry=false"]
        command += ["-master.volumeSizeLimitMB=1024", "-volume.max=16", "-s3", f"-s3.port={S3_PORT}"]
        command += ["-s3.config=/mnt/s3.json"]
        with (directory / "server.log").open("wb") as log:
            self.process = subprocess.Popen(
                command,
                stdout=log,
                stderr=log,
                cwd=directory,
                env={"HOME": "/mnt", "PATH": os.environ["PATH"]},
            )

    def create_bucket(self) -> None:
        def is_writable() -> bool:
            time.sleep(0.5)
            with contextlib.suppress(OSError):
                self.send_request("PUT", "")
                return self.send_request("PUT", "probe", b"probe")[0] == 200
            return False

        wait_until(is_writable, "a writable bucket", 90)

    def format_address(self, prefix: str, port: int = S3_PORT) -> str:
        credentials = f"access_key_id={ACCESS_KEY}&secret_access_key={SECRET_KEY}"
        return f"s3://{BUCKET}/{prefix}?endpoint=http://{HOST}:{port}&region=us-east-1&{credentials}"

    def send_request(
        self, method: str, key: str, body: bytes = b"", query: dict[str, str] | None = None
    ) -> tuple[int, bytes]:
        path, timestamp = f"/{BUCKET}/{key}".rstrip("/"), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        query_text = urllib.parse.urlencode(sorted((query or {}).items()), quote_via=urllib.parse.quote)
        digest = hashlib.sha256(body).hexdigest()
        headers = {"host": f"{HOST}:{S3_PORT}", "x-amz-content-sha256": digest, "x-amz-date": timestamp}
        names, scope = ";".join(headers), f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        request = "\n".join(
            [
                method,
                path,
                query_text,
                *(f"{name}:{value}" for name, value in headers.items()),
                "",
                names,
                digest,
            ]
        )
        signature = f"AWS4{SECRET_KEY}".encode()
        request_digest = hashlib.sha256(request.encode()).hexdigest()
        for text in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_digest}"):
            signature = hmac.digest(signature, text.encode(), "sha256")
        fields = f"Credential={ACCESS_KEY}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
        headers["authorization"] = f"AWS4-HMAC-SHA256 {fields}"
        with contextlib.closing(http.client.HTTPConnection(HOST, S3_PORT, 30)) as connection:
            connection.request(method, f"{path}?{query_text}" if query_text else path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()

    def list_keys(self, prefix: str) -> list[str]:
        keys: list[str] = []
        query = {"list-type": "2", "prefix": f"{prefix}/"}
        while True:
            text = self.send_request("GET", "", query=query)[1].decode()
            keys += re.findall("<Key>(.*?)</Key>", text)
            if not (token := re.search("<NextContinuationToken>(.+?)</", text)):
                return keys
            query["continuation-token"] = token[1]

    def write_object(self, key: str, body: bytes) -> None:
        require_condition(self.send_request("PUT", key, body)[0] == 200, f"cannot write {key}")

    def copy_objects(self, source_prefix: str, target_prefix: str) -> None:
        for key in self.list_keys(source_prefix):
            status, body = self.send_request("GET", key)
            require_condition(status == 200, f"GET {key} returned {status}")
            self.write_object(target_prefix + key.removeprefix(source_prefix), body)

    def delete_objects(self, prefix: str) -> None:
        for key in self.list_keys(prefix):
            self.send_request("DELETE", key)


class FaultProxy:
    """Forwards requests to the bucket. `select_status` maps a method and a path to an error status or 0."""

    def __init__(self, port: int) -> None:
        self.select_status: Callable[[str, str], int] = lambda method, path: 0
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def forward_request(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if status := proxy.select_status(self.command, self.path):
                    content = b"<Error><Code>SlowDown</Code></Error>"
                    headers = [("Content-Length", str(len(content)))]
                else:
                    with contextlib.closing(http.client.HTTPConnection(HOST, S3_PORT, 30)) as connection:
                        connection.request(self.command, self.path, body, dict(self.headers))
                        response = connection.getresponse()
                        status, content = response.status, response.read()
                    headers = [it for it in response.getheaders() if it[0] != "Transfer-Encoding"]
                    headers += (
                        []
                        if response.getheader("Content-Length")
                        else [("Content-Length", str(len(content)))]
                    )
                self.send_response_only(status)
                for header in headers:
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else content)

            do_GET = do_PUT = do_HEAD = forward_request  # noqa: N815

        server = http.server.ThreadingHTTPServer((HOST, port), Handler)
        server.handle_error = lambda *_: None  # type: ignore[method-assign]
        threading.Thread(target=server.serve_forever, daemon=True).start()
