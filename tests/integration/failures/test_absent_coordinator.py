"""A coordinator that stays away for the ten minutes after which its sessions' temporary tables are dropped."""

import contextlib

import psycopg
import pytest

from tests.support.sessions import rows, sqlstate
from tools.local_cluster import wait_until


@pytest.mark.timeout(1500)
def test_a_session_is_told_when_the_temporary_table_of_its_request_is_gone(make_cluster):
    cluster = make_cluster(workers=1, coordinators=2)
    cluster.sql("CREATE TABLE t (n INT)")
    request = "SET request_id = 'a'; CREATE TEMP TABLE t AS SELECT 1 AS n; INSERT INTO public.t FROM t"

    def serves():
        with contextlib.suppress(psycopg.Error):
            return cluster.sql("FROM t")

    with cluster.connect(0) as db, cluster.connect(1) as watcher:
        db.execute(request)
        cluster.pause("coordinator-0")
        try:
            wait_until(lambda: len(rows(watcher, "sys.tables")) == 1, "the temporary tables to go", 1200)
        finally:
            cluster.resume("coordinator-0")
        # It is refused with 57P03 until the coordinator has caught up.
        wait_until(serves, "the coordinator")
        assert sqlstate(db, "DELETE FROM t") == "3F000"
