"""The sales of the last 120 days, all of which the dashboards read. Coordinators make the rows from the seed."""

import queue
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

from bench.dashboards import sales
from bench.dashboards.dashboards import LONGEST_WINDOW, WINDOW_ENDS
from tools.local_cluster import Cluster

DAYS = WINDOW_ENDS + LONGEST_WINDOW
FIRST_DAY = sales.LAST_DAY - timedelta(DAYS - 1)
SEED = 1
# A day of fewer rows would make a file under 100 MB, which compaction would merge with others.
FULL_FILE_ROWS = 5_000_000
# At a billion rows, five of these days' six files are full; of one day's two, only one.
DAYS_A_LARGE_INSERT = 3


@dataclass(frozen=True)
class Data:
    """`folder` keeps the dimensions, the small loads and the oracle's sums."""

    folder: Path
    rows: int

    @property
    def source(self) -> sales.Sales:
        return sales.Sales(self.folder, self.rows, SEED)

    def day_query(self, day: int) -> str:
        """Its rows come in any order."""
        first, end = (self.rows * number // DAYS for number in (day, day + 1))
        query = sales.sales_query(SEED, first, end - first, f"'{FIRST_DAY + timedelta(day)}'")
        return query.rpartition("ORDER BY")[0]

    def loads_in(self, cluster: Cluster, table: str) -> int:
        """How many of the small loads earlier runs have added."""
        [(rows,)] = cluster.sql("SELECT row_count FROM sys.tables WHERE table_name = %s", [table])
        loads, rest = divmod(int(rows) - self.rows, sales.LOAD_ROWS)
        if loads < 0 or rest:
            raise SystemExit(f"The table {table} has {rows:,} rows, so it was not prepared with --rows {self.rows}.")
        return loads

    def fill(self, cluster: Cluster) -> None:
        """Each coordinator writes a few days at a time, so more of them are quicker. A second call resumes."""
        if not cluster.sql("SELECT 1 FROM sys.tables WHERE table_name = 'sales'"):
            for table, file in self.source.dimension_files().items():
                cluster.sql(f"DROP TABLE IF EXISTS {table}")
                cluster.load(table, file)
            cluster.sql(f"CREATE TABLE sales AS FROM ({self.day_query(0)}) LIMIT 0")
        cluster.sql(f"ALTER TABLE sales SET (cluster_by = '{sales.SORT_ORDER}', auto_compact = false)")
        day_rows = -(-self.rows // DAYS)
        step = 1 if day_rows < FULL_FILE_ROWS else DAYS_A_LARGE_INSERT
        if step == 1:
            cluster.sql(f"ALTER TABLE sales SET (file_rows = {day_rows})")
        present = {(day - FIRST_DAY).days for (day,) in cluster.sql("SELECT DISTINCT sale_date FROM sales")}
        free: queue.Queue[int] = queue.Queue()
        for coordinator in range(len(cluster.dsns)):
            free.put(coordinator)

        def insert(first: int) -> None:
            days = " UNION ALL ".join(f"({self.day_query(day)})" for day in range(first, first + step))
            coordinator = free.get()
            try:
                with cluster.connect(coordinator) as db:
                    db.execute("SET dialect = duckdb")  # PostgreSQL's exact powers would take 250 µs a row.
                    db.execute(f"INSERT INTO sales FROM ({days})".encode())
            finally:
                free.put(coordinator)

        with ThreadPoolExecutor(len(cluster.dsns)) as pool:
            list(pool.map(insert, sorted(set(range(0, DAYS, step)) - present)))
        cluster.sql("ALTER TABLE sales SET (auto_compact = true)")
