"""Changes and compaction beside other writers, and while workers fail."""

import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import psycopg
import pytest

from tests.support.bucket import is_stored
from tests.support.sessions import version
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 3, "coordinators": 2, "store_latency_ms": 10}
numbers = itertools.count()


@pytest.fixture
def table(cluster):
    """Ten days of a hundred rows, one file each."""
    name = f"t{next(numbers)}"
    cluster.sql(
        f"CREATE TABLE {name} WITH (file_rows = 100, auto_compact = false) AS"
        " SELECT i AS id, i // 100 AS day, 0 AS n FROM range(1000) r(i)"
    )
    cluster.sql(f"ALTER TABLE {name} RESET (file_rows)")
    return name


def file_count(cluster, table):
    return cluster.sql("SELECT count(*) FROM sys.files WHERE table_name = %s", [table])[0][0]


@contextlib.contextmanager
def repeating(action, pause_s):
    """Calls action(0), action(1) and so on in the background, and raises what it raises."""
    stop = threading.Event()

    def repeat():
        for count in itertools.count():
            action(count)
            if stop.wait(pause_s):
                return

    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(repeat)
        try:
            yield
        finally:
            stop.set()
        running.result()


def failing_workers(cluster):
    """Pauses one and kills one, in turn, for as long as the context lasts."""
    workers = [node.name for node in cluster.nodes("worker")]
    chance = random.Random(1)

    def disturb(count):
        cluster.wait_for_workers(len(workers))
        victim = chance.choice(workers)
        if count % 2:
            killed = cluster.kill(victim)
            wait_until(lambda: cluster.node(victim).pid not in (None, killed) or None, "a replacement")
        else:
            cluster.pause(victim)
            time.sleep(0.7)
            cluster.resume(victim)

    return repeating(disturb, 0.1)


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE {t} SET n = n + 1",
        "UPDATE {t} SET n = n + 1 WHERE id IN (SELECT id FROM {t})",
        """MERGE INTO {t} USING (SELECT range AS id FROM range(5000)) s USING (id)
           WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED AND s.id < 0 THEN INSERT (id) VALUES (s.id)""",
    ],
)
def test_a_statement_takes_effect_at_its_commit_while_loads_go_on(cluster, table, statement):
    commits = []
    with cluster.connect(0) as repairer, cluster.connect(1) as loader:
        with repeating(lambda count: loader.execute(f"INSERT INTO {table} VALUES ({1000 + count}, 10, 0)"), 0.3):
            for _ in range(8):
                count = repairer.execute(statement.format(t=table)).rowcount
                commits.append((version(repairer), count))
        rows = repairer.execute(f"SELECT _loaded_version, n FROM {table}").fetchall()
    assert all(n == sum(loaded < committed for committed, _ in commits) for loaded, n in rows)
    assert all(count == sum(loaded < committed for loaded, _ in rows) for committed, count in commits)


def test_concurrent_statements_and_compaction_lose_no_update(cluster, table):
    def increment(client):
        with cluster.connect(client % 2) as connection:
            for _ in range(5):
                connection.execute(f"UPDATE {table} SET n = n + 1 WHERE id % 100 < 2")
                connection.execute(
                    f"MERGE INTO {table} USING (SELECT -1 AS id) s USING (id)"
                    " WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (-1, -1, 1)"
                )

    with repeating(lambda _: cluster.sql(f"OPTIMIZE {table}"), 0.1), ThreadPoolExecutor(3) as pool:
        list(pool.map(increment, range(3)))
    # Row -1 is also among those that the UPDATE matches, from whenever it exists.
    counts = f"SELECT n, count(*) FROM {table} WHERE id >= 0 GROUP BY n ORDER BY n"
    assert cluster.sql(counts) == [(0, 980), (15, 20)]
    ((merged,),) = cluster.sql(f"SELECT n FROM {table} WHERE id = -1")
    inserted = f"(SELECT _loaded_version FROM {table} WHERE id = -1)"
    later = f"FROM sys.history WHERE table_name = '{table}' AND operation = 'UPDATE' AND version > {inserted}"
    assert merged == 15 + len(cluster.sql(later))


@pytest.mark.parametrize(
    ("meanwhile", "conflicts"),
    [
        ("INSERT INTO {t} VALUES (2000, 20, 0)", False),
        ("UPDATE {t} SET n = 1 WHERE day = 6", False),
        ("OPTIMIZE {t}", False),
        ("INSERT INTO {t} VALUES (2000, 5, 0)", True),
        ("UPDATE {t} SET n = 1 WHERE id = 500", True),
    ],
)
def test_a_transaction_conflicts_only_with_rows_that_it_may_match(cluster, table, meanwhile, conflicts):
    with cluster.connect() as connection:
        connection.execute("BEGIN")
        assert connection.execute(f"DELETE FROM {table} WHERE day = 5 AND id % 2 = 0").rowcount == 50
        cluster.sql(meanwhile.format(t=table), coordinator=1)
        with pytest.raises(psycopg.errors.SerializationFailure) if conflicts else contextlib.nullcontext():
            connection.execute("COMMIT")
    counts = f"SELECT count(*), count(DISTINCT id) FROM {table} WHERE id < 1000"
    assert cluster.sql(counts) == [(1000, 1000) if conflicts else (950, 950)]


@pytest.mark.parametrize(("day", "conflicts"), [(99, True), (98, False)])
@pytest.mark.parametrize(
    "reading",
    [
        "DELETE FROM {t} WHERE day = 3 OR day = %s",
        "SELECT count(*) FROM {t} WHERE day = 3 OR day = %s",
        "SELECT count(*) FROM {t} a JOIN {t} b USING (day) WHERE day >= %s",
        "INSERT INTO {t} FROM {t} WHERE day = %s",
    ],
)
def test_a_condition_that_no_row_meets_yet_still_conflicts(cluster, table, reading, day, conflicts):
    with cluster.connect() as connection:
        connection.execute("BEGIN")
        connection.execute(reading.format(t=table), [99])
        connection.execute(f"INSERT INTO {table} VALUES (3000, 0, 0)")
        cluster.sql(f"INSERT INTO {table} VALUES (2000, {day}, 0)")
        with pytest.raises(psycopg.errors.SerializationFailure) if conflicts else contextlib.nullcontext():
            connection.execute("COMMIT")


def test_optimize_merges_small_files_and_sorts_overlapping_ones(cluster, table):
    content = f"SELECT *, _loaded_version FROM {table} ORDER BY ALL"
    cluster.sql(f"INSERT INTO {table} SELECT 1000 + range, range % 10, 0 FROM range(1000)")
    before = cluster.sql(content)
    cluster.sql(f"OPTIMIZE {table}")
    assert (file_count(cluster, table), cluster.sql(content)) == (1, before)

    cluster.sql(f"ALTER TABLE {table} SET (file_rows = 200); UPDATE {table} SET n = 0")
    cluster.sql(f"ALTER TABLE {table} SET (cluster_by = 'day')")
    with cluster.connect() as connection:
        connection.execute(f"OPTIMIZE {table}")
        optimized = version(connection)
        connection.execute(f"OPTIMIZE {table}")
        assert version(connection) == optimized
        with pytest.raises(psycopg.errors.ActiveSqlTransaction):
            connection.execute(f"BEGIN; OPTIMIZE {table}")
    assert cluster.sql(content) == before
    assert any("1 of 10 files" in line for (line,) in cluster.sql(f"EXPLAIN FROM {table} WHERE day = 4"))


def test_small_loads_are_compacted_unasked_unless_that_is_off(cluster, table):
    cluster.sql("CREATE TABLE trickle (n INTEGER)")
    for n in range(30):
        cluster.sql(f"INSERT INTO trickle VALUES ({n}); INSERT INTO {table} VALUES ({n}, 0, 0)")
    wait_until(lambda: file_count(cluster, "trickle") < 10 or None, "compaction")
    assert cluster.sql("SELECT sum(n), count(DISTINCT _loaded_version) FROM trickle") == [(435, 30)]
    compactions = "SELECT DISTINCT table_name, rows_added, rows_removed FROM sys.history WHERE operation = 'COMPACT'"
    assert cluster.sql(compactions) == [("trickle", 0, 0)]
    assert file_count(cluster, table) == 40


def test_a_change_outlives_the_compaction_and_expiry_of_its_files(make_cluster):
    cluster = make_cluster(workers=2, retention="1s", gc_interval="200ms")
    cluster.sql("CREATE TABLE t (id INTEGER) WITH (auto_compact = false)")
    for start in (0, 10, 20):
        cluster.sql(f"INSERT INTO t FROM range({start}, {start + 10})")
    with cluster.connect() as connection:
        connection.execute("BEGIN; DELETE FROM t WHERE id = 5")
        pinned = version(connection)
        cluster.sql("OPTIMIZE t")
        readable = f"SELECT readable FROM sys.history WHERE version = {pinned}"
        wait_until(lambda: cluster.sql(readable) == [(False,)] or None, "expiry")
        connection.execute("COMMIT")
    cluster.empty_caches()
    assert cluster.sql("FROM t ORDER BY id") == [(id,) for id in range(30) if id != 5]


def test_one_attempt_counts_while_workers_are_killed_and_paused(make_cluster):
    cluster = make_cluster(workers=4, store_latency_ms=27, retention="1s", gc_interval="300ms")
    rows = 600_000
    cluster.sql(f"CREATE TABLE t WITH (file_rows = 60000) AS SELECT i, md5(i::VARCHAR) h, 0 n FROM range({rows}) r(i)")
    rounds = 0
    reissued = "SELECT count(*) FROM sys.queries WHERE files_reissued > 0 AND sql SIMILAR TO '(UPDATE|CREATE)%'"
    with cluster.connect() as connection, failing_workers(cluster):
        while rounds < 4 or connection.execute(reissued).fetchone()[0] < 4:
            rounds += 1
            assert connection.execute("UPDATE t SET n = n + 1").rowcount == rows
            assert connection.execute("CREATE OR REPLACE TABLE u AS FROM t").rowcount == rows
            assert connection.execute("DELETE FROM u WHERE i % 3 = 0").rowcount == rows // 3
            connection.execute("OPTIMIZE u")
            check = "SELECT count(*), count(DISTINCT i), min(n), max(n), bool_and(h = md5(i::VARCHAR)) FROM {}"
            for name, count in [("t", rows), ("u", rows // 3 * 2)]:
                assert connection.execute(check.format(name)).fetchone() == (count, count, rounds, rounds, True)

    def only_live_files_remain():
        return cluster.status()["store"]["data_objects"] == file_count(cluster, "t") + file_count(cluster, "u") or None

    wait_until(only_live_files_remain, "the sweep of losing attempts", timeout_s=180)


def random_statement(chance, fresh_id):
    day, modulus = chance.randrange(12), chance.randint(2, 9)
    source = f"(SELECT range AS id FROM range({day * 100}, {day * 100 + 40})) s USING (id)"
    return chance.choice(
        [
            *[f"INSERT INTO t SELECT {fresh_id} + range, {day}, 0 FROM range(30)"] * 3,
            f"INSERT INTO t SELECT {fresh_id}, max(day), count(*) FROM t WHERE day = {day}",
            f"DELETE FROM t WHERE day = {day}",
            f"DELETE FROM t WHERE id % {modulus * 5} = 1",
            f"DELETE FROM t WHERE id = (SELECT max(id) FROM t WHERE day = {day})",
            f"UPDATE t SET n = n * 3 % 1000 + {modulus} WHERE day = {day}",
            f"UPDATE t SET day = (day + 1) % 12 WHERE id % {modulus * 3} = 0",
            f"MERGE INTO t USING {source} WHEN MATCHED AND n % 2 = 0 THEN DELETE"
            " WHEN MATCHED THEN UPDATE SET n = n + 1",
            f"MERGE INTO t USING {source} WHEN MATCHED AND n > {modulus} THEN UPDATE SET n = 1"
            f" WHEN NOT MATCHED THEN INSERT VALUES (s.id, {day}, {modulus})",
            f"SELECT count(*), sum(n) FROM t WHERE day = {day}",
        ]
    )


def test_every_version_is_what_its_commits_give_one_after_another(make_cluster):
    cluster = make_cluster(workers=3, coordinators=2, store_latency_ms=5)
    rows = "SELECT i AS id, i // 100 AS day, 0::BIGINT AS n FROM range(1000) r(i)"
    commits = {}  # By version: each statement with its reply.

    def reply(cursor):
        return cursor.fetchone() if cursor.description else (cursor.rowcount,)

    def write(client):
        chance, fresh_ids = random.Random(client), itertools.count((client + 1) * 1_000_000, 100)
        with cluster.connect(client % 2) as connection:
            for _ in range(30):
                statements = [random_statement(chance, next(fresh_ids)) for _ in range(chance.choice([1, 1, 1, 3]))]
                if all(statement.startswith("SELECT") for statement in statements):
                    connection.execute("OPTIMIZE t")
                    continue
                if chance.random() < 0.04:
                    statements = [f"RESTORE TABLE t TO VERSION {chance.choice([first, *commits])}"]
                # Only these may be refused: a transaction, or an INSERT that keeps losing the race for its own table.
                may_conflict = len(statements) > 1 or "count(*)" in statements[0]
                with contextlib.suppress(psycopg.errors.SerializationFailure if may_conflict else ()):
                    with connection.transaction() if len(statements) > 1 else contextlib.nullcontext():
                        replies = [(statement, reply(connection.execute(statement))) for statement in statements]
                    commits[version(connection)] = replies

    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE t WITH (cluster_by = 'day', file_rows = 150) AS {rows}")
        first = version(connection)
        with failing_workers(cluster), ThreadPoolExecutor(4) as pool:
            list(pool.map(write, range(4)))

        plain = duckdb.connect().execute(f"CREATE TABLE t AS {rows}")
        for number in range(first, max(commits) + 1):
            for statement, replied in commits.get(number, []):
                if statement.startswith("RESTORE"):
                    plain.execute(f"CREATE OR REPLACE TABLE t AS FROM t_{statement.split()[-1]}")
                else:
                    assert plain.execute(statement).fetchone() == replied, (number, statement)
            expected = plain.execute(f"CREATE TABLE t_{number} AS FROM t; FROM t ORDER BY ALL").fetchall()
            assert connection.execute(f"FROM t AT (VERSION => {number}) ORDER BY ALL").fetchall() == expected, number
        assert max(commits) - first > len(commits) > 60, "too few commits, or no compaction among them"


@pytest.mark.parametrize("change", ["INSERT INTO {0} VALUES (-1, 0, 0)", "DELETE FROM {0} WHERE id = 900"])
def test_compaction_fails_no_change_to_the_clone_of_a_changed_table(cluster, table, change):
    with cluster.connect() as db:
        db.execute(f"BEGIN; {change.format(table)}; CREATE TABLE {table}_copy CLONE {table}")
        db.execute(f"DELETE FROM {table}_copy WHERE id = 7")
        cluster.sql(f"OPTIMIZE {table}")
        db.execute("COMMIT")
    assert cluster.sql(f"SELECT id FROM (FROM {table} EXCEPT ALL FROM {table}_copy)") == [(7,)]
    assert cluster.sql(f"FROM {table}_copy EXCEPT ALL FROM {table}") == []


def test_two_compactions_fail_no_change_to_the_clone_of_a_changed_table(cluster):
    cluster.sql("CREATE TABLE twice (n INT) WITH (auto_compact = false, file_rows = 1000)")
    for i in range(8):
        cluster.sql(f"INSERT INTO twice SELECT range * 8 + {i} FROM range(400)")
    with cluster.connect() as db:
        db.execute("BEGIN; INSERT INTO twice VALUES (-1); CREATE TABLE cloned CLONE twice")
        db.execute("DELETE FROM cloned WHERE n = 1")
        for statement in ["OPTIMIZE twice", "ALTER TABLE twice SET (file_rows = 100000)", "OPTIMIZE twice"]:
            cluster.sql(statement)
        db.execute("COMMIT")
    assert cluster.sql("SELECT count(*) FROM cloned") == [(3200,)]


def test_a_transaction_changes_files_whose_compaction_expired_while_it_idled(make_cluster):
    cluster = make_cluster(workers=1, gc_interval="200ms")
    cluster.sql("CREATE TABLE t (n INT) WITH (retention = 0, auto_compact = false)")
    for n in range(4):
        cluster.sql(f"INSERT INTO t VALUES ({n}), (9)")
    with cluster.connect() as db:
        db.execute("BEGIN; FROM t")
        cluster.sql("OPTIMIZE t")
        # A later table's file goes only after the compaction's version has been collected.
        cluster.sql("CREATE TABLE later WITH (retention = 0) AS SELECT 1")
        [(key,)] = cluster.sql("SELECT object_key FROM sys.files WHERE table_name = 'later'")
        cluster.sql("DROP TABLE later")
        wait_until(lambda: not is_stored(cluster, key), "collection")
        db.execute("UPDATE t SET n = 5 WHERE n = 1; COMMIT")
    assert cluster.sql("SELECT sum(n) FROM t") == [(46,)]
