"""The same table in Varve and in DuckDB, and the means to time a statement on both."""

import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import duckdb

from bench.dashboards.sales import Sales
from bench.harness.contest import pinned
from bench.harness.oracle import WrongAnswer
from bench.harness.peers import quoted
from bench.harness.traffic import Rows
from tools.local_cluster import Cluster, Connection

SMALL_REPEATS = 15
LARGE_REPEATS = 3
FINGERPRINT = "count(*), sum(sale_id), sum(quantity), sum(revenue), sum(cost), count(promo_code), max(sold_at)"


def seconds_of(action: Callable[[], object]) -> float:
    start = time.perf_counter()
    action()
    return time.perf_counter() - start


def median_seconds(action: Callable[[], object], repeats: int) -> float:
    return statistics.median(seconds_of(action) for _ in range(repeats))


def print_line(what: str, rows: int | None, ours: float, theirs: float | None = None) -> None:
    cells = ("" if s is None else f"{1000 * s:,.{1 if s < 0.01 else 0}f}" for s in (ours, theirs))
    print(f"| {what} | {'' if rows is None else f'{rows:,}'} | {' | '.join(cells)} |")


def expect(what: str, got: object, expected: object) -> None:
    if got != expected:
        raise WrongAnswer(f"{what} gave {got} instead of {expected}")


@dataclass
class Rig:
    cluster: Cluster
    cores: list[int]
    peer: duckdb.DuckDBPyConnection
    data: Sales
    files: list[Path]

    @cached_property
    def session(self) -> Connection:
        connection = self.cluster.connect(prepare_threshold=None)
        connection.execute("SET result_reuse = off")
        return connection

    def ours(self, sql: str) -> Rows:
        """Gives the rows, or else how many were changed, as DuckDB does."""
        cursor = self.session.execute(sql.encode())
        return cursor.fetchall() if cursor.description else [(cursor.rowcount,)]

    def theirs(self, sql: str) -> Rows:
        with pinned(self.cores):
            return self.peer.execute(sql).fetchall()

    @property
    def version(self) -> int:
        return int(self.session.info.parameter_status("varve.version") or "")

    def load(self) -> None:
        ours = seconds_of(lambda: self.cluster.load("sales", *self.files))
        source = f"read_parquet([{', '.join(map(quoted, self.files))}])"
        theirs = seconds_of(lambda: self.theirs(f"CREATE TABLE sales AS FROM {source}"))
        print_line("`varve load` of Parquet files", self.check_table("sales"), ours, theirs)

    def check_table(self, table: str) -> int:
        """Gives its number of rows."""
        sql = f"SELECT {FINGERPRINT} FROM {table}"
        expect(sql, self.ours(sql), expected := self.theirs(sql))
        return int(expected[0][0])

    def compare(self, what: str, statements: list[str], rows: int | None = None) -> None:
        """Times each statement on both. Without `rows`, they are writes, which say how many they changed."""
        ours, theirs = [], []
        for sql in statements:
            start = time.perf_counter()
            got = self.ours(sql)
            middle = time.perf_counter()
            expected = self.theirs(sql)
            theirs.append(time.perf_counter() - middle)
            ours.append(middle - start)
            expect(sql, got, expected)
        print_line(what, got[0][0] if rows is None else rows, statistics.median(ours), statistics.median(theirs))
