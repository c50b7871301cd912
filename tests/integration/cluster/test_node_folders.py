"""A node's folder is emptied, full or hanging. That fails no statement once it is over, and no node for good."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from tests.support.cluster import has_ended, wait_until

CLUSTER_OPTIONS = {"worker_memory": "256MB", "coordinator_memory": "384MB"}
ROWS = 3_000_000
SHUFFLE = "SELECT count(*) FROM t a JOIN t b USING (s)"
pytestmark = pytest.mark.usefixtures("without_reuse")


@pytest.fixture(scope="module", autouse=True)
def table(cluster):
    cluster.sql(f"CREATE TABLE t WITH (file_rows = 200000) AS SELECT md5(range::TEXT) AS s FROM range({ROWS})")


def test_statements_that_need_the_disk_work_after_the_folders_were_emptied(cluster):
    def use_the_disk():
        assert cluster.sql(SHUFFLE) == [(ROWS,)]
        numbered = "SELECT row_number() OVER (ORDER BY s, reverse(s)) AS r FROM t"
        assert cluster.sql(f"SELECT max(r) FROM ({numbered})") == [(ROWS,)]
        cluster.sql("CREATE OR REPLACE TABLE copied WITH (cluster_by = 's') AS SELECT * FROM t WHERE s < '1'")
        with cluster.connect() as db, db.cursor().copy("COPY copied FROM STDIN") as copy:
            copy.write("loaded\n")
        cluster.sql("INSERT INTO copied VALUES ('inserted')")
        assert cluster.sql("SELECT count(*) FROM copied WHERE s > 'g'") == [(2,)]

    use_the_disk()
    for node in cluster.nodes("worker") + cluster.nodes("coordinator"):
        shutil.rmtree(Path(node.dir, "data"), ignore_errors=True)
    use_the_disk()


@contextlib.contextmanager
def restarted_on_own_disks(cluster, options, prepare):
    """The workers, each with a tmpfs as its data folder in which the shell command `prepare` has run."""
    workers = cluster.nodes("worker")
    mounts = [
        f"mount -t tmpfs -o {options} none {node.dir}/data && (cd {node.dir}/data; {prepare})" for node in workers
    ]
    prefix = ["unshare", "--mount", "--map-root-user", "sh", "-c", "; ".join(mounts) + '; exec "$@"', "sh"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user namespaces")
    cluster.down()
    up = subprocess.Popen([*prefix, cluster.binary, "up", "--detach", f"--dir={cluster.dir}"])
    try:
        wait_until(lambda: sum(bool(node.pid) for node in cluster.nodes("worker")) == len(workers), "the workers")
        yield [Path(f"/proc/{node.pid}/root{node.dir}/data") for node in cluster.nodes("worker")]
        assert up.wait(60) == 0
    finally:
        up.kill()
        up.wait()
        cluster.down()
        cluster.up()


def test_a_worker_that_started_on_a_full_disk_spills_once_there_is_room(cluster):
    with restarted_on_own_disks(cluster, "size=600m", "fallocate -l 600m filler") as disks:
        cluster.wait_for_workers(2)
        for disk in disks:
            (disk / "filler").unlink()
        assert cluster.sql(SHUFFLE) == [(ROWS,)]


def test_a_worker_that_cannot_make_its_folders_waits(cluster):
    with restarted_on_own_disks(cluster, "nr_inodes=201", "touch $(seq -f filler-%g 200)") as disks:
        pids = [node.pid for node in cluster.nodes("worker")]
        time.sleep(2)
        assert not any(map(has_ended, pids))
        for filler in [filler for disk in disks for filler in disk.glob("filler-*")]:
            filler.unlink()
        cluster.wait_for_workers(2)
        assert cluster.sql("SELECT count(*) FROM t WHERE s LIKE '%'") == [(ROWS,)]


@contextlib.contextmanager
def hanging(folder, spared):
    """A lease makes every open of a file wait, for 45 s."""

    def lease(descriptor):
        with contextlib.suppress(BlockingIOError):  # It is open just now.
            return fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0

    with contextlib.ExitStack() as stack:
        for path in filter(Path.is_file, set(folder.rglob("*")) - {folder / name for name in spared}):
            descriptor = os.open(path, os.O_RDONLY)
            stack.callback(os.close, descriptor)
            fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)  # Which is ignored.
            wait_until(lambda descriptor=descriptor: lease(descriptor), "the file to be closed")
        yield


# A frozen file system, which only root can make, holds up the worker's threads but not its probe of reads.
@pytest.mark.parametrize("spared", [[], ["probe"]], ids=["wholly", "like a frozen one"])
def test_the_others_answer_for_a_worker_whose_disk_hangs(cluster, spared):
    query = "SELECT count(DISTINCT s[1]) FROM t"
    assert cluster.sql(query) == [(16,)]
    cluster.down()
    cluster.up()
    with cluster.connect() as db:
        db.execute("SET work_stealing = off; SET statement_timeout = '35s'")
        with hanging(Path(cluster.node("worker-main-0").dir, "data"), spared):
            assert db.execute(query).fetchall() == [(16,)]
        with contextlib.ExitStack() as stack:
            cluster.pause("worker-main-1")
            stack.callback(cluster.resume, "worker-main-1")
            assert db.execute(query).fetchall() == [(16,)]
