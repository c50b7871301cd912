"""Files of earlier releases get checksums without being rewritten, also those that only past versions have."""

import contextlib
import subprocess

import psycopg
import pytest

from tests.stored_formats.archives import FOLDER, upload
from tests.stored_formats.wide_files import ROWS
from tests.support.bucket import Bucket
from tests.support.cluster import default_binary, to_flags, wait_until
from tests.support.damage import flipped
from tests.support.intercepted_lake import InterceptedLake

CLUSTER_OPTIONS = {"workers": 1}
SUM = "SELECT sum(hash(COLUMNS(*))) FROM {}"
SOURCES = ["live", "emptied AT (VERSION => 3)", "dropped AT (VERSION => 3)"]


class Upgraded:
    """An earlier release's database, once all of its files have their checksums."""

    def __init__(self, cluster, make_cluster, prefix, archive="wide-files-6ad3da6", **options):
        self.bucket, self.folder = Bucket(cluster, "stored"), f"{prefix}/data/"
        upload(self.bucket, prefix, FOLDER / "samples" / f"{archive}.tar.xz")
        self.files = self.bucket.contents(self.folder)
        self.cluster = make_cluster(workers=2, take_over=True, **self.bucket.cluster_options(prefix), **options)
        wanted = {f"{key}.xxh3" for key in self.files}
        wait_until(lambda: wanted <= set(self.bucket.list(self.folder)), "the checksums")

    def put(self, change=lambda content: content):
        for key, content in self.files.items():
            self.bucket.request("PUT", key, body=change(content))


def in_the_middle(content):
    return flipped(content, len(content) // 2)


def damaging_once(lake, damaged):
    def intercept(request):
        if request.method != "GET" or not request.path.endswith(".parquet") or damaged:
            return None
        damaged.append(request.path)
        status, headers, body = lake.forward(request)
        return status, headers, in_the_middle(body)

    return intercept


def test_later_damage_is_refused_in_every_version(cluster, make_cluster):
    old = Upgraded(cluster, make_cluster, "versions")
    for damage in (in_the_middle, lambda content: flipped(content, len(content) - 100)):
        old.put(damage)
        old.cluster.empty_caches()  # Or the worker has fetched what was hot before this damage.
        for source in SOURCES * 2:
            with pytest.raises(psycopg.errors.DataCorrupted, match="does not match its checksums"):
                old.cluster.sql(SUM.format(source))
        old.cluster.empty_caches()
    with pytest.raises(psycopg.errors.DataCorrupted):
        old.cluster.sql("OPTIMIZE live")
    old.put()
    for source in SOURCES:
        assert old.cluster.sql(SUM.format(source)) == cluster.sql(SUM.format(f"({ROWS})"))


def test_a_small_file_is_checked_after_compaction_and_a_restart(cluster, make_cluster):
    old = Upgraded(cluster, make_cluster, "small", "star-view")
    [(before,)] = old.cluster.sql("SELECT max(version) FROM sys.history")
    old.cluster.sql("OPTIMIZE t")
    old.put(lambda content: content.replace(b"needle", b"noodle"))
    old.cluster.down()
    opened = make_cluster(workers=1, take_over=True, **old.bucket.cluster_options("small"))
    assert opened.sql("SELECT s FROM t") == [("needle",)] * 2
    with pytest.raises(psycopg.errors.DataCorrupted):
        opened.sql(f"SELECT s FROM t AT (VERSION => {before})")


def test_damaged_checksums_refuse_nothing_and_go_with_their_files(cluster, make_cluster):
    old = Upgraded(cluster, make_cluster, "collected", gc_interval="200ms", lease_timeout="2s")
    for key in old.files:
        old.bucket.request("PUT", f"{key}.xxh3", body=in_the_middle(old.bucket.request("GET", f"{key}.xxh3")))
    assert old.cluster.sql(SUM.format("live")) == cluster.sql(SUM.format(f"({ROWS})"))
    old.cluster.sql("ALTER TABLE live SET (retention = '0s')")
    old.cluster.sql("DROP TABLE live")
    wait_until(lambda: len(old.bucket.list(old.folder)) == 2 * (len(old.files) - 1), "a file and its checksums to go")


def test_backups_and_restores_check_and_keep_them(cluster, make_cluster):
    old = Upgraded(cluster, make_cluster, "saved")
    old.put(in_the_middle)
    assert "is damaged" in old.cluster.varve("backup", "--to", "s3://backups/b", check=False).stderr
    old.put()
    old.cluster.varve("backup", "--to", "s3://backups/b")

    backups, restored = Bucket(cluster, "backups"), Bucket(cluster, "restored")
    flags = {"from": "s3://backups/b", "store": "s3://restored/db", "store_endpoint": backups.endpoint}
    restore = [default_binary(), "restore", *to_flags(flags | {"store_keys_file": backups.keys_file})]
    key, _ = backups.list("b/backup/data/")
    content = backups.request("GET", key)
    backups.request("PUT", key, body=in_the_middle(content))
    assert "is damaged" in subprocess.run(restore, capture_output=True, text=True).stderr
    backups.request("PUT", key, body=content)
    subprocess.run(restore, check=True)
    _, record = restored.list("db/data/")
    restored.request("PUT", record, body=b"junk")
    assert "not empty" in subprocess.run(restore, capture_output=True, text=True).stderr


def test_a_repeated_restore_compares_files_without_checksums_with_the_backup(cluster, make_cluster):
    old = Upgraded(cluster, make_cluster, "unchecked")
    old.cluster.varve("backup", "--to", "s3://backups/unchecked")
    backups, restored = Bucket(cluster, "backups"), Bucket(cluster, "restored")
    _, record = backups.list("unchecked/backup/data/")
    backups.delete(record)  # An earlier release's backup has none.
    flags = {"from": "s3://backups/unchecked", "store": "s3://restored/unchecked", "store_endpoint": backups.endpoint}
    restore = [default_binary(), "restore", *to_flags(flags | {"store_keys_file": backups.keys_file})]
    for _ in range(2):
        subprocess.run(restore, check=True)
    [(key, content)] = restored.contents("unchecked/data/").items()
    restored.request("PUT", key, body=in_the_middle(content))
    assert "not empty" in subprocess.run(restore, capture_output=True, text=True).stderr

    for unfinished in restored.list("unchecked/meta/"):
        restored.delete(unfinished)
    assert "no checksum tells" in subprocess.run(restore, capture_output=True, text=True).stderr


def test_a_restore_reads_a_file_without_checksums_twice(cluster, make_cluster):
    Upgraded(cluster, make_cluster, "twice").cluster.varve("backup", "--to", "s3://lake/twice")
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        lake.bucket.delete(lake.bucket.list("twice/backup/data/")[1])
        lake.intercept = damaging_once(lake, [])
        endpoint = lake.cluster_options()["store_endpoint"]
        flags = {"from": "s3://lake/twice", "store": "s3://restored/twice", "store_endpoint": endpoint}
        restore = [default_binary(), "restore", *to_flags(flags | {"store_keys_file": lake.bucket.keys_file})]
        assert "two reads differ" in subprocess.run(restore, capture_output=True, text=True).stderr
        subprocess.run(restore, check=True)


def test_damage_on_the_way_is_not_recorded(cluster, make_cluster):
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        upload(lake.bucket, "noisy", FOLDER / "samples" / "wide-files-6ad3da6.tar.xz")
        files, damaged = lake.bucket.list("noisy/data/"), []
        lake.intercept = damaging_once(lake, damaged)
        opened = make_cluster(workers=1, take_over=True, **lake.cluster_options() | {"store": "s3://lake/noisy"})
        wait_until(lambda: len(lake.bucket.list("noisy/data/")) == 2 * len(files), "the checksums")
        assert damaged
        for source in SOURCES:
            assert opened.sql(SUM.format(source)) == cluster.sql(SUM.format(f"({ROWS})"))
        opened.down()
