"""The nodes' wall clock steps, by a library that only they load."""

import contextlib
import time

import psycopg
import pytest

from tests.support.preload import preloading
from tests.support.sessions import sqlstate

STEPPING_CLOCK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, id, time);
  const int steps = id == CLOCK_REALTIME || id == ALSO;
  if (steps && syscall(SYS_access, getenv("STEPPED"), F_OK) == 0) time->tv_sec += STEP;
  return result;
}
"""


def clock_that_is_ahead(seconds, while_exists, also="CLOCK_REALTIME"):
    library = preloading(STEPPING_CLOCK, while_exists.with_name("clock.so"), f"-DSTEP={seconds}", f"-DALSO={also}")
    return library | {"STEPPED": str(while_exists)}


@pytest.mark.parametrize("writes_again", [False, True])
@pytest.mark.parametrize("seconds", [30, 600])
def test_a_read_by_time_misses_no_commit_once_a_clock_that_began_ahead_is_corrected(
    make_cluster, tmp_path, seconds, writes_again
):
    stepped = tmp_path / "stepped"
    stepped.touch()
    cluster = make_cluster(workers=1, env=clock_that_is_ahead(seconds, while_exists=stepped))
    with cluster.connect() as db:
        db.execute("CREATE TABLE t AS SELECT 1 AS n")
        stepped.unlink()
        if writes_again:
            db.execute("INSERT INTO t VALUES (2)")
        # The commits are dated in the future, so an answer would miss even the table.
        assert sqlstate(db, "FROM t AT (TIMESTAMP => now())") == "22023"


def test_a_step_of_only_the_replicas_clocks_in_an_outage_hides_no_commit(hosts, tmp_path, monkeypatch):
    stepped = tmp_path / "stepped"
    hosts.start_store()
    with monkeypatch.context() as patch:
        for name, value in clock_that_is_ahead(-3, while_exists=stepped).items():
            patch.setenv(name, value)
        for index in range(3):
            hosts.start("meta", f"meta-{index}", index=index)
    hosts.start_coordinator()
    hosts.await_workers([])
    db = hosts.connect()
    db.execute("CREATE VIEW v AS SELECT 'old'")
    time.sleep(4)
    db.execute("CREATE OR REPLACE VIEW v AS SELECT 'new'")
    hosts.kill("store")
    stepped.touch()
    assert sqlstate(db, f"FROM v AT (TIMESTAMP => to_timestamp({time.time() - 3}))") == "57P03"


def test_the_stores_clock_shows_a_step_in_a_stop_that_the_boot_clocks_do_not(hosts, tmp_path, monkeypatch):
    def start_replicas():
        with monkeypatch.context() as patch:
            for name, value in clock.items():
                patch.setenv(name, value)
            for index in range(3):
                hosts.start("meta", f"meta-{index}", index=index)

    stepped = tmp_path / "stepped"
    stepped.touch()
    clock = clock_that_is_ahead(8, while_exists=stepped, also="CLOCK_BOOTTIME")
    hosts.start_store()
    start_replicas()
    hosts.start_coordinator()
    hosts.await_workers([])
    db = hosts.connect()
    db.execute("CREATE VIEW v AS SELECT 1")
    for index in range(3):
        hosts.kill(f"meta-{index}")
    stepped.unlink()
    came_twice = time.time() + 5
    time.sleep(8)
    start_replicas()
    assert sqlstate(db, f"FROM v AT (TIMESTAMP => to_timestamp({came_twice}))") == "22023"
    assert db.execute("FROM v AT (TIMESTAMP => now())").fetchall() == [(1,)]


def test_warm_reads_go_on_when_the_clock_steps_during_an_outage(make_cluster, tmp_path):
    stepped = tmp_path / "stepped"
    cluster = make_cluster(workers=1, env=clock_that_is_ahead(6, while_exists=stepped))
    with cluster.connect() as db:
        db.execute("CREATE TABLE t AS SELECT 1 AS n")
        assert db.execute("FROM t").fetchall() == [(1,)]
        cluster.kill("store")
        time.sleep(6)
        stepped.touch()
        time.sleep(1)
        assert db.execute("FROM t").fetchall() == [(1,)]


@pytest.mark.parametrize("is_down", [False, True])
def test_a_step_hides_no_commit_once_the_clocks_have_caught_up(make_cluster, tmp_path, is_down):
    stepped = tmp_path / "stepped"
    stepped.touch()
    cluster = make_cluster(workers=1, env=clock_that_is_ahead(4, while_exists=stepped))
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    time.sleep(5)
    cluster.sql("INSERT INTO t VALUES (2)")
    acknowledged = time.time()
    if is_down:
        cluster.down()
    stepped.unlink()
    time.sleep(5)
    with cluster.up().connect() as db, contextlib.suppress(psycopg.errors.InvalidParameterValue):
        assert db.execute(f"SELECT count(*) FROM t AT (TIMESTAMP => to_timestamp({acknowledged}))").fetchone() == (2,)
