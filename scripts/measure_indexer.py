"""Measures the indexer's lag under load, its rate from the genesis, and the time of its queries.

It starts one validator, a load and a PostgreSQL server in a temporary directory. See docs/indexer.md.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

START_TIMEOUT_S = 600
QUERY_REPEAT_COUNT = 100
SERVER_USER = "postgres" if os.geteuid() == 0 else None
SERVER_SETTINGS = ["shared_buffers=4GB", "max_wal_size=2GB", "listen_addresses="]


@contextlib.contextmanager
def run_process(command: str, **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command.split(), stdout=subprocess.DEVNULL, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if condition():
                return
        time.sleep(0.1)
    raise TimeoutError(f"the condition is false after {START_TIMEOUT_S} s")


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def format_percentiles(values: list[float]) -> str:
    values = sorted(values)
    p50, p99 = (values[int(share * (len(values) - 1))] for share in (0.5, 0.99))
    return f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, max {values[-1]:.0f} ms"


def measure_indexer(arguments: argparse.Namespace, directory: Path) -> None:
    binary, port, accounts = arguments.binary, arguments.base_port, f"--accounts {arguments.accounts}"
    url = f"postgresql://postgres@/chain?host={directory}"
    client = f"--genesis {directory}/net/genesis.json --endpoints 127.0.0.1:{port + 1}"
    indexer_command = f"{binary} indexer {client} --database-url {url} --listen 127.0.0.1:{port + 3}"

    def fetch_json(path: str) -> Any:
        with urllib.request.urlopen(f"http://127.0.0.1:{port + 3}/v1/{path}") as response:
            return json.load(response)

    def run_sql(sql: str, database: str = "chain") -> str:
        command = ["psql", "-XAtq", "-U", "postgres", "-h", str(directory), "-c", sql, database]
        return subprocess.check_output(command, text=True).strip()

    network = f"--validators 1 --no-latency --fee 10 --base-port {port} --data-dir {directory}/net"
    with run_process(f"{binary} localnet {network} {accounts}"):
        wait_until((directory / "net/account_count").exists)
        run_sql("CREATE DATABASE chain", "postgres")
        with run_process(indexer_command):
            wait_until(lambda: fetch_json("status")["lagMs"] < 1000)
            lags, rate = [], f"--rate {arguments.rate} --duration {arguments.seconds}s --read-rate 0"
            with run_process(f"{binary} load {client} {accounts} {rate}") as load:
                while load.poll() is None:
                    lags.append(fetch_json("status")["lagMs"])
                    time.sleep(0.1)
            end_time_us = time.time() * 1e6
            wait_until(lambda: fetch_json("status")["time"] >= end_time_us)
            transaction_count = fetch_json("status")["transactionCount"]
            print(
                f"{transaction_count} transactions in {arguments.seconds} s: lag {format_percentiles(lags)}"
            )

        run_sql("DROP DATABASE chain WITH (FORCE)", "postgres")
        run_sql("CREATE DATABASE chain", "postgres")
        with run_process(indexer_command) as indexer:
            wait_until(lambda: fetch_json("status") is not None)
            backend_id = int(run_sql("SELECT pid FROM pg_locks WHERE locktype = 'advisory'"))
            start_time = time.monotonic()
            start_cpu = {process_id: read_cpu_seconds(process_id) for process_id in (indexer.pid, backend_id)}
            wait_until(lambda: fetch_json("status")["transactionCount"] >= transaction_count)
            print(f"from the genesis: {transaction_count / (time.monotonic() - start_time):.0f} tx/s")
            for name, process_id in ("indexer", indexer.pid), ("PostgreSQL", backend_id):
                cpu_seconds = read_cpu_seconds(process_id) - start_cpu[process_id]
                print(f"{name}: {cpu_seconds / transaction_count * 1e6:.1f} us of CPU time per transaction")
            print(
                run_sql(f"SELECT pg_database_size('chain') / {transaction_count}"),
                "bytes/tx, with the genesis",
            )
            print(
                "trades, orders, changes:",
                run_sql("SELECT trade_count, order_count, change_count FROM chain"),
            )
            # The candles of a whole day, which the run is too short to produce.
            run_sql(
                "INSERT INTO candles SELECT market, interval_seconds,"
                " time - step * interval_seconds * interval '1s',"
                " open, high, low, close, volume, quote_volume, trade_count"
                " FROM candles, generate_series(1, 86400 / interval_seconds) step ON CONFLICT DO NOTHING"
            )
            trades = fetch_json("markets/0/trades?limit=2000")["items"]
            makers = [trade["maker"] for trade in trades]
            account = f"accounts/{max(makers, key=makers.count)}"
            for path in [
                "tickers",
                "markets/0/candles?limit=1440",
                "markets/0/trades?limit=1000",
                f"{account}/statement?asset=0&limit=1000",
                f"{account}/fills?limit=1000",
                f"{account}/orders?status=ended&limit=1000",
                f"{account}/transfers?limit=1000",
            ]:
                times = []
                for _ in range(QUERY_REPEAT_COUNT):
                    start_time = time.monotonic()
                    item_count = len(fetch_json(path)["items"])
                    times.append((time.monotonic() - start_time) * 1000)
                print(f"{path.removeprefix(account)}: {item_count} items, {format_percentiles(times)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--accounts", type=int, default=2_000_000)
    parser.add_argument("--base-port", type=int, default=14_000)
    arguments = parser.parse_args()
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    with tempfile.TemporaryDirectory() as directory:
        if SERVER_USER:
            shutil.chown(directory, SERVER_USER)
        initialize = f"{programs}/initdb -D data -U postgres -A trust --no-locale".split()
        subprocess.check_output(initialize, cwd=directory, user=SERVER_USER)
        server = f"{programs}/postgres -D data -k {directory} -c {' -c '.join(SERVER_SETTINGS)}"
        with run_process(server, cwd=directory, user=SERVER_USER, stderr=subprocess.DEVNULL):
            wait_until(lambda: subprocess.call([programs / "pg_isready", "-q", "-h", directory]) == 0)
            measure_indexer(arguments, Path(directory))


if __name__ == "__main__":
    main()
