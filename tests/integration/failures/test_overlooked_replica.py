"""The store is put back from a copy of a running one, and one replica is not started again with the others."""

import contextlib
import re
import signal
import threading
import time

import pytest

from tests.support.cluster import wait_until
from tests.support.intercepted_lake import InterceptedLake, failure
from tools.local_cluster import is_stopped


@pytest.fixture
def lake(make_cluster, hosts):
    """Only the overlooked replica goes through its proxy."""
    with contextlib.closing(InterceptedLake(make_cluster(workers=1))) as lake:
        bucket = lake.bucket
        hosts.cluster |= {
            "store": "s3://lake/db",
            "store_endpoint": bucket.endpoint,
            "store_keys_file": bucket.keys_file,
        }
        yield lake


def start(hosts, replicas, **flags):
    for index in replicas:
        hosts.start("meta", f"meta-{index}", index=index, **flags)
    hosts.start_coordinator()
    hosts.start("worker", "w", name="w", listen=f"{hosts.host(30)}:0", worker_threads=2, worker_memory="512MB")
    hosts.await_workers(["w"])


def start_overlooked(hosts, lake, index, **flags):
    hosts.start("meta", f"meta-{index}", index=index, store_endpoint=lake.cluster_options()["store_endpoint"], **flags)
    wait_until(lambda: lake.bucket.list(f"db/meta/replicas/{index}-"), "its witness")


def await_reserve(lake):
    """A new store's reserve is filled beside the first commits. A pause could catch one of those uploads half sent."""
    requests = [time.monotonic()]

    def note(request):
        if "/meta/reserve" in request.path:
            requests.append(time.monotonic())

    # Another replica may have written the last object first.
    lake.intercept = note
    wait_until(lambda: lake.bucket.list("db/meta/reserve-15") and time.monotonic() > requests[-1] + 2, "the reserve")


def take_copy(hosts, lake):
    with paused(*hosts.processes.values()):
        lasting = [key for key in lake.bucket.list("db/") if not re.search(r"replicas/.*\.", key)]  # Not probes.
        return {key: lake.bucket.request("GET", key) for key in lasting}


def put_back(lake, copy):
    for key in lake.bucket.list("db/"):
        if key not in copy:
            lake.bucket.delete(key)
    for key, content in copy.items():
        lake.put(key, content)


@contextlib.contextmanager
def paused(*processes):
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: all(is_stopped(process.pid) for process in processes), "a pause")
        yield
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)


def last_slot(lake):
    return max(lake.bucket.list("db/meta/acknowledged/"))


def test_new_nodes_take_no_slot_from_it_before_it_has_noticed(hosts, lake):
    start_overlooked(hosts, lake, 2)
    start(hosts, [0, 1])
    hosts.sql("CREATE TABLE t AS SELECT 1 AS a")
    copy = take_copy(hosts, lake)
    hosts.sql("DELETE FROM t")
    hosts.kill("meta-1")  # So that it must have the next slots.
    for number in range(10):
        hosts.sql(f"CREATE OR REPLACE VIEW v AS SELECT {number}")

    is_held, may_notice = threading.Event(), threading.Event()

    def hold_its_look(request):
        if "take-overs" in request.path:
            is_held.set()
            may_notice.wait()

    lake.intercept = hold_its_look
    try:
        wait_until(is_held.is_set, "its next look at the store")
        hosts.kill("meta-0", "coordinator", "w")
        put_back(lake, copy)
        for index in (0, 1):
            hosts.start("meta", f"meta-{index}", index=index)
        start(hosts, [])
        assert hosts.sql("FROM t") == [(1,)]
        hosts.sql("INSERT INTO t VALUES (2)")
    finally:
        may_notice.set()
    hosts.kill(*hosts.processes)
    start(hosts, [0, 1, 2])
    assert hosts.sql("FROM t ORDER BY a") == [(1,), (2,)]


def test_it_deletes_nothing_once_the_new_history_has_passed_its_own(hosts, lake):
    quick = {"retention": "1s", "gc_interval": "1s"}
    start_overlooked(hosts, lake, 0, **quick)
    start(hosts, [1, 2], **quick)
    hosts.sql("CREATE TABLE t AS SELECT 1 AS a")
    copy = take_copy(hosts, lake)
    [file] = lake.bucket.list("db/data/")
    is_cut_off = threading.Event()

    def cut_off_at_the_deletion(request):
        if request.method == "POST" and file.encode() in request.body:
            is_cut_off.set()
        return failure(403, "AccessDenied") if is_cut_off.is_set() else None

    lake.intercept = cut_off_at_the_deletion
    hosts.sql("DROP TABLE t")
    wait_until(is_cut_off.is_set, "the deletion")
    overlooked = hosts.processes["meta-0"]
    with paused(overlooked):
        hosts.kill("meta-1", "meta-2", "coordinator", "w")
        old_end = last_slot(lake)
        put_back(lake, copy)
        start(hosts, [1, 2], **quick)
        while last_slot(lake) <= old_end:
            hosts.sql("CREATE OR REPLACE VIEW v AS SELECT 1")
        hosts.kill("meta-1", "meta-2", "coordinator", "w")  # Or they would tell it.
    lake.intercept = lambda request: None
    wait_until(lambda: overlooked.poll() is not None or not lake.bucket.list(file), "its end")
    assert lake.bucket.list(file)
    assert "no longer has" in hosts.log("meta-0")


@pytest.mark.parametrize("is_closed", [False, True], ids=["answered", "closed"])
@pytest.mark.parametrize("step", ["/meta/log/", "/meta/acknowledged/"], ids=["slot", "seal"])
def test_it_writes_nothing_when_it_wakes_within_a_commit(hosts, lake, step, is_closed):
    start_overlooked(hosts, lake, 0)
    start(hosts, [1, 2])
    await_reserve(lake)
    overlooked, is_paused = hosts.processes["meta-0"], threading.Event()

    def pause_before_the_answer(request):
        if request.method != "PUT" or step not in request.path or is_paused.is_set():
            return None
        answer = lake.forward(request)
        overlooked.send_signal(signal.SIGSTOP)
        wait_until(lambda: is_stopped(overlooked.pid), "a pause")
        is_paused.set()
        if is_closed:
            raise ConnectionAbortedError  # libcurl then repeats the request by itself.
        return answer if step == "/meta/log/" else failure(500, "InternalError")

    lake.intercept = pause_before_the_answer
    while not is_paused.is_set():
        hosts.sql("CREATE OR REPLACE VIEW v AS SELECT 1")
    hosts.kill("meta-1", "meta-2", "coordinator", "w")
    time.sleep(5)  # For which a check counts.
    put_back(lake, {})
    overlooked.send_signal(signal.SIGCONT)
    assert overlooked.wait(timeout=60) != 0
    assert lake.bucket.list("db/") == []


@pytest.mark.parametrize("is_closed", [False, True], ids=["answered", "closed"])
def test_it_writes_nothing_when_it_wakes_within_a_write_of_the_reserve(hosts, lake, is_closed):
    has_started, is_paused = threading.Event(), threading.Event()

    def pause_before_the_answer(request):
        if "reserve" not in request.path or is_paused.is_set():
            return None
        if request.method == "GET" and has_started.is_set():
            lake.bucket.delete("db/meta/reserve-15")  # So it has one to write, even if others have filled the reserve.
            return None
        if request.method == "PUT":
            overlooked.send_signal(signal.SIGSTOP)
            wait_until(lambda: is_stopped(overlooked.pid), "a pause")
            is_paused.set()
            if is_closed:
                raise ConnectionAbortedError
        return failure(500, "InternalError")

    def commit_and_look():
        hosts.sql("CREATE OR REPLACE VIEW v AS SELECT 1")
        return is_paused.is_set()

    lake.intercept = pause_before_the_answer
    start_overlooked(hosts, lake, 0)
    overlooked = hosts.processes["meta-0"]
    start(hosts, [1, 2])
    has_started.set()
    wait_until(commit_and_look, "its write of the reserve")
    hosts.kill("meta-1", "meta-2", "coordinator", "w")
    time.sleep(5)  # For which a check counts.
    put_back(lake, {})
    overlooked.send_signal(signal.SIGCONT)
    assert overlooked.wait(timeout=60) != 0
    assert lake.bucket.list("db/") == []


def test_it_writes_nothing_when_it_wakes_within_the_last_check_of_a_slow_store(hosts, lake):
    start_overlooked(hosts, lake, 0)
    start(hosts, [1, 2])
    await_reserve(lake)
    overlooked, is_paused = hosts.processes["meta-0"], threading.Event()
    asked, listings, answers = [], [], []

    def slow_checks(request):
        """Each check of the witness takes longer than it counts. The fifth is the last before the slot's PUT."""
        if "take-overs" in request.path:  # Which keeps the checks of each second away.
            listings.append(request)
            return failure(500, "InternalError")
        if request.method != "GET" or "/meta/replicas/0-" not in request.path or len(listings) < 2:
            return None
        asked.append(time.monotonic())
        if asked[-1] - asked[0] < 5 and len(answers) < 4:
            return failure(500, "InternalError")
        asked.clear()
        answers.append(lake.forward(request))
        if len(answers) == 5:
            overlooked.send_signal(signal.SIGSTOP)
            wait_until(lambda: is_stopped(overlooked.pid), "a pause")
            is_paused.set()
        return answers[-1]

    lake.intercept = slow_checks
    wait_until(lambda: len(listings) >= 2, "its listing to fail")
    while not asked and not answers:
        hosts.sql("CREATE OR REPLACE VIEW v AS SELECT 1")
    wait_until(is_paused.is_set, "the last check")
    hosts.kill("meta-1", "meta-2", "coordinator", "w")
    time.sleep(5)  # For which a check counts.
    put_back(lake, {})
    lake.intercept = lambda request: failure(500, "InternalError") if "take-overs" in request.path else None
    overlooked.send_signal(signal.SIGCONT)
    assert overlooked.wait(timeout=60) != 0
    assert lake.bucket.list("db/") == []
