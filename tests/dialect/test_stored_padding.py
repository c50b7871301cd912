"""A `bpchar` column stores each value's padding, so equal values of it can look different."""

import contextlib

import psycopg
import pytest

from tests.support.summaries import checked


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection


def version(db):
    return int(db.execute("SHOW varve.version").fetchone()[0])


def test_a_summary_keeps_paddings_apart(db):
    side = "SELECT ('k' || i % 3)::char({}) AS code FROM generate_series(1, 30000) i"
    db.execute(f"CREATE TABLE summed AS {side.format(2)} UNION ALL {side.format(4)}")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        db.execute("CREATE SUMMARY by_code AS SELECT code, count(*) FROM summed GROUP BY 1")
    db.execute("OPTIMIZE summed")
    checked(db, "SELECT count(*) FROM summed WHERE code LIKE '%1'")
    assert db.execute("SELECT count(*) FROM summed WHERE octet_length(code) = 4").fetchall() == [(30000,)]


def test_a_change_of_padding_is_listed(db):
    db.execute("CREATE TABLE changed (code bpchar); INSERT INTO changed VALUES ('a '), ('b ')")
    before = version(db)
    db.execute("UPDATE changed SET code = 'a   ' WHERE code = 'a'")
    changes = db.execute(f"SELECT _change, code FROM table_changes('changed', {before}, {version(db)}) ORDER BY 1")
    assert changes.fetchall() == [("delete", "a "), ("insert", "a   ")]


def test_a_char_that_becomes_a_bpchar_keeps_its_padding_or_its_type(db):
    db.execute("CREATE TABLE widened (code char(4)); INSERT INTO widened VALUES ('a')")
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        db.execute("ALTER TABLE widened ALTER code TYPE bpchar")
    assert db.execute("TABLE widened").fetchall() == [("a   ",)]


def test_a_refreshed_summary_holds_its_chars_without_padding(db):
    rows = "SELECT i / 1000 AS item, ('k' || i % 2)::char(4) AS code FROM generate_series(1, 100000) i"
    db.execute(f"CREATE TABLE refreshed AS {rows}")
    db.execute("CREATE TABLE kinds AS SELECT i AS item, i % 50 AS kind FROM generate_series(0, 100) i")
    db.execute("CREATE SUMMARY by_kind AS SELECT count(*) FROM refreshed JOIN kinds USING (item) GROUP BY kind, code")
    for statement in "OPTIMIZE refreshed", "UPDATE kinds SET kind = 2 WHERE item = 1", "OPTIMIZE refreshed":
        db.execute(statement)
    query = "SELECT length(code), count(*) FROM refreshed GROUP BY code"
    assert checked(db, query) == {"by_kind"}
    assert db.execute(query).fetchall() == [(2, 50000)] * 2
