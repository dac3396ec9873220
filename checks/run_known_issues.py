"""Runs the expected-failure test of each open bug, and tells a bug that shows from a test that could not run.

Run it from the project's root after `cargo build --release`, with a Python that has the `jonquil` package and
checks/requirements.txt. No verdict changes the exit code, because some depend on timing.
"""

import argparse
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).parent / "known_issues"


def classify_output(output: str) -> str:
    """A script that has measured its figure ends with the line `PASS` or `FAIL`, and then that figure."""
    match output.splitlines()[-2:]:
        case ["FAIL", figure]:
            return f"expected failure ({figure})"
        case ["PASS", figure]:
            return f"UNEXPECTED PASS ({figure})"
        case lines:
            return f"COULD NOT RUN ({' '.join(lines)})"


def run_script(name: str) -> str:
    command = [sys.executable, str(SCRIPT_DIRECTORY / name)]
    result = subprocess.run(command, capture_output=True, text=True)
    return f"{name}: {classify_output(result.stdout or result.stderr)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="scripts in checks/known_issues; default: all")
    parser.add_argument(
        "--jobs", type=int, default=1, help="scripts that run at a time, each on about 4 cores"
    )
    arguments = parser.parse_args()
    names = arguments.names or sorted(path.name for path in SCRIPT_DIRECTORY.iterdir() if path.is_file())
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for line in executor.map(run_script, names):
            print(line, flush=True)


if __name__ == "__main__":
    main()
