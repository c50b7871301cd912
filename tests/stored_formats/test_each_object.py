"""With any one object of a store or a backup lost or damaged, answers are right or refused, and no other goes."""

import shutil
import subprocess

import psycopg
import pytest

from tests.support.bucket import Bucket
from tests.support.cluster import CommandError, default_binary, to_flags, wait_until
from tests.support.damage import flipped

CLUSTER_OPTIONS = {"workers": 1}
HARMS = {
    "lost": lambda content: None,
    "flipped": lambda content: flipped(content, len(content) // 2) if content else b"?",
    "cut": lambda content: content[: len(content) // 2],
}
QUERIES = ["SELECT count(*), sum(x), min(x) FROM checkpointed", "SELECT count(*), sum(x), min(x) FROM logged"]


class Database:
    """A cluster whose store has a checkpoint and a short log, and a backup of it."""

    def __init__(self, store_cluster, make_cluster, name):
        self.bucket = bucket = Bucket(store_cluster, name)
        self.cluster = cluster = make_cluster(workers=1, **bucket.cluster_options("db"))
        with cluster.connect() as db:
            db.execute("CREATE TABLE checkpointed AS SELECT hash(range) AS x FROM range(1000)")
            while not bucket.list("db/meta/checkpoints/"):
                db.execute("ALTER TABLE checkpointed SET (file_rows = 5000)")
            wait_until(lambda: len(bucket.list("db/meta/log/")) < 100, "the log to be truncated")
            db.execute("CREATE TABLE logged AS SELECT hash(range) AS x FROM range(30000)")
            cluster.varve("backup", "--to", f"s3://{name}/saved")
        self.answers = [cluster.sql(query) for query in QUERIES]

    def replace(self, prefix, objects):
        for key in self.bucket.list(prefix):
            if objects.get(key) is None:
                self.bucket.delete(key)
        for key, content in objects.items():
            if content is not None:
                self.bucket.request("PUT", key, body=content)

    def start(self):
        """Gives the errors, once it is sure that all else is right."""
        for node in self.cluster.nodes("worker"):
            shutil.rmtree(node.dir, ignore_errors=True)
        errors = []
        try:
            self.cluster.up()
            for query, right in zip(QUERIES, self.answers, strict=True):
                try:
                    assert self.cluster.sql(query) == right
                except (psycopg.InternalError, psycopg.OperationalError) as error:
                    errors.append(str(error))
        except CommandError as error:
            errors.append(error.stderr)
        self.cluster.kill_all()
        return errors


def assert_named(key, errors):
    """A lost part is named by its checkpoint, and a lost checkpoint by its folder."""
    name = key.removeprefix("db/").removeprefix("saved/backup/")
    of_checkpoint = name.startswith(("meta/parts/", "meta/checkpoints/"))
    assert all(name in error or (of_checkpoint and "meta/checkpoints/" in error) for error in errors), key


@pytest.fixture
def database(cluster, make_cluster, request):
    return Database(cluster, make_cluster, "".join(filter(str.isalnum, request.node.name))[-50:])


@pytest.mark.parametrize("harm", HARMS)
def test_each_object_of_a_store(database, harm):
    database.cluster.down()
    whole = database.bucket.contents("db/")
    lasting = {key for key in whole if "/meta/replicas/" not in key and "/meta/history-index/" not in key}
    for key, content in whole.items():
        database.replace("db/", whole | {key: HARMS[harm](content)})
        assert_named(key, database.start())
        left = database.bucket.contents("db/")
        assert [other for other in lasting - {key} if left.get(other) != whole[other]] == [], key


@pytest.mark.parametrize("harm", HARMS)
def test_each_object_of_a_backup(database, harm):
    database.cluster.down()
    bucket = database.bucket
    whole = bucket.contents("saved/")
    flags = {"from": f"s3://{bucket.name}/saved", "store": f"s3://{bucket.name}/db", "store_endpoint": bucket.endpoint}
    restore = [default_binary(), "restore", *to_flags(flags | {"store_keys_file": bucket.keys_file})]
    for key, content in whole.items():
        harmed = whole | {key: HARMS[harm](content)}
        database.replace("saved/", harmed)
        database.replace("db/", {})
        restored = subprocess.run(restore, capture_output=True, text=True)
        if restored.returncode == 0:
            assert database.start() == []
        else:
            assert_named(key, [restored.stderr])
        assert bucket.contents("saved/") == {key: content for key, content in harmed.items() if content is not None}


def test_the_newest_slot_is_missed_after_a_crash(database):
    bucket = database.bucket
    before = set(bucket.list("db/meta/log/"))
    database.cluster.sql("INSERT INTO logged VALUES (0)")
    database.answers = [database.cluster.sql(query) for query in QUERIES]
    database.cluster.kill_all()
    for key in set(bucket.list("db/meta/log/")) - before:
        bucket.delete(key)
    (error,) = database.start()
    assert "is missing from the store" in error
