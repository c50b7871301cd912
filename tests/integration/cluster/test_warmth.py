"""A warehouse with empty caches fetches what was hot before a query asks, and nothing else."""

import contextlib
import shutil
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.bucket import Bucket
from tests.support.cluster import wait_until
from tests.support.disk_cache import FORM, cached_names
from tests.support.intercepted_lake import InterceptedLake
from tests.support.metrics import metrics

pytestmark = pytest.mark.usefixtures("without_reuse")
FILES = 12
ROWS = FILES * 25_000
# Hashes do not compress, so files are large enough to be cached by column.
FILL = f"SELECT hash(i) AS a, hash(i + 1) AS b, hash(i + 2) AS once, i AS x FROM range({ROWS}) r(i)"
HOT = "SELECT count(*) FROM t WHERE a <> b"
HOT_BYTES = 16 * ROWS


@pytest.fixture
def heated(make_cluster):
    cluster = make_cluster(workers=3, gc_interval="1s")
    cluster.sql(f"CREATE TABLE t WITH (file_rows = {ROWS // FILES}, auto_compact = false) AS {FILL}")
    cluster.sql("SELECT max(once % 7) FROM t")
    for _ in range(3):
        bytes_fetched(cluster)
    return cluster


def bytes_fetched(cluster, warehouse="main"):
    tag = uuid.uuid4().hex
    with cluster.connect() as db:
        db.execute(f"SET work_stealing = off; SET warehouse = {warehouse}")
        assert db.execute(f"{HOT} /* {tag} */").fetchall() == [(ROWS,)]
    return cluster.sql("SELECT bytes_from_peers + bytes_from_store FROM sys.queries WHERE contains(sql, %s)", [tag])[0][
        0
    ]


def await_warmth(cluster, warehouse="main"):
    def warmed():
        workers = [
            node for node in cluster.nodes("worker") if f"-{warehouse}-" in node.name and node.state == "running"
        ]
        return sum(metrics(worker)["varve_warmed_files_total"] for worker in workers) >= FILES

    wait_until(warmed, "the hot files")


def notes(cluster):
    return [key for key in Bucket(cluster, "varve").list("") if "/meta/hot/" in key]


def suspend(cluster):
    cluster.sql("ALTER WAREHOUSE main SET SUSPEND_AFTER = '1ms'")
    wait_until(lambda: not cluster.nodes("worker"), "the suspension")


def resume(cluster, size):
    cluster.sql(f"ALTER WAREHOUSE main SET SIZE = {size}, SUSPEND_AFTER = 0")
    cluster.wait_for_workers(size)


def test_a_restart_without_caches_fetches_the_hot_columns_again_and_again(heated):
    for _ in range(2):
        heated.empty_caches(forget=False)
        await_warmth(heated)
        assert HOT_BYTES <= heated.status()["store"]["data_bytes_read"] < 1.3 * HOT_BYTES
        assert bytes_fetched(heated) == 0


@pytest.mark.parametrize("size", [1, 5])
def test_a_warehouse_resumes_warm_at_another_size(heated, size):
    suspend(heated)
    resume(heated, size)
    await_warmth(heated)
    assert bytes_fetched(heated) == 0


def test_a_new_warehouse_learns_from_the_default_one(heated):
    suspend(heated)
    heated.sql("CREATE WAREHOUSE second SIZE = 2")
    heated.wait_for_workers(2, "second")
    await_warmth(heated, "second")
    assert bytes_fetched(heated, "second") == 0


def test_workers_that_were_killed_have_left_notes(heated):
    wait_until(lambda: len(notes(heated)) == len(heated.sql("SELECT DISTINCT owner FROM sys.files")), "the notes")
    folders = [worker.dir for worker in heated.nodes("worker")]
    heated.kill_all()
    for folder in folders:
        shutil.rmtree(folder)
    heated.up()
    await_warmth(heated)
    assert bytes_fetched(heated) == 0


def test_damaged_notes_are_deleted(heated):
    suspend(heated)
    bucket = Bucket(heated, "varve")
    for key, damage in zip(notes(heated), (lambda note: b"", lambda note: note[:-1], bytes.swapcase), strict=False):
        bucket.request("PUT", key, body=damage(bucket.request("GET", key)))
    resume(heated, 2)
    wait_until(lambda: not notes(heated), "their deletion")
    assert bytes_fetched(heated) >= HOT_BYTES


def test_files_that_only_the_past_has_are_not_warmed(heated):
    version = heated.sql("SHOW varve.version")[0][0]
    heated.sql(f"DELETE FROM t WHERE x >= {ROWS // 2}")
    heated.empty_caches(forget=False)
    owners = heated.sql("SELECT DISTINCT owner FROM sys.files")
    wait_until(
        lambda: all("of hot data" in heated.node(owner).log().rpartition("starts")[2] for (owner,) in owners), "them"
    )
    assert heated.sql(HOT) == [(ROWS // 2,)]
    assert heated.status()["store"]["data_bytes_read"] < 0.7 * HOT_BYTES
    assert heated.sql(HOT.replace("FROM t", f"FROM t AT (VERSION => {version})")) == [(ROWS,)]


def test_notes_of_collected_files_do_no_harm(heated):
    heated.sql("ALTER TABLE t SET (retention = '0s')")
    suspend(heated)
    heated.sql("DROP TABLE t")
    wait_until(lambda: heated.status()["store"]["data_objects"] == 0, "collection")
    resume(heated, 2)
    heated.sql(f"CREATE TABLE t AS {FILL}")
    bytes_fetched(heated)
    assert sum(metrics(worker)["varve_warmed_files_total"] for worker in heated.nodes("worker")) == 0


@pytest.mark.parametrize(
    "declaration",
    ["SUMMARY s AS SELECT max(a) FROM t GROUP BY x % 30000", "SORTED COPY s AS SELECT a, b FROM t ORDER BY b"],
)
def test_a_new_derived_file_is_converted_before_any_query_reads_it(make_cluster, declaration):
    cluster = make_cluster(workers=1)
    cluster.sql(f"CREATE TABLE t AS {FILL.replace(str(ROWS), '2000000')}")
    cluster.sql(f"CREATE {declaration}")
    cluster.sql("OPTIMIZE t")
    sources = {file for (file,) in cluster.sql("SELECT file_id FROM sys.files")}

    def files_with_forms():
        return {int.from_bytes(name[1:9], "little") for name in cached_names(cluster.node("worker-main-0"), FORM)}

    wait_until(lambda: files_with_forms() - sources, "a derived file's forms", 20)


def test_scans_that_wait_for_the_store_take_neither_threads_nor_places_from_a_warm_one(make_cluster):
    cluster = make_cluster(workers=1, worker_threads=2, read_lease="5min")
    cluster.sql(f"CREATE TABLE t WITH (file_rows = {ROWS // FILES}, auto_compact = false) AS {FILL}")
    cluster.empty_caches()
    bytes_fetched(cluster)
    cold = "SELECT count(*) FROM t WHERE once <> x"
    running = "SELECT count(*) FROM sys.queries WHERE state = 'running' AND sql = %s"
    with ThreadPoolExecutor(40) as pool, cluster.connect(options="-c result_reuse=off -c statement_timeout=10s") as db:
        cluster.pause("store")
        try:
            answers = pool.map(cluster.sql, [cold] * 40)
            wait_until(lambda: cluster.sql(running, [cold]) == [(40,)], "the cold scans")
            assert db.execute(HOT).fetchall() == [(ROWS,)]
        finally:
            cluster.resume("store")
        assert list(answers) == [[(ROWS,)]] * 40


def test_a_shrink_reads_only_the_notes_of_those_that_leave(make_cluster):
    workers, reads = 6, []
    with contextlib.closing(InterceptedLake(make_cluster(workers=1))) as lake:
        cluster = make_cluster(workers=workers, **lake.cluster_options() | {"store": "s3://lake/database"})
        cluster.sql(f"CREATE TABLE t WITH (file_rows = {ROWS // 60}, auto_compact = false) AS {FILL}")
        for _ in range(3):
            bytes_fetched(cluster)
        cluster.down()
        noted = len(lake.bucket.list("database/meta/hot/"))
        assert noted > 2

        def count_reads(request):
            if request.method == "GET" and request.path.startswith("/lake/database/meta/hot/"):
                reads.append(request.path)

        lake.intercept = count_reads
        cluster.up()
        wait_until(lambda: len(reads) >= workers * noted, "each to read all notes as it joins")
        reads.clear()
        cluster.resize(workers - 2)
        wait_until(lambda: len(reads) >= 2 * (workers - 2), "the others to look for what the two had")
        assert len(set(reads)) == 2
        cluster.down()
