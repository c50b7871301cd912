"""One run: clients and faults together, then a quiet end."""

import contextlib
import itertools
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from random import Random
from xml.etree import ElementTree

from tests.promises import auditors, crowd
from tests.promises.auditors import Auditor
from tests.promises.backups import read_last_backup, take_backups
from tests.promises.checker import STALL_S
from tests.promises.clients import Recorder, plain_rows
from tests.promises.faults import Faults
from tests.promises.grants import GUESTS
from tests.promises.hosts import Hosts
from tests.promises.jobs import JOBS, LASTING, LEAST_WORKERS, MOST_WORKERS, NEEDED, User, bulk_sources_sql, shortfalls
from tests.promises.movements import MOVEMENTS, watch_movements
from tests.promises.policies import TENANTS
from tests.promises.spoilers import SPOILERS, stored_keys
from tools.local_cluster import wait_until

OVERTIME_S = 180
MOST_THREADS = 100  # Each client has one.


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


def await_coverage(user):
    """Sorting and building take a busy machine longer than a short run's faults do, and it may have had no resize."""
    deadline = time.time() + OVERTIME_S
    sizes = itertools.cycle([LEAST_WORKERS] * 5 + [MOST_WORKERS] * 5)
    while (lacking := shortfalls(list(user.recorder.events))) and time.time() < deadline:
        if set(lacking) <= set(MOVEMENTS):
            user.resize(next(sizes))
        user.note_coverage()
        time.sleep(0.5)


def finish(cluster, user):
    """Every coordinator must commit and answer again, and the store must come to hold only the live files."""
    user.close()
    for coordinator in range(len(cluster.dsns)):
        served = bool(user.write(["insert", *user.draw_sales(10)]))
        user.coordinator = coordinator
        served &= user.resize(4, stay=True)
        served &= all(user.read([shape, 0, 9999, 5], stay=True) for shape in LASTING)
        user.recorder.add(kind="recovery", served=served)
    user.wind_up()
    found = {"leaked": ["the store gave no listing"], "missing": [], "temporary": []}

    # Each may be missing, or have been written back just after its collection.
    spoilt = {event.get("spoilt") for event in user.recorder.events}

    def is_collected():
        with contextlib.suppress(OSError, ElementTree.ParseError):
            files = plain_rows(user.run("SELECT table_name, object_key, mask_key FROM sys.files"))
            files += plain_rows(user.run("SELECT table_name, unnest(object_keys) FROM sys.derived"))
            live, stored = {key for _, *keys in files for key in keys if key} - spoilt, stored_keys(cluster) - spoilt
            temporary = [table for table, *_ in files if table.startswith("pg_temp")]
            found.update(leaked=sorted(stored - live), missing=sorted(live - stored), temporary=temporary)
        return not (found["leaked"] or found["missing"])

    with contextlib.suppress(TimeoutError):
        wait_until(is_collected, "collection")
    user.recorder.add(kind="collection", **found, received=time.time())
    user.read_history(0)
    user.note_coverage()


def set_up(first, password, options):
    more_sql, needed, retentions = [], [], {}
    if options.overload:
        first.run(f"CREATE WAREHOUSE {crowd.WAREHOUSE} SIZE = 1")
    if "general" in options.clients:
        more_sql += bulk_sources_sql(options.rows)
        needed += NEEDED
    if "audits" in options.clients:
        more_sql += auditors.LAYOUT
        needed += auditors.NEEDED
        retentions = auditors.RETENTIONS
    first.set_up(password, options.plain, more_sql, needed=needed, retentions=retentions)


def drive(cluster, recorder, options, inject_faults):
    def new_user(number, kind=User, **login):
        return kind(cluster, recorder, Random(f"{options.seed} {number}"), rows=options.rows, **login)

    password = secrets.token_hex(16)
    users = []
    first = new_user("first", Auditor if "audits" in options.clients else User)
    with contextlib.closing(first), ThreadPoolExecutor(MOST_THREADS) as pool:
        set_up(first, password, options)
        if "general" in options.clients:
            users += [(new_user(number), job) for number, job in enumerate(JOBS)]
            users += [(new_user(guest, user=guest, password=password), "guest") for guest in GUESTS]
            users += [(new_user(tenant, user=tenant, password=password), "tenant") for tenant in TENANTS]
        if "audits" in options.clients:
            users += [(new_user(f"auditor {number}", Auditor), job) for number, job in enumerate(auditors.JOBS)]
            users.append((new_user("bound auditor", Auditor, user=TENANTS[0], password=password), "bound_auditor"))
        tasks = [pool.submit(repeat, user, job, options.think) for user, job in users]
        tasks.append(pool.submit(watch_for_stalls, recorder))
        tasks += [pool.submit(spoil, cluster, new_user(name)) for name, spoil in SPOILERS.items()]
        if options.overload:
            tasks.append(pool.submit(crowd.overload, new_user))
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
    with Hosts(path.parent / "cluster", is_isolated).running() as hosts, ThreadPoolExecutor(2) as pool:
        backups, watchers = [], []

        def inject_faults():
            watchers.append(pool.submit(watch_movements, hosts, recorder))
            if options.backups:
                backups.append(pool.submit(take_backups, hosts, recorder))
            try:
                Faults(hosts, recorder, Random(options.seed)).run(options.seconds, options.roles, options.lengths)
            except BaseException:
                hosts.kill_all()  # Or clients would wait for a paused node for ever.
                raise

        drive(hosts, recorder, options, inject_faults)
        watchers[0].result()
        for taking in backups:
            taking.result()
            with contextlib.closing(User(hosts, recorder, Random(options.seed), rows=options.rows)) as user:
                read_last_backup(hosts, user)
    for crash in hosts.crashes():
        recorder.add(kind="crash", what=crash)
