"""Connections that each append a few rows to one table, commit, and start again."""

import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from multiprocessing import get_context

import psycopg

from bench.harness.report import percentile_ms
from bench.harness.varve_cluster import new_cluster, watch_usage
from tools.local_cluster import Connection

ROWS_PER_COMMIT = 10
CLIENT_PROCESSES = 4
WARM_UP_S = 5

type Attempt = tuple[float, float, str | None]  # Its start, its end and its error.


def insert(connection: Connection, writer: int, number: int) -> None:
    rows = ", ".join(f"({writer}, {number}, 'row {row}')" for row in range(ROWS_PER_COMMIT))
    connection.execute(f"INSERT INTO events VALUES {rows}".encode())


def copy(connection: Connection, writer: int, number: int) -> None:
    with connection.cursor().copy("COPY events FROM STDIN") as stream:
        stream.write("".join(f"{writer}\t{number}\trow {row}\n" for row in range(ROWS_PER_COMMIT)))


STATEMENTS = {"insert": insert, "copy": copy}


def keep_writing(statement: str, dsn: str, until: float, writer: int) -> list[Attempt]:
    attempts: list[Attempt] = []
    with psycopg.connect(dsn, autocommit=True) as connection:
        while (start := time.monotonic()) < until and not connection.broken:
            failure = None
            try:
                STATEMENTS[statement](connection, writer, len(attempts))
            except psycopg.Error as error:
                failure = f"{error.sqlstate} {error}"
            attempts.append((start, time.monotonic(), failure))
    return attempts


def run_writers(statement: str, dsn: str, until: float, writers: range) -> list[Attempt]:
    with ThreadPoolExecutor(len(writers) or 1) as threads:
        return [each for own in threads.map(partial(keep_writing, statement, dsn, until), writers) for each in own]


def run(statement: str, writers: int, seconds: float, cores: list[int]) -> None:
    with new_cluster(None, cores) as cluster, ProcessPoolExecutor(CLIENT_PROCESSES, get_context("spawn")) as processes:
        cluster.sql("CREATE TABLE events (writer INT, number INT, note VARCHAR) WITH (cluster_by = 'number')")
        start = time.monotonic() + WARM_UP_S
        shares = [range(first, writers, CLIENT_PROCESSES) for first in range(CLIENT_PROCESSES)]
        with watch_usage(cluster) as usage:
            results = list(processes.map(partial(run_writers, statement, cluster.dsn, start + seconds), shares))
        attempts = [attempt for result in results for attempt in result]
        errors = Counter(error for _, _, error in attempts if error)
        committed = len(attempts) - errors.total()
        found = cluster.sql("SELECT count(DISTINCT (writer, number)), count(*) FROM events")
        if found != [(committed, committed * ROWS_PER_COMMIT)]:
            raise AssertionError(f"{committed} commits were confirmed, but the table has {found}; errors: {errors}")
    latencies = [end - begin for begin, end, error in attempts if not error and start <= end < start + seconds]
    cpu = ", ".join(f"{role} {used:.1f}" for role, used in sorted(usage.cores_used.items()))
    print(
        f"{writers} writers, {statement}: {len(latencies) / seconds:.0f} commits/s, {errors.total()} failed; "
        f"median {percentile_ms(latencies, 0.5):.0f} ms, p99 {percentile_ms(latencies, 0.99):.0f} ms; "
        f"peak memory {usage.peak_memory_bytes / 1e9:.2f} GB; cores used: {cpu}"
    )
    for error, count in errors.most_common(3):
        print(f"    {count} times: {error}")
