"""Runaways, dashboards, writes and faults, on nodes that are killed if they pass 1.25 times their memory flag."""

import argparse
import contextlib
import os
import random
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from bench.harness.contest import cores_besides, pinned
from bench.harness.oracle import WrongAnswer
from bench.harness.report import latencies_of, percentile_ms
from bench.harness.varve_cluster import Varve, new_cluster
from bench.overload import runaways
from tools.local_cluster import Cluster, Node, has_ended
from tools.node_memory import Peaks

SLACK = 1.25
WORKERS = 3
WRITTEN_ROWS = 300_000
PAUSE_AFTER_REFUSAL_S = 0.5


def attempt(cluster: Cluster, sql: str) -> str:
    """A write that an overloaded warehouse does not admit has not begun. Any other error is a failure."""
    try:
        cluster.sql(sql)
    except psycopg.Error as error:
        is_refusal = error.sqlstate == "53000" and "overloaded" in str(error)
        return "refused" if is_refusal else f"{sql.split()[0]}: {error.sqlstate} {error}"
    return "committed"


def write(cluster: Cluster, until: float) -> Counter[str]:
    cluster.sql("CREATE TABLE written (id BIGINT, note TEXT) WITH (cluster_by = 'note')")
    outcomes: Counter[str] = Counter()
    while time.monotonic() < until:
        for sql in (
            f"INSERT INTO written SELECT id, md5(id::TEXT) FROM sales WHERE id < {WRITTEN_ROWS}",
            "UPDATE written SET note = reverse(note) WHERE id % 100 = 0",
            "OPTIMIZE written",
            "DELETE FROM written WHERE id % 2 = 0",
        ):
            while (outcome := attempt(cluster, sql)) == "refused" and time.monotonic() < until:
                outcomes[outcome] += 1
                time.sleep(PAUSE_AFTER_REFUSAL_S)
            outcomes[outcome] += 1
    if cluster.sql("SELECT count(*) FROM written WHERE id % 2 = 1")[0][0] % (WRITTEN_ROWS // 2):
        raise WrongAnswer("part of an insert was lost")
    return outcomes


def resize(cluster: Cluster, workers: int) -> None:
    cluster.sql(f"ALTER WAREHOUSE main SET SIZE = {workers}")
    cluster.wait_for_workers(workers + 1)  # With the sick one.


def disturb(cluster: Cluster, peaks: Peaks, seed: int, until: float) -> tuple[Counter[str], list[str]]:
    """A fault every few seconds. Gives the faults, and the nodes that ended without one."""
    rng, faults, ended = random.Random(seed), Counter[str](), []
    while time.monotonic() < until:
        time.sleep(rng.uniform(2, 6))
        ended += [node.name for node in peaks.nodes if node.pid and has_ended(node.pid)]
        fault, worker = rng.choice(["kill", "pause", "resize"]), f"worker-main-{rng.randrange(WORKERS - 1)}"
        faults[fault] += 1
        if fault == "kill":
            cluster.kill(worker)
            time.sleep(1)
        elif fault == "pause":
            cluster.pause(worker)
            time.sleep(rng.uniform(0.5, 3))
            cluster.resume(worker)
        else:
            resize(cluster, WORKERS - 1)
        resize(cluster, WORKERS)
        peaks.nodes = cluster.nodes("coordinator") + cluster.nodes("worker")
    return faults, ended


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--dir", type=Path, help="a new folder, which keeps the nodes' logs")
    parser.add_argument("--seconds", type=float, default=1800)
    parser.add_argument("--worker-mb", type=int, default=256)
    parser.add_argument("--coordinator-mb", type=int, default=768)
    parser.add_argument("--rows", type=int, default=4_800_000)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    flags = {"worker": options.worker_mb << 20, "coordinator": options.coordinator_mb << 20}
    killed: set[str] = set()

    def enforce(node: Node, held: int) -> None:
        if node.pid and held > SLACK * flags[node.role]:
            killed.add(f"{node.name} ({node.pid})")
            with contextlib.suppress(ProcessLookupError):
                os.kill(node.pid, signal.SIGKILL)

    sizes = {f"{role}_memory": f"{flag >> 20}MB" for role, flag in flags.items()}
    disk = {"cache_size": "1GB", "retention": "1m", "gc_interval": "10s"}
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    with (
        new_cluster(options.dir, cores, workers=WORKERS, worker_threads=2, **disk, **sizes) as cluster,
        pinned(cores_besides(cores)),
    ):
        runaways.make_tables(cluster, options.rows)
        varve = Varve(tuple(cluster.dsns), ("result_reuse = off",))
        rate = runaways.LOAD * runaways.measure_capacity(varve, options)
        with (
            runaways.sick_worker(cluster, cores),
            Peaks(cluster.nodes("coordinator") + cluster.nodes("worker"), enforce) as peaks,
            ThreadPoolExecutor() as pool,
        ):
            start = time.monotonic() + runaways.LEAD_SECONDS
            until = start + options.seconds
            others = pool.submit(runaways.misbehave, cluster, str(options.seed), until)
            writes = pool.submit(write, cluster, until)
            disturbed = pool.submit(disturb, cluster, peaks, options.seed, until)
            replies = runaways.offer(varve, rate, options.seconds, 200, start, str(options.seed))
        for name, peak in sorted(peaks.by_name.items()):
            print(f"{name}: {peak >> 20} MB, {peak / flags[name.partition('-')[0]]:.2f} times its flag")
        print(f"Killed for their memory: {sorted(killed)}", flush=True)
        runaways.check(replies, options.rows)
        failed = Counter(reply.error for reply in replies if reply.error)
        p99 = percentile_ms(latencies_of(replies), 0.99)
        print(f"{len(replies)} dashboards, p99 {p99:.0f} ms, failed: {dict(failed)}")
        print(f"Runaways: {dict(others.result())}\nWrites: {dict(writes.result())}")
        faults, ended = disturbed.result()
        print(f"Faults: {dict(faults)}; nodes that ended without one: {ended}")
    has_failed_writes = writes.result().keys() - {"committed", "refused"}
    sys.exit(1 if killed or ended or has_failed_writes else 0)


if __name__ == "__main__":
    main()
