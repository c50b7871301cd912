"""All 99 TPC-DS queries give plain DuckDB's answers at scale 0.1."""

import duckdb
import pytest

from tests.support import tpc

CLUSTER_OPTIONS = {"workers": 3}


@pytest.fixture(scope="module")
def plain():
    with duckdb.connect(config={"threads": 2}) as database:
        for table, file in tpc.tables("tpcds").items():
            database.read_parquet(str(file)).create(table)
        yield database


@pytest.fixture(scope="module")
def loaded(cluster):
    tpc.load(cluster, "tpcds", file_rows=40_000)
    return cluster


def in_any_order(rows):
    """Many of the queries leave ties in their ORDER BY."""
    return sorted(rows, key=lambda row: [f"{value:.6g}" if isinstance(value, float) else str(value) for value in row])


@pytest.mark.parametrize("number", range(1, 100))
def test_agrees_with_duckdb(loaded, plain, number):
    query = tpc.query("tpcds", number)
    tpc.assert_same_rows(in_any_order(loaded.sql(query)), in_any_order(plain.execute(query).fetchall()))
