"""PostgreSQL's meaning of times costs a dashboard neither pruning nor kernels, and no clock's answer is kept."""

import psycopg
import pytest


@pytest.fixture(scope="module")
def session(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE visits (day date)")
        for month in range(1, 5):
            connection.execute(f"INSERT INTO visits SELECT DATE '2024-0{month}-01' + i::int % 28 FROM range(5000) r(i)")
        connection.execute("SET TIME ZONE 'America/New_York'")
        yield connection


def plan_of(session, query):
    return "\n".join(line for (line,) in session.execute(f"EXPLAIN {query}"))


@pytest.mark.parametrize("test", ["= '2024-03-01'", "= DATE '2024-03-01'", "> '2024-03-01 05:00:01+00'"])
def test_truncated_date_prunes(session, test):
    query = f"SELECT day, count(*) FROM visits WHERE date_trunc('month', day) {test} GROUP BY 1"
    assert "1 of 4 files" in plan_of(session, query)


def test_ordinary_years_need_no_guard(session):
    query = "SELECT extract(year FROM day) + 1 FROM {}"
    session.execute("CREATE TABLE far AS SELECT * FROM visits UNION SELECT DATE 'infinity'")
    assert session.execute(query.format("visits")).fetchone() == (2025,)
    with pytest.raises(psycopg.errors.DatetimeFieldOverflow):
        session.execute(query.format("far"))
    assert session.execute(query.format("far WHERE isfinite(day)")).fetchall() == [(2025,)] * 112
    query = "SELECT day FROM {} WHERE extract(year FROM day) % 12 = extract(day FROM day)"
    assert "pg_year" in plan_of(session, query.format("far"))
    assert "pg_year" not in plan_of(session, query.format("visits"))


@pytest.mark.parametrize("clock", ["clock_timestamp", "statement_timestamp"])
def test_clock_moves_on(session, clock):
    query = f"SELECT {clock}(), max({clock}()) FROM visits WHERE day > '2024-01-05'"
    with session.transaction():
        readings = [session.execute(query).fetchone() for _ in range(8)]
    assert [len(set(column)) for column in zip(*readings, strict=True)] == [8, 8]
