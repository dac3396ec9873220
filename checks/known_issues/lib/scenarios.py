"""Runs of `jonquil-chaos scenario`."""

import json
import math
import subprocess

from .network import JONQUIL_CHAOS, CheckResult, Json, Network, require_condition


def run_scenario(network: Network, options: str) -> Json:
    """Returns the report. `options` start with the name of the scenario."""
    command = [JONQUIL_CHAOS, "scenario", *options.split(), "--json", "--ignore-speed"]
    command += ["--base-port", str(network.base_port), "--data-dir", str(network.directory / "scenario")]
    result = subprocess.run(command, capture_output=True, text=True)
    require_condition(result.stdout != "", f"the scenario printed no report: {result.stderr[-200:]}")
    return json.loads(result.stdout)


def check_expectation(network: Network, options: str, expectation_name: str) -> CheckResult:
    """Compares a value of the report with the scenario's own limit. An infinite value is null in JSON."""
    [item] = (it for it in run_scenario(network, options)["expectations"] if it["name"] == expectation_name)
    value = math.inf if item["value"] is None else round(item["value"])
    return value <= item["limit"], value
