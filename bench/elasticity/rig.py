"""What the runs share: loaded clusters with empty caches, and checked traffic."""

import random
import shutil
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from bench.dashboards import dashboards, sales
from bench.dashboards.dashboards import Query
from bench.harness import traffic
from bench.harness.oracle import Oracle
from bench.harness.report import print_run
from bench.harness.varve_cluster import Varve, new_cluster, watch_usage
from tools.local_cluster import Cluster

type Queries = Callable[[str], Iterable[Query]]

# So that the dashboards' months alone have about three files for each of 96 workers.
FILES_A_YEAR = 814
DAY_FILES = 64
CLIENTS_PER_CORE = 2


def load_year(cluster: Cluster, data: sales.Sales) -> None:
    days = data.table_files()["sales"]
    cluster.load("sales", days[0])
    options = f"cluster_by = '{sales.SORT_ORDER}', file_rows = {data.rows // FILES_A_YEAR}, auto_compact = false"
    cluster.sql(f"ALTER TABLE sales SET ({options})")
    cluster.load("sales", *days[1:])


def load_days(cluster: Cluster, data: sales.Sales) -> None:
    """Only the last days, each as one file."""
    first, *rest = data.table_files()["sales"][-DAY_FILES:]
    cluster.load("sales", first)
    cluster.sql("ALTER TABLE sales SET (auto_compact = false)")
    for day in rest:
        cluster.load("sales", day)


def load_recent(cluster: Cluster, data: sales.Sales) -> None:
    """Only the days that the dashboards read, in files of the default size."""
    days = data.table_files()["sales"][-(dashboards.LONGEST_WINDOW + dashboards.WINDOW_ENDS) :]
    cluster.load("sales", days[0])
    cluster.sql(f"ALTER TABLE sales SET (cluster_by = '{sales.SORT_ORDER}')")
    cluster.load("sales", *days[1:])


LAYOUTS = {"year": load_year, "days": load_days, "recent": load_recent}


def drawn_from(queries: list[Query]) -> Queries:
    def draw(seed: str) -> Iterator[Query]:
        rng = random.Random(seed)
        while True:
            yield rng.choice(queries)

    return draw


def cached_bytes(cluster: Cluster) -> int:
    return int(cluster.sql("SELECT sum(cache_bytes) FROM sys.workers")[0][0])


@dataclass
class Rig:
    folder: Path
    cores: list[int]
    data: sales.Sales
    oracle: Oracle
    seconds: float
    seed: str
    workers: int | None
    rate: float | None
    settings: tuple[str, ...]

    def varve(self, cluster: Cluster) -> Varve:
        return Varve(tuple(cluster.dsns), ("result_reuse = off", *self.settings))

    def table_bytes(self, layout: str) -> int:
        """Loads the cluster if that has not been done."""
        note = self.folder / layout / f"loaded-{self.data.rows}"
        if not note.exists():
            shutil.rmtree(note.parent, ignore_errors=True)
            with new_cluster(note.parent, self.cores) as cluster:
                for table in ("stores", "products"):
                    cluster.load(table, *self.data.table_files()[table])
                LAYOUTS[layout](cluster, self.data)
                note.write_text(str(cluster.sql("SELECT sum(bytes) FROM sys.files WHERE table_name = 'sales'")[0][0]))
        return int(note.read_text())

    @contextmanager
    def cluster(self, layout: str, workers: int, cache_bytes: int = 2**30) -> Iterator[Cluster]:
        self.table_bytes(layout)
        self._remove_caches(layout)
        options = {"workers": workers, "coordinators": 2, "cache_size": f"{cache_bytes // 1024}kB"}
        with new_cluster(self.folder / layout, self.cores, **options) as cluster:
            cluster.wait_for_workers(workers)
            yield cluster
        self._remove_caches(layout)

    def _remove_caches(self, layout: str) -> None:
        for cache in (self.folder / layout).glob("worker-*/data"):
            shutil.rmtree(cache)

    def closed_loop(self, cluster: Cluster, title: str, queries: Queries, seconds: float) -> float:
        """Gives the queries a second."""
        with watch_usage(cluster) as usage:
            clients = CLIENTS_PER_CORE * len(self.cores)
            replies = traffic.closed_loop(self.varve(cluster), clients, seconds, f"{self.seed}/{title}", queries)
        self.oracle.check(replies)
        print_run(title, replies, seconds, usage)
        return sum(reply.error is None for reply in replies) / seconds

    def warm_up(self, cluster: Cluster, queries: Iterable[Query]) -> None:
        """Runs each different query once, so the caches hold what this traffic reads and no more."""
        engine, distinct = self.varve(cluster), list(dict.fromkeys(queries))
        clients = len(self.cores)
        replies = traffic.closed_loop(engine, clients, 3600, "", lambda seed: distinct[int(seed[1:]) :: clients])
        self.oracle.check(replies)
