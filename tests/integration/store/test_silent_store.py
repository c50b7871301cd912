"""A store that answers no worker."""

from tests.support.sessions import sqlstate


def test_an_update_waits_for_a_silent_store_only_once(make_cluster):
    cluster = make_cluster(workers=3)
    cluster.sql("CREATE TABLE t AS FROM range(10) r(n)")
    with cluster.connect(options="-c statement_timeout=50s") as db:
        db.execute("UPDATE t SET n = n + 1")
        cluster.pause("store")
        try:
            assert sqlstate(db, "UPDATE t SET n = n + 1") == "57P03"
        finally:
            cluster.resume("store")
