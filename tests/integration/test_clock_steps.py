"""The nodes' wall clock steps ahead, by a library that only they load."""

import subprocess
import time

import psycopg
import pytest

STEPPING_CLOCK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, id, time);
  if (id == CLOCK_REALTIME && syscall(SYS_access, getenv("STEPPED"), F_OK) == 0) time->tv_sec += 6;
  return result;
}
"""


@pytest.mark.xfail(strict=True, raises=psycopg.errors.CannotConnectNow, reason="bug 360: a step ends the tenure")
def test_warm_reads_go_on_when_the_clock_steps_during_an_outage(make_cluster, tmp_path):
    library, stepped = tmp_path / "clock.so", tmp_path / "stepped"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=STEPPING_CLOCK.encode(), check=True)
    cluster = make_cluster(workers=1, env={"LD_PRELOAD": str(library), "STEPPED": str(stepped)})
    with cluster.connect() as db:
        db.execute("CREATE TABLE t AS SELECT 1 AS n")
        assert db.execute("FROM t").fetchall() == [(1,)]
        cluster.kill("store")
        time.sleep(6)
        stepped.touch()
        time.sleep(1)
        assert db.execute("FROM t").fetchall() == [(1,)]
