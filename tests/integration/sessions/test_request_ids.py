"""A transaction has one request_id, a true repeat gives the first commit's version, and nothing else is skipped."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import pq

from tests.support.bucket import Bucket
from tests.support.sessions import answer, commit, rows, sqlstate, version
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"coordinators": 2, "gc_interval": "1s"}
numbers = itertools.count()


class Job:
    """An ID, and a schema with an empty table t."""

    def __init__(self, cluster):
        self.cluster, self.name = cluster, f"job{next(numbers)}"
        self.set_id = f"SET request_id = '{self.name}'"
        cluster.sql(f"CREATE SCHEMA {self.name}; CREATE TABLE {self.name}.t (n INT NOT NULL)")

    def connect(self, coordinator=0, **options):
        return self.cluster.connect(coordinator, options=f"-c search_path={self.name}", **options)

    def run(self, *steps, coordinator=0):
        """On a new connection. Gives the version and the queries' rows."""
        with self.connect(coordinator) as db:
            results = [db.execute(step) for step in (self.set_id, "BEGIN", *steps, "COMMIT")]
            return version(db), [result.fetchall() for result in results if result.description]


@pytest.fixture
def job(cluster):
    return Job(cluster)


@pytest.fixture
def db(job):
    with job.connect() as connection:
        yield connection


@pytest.mark.parametrize("reset", ["RESET request_id", "RESET ALL"])
def test_a_reset_before_the_commit_does_not_unbind_the_id(job, db, reset):
    assert len({commit(db, f"{job.set_id}; INSERT INTO t VALUES (1); {reset}") for _ in range(2)}) == 1
    assert rows(db, "t") == [(1,)]


@pytest.mark.parametrize("first", ["SET request_id = 'another'", "RESET request_id"])
def test_the_id_cannot_change_after_the_first_write(job, db, first):
    db.execute(f"BEGIN; {first}; INSERT INTO t VALUES (1)")
    assert sqlstate(db, job.set_id) == "25001"
    db.execute("COMMIT")
    assert rows(db, "t") == []


@pytest.mark.parametrize("reset", ["RESET request_id", "RESET ALL", "DISCARD ALL"])
def test_a_reset_goes_back_to_the_connections_id_until_that_is_used(job, db, reset):
    for _ in range(2):
        with job.cluster.connect(options=f"-c search_path={job.name} -c request_id={job.name}") as pooled:
            for value in (1, 2):
                pooled.execute(reset)
                pooled.execute(f"INSERT INTO t VALUES ({value})")
    assert rows(db, "t") == [(1,), (2,), (2,)]


@pytest.mark.parametrize("asks", [(True, False), (False, True)])
def test_a_repeat_need_not_ask_for_its_parameters_types_as_the_first_try_did(job, db, asks):
    db.execute("CREATE TABLE prices (price DECIMAL(9, 2))")
    for ask in asks:
        with job.connect() as session:
            session.execute(job.set_id)
            session.pgconn.prepare(b"add", b"INSERT INTO prices VALUES ($1)")
            if ask:
                session.pgconn.describe_prepared(b"add")
            assert session.pgconn.exec_prepared(b"add", [b"1.50"]).status == pq.ExecStatus.COMMAND_OK
    assert rows(db, "(SELECT price::TEXT FROM prices)") == [("1.50",)]


@pytest.mark.parametrize("later", [1, 2])
def test_an_id_that_a_rollback_left_on_a_pooled_connection_skips_no_later_write(job, db, later):
    db.execute(f"BEGIN; {job.set_id}; INSERT INTO t VALUES (1); ROLLBACK")
    job.run("INSERT INTO t VALUES (1)")
    assert sqlstate(db, f"INSERT INTO t VALUES ({later})") == "22023"
    db.execute(f"INSERT INTO t VALUES ({later})")
    assert rows(db, "t") == [(1,), (later,)]


@pytest.mark.parametrize("committed_before", [False, True])
def test_an_id_that_was_set_once_covers_the_tries_after_a_rollback(job, db, committed_before):
    if committed_before:
        job.run("INSERT INTO t VALUES (1)")
    db.execute(f"BEGIN; {job.set_id}; INSERT INTO t VALUES (1); ROLLBACK")
    assert commit(db, "INSERT INTO t VALUES (1)") == job.run("INSERT INTO t VALUES (1)")[0]
    assert rows(db, "t") == [(1,)]


def test_an_id_that_a_rolled_back_repeat_left_fails_only_one_other_write(job, db):
    job.run("INSERT INTO t VALUES (1)")
    db.execute(f"BEGIN; {job.set_id}; INSERT INTO t VALUES (1); ROLLBACK")
    assert sqlstate(db, "INSERT INTO t VALUES (2)") == "22023"
    db.execute("INSERT INTO t VALUES (2)")
    assert rows(db, "t") == [(1,), (2,)]


def test_an_id_that_an_unknown_outcome_left_on_a_pooled_connection_skips_no_later_write(make_cluster):
    own = make_cluster(workers=1)
    own.sql("CREATE TABLE t (n INT)")
    replicas = [node.name for node in own.nodes("meta")]

    def send_again():
        with contextlib.suppress(psycopg.OperationalError):
            own.sql("BEGIN; SET request_id = '1'; INSERT INTO t VALUES (1); COMMIT")
            return True

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(3) as pool:
        equal, other, looping = sessions = [stack.enter_context(own.connect()) for _ in range(3)]
        for n, session in enumerate(sessions):
            session.execute(f"BEGIN; SET request_id = '{n}'; INSERT INTO t VALUES ({n}); SELECT 1")
        # Another connection commits the first ID, so that its open try cannot.
        own.sql("BEGIN; SET request_id = '0'; INSERT INTO t VALUES (0); COMMIT")
        for name in replicas:
            own.pause(name)
        assert list(pool.map(lambda session: sqlstate(session, "COMMIT"), sessions)) == ["40003"] * 3
        for name in replicas:
            own.resume(name)
        wait_until(send_again, "the second ID to be committed")
        for session, write in ((equal, "INSERT INTO t VALUES (0)"), (other, "INSERT INTO t VALUES (9)")):
            assert sqlstate(session, write) == "22023"
            session.execute(write)
        looping.execute("INSERT INTO t VALUES (2)")
        assert rows(looping, "t") == [(0,), (0,), (1,), (2,), (9,)]


def test_only_a_repeat_sees_the_catalogs_that_its_first_try_chose_its_writes_by(job, db):
    has_table = f"SELECT count(*) FROM pg_tables WHERE schemaname = '{job.name}' AND tablename = 'u'"
    steps = [has_table, "CREATE TABLE u (n INT)"]
    assert job.run(*steps) == job.run(*steps)
    with job.cluster.connect(options=f"-c search_path={job.name} -c request_id={job.name}") as reader:
        reader.execute("BEGIN")
        assert answer(reader, has_table) == [(1,)]
    db.execute(f"{job.set_id}; BEGIN")
    assert answer(db, f"{has_table} AND true") == [(1,)]


def test_a_repeat_finds_by_to_regclass_what_its_first_try_did(job):
    steps = ["SELECT to_regclass('u') IS NULL", "CREATE TABLE u (n INT)"]
    assert job.run(*steps) == job.run(*steps)


def test_rolling_back_the_first_write_frees_the_id(job, db):
    db.execute("BEGIN; SAVEPOINT s; SET LOCAL request_id = 'undone'; INSERT INTO t VALUES (1); ROLLBACK TO s")
    assert answer(db, "SHOW request_id") == [("",)]
    made = commit(db, f"{job.set_id}; INSERT INTO t VALUES (2); COMMIT")
    assert job.run("INSERT INTO t VALUES (2)") == (made, [])


@pytest.mark.parametrize("steps", ["INSERT INTO t VALUES (1); ROLLBACK", "COMMIT"])
def test_set_local_ends_with_its_transaction(job, db, steps):
    db.execute(f"BEGIN; SET LOCAL request_id = '{job.name}'; {steps}")
    db.execute("INSERT INTO t VALUES (1)")
    job.run("INSERT INTO t VALUES (1)")
    assert rows(db, "t") == [(1,), (1,)]


def test_set_local_by_itself_is_refused(db):
    assert sqlstate(db, "SET LOCAL request_id = 'covers nothing'") == "25P01"


def test_a_write_that_changed_nothing_is_remembered(job, db):
    first = job.run("DROP TABLE IF EXISTS u")
    db.execute("CREATE TABLE u AS SELECT 1")
    assert job.run("DROP TABLE IF EXISTS u") == first
    assert rows(db, "u") == [(1,)]


@pytest.mark.parametrize(
    "change", ["SET search_path = public", "SET TimeZone = 'Asia/Tokyo'", "CREATE TEMP TABLE t (n INT)"]
)
def test_the_same_text_with_another_meaning_is_refused(job, db, change):
    job.run("INSERT INTO t VALUES (1)")
    db.execute(change)
    assert sqlstate(db, f"{job.set_id}; INSERT INTO t VALUES (1)") == "22023"


def test_another_user_does_not_repeat_a_request(job, db):
    db.execute(f"CREATE USER {job.name} PASSWORD 'pw'; GRANT WRITE ON t TO {job.name}")
    job.run("INSERT INTO t VALUES (1)")
    with job.connect(user=job.name, password="pw") as other:
        assert sqlstate(other, f"{job.set_id}; INSERT INTO t VALUES (1)") == "22023"


def test_the_same_bytes_of_another_type_are_refused(job, db):
    def insert(oid):
        db.execute(job.set_id)
        result = db.pgconn.exec_params(b"INSERT INTO t VALUES (length($1::TEXT))", [b"007"], [oid])
        return result.error_field(pq.DiagnosticField.SQLSTATE)

    assert [insert(25), insert(25), insert(23)] == [None, None, b"22023"]


def test_rows_for_another_sessions_temporary_table_are_refused(job, db):
    with job.connect() as other:
        for session in (db, other):
            session.execute("CREATE TEMP TABLE own (n INT)")
        statement = f"{job.set_id}; INSERT INTO own VALUES (1)"
        assert commit(db, statement) == commit(db, statement)
        assert (rows(db, "own"), sqlstate(other, statement)) == ([(1,)], "22023")


def test_another_password_is_no_repeat(job, db):
    first = job.run(f"CREATE USER {job.name} PASSWORD 'first'")
    assert job.run(f"CREATE USER {job.name} PASSWORD 'first'") == first
    assert sqlstate(db, f"{job.set_id}; CREATE USER {job.name} PASSWORD 'second'") == "22023"


@pytest.mark.parametrize("kind", ["", "TEMP"])
@pytest.mark.parametrize("ending", ["DROP TABLE staged", "SELECT 1"])
def test_a_repeat_with_a_staging_table_reads_what_the_first_try_did(job, db, kind, ending):
    steps = [
        f"CREATE {kind} TABLE staged AS SELECT 1 AS n",
        "INSERT INTO staged VALUES (2)",
        "SELECT sum(n) FROM staged",
    ]
    steps += ["INSERT INTO t FROM staged", "SELECT count(*) FROM t", ending]
    first = job.run(*steps)
    assert first[1][:2] == [[(3,)], [(2,)]]
    assert job.run(*steps, coordinator=1) == first
    assert rows(db, "t") == [(1,), (2,)]


def test_a_repeat_leaves_its_session_the_temporary_table(job, db):
    steps = ["CREATE TEMP TABLE staged AS SELECT 1 AS n", "INSERT INTO t FROM staged"]
    first, _ = job.run(*steps)
    for _ in range(2):
        assert commit(db, "; ".join([job.set_id, *steps])) == first
        assert (rows(db, "staged"), rows(db, "t")) == ([(1,)], [(1,)])


def test_a_repeats_temporary_clone_has_the_rows_that_the_first_had(job, db):
    steps = ["CREATE TABLE pg_temp.before CLONE t", "INSERT INTO t VALUES (1)"]
    first, _ = job.run(*steps)
    assert commit(db, "; ".join([job.set_id, *steps])) == first
    assert (rows(db, "before"), rows(db, "t")) == ([], [(1,)])


def test_a_repeat_reads_and_describes_the_table_that_it_dropped(job, db):
    db.execute("CREATE TABLE staged AS SELECT 1 AS n")
    move = "INSERT INTO t FROM staged WHERE n > $1"

    def load():
        with job.connect() as session:
            session.execute(f"{job.set_id}; BEGIN")
            assert rows(session, "staged") == [(1,)]
            session.pgconn.prepare(b"move", move.encode())
            assert session.pgconn.describe_prepared(b"move").param_type(0) == 23
            assert session.pgconn.exec_prepared(b"move", [b"0"]).status == pq.ExecStatus.COMMAND_OK
            return commit(session, "DROP TABLE staged; COMMIT")

    assert load() == load()


def test_a_commit_uses_up_the_id_of_writes_that_were_rolled_back(job, db):
    undone = "SAVEPOINT s; INSERT INTO t VALUES (1); ROLLBACK TO s"
    made = commit(db, f"{job.set_id}; BEGIN; {undone}; COMMIT")
    assert answer(db, "SHOW request_id") == [("",)]
    db.execute("INSERT INTO t VALUES (2)")
    assert job.run(undone) == (made, [])
    assert rows(db, "t") == [(2,)]


def test_a_repeat_fails_where_the_first_try_did(job, db):
    def load():
        with job.connect() as session:
            session.execute(f"{job.set_id}; BEGIN; SAVEPOINT s")
            assert sqlstate(session, "INSERT INTO t VALUES (NULL)") == "23502"
            return commit(session, "ROLLBACK TO s; INSERT INTO t VALUES (0); COMMIT")

    assert load() == load()


def test_a_look_at_the_table_under_a_used_id_sees_the_present(job, db):
    job.run("INSERT INTO t VALUES (1)")
    db.execute(job.set_id)
    assert rows(db, "t") == [(1,)]
    assert job.run("FROM t")[1] == [[(1,)]]


def test_a_repeat_succeeds_after_the_past_has_expired(job, db):
    db.execute("ALTER TABLE t SET (retention = 0)")
    before = version(db)
    steps = ["CREATE TEMP TABLE s AS SELECT 1 AS n", "INSERT INTO t FROM s", "FROM s", "FROM t", "DROP TABLE s"]
    first = job.run(*steps)
    readable = f"SELECT bool_or(readable) FROM sys.history WHERE version = {before}"
    wait_until(lambda: answer(db, readable) == [(False,)], "the past to expire")
    assert job.run(*steps) == first


MOVE = "INSERT INTO t FROM staged WHERE n > 0"


@pytest.fixture
def moved(job, db):
    """The version of a request that read a table and dropped it. That has expired, and `db` has the request's ID."""
    before = commit(db, "CREATE TABLE staged WITH (retention = 0) AS SELECT 1 AS n")
    made, _ = job.run(MOVE, "DROP TABLE staged")
    readable = f"SELECT bool_or(readable) FROM sys.history WHERE version = {before}"
    wait_until(lambda: answer(db, readable) == [(False,)], "the past to expire")
    db.execute(job.set_id)
    return made


def test_a_repeat_describes_a_write_from_a_dropped_table_that_has_expired(db, moved):
    db.execute("BEGIN")
    db.pgconn.prepare(b"move", MOVE.encode())
    assert db.pgconn.describe_prepared(b"move").status == pq.ExecStatus.COMMAND_OK
    assert db.pgconn.exec_prepared(b"move", None).status == pq.ExecStatus.COMMAND_OK
    assert commit(db, "DROP TABLE staged; COMMIT") == moved
    assert rows(db, "t") == [(1,)]


def test_a_repeat_that_needs_an_expired_table_is_told_its_version(db, moved):
    db.execute("BEGIN")
    with pytest.raises(psycopg.Error, match=f"was committed in version {moved}") as refusal:
        db.execute("FROM staged")
    assert refusal.value.sqlstate == "72000"


@pytest.mark.parametrize("value, form", [(b"0", 0), (bytes(4), 1)])
@pytest.mark.parametrize("ending", ["DROP TABLE staged", "ALTER TABLE staged ALTER n TYPE BIGINT"])
def test_a_repeat_describes_a_parameter_beside_an_expired_table(job, db, value, form, ending):
    before = commit(db, "CREATE TABLE staged WITH (retention = 0) AS SELECT 1 AS n")

    def load():
        with job.connect() as session:
            session.execute(f"{job.set_id}; BEGIN")
            session.pgconn.prepare(b"move", b"INSERT INTO t FROM staged WHERE n > $1")
            assert session.pgconn.describe_prepared(b"move").param_type(0) == 23
            assert session.pgconn.exec_prepared(b"move", [value], [form]).status == pq.ExecStatus.COMMAND_OK
            return commit(session, f"{ending}; COMMIT")

    made = load()
    readable = f"SELECT bool_or(readable) FROM sys.history WHERE version = {before}"
    wait_until(lambda: answer(db, readable) == [(False,)], "the past to expire")
    assert load() == made
    assert rows(db, "t") == [(1,)]


@pytest.mark.parametrize("end", ["DROP TABLE s", "SELECT 1"])
def test_a_repeat_that_overlaps_its_first_try_keeps_its_temporary_tables(job, end):
    with job.connect() as first, job.connect(1) as second:
        for db in (first, second):
            db.execute(f"{job.set_id}; BEGIN; CREATE TEMP TABLE s AS SELECT 1 AS n; INSERT INTO t FROM s; {end}")
        assert commit(first, "COMMIT") == commit(second, "COMMIT")
        assert rows(second, "t") == [(1,)]
        if end == "SELECT 1":
            assert rows(second, "s") == [(1,)]
        else:
            assert sqlstate(second, "FROM s") == "42P01"


def test_a_repeat_reads_what_its_first_try_read(job, db):
    db.execute("CREATE TABLE events (n INTEGER)")
    versions = set()
    for coordinator in range(2):
        with job.connect(coordinator) as attempt:
            attempt.execute(f"{job.set_id}; BEGIN; INSERT INTO t VALUES (-1)")
            [(count,)] = answer(attempt, "SELECT count(*) FROM events")
            db.execute("INSERT INTO events VALUES (1)")
            versions.add(commit(attempt, f"INSERT INTO t VALUES ({count}); COMMIT"))
    assert len(versions) == 1
    assert sorted(rows(db, "t")) == [(-1,), (0,)]


def test_an_overlapping_repeat_keeps_no_rows_that_its_first_try_lacked(job, db):
    db.execute("CREATE TABLE queue AS SELECT 1 AS n")
    request = f"{job.set_id}; BEGIN; CREATE TEMP TABLE batch AS FROM queue; INSERT INTO t FROM batch"
    with job.connect() as first, job.connect(1) as second:
        first.execute(request)
        db.execute("INSERT INTO queue VALUES (2)")
        second.execute(request)
        made = commit(first, "COMMIT")
        assert sqlstate(second, "COMMIT") == "40001"
        assert commit(second, f"{request}; COMMIT") == made
        assert rows(second, "batch") == rows(second, "t") == [(1,)]


@pytest.mark.parametrize("first_in_another", ["", "a"])
def test_a_repeat_in_the_same_session_replaces_no_temporary_table_again(job, db, first_in_another):
    advance = "CREATE OR REPLACE TEMP TABLE mark AS SELECT n + 10 AS n FROM mark"
    with job.connect() as other:
        for session, steps in ((other, first_in_another), (db, "aaba")):
            session.execute("CREATE TEMP TABLE mark AS SELECT 0 AS n")
            for step in steps:
                session.execute(f"{job.set_id[:-1]}{step}'; BEGIN; {advance}; INSERT INTO t FROM mark; COMMIT")
    assert rows(db, "mark") == [(20,)]
    assert sorted(rows(db, "t")) == [(10,), (20,)]


@pytest.mark.parametrize(
    "failing",
    [
        "DROP VIEW t",
        "DROP SCHEMA {name}",
        "INSERT INTO t SELECT nothing(1)",
        "CREATE ROLE {name}",
        "GRANT READ ON t TO {name}_later",
        "DROP WAREHOUSE {name}",
        "ALTER TABLE t ALTER n TYPE TEXT",
        "FROM later",
    ],
)
def test_a_repeat_gets_the_error_that_its_first_try_recovered_from(job, db, failing):
    db.execute(f"CREATE ROLE {job.name}")
    outcomes, made_later = [], f"CREATE ROLE {job.name}_later; CREATE TABLE later (n INT)"
    for _ in range(2):
        with job.connect() as attempt:
            attempt.execute("CREATE TEMP TABLE unrelated (n INT)")
            attempt.execute(f"{job.set_id}; BEGIN; INSERT INTO t VALUES (1); SAVEPOINT p")
            state = sqlstate(attempt, failing.format(name=job.name))
            assert state
            outcomes.append((state, commit(attempt, f"ROLLBACK TO p; {made_later}; COMMIT")))
    assert outcomes[0] == outcomes[1]


def recovering(db, statement, fallback):
    """Gives the statement's SQLSTATE."""
    db.execute("SAVEPOINT p")
    try:
        db.execute(statement)
    except psycopg.Error as error:
        db.execute(f"ROLLBACK TO p; {fallback}")
        return error.sqlstate


def test_a_repeat_gets_no_error_from_the_role_that_its_first_try_made(job, db):
    def attempt():
        with job.connect() as session:
            session.execute(f"{job.set_id}; BEGIN")
            states = [recovering(session, f"CREATE ROLE {job.name}", "SELECT 1") for _ in range(2)]
            session.execute("CREATE TEMP TABLE s AS SELECT 1 AS n; INSERT INTO t FROM s")
            return states, rows(session, "t"), commit(session, "COMMIT"), rows(session, "s")

    first = attempt()
    assert first[:2] == ([None, "42710"], [(1,)])
    db.execute("INSERT INTO t VALUES (2)")
    assert attempt() == first


@pytest.mark.parametrize("use", ["INSERT INTO t", ""])
@pytest.mark.parametrize("stopped_first", [True, False])
def test_a_repeat_takes_the_path_of_its_first_try_past_a_fault(job, db, use, stopped_first):
    def attempt(stopped):
        with job.connect() as session:
            session.execute(f"{job.set_id}; BEGIN; INSERT INTO t VALUES (0); SAVEPOINT held")
            session.execute(f"SET LOCAL warehouse = {job.name if stopped else 'main'}")
            session.execute(f"SET LOCAL statement_timeout = '{'100ms' if stopped else '0'}'")
            session.execute("SAVEPOINT p; SET LOCAL result_reuse = off")
            try:
                session.execute(f"{use} SELECT max(n) FROM source WHERE hash(n) % 2 = 0")
            except psycopg.Error as error:
                assert error.sqlstate == "57014"
                session.execute("ROLLBACK TO held; INSERT INTO t VALUES (-1)")
            return commit(session, "COMMIT")

    db.execute(f"CREATE TABLE source AS SELECT range::INT AS n FROM range(100); CREATE WAREHOUSE {job.name}")
    job.cluster.wait_for_workers(1, job.name)
    [worker] = [name for (name,) in answer(db, f"SELECT name FROM sys.workers WHERE warehouse = '{job.name}'")]
    job.cluster.pause(worker)
    try:
        made = attempt(stopped_first)
        if not stopped_first:
            with pytest.raises(psycopg.errors.SerializationFailure):
                attempt(True)
        assert attempt(False) == made
    finally:
        job.cluster.resume(worker)
        db.execute(f"DROP WAREHOUSE {job.name}")
    assert ((-1,) in rows(db, "t")) == stopped_first


def test_a_repeat_hides_no_fault_of_its_write(job, db):
    db.execute("CREATE TABLE source AS SELECT 1 AS n")
    [(key,)] = answer(db, f"SELECT object_key FROM sys.files WHERE table_name = '{job.name}.source'")
    steps = ["CREATE TEMP TABLE batch AS FROM source", "INSERT INTO t FROM batch", "FROM t"]
    first = job.run(*steps)
    bucket = Bucket(job.cluster, "varve")
    [key] = [stored for stored in bucket.list("") if stored.endswith(key)]
    content = bucket.request("GET", key)
    bucket.delete(key)
    job.cluster.empty_caches()
    with pytest.raises(psycopg.Error) as refusal:
        job.run(*steps)
    assert refusal.value.sqlstate == "58P01"
    bucket.request("PUT", key, body=content)
    assert job.run(*steps) == first


def test_a_repeat_that_cannot_act_a_write_out_reads_no_later_commit(job, db):
    request = f"{job.set_id}; BEGIN; CREATE TEMP TABLE s AS SELECT 1 AS n; INSERT INTO t FROM s"
    for _ in range(2):
        db.execute(request)
        assert rows(db, "t") == [(1,)]
        db.execute("COMMIT; INSERT INTO t VALUES (2)")


def test_a_repeat_reads_the_history_that_its_first_try_read(job, db):
    steps = ["INSERT INTO t VALUES (1)", "SELECT max(version) FROM sys.history", "SHOW varve.version"]
    first = job.run(*steps)
    db.execute("INSERT INTO t VALUES (2)")
    assert job.run(*steps) == first


def test_a_repeat_undrops_the_table_that_its_first_try_did(job, db):
    for statement in ("CREATE TABLE u AS SELECT 1", "CREATE OR REPLACE TABLE u AS SELECT 2", "DROP TABLE u"):
        db.execute(statement)
    steps = ["UNDROP TABLE u", "ALTER TABLE u RENAME TO saved", "FROM saved"]
    first = job.run(*steps)
    assert job.run(*steps) == first
    db.execute("CREATE TABLE u AS SELECT 3; COMMIT; DROP TABLE u")
    assert job.run(*steps) == first


def test_a_repeat_has_its_first_trys_clock_and_counts(job, db):
    def attempt():
        with job.connect() as session:
            session.execute(f"{job.set_id}; BEGIN; CREATE TEMP TABLE s AS SELECT now() AS at")
            tag = session.execute("INSERT INTO t FROM range(100000) WHERE random() < 0.5").statusmessage
            return tag, rows(session, "t"), answer(session, "SELECT now()"), commit(session, "COMMIT")

    assert attempt() == attempt()
    request = f"SET request_id = '{job.name}b'; CREATE TEMP TABLE s AS SELECT now() AS at; DELETE FROM t"
    with job.connect() as other:
        assert commit(db, request) == commit(other, request)
        assert rows(db, "s") == rows(other, "s")


@pytest.mark.parametrize(
    "writes",
    [
        "INSERT INTO t FROM s; DELETE FROM s",
        "INSERT INTO t SELECT sum(n) FROM s; UPDATE s SET n = 5",
        "INSERT INTO s VALUES (2); INSERT INTO t VALUES (2)",
    ],
)
def test_a_repeat_is_not_misled_by_what_its_first_try_did_to_a_temporary_table(job, db, writes):
    db.execute("CREATE TEMP TABLE s AS SELECT 1 AS n")

    def attempt():
        db.execute(f"{job.set_id}; BEGIN; {writes}")
        return rows(db, "t"), rows(db, "s"), commit(db, "COMMIT")

    assert attempt() == attempt()


@pytest.mark.parametrize("before", ["CREATE TEMP TABLE batch AS SELECT -1 AS n", "SELECT 1"])
def test_a_repeat_keeps_no_temporary_table_with_other_rows(job, db, before):
    steps = ["CREATE OR REPLACE TEMP TABLE batch AS SELECT (random() * 1e9)::INT AS n", "INSERT INTO t FROM batch"]
    made, _ = job.run(*steps)
    db.execute(before)
    assert commit(db, "; ".join([job.set_id, *steps])) == made
    with pytest.raises(psycopg.Error, match="could not make this temporary table again"):
        db.execute("SELECT count(*) FROM batch")
    db.execute("CREATE TEMP TABLE batch AS SELECT 1")


@pytest.mark.parametrize("fill", ["VALUES (1, {})", "SELECT range, {} FROM range(1000001)"])
@pytest.mark.parametrize("value", ["uuid()", "'a'"])
def test_a_repeat_checks_a_temporary_table_that_its_first_try_did_not_read_again(job, db, fill, value):
    steps = ["CREATE TEMP TABLE s (n INT, id TEXT)", f"INSERT INTO s {fill.format(value)}", "INSERT INTO t VALUES (1)"]
    made, _ = job.run(*steps)
    assert commit(db, "; ".join([job.set_id, *steps])) == made
    if value == "uuid()":
        assert sqlstate(db, "SELECT id FROM s") == "22000"
    else:
        assert answer(db, "SELECT DISTINCT id FROM s") == [("a",)]


def test_a_repeat_in_the_same_session_hides_the_lasting_table_too(job, db):
    request = f"{job.set_id}; CREATE TEMP TABLE t AS SELECT uuid() AS id; INSERT INTO {job.name}.t SELECT 1 FROM t"
    for _ in range(2):
        db.execute(request)
        db.execute("DROP TABLE t")
        assert rows(db, "t") == [(1,)]


def test_a_repeat_keeps_no_temporary_table_whose_floats_differ_in_their_last_digits(job, db):
    steps = ["CREATE TEMP TABLE s AS SELECT 1e9 + random() AS x FROM range(3)", "INSERT INTO t FROM s"]
    made, _ = job.run(*steps)
    assert commit(db, "; ".join([job.set_id, *steps])) == made
    assert sqlstate(db, "FROM s") == "22000"


@pytest.mark.parametrize(
    ("first", "other"),
    [
        ("0::HUGEINT", "-1"),
        ("0::DECIMAL(38, 0)", "-1"),
        ("[]::INT[]", "NULL"),
        ("[[1], [2]]", "[[1, 2]]"),
        ("{'a': NULL::INT}", "NULL"),
        ("[INTERVAL '1 month']", "[INTERVAL '30 days']"),
        ("0::DOUBLE", "'-0'::DOUBLE"),
    ],
)
def test_a_repeat_keeps_no_temporary_table_whose_values_only_hash_alike(job, first, other):
    value = f"if(current_setting('application_name') = 'first', {first}, {other})"
    request = f'{job.set_id}; CREATE TEMP TABLE s AS SELECT {value} AS "a""b"; INSERT INTO t VALUES (1)'
    for _ in range(2):
        with job.connect(application_name="first") as session:
            session.execute(request)
            assert answer(session, "SELECT count(*) FROM s") == [(1,)]
    with job.connect() as session:
        session.execute(request)
        assert sqlstate(session, "FROM s") == "22000"


def test_a_repeat_after_a_later_request_has_its_own_temporary_table(job, db):
    for day in (1, 2, 1):
        db.execute(f"SET request_id = '{job.name}-{day}'")
        db.execute(f"CREATE OR REPLACE TEMP TABLE s AS SELECT {day} AS n; INSERT INTO t FROM s")
    assert rows(db, "s") == [(1,)]


def test_a_repeat_leaves_no_later_requests_rows_in_a_table_that_it_cannot_make(job, db):
    for day in (1, 2, 1):
        db.execute(f"SET request_id = '{job.name}-{day}'")
        db.execute(f"CREATE OR REPLACE TEMP TABLE s AS SELECT {day} + random() AS n; INSERT INTO t FROM s")
    assert sqlstate(db, "FROM s") == "22000"


def test_a_request_of_nothing_but_temporary_rows_is_not_made_twice(job, db):
    db.execute("CREATE TEMP TABLE s (n INT)")
    for left in ([(1,)], []):
        db.execute(f"{job.set_id}; INSERT INTO s VALUES (1)")
        assert rows(db, "s") == left
        db.execute("DELETE FROM s")


# Each step is a transaction, which has an ID if it writes to t.
JOBS = {
    "adds to an earlier request's table": [
        "CREATE OR REPLACE TEMP TABLE s AS SELECT {day} AS n; INSERT INTO t VALUES (0)",
        "INSERT INTO s VALUES (10); INSERT INTO t VALUES (0)",
        "UPDATE s SET n = n + 100; INSERT INTO t FROM s",
    ],
    "empties its table first": [
        "CREATE TEMP TABLE IF NOT EXISTS s (n INT)",
        "DELETE FROM s; INSERT INTO s FROM range({day}); INSERT INTO t FROM s",
    ],
    "truncates its table first": [
        "CREATE TEMP TABLE IF NOT EXISTS s (n INT)",
        "TRUNCATE s; INSERT INTO s VALUES ({day}); INSERT INTO t FROM s",
    ],
    "moves rows out of its table": [
        "CREATE OR REPLACE TEMP TABLE s AS FROM range({day} + 1) r(n)",
        "INSERT INTO t FROM s WHERE n > 0; DELETE FROM s WHERE n > 0",
    ],
    "swaps its table": [
        "CREATE OR REPLACE TEMP TABLE s AS SELECT {day} AS n",
        "CREATE TEMP TABLE u AS SELECT n + 10 AS n FROM s; DROP TABLE s; ALTER TABLE u RENAME TO s; "
        "INSERT INTO t FROM s",
    ],
    "keeps a log beside its table": [
        "CREATE TEMP TABLE IF NOT EXISTS log (n INT)",
        "INSERT INTO log VALUES ({day}); CREATE OR REPLACE TEMP TABLE s AS SELECT {day} AS n; INSERT INTO t FROM s",
    ],
    "alters and clones its table": [
        "CREATE OR REPLACE TEMP TABLE u AS SELECT {day} AS n",
        "ALTER TABLE u ADD m INT DEFAULT 7; CREATE OR REPLACE TABLE pg_temp.s CLONE u; INSERT INTO t SELECT m FROM s",
    ],
}


@pytest.mark.parametrize("steps", JOBS.values(), ids=JOBS)
def test_a_job_that_is_run_again_has_the_temporary_tables_of_its_first_run(job, db, steps):
    def run(session, sends=1):
        seen = []
        for day, (number, step) in itertools.product((1, 2, 3), enumerate(steps)):
            has_id = "INTO t " in step
            for _ in range(sends if has_id else 1):
                session.execute(f"SET request_id = '{job.name}-{day}-{number}'" if has_id else "RESET request_id")
                session.execute(step.format(day=day))
            if step == steps[-1]:
                seen.append(sorted(rows(session, "s")))
        logs = answer(session, "FROM log ORDER BY n") if "log" in steps[0] else None
        return seen, logs, sorted(rows(session, "t"))

    first = run(db)
    assert run(db) == run(db, sends=2) == first
    for sends in (1, 2):
        with job.connect(1) as other:
            assert run(other, sends) == first


@pytest.mark.parametrize("order", ["1a - 2a 2b 1a 1a 1b", "1a 2a - 2a 1a 2a 1b"])
@pytest.mark.parametrize("discard", ["TRUNCATE s", "DROP TABLE s; CREATE TEMP TABLE s (n INT)"])
def test_a_repeat_brings_back_temporary_rows_that_were_discarded_unread(job, db, order, discard):
    db.execute("CREATE TEMP TABLE s (n INT); CREATE TABLE log (n INT)")
    for step in order.split():
        fill = f"INSERT INTO s VALUES ({step[0]}); INSERT INTO log VALUES (0)"
        request = fill if step.endswith("a") else "INSERT INTO t FROM s; DELETE FROM s"
        db.execute(discard if step == "-" else f"SET request_id = '{job.name}-{step}'; {request}")
    assert rows(db, "t") == [(1,), (2,)]


def run_days(job, db, order, steps):
    """A step is a day and a letter, or just "-", which has no ID."""
    db.execute("CREATE TEMP TABLE s (n INT); CREATE TABLE log (n INT)")
    steps = {"m": "INSERT INTO t FROM s; DELETE FROM s", **steps}
    for step in order.split():
        request = f"SET request_id = '{job.name}-{step}'; INSERT INTO log VALUES (0); " if step != "-" else ""
        db.execute(request + steps[step[-1]].format(day=step[0]))
    return [n for (n,) in rows(db, "t")]


@pytest.mark.parametrize("order", ["1s - 1s 1m 2s 2m", "1s 1d 1s 1m 2s 2m", "1s 1d 1s 1d 2s 2m 3s 3m"])
@pytest.mark.parametrize("discard", ["DELETE FROM s WHERE n = 1", "CREATE OR REPLACE TEMP TABLE s AS FROM s LIMIT 0"])
def test_a_repeat_refills_a_temporary_table_that_a_condition_has_emptied(job, db, order, discard):
    moved = run_days(job, db, order, {"s": "INSERT INTO s VALUES ({day})", "-": discard, "d": discard})
    assert moved == [int(step[0]) for step in order.split() if step.endswith("m")]


@pytest.mark.parametrize("order", ["1s - 2s 2m 1s 1m", "1s 2s - 3s 3m 1s 2s 2m", "1s 1c - 2s 2c 2m 1s 1c 1m"])
@pytest.mark.parametrize("look", ["DELETE FROM s WHERE n IS NULL", "INSERT INTO log SELECT count(*) FROM s"])
def test_a_repeat_brings_back_the_discarded_rows_that_it_also_cleans_or_counts(job, db, order, look):
    steps = {"s": f"INSERT INTO s VALUES ({{day}}); {look}", "c": "UPDATE s SET n = -n", "-": "TRUNCATE s"}
    days = sorted({int(step[0]) * (-1 if "c" in order else 1) for step in order.split() if step != "-"})
    assert run_days(job, db, order, steps) == days


@pytest.mark.parametrize("order", ["1s - 1s - 2s -", "1s - 2s - 1s - 2s -"])
def test_a_repeat_fills_one_emptied_temporary_table_from_another(job, db, order):
    db.execute("CREATE TEMP TABLE raw (n INT)")
    load = "INSERT INTO raw VALUES ({day}); INSERT INTO s SELECT sum(n) FROM raw; INSERT INTO t FROM s"
    assert run_days(job, db, order, {"s": load, "-": "TRUNCATE raw; TRUNCATE s"}) == [1, 2]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.WrongObjectType, reason="bug 447: the copy is doubted")
def test_a_repeat_fills_a_temporary_table_from_one_that_it_then_empties(job, db):
    db.execute("CREATE TEMP TABLE raw (n INT)")
    load = "INSERT INTO raw VALUES ({day}); INSERT INTO s FROM raw; TRUNCATE raw; INSERT INTO t FROM s"
    assert run_days(job, db, "1s - 2s - 2s - 3s", {"s": load, "-": "DELETE FROM s WHERE n > 0"}) == [1, 2, 3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 462: such a request is made only once")
def test_a_repeat_of_nothing_but_staging_refills_its_emptied_table(job, db):
    db.execute("CREATE TEMP TABLE s (n INT)")
    for _ in range(2):
        db.execute("TRUNCATE s")
        db.execute(f"SET request_id = '{job.name}'; INSERT INTO s VALUES (1)")
    assert rows(db, "s") == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 450: the rebuilding passes for a use of the rows")
def test_a_repeat_brings_back_discarded_rows_whose_table_was_rebuilt_from_itself(job, db):
    rebuild = "CREATE OR REPLACE TEMP TABLE s AS SELECT DISTINCT * FROM s"
    steps = {"s": "INSERT INTO s VALUES ({day})", "r": rebuild, "-": "TRUNCATE s"}
    assert run_days(job, db, "1s 1r - 2s 2r 2m 1s 1r 1m", steps) == [1, 2]


def test_a_repeat_that_would_clean_a_later_requests_rows_away_leaves_a_stand_in(job, db):
    steps = {"s": "DELETE FROM s WHERE n > 0; INSERT INTO s VALUES ({day})", "-": "TRUNCATE s"}
    run_days(job, db, "1s - 2s 1s", steps)
    assert sqlstate(db, "FROM s") == "22000"


@pytest.mark.parametrize(
    "steps",
    [
        ["INSERT INTO b VALUES (1)", "INSERT INTO b VALUES (2); TRUNCATE b"],
        [
            "CREATE OR REPLACE TEMP TABLE b AS FROM a",
            "INSERT INTO a FROM b; CREATE OR REPLACE TEMP TABLE b AS SELECT 7 AS n",
        ],
    ],
)
def test_a_repeat_empties_or_replaces_again_the_table_that_it_first_uses(job, db, steps):
    db.execute("CREATE TEMP TABLE a (n INT); CREATE TEMP TABLE b (n INT)")
    left = []
    for _ in range(2):
        for number, step in enumerate(steps):
            db.execute(f"SET request_id = '{job.name}-{number}'; {step}; INSERT INTO t VALUES (0)")
        left.append(rows(db, "b"))
    assert left[0] == left[1]


def test_a_request_of_nothing_but_a_truncate_is_made_again_after_the_one_before_it(job, db):
    steps = ["INSERT INTO s VALUES ({}); INSERT INTO t VALUES (0)", "INSERT INTO t FROM s", "TRUNCATE s"]
    for days in ([1], [1, 2]):
        db.execute("CREATE OR REPLACE TEMP TABLE s (n INT)")
        for day, (number, step) in itertools.product(days, enumerate(steps)):
            db.execute(f"SET request_id = '{job.name}-{day}-{number}'; {step.format(day)}")
    assert rows(db, "t WHERE n > 0") == [(1,), (2,)]


def test_the_repeat_of_a_request_discards_the_rows_that_an_earlier_ones_brought_back(job, db):
    db.execute("CREATE TEMP TABLE s (n INT)")
    steps = ["INSERT INTO s VALUES (1)", "CREATE OR REPLACE TEMP TABLE s AS SELECT 2 AS n", "INSERT INTO s VALUES (3)"]
    for number in (0, 1, 2, 0, 1, 2):
        db.execute(f"SET request_id = '{job.name}-{number}'; INSERT INTO t VALUES (0); {steps[number]}")
    assert rows(db, "s") == [(2,), (3,)]


def test_a_repeat_whose_condition_finds_a_table_empty_has_not_emptied_it(job, db):
    db.execute("CREATE TEMP TABLE s AS FROM range(3) r(n)")
    steps = ["DELETE FROM s WHERE n = 0", "INSERT INTO t FROM s; DELETE FROM s", "INSERT INTO s VALUES (0)"]
    for number in (0, 1, 2, 0):
        db.execute(f"SET request_id = '{job.name}-{number}'; INSERT INTO t VALUES (0); {steps[number]}")
    assert rows(db, "s") == [(0,)]


@pytest.mark.parametrize("clear", ["DELETE FROM s", "TRUNCATE s", "CREATE OR REPLACE TEMP TABLE s (n INT)"])
@pytest.mark.parametrize("order", ["1a 1b 1a 1b 2a 2b", "1a 1b 1a 2a 2b", "1a 1b 2a 2b 3a 1b 1a 2b 3b"])
def test_repeats_move_the_rows_of_a_temporary_table_once(job, db, clear, order):
    db.execute("CREATE TEMP TABLE s (n INT); CREATE TABLE log (n INT)")
    for day, part in order.split():
        fill, move = f"INSERT INTO s VALUES ({day}); INSERT INTO log VALUES (0)", f"INSERT INTO t FROM s; {clear}"
        db.execute(f"SET request_id = '{job.name}-{day}{part}'; {fill if part == 'a' else move}")
    assert rows(db, "t") == [(int(day),) for day in sorted({step[0] for step in order.split()})]


def test_a_table_that_a_later_request_made_from_another_is_not_the_repeats(job, db):
    db.execute("CREATE TEMP TABLE seen (n INT)")
    for day in (1, 2, 1):
        db.execute(f"SET request_id = '{job.name}-{day}'; BEGIN")
        db.execute(f"CREATE OR REPLACE TEMP TABLE s AS SELECT {day} AS n WHERE n NOT IN (FROM seen)")
        db.execute("INSERT INTO seen FROM s; INSERT INTO t FROM s; COMMIT")
    assert sqlstate(db, "FROM s") == "22000"
    assert rows(db, "seen") == [(1,), (2,)]


def test_a_repeat_that_cannot_swap_its_tables_again_leaves_none_with_other_rows(job, db):
    db.execute("CREATE TEMP TABLE a AS SELECT 1 AS n; CREATE TEMP TABLE b AS SELECT 2 AS n")
    steps = ["DELETE FROM b", "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b"]
    for number in (0, 1, 0, 1):
        db.execute(f"SET request_id = '{job.name}-{number}'; INSERT INTO t VALUES (0); {steps[number]}")
    assert (rows(db, "a"), sqlstate(db, "FROM b")) == ([], "22000")


def test_a_repeat_has_a_timeout_for_each_part_of_a_cursor(job):
    slow = "SELECT md5(repeat(r::TEXT, 30)) FROM range(6000000) x(r) WHERE r >= (SELECT min(n) FROM t)"

    def attempt():
        with job.connect() as session:
            session.execute(f"{job.set_id}; SET statement_timeout = '3s'; BEGIN; INSERT INTO t VALUES (0)")
            session.execute(f"DECLARE c CURSOR FOR {slow}")
            while session.execute("MOVE 20000 IN c").statusmessage != "MOVE 0":
                pass
            return commit(session, "COMMIT")

    assert attempt() == attempt()


def test_a_repeat_whose_own_commit_was_left_open_makes_its_temporary_changes_again(make_cluster):
    own = make_cluster(workers=1)
    own.sql("CREATE TABLE log (n INT)")
    request = (
        "SET request_id = 'a'; BEGIN; DELETE FROM s; INSERT INTO s VALUES (1); INSERT INTO log VALUES (1); SELECT 1"
    )
    replicas = [node.name for node in own.nodes("meta")]
    with own.connect() as first, own.connect() as second:
        for session in (first, second):
            session.execute("CREATE TEMP TABLE s AS SELECT 99 AS n")
        first.execute(f"{request}; COMMIT")
        second.execute(request)
        for name in replicas:
            own.pause(name)
        assert sqlstate(second, "COMMIT") == "40003"
        for name in replicas:
            own.kill(name)
        own.up()
        try:
            second.execute(f"{request}; COMMIT")
        except psycopg.errors.SerializationFailure:  # The open commit was made after all.
            second.execute(f"{request}; COMMIT")
        assert rows(second, "s") == [(1,)]


def test_a_repeat_does_not_run_the_query_that_it_explains(job):
    endless = "EXPLAIN SELECT sum(n + range) FROM t, range(1000000000000)"
    steps = ["INSERT INTO t VALUES (1)", "SET LOCAL statement_timeout = '20s'", endless]
    assert job.run(*steps)[0] == job.run(*steps)[0]


REMOVALS = [
    "DELETE FROM s",
    "UPDATE s SET n = 5",
    "DROP TABLE s",
    "ALTER TABLE s RENAME TO u",
    "ALTER TABLE s ADD m INT; ALTER TABLE s DROP n",
    "CREATE OR REPLACE TEMP TABLE s AS SELECT n + 1 AS n FROM s",
    "CREATE TABLE pg_temp.u CLONE s; TRUNCATE s; INSERT INTO s SELECT n + 1 FROM u",
]


@pytest.mark.parametrize("removal", REMOVALS)
@pytest.mark.parametrize("is_admin", [True, False])
def test_a_repeat_reads_the_temporary_rows_that_its_first_try_removed(job, db, removal, is_admin):
    db.execute(f"CREATE USER {job.name} PASSWORD 'pw'; GRANT WRITE ON t TO {job.name}")
    with job.connect(**({} if is_admin else {"user": job.name, "password": "pw"})) as session:
        session.execute("CREATE TEMP TABLE s AS SELECT 1 AS n")
        left = []
        for _ in range(3):
            session.execute(f"{job.set_id}; BEGIN; INSERT INTO t FROM s; UPDATE s SET n = n + 1")
            assert rows(session, "s") == [(2,)]
            session.execute(f"{removal}; COMMIT")
            names = answer(session, "SELECT tablename FROM pg_tables WHERE schemaname LIKE 'pg_temp%'")
            left.append({name: rows(session, name) for (name,) in [("t",), *names]})
    assert left == [left[0]] * 3


def test_the_temporary_rows_of_a_repeat_outlast_collection_until_the_next_change(job, db):
    def is_stored(key):
        return any(stored.endswith(key) for stored in Bucket(job.cluster, "varve").list(""))

    db.execute("CREATE TEMP TABLE s AS SELECT 1 AS n")
    [(name,)] = answer(db, f"SELECT max(table_name) FROM sys.history WHERE version = {version(db)}")
    [(staged,)] = answer(db, f"SELECT object_key FROM sys.files WHERE table_name = '{name}'")
    db.execute("CREATE TABLE brief WITH (retention = '0s') AS SELECT 1 AS n")
    [(other,)] = answer(db, f"SELECT object_key FROM sys.files WHERE table_name = '{job.name}.brief'")
    request = f"{job.set_id}; BEGIN; INSERT INTO t FROM s"
    db.execute(f"{request}; DROP TABLE s; COMMIT; DROP TABLE brief")
    wait_until(lambda: not is_stored(other), "a round of collection")
    assert is_stored(staged)
    db.execute(request)
    assert rows(db, "s") == [(1,)]
    db.execute("DROP TABLE s; COMMIT; CREATE TEMP TABLE u (n INT)")
    wait_until(lambda: not is_stored(staged), "the temporary rows to be collected")


def test_a_repeat_reads_a_part_of_the_temporary_rows_that_chance_gave_its_first_try(job, db):
    db.execute("CREATE TEMP TABLE s (x DOUBLE)")

    def attempt():
        db.execute(f"{job.set_id}; BEGIN; INSERT INTO t VALUES (1); INSERT INTO s SELECT random() FROM range(9)")
        db.execute("DECLARE c CURSOR FOR FROM s ORDER BY x")
        return answer(db, "FETCH 2 FROM c"), commit(db, "COMMIT")

    assert attempt() == attempt()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 369: only the last change's past is kept")
def test_a_repeat_after_a_later_change_reads_the_temporary_rows_that_its_first_try_removed(job, db):
    db.execute("CREATE TEMP TABLE s AS SELECT 1 AS n")
    seen = []
    for _ in range(2):
        db.execute(f"{job.set_id}; BEGIN; INSERT INTO t FROM s")
        seen.append(rows(db, "s"))
        db.execute("DELETE FROM s; COMMIT; INSERT INTO s VALUES (2)")
    assert seen[0] == seen[1]


def test_a_repeat_on_a_new_connection_empties_and_fills_its_table(job, db):
    def send(session, day):
        session.execute(f"SET request_id = '{job.name}-{day}'")
        session.execute(f"DELETE FROM s; INSERT INTO s FROM range({day}); INSERT INTO t FROM s")
        assert len(rows(session, "s")) == day

    with job.connect() as other:
        for session, days in ((db, (1, 2)), (other, (2, 3))):
            session.execute("CREATE TEMP TABLE s (n INT)")
            for day in days:
                send(session, day)
    assert len(rows(db, "t")) == 6


def test_a_query_that_failed_the_second_time_fails_only_then_in_the_repeat(job, db):
    before = commit(db, "INSERT INTO t VALUES (1)")
    db.execute("CREATE TABLE late AS SELECT 1 AS n")

    def attempt():
        with job.connect() as session:
            session.execute(f"{job.set_id}; BEGIN; INSERT INTO t VALUES (2); SAVEPOINT a")
            assert answer(session, "FROM late") == [(1,)]
            session.execute(f"SET LOCAL as_of = {before}")
            assert sqlstate(session, "FROM late") == "42P01"
            return commit(session, "ROLLBACK TO a; COMMIT")

    assert attempt() == attempt()


def test_a_repeat_gets_the_timeout_that_its_first_trys_rows_got(make_cluster):
    own = make_cluster(workers=1)
    own.sql("CREATE TABLE t AS FROM range(100000) r(n); CREATE TABLE log (failed BOOLEAN)")
    query, write = "SELECT sum(n % 7) FROM t", "INSERT INTO log VALUES (NULL)"
    requests = [
        (write, f"DECLARE c CURSOR FOR {query}; FETCH 1 FROM c"),
        (f"DECLARE c CURSOR FOR {query}; {write}", "MOVE 1 IN c"),
        (write, f"COPY ({query}) TO STDOUT"),
        ("SELECT 1", query),
    ]

    def attempt(number, timeout):
        before, risky = requests[number]
        with own.connect(options=f"-c result_reuse=off -c request_id={number}") as session:
            session.execute(f"BEGIN; SET LOCAL statement_timeout = {timeout}; {before}; SAVEPOINT a")
            failed = False
            try:
                if risky.startswith("COPY"):
                    with session.cursor().copy(risky) as copy:
                        list(copy)
                else:
                    session.execute(risky)
            except psycopg.errors.QueryCanceled:
                failed = True
            session.execute("ROLLBACK TO a; SET LOCAL statement_timeout = 0")
            return failed, commit(session, f"INSERT INTO log VALUES ({failed}); COMMIT")

    own.pause("worker-main-0")
    firsts = [attempt(number, "'2s'") for number in range(len(requests))]
    own.resume("worker-main-0")
    assert all(failed for failed, _ in firsts)
    assert [attempt(number, 0) for number in range(len(requests))] == firsts


def test_a_commit_of_values_needs_no_worker(make_cluster):
    own = make_cluster(workers=1)
    own.sql("CREATE TABLE log (n INT)")
    own.pause("worker-main-0")
    try:
        with own.connect(options="-c statement_timeout=60s") as session:
            session.execute("SET request_id = 'a'; BEGIN; CREATE TEMP TABLE s (n INT); INSERT INTO s VALUES (1)")
            assert commit(session, "INSERT INTO log VALUES (1); COMMIT") == 2
    finally:
        own.resume("worker-main-0")


def test_a_temporary_table_that_a_repeat_cannot_make_still_hides_the_lasting_one(job, db):
    before = commit(db, "CREATE TABLE inbox WITH (retention = 0) AS SELECT 1 AS n")
    steps = ["CREATE TEMP TABLE t AS FROM inbox", f"INSERT INTO {job.name}.t FROM t", "DELETE FROM inbox"]
    made, _ = job.run(*steps)
    readable = f"SELECT bool_or(readable) FROM sys.history WHERE version = {before}"
    wait_until(lambda: answer(db, readable) == [(False,)], "the past to expire")
    assert commit(db, "; ".join([job.set_id, *steps])) == made
    assert sqlstate(db, "DELETE FROM t") == "42809"
    db.execute("DROP TABLE t")
    assert rows(db, "t") == [(1,)]


def test_a_repeat_does_not_take_an_older_temporary_table_for_its_own(job, db):
    steps = ["CREATE TEMP TABLE s AS SELECT 1 AS n", "INSERT INTO t FROM s"]
    job.run(*steps)
    db.execute("CREATE TEMP TABLE s AS SELECT 2 AS n")
    assert sqlstate(db, "; ".join([job.set_id, *steps])) == "42P07"


@pytest.mark.parametrize("binary", [False, True])
def test_a_repeat_reads_the_values_that_chance_gave_its_first_try(job, db, binary):
    db.execute("CREATE TABLE orders (id UUID, name TEXT); CREATE TABLE items (of_order UUID)")

    def attempt():
        with job.connect() as session:
            session.execute(f"{job.set_id}; BEGIN; INSERT INTO orders VALUES (uuid(), 'a')")
            [(made,)] = session.execute("SELECT id FROM orders WHERE name = %s", ["a"], binary=binary).fetchall()
            assert rows(session, "items") == []
            session.execute("INSERT INTO items VALUES (%s)", [made])
            session.execute("INSERT INTO t SELECT (random() * 1e9)::INT FROM range(3)")
            with session.cursor("c", binary=binary) as cursor:
                drawn = cursor.execute("FROM t ORDER BY n").fetchall()
            return made, drawn, commit(session, "COMMIT")

    assert attempt() == attempt()


def test_a_repeat_with_other_rows_in_one_table_reads_another_as_it_was_between_two_writes(job, db):
    db.execute("CREATE TABLE drawn (n BIGINT)")
    steps = ["INSERT INTO drawn FROM range(100000) WHERE random() < 0.5", "INSERT INTO t VALUES (1)", "FROM t"]
    steps += ["SELECT sum(n) FROM drawn", "INSERT INTO t VALUES (2)"]
    assert job.run(*steps) == job.run(*steps)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 261: no version has these values")
def test_a_repeat_reads_the_values_by_chance_that_its_first_try_then_removed(job):
    steps = ["INSERT INTO t SELECT (random() * 1e9)::INT FROM range(3)", "FROM t ORDER BY n", "DELETE FROM t"]
    assert job.run(*steps) == job.run(*steps)


def test_the_rest_of_a_batch_that_its_driver_split_is_not_written_again(job, db):
    """JDBC commits a batch outside BEGIN in parts, of which the ID covers the first."""

    def send_parts():
        db.execute(job.set_id)
        for part in (range(255), range(255, 300)):
            db.cursor().executemany("INSERT INTO t VALUES (%s)", [(n,) for n in part])

    send_parts()
    with pytest.raises(psycopg.errors.NoActiveSqlTransaction):
        send_parts()
    db.execute("RESET request_id; INSERT INTO t VALUES (300)")
    assert rows(db, "t") == [(n,) for n in range(301)]
