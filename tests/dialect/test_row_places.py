"""A numeric has places of its own, which decide its text and the rounding of what is computed from it."""

import random
from collections import Counter

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 2}


@pytest.fixture(scope="module")
def both(cluster, postgres_dsn):
    """Connections to PostgreSQL and to Varve. Many quotients of the numbers in `t` come out even."""
    rng = random.Random(1)

    def row(id):
        values = (
            ["7", "14", "28", "700000", "0", "-21", "NULL"],
            ["1.50", "3", "0.07", "42000", "9.99", "NULL"],
            ["0.5", "2", "1.00000000000000005", "3.00000000000000015", "NULL"],
        )
        return f"({id}, {id // 3}, {', '.join(map(rng.choice, values))})"

    loads = [", ".join(row(id) for id in range(first, 90, 2)) for first in (0, 1)]
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect() as varve:
        for db in (postgres, varve):
            db.execute("CREATE TABLE t (id int, g int, n int, a numeric(12, 2), bare numeric)")
            for rows in loads:
                db.execute(f"INSERT INTO t VALUES {rows}")
        yield postgres, varve


def assert_same(both, query):
    expected, got = (Counter(db.execute(query).fetchall()) for db in both)
    assert got == expected, query


SOURCES = [
    *("n / 7.0", "a / 100.0", "a / 3 + 1", "-(n / 7.0) * 2", "abs(n / 7.0)", "sqrt(a * 6)", "(n / 7.0) % 11", "a"),
    *("coalesce(a, 0)", "coalesce(a, 0) + n", "CASE WHEN n > 7 THEN n / 28.0 ELSE a END", "greatest(n / 7.0, 1.5)"),
    *(
        "round(a, 20)",
        "(n || '.0')::numeric(38, 20)",
        "(n / 7.0)::numeric(38, 20)",
        "(n || '.000000000000000000')::numeric",
        "bare",
        "bare * 2",
        "n / 7.0 / 2",
    ),
]
# Each has the columns g and x. Which of several equal values PostgreSQL keeps is open, but here they have equal places.
ROUTES = [
    "SELECT g, {} AS x FROM t",
    "SELECT g, sum({}) FILTER (WHERE id <> 4) AS x FROM t GROUP BY ROLLUP (g)",
    "SELECT g, avg({}) AS x FROM t GROUP BY g",
    "SELECT g, stddev_pop({}) AS x FROM t GROUP BY g",
    "SELECT g, min({}) AS x FROM t GROUP BY g",
    "SELECT min(g) AS g, {} AS x FROM t GROUP BY 2",
    "SELECT DISTINCT g, {} AS x FROM t",
    "SELECT g, max({}) OVER (PARTITION BY g) AS x FROM t",
    "SELECT g, avg({}) OVER (ORDER BY id ROWS 1 PRECEDING) AS x FROM t",
    "SELECT g, lag({}, 2, 1) OVER (ORDER BY id) AS x FROM t",
    "SELECT g, {} AS x FROM t UNION ALL VALUES (50, 1), (51, 2.50)",
    "SELECT g, {} AS x FROM t UNION SELECT 50, 7",
    "SELECT g, (SELECT {} FROM t WHERE id = o.id + 1) AS x FROM t o",
    "SELECT g, x FROM t LEFT JOIN (SELECT id, {} AS x FROM t ORDER BY id LIMIT 70) s USING (id)",
    "WITH s AS MATERIALIZED (SELECT id, g, {} AS x FROM t) SELECT p.g, p.x + q.x AS x FROM s p JOIN s q USING (id)",
]
USES = ["x / 0.3", "1000 / nullif(x, 0)", "sqrt(abs(x) * 2)", "avg(x)", "stddev(x)"]


@pytest.mark.parametrize("route", ROUTES)
def test_a_result_keeps_the_places_of_its_operands(both, route):
    for source in SOURCES:
        for use in USES:
            groups = "GROUP BY g" if use.endswith("(x)") else ""
            # The first condition leaves out operands that were themselves rounded to 20 places.
            rows = f"FROM ({route.format(source)}) s WHERE round(x, 17) = round(x, 20) AND abs(x) > 0.01"
            if "stddev" not in route or source in ("a", "coalesce(a, 0) + n"):
                assert_same(both, f"SELECT round({use}, 20) {rows} {groups}")


@pytest.mark.parametrize("route", [route for route in ROUTES if "stddev" not in route])
def test_text_has_the_places_of_its_number(both, route):
    for source in SOURCES:
        if "bare" not in source:
            assert_same(both, f"SELECT x::text FROM ({route.format(source)}) s")


@pytest.mark.parametrize(
    "query",
    [
        *(
            f"SELECT round({value}, 20) FROM (VALUES (7), (14), (28)) v(n)"
            for value in ("stddev(n / 7.0)", "avg(n / 7.0)", "sqrt(2 * min(n / 7.0))", "min(n / 7.0) / 0.3")
        ),
        "SELECT round(stddev(a) / avg(a), 20), variance(a)::text, round(max(a), 20)::text FROM t GROUP BY g",
        "SELECT g FROM t GROUP BY g HAVING avg(a / 3) > 1 ORDER BY avg(DISTINCT n / 7.0) / 3, g LIMIT 5",
        "SELECT (CASE WHEN n > 7 THEN a ELSE (SELECT max(n) / 9 FROM t) END)::text FROM t",
        "SELECT coalesce(a, 100000000000000000) / 3 FROM t",
        "SELECT count(*), round(sum(x / 3), 9) FROM (SELECT n / 7.0 AS x FROM t UNION SELECT 1) s",
        "SELECT count(*), round(sum(x / 3), 9) FROM (SELECT DISTINCT coalesce(n / 7.0, 1) AS x FROM t) s",
        "WITH RECURSIVE r(i, x, y) AS (SELECT 0, n / 7.0, n / 2.0 FROM t WHERE n BETWEEN 1 AND 99 "
        "UNION ALL SELECT i + 1, y / 3, x / 0.5 FROM r WHERE i < 4) SELECT i, x::text, y FROM r",
    ],
)
def test_as_postgres(both, query):
    assert_same(both, query)


@pytest.mark.parametrize("number", ["coalesce(n / 7.0, 1)", "coalesce(a, 3)"])
def test_equal_numbers_with_other_places_are_not_distinct(both, number):
    # Which of the equals is kept is open, and decides the last places.
    call = f"stddev(DISTINCT {number})"
    for query in (
        f"SELECT round({call}, 6), round(var_pop(DISTINCT {number}), 6), count(*) FROM t",
        f"SELECT g % 4, round({call}, 6), round({call} / 3, 6), avg(n / 7.0) FROM t GROUP BY 1",
        f"SELECT round(stddev(DISTINCT {number} / n) FILTER (WHERE n <> 0), 6) FROM t",
        f"SELECT id, (SELECT round({call}, 6) FROM t WHERE g < o.g) FROM t o",
    ):
        assert_same(both, query)
    # PostgreSQL has no DISTINCT in a window.
    got = both[1].execute(f"SELECT DISTINCT round({call} OVER (), 6) FROM t").fetchall()
    assert got == both[0].execute(f"SELECT round({call}, 6) FROM t").fetchall()


def test_a_write_computes_with_the_same_places(both):
    means = "(SELECT g, avg(n / 7.0) AS x FROM t GROUP BY g) s"
    for db in both:
        db.execute(f"CREATE TABLE w AS SELECT g, (x / 3)::numeric(30, 20) AS y FROM {means} WHERE g < 9")
        db.execute(f"INSERT INTO w SELECT g, x / 7 FROM {means} WHERE g > 20")
        db.execute(f"UPDATE w SET y = x / 9 FROM {means} WHERE s.g = w.g AND w.g < 4")
        db.execute(f"MERGE INTO w USING {means} ON s.g = w.g WHEN NOT MATCHED THEN INSERT VALUES (s.g, x / 0.3)")
        db.execute(f"DELETE FROM w USING {means} WHERE s.g = w.g AND x / 3 < 0")
    assert_same(both, "SELECT * FROM w")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT stddev(DISTINCT {}) FROM t GROUP BY ROLLUP (g)",
        "SELECT x::text FROM unnest((SELECT array_agg({}) FROM t)) x",
        "SELECT x / 3 FROM (SELECT {} AS x FROM t EXCEPT ALL SELECT 2.000) s",
    ],
)
def test_places_that_cannot_be_followed_are_refused(both, query):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="round"):
        both[1].execute(query.format("n / 7.0"))
    assert_same(both, query.format("round(n / 7.0, 3)"))


@pytest.mark.parametrize("exchange", ["off", "shuffle"])
def test_the_places_of_gathered_numbers_stay_beside_them(both, exchange):
    both[1].execute(f"SET force_exchange = {exchange}")
    for gathered in ("array_agg(n / 7.0)", "array_agg(bare ORDER BY n % 3)"):
        assert_same(both, f"SELECT round(x / 3, 20) FROM (SELECT unnest({gathered}) AS x FROM t GROUP BY g) s")
    assert_same(both, "SELECT x::text FROM (SELECT unnest(array_agg(bare)) AS x FROM t) s")
    assert_same(both, "SELECT round(x / 0.7, 20) FROM t, unnest(ARRAY[n / 7.0]) x")
    both[1].execute("RESET force_exchange")


def test_few_places_that_an_array_evens_out_matter_only_in_text(both):
    rows = "t, unnest(ARRAY[id * 1.0, 2.50]) x"
    assert_same(both, f"SELECT avg(x), sum(x) / 7 FROM {rows}")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="round"):
        both[1].execute(f"SELECT x::text FROM {rows}")


def test_a_random_number_is_drawn_once(both):
    [(mean,)] = both[1].execute("SELECT avg(CASE WHEN random() < 0.5 THEN (id - id + 7) / 7.0 END) FROM t")
    assert mean == 1


def test_whole_numbers_that_a_table_was_made_from_become_text(both):
    for db in both:
        db.execute(
            "CREATE TABLE made AS SELECT extract(year FROM DATE '2024-01-01' + g) y, sum(n::bigint) s FROM t GROUP BY g"
        )
    assert_same(both, "SELECT md5(y::text || '-' || s) FROM made")


def test_workers_follow_places_in_kernels(both):
    both[1].execute("SET fused_kernels = on")
    for value in ("avg(a / 3)", "stddev(n / 7.0)", "sum(bare) / 3", "stddev(a) / avg(a)"):
        query = f"SELECT g, round({value}, 20) FROM t GROUP BY g"
        assert "Path: fused" in str(both[1].execute(f"EXPLAIN {query}").fetchall()), value
        assert_same(both, query)


def test_a_summary_keeps_the_places_of_a_bare_numeric(both):
    both[1].execute("CREATE SUMMARY means AS SELECT avg(bare) FROM t GROUP BY g")
    both[1].execute("OPTIMIZE t")
    query = "SELECT g, avg(bare), sum(bare) / 7 FROM t GROUP BY g"
    assert "means" in both[1].execute(f"EXPLAIN {query}").fetchall()[-1][0]
    assert_same(both, query)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT z FROM t, LATERAL (SELECT n / 7.0 AS y) l, LATERAL (SELECT y / 3 AS z) m",
        "SELECT (SELECT c::text) FROM (SELECT coalesce(a, 0) AS c FROM t) s",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY n / 7.0) / 3 FROM t",
        "SELECT mode() WITHIN GROUP (ORDER BY n / 7.0) / 3 FROM t",
        "SELECT x / 3 FROM (SELECT n / 7.0 AS x FROM t EXCEPT SELECT 2.000) s",
        "SELECT (SELECT max(x / (id + 1)) FROM t WHERE id < s.id) FROM (SELECT id, n / 7.0 AS x FROM t) s",
    ],
)
def test_places_are_followed_everywhere(both, query):
    assert_same(both, query)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT (WITH c AS (SELECT n / 7.0 AS x FROM t WHERE g = o.g) SELECT avg({}) FROM c) FROM t o",
        "WITH RECURSIVE r(i, x) AS (SELECT 1, 100 / 7.0 UNION SELECT i + 1, {} / 2 FROM r WHERE i < 4) SELECT * FROM r",
        "SELECT {} / 3 FROM (SELECT n / 7.0 AS x FROM t EXCEPT ALL SELECT 2.000) s",
        "SELECT {}::text FROM (SELECT n / 7.0 AS x FROM t INTERSECT ALL SELECT n / 7.0 FROM t) s",
    ],
)
def test_where_they_are_not_the_error_names_a_remedy_that_works(both, query):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=r"round\(x, "):
        both[1].execute(query.format("x"))
    assert_same(both, query.format("round(x, 10)"))


@pytest.mark.xfail(strict=True, raises=psycopg.errors.FeatureNotSupported, reason="bug 1351")
def test_a_declared_array_keeps_its_places(both):
    for db in both:
        db.execute("CREATE TABLE tiered (tiers numeric[]); INSERT INTO tiered VALUES ('{1.50,5}')")
    assert_same(both, "SELECT array_to_string(tiers, ',') FROM tiered")


@pytest.mark.parametrize(
    ("name", "measure"), [("idle", "a::numeric(12, 2)"), ("filled", "coalesce(a, 0)::numeric(12, 2)")]
)
def test_a_summary_serves_a_cast_to_the_same_type(both, name, measure):
    both[1].execute(f"CREATE SUMMARY {name} AS SELECT sum({measure}) FROM t GROUP BY g")
    both[1].execute("OPTIMIZE t")
    query = f"SELECT g, sum({measure})::text FROM t GROUP BY g"
    assert name in both[1].execute(f"EXPLAIN {query}").fetchall()[-1][0]
    assert_same(both, query)
