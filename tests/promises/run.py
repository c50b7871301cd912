"""One run: clients and faults together, then a quiet end."""

import contextlib
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from random import Random
from xml.etree import ElementTree

from tests.promises.checker import STALL_S
from tests.promises.clients import Recorder, plain_rows
from tests.promises.faults import Faults
from tests.promises.grants import GUESTS
from tests.promises.hosts import BUCKET, PREFIX, Hosts
from tests.promises.jobs import JOBS, LASTING, User, shortfalls
from tests.support.derived_loss import spoil_derived
from tests.support.s3 import signed_request
from tools.local_cluster import wait_until

OVERTIME_S = 180


@dataclass
class OutsideCluster:
    dsns: list
    store_endpoint: str
    store_keys: dict


def repeat(user, job, think_s):
    with contextlib.closing(user):
        while not user.recorder.stopping.wait(think_s):
            getattr(user, job)()


def watch_for_stalls(recorder):
    """A starved machine is a fault too, but not one of Varve's."""
    while (start := time.time()) and not recorder.stopping.wait(0.1):
        if time.time() - start > STALL_S:
            recorder.add(kind="fault", name="stall", harmless=False, start=start, end=time.time())


def spoil_derived_files(cluster, user):
    with contextlib.closing(user):
        while user.rest(4):
            with user.recorded("control") as event:
                if keys := plain_rows(user.run("SELECT unnest(object_keys) FROM sys.derived")):
                    (key,) = user.random.choice(keys)
                    path = f"/{BUCKET}/{PREFIX}/{key}"
                    if spoil_derived(cluster.store_endpoint, path, cluster.store_keys, user.random):
                        event["spoilt"] = key


def await_coverage(user):
    """Sorting and building take a busy machine longer than a short run's faults do."""
    deadline = time.time() + OVERTIME_S
    while shortfalls(list(user.recorder.events)) and time.time() < deadline:
        user.note_coverage()
        time.sleep(0.5)


def stored_files(cluster):
    keys, parameters = set(), {"list-type": "2", "prefix": f"{PREFIX}/data/"}
    while True:
        reply = signed_request("GET", cluster.store_endpoint, f"/{BUCKET}", cluster.store_keys, parameters=parameters)
        page = ElementTree.fromstring(reply)
        keys |= {key.text.removeprefix(f"{PREFIX}/") for key in page.findall(".//{*}Key")}
        if not (token := page.findtext("{*}NextContinuationToken")):
            return keys
        parameters["continuation-token"] = token


def finish(cluster, user):
    """Every coordinator must commit and answer again, and the store must come to hold only the live files."""
    user.close()
    for coordinator in range(len(cluster.dsns)):
        served = bool(user.write(["insert", *user.draw_sales(10)]))
        user.coordinator = coordinator
        served &= user.control("ALTER WAREHOUSE main SET SIZE = 4", stay=True)
        served &= all(user.read([shape, 0, 9999, 5], stay=True) for shape in LASTING)
        user.recorder.add(kind="recovery", served=served)
    found = {"leaked": ["the store gave no listing"], "missing": [], "temporary": []}

    # Each may be missing, or have been written back just after its collection.
    spoilt = {event.get("spoilt") for event in user.recorder.events}

    def is_collected():
        with contextlib.suppress(OSError, ElementTree.ParseError):
            files = plain_rows(user.run("SELECT table_name, object_key, mask_key FROM sys.files"))
            files += plain_rows(user.run("SELECT table_name, unnest(object_keys) FROM sys.derived"))
            live, stored = {key for _, *keys in files for key in keys if key} - spoilt, stored_files(cluster) - spoilt
            temporary = [table for table, *_ in files if table.startswith("pg_temp")]
            found.update(leaked=sorted(stored - live), missing=sorted(live - stored), temporary=temporary)
        return not (found["leaked"] or found["missing"])

    with contextlib.suppress(TimeoutError):
        wait_until(is_collected, "collection")
    user.recorder.add(kind="collection", **found, received=time.time())
    user.read_history(0)
    user.note_coverage()


def drive(cluster, recorder, options, inject_faults):
    def new_user(number, **login):
        return User(cluster.dsns, recorder, Random(f"{options.seed} {number}"), rows=options.rows, **login)

    password = secrets.token_hex(16)
    with contextlib.closing(new_user("first")) as first, ThreadPoolExecutor(len(JOBS) + len(GUESTS) + 2) as pool:
        first.set_up(password, options.plain)
        users = [(new_user(number), job) for number, job in enumerate(JOBS)]
        users += [(new_user(guest, user=guest, password=password), "guest") for guest in GUESTS]
        tasks = [pool.submit(repeat, user, job, options.think) for user, job in users]
        tasks.append(pool.submit(watch_for_stalls, recorder))
        tasks.append(pool.submit(spoil_derived_files, cluster, new_user("spoiler")))
        print("The clients have started", flush=True)
        try:
            inject_faults()
            first.close()
            await_coverage(first)
        finally:
            recorder.stopping.set()
        for task in tasks:
            task.result()
        finish(cluster, first)


def record_outside(cluster, path, options):
    drive(cluster, Recorder(path), options, lambda: time.sleep(options.seconds))


def record_here(path, options, is_isolated):
    recorder = Recorder(path)
    with Hosts(path.parent / "cluster", is_isolated).running() as hosts:

        def inject_faults():
            try:
                Faults(hosts, recorder, Random(options.seed)).run(options.seconds, options.roles)
            except BaseException:
                hosts.kill_all()  # Or clients would wait for a paused node for ever.
                raise

        drive(hosts, recorder, options, inject_faults)
    for crash in hosts.crashes():
        recorder.add(kind="crash", what=crash)
