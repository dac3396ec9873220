"""Runs the expected-failure test of each open bug, and tells a bug that shows from a test that could not run.

Run it from the root of the project after `cargo build --release` or with JONQUIL_BINARY set, with a Python
that has the `jonquil` package and checks/requirements.txt. A script in checks/known_issues must fail, and one
of a fixed bug, in checks/reproductions, must pass. Any other verdict gives the exit code 1.
"""

import argparse
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CHECKS_DIRECTORY = Path(__file__).parent
OPEN_DIRECTORY, FIXED_DIRECTORY = CHECKS_DIRECTORY / "known_issues", CHECKS_DIRECTORY / "reproductions"
CI_LIST_PATH = CHECKS_DIRECTORY / "ci_scripts.txt"


def classify_output(output: str, is_fixed: bool) -> str:
    """A script that has measured its figure ends with the line `PASS` or `FAIL`, and then that figure."""
    match output.splitlines()[-2:]:
        case ["FAIL", figure]:
            return f"{'FAILED' if is_fixed else 'expected failure'} ({figure})"
        case ["PASS", figure]:
            return f"{'passed' if is_fixed else 'UNEXPECTED PASS'} ({figure})"
        case lines:
            return f"COULD NOT RUN ({' '.join(lines)})"


def find_script(name: str) -> Path:
    for path in (OPEN_DIRECTORY / name, FIXED_DIRECTORY / name):
        if path.is_file():
            return path
    sys.exit(f"neither {OPEN_DIRECTORY} nor {FIXED_DIRECTORY} has the script {name}")


def run_script(path: Path) -> str:
    """Prints the verdict, and returns the output of the script if the verdict is unexpected."""
    start_time = time.monotonic()
    result = subprocess.run([sys.executable, path], capture_output=True, text=True)
    verdict = classify_output(result.stdout or result.stderr, is_fixed=path.parent == FIXED_DIRECTORY)
    print(f"{path.name}: {verdict} after {time.monotonic() - start_time:.0f} s\n", end="", flush=True)
    is_expected = verdict.startswith(("passed", "expected failure"))
    return "" if is_expected else f"\n{path.name}: {verdict}\n{result.stdout}{result.stderr}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="names of scripts; default: all of open bugs")
    parser.add_argument(
        "--jobs", type=int, default=1, help="scripts that run at a time, each on about 4 cores"
    )
    selection = parser.add_mutually_exclusive_group()
    selection.add_argument("--fixed", action="store_true", help="default to all scripts of fixed bugs")
    selection.add_argument("--ci", action="store_true", help=f"default to those of {CI_LIST_PATH.name}")
    parser.add_argument("--list", action="store_true", help="only print the names")
    arguments = parser.parse_args()
    if arguments.ci:
        names = [line for line in CI_LIST_PATH.read_text().splitlines() if line and not line.startswith("#")]
    else:
        directory = FIXED_DIRECTORY if arguments.fixed else OPEN_DIRECTORY
        names = sorted(path.name for path in directory.iterdir() if path.is_file())
    paths = [find_script(name) for name in arguments.names or names]
    if arguments.list:
        print(*(path.name for path in paths), sep="\n")
        return
    with ThreadPoolExecutor(arguments.jobs) as executor:
        sys.exit("".join(executor.map(run_script, paths)) or 0)


if __name__ == "__main__":
    main()
