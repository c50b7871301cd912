"""A restored database beside what the database that it replaces has answered, and has still on its way to the store."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.integration.store.test_backup import restore
from tests.support.bucket import Bucket
from tests.support.cluster import wait_until
from tests.support.intercepted_lake import InterceptedLake
from tests.support.sessions import rows, sqlstate

CLUSTER_OPTIONS = {"workers": 1}


def test_the_times_between_a_backup_and_its_restore_are_refused(cluster, make_cluster):
    def now(db):
        """Gives a time that the log has passed."""
        (time,) = db.execute("SELECT now()").fetchone()
        db.execute(f"FROM sales AT (TIMESTAMP => '{time}')")
        return time

    def restored(source, name):
        source.varve("backup", "--to", f"s3://backups/{name}")
        with source.connect() as db:
            db.execute("INSERT INTO sales VALUES (2)")
            (committed,) = db.execute("SELECT max(committed_at) FROM sys.history").fetchone()
            unknown.extend([committed, now(db)])
        assert restore(cluster, f"s3://backups/{name}", f"s3://restored/{name}").returncode == 0
        return make_cluster(workers=1, **Bucket(cluster, "restored").cluster_options(name))

    def check(copy):
        with copy.connect() as db:
            for time in unknown:
                with pytest.raises(psycopg.errors.InvalidParameterValue, match="restore"):
                    db.execute(f"FROM sales AT (TIMESTAMP => '{time}')")
                assert sqlstate(db, f"RESTORE TABLE sales TO TIMESTAMP '{time}'") == "22023"
                assert sqlstate(db, f"CREATE TABLE twin CLONE sales AT (TIMESTAMP => '{time}')") == "22023"
            assert rows(db, f"sales AT (TIMESTAMP => '{now(db)}')") == [(1,)]

    unknown = []
    cluster.sql("CREATE TABLE sales AS SELECT 1 AS id")
    first = restored(cluster, "first")
    check(first)
    first.kill_all()
    check(first.up())
    check(restored(first, "second"))


def replace_by_restore(cluster, bucket, name):
    for key in bucket.list(f"{name}/"):
        bucket.delete(key)
    assert restore(cluster, f"s3://backups/{name}", f"s3://restored/{name}").returncode == 0


@pytest.mark.parametrize("lands", ["before", "after"])
def test_late_writes_of_the_replaced_log_do_no_harm(cluster, make_cluster, lands):
    """Every object of the old log lands again, before or after the start. The second old log is a restored one."""
    bucket = Bucket(cluster, "restored")
    options = bucket.cluster_options(lands) | {"workers": 1}
    database = make_cluster(**options)
    database.sql("CREATE TABLE sales AS SELECT 0 AS n")
    database.varve("backup", "--to", f"s3://backups/{lands}")

    def land(objects):
        for key, content in objects.items():
            bucket.request("PUT", key, body=content)

    for _ in range(2):
        with database.connect() as db:
            for number in range(300):
                db.execute(f"CREATE OR REPLACE VIEW v AS SELECT {number}")
        database.kill_all()
        late = {}
        for folder in ("log", "acknowledged", "parts", "checkpoints", "truncated"):
            for key in bucket.list(f"{lands}/meta/{folder}/"):
                with contextlib.suppress(OSError):  # A deletion may have been on its way.
                    late[key] = bucket.request("GET", key)
        replace_by_restore(cluster, bucket, lands)
        land(late if lands == "before" else {})
        database = make_cluster(**options)
        land(late if lands == "after" else {})
        with database.connect() as db:
            for _ in range(40):
                db.execute("INSERT INTO sales VALUES (1)")
        database.kill_all()
        assert database.up().sql("SELECT count(*) FROM sales") == [(41,)]
        assert database.sql("FROM information_schema.views WHERE table_name = 'v'") == []


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="bug 7340")
def test_a_late_deletion_of_the_replaced_database_takes_no_table_file(cluster, make_cluster):
    bucket = Bucket(cluster, "restored")
    options = bucket.cluster_options("deleted") | {"workers": 1}
    old = make_cluster(gc_interval="200ms", **options)
    old.sql("CREATE TABLE sales WITH (retention = 0) AS SELECT hash(range) AS n FROM range(1000)")
    expected, files = old.sql("SELECT sum(n % 7) FROM sales"), bucket.list("deleted/data/")
    old.varve("backup", "--to", "s3://backups/deleted")
    old.sql("DROP TABLE sales")
    wait_until(lambda: not bucket.list("deleted/data/"), "the deletion that is to land again")
    old.kill_all()
    replace_by_restore(cluster, bucket, "deleted")
    for key in files:
        bucket.delete(key)
    assert make_cluster(**options).sql("SELECT sum(n % 7) FROM sales") == expected


def test_a_backup_keeps_the_files_of_dropped_tags_with_few_pins(cluster, make_cluster):
    tables, tags = 300, 100
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        options = lake.cluster_options() | {"store": "s3://lake/database"}
        source = make_cluster(workers=1, gc_interval="200ms", **options)
        db = source.connect()
        db.execute("; ".join(f"CREATE TABLE t{n} (n INT)" for n in range(tables)))
        db.execute("CREATE TABLE days WITH (retention = 0) AS SELECT -1 AS day")
        for day in range(tags):
            db.execute(f"UPDATE days SET day = {day}" if day % 25 == 0 else f"COMMENT ON TABLE t0 IS '{day}'")
            db.execute(f"CREATE TAG day_{day}")
        has_pinned, may_copy, slot_sizes = threading.Event(), threading.Event(), []

        def hold_the_backup(request):
            if request.method == "PUT" and request.path.endswith("/copied-from"):
                has_pinned.set()
                may_copy.wait()
            elif request.method == "PUT" and "/meta/log/" in request.path and has_pinned.is_set():
                slot_sizes.append(len(request.body))

        lake.intercept = hold_the_backup
        with ThreadPoolExecutor(1) as pool:
            backup = pool.submit(source.varve, "backup", "--to", "s3://lake/saved")
            try:
                wait_until(has_pinned.is_set, "the backup's pins")
                db.execute("; ".join(f"DROP TAG day_{day}" for day in range(tags)))
                wait_until(lambda: len(slot_sizes) > 30, "some rounds of collection")
            finally:
                may_copy.set()
            backup.result()
        source.down()
    assert max(slot_sizes) < tables * tags
    assert restore(cluster, "s3://lake/saved", "s3://restored/tags").returncode == 0
    with make_cluster(workers=1, **Bucket(cluster, "restored").cluster_options("tags")).connect() as db:
        for day in range(0, tags, 12):
            assert rows(db, f"days AT (TAG => 'day_{day}')") == [(day // 25 * 25,)]
