"""Queries far larger than the workers' memory, and exports far larger than the coordinator's."""

import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

import duckdb
import psutil

from bench.dashboards.sales import Sales
from bench.harness.oracle import WrongAnswer
from bench.harness.varve_cluster import private_bytes
from tools.local_cluster import Cluster

SAMPLE_PERIOD_S = 0.02
# The keys are scattered, so that no range of files holds a key's rows.
LARGE = {
    "grouping": """SELECT count(*), sum(r - c), max(q) FROM (
        SELECT hash(sale_id), sum(revenue) AS r, sum(cost) AS c, sum(quantity) AS q FROM sales GROUP BY 1)""",
    "join": """SELECT count(*), sum(a.revenue - b.cost), max(a.sold_at - b.sold_at) FROM sales a JOIN sales b
        ON hash(a.sale_id) = hash(b.sale_id + 1)""",
}
EXPORTS = {
    "export of a scan": "SELECT sale_id, customer_id, quantity FROM sales WHERE sale_id < {rows}",
    "export of a sort": "SELECT sale_id, customer_id, quantity FROM sales WHERE sale_id < {rows} ORDER BY 2, 1",
}


@contextmanager
def measured(cluster: Cluster, name: str) -> Iterator[None]:
    """Prints the time, the most private memory that a node of each role had, and what the last statement shuffled."""
    processes = [(process.cmdline()[1], process) for process in cluster.processes()]
    peaks: dict[str, int] = defaultdict(int)
    stop = threading.Event()

    def keep_sampling() -> None:
        while not stop.wait(SAMPLE_PERIOD_S):
            for role, process in processes:
                peaks[role] = max(peaks[role], private_bytes(process))

    sampler = threading.Thread(target=keep_sampling)
    sampler.start()
    start = time.monotonic()
    try:
        yield
    finally:
        stop.set()
        sampler.join()
    seconds = time.monotonic() - start
    if not all(psutil.pid_exists(process.pid) for _, process in processes):
        raise RuntimeError("a node was replaced")
    shuffled, spilled = cluster.sql("""SELECT shuffled_bytes, spilled_bytes FROM sys.queries WHERE files_total > 0
                                       ORDER BY started_at DESC LIMIT 1""")[0]
    print(
        f"{name}: {seconds:.1f} s; {shuffled / 1e9:.2f} GB shuffled, {spilled / 1e9:.2f} GB of it on disk; "
        f"peak MiB of a worker {peaks['worker'] >> 20}, of a coordinator {peaks['coordinator'] >> 20}"
    )


def run(cluster: Cluster, data: Sales, export_rows: int) -> None:
    plain = duckdb.connect(data.native_copy, read_only=True)
    for name, query in LARGE.items():
        with measured(cluster, name), cluster.connect(options="-c result_reuse=off") as connection:
            rows = connection.execute(query.encode()).fetchall()
        if rows != plain.execute(query).fetchall():
            raise WrongAnswer(f"{query} gave {rows}")

    checksum = "SELECT count(*), sum(hash(a::BIGINT, b::BIGINT, c::BIGINT)) FROM {} AS exported(a, b, c)"
    for name, template in EXPORTS.items():
        query = template.format(rows=export_rows)
        command = ["psql", cluster.dsn, "-c", f"COPY ({query}) TO STDOUT (FORMAT csv)"]
        with measured(cluster, name), subprocess.Popen(command, stdout=subprocess.PIPE) as psql:
            assert psql.stdout
            piped = f"read_csv('/dev/fd/{psql.stdout.fileno()}', header = false)"
            rows = plain.execute(checksum.format(piped)).fetchall()
        if rows != plain.execute(checksum.format(f"({query})")).fetchall():
            raise WrongAnswer(f"{query} gave other rows")
