"""Repeated jobs, parameters that are used twice, and subqueries that only a late row needs."""

import pytest

from tests.support.sessions import answer, rows, sqlstate

CLUSTER_OPTIONS = {"workers": 2}
BAD = "(SELECT max(code::INT) FROM codes)"
GOOD = "(SELECT max(n) FROM codes WHERE code <> 'q')"


@pytest.fixture(scope="module")
def db(cluster):
    with cluster.connect(options="-c dialect=postgres") as connection:
        connection.execute("CREATE TABLE codes AS SELECT * FROM (VALUES (1, 'x'), (3, '2')) v(n, code)")
        connection.execute("CREATE TABLE copied (n BIGINT, m BIGINT)")
        yield connection


def test_a_repeated_job_may_fill_a_temporary_table_for_its_next_request(cluster, db):
    db.execute("CREATE TABLE t (n INT)")
    for _ in range(2):
        with cluster.connect() as job:
            for step in (1, 2):
                job.execute(f"CREATE TEMP TABLE staged{step} AS SELECT {step} AS n")
                job.execute(f"SET request_id = 'step {step}'")
                job.execute(f"INSERT INTO t SELECT n FROM staged{step}")
    assert rows(db, "t") == [(1,), (2,)]


def test_a_write_whose_last_row_needs_a_failing_subquery_gets_that_ones_error(db):
    series = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 6)"
    assert sqlstate(db, f"INSERT INTO copied {series} SELECT n, CASE WHEN n = 6 THEN {BAD} END FROM r") == "22P02"


def test_a_late_row_gets_its_subquery_beside_a_failing_one_that_no_row_needs(db):
    step = f"CASE WHEN n * n = 5 THEN {BAD} WHEN n = 3 THEN {GOOD} ELSE 1 END"
    query = f"WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + {step} FROM r WHERE n < 6) SELECT n FROM r"
    assert sorted(answer(db, query)) == [(1,), (2,), (3,), (6,)]


@pytest.mark.parametrize("count", [300_000, 1_200_000], ids=["held", "too many to hold"])
def test_the_last_of_many_rows_gets_its_subquery(db, count):
    value = f"CASE WHEN i * i = 5 THEN {BAD} WHEN i = {count} THEN {GOOD} ELSE 1 END"
    found = answer(db, f"SELECT {value} FROM generate_series(1::BIGINT, {count}) s(i)")
    assert (len(found), sum(value for (value,) in found)) == (count, count + 2)


def test_an_insert_unless_present_keeps_a_codes_zeros(db):
    db.execute("CREATE TABLE zips (n INT, code TEXT)")
    db.execute("INSERT INTO zips (code) SELECT %(z)s WHERE NOT EXISTS (SELECT FROM zips WHERE n = %(z)s)", {"z": "07"})
    assert rows(db, "zips") == [(None, "07")]


def test_a_correlated_limit_may_be_a_side_of_except(db):
    db.execute("CREATE TABLE x AS SELECT i::INT a, nullif(i % 3, 2)::INT b FROM generate_series(1, 20) s(i)")
    db.execute("CREATE TABLE y AS SELECT (i % 4)::INT k, (i % 6)::TEXT v FROM generate_series(1, 9) s(i)")
    rest = "(SELECT * FROM (SELECT k, v::INT + a w FROM y) q ORDER BY 1, 2 LIMIT 2)"
    rest += " EXCEPT (SELECT k, v::INT FROM y WHERE k = a)"
    assert answer(db, f"SELECT a FROM x WHERE CASE WHEN b = 1 THEN EXISTS (SELECT 1 FROM ({rest}) t WHERE w > 1) END")


@pytest.mark.parametrize(
    "rest",
    [
        "WHERE %(at)s BETWEEN d AND ts",
        "WHERE %(at)s BETWEEN SYMMETRIC d AND ts",
        "GROUP BY d < %(at)s ORDER BY max(ts) < %(at)s",
    ],
    ids=["between", "symmetric", "order"],
)
def test_a_parameter_has_the_type_that_postgresql_gives_it(db, rest):
    days = "(VALUES (DATE '2026-03-09', TIMESTAMP '2026-03-09'), (DATE '2026-03-08', TIMESTAMP '2026-03-09')) v(d, ts)"
    assert db.execute(f"SELECT count(*) FROM {days} {rest}", {"at": "2026-03-09 12:00"}).fetchall() == [(2,)]
