"""Versions, transactions, request IDs and the past, as a client sees them."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.sessions import sqlstate, version

CLUSTER_OPTIONS = {"workers": 2, "coordinators": 2}
numbers = itertools.count()


@pytest.fixture
def table(cluster):
    name = f"t{next(numbers)}"
    cluster.sql(f"CREATE TABLE {name} (n INTEGER NOT NULL)")
    return name


def values(connection, source):
    return [n for (n,) in connection.execute(f"SELECT n FROM {source} ORDER BY n")]


def test_each_write_is_a_version_that_every_coordinator_sees_at_once(cluster, table):
    with cluster.connect(0) as writer, cluster.connect(1) as reader:
        versions = []
        for n in range(5):
            assert writer.execute(f"INSERT INTO {table} VALUES (%s)", [n]).rowcount == 1
            versions.append(version(writer))
            assert values(reader, table) == list(range(n + 1))
            assert version(reader) == versions[-1]
        assert values(reader, f"{table} AT (VERSION => {versions[1]})") == [0, 1]
        assert version(reader) == versions[-1]
        assert sqlstate(reader, f"FROM {table} AT (VERSION => {versions[-1] + 1})") == "22023"


def test_a_transaction_reads_one_version_and_its_own_writes(cluster, table):
    with cluster.connect(0) as inside, cluster.connect(1) as outside:
        inside.execute("BEGIN")
        assert values(inside, table) == []
        outside.execute(f"INSERT INTO {table} VALUES (1)")
        inside.execute(f"CREATE TABLE {table}_b AS SELECT 7 AS n")
        inside.execute(f"INSERT INTO {table}_b SELECT n + 1 FROM {table}_b")
        assert (values(inside, table), values(inside, f"{table}_b")) == ([], [7, 8])
        assert sqlstate(outside, f"FROM {table}_b") == "42P01"
        inside.execute("COMMIT")
        assert values(outside, f"{table}_b") == [7, 8]
        assert version(outside) == version(inside)


def test_a_failure_undoes_the_whole_message_or_transaction(cluster, table):
    with cluster.connect() as db:
        assert sqlstate(db, f"INSERT INTO {table} VALUES (1); INSERT INTO {table} VALUES (NULL)") == "23502"
        assert sqlstate(db, f"INSERT INTO {table} VALUES (1); SELECT error('stop') FROM {table}") is not None
        db.execute(f"BEGIN; INSERT INTO {table} VALUES (2); SET warehouse = main; SET statement_timeout = '9s'")
        assert sqlstate(db, "SELEC") == "42601"
        assert sqlstate(db, "SELECT 1") == "25P02"
        assert db.execute("COMMIT").statusmessage == "ROLLBACK"
        assert values(db, table) == []
        assert db.execute("SHOW statement_timeout").fetchone() == ("0",)


def test_only_a_transaction_that_read_its_target_conflicts(cluster, table):
    with cluster.connect(0) as blind, cluster.connect(0) as reading, cluster.connect(1) as other:
        blind.execute(f"BEGIN; INSERT INTO {table} VALUES (1)")
        reading.execute(f"BEGIN; INSERT INTO {table} SELECT count(*) FROM {table}")
        other.execute(f"INSERT INTO {table} VALUES (2)")
        blind.execute("COMMIT")
        assert sqlstate(reading, "COMMIT") == "40001"
        assert values(reading, table) == [1, 2]


def test_single_statements_that_read_their_target_run_as_if_in_turn(cluster, table):
    with ThreadPoolExecutor() as pool:
        statement = f"INSERT INTO {table} SELECT count(*) FROM {table}"
        list(pool.map(lambda i: cluster.sql(statement, coordinator=i % 2), range(6)))
    assert cluster.sql(f"SELECT n FROM {table} ORDER BY n") == [(n,) for n in range(6)]


def test_racing_loads_create_their_table_once(cluster, tmp_path):
    (tmp_path / "one.csv").write_text("n\n1\n")
    with ThreadPoolExecutor() as pool:
        assert len(set(pool.map(lambda _: cluster.load("raced", tmp_path / "one.csv"), range(6)))) == 6
    assert cluster.sql("SELECT count(*) FROM raced") == [(6,)]


def test_a_repeated_request_commits_once_through_any_coordinator(cluster, table):
    with cluster.connect(0) as first, cluster.connect(1) as second:
        for name, statement in enumerate([f"INSERT INTO {table} VALUES (1)", f"CREATE TABLE {table}_b (n INT)"]):
            for db in (first, second):
                db.execute(f"SET request_id = '{table}-{name}'")
                db.execute(statement)
            assert version(first) == version(second)
        second.execute(f"INSERT INTO {table} VALUES (1)")
        second.execute(f"SET request_id = '{table}-0'")
        assert sqlstate(second, f"INSERT INTO {table} VALUES (2)") == "22023"
        assert values(first, table) == [1, 1]


def test_racing_repeats_of_a_load_commit_once(cluster, table, tmp_path):
    (tmp_path / "one.csv").write_text("n\n1\n")
    with ThreadPoolExecutor() as pool:
        versions = set(pool.map(lambda _: cluster.load(table, tmp_path / "one.csv", request_id=table), range(6)))
    assert cluster.sql("SELECT version, rows_added FROM sys.history WHERE request_id = %s", [table]) == [(*versions, 1)]
    assert cluster.sql(f"SELECT count(*) FROM {table}") == [(1,)]


def test_as_of_replays_names_and_rows_by_version_or_time(cluster, table):
    with cluster.connect() as db:
        db.execute(f"INSERT INTO {table} VALUES (1)")
        then = version(db)
        (moment,) = db.execute("SELECT committed_at::VARCHAR FROM sys.history WHERE version = %s", [then]).fetchone()
        db.execute(f"TRUNCATE {table}")
        assert values(db, f"{table} AT (TIMESTAMP => TIMESTAMPTZ '{moment}')") == [1]
        assert values(db, f"{table} AT (TIMESTAMP => now())") == []
        assert sqlstate(db, f"FROM {table} AT (TIMESTAMP => now() + INTERVAL 1 HOUR)") == "22023"
        db.execute(f"DROP TABLE {table}")
        for past in (then, f"'{moment}'"):
            db.execute(f"SET as_of = {past}")
            assert values(db, table) == [1]
            assert sqlstate(db, "CREATE TABLE never (n INT)") == "25006"
            db.execute("RESET as_of")
        assert sqlstate(db, f"FROM {table}") == "42P01"
        assert sqlstate(db, "SET as_of = 1000000") == "22023"


def test_as_of_accepts_a_time_after_its_transaction_began(cluster, table):
    with cluster.connect(0) as db:
        db.execute("BEGIN")
        assert values(db, table) == []
        cluster.sql(f"INSERT INTO {table} VALUES (1)", coordinator=1)
        [(moment,)] = cluster.sql("SELECT max(committed_at)::VARCHAR FROM sys.history")
        db.execute(f"SET as_of = '{moment}'")
        assert values(db, table) == [1]


@pytest.mark.parametrize(
    ("statement", "code"),
    [
        ("CREATE TABLE {} (n INT)", "42P07"),
        ("DROP TABLE missing", "42P01"),
        ("ALTER TABLE {} SET (cluster_by = 'nope')", "42703"),
        ("ALTER TABLE {} SET (retention = 'soon')", "22023"),
        ("ALTER TABLE {} SET (file_rows = 0)", "22023"),
        ("ALTER TABLE {} SET (colour = 'red')", "22023"),
        ("ALTER WAREHOUSE main SET SIZE = 100000", "54000"),
        ("ALTER WAREHOUSE missing SET SIZE = 1", "42704"),
        ("SET warehouse = 'missing'", "42704"),
        ("SET no_such_setting = 1", "42704"),
        ("SET result_reuse = maybe", "22023"),
        ("BEGIN READ ONLY; TRUNCATE {}", "25006"),
    ],
)
def test_a_bad_statement_names_its_cause_and_makes_no_version(cluster, table, statement, code):
    before = cluster.sql("SHOW varve.version")
    with cluster.connect() as db:
        assert sqlstate(db, statement.format(table)) == code
    assert cluster.sql("SHOW varve.version") == before
