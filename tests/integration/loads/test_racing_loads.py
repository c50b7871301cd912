"""A load that keeps being overtaken gets its turn, however many tables it changes."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from tests.support.s3 import put_object

CLUSTER_OPTIONS = {"coordinators": 2, "copy_from": "s3://lake/", "store_latency_ms": 27}
LOAD = "COPY fed FROM 's3://lake/in/' (FORMAT csv, ONLY_NEW, REJECTS_TABLE 'rejected')"


def test_jobs_with_a_table_of_rejects_all_commit(cluster):
    numbers, is_over = itertools.count(), threading.Event()

    def deliver():
        number = next(numbers)
        put_object(cluster, f"lake/in/{number:06}.csv", f"{number}\nbad\n".encode())

    def keep_delivering():
        while not is_over.wait(0.02):
            deliver()

    def job(number):
        with cluster.connect(number % 2) as db:
            for _ in range(12):
                db.execute(LOAD)

    deliver()
    cluster.sql(f"CREATE TABLE fed (n INT); {LOAD}")
    with ThreadPoolExecutor(6) as pool:
        deliveries = pool.submit(keep_delivering)
        try:
            list(pool.map(job, range(5)))
        finally:
            is_over.set()
        deliveries.result()
    cluster.sql(LOAD)
    counts = cluster.sql("SELECT count(*), count(DISTINCT n), (SELECT count(*) FROM rejected) FROM fed")
    assert counts == [(next(numbers),) * 3]
