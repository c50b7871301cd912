"""What a restart of replicas does to retention and to the store's reserve."""

import contextlib
import threading
import time

from tests.support.cluster import wait_until
from tests.support.intercepted_lake import InterceptedLake, failure
from tests.support.sessions import commit, rows

CLUSTER_OPTIONS = {"workers": 1}


def test_a_longer_default_retention_covers_versions_before_a_replacement(make_cluster):
    own = make_cluster(workers=1, retention="20s", gc_interval="200ms")
    with own.connect() as db:
        first = commit(db, "CREATE TABLE t AS SELECT 1 AS n")
        db.execute("CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
    own.down()
    own.up(retention="7d")
    time.sleep(21)
    with own.connect() as db:
        assert rows(db, f"t AT (VERSION => {first})") == [(1,)]


def test_the_reserve_comes_back_after_a_replica_started_while_writes_failed(cluster, make_cluster):
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        own = make_cluster(workers=1, gc_interval="10m", **lake.cluster_options() | {"store": "s3://lake/database"})
        own.sql("CREATE TABLE t (n INT)")
        wait_until(lambda: len(lake.bucket.list("database/meta/reserve")) == 17, "the whole reserve")
        own.kill("meta-2")
        lake.intercept = lambda request: failure(503, "SlowDown") if request.method == "PUT" else None
        outage = threading.Timer(5, setattr, (lake, "intercept", lambda _: None))
        outage.start()
        own.start_node("meta-2")
        outage.join()

        def is_back():
            own.sql("INSERT INTO t VALUES (1)")
            return "database/meta/reserve" in lake.bucket.list("database/meta/reserve")

        try:
            wait_until(is_back, "the reserve", 30)
        finally:
            own.down()
