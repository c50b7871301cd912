"""One replica's wrong flag expires nothing."""

import signal
import time

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.sessions import commit, rows


def start(hosts, shared, odd):
    """Replica 0, which proposes first, also has the flags in `odd`."""
    hosts.start_store()
    for index in range(3):
        hosts.start("meta", f"meta-{index}", index=index, **shared | ({} if index else odd))
        wait_until(lambda index=index: "serving" in hosts.log(f"meta-{index}"), "a replica")
    hosts.start_coordinator()
    hosts.start("worker", "w", name="w", listen=f"{hosts.host(30)}:0", worker_threads=2, worker_memory="512MB")
    hosts.await_workers(["w"])


def has_expired(db, source):
    try:
        rows(db, source)
    except psycopg.Error as error:
        return error.sqlstate == "72000"


def outlasts_three_seconds(hosts):
    with hosts.connect() as db:
        first = commit(db, "CREATE TABLE kept AS SELECT 1 AS x; CREATE TABLE clock WITH (retention = '3s') AS SELECT 1")
        db.execute("DELETE FROM kept; DELETE FROM clock")
        wait_until(lambda: has_expired(db, f"clock AT (VERSION => {first})"), "three seconds of the log's time")
        is_kept = not has_expired(db, f"kept AT (VERSION => {first})")
        assert not is_kept or rows(db, f"kept AT (VERSION => {first})") == [(1,)]
        db.execute("DROP TABLE kept; DROP TABLE clock")
        return is_kept


def test_the_retention_is_that_of_the_majority(hosts):
    start(hosts, {"gc_interval": "200ms"}, {"retention": "1s"})
    assert outlasts_three_seconds(hosts)


@pytest.mark.parametrize("odd", [{}, {"lease_timeout": "20m"}, {"gc_interval": "300ms"}])
def test_a_majority_raises_the_retention_without_the_first_replica(hosts, odd):
    start(hosts, {"gc_interval": "200ms", "retention": "1s"}, {})
    for index in (1, 2):
        hosts.kill(f"meta-{index}")
        hosts.start("meta", f"meta-{index}", index=index, **{"gc_interval": "200ms"} | (odd if index == 2 else {}))
        wait_until(lambda index=index: hosts.log(f"meta-{index}").count("serving the metadata") == 2, "a replica")
    wait_until(lambda: outlasts_three_seconds(hosts), "the longer retention")


def test_a_dropped_table_keeps_the_default_retention_that_it_had(hosts):
    start(hosts, {"gc_interval": "200ms"}, {})
    with hosts.connect() as db:
        first = commit(db, "CREATE TABLE dropped AS SELECT 1 AS x; CREATE TABLE clock AS SELECT 1")
        db.execute("DROP TABLE dropped; DELETE FROM clock")
    for index in range(3):
        hosts.kill(f"meta-{index}")
        hosts.start("meta", f"meta-{index}", index=index, gc_interval="200ms", retention="1s")
        wait_until(lambda index=index: hosts.log(f"meta-{index}").count("serving the metadata") == 2, "a replica")
    with hosts.connect() as db:
        wait_until(lambda: has_expired(db, f"clock AT (VERSION => {first})"), "the shorter retention")
        db.execute("UNDROP TABLE dropped")
        assert rows(db, "dropped") == [(1,)]


def test_leases_last_as_long_as_the_majority_says(hosts):
    start(hosts, {"lease_timeout": "10m"}, {})
    hosts.kill("meta-0")
    hosts.start("meta", "meta-0", index=0, lease_timeout="10m", gc_interval="200ms")
    with hosts.connect() as db:
        db.execute("CREATE TABLE t (x BIGINT)")
        db.execute("BEGIN; INSERT INTO t FROM range(1000)")
        hosts.processes["coordinator"].send_signal(signal.SIGSTOP)
        time.sleep(8)  # Four times the lease, if rounds came at replica 0's pace.
        hosts.processes["coordinator"].send_signal(signal.SIGCONT)
        hosts.await_workers(["w"])
        db.execute("COMMIT")
        assert rows(db, "(SELECT count(*) FROM t)") == [(1000,)]
