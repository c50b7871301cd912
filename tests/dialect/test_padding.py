"""Where char(n) still loses the padding that PostgreSQL shows."""

import psycopg
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="830: a choice between char(n) and other text")
@pytest.mark.parametrize("value", ["c", "octet_length(c)"])
def test_padding_of_a_choice_passes_a_subquery(cluster, postgres_dsn, value):
    choice = "CASE WHEN n = 1 THEN n::char(3) ELSE 'x' END"
    query = f"SELECT {value} FROM (SELECT n, {choice} AS c FROM (VALUES (1), (2)) t(n)) s ORDER BY n"
    with psycopg.connect(postgres_dsn) as postgres, cluster.connect() as varve:
        assert varve.execute(query).fetchall() == postgres.execute(query).fetchall()
