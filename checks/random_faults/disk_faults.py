"""Faults of the data directory of one node."""

import contextlib
import os
import random
import shutil
from collections import defaultdict
from pathlib import Path

from .cluster import Cluster

PAGE_BYTES = 4096
CHAIN_DIRECTORIES = ["blocks", "checkpoints", "index", "accumulator"]


def damage_file(path: Path, action: str) -> int:
    """Returns the offset of the damage."""
    with path.open("r+b") as file:
        size = path.stat().st_size
        offset = random.randrange(size or 1)
        if action == "delete":
            path.unlink()
        elif action == "truncate":
            file.truncate(offset)
        elif action == "zero":
            offset -= offset % PAGE_BYTES
            os.pwrite(file.fileno(), bytes(min(PAGE_BYTES, size - offset)), offset)
        else:
            data = os.pread(file.fileno(), 1, offset)
            os.pwrite(file.fileno(), bytes(byte ^ 1 << random.randrange(8) for byte in data), offset)
    return offset


def damage_files(cluster: Cluster, index: int) -> None:
    """Draws the kinds of file with equal weights. A running node keeps its vote log and its file sizes."""
    directory, is_running = cluster.homes[index] / "data", index in cluster.processes
    paths_by_kind = defaultdict(list)
    for path in sorted(directory.rglob("*")):
        if path.is_file() and path.name != "lock" and not (is_running and path.name.startswith("votes")):
            paths_by_kind[path.relative_to(directory).parts[0], path.suffix].append(path)
    for _ in range(random.choice([1, 2, 5])):
        paths = random.choice(list(paths_by_kind.values()))
        path = random.choice([paths[-1], random.choice(paths)])
        action = random.choice(["flip", "flip", "zero"] + ["truncate", "delete"] * (not is_running))
        with contextlib.suppress(FileNotFoundError):
            offset = damage_file(path, action)
            cluster.record_event("damage", node=index, path=str(path), action=action, offset=offset)


def restore_backup(cluster: Cluster, index: int) -> None:
    """Restores the previous backup, whole or in part, and replaces it by the present files."""
    directory, backup, new_backup = (cluster.homes[index] / it for it in ("data", "backup", "backup.new"))
    shutil.copytree(directory, new_backup)
    if backup.exists():
        names = random.choice([["."], CHAIN_DIRECTORIES, *([name] for name in CHAIN_DIRECTORIES)])
        cluster.record_event("restore", node=index, names=names)
        for name in names:
            shutil.rmtree(directory / name, ignore_errors=True)
            if (backup / name).exists():
                shutil.copytree(backup / name, directory / name)
        shutil.rmtree(backup)
    new_backup.rename(backup)


def erase_disk(cluster: Cluster, index: int) -> None:
    shutil.rmtree(cluster.homes[index] / "data")


def delete_index(cluster: Cluster, index: int) -> None:
    shutil.rmtree(cluster.homes[index] / "data/index", ignore_errors=True)
