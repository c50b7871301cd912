"""A transaction conflicts with the rows that it has read, and not with the bounds of the files that hold others."""

import contextlib
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 2, "coordinators": 2}
numbers = itertools.count()

# The keys of any few dozen rows span all others.
ROWS = """SELECT i AS n, md5(i::VARCHAR)::UUID AS id, 'r' || md5(i::VARCHAR) AS ref, repeat('x', 70) || i AS long,
    (i * 37 % 1000)::DECIMAL(8, 2) AS price, (i * 37 % 1000) / 4 AS weight, nullif(i % 2, 1) AS flag FROM {} r(i)"""
OTHERS = ROWS.format("range(100, 160)")
KEY = "md5('{}')::UUID"


@pytest.fixture
def tables(cluster):
    """Both have the rows from 0 to 99, in two files."""
    names = [f"t{next(numbers)}" for _ in range(2)]
    for name in names:
        cluster.sql(f"CREATE TABLE {name} WITH (auto_compact = false) AS {ROWS.format('range(50)')}")
        cluster.sql(f"INSERT INTO {name} {ROWS.format('range(50, 100)')}")
    return names


def commit(db, conflicts):
    with pytest.raises(psycopg.errors.SerializationFailure) if conflicts else contextlib.nullcontext():
        db.execute("COMMIT")


@pytest.mark.parametrize("late_table", [None, 0, 1])
def test_deleting_from_two_tables_by_random_keys_beside_a_feed(cluster, tables, late_table):
    keys = ", ".join(KEY.format(n) for n in (3, 70, 500))
    with cluster.connect() as db:
        db.execute("BEGIN")
        for table in tables:
            assert db.execute(f"DELETE FROM {table} WHERE id IN ({keys})").rowcount == 2
        cluster.sql("; ".join(f"INSERT INTO {table} {OTHERS}" for table in tables), coordinator=1)
        if late_table is not None:
            cluster.sql(f"INSERT INTO {tables[late_table]} {ROWS.format('range(500, 501)')}")
        cluster.sql(f"OPTIMIZE {tables[0]}")
        commit(db, conflicts=late_table is not None)
    for table in tables:
        left = cluster.sql(f"SELECT n FROM {table} WHERE n < 500 ORDER BY n")
        assert left == [(n,) for n in range(160) if late_table is not None or n not in (3, 70)]


def test_feeds_that_never_pause_fail_no_transaction(cluster, tables):
    stop, loaded = threading.Event(), threading.Semaphore(0)

    def feed(coordinator):
        with cluster.connect(coordinator % 2) as db:
            while not stop.is_set():
                db.execute("; ".join(f"INSERT INTO {table} {OTHERS}" for table in tables))
                loaded.release()

    with ThreadPoolExecutor(3) as pool, cluster.connect() as db:
        feeds = pool.map(feed, range(3))
        try:
            for n in range(4):
                assert loaded.acquire(timeout=120)
                db.execute("; ".join(f"DELETE FROM {table} WHERE id = {KEY.format(n)}" for table in tables))
        finally:
            stop.set()
        list(feeds)
    for table in tables:
        assert cluster.sql(f"SELECT min(n), count(*) FROM {table} WHERE n < 100") == [(4, 96)]


@pytest.mark.parametrize(
    ("reading", "conflicts"),
    [
        ("SELECT count(*) FROM {t} WHERE ref = 'r' || md5('7')", False),
        ("SELECT count(*) FROM {t} WHERE ref = 'r' || md5('107')", True),
        ("UPDATE {t} SET n = 0 WHERE price IN (0, 37, 701)", False),
        ("UPDATE {t} SET n = 0 WHERE price IN (0, 37, 737)", True),
        ("DELETE FROM {t} WHERE weight > 175 AND weight < 176", False),
        ("DELETE FROM {t} WHERE weight >= 175 AND weight < 176", True),
        ("DELETE FROM {t} WHERE flag IS NULL AND id = md5('100')::UUID", False),
        ("DELETE FROM {t} WHERE flag IS NULL AND id = md5('101')::UUID", True),
        ("DELETE FROM {t} WHERE flag < 5 AND n = 101", False),
        ("DELETE FROM {t} WHERE long = repeat('x', 70) || '130'", True),
        ("DELETE FROM {t} WHERE n % 100 = 30", True),
        ("MERGE INTO {t} USING (SELECT md5('900')::UUID AS id) USING (id) WHEN NOT MATCHED THEN INSERT BY NAME", False),
        ("MERGE INTO {t} USING (SELECT md5('120')::UUID AS id) USING (id) WHEN NOT MATCHED THEN INSERT BY NAME", True),
        ("INSERT INTO {t} FROM {t} WHERE id = md5('1')::UUID", False),
        ("ALTER TABLE {t} ADD COLUMN added INT; DELETE FROM {t} WHERE added IS NULL AND n = 130", True),
    ],
)
def test_loaded_rows_conflict_only_if_they_may_have_been_read(cluster, tables, reading, conflicts):
    with cluster.connect() as db:
        db.execute(f"BEGIN; {reading.format(t=tables[0])}; INSERT INTO {tables[0]} (n) VALUES (-1)")
        cluster.sql(f"INSERT INTO {tables[0]} {OTHERS}")
        commit(db, conflicts)
    assert cluster.sql(f"SELECT count(*) FROM {tables[0]} WHERE n = -1") == [(int(not conflicts),)]


@pytest.mark.parametrize(
    ("meanwhile", "conflicts"),
    [
        ("SET masks = always; DELETE FROM {t} WHERE n = 8", False),
        ("SET masks = always; DELETE FROM {t} WHERE n = 7", True),
        ("SET masks = always; UPDATE {t} SET price = 1 WHERE n = 7", True),
        ("SET masks = always; UPDATE {t} SET id = md5('7')::UUID WHERE n = 60", True),
        ("SET masks = never; DELETE FROM {t} WHERE n = 60", False),
        ("SET masks = never; DELETE FROM {t} WHERE n = 7", True),
        ("TRUNCATE {t}", True),
        ("DELETE FROM {t} WHERE n < 50", True),
        ("ALTER TABLE {t} DROP COLUMN flag", True),
        ("CREATE OR REPLACE TABLE {t} AS FROM {t} WHERE n > 50", True),
    ],
)
def test_changed_rows_conflict_only_if_they_may_have_been_read(cluster, tables, meanwhile, conflicts):
    with cluster.connect() as db:
        db.execute(f"BEGIN; FROM {tables[0]} WHERE id = {KEY.format(7)}; INSERT INTO {tables[0]} (n) VALUES (-1)")
        cluster.sql(f"INSERT INTO {tables[0]} {OTHERS}")
        cluster.sql(meanwhile.format(t=tables[0]))
        commit(db, conflicts)


def test_a_refusal_tells_nothing_of_a_hidden_row(cluster, tables):
    table = tables[0]
    cluster.sql(f"CREATE USER writer PASSWORD 'secret'; GRANT ALL ON {table} TO writer")
    cluster.sql("GRANT READ ON WAREHOUSE main TO writer")
    cluster.sql(f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY even ON {table} USING (n % 2 = 0)")
    outcomes = set()
    for guess in (101, 901):
        with cluster.connect(user="writer", password="secret") as db:
            db.execute(f"BEGIN; FROM {table} WHERE id = {KEY.format(guess)}; INSERT INTO {table} (n) VALUES (-2)")
            cluster.sql(f"INSERT INTO {table} {OTHERS}")
            try:
                outcomes.add(db.execute("COMMIT").statusmessage)
            except psycopg.errors.SerializationFailure as error:
                outcomes.add(error.sqlstate)
    assert len(outcomes) == 1


def test_a_commit_succeeds_just_if_its_read_would_now_give_the_same_rows(cluster, tables):
    chance, table = random.Random(1), tables[0]
    outcomes = []
    for first in range(1000, 1600, 20):
        n, low = chance.randrange(first, first + 60), chance.randrange(1000)
        tests = [f"id = {KEY.format(n)}", f"ref IN ('r' || md5('{n}'), 'r8')", f"price BETWEEN {low} AND {low + 9}"]
        one, other = chance.sample([*tests, "flag IS NULL AND weight = 30"], 2)
        read = f"SELECT n FROM {table} WHERE ({one} {chance.choice(['AND', 'OR', 'OR'])} {other}) ORDER BY n"
        with cluster.connect() as db:
            db.execute("BEGIN")
            seen = db.execute(read).fetchall()
            db.execute(f"INSERT INTO {table} (n) VALUES (-1)")
            cluster.sql(f"INSERT INTO {table} {ROWS.format(f'range({first}, {first + 20})')}")
            outcomes.append(cluster.sql(read) != seen)
            commit(db, conflicts=outcomes[-1])
    assert 5 < sum(outcomes) < 25


def test_a_guess_of_the_planner_is_no_read(cluster):
    """From 2 million rows on, it asks how many values the key has."""
    rows = "SELECT DATE '{}' AS day, md5(i::text)::uuid AS id FROM generate_series({}, {}) i"
    cluster.sql(f"CREATE TABLE days AS {rows.format('2026-01-01', 1, 2_100_000)}")
    cluster.sql(f"CREATE TABLE voided AS {rows.format('2026-01-01', 1, 500)}")
    with cluster.connect() as db:
        db.execute("BEGIN; DELETE FROM days WHERE day = '2026-01-01' AND id IN (SELECT id FROM voided)")
        cluster.sql(f"INSERT INTO days {rows.format('2026-06-01', 10**7, 10**7 + 999)}")
        db.execute("COMMIT")
    assert cluster.sql("SELECT count(*) FROM days") == [(2_100_500,)]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SerializationFailure, reason="bug 7100")
@pytest.mark.parametrize(
    "work",
    [
        "DELETE FROM {t} WHERE id IN (SELECT md5(i::VARCHAR)::UUID FROM range(1000, 3000) r(i))",
        "DELETE FROM {t} WHERE long = repeat('x', 70) || '3'",
        "SELECT count(*) FROM {t} JOIN {other} o USING (id) WHERE o.n < 10; INSERT INTO {t} (n) VALUES (-1)",
    ],
    ids=["many joined keys", "a long key", "the keys of a query's join"],
)
def test_other_rows_do_not_conflict_however_the_keys_are_given(cluster, tables, work):
    with cluster.connect() as db:
        db.execute("BEGIN; " + work.format(t=tables[0], other=tables[1]))
        cluster.sql(f"INSERT INTO {tables[0]} {OTHERS}")
        db.execute("COMMIT")
