"""Tables that are sorted within each period."""

import contextlib
import itertools
import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from tests.support.bucket import Bucket
from tests.support.metrics import count
from tests.support.sessions import answer, sqlstate, version
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 2}
WEEKS, ROWS_A_WEEK = 6, 42_000
# From a Monday on, in the order of arrival, with one row in 50 up to 20 days late.
SALES = f"""SELECT n, DATE '2026-01-05' + greatest(0, n // {ROWS_A_WEEK // 7} - if(n % 50 = 0, n % 21, 0))::INT AS day,
    (hash(n) % 40)::INT AS outlet, 'note ' || n AS note FROM range({WEEKS * ROWS_A_WEEK}) r(n)"""


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS t")
        yield connection


def order(db):
    return answer(db, "SELECT cluster_by FROM sys.tables WHERE table_name = 't'")[0][0]


def content(db, at=""):
    return db.execute(f"SELECT count(*), sum(hash(n, day, outlet, note, _loaded_version)) FROM t {at}").fetchone()


def files_read(db, condition):
    query = f"SELECT max(note) FROM t WHERE {condition} -- {version(db)}"
    db.execute(query)
    counters = "SELECT files_total - files_pruned FROM sys.queries WHERE sql = %s"
    return db.execute(counters, [query]).fetchone()[0]


def stored_keys(cluster, db, keys):
    """Of each file, in the order of its rows."""
    bucket, path = Bucket(cluster, "varve"), cluster.dir / "file.parquet"
    for (key,) in db.execute("SELECT object_key FROM sys.files WHERE table_name = 't'").fetchall():
        path.write_bytes(bucket.request("GET", f"db/{key}"))
        yield (
            duckdb.connect()
            .execute(f"SET TimeZone = 'UTC'; SELECT {keys} FROM read_parquet(?)", [str(path)])
            .fetchall()
        )


@pytest.mark.parametrize("time", ["DATE", "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_NS"])
def test_optimize_gives_each_week_its_own_sorted_files(cluster, db, time):
    sales = f"SELECT * REPLACE (day::{time} AS day) FROM ({SALES})"
    db.execute(f"CREATE TABLE t WITH (auto_compact = false, file_rows = 15000) AS {sales}")
    before, loaded = content(db), version(db)
    db.execute("ALTER TABLE t SET (cluster_by = 'period(day, 7), outlet, day')")
    db.execute("OPTIMIZE t")
    assert content(db) == content(db, f"AT (VERSION => {loaded})") == before

    files = sorted(stored_keys(cluster, db, "week(day), outlet, epoch(day)"))
    assert [{key[0] for key in file} for file in files] == [{2 + n // 3} for n in range(3 * WEEKS)]
    keys = [key for file in files for key in file]
    assert keys == sorted(keys)
    assert files_read(db, "outlet = 0") == WEEKS
    assert files_read(db, "day = '2026-01-20'") == 3

    optimized = version(db)
    db.execute("OPTIMIZE t")
    assert version(db) == optimized


@pytest.mark.parametrize(
    "outlet",
    [
        "(k - 500)::SMALLINT",
        "(k - 500) * 18000000000000000",
        "(k::HUGEINT << 100)::DECIMAL(38, 0)",
        "(k / 8)::DECIMAL(9, 3)",
        "DATE '1969-01-01' + k::INT",
        "if(k = 7, 'nan', k / 3 - 100)::DOUBLE",
        "md5(k::TEXT)::UUID",
        "chr(1000 + k::INT) || repeat('€', 30)",
        "unhex(md5(k::TEXT))",
    ],
)
def test_workers_share_the_merge_of_a_large_period_by_its_keys(cluster, db, outlet):
    db.execute("SET dialect = duckdb")
    rows = f"""SELECT n, DATE '2026-01-05' + n::INT % 7 AS day, {outlet} AS outlet, 'note ' || n AS note
        FROM (SELECT n, nullif(hash(n) % 1000, 3)::BIGINT AS k FROM range(60000) r(n))"""
    db.execute(f"""CREATE TABLE t WITH (cluster_by = 'period(day, 7), outlet', file_rows = 2000, auto_compact = false)
        AS {rows} WHERE n % 2 = 0""")
    db.execute("OPTIMIZE t")
    db.execute(f"INSERT INTO t {rows} WHERE n % 2 = 1; SET masks = always; DELETE FROM t WHERE n % 500 = 0")
    before, merges = content(db), count(cluster, "wide_merges")
    db.execute("OPTIMIZE t")
    assert (content(db), count(cluster, "wide_merges")) == (before, merges + 1)
    files = sorted(
        stored_keys(cluster, db, "outlet IS NULL, outlet::TEXT = 'nan', if(outlet::TEXT = 'nan', NULL, outlet)")
    )
    keys = [key for file in files for key in file]
    assert keys == sorted(keys)


def test_periods_with_few_rows_share_a_file_however_odd_their_dates(cluster, db):
    db.execute(f"CREATE TABLE t WITH (cluster_by = 'period(day, 1), outlet') AS FROM ({SALES}) WHERE n % 100 = 1")
    for day in ["NULL", "'infinity'", "'-infinity'", "'1969-12-31'", "'0001-01-01'"]:
        db.execute(f"INSERT INTO t VALUES (-1, {day}, 7, '')")
    db.execute("OPTIMIZE t")
    db.execute("SET masks = always; DELETE FROM t WHERE n = 101")
    before = content(db)
    db.execute("OPTIMIZE t")
    assert content(db) == before
    (keys,) = stored_keys(cluster, db, "day IS NULL, day, outlet")
    assert keys == sorted(keys)
    assert len(keys) == before[0]


def test_the_background_sorts_a_load_and_leaves_its_weeks_alone_for_a_few_late_rows(db):
    def files():
        return dict(db.execute("SELECT file_id, row_count FROM sys.files WHERE table_name = 't'").fetchall())

    db.execute(f"CREATE TABLE t WITH (cluster_by = 'period(day, 7), outlet') AS {SALES}")
    wait_until(lambda: len(files()) == WEEKS, "a file for each week")
    db.execute("SET masks = always; DELETE FROM t WHERE n % 1000 = 0")
    weeks = files()
    for load in range(25):
        db.execute(f"INSERT INTO t FROM ({SALES}) WHERE n % 5000 = {load}")
    wait_until(lambda: len(files()) < WEEKS + 10, "the late rows to be merged")
    assert weeks.items() <= files().items()
    db.execute("OPTIMIZE t")
    assert len(files()) == WEEKS


def test_another_order_sorts_the_table_again(db):
    db.execute(f"CREATE TABLE t WITH (cluster_by = 'period(day, 7), note', file_rows = 15000) AS {SALES}")
    db.execute("OPTIMIZE t")
    assert files_read(db, "outlet = 0") == 3 * WEEKS
    db.execute(f"ALTER TABLE t SET (cluster_by = 'period(n, {WEEKS * ROWS_A_WEEK}), outlet')")
    db.execute("OPTIMIZE t")
    assert files_read(db, "outlet = 0") <= 2


@pytest.mark.parametrize(
    ("items", "code"),
    [
        ("period(day)", "22023"),
        ("period(), outlet", "22023"),
        ("period(note), outlet", "22023"),
        ("period(n), outlet", "22023"),
        ("period(day, 0), outlet", "22023"),
        ("period(day, week), outlet", "22023"),
        ("period(day, 5000000000), outlet", "22023"),
        ("period(day, 7, 7), outlet", "22023"),
        ("period(night), outlet", "42703"),
        ("period(day, outlet", "42703"),
        ("outlet, period(day)", "42703"),
    ],
)
def test_an_unclear_period_is_refused(db, items, code):
    assert sqlstate(db, f"CREATE TABLE t WITH (cluster_by = '{items}') AS {SALES} LIMIT 0") == code


def test_the_period_follows_its_columns(db):
    db.execute(f"CREATE TABLE t WITH (cluster_by = ' Period ( \"Day\" ), outlet, n') AS {SALES} LIMIT 10")
    assert order(db) == "period(day, 7), outlet, n"
    declared = version(db)
    db.execute("ALTER TABLE t DROP day")
    assert order(db) == "outlet, n"
    db.execute(f"CREATE OR REPLACE TABLE t CLONE t AT (VERSION => {declared}); ALTER TABLE t RENAME day TO sold")
    assert order(db) == "period(sold, 7), outlet, n"
    db.execute("CREATE OR REPLACE TABLE t AS SELECT outlet, sold FROM t")
    assert order(db) == "period(sold, 7), outlet"
    db.execute("ALTER TABLE t DROP outlet")
    assert order(db) is None


def test_a_small_table_gets_long_periods(db):
    db.execute(f"CREATE TABLE t AS {SALES}; ALTER TABLE t SET (cluster_by = 'period(day), outlet')")
    assert order(db) == "period(day, 448), outlet"


def test_an_integer_that_spells_dates_gets_periods_by_its_days(db):
    """Half a year has 183 days, but lies among 9,400 values if a new year begins in it."""
    key = "(year(day) * 10000 + month(day) * 100 + day(day))::INT"
    days = "SELECT DATE '2025-10-01' + (n // 20000)::INT AS day FROM range(183 * 20000) r(n)"
    db.execute(f"CREATE TABLE t WITH (file_rows = 500000) AS SELECT {key} AS date_key, 1 AS outlet FROM ({days})")
    db.execute("ALTER TABLE t SET (cluster_by = 'period(date_key), outlet')")
    assert order(db) == "period(date_key, 400), outlet"


@pytest.fixture
def overtaken(make_cluster):
    """Gives a cluster, a session, and a block during which an OPTIMIZE has planned its sort and waits."""
    cluster = make_cluster(workers=1, retention="1s", gc_interval="1s")
    db, sorter = cluster.connect(), cluster.connect()
    db.execute("CREATE WAREHOUSE sorting SIZE 1")
    sorter.execute("SET warehouse = sorting")
    db.execute(f"CREATE TABLE t WITH (cluster_by = 'period(day, 7), outlet', auto_compact = false) AS {SALES}")
    db.execute("INSERT INTO t VALUES (-1, '2030-01-01', 1, ''), (-2, '2026-01-06', NULL, '')")
    db.execute("SET masks = always; DELETE FROM t WHERE n % 1000 = 0")
    content(sorter)

    @contextlib.contextmanager
    def held_sort():
        cluster.pause("worker-sorting-0")
        with ThreadPoolExecutor() as pool:
            optimized = pool.submit(sorter.execute, "OPTIMIZE t")
            wait_until(lambda: answer(db, "FROM sys.queries WHERE sql = 'OPTIMIZE t' AND elapsed_ms > 200"), "the sort")
            try:
                yield
            finally:
                cluster.resume("worker-sorting-0")
            optimized.result()

    return cluster, db, held_sort


def test_optimize_finishes_the_files_that_another_compaction_has_rewritten(overtaken):
    _, db, held_sort = overtaken
    with held_sort():
        db.execute("ALTER TABLE t SET (cluster_by = 'period(day, 448), note')")
        db.execute("OPTIMIZE t")
        db.execute("ALTER TABLE t SET (cluster_by = 'period(day, 7), outlet')")
    assert len(answer(db, "FROM sys.files WHERE table_name = 't'")) >= WEEKS


def test_a_sort_catches_up_with_the_changes_that_overtook_it(overtaken):
    cluster, db, held_sort = overtaken
    with held_sort():
        assert len(answer(db, "FROM sys.pins JOIN sys.queries USING (query_id) WHERE sql = 'OPTIMIZE t'")) == 1
        db.execute("UPDATE t SET note = 'mended' WHERE n % 333 = 0 AND n > 0; DELETE FROM t WHERE n = 7")
        db.execute("SET masks = never; UPDATE t SET note = 'rewritten' WHERE n = -1")
        expected = content(db)
    assert "has caught up" in cluster.node("coordinator-0").log()
    assert content(db) == expected


def test_a_sort_of_rows_in_no_order_catches_up_through_the_store(overtaken):
    """Each of these rows moves by itself, so where they came from takes more than a worker's reply may have."""
    cluster, db, held_sort = overtaken
    db.execute("INSERT INTO t SELECT -9 - n, '2027-01-04', hash(n) % 99999, '' FROM range(900000) r(n)")
    with held_sort():
        db.execute("DELETE FROM t WHERE n % 1111 = -5")
        expected = content(db)
    assert "has caught up" in cluster.node("coordinator-0").log()
    assert content(db) == expected


@pytest.mark.parametrize("seed", [1, 2])
def test_every_version_holds_while_sorts_race_with_random_changes(make_cluster, seed):
    """DuckDB makes the same changes. The orders take turns, so that there is always something to sort."""
    rng, plain, done = random.Random(seed), duckdb.connect(), threading.Event()
    cluster = make_cluster(workers=2, gc_interval="300ms", retention="1d")
    db = cluster.connect()
    digest = "SELECT count(*), sum(n * (outlet + 1) + length(note) + day(day))::BIGINT FROM t"
    expected = {}

    def change(statement, in_duckdb=None):
        db.execute(statement)
        plain.execute(in_duckdb or statement)
        expected[version(db)] = plain.execute(digest).fetchall()

    def keep_sorting():
        # The second time, the one long period is merged with the rows that have come since, in slices.
        orders = ["period(day, 7), outlet", "period(n, 9000), day", "period(day, 1), note"]
        orders += 2 * ["period(n, 900000), note"]
        for keys in itertools.cycle(orders):
            if done.is_set():
                return
            cluster.sql(f"ALTER TABLE t SET (cluster_by = '{keys}', file_rows = 2500)")
            cluster.sql("OPTIMIZE t")

    def catch_ups():
        return cluster.node("coordinator-0").log().count("has caught up")

    change(f"CREATE TABLE t AS FROM ({SALES}) WHERE n % 7 = 0")
    saved = version(db)
    plain.execute("CREATE TABLE saved AS FROM t")
    with ThreadPoolExecutor() as pool:
        sorter = pool.submit(keep_sorting)
        try:
            for step in range(1500):
                if step >= 150 and catch_ups() >= 10 and count(cluster, "wide_merges") >= 3:
                    break
                rows, chance = f"n % 997 = {rng.randrange(997)} AND outlet < {rng.choice([1, 40])}", rng.random()
                db.execute(f"SET masks = {'always' if rng.random() < 0.9 else 'never'}")
                if chance < 0.05:
                    change(f"RESTORE TABLE t TO VERSION {saved}", "CREATE OR REPLACE TABLE t AS FROM saved")
                elif chance < 0.2:
                    saved = version(db)
                    plain.execute("CREATE OR REPLACE TABLE saved AS FROM t")
                elif chance < 0.4:
                    change(f"INSERT INTO t FROM ({SALES}) WHERE {rows}")
                elif chance < 0.7:
                    change(f"DELETE FROM t WHERE {rows}")
                else:
                    change(f"UPDATE t SET day = day - 3, note = note || '!' WHERE {rows}")
                if step % 50 == 25:
                    cluster.kill("worker-main-0")
                    cluster.start_node("worker-main-0")
        finally:
            done.set()
        sorter.result()
    assert catch_ups() >= 10
    assert count(cluster, "wide_merges") >= 3
    cluster.empty_caches()
    with cluster.connect() as db:
        assert {at: answer(db, f"{digest} AT (VERSION => {at})") for at in expected} == expected
        assert answer(db, digest) == expected[max(expected)]


@pytest.mark.parametrize("first_day", ["DATE '2026-01-05'", "2461000"])
def test_the_traffic_chooses_an_order_and_fails_no_write_by_that(db, cluster, first_day):
    rows, outlets = 4_200_000, itertools.cycle(range(40))

    def ask(at=""):
        query = f"SELECT count(*) FROM t {at} WHERE outlet = {next(outlets)} AND day >= {first_day} + 21"
        assert answer(db, query) == [(rows // 80,)]

    db.execute(f"""CREATE TABLE t WITH (file_rows = 500000) AS
        SELECT {first_day} + (n // 100000)::INT AS day, n % 40 AS outlet, n AS note FROM range({rows}) r(n)""")
    db.execute("SET result_reuse = off")  # A query whose result is kept needs no order.
    loaded = version(db)
    with cluster.connect() as other, other.transaction():
        other.execute("CREATE OR REPLACE TABLE t AS SELECT 1 AS outlet")
        assert re.fullmatch(r"period\(day, \d+\), outlet, day", wait_until(lambda: ask() or order(db), "an order"))
        wait_until(lambda: ask() or (version(db) > loaded + 1 and files_read(db, "outlet = 0") <= 4), "the sort")
        ask(f"AT (VERSION => {loaded})")
    assert order(db) is None


def test_a_small_worker_sorts_far_more_rows_than_it_can_track(make_cluster):
    with make_cluster(workers=1, worker_memory="256MB").connect() as db:
        db.execute("""CREATE TABLE t WITH (cluster_by = 'period(n, 8000000), outlet', auto_compact = false) AS
            SELECT n, (hash(n) % 5000)::INT AS outlet FROM range(24000000) r(n)""")
        digest = "SELECT count(*), sum(hash(n, outlet)) FROM t"
        before, loaded = answer(db, digest), version(db)
        db.execute("OPTIMIZE t")
        assert (answer(db, digest), version(db) > loaded) == (before, True)
