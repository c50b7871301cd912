"""Shuffles on a running cluster: lost, paused and leaving workers, writes, spilling, and what is left behind."""

import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import psutil
import psycopg
import pytest

from tests.support.cluster import wait_until

WORKERS = 3
CLUSTER_OPTIONS = {"workers": WORKERS, "worker_threads": 1, "worker_memory": "256MB"}
# Without spares, a loss always makes rows again.
OPTIONS = "-c result_reuse=off -c force_exchange=shuffle -c shuffle_spares=never"
ROWS = 1_000_000
# Every attempt sends a row to another group, so a result that mixes two attempts has a wrong total.
GROUPS = "SELECT (random() * 1e6)::INTEGER AS k, count(*) AS n, sum(id) AS ids FROM facts GROUP BY 1"
SPILLING = """SELECT count(*) FROM (SELECT repeat(md5(id::VARCHAR), 10) AS text, count(*) AS n FROM facts GROUP BY 1)
              WHERE sha256(repeat(text || n, 20)) <> ''"""
TOTALS = [(ROWS, ROWS * (ROWS - 1) // 2)]


def slow_groups(effort=100):
    """Slow enough to aim a fault at the stage that reads the groups."""
    return f"SELECT * FROM ({GROUPS}) WHERE sha256(repeat(n || ' ' || k, {effort})) <> ''"


@pytest.fixture(scope="module")
def loaded(cluster):
    cluster.sql("CREATE TABLE facts (id BIGINT, hot BIGINT)")
    cluster.sql("ALTER TABLE facts SET (file_rows = 50000)")
    cluster.sql(f"INSERT INTO facts SELECT i, CASE WHEN i % 10 > 0 THEN 0 ELSE i END FROM range({ROWS}) t(i)")
    return cluster


@pytest.fixture
def db(loaded):
    loaded.resize(WORKERS)
    with loaded.connect(options=OPTIONS) as connection:
        yield connection


@pytest.fixture(params=["never", "auto", "always"])
def was_redone(loaded, db, request):
    """Runs a test with each setting of spares. Gives whether rows were made again, where they had to be."""
    db.execute(f"SET shuffle_spares = {request.param}")
    return lambda: request.param != "never" or last_query(loaded, db, "units_redone > 0") == (True,)


def last_query(cluster, db, columns):
    text = f"SELECT {columns} FROM sys.queries WHERE pid = %s ORDER BY string_split(query_id, '-')[2]::BIGINT DESC"
    return next(iter(cluster.sql(text, [db.info.backend_pid])), None)


def run_disturbed(cluster, db, statement, disturb, when="true"):
    """Disturbs it once its scan has ended, and so while the next stage reads the shuffle."""
    with ThreadPoolExecutor() as pool:
        running = pool.submit(db.execute, statement)
        scanned = f"state <> 'running' OR (shuffled_bytes > 0 AND files_counted = files_total AND {when})"
        wait_until(lambda: last_query(cluster, db, scanned) == (True,), "the scan to end")
        disturb()
        return running.result()


def totals(rows):
    return [(sum(row[1] for row in rows), sum(row[2] for row in rows))]


def test_a_killed_worker_leaves_no_mix_of_attempts(loaded, db, was_redone):
    rows = run_disturbed(loaded, db, slow_groups(), lambda: loaded.kill("worker-main-1")).fetchall()
    assert totals(rows) == TOTALS
    assert len({row[0] for row in rows}) == len(rows)
    assert was_redone()


def await_spares(cluster, db):
    """Only spares are on disk, since these shuffles fit in memory."""

    def are_made():
        [shuffled] = last_query(cluster, db, "shuffled_bytes")
        return spilled_bytes(cluster) == shuffled

    wait_until(are_made, "the spares")
    time.sleep(0.5)  # For the coordinator to hear of the last.


def await_new_spares(cluster, db, promoted):
    """After a loss, the disk also has the spares that took their originals' places, of at most `promoted` bytes."""
    [shuffled] = last_query(cluster, db, "shuffled_bytes")

    def are_made():
        before = set(spill_files(cluster))
        time.sleep(1)
        return set(spill_files(cluster)) == before and spilled_bytes(cluster) >= shuffled

    wait_until(are_made, "the spares")
    assert spilled_bytes(cluster) <= shuffled + promoted


def spilled_bytes(cluster):
    return sum(file.stat().st_size for file in spill_files(cluster))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_spares_outlive_one_loss_after_another(loaded, db, fault):
    def disturb():
        await_spares(loaded, db)
        lost = {file for file in spill_files(loaded) if "worker-main-0" in file.parts}
        elsewhere = spilled_bytes(loaded) - sum(file.stat().st_size for file in lost)
        loaded.kill("worker-main-0")
        wait_until(lambda: lost.isdisjoint(spill_files(loaded)), "a replacement")
        await_new_spares(loaded, db, promoted=elsewhere)
        getattr(loaded, fault)("worker-main-1")
        assert last_query(loaded, db, "state") == ("running",)

    db.execute("SET shuffle_spares = always")
    try:
        rows = run_disturbed(loaded, db, slow_groups(1500), disturb).fetchall()
    finally:
        if fault == "pause":
            loaded.resume("worker-main-1")
    assert totals(rows) == TOTALS
    assert len({row[0] for row in rows}) == len(rows)
    assert last_query(loaded, db, "units_redone") == (0,)
    wait_until(lambda: not spill_files(loaded), "the spares to be deleted")


def test_a_damaged_spare_is_made_again(loaded, db):
    def disturb():
        await_spares(loaded, db)
        for file in spill_files(loaded):
            file.write_bytes(bytes(file.stat().st_size))
        loaded.kill("worker-main-2")

    db.execute("SET shuffle_spares = always")
    assert totals(run_disturbed(loaded, db, slow_groups(600), disturb).fetchall()) == TOTALS
    assert last_query(loaded, db, "units_redone > 0") == (True,)


def test_a_long_query_gets_spares_unasked(loaded, db):
    db.execute("SET shuffle_spares = auto")
    assert totals(run_disturbed(loaded, db, slow_groups(1500), lambda: await_spares(loaded, db)).fetchall()) == TOTALS


@pytest.mark.usefixtures("was_redone")
def test_a_paused_worker_is_not_waited_for(loaded, db):
    try:
        query = f"SELECT sum(n), sum(ids) FROM ({slow_groups()})"
        assert run_disturbed(loaded, db, query, lambda: loaded.pause("worker-main-1")).fetchall() == TOTALS
    finally:
        loaded.resume("worker-main-1")


def test_a_statement_that_used_lost_rows_starts_again(loaded, db):
    """The coordinator counts the groups, and hands the count to a later stage. Each attempt has other groups."""
    query = f"""WITH g AS MATERIALIZED ({GROUPS})
                SELECT count(*) - max(counted), sum(n), sum(ids) FROM g, (SELECT count(*) AS counted FROM g)
                WHERE sha256(repeat(n || ' ' || k || counted, 200)) <> ''"""

    def kill():
        workers = [psutil.Process(node.pid) for node in loaded.nodes("worker")]

        def cpu_seconds():
            return sum(worker.cpu_times().user for worker in workers)

        # Counting takes a small part of this, and the last stage many times as much.
        enough = cpu_seconds() + 0.5
        wait_until(lambda: cpu_seconds() > enough, "the last stage to run")
        loaded.kill("worker-main-0")

    assert run_disturbed(loaded, db, query, kill, when="output_bytes > 0").fetchall() == [(0, *TOTALS[0])]
    assert "starts again" in loaded.node("coordinator-0").log()
    assert (
        last_query(loaded, db, "files_total")
        == loaded.sql("SELECT count(*) FROM sys.files WHERE table_name = 'facts'")[0]
    )


@pytest.mark.usefixtures("was_redone")
def test_a_canceled_statement_leaves_nothing(loaded, db):
    with ThreadPoolExecutor() as pool:
        running = pool.submit(db.execute, SPILLING)
        wait_until(lambda: spill_files(loaded), "rows to spill")
        db.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            running.result()
    wait_until(lambda: not spill_files(loaded), "the spilled rows to be deleted")


@pytest.mark.usefixtures("was_redone")
def test_a_shrink_redoes_nothing(loaded, db):
    """The query cannot end before its holders have gone, because its last stage is slow on the one that stays."""
    query = f"SELECT sum(n), sum(ids) FROM ({slow_groups(600)})"

    def shrink():
        loaded.resize(1)
        assert last_query(loaded, db, "state") == ("running",)

    assert run_disturbed(loaded, db, query, shrink).fetchall() == TOTALS
    assert last_query(loaded, db, "units_redone") == (0,)


def test_a_write_counts_only_the_last_attempt(loaded, db, was_redone):
    db.execute("DROP TABLE IF EXISTS groups")
    run_disturbed(loaded, db, f"CREATE TABLE groups AS {slow_groups()}", lambda: loaded.kill("worker-main-2"))
    assert was_redone()
    assert loaded.sql("SELECT sum(n), sum(ids) FROM groups") == TOTALS
    assert loaded.sql("SELECT count(*) = count(DISTINCT k) FROM groups") == [(True,)]


def test_a_write_over_a_union_outlives_a_kill_after_its_first_branch(loaded, db, was_redone):
    """The first branch is quick, and the second slow. Each attempt has other groups, so both must come from one."""
    db.execute("DROP TABLE IF EXISTS twice")
    statement = f"""CREATE TABLE twice AS WITH g AS MATERIALIZED ({GROUPS})
                    FROM g UNION ALL FROM g WHERE sha256(repeat(n || ' ' || k, 200)) <> ''"""
    run_disturbed(loaded, db, statement, lambda: loaded.kill("worker-main-1"), when="output_bytes > 1e6")
    assert was_redone()
    assert loaded.sql("SELECT sum(n) // 2, sum(ids) // 2 FROM twice") == TOTALS
    assert loaded.sql("SELECT count(*) FROM (SELECT k FROM twice GROUP BY k, n, ids HAVING count(*) <> 2)") == [(0,)]


@pytest.mark.parametrize("kill", [False, True])
@pytest.mark.usefixtures("was_redone")
def test_workers_write_a_clustered_table_in_ranges(loaded, db, kill):
    db.execute("CREATE OR REPLACE TABLE ranged (id BIGINT, h TEXT) WITH (cluster_by = 'h', auto_compact = false)")
    statement = "INSERT INTO ranged SELECT id, sha256(id::TEXT || random()) FROM facts"
    run_disturbed(loaded, db, statement, lambda: kill and loaded.kill("worker-main-0"))
    assert loaded.sql("SELECT count(*), sum(id) FROM ranged") == TOTALS
    assert last_query(loaded, db, "output_bytes < 8e6") == (True,)
    db.execute("SELECT count(*) FROM ranged WHERE h LIKE '800%'")
    counted, total = last_query(loaded, db, "files_counted, files_total")
    # Each worker gets two ranges. Spares let the write go on before a killed one is replaced.
    goes_on_at_once = kill and db.execute("SHOW shuffle_spares").fetchone() != ("never",)
    assert counted <= 2 and total >= 2 * (WORKERS - goes_on_at_once)


def test_changes_read_shuffles(loaded, db):
    db.execute("CREATE TABLE counts AS SELECT hot, count(*) AS n FROM facts WHERE id < 1000 GROUP BY 1")
    db.execute("INSERT INTO counts SELECT -id - 1, count(*) FROM facts WHERE id < 5000 GROUP BY id ORDER BY id")
    db.execute("""MERGE INTO counts USING (SELECT hot, count(*) AS n FROM facts GROUP BY 1) s ON counts.hot = s.hot
                  WHEN MATCHED THEN UPDATE SET n = s.n WHEN NOT MATCHED THEN INSERT VALUES (s.hot, s.n)""")
    assert loaded.sql("SELECT count(*), sum(n) FROM counts") == [(ROWS // 10 + 5000, ROWS + 5000)]


def spill_files(cluster):
    return [file for node in cluster.nodes("worker") for file in node.dir.glob("data/scratch/shuffle/*")]


@pytest.mark.parametrize("join", ["a JOIN b ON a.hot = b.id", "b LEFT JOIN a ON a.hot = b.id"])
def test_a_skewed_join_spills_and_leaves_nothing(loaded, db, join):
    """Nine rows in ten have the same key, and together they are larger than a worker's memory."""
    wide = "SELECT id, hot, repeat(md5(id::VARCHAR), 10) AS text FROM facts"
    query = f"WITH a AS ({wide}), b AS ({wide}) SELECT count(*) FILTER (a.text <> b.text), count(a.id) FROM {join}"
    assert db.execute(query).fetchall() == [(ROWS * 9 // 10, ROWS)]
    assert last_query(loaded, db, "spilled_bytes > 0") == (True,)
    wait_until(lambda: not spill_files(loaded), "the spilled rows to be deleted")


def test_a_join_that_multiplies_its_rows_gets_smaller_partitions(loaded, db):
    """Its input is one partition's worth, and its output larger than a worker's memory."""
    keys = "SELECT id % 200 AS k, id FROM facts WHERE id < 4000"
    join = f"SELECT repeat('x', 2000) || (a.id + b.id) FROM ({keys}) a JOIN ({keys}) b USING (k)"
    with db.cursor().copy(f"COPY ({join}) TO STDOUT") as rows:
        assert sum(1 for _ in rows) == 200 * 20 * 20
    assert last_query(loaded, db, "output_bytes > 150e6") == (True,)


@pytest.mark.usefixtures("was_redone")
def test_a_dead_coordinator_leaves_nothing(loaded, db):
    with ThreadPoolExecutor() as pool:
        running = pool.submit(db.execute, SPILLING)
        wait_until(lambda: spill_files(loaded), "rows to spill")
        loaded.kill("coordinator-0")
        with pytest.raises(psycopg.OperationalError):
            running.result()
    wait_until(lambda: not spill_files(loaded), "the spilled rows to be deleted")
    loaded.start_node("coordinator-0")


SORTED_LINES = """SELECT CASE WHEN i % 50021 = 7 THEN NULL ELSE i // 7 - 1000 END AS basket,
                         (hash(i) % 2001)::INT - 1000 AS amount, i % 3 AS kind FROM range({}, {}, {}) t(i)"""
BY_BASKET = [
    "SELECT basket, sum(amount) FROM lines GROUP BY 1 HAVING sum(amount) > 4000",
    # Only the parts of a basket that is cut by a row group's end would pass.
    "SELECT basket, count(*) FROM lines GROUP BY 1 HAVING count(*) <> 7",
    "SELECT basket, kind, avg(amount) FROM lines WHERE amount < 990 GROUP BY 1, 2 ORDER BY 3, 1, 2 LIMIT 50",
    "SELECT basket, count(*) FROM lines GROUP BY 1 ORDER BY 2, 1 LIMIT 30",
    "SELECT count(*), sum(n * total) FROM (SELECT count(*) AS n, sum(amount) AS total FROM lines GROUP BY basket)",
]


def test_groups_of_a_sorted_key_are_finished_where_they_lie(make_cluster):
    cluster = make_cluster(workers=2)
    plain = duckdb.connect(config={"threads": 1})
    for table in (cluster.sql, plain.execute):
        table("CREATE TABLE lines (basket BIGINT, amount INT, kind BIGINT)")
    # The last rows come late, and lie among those of one row group.
    for ids in [(first, first + 300_000, 1) for first in range(0, 1_500_000, 300_000)] + [(700_000, 705_000, 11)]:
        for insert in (cluster.sql, plain.execute):
            insert("INSERT INTO lines " + SORTED_LINES.format(*ids))
    with cluster.connect(options=OPTIONS) as session:
        for query in BY_BASKET:
            rows = session.execute(query.encode()).fetchall()
            assert sorted(rows, key=str) == sorted(plain.execute(query).fetchall(), key=str), query
        plan = session.execute(f"EXPLAIN ANALYZE {BY_BASKET[0]}".encode()).fetchall()
    shuffled_rows = int(next(line for (line,) in plan if line.startswith("  Rows: ")).split()[1])
    assert shuffled_rows < 1_500_000 / 7 / 4
