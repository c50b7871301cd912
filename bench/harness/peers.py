"""DuckDB as a peer, with its best settings for many small queries: one thread, and one connection for each core."""

from dataclasses import dataclass
from datetime import timedelta
from functools import cache
from pathlib import Path

import duckdb

from bench.dashboards.dashboards import Query
from bench.dashboards.sales import Sales
from bench.harness.traffic import Client, Rows


@cache
def shared_instance(database: Path | None) -> duckdb.DuckDBPyConnection:
    db = duckdb.connect(database or ":memory:", read_only=database is not None, config={"threads": 1})
    db.execute("SET GLOBAL parquet_metadata_cache = true")
    return db


def quoted(path: Path) -> str:
    return "'" + str(path).replace("'", "''") + "'"


@dataclass(frozen=True)
class DuckDBNative:
    database: Path
    name: str = f"DuckDB {duckdb.__version__}, own storage"

    def connect(self, number: int) -> Client:
        db = shared_instance(self.database).cursor()
        return lambda query: (db.execute(query.sql).fetchall(), None)


@dataclass(frozen=True)
class DuckDBOnParquet:
    """Handed only the files of the query's days."""

    data: Sales
    name: str = f"DuckDB {duckdb.__version__} on Parquet"

    def connect(self, number: int) -> Client:
        db = shared_instance(None).cursor()
        for table in ("stores", "products"):
            db.execute(f"CREATE TEMP VIEW {table} AS FROM read_parquet({quoted(self.data.table_files()[table][0])})")

        def run(query: Query) -> tuple[Rows, None]:
            days = (query.first_day + timedelta(n) for n in range((query.last_day - query.first_day).days + 1))
            files = ", ".join(quoted(self.data.day_file(day)) for day in days)
            return db.execute(f"WITH sales AS (FROM read_parquet([{files}])) {query.sql}").fetchall(), None

        return run
