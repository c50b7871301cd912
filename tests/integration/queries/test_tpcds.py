"""All 99 TPC-DS queries give plain DuckDB's answers at scale 0.1."""

import duckdb
import pytest

from tests.support import tpc

CLUSTER_OPTIONS = {"workers": 3, "dialect": "duckdb"}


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


@pytest.mark.parametrize("number", range(1, 100))
def test_agrees_with_duckdb(loaded, plain, number):
    query = tpc.query("tpcds", number)
    expected = tpc.runs_of_ties(plain, query)
    for answer in tpc.answers(loaded, query):
        tpc.assert_same_runs(answer, expected)
