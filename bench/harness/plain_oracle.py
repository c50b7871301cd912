"""Checks every answer against plain DuckDB over the source data."""

import math
import os
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import duckdb

from bench.harness.oracle import WrongAnswer
from bench.harness.traffic import Reply, Rows

# Sums of doubles depend on the order of their terms.
TOLERANCE = 1e-9
# A median of decimals is a double in PostgreSQL's dialect. It may differ in its last bits, but not by a cent.
ROUNDING = 1e-15


def same_value(got: object, expected: object) -> bool:
    if isinstance(expected, float) and isinstance(got, float | Decimal):
        return math.isclose(got, expected, rel_tol=TOLERANCE)
    if isinstance(expected, Decimal) and isinstance(got, float):
        return math.isclose(got, expected, rel_tol=ROUNDING)
    return got == expected


def same_rows(got: Rows, expected: Rows) -> bool:
    return len(got) == len(expected) and all(
        len(row) == len(other) and all(map(same_value, row, other)) for row, other in zip(got, expected, strict=True)
    )


class Oracle:
    def __init__(self, native_copy: Path) -> None:
        self._db = duckdb.connect(native_copy, read_only=True, config={"threads": 1})
        self._db.execute("SET GLOBAL TimeZone = 'UTC'")
        self._answers: dict[str, Rows] = {}

    def check(self, replies: list[Reply]) -> None:
        """A peer's replies, which have no version, are plain DuckDB's already."""
        answered = [(reply.query.sql, reply.rows, reply.version) for reply in replies if reply.rows is not None]
        self._answers = {sql: rows for sql, rows, version in answered if version is None} | self._answers
        unknown = list({sql for sql, _, _ in answered} - self._answers.keys())
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            answers = pool.map(lambda sql: self._db.cursor().execute(sql).fetchall(), unknown)
            self._answers.update(zip(unknown, answers, strict=True))
        for sql, rows, _ in answered:
            if not same_rows(rows, self._answers[sql]):
                raise WrongAnswer(f"{sql}\ngave {rows}\ninstead of {self._answers[sql]}")
