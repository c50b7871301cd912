"""A transaction keeps the level that it asked for, and an open result its version and its settings."""

import contextlib

import psycopg
import pytest

from tests.support.sessions import answer, sqlstate
from tests.support.wire import FLUSH, SYNC, Wire, bind, describe, execute, message, parse, query

CLUSTER_OPTIONS = {"workers": 1}
SERIALIZABLE = "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY"
BY_DEFAULT = "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY"
INSERT = "INSERT INTO t (n) VALUES (9)"
ZONE = "SET TimeZone = 'America/Los_Angeles'"


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute("""CREATE OR REPLACE TABLE t AS
                              SELECT n::int AS n, timestamptz '2026-01-01 03:00+00' AS sold_at FROM range(3) r(n)""")
        yield connection


@pytest.mark.parametrize(
    ("before", "refused"),
    [
        (SERIALIZABLE, "SET TRANSACTION READ WRITE"),
        (SERIALIZABLE, "SET transaction_read_only = off"),
        (SERIALIZABLE, "BEGIN READ WRITE"),
        (BY_DEFAULT, "BEGIN READ WRITE"),
        (BY_DEFAULT, "SET default_transaction_read_only = off"),
        (BY_DEFAULT, "RESET default_transaction_read_only"),
        (BY_DEFAULT, "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE"),
        (BY_DEFAULT, f"SET transaction_read_only = off; {INSERT}"),
        ("BEGIN", "SET transaction_isolation = serializable"),
        ("SELECT 1", "SET default_transaction_isolation = serializable"),
        ("SELECT 1", "ALTER DATABASE varve SET default_transaction_isolation = serializable"),
    ],
)
def test_serializable_is_never_paired_with_read_write(db, before, refused):
    db.execute(before)
    assert sqlstate(db, refused) == "0A000"


@pytest.mark.parametrize(
    "before",
    [
        f"{SERIALIZABLE}; RESET ALL",
        f"{SERIALIZABLE}; RESET transaction_read_only",
        f"{SERIALIZABLE}; SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE",
        "BEGIN; SAVEPOINT a; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY; ROLLBACK TO a",
    ],
)
def test_a_serializable_transaction_stays_read_only(db, before):
    db.execute(before)
    assert answer(db, "SHOW transaction_isolation") == [("serializable",)]
    assert sqlstate(db, INSERT) == "25006"


def test_a_transaction_that_names_another_level_may_write(cluster, db):
    db.execute(BY_DEFAULT)
    db.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ, READ WRITE; {INSERT}; SAVEPOINT a")
    assert sqlstate(db, "SET transaction_isolation = serializable") == "25001"
    db.execute(f"ROLLBACK TO a; {INSERT}; COMMIT")
    assert answer(db, "SELECT count(*) FROM t") == [(5,)]
    with pytest.raises(psycopg.OperationalError, match="SERIALIZABLE without READ ONLY"):
        cluster.connect(options="-c default_transaction_isolation=serializable")


@pytest.mark.parametrize("begin", [None, "BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED"])
@pytest.mark.parametrize("name", ["", "c"])
@pytest.mark.parametrize("describes", [False, True])
def test_a_portal_sees_no_write_that_follows_its_bind(cluster, db, begin, name, describes):
    with contextlib.closing(Wire(cluster.connect(sslmode="disable"))) as wire:
        if begin:
            wire.say(query(begin))
        opening = [parse("SELECT count(*) FROM t"), bind(portal=name), *describes * [describe("P", name)], FLUSH]
        wire.say(*opening, until="T" if describes else "2")
        db.execute("DELETE FROM t")
        assert wire.say(execute(name), SYNC) == "D(3) C Z"


@pytest.mark.parametrize(
    ("value", "change"),
    [
        ("sold_at::date", ZONE),
        ("sold_at::text", "SET LOCAL TimeZone = 'Asia/Tokyo'"),
        ("sold_at + interval '100 days'", ZONE),
        ("date_trunc('day', sold_at)", ZONE),
        ("extract(hour FROM sold_at)", ZONE),
        ("to_char(sold_at, 'HH24')", ZONE),
        ("sold_at > date '2026-01-01'", ZONE),
        ("localtimestamp", ZONE),
        ("(SELECT count(*) FROM t WHERE sold_at < now()::date)", ZONE),
        ("(SELECT max(d) FROM (SELECT sold_at::date AS d FROM t UNION ALL SELECT NULL) s)", ZONE),
        ("current_date", ZONE),
        ("current_setting('TimeZone')", ZONE),
        ("current_setting('app.tenant', true), now()", "SET app.tenant = 'a'"),
        ("current_setting('application_name')", "SET application_name = other"),
        ("(SELECT setting FROM pg_settings WHERE name = 'query_tag')", "SET query_tag = other"),
        ("(SELECT max(day) FROM days)", ZONE),
    ],
)
@pytest.mark.parametrize("hold", ["", "WITH HOLD"])
def test_a_cursor_gives_no_rows_by_a_setting_that_has_changed(db, value, change, hold):
    db.execute("CREATE OR REPLACE VIEW days AS SELECT sold_at::date AS day FROM t")
    db.execute(f"BEGIN; DECLARE c CURSOR {hold} FOR SELECT {value} FROM t; FETCH c; {change}")
    if hold:
        db.execute("COMMIT")
    assert sqlstate(db, "FETCH c") == "0A000"
    db.execute("ROLLBACK; DROP VIEW days")


@pytest.mark.parametrize(
    ("value", "change"),
    [
        ("n", f"{ZONE}; SET app.tenant = 'a'; SET search_path = elsewhere"),
        ("sold_at::date, now()", "SET statement_timeout = '1min'; SET application_name = other; SET app.tenant = 'a'"),
        ("*", ZONE),
        ("(SELECT count(*) FROM t WHERE sold_at < now())", ZONE),
        ("*", "SET LOCAL TimeZone = 'Asia/Tokyo'; COMMIT"),
        ("sold_at < now() - interval '1 hour', sold_at > '2026-01-01', now() - sold_at", ZONE),
        ("sold_at AT TIME ZONE 'Asia/Tokyo'", ZONE),
        ("(SELECT max(n) FROM (SELECT n, sold_at::date FROM t) s)", ZONE),
        ("sold_at::date", "SET TimeZone = 'Etc/UTC'"),
        ("sold_at::date", "DROP TABLE t; SET LOCAL app.progress = 1"),
        ("sold_at::date", f"{ZONE}; RESET TimeZone"),
        ("sold_at::date", f"SAVEPOINT a; {ZONE}; ROLLBACK TO a"),
        ("sold_at::date", f"COMMIT; {ZONE}"),
    ],
)
def test_a_cursor_goes_on_after_a_change_that_cannot_matter(db, value, change):
    db.execute(f"BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT {value} FROM t; {change}")
    assert len(answer(db, "FETCH ALL FROM c")) == 3


def test_a_cursor_follows_the_zone_that_its_query_leaves_unnamed(db):
    db.execute("SET dialect = postgres")
    db.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT timezone(sold_at) FROM t; {ZONE}")
    assert sqlstate(db, "FETCH c") == "0A000"


def test_a_cursor_follows_the_zone_though_its_table_was_replaced(cluster, db):
    db.execute("BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR SELECT sold_at::date FROM t")
    cluster.sql("CREATE OR REPLACE TABLE t AS SELECT sold_at::date AS sold_at FROM t")
    db.execute(ZONE)
    assert sqlstate(db, "FETCH c") == "0A000"


def test_a_cursor_follows_only_the_settings_that_its_policy_reads_and_outlasts_a_revocation(cluster, db):
    db.execute("""CREATE TABLE guarded AS FROM t; CREATE USER u PASSWORD 'p'; GRANT READ ON guarded TO u;
                  CREATE POLICY p ON guarded USING (current_setting('app.tenant') = 'a' AND year(sold_at) > 2020);
                  ALTER TABLE guarded ENABLE ROW LEVEL SECURITY""")
    opening = "BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR SELECT n FROM guarded ORDER BY n"
    with cluster.connect(user="u", password="p", options="-c app.tenant=a") as reader:
        for _ in range(3):  # The later ones find what the first has left in the caches.
            reader.execute(f"{opening}; SET LOCAL app.tenant = 'b'")
            assert sqlstate(reader, "FETCH c") == "0A000"
            reader.execute("ROLLBACK")
        reader.execute(opening)
        db.execute("REVOKE READ ON guarded FROM u")
        for n in range(3):
            reader.execute(f"SET LOCAL app.progress = {n}; {ZONE}")
            assert answer(reader, "FETCH c") == [(n,)]


@pytest.mark.parametrize("reuse", ["on", "off"])
@pytest.mark.parametrize(
    "text",
    ["SELECT sold_at::date FROM t WHERE n >= 0", "SELECT date '2026-01-01' FROM t WHERE sold_at > date '2025-01-01'"],
)
def test_a_portal_that_is_read_in_parts_gives_no_rows_by_an_old_zone(cluster, db, reuse, text):
    one_row = message(b"E", b"c\0" + (1).to_bytes(4))
    with contextlib.closing(Wire(cluster.connect(sslmode="disable"))) as wire:
        wire.say(query(f"SET result_reuse = {reuse}"))
        for _ in range(3):  # The later ones have a kept plan or result.
            wire.say(query("BEGIN"))
            assert wire.say(parse(text), bind(portal="c"), one_row, SYNC) == "1 2 D(2026-01-01) s Z"
            wire.say(query(ZONE))
            assert wire.say(one_row, SYNC) == "E(0A000) Z"
            wire.say(query("ROLLBACK"))


def test_psycopg_closes_a_named_cursor_that_it_has_not_used(db):
    with db.transaction():
        db.execute(INSERT)
        db.cursor("report").close()
    assert answer(db, "SELECT count(*) FROM t") == [(4,)]
