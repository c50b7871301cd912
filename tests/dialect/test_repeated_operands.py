"""A function that the dialect rewrites computes each operand once, however often the rewrite uses it."""

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 1, "coordinator_memory": "512MB"}

WINTER, SUMMER = "TIMESTAMPTZ '2024-01-01 10:10Z'", "TIMESTAMPTZ '2025-06-05 13:30Z'"
DRAWN = [
    ("div({}, 3)", "7", "20"),
    ("width_bucket({}, 0, 10, 5)", "-5", "15"),
    ("width_bucket({}, ARRAY[1, 2, 3, 4])", "0", "5"),
    ("nullif(1, {})", "1", "2"),
    ("overlay('abcdef' PLACING 'X' FROM {})", "1", "5"),
    ("split_part({}, name, 2)", "'a,b'", "NULL"),
    ("split_part('a,b;c', {}, 2)", "''", "','"),
    ("{} LIKE ANY(ARRAY['a', 'b'])", "'a'", "'b'"),
    ("{} NOT LIKE ALL(string_to_array('a,b', name))", "'a'", "'b'"),
    ("{} <> ANY('{{1,2}}')", "1", "2"),
    ("{} BETWEEN SYMMETRIC 5 AND 3", "1", "9"),
    ("array_remove(ARRAY[1, 2], {})", "1", "2"),
    ("array_positions(ARRAY[1, 2], {})", "1", "2"),
    ("array_position(ARRAY[1, 2, 3], {}, 1)", "1", "2"),
    ("array_replace(ARRAY[1, 1], 1, {})", "5", "6"),
    ("array_to_string(ARRAY[1, 2, 3], {})", "'-'", "'++'"),
    ("array_cat({}, NULL::int[])", "NULL::int[]", "ARRAY[1]"),
    ("array_dims({})", "ARRAY[]::int[]", "ARRAY[1]"),
    ("trim_array({}, 1)", "ARRAY[1, 2]", "ARRAY[5, 6, 7, 8]"),
    ("ARRAY[1] @> {}", "ARRAY[1, NULL]", "ARRAY[2]"),
    ("date_trunc('hour', {}, 'Europe/Berlin')", WINTER, SUMMER),
    ("to_char({}, 'MM OF')", WINTER, SUMMER),
    ("extract(epoch FROM {})", WINTER, SUMMER),
    (f"age({{}}, {WINTER})", WINTER, SUMMER),
    (f"({{}}, INTERVAL '1 day') OVERLAPS ({WINTER} + INTERVAL '9 days', INTERVAL '1 day')", WINTER, SUMMER),
    ("div((SELECT {} WHERE n > 0), 3)", "7", "20"),
]

NESTED = [
    ("date_trunc('day', {}, 'Europe/Berlin')", "at_time"),
    ("to_timestamp(extract(epoch FROM {}))", "at_time"),
    ("width_bucket({}, 0, 10, 9)", "n"),
    ("div({}, 1)", "n"),
    ("({})::text::numeric", "n"),
    ("nullif({}, 0)", "n"),
    ("split_part({}, ';', 1)", "name"),
    ("split_part({}, n::text, 1)", "name"),
    ("overlay({} PLACING 'x' FROM 1)", "name"),
    ("({} LIKE ANY(ARRAY['t%', ',']))::text", "name"),
    ("array_cat({}, ARRAY[n])", "ARRAY[n]"),
    ("trim_array({}, 0)", "ARRAY[n]"),
]


@pytest.fixture(scope="module")
def both(cluster, postgres_dsn):
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect() as varve:
        for db in (postgres, varve):
            db.execute("SET TimeZone = 'Europe/Berlin'")
            db.execute(f"CREATE TABLE t AS SELECT n, ',' AS name, {WINTER} AS at_time FROM generate_series(1, 500) n")
        yield postgres, varve


@pytest.mark.parametrize(("call", "one", "other"), DRAWN)
def test_a_random_operand_is_drawn_once(both, call, one, other):
    def results(db, test):
        value = call.format(f"(CASE WHEN {test} THEN {one} ELSE {other} END)")
        return set(db.execute(f"SELECT ({value})::text FROM t".encode()))

    assert results(both[1], "random() < 0.5") == results(both[0], "n % 2 = 0")


@pytest.mark.parametrize(("call", "value"), NESTED)
def test_nested_calls_fit_in_memory(both, call, value):
    """With two copies for each level, this many would not fit in any machine's."""
    for _ in range(40):
        value = call.format(value)
    expected, got = (db.execute(f"SELECT ({value})::text FROM t WHERE n = 3".encode()).fetchall() for db in both)
    assert got == expected


def test_nested_symmetric_ranges_fit_in_memory(both):
    """PostgreSQL itself runs out of memory here."""
    value = "(" * 40 + "n" + " BETWEEN SYMMETRIC 5 AND 0)::int" * 40
    assert both[1].execute(f"SELECT {value} FROM t WHERE n = 3").fetchall() == [(1,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT width_bucket(random(), 0, 1, 1), count(*) FROM t GROUP BY 1",
        "SELECT n % 2, div(count(*) + 0 * floor(random())::int, max(n % 2) + 1) FROM t GROUP BY 1 ORDER BY 1",
        "SELECT div(row_number() OVER (ORDER BY n) + floor(random())::int, 200) AS d FROM t ORDER BY d",
        "SELECT regexp_matches((SELECT name FROM t ORDER BY random() LIMIT 1), '(,)')",
        "SELECT 5 / nullif((SELECT avg(n * 0 + 3) FROM (SELECT n FROM t ORDER BY random() LIMIT 9) s), 0)",
        "SELECT max(length(to_char(random()::numeric, '0.00'))) FROM t",
    ],
)
def test_a_random_operand_may_stand_beside_groups_and_windows(both, query):
    expected, got = (db.execute(query.encode()) for db in both)
    assert got.fetchall() == expected.fetchall()
    assert [column.name for column in got.description] == [column.name for column in expected.description]
