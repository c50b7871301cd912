"""Conditions on expressions of a column prune files, and count whole ones, without changing an answer."""

import random
import re

import pytest

from tests.support.sessions import answer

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


def test_random_conditions_count_the_same_rows(db):
    rng = random.Random(42)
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
        expected = answer(db, query)
        db.execute("SET pruning = on")
        assert answer(db, query) == expected, query
        pruned += files(db, query) < FILES / 2
    assert pruned > 250


@pytest.mark.parametrize(
    ("condition", "most"),
    [
        ("extract(year FROM plain) = 2013", 6),
        ("year(day) = 2012 AND month(day) = 3", 16),
        ("day_key / 100 = 201111", 16),
        ("date_trunc('month', plain::timestamptz AT TIME ZONE 'UTC') = '2012-03-01'", 16),
        ("(zoned AT TIME ZONE 'America/New_York')::date >= '2012-06-01'", 16),
        ("to_timestamp(millis / 1000) < '2011-12-01'", 16),
    ],
)
def test_what_tools_write_prunes(db, condition, most):
    db.execute("SET TimeZone = 'America/New_York'; SET pruning = on")
    assert files(db, f"SELECT sum(millis) FROM t WHERE {condition}") <= most
