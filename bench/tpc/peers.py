"""The engines that a suite's times are compared with. Each gives a function that answers a query."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path

import duckdb

from bench.harness import clickhouse
from bench.harness.peers import quoted
from tests.support.tpc import Rows

type Engine = Callable[[str], Rows]

# These give the standard's meaning to outer joins and set operations. It keeps nothing that an earlier query computed.
CLICKHOUSE_SETTINGS = """SET join_use_nulls = 1, group_by_use_nulls = 1, intersect_default_mode = 'DISTINCT',
    union_default_mode = 'DISTINCT', joined_subquery_requires_alias = 0, use_query_condition_cache = 0,
    schema_inference_make_columns_nullable = 'auto', max_execution_time = 10, max_memory_usage = 8000000000"""


@contextlib.contextmanager
def open_duckdb(tables: dict[str, Path], threads: int, folder: Path) -> Iterator[Engine]:
    """It reads its own storage, which is faster for it than Parquet."""
    with duckdb.connect(folder / "native.duckdb", config={"threads": threads}) as connection:
        connection.execute("SET enable_progress_bar = false")
        for table, file in tables.items():
            connection.execute(f"CREATE TABLE IF NOT EXISTS {table} AS FROM {quoted(file)}")
        connection.execute("CHECKPOINT")
    # A new instance has nothing in memory, so its first runs compare with Varve's.
    with duckdb.connect(folder / "native.duckdb", config={"threads": threads}) as connection:
        connection.execute("SET enable_progress_bar = false")
        yield lambda query: connection.execute(query).fetchall()


@contextlib.contextmanager
def open_clickhouse(tables: dict[str, Path], threads: int, folder: Path) -> Iterator[Engine]:
    """Its answers are discarded unchecked, since its quotients and averages have other types. A query that it refuses
    raises clickhouse.Refusal."""
    with contextlib.closing(clickhouse.Connection(folder / "clickhouse")) as connection:
        connection.run("CREATE DATABASE IF NOT EXISTS suite")
        connection.run("USE suite")
        connection.run(f"{CLICKHOUSE_SETTINGS}, max_threads = {threads}")
        for table, file in tables.items():
            connection.run(
                f"""CREATE TABLE IF NOT EXISTS {table} ENGINE = MergeTree ORDER BY tuple()
                AS SELECT * FROM file({quoted(file)}) SETTINGS max_execution_time = 0"""
            )
        yield lambda query: connection.run(f"{query.strip().removesuffix(';')}\nFORMAT Null")


PEERS = {"DuckDB": open_duckdb, "ClickHouse": open_clickhouse}
