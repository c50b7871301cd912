"""Subqueries that still fail for rows that do not need them."""

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.xfail(strict=True, raises=psycopg.DataError, reason="bug 337: an uncorrelated subquery runs first")
def test_an_uncorrelated_subquery_in_a_branch_that_no_row_takes(cluster):
    cluster.sql("CREATE TABLE t AS FROM (VALUES (1, 'x'), (3, 'y')) v(n, s)")
    assert cluster.sql("SELECT count(CASE WHEN n * n = 4 THEN (SELECT max(s::INT) FROM t) END) FROM t") == [(0,)]
