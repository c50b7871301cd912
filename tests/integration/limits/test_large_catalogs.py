"""A coordinator's memory and its answers while tags, grants, tables and files pile up."""

import contextlib

import psutil
import psycopg
import pytest

from tools.node_memory import Peaks, private_bytes

FLAG = 256 << 20
COLUMNS = [f"c{n}" for n in range(1500)]


def many(statement, count):
    return "; ".join(statement.format(n=n) for n in range(count))


PILES = {
    "tags": (many("CREATE TAG old_{n}", 4000), "CREATE TAG new_{n}"),
    "defaults": (
        many("CREATE ROLE r{n}; ALTER ROLE r{n} SET statement_timeout = '1min'", 4000),
        "ALTER ROLE r{n} SET statement_timeout = '2min'",
    ),
    "grants": (
        f"CREATE ROLE readers; CREATE TABLE wide ({' INT, '.join(COLUMNS)} INT); "
        + many("CREATE TABLE t{n} CLONE wide", 5),
        many(f"GRANT SELECT ({', '.join(COLUMNS)}) ON t{{n}} TO readers", 5),
        "GRANT SELECT (c{n}) ON wide TO readers",
    ),
}


@pytest.mark.parametrize("pile", PILES)
def test_a_small_change_keeps_no_copy_of_all_others(make_cluster, pile):
    cluster = make_cluster(workers=1, coordinator_memory="2GB")
    pid, (*first, change) = cluster.node("coordinator-0").pid, PILES[pile]
    with cluster.connect() as db:
        for statements in first:
            db.execute(statements)
        before = private_bytes(pid)
        for n in range(500):
            db.execute(change.format(n=n))
        assert private_bytes(pid) - before < 100 << 20


def allowing_a_limit():
    return contextlib.suppress(psycopg.errors.ProgramLimitExceeded, psycopg.errors.OutOfMemory)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7056")
def test_an_insert_with_much_metadata_stays_within_the_flag(make_cluster):
    cluster = make_cluster(coordinator_memory=f"{2 * FLAG >> 20}MB")
    cluster.sql(f"CREATE TABLE wide ({' TEXT, '.join(COLUMNS)} TEXT) WITH (file_rows = 2, auto_compact = false)")
    with Peaks(cluster.nodes("coordinator")) as peaks, allowing_a_limit():
        values = ", ".join("m" for _ in COLUMNS)
        cluster.sql(f"INSERT INTO wide SELECT {values} FROM (SELECT md5(i::text) m FROM generate_series(1, 1040) i) x")
    assert peaks.by_name["coordinator-0"] < 1.25 * 2 * FLAG


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7057")
def test_wide_tables_stay_within_the_flag(make_cluster):
    cluster = make_cluster(workers=1, coordinator_memory=f"{FLAG >> 20}MB")
    with cluster.connect() as db, Peaks(cluster.nodes("coordinator")) as peaks:
        db.execute(f"CREATE TABLE template ({' INT, '.join(COLUMNS)} INT)")
        with contextlib.suppress(psycopg.errors.ProgramLimitExceeded):
            for n in range(1200):
                try:
                    db.execute(f"CREATE TABLE tenant_{n} CLONE template")
                except psycopg.errors.OutOfMemory as error:
                    raise AssertionError("the memory was full before the limit refused a table") from error
    assert peaks.by_name["coordinator-0"] < 1.25 * FLAG


def test_a_timeout_stops_the_report_of_a_vacuum(make_cluster):
    cluster = make_cluster(coordinator_memory="2GB")
    coordinator = psutil.Process(cluster.node("coordinator-0").pid)
    db = cluster.connect()
    db.execute("CREATE TABLE customers AS SELECT 1 AS id")
    db.execute("CREATE TABLE sales WITH (file_rows = 1, auto_compact = false) AS FROM generate_series(1, 5000)")
    for batch in range(32):
        db.execute(many(f"CREATE TABLE trial_{batch}_{{n}} CLONE sales", 250))

    def cpu_seconds_with_timeout(timeout):
        db.execute(f"SET statement_timeout = '{timeout}'")
        before = coordinator.cpu_times().user
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            db.execute("VACUUM customers RETAIN 0 HOURS DRY RUN")
        return coordinator.cpu_times().user - before

    assert cpu_seconds_with_timeout("200ms") < max(cpu_seconds_with_timeout("0") / 2, 0.5)


@pytest.mark.xfail(strict=False, raises=psycopg.errors.OutOfMemory, reason="bug 7053")
def test_a_small_worker_scans_on_after_many_wide_files(make_cluster):
    columns, loads, rows = COLUMNS[:400], 12, 5000
    cluster = make_cluster(workers=1, worker_memory=f"{FLAG >> 20}MB", cache_size="200MB", coordinator_memory="2GB")
    db = cluster.connect(options="-c result_reuse=off")
    db.execute(f"CREATE TABLE feed ({' INT, '.join(columns)} INT) WITH (file_rows = 10, auto_compact = false)")
    values, sums = ", ".join("i" for _ in columns), ", ".join(f"sum({name})" for name in columns)
    for load in range(loads):
        db.execute(f"INSERT INTO feed SELECT {values} FROM range({load * rows}, {(load + 1) * rows}) r(i)")
    for load in [*range(loads), 0]:
        db.execute(f"SELECT {sums} FROM feed WHERE c0 >= {load * rows} AND c0 < {(load + 1) * rows}")
