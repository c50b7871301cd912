"""The TPC tables and queries that `make tpc-data` generates."""

import itertools
import math
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb

from tests.support.short_cuts import BOTH_WAYS, SHORT_CUTS, USUAL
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
    """Exactly, but for floats, whose last digits depend on the order of a sum. The published quotients are floats."""
    if isinstance(actual, Decimal) and isinstance(expected, str) and actual != round(actual, 6):
        actual = float(actual)
    if isinstance(actual, float) and expected is not None:
        return math.isclose(actual, float(expected), rel_tol=1e-9) or str(actual) == str(expected)
    if isinstance(expected, str):
        return actual == Decimal(expected) if isinstance(actual, Decimal) else str(actual) == expected
    return bool(actual == expected)


def sort_key(row: Sequence[Any]) -> list[str]:
    return [f"{value:.6g}" if isinstance(value, float) else str(value) for value in row]


def in_any_order(rows: Rows) -> Rows:
    return sorted(rows, key=sort_key)


def runs_of_ties(plain: duckdb.DuckDBPyConnection, text: str) -> list[Rows]:
    """Plain DuckDB's answer, cut wherever the query's ORDER BY puts one row before the next."""
    rows = plain.execute(text).fetchall()
    is_ordered = "SELECT json_serialize_sql($1::TEXT)::JSON ->> '$.statements[0].node.modifiers[0].type'"
    if plain.execute(is_ordered, [text]).fetchone() != ("ORDER_MODIFIER",) or not rows:
        return [rows]

    def with_ties_broken(direction: str) -> list[str]:
        keys = "".join(f", {number + 1} {direction}" for number in range(len(rows[0])))
        ordered = re.sub(r"(?i)\s*(LIMIT\s+\d+)?\s*;?\s*\Z", rf"{keys} \1", text, count=1)
        return [str(sort_key(row)) for row in plain.execute(ordered).fetchall()]

    # A run ends where both ways of breaking ties have given the same rows.
    rising, falling = with_ties_broken("ASC NULLS FIRST"), with_ties_broken("DESC NULLS LAST")
    seen_once: Counter[str] = Counter()
    cuts = [0]
    for end, (up, down) in enumerate(zip(rising, falling, strict=True), 1):
        seen_once.update([up])
        seen_once.subtract([down])
        if not any(seen_once.values()) or end == len(rows):
            seen_once.clear()
            cuts.append(end)
    return [rows[start:end] for start, end in itertools.pairwise(cuts)]


def assert_same_runs(actual: Rows, runs: list[Rows]) -> None:
    rest = iter(actual)
    for run in runs:
        assert_same_rows(in_any_order(list(itertools.islice(rest, len(run)))), in_any_order(run))
    assert not list(rest)


def answers(cluster: Cluster, text: str) -> Iterator[Rows]:
    """As planned, with shuffles forced, and with all short cuts forbidden and forced."""
    with cluster.connect() as session:
        for exchange, way in [("off", USUAL), ("shuffle", USUAL), *(("off", way) for way in BOTH_WAYS)]:
            session.execute(f"SET force_exchange = {exchange}; SET {SHORT_CUTS} = '{way}'; SET result_reuse = off")
            yield session.execute(text.encode()).fetchall()


def assert_same_rows(actual: Rows, expected: Rows) -> None:
    assert len(actual) == len(expected)
    for got, wanted in zip(actual, expected, strict=True):
        assert all(same_value(*pair) for pair in zip(got, wanted, strict=True)), f"{got} instead of {wanted}"
