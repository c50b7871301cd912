"""varve backup and varve restore."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.bucket import Bucket
from tests.support.cluster import CommandError, default_binary, to_flags, wait_until
from tests.support.damage import flipped
from tests.support.hosts import KEYS
from tests.support.intercepted_lake import InterceptedLake, failure
from tests.support.sessions import commit, rows, sqlstate, version

CLUSTER_OPTIONS = {"retention": "1s", "gc_interval": "200ms", "store_latency_ms": 5}


def restore_command(cluster, backup, location):
    bucket = Bucket(cluster, "restored")
    flags = {"from": backup, "store": location, "store_endpoint": bucket.endpoint, "store_keys_file": bucket.keys_file}
    return [default_binary(), "restore", *to_flags(flags)]


def restore(cluster, backup, location):
    return subprocess.run(restore_command(cluster, backup, location), capture_output=True, text=True)


def stalled(command, bucket, prefix):
    """The command's process, stopped once it has copied a file."""
    process = subprocess.Popen(command)
    wait_until(lambda: bucket.list(prefix), "a first file")
    process.send_signal(signal.SIGSTOP)
    return process


def restored_rows(cluster, make_cluster, prefix, query):
    return make_cluster(workers=1, **Bucket(cluster, "restored").cluster_options(prefix)).sql(query)


def test_a_backup_taken_under_writes_restores_one_version(cluster, make_cluster):
    db = cluster.connect()
    db.execute("CREATE TABLE t WITH (file_rows = 20) AS SELECT range AS id, 0 AS turn FROM range(400)")
    db.execute("CREATE TABLE gone AS SELECT 1 AS x; CREATE SCHEMA s; CREATE TABLE s.twin CLONE t")
    db.execute("DROP TABLE gone; CREATE VIEW v AS SELECT DISTINCT turn FROM t")
    db.execute("CREATE USER ada PASSWORD 'p'; GRANT READ ON t TO ada")
    db.execute("SET request_id = 'load'")
    loaded = commit(db, "INSERT INTO t VALUES (1000, 0)")
    turns = {loaded: 0}
    done = threading.Event()

    def keep_rewriting():
        while not done.is_set():
            turn = len(turns)
            turns[commit(db, f"UPDATE t SET turn = {turn}")] = turn

    with ThreadPoolExecutor() as pool:
        writer = pool.submit(keep_rewriting)
        try:
            saved = int(cluster.varve("backup", "--to", "s3://backups/one").stdout.split()[-1])
        finally:
            done.set()
        writer.result()
    assert restore(cluster, "s3://backups/one", "s3://restored/one").returncode == 0

    restored = make_cluster(workers=1, gc_interval="200ms", **Bucket(cluster, "restored").cluster_options("one"))
    with restored.connect() as copy:
        assert rows(copy, "v") == [(turns[max(made for made in turns if made <= saved)],)]
        assert version(copy) >= saved
        assert sqlstate(copy, f"FROM s.twin AT (VERSION => {saved - 1})") == "72000"
        assert len(rows(copy, f"s.twin AT (VERSION => {saved})")) == 400
        assert rows(copy, "(SELECT count(*), sum(id) FROM s.twin)") == [(400, 79_800)]
        assert rows(copy, f"(SELECT id FROM t WHERE _loaded_version = {loaded})") == [(1000,)]
        assert sqlstate(copy, f"FROM t AT (VERSION => {loaded - 1})") == sqlstate(copy, "UNDROP TABLE gone") == "72000"
        copy.execute("SET request_id = 'load'")
        assert commit(copy, "INSERT INTO t VALUES (1000, 0)") == loaded
        assert commit(copy, "INSERT INTO t VALUES (1001, 0)") > saved
    restored.kill_all()
    with restored.up().connect(user="ada", password="p") as ada:
        assert rows(ada, "(SELECT count(DISTINCT id), count(*) FROM t)") == [(402, 402)]


def test_a_backup_has_the_masks_of_tables_that_share_a_data_file(cluster, make_cluster):
    with cluster.connect(options="-c masks=always") as db:
        db.execute("CREATE TABLE masked WITH (auto_compact = false) AS FROM range(10) r(id)")
        db.execute("DELETE FROM masked WHERE id = 9")
        db.execute("CREATE TABLE masked_more CLONE masked")
        db.execute("DELETE FROM masked_more WHERE id = 8")
    cluster.varve("backup", "--to", "s3://backups/masks")
    assert restore(cluster, "s3://backups/masks", "s3://restored/masks").returncode == 0
    restored = make_cluster(workers=1, **Bucket(cluster, "restored").cluster_options("masks"))
    assert restored.sql("SELECT (SELECT sum(id) FROM masked), (SELECT sum(id) FROM masked_more)") == [(36, 28)]


def test_neither_command_overwrites_or_accepts_a_part(cluster):
    cluster.sql("CREATE TABLE kept WITH (file_rows = 1, auto_compact = false) AS FROM range(3)")
    cluster.varve("backup", "--to", "s3://backups/two")
    assert "has a finished backup" in cluster.varve("backup", "--to", "s3://backups/two/", check=False).stderr
    assert "no complete backup" in restore(cluster, "s3://backups/none", "s3://restored/two").stderr
    assert restore(cluster, "s3://backups/two", "s3://restored/two").returncode == 0
    for taken in ("s3://backups/two/backup", "s3://backups"):
        assert "not empty" in restore(cluster, "s3://backups/two", taken).stderr
    cluster.varve("backup", "--to", "s3://backups/other")
    assert "not empty" in restore(cluster, "s3://backups/other", "s3://restored/two").stderr

    bucket = Bucket(cluster, "backups")
    bucket.delete(bucket.list("two/backup/data/")[0])
    assert "is missing" in restore(cluster, "s3://backups/two", "s3://restored/three").stderr
    bucket.delete("two/backup/complete")
    cluster.sql("DELETE FROM kept WHERE range = 1")
    cluster.varve("backup", "--to", "s3://backups/two")
    assert restore(cluster, "s3://backups/two", "s3://restored/three").returncode == 0


def test_a_restore_that_was_killed_after_its_last_write_can_be_run_again(cluster, make_cluster):
    cluster.sql("CREATE OR REPLACE TABLE again AS SELECT 1 AS x")
    cluster.varve("backup", "--to", "s3://backups/again")
    assert [restore(cluster, "s3://backups/again", "s3://restored/again").returncode for _ in range(2)] == [0, 0]
    bucket = Bucket(cluster, "restored")
    whole = bucket.contents("again/")
    # One of each kind of object. Without its marker, the restore had not finished.
    for key, content in {key.split("/")[1 + ("/meta/" in key)]: (key, whole[key]) for key in whole}.values():
        bucket.request("PUT", key, body=flipped(content, len(content) // 2))
        assert "not empty" in restore(cluster, "s3://backups/again", "s3://restored/again").stderr, key
        bucket.delete(key)
        if "/truncated/" not in key:
            assert "not empty" in restore(cluster, "s3://backups/again", "s3://restored/again").stderr, key
        bucket.request("PUT", key, body=content)
    assert restore(cluster, "s3://backups/again", "s3://restored/again").returncode == 0
    assert bucket.contents("again/") == whole
    assert restored_rows(cluster, make_cluster, "again", "FROM again") == [(1,)]
    assert "not empty" in restore(cluster, "s3://backups/again", "s3://restored/again").stderr


@pytest.mark.parametrize("state", ["damaged", "used"])
def test_a_finished_restore_is_not_taken_for_a_new_one(cluster, make_cluster, state):
    cluster.sql("CREATE OR REPLACE TABLE again AS SELECT 1 AS x")
    source, target = f"s3://backups/{state}-again", f"s3://restored/{state}-again"
    cluster.varve("backup", "--to", source)
    assert restore(cluster, source, target).returncode == 0
    if state == "used":
        assert restored_rows(cluster, make_cluster, "used-again", "FROM again") == [(1,)]
    bucket, folder = Bucket(cluster, "restored"), "log" if state == "used" else "checkpoints"
    lost = [key for key in bucket.list(f"{state}-again/") if f"/meta/{folder}/" in key]
    assert lost
    for key in lost:
        bucket.delete(key)
    assert "not empty" in restore(cluster, source, target).stderr


def test_a_store_that_takes_no_writes_is_backed_up(cluster, make_cluster):
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        full = make_cluster(workers=1, **lake.cluster_options() | {"store": "s3://lake/database"})
        full.sql("CREATE TABLE t AS FROM range(5)")
        lake.intercept = lambda request: failure(507, "InsufficientStorage") if request.method == "PUT" else None
        full.varve("backup", "--to", "s3://backups/full")
        full.kill_all()
    assert restore(cluster, "s3://backups/full", "s3://restored/full").returncode == 0
    assert restored_rows(cluster, make_cluster, "full", "SELECT sum(range) FROM t") == [(10,)]


@pytest.fixture
def slow(make_cluster):
    """A cluster whose copies take long enough to be stopped halfway."""
    made = make_cluster(workers=1, store_latency_ms=50)
    made.sql("CREATE TABLE t WITH (file_rows = 1, auto_compact = false) AS SELECT id, 0 AS turn FROM range(200) r(id)")
    return made


def test_an_overtaken_backup_leaves_the_finished_one_whole(slow, make_cluster):
    command = [default_binary(), "backup", "--dir", slow.dir, "--to", "s3://backups/one"]
    first = stalled(command, Bucket(slow, "backups"), "one/backup/data/")
    try:
        slow.sql("UPDATE t SET turn = 1")
        subprocess.run(command, check=True)
    finally:
        first.send_signal(signal.SIGCONT)
    assert first.wait() != 0
    # The files that it went on to copy lie beside the finished backup, as would a PUT that landed late.
    assert restore(slow, "s3://backups/one", "s3://restored/one").returncode == 0
    assert restored_rows(slow, make_cluster, "one", "SELECT count(*), sum(turn) FROM t") == [(200, 200)]


def test_a_resumed_backup_deletes_only_its_own_leftovers(slow):
    bucket = Bucket(slow, "backups")
    command = [default_binary(), "backup", "--dir", slow.dir, "--to", "s3://backups/outer"]
    first = stalled(command, bucket, "outer/backup/data/")
    first.kill()
    first.wait()
    slow.sql("CREATE OR REPLACE TABLE t AS SELECT 1 AS id")
    slow.varve("backup", "--to", "s3://backups/outer/backup/monday")
    bucket.request("PUT", "outer/backup/notes.txt", body=b"the operator's")
    subprocess.run(command, check=True)
    assert restore(slow, "s3://backups/outer/backup/monday", "s3://restored/monday").returncode == 0
    assert bucket.list("outer/backup/notes.txt")
    assert len(bucket.list("outer/backup/data/")) == 1


def test_a_late_put_does_not_spoil_a_backup(cluster):
    cluster.varve("backup", "--to", "s3://backups/late")
    Bucket(cluster, "backups").request("PUT", "late/backup/data/stray.parquet", body=b"of an interrupted run")
    assert restore(cluster, "s3://backups/late", "s3://restored/late").returncode == 0


def test_no_cluster_starts_on_an_unfinished_restore(slow, make_cluster):
    slow.varve("backup", "--to", "s3://backups/one")
    bucket = Bucket(slow, "restored")
    restoring = stalled(restore_command(slow, "s3://backups/one", "s3://restored/one"), bucket, "one/data/")
    try:
        with pytest.raises(CommandError, match="a restore that has not finished"):
            make_cluster(workers=1, **bucket.cluster_options("one"))
    finally:
        restoring.send_signal(signal.SIGCONT)
    assert restoring.wait() == 0
    assert restored_rows(slow, make_cluster, "one", "SELECT count(*), sum(id) FROM t") == [(200, 19900)]


def test_a_restored_database_outlasts_its_first_marker(slow, make_cluster):
    slow.varve("backup", "--to", "s3://backups/marked")
    subprocess.run(restore_command(slow, "s3://backups/marked", "s3://restored/marked"), check=True)
    bucket = Bucket(slow, "restored")
    restored = make_cluster(workers=1, **bucket.cluster_options("marked"))
    restored.sql("CREATE TABLE later AS SELECT 1 AS x")
    restored.down()
    bucket.delete(f"marked/meta/truncated/{0:020}")
    assert restored.up().sql("SELECT count(*) FROM t, later") == [(200,)]


def test_a_worker_that_starts_early_leaves_the_prefix_to_the_restore(cluster, hosts):
    cluster.sql("CREATE OR REPLACE TABLE early AS FROM range(5)")
    cluster.varve("backup", "--to", "s3://backups/early")
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        endpoint, asked = lake.cluster_options()["store_endpoint"], threading.Event()
        hosts.cluster |= {"store": "s3://lake/early", "store_endpoint": endpoint}
        hosts.cluster |= {"store_keys_file": lake.bucket.keys_file}
        lake.intercept = lambda _: asked.set()
        hosts.start("worker", "w", name="w", listen=f"{hosts.host(30)}:0", worker_threads=2, worker_memory="512MB")
        wait_until(asked.is_set, "the worker's first request")
        time.sleep(1)
        assert restore(cluster, "s3://backups/early", "s3://lake/early").returncode == 0
        for index in range(3):
            hosts.start("meta", f"meta-{index}", index=index)
        hosts.start_coordinator()
        hosts.await_workers(["w"])
        assert hosts.sql("SELECT sum(range) FROM early") == [(10,)]


def test_a_new_user_of_a_restored_database_sees_nobody_elses_queries(hosts):
    def run(command, flags):
        subprocess.run([default_binary(), command, *to_flags(flags)], env=os.environ | KEYS, check=True)

    hosts.start_core()
    hosts.await_workers([])
    run("backup", hosts.cluster | {"to": "s3://backups/users"})
    hosts.sql("CREATE USER ada PASSWORD 'p'")
    hosts.sql("SELECT 'a secret'", user="ada", password="p")
    kept = hosts.folder / "coordinator/data/queries"
    wait_until(lambda: kept.exists() and b"a secret" in kept.read_bytes(), "her query to be kept")
    hosts.kill("coordinator", "meta-0", "meta-1", "meta-2")

    hosts.cluster["store"] = "s3://bucket/restored"
    run("restore", hosts.store | {"from": "s3://backups/users", "store": hosts.cluster["store"]})
    hosts.kill("store")
    hosts.start_core()
    hosts.await_workers([])
    hosts.sql("CREATE USER ada PASSWORD 'p'")
    ask = "SELECT count(*) FROM sys.queries WHERE sql LIKE 'SELECT _a secret_'"
    assert (hosts.sql(ask, user="ada", password="p"), hosts.sql(ask)) == ([(0,)], [(1,)])


def test_a_stopped_folder_does_not_reach_its_running_copy(make_cluster, tmp_path):
    original = make_cluster(workers=1)
    original.down()
    shutil.copytree(original.dir, tmp_path / "copy")
    make_cluster(dir=tmp_path / "copy", workers=1)
    with pytest.raises(CommandError, match="the cluster is down"):
        original.varve("backup", "--to", "s3://backups/twin")
    with pytest.raises(CommandError, match="another program has"):
        original.start_node("worker-main-0")
