"""The query history stays complete, and what was deleted from it stays gone, whatever the nodes and the store do."""

import contextlib
import itertools
import re
import subprocess
import time

import psutil
import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.intercepted_lake import InterceptedLake, failure
from tests.support.metrics import count
from tests.support.sessions import sqlstate
from tests.support.stored_texts import findings, unpacked

CLUSTER_OPTIONS = {"workers": 1}
MARKS = "SELECT sql FROM sys.query_history WHERE starts_with(sql, 'SELECT ''mark') ORDER BY started_at"
DELETE = "DELETE FROM sys.query_history WHERE contains(sql, %s)"
names = itertools.count()


@pytest.fixture
def lake(cluster):
    with contextlib.closing(InterceptedLake(cluster)) as intercepted:
        yield intercepted


@pytest.fixture
def prefix():
    return f"audited{next(names)}"


@pytest.fixture
def start(lake, make_cluster, prefix):
    """Starts a cluster whose requests to its store pass `lake.intercept`."""
    return lambda **options: make_cluster(
        **lake.cluster_options() | {"store": f"s3://lake/{prefix}", "workers": 1} | options
    )


def mark(cluster, *numbers, coordinator=0):
    with cluster.connect(coordinator) as db:
        for number in numbers:
            db.execute(f"SELECT 'mark {number}'")


def marks(cluster):
    return [int(re.search(r"\d+", sql)[0]) for (sql,) in cluster.sql(MARKS)]


def error_of_reading(cluster):
    with pytest.raises(psycopg.Error) as caught:
        marks(cluster)
    return caught.value.sqlstate, str(caught.value)


def saves(request, text):
    return request.method == "PUT" and "/meta/history/" in request.path and text.encode() in unpacked(request.body)


def segment_with(bucket, prefix, text):
    stored = bucket.contents(f"{prefix}/meta/history/")
    return next((key, content) for key, content in stored.items() if text.encode() in unpacked(content))


@contextlib.contextmanager
def restarted(cluster, name, old, new):
    """Runs the node's own command with one text replaced, in the node's place."""
    command = psutil.Process(cluster.node(name).pid).cmdline()
    assert any(old in word for word in command)
    cluster.stop_node(name)
    lock = command.index("--lock-file")
    changed = [word.replace(old, new) for word in command[:lock] + command[lock + 2 :]]
    with subprocess.Popen(changed, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


def patiently(probe):
    def attempt():
        with contextlib.suppress(psycopg.OperationalError):
            return [probe()]

    return wait_until(attempt, "an answer")[0]


def test_a_coordinator_saves_nothing_into_a_store_that_has_got_another_database(lake, start, prefix):
    audited = start()
    mark(audited, 1)
    assert marks(audited) == [1]
    other_name = 200, [], b"1 " + b"0" * 32
    lake.intercept = lambda request: other_name if request.path.endswith("/meta/database-id") else None
    mark(audited, 2)
    assert error_of_reading(audited)[0] == "57P03"
    audited.stop_node("coordinator-0")
    assert not any(findings(lake.bucket, f"{prefix}/meta/history", "mark 2"))


def test_a_coordinator_with_a_mistyped_prefix_leaves_that_store_alone(lake, start, prefix):
    audited, other = start(), start(store=f"s3://lake/{prefix}-test", query_history="1s")
    mark(audited, 1)
    audited.down()
    changes = []

    def note(request):
        if request.method != "GET" and f"{prefix}/".encode() in request.path.encode() + request.body:
            changes.append(request.path)

    lake.intercept = note
    with restarted(other, "coordinator-0", f"{prefix}-test", prefix):
        time.sleep(12)  # Nothing shows that a coordinator has passed the time of its first save and sweep.
    assert changes == []
    assert marks(audited.up()) == [1]


def test_one_coordinators_short_flag_expires_only_its_own_statements(lake, start, prefix):
    audited = start(coordinators=2, query_history="7d", gc_interval="200ms")
    mark(audited, 1)
    mark(audited, 2, coordinator=1)
    with restarted(audited, "coordinator-1", "7d", "3s"):
        patiently(lambda: mark(audited, 3, coordinator=1))
        with audited.connect(1) as db:
            # Each deletion also removes what has expired.
            wait_until(lambda: db.execute(DELETE, ["nothing"]) and marks(audited) == [1, 2], "the expiry")
    assert not any(findings(lake.bucket, f"{prefix}/meta/history", "mark 3"))


def test_statements_expire_by_themselves(lake, start, prefix):
    audited = start(query_history="5s", gc_interval="200ms")
    mark(audited, 1)
    wait_until(lambda: any(findings(lake.bucket, f"{prefix}/meta/history", "mark 1")), "the save")
    wait_until(lambda: not any(findings(lake.bucket, f"{prefix}/meta/history", "mark 1")), "the sweep")
    assert marks(audited) == []


def test_down_saves_what_ended_before_it_and_what_it_cuts_off(make_cluster):
    audited = make_cluster(workers=1, coordinators=2)
    with contextlib.closing(audited.connect(1, autocommit=False)) as idle:
        idle.execute("SELECT 'mark 1'")
        mark(audited, 2, coordinator=1)
        audited.down()
    # The second coordinator has closed its lease, so nobody waits for it.
    assert marks(audited.up(coordinators=1)) == [1, 2]


def test_a_stop_waits_for_a_slow_store(lake, start):
    audited = start()
    mark(audited, 1, 2)
    lake.intercept = lambda request: time.sleep(0.6) if "/meta/history" in request.path else None
    audited.stop_node("coordinator-0")
    lake.intercept = lambda _: None
    audited.start_node("coordinator-0")
    assert marks(audited) == [1, 2]


def test_a_store_that_ignores_if_match_on_writes_keeps_the_history(lake, start, prefix):
    conditional = []

    def ignore_the_condition(request):
        if request.method == "PUT" and request.headers.pop("If-Match", None):
            conditional.append(request.path)

    lake.intercept = ignore_the_condition
    audited = start(coordinators=2)
    for number in range(4):
        mark(audited, number, coordinator=number % 2)
        assert marks(audited) == list(range(number + 1))
    audited.sql(DELETE, ["mark 1"])
    assert not any(findings(lake.bucket, f"{prefix}/meta/history", "mark 1"))
    audited.down()
    assert (marks(audited.up()), conditional) == ([0, 2, 3], [])


def test_no_answer_rests_on_a_listing(lake, start):
    audited = start(coordinators=2)
    mark(audited, 1)
    mark(audited, 2, 3, coordinator=1)
    assert marks(audited) == [1, 2, 3]
    nothing = 200, [], b"<ListBucketResult></ListBucketResult>"
    lake.intercept = lambda request: nothing if re.search(r"prefix=[^&]*history", request.path) else None
    with audited.connect() as db:
        assert db.execute(DELETE, ["mark 2"]).rowcount == 1
    assert marks(audited) == [1, 3]


@pytest.mark.parametrize("place", [0, -1])
def test_a_damaged_segment_is_named_and_stops_no_later_save(lake, start, prefix, place):
    audited = start()
    mark(audited, 1)
    assert marks(audited) == [1]
    key, content = segment_with(lake.bucket, prefix, "mark 1")
    damaged = bytearray(content)
    damaged[place] ^= 16
    lake.put(key, bytes(damaged))
    mark(audited, 2)
    code, message = error_of_reading(audited)
    assert (code, key.removeprefix(f"{prefix}/") in message) == ("XX001", True)
    audited.down()
    lake.bucket.delete(key)
    assert marks(audited.up()) == [2]


def test_a_missing_segment_is_named_until_it_is_back_or_given_up(lake, start, prefix):
    audited = start()
    mark(audited, 1)
    assert marks(audited) == [1]
    key, content = segment_with(lake.bucket, prefix, "mark 1")
    lake.bucket.delete(key)
    mark(audited, 2)
    code, message = error_of_reading(audited)
    assert (code, key.removeprefix(f"{prefix}/") in message) == ("XX001", True)
    lake.put(key, content)
    assert marks(audited) == [1, 2]
    lake.put(key, "lost\n")
    mark(audited, 3)
    assert marks(audited) == [2, 3]


def test_a_segment_that_the_store_refuses_holds_up_no_later_statement(lake, start, prefix):
    audited = start()
    mark(audited, 1)
    assert marks(audited) == [1]
    key, _ = segment_with(lake.bucket, prefix, "mark 1")
    segment = key.rpartition("/")[0]

    def refuse(sent):
        return failure(403, "AccessDenied") if sent.method == "PUT" and segment in sent.path else None

    lake.intercept = refuse
    mark(audited, 2)
    assert patiently(lambda: marks(audited)) == [1, 2]


@pytest.mark.parametrize("lands", ["before", "after"])
def test_a_save_that_failed_and_lands_late_neither_doubles_nor_brings_back_a_statement(lake, start, prefix, lands):
    audited, held, landed = start(), [], []

    def hold_the_first(request):
        if not held and saves(request, "mark 1"):
            held.append(request)
            if lands == "before":
                landed.append(lake.forward(request)[0])
            return failure(403, "AccessDenied")

    lake.intercept = hold_the_first
    mark(audited, 1, 2)
    assert patiently(lambda: marks(audited)) == [1, 2]
    assert landed == ([200] if lands == "before" else [])
    with audited.connect() as db:
        assert db.execute(DELETE, ["mark 1"]).rowcount == 1
    assert lake.forward(held[0])[0] == 412
    assert marks(audited) == [2]
    assert not any(findings(lake.bucket, f"{prefix}/meta/history", "mark 1"))


def test_a_paused_coordinator_is_waited_for_while_its_lease_is_open(make_cluster):
    audited = make_cluster(workers=1, coordinators=2)
    mark(audited, 1, coordinator=1)
    audited.pause("coordinator-1")

    def has_dropped_out():
        return audited.sql("SELECT count(*) FROM sys.queries")

    patiently(has_dropped_out)
    with audited.connect() as db:
        assert sqlstate(db, "DELETE FROM sys.query_history") == "57P03"
    audited.resume("coordinator-1")
    assert patiently(lambda: marks(audited)) == [1]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_coordinator_that_wakes_without_its_lease_drops_its_statements_only_after_a_deletion(
    lake, start, prefix, is_deleted
):
    audited, held = start(coordinators=2, lease_timeout="3s", gc_interval="200ms"), []

    def hold(request):
        if saves(request, "mark 1"):
            held.append(request)
            return failure(503, "SlowDown")

    lake.intercept = hold
    mark(audited, 1, coordinator=1)
    wait_until(lambda: held, "a save")
    audited.pause("coordinator-1")
    assert patiently(lambda: marks(audited)) == []
    if is_deleted:
        audited.sql(DELETE, ["mark 1"])
        for request in list(held):
            lake.forward(request)
        assert marks(audited) == []
        audited.sql(DELETE, ["nothing"])  # It sweeps, as each coordinator does once an hour.
        assert not any(findings(lake.bucket, f"{prefix}/meta/history", "mark 1"))
    lake.intercept = lambda _: None
    audited.resume("coordinator-1")
    wait_until(lambda: count(audited, "query_history_dropped" if is_deleted else "query_history_saved") > 0, "it")
    patiently(lambda: mark(audited, 2, coordinator=1))
    wait_until(lambda: patiently(lambda: marks(audited)) == ([2] if is_deleted else [1, 2]), "its next save")
    assert any(findings(lake.bucket, f"{prefix}/meta/history", "mark 1")) != is_deleted


class StillThereError(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=StillThereError, reason="bug 7404")
def test_a_deletion_reaches_a_statement_that_a_crash_has_left_only_in_the_folder(lake, start):
    audited = start()
    lake.intercept = lambda request: failure(403, "AccessDenied") if saves(request, "mark 1") else None
    mark(audited, 1)
    folder = audited.dir / "coordinator-0" / "data"
    wait_until(lambda: any(b"mark 1" in file.read_bytes() for file in folder.glob("queries*")), "the folder's copy")
    audited.kill("coordinator-0")
    audited.start_node("coordinator-0")
    patiently(lambda: audited.sql(DELETE, ["mark 1"]))
    if audited.sql("SELECT sql FROM sys.queries WHERE contains(sql, %s)", ["mark 1"]):
        raise StillThereError
