"""Caches follow their files: through resizes, restarts and loads, the store is not read again."""

import shutil
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import wait_until
from tests.support.disk_cache import FORM, cached_names

pytestmark = pytest.mark.usefixtures("without_reuse")
FILES = 48
ROWS = FILES * 25_000
# Hashes do not compress, so files are large enough to be cached by column.
FILL = f"SELECT range AS x, hash(range) AS h, range % 100 AS k FROM range({ROWS})"
JOIN = "SELECT count(h), sum(x), sum(weight) FROM t JOIN d USING (k) WHERE h > 0 OR x >= 0"
ANSWER = [(ROWS, ROWS * (ROWS - 1) // 2, ROWS * 99)]


@pytest.fixture
def loaded(make_cluster):
    def make(**options):
        cluster = make_cluster(**options)
        cluster.sql("CREATE TABLE d AS SELECT range AS k, 2 * range AS weight FROM range(100)")
        cluster.sql(f"CREATE TABLE t WITH (file_rows = {ROWS // FILES}, auto_compact = false) AS {FILL}")
        return cluster

    return make


def store_bytes(cluster):
    return cluster.status()["store"]["data_bytes_read"]


def scan(cluster, warehouse="main"):
    """Checks the answer, and gives the bytes that came from peers and from the store."""
    tag = uuid.uuid4().hex
    with cluster.connect() as connection:
        connection.execute(f"SET result_reuse = off; SET work_stealing = off; SET warehouse = {warehouse}")
        assert connection.execute(f"{JOIN} /* {tag} */").fetchall() == ANSWER
    counters = "SELECT bytes_from_peers, bytes_from_store FROM sys.queries WHERE contains(sql, %s)"
    [sources] = cluster.sql(counters, [tag])
    return sources


def heat(cluster):
    for _ in range(3):
        scan(cluster)


def states(cluster):
    return dict(cluster.sql("SELECT name, state FROM sys.workers"))


def test_new_workers_have_their_files_and_the_joined_table_before_their_first_query(loaded):
    cluster = loaded()
    heat(cluster)
    before = store_bytes(cluster)
    cluster.resize(5)
    assert cluster.sql("SELECT count(DISTINCT owner) FROM sys.files") == [(5,)]
    assert scan(cluster) == (0, 0)
    assert store_bytes(cluster) == before


def test_what_was_too_cold_to_pull_comes_from_the_old_owner(loaded):
    cluster = loaded()
    cluster.empty_caches()
    assert scan(cluster)[1] > 0
    cluster.resize(5)
    from_peers, from_store = scan(cluster)
    assert from_peers > 0
    assert from_store == 0


def test_workers_that_leave_together_hand_everything_to_those_that_stay(loaded):
    cluster = loaded(workers=7)
    heat(cluster)
    before = store_bytes(cluster)
    cluster.resize(2)
    assert scan(cluster) == (0, 0)
    assert store_bytes(cluster) == before


def test_a_write_warms_the_owners_in_every_warehouse(loaded):
    cluster = loaded()
    cluster.sql("CREATE WAREHOUSE other WITH (SIZE = 2)")
    cluster.wait_for_workers(2, "other")
    cluster.sql(f"CREATE OR REPLACE TABLE t WITH (file_rows = {ROWS // 8}) AS {FILL}")
    [(written,)] = cluster.sql("SELECT sum(bytes) FROM sys.files WHERE table_name = 't'")
    cached = "SELECT sum(cache_bytes) FROM sys.workers WHERE warehouse = 'other'"
    wait_until(lambda: cluster.sql(cached)[0][0] >= written, "the files to arrive")
    # The joined table is older than the warehouse, and one worker reads it for both.
    [(joined,)] = cluster.sql("SELECT bytes FROM sys.files WHERE table_name = 'd'")
    assert scan(cluster, "other")[1] <= joined


def test_a_killed_worker_keeps_its_cache_and_a_stopped_one_passes_it_on(loaded):
    cluster = loaded(workers=3)
    heat(cluster)
    before = store_bytes(cluster)
    old = cluster.kill("worker-main-1")
    wait_until(lambda: cluster.node("worker-main-1").pid not in (None, old), "a replacement")
    cluster.wait_for_workers(3)
    assert scan(cluster) == (0, 0)

    cluster.stop_node("worker-main-2")
    cluster.wait_for_workers(2)
    scan(cluster)
    shutil.rmtree(cluster.dir / "worker-main-2")
    cluster.start_node("worker-main-2")
    cluster.wait_for_workers(3)
    assert scan(cluster) == (0, 0)
    assert store_bytes(cluster) == before


def test_a_lost_disk_is_filled_from_the_standbys(loaded):
    cluster = loaded(workers=3)

    def has_each_form_twice():
        scan(cluster)
        held = Counter(name for worker in cluster.nodes("worker") for name in cached_names(worker, FORM))
        return len(held) >= 2 * FILES and min(held.values()) >= 2

    wait_until(has_each_form_twice, "the standbys")
    before = store_bytes(cluster)
    lost = cluster.node("worker-main-1")
    cluster.pause(lost.name)
    shutil.rmtree(lost.dir / "data" / "cache")
    cluster.kill(lost.name)
    wait_until(lambda: cluster.node(lost.name).pid not in (None, lost.pid), "a replacement")
    cluster.wait_for_workers(3)
    assert scan(cluster) == (0, 0)
    assert store_bytes(cluster) == before


def test_a_paused_peer_delays_neither_joining_nor_leaving_for_ever(loaded):
    cluster = loaded()
    heat(cluster)
    cluster.pause("worker-main-1")
    cluster.sql("ALTER WAREHOUSE main SET SIZE = 3")
    wait_until(lambda: states(cluster).get("worker-main-2") == "ready", "the new worker")
    scan(cluster)
    cluster.sql("ALTER WAREHOUSE main SET SIZE = 2")
    wait_until(lambda: "worker-main-2" not in states(cluster), "it to leave")
    scan(cluster)


def test_a_worker_that_leaves_while_it_warms_never_owns_its_files(loaded):
    cluster = loaded()
    heat(cluster)
    cluster.pause("worker-main-1")  # The new worker waits for it.
    cluster.sql("ALTER WAREHOUSE main SET SIZE = 3")
    wait_until(lambda: states(cluster).get("worker-main-2") == "warming", "the new worker")
    cluster.sql("ALTER WAREHOUSE main SET SIZE = 2")
    seen = set()

    def has_left():
        seen.add(states(cluster).get("worker-main-2"))
        return None in seen

    wait_until(has_left, "it to leave")
    assert "draining" not in seen


def test_a_long_query_uses_workers_that_join_and_outlasts_every_resize(loaded):
    cluster = loaded(workers=1)
    # The client holds the scan open by not reading: its output is far more than fits in the buffers.
    wide = "SELECT x, repeat('.', 300) || h FROM t"
    with cluster.connect() as connection, ThreadPoolExecutor() as pool:
        rows = connection.cursor().stream(wide, size=10_000)
        seen = [next(rows)[0]]
        for size in (3, 1, 4):
            resizing = pool.submit(cluster.resize, size)
            seen += [next(rows)[0] for _ in range(ROWS // 10)]
            resizing.result()
        seen += [x for x, _ in rows]
    assert sorted(seen) == list(range(ROWS))
    assert cluster.sql("SELECT files_stolen > 0 FROM sys.queries WHERE sql = %s", [wide]) == [(True,)]


def test_an_owner_converts_the_hot_columns_of_a_new_file_unasked(loaded):
    cluster = loaded(workers=1)
    for _ in range(3):
        cluster.sql("SELECT max(h % 7) FROM t")

    def forms():
        return len(cached_names(cluster.node("worker-main-0"), FORM))

    assert forms() == FILES
    cluster.sql(f"INSERT INTO t {FILL} LIMIT {ROWS // FILES}")
    wait_until(lambda: forms() == FILES + 1, "the form of h")


def test_caches_drop_the_files_that_are_collected(loaded):
    cluster = loaded(workers=2, coordinators=2, retention="1s", gc_interval="1s")
    heat(cluster)
    cached = "SELECT sum(cache_bytes) FROM sys.workers"
    [(full,)] = cluster.sql(cached)
    cluster.sql("DROP TABLE t")
    wait_until(lambda: 0 < cluster.sql(cached)[0][0] < full / 100, "only the small table to stay cached")
