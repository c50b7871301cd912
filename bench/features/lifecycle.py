"""Starting, stopping, connecting and looking around."""

import subprocess
from collections.abc import Callable
from functools import partial

from bench.features.rig import LARGE_REPEATS, SMALL_REPEATS, Rig, median_seconds, print_line, seconds_of
from bench.harness.varve_cluster import new_cluster

SYS_TABLES = ["sys.tables", "sys.files", "sys.history", "sys.workers", "information_schema.columns"]


def sessions(rig: Rig) -> None:
    def psql(command: str) -> None:
        subprocess.run(["psql", "-X", rig.cluster.dsn, "-c", command], check=True, capture_output=True)

    actions: dict[str, Callable[[], object]] = {
        "Connect with psycopg": lambda: rig.cluster.connect().close(),
        "`psql -c 'SELECT 1'`": partial(psql, "SELECT 1"),
        "`varve sql -c 'SELECT 1'`": partial(rig.cluster.varve, "sql", "-c", "SELECT 1"),
        "`varve status`": rig.cluster.status,
        "`SELECT 1`": partial(rig.ours, "SELECT 1"),
        **{f"`{table}`": partial(rig.ours, f"FROM {table}") for table in SYS_TABLES},
    }
    for what, action in actions.items():
        print_line(what, None, median_seconds(action, SMALL_REPEATS))


def restarts(rig: Rig) -> None:
    for _ in range(LARGE_REPEATS):
        print_line("`varve down`", None, seconds_of(rig.cluster.down))
        print_line("`varve up` again", None, seconds_of(rig.cluster.up))
    for workers in (2, 32):
        cluster = new_cluster(rig.cluster.dir / f"new-{workers}", rig.cores, workers=workers)
        try:
            print_line(f"`varve up` of a new cluster, {workers} workers", None, seconds_of(cluster.up))
            print_line(f"`varve down`, {workers} workers", None, seconds_of(cluster.down))
        finally:
            cluster.close()
