"""Runs the expected-failure test of each open bug, and tells a bug that shows from a test that could not run.

Run it from the project's root after `cargo build --release`, with a Python that has the `jonquil` package and
checks/requirements.txt. No verdict changes the exit code, because some depend on timing.
With --fixed it runs the scripts of fixed bugs in checks/reproductions, each of which must pass.
"""

import argparse
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CHECKS_DIRECTORY = Path(__file__).parent


def classify_output(output: str, is_fixed: bool) -> str:
    """A script that has measured its figure ends with the line `PASS` or `FAIL`, and then that figure."""
    match output.splitlines()[-2:]:
        case ["FAIL", figure]:
            return f"{'FAILED' if is_fixed else 'expected failure'} ({figure})"
        case ["PASS", figure]:
            return f"{'passed' if is_fixed else 'UNEXPECTED PASS'} ({figure})"
        case lines:
            return f"COULD NOT RUN ({' '.join(lines)})"


def run_script(path: Path, is_fixed: bool) -> str:
    result = subprocess.run([sys.executable, path], capture_output=True, text=True)
    return classify_output(result.stdout or result.stderr, is_fixed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="names of scripts; default: all")
    parser.add_argument(
        "--jobs", type=int, default=1, help="scripts that run at a time, each on about 4 cores"
    )
    parser.add_argument("--fixed", action="store_true", help="exit with 1 unless every script passes")
    arguments = parser.parse_args()
    directory = CHECKS_DIRECTORY / ("reproductions" if arguments.fixed else "known_issues")
    names = arguments.names or sorted(path.name for path in directory.iterdir() if path.is_file())
    has_failure = False
    with ThreadPoolExecutor(arguments.jobs) as executor:
        verdicts = executor.map(lambda name: run_script(directory / name, arguments.fixed), names)
        for name, verdict in zip(names, verdicts, strict=True):
            print(f"{name}: {verdict}", flush=True)
            has_failure |= arguments.fixed and not verdict.startswith("passed")
    sys.exit(has_failure)


if __name__ == "__main__":
    main()
