"""VACUUM ... RETAIN erases deleted rows from a table's past and files, and lists what may still hold them."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from urllib.error import HTTPError

import psycopg
import pytest

from tests.support.bucket import Bucket, is_stored
from tests.support.cluster import wait_until
from tests.support.sessions import answer, commit, sqlstate

CLUSTER_OPTIONS = {"gc_interval": "1s"}
CREATE = """CREATE TABLE customers WITH (retention = '2555d', auto_compact = false) AS
    SELECT i AS id, 'c' || i || '@example.com' AS email FROM generate_series(1, 100) i"""
ERASE = "VACUUM customers RETAIN 0 HOURS"
SWAP = """CREATE TABLE staged AS SELECT * FROM customers; ALTER TABLE customers RENAME TO spare;
    ALTER TABLE staged RENAME TO customers"""
MOST_SLOTS_TO_A_CHECKPOINT = 4096  # docs/erasing.md promises this.
numbers = itertools.count()


@pytest.fixture
def schema(cluster):
    name = f"s{next(numbers)}"
    cluster.sql(f"CREATE SCHEMA {name}")
    return name


@pytest.fixture
def connect(cluster, schema):
    return lambda **login: cluster.connect(options=f"-c search_path={schema} -c masks=always", **login)


@pytest.fixture
def db(connect):
    with connect() as session:
        yield session


def read(db, at, table="customers"):
    """Gives customer 7's rows at that version, or the error's SQLSTATE."""
    try:
        return answer(db, f"SELECT id FROM {table} AT (VERSION => {at}) WHERE id = 7")
    except psycopg.Error as error:
        return error.sqlstate


def remaining(report):
    """Gives the kinds and names of what is listed, but for what every report has."""
    listed = {(kind, name.split(".")[-1]) for action, kind, name, _ in report if action == "remains"}
    assert listed >= {("log", ""), ("other copies", "")}
    return {(kind, name) for kind, name in listed if kind not in ("log", "other copies", "pin")}


def keys(db, schema):
    own = f"WHERE table_name = '{schema}.customers'"
    derived = [key for (listed,) in answer(db, f"SELECT object_keys FROM sys.derived {own}") for key in listed]
    return {key for (key,) in answer(db, f"SELECT object_key FROM sys.files {own}")} | set(derived)


@pytest.mark.parametrize(
    "rebuild",
    [
        "SELECT 1",
        "CREATE OR REPLACE TABLE customers AS SELECT * FROM customers",
        f"{SWAP} | DROP TABLE spare",
        f"{SWAP}; DROP TABLE spare",
        "DROP TABLE customers | UNDROP TABLE customers",
        "CREATE TABLE new AS SELECT * FROM customers | DROP TABLE customers | ALTER TABLE new RENAME TO customers",
    ],
)
def test_no_version_and_no_file_keeps_the_row(cluster, db, schema, rebuild):
    first = commit(db, CREATE)
    old_files = keys(db, schema)
    for transaction in rebuild.split(" | ") * 2:
        db.execute(transaction)
    last = commit(db, "SELECT count(*) FROM customers")
    old_files |= keys(db, schema)
    deleted = commit(db, "DELETE FROM customers WHERE id = 7")
    assert read(db, first) == read(db, last) == [(7,)]

    assert remaining(answer(db, ERASE)) == set()
    assert {str(read(db, at)) for at in range(first, deleted + 1)} <= {"72000", "42P01"}
    assert sqlstate(db, f"RESTORE TABLE customers TO VERSION {first}") == "72000"
    assert sqlstate(db, f"SELECT * FROM table_changes('customers', {last}, {deleted})") == "72000"
    assert answer(db, "SELECT count(*), sum(id) FROM customers") == [(99, 5043)]
    wait_until(lambda: not any(is_stored(cluster, key) for key in old_files), "the old files to go")
    later = commit(db, "UPDATE customers SET id = 7 WHERE id = 8")
    db.execute("DELETE FROM customers")
    assert read(db, later) == [(7,)]


def test_a_dry_run_tells_the_same_and_changes_nothing(db):
    first = commit(db, CREATE)
    db.execute("CREATE OR REPLACE TABLE customers AS SELECT * FROM customers")
    deleted = commit(db, "DELETE FROM customers WHERE id = 7")
    planned = [row[:2] for row in answer(db, f"{ERASE} DRY RUN") if row[0] != "remains"]
    assert planned == [("would rewrite", "masked files"), ("would expire", "dropped table"), ("would expire", "table")]
    for idle in "VACUUM", "VACUUM customers", "VACUUM (FULL, ANALYZE) customers":
        db.execute(idle)
    assert commit(db, "SELECT count(*) FROM customers") == deleted
    assert read(db, first) == [(7,)]
    done = [row[:2] for row in db.execute(ERASE, prepare=True) if row[0] != "remains"]
    assert done == [("rewritten", "masked files"), ("expired", "dropped table"), ("expired", "table")]
    assert answer(db, "SELECT operation FROM sys.history ORDER BY version DESC LIMIT 1") == [("VACUUM",)]


def test_a_retention_of_0_tells_that_it_does_not_erase_a_rebuilt_table(db):
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute(CREATE)
    db.execute("CREATE TABLE plain (a int); CREATE OR REPLACE TABLE customers AS SELECT * FROM customers")
    for table in "plain", "customers":
        db.execute(f"ALTER TABLE {table} SET (retention = '0s')")
    assert ["VACUUM" in notice for notice in notices] == [True]


def test_retain_keeps_younger_versions(db):
    first = commit(db, CREATE)
    db.execute("DELETE FROM customers WHERE id = 7")
    assert remaining(answer(db, "VACUUM customers RETAIN 1 HOUR")) == {("table", "customers")}
    assert read(db, first) == [(7,)]


def test_other_live_tables_are_spared_and_listed(db):
    first = commit(db, CREATE)
    db.execute("CREATE TABLE unrelated AS SELECT 1 AS a; CREATE TABLE twin CLONE customers")
    db.execute("CREATE TABLE grandchild CLONE twin; CREATE TABLE gone CLONE customers")
    db.execute("DROP TABLE gone")
    db.execute(SWAP)
    before = commit(db, "DELETE FROM spare WHERE id = 8")
    db.execute("DELETE FROM customers WHERE id = 7")
    holders = {("table", "spare"), ("table", "twin"), ("table", "grandchild"), ("dropped table", "gone")}
    assert remaining(answer(db, ERASE)) == holders
    assert read(db, first) == read(db, before - 1, "spare") == read(db, before, "twin") == [(7,)]
    with pytest.raises(psycopg.Error, match=f"the next readable .* version {first}, of an earlier table .* still"):
        db.execute(f"SELECT * FROM customers AT (VERSION => {before})")


def test_a_clone_is_listed_once_it_shares_no_file(cluster, db, schema):
    db.execute(CREATE)
    shared = keys(db, schema)
    db.execute("CREATE TABLE twin CLONE customers; ALTER TABLE customers RENAME TO clients")
    for table, other in ("twin", ("table", "clients")), ("clients", ("table", "twin")):
        db.execute(f"DELETE FROM {table} WHERE id = 8")
        assert remaining(answer(db, f"VACUUM {table} RETAIN 0 HOURS")) == {other}
    wait_until(lambda: not any(is_stored(cluster, key) for key in shared), "the shared file to go")
    assert remaining(answer(db, "VACUUM clients RETAIN 0 HOURS")) == {("table", "twin")}
    assert remaining(answer(db, "VACUUM twin RETAIN 0 HOURS")) == {("table", "clients")}


def test_another_clone_of_the_same_source_is_listed(cluster, db, schema):
    db.execute(CREATE.replace("customers", "source"))
    db.execute("CREATE TABLE customers CLONE source; CREATE TABLE twin CLONE source")
    shared = keys(db, schema)
    db.execute("DROP TABLE source; DELETE FROM twin WHERE id = 8; DELETE FROM customers WHERE id = 9")
    for table in "source", "twin", "customers":
        db.execute(f"VACUUM {table} RETAIN 0 HOURS")
    wait_until(lambda: not any(is_stored(cluster, key) for key in shared), "the shared file to go")
    db.execute("DELETE FROM customers WHERE id = 7")
    assert remaining(answer(db, ERASE)) == {("table", "twin")}


@pytest.mark.parametrize(
    "later", ["CREATE OR REPLACE TABLE archive AS SELECT 1 AS id", "DROP TABLE archive | UNDROP TABLE archive"]
)
def test_the_past_of_a_table_that_once_had_the_name_is_spared(db, later):
    db.execute(CREATE)
    archived = commit(db, "ALTER TABLE customers RENAME TO archive")
    for transaction in f"{later} | {CREATE}".split(" | "):
        db.execute(transaction)
    assert remaining(answer(db, ERASE)) == {("table", "archive")}
    assert read(db, archived, "archive") == [(7,)]
    db.execute("VACUUM archive RETAIN 0 HOURS")
    assert read(db, archived, "archive") == "72000"


@pytest.mark.parametrize("later", ["SELECT 1", "DROP TABLE clients"])
def test_a_renamed_table_takes_those_that_it_replaced(db, later):
    first = commit(db, CREATE)
    db.execute("CREATE OR REPLACE TABLE customers AS SELECT * FROM customers WHERE id <> 7")
    db.execute("ALTER TABLE customers RENAME TO clients")
    db.execute(later)
    db.execute("VACUUM clients RETAIN 0 HOURS")
    assert read(db, first) == "72000"


@pytest.mark.parametrize("after", ["SELECT 1", "CREATE VIEW customers AS SELECT 1 AS id"])
def test_a_dropped_table_goes_by_its_name(db, after):
    first = commit(db, CREATE)
    db.execute("DROP TABLE customers")
    db.execute(after)
    report = answer(db, ERASE)
    assert report[0][:2] == ("expired", "dropped table")
    assert remaining(report) == ({("view", "customers")} if "VIEW" in after else set())
    assert read(db, first) == "72000"
    db.execute("DROP VIEW IF EXISTS customers")
    assert sqlstate(db, "UNDROP TABLE customers") in ("72000", "42P01")


def test_a_pin_keeps_reading_and_is_listed(cluster, connect, db, schema):
    db.execute(CREATE)
    old_files = keys(db, schema)
    with connect() as reader:
        pinned = commit(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM customers")
        db.execute("DELETE FROM customers WHERE id = 7")
        assert any(kind == "pin" and f"version {pinned} " in detail for _, kind, _, detail in answer(db, ERASE))
        other = keys(db, schema)
        db.execute("DELETE FROM customers WHERE id = 8")
        db.execute(ERASE)
        wait_until(lambda: not any(is_stored(cluster, key) for key in other), "a collection")
        assert answer(reader, "SELECT email FROM customers WHERE id = 7") == [("c7@example.com",)]
        reader.execute("COMMIT")
    wait_until(lambda: not any(is_stored(cluster, key) for key in old_files), "the pinned file to go")


def test_an_older_write_cannot_bring_the_masked_file_back(connect, db, schema):
    db.execute(CREATE)
    db.execute("DELETE FROM customers WHERE id = 7")
    old_files = keys(db, schema)
    with connect() as writer:
        writer.execute("BEGIN; DELETE FROM customers WHERE id = 8")
        db.execute(ERASE)
        assert sqlstate(writer, "COMMIT") == "40001"
    assert not keys(db, schema) & old_files


def test_it_ends_beside_steady_changes_and_loses_none(connect, db, schema):
    db.execute(CREATE.replace("100", "100000"))
    stop = threading.Event()

    def delete_from(first):
        with connect() as writer:
            for count in itertools.count():
                if stop.is_set():
                    return count
                writer.execute(f"DELETE FROM customers WHERE id = {first + count}")

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(delete_from, first) for first in (10000, 40000, 70000)]
        try:
            old_files = set()
            for victim in range(1, 6):
                old_files |= keys(db, schema)
                db.execute(f"DELETE FROM customers WHERE id = {victim}")
                db.execute(ERASE)
                assert not keys(db, schema) & old_files
        finally:
            stop.set()
    assert not keys(db, schema) & old_files
    assert answer(db, "SELECT count(*) FROM customers") == [(99995 - sum(writer.result() for writer in writers),)]


def test_derived_files_are_built_again(cluster, db, schema):
    db.execute(CREATE)
    db.execute("CREATE SORTED COPY by_email AS SELECT id, email FROM customers ORDER BY email")
    db.execute("CREATE SUMMARY counts AS SELECT email, count(*) FROM customers GROUP BY email")
    db.execute("CREATE TABLE sales AS SELECT 7 AS customer, 1 AS amount")
    db.execute("CREATE SORTED COPY by_buyer AS SELECT amount FROM sales JOIN customers ON customer = id ORDER BY email")
    db.execute("OPTIMIZE customers")
    db.execute("OPTIMIZE sales")
    old_files = keys(db, schema)
    assert len(old_files) >= 3
    db.execute("DELETE FROM customers WHERE id = 7")
    assert ("would rewrite", "derived files") in [row[:2] for row in answer(db, f"{ERASE} DRY RUN")]
    assert remaining(answer(db, ERASE)) == {("sorted copy", "sales")}
    assert answer(db, f"SELECT rows_covered FROM sys.derived WHERE table_name = '{schema}.customers'") == [(99,), (99,)]
    wait_until(lambda: not any(is_stored(cluster, key) for key in old_files), "the old files to go")


@pytest.mark.parametrize(
    "history",
    [
        f"{CREATE} | ALTER TABLE customers DROP email",
        f"{CREATE}; ALTER TABLE customers DROP email",
        f"{CREATE} | TRUNCATE customers; INSERT INTO customers VALUES (7, 'c7'); ALTER TABLE customers DROP email",
    ],
)
def test_it_rewrites_the_files_that_may_have_dropped_columns(db, schema, history):
    for transaction in history.split(" | "):
        db.execute(transaction)
    listed = f"SELECT file_id FROM sys.files WHERE table_name = '{schema}.customers'"
    files, content = set(answer(db, listed)), answer(db, "SELECT *, _loaded_version FROM customers ORDER BY id")
    assert ("would rewrite", "dropped columns") in [row[:2] for row in answer(db, f"{ERASE} DRY RUN")]
    report = answer(db, ERASE)
    assert ("rewritten", "dropped columns") in [row[:2] for row in report]
    assert remaining(report) == set()
    assert files
    assert not files & set(answer(db, listed))
    assert answer(db, "SELECT *, _loaded_version FROM customers ORDER BY id") == content
    assert "dropped columns" not in [row[1] for row in answer(db, ERASE)]


def test_a_rebuild_gives_a_notice_of_what_it_ends(db):
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute("CREATE TABLE t (id INT NOT NULL, is_voided BOOLEAN DEFAULT false); INSERT INTO t VALUES (1, true)")
    db.execute("CREATE SUMMARY counts AS SELECT is_voided, count(*) FROM t GROUP BY ALL")
    for _ in range(2):
        db.execute("CREATE OR REPLACE TABLE t AS FROM t")
    [notice] = notices
    assert 'ends NOT NULL on "id", the default of "is_voided", the summary "counts";' in notice


def test_it_needs_admin_on_each_table(connect, db, schema):
    first = commit(db, CREATE)
    db.execute("DROP TABLE customers")
    db.execute(CREATE)
    db.execute("CREATE TABLE secret CLONE customers")
    before = commit(db, f"CREATE USER {schema} PASSWORD 'p'; GRANT WRITE ON customers TO {schema}")
    with connect(user=schema, password="p") as user:
        for grant in "SELECT 1", f"GRANT ADMIN ON customers TO {schema}":
            db.execute(grant)
            db.execute("DELETE FROM customers WHERE id = 7")
            assert sqlstate(user, ERASE) == sqlstate(user, f"{ERASE} DRY RUN") == "42501"
            assert read(db, first) == read(db, before) == [(7,)]
        db.execute(ERASE)
        assert remaining(answer(user, ERASE)) == {("table", "")}


@pytest.mark.parametrize(
    ("statement", "code"),
    [
        ("VACUUM customers RETAIN 0", "42601"),
        ("VACUUM customers RETAIN -1 HOURS", "42601"),
        ("VACUUM customers RETAIN 0.5 HOURS", "42601"),
        ("VACUUM customers RETAIN 7 DAYS", "42601"),
        ("VACUUM customers RETAIN 0 HOURS DRY", "42601"),
        ("VACUUM customers DRY RUN", "42601"),
        ("VACUUM customers, customers RETAIN 0 HOURS", "42601"),
        ("VACUUM RETAIN 0 HOURS", "42601"),
        ("VACUUM missing RETAIN 0 HOURS", "42P01"),
        ("VACUUM shown RETAIN 0 HOURS", "42809"),
        (f"BEGIN; {ERASE}", "25001"),
        (f"DELETE FROM customers; {ERASE}", "25001"),
        (f"SET default_transaction_read_only = on; {ERASE}", "25006"),
    ],
)
def test_refusals_expire_nothing(connect, db, statement, code):
    first = commit(db, f"{CREATE}; CREATE VIEW shown AS SELECT * FROM customers")
    db.execute("DELETE FROM customers WHERE id = 7")
    with connect() as other:
        assert sqlstate(other, statement) == code
    assert read(db, first) == [(7,)]


def findings(store, prefix):
    """Whether each object has the erased value, or None if it was deleted since the listing."""
    for key in store.list(prefix):
        try:
            yield b"zz-erased-zz" in store.request("GET", key)
        except HTTPError as error:
            if error.code != HTTPStatus.NOT_FOUND:
                raise
            yield None


def test_the_expiry_outlasts_a_restart_and_the_value_leaves_the_store(make_cluster):
    cluster = make_cluster(workers=1, gc_interval="200ms")
    store = Bucket(cluster, "varve")
    with cluster.connect() as db:
        first = commit(db, f"{CREATE}; INSERT INTO customers VALUES (101, 'zz-erased-zz')")
        assert any(findings(store, "db/data/"))
        db.execute("CREATE TABLE ticks (a int)")
        db.execute("DELETE FROM customers WHERE id = 101")
        db.execute(ERASE)
        wait_until(lambda: not any(findings(store, "db/data/")), "the collection")
        for _ in range(MOST_SLOTS_TO_A_CHECKPOINT // 128):
            for _ in range(128):
                db.execute("COMMENT ON TABLE ticks IS 'a checkpoint follows enough commits'")
            # Collections fill the log too, so it may be truncated during every search. What a deleted object held can
            # only have moved to a newer checkpoint, so the parts are listed again, and each of those must be read.
            if not any(findings(store, "")) and set(findings(store, "db/meta/parts/")) == {False}:
                break
        else:
            pytest.fail("the value stays in the log or the checkpoints")
    cluster.down()
    with cluster.up().connect() as db:
        assert read(db, first) == "72000"
