"""Executes each command that the command line has in a process of its own. All share one state directory."""

import asyncio
import contextlib
import json
import subprocess
from datetime import UTC, datetime, timedelta

import jonquil
from formats import Json
from lib.network import JONQUIL
from transactions import ORDER_OPERATIONS, list_items

from .recorder import Rates, Recorder

STRING_FIELDS = "orderId", "newOrderId", "fromOrderId", "price", "quantity"
OPTION_NAMES = {"key": "trade-key", "account": "to"}


def format_time(microseconds: int) -> str:
    return f"{datetime.fromtimestamp(0, UTC) + timedelta(microseconds=microseconds):%Y-%m-%dT%H:%M:%S.%fZ}"


def build_arguments(command: Json) -> tuple[list[Json], str]:
    """Returns the arguments, which are empty for an unsupported command, and the standard input."""
    match command:
        case {"command": "read", "topic": "account"}:
            return ["query", "account", command["subject"], "--json"], ""
        case {"command": "read", "topic": "history", "fromTime": first, "toTime": last}:
            bounds = ["--from-time", format_time(first), "--to-time", format_time(last)]
            return ["query", "history", command["subject"], "--csv", *bounds], ""
        case {"command": "read", "topic": "history", "fromHeight": first, "toHeight": last}:
            return [
                "query",
                "history",
                command["subject"],
                "--csv",
                "--from-height",
                first,
                "--to-height",
                last,
            ], ""
        case {"command": "stream", "topic": "history"}:
            return [
                "watch",
                "account",
                command["subject"],
                "--from-height",
                command["fromHeight"],
                "--json",
            ], ""
        case {"operation": {"op": name} as operation} if name in {*ORDER_OPERATIONS, "batch"}:
            items = [
                it | {key: str(it[key]) for key in STRING_FIELDS if key in it} for it in list_items(operation)
            ]
            return ["tx", "batch", "-", "--mode", operation.get("mode", "per_item"), "--json"], json.dumps(
                items
            )
        case {"operation": {"op": name, **fields}}:
            options = [f"--{OPTION_NAMES.get(str(key), key)}={value}" for key, value in fields.items()]
            return ["tx", name.replace("_", "-"), *options, "--json"], ""
    return [], ""


class CliRecorder(Recorder):
    name, rates = "cli", Rates(1.2, 0, 14, 0.5)

    def list_signer_options(self, command: Json) -> list[Json]:
        if not (key_path := self.directory / f"account-{command['signer']}.key").exists():
            jonquil.SigningKey.derive_test_account(command["signer"]).write_file(key_path)
        options = ["--key", key_path, *(["--sponsor", command["sponsor"]] if command["sponsor"] else [])]
        if grant := command["delegation"]:
            options += ["--trade-for", grant["account"], "--grant-id", grant["grantId"]]
        return options

    async def execute_command(self, command: Json) -> None:
        arguments, text = build_arguments(command)
        if not arguments:
            return
        arguments += self.list_signer_options(command) if "signer" in command else []
        arguments += ["--genesis", self.genesis_path, "--endpoints", ",".join(self.draw_endpoints())]
        arguments = [*map(str, arguments), f"--state-dir={self.directory / 'cli-state'}"]
        event = {"client": self.name, "query": command, "arguments": arguments, "start": self.read_time()}
        process = await asyncio.create_subprocess_exec(
            JONQUIL, *arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )

        def kill_process() -> None:
            with contextlib.suppress(ProcessLookupError):
                process.kill()

        if command["command"] == "stream":
            asyncio.get_running_loop().call_later(command["seconds"], kill_process)
        try:
            output, error = map(bytes.decode, await process.communicate(text.encode()))
        finally:
            kill_process()
        self.record_event(kind="command", **event, exitCode=process.returncode, output=output, stderr=error)
