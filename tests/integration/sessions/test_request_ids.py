"""A request_id commits once. A repeat is never executed, and is told of the commit only if it is known to be one."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import pq

from tests.support.sessions import already_committed, answer, commit, committed_version, rows, sqlstate, version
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


def is_closed(session):
    """The client learns it at its next statement, and a rollback does not save the connection."""
    with contextlib.suppress(psycopg.OperationalError):
        session.execute("ROLLBACK; SELECT 1")
    return session.closed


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
    assert sqlstate(db, f"INSERT INTO t VALUES ({later})") == "25000"
    db.execute(f"{'RESET request_id;' * (later == 1)} INSERT INTO t VALUES ({later})")
    assert rows(db, "t") == [(1,), (later,)]


@pytest.mark.parametrize(
    "undone",
    [
        "BEGIN; {}; INSERT INTO t VALUES (1); ROLLBACK",
        "BEGIN; {}; ROLLBACK",
        "BEGIN; SAVEPOINT s; {}; INSERT INTO t VALUES (1); ROLLBACK TO s; COMMIT",
        "{}; INSERT INTO t VALUES (NULL)",
    ],
)
def test_an_id_whose_set_was_rolled_back_covers_no_other_write(job, db, undone):
    with contextlib.suppress(psycopg.errors.NotNullViolation):
        db.execute(undone.format(job.set_id))
    assert sqlstate(db, "INSERT INTO t VALUES (1)") == "25000"
    db.execute("RESET request_id; INSERT INTO t VALUES (1)")
    job.run("INSERT INTO t VALUES (1)")
    assert rows(db, "t") == [(1,), (1,)]


def test_a_loop_that_tries_again_after_any_error_never_writes_without_its_id(job, db):
    db.execute(f"BEGIN; {job.set_id}; INSERT INTO t VALUES (1); ROLLBACK")
    assert [sqlstate(db, "INSERT INTO t VALUES (1)") for _ in range(3)] == ["25000"] * 3


@pytest.mark.parametrize("committed_before", [False, True])
def test_an_id_that_was_set_once_covers_the_tries_after_a_rollback(job, db, committed_before):
    if committed_before:
        job.run("INSERT INTO t VALUES (1)")
    db.execute(job.set_id)
    db.execute("BEGIN; INSERT INTO t VALUES (1); ROLLBACK")
    assert commit(db, "INSERT INTO t VALUES (1)") == job.run("INSERT INTO t VALUES (1)")[0]
    assert rows(db, "t") == [(1,)]


def test_an_id_that_a_rolled_back_repeat_left_fails_only_one_other_write(job, db):
    job.run("INSERT INTO t VALUES (1)")
    db.execute(f"BEGIN; {job.set_id}; INSERT INTO t VALUES (1); ROLLBACK")
    assert sqlstate(db, "INSERT INTO t VALUES (2)") == "25000"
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
            assert sqlstate(session, write) == "25000"
            session.execute(f"{'RESET request_id;' * (session is equal)} {write}")
        looping.execute("INSERT INTO t VALUES (2)")
        assert rows(looping, "t") == [(0,), (0,), (1,), (2,), (9,)]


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
        made = commit(db, statement)
        assert (rows(db, "own"), sqlstate(other, statement), rows(other, "own")) == ([(1,)], "22023", [])
        assert (already_committed(db, statement), is_closed(db)) == (made, True)


def test_another_password_is_no_repeat(job, db):
    first = job.run(f"CREATE USER {job.name} PASSWORD 'first'")
    assert job.run(f"CREATE USER {job.name} PASSWORD 'first'") == first
    assert sqlstate(db, f"{job.set_id}; CREATE USER {job.name} PASSWORD 'second'") == "22023"


def test_a_commit_uses_up_the_id_of_writes_that_were_rolled_back(job, db):
    undone = "SAVEPOINT s; INSERT INTO t VALUES (1); ROLLBACK TO s"
    made = commit(db, f"{job.set_id}; BEGIN; {undone}; COMMIT")
    assert answer(db, "SHOW request_id") == [("",)]
    db.execute("INSERT INTO t VALUES (2)")
    assert job.run(undone) == (made, [])
    assert rows(db, "t") == [(2,)]


def test_a_look_at_the_table_under_a_used_id_sees_the_present(job, db):
    job.run("INSERT INTO t VALUES (1)")
    db.execute(job.set_id)
    assert rows(db, "t") == [(1,)]
    assert job.run("FROM t")[1] == [[(1,)]]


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


def send_batch(job, writes, coordinator=0):
    """Each write waits for the one before, as in psycopg2's executemany in autocommit. Gives the errors."""
    errors = []
    with job.connect(coordinator) as db:
        db.execute(job.set_id)
        for write in writes:
            try:
                db.execute(write)
            except psycopg.Error as error:
                errors.append(error.sqlstate)
    return errors


@pytest.mark.parametrize("form", ["{}", "SET LOCAL masks = never; {}", "{}; SET masks = never", "BEGIN; {}; COMMIT"])
def test_only_one_try_goes_on_with_a_batch_outside_begin(job, db, form):
    batch = [form.format(write) for write in inserts(range(3))]
    assert send_batch(job, batch[:1]) == send_batch(job, batch) == []
    assert send_batch(job, batch, coordinator=1) == ["25P01"] * 2
    assert rows(db, "t") == [(0,), (1,), (2,)]


def test_a_batch_may_begin_with_a_whole_transaction(job, db):
    first, second = inserts(range(2))
    assert [send_batch(job, [f"BEGIN; {first}; COMMIT", second]) for _ in range(2)] == [[], ["25P01"]]
    assert rows(db, "t") == [(0,), (1,)]


def test_a_write_that_differs_between_tries_does_not_free_the_rest_of_the_batch(job, db):
    assert send_batch(job, inserts([0, 101, *range(1, 20)])) == []
    assert send_batch(job, inserts([0, 102, *range(1, 20)])) == ["25P01"] * 19
    assert rows(db, "t") == [(n,) for n in [*range(20), 101, 102]]


def send_copy(db, breaks_off):
    """Gives whether it succeeded."""
    with contextlib.suppress(psycopg.Error, OSError):
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write_row([2])
            if breaks_off:
                raise OSError("the source has broken off")
        return True
    return False


@pytest.mark.parametrize("failing_try", [0, 1])
def test_a_batch_is_known_though_a_copy_broke_off_in_one_try(job, db, failing_try):
    codes = []
    for attempt in range(2):
        db.execute(f"{job.set_id}; INSERT INTO t VALUES (1)")
        send_copy(db, breaks_off=attempt == failing_try)
        try:
            db.execute("INSERT INTO t VALUES (3)")
        except psycopg.Error as error:
            codes.append(error.sqlstate)
    assert (codes, rows(db, "t")) == (["25P01"], [(1,), (2,), (3,)])


def copy_if_possible(job, breaks_off):
    with job.connect() as db:
        db.execute(f"{job.set_id}; BEGIN; SAVEPOINT s")
        if not send_copy(db, breaks_off):
            db.execute("ROLLBACK TO s")
        return commit(db, "INSERT INTO t VALUES (3); COMMIT")


def test_a_copy_that_broke_off_under_a_savepoint_fails_in_the_repeat_too(job, db):
    assert len({copy_if_possible(job, breaks_off) for breaks_off in (True, False, True)}) == 1
    assert rows(db, "t") == [(3,)]


def test_a_repeat_whose_own_copy_broke_off_is_not_called_another_request(job, db):
    made = copy_if_possible(job, breaks_off=False)
    with pytest.raises(psycopg.errors.QueryCanceled, match="again with the same request_id"):
        copy_if_possible(job, breaks_off=True)
    assert (copy_if_possible(job, breaks_off=False), rows(db, "t")) == (made, [(2,), (3,)])


def test_a_repeat_that_overlaps_a_try_with_a_failure_is_told_to_run_again(job, db):
    db.execute(f"{job.set_id}; BEGIN; SAVEPOINT s")
    assert send_copy(db, breaks_off=False)
    made = copy_if_possible(job, breaks_off=True)
    assert sqlstate(db, "INSERT INTO t VALUES (3); COMMIT") == "40001"
    assert (copy_if_possible(job, breaks_off=False), rows(db, "t")) == (made, [(3,)])


def test_a_first_try_that_its_repeat_overtook_cannot_go_on_with_the_batch(job, db):
    first, second = inserts(range(2))
    db.execute(job.set_id)
    db.execute(first)
    assert send_batch(job, [first, second], coordinator=1) == []
    assert sqlstate(db, second) == "25P01"
    assert rows(db, "t") == [(0,), (1,)]


def test_a_batch_is_known_also_by_a_write_that_fails_in_its_repeat(job, db):
    first, last = inserts(range(2))
    batch = [first, "CREATE TABLE once (n INT)", last]
    assert [send_batch(job, batch) for _ in range(2)] == [[], ["42P07", "25P01"]]
    assert rows(db, "t") == [(0,), (1,)]


def test_the_connection_of_each_try_may_go_on_with_writes_of_its_own(job, db):
    first, *others = inserts(range(3))
    assert [send_batch(job, [first, other]) for other in others] == [[], []]
    assert rows(db, "t") == [(0,), (1,), (2,)]


@pytest.mark.parametrize("ending", ["RESET request_id", "SELECT 1", "DISCARD ALL", "BEGIN", None])
def test_a_write_after_a_batchs_end_is_a_new_one(job, db, ending):
    for _ in range(2):
        db.execute(f"SET {'' if ending else 'LOCAL'} request_id = '{job.name}'; INSERT INTO t VALUES (0)")
        if ending:
            db.execute(ending)
        db.execute("INSERT INTO t VALUES (1); COMMIT")
    assert rows(db, "t") == [(0,), (1,), (1,)]


def test_a_repeat_of_nothing_but_writes_succeeds_without_their_tables(job, db):
    db.execute("CREATE TABLE inbox AS SELECT 1 AS n")
    steps = ["CREATE TABLE s AS FROM inbox", "UPDATE s SET n = n + 1", "INSERT INTO t FROM s", "DROP TABLE inbox"]
    steps += [f"CREATE ROLE {job.name}", "ALTER TABLE s RENAME TO u", "DROP TABLE u"]
    assert job.run(*steps) == job.run(*steps, coordinator=1)
    assert rows(db, "t") == [(2,)]


def test_a_repeat_needs_no_worker(make_cluster):
    own = make_cluster(workers=1)
    own.sql("CREATE TABLE t AS FROM range(100000) r(n)")
    request = "SET request_id = 'a'; BEGIN; UPDATE t SET n = n + 1; INSERT INTO t FROM t; COMMIT"
    with own.connect(options="-c statement_timeout=60s") as session:
        made = commit(session, request)
        own.pause("worker-main-0")
        try:
            assert commit(session, request) == made
        finally:
            own.resume("worker-main-0")


def test_a_repeat_that_only_reads_a_temporary_table_succeeds(job, db):
    db.execute("CREATE TEMP TABLE s AS SELECT 1 AS n")
    assert len({commit(db, f"{job.set_id}; INSERT INTO t FROM s") for _ in range(2)}) == 1
    assert rows(db, "s") == rows(db, "t") == [(1,)]


def inserts(values):
    return [f"INSERT INTO t VALUES ({value})" for value in values]


@pytest.mark.parametrize("writes", [1, 3, 150])
@pytest.mark.parametrize("query", ["FROM t", "EXPLAIN FROM t", "DECLARE c CURSOR FOR FROM t", "FROM pg_tables"])
def test_a_query_after_a_skipped_write_is_told_of_the_commit(job, db, writes, query):
    made, _ = job.run(*inserts(range(writes)), query, "DELETE FROM t WHERE n > 0")
    db.execute("; ".join([job.set_id, "BEGIN", *inserts(range(writes))]))
    assert already_committed(db, query) == made
    db.execute("COMMIT")
    assert rows(db, "t") == [(0,)]


@pytest.mark.parametrize("values", [[2], [1, 3], [2, 1], [1, 2, 3], [9]])
def test_a_query_after_other_writes_is_not_told_that_they_are_committed(job, db, values):
    job.run("SAVEPOINT s", *inserts([9]), "FROM t", "ROLLBACK TO s", *inserts([1, 2]), "FROM t")
    db.execute("; ".join([job.set_id, "BEGIN", *inserts(values)]))
    assert sqlstate(db, "FROM t") == "22023"


@pytest.mark.parametrize("stop", ["SELECT 1", "CREATE TEMP TABLE s (n INT)"])
def test_another_user_is_not_told_that_the_same_writes_are_committed(job, db, stop):
    db.execute(f"CREATE USER {job.name} PASSWORD 'pw'; GRANT WRITE ON t TO {job.name}")
    job.run("INSERT INTO t VALUES (1)", stop, "INSERT INTO t VALUES (2)")
    with job.connect(user=job.name, password="pw") as other:
        assert sqlstate(other, f"{job.set_id}; INSERT INTO t VALUES (1); {stop}") == "22023"


def test_a_client_that_goes_on_after_the_refusal_commits_nothing(job, db):
    made, _ = job.run("INSERT INTO t VALUES (1)", "FROM t")
    db.execute(job.set_id)
    for _ in range(2):
        db.execute("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1)")
        assert already_committed(db, "FROM t") == made
        assert sqlstate(db, "ROLLBACK TO s; INSERT INTO t VALUES (2); COMMIT") == "22023"
    assert rows(db, "t") == [(1,)]


def load_what_fits(job, values, fallback):
    """Each row has a savepoint. Gives the version, and the errors that were passed over."""
    codes = []
    with job.connect() as session:
        session.execute(f"{job.set_id}; BEGIN")
        for value in values:
            try:
                with session.transaction():
                    session.execute("INSERT INTO t VALUES (%s)", [value])
            except psycopg.errors.NotNullViolation as error:
                codes.append(error.sqlstate)
                session.execute(fallback)
        return commit(session, "COMMIT"), codes


@pytest.mark.parametrize("fallback", ["SHOW request_id", "INSERT INTO t VALUES (0)"])
def test_a_write_that_failed_under_a_savepoint_fails_alike_in_the_repeat(job, db, fallback):
    values = [None, 1, None, None, *range(2, 50), None]
    first = load_what_fits(job, values, fallback)
    assert (load_what_fits(job, values, fallback), first[1]) == (first, ["23502"] * 4)
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        load_what_fits(job, [*values[:-1], 50], fallback)
    assert rows(db, "t WHERE n > 0") == [(n,) for n in range(1, 50)]


@pytest.mark.parametrize("describes_again", [True, False])
def test_a_description_that_failed_under_a_savepoint_fails_alike_in_the_repeat(job, db, describes_again):
    def send_kept(db, text, value):
        return db.pgconn.exec_params(text.encode(), [value.to_bytes(4)], [23], [1]).error_field(
            pq.DiagnosticField.SQLSTATE
        )

    def load(send):
        db.execute(f"{job.set_id}; BEGIN; SAVEPOINT s")
        assert send(db, "INSERT INTO u VALUES ($1)", 1) == b"42P01"
        db.execute("ROLLBACK TO s; CREATE TABLE u (n INT)")
        assert send_described(db, "INSERT INTO u VALUES ($1)", 1) is None
        return commit(db, "COMMIT")

    assert load(send_described) == load(send_described if describes_again else send_kept)
    assert rows(db, "u") == [(1,)]


@pytest.mark.parametrize("before", [0, 1, 50])
@pytest.mark.parametrize("trial", ["DELETE FROM t", "CREATE TEMP TABLE s (n INT)", "INSERT INTO t VALUES (9)"])
def test_a_repeat_is_stopped_at_a_query_that_was_taken_back(job, db, before, trial):
    steps = [*inserts(range(before)), "SAVEPOINT s", trial, "FROM t", "ROLLBACK TO s", *inserts([-1])]
    made, _ = job.run(*steps)
    assert already_committed(db, "; ".join([job.set_id, "BEGIN", *steps])) == made


def test_a_repeat_is_stopped_at_a_query_whose_savepoint_took_no_write_back(job, db):
    steps = [*inserts(range(50)), "SAVEPOINT s", "FROM t", "ROLLBACK TO s", *inserts([-1])]
    made, _ = job.run(*steps)
    assert already_committed(db, "; ".join([job.set_id, "BEGIN", *steps])) == made


@pytest.mark.parametrize("place", [1, 40, 50, 51])
@pytest.mark.parametrize("look", ["SELECT typname FROM pg_type WHERE oid = 23", "SELECT current_setting('TimeZone')"])
def test_a_drivers_own_query_makes_no_other_request_of_a_repeat(job, db, place, look):
    def repeat(writes):
        try:
            return job.run(*writes[:place], look, *writes[place:])[0]
        except psycopg.Error as error:
            return committed_version(error) or error.sqlstate

    writes = [*inserts(range(50)), "DELETE FROM t WHERE n > 0"]
    made, _ = job.run(*writes)
    writes_of_another = [*writes[: place - 1], "DELETE FROM t", *writes[place:]]
    assert (repeat(writes), repeat(writes_of_another)) == (made, "22023")


def test_a_repeat_may_read_a_table_before_a_statement_that_is_new_to_it(job, db):
    made, _ = job.run(*inserts(range(50)), "DELETE FROM t WHERE n > 0")
    assert already_committed(db, "; ".join([job.set_id, *inserts(range(50)), "FROM t"])) == made


@pytest.mark.parametrize("place", [32, 33, 40, 499])
def test_a_repeat_may_read_a_table_amid_many_writes_of_one_kind(job, db, place):
    undone = ["SAVEPOINT p", *inserts(range(-20, 0)), "ROLLBACK TO p"]
    made, _ = job.run(*inserts(range(30)), *undone, *inserts(range(30, 500)))
    with pytest.raises(psycopg.InternalError, match=f"already committed in version {made}"):
        job.run(*inserts(range(place)), "FROM t", coordinator=1)
    for numbers_of_another in ([*range(place - 1), -1], [*range(30), *range(-20, -10)], range(501)):
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            job.run(*inserts(numbers_of_another), "FROM t")


def test_a_repeat_of_a_write_that_left_a_temporary_table_as_it_was_is_told_of_the_commit(job, db):
    db.execute("CREATE TEMP TABLE s (n INT)")
    request = f"{job.set_id}; CREATE TEMP TABLE IF NOT EXISTS s (n INT); INSERT INTO t VALUES (1)"
    assert commit(db, request) == already_committed(db, request)


@pytest.mark.parametrize("use", ["", "INSERT INTO log"])
def test_a_request_that_went_on_past_a_fault_commits_no_other_way(make_cluster, use):
    own = make_cluster(workers=1)
    own.sql("CREATE TABLE t AS FROM range(100000) r(n); CREATE TABLE log (n INT)")

    def attempt(timeout):
        with own.connect(options="-c result_reuse=off -c request_id=a") as session:
            session.execute(f"BEGIN; INSERT INTO log VALUES (0); SAVEPOINT p; SET LOCAL statement_timeout = {timeout}")
            try:
                session.execute(f"{use} SELECT sum(n % 7) FROM t")
            except psycopg.errors.QueryCanceled:
                session.execute("ROLLBACK TO p; INSERT INTO log VALUES (-1)")
            return commit(session, "COMMIT")

    own.pause("worker-main-0")
    try:
        made = attempt("'2s'")
    finally:
        own.resume("worker-main-0")
    if use:
        assert attempt(0) == made
    else:
        with pytest.raises(psycopg.Error, match=rf"already committed in version {made}\b") as refusal:
            attempt(0)
        assert refusal.value.sqlstate == "25V01"
    assert own.sql("FROM log ORDER BY n") == [(-1,), (0,)]


def send_described(db, text, value, types=None):
    """Sends an integer in the width that the server asks for. Gives the SQLSTATE, if there is one."""
    db.pgconn.prepare(b"", text.encode(), types)
    result = db.pgconn.describe_prepared(b"")
    if result.status == pq.ExecStatus.COMMAND_OK:
        result = db.pgconn.exec_prepared(b"", [value.to_bytes({20: 8, 23: 4}[result.param_type(0)])], [1])
    return result.error_field(pq.DiagnosticField.SQLSTATE)


@pytest.mark.parametrize("types", [None, [23]])
@pytest.mark.parametrize(
    ("before", "write", "after"),
    [
        ("", "INSERT INTO t FROM inbox LIMIT $1", "DROP TABLE inbox"),
        ("CREATE TABLE s (n INT)", "INSERT INTO s VALUES ($1)", "INSERT INTO t FROM s; DROP TABLE s"),
        ("", "INSERT INTO t VALUES ($1)", "ALTER TABLE t ALTER n TYPE BIGINT"),
    ],
)
def test_a_described_write_is_compared_though_its_table_has_changed(job, db, before, write, after, types):
    db.execute("CREATE TABLE inbox AS SELECT 1 AS n")

    def load(value):
        db.execute(f"{job.set_id}; BEGIN; {before}")
        assert send_described(db, write, value, types) is None
        return commit(db, f"{after}; COMMIT")

    assert load(1) == load(1)
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        load(2)
    db.execute(f"{job.set_id}; BEGIN; {before}")
    assert send_described(db, "INSERT INTO misspelt VALUES ($1)", 1) == b"22023"
    db.execute("ROLLBACK")
    assert rows(db, "t") == [(1,)]


TEMPORARY_CHANGES = [
    "INSERT INTO s VALUES (2)",
    "DELETE FROM pg_temp.s",
    "UPDATE s SET n = 5",
    "TRUNCATE s",
    "DROP TABLE s",
    "ALTER TABLE s RENAME TO u",
    "ALTER TABLE s ADD m INT",
    "COMMENT ON TABLE s IS 'moved'",
    "CREATE OR REPLACE TEMP TABLE s AS SELECT DISTINCT * FROM s",
    "CREATE TABLE pg_temp.u CLONE t",
    "CREATE VIEW v AS FROM s",
]


@pytest.mark.parametrize("change", TEMPORARY_CHANGES)
@pytest.mark.parametrize("shape", ["{}; INSERT INTO t VALUES (1)", "INSERT INTO t FROM s; {}"])
def test_a_repeat_that_changes_a_temporary_table_is_told_of_the_commit_and_disconnected(job, db, change, shape):
    request = f"{job.set_id}; {shape.format(change)}"
    with job.connect(1) as other:
        for session in (db, other):
            session.execute("CREATE TEMP TABLE s AS SELECT 1 AS n")
        made = commit(db, request)
        assert (already_committed(other, request), is_closed(other)) == (made, True)
    assert rows(db, "t") == [(1,)]


@pytest.mark.parametrize("between", ["", "FROM t;"])
def test_a_repeat_is_disconnected_also_if_it_never_finds_the_temporary_table_that_it_changed(job, db, between):
    """A job that went on would move the staged rows a second time."""
    db.execute("CREATE TEMP TABLE s AS SELECT 1 AS n")
    request = f"{job.set_id}; INSERT INTO t FROM s; {between} DELETE FROM s"
    made = commit(db, request)
    with job.connect() as fresh:
        for session in (db, fresh):
            assert (already_committed(session, request), is_closed(session)) == (made, True)


@pytest.mark.parametrize(
    "staging", ["CREATE TEMP TABLE s AS SELECT {} AS n", "CREATE TEMP TABLE s (n INT); INSERT INTO s VALUES ({})"]
)
def test_other_rows_for_a_temporary_table_are_not_called_committed(job, db, staging):
    job.run(staging.format(1), "INSERT INTO t FROM s")
    assert sqlstate(db, f"{job.set_id}; {staging.format(2)}; INSERT INTO t FROM s") == "22023"
    assert sqlstate(db, "FROM s") == "42P01"


@pytest.mark.parametrize(("values", "rest"), [([1], "later ones that were not compared"), ([1, 2], "no others")])
def test_a_stopped_repeat_is_told_whether_all_writes_were_compared(job, values, rest):
    job.run(*inserts([1, 2]))
    with pytest.raises(psycopg.InternalError, match=rest):
        job.run(*inserts(values), "FROM t")


@pytest.mark.parametrize("rollback", ["ROLLBACK", "ROLLBACK TO p; RELEASE p"])
def test_a_job_can_roll_back_but_not_go_on_with_a_table_in_doubt(job, db, rollback):
    move = "INSERT INTO t FROM s; FROM t; DELETE FROM s"
    with job.connect() as other:
        for session in (db, other):
            session.execute("CREATE TEMP TABLE s AS SELECT 1 AS n")
        made = commit(db, f"{job.set_id}; {move}")
        assert already_committed(other, f"{job.set_id}; BEGIN; SAVEPOINT p; {move}") == made
        other.execute(rollback)
        assert (sqlstate(other, f"RESET request_id; {move}; COMMIT"), other.closed) == ("08006", True)
    assert rows(db, "t") == [(1,)]


@pytest.mark.parametrize(
    ("steps", "is_refused", "closes"),
    [
        ("FROM t; INSERT INTO t VALUES (1)", False, False),
        ("INSERT INTO t VALUES (1); FROM t", True, False),
        ("CREATE TEMP TABLE s AS SELECT 1 AS n; INSERT INTO t FROM s", True, True),
    ],
)
def test_a_try_that_overlaps_the_first_ends_as_a_repeat(job, db, steps, is_refused, closes):
    with job.connect(1) as second:
        for session in (db, second):
            session.execute(f"{job.set_id}; BEGIN; {steps}")
        made = commit(db, "COMMIT")
        assert (already_committed if is_refused else commit)(second, "COMMIT") == made
        assert is_closed(second) == closes
    assert rows(db, "t") == [(1,)]


def test_an_unknown_outcome_closes_the_connections_that_changed_a_temporary_table(make_cluster):
    own = make_cluster(workers=1)
    own.sql("CREATE TABLE t (n INT)")
    requests = ["DELETE FROM s", "SET request_id = 'a'; INSERT INTO t FROM s; TRUNCATE s", "INSERT INTO t FROM s"]
    replicas = [node.name for node in own.nodes("meta")]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(3) as pool:
        sessions = [stack.enter_context(own.connect()) for _ in requests]
        for session, request in zip(sessions, requests, strict=True):
            session.execute(f"CREATE TEMP TABLE s AS SELECT 1 AS n; COMMIT; BEGIN; {request}")
        for name in replicas:
            own.pause(name)
            stack.callback(own.resume, name)
        assert list(pool.map(lambda session: sqlstate(session, "COMMIT"), sessions)) == ["40003"] * 3
        assert [session.closed for session in sessions] == [True, True, False]
