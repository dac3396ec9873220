"""Runs the commands of docs/tutorial.md, and requires the output that the page shows."""

import os
import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from localnet import BINARY, REPOSITORY, TIMEOUT_SECONDS
from ports import reserve_port_range


def read_blocks(language: str) -> str:
    page = (REPOSITORY / "docs/tutorial.md").read_text()
    blocks = re.findall(f"^```{language}\n(.*?)^```", page, re.MULTILINE | re.DOTALL)
    assert blocks
    return "".join(blocks)


def test_tutorial_prints_the_documented_output(tmp_path: Path) -> None:
    names = enumerate(["PEER_PORT", "RPC_PORT", "MONITORING_PORT"], reserve_port_range())
    environment = os.environ | {name: str(port) for port, name in names}
    environment["PATH"] = f"{Path(BINARY).resolve().parent}:{environment['PATH']}"
    command = ["bash", "-euo", "pipefail", "-c", read_blocks("sh")]
    with subprocess.Popen(
        command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True, start_new_session=True
    ) as shell:
        try:
            output, _ = shell.communicate(timeout=TIMEOUT_SECONDS)
        finally:
            # A failed script leaves its node running.
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
    assert shell.returncode == 0, output
    lines = (" ".join(line.split()) for line in output.splitlines())
    for expected in read_blocks("text").splitlines():
        pattern = re.escape(" ".join(expected.split())).replace("…", ".*")
        assert any(re.fullmatch(pattern, line) for line in lines), f"{expected!r} is missing in:\n{output}"
