"""What a client is told is what happened."""

import select
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.sessions import answer, sqlstate

CLUSTER_OPTIONS = {"coordinators": 2}


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection


def run_prepared(db, *values):
    """As asyncpg does: the rows come without a description."""
    result = db.pgconn.exec_prepared(b"q", [value.encode() for value in values])
    return result.error_field(ord("R")) or result.get_value(0, 0)


@pytest.mark.parametrize("columns", ["1.0 AS cost, 2.0 AS revenue", "1.00 AS revenue, 2.0 AS cost", "1.0 AS revenue"])
def test_a_described_result_keeps_its_names_and_scales(db, columns):
    db.execute("SET dialect = duckdb")
    db.execute("CREATE OR REPLACE TABLE totals AS SELECT 2.0 AS revenue, 1.0 AS cost")
    db.pgconn.prepare(b"q", b"FROM totals")
    db.pgconn.describe_prepared(b"q")
    assert run_prepared(db) == b"2.0"
    db.execute(f"CREATE OR REPLACE TABLE totals AS SELECT {columns}")
    assert run_prepared(db) == b"RevalidateCachedQuery"


@pytest.mark.parametrize(
    ("query", "value"),
    [
        ("SELECT count(*) FILTER (WHERE n = ANY($1)) FROM one", "{1,2}"),
        ("SELECT (SELECT count(*) FROM one WHERE n = ANY($1))", "{1,2}"),
        ("SELECT 0 + (SELECT count(*) FROM (FROM one) WHERE n = ANY($1))", "{1,2}"),
        ("FROM (SELECT (n = ANY($1))::INTEGER FROM one)", "{1,2}"),
        ("SELECT (SELECT n FROM one AT (TIMESTAMP => $1))", None),
        ("SELECT $1::INTEGER * n FROM one", "1"),
    ],
)
def test_a_value_does_not_rename_a_column(db, query, value):
    db.execute("CREATE OR REPLACE TABLE one AS SELECT 1 AS n")
    db.pgconn.prepare(b"q", query.encode())
    db.pgconn.describe_prepared(b"q")
    assert run_prepared(db, value or answer(db, "SELECT now()::TEXT")[0][0]) == b"1"


def test_only_a_wish_for_replication_is_refused(cluster):
    with cluster.connect(replication="false") as db:
        assert db.execute("SELECT 1").fetchall() == [(1,)]
    for wish in ["true", "database"]:
        with pytest.raises(psycopg.OperationalError, match="replication connections are not supported"):
            cluster.connect(replication=wish)


def test_varve_sql_receives_a_copy(cluster, db):
    db.execute("CREATE TABLE copied (id INTEGER)")
    result = cluster.varve("sql", "-c", "INSERT INTO copied VALUES (1); COPY copied TO STDOUT; SELECT 2 AS n")
    assert result.stdout == "INSERT 0 1\n1\nn\n2\n"


def test_varve_sql_says_when_the_outcome_is_unknown(cluster):
    with open("/dev/full", "w") as full:
        command = [cluster.binary, "sql", "--dir", cluster.dir, "-c", "CREATE TABLE unseen (id INTEGER)"]
        result = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True)
    assert result.returncode != 0
    assert result.stderr.startswith("ERROR 40003")


@pytest.mark.parametrize("output", [">&-", ">/dev/full"])
@pytest.mark.parametrize("command", [["sql", "-c", "SELECT 1"], ["load", "unheard", "in.csv"]], ids=["sql", "load"])
def test_a_command_says_when_its_output_cannot_be_written(cluster, tmp_path, command, output):
    (tmp_path / "in.csv").write_text("n\n1\n")
    words = ["sh", "-c", f'exec "$@" {output}', "sh", cluster.binary, *command, "--dir", cluster.dir]
    result = subprocess.run(words, cwd=tmp_path, stderr=subprocess.PIPE, text=True)
    assert result.returncode != 0
    assert "40003" in result.stderr


@pytest.mark.parametrize("as_argument", [True, False])
def test_varve_sql_fails_if_it_leaves_a_transaction_open(cluster, as_argument):
    cluster.sql("CREATE OR REPLACE TABLE uncommitted (id INTEGER)")
    script = "BEGIN; INSERT INTO uncommitted VALUES (1);"
    command = [cluster.binary, "sql", "--dir", cluster.dir, *(["-c", script] if as_argument else [])]
    result = subprocess.run(command, input=script, capture_output=True, text=True)
    assert (result.returncode, result.stderr[:11]) == (1, "ERROR 25001")
    cluster.varve("sql", input=script + "COMMIT")
    assert cluster.sql("FROM uncommitted") == [(1,)]


def test_varve_sql_prints_past_a_zero_byte(cluster):
    assert cluster.varve("sql", "-c", "SELECT 'paid' || chr(0) || 'back' AS note").stdout == "note\npaid\\000back\n"


@pytest.mark.parametrize(
    ("query", "ended"),
    [
        ("SELECT pg_terminate_backend(pid) FROM {} ORDER BY rank DESC LIMIT 1", [2]),
        ("SELECT rank, NOT pg_terminate_backend(pid + 0) FROM {} ORDER BY 1 LIMIT 1 OFFSET 1", [1]),
        ("SELECT pg_terminate_backend(pid) FROM (FROM {} ORDER BY rank) LIMIT 2", [0, 1]),
        ("SELECT pg_terminate_backend(max(pid)) FROM {} GROUP BY rank ORDER BY rank LIMIT 1", [0]),
        ("SELECT count(pg_terminate_backend(pid)) FILTER (WHERE rank = 1) FROM {}", [1]),
        ("SELECT count(*) FROM (SELECT pg_terminate_backend(pid) FROM {} WHERE rank > 0)", [1, 2]),
        ("FROM (SELECT rank, pg_terminate_backend(pid) FROM {}) WHERE rank = 1", [1]),
        ("SELECT rank FROM {} WHERE rank = 1 AND pg_terminate_backend(pid)", [1]),
        ("SELECT [pg_terminate_backend(p) FOR p IN [pid]] FROM {} ORDER BY rank LIMIT 1", [0]),
        ("SELECT count(*) FROM (SELECT pg_terminate_backend(pid) FROM {} WHERE rank > 0) LIMIT 1", [1, 2]),
        ("FROM (SELECT pg_terminate_backend(pid) FROM {} WHERE rank > 0) LIMIT 100", [1, 2]),
        ("FROM (FROM (SELECT pg_terminate_backend(pid) FROM {} ORDER BY rank DESC)) LIMIT 1", [2]),
        ("CREATE OR REPLACE TABLE done AS SELECT pg_terminate_backend(pid) FROM {} ORDER BY rank LIMIT 1", [0]),
        ("INSERT INTO noted SELECT pg_terminate_backend(pid) FROM {} ORDER BY rank LIMIT 1", [0]),
    ],
)
def test_only_the_connections_of_the_result_are_ended(cluster, db, query, ended):
    def has_ended(connection):
        try:
            connection.execute("SELECT 1")
        except psycopg.OperationalError:
            return True
        return False

    db.execute("CREATE TABLE IF NOT EXISTS noted (ended BOOLEAN)")
    others = [cluster.connect() for _ in range(3)]
    listed = ", ".join(f"({rank}, {other.info.backend_pid})" for rank, other in enumerate(others))
    db.execute(query.format(f"(VALUES {listed}) v(rank, pid)"))
    wait_until(lambda: all(has_ended(others[rank]) for rank in ended), "the connections to end")
    assert [rank for rank, other in enumerate(others) if has_ended(other)] == ended
    for other in others:
        other.close()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT (SELECT pg_terminate_backend(pid)) FROM {} LIMIT 1",
        "SELECT pg_terminate_backend(pid) FROM {} UNION ALL SELECT false LIMIT 1",
        "FROM (SELECT pid, pg_terminate_backend(pid) FROM {}) ORDER BY pid LIMIT 1",
    ],
)
def test_a_call_that_would_run_before_the_limit_is_refused(db, query):
    assert sqlstate(db, query.format("(VALUES (1), (2)) v(pid)")) == "0A000"
    assert answer(db, "FROM (SELECT pg_terminate_backend(1)) LIMIT 1") == [(False,)]


def test_sys_queries_waits_for_a_slow_coordinator(cluster, db):
    name = cluster.nodes("coordinator")[1].name
    listed = f"SELECT count(*) FROM sys.queries WHERE sql = 'SELECT 4711' AND coordinator = '{name}'"
    cluster.sql("SELECT 4711", coordinator=1)
    wait_until(lambda: answer(db, listed) == [(1,)], "the statement to be listed")
    cluster.pause(name)
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(answer, db, listed)
        time.sleep(1.2)
        cluster.resume(name)
        assert asked.result() == [(1,)]


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("WITH sales AS (FROM sales) SELECT units / 2 FROM sales, pg_namespace LIMIT 1", 3.5),
        ("WITH a AS (FROM sales), sales AS (SELECT 1) SELECT units / 2 FROM a, pg_namespace LIMIT 1", 3.5),
        ("SELECT units / 2 FROM (WITH sales AS (SELECT 1) FROM sales), sales, pg_namespace LIMIT 1", 3.5),
        ("WITH a(n) AS (SELECT 7 FROM pg_namespace), b AS MATERIALIZED (FROM a) SELECT n / 2 FROM b LIMIT 1", 3),
        ("WITH RECURSIVE r(n) AS (SELECT 7 UNION SELECT n FROM r) SELECT n / 2 FROM r, pg_namespace LIMIT 1", 3),
        ("SELECT format('%s/%s/%s%%', nspname, NULL, 1) FROM pg_namespace WHERE nspname = 'public'", "public//1%"),
        (
            "SELECT format('%2$I %1$L %3$L|%1$-5s|', 'it''s', 'A b', NULL) FROM pg_namespace",
            "\"A b\" 'it''s' NULL|it's |",
        ),
        ("SELECT array_agg(column_name ORDER BY numeric_scale DESC) {}", ["zone", "units"]),
        ("SELECT first_value(column_name) OVER (ORDER BY numeric_scale DESC) {}", "zone"),
    ],
)
def test_in_duckdb_only_catalog_queries_have_postgres_meanings(db, query, expected):
    db.execute("SET dialect = duckdb")
    db.execute("CREATE TABLE IF NOT EXISTS sales AS SELECT 7 AS units, 'UTC' AS zone")
    assert answer(db, query.format("FROM information_schema.columns WHERE table_name = 'sales'"))[0][0] == expected


@pytest.mark.parametrize("password", ["secret\uff11\uff12", "a\u00a0b", "cafe\u0301", "bell\u0007\u00e9", "\u00ad"])
def test_a_password_works_as_it_was_given(cluster, db, password):
    db.execute(f"DROP USER IF EXISTS analyst; CREATE USER analyst PASSWORD '{password}'")
    with cluster.connect(user="analyst", password=password) as analyst:
        assert answer(analyst, "SELECT current_user") == [("analyst",)]


def test_search_path_finds_the_schema_of_the_user(cluster, db):
    db.execute("CREATE USER ana PASSWORD 'x'; CREATE TABLE t AS SELECT 1 AS n; GRANT READ ON t TO ana")
    with cluster.connect(user="ana", password="x") as ana:
        ana.execute('SET search_path = "$user", public')
        assert answer(ana, "SELECT n, current_schema() FROM t") == [(1, "public")]
        db.execute("CREATE SCHEMA ana; CREATE TABLE ana.t AS SELECT 2 AS n; GRANT READ ON ana.t TO ana")
        assert answer(ana, "SELECT n, current_schema() FROM t") == [(2, "ana")]
    db.execute('SET search_path = "$user", public; CREATE TABLE made (n INTEGER)')
    assert answer(db, "FROM public.made") == []


@pytest.mark.parametrize(
    ("statements", "state"),
    [
        (["SET default_transaction_read_only = on", "BEGIN READ WRITE"], None),
        (["BEGIN", "SET default_transaction_read_only = on"], None),
        (["BEGIN", "SET default_transaction_read_only = on", "COMMIT"], "25006"),
        (["BEGIN READ ONLY", "SET TRANSACTION READ WRITE"], None),
        (["BEGIN READ ONLY", "SET default_transaction_read_only = off"], "25006"),
        (["BEGIN READ ONLY", "RESET ALL"], "25006"),
        (["BEGIN READ ONLY", "RESET transaction_read_only"], "25006"),
        (["BEGIN READ ONLY", "SELECT 1", "SET TRANSACTION READ WRITE"], "25001"),
    ],
)
def test_a_transaction_keeps_its_access_mode(db, statements, state):
    try:
        for statement in [*statements, "CREATE OR REPLACE TABLE written (n INTEGER)"]:
            db.execute(statement)
    except psycopg.Error as error:
        assert error.sqlstate == state
    else:
        assert state is None


def test_request_id_as_an_option(cluster, db):
    db.execute("CREATE TABLE once (n INTEGER)")
    for _ in range(2):
        with cluster.connect(options="-c request_id=load-1") as job:
            job.execute("INSERT INTO once VALUES (1)")
    assert answer(db, "FROM once") == [(1,)]


def test_the_timeout_does_not_count_the_wait_for_copy_data(db):
    db.execute("CREATE TABLE slow (id INTEGER)")
    db.execute("SET statement_timeout = '5s'")
    with db.cursor().copy("COPY slow FROM STDIN") as copy:
        copy.write("1\n")
        time.sleep(5.5)
    assert answer(db, "FROM slow") == [(1,)]


@pytest.mark.parametrize("verb", ["FETCH", "MOVE"])
def test_the_timeout_counts_the_whole_of_a_fetch(db, verb):
    db.execute("BEGIN; DECLARE c CURSOR FOR SELECT md5(repeat(n::TEXT, 200)) FROM range(9000000) r(n)")
    db.execute("SET statement_timeout = '300ms'")
    assert sqlstate(db, f"{verb} ALL c") == "57014"


def test_a_cursor_outlives_an_error_after_a_savepoint(db):
    db.execute("BEGIN; DECLARE early CURSOR FOR FROM range(3); SAVEPOINT s; DECLARE late CURSOR FOR FROM range(3)")
    assert sqlstate(db, "FROM nowhere") == "42P01"
    assert sqlstate(db, "FETCH early") == "25P02"
    db.execute("ROLLBACK TO s")
    assert answer(db, "FETCH early") == [(0,)]
    assert sqlstate(db, "FETCH late") == "34000"


def test_a_cursor_that_lost_rows_gives_no_more(db):
    db.execute("SET client_encoding = LATIN1")
    db.execute("BEGIN; DECLARE c CURSOR FOR SELECT chr(254 + range::INTEGER) FROM range(3); SAVEPOINT s")
    assert sqlstate(db, "FETCH ALL c") == "22P05"
    db.execute("ROLLBACK TO s")
    assert sqlstate(db, "FETCH c") == "55000"


def test_a_cancel_does_not_cut_a_fetch_that_is_being_sent(cluster, db):
    [(pid,)] = answer(db, "SELECT pg_backend_pid()")
    db.execute("BEGIN; DECLARE c CURSOR FOR SELECT repeat('x', 500) || range FROM range(200000)")
    db.pgconn.send_query(b"FETCH 150000 FROM c")
    select.select([db.pgconn.socket], [], [])
    cluster.sql(f"SELECT pg_cancel_backend({pid})")
    assert [result.ntuples for result in iter(db.pgconn.get_result, None)] == [150000]
    db.close()


def test_a_signal_may_be_a_sort_key(cluster):
    assert cluster.sql("SELECT pg_cancel_backend(1), pg_cancel_backend(2) ORDER BY 1 LIMIT 1") == [(False, False)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT DISTINCT pid, {call} FROM {pids} ORDER BY pid LIMIT 1",
        "SELECT DISTINCT ON (pid > 0) pid, {call} FROM {pids} ORDER BY pid > 0, pid",
        "SELECT pid, {call} FROM {pids} ORDER BY ALL LIMIT 1",
        "SELECT pid, {call} FROM {pids} ORDER BY pid LIMIT (SELECT 1)",
    ],
)
def test_only_the_connections_in_the_result_are_ended(cluster, db, query):
    others = sorted((cluster.connect() for _ in range(3)), key=lambda other: other.info.backend_pid)
    pids = "(VALUES {}) v(pid)".format(", ".join(f"({other.info.backend_pid})" for other in others))
    call = "pg_terminate_backend(pid)"
    for circular in (f"SELECT DISTINCT {call} FROM {pids} LIMIT 1", f"SELECT pid FROM {pids} ORDER BY {call} LIMIT 1"):
        assert sqlstate(db, circular) == "0A000"
    assert answer(db, query.format(call=call, pids=pids)) == [(others[0].info.backend_pid, True)]
    time.sleep(1)  # The connections end in the background.
    for other in others[1:]:
        assert answer(other, "SELECT 1") == [(1,)]
