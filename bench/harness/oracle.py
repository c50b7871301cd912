"""Checks every answer against plain DuckDB over the source data, at the version that the reply reported."""

import os
import random
from bisect import bisect_right
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import duckdb

from bench.dashboards.daily_sums import DailySums
from bench.dashboards.dashboards import Query
from bench.dashboards.sales import LAST_DAY, LATEST_ARRIVAL_DAYS, Sales
from bench.harness.peers import quoted
from bench.harness.traffic import Reply, Rows

# More new answers than this come from sums by day. As many are held against plain ones, and a tenth as many in each
# later run.
PLAIN_ANSWERS = 1000
EARLIEST_LOADED_DAY = LAST_DAY - timedelta(LATEST_ARRIVAL_DAYS)
Key = tuple[Query, int]


class WrongAnswer(Exception):
    pass


class Oracle:
    def __init__(self, data: Sales) -> None:
        self._db = duckdb.connect(config={"threads": 1, "memory_limit": "8GB"})
        self._db.execute(f"""
            ATTACH {quoted(data.native_copy)} AS source (READ_ONLY);
            CREATE VIEW stores AS FROM source.stores;
            CREATE VIEW products AS FROM source.products;
            CREATE TABLE loaded AS SELECT *, 0 AS version FROM source.sales LIMIT 0""")
        self._data = data
        self._load_versions: list[int] = []
        self._answers: dict[Key, Rows] = {}
        self._sums: DailySums | None = None

    @property
    def loads(self) -> int:
        return len(self._load_versions)

    def note_load(self, version: int) -> None:
        """The next of the data's load files was committed as `version`."""
        path = str(self._data.load_file(self.loads))
        self._db.execute("INSERT INTO loaded SELECT *, $1 FROM read_parquet($2)", [version, path])
        self._load_versions.append(version)

    def check(self, replies: list[Reply]) -> None:
        answered = [(reply, self._key(reply)) for reply in replies if reply.error is None]
        unknown = list({key for _, key in answered} - self._answers.keys())
        self._learn(unknown)
        for reply, key in answered:
            if reply.rows != self._answers[key]:
                raise WrongAnswer(
                    f"{reply.query.sql}\nat version {reply.version} gave {reply.rows}\ninstead of {self._answers[key]}"
                )

    def expected(self, reply: Reply) -> Rows:
        return self._compute(self._key(reply))

    def _learn(self, keys: list[Key]) -> None:
        many = len(keys) > PLAIN_ANSWERS or self._sums
        summed = [key for key in keys if DailySums.covers(key[0])] if many else []
        confirming = min(PLAIN_ANSWERS // 10 if self._sums else PLAIN_ANSWERS, len(summed))
        plain = [*(set(keys) - set(summed)), *random.sample(summed, confirming)]
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            if summed:
                sums = self._sums = self._sums or DailySums(self._db)
                sums.catch_up()
                self._answers.update(zip(summed, pool.map(lambda key: sums.answer(*key), summed), strict=True))
            for key, rows in zip(plain, pool.map(self._compute, plain), strict=True):
                if self._answers.setdefault(key, rows) != rows:
                    raise WrongAnswer(f"the sums by day are wrong for {key}")

    def _key(self, reply: Reply) -> Key:
        """The query, and the last load that it must see. Peers have no versions, and get no loads."""
        loads = bisect_right(self._load_versions, reply.version or 0)
        if reply.query.parameters and reply.query.last_day < EARLIEST_LOADED_DAY:
            return reply.query, 0
        return reply.query, self._load_versions[loads - 1] if loads else 0

    def _compute(self, key: Key) -> Rows:
        query, version = key
        state = f"FROM source.sales UNION ALL SELECT * EXCLUDE (version) FROM loaded WHERE version <= {version}"
        return self._db.cursor().execute(f"WITH sales AS ({state}) {query.sql}").fetchall()
