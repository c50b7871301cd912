"""Conditions on expressions of a column prune files and rows, and count whole files, without changing an answer."""

import random
import re

import pytest

from tests.support.metrics import count
from tests.support.sessions import answer, sqlstate

CLUSTER_OPTIONS = {"workers": 1}
ZONES = ["UTC", "America/New_York", "Pacific/Apia", "Australia/Lord_Howe"]
# Around a year's end, a day that Apia left out, and New York's two changes of the clocks.
STARTS = ["2011-11-04", "2011-12-28", "2012-03-09", "2012-12-29"]
FILES = 64
EXPRESSIONS = [
    "extract(year FROM {time})",
    "extract(isoyear FROM {time})",
    "extract(epoch FROM {time})",
    "extract(month FROM {time})",
    "extract(hour FROM plain)",
    "date_trunc('month', {time})",
    "date_trunc('day', {time})::date",
    "date_trunc('hour', {time} AT TIME ZONE '{zone}')",
    "({time} AT TIME ZONE '{zone}')",
    "({time} AT TIME ZONE '{zone}')::date",
    "({time}::timestamptz AT TIME ZONE '{zone}')",
    "({time} + INTERVAL '1 day 3 hours')",
    "({time} + INTERVAL '2 months')",
    "strftime({time}, '%Y-%m-%d')",
    "to_char(day, 'YYYYMMDD')::int",
    "(year(day) * 100 + month(day))",
    "(day_key / 100)",
    "(day_key % 100)",
    "to_timestamp(millis / 1000)",
    "(millis / -86400000)",
    "(1 - millis)",
]


@pytest.fixture(scope="module")
def db(cluster):
    with cluster.connect() as db:
        db.execute(f"""
            SET result_reuse = off;
            CREATE TABLE t WITH (file_rows = 20, auto_compact = false, cluster_by = 'plain') AS
            SELECT plain, plain::timestamptz AS zoned, plain::date AS day, strftime(plain, '%Y%m%d')::int AS day_key,
              epoch_ms(plain) AS millis
            FROM (SELECT start::timestamp + i * INTERVAL '20 minutes' AS plain
                  FROM unnest({STARTS}) s(start), range({FILES * 5}) r(i))""")
        db.execute("CREATE TABLE odd CLONE t")
        for value in ("NULL", "'infinity'", "'-infinity'"):
            db.execute(f"INSERT INTO odd (plain, zoned, day) VALUES ({value}, {value}, {value})")
        yield db


def files(db, query):
    plan = "\n".join(line for (line,) in answer(db, f"EXPLAIN {query}"))
    return sum(map(int, re.findall(r"(\d+) of \d+ files", plan)))


def test_random_conditions_count_the_same_rows(cluster, db):
    rng = random.Random(42)
    other = random.Random(43)
    pruned = 0
    for _ in range(600):
        db.execute(f"SET TimeZone = '{rng.choice(ZONES)}'; SET pruning = off")
        value = rng.choice(EXPRESSIONS).format(time=rng.choice(["plain", "zoned", "day"]), zone=rng.choice(ZONES))
        chosen = f"SELECT {value}::text, typeof({value}) FROM t ORDER BY hash(plain, {rng.random()}) LIMIT 2"
        a, b = (f"'{text}'::{type_name}" for text, type_name in answer(db, chosen))
        test = rng.choice(
            [f"= {a}", f"< {a}", f"<= {a}", f"> {a}", f"<> {a}", f"IN ({a}, {b})", f"BETWEEN {a} AND {b}"]
        )
        table = "t" if re.match("extract|to_char", value) else "odd"  # Those refuse an infinity.
        query = f"SELECT count(*) FROM {table} WHERE {value} {test}"
        # No file's statistics give a sum, and a second condition widens the range that the first implies.
        wider = other.choice(["", "", " OR plain IS NULL", " OR zoned IS NULL OR day IS NULL", f" OR {value} = {b}"])
        summed = f"SELECT count(*), sum(millis) FROM {table} WHERE {value} {test}{wider}"
        expected, expected_sum = answer(db, query), answer(db, summed)
        db.execute("SET pruning = on")
        assert answer(db, query) == expected, query
        summed = summed.replace(a, other.choice([a, f"(SELECT {a})"]))
        assert answer(db, summed) == expected_sum, summed
        pruned += files(db, query) < FILES / 2
    assert pruned > 250
    assert count(cluster, "implied_bounds") > 250


@pytest.mark.parametrize(
    ("condition", "most"),
    [
        ("extract(year FROM plain) = 2013", 6),
        ("year(day) = 2012 AND month(day) = 3", 16),
        ("day_key / 100 = 201111", 16),
        ("date_trunc('month', plain::timestamptz AT TIME ZONE 'UTC') = '2012-03-01'", 16),
        ("(zoned AT TIME ZONE 'America/New_York')::date >= '2012-06-01'", 16),
        ("to_timestamp(millis / 1000) < '2011-12-01'", 16),
        ("plain >= (SELECT date_trunc('day', now()) + INTERVAL '-7 day')", 0),
        ("day BETWEEN (SELECT date '2012-03-31' - 30) AND (SELECT date '2012-03-31')", 16),
    ],
)
def test_what_tools_write_prunes(db, condition, most):
    db.execute("SET TimeZone = 'America/New_York'; SET pruning = on")
    assert files(db, f"SELECT sum(millis) FROM t WHERE {condition}") <= most


@pytest.mark.parametrize(
    "condition",
    [
        "year(plain) = 2011 OR plain IS NULL",
        "year(plain) = 2011 OR year(zoned) = 2013",
        "plain + INTERVAL '1 hour' > '2012-06-01'",
        "plain + INTERVAL '1 hour' < '2012-06-01'",
        "plain BETWEEN '2012-01-01' AND '2012-06-01' OR plain IS NULL",
        "(SELECT 1) = 1",
        "(SELECT 1) = 2",
        "day_key > (SELECT NULL::int)",
        "day_key > (SELECT 0 WHERE false)",
        "day_key > (SELECT 0 LIMIT 0)",
        "day_key > (SELECT count(*) + 20120309)",
        "day_key > (SELECT day_key - 1) AND day_key < (SELECT 20120310)",
        "day_key < (SELECT 20120310) AND day_key > (SELECT min(day_key) FROM t WHERE day_key > (SELECT 20111105))",
        "EXISTS (SELECT FROM t WHERE t.day = odd.day + 1 AND day_key > (SELECT 20120310))",
    ],
)
def test_inferred_ranges_and_constants_change_no_answer(db, condition):
    query = f"SELECT count(*), sum(millis) FROM odd WHERE {condition}"
    db.execute("SET pruning = off; SET optimizer = off")
    expected = answer(db, query)
    db.execute("SET pruning = on; SET optimizer = on")
    assert answer(db, query) == expected


def test_a_subquery_of_several_constants_still_fails(db):
    assert sqlstate(db, "SELECT count(*) FROM t WHERE day_key > (SELECT unnest([1, 2]))") == "21000"
