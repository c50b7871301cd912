"""Dashboards beside what should not harm them: runaways, stalled readers, a sick worker, floods and writers."""

import argparse
import contextlib
import itertools
import os
import random
import resource
import shutil
import string
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import date
from multiprocessing import get_context

import psutil
import psycopg

from bench.dashboards.dashboards import Query
from bench.harness import traffic
from bench.harness.contest import cores_besides, pinned
from bench.harness.oracle import WrongAnswer
from bench.harness.report import latencies_of, percentile_ms
from bench.harness.sender import Outcome, Sender
from bench.harness.traffic import Reply
from bench.harness.varve_cluster import Varve, new_cluster
from tools.local_cluster import Cluster, to_flags, wait_until

RUNS = ["runaways", "flood", "writers"]
STORES, DAYS = 10, 30
SENDERS = 4
LEAD_SECONDS = 8  # For the senders to start and connect, also on a busy machine.
LOAD = 0.6  # Of capacity, beside runaways.
RUNAWAYS = [
    "SELECT sum(amount * price) FROM sales, products",
    "SELECT count(*) FROM sales a JOIN sales b ON a.store = b.store WHERE a.id + b.id = -1",
    "SELECT sum(len(range(id % 1000 + 150000))) FROM sales",
    "SELECT count(*) FROM (SELECT unnest(generate_series(1, 300000000)))",
    "SELECT max(q) FROM (SELECT approx_quantile(amount, 0.5) AS q FROM sales GROUP BY id)",
    "SELECT count(*) FROM sales WHERE list_sum(list_transform(range(id % 7 + 10000), x -> hash(x) % 7)) < 0",
    "SELECT max(hash(i)) FROM range(100000000000) r(i)",
]
UNREAD = "SELECT *, md5(id::TEXT) FROM sales"


def make_tables(cluster: Cluster, rows: int) -> None:
    columns = f"i AS id, (i % {STORES})::INT AS store, (i // {STORES} % {DAYS})::INT AS day, 1 AS amount"
    cluster.sql(f"CREATE TABLE sales WITH (file_rows = {rows // 16}) AS SELECT {columns} FROM range({rows}) r(i)")
    cluster.sql("CREATE TABLE products AS SELECT i AS id, i % 90 AS price FROM range(20000) r(i)")


def dashboards(seed: str) -> Iterator[Query]:
    """No two have the same text."""
    rng = random.Random(seed)
    while True:
        day, added = rng.randrange(DAYS), rng.randrange(10**9)
        sql = f"SELECT store, sum(amount + {added}) FROM sales WHERE day >= {day} GROUP BY 1 ORDER BY 1"
        yield Query("tile", sql, date.min, date.min, {"day": day, "added": added})


def check(replies: list[Reply], rows: int) -> None:
    for reply in replies:
        if reply.rows is not None and (asked := reply.query.parameters):
            total = rows // STORES // DAYS * (DAYS - int(str(asked["day"]))) * (1 + int(str(asked["added"])))
            if reply.rows != [(store, total) for store in range(STORES)]:
                raise WrongAnswer(f"{reply.query.sql}\ngave {reply.rows}")


def measure_capacity(varve: Varve, options: argparse.Namespace) -> float:
    seconds: float = min(options.seconds / 4, 8)
    for length in (2, seconds):
        seed = str(time.monotonic())  # An earlier loop's results may be kept.
        replies = traffic.closed_loop(varve, 4 * options.cores, length, seed, dashboards)
    check(replies, options.rows)
    print(f"Capacity: {len(replies) / seconds:.0f} queries/s", flush=True)
    return len(replies) / seconds


def send_share(varve: Varve, connections: int, start: float, schedule: list[tuple[float, str]]) -> list[Outcome]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    sender = Sender([varve.open(number) for number in range(connections)])
    return sender.run([(start + moment, sql) for moment, sql in schedule])


def offer(varve: Varve, rate: float, seconds: float, connections: int, start: float, seed: str) -> list[Reply]:
    rng = random.Random(seed)
    moments = sorted(rng.uniform(0, seconds) for _ in range(int(rate * seconds)))
    schedule = list(zip(moments, dashboards(seed), strict=False))
    shares = [schedule[number::SENDERS] for number in range(SENDERS)]
    with ProcessPoolExecutor(SENDERS, get_context("spawn")) as pool:
        sent = [
            pool.submit(send_share, varve, connections // SENDERS, start, [(at, query.sql) for at, query in share])
            for share in shares
        ]
        return [
            Reply(query, start + at, *outcome)
            for share, outcomes in zip(shares, sent, strict=True)
            for (at, query), outcome in zip(share, outcomes.result(), strict=True)
        ]


def misbehave(cluster: Cluster, seed: str, until: float, timeout_s: float = 4) -> Counter[str]:
    """A runaway or a reader that stalls, about twice a second. Gives how they ended."""
    rng, names = random.Random(seed), random.Random(seed)

    def run(sql: str) -> str:
        with cluster.connect(options=f"-c statement_timeout={int(timeout_s * 1000)} -c result_reuse=off") as db:
            if sql.startswith(UNREAD):
                db.pgconn.send_query(sql.encode())
                time.sleep(timeout_s)
                db.close()
                return "unread"
            try:
                db.execute(sql.encode()).fetchall()
            except psycopg.Error as error:
                return error.sqlstate or "lost connection"
            return "answered"

    with ThreadPoolExecutor(64) as pool:
        runs = []
        while time.monotonic() < until:
            sql = rng.choice([*RUNAWAYS, UNREAD, UNREAD])
            # Each has a shape that Varve has not seen.
            runs.append(pool.submit(run, f"{sql} -- {''.join(names.choices(string.ascii_lowercase, k=12))}"))
            time.sleep(rng.expovariate(2))
        return Counter(run.result() for run in runs)


@contextlib.contextmanager
def sick_worker(cluster: Cluster, cores: list[int]) -> Iterator[None]:
    """One more worker, with next to no memory or cache, whose keys the store refuses once it has joined."""
    keys = cluster.dir / "sick-keys"
    flags = psutil.Process(cluster.nodes("worker")[0].pid).cmdline()
    shared = dict(flag.split("=", 1) for flag in flags if flag.startswith(("--replicas=", "--secret-file=", "--store")))
    shutil.copy(shared["--store-keys-file"], keys)
    own = {"dir": cluster.dir / "sick", "name": "sick", "listen": "127.0.0.1:0", "store_keys_file": keys, "quiet": True}
    sizes = {"worker_threads": 2, "worker_memory": "1MB", "cache_size": "1MB"}
    kept = [f"{flag}={value}" for flag, value in shared.items() if flag != "--store-keys-file"]
    with pinned(cores):
        process = subprocess.Popen([cluster.binary, "worker", *kept, *to_flags(own | sizes)])
    try:
        wait_until(lambda: cluster.sql("FROM sys.workers WHERE name = 'sick' AND state = 'ready'"), "the sick worker")
        keys.write_text(keys.read_text().replace("AWS_SECRET_ACCESS_KEY=", "AWS_SECRET_ACCESS_KEY=wrong"))
        yield
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def most_threads(cluster: Cluster) -> Iterator[list[int]]:
    process, most, stop = psutil.Process(cluster.node("coordinator-0").pid), [0], threading.Event()

    def watch() -> None:
        while not stop.wait(0.2):
            most[0] = max(most[0], process.num_threads())

    with ThreadPoolExecutor(1) as pool:
        pool.submit(watch)
        try:
            yield most
        finally:
            stop.set()


def beside_runaways(cluster: Cluster, varve: Varve, rate: float, cores: list[int], options: argparse.Namespace) -> None:
    def measure(title: str, seconds_of_runaways: float) -> float:
        start = time.monotonic() + LEAD_SECONDS
        with ThreadPoolExecutor(1) as pool:
            until = start + seconds_of_runaways if seconds_of_runaways else 0
            others = pool.submit(misbehave, cluster, str(options.seed), until)
            replies = offer(varve, rate, options.seconds, 400, start, str(options.seed))
        check(replies, options.rows)
        median, p99 = (percentile_ms(latencies_of(replies), share) for share in (0.5, 0.99))
        failed = dict(Counter(reply.error for reply in replies if reply.error)) or 0
        print(
            f"{title}, {rate:.0f}/s: median {median:.1f} ms, p99 {p99:.0f} ms, {failed} failed; {dict(others.result())}"
        )
        print(f"    1% were sent over {percentile_ms([reply.sent - reply.due for reply in replies], 0.99):.0f} ms late")
        return p99

    calm = measure("Calm", 0)
    with sick_worker(cluster, cores):
        disturbed = measure("Beside runaways", options.seconds)
    print(f"The p99 is {disturbed / calm:.2f} times the calm one")


def flood(cluster: Cluster, varve: Varve, capacity: float, options: argparse.Namespace) -> None:
    for times in (5, 20):
        start = time.monotonic() + LEAD_SECONDS + options.connections / 400
        with most_threads(cluster) as threads:
            replies = offer(
                varve, times * capacity, options.seconds, options.connections, start, f"{options.seed}/{times}"
            )
        check(replies, options.rows)
        seconds = max(reply.done for reply in replies) - min(reply.sent for reply in replies)
        answered = sum(reply.error is None for reply in replies) / seconds
        # A shared machine's speed drifts.
        before, capacity = capacity, measure_capacity(varve, options)
        mean = (before + capacity) / 2
        print(
            f"{len(replies) / seconds / mean:.1f} times capacity sent, of {times}: "
            f"{answered / mean:.0%} of capacity answered, on up to {threads[0]} threads"
        )


def writers(cluster: Cluster, seconds: float) -> None:
    cluster.sql("CREATE TABLE one_file AS SELECT i AS id, 0 AS v FROM range(100000) r(i)")
    ids = itertools.count()

    def write(until: float) -> int:
        commits = 0
        with cluster.connect() as db:
            while time.monotonic() < until:
                commits += db.execute("UPDATE one_file SET v = 1 WHERE id = %s", [next(ids)]).rowcount
        return commits

    for clients in (1, 64):
        start = time.monotonic()
        with ThreadPoolExecutor(clients) as pool:
            commits = sum(pool.map(write, [start + seconds] * clients))
        print(f"{clients} writers of one file: {commits / (time.monotonic() - start):.1f} commits/s")
    if cluster.sql("SELECT sum(v) FROM one_file") != [(next(ids),)]:
        raise WrongAnswer("an update was lost")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=RUNS)
    parser.add_argument("--rows", type=int, default=9_600_000, help=f"a multiple of {STORES * DAYS}")
    parser.add_argument("--cores", type=int, default=4, help="for Varve; clients use the others")
    parser.add_argument("--connections", type=int, default=4000, help="of a flood")
    parser.add_argument("--seconds", type=float, default=32)
    parser.add_argument("--reuse", choices=["off", "on"], default="off", help="for the dashboards")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    sizes = {
        "workers": 2,
        "worker_threads": 2,
        "worker_memory": "1GB",
        "coordinator_memory": "2GB",
        "cache_size": "1GB",
    }
    with new_cluster(None, cores, **sizes) as cluster, pinned(cores_besides(cores)):
        make_tables(cluster, options.rows)
        varve = Varve(tuple(cluster.dsns), (f"result_reuse = {options.reuse}",))
        capacity = measure_capacity(varve, options)
        if "runaways" in options.runs:
            beside_runaways(cluster, varve, LOAD * capacity, cores, options)
        if "flood" in options.runs:
            flood(cluster, varve, capacity, options)
        if "writers" in options.runs:
            writers(cluster, options.seconds / 2)


if __name__ == "__main__":
    main()
