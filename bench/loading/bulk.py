"""`varve load` into a clustered table, beside DuckDB writing the same rows as equally sorted zstd Parquet."""

import contextlib
import multiprocessing
import os
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import duckdb
import psutil

from bench.dashboards.sales import PARQUET, SORT_ORDER
from bench.harness.varve_cluster import new_cluster, private_bytes
from tools.local_cluster import Cluster

# For each kind of input, the query for one of its files, given that day's file.
INPUTS = {
    "ordered": "FROM '{day}'",
    "daily": "FROM '{day}' ORDER BY sold_at",
    "mixed": """SELECT * REPLACE (DATE '2025-01-01' + (hash(sale_id) % {days})::INT AS sale_date)
                FROM '{day}' ORDER BY sold_at""",
}
FORMATS = {"parquet": PARQUET, "csv": "(FORMAT csv)"}
CHECKSUM = "SELECT count(*), bit_xor(hash(COLUMNS(*))) FROM {}"
LOADS_SHARE = 3 / 8  # Of a coordinator's memory.
SAMPLE_PERIOD_S = 0.1


def disk_bytes(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += Path(parent, name).stat().st_blocks * 512
    return total


def measure(work: Callable[[], object], main: psutil.Process, everyone: list[psutil.Process], scratch: Path) -> str:
    def cpu_s() -> float:
        return float(sum(sum(process.cpu_times()[:2]) for process in everyone))

    peaks = [0, 0]
    done = threading.Event()

    def sample() -> None:
        while not done.wait(SAMPLE_PERIOD_S):
            peaks[:] = max(peaks[0], private_bytes(main)), max(peaks[1], disk_bytes(scratch))

    threading.Thread(target=sample, daemon=True).start()
    cpu_before, start = cpu_s(), time.monotonic()
    work()
    seconds = time.monotonic() - start
    done.set()
    return (
        f"{seconds:.2f} s, {cpu_s() - cpu_before:.0f} s of CPU, "
        f"{peaks[0] / 1e9:.1f} GB of memory, {peaks[1] / 1e9:.1f} GB of scratch disk"
    )


@dataclass(frozen=True)
class Input:
    files: list[Path]
    types: dict[str, str]

    def scan(self) -> str:
        paths = [str(file) for file in self.files]
        return f"read_csv({paths}, columns = {self.types})" if paths[0].endswith(".csv") else f"read_parquet({paths})"


def make_input(name: str, format_: str, days: list[Path], folder: Path) -> Input:
    def write(day: Path) -> Path:
        path = folder / f"{day.stem}.{format_}"
        with duckdb.connect(config={"threads": 1}) as db:
            db.execute(f"COPY ({INPUTS[name].format(day=day, days=len(days))}) TO '{path}' {FORMATS[format_]}")
        return path

    columns = duckdb.execute(f"DESCRIBE FROM '{days[0]}'").fetchall()
    types = {column: type_ for column, type_, *_ in columns}
    if (name, format_) == ("ordered", "parquet"):
        return Input(days, types)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        return Input(list(threads.map(write, days)), types)


def create_table(cluster: Cluster, table: str, source: Input, more_options: str = "") -> None:
    definition = ", ".join(f"{name} {type_}" for name, type_ in source.types.items())
    cluster.sql(f"CREATE TABLE {table} ({definition}) WITH (cluster_by = '{SORT_ORDER}'{more_options})")


def run_varve(source: Input, checksum: list[tuple[int, ...]], cores: list[int], memory_gb: int) -> str:
    with new_cluster(None, cores, coordinator_memory=f"{memory_gb * 1024 / LOADS_SHARE:.0f}MB") as cluster:
        create_table(cluster, "sales", source)
        node = cluster.node("coordinator-0")
        figures = measure(
            lambda: cluster.load("sales", *source.files), psutil.Process(node.pid), cluster.processes(), node.dir
        )
        if cluster.sql(CHECKSUM.format("sales")) != checksum:
            raise AssertionError("the table does not hold the files' rows")
    return figures


def run_duckdb(source: Input, cores: list[int], memory_gb: int) -> str:
    """In a process of its own."""
    os.sched_setaffinity(0, cores)
    with tempfile.TemporaryDirectory(prefix="varve-") as folder:
        spill = Path(folder, "spill")
        db = duckdb.connect(
            config={"threads": len(cores), "memory_limit": f"{memory_gb}GiB", "temp_directory": str(spill)}
        )
        db.execute("SET enable_progress_bar = false")
        copy = f"COPY (FROM {source.scan()} ORDER BY {SORT_ORDER}) TO '{folder}/out.parquet' {PARQUET}"
        return measure(lambda: db.execute(copy), psutil.Process(), [psutil.Process()], spill)


def run(name: str, format_: str, days: list[Path], cores: list[int], memory_gb: int) -> None:
    with tempfile.TemporaryDirectory(prefix="varve-") as folder:
        source = make_input(name, format_, days, Path(folder))
        with duckdb.connect(config={"threads": len(cores)}) as db:
            db.execute("SET enable_progress_bar = false")
            checksum = db.execute(CHECKSUM.format(source.scan())).fetchall()
        gigabytes = sum(file.stat().st_size for file in source.files) / 1e9
        print(f"{name} {format_}: {checksum[0][0]:,} rows in {len(days)} files, {gigabytes:.2f} GB")
        print(f"    Varve: {run_varve(source, checksum, cores, memory_gb)}")
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
            print(f"    DuckDB {duckdb.__version__}: {process.submit(run_duckdb, source, cores, memory_gb).result()}")
