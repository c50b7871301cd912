"""Varve as the benchmark runs it: all its processes on the given cores, over a slow and faulty store."""

import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import psutil
import psycopg

from bench.dashboards import sales
from bench.dashboards.dashboards import Query
from bench.harness.traffic import Client, Rows
from tools.local_cluster import WAIT_TIMEOUT_S, Cluster, Node, StrPath, wait_until

STORE_LATENCY_MS = 27
STORE_ERROR_RATE = 0.005
LONGEST_WARMING_S = 300


@dataclass(frozen=True)
class Varve:
    dsns: tuple[str, ...]
    settings: tuple[str, ...] = ()
    name: str = "Varve"

    def open(self, number: int) -> psycopg.Connection[Any]:
        connection = psycopg.connect(self.dsns[number % len(self.dsns)], autocommit=True, prepare_threshold=None)
        for setting in self.settings:
            connection.execute(f"SET {setting}".encode())
        return connection

    def connect(self, number: int) -> Client:
        connection = self.open(number)

        def run(query: Query) -> tuple[Rows, int]:
            rows = connection.execute(query.sql.encode()).fetchall()
            return rows, int(connection.info.parameter_status("varve.version") or "")

        return run


class RemoteCluster(Cluster):
    """Only what can be done over SQL connections."""

    def __init__(self, dsns: Sequence[str]) -> None:
        super().__init__(".")
        self.dsns = list(dsns)

    def load(self, table: str, *files: StrPath, request_id: str | None = None) -> int:
        command = [self.binary, "load", "--dsn", self.dsn, table, *files]
        return int(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.split()[-1])

    def nodes(self, role: str | None = None) -> list[Node]:
        """None of them is on this host."""
        return []

    def resize(self, workers: int, warehouse: str = "main") -> None:
        self.sql(f'ALTER WAREHOUSE "{warehouse}" SET SIZE = {workers}')
        self.wait_for_workers(workers, warehouse, LONGEST_WARMING_S)

    def wait_for_workers(self, count: int, warehouse: str = "main", timeout_s: float = WAIT_TIMEOUT_S) -> None:
        query = "SELECT state FROM sys.workers WHERE warehouse = %s"
        with self.connect() as db:

            def are_ready() -> bool:
                time.sleep(0.5)  # Asking every worker for its state is not free.
                return db.execute(query, [warehouse]).fetchall() == [("ready",)] * count

            wait_until(are_ready, f"{count} ready workers", timeout_s)


def new_cluster(folder: Path | None, cores: list[int], **options: Any) -> Cluster:  # noqa: ANN401
    return Cluster(
        folder,
        prefix=["taskset", "--cpu-list", ",".join(map(str, cores))],
        port=0,
        store_latency_ms=STORE_LATENCY_MS,
        store_error_rate=STORE_ERROR_RATE,
        **options,
    )


def load_missing_tables(cluster: Cluster, table_files: dict[str, list[Path]]) -> None:
    present = {name for (name,) in cluster.sql("SELECT table_name FROM sys.tables")}
    for table, files in table_files.items():
        if table not in present:
            cluster.load(table, *files)


def load_tables(cluster: Cluster, data: sales.Sales) -> None:
    """Takes the tables back to the source data if the cluster has them from an earlier run."""
    loaded = "SELECT max(version) FROM sys.history WHERE table_name = 'sales' AND readable AND rows_added = %s"
    if version := cluster.sql(loaded, [data.rows - data.rows // sales.DAYS])[0][0]:
        cluster.sql(f"RESTORE TABLE sales TO VERSION {version}")
    if cluster.sql("SELECT row_count FROM sys.tables WHERE table_name = 'sales'") == [(data.rows,)]:
        return
    files = data.table_files()
    for table in files:
        cluster.sql(f"DROP TABLE IF EXISTS {table}")
    cluster.load("stores", *files["stores"])
    cluster.load("products", *files["products"])
    # The first day makes the table, so that the rest can be sorted as it is loaded.
    cluster.load("sales", files["sales"][0])
    cluster.sql(f"ALTER TABLE sales SET (cluster_by = '{sales.SORT_ORDER}')")
    cluster.load("sales", *files["sales"][1:])


@dataclass
class Usage:
    peak_memory_bytes: int = 0
    store_bytes_read: int = 0
    cores_used: dict[str, float] = field(default_factory=dict)
    bytes_scanned: Counter[str] = field(default_factory=Counter)  # By where the workers found them.
    core_states: dict[str, float] = field(default_factory=dict)  # The share of the cores' time that each state took.


def seconds_by_state(cores: list[int]) -> dict[str, float]:
    """Messages between nodes are sent in the kernel, which also switches threads and maps memory."""
    states = {
        "computing": ("user", "nice"),
        "in the kernel": ("system", "irq", "softirq"),
        "waiting for the disk": ("iowait",),
        "idle": ("idle", "steal"),
    }
    times = psutil.cpu_times(percpu=True)
    return {state: sum(getattr(times[n], part) for n in cores for part in parts) for state, parts in states.items()}


def private_bytes(process: psutil.Process) -> int:
    memory = process.memory_info()
    return int(memory.rss - memory.shared)


@contextmanager
def watch_usage(watched: Cluster | psutil.Process, busy_from: float = 0) -> Iterator[Usage]:
    """Of a cluster's processes, or of a peer's. Complete once the block has ended. They idle until `busy_from`."""
    cluster = watched if isinstance(watched, Cluster) else None
    usage = Usage()
    stop = threading.Event()
    first_cpu: dict[int, float] = {}
    used_cpu: dict[tuple[str, int], float] = {}

    def processes() -> list[psutil.Process]:
        return cluster.processes() if cluster else [watched]

    def sample() -> None:
        memory = 0
        for process in processes():
            try:
                memory += private_bytes(process)
                cpu = sum(process.cpu_times()[:2])
                role = process.cmdline()[1] if cluster else "peer"
            except (psutil.Error, IndexError):
                continue
            used_cpu[role, process.pid] = cpu - first_cpu.setdefault(process.pid, cpu)
        usage.peak_memory_bytes = max(usage.peak_memory_bytes, memory)

    def keep_sampling() -> None:
        while not stop.wait(1):
            sample()

    def store_bytes() -> int:
        return int(cluster.status()["store"]["data_bytes_read"]) if cluster else 0

    before = store_bytes()
    cores = processes()[0].cpu_affinity()
    states_before = seconds_by_state(cores)
    start = max(time.monotonic(), busy_from)
    sample()
    sampler = threading.Thread(target=keep_sampling)
    sampler.start()
    try:
        yield usage
    finally:
        stop.set()
        sampler.join()
    sample()
    spent = {state: seconds - states_before[state] for state, seconds in seconds_by_state(cores).items()}
    usage.core_states = {state: seconds / (sum(spent.values()) or 1) for state, seconds in spent.items()}
    usage.store_bytes_read = store_bytes() - before
    for (role, _), seconds in used_cpu.items():
        usage.cores_used[role] = usage.cores_used.get(role, 0) + seconds / (time.monotonic() - start)
