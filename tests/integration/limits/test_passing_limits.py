"""Under load, with timeouts at random moments, every role runs out of threads, descriptors or disk for a while.

No node ends, every statement does, and all is well afterwards. VARVE_LIMITS_SECONDS makes it longer."""

import contextlib
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.conftest import reported
from tests.support.bucket import Bucket
from tests.support.cluster import Cluster, default_binary, has_ended, wait_until

SECONDS = float(os.environ.get("VARVE_LIMITS_SECONDS", "25"))
ROWS = 200_000
LIMITS = ["nproc", "nofile", "fsize"]
# A limit on threads does not hold for root. The other user must still read the program's libraries, which .ci/run keeps
# in root's home.
MAY_READ = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
AS_USER = ["setpriv", "--reuid=64321", "--regid=64321", "--clear-groups", *MAY_READ] if os.getuid() == 0 else []
STATEMENTS = [
    "SELECT count(*) FROM t a JOIN t b USING (s)",
    "SELECT * FROM t ORDER BY s",
    "SELECT n % 100, count(DISTINCT s) FROM t GROUP BY 1",
    "SELECT count(*) FROM sys.queries",
    "SELECT count(*) FROM t AT (TIMESTAMP => now())",
    "INSERT INTO w VALUES (1, 'one')",
    "INSERT INTO w SELECT * FROM t WHERE n < 20000",
    "UPDATE w SET s = reverse(s) WHERE n % 50 = 0",
    "DELETE FROM w WHERE n % 2 = 0",
    "OPTIMIZE w",
    "CREATE OR REPLACE TABLE c{client} WITH (cluster_by = 's') AS SELECT * FROM t",
    "COPY t TO 's3://lake/{unique}/'",
    "COPY w FROM 's3://lake/in.csv'",
]


@pytest.fixture
def cluster():
    folder = tempfile.mkdtemp(prefix="varve-")
    if AS_USER:
        os.chown(folder, 64321, 64321)
    if subprocess.run([*AS_USER, default_binary(), "--version"], capture_output=True).returncode != 0:
        pytest.skip("another user cannot run the program")
    options = {"worker_memory": "512MB", "coordinator_memory": "1GB", "copy_from": "s3://lake", "copy_to": "s3://lake"}
    with reported(Cluster(folder, prefix=AS_USER, **options)) as made:
        yield made.up()
    shutil.rmtree(folder)


@contextlib.contextmanager
def limited(pid, limit):
    def set_soft(value):
        subprocess.run([*AS_USER, "prlimit", f"--pid={pid}", f"--{limit}={value}:"], check=True)

    query = [*AS_USER, "prlimit", f"--pid={pid}", f"--{limit}", "--output=SOFT", "--noheadings"]
    before = subprocess.run(query, check=True, capture_output=True, text=True).stdout.strip()
    set_soft(0)
    try:
        yield
    finally:
        if not has_ended(pid):
            set_soft(before)


def run_statements(cluster, client, until):
    rng, outcomes = random.Random(client), Counter()
    while time.monotonic() < until:
        try:
            with cluster.connect(connect_timeout=30) as db:
                db.execute(f"SET result_reuse = off; SET statement_timeout = {rng.choice([0, rng.randint(1, 300)])}")
                db.execute(rng.choice(STATEMENTS).format(client=client, unique=rng.getrandbits(64)))
                outcomes["done"] += 1
        except psycopg.Error as error:
            outcomes[error.sqlstate or "no connection"] += 1
    return outcomes


def test_the_limit_on_threads_holds_for_the_nodes_user():
    def forks(*limit):
        return subprocess.run([*AS_USER, *limit, "sh", "-c", "true & wait"], capture_output=True).returncode == 0

    assert forks()
    assert not forks("prlimit", "--nproc=0:")


def test_no_node_ends_and_every_statement_does(cluster):
    Bucket(cluster, "lake").request("PUT", "in.csv", body=b"n,s\n3,three\n")
    cluster.sql(f"CREATE TABLE t WITH (file_rows = 20000) AS SELECT i AS n, md5(i::TEXT) AS s FROM range({ROWS}) r(i)")
    cluster.sql("CREATE TABLE w AS SELECT * FROM t LIMIT 10")
    nodes, rng, until = cluster.nodes() + cluster.nodes("host"), random.Random(1), time.monotonic() + SECONDS
    faults = [(node, limit) for node in nodes for limit in LIMITS]
    pool = ThreadPoolExecutor(4)
    clients = [pool.submit(run_statements, cluster, client, until) for client in range(4)]
    while time.monotonic() < until:
        for node, limit in rng.sample(faults, len(faults)):
            with limited(node.pid, limit):
                time.sleep(rng.uniform(0.2, 1))
            assert not has_ended(node.pid), f"{node.name} ended under {limit}"
    outcomes = sum((client.result(120) for client in clients), Counter())
    print(outcomes)
    assert outcomes["done"] and outcomes["57014"]
    assert not outcomes["XX000"]
    assert [node.name for node in nodes if has_ended(node.pid)] == []

    cluster.wait_for_workers(2)
    for number, statement in enumerate(STATEMENTS):
        cluster.sql(statement.format(client=0, unique=number))
    assert cluster.sql(STATEMENTS[0]) == [(ROWS,)]
    running = "SELECT count(*) FROM sys.queries WHERE state = 'running'"
    wait_until(lambda: cluster.sql(running) == [(1,)], "no other statement to run")
