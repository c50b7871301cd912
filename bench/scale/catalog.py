"""A table of up to millions of files. The first are real; the rest are catalog entries that no query reads."""

import json
import shutil
import subprocess
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any
from xml.etree import ElementTree

import psycopg

from bench.scale import planning
from bench.scale.processes import memory_mb
from bench.scale.tables import Questions, Table
from bench.scale.users import Users, spread
from tests.support.s3 import stand_in_request
from tools.local_cluster import Cluster, wait_until

SALES = Table("sales", 2_000)
FILES_PER_COMMIT = 13
# As in synthetic_files.h.
SYNTHETIC_ROWS = 5_000_000
READS_A_SECOND = 200
KEYS_PER_DELETE = 1_000
# Reads are also counted for this long on either side of a statement.
MARGIN_S = 1


class SyntheticFiles:
    """Drives scale_client, which commits through the metadata replicas and follows their log."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        command = [cluster.binary.with_name("scale_client"), cluster.dir]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def close(self) -> None:
        self.process.communicate()

    def request(self, *words: object) -> Any:  # noqa: ANN401
        assert self.process.stdin and self.process.stdout
        print(*words, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def count(self) -> int:
        [(rows,)] = self.cluster.sql("SELECT row_count FROM sys.tables WHERE table_name = 'sales'")
        return int(rows) // SYNTHETIC_ROWS

    def add(self, files: int, per_commit: int, writers: int) -> None:
        self.request("fill", first := self.count(), first + files, per_commit, writers)

    def prune(self, kept: int, repeats: int) -> str:
        return spread(self.request("prune", 0, self.count(), kept, repeats))


def version(cluster: Cluster) -> int:
    return int(cluster.sql("SHOW varve.version")[0][0])


def newest_slot(cluster: Cluster, folder: str, after: int) -> int:
    """In the name of a key under meta/`folder`, or `after` if none is newer."""
    prefix = f"db/meta/{folder}/"
    query = {"list-type": "2", "prefix": prefix, "start-after": f"{prefix}{after + 1:020}"[:-1]}
    try:
        page = stand_in_request(cluster, "GET", "/varve", parameters=query)
    except OSError:
        return newest_slot(cluster, folder, after)
    names = (key.text or "" for key in ElementTree.fromstring(page).iterfind("{*}Contents/{*}Key"))
    return max([after, *(int(name.removeprefix(prefix)[:20]) for name in names)])


def small_commits(cluster: Cluster, table: Table) -> str:
    millis = []
    with cluster.connect() as connection:
        for _ in range(40):
            start = time.monotonic()
            connection.execute(table.small_insert().encode())
            millis.append(1000 * (time.monotonic() - start))
    return spread(millis)


def report_memory(cluster: Cluster) -> None:
    nodes = [*cluster.nodes("meta"), *cluster.nodes("coordinator")]
    sizes = (f"{node.name} {memory_mb(node.pid)} ({memory_mb(node.pid, 'VmHWM')})" for node in nodes)
    print("  resident MB (peak):", ", ".join(sizes))


def restart_empty(cluster: Cluster, name: str, serves: Callable[[], bool]) -> None:
    folder = cluster.node(name).dir
    cluster.kill(name)
    shutil.rmtree(folder)
    start = time.monotonic()
    cluster.start_node(name)
    wait_until(serves, f"{name} to serve")
    print(f"  {name} serves {time.monotonic() - start:.1f} s after a start with an empty disk")


def restart_nodes(cluster: Cluster) -> None:
    def answers() -> bool:
        question = SALES.question(0, 10)
        try:
            return cluster.sql(question.sql) == question.rows
        except psycopg.OperationalError:
            return False

    restart_empty(cluster, "meta-2", lambda: "serving the metadata log" in cluster.node("meta-2").log())
    restart_empty(cluster, "coordinator-0", answers)


def measure_size(cluster: Cluster, synthetic: SyntheticFiles, first_version: int) -> None:
    print(f"{synthetic.count():,} synthetic files, {version(cluster):,} versions")
    for kept, repeats in ((10, 4000), (1_000, 1000), (min(100_000, synthetic.count() // 2), 40)):
        print(f"  pin, prune and assign {kept:,} files: {synthetic.prune(kept, repeats)}")
    planning.measure(cluster)
    with closing(Users(cluster.dsns, 32, READS_A_SECOND)) as users:
        users.ask_for(1, Questions(SALES, (SALES.files,)), 3)
        questions = Questions(SALES, past=(first_version, version(cluster)))
        print(f"  whole queries on 10 files: {users.ask_for(5, questions, READS_A_SECOND).summary()}")
    empty = Table(f"empty_{version(cluster)}", 0)
    empty.create(cluster)
    print(f"  one-row INSERT: {small_commits(cluster, SALES)}; on an empty table: {small_commits(cluster, empty)}")
    report_memory(cluster)
    restart_nodes(cluster)
    report_memory(cluster)


def reads_during_checkpoint(cluster: Cluster, synthetic: SyntheticFiles, users: Users) -> None:
    """Hundreds of commits a second bring one about."""
    last = newest_slot(cluster, "parts", 0)
    times: list[float] = []

    def watch() -> None:
        slot = wait_until(lambda: (new := newest_slot(cluster, "parts", last)) > last and new, "a checkpoint", 600)
        times.append(time.monotonic())
        wait_until(lambda: newest_slot(cluster, "checkpoints", last) >= slot, "the checkpoint's end")
        times.append(time.monotonic())

    with users.asking(Questions(SALES), READS_A_SECOND) as record, ThreadPoolExecutor(1) as pool:
        start, first_version, watcher = time.monotonic(), version(cluster), pool.submit(watch)
        while not watcher.done():
            synthetic.add(1000, per_commit=1, writers=100)
        watcher.result()
        rate = (version(cluster) - first_version) / (time.monotonic() - start)
        time.sleep(MARGIN_S)
    print(f"  {rate:.0f} commits a second: {record.between(start, times[0] - MARGIN_S).summary()}")
    during = record.between(times[0] - MARGIN_S, times[1] + MARGIN_S)
    print(f"  the same, and a checkpoint of {times[1] - times[0]:.1f} s: {during.summary()}")


def reads_during(cluster: Cluster, users: Users, statement: str, until: Callable[[], bool] = lambda: True) -> None:
    with users.asking(Questions(SALES), READS_A_SECOND) as record:
        time.sleep(MARGIN_S)
        start = time.monotonic()
        cluster.sql(statement)
        wait_until(until, f"the effect of {statement}", 180)
        elapsed = time.monotonic() - start
        time.sleep(MARGIN_S)
    print(f"  {statement} ({elapsed:.2f} s): {record.summary()}")


def measure_upkeep(cluster: Cluster, synthetic: SyntheticFiles) -> None:
    """Ends the table's past."""
    print("Queries on 10 files during")
    with closing(Users(cluster.dsns, 256, READS_A_SECOND)) as users:
        users.ask_for(1, Questions(SALES, (SALES.files,)), 3)
        reads_during(cluster, users, "SELECT 'nothing'")
        reads_during(cluster, users, "CREATE TABLE trial CLONE sales")
        reads_during_checkpoint(cluster, synthetic, users)
        whole = version(cluster)
        for target in (whole - 1000, whole // 2, whole):
            reads_during(cluster, users, f"RESTORE TABLE sales TO VERSION {target}")
        report_memory(cluster)
        cluster.sql("ALTER TABLE trial SET (retention = '0s')")
        cluster.sql("DROP TABLE trial")
        files = synthetic.count()
        reads_during(
            cluster, users, f"DELETE FROM sales WHERE order_id BETWEEN 0 AND {files // 8 * SYNTHETIC_ROWS - 1}"
        )
        reads_during(cluster, users, "DELETE FROM sales WHERE store < 50")
        doomed = files - synthetic.count()
        print(f"  which removed {doomed:,} files. Until the store has been told to delete as many:")
        requests = cluster.status()["store"]["deletes"] + doomed // KEYS_PER_DELETE
        expire = "ALTER TABLE sales SET (retention = '0s')"
        reads_during(cluster, users, expire, lambda: cluster.status()["store"]["deletes"] >= requests)
    report_memory(cluster)


def run(cluster: Cluster, sizes: Sequence[int], upkeep: bool) -> None:
    SALES.create(cluster)
    [(first_version,)] = cluster.sql("SELECT _loaded_version FROM sales WHERE order_id = -1")
    with closing(SyntheticFiles(cluster)) as synthetic:
        for size in sizes:
            start = time.monotonic()
            synthetic.add(missing := max(size - synthetic.count(), 0), FILES_PER_COMMIT, writers=400)
            print(f"Committed {missing:,} files in {time.monotonic() - start:.0f} s")
            measure_size(cluster, synthetic, first_version)
        if upkeep:
            measure_upkeep(cluster, synthetic)
