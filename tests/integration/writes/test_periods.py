"""Tables that are sorted within each period."""

import duckdb
import pytest

from tests.support.bucket import Bucket
from tests.support.sessions import answer, sqlstate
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


def version(db):
    return int(db.info.parameter_status("varve.version"))


def files_read(db, condition):
    query = f"SELECT max(note) FROM t WHERE {condition} -- {version(db)}"
    db.execute(query)
    counters = "SELECT files_total - files_pruned FROM sys.queries WHERE sql = %s"
    return db.execute(counters, [query]).fetchone()[0]


def stored_keys(cluster, db, keys):
    """Of each file, in the order of its rows."""
    bucket, path = Bucket(cluster, "varve"), cluster.dir / "file.parquet"
    for (key,) in db.execute("SELECT object_key FROM sys.files WHERE table_name = 't'").fetchall():
        path.write_bytes(bucket.request("GET", next(stored for stored in bucket.list("") if stored.endswith(key))))
        yield duckdb.execute(f"SET TimeZone = 'UTC'; SELECT {keys} FROM read_parquet(?)", [str(path)]).fetchall()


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


def test_periods_with_few_rows_share_a_file_however_odd_their_dates(cluster, db):
    db.execute(f"CREATE TABLE t WITH (cluster_by = 'period(day, 1), outlet') AS FROM ({SALES}) WHERE n % 100 = 1")
    for day in ["NULL", "'infinity'", "'-infinity'", "'1969-12-31'", "'0001-01-01'"]:
        db.execute(f"INSERT INTO t VALUES (-1, {day}, 7, '')")
    before = content(db)
    db.execute("OPTIMIZE t")
    assert content(db) == before
    (keys,) = stored_keys(cluster, db, "day IS NULL, day, outlet")
    assert keys == sorted(keys)


def test_the_background_sorts_a_load_and_leaves_its_weeks_alone_for_a_few_late_rows(db):
    def files():
        return dict(db.execute("SELECT file_id, row_count FROM sys.files WHERE table_name = 't'").fetchall())

    db.execute(f"CREATE TABLE t WITH (cluster_by = 'period(day, 7), outlet') AS {SALES}")
    weeks = wait_until(lambda: len(now := files()) == WEEKS and now, "a file for each week")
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
