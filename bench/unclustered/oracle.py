"""Checks answers while tables change: DuckDB over sums by day, of which a sample is held against the plain query."""

import os
import random
import re
from bisect import bisect_right
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from pathlib import Path

import duckdb

from bench.dashboards.dashboards import Query
from bench.harness.oracle import WrongAnswer
from bench.harness.peers import quoted
from bench.harness.traffic import Reply, Rows
from bench.unclustered.shop import DIMENSIONS, Shop
from bench.unclustered.tiles import SHAPES, SLICERS, Shape

# For each shape and state of the dimensions. So few answers are all plain; of more, so many are confirmed.
PLAIN_ANSWERS = 40
DISTINCT = re.compile(r"count\(DISTINCT (\w+)\)")
Key = tuple[Query, int]


class ChangingOracle:
    """Note every write, then check once."""

    def __init__(self, data: Shop) -> None:
        self._db = duckdb.connect(config={"memory_limit": "8GB", "temp_directory": str(data.folder / "spill")})
        self._db.execute(f"ATTACH {quoted(data.native_copy)} AS source (READ_ONLY)")
        for table in DIMENSIONS:
            self._db.execute(f"CREATE {'TABLE' if table == 'products' else 'VIEW'} {table} AS FROM source.{table}")
        self._db.execute("""CREATE TABLE loaded AS SELECT *, 0 AS version FROM source.sales LIMIT 0;
                            CREATE VIEW every_sale AS SELECT *, 0 AS version FROM source.sales UNION ALL FROM loaded""")
        self._loads = [0]
        self._changes = {0: "SELECT 1"}

    def note_load(self, version: int, file: Path) -> None:
        self._db.execute("INSERT INTO loaded SELECT *, $1 FROM read_parquet($2)", [version, str(file)])
        self._loads.append(version)

    def note_change(self, version: int, statement: str) -> None:
        self._changes[version] = statement

    def check(self, replies: list[Reply]) -> None:
        changes = sorted(self._changes)
        for number, change in enumerate(changes, 1):
            self._db.execute(self._changes[change])
            during = [r for r in replies if r.error is None and bisect_right(changes, r.version or 0) == number]
            during.sort(key=lambda reply: reply.query.shape)
            for shape, group in groupby(during, lambda reply: reply.query.shape):
                self._check_shape(SHAPES[shape], list(group))

    def _check_shape(self, shape: Shape, replies: list[Reply]) -> None:
        keys = [(reply.query, self._loads[bisect_right(self._loads, reply.version or 0) - 1]) for reply in replies]
        distinct = list(set(keys))
        plain = random.sample(distinct, min(PLAIN_ANSWERS, len(distinct)))
        answers = self._run({key: self._plain_sql(*key) for key in plain})
        if len(plain) < len(distinct):
            self._sum_by_day(shape, [query for query, _ in distinct])
            summed = self._run({key: self._summed_sql(shape, *key) for key in distinct})
            if any(summed[key] != answers[key] for key in plain):
                raise WrongAnswer(f"the sums by day are wrong for {shape}")
            answers = summed
        for reply, key in zip(replies, keys, strict=True):
            if reply.rows != answers[key]:
                raise WrongAnswer(
                    f"{reply.query.sql}\nat version {reply.version} gave {reply.rows}\ninstead of {answers[key]}"
                )

    def _run(self, statements: dict[Key, str]) -> dict[Key, Rows]:
        self._db.execute("SET threads = 1")
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            rows = pool.map(lambda sql: self._db.cursor().execute(sql).fetchall(), statements.values())
            return dict(zip(statements, rows, strict=True))

    @staticmethod
    def _plain_sql(query: Query, version: int) -> str:
        return f"WITH sales AS (FROM every_sale WHERE version <= {version}) {query.sql}"

    def _sum_by_day(self, shape: Shape, queries: list[Query]) -> None:
        filtered = [shape.chosen_by or "sale_date", "sale_date", *SLICERS, "version"]
        columns = dict.fromkeys([*filtered, *(key.strip() for key in shape.keys.split(","))])
        parts = [DISTINCT.sub(r"\1", measure) + f" AS part{number}" for number, measure in enumerate(shape.measures)]
        self._db.execute(f"""
            SET threads = {len(os.sched_getaffinity(0))};
            CREATE OR REPLACE TABLE sums AS SELECT {", ".join([*columns, *parts])} FROM every_sale {shape.joins}
            WHERE sale_date >= DATE '{min(query.first_day for query in queries)}' GROUP BY ALL ORDER BY 1, sale_date""")

    @staticmethod
    def _summed_sql(shape: Shape, query: Query, version: int) -> str:
        merges = [
            f"count(DISTINCT part{number})" if DISTINCT.match(measure) else f"sum(part{number})"
            for number, measure in enumerate(shape.measures)
        ]
        where = f"{(query.parameters or {})['where']} AND version <= {version}"
        return shape.sql(shape.key_names, merges, "sums", where)
