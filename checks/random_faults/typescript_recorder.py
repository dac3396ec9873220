"""Passes the commands to `typescript_recorder.mjs`, which records their results itself."""

import asyncio
import json
import subprocess
from pathlib import Path

from formats import Json

from .recorder import Rates, Recorder


class TypescriptRecorder(Recorder):
    name, rates, has_time_ranges = "typescript", Rates(25, 2, 8, 0.4), False
    pipe: asyncio.StreamWriter

    async def execute_command(self, command: Json) -> None:
        self.pipe.write(json.dumps(command).encode() + b"\n")

    async def run_commands(self) -> None:
        endpoint_lists = (",".join(self.draw_endpoints()) for _ in range(2))
        arguments = (
            Path(__file__).with_suffix(".mjs"),
            self.directory,
            str(self.clock_offset),
            *endpoint_lists,
        )
        process = await asyncio.create_subprocess_exec("node", *map(str, arguments), stdin=subprocess.PIPE)
        assert process.stdin
        self.pipe = process.stdin
        await super().run_commands()
        self.pipe.close()
        if exit_code := await process.wait():
            self.record_event(kind="client_error", error=f"node exited with {exit_code}")
