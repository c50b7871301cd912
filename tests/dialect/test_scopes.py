"""A name that PostgreSQL refuses in a subquery reads no other column here."""

import pytest

from tests.integration.access.bound_sessions import outcome

CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.parametrize(
    ("query", "due"),
    [
        ("SELECT (SELECT t.n FROM u t) FROM t", "42703"),
        ("SELECT (SELECT (SELECT t.n) FROM u t) FROM t", "42703"),
        ("SELECT (SELECT n FROM u t) FROM t", [7]),
        ("SELECT (SELECT k FROM u t, (SELECT t.n AS k) v) FROM t", [7]),
        ("SELECT g FROM t GROUP BY g HAVING (SELECT n) > 1", "42803"),
        ("SELECT g FROM t GROUP BY g HAVING (SELECT sum((SELECT n) + z) FROM u) > 1", "42803"),
    ],
)
def test_a_subquery_sees_only_what_it_does_in_postgres(cluster, query, due):
    with cluster.connect() as db:
        assert outcome(db, f"WITH t AS (SELECT 7 AS n, 1 AS g), u AS (SELECT 2 AS z) {query}") == due
