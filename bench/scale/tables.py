"""Tables of many tiny real files, whose every answer is known in advance."""

import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from itertools import accumulate

from bench.scale.users import Question
from tools.local_cluster import Cluster

ROWS_PER_FILE = 4
FILES_PER_INSERT = 5_000
# The columns of synthetic_files.h, as expressions over a row's number. Order IDs are negative, so that no query on the
# real files keeps a synthetic one.
COLUMNS = {
    "order_id": "-i",
    "day": "DATE '2000-01-01'",
    "store": "i % 1000 + 20000",
    **{f"code_{n}": f"i % {10 * n} + 1" for n in range(4, 10)},
    "cents": "i * i % 1000003",
    **{f"key_{n}": f"i * {n}" for n in range(11, 16)},
    **{f"price_{n}": f"i / {n}" for n in range(16, 19)},
    **{f"name_{n}": f"'name ' || i % {n}" for n in range(19, 21)},
}


def rows_sql(first: int, end: int) -> str:
    columns = ", ".join(f"{expression} AS {name}" for name, expression in COLUMNS.items())
    return f"SELECT {columns} FROM range({first}, {end}) t(i)"


@cache
def cents_through(rows: int) -> list[int]:
    return list(accumulate(i * i % 1000003 for i in range(rows + 1)))


@dataclass(frozen=True)
class Table:
    name: str
    files: int

    def create(self, cluster: Cluster, inserts_at_once: int = 1) -> None:
        if cluster.sql("SELECT 1 FROM sys.tables WHERE table_name = %s", [self.name]):
            return
        cluster.sql(f"CREATE TABLE {self.name} AS {rows_sql(0, 0)}")
        options = f"file_rows = {ROWS_PER_FILE}, auto_compact = false, cluster_by = 'order_id'"
        cluster.sql(f"ALTER TABLE {self.name} SET ({options})")

        def insert(first: int) -> None:
            end = min(first + FILES_PER_INSERT, self.files)
            rows = rows_sql(first * ROWS_PER_FILE + 1, end * ROWS_PER_FILE + 1)
            cluster.sql(f"INSERT INTO {self.name} {rows}", coordinator=first // FILES_PER_INSERT % len(cluster.dsns))

        with ThreadPoolExecutor(inserts_at_once) as pool:
            list(pool.map(insert, range(0, self.files, FILES_PER_INSERT)))

    def small_insert(self) -> str:
        """Of one row that no question counts."""
        row = self.files * ROWS_PER_FILE + 1
        return f"INSERT INTO {self.name} {rows_sql(row, row + 1)}"

    def question(self, first_file: int, files: int, version: int | None = None) -> Question:
        low, high = first_file * ROWS_PER_FILE, (first_file + files) * ROWS_PER_FILE
        cents = cents_through(self.files * ROWS_PER_FILE)
        past = "" if version is None else f" AT (VERSION => {version})"
        sql = f"SELECT count(*), sum(cents) FROM {self.name}{past} WHERE order_id BETWEEN {-high} AND {-low - 1}"
        return Question(sql, [(high - low, cents[high] - cents[low])])


@dataclass(frozen=True)
class Questions:
    """Each reads a random stretch of files, of one of the lengths. With `past`, half read a version in that range."""

    table: Table
    lengths: tuple[int, ...] = (10,)
    past: tuple[int, int] | None = None

    def __call__(self, chance: random.Random) -> Question:
        files = chance.choice(self.lengths)
        version = chance.randint(*self.past) if self.past and chance.random() < 0.5 else None
        return self.table.question(chance.randint(0, self.table.files - files), files, version)
