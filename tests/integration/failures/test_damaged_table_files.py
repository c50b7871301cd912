"""Damage to a table file in the store gives an error, and spreads neither to other files nor to backups."""

import subprocess

import psycopg
import pytest

from tests.support.bucket import Bucket
from tests.support.cluster import default_binary, to_flags
from tests.support.damage import flipped
from tests.support.sessions import sqlstate

pytestmark = pytest.mark.usefixtures("without_reuse")

CLUSTER_OPTIONS = {"workers": 1}
ROWS = "SELECT range AS id, hash(range) >> 2 AS x, [hash(-range), NULL] AS l, md5(range::TEXT) AS s FROM range({})"
SUMS = "SELECT sum(id), sum(x), sum(l[1]), sum(hash(s)) FROM {}"


class Table:
    """Of one file."""

    def __init__(self, cluster, name, rows):
        self.name = name
        self.bucket = Bucket(cluster, "varve")
        before = set(self.bucket.list("db/data/"))
        cluster.sql(f"CREATE TABLE {name} WITH (auto_compact = false) AS {ROWS.format(rows)}")
        (self.key,) = set(self.bucket.list("db/data/")) - before
        self.content = self.bucket.request("GET", self.key)

    def put(self, content):
        self.bucket.request("PUT", self.key, body=content)


def right_sums(cluster, rows):
    return cluster.sql(SUMS.format(f"({ROWS.format(rows)})"))


@pytest.mark.parametrize("rows", [100, 20_000])
def test_a_damaged_file_is_refused_until_it_is_mended(cluster, rows):
    # In the columns' chunks, in the list of their checksums, in Parquet's footer, and in its length.
    tables = [Table(cluster, f"t{rows}_{number}", rows) for number in range(12)]
    size = len(tables[0].content)
    footer = size - 8 - int.from_bytes(tables[0].content[-8:-4], "little")
    places = [10, *(footer * eighth // 8 for eighth in range(1, 8)), footer - 3, footer + 200, size - 100, size - 7]
    for table, place in zip(tables, places, strict=True):
        table.put(flipped(table.content, place))
    cluster.empty_caches()
    with cluster.connect() as db:
        for table in tables:
            with pytest.raises(psycopg.errors.DataCorrupted, match=table.key.removeprefix("db/")):
                db.execute(SUMS.format(table.name))
    for table in tables:
        table.put(table.content)
        assert cluster.sql(SUMS.format(table.name)) == right_sums(cluster, rows)


def test_no_rewrite_copies_damage(cluster):
    table = Table(cluster, "rewritten", 20_000)
    table.put(flipped(table.content, len(table.content) // 2))
    cluster.empty_caches()
    with cluster.connect() as db:
        assert sqlstate(db, "UPDATE rewritten SET id = -id WHERE id = 5") == "XX001"
        assert sqlstate(db, "DELETE FROM rewritten WHERE id = 5") == "XX001"
        table.put(table.content)
        db.execute("UPDATE rewritten SET id = id + 0 * x WHERE id = 5")
    cluster.empty_caches()
    assert cluster.sql(SUMS.format("rewritten")) == right_sums(cluster, 20_000)


def test_backups_and_restores_check_each_file(make_cluster):
    cluster = make_cluster(workers=1)
    table = Table(cluster, "t", 20_000)
    damaged = flipped(table.content, len(table.content) // 2)
    name = table.key.removeprefix("db/")
    backups, restored = Bucket(cluster, "backups"), Bucket(cluster, "restored")

    def restore():
        flags = {"from": "s3://backups/b", "store": "s3://restored/db", "store_endpoint": backups.endpoint}
        command = [default_binary(), "restore", *to_flags(flags | {"store_keys_file": backups.keys_file})]
        return subprocess.run(command, capture_output=True, text=True).stderr

    table.put(damaged)
    assert f"{name} is damaged" in cluster.varve("backup", "--to", "s3://backups/b", check=False).stderr
    table.put(table.content)
    backups.request("PUT", f"b/backup/{name}", body=damaged)
    cluster.varve("backup", "--to", "s3://backups/b")
    assert backups.request("GET", f"b/backup/{name}") == table.content

    backups.request("PUT", f"b/backup/{name}", body=damaged)
    assert f"{name} is damaged" in restore()
    backups.request("PUT", f"b/backup/{name}", body=table.content)
    restore()
    copy = make_cluster(workers=1, **restored.cluster_options("db"))
    assert copy.sql(SUMS.format("t")) == right_sums(cluster, 20_000)
