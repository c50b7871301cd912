"""Holds replies against plain DuckDB, over the first rows and the writes up to each reply's version."""

import bisect
import itertools
import math
import random
import re
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import duckdb

from bench.retail.data import WIDE_VIEW, Retailer
from bench.retail.reach import Reach
from bench.retail.traffic import Reply
from bench.retail.writes import Write

type Rows = list[tuple[Any, ...]]

CHECKS_AT_ONCE = 6


class WrongAnswerError(Exception):
    pass


def are_equal(got: Rows, expected: Rows) -> bool:
    def same(a: Any, b: Any) -> bool:  # noqa: ANN401
        return a == b or (float in (type(a), type(b)) and None not in (a, b) and math.isclose(a, b, rel_tol=1e-9))

    return list(map(len, got)) == list(map(len, expected)) and all(
        map(same, itertools.chain(*got), itertools.chain(*expected))
    )


def audit_reading(table: str, sql: str) -> str:
    """DuckDB keeps no versions, so a table stands in for the one that an audit names."""
    return re.sub(r"sales AS s AT \(VERSION => \d+\)", f"{table} AS s", sql)


class Oracle:
    """Reads the source files."""

    def __init__(self, retailer: Retailer) -> None:
        self._db = duckdb.connect(config={"memory_limit": "12GB"})
        self._db.execute("SET GLOBAL parquet_metadata_cache = true")
        self._retailer = retailer
        for table, [file] in retailer.dimension_files().items():
            self._db.read_parquet(str(file)).create(table)
        self._create_facts()
        self._db.execute(f"""
            CREATE TABLE loaded AS FROM first_sales LIMIT 0;
            CREATE TABLE corrected AS FROM loaded;
            CREATE VIEW sales AS
              FROM first_sales ANTI JOIN corrected USING (line_id) UNION ALL FROM loaded
              UNION ALL FROM corrected WHERE NOT is_keyed_by_hand;
            {WIDE_VIEW}""")

    def _create_facts(self) -> None:
        files = self._retailer.table_files()
        self._db.read_parquet(list(map(str, files["sales"]))).create_view("first_sales")
        self._db.read_parquet(list(map(str, files["returns"]))).create("returns")

    def can_afford(self, sql: str) -> bool:
        return True

    def answer(self, sql: str) -> Rows:
        return self._db.cursor().execute(sql).fetchall()

    def apply(self, write: Write) -> None:
        if write.kind == "dimension":
            self._db.execute(write.sql)
            return
        rows = self._db.read_csv(str(write.rows), header=True, all_varchar=True)
        if write.kind == "correction":
            rows.query("fixes", "DELETE FROM corrected WHERE line_id IN (SELECT line_id::BIGINT FROM fixes)")
        rows.insert_into("loaded" if write.kind == "load" else "corrected")

    def check(self, reply: Reply) -> None:
        require_equal(reply, self.answer(audit_reading("first_sales", reply.query.sql)))


class FilelessOracle(Oracle):
    """Makes, for each query, the baskets that it can touch. It can afford those of about `most_lines` lines."""

    def __init__(self, retailer: Retailer, most_lines: float = math.inf) -> None:
        super().__init__(retailer)
        self._most_lines = most_lines

    def _create_facts(self) -> None:
        self._db.execute(f"CREATE TABLE first_sales AS {self._retailer.sales_query('range(0)')}")

    def can_afford(self, sql: str) -> bool:
        return Reach(self._retailer, sql).lines <= self._most_lines

    def answer(self, sql: str) -> Rows:
        # A temporary view is its cursor's own, and hides the empty table, also from the views over that.
        with self._db.cursor() as db:
            db.execute(f"CREATE TEMP VIEW first_sales AS {Reach(self._retailer, sql).sales_query(db)}")
            db.execute(f"CREATE TEMP VIEW returns AS {self._retailer.returns_query('first_sales')}")
            return db.execute(sql).fetchall()


def require_equal(reply: Reply, expected: Rows) -> None:
    got = reply.outcome.rows or []
    if not are_equal(got, expected):
        raise WrongAnswerError(f"At version {reply.outcome.version}: {reply.query.sql}\ngave {got}\nfor {expected}")


def require_fresh(replies: list[Reply], committed: list[Write]) -> None:
    in_time = sorted(committed, key=lambda write: write.acknowledged)
    newest = [0, *itertools.accumulate((write.version or 0 for write in in_time), max)]
    for reply in replies:
        known = newest[bisect.bisect(in_time, reply.outcome.sent, key=lambda write: write.acknowledged)]
        if (reply.outcome.version or 0) < known:
            raise WrongAnswerError(f"Version {reply.outcome.version} was read after {known} was acknowledged")


def check(oracle: Oracle, writes: list[Write], replies: list[Reply], most: int) -> list[Reply]:
    """All replies must be fresh, and equal queries must agree between writes. Up to `most` are computed anew, as many
    of each shape. Returns those. The oracle must be a new one."""
    committed = sorted((write for write in writes if write.version), key=lambda write: write.version or 0)
    versions = [write.version or 0 for write in committed]
    answered = [reply for reply in replies if not reply.outcome.error]
    require_fresh(answered, committed)

    distinct: dict[tuple[int, str], Reply] = {}
    by_shape = defaultdict(list)
    for reply in random.Random(0).sample(answered, len(answered)):
        state = bisect.bisect(versions, reply.outcome.version or 0)
        first = distinct.setdefault((state, reply.query.sql), reply)
        if first is not reply:
            require_equal(reply, first.outcome.rows or [])
        elif oracle.can_afford(reply.query.sql):
            by_shape[reply.query.shape].append((state, reply))
    chosen = list(filter(None, itertools.chain(*itertools.zip_longest(*by_shape.values()))))[:most]

    with ThreadPoolExecutor(CHECKS_AT_ONCE) as pool:
        for state in range(len(committed) + 1):
            list(pool.map(oracle.check, [reply for its_state, reply in chosen if its_state == state]))
            if state < len(committed):
                oracle.apply(committed[state])
    return [reply for _, reply in chosen]
