"""What Varve chooses for a table's traffic, and how it gets there."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from tests.integration.derived.test_upkeep import served_by
from tools.local_cluster import wait_until

pytestmark = pytest.mark.usefixtures("without_reuse")

CLUSTER_OPTIONS = {"workers": 1, "worker_threads": 1}
ROWS = """SELECT DATE '2026-01-05' + (i >> 17)::INT AS day, (i % 40)::INT AS shop, (hash(i) % 500)::INT AS item,
    (i % 3)::INT AS channel, (hash(-i) % 100)::INT AS amount, i, hash(i + 1) >> 24 AS a, hash(i + 2) >> 24 AS b
    FROM range(8000000) t(i)"""
CLIENTS = 3


@contextmanager
def traffic(cluster, draw):
    stop = threading.Event()

    def ask(seed):
        rng = random.Random(seed)
        with cluster.connect() as db:
            while not stop.is_set():
                db.execute(draw(rng))

    with ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(ask, seed) for seed in range(CLIENTS)]
        try:
            yield
        finally:
            stop.set()
        for client in clients:
            client.result()


def chosen_for(cluster, table):
    return [text for (text,) in cluster.sql("SELECT definition FROM sys.derived WHERE table_name = %s", [table])]


def is_served(cluster, table, query):
    return (served_by(cluster, query) or "").startswith(f"{table}_")


def test_upkeep_hurries_to_sort_and_copy_a_busy_table(cluster):
    cluster.sql(f"CREATE TABLE busy AS {ROWS}")
    query = "SELECT max(md5((i + {})::TEXT)) FROM busy WHERE {} = {}"

    def draw(rng):
        return query.format(rng.getrandbits(30), rng.choice(["shop", "shop", "item"]), rng.randrange(40))

    with traffic(cluster, draw):
        wait_until(lambda: cluster.sql("FROM sys.derived WHERE table_name = 'busy' AND rows_covered = 8e6"), "the copy")
    assert is_served(cluster, "busy", query.format(0, "item", 7))
    assert chosen_for(cluster, "busy") == ["BY item: item, i"]
    assert ("COMPACT",) in cluster.sql("SELECT operation FROM sys.history WHERE table_name = 'busy'")
    assert "the upkeep of busy hurries" in cluster.nodes("coordinator")[0].log()


def test_a_summary_serves_until_a_wider_one_is_built_and_takes_no_passing_measures(cluster):
    cluster.sql(f"CREATE TABLE grown WITH (auto_compact = false) AS {ROWS}")
    by_shop, by_channel = (
        f"SELECT {key}, sum(amount) FROM grown GROUP BY {key} ORDER BY {key}" for key in ("shop", "shop, channel")
    )
    coverage = "SELECT max(rows_covered) FROM sys.derived WHERE table_name = 'grown' AND definition LIKE 'BY shop%'"

    def has_only_the_wider():
        assert cluster.sql(coverage) == [(8_000_000,)]
        return chosen_for(cluster, "grown") == ["BY shop, channel: sum(amount)"]

    with traffic(cluster, lambda rng: rng.choice([by_shop, by_shop.replace("amount", f"amount + {rng.random():.9f}")])):
        wait_until(lambda: cluster.sql(coverage) == [(8_000_000,)], "the first summary")
    assert chosen_for(cluster, "grown") == ["BY shop: sum(amount)"]
    with traffic(cluster, lambda rng: rng.choice([by_shop, by_channel])):
        wait_until(has_only_the_wider, "the wider summary")
    assert is_served(cluster, "grown", by_channel)
