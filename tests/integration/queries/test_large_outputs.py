"""One row group or partition can give more rows than a node has memory for."""

import itertools

import pytest

from tests.support.cluster import wait_until
from tests.support.sessions import answer
from tools.node_memory import Peaks

COORDINATOR_MB = 256
CLUSTER_OPTIONS = {"workers": 3, "worker_memory": "256MB", "coordinator_memory": f"{COORDINATOR_MB}MB"}
ROWS, DAYS = 400_000, 50
pytestmark = pytest.mark.usefixtures("without_reuse")


@pytest.fixture(scope="module", autouse=True)
def tables(cluster):
    cluster.sql(f"CREATE TABLE t WITH (file_rows = 50000) AS SELECT i AS id, md5(i::TEXT) AS s FROM range({ROWS}) r(i)")
    cluster.sql(f"CREATE TABLE days AS SELECT range AS day FROM range({DAYS})")


def count_in_cursor(db, query, meanwhile=lambda: None):
    with db.transaction():
        db.execute(f"DECLARE c CURSOR FOR {query}")
        first = answer(db, "FETCH 10 FROM c")
        meanwhile()
        return len(first) + db.execute("MOVE ALL FROM c").rowcount


def test_a_cursor_over_a_join_that_multiplies_rows_leaves_room_for_others(cluster):
    def bystander():
        for _ in range(50):
            assert cluster.sql("SELECT count(*), sum(day) FROM days") == [(DAYS, sum(range(DAYS)))]

    with Peaks(cluster.nodes("coordinator")) as peaks, cluster.connect() as db:
        assert count_in_cursor(db, "SELECT id, s, day FROM t, days", bystander) == ROWS * DAYS
    assert peaks.by_name["coordinator-0"] < 1.25 * (COORDINATOR_MB << 20)
    wait_until(lambda: not list(cluster.dir.glob("worker-*/data/scratch/shuffle/*")), "the workers to drop their rows")


def test_large_outputs_count_once_though_their_worker_is_killed(cluster):
    query = "SELECT id, s, day FROM t, days"
    with cluster.connect() as db:
        assert count_in_cursor(db, query, lambda: cluster.kill("worker-main-0")) == ROWS * DAYS
    cluster.wait_for_workers(3)


def test_a_sort_by_two_values_spills(cluster):
    query = "SELECT id % 2 AS status, id, s, reverse(s) FROM t, range(6) ORDER BY status"
    with cluster.connect() as db, db.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
        runs = [(status, sum(1 for _ in rows)) for status, rows in itertools.groupby(copy, lambda row: bytes(row[:1]))]
    assert runs == [(b"0", 3 * ROWS), (b"1", 3 * ROWS)]


def test_many_groups_in_one_bucket_spill(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE pairs AS SELECT i AS a, 0 AS k FROM range(1200) r(i)")
        db.execute("SET force_exchange = shuffle")
        groups = "SELECT count(*) AS n FROM pairs x JOIN pairs y USING (k) "
        groups += "GROUP BY k, repeat(md5((x.a * 10000 + y.a)::TEXT), 12)"
        assert answer(db, f"SELECT sum(n), count(*) FROM ({groups})") == [(1200**2, 1200**2)]
