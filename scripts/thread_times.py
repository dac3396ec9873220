"""Scheduler times of the threads of a process. Linux only."""

import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path


@dataclass
class ThreadSample:
    """The nanoseconds that the threads of each name have run, and have waited for a core."""

    time_s: float
    run_times: Counter[str]
    wait_times: Counter[str]


def sample_threads(process_id: int) -> ThreadSample:
    run_times, wait_times = Counter[str](), Counter[str]()
    for task in Path(f"/proc/{process_id}/task").iterdir():
        try:
            name, fields = (task / "comm").read_text().strip(), (task / "schedstat").read_text().split()
        except (FileNotFoundError, ProcessLookupError):
            continue  # The thread has ended.
        run_times[name] += int(fields[0])
        wait_times[name] += int(fields[1])
    return ThreadSample(time.time(), run_times, wait_times)
