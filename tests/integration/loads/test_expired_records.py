"""ONLY_NEW, once the table that had the objects has been collected."""

from tests.support.bucket import Bucket
from tests.support.s3 import put_object
from tests.support.sessions import sqlstate
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"copy_from": "s3://lake/in", "workers": 1, "retention": "1s", "gc_interval": "1s"}
LOAD = "COPY t FROM 's3://lake/in/*' (ONLY_NEW)"


def test_doubts_outlive_a_dropped_table(cluster):
    put_object(cluster, "lake/in/1.csv", b"n\n1\n")
    with cluster.connect() as db:
        db.execute(f"CREATE TABLE t (n INT); {LOAD}")
        [(file,)] = db.execute("SELECT object_key FROM sys.files")
        db.execute("CREATE TABLE kept AS FROM t; DROP TABLE t")
        wait_until(lambda: not Bucket(cluster, "varve").list("db/" + file), "the dropped table to be collected", 60)
        db.execute("ALTER TABLE kept RENAME TO t")
        assert sqlstate(db, LOAD) == "55000"
