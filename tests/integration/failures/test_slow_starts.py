"""A coordinator that is still starting is not taken for one that has lost the replicas."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.support.intercepted_lake import InterceptedLake

CLUSTER_OPTIONS = {"workers": 1}


def test_a_login_waits_while_its_coordinator_proves_a_slow_store(cluster, make_cluster):
    with contextlib.closing(InterceptedLake(cluster)) as lake, ThreadPoolExecutor() as pool:
        served = make_cluster(workers=1, **lake.cluster_options() | {"store": "s3://lake/slow"})
        served.kill("coordinator-0")
        is_quick = threading.Event()

        def hold_writes(request):
            if request.method != "GET":
                is_quick.wait()

        lake.intercept = hold_writes
        try:
            served.start_node("coordinator-0")
            time.sleep(2)  # Replicas count as out of reach after 1.5 s.
            login = pool.submit(served.sql, "SELECT 1")
            time.sleep(1.5)  # A login was refused after 0.9 s.
        finally:
            is_quick.set()
        assert login.result() == [(1,)]
