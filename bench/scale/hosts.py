"""Scale-out of a running cluster on other hosts, given by its coordinators' connection strings."""

import subprocess
from collections.abc import Sequence
from contextlib import closing

from bench import dashboards, sales, traffic
from bench.oracle import Oracle
from bench.report import latencies_of, percentile_ms
from bench.scale.tables import Questions, Table
from bench.scale.users import Users
from bench.varve_cluster import Varve, load_tables
from tools.local_cluster import WAIT_TIMEOUT_S, Cluster, StrPath, wait_until

CLIENTS_PER_THREAD = 2
SMALL_FILES = Table("small_files", 2_000)
FIRST_RATE = 200
RATE_STEP = 1.2
P99_LIMIT_S = 1
CONNECTIONS = 1_024


class RemoteCluster(Cluster):
    """Only what can be done over SQL connections."""

    def __init__(self, dsns: Sequence[str]) -> None:
        super().__init__(".")
        self.dsns = list(dsns)

    def load(self, table: str, *files: StrPath, request_id: str | None = None) -> int:
        command = [self.binary, "load", "--dsn", self.dsn, table, *files]
        return int(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.split()[-1])

    def wait_for_workers(self, count: int, warehouse: str = "main", timeout_s: float = WAIT_TIMEOUT_S) -> None:
        query = "SELECT state FROM sys.workers WHERE warehouse = %s"
        wait_until(lambda: self.sql(query, [warehouse]) == [("ready",)] * count, f"{count} ready workers", timeout_s)


def by_workers(cluster: RemoteCluster, data: sales.Sales, sizes: Sequence[int], seconds: float) -> None:
    """The dashboards in a closed loop, with reuse off."""
    load_tables(cluster, data)
    oracle, engine = Oracle(data), Varve(tuple(cluster.dsns), ("result_reuse = off",))
    for size in sizes:
        cluster.resize(size)
        clients = CLIENTS_PER_THREAD * int(cluster.sql("SELECT sum(threads) FROM sys.workers")[0][0])
        for phase in ("warm-up", "measured"):
            replies = traffic.closed_loop(engine, clients, seconds, f"{phase} {size}", dashboards.fresh_queries)
        oracle.check(replies)
        right = sum(reply.error is None for reply in replies)
        p99 = percentile_ms(latencies_of(replies), 0.99)
        print(f"{size} workers: {right / seconds:.1f} queries/s, p99 {p99:.0f} ms, {len(replies) - right} failed")


def by_coordinators(cluster: RemoteCluster, seconds: float, top_rate: float) -> None:
    """The highest rate of queries on three tiny files, through the first 1, 2, 4 ... coordinators."""
    SMALL_FILES.create(cluster)
    cluster.sql(SMALL_FILES.question(0, SMALL_FILES.files).sql)
    held: float = 0
    for count in (2**power for power in range(len(cluster.dsns).bit_length())):
        with closing(Users(cluster.dsns[:count], CONNECTIONS, top_rate)) as users:
            rate, held = max(held, FIRST_RATE), 0
            while rate <= top_rate:
                record = users.ask_for(seconds, Questions(SMALL_FILES, (3,)), rate)
                print(f"  {rate:.0f} a second: {record.summary()}")
                late = sum(bool(answer.error) or answer.done - answer.due > P99_LIMIT_S for answer in record.answers)
                if late > len(record.answers) / 100:
                    break
                held, rate = rate, rate * RATE_STEP
        print(f"{count} coordinators: {held:.0f} queries/s")
