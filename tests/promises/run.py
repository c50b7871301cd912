"""One run: clients and faults together, then a quiet end."""

import contextlib
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from random import Random
from urllib.request import urlopen

from tests.promises.checker import GC_INTERVAL_S, RETENTION_S
from tests.promises.clients import FIRST_ROWS, Client, Recorder
from tests.promises.faults import FAULTS, Faults
from tests.promises.queries import QUERIES
from tools.local_cluster import Cluster, wait_until

ALL_ROLES = tuple(dict.fromkeys(role for _, role in FAULTS))
JOBS = (*["dashboard"] * 2, "slider", *["analyst"] * 2, *["writer"] * 3, "auditor", "transaction", "loader")
STALL_S = 3
OPTIONS = {
    "workers": 4,
    "coordinators": 2,
    "worker_threads": 2,
    "worker_memory": "600MB",
    "coordinator_memory": "1GB",
    "cache_size": "64MB",
    "retention": f"{RETENTION_S}s",
    "gc_interval": f"{GC_INTERVAL_S}s",
    "lease_timeout": "5s",
    "store_latency_ms": 5,
    "store_error_rate": 0.005,
}


def repeat(client, job):
    with contextlib.closing(client):
        while not client.recorder.stopping.wait(0.01):
            getattr(client, job)()


def watch_for_stalls(recorder):
    """A starved machine is a fault too, but not one of Varve's."""
    while (start := time.time()) and not recorder.stopping.wait(0.1):
        if time.time() - start > STALL_S:
            recorder.add(kind="stall", sent=start, received=time.time())


def finish(cluster, client):
    """Every coordinator must commit and answer again, and the store must come to hold only the live files."""
    client.close()
    client.connections.clear()
    for client.coordinator in range(len(cluster.dsns)):
        served = all(client.read([shape, 0, 9999, 5], stay=True) for shape in QUERIES)
        served &= not client.attempt([["insert", *client.draw_sales(10)]], w := next(client.serials), f"w{w}")
        client.recorder.add(kind="recovery", served=served)

    def files():
        return {"stored": cluster.status()["store"]["data_objects"], "live": len(cluster.sql("FROM sys.files"))}

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: len(set((counts := files()).values())) == 1 and counts, "collection")
    client.recorder.add(kind="collection", **files())
    client.read_history()


def coverage(cluster):
    """What the coordinators have done since they last started, to show that a run reached the paths that it aims at."""
    counters = ("files_reused", "files_stolen", "files_reissued", "shuffled_bytes", "units_redone")
    sums = ", ".join(f"count(*) FILTER ({counter} > 0)" for counter in counters)
    found = Counter(dict(zip(counters, cluster.sql(f"SELECT {sums} FROM sys.queries")[0], strict=True)))
    for node in cluster.nodes("coordinator"):
        with urlopen(f"http://{(node.dir / 'metrics-address').read_text().strip()}/metrics") as page:
            for name, count in re.findall(
                r"^varve_(plans_reused|cube_queries)_total (\d+)", page.read().decode(), re.M
            ):
                found[name] += int(count)
    return dict(found)


def record(folder, seconds, seed, roles=ALL_ROLES, rows=FIRST_ROWS):
    folder.mkdir(parents=True, exist_ok=True)
    recorder = Recorder(folder / "record.jsonl")
    with Cluster(folder / "cluster", **OPTIONS) as cluster, ThreadPoolExecutor(len(JOBS) + 1) as pool:
        first, *clients = (Client(cluster.dsns, recorder, Random(f"{seed} {i}")) for i in range(len(JOBS) + 1))
        with contextlib.closing(first):
            first.set_up(rows)
            tasks = [pool.submit(repeat, *pair) for pair in zip(clients, JOBS, strict=True)]
            tasks.append(pool.submit(watch_for_stalls, recorder))
            try:
                Faults(cluster, recorder, Random(seed)).run(seconds, roles)
            except BaseException:
                cluster.kill_all()  # Or clients would wait for a paused node for ever.
                raise
            finally:
                recorder.stopping.set()
            for task in tasks:
                task.result()
            finish(cluster, first)
            print("Queries with:", coverage(cluster))
    return recorder.events
