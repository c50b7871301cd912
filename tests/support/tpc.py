"""The TPC tables and queries that `make tpc-data` generates."""

import math
from collections.abc import Iterator, Sequence
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb

from tools.local_cluster import Cluster

type Rows = Sequence[Sequence[Any]]

DATA = Path(__file__).resolve().parents[2] / ".deps/tpc-data"


def tables(suite: str) -> dict[str, Path]:
    files = sorted((DATA / suite).glob("*.parquet"))
    assert files, "the TPC data is missing: run `make tpc-data`"
    return {file.stem: file for file in files}


def load(cluster: Cluster, suite: str, file_rows: int | None = None) -> None:
    for table, file in tables(suite).items():
        relation = duckdb.read_parquet(str(file))
        columns = ", ".join(f"{name} {kind}" for name, kind in zip(relation.columns, relation.types, strict=True))
        cluster.sql(f"CREATE TABLE {table} ({columns})")
        if file_rows:
            cluster.sql(f"ALTER TABLE {table} SET (file_rows = {file_rows})")
        cluster.load(table, file)


def query(suite: str, number: int) -> str:
    # One query names a subquery AT, which has been a keyword since the generator was built.
    return (DATA / suite / f"{number}.sql").read_text().replace(") AT,", ") morning,")


def same_value(actual: object, expected: Any) -> bool:
    """Exactly, but for floating-point numbers, whose last digits depend on the order of a sum."""
    if isinstance(actual, float) and expected is not None:
        return math.isclose(actual, float(expected), rel_tol=1e-9) or str(actual) == str(expected)
    if isinstance(expected, str):
        return actual == Decimal(expected) if isinstance(actual, Decimal) else str(actual) == expected
    return bool(actual == expected)


def in_any_order(rows: Rows) -> Rows:
    """Many of the queries leave ties in their ORDER BY."""
    return sorted(rows, key=lambda row: [f"{value:.6g}" if isinstance(value, float) else str(value) for value in row])


def answers(cluster: Cluster, text: str) -> Iterator[Rows]:
    """As planned, and with shuffles forced."""
    with cluster.connect() as session:
        for exchange in ("off", "shuffle"):
            session.execute(f"SET force_exchange = '{exchange}'; SET result_reuse = off")
            yield session.execute(text.encode()).fetchall()


def assert_same_rows(actual: Rows, expected: Rows) -> None:
    assert len(actual) == len(expected)
    for got, wanted in zip(actual, expected, strict=True):
        assert all(same_value(*pair) for pair in zip(got, wanted, strict=True)), f"{got} instead of {wanted}"
