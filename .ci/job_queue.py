"""Runs jobs side by side, each on cores of its own, in a network namespace and a temporary directory."""

import os
import shutil
import signal
import subprocess
import time
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryFile, gettempdir, mkdtemp

JOB_TIMEOUT_SECONDS = 1200
MEMORY_DIRECTORY = Path("/dev/shm")
NAMESPACE_COMMAND = ("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh")


@dataclass(frozen=True)
class Job:
    suite: str
    name: str
    command: Sequence[str]
    core_count: int
    directory: Path = Path()
    environment: Mapping[str, str] = field(default_factory=dict)
    needs_disk: bool = False
    """Otherwise its temporary directory is in memory."""
    needs_registry: bool = False
    """Otherwise its network has only a loopback device, if this process is root."""
    successor: "Job | None" = None
    """It enters the queue if this job passes, and takes over its temporary directory."""


@dataclass(frozen=True)
class Result:
    job: Job
    exit_code: int
    output: str
    seconds: float
    cpu_seconds: float
    temporary_directory: Path


def run_job(job: Job, cores: Sequence[int], temporary_directory: Path | None) -> Result:
    parent_directory = gettempdir() if job.needs_disk else MEMORY_DIRECTORY
    temporary_directory = temporary_directory or Path(mkdtemp(prefix="ci-", dir=parent_directory))
    # A test can start a server as another user.
    temporary_directory.chmod(0o1777)
    command = [
        *("taskset", "--cpu-list", ",".join(map(str, cores))),
        *(NAMESPACE_COMMAND if os.geteuid() == 0 and not job.needs_registry else ()),
        *("timeout", "--verbose", "--kill-after=10", str(JOB_TIMEOUT_SECONDS)),
        *job.command,
    ]
    start_time = time.monotonic()
    with TemporaryFile() as output:
        process = subprocess.Popen(
            command,
            cwd=job.directory,
            env={**os.environ, **job.environment, "TMPDIR": str(temporary_directory)},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            process_group=0,
        )
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        # A process that the job has left would take the cores of the next one.
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        output.seek(0)
        text = output.read().decode(errors="replace")
    seconds, cpu_seconds = time.monotonic() - start_time, usage.ru_utime + usage.ru_stime
    if process.returncode == 0 and job.successor is None:
        shutil.rmtree(temporary_directory, ignore_errors=True)
    return Result(job, process.returncode, text, seconds, cpu_seconds, temporary_directory)


def run_jobs(jobs: Iterable[Job]) -> Iterator[Result]:
    """Starts the jobs in their order on the cores of this process, and yields each result at its end."""
    free_cores = sorted(os.sched_getaffinity(0))
    total_core_count = len(free_cores)
    queue: deque[tuple[Job, Path | None]] = deque((job, None) for job in jobs)
    running: dict[Future[Result], list[int]] = {}
    with ThreadPoolExecutor(total_core_count) as executor:
        while queue or running:
            while queue and (count := min(queue[0][0].core_count, total_core_count)) <= len(free_cores):
                job, temporary_directory = queue.popleft()
                cores, free_cores = free_cores[:count], free_cores[count:]
                running[executor.submit(run_job, job, cores, temporary_directory)] = cores
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                free_cores = sorted(free_cores + running.pop(future))
                result = future.result()
                if result.exit_code == 0 and result.job.successor:
                    queue.appendleft((result.job.successor, result.temporary_directory))
                yield result
