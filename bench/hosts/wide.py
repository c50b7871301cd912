"""Scans of many tiny files on hundreds of workers, again and again, so that some can be killed meanwhile."""

import time
from collections.abc import Sequence

from bench.harness.oracle import WrongAnswer
from bench.harness.varve_cluster import RemoteCluster
from bench.hosts.meters import Meters
from bench.scale.tables import Table
from bench.scale.workers import slowed

REPEATS = 200
INSERTS_A_COORDINATOR = 4
# A worker was used if it got this much for each repeat of a query. One that only hears heartbeats gets far less.
CONTACT_BYTES = 100


def scan_for(cluster: RemoteCluster, table: Table, seconds: float) -> None:
    question = table.question(0, table.files)
    counters = "SELECT files_counted, files_reissued FROM sys.queries WHERE sql = %s ORDER BY started_at DESC LIMIT 1"
    end = time.monotonic() + seconds
    with cluster.connect(options="-c result_reuse=off") as connection:
        while (start := time.monotonic()) < end:
            sql = slowed(question.sql, table)
            if (rows := connection.execute(sql.encode()).fetchall()) != question.rows:
                raise WrongAnswer(f"{sql} gave {rows}")
            elapsed = time.monotonic() - start
            [(counted, reissued)] = connection.execute(counters, [sql]).fetchall()
            print(f"  {time.strftime('%T')} right in {elapsed:.1f} s: {counted:,} files, {reissued:,} issued again")


def workers_used(cluster: RemoteCluster, meters: Meters, table: Table, files: int) -> int:
    question = table.question(table.files // 2, files)
    with cluster.connect(options="-c result_reuse=off") as connection, meters.watch() as usages:
        for _ in range(REPEATS):
            if (rows := connection.execute(question.sql.encode()).fetchall()) != question.rows:
                raise WrongAnswer(f"{question.sql} gave {rows}")
    received = (usage.bytes_by_purpose("received") for usage in usages.values() if usage.role == "worker")
    return sum(amounts.get("scan", 0) > CONTACT_BYTES * REPEATS for amounts in received)


def run(cluster: RemoteCluster, meters: Meters, workers: int, file_counts: Sequence[int], seconds: float) -> None:
    tables = [Table(f"files_{files}", files) for files in file_counts]
    for table in tables:
        table.create(cluster, INSERTS_A_COORDINATOR * len(cluster.dsns))
    cluster.resize(workers)
    for table in tables:
        print(f"{table.files:,} files: a query on three uses {workers_used(cluster, meters, table, 3)} workers")
        scan_for(cluster, table, seconds)
