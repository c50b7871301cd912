"""Checks every answer against plain DuckDB over the source data, at the version that the reply reported."""

import os
from concurrent.futures import ThreadPoolExecutor

import duckdb

from bench.peers import quoted
from bench.sales import Sales
from bench.traffic import Reply, Rows


class WrongAnswer(Exception):
    pass


class Oracle:
    def __init__(self, data: Sales) -> None:
        self._db = duckdb.connect(config={"threads": 1})
        self._db.execute(f"""
            ATTACH {quoted(data.native_copy)} AS source (READ_ONLY);
            CREATE VIEW stores AS FROM source.stores;
            CREATE VIEW products AS FROM source.products;
            CREATE TABLE loaded AS SELECT *, 0 AS version FROM source.sales LIMIT 0""")
        self._data = data
        self._load_versions: list[int] = []
        self._answers: dict[tuple[str, int], Rows] = {}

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
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            self._answers.update(zip(unknown, pool.map(self._compute, unknown), strict=True))
        for reply, key in answered:
            if reply.rows != self._answers[key]:
                raise WrongAnswer(
                    f"{reply.query.sql}\nat version {reply.version} gave {reply.rows}\ninstead of {self._answers[key]}"
                )

    def _key(self, reply: Reply) -> tuple[str, int]:
        """The query, and the last load that it must see. Peers have no versions, and get no loads."""
        return reply.query.sql, max((v for v in self._load_versions if v <= (reply.version or 0)), default=0)

    def _compute(self, key: tuple[str, int]) -> Rows:
        sql, version = key
        state = f"FROM source.sales UNION ALL SELECT * EXCLUDE (version) FROM loaded WHERE version <= {version}"
        return self._db.cursor().execute(f"WITH sales AS ({state}) {sql}").fetchall()
