"""A store that is slow, away or takes no writes holds up only what needs it."""

import contextlib
import math
import re
import subprocess
import threading
import time

import psycopg
import pytest

from tests.integration.versions.test_clock_steps import clock_that_is_ahead
from tests.support.cluster import wait_until
from tests.support.intercepted_lake import InterceptedLake, failure
from tests.support.sessions import sqlstate
from tools.local_cluster import default_binary, to_flags

CLUSTER_OPTIONS = {"workers": 1}


@pytest.fixture
def lake(cluster):
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        yield lake


@pytest.fixture
def options(lake, request):
    places = {"copy_from": None, "copy_to": None, "store": f"s3://lake/{request.node.name}"}
    return lake.cluster_options() | places | {"workers": 1}


def test_a_suspended_warehouse_resumes_without_the_log(make_cluster, lake, options):
    own = make_cluster(**options)
    db = own.connect()
    db.execute("CREATE TABLE sales AS SELECT range AS amount FROM range(1001)")
    db.execute("ALTER WAREHOUSE main SET SUSPEND_AFTER = '1s'")

    def is_suspended():
        return db.execute("SELECT count(*) FROM sys.workers").fetchone() == (0,)

    wait_until(is_suspended, "a suspension")
    lake.intercept = lambda request: None if request.method == "GET" else failure(403, "AccessDenied")
    assert db.execute("SELECT sum(amount) FROM sales WHERE amount % 2 = 0").fetchone() == (250500,)
    wait_until(is_suspended, "its worker to leave again")
    lake.intercept = lambda request: None
    assert db.execute("SELECT sum(amount) FROM sales WHERE amount % 2 = 1").fetchone() == (250000,)


def test_a_warm_query_does_not_wait_for_a_sorted_copys_order(make_cluster, lake, options):
    query = "SELECT sum(amount) FROM sales JOIN products USING (product) WHERE supplier = 3"
    own = make_cluster(coordinators=2, **options)
    first, second = own.connect(0), own.connect(1, options="-c result_reuse=off")
    first.execute("CREATE TABLE sales AS SELECT range % 1000 AS product, range AS amount FROM range(400000)")
    first.execute("CREATE TABLE products AS SELECT range AS product, range % 50 AS supplier FROM range(1000)")
    first.execute(
        "CREATE SORTED COPY c AS SELECT product, amount FROM sales JOIN products USING (product) ORDER BY supplier"
    )
    first.execute("OPTIMIZE sales")
    second.execute("SET derived_files = off")
    expected = first.execute(query).fetchall()  # Now the copy is warm, and next the table.
    assert second.execute(query).fetchall() == expected
    second.execute("SET derived_files = on; SET statement_timeout = '25s'")  # The store's retries take 30 s.
    is_back = threading.Event()

    def hold_reads(request):
        if request.method == "GET" and "/data/" in request.path:
            is_back.wait()

    lake.intercept = hold_reads
    try:
        assert [second.execute(query).fetchall() for _ in range(2)] == [expected] * 2
    finally:
        is_back.set()
    wait_until(lambda: "Served by" in str(second.execute(f"EXPLAIN {query}").fetchall()), "the copy to serve")


def test_a_refused_read_is_no_damage_to_a_summary(make_cluster, lake, options):
    own = make_cluster(**options)
    db = own.connect(options="-c result_reuse=off")
    db.execute("CREATE TABLE sales AS SELECT range % 10 AS shop, range AS amount FROM range(400000)")
    db.execute("CREATE SUMMARY s AS SELECT shop, sum(amount) FROM sales GROUP BY shop")
    db.execute("OPTIMIZE sales")
    [(objects,)] = db.execute("SELECT object_keys FROM sys.derived").fetchall()
    own.empty_caches()
    refused = []

    def refuse(request):
        if request.method == "GET" and request.path.endswith(tuple(objects)):
            refused.append(request)
            return failure(403, "AccessDenied")

    lake.intercept = refuse
    assert len(own.sql("SELECT shop, sum(amount) FROM sales GROUP BY shop")) == 10
    assert refused
    lake.intercept = lambda request: None
    own.sql("OPTIMIZE sales")
    assert own.sql("SELECT object_keys FROM sys.derived") == [(objects,)]


def test_a_backup_waits_for_a_slow_store(make_cluster, lake, options):
    own = make_cluster(**options)
    own.sql("CREATE TABLE t AS SELECT 1 AS a")
    slow_until = time.monotonic() + 24  # Two pins wait for 20 s.
    lake.intercept = lambda request: time.sleep(4.5 if time.monotonic() < slow_until else 0)
    own.varve("backup", "--to", "s3://backups/slow")


def test_strangers_that_speak_as_replicas_hold_up_nothing(hosts):
    """They stand for replaced replicas that have lost the store, and still know the address of one that was kept."""
    hosts.start("store", "store", listen=f"{hosts.host(1)}:9000", store_latency_ms=27)
    for index in range(3):
        hosts.start("meta", f"meta-{index}", index=index)
    hosts.start_coordinator()
    hosts.await_workers([])
    theirs = ",".join(f"{hosts.host(number)}:7400" for number in (10, 14, 15))
    for index in (1, 2):
        hosts.start("meta", f"stranger-{index}", index=index, replicas=theirs, store="s3://bucket/other")
    wait_until(lambda: len(re.findall("speaks as replica|has another store", hosts.log("meta-0"))) >= 2, "them to meet")
    hosts.kill("meta-2")
    with hosts.connect() as db:
        for number in range(40):
            db.execute(f"CREATE TABLE t{number} (a INT)")
    assert hosts.processes["meta-0"].poll() is None
    assert "has another store" not in hosts.log("meta-0")


def test_a_databases_first_worker_starts_in_a_store_that_takes_no_writes(make_cluster, lake, options):
    """A restored database has had no worker, and a suspended warehouse asks for none."""
    old = make_cluster(**options)
    old.sql("CREATE TABLE sales AS SELECT range AS amount FROM range(1001)")
    old.sql("ALTER WAREHOUSE main SET SUSPEND_AFTER = '1s'")
    wait_until(lambda: old.sql("SELECT size FROM sys.warehouses") == [(0,)], "a suspension")
    old.varve("backup", "--to", "s3://backups/suspended")
    place = {"store": "s3://lake/restored", "store_endpoint": options["store_endpoint"]}
    flags = place | {"from": "s3://backups/suspended", "store_keys_file": lake.bucket.keys_file}
    subprocess.run([default_binary(), "restore", *to_flags(flags)], check=True)

    own = make_cluster(**options | place | {"workers": None})
    own.sql("CREATE VIEW even AS FROM sales WHERE amount % 2 = 0")
    assert own.nodes("worker") == []
    lake.intercept = lambda request: None if request.method == "GET" else failure(403, "AccessDenied")
    assert own.sql("SELECT sum(amount) FROM even") == [(250500,)]


def stamp_of(slot):
    """In microseconds. It begins the batch, which follows the checksum, number, previous hash and proposer."""
    varint = rb"[\x80-\xff]*[\x00-\x7f]"
    found = re.match(rb".{9}\x08%b\x11.{8}(?:\x18.)?\x2a%b\x08(%b)" % (varint, varint, varint), slot, re.DOTALL)
    return sum((byte & 0x7F) << (7 * place) for place, byte in enumerate(found[1]))


@pytest.mark.parametrize(("folder", "status"), [("log", 503), ("log", 403), ("acknowledged", 503)])
def test_a_time_in_an_outage_gives_what_a_read_then_gave(make_cluster, lake, options, folder, status):
    own = make_cluster(**options | {"store": f"s3://lake/outage-{folder}-{status}"})
    db, writer = own.connect(), own.connect()
    db.execute("CREATE TABLE t AS SELECT 1 AS n")
    writer.execute("BEGIN; INSERT INTO t VALUES (2); CREATE TABLE on_its_way (n INT)")
    tries, read_at = set(), math.inf

    def refuse_the_commit(request):
        if request.method != "PUT":
            return None
        is_slot = "/meta/log/" in request.path
        if is_slot and b"on_its_way" in request.body:
            tries.add(request.body)
        # The outage outlasts each try that was on its way during the read.
        is_over = stamp_of(request.body) > read_at if is_slot else read_at < math.inf
        if tries and f"/meta/{folder}/" in request.path and not is_over:
            return failure(status, "Refused")

    lake.intercept = refuse_the_commit
    writer.pgconn.send_query(b"COMMIT")
    wait_until(lambda: len(tries) >= (3 if folder == "log" else 1), "a try for each replica that could step in")
    count, moment, counted_at = db.execute("SELECT count(*), now()::text, epoch_us(now()) FROM t").fetchone()
    if folder == "acknowledged":
        time.sleep(2)  # Only an outage of over 1.5 s puts its times in doubt, but then even the earliest.
    read_at = counted_at
    wait_until(lambda: db.execute("SELECT count(*) FROM t").fetchone() == (2,), "the commit")
    at_that_time = f"SELECT count(*) FROM t AT (TIMESTAMP => '{moment}')"
    if folder == "log":
        assert db.execute(at_that_time).fetchone() == (count,)
        return
    # The store has taken the slot with its early time, so the log can only refuse the times of the outage.
    for _ in range(2):
        with own.connect() as db:
            with pytest.raises(psycopg.errors.InvalidParameterValue, match="may have missed the commit"):
                db.execute(at_that_time)
            assert sqlstate(db, f"RESTORE TABLE t TO TIMESTAMP '{moment}'") == "22023"
            (listed,) = db.execute("SELECT max(committed_at)::text FROM sys.history").fetchone()
            for exact in (f"'{listed}'", "now()"):
                assert db.execute(f"SELECT count(*) FROM t AT (TIMESTAMP => {exact})").fetchone() == (2,)
        own.kill_all()
        own.up()


def test_a_time_in_an_outage_gives_what_a_read_gave_after_the_clock_went_back(make_cluster, lake, options, tmp_path):
    stepped = tmp_path / "stepped"
    stepped.touch()
    env = options["env"] | clock_that_is_ahead(3, while_exists=stepped)
    own = make_cluster(**options | {"store": "s3://lake/outage-step", "env": env, "gc_interval": "1h"})
    db, writer = own.connect(), own.connect()
    db.execute("CREATE TABLE t AS SELECT 1 AS n")
    writer.execute("BEGIN; INSERT INTO t VALUES (2)")
    tries, read_at = [], math.inf

    def refuse_slots(request):
        if request.method == "PUT" and "/meta/log/" in request.path and not is_over():
            tries.append(time.monotonic())
            return failure(503, "Refused")

    def is_over():
        return time.monotonic() > read_at + 1

    lake.intercept = refuse_slots
    writer.pgconn.send_query(b"COMMIT")
    wait_until(lambda: tries and tries[-1] > tries[0] + 3, "each replica to step in")
    stepped.unlink()
    time.sleep(4)  # The clock passes its reading from before the step.
    count, moment = db.execute("SELECT count(*), now()::text FROM t").fetchone()
    read_at = time.monotonic()
    wait_until(lambda: db.execute("SELECT count(*) FROM t").fetchone() == (2,), "the commit")
    # A time that the clock may have shown twice can be refused.
    with contextlib.suppress(psycopg.errors.InvalidParameterValue):
        assert db.execute(f"SELECT count(*) FROM t AT (TIMESTAMP => '{moment}')").fetchone() == (count,)
