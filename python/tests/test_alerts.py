"""The alert rules in deploy/, evaluated by Prometheus's own tool."""

import shutil
import subprocess

import pytest

from localnet import REPOSITORY, TIMEOUT_SECONDS


@pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not on the PATH")
def test_alerts_fire_before_and_in_a_stall() -> None:
    command = ["promtool", "test", "rules", "deploy/alerts.test.yml"]
    subprocess.run(command, cwd=REPOSITORY, timeout=TIMEOUT_SECONDS, check=True)
