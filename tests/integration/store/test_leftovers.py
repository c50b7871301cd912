"""What a node kept of deleted data goes, also if the node was away at the deletion."""

import contextlib
import hashlib
import time

import pytest

from tests.integration.derived.test_choices import pooled
from tests.integration.derived.test_sample_pool import BY_SHOP, TABLE
from tests.integration.store.test_full_store import outcome
from tests.support.bucket import Bucket
from tests.support.cluster import wait_until
from tests.support.sessions import commit, rows

CLUSTER_OPTIONS = {"workers": 1, "retention": "1s", "gc_interval": "1s"}
ERASED = [hashlib.sha256(str(i).encode()).digest() for i in range(0, 20000, 100)]


def count_erased_in(folder):
    content = b""
    for path in folder.rglob("*"):
        with contextlib.suppress(OSError):
            content += path.read_bytes()
    return sum(value in content for value in ERASED)


@pytest.mark.parametrize("restarted", ["worker", "coordinator", "nothing"])
def test_erased_rows_leave_the_cache_of_a_worker_that_missed_their_collection(cluster, restarted):
    restarts = restarted == "worker"
    worker, store = cluster.node("worker-main-0"), cluster.node("store")
    with cluster.connect(options="-c dialect=duckdb -c result_reuse=off") as db:
        db.execute("DROP TABLE IF EXISTS people")
        db.execute("CREATE TABLE people AS SELECT i AS id, unhex(sha256(i::VARCHAR)) AS secret FROM range(20000) r(i)")
        wait_until(
            lambda: db.execute("SELECT max(hex(secret)) FROM people") and count_erased_in(worker.dir) > 100, "a copy"
        )
        db.execute("ALTER TABLE people SET (retention = '1h')")
        db.execute("DELETE FROM people WHERE id % 100 = 0")
        db.execute("OPTIMIZE people")
        cluster.pause(worker.name)
        if not restarts:
            wait_until(lambda: not db.execute("FROM sys.workers WHERE name = %s", [worker.name]).rowcount, "its loss")
        db.execute("ALTER TABLE people SET (retention = 0)")
    wait_until(lambda: count_erased_in(store.dir) < 10, "the collection")
    time.sleep(2 if restarts else 8)  # The news goes out within a second, and waits five for an answer.
    if restarted == "coordinator":
        with cluster.connect() as db:
            for n in range(600):  # So that all start from a checkpoint, and none replays the deletion.
                db.execute(f"COMMENT ON TABLE people IS '{n}'")
        core = ["coordinator-0", "meta-0", "meta-1", "meta-2"]
        for name in core:
            cluster.stop_node(name)
        for name in reversed(core):
            cluster.start_node(name)
    (cluster.kill if restarts else cluster.resume)(worker.name)
    wait_until(lambda: count_erased_in(worker.dir) == 0, "the cache to drop them")
    assert cluster.sql("SELECT count(secret) FROM people WHERE id % 2 = 0") == [(9800,)]


def test_a_dropped_tables_samples_go_after_a_restart(cluster):
    with cluster.connect(options="-c result_reuse=off") as db:
        db.execute(TABLE)
        wait_until(lambda: db.execute(BY_SHOP) and pooled(cluster), "samples")
    cluster.stop_node("coordinator-0")
    cluster.up().sql("DROP TABLE t")
    wait_until(lambda: not pooled(cluster), "them to go")


def test_a_dropped_warehouses_notes_go_after_a_restart(make_cluster):
    own = make_cluster(workers=1)
    own.sql("CREATE WAREHOUSE other SIZE = 1")
    own.sql("CREATE TABLE t AS SELECT hash(range) AS h FROM range(300000)")
    for warehouse in ["main", "other"] * 10:
        with own.connect(options=f"-c result_reuse=off -c warehouse={warehouse}") as db:
            db.execute("SELECT count(DISTINCT h) FROM t")

    def noted():
        return {key.split("/")[-2] for key in Bucket(own, "varve").list("") if "meta/hot/" in key}

    own.down()  # A worker notes its hot files when it leaves.
    own.up()
    assert len(noted()) == 2
    own.sql("DROP WAREHOUSE other")
    wait_until(lambda: len(own.nodes("worker")) == 1, "its worker to end")
    own.stop_node("coordinator-0")
    own.up()
    wait_until(lambda: len(noted()) == 1, "them to go")


def test_a_new_retention_reaches_the_past_before_a_rebuild(cluster):
    replace, lengthen = "CREATE OR REPLACE TABLE {0} AS SELECT 2 AS n", "ALTER TABLE {0} SET (retention = '30d')"
    stage, publish = "CREATE TABLE {0}_new AS SELECT 2 AS n", "ALTER TABLE {0}_new RENAME TO {0}"
    drop, swap = "DROP TABLE {0}", ["ALTER TABLE {0} RENAME TO old", publish, "DROP TABLE old"]
    ways = {
        "replaced": [replace, replace, lengthen],
        "undropped": ["DROP TABLE {0}", "UNDROP TABLE {0}"] * 2 + [lengthen],
        "together": ["BEGIN", replace, lengthen, "COMMIT"],
        "repaired": [replace, lengthen, "ALTER TABLE {0} RENAME TO bad", "UNDROP TABLE {0}"],
        "passing": [drop, "BEGIN", "UNDROP TABLE {0}", lengthen, drop, "COMMIT"],
        "swapped": [stage, *swap, stage, *swap, lengthen],
        "brought": [stage, lengthen.format("{0}_new"), *swap],
        "remade": [drop, replace, lengthen],
        "remade_at_once": [drop, f"{replace}; {lengthen}"],
        "viewed": ["DROP VIEW viewed_by", stage, *swap, lengthen],
    }
    expiring = {
        "fresh": [drop, "CREATE TABLE {0} (n INT) WITH (retention = '30d')"],
        "aside": ["ALTER TABLE {0} RENAME TO kept", "TRUNCATE kept", replace, lengthen],
    }
    pasts = {}
    with cluster.connect() as db:
        for table, statements in (expiring | ways).items():
            first = commit(db, f"CREATE TABLE {table} WITH (retention = '10s') AS SELECT 1 AS n")
            pasts[table] = f"{table} AT (VERSION => {first})"
            if table == "viewed":
                pasts[table] = f"viewed_by AT (VERSION => {commit(db, 'CREATE VIEW viewed_by AS FROM viewed')})"
            for statement in statements:
                db.execute(statement.format(table))
        later = commit(db, "CREATE TABLE clock WITH (retention = '10s') AS SELECT 1")
        db.execute("TRUNCATE clock")
        wait_until(lambda: outcome(db, f"FROM clock AT (VERSION => {later})") == "72000", "the old retention to end")
        due = dict.fromkeys(ways) | dict.fromkeys(expiring, "72000")
        assert {table: outcome(db, f"FROM {past}") for table, past in pasts.items()} == due
        assert rows(db, pasts["replaced"]) == [(1,)]
        for table in "replaced", "swapped":
            db.execute(f"ALTER TABLE {table} SET (retention = 0)")
            wait_until(lambda past=pasts[table]: outcome(db, f"FROM {past}") == "72000", "the past to go")


def test_a_dropped_table_is_freed_by_undrop_and_a_shorter_retention(cluster):
    drop, undrop, shorten = "DROP TABLE {0}", "UNDROP TABLE {0}", "ALTER TABLE {0} SET (retention = 0)"
    kept = {
        "recovered": [drop, undrop, "ALTER TABLE {0} RENAME TO copy", shorten.format("copy")],
        "overwritten": [drop, f"{undrop}; CREATE OR REPLACE TABLE {{0}} (n INT) WITH (retention = 0)"],
        "interrupted": [drop, "CREATE TABLE {0} (n INT)", "ALTER TABLE {0} RENAME TO other", undrop, shorten],
    }
    freed = {"stepwise": [drop, undrop, drop, undrop, shorten, drop], "at_once": [drop, f"{undrop}; {shorten}; {drop}"]}
    keys, pasts = {}, {}
    with cluster.connect() as db:
        for table, statements in (kept | freed).items():
            first = commit(db, f"CREATE TABLE {table} WITH (retention = '30d') AS SELECT 1 AS n")
            pasts[table] = f"{table} AT (VERSION => {first})"
            [(keys[table],)] = db.execute("SELECT object_key FROM sys.files WHERE table_name = %s", [table])
            for statement in statements:
                db.execute(statement.format(table))
        gone = tuple(keys[table] for table in freed)
        wait_until(lambda: not any(key.endswith(gone) for key in Bucket(cluster, "varve").list("")), "the files to go")
        assert [outcome(db, f"FROM {pasts[table]}") for table in freed] == ["72000"] * len(freed)
        assert [rows(db, pasts[table]) for table in kept] == [[(1,)]] * len(kept)
