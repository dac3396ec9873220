"""One process of a run: `python -m random_faults DIRECTORY NAME`, with the name of a client or `proxy`."""

import asyncio
import random
import sys
from pathlib import Path

from .cli_recorder import CliRecorder
from .falsifying_proxy import FalsifyingProxy
from .python_recorder import PythonRecorder
from .recorder import Recorder
from .rpc_recorder import RpcRecorder
from .typescript_recorder import TypescriptRecorder

RECORDERS: list[type[Recorder]] = [RpcRecorder, PythonRecorder, TypescriptRecorder, CliRecorder]


async def run_process(directory: Path, name: str) -> None:
    if name == "proxy":
        return await FalsifyingProxy(directory).serve_connections()
    [recorder] = (recorder_class(directory) for recorder_class in RECORDERS if recorder_class.name == name)
    random.seed(f"{recorder.setup['seed']} {name}")
    await recorder.run_commands()


asyncio.run(run_process(Path(sys.argv[1]), sys.argv[2]))
