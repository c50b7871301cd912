"""A tag keeps one version of the whole database readable, and works wherever a version does."""

import itertools

import psycopg
import pytest

from tests.integration.store.test_backup import restore
from tests.support.bucket import Bucket, is_stored
from tests.support.cluster import wait_until
from tests.support.sessions import answer, commit, rows, sqlstate, version

CLUSTER_OPTIONS = {"gc_interval": "1s"}
OLD = [(1, "north", 10), (2, "south", 20)]
numbers = itertools.count()


@pytest.fixture
def name():
    """This names the test's schema, its tag and its user."""
    return f"t{next(numbers)}"


@pytest.fixture
def connect(cluster, name):
    cluster.sql(f"CREATE SCHEMA {name}")
    return lambda **login: cluster.connect(options=f"-c search_path={name}", **login)


@pytest.fixture
def db(connect, name):
    with connect() as session:
        session.execute("CREATE TABLE sales (id INT, region TEXT, amount INT) WITH (auto_compact = false)")
        session.execute("INSERT INTO sales VALUES (1, 'north', 10), (2, 'south', 20)")
        session.execute("CREATE VIEW total AS SELECT sum(amount) AS amount FROM sales")
        session.execute(f"CREATE TAG {name}")
        yield session
        session.execute(f"RESET as_of; DROP TAG IF EXISTS {name}")


def tagged(db, name):
    return answer(db, f"SELECT version FROM sys.tags WHERE name = '{name}'")[0][0]


def keys(db, name):
    return {key for (key,) in answer(db, f"SELECT object_key FROM sys.files WHERE table_name = '{name}.sales'")}


def collect(cluster, db, name):
    """Expires the past of `sales`, and waits until a file that only a later version had is deleted."""
    before = keys(db, name)
    db.execute("INSERT INTO sales (id) VALUES (-1)")
    [key] = keys(db, name) - before
    db.execute("DELETE FROM sales WHERE id = -1")
    report = answer(db, "VACUUM sales RETAIN 0 HOURS")
    wait_until(lambda: not is_stored(cluster, key), "collection")
    return report


@pytest.mark.parametrize("dialect", ["duckdb", "postgres"])
def test_every_spelling_reads_the_version(db, name, dialect):
    number = tagged(db, name)
    [(time,)] = answer(db, f"SELECT committed_at FROM sys.history WHERE version = {number}")
    db.execute(f"UPDATE sales SET amount = 0; SET dialect = {dialect}")
    for source in [
        f"sales AT (TAG => '{name}')",
        f"sales s AT (TAG => '{name.upper()}')",
        f"sales AT (VERSION => '{name}')",
        f"sales FOR VERSION AS OF '{name}'",
        f"sales FOR VERSION AS OF {number}",
        f"sales FOR VERSION AS OF {number + 2} - 2 AS s",
        f"sales FOR VERSION AS OF ({number}) s (a, b, c) WHERE s.a > 0",
        f'sales AS s for version as of {number} JOIN (SELECT 1 AS id UNION SELECT 2) "t" USING (id)',
        f"sales FOR TIMESTAMP AS OF '{time}' -- a comment\n s",
        f"sales FOR TIMESTAMP AS OF TIMESTAMP WITH TIME ZONE '{time}' + INTERVAL '0' DAY s",
        f"sales FOR TIMESTAMP AS OF '{time}'::timestamptz + INTERVAL 1 WEEKS - INTERVAL '604800000000' MICROSECOND",
        f"sales FOR TIMESTAMP AS OF '{time}'::timestamptz + INTERVAL '1' DAY - INTERVAL '86400000' MILLISECOND",
        f"sales FOR TIMESTAMP AS OF '{time}'::timestamptz - INTERVAL '0' DECADE s WHERE s.id = s.id",
        f"(SELECT * FROM sales FOR TIMESTAMP AS OF '{time}'::timestamptz) AS s",
    ]:
        for _ in range(2):  # The second finds what the first has kept.
            assert answer(db, f"SELECT * FROM {source} ORDER BY 1") == OLD, source
    for clause, value in [("AT (TAG => %s)", name), ("FOR VERSION AS OF %s", number), ("FOR TIMESTAMP AS OF %s", time)]:
        assert db.execute(f"SELECT * FROM sales {clause} ORDER BY 1", [value]).fetchall() == OLD
    assert answer(db, "SELECT 'FOR VERSION AS OF 1'") == [("FOR VERSION AS OF 1",)]


def test_it_outlasts_retention_and_keeps_only_its_own_files(cluster, db, name):
    number, own = tagged(db, name), keys(db, name)
    later = commit(db, "UPDATE sales SET amount = amount + 1")
    between = keys(db, name)
    db.execute("ALTER TABLE sales DROP COLUMN region; UPDATE sales SET amount = 0")
    report = collect(cluster, db, name)
    assert ("remains", "tag", name, f"it keeps version {number} readable until it is dropped") in report
    wait_until(lambda: not any(is_stored(cluster, key) for key in between), "collection")
    assert sqlstate(db, f"FROM sales AT (VERSION => {later})") == "72000"
    assert rows(db, f"sales AT (TAG => '{name}')") == rows(db, f"sales AT (VERSION => {number})") == OLD
    db.execute(f"SET as_of = '{name}'")
    assert rows(db, "total") == [(30,)]
    db.execute("RESET as_of")
    db.execute(f"CREATE TAG {name}_again AS OF TAG {name}; DROP TAG {name}")
    collect(cluster, db, name)
    assert rows(db, f"sales AT (TAG => '{name}_again')") == OLD
    db.execute(f"DROP TAG {name}_again")
    assert sqlstate(db, f"FROM sales AT (VERSION => {number})") == "72000"
    wait_until(lambda: not any(is_stored(cluster, key) for key in own), "collection")


def test_restore_and_clone_take_a_tag_of_a_table_that_was_rebuilt(cluster, db, name):
    db.execute("CREATE OR REPLACE TABLE sales AS SELECT 5 AS id")
    assert name in [row[2] for row in collect(cluster, db, name) if row[1] == "tag"]
    db.execute(
        f"CREATE TABLE a CLONE sales AT (TAG => '{name}'); CREATE TABLE b CLONE sales FOR VERSION AS OF '{name}'"
    )
    db.execute(f"RESTORE TABLE sales TO TAG {name}")
    assert rows(db, "a") == rows(db, "b") == rows(db, "sales") == OLD


def test_table_changes_takes_tags_and_times(db, name):
    db.execute("DELETE FROM sales WHERE id = 1")
    [(time,)] = answer(db, f"SELECT committed_at FROM sys.history WHERE version = {version(db)}")
    for end in ["now()", f"'{time}'", f"TIMESTAMPTZ '{time}'", f"'{version(db)}'"]:
        assert answer(db, f"SELECT id, _change FROM table_changes('sales', '{name}', {end})") == [(1, "delete")]
    assert sqlstate(db, "FROM table_changes('sales', 'none', now())") == "42704"


def test_a_kept_result_and_a_view_follow_the_name(db, name):
    db.execute(f"CREATE VIEW closed AS SELECT count(*) AS n FROM sales FOR VERSION AS OF '{name}'")
    sources = ["closed", f"(SELECT count(*) FROM sales AT (VERSION => '{name}'))"]
    db.execute("DELETE FROM sales WHERE id = 1")
    assert [rows(db, source) for source in sources * 2] == [[(2,)]] * 4
    db.execute(f"DROP TAG {name}")
    assert [sqlstate(db, f"SELECT * FROM {source} ORDER BY ALL") for source in sources] == ["42704"] * 2
    db.execute(f"CREATE TAG {name}")
    assert [rows(db, source) for source in sources] == [[(1,)]] * 2


def test_a_running_read_survives_the_end_of_its_tag(cluster, connect, db, name):
    db.execute("UPDATE sales SET amount = 0")
    collect(cluster, db, name)
    with connect() as reader, reader.transaction():
        assert answer(reader, f"SELECT count(*) FROM sales AT (TAG => '{name}')") == [(2,)]
        db.execute(f"DROP TAG {name}")
        collect(cluster, db, name)
        assert rows(reader, f"sales AT (TAG => '{name}')") == OLD


def test_a_version_that_expires_before_the_commit_gets_no_tag(connect, db, name):
    past = commit(db, "UPDATE sales SET amount = 1")
    db.execute("UPDATE sales SET amount = 2")
    with connect() as other:
        other.execute(f"BEGIN; CREATE TAG {name}_late AS OF VERSION {past}")
        db.execute("VACUUM sales RETAIN 0 HOURS")
        assert sqlstate(other, "COMMIT") == "40001"
    with pytest.raises(psycopg.Error, match='of table "sales" has left retention'):
        db.execute(f"CREATE TAG {name}_late AS OF VERSION {past}")


def test_it_ends_when_its_time_is_over(db, name):
    db.execute(f"CREATE TAG {name}_short RETAIN 1 SECOND; CREATE TAG {name}_long RETAIN 2555 DAYS")
    listed = f"SELECT name, retain FROM sys.tags WHERE starts_with(name, '{name}_')"
    wait_until(lambda: answer(db, listed) == [(f"{name}_long", "2555d")], "the tag's end")
    db.execute(f"DROP TAG {name}_long")


def test_todays_rights_hold_for_it(cluster, connect, db, name):
    db.execute(f"CREATE USER {name} PASSWORD 'p'; UPDATE sales SET amount = 0")
    db.execute("ALTER TABLE sales RENAME COLUMN region TO area")
    collect(cluster, db, name)
    past = f"sales AT (TAG => '{name}')"
    with connect(user=name, password="p") as user:
        assert [sqlstate(user, one) for one in [f"FROM {past}", "CREATE TAG x", f"DROP TAG {name}"]] == ["42501"] * 3
        db.execute(f"GRANT SELECT (id) ON sales TO {name}")
        assert rows(user, past) == [(1,), (2,)]
        db.execute(f"GRANT SELECT ON sales TO {name}; ALTER TABLE sales ENABLE ROW LEVEL SECURITY")
        db.execute("CREATE POLICY own ON sales USING (area = 'north')")
        assert rows(user, past) == OLD[:1]
        # The names change places, and every definition between is forgotten.
        db.execute("ALTER TABLE sales RENAME COLUMN area TO zone; ALTER TABLE sales ADD COLUMN region TEXT")
        db.execute("CREATE OR REPLACE TABLE sales AS SELECT * FROM sales")
        collect(cluster, db, name)
        assert rows(user, past) == OLD[:1]
        db.execute(f"REVOKE ALL ON sales FROM {name}")
        assert sqlstate(user, f"FROM {past}") == "42501"


@pytest.mark.parametrize(
    ("statement", "code"),
    [
        ("CREATE TAG {name}", "42710"),
        ('CREATE TAG "12"', "42602"),
        ("CREATE TAG", "42601"),
        ("CREATE TAG x AS OF VERSION 1000000", "22023"),
        ("CREATE TAG x AS OF VERSION NULL", "22023"),
        ("CREATE TAG x AS OF 1", "42601"),
        ("CREATE TAG x RETAIN 0 DAYS", "22023"),
        ("CREATE TAG x RETAIN 36501 DAYS", "22023"),
        ("CREATE TAG x RETAIN 1.5 DAYS", "42601"),
        ("CREATE TAG x RETAIN 3", "42601"),
        ("DELETE FROM sales WHERE id = 1; CREATE TAG x", "25001"),
        ("DROP TAG x", "42704"),
        ("SET as_of = 'x'", "42704"),
        ("FROM sales AT (TAG => '1')", "42704"),
        ("FROM sales AT (TAG => NULL)", "22023"),
        ("FROM sales AT (TAG => 'x'", "42601"),
        ("FROM sales FOR VERSION AS OF", "42601"),
        ("RESTORE sales TO TAG 'x'", "42704"),
    ],
)
def test_bad_input(db, name, statement, code):
    assert sqlstate(db, statement.format(name=name)) == code


def test_it_survives_a_restart_and_a_backup(make_cluster):
    cluster = make_cluster(workers=1, gc_interval="1s", retention="1s")
    cluster.sql("CREATE TABLE gone AS SELECT 1 AS x; CREATE TABLE sales AS SELECT 2 AS x")
    cluster.sql("CREATE TAG q4")
    cluster.sql("DROP TABLE gone; UPDATE sales SET x = 3")
    wait_until(lambda: not cluster.sql("FROM sys.history WHERE readable AND version = 2"), "expiry")
    read = "SELECT * FROM gone AT (TAG => 'q4'), sales a AT (TAG => 'q4'), sales b"
    cluster.down()
    cluster.up()
    cluster.varve("backup", "--to", "s3://backups/one")
    assert restore(cluster, "s3://backups/one", "s3://restored/one").returncode == 0
    restored = make_cluster(workers=1, **Bucket(cluster, "restored").cluster_options("one"))
    assert cluster.sql(read) == restored.sql(read) == [(1, 2, 3)]


def test_the_history_shows_each_writer_her_own_statements(connect, db, name):
    db.execute(f"CREATE USER {name} PASSWORD 'secret'")
    granted = commit(db, f"GRANT WRITE ON sales TO {name}")
    shown = (
        f"SELECT statement FROM sys.history WHERE version >= {granted - 1} AND operation <> 'VACUUM' ORDER BY version"
    )
    with connect(user=name, password="secret") as user:
        user.execute("INSERT INTO sales VALUES (3, 'é', 0); UPDATE sales SET amount = 5 WHERE id = 3")
        db.execute(f"DELETE FROM sales WHERE id = 1 OR region = '{'é' * 600}'")
        own = f"INSERT INTO {name}.sales VALUES ...; UPDATE sales SET amount = 5 WHERE id = 3"
        assert answer(user, shown) == [(own,), (None,)]
    texts = [f"CREATE USER {name} PASSWORD '***'", f"GRANT WRITE ON sales TO {name}", own]
    assert answer(db, shown) == [
        (text,) for text in [*texts, f"DELETE FROM sales WHERE id = 1 OR region = '{'é' * 478}..."]
    ]
    db.execute("VACUUM sales RETAIN 0 HOURS")
    assert [text for (text,) in answer(db, shown)] == [*texts[:2], None, None]
