"""COPY ... (ONLY_NEW), as a user who may only read and insert."""

import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.bucket import Bucket
from tests.support.s3 import put_object
from tests.support.sessions import commit, sqlstate, version
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"copy_from": "s3://lake/in", "coordinators": 2, "workers": 2, "store_latency_ms": 5}
LOGIN = {"user": "feeder", "password": "of the feeder"}


class Feed:
    """A folder, and a session that loads it into `t`."""

    def __init__(self, cluster, db, name):
        self.cluster, self.db, self.folder, self.notices = cluster, db, f"in/{name}", []
        db.add_notice_handler(lambda notice: self.notices.append(notice.message_primary))

    def put(self, *numbers, name=None):
        for number in numbers:
            put_object(self.cluster, f"lake/{self.folder}/{name or number}.csv", f"n\n{number}\n".encode())

    def delete(self, name):
        Bucket(self.cluster, "lake").delete(f"{self.folder}/{name}.csv")

    def sql(self, options="ONLY_NEW", table="t", pattern="*"):
        return f"COPY {table} FROM 's3://lake/{self.folder}/{pattern}' ({options})"

    def copy(self, *arguments, **more):
        self.notices.clear()
        return self.db.execute(self.sql(*arguments, **more)).rowcount

    def numbers(self, table="t"):
        return [n for (n,) in self.cluster.sql(f"SELECT n FROM {table} ORDER BY n")]


@pytest.fixture(scope="module")
def feeder(cluster):
    cluster.sql("CREATE USER {user} PASSWORD '{password}'".format_map(LOGIN))
    cluster.sql("GRANT ALL ON LOCATION 's3://lake' TO {user}".format_map(LOGIN))


@pytest.fixture
def feed(cluster, feeder, tmp_path):
    cluster.sql("CREATE OR REPLACE TABLE t (n BIGINT); GRANT SELECT, INSERT ON t TO feeder")
    with cluster.connect(**LOGIN) as db:
        yield Feed(cluster, db, tmp_path.name)


@pytest.fixture
def owner(cluster, feed, tmp_path):
    with cluster.connect() as db:
        yield Feed(cluster, db, tmp_path.name)


def test_each_object_is_taken_once_and_nothing_new_makes_no_version(feed):
    assert feed.copy() == 0
    assert "no object matches" in feed.notices[0]
    feed.put(5, 6)
    assert feed.copy("ONLY_NEW false", pattern="5.csv") == 1
    assert feed.copy() == 1
    before = version(feed.db)
    assert (feed.copy(), feed.notices, version(feed.db)) == (0, [], before)
    feed.put(1)
    feed.put(1, name="same content")
    assert feed.copy() == 2
    assert feed.numbers() == [1, 1, 5, 6]


def test_a_folder_stands_for_all_that_lies_in_it(feed):
    assert feed.copy(pattern="") == 0
    feed.put(1)
    feed.put(2, name="day=1/deeper")
    feed.put(3, name="_temporary/part")
    assert (feed.copy(pattern=""), feed.copy(pattern="**"), feed.numbers()) == (2, 0, [1, 2])
    assert feed.copy("ONLY_NEW false", pattern="day=1/") == 1


@pytest.mark.parametrize("options", ["ONLY_NEW", "ONLY_NEW false", "MARK_LOADED"])
def test_a_folder_without_its_slash_is_refused(feed, options):
    feed.put(1, name="sales/first")
    with pytest.raises(psycopg.errors.UndefinedFile, match="is a folder and no file; end it with /"):
        feed.copy(options, pattern="sales")


@pytest.mark.parametrize("emptying", ["TRUNCATE t", "DELETE FROM t"])
def test_a_load_that_leaves_an_emptied_table_empty_says_why(owner, emptying):
    owner.put(1, 2)
    owner.copy()
    owner.db.execute(emptying)
    assert owner.copy() == 0
    [notice] = owner.notices
    assert "has had every object that matches (2)" in notice and "without ONLY_NEW" in notice


@pytest.mark.parametrize(("remedy", "numbers"), [("ONLY_NEW false", [1, 2, 3]), ("MARK_LOADED", [1, 3])])
def test_an_object_that_was_overwritten_with_other_content_fails_the_load(feed, remedy, numbers):
    feed.put(1, name="a")
    feed.copy()
    feed.put(1, name="a")
    assert (feed.copy(), feed.notices) == (0, [])
    feed.put(2, name="a")
    feed.put(3)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=r"a\.csv was overwritten.*MARK_LOADED"):
        feed.copy()
    feed.copy(remedy, pattern="a.csv")
    assert (feed.copy(), feed.notices, feed.numbers()) == (1, [], numbers)


def test_an_empty_object_waits_for_its_content_and_one_without_rows_does_not(cluster, feed):
    put_object(cluster, f"lake/{feed.folder}/1.csv", b"")
    put_object(cluster, f"lake/{feed.folder}/2.csv", b"n\n")
    assert feed.copy() == 0
    feed.put(1)
    assert (feed.copy(), feed.numbers()) == (1, [1])
    feed.put(2)
    assert sqlstate(feed.db, feed.sql()) == "55000"


def test_a_failed_load_records_nothing_and_a_bad_object_can_be_marked(feed):
    feed.put(1, "x")
    assert sqlstate(feed.db, feed.sql()) == "22P02"
    assert feed.copy("MARK_LOADED", pattern="x.csv") == 0
    assert (feed.copy(), feed.numbers()) == (1, [1])
    assert sqlstate(feed.db, feed.sql("MARK_LOADED", pattern="typo")) == "58P01"
    assert sqlstate(feed.db, feed.sql("MARK_LOADED, ONLY_NEW")) == "22023"
    assert sqlstate(feed.db, "COPY t FROM STDIN (ONLY_NEW)") == "0A000"


@pytest.mark.parametrize("options", ["ONLY_NEW", "MARK_LOADED", "FORGET_DELETED"])
def test_the_record_needs_the_right_to_insert(cluster, feed, options):
    feed.put(1)
    cluster.sql("REVOKE INSERT ON t FROM feeder")
    assert sqlstate(feed.db, feed.sql(options)) == "42501"


def test_only_deleted_objects_of_the_same_pattern_are_forgotten(feed):
    feed.put(11, 12, 21)
    assert (feed.copy(pattern="1*"), feed.copy(pattern="2*")) == (2, 1)
    feed.delete(11)
    feed.put(13)
    assert feed.copy("FORGET_DELETED", pattern="typo*") == 0
    assert feed.copy("FORGET_DELETED", pattern="1*") == 0
    feed.put(11)
    assert feed.copy("ONLY_NEW, FORGET_DELETED") == 2
    assert feed.numbers() == [11, 11, 12, 13, 21]


def test_a_transaction_knows_its_own_loads_and_takes_them_back(feed):
    feed.put(1)
    feed.db.execute("BEGIN")
    assert (feed.copy(), feed.copy()) == (1, 0)
    feed.db.execute("SAVEPOINT s")
    feed.put(2)
    assert feed.copy() == 1
    feed.db.execute("ROLLBACK TO s")
    assert feed.copy() == 1
    feed.db.execute("ROLLBACK")
    assert feed.copy() == 2


def test_a_transaction_loses_to_a_load_that_commits_first(cluster, feed):
    feed.put(1)
    feed.db.execute("BEGIN")
    assert feed.copy() == 1
    cluster.sql(feed.sql(), coordinator=1)
    assert sqlstate(feed.db, "COMMIT") == "40001"
    assert feed.numbers() == [1]


def test_the_repeat_of_a_request_leaves_later_objects_for_the_next(feed):
    for number, rows in [(1, 1), (2, 0)]:
        feed.put(number)
        feed.db.execute("SET request_id = 'minute 1'")
        assert feed.copy() == rows
    assert (feed.copy(), feed.numbers()) == (1, [1, 2])


def test_the_record_outlives_the_rows_and_follows_the_versions(owner):
    owner.put(1)
    first = commit(owner.db, owner.sql())
    owner.put(2)
    second = commit(owner.db, owner.sql())
    for statement, table, new in [
        ("DELETE FROM t WHERE n = 1", "t", 0),
        ("TRUNCATE t", "t", 0),
        ("CREATE TABLE whole CLONE t", "whole", 0),
        (f"CREATE TABLE early CLONE t AT (VERSION => {first})", "early", 1),
        (f"RESTORE TABLE t TO VERSION {first}", "t", 1),
        ("ALTER TABLE t ADD COLUMN more INT; ALTER TABLE t RENAME TO u", "u", 0),
        ("CREATE OR REPLACE TABLE t (n BIGINT)", "t", 2),
        ("CREATE OR REPLACE TABLE t AS SELECT * FROM t WITH NO DATA", "t", 2),
        ("CREATE OR REPLACE TABLE t AS SELECT * FROM t", "t", 0),
    ]:
        with owner.db.transaction(force_rollback=True):
            owner.db.execute(statement)
            assert owner.copy(table=table) == new, statement
    for statements, new in [
        ([f"RESTORE TABLE t TO VERSION {first}"], 1),
        ([f"RESTORE TABLE t TO VERSION {first}", f"RESTORE TABLE t TO VERSION {second}"], 0),
        (["DROP TABLE t", "UNDROP TABLE t"], 0),
        (["CREATE OR REPLACE TABLE t (n BIGINT)"], 2),
        ([f"RESTORE TABLE t TO VERSION {first}"], 1),
        (["CREATE OR REPLACE TABLE t CLONE t"], 0),
        (["CREATE OR REPLACE TABLE t AS SELECT n::int FROM t"], 0),
        (["BEGIN", *["CREATE OR REPLACE TABLE t AS SELECT * FROM t", "UPDATE t SET n = n"] * 2, "COMMIT"], 0),
    ]:
        for statement in statements:
            owner.db.execute(statement)
        assert (owner.copy(), owner.numbers()) == (new, [1, 2]), statements


@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_replacement_by_a_query_keeps_the_record_however_few_its_rows(owner, is_emptied):
    owner.put(1)
    owner.copy()
    owner.db.execute("TRUNCATE t" if is_emptied else "SELECT 1")
    owner.db.execute("CREATE OR REPLACE TABLE t AS SELECT n::int FROM t")
    owner.put(2)
    assert (owner.copy(), owner.numbers()) == (1, [2] if is_emptied else [1, 2])


FILLED_BY_AN_EXPORT = ["CREATE OR REPLACE TABLE kept (n INT)", "COPY kept FROM '{}/exported/*'"]
REBUILDS = [
    ["CREATE OR REPLACE TABLE t (n INT)", "INSERT INTO t FROM kept"],
    ["CREATE OR REPLACE TABLE t (n INT); INSERT INTO t FROM kept"],
    ["DROP TABLE t", "CREATE TABLE t AS FROM kept"],
    ["DROP TABLE t", "CREATE VIEW t AS FROM kept", "DROP VIEW t", "CREATE TABLE t AS FROM kept"],
    ["CREATE OR REPLACE TABLE t (n INT)", "COPY t FROM '{}/other/*' (ONLY_NEW)", "INSERT INTO t FROM kept"],
    ["CREATE OR REPLACE TABLE t (n INT)", "COPY t FROM '{}/exported/*'"],
    ["COPY kept FROM '{}/other/*'", "DROP TABLE t", "ALTER TABLE kept RENAME TO t"],
    ["DROP TABLE t", "ALTER TABLE kept RENAME TO t"],
    ["ALTER TABLE t RENAME TO old; ALTER TABLE kept RENAME TO t; DROP TABLE old"],
    ["CREATE OR REPLACE TABLE t CLONE kept"],
    ["DROP TABLE t", "CREATE TABLE t (n INT)", "CREATE OR REPLACE TABLE t AS FROM kept"],
    [*FILLED_BY_AN_EXPORT, "DROP TABLE t; ALTER TABLE kept RENAME TO t"],
    [*FILLED_BY_AN_EXPORT, "CREATE OR REPLACE TABLE t CLONE kept"],
    ["CREATE OR REPLACE TABLE t (n INT)", "COPY t FROM '{}/exported/*' (ONLY_NEW)"],
    [
        "DROP TABLE t; ALTER TABLE kept RENAME TO t",
        "COPY t FROM '{}/other/*' (ONLY_NEW)",
        "CREATE TABLE kept AS FROM t; DROP TABLE t; ALTER TABLE kept RENAME TO t",
    ],
]


@pytest.mark.parametrize("steps", REBUILDS)
def test_a_table_that_took_a_name_and_has_rows_must_be_told_what_it_has(owner, steps):
    owner.put(1, 2)
    owner.copy()
    owner.put(1, name="exported/1")
    put_object(owner.cluster, f"lake/{owner.folder}/other/empty.csv", b"n\n")
    kept = f"kept_{REBUILDS.index(steps)}"
    for statement in ["CREATE TABLE kept AS FROM t WHERE n = 1", *steps]:
        owner.db.execute(statement.replace("kept", kept).format(f"s3://lake/{owner.folder}"))
    owner.put(3)
    assert owner.copy(pattern="3*") == 1
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="earlier table of this name"):
        owner.copy()
    owner.copy("MARK_LOADED", pattern="1.csv")
    owner.copy("ONLY_NEW false", pattern="2.csv")
    assert (owner.copy(), owner.numbers()) == (0, [1, 2, 3])


@pytest.mark.parametrize("later", ["DELETE FROM t", "TRUNCATE t", "RESTORE TABLE t TO VERSION {}", "OPTIMIZE t"])
def test_no_later_statement_ends_a_doubt(owner, later):
    owner.put(1)
    owner.copy()
    rebuilt = commit(owner.db, "CREATE TABLE again AS FROM t; DROP TABLE t; ALTER TABLE again RENAME TO t")
    owner.db.execute(later.format(rebuilt))
    assert sqlstate(owner.db, owner.sql()) == "55000"


def test_an_export_that_was_deleted_and_forgotten_has_still_left_its_rows(owner):
    owner.put(1)
    owner.copy()
    owner.put(1, name="exported/1")
    owner.db.execute("CREATE OR REPLACE TABLE t (n INT)")
    owner.copy(pattern="exported/*")
    owner.delete("exported/1")
    owner.copy("FORGET_DELETED", pattern="exported/*")
    assert sqlstate(owner.db, owner.sql()) == "55000"


@pytest.mark.parametrize(("exported", "pattern"), [(1, "1*"), (2, "2*")])
def test_a_second_rebuild_from_the_same_export_is_no_repeat_of_loads(owner, exported, pattern):
    owner.put(1, 2)
    owner.put(1, name="exported/all")
    owner.copy("ONLY_NEW false", pattern="exported/*")
    owner.copy("MARK_LOADED", pattern="1*")
    owner.copy()
    owner.put(exported, name="exported/all")
    owner.db.execute("CREATE OR REPLACE TABLE t (n INT)")
    owner.copy("ONLY_NEW false", pattern="exported/*")
    assert sqlstate(owner.db, owner.sql(pattern=pattern)) == "55000"


def test_a_rebuild_within_one_transaction_is_in_doubt(owner):
    owner.put(1)
    rebuild = "CREATE TABLE again AS FROM brief; DROP TABLE brief; ALTER TABLE again RENAME TO brief"
    load = owner.sql(table="brief")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=r"1\.csv was loaded into an earlier table"):
        owner.db.execute(f"CREATE TABLE brief (n INT); {load}; {rebuild}; {load}")


def test_a_reload_loses_to_the_old_rows_if_they_commit_first(cluster, owner):
    owner.put(1)
    owner.copy()
    owner.db.execute("CREATE OR REPLACE TABLE t (n INT)")
    owner.db.execute("BEGIN")
    assert owner.copy() == 1
    cluster.sql("INSERT INTO t VALUES (1)")
    assert (sqlstate(owner.db, "COMMIT"), owner.numbers()) == ("55000", [1])


def test_a_name_forgets_deleted_objects_of_its_earlier_tables(owner):
    owner.put(1, name="latest")
    owner.copy()
    owner.db.execute("CREATE TABLE again AS FROM t; DROP TABLE t; ALTER TABLE again RENAME TO t")
    for number in (2, 3):
        owner.delete("latest")
        owner.copy("FORGET_DELETED")
        owner.put(number, name="latest")
        assert owner.copy() == 1


@pytest.mark.parametrize(
    "start", ["DROP TABLE t; CREATE TABLE t (n INT)", "CREATE TABLE e (n INT); DROP TABLE t; ALTER TABLE e RENAME TO t"]
)
def test_a_new_table_may_repeat_loads_in_one_statement(owner, start):
    owner.put(11, 21, 31)
    owner.copy()
    owner.put(12, 41, "x")
    owner.db.execute(start)
    owner.copy("MARK_LOADED", pattern="x*")
    assert (owner.copy(pattern="1*"), owner.copy(pattern="4*")) == (2, 1)
    assert sqlstate(owner.db, owner.sql()) == "55000"
    assert (owner.copy("ONLY_NEW, RELOAD"), owner.copy(), owner.numbers()) == (2, 0, [11, 12, 21, 31, 41])


def test_an_emptied_table_that_took_a_name_is_in_doubt_too(owner):
    owner.put(1)
    owner.copy()
    owner.db.execute("TRUNCATE t; CREATE TABLE retyped AS FROM t; DROP TABLE t; ALTER TABLE retyped RENAME TO t")
    assert sqlstate(owner.db, owner.sql()) == "55000"


def test_a_table_that_loads_filled_anew_catches_up_by_reload_once_it_takes_a_name(owner):
    owner.put(1)
    owner.db.execute(f"CREATE TABLE green (n INT); {owner.sql(table='green')}")
    owner.put(2)
    owner.copy()
    owner.db.execute("DROP TABLE t; ALTER TABLE green RENAME TO t")
    assert sqlstate(owner.db, owner.sql()) == "55000"
    assert (owner.copy("ONLY_NEW, RELOAD"), owner.numbers()) == (1, [1, 2])


def test_a_table_that_took_a_name_and_is_first_filled_by_loads_starts_anew(owner):
    owner.put(1, 2)
    owner.copy()
    owner.db.execute("DROP TABLE t")
    owner.db.execute("CREATE TABLE t (n INT)")
    assert (owner.copy(), owner.numbers()) == (2, [1, 2])


@pytest.mark.parametrize("new", [[2], []])
def test_a_load_loses_to_a_restore_that_takes_back_what_it_passed_over(cluster, feed, new):
    restore = f"RESTORE TABLE t TO VERSION {commit(feed.db, 'SELECT count(*) FROM t')}"
    feed.put(1)
    feed.copy()
    feed.put(*new)
    feed.db.execute("BEGIN; INSERT INTO t VALUES (9)")
    assert feed.copy() == len(new)
    cluster.sql(restore)
    assert sqlstate(feed.db, "COMMIT") == "40001"
    assert (feed.copy(), feed.numbers()) == (1 + len(new), [1, *new])


def test_a_request_that_found_nothing_new_loses_to_a_restore(cluster, feed):
    empty = commit(feed.db, "SELECT count(*) FROM t")
    feed.put(1)
    feed.copy()
    feed.db.execute(f"BEGIN; SET LOCAL request_id = 'after {empty}'")
    assert feed.copy() == 0
    cluster.sql(f"RESTORE TABLE t TO VERSION {empty}")
    assert sqlstate(feed.db, "COMMIT") == "40001"


def test_a_job_goes_on_after_a_restore_and_the_load_of_a_correction(owner):
    owner.put(1, 2)
    loaded = commit(owner.db, owner.sql())
    owner.db.execute(f"RESTORE TABLE t TO VERSION {loaded - 1}")
    owner.delete(2)
    owner.put(3, name="corrected")
    owner.copy("ONLY_NEW false", pattern="corrected.csv")
    assert sqlstate(owner.db, owner.sql()) == "55000"
    assert (owner.copy("ONLY_NEW, RELOAD"), owner.copy(), owner.numbers()) == (1, 0, [1, 3])


def test_a_past_version_keeps_what_was_forgotten_later(owner):
    owner.put(1, 2)
    good = commit(owner.db, owner.sql())
    owner.delete(1)
    owner.copy("FORGET_DELETED")
    owner.put(1)
    assert owner.copy() == 1
    owner.db.execute(f"CREATE TABLE trial CLONE t AT (VERSION => {good}); RESTORE TABLE t TO VERSION {good}")
    assert (owner.copy(), owner.copy(table="trial"), owner.numbers()) == (0, 0, [1, 2])


def test_loads_that_run_together_take_each_object_once(cluster, feed):
    all_are_stored = threading.Event()

    def load(coordinator):
        with cluster.connect(coordinator, **LOGIN) as db:
            rows = 0
            while not all_are_stored.is_set():
                rows += db.execute(feed.sql()).rowcount
            return rows + db.execute(feed.sql()).rowcount

    with ThreadPoolExecutor() as pool:
        loads = pool.map(load, [0, 1, 0, 1])
        try:
            feed.put(*range(300))
        finally:
            all_are_stored.set()
        assert sum(loads) == 300
    assert feed.numbers() == list(range(300))


def test_workers_load_the_new_objects_once_though_one_is_killed(cluster, owner):
    cluster.sql("CREATE OR REPLACE TABLE t (n BIGINT, pad TEXT, source TEXT)")
    lines = b"".join(b'{"n": %d, "pad": "%s"}\n' % (n, b"x" * 200) for n in range(100_000)) + b'{"n": "bad"}\n'
    load = owner.sql("ONLY_NEW, FILENAME_COLUMN source, REJECTS_TABLE bad")
    for name in "abc":
        put_object(cluster, f"lake/{owner.folder}/{name}.jsonl", lines)
        if name == "a":
            cluster.sql(load)

    def fetching():
        return [node.name for node in cluster.nodes("worker") if any(node.dir.glob("**/scratch/write/*/0"))]

    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="more than 1 bad rows"):
        cluster.sql(load.replace("ONLY_NEW", "ONLY_NEW, REJECT_LIMIT 1"))
    with ThreadPoolExecutor() as pool:
        loading = pool.submit(cluster.sql, load)
        cluster.kill(wait_until(fetching, "a worker at its share")[0])
        loading.result()
    assert owner.db.execute(load).rowcount == 0
    names = [f"s3://lake/{owner.folder}/{name}.jsonl" for name in "abc"]
    assert cluster.sql("SELECT source, count(*) FROM t GROUP BY 1 ORDER BY 1") == [(name, 100_000) for name in names]
    assert cluster.sql("SELECT file, line FROM bad ORDER BY 1") == [(name, 100_001) for name in names]


def test_the_record_outlives_every_process(cluster, feed):
    feed.put(1)
    feed.copy()
    cluster.kill_all()
    cluster.up()
    feed.put(2)
    cluster.sql(feed.sql(), coordinator=1)
    assert feed.numbers() == [1, 2]
