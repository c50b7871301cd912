"""Joins that DuckDB itself gets wrong, so their answers are worked out here."""

import pytest


@pytest.fixture(scope="module")
def tables(cluster):
    cluster.sql("CREATE TABLE kept AS SELECT range % 50 AS k, range * 37 % 101 AS x FROM range(600)")
    cluster.sql("CREATE TABLE other AS SELECT range % 40 AS k, 50 + range % 7 AS y FROM range(50000)")
    return [(i % 50, i * 37 % 101) for i in range(600)]


@pytest.mark.parametrize("exchange", ["off", "shuffle", "broadcast"])
@pytest.mark.parametrize("kind", ["SEMI", "ANTI"])
def test_an_inequality_is_judged_for_each_row_with_the_same_key(cluster, tables, kind, exchange):
    expected = sorted((k, x) for k, x in tables if (k < 40 and x > 50) == (kind == "SEMI"))
    with cluster.connect(options=f"-c force_exchange={exchange} -c result_reuse=off") as db:
        found = db.execute(f"SELECT kept.* FROM kept {kind} JOIN other ON kept.k = other.k AND x > y").fetchall()
    assert sorted(found) == expected
