"""What is reused and what must never be, judged by answers and by sys.queries."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.reuse import Work, last_work
from tests.support.sessions import commit, sqlstate, version

CLUSTER_OPTIONS = {"coordinators": 2, "gc_interval": "200ms"}
SLOW_SUM = "SELECT sum(length(md5(repeat(v::VARCHAR, 200000)))) FROM {}"
table_numbers = itertools.count()


@pytest.fixture
def session(cluster):
    with cluster.connect() as connection:
        yield connection


def add_day(session, table, day):
    """One file, with the keys 1 to 100 once."""
    rows = (
        f"SELECT DATE '2026-03-01' + {day}, TIMESTAMPTZ '2026-03-01 00:00:00+00' + to_hours({day} * 24 + i % 24), i, i"
    )
    return commit(session, f"INSERT INTO {table} {rows} + 1000 * {day} FROM range(1, 101) r(i)")


@pytest.fixture
def days(session):
    """A table with a file for each of ten days."""
    name = f"days_{next(table_numbers)}"
    session.execute(f"CREATE TABLE {name} (day DATE, seen TIMESTAMPTZ, k INT, v BIGINT) WITH (auto_compact = false)")
    for day in range(10):
        add_day(session, name, day)
    return name


def run(session, query, params=None):
    """Gives the rows, which must be those without reuse, and the work that they took."""
    rows = session.execute(query, params).fetchall()
    work = last_work(session)
    session.execute("SET result_reuse = off")
    assert session.execute(query, params).fetchall() == rows
    assert last_work(session).reused == 0
    session.execute("RESET result_reuse")
    return rows, work


def test_a_repeat_scans_nothing_until_a_file_that_it_reads_changes(cluster, session, days):
    query = f"SELECT k, v FROM {days} WHERE day BETWEEN '2026-03-02' AND '2026-03-03' AND k < 3 ORDER BY v"
    assert run(session, query)[1] == Work(scanned=2, reused=0)
    assert run(session, query)[1] == Work(scanned=0, reused=2)
    with cluster.connect(1) as other:
        latest = add_day(other, days, 7)
        assert run(session, query)[1] == Work(scanned=0, reused=2)
        assert version(session) == latest
        add_day(other, days, 2)
    assert len(run(session, query)[0]) == 6


def test_a_filter_is_not_taken_for_one_on_the_column_that_had_its_place(session):
    session.execute("CREATE TABLE shifted AS SELECT 0 AS gone, i AS a, 100 - i AS b FROM range(100) r(i)")
    query = "SELECT sum(a - b) FROM shifted WHERE a <> b + 1 AND {} <= 1"
    assert session.execute(query.format("a")).fetchone() == (-198,)
    session.execute("ALTER TABLE shifted DROP COLUMN gone")
    assert session.execute(query.format("b")).fetchone() == (98,)


def test_a_sliding_window_scans_only_the_new_file_and_its_edge(session, days):
    query = f"SELECT k, sum(v), avg(v), count(DISTINCT v // 7) FROM {days} WHERE seen >= %s GROUP BY 1 ORDER BY 1"
    add_day(session, days, 200)
    assert run(session, query, ["2026-03-03 12:00:00+00"])[1] == Work(scanned=9, reused=0)
    add_day(session, days, 201)
    assert run(session, query, ["2026-03-04 12:00:00+00"])[1] == Work(scanned=2, reused=7)


@pytest.mark.parametrize(
    "window",
    [
        "day > TIMESTAMPTZ '2026-03-01 06:00' + INTERVAL {} DAY",
        "day BETWEEN TIMESTAMPTZ '2026-03-01 06:00' + INTERVAL {} DAY AND now()",
        "seen::DATE > DATE '2026-03-01' + {}",
        "seen > now() - (now() - TIMESTAMPTZ '2026-03-02') + INTERVAL {} DAY AND k <> 0",
    ],
)
def test_a_window_slides_however_it_is_written_and_whatever_the_columns_are_called(session, days, window):
    run(session, f"SELECT sum(v) AS total FROM {days} WHERE {window.format(0)}")
    _, work = run(session, f"SELECT  sum(d.v) AS other FROM {days} d WHERE {window.format(1)}")
    assert work.scanned <= 3 and work.reused >= 6


def test_a_condition_stays_in_the_key_of_a_file_with_nulls(session, days):
    session.execute(f"INSERT INTO {days} (day, k) VALUES ('2026-03-09', 1), (NULL, 1)")
    query = f"SELECT count(*), max(day), max(k) FROM {days} WHERE k > 0 {{}}"
    assert [run(session, query.format(more))[0][0][0] for more in ("", "AND day > '2026-03-01'")] == [1002, 901]


def test_a_change_to_a_joined_table_is_seen(session, days):
    session.execute(f"CREATE TABLE names_{days} AS SELECT i AS k, 'old' AS name FROM range(1, 101) r(i)")
    query = f"SELECT name, count(*) FROM {days} JOIN names_{days} USING (k) GROUP BY 1 ORDER BY 1"
    run(session, query)
    add_day(session, days, 3)
    assert run(session, query) == ([("old", 1100)], Work(scanned=1, reused=10))
    session.execute(f"UPDATE names_{days} SET name = 'new' WHERE k = 1")
    assert run(session, query)[0] == [("new", 11), ("old", 1089)]


def test_a_clone_shares_the_partial_results_of_its_files(session, days):
    run(session, f"SELECT sum(v) FROM {days}")
    session.execute(f"CREATE TABLE clone_of_{days} CLONE {days}")
    add_day(session, f"clone_of_{days}", 4)
    assert run(session, f"SELECT sum(v) FROM clone_of_{days}")[1] == Work(scanned=1, reused=10)


def test_a_query_about_now_reuses_its_files(session, days):
    query = f"SELECT count(DISTINCT k), max(seen) < now() FROM {days} WHERE seen > now() - INTERVAL 99 YEAR"
    run(session, query)
    assert run(session, query)[1] == Work(scanned=0, reused=10)


def test_many_small_files_are_rolled_up(session):
    session.execute("CREATE TABLE crumbs (k INT, s TEXT) WITH (auto_compact = false, file_rows = 1)")
    query = "SELECT k % 3, count(*), max(s), count(DISTINCT k), count(DISTINCT s) FROM crumbs GROUP BY 1 ORDER BY 1"
    files = 0
    for added in (100, 10, 10, 1):
        session.execute(f"INSERT INTO crumbs SELECT i % 10, 's' || i FROM range({files}, {files + added}) r(i)")
        assert run(session, query)[1] == Work(scanned=added, reused=files)
        files += added
    session.execute("DELETE FROM crumbs WHERE s = 's5'")
    assert sum(row[1] for row in run(session, query)[0]) == files - 1


def test_a_result_that_was_cut_short_is_not_kept(cluster, session, days):
    grouped = f"SELECT k, count(*) FROM {days} GROUP BY k"
    for ending in ("LIMIT 3", "ORDER BY k LIMIT 3", "ORDER BY k DESC LIMIT 3"):
        assert [count for _, count in session.execute(f"{grouped} {ending}")] == [10] * 3
    with session.transaction(), session.cursor("half") as cursor:
        cursor.execute(grouped).fetchmany(3)
    assert sorted(session.execute(grouped)) == [(k, 10) for k in range(1, 101)]

    session.execute("SET statement_timeout = '100ms'")
    cluster.pause("worker-main-1")  # Its files go to the other only after 400 ms.
    try:
        assert sqlstate(session, SLOW_SUM.format(days)) == "57014"
    finally:
        cluster.resume("worker-main-1")
    session.execute("RESET statement_timeout")
    assert session.execute(SLOW_SUM.format(days)).fetchall() == [(32 * 1000,)]


def test_identical_queries_in_flight_run_once_and_outlive_their_leader(cluster, session, days):
    query = SLOW_SUM.format(days)
    running = "SELECT pid FROM sys.queries WHERE sql = %s AND state = 'running'"

    def ask():
        with cluster.connect() as connection:
            return connection.execute(query).fetchall(), last_work(connection)

    with ThreadPoolExecutor(9) as pool:
        leader = pool.submit(ask)
        [(pid,)] = wait_until(lambda: session.execute(running, [query]).fetchall(), "the first query")
        followers = [pool.submit(ask) for _ in range(8)]
        wait_until(lambda: len(session.execute(running, [query]).fetchall()) > 1 or leader.done(), "the others")
        session.execute(f"SELECT pg_cancel_backend({pid})")
        results = [future.result() for future in followers]
    assert leader.exception() is None or isinstance(leader.exception(), psycopg.errors.QueryCanceled)
    assert {rows[0] for rows, _ in results} == {(32 * 1000,)}
    assert sum(work.scanned for _, work in results) <= 10


def test_a_table_under_an_old_name_is_another_table(cluster, session, days):
    query = f"SELECT count(*), max(v) FROM {days}"
    run(session, query)
    cluster.sql(f"DROP TABLE {days}; CREATE TABLE {days} AS SELECT 7 AS v", coordinator=1)
    assert run(session, query)[0] == [(1, 7)]
    cluster.sql(f"DROP TABLE {days}", coordinator=1)
    assert sqlstate(session, query) == "42P01"


def test_rows_beyond_the_statistics_that_a_plan_assumed_are_seen(session, days):
    queries = [f"SELECT count(*) FROM {days} WHERE {test}" for test in ("k > 5000", "k > 5000 OR v = 1", "k IS NULL")]
    assert [run(session, query)[0] for query in queries] == [[(0,)], [(1,)], [(0,)]]
    session.execute(f"INSERT INTO {days} (k, v) VALUES (6000, 2), (NULL, 2)")
    assert [run(session, query)[0] for query in queries] == [[(1,)], [(2,)], [(1,)]]


def test_an_expired_version_is_refused_although_its_result_is_kept(session, days):
    past = version(session)
    add_day(session, days, 10)
    query = f"SELECT count(DISTINCT v) FROM {days} AT (VERSION => {past})"
    run(session, query)
    assert run(session, query) == ([(1000,)], Work(scanned=0, reused=10))
    session.execute(f"ALTER TABLE {days} SET (retention = '1ms')")
    readable = f"SELECT readable FROM sys.history WHERE version = {past}"
    wait_until(lambda: session.execute(readable).fetchall() == [(False,)], "the version to expire")
    assert sqlstate(session, query) == "72000"


def test_naming_the_current_version_does_not_follow_it(session, days):
    query = f"SELECT (SELECT count(*) FROM {days} AT (VERSION => {version(session)})), count(*) FROM {days}"
    assert run(session, query)[0] == [(1000, 1000)]
    add_day(session, days, 3)
    assert run(session, query)[0] == [(1000, 1100)]


def test_uncommitted_changes_neither_use_nor_leave_a_result(cluster, session, days):
    query = f"SELECT count(*), sum(v) FROM {days}"
    [committed], _ = run(session, query)
    for change in (f"DELETE FROM {days} WHERE k = 1", f"ALTER TABLE {days} DROP v; ALTER TABLE {days} ADD v BIGINT"):
        with session.transaction(force_rollback=True):
            session.execute(change)
            assert session.execute(query).fetchall() != [committed]
            assert cluster.sql(query) == [committed]
        assert run(session, query)[0] == [committed]


def test_a_transaction_that_was_given_a_kept_result_still_conflicts(cluster, session, days):
    query = f"SELECT count(*) FROM {days} WHERE k = 5"
    run(session, query)
    session.execute("BEGIN")
    session.execute(query)
    assert last_work(session).scanned == 0
    cluster.sql(f"DELETE FROM {days} WHERE k = 5")
    assert session.execute(query).fetchall() == [(10,)]
    add_day(session, days, 11)
    assert sqlstate(session, "COMMIT") == "40001"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum(random()) FROM {}",
        "SELECT sum(list_sum(list_transform([k], x -> random()))) FROM {}",
        "SELECT max(now()) FROM {}",
        "SELECT max(current_timestamp - to_days(k)) FROM {}",
        "SELECT max(list_transform([k], x -> localtimestamp + to_days(x))) FROM {}",
        "SELECT max(t), count(*) FROM {}, range(epoch_us(now()), epoch_us(now()) + 1) r(t)",
        "SELECT max(t), count(*) FROM {}, query('SELECT now() AS t')",
        "SELECT sum(hash(v) >> 20) FROM (FROM {} USING SAMPLE 500 ROWS)",
        "SELECT count(*), max(started_at) FROM {}, sys.queries WHERE k = 1",
        "SELECT max(k) + pg_backend_pid() FROM {}",
    ],
)
def test_what_changes_by_itself_is_computed_anew_also_in_a_view(cluster, days, query):
    cluster.sql(f"CREATE VIEW over_{days} AS {query.format(days)}")
    for statement in (query.format(days), f"FROM over_{days}"):
        first = cluster.sql(statement)
        time.sleep(0.002)
        assert cluster.sql(statement) != first


def test_settings_parameters_views_and_the_search_path_tell_queries_apart(session, days):
    hours = f"SELECT sum(hour(seen) * k), current_setting('application_name') FROM {days}"
    answers = set()
    for setting in ("TimeZone = 'UTC'", "TimeZone = 'Asia/Tokyo'", "application_name = 'other'"):
        session.execute(f"SET {setting}")
        answers.add(run(session, hours)[0][0])
    assert len(answers) == 3

    counted = f"SELECT count(*) FROM {days} WHERE k::TEXT IS NOT DISTINCT FROM %s"
    assert [run(session, counted, [k])[0] for k in ("1", "", None)] == [[(10,)], [(0,)], [(0,)]]

    for limit in (3, 4):
        session.execute(f"CREATE OR REPLACE VIEW few AS FROM {days} WHERE k <= {limit}")
        assert run(session, "SELECT count(*) FROM few")[0] == [(10 * limit,)]
    session.execute("CREATE SCHEMA near; SET search_path = near, public")
    assert run(session, "SELECT count(*) FROM few")[0] == [(40,)]
    session.execute("CREATE TABLE near.few AS SELECT 1")
    assert run(session, "SELECT count(*) FROM few")[0] == [(1,)]


def test_kept_rows_are_sent_in_any_format_and_large_results_whole(session, days):
    query = f"SELECT day, seen, [k, NULL], v / 8, repeat('x', k) FROM {days} ORDER BY v"
    rows, _ = run(session, query)
    assert session.execute(query, binary=True).fetchall() == rows
    assert last_work(session).scanned == 0
    large = f"SELECT v, repeat('x', 3000) FROM {days}, range(3) ORDER BY v"
    for _ in range(2):
        rows, work = run(session, large)
        assert (len(rows), work.reused) == (3000, 0)


def test_the_least_recently_used_results_make_room(make_cluster):
    with make_cluster(workers=1, coordinator_memory="256MB").connect() as session:
        session.execute("CREATE TABLE wide AS FROM range(30000) r(n)")
        whole = "SELECT hash(n + {}), md5(n::TEXT)[:20] FROM wide"
        partial = (
            "SELECT max(s) FROM (SELECT min((hash(n + {}), hash(-n), hash(n, n))) AS s FROM wide GROUP BY hash(n))"
        )
        for query, ending in ((whole, ""), (partial, " LIMIT 1")):
            for number in [*range(1, 60), 59]:
                session.execute(query.format(number))
            assert last_work(session) == Work(scanned=0, reused=1)
            session.execute(query.format(1) + ending)
            assert last_work(session) == Work(scanned=1, reused=0)


def test_roll_ups_keep_every_kind_of_aggregate(session):
    session.execute("CREATE TABLE kinds (n BIGINT, s TEXT, x DOUBLE) WITH (auto_compact = false, file_rows = 20)")
    calls = """count(*), count(DISTINCT n % 50), count(DISTINCT n), sum(DISTINCT n % 5), sum(n) FILTER (n % 2 = 0),
               avg(n), min(s), max([s]), arg_max(n, n), bool_and(x > 0), max(x), round(stddev(n), 6)"""
    groupings = ("", "GROUP BY n % 3", "GROUP BY s, x > 0", "GROUP BY ROLLUP (s, n % 2)")
    for load in range(4):
        rows = "i, nullif(repeat('long', i % 5), ''), if(i % 9 = 0, NULL, i - 100)"
        session.execute(f"INSERT INTO kinds SELECT {rows} FROM range({load * 200}, {load * 200 + 200}) r(i)")
        for grouping in groupings:
            for columns in (calls, "count(*), min(s), count(DISTINCT n), avg(n)"):
                run(session, f"SELECT {columns} FROM kinds {grouping} ORDER BY ALL")
                work = run(session, f"SELECT {columns} FROM kinds {grouping} ORDER BY ALL -- anew")[1]
                assert work == Work(scanned=0, reused=10 * (load + 1))
