"""A write that fills the store leaves the log no room to have its files collected."""

import bisect
import contextlib
import itertools
import math
import os
import re
import subprocess
import threading
import time
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.hosts import KEYS
from tests.support.intercepted_lake import RESERVE_OBJECTS, InterceptedLake, failure
from tests.support.s3 import signed_request
from tests.support.sessions import commit, rows, sqlstate

FULL = failure(507, "InsufficientStorage")
MOST_FILES = 20
# How many of the reserve's small objects are left when each later share begins.
FOR_EXPIRY, FOR_DROPS, FOR_ENDING_ACCESS, FOR_FREEING = 10, 8, 6, 4
SMALL_OBJECT_BYTES = 256 << 10
READ_BY_TIME = "SELECT count(*) FROM large AT (TIMESTAMP => now())"


def open_bug(number):
    """Only `require_success` may fail, so the rest of such a test still checks that added room ends the refusal."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=f"bug {number}")


def require_success(*codes):
    if any(codes):
        pytest.fail(f"the statements got {codes}")


@pytest.fixture
def lake(make_cluster):
    with contextlib.closing(InterceptedLake(make_cluster(workers=1))) as lake:
        yield lake


def files(lake):
    return set(lake.bucket.list("database/data/"))


def outcome(db, statement):
    try:
        db.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate


def test_the_writer_deletes_its_files_but_for_those_that_may_commit(lake, make_cluster):
    cluster = make_cluster(workers=1, **lake.cluster_options() | {"store": "s3://lake/database"})
    unsure, large = cluster.connect(), cluster.connect()
    unsure.execute("BEGIN; CREATE TABLE unsure AS FROM range(5)")
    kept = files(lake)
    assert kept

    is_full = threading.Event()

    def refuse_when_full(request):
        if request.method == "PUT" and len(files(lake)) >= MOST_FILES:
            is_full.set()
        return FULL if request.method == "PUT" and is_full.is_set() else None

    lake.intercept = refuse_when_full
    with ThreadPoolExecutor() as threads:
        write = threads.submit(large.execute, "CREATE TABLE large WITH (file_rows = 10) AS FROM range(10000)")
        wait_until(is_full.is_set, "a full store")
        assert sqlstate(unsure, "COMMIT") == "40003"
        large.cancel()
        assert isinstance(write.exception(), psycopg.Error)

    wait_until(lambda: len(files(lake)) < MOST_FILES, "room", 120)
    # By then the other's files have been given up too, and the log has failed to take that.
    assert sqlstate(large, "CREATE TABLE u (x INT)") == "40003"
    assert kept <= files(lake)
    lake.intercept = lambda request: None

    def writes():
        with contextlib.suppress(psycopg.Error):
            return cluster.sql("CREATE OR REPLACE TABLE v AS SELECT 1") == []

    wait_until(writes, "a write")


def test_the_stand_in_keeps_room_to_drop_a_table_and_close_a_lease(hosts):
    data = hosts.folder / "store/data"
    data.mkdir(parents=True)
    mount = f'mount -t tmpfs -o size=48m none {data} && exec "$@"'
    prefix = ["unshare", "--mount", "--map-root-user", "sh", "-c", mount, "sh"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user namespaces")
    store = hosts.command("store", "store", listen=f"{hosts.host(1)}:9000")
    hosts.processes["store"] = subprocess.Popen([*prefix, *store], env=os.environ | KEYS)
    for index in range(3):
        hosts.start("meta", f"meta-{index}", index=index, gc_interval="1s", lease_timeout="5s")
    for name, host in [("killed", 21), ("c", 20)]:
        hosts.start_coordinator(name, name=name, host=host)
        hosts.await_workers([], host=host)
    hosts.sql("CREATE TABLE committed WITH (retention = 0) AS SELECT hash(range) FROM range(1000000)")
    writer = hosts.connect(host=21)
    writer.execute("BEGIN; CREATE TABLE uncommitted AS SELECT hash(range) FROM range(1000000)")

    endpoint, numbers = hosts.store["store_endpoint"], itertools.count()
    for size in (1 << 20, 1 << 15, 1):
        with contextlib.suppress(urllib.error.URLError):
            while True:
                signed_request("PUT", endpoint, f"/bucket/meta/filler-{next(numbers)}.parquet", KEYS, body=bytes(size))
    hosts.kill("killed")
    hosts.sql("DROP TABLE committed")
    listing = {"list-type": "2", "prefix": "db/data/"}
    wait_until(lambda: b"<Key>" not in signed_request("GET", endpoint, "/bucket", KEYS, parameters=listing), "room")
    hosts.sql("CREATE TABLE later AS SELECT hash(range) FROM range(1000000)")


class Quota:
    """Refuses each PUT that would take the bucket past `limit` bytes. Each object takes whole blocks."""

    def __init__(self, lake, refusal, block=1):
        self.block = block
        self.lake, self.refusal, self.sizes, self.limit, self.lock = lake, refusal, {}, float("inf"), threading.Lock()

    def await_reserve(self):
        """A new database writes it after it has begun to serve. An earlier limit would keep it short for good."""
        wait_until(lambda: len(self.lake.bucket.list("database/meta/reserve")) == RESERVE_OBJECTS, "the whole reserve")

    def fill(self):
        if self.limit == float("inf"):
            self.await_reserve()
        self.fill_at_once()

    def fill_at_once(self):
        with self.lock:
            self.limit = sum(self.sizes.values())

    def refuses(self, request, sizes_after):
        return sum(sizes_after.values()) > self.limit

    def __call__(self, request):
        with self.lock:
            if request.method == "PUT":
                size = math.ceil(len(request.body) / self.block) * self.block
                sizes = self.sizes | {request.path.removeprefix("/lake/"): size}
                if self.refuses(request, sizes):
                    return self.refusal
                self.sizes = sizes
            elif request.method == "POST":
                for key in re.findall("<Key>(.*?)</Key>", request.body.decode()):
                    self.sizes.pop(key, None)


@pytest.mark.parametrize(
    "refusal",
    [FULL, failure(403, "QuotaExceeded"), failure(400, "XMinioAdminBucketQuotaExceeded")],
    ids=["507", "403", "400"],
)
@pytest.mark.parametrize("is_committed", [True, False], ids=["committed", "abandoned"])
def test_a_store_at_its_quota_can_be_freed(lake, make_cluster, refusal, is_committed):
    lake.intercept = quota = Quota(lake, refusal)
    options = lake.cluster_options() | {"store": "s3://lake/database"}
    cluster = make_cluster(workers=1, coordinators=2, gc_interval="1s", lease_timeout="5s", **options)
    db, writer = cluster.connect(0), cluster.connect(1)
    writer.execute("BEGIN; CREATE TABLE large WITH (retention = 0) AS SELECT hash(range) FROM range(300000)")
    if is_committed:
        writer.execute("COMMIT")
    large = files(lake)
    quota.fill()

    def code_of_a_write():
        return outcome(db, "CREATE OR REPLACE TABLE small AS SELECT 1")

    wait_until(lambda: code_of_a_write() == "53100", "small writes to leave the last room to the log")
    if is_committed:
        db.execute("DROP TABLE large")
    else:
        cluster.kill("coordinator-1")
    wait_until(lambda: not large & files(lake), "room")
    wait_until(lambda: code_of_a_write() is None, "a write")
    assert lake.bucket.list("database/meta/reserve")


def fill(cluster, quota):
    """Returns once the log says that the store is full. The store itself may refuse the write's file before that."""

    def is_refused_by_the_log(db):
        try:
            db.execute("CREATE OR REPLACE TABLE small AS SELECT 1")
        except psycopg.Error as error:
            return error.sqlstate == "53100" and "set tables' retention to 0" in str(error)

    quota.fill()
    with cluster.connect() as db:
        wait_until(lambda: is_refused_by_the_log(db), "a full store")


def come_to_rest(quota):
    """Waits out the slots that follow `fill`, and gives back the small objects that it took on a slow machine."""

    def rests_with_all_small_objects():
        with quota.lock:
            keys = set(quota.sizes)
            missing = RESERVE_OBJECTS - 1 - sum(bool(re.search(r"/meta/reserve-\d", key)) for key in keys)
            quota.limit = sum(quota.sizes.values()) + (missing + 0.5) * SMALL_OBJECT_BYTES
        time.sleep(2)  # The time of several rounds.
        return missing == 0 and set(quota.sizes.copy()) == keys

    wait_until(rests_with_all_small_objects, "the log to rest")


def slots(quota):
    return {key for key in quota.sizes.copy() if "/meta/log/" in key}


def test_only_what_frees_room_or_guards_access_is_written_to_a_full_store(lake, make_cluster):
    lake.intercept = quota = Quota(lake, FULL)
    options = lake.cluster_options() | {"store": "s3://lake/database", "copy_to": "s3://lake/out"}
    cluster = make_cluster(workers=1, gc_interval="1s", **options)
    db = cluster.connect()
    db.execute("CREATE TABLE large AS SELECT hash(range) AS h FROM range(300000); CREATE USER ada PASSWORD 'p'")
    db.execute("CREATE VIEW v AS SELECT 1; CREATE TABLE needed (n INT)")
    large = files(lake)
    fill(cluster, quota)
    db.execute("DROP TABLE needed")
    db.execute("UNDROP TABLE needed")
    db.execute("ALTER TABLE needed RENAME TO aside")
    for statement in [
        "COPY (SELECT 1) TO 's3://lake/out/one.csv'",
        "CREATE TABLE t (n INT)",
        "CREATE TABLE c CLONE large",
        "CREATE OR REPLACE VIEW v AS SELECT 2",
        "DELETE FROM large WHERE h = 1",
        "TRUNCATE aside",
    ]:
        assert sqlstate(db, statement) == "53100"
    with pytest.raises(psycopg.errors.DiskFull, match="the object store is full"):
        db.execute("INSERT INTO large VALUES (1)")
    db.execute("TRUNCATE aside; DROP TABLE aside")
    for _ in range(10):
        assert db.execute("SET result_reuse = off; SELECT count(DISTINCT h) FROM large").nextset()
    notes = lake.bucket.contents("database/meta/hot/")
    cluster.down()  # A worker notes its hot files when it leaves.
    assert lake.bucket.contents("database/meta/hot/") == notes
    with cluster.up().connect() as db:
        db.execute("DROP USER ada")
        db.execute("ALTER TABLE large SET (retention = 0)")
        db.execute("DROP TABLE large")
    wait_until(lambda: not large & files(lake), "room")


@pytest.mark.parametrize("remedy", ["drop", "more room"])
def test_an_idle_log_that_cannot_be_cut_leaves_its_room(lake, make_cluster, remedy):
    """The view makes a checkpoint too large for the reserve's room. The short interval stands for a long wait."""
    lake.intercept = quota = Quota(lake, FULL)
    options = lake.cluster_options() | {"store": "s3://lake/database"}
    cluster = make_cluster(workers=1, gc_interval="10ms", **options)
    db = cluster.connect()
    db.execute("CREATE TABLE large WITH (retention = 0) AS SELECT hash(range) FROM range(300000)")
    large = files(lake)
    db.execute(f"CREATE VIEW long_text AS SELECT '{os.urandom(300_000).hex()}' AS a")

    def is_view_in_a_checkpoint():
        large = {key.split("/")[2] for key, size in quota.sizes.copy().items() if size > 300_000}
        return "parts" in large and "log" not in large

    wait_until(is_view_in_a_checkpoint, "the log to be cut", 400)
    fill(cluster, quota)

    def rests():
        before = slots(quota)
        time.sleep(1)  # The time of 200 rounds.
        return slots(quota) == before

    wait_until(rests, "the rounds to slow down")
    assert quota.limit - sum(quota.sizes.copy().values()) > 1 << 19
    assert db.execute(READ_BY_TIME).fetchone() == (300000,)
    if remedy == "drop":
        db.execute("DROP TABLE large")
        wait_until(lambda: not large & files(lake), "room")
    else:
        quota.limit = float("inf")
    wait_until(lambda: outcome(db, "CREATE OR REPLACE TABLE small AS SELECT 1") is None, "a write")


def start_with_a_large_table(lake, make_cluster, block=1, kind=Quota):
    lake.intercept = quota = kind(lake, FULL, block)
    options = lake.cluster_options() | {"store": "s3://lake/database", "workers": 1, "gc_interval": "1s"}
    cluster = make_cluster(lease_timeout="5s", **options)
    cluster.sql("CREATE TABLE large WITH (retention = 0) AS SELECT hash(range) FROM range(300000)")
    quota.await_reserve()
    return cluster, quota, options


def test_an_idle_log_leaves_its_room_where_each_slot_takes_a_block(lake, make_cluster):
    """As on MinIO's disk. The large block stands for a long wait."""
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster, block=32 << 10)
    fill(cluster, quota)
    at_refusal = slots(quota)
    come_to_rest(quota)
    assert len(slots(quota) - at_refusal) <= 8  # The last write, its round, and the holds that follow them.
    for _ in range(120):
        assert len(lake.bucket.list("database/meta/reserve")) >= 15
        time.sleep(1)  # The time of two rounds.
    before = len(files(lake))
    cluster.sql("DROP TABLE large")
    wait_until(lambda: len(files(lake)) < before, "room")


def test_plain_writes_leave_the_reserve_of_a_store_that_is_slow_to_refuse(lake, make_cluster):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster, block=32 << 10)
    wait_until(lambda: len(lake.bucket.list("database/meta/reserve")) == RESERVE_OBJECTS, "the whole reserve")

    def refuse_trials_slowly(request):
        if request.method == "PUT" and "reserve--trial" in request.path:
            time.sleep(2)
        return quota(request)

    def write_until_refused(number):
        with cluster.connect() as db:
            statement = f"CREATE OR REPLACE TABLE small{number} AS SELECT 1"
            wait_until(lambda: outcome(db, statement) == "53100", "a full store")

    lake.intercept = refuse_trials_slowly
    quota.fill()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write_until_refused, range(8)))
    assert len(lake.bucket.list("database/meta/reserve")) >= 15


def test_the_log_has_room_though_writers_take_that_of_the_reserve(lake, make_cluster):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster)

    def take_the_freed_room(request):
        if request.method == "POST" and b"<Key>database/meta/reserve</Key>" in request.body:
            with quota.lock:
                quota.limit -= quota.sizes.pop("database/meta/reserve", 0)
        return quota(request)

    lake.intercept = take_the_freed_room
    quota.fill()
    cluster.sql("DROP TABLE large")
    wait_until(lambda: not files(lake), "room")


class LateQuota(Quota):
    """Its count is so late that it takes no write until a small object of the reserve has gone too."""

    has_counted = False

    def refuses(self, request, sizes_after):
        is_stale = self.limit < float("inf") and not self.has_counted and "database/meta/reserve-0" in self.sizes
        self.has_counted = self.limit < float("inf") and not is_stale
        return is_stale or super().refuses(request, sizes_after)


class SoftQuota(Quota):
    """Takes a write of any size while it is below its limit."""

    def refuses(self, request, sizes_after):
        return sum(self.sizes.values()) >= self.limit


@pytest.mark.parametrize("kind", [LateQuota, SoftQuota])
def test_a_store_that_would_take_the_reserve_back_counts_as_full(lake, make_cluster, kind):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster, kind=kind)
    wait_until(lambda: len(lake.bucket.list("database/meta/reserve")) == RESERVE_OBJECTS, "the whole reserve")
    large, requests = files(lake), set()
    lake.intercept = lambda request: requests.add((request.method, request.path)) or quota(request)
    fill(cluster, quota)
    if kind is LateQuota:
        assert ("PUT", "/lake/database/meta/reserve") not in requests
    with cluster.connect() as db:
        db.execute("DROP TABLE large")
        wait_until(lambda: not large & files(lake), "room")
        wait_until(lambda: outcome(db, "CREATE OR REPLACE TABLE small AS SELECT 1") is None, "a write")


def test_garbage_goes_while_the_store_takes_no_write(lake, make_cluster):
    cluster, _, _ = start_with_a_large_table(lake, make_cluster)
    large = files(lake)
    cluster.sql("DROP TABLE large")
    wait_until(lambda: not files(lake), "its collection")
    lake.intercept = lambda request: FULL if request.method == "PUT" else None
    wait_until(lambda: "database/meta/reserve" not in lake.bucket.list("database/meta/reserve"), "a stuck log")
    for key in large:
        lake.put(key, "an upload that landed late")
    wait_until(lambda: not files(lake), "room")
    lake.intercept = lambda request: None


@pytest.mark.parametrize("start", ["after a stop", "after a kill", "take-over"])
def test_replicas_that_start_in_a_full_store_use_the_reserve(lake, make_cluster, start):
    cluster, quota, options = start_with_a_large_table(lake, make_cluster)
    cluster.kill_all() if start == "after a kill" else cluster.down()
    quota.fill()
    quota.limit -= 1000
    cluster = make_cluster(take_over=True, **options) if start == "take-over" else cluster.up()
    cluster.sql("DROP TABLE large")
    wait_until(lambda: not files(lake), "room")


def test_what_a_full_store_allows_can_be_undone(lake, make_cluster):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster)
    db = cluster.connect()
    good = commit(db, "CREATE SCHEMA shop; CREATE TABLE shop.sales AS SELECT 1; CREATE TABLE stock AS SELECT 2")
    fill(cluster, quota)
    db.execute("DROP SCHEMA shop CASCADE; TRUNCATE stock")
    for statement in ["CREATE SCHEMA shop", "UNDROP TABLE shop.sales", f"RESTORE TABLE stock TO VERSION {good}"]:
        db.execute(statement)
    assert rows(db, "shop.sales, stock") == [(1, 2)]


def test_a_lost_coordinator_s_absence_is_counted_in_a_full_store(lake, make_cluster):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster)
    db = cluster.connect()
    db.execute("CREATE TEMPORARY TABLE scratch AS SELECT 1")
    fill(cluster, quota)
    before = cluster.sql("SHOW varve.version")
    cluster.kill_all()
    cluster.up()
    wait_until(lambda: cluster.sql("SHOW varve.version") != before, "the first note of its absence")


def test_the_files_of_a_killed_writer_go_once_the_store_is_within_the_reserve_of_its_quota(lake, make_cluster):
    options = lake.cluster_options() | {"store": "s3://lake/database"}
    cluster = make_cluster(workers=1, gc_interval="1s", lease_timeout="5s", **options)
    db = cluster.connect()
    db.execute("BEGIN; CREATE TABLE large WITH (file_rows = 10) AS FROM range(300)")
    lake.intercept = lambda request: FULL if request.method == "PUT" and len(files(lake)) >= MOST_FILES else None
    cluster.kill("coordinator-0")
    wait_until(lambda: not lake.bucket.list("database/meta/reserve"), "the whole reserve to be released")
    assert len(files(lake)) >= MOST_FILES  # Only the log can let them go.
    lake.intercept = lambda request: None
    wait_until(lambda: len(files(lake)) < MOST_FILES, "room", 20)


def test_a_killed_writer_s_files_stay_while_its_commit_may_land(lake, make_cluster):
    """Meanwhile the store holds no more of that commit than in the test above."""
    options = lake.cluster_options() | {"store": "s3://lake/database"}
    cluster = make_cluster(workers=1, gc_interval="1s", lease_timeout="5s", **options)
    db = cluster.connect()
    db.execute("BEGIN; CREATE TABLE on_its_way WITH (file_rows = 10) AS FROM range(300)")
    written, delayed = files(lake), []

    def delay_the_commit(request):
        if request.method == "PUT" and "/meta/log/" in request.path and b"on_its_way" in request.body:
            delayed.append(request)
        return FULL if request.method == "PUT" and delayed else None

    lake.intercept = delay_the_commit
    db.pgconn.send_query(b"COMMIT")
    wait_until(lambda: delayed, "the commit's slot")
    cluster.kill("coordinator-0")
    time.sleep(15)  # The time of three leases.
    kept = files(lake)
    lake.intercept = lambda request: None
    assert written
    assert written <= kept
    with cluster.up().connect() as db:
        assert db.execute("SELECT sum(range) FROM on_its_way").fetchone() == (sum(range(300)),)


class WatchedQuota(Quota):
    """Counts the most of the reserve's small objects that were gone at once."""

    released = 0

    def __call__(self, request):
        answer = super().__call__(request)
        with self.lock:
            if self.limit < float("inf"):
                left = sum(key.startswith("database/meta/reserve-") for key in self.sizes)
                self.released = max(self.released, RESERVE_OBJECTS - 1 - left)
        return answer


def grant_read_and_revoke(db, quota):
    """Each may be refused only once its share of the room is used. Gives their outcomes."""
    granted, read = outcome(db, "GRANT READ ON large TO ada"), outcome(db, READ_BY_TIME)
    assert quota.released >= RESERVE_OBJECTS - 1 - FOR_EXPIRY or (granted, read) == (None, None)
    revoked = outcome(db, "REVOKE READ ON large FROM ada")
    if granted is None:
        assert revoked is None
        assert db.execute("SELECT has_table_privilege('ada', 'large', 'SELECT')").fetchone() == (False,)
    assert {granted, read, revoked} <= {None, "53100"}
    return granted, read, revoked


@pytest.mark.parametrize("event", ["kill", "grants", "endless grants"])
def test_a_drop_frees_a_store_whose_idle_log_has_used_its_room(lake, make_cluster, event):
    lake.intercept = quota = WatchedQuota(lake, FULL, block=32 << 10)
    options = lake.cluster_options() | {"store": "s3://lake/database"}
    cluster = make_cluster(workers=1, gc_interval="250ms", lease_timeout="5s", **options)
    cluster.sql("CREATE TABLE large WITH (retention = 0) AS SELECT hash(range) FROM range(300000)")
    cluster.sql("CREATE USER ada PASSWORD 'p'")
    large = files(lake)
    fill(cluster, quota)
    come_to_rest(quota)
    quota.fill()  # Stands for a long wait.
    quota.released = 0
    if event == "kill":
        cluster.kill("coordinator-0")
        cluster.up()
    elif event == "grants":
        for statement in ["GRANT READ ON large TO ada", "REVOKE READ ON large FROM ada"] * 6:
            cluster.sql(statement)
    else:
        with cluster.connect() as db:
            codes = [code for _ in range(30) for code in grant_read_and_revoke(db, quota)]
            assert codes.index("53100") >= 12
            assert db.execute("SELECT count(*) FROM large").fetchone() == (300000,)
    cluster.sql("DROP TABLE large")
    wait_until(lambda: not large & files(lake), "room", 20)


def take_the_reserve(lake, cluster, quota, left):
    """Stands for long use. The small objects go with their room, and a commit then tells the coordinator."""
    with quota.lock:
        small = [key for key in quota.sizes if "/meta/reserve" in key]
        others = sum(size for key, size in quota.sizes.items() if key not in small)
        quota.limit = others + (left + 0.5) * SMALL_OBJECT_BYTES
        for key in small[left:]:
            lake.bucket.delete(key)
            del quota.sizes[key]
    share = bisect.bisect_right([-FOR_EXPIRY, -FOR_DROPS, -FOR_ENDING_ACCESS, -FOR_FREEING], -left)
    fields = bytes([9 << 3, 1, 11 << 3, share])  # A slot's store_is_full and used_shares.

    def is_logged():
        return any(fields in slot for slot in lake.bucket.contents("database/meta/log/").values())

    if share > 0:
        wait_until(is_logged, "the log to name that share")
    else:  # The log names the first already.
        paths = []
        lake.intercept = lambda request: paths.append(request.path) or quota(request)
        wait_until(lambda: paths.count("/lake/database/meta/reserve--trial") >= 2, "a whole look for room")
    cluster.sql("ALTER TABLE large SET (retention = 0)")


def fill_beside_a_clone(lake, make_cluster, retention):
    """Emptying the clone frees no file. Also gives a query of its present version."""
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster)
    with cluster.connect() as db:
        db.execute("CREATE TABLE twin CLONE large")
        version = commit(db, f"ALTER TABLE twin SET (retention = '{retention}')")
    fill(cluster, quota)
    return cluster, quota, f"SELECT count(*) FROM twin AT (VERSION => {version})"


def add_room(db, quota):
    """Whatever the reserve has no room for goes on after this, as docs/limits.md says."""
    quota.limit = float("inf")
    wait_until(lambda: outcome(db, "CREATE OR REPLACE TABLE small AS SELECT 1") is None, "a write")


@pytest.mark.parametrize("left", [FOR_EXPIRY + 3, pytest.param(FOR_EXPIRY, marks=open_bug(3960))])
def test_reads_by_time_go_on_in_the_last_room(lake, make_cluster, left):
    cluster, quota, _ = fill_beside_a_clone(lake, make_cluster, "1d")
    take_the_reserve(lake, cluster, quota, left)
    db = cluster.connect()
    code = outcome(db, READ_BY_TIME)
    assert code in (None, "53100")
    add_room(db, quota)
    assert outcome(db, READ_BY_TIME) is None
    require_success(code)


@pytest.mark.parametrize("left", [FOR_ENDING_ACCESS, pytest.param(FOR_FREEING, marks=open_bug(3960))])
def test_access_can_be_ended_in_the_last_room(lake, make_cluster, left):
    cluster, quota, _ = fill_beside_a_clone(lake, make_cluster, "1d")
    db = cluster.connect()
    db.execute("CREATE USER ada PASSWORD 'p'; GRANT READ ON large TO ada")
    take_the_reserve(lake, cluster, quota, left)
    code = outcome(db, "REVOKE READ ON large FROM ada")
    assert code in (None, "53100")
    assert outcome(db, "DROP USER ada") == code
    if code:
        add_room(db, quota)
        db.execute("REVOKE READ ON large FROM ada; DROP USER ada")
    require_success(code)


def test_a_user_s_job_leaves_the_last_shares_to_administrators(lake, make_cluster):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster, block=16 << 10)
    large = files(lake)
    cluster.sql("CREATE USER ada PASSWORD 'p'; GRANT CREATE ON SCHEMA public TO ada")
    cluster.sql("CREATE USER boss PASSWORD 'p' SUPERUSER")
    ada = cluster.connect(user="ada", password="p")
    ada.execute("CREATE TABLE mine (n INT)")
    fill(cluster, quota)
    take_the_reserve(lake, cluster, quota, FOR_DROPS)
    codes = (outcome(ada, f"ALTER TABLE mine SET (retention = '{days}d')") for days in itertools.cycle([1, 2]))
    assert next(filter(None, codes)) == "53100"
    assert sqlstate(ada, "ALTER USER ada PASSWORD 'q'") == "53100"
    with cluster.connect(user="boss", password="p") as boss:
        boss.execute("ALTER USER ada NOLOGIN")
        boss.execute("DROP TABLE large")
    wait_until(lambda: not large & files(lake), "room")


@pytest.mark.parametrize("free_mb", [5, pytest.param(0, marks=open_bug(4271))])
def test_a_store_with_the_reserve_of_0_3_0_has_all_shares(lake, make_cluster, free_mb):
    """That release kept only the large object."""
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster)
    cluster.sql("CREATE TABLE stock AS SELECT 1; CREATE USER ada PASSWORD 'p'; GRANT READ ON large TO ada")
    cluster.down()
    for key in lake.bucket.list("database/meta/reserve-"):
        lake.bucket.delete(key)
    quota.sizes = {key: size for key, size in quota.sizes.items() if "/meta/reserve-" not in key}
    quota.fill_at_once()
    quota.limit += free_mb << 20
    db = cluster.up().connect()
    if free_mb:
        wait_until(lambda: len(lake.bucket.list("database/meta/reserve")) == RESERVE_OBJECTS, "the whole reserve")
        quota.fill()
    wait_until(lambda: outcome(db, "CREATE OR REPLACE TABLE small (n INT)") == "53100", "a full store")
    statements = [READ_BY_TIME, "REVOKE READ ON large FROM ada", "DROP TABLE stock"]
    codes = [outcome(db, statement) for statement in statements]
    assert codes in ([None] * 3, ["53100"] * 3)
    assert outcome(db, "DROP TABLE large") is None
    require_success(*codes)


def test_a_dropped_table_can_be_freed_in_the_last_share(lake, make_cluster):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster)
    db = cluster.connect()
    db.execute("CREATE TABLE stock AS SELECT 2")
    others = files(lake)
    db.execute("CREATE SCHEMA shop; CREATE TABLE shop.sales AS SELECT 1")
    (sales,) = files(lake) - others
    db.execute("DROP SCHEMA shop CASCADE; CREATE OR REPLACE TABLE stock (n INT)")
    fill(cluster, quota)
    take_the_reserve(lake, cluster, quota, FOR_FREEING)
    assert sqlstate(db, "CREATE SCHEMA other") == "53100"
    db.execute("BEGIN; CREATE SCHEMA shop; UNDROP TABLE shop.sales; COMMIT")
    db.execute("BEGIN; ALTER TABLE stock RENAME TO aside; UNDROP TABLE stock; COMMIT")
    assert rows(db, "shop.sales, stock") == [(1, 2)]
    assert sqlstate(db, "DROP TABLE shop.sales") == "53100"
    db.execute("ALTER TABLE shop.sales SET (retention = 0)")
    db.execute("DROP TABLE shop.sales")
    wait_until(lambda: sales not in files(lake), "room")


def test_vacuum_frees_a_dropped_table_in_the_last_share(lake, make_cluster):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster)
    others = files(lake)
    cluster.sql("CREATE TABLE sales AS SELECT 1")
    (sales,) = files(lake) - others
    cluster.sql("DROP TABLE sales")
    fill(cluster, quota)
    take_the_reserve(lake, cluster, quota, FOR_FREEING)
    cluster.sql("VACUUM sales RETAIN 0 HOURS")
    wait_until(lambda: sales not in files(lake), "room")


def test_access_can_be_ended_after_many_new_schemas(lake, make_cluster):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster, block=16 << 10)
    db = cluster.connect()
    db.execute("CREATE USER ada PASSWORD 'p'")
    fill(cluster, quota)
    quota.fill()
    numbers = itertools.count()
    wait_until(lambda: outcome(db, f"CREATE SCHEMA job_{next(numbers)}") == "53100", "the last quarter", 120)
    assert outcome(db, "DROP USER ada") is None


@pytest.mark.parametrize("left", [FOR_EXPIRY, FOR_DROPS])
def test_a_version_that_frees_no_file_expires_in_the_last_room(lake, make_cluster, left):
    cluster, quota, past = fill_beside_a_clone(lake, make_cluster, "3s")
    db = cluster.connect()
    take_the_reserve(lake, cluster, quota, left)
    db.execute("TRUNCATE twin")
    wait_until(lambda: outcome(db, past) == "72000", "its expiry", 7)


def test_a_version_stays_readable_for_its_whole_retention_in_the_last_room(lake, make_cluster):
    cluster, quota, past = fill_beside_a_clone(lake, make_cluster, "8s")
    db = cluster.connect()
    take_the_reserve(lake, cluster, quota, FOR_DROPS)
    began = time.monotonic()
    db.execute("TRUNCATE twin")
    wait_until(lambda: outcome(db, past) == "72000", "its expiry", 12)
    assert time.monotonic() - began >= 8
    assert db.execute("SELECT count(*) FROM twin").fetchone() == (0,)


@pytest.mark.parametrize("takes_the_note", [True, False])
def test_a_full_store_s_idle_time_outlasts_a_restart_of_all_replicas(lake, make_cluster, takes_the_note):
    cluster, quota, past = fill_beside_a_clone(lake, make_cluster, "12s")
    if not takes_the_note:
        lake.intercept = lambda request: (
            FULL if request.method == "PUT" and "idle-time" in request.path else quota(request)
        )
    cluster.sql("TRUNCATE twin")
    time.sleep(10)
    cluster.kill_all()
    db = cluster.up().connect()
    wait_until(lambda: outcome(db, past) == "72000", "its expiry", 6)


def test_the_last_room_serves_to_undo_a_drop_and_to_end_access(lake, make_cluster):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster)
    db = cluster.connect()
    db.execute("CREATE SCHEMA shop; CREATE TABLE shop.sales AS SELECT 1")
    db.execute("CREATE USER ada PASSWORD 'p'; CREATE ROLE staff; GRANT staff TO ada; GRANT READ ON large TO ada")
    fill(cluster, quota)
    take_the_reserve(lake, cluster, quota, FOR_DROPS)
    for statement in ["DROP SCHEMA shop CASCADE", "CREATE SCHEMA shop", "UNDROP TABLE shop.sales"]:
        db.execute(statement)
    assert rows(db, "shop.sales") == [(1,)]
    for statement in ["REVOKE READ ON large FROM ada", "REVOKE staff FROM ada", "ALTER USER ada PASSWORD 'q'"]:
        db.execute(statement)
    for statement in ["GRANT READ ON large TO ada", "GRANT staff TO ada", "CREATE USER bob PASSWORD 'p'"]:
        assert sqlstate(db, statement) == "53100"
    db.execute("DROP USER ada")


@pytest.mark.parametrize("block", [16 << 10, 64 << 10])
def test_a_drop_frees_a_store_after_many_new_schemas(lake, make_cluster, block):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster, block=block)
    large = files(lake)
    fill(cluster, quota)
    with cluster.connect() as db:
        for number in range(100):
            if outcome(db, f"CREATE SCHEMA job_{number}"):
                break
    cluster.sql("DROP TABLE large")
    wait_until(lambda: not large & files(lake), "room")


def test_a_drop_frees_a_store_after_many_drops_that_free_nothing(lake, make_cluster):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster, block=16 << 10)
    large = files(lake)
    tables = [f"job_{number}" for number in range(200)]
    cluster.sql(";".join(f"CREATE TABLE {table} (n INT)" for table in tables))
    fill(cluster, quota)
    with cluster.connect() as db:
        for table in tables:
            if refusal := outcome(db, f"DROP TABLE {table}"):
                assert refusal == "53100"
                break
    cluster.sql("DROP TABLE large")
    wait_until(lambda: not large & files(lake), "room")


class FullAtALargeSlot(Quota):
    """Once armed, it is full from the first slot of a megabyte on. If it filled earlier, a round of collection could
    find that out first, and the store would be known to be full."""

    is_armed = False

    def __call__(self, request):
        if self.is_armed and "/meta/log/" in request.path and len(request.body) > 1 << 20:
            self.is_armed = False
            self.fill_at_once()
        return super().__call__(request)


@pytest.mark.parametrize("is_known_full", [True, pytest.param(False, marks=open_bug(4003))])
def test_a_drop_frees_a_store_after_a_commit_that_is_larger_than_the_reserve(lake, make_cluster, is_known_full):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster, kind=FullAtALargeSlot)
    large, writer = files(lake), cluster.connect()
    writer.execute("BEGIN; CREATE TABLE late AS SELECT 1")
    for number in range(12):
        writer.execute(f"CREATE VIEW long_{number} AS SELECT '{os.urandom(300_000).hex()}' AS a")
    if is_known_full:
        fill(cluster, quota)
    else:
        quota.is_armed = True
    assert outcome(writer, "COMMIT") == ("53100" if is_known_full else "40003")
    try:
        code = outcome(cluster.connect(), "DROP TABLE large")
        if code:  # The large slot holds up all later ones.
            assert code == "40003"
            add_room(cluster.connect(), quota)
            assert cluster.sql("FROM late") == [(1,)]
            cluster.sql("DROP TABLE IF EXISTS large")
        wait_until(lambda: not large & files(lake), "room")
    finally:
        quota.limit = float("inf")
    require_success(code)


def test_a_store_that_is_slow_to_write_is_not_taken_for_full(lake, make_cluster):
    cluster = make_cluster(workers=1, gc_interval="10m", **lake.cluster_options() | {"store": "s3://lake/database"})
    wait_until(lambda: len(lake.bucket.list("database/meta/reserve")) == RESERVE_OBJECTS, "the whole reserve")
    lake.intercept = lambda request: time.sleep(6) if request.method == "PUT" else None
    code = outcome(cluster.connect(), "CREATE TABLE t (n INT)")
    left = len(lake.bucket.list("database/meta/reserve"))
    lake.intercept = lambda request: None
    assert (code, left) == (None, RESERVE_OBJECTS)


@pytest.mark.parametrize(
    "answer",
    [
        failure(503, "SlowDown"),
        failure(429, "QuotaExceeded"),
        failure(500, "InternalError"),
        failure(403, "AccessDenied"),
    ],
    ids=["503", "429", "500", "403"],
)
def test_no_other_answer_is_taken_for_a_full_store(lake, make_cluster, answer):
    cluster = make_cluster(workers=1, **lake.cluster_options() | {"store": "s3://lake/database"})
    wait_until(lambda: len(lake.bucket.list("database/meta/reserve")) == RESERVE_OBJECTS, "the whole reserve")
    db = cluster.connect()
    lake.intercept = lambda request: answer if request.method == "PUT" else None
    code = outcome(db, "CREATE TABLE t (n INT)")
    left = len(lake.bucket.list("database/meta/reserve"))
    lake.intercept = lambda request: None
    assert (code, left) == ("40003", RESERVE_OBJECTS)
    assert outcome(db, "CREATE TABLE u AS SELECT 1") is None


def test_a_file_that_the_store_has_no_room_for_is_refused_by_that_name(lake, make_cluster):
    db = make_cluster(workers=1, **lake.cluster_options() | {"store": "s3://lake/database"}).connect()
    lake.intercept = lambda request: FULL if request.method == "PUT" and "/data/" in request.path else None
    for rows_given in ("SELECT 1", "SELECT hash(range) FROM range(300000)"):
        with pytest.raises(psycopg.errors.DiskFull, match="the object store is full"):
            db.execute(f"CREATE TABLE t AS {rows_given}")


@open_bug(3942)
def test_changes_of_retention_leave_room_for_a_drop(lake, make_cluster):
    cluster, quota, _ = start_with_a_large_table(lake, make_cluster, block=64 << 10)
    large = files(lake)
    cluster.sql("CREATE TABLE other (n INT)")
    fill(cluster, quota)
    take_the_reserve(lake, cluster, quota, FOR_FREEING)
    with cluster.connect() as db:
        for days in range(20, 0, -1):
            if outcome(db, f"ALTER TABLE other SET (retention = '{days}d')"):
                break
        code = outcome(db, "DROP TABLE large")
        assert code in (None, "40003")
        add_room(db, quota)
        db.execute("DROP TABLE IF EXISTS large")
    wait_until(lambda: not large & files(lake), "room")
    require_success(code)
