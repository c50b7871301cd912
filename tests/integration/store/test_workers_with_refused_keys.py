"""Some workers' keys have expired. Writes go to the others, also if those are away for a moment."""

import contextlib
import signal
import threading
import time

import psycopg
import pytest

from tests.support.hosts import KEYS, Hosts

SMALL = {"worker_threads": 1, "worker_memory": "256MB", "cache_size": "100MB"}
KEYS_TEXT = "\n".join(f"{name}={value}" for name, value in KEYS.items())


@contextlib.contextmanager
def warehouse(folder, sick, tables):
    """One worker, `well`, keeps its keys."""
    with contextlib.closing(Hosts(folder)) as hosts:
        hosts.start_core(workers=sick + 1)
        keys = hosts.private_file("keys", KEYS_TEXT)
        names = [f"sick-{number}" for number in range(sick)]
        for name in names:
            hosts.start("worker", name, name=name, listen=f"{hosts.host(31)}:0", store_keys_file=keys, **SMALL)
        start_well(hosts)
        hosts.await_workers([*names, "well"])
        for table in tables:
            hosts.sql(f"CREATE TABLE {table} AS SELECT range AS id, 0 AS n FROM range(5000)")
        hosts.private_file("wrong-keys", KEYS_TEXT + "wrong").rename(keys)
        time.sleep(2)  # Nodes look at the file once a second.
        yield hosts


def start_well(hosts):
    hosts.start("worker", "well", name="well", listen=f"{hosts.host(32)}:0", **SMALL)


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["pause", "kill"])
def test_a_write_waits_for_the_only_healthy_worker(tmp_path, fault):
    with warehouse(tmp_path, 1, ["t WITH (file_rows = 500, auto_compact = false)"]) as hosts:
        well = hosts.processes["well"]
        well.send_signal(fault)
        heal = threading.Timer(
            3, lambda: well.send_signal(signal.SIGCONT) if well.poll() is None else start_well(hosts)
        )
        heal.start()
        try:
            hosts.sql("UPDATE t SET n = n + 1 WHERE id % 100 = 0")
        finally:
            heal.join()
        assert hosts.sql("SELECT sum(n) FROM t") == [(50,)]


def test_a_repeated_write_gets_past_many_sick_workers(tmp_path):
    tables = [f"t{number}" for number in range(6)]
    with warehouse(tmp_path, 9, tables) as hosts:
        for table in tables:
            # What it learns from one table's success would hide the next one's failure.
            hosts.stop("coordinator")
            hosts.start_coordinator()
            hosts.await_workers([*(f"sick-{number}" for number in range(9)), "well"])
            for _ in range(3):
                with contextlib.suppress(psycopg.errors.IoError):
                    hosts.sql(f"UPDATE {table} SET n = 1 WHERE id = 7")
            assert hosts.sql(f"SELECT sum(n) FROM {table}") == [(1,)]
