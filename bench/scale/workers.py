"""A warehouse of hundreds of worker processes, over tables of tiny real files."""

import os
import random
import signal
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psutil

from bench.scale.processes import cores_text, cpu_seconds
from bench.scale.tables import Questions, Table
from bench.scale.users import Users
from tools.local_cluster import Cluster, wait_until

FEW_WORKERS = 8
REPEATS = 300
IDLE_S = 10
SLOW_SCAN_REPEATS = 400_000_000
# A worker counts as contacted if it worked for this long on each repeat of a query. An idle one uses far less.
CONTACT_S = 0.0001


def slowed(sql: str, table: Table) -> str:
    return f"{sql} AND md5(repeat(name_19, {SLOW_SCAN_REPEATS // table.files})) <> ''"


def full_scan(cluster: Cluster, table: Table, victims: Sequence[int] = ()) -> None:
    """With victims, each row costs enough that they still have work when a tenth of the files is counted."""
    question = table.question(0, table.files)
    sql = slowed(question.sql, table) if victims else question.sql
    start, killed = time.monotonic(), ""
    with ThreadPoolExecutor(1) as pool, cluster.connect() as connection, cluster.connect() as watcher:

        def progress() -> tuple[int, int]:
            query = "SELECT files_counted, files_reissued FROM sys.queries WHERE pid = %s AND sql = %s"
            return watcher.execute(query, [connection.info.backend_pid, sql]).fetchone() or (0, 0)

        connection.execute("SET result_reuse = off")
        answer = pool.submit(connection.execute, sql.encode())
        if victims:
            wait_until(lambda: progress()[0] > table.files // 10, "the scan to be under way")
            for pid in victims:
                os.kill(pid, signal.SIGKILL)
            killed = f", slowed down, with {len(victims)} workers killed after {progress()[0]:,} files"
        verdict = "right" if answer.result().fetchall() == question.rows else "WRONG"
        elapsed = time.monotonic() - start
        files, reissued = progress()
    print(f"  {files:,} files{killed}: {verdict} in {elapsed:.1f} s, {reissued:,} issued again")


def repeat(cluster: Cluster, table: Table, files: int, repeats: int = REPEATS) -> None:
    question = table.question(table.files // 2, files)
    processes = [psutil.Process(node.pid) for node in [cluster.node("coordinator-0"), *cluster.nodes("worker")]]
    with cluster.connect() as connection:
        connection.execute("SET result_reuse = off")
        connection.execute(question.sql.encode())
        before, start = [sum(process.cpu_times()[:2]) for process in processes], time.monotonic()
        right = all(connection.execute(question.sql.encode()).fetchall() == question.rows for _ in range(repeats))
        elapsed = time.monotonic() - start
    coordinator, *workers = (sum(process.cpu_times()[:2]) - old for process, old in zip(processes, before, strict=True))
    contacted = f", {sum(used > CONTACT_S * repeats for used in workers)} workers busy" if repeats == REPEATS else ""
    print(
        f"  {files:,} of {table.files:,} files: {'right' if right else 'WRONG'} in {1000 * elapsed / repeats:.1f} ms,"
        f" {1000 * coordinator / repeats:.1f} ms of the coordinator's CPU{contacted}"
    )


def cost_of_queries(cluster: Cluster, tables: list[Table]) -> None:
    for table in tables:
        repeat(cluster, table, 3)
    for files in (100, 1000):
        repeat(cluster, tables[-1], files, repeats=20)


def resize_under_load(cluster: Cluster, table: Table, workers: int, rate: float) -> None:
    with closing(Users(cluster.dsns, 256, rate)) as users, users.asking(Questions(table, (3,)), rate) as record:
        marks = [time.monotonic()]
        for size in (workers, FEW_WORKERS):
            time.sleep(5)
            marks.append(time.monotonic())
            cluster.resize(size)
            marks.append(time.monotonic())
        time.sleep(5)
        marks.append(time.monotonic())
    for phase, start, end in zip(("before", "growing", "large", "shrinking", "after"), marks, marks[1:], strict=False):
        print(f"  {phase}, {end - start:.1f} s: {record.between(start, end).summary()}")


def run(cluster: Cluster, workers: int, file_counts: list[int], rate: float) -> None:
    tables = [Table(f"files_{files}", files) for files in file_counts]
    for table in tables:
        table.create(cluster)
    cluster.resize(FEW_WORKERS)
    print(f"{FEW_WORKERS} workers")
    cost_of_queries(cluster, tables)
    print(f"To {workers} workers and back, under {rate:.0f} queries a second on 3 files")
    cluster.sql(tables[0].question(0, tables[0].files).sql)
    resize_under_load(cluster, tables[0], workers, rate)
    cluster.resize(workers)
    print(f"{workers} workers")
    time.sleep(IDLE_S / 2)
    before = cpu_seconds(cluster)
    time.sleep(IDLE_S)
    print(f"  idle: {cores_text(cpu_seconds(cluster) - before, IDLE_S)}")
    for table in tables:
        full_scan(cluster, table)
        full_scan(
            cluster, table, random.sample([node.pid for node in cluster.nodes("worker") if node.pid], workers // 10)
        )
        cluster.wait_for_workers(workers)
    cost_of_queries(cluster, tables)
    cluster.resize(FEW_WORKERS)
