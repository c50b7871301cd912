"""`varve load` into a clustered table, beside DuckDB writing the same rows as equally sorted zstd Parquet."""

import contextlib
import multiprocessing
import os
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import duckdb
import psutil

from bench.sales import PARQUET, SORT_ORDER, write_parquet
from bench.varve_cluster import new_cluster, private_bytes

# For each kind of input, the query for one of its files, given that day's file. None takes the days' files as they are.
INPUTS = {
    "ordered": None,
    "daily": "FROM '{day}' ORDER BY sold_at",
    "mixed": """SELECT * REPLACE (DATE '2025-01-01' + (hash(sale_id) % {days})::INT AS sale_date)
                FROM '{day}' ORDER BY sold_at""",
}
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
        f"{seconds:.1f} s, {cpu_s() - cpu_before:.0f} s of CPU, "
        f"{peaks[0] / 1e9:.1f} GB of memory, {peaks[1] / 1e9:.1f} GB of scratch disk"
    )


def run_varve(files: list[Path], cores: list[int], memory_gb: int) -> str:
    paths = [str(file) for file in files]
    with new_cluster(None, cores, coordinator_memory=f"{memory_gb * 1024 / LOADS_SHARE:.0f}MB") as cluster:
        columns = duckdb.execute("DESCRIBE FROM read_parquet($1)", [paths[0]]).fetchall()
        definition = ", ".join(f"{name} {type_}" for name, type_, *_ in columns)
        cluster.sql(f"CREATE TABLE sales ({definition}) WITH (cluster_by = '{SORT_ORDER}')")
        node = cluster.node("coordinator-0")
        figures = measure(
            lambda: cluster.load("sales", *files), psutil.Process(node.pid), cluster.processes(), node.dir
        )
        expected = duckdb.execute(CHECKSUM.format("read_parquet($1)"), [paths]).fetchall()
        if cluster.sql(CHECKSUM.format("sales")) != expected:
            raise AssertionError("the table does not hold the files' rows")
    return figures


def run_duckdb(files: list[Path], cores: list[int], memory_gb: int) -> str:
    """In a process of its own."""
    os.sched_setaffinity(0, cores)
    with tempfile.TemporaryDirectory(prefix="varve-") as folder:
        spill = Path(folder, "spill")
        db = duckdb.connect(
            config={"threads": len(cores), "memory_limit": f"{memory_gb}GiB", "temp_directory": str(spill)}
        )
        db.execute("SET enable_progress_bar = false")
        copy = f"COPY (FROM read_parquet($1) ORDER BY {SORT_ORDER}) TO '{folder}/out.parquet' {PARQUET}"
        return measure(lambda: db.execute(copy, [list(map(str, files))]), psutil.Process(), [psutil.Process()], spill)


def run(name: str, days: list[Path], cores: list[int], memory_gb: int) -> None:
    with tempfile.TemporaryDirectory(prefix="varve-") as folder:
        files = days
        if query := INPUTS[name]:
            queries = [query.format(day=day, days=len(days)) for day in days]
            with ThreadPoolExecutor(len(cores)) as threads:
                files = list(threads.map(write_parquet, queries, [Path(folder, day.name) for day in days]))
        [(rows,)] = duckdb.execute("SELECT count(*) FROM read_parquet($1)", [list(map(str, files))]).fetchall()
        print(f"{name}: {rows:,} rows in {len(files)} files, {sum(file.stat().st_size for file in files) / 1e9:.2f} GB")
        print(f"    Varve: {run_varve(files, cores, memory_gb)}")
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
            print(f"    DuckDB {duckdb.__version__}: {process.submit(run_duckdb, files, cores, memory_gb).result()}")
