"""Each number of a constant or parameter array has its own places, though a list has one scale."""

from collections import Counter
from decimal import Decimal

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 2}


def numbers(text):
    return [None if word == "NULL" else Decimal(word) for word in text.split()]


UNEVEN = numbers("1.0 2.50 NULL 3 0.125")
ARRAYS = [
    ("ARRAY[1.0, 2.50, NULL, 3, 0]", None),
    ("ARRAY[1.00, 2.50]", None),
    ("ARRAY[1.25, '2.5']", None),
    ("ARRAY[7 / 7.0 / 0.3, 21 / 7.0]", None),
    ("ARRAY[[1.0, 2.50], [3, 4.125]]", None),
    ("ARRAY[1.0, 2.50]::numeric[]", None),
    ("ARRAY[1.0, 2.50]::numeric(3, 2)[]", None),
    ("ARRAY[1.125] || '{1.0,2.50}' || '{7}'", None),
    ("'{1.0,2.50}'::numeric(3, 2)[]", None),
    ("%(a)t", UNEVEN),
    ("%(a)b::numeric[]", UNEVEN),
    ("%(a)s::numeric[]", "{1.0, 2.50,NULL,3e1}"),
    ("%(a)s::numeric[]", numbers("1.000000000000000001 70000")),
    ("%(a)s::numeric[]", numbers("1.5 100000000000000000")),
    ("%(a)s::numeric(3, 2)[]", UNEVEN[:2]),
    ("array_append(%(a)s, 1.5)", UNEVEN),
    ("coalesce(%(a)s, '{}')", UNEVEN),
]
ROUTES = [
    "SELECT x FROM unnest({}) x",
    "SELECT unnest({}) AS x FROM t",
    "SELECT x FROM unnest(ARRAY[1, 2, 3, 4, 5, 6, 7], {}) u(i, x)",
    "SELECT x FROM t, unnest(ARRAY[id], {}) u(i, x)",
    "SELECT x FROM t JOIN unnest({}) WITH ORDINALITY u(x, n) ON n = id",
]


@pytest.fixture(scope="module")
def both(cluster, postgres_dsn):
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect() as varve:
        for db in (postgres, varve):
            db.execute("CREATE TABLE t AS SELECT id FROM generate_series(1, 3) id")
            db.execute("CREATE TABLE stored (id int, x numeric)")
        yield postgres, varve


def assert_same(both, query, array=None):
    expected, got = (Counter(db.execute(query, {"a": array}).fetchall()) for db in both)
    assert got == expected, query


@pytest.mark.parametrize(("array", "value"), ARRAYS)
def test_unnested_numbers_keep_their_places(both, array, value):
    for route in ROUTES:
        for use in ("x::text", "round(x / 7, 20), round(sqrt(x), 20)", "round(avg(x), 20), sum(x)::text"):
            assert_same(both, f"SELECT {use} FROM ({route.format(array)}) s", value)


@pytest.mark.parametrize(("array", "value"), ARRAYS)
def test_a_table_keeps_them(both, array, value):
    rows = f"unnest(%(ids)s::int[], {array}) u(i, y)"
    for write, ids in (
        ("DELETE FROM stored", []),
        (f"INSERT INTO stored SELECT * FROM {rows}", [1, 2, 3, 4, 5]),
        (f"UPDATE stored SET x = y FROM {rows} WHERE i = id", [3, 1]),
        (f"MERGE INTO stored USING {rows} ON i = id WHEN NOT MATCHED THEN INSERT VALUES (i, y)", [8, 9, 1]),
    ):
        for db in both:
            db.execute(write, {"ids": ids, "a": value})
        assert_same(both, "SELECT id, x::text FROM stored")
        assert_same(both, "SELECT round(avg(x), 20) FROM stored")


def test_a_kept_plan_tells_equal_arrays_apart_by_their_places(both):
    for text in ("1.0 2.50", "1.00 2.5", "1.00 2.50", "1.0 2.50"):
        assert_same(both, "SELECT id, x::text FROM t, unnest(%(a)s) x WHERE id > 1", numbers(text))
        assert_same(both, "SELECT (%(a)s)[id]::text FROM t WHERE id > 0", numbers(text))


def test_a_view_keeps_them(both):
    for db in both:
        db.execute("CREATE VIEW v AS SELECT x FROM unnest(ARRAY[1.0, 2.50, 3]) x")
    assert_same(both, "SELECT x::text, round(x / 7, 20) FROM v")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT {} FROM (SELECT unnest(%(a)s) AS x EXCEPT ALL SELECT 9.000) s",
        "SELECT {} FROM (SELECT %(a)s AS a) s, unnest(a) x",
        "SELECT {} FROM unnest(ARRAY[random()::numeric(3, 2) * 0, 1]) x",
    ],
)
def test_few_places_that_cannot_be_followed_matter_only_in_text(both, query):
    assert_same(both, query.format("round(x / 7, 20)"), UNEVEN)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="round"):
        both[1].execute(query.format("x::text"), {"a": UNEVEN})


@pytest.mark.parametrize("text", ["%(a)s::text", "(%(a)s::text[])[1]", "array_to_string(%(a)s, ',')"])
def test_an_array_becomes_text(both, text):
    assert_same(both, f"SELECT {text}", numbers("1.00 2.50"))
    assert_same(both, f"SELECT {text}", UNEVEN)


def test_a_table_keeps_the_places_of_an_array_of_columns_or_knows_that_it_lacks_them(both):
    for db in both:
        db.execute("DELETE FROM stored")
        db.execute("INSERT INTO stored SELECT id, unnest(ARRAY[id * 1.0, 2.50]) FROM t")
    assert_same(both, "SELECT x::text FROM stored")
    for db in both:
        db.execute("INSERT INTO stored SELECT id, x FROM t, unnest(ARRAY[id * 1.0, 2.50]) x")
    assert_same(both, "SELECT sum(x), avg(round(x, 2)) FROM stored")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="lost its places"):
        both[1].execute("SELECT x::text FROM stored")


@pytest.mark.parametrize("function", ["unnest(ARRAY[1, 2])", "generate_series(1, 2)"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT u FROM (SELECT u FROM {} u(x) GROUP BY u ORDER BY u) s",
        "SELECT u::text, u + 1, (SELECT u) FROM {} u(x)",
        "SELECT count(u), sum(u) FROM t LEFT JOIN {} u(x) ON x = id",
        "SELECT -x AS u FROM {} u(x) ORDER BY u LIMIT 1",
        "SELECT id FROM t, {} id(x)",
        "SELECT u::text FROM {} WITH ORDINALITY u(x)",
    ],
)
def test_the_alias_of_a_function_is_its_value(both, function, query):
    assert_same(both, query.format(function))
