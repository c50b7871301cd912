"""The dashboards' storm again and again, with repairs and collection, while one read of the past stays open."""

import time
from contextlib import suppress
from pathlib import Path

import duckdb
import psycopg

from bench.dashboards import sales
from bench.dashboards.scenarios import Bench
from bench.harness.oracle import Oracle, WrongAnswer
from bench.harness.varve_cluster import load_tables
from bench.scale.connections import repeating
from bench.scale.processes import memory_mb
from tools.local_cluster import Cluster

STORM_S = 60
REPAIR_PERIOD_S = 10
PAST_ROWS = "SELECT sale_id, cost FROM {sales} WHERE sale_id % 50 = 0"
PAST_TOTAL = f"SELECT count(*), sum(cost) FROM {{sales}} WHERE sale_date = DATE '{sales.LAST_DAY}'"
ROWS_A_STORM = 1_000


def folder_mb(folder: Path) -> int:
    sizes = 0
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError):  # Collection goes on.
            sizes += path.stat().st_size
    return sizes // 10**6


def print_usage(cluster: Cluster) -> None:
    for role in ("meta", "coordinator", "worker"):
        pids = [node.pid for node in cluster.nodes(role) if node.pid]
        descriptors = sum(len(list(Path(f"/proc/{pid}/fd").iterdir())) for pid in pids)
        print(
            f"    {role}: {sum(memory_mb(pid, 'RssAnon') for pid in pids)} MB private, {descriptors} descriptors",
            end=";",
        )
    [(cached,)] = cluster.sql("SELECT sum(cache_bytes) // 1000000 FROM sys.workers")
    objects = cluster.status()["store"]["data_objects"]
    [(live,)] = cluster.sql("SELECT count(*) FROM sys.files")
    store = cluster.node("store").dir
    log_objects = len(list((store / "data/objects").iterdir())) - objects
    print(f" caches: {cached} MB; store: {folder_mb(store)} MB, {objects} table files ({live} live), {log_objects} log")


def repair(cluster: Cluster, turn: int) -> None:
    """It rewrites files and leaves every answer as it was."""
    cluster.sql(
        f"UPDATE sales SET cost = cost WHERE sale_date = DATE '{sales.LAST_DAY}' AND store_id % 10 = {turn % 10}"
    )


def has_expired(cluster: Cluster, table: str) -> bool:
    try:
        cluster.sql(PAST_TOTAL.format(sales=table))
    except psycopg.Error as error:
        return error.sqlstate == "72000"
    return False


def run(cluster: Cluster, data: sales.Sales, cores: list[int], minutes: int, rate: float) -> None:
    load_tables(cluster, data)
    cluster.sql("ALTER TABLE sales SET (retention = '1min')")
    past = f"sales AT (VERSION => {cluster.sql('SHOW varve.version')[0][0]})"
    bench = Bench(cluster, data, Oracle(data), cores, STORM_S / 2, seed=1)
    bench.warm_up()
    with cluster.connect(autocommit=False) as reader, reader.cursor("past") as cursor:
        cursor.execute(PAST_ROWS.format(sales=past).encode())
        rows, end, storms = [], time.monotonic() + 60 * minutes, 0
        with repeating(REPAIR_PERIOD_S, lambda turn: repair(cluster, turn)):
            while time.monotonic() < end:
                bench.open_loop(rate, reuse=storms % 2 == 1, disturbed=True)
                storms += 1
                print_usage(cluster)
                rows += cursor.fetchmany(ROWS_A_STORM)
        answers = [sorted(rows + cursor.fetchall()), reader.execute(PAST_TOTAL.format(sales=past).encode()).fetchall()]
        expired = has_expired(cluster, past)
    with duckdb.connect(data.native_copy, read_only=True) as source:
        for query, answer in zip((PAST_ROWS, PAST_TOTAL), answers, strict=True):
            if answer != sorted(source.execute(query.format(sales="sales")).fetchall()):
                raise WrongAnswer(query)
    print(f"The read of {past} was right; for new queries that version has {'' if expired else 'NOT '}expired")
