"""What Varve chooses for a table's traffic, and how it gets there."""

import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from tests.integration.derived.test_upkeep import served_by
from tests.support.bucket import Bucket
from tools.local_cluster import wait_until

pytestmark = pytest.mark.usefixtures("without_reuse")

CLUSTER_OPTIONS = {"workers": 1, "worker_threads": 1}
ROWS = """SELECT DATE '2026-01-05' + (i >> 17)::INT AS day, (i % 40)::INT AS shop, (hash(i) % 500)::INT AS item,
    (i % 3)::INT AS channel, (hash(-i) % 100)::INT AS amount, i, hash(i + 1) >> 24 AS a, hash(i + 2) >> 24 AS b
    FROM range(8000000) t(i)"""
CLIENTS = 3
QUERIES_OF_SHORT_LIFE = 100  # A choice takes 250 samples.


@contextmanager
def traffic(cluster, draw, coordinator=0):
    stop = threading.Event()

    def ask(seed):
        rng = random.Random(seed)
        with cluster.connect(coordinator) as db:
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


def test_queries_of_the_last_days_get_a_copy_of_only_those(cluster):
    cluster.sql(f"CREATE TABLE late WITH (cluster_by = 'day', file_rows = 500000) AS {ROWS}")
    query = "SELECT median(amount), max(a + b + {}) FROM late WHERE day >= DATE '2026-03-01' AND item = {}"
    state = "SELECT rows_covered, spares > costs FROM sys.derived WHERE table_name = 'late' AND serves_now"
    with traffic(cluster, lambda rng: query.format(rng.getrandbits(30), rng.randrange(500))):
        wait_until(lambda: is_served(cluster, "late", query.format(0, 7)), "the copy")
    assert chosen_for(cluster, "late") == ["BY item, for the latest 1/8 of the rows: day, item, amount, a, b"]
    [(rows, pays)] = cluster.sql(state)
    assert rows <= 2_000_000
    assert pays

    # New rows push the old ones out, and a window may lie partly before the copy.
    cluster.sql(f"INSERT INTO late SELECT * REPLACE (day + 70 AS day) FROM ({ROWS}) WHERE i < 2000000")
    newest = query.replace("03-01", "03-28").format(0, 7)
    wait_until(lambda: is_served(cluster, "late", newest), "the new rows' part")
    cluster.sql("DELETE FROM late WHERE i % 1000 = 7")
    cluster.sql("OPTIMIZE late")
    assert cluster.sql(state)[0][0] <= 2_500_000
    wide = query.replace("03-01", "02-01").format(0, 7)
    assert is_served(cluster, "late", wide)
    with cluster.connect(options="-c derived_files=off") as db:
        assert cluster.sql(wide) == db.execute(wide).fetchall()

    # A clone's old rows keep no part either.
    cluster.sql("CREATE TABLE later CLONE late")
    for table in ("late", "later"):
        cluster.sql(f"INSERT INTO {table} SELECT * REPLACE (day + 140 AS day) FROM ({ROWS}) WHERE i < 3000000")
    cluster.sql("OPTIMIZE later")
    cluster.sql("OPTIMIZE late")
    assert cluster.sql(state)[0][0] <= 3_000_000
    assert is_served(cluster, "late", query.replace("03-01", "06-13").format(0, 7))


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


def test_look_ups_of_whole_rows_get_an_index(cluster):
    cluster.sql(f"CREATE TABLE sought WITH (cluster_by = 'shop', file_rows = 1000000) AS {ROWS}")
    query = "SELECT * FROM sought WHERE i = {}"
    with traffic(cluster, lambda rng: query.format(rng.randrange(8_000_000))):
        wait_until(
            lambda: cluster.sql("FROM sys.derived WHERE table_name = 'sought' AND rows_covered = 8e6"),
            "the index",
            timeout_s=150,
        )
    assert chosen_for(cluster, "sought") == ["BY i: min(shop), max(shop)"]
    wait_until(lambda: is_served(cluster, "sought", query.format(1_234_567)), "its use")


def test_a_table_with_an_absurd_date_gets_no_summary_of_single_rows(cluster):
    rows = f"SELECT * REPLACE (if(i = 5, DATE '9999-01-01', day) AS day) FROM ({ROWS.replace('8000000', '17000000')})"
    cluster.sql(f"CREATE TABLE odd WITH (cluster_by = 'shop', auto_compact = false) AS {rows}")
    queries = ["SELECT item, sum(amount) FROM odd GROUP BY 1", "SELECT sum(amount) FROM odd WHERE a % 7 = 1"]
    with traffic(cluster, lambda rng: rng.choice(queries)):
        assert wait_until(lambda: chosen_for(cluster, "odd"), "a choice") == ["BY item: sum(amount)"]


def pooled(cluster):
    return [key for key in Bucket(cluster, "varve").list("") if "/meta/samples/" in key]


def test_samples_outlast_coordinators_and_their_disks_but_not_their_table(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql(f"CREATE TABLE kept WITH (auto_compact = false) AS {ROWS}")
    [coordinator] = cluster.nodes("coordinator")

    def live_briefly():
        with cluster.connect() as db:
            for _ in range(QUERIES_OF_SHORT_LIFE):
                db.execute("SELECT shop, sum(amount) FROM kept GROUP BY shop")
                time.sleep(0.03)
        cluster.kill(coordinator.name)
        shutil.rmtree(coordinator.dir)
        cluster.start_node(coordinator.name)
        return chosen_for(cluster, "kept")

    assert wait_until(live_briefly, "a choice", timeout_s=150) == ["BY shop: sum(amount)"]
    [old] = pooled(cluster)
    cluster.sql("CREATE TABLE next CLONE kept; DROP TABLE kept")
    wait_until(
        lambda: cluster.sql(f"SELECT max(a % {random.randint(2, 999)}) FROM next") and old not in pooled(cluster),
        "the sweep",
    )


def test_a_restart_repeats_no_choice_that_left_nothing_to_build(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql(f"CREATE TABLE calm WITH (auto_compact = false) AS {ROWS}")
    [coordinator] = cluster.nodes("coordinator")
    query = "SELECT shop, sum(amount) FROM calm GROUP BY shop"

    def ask_until_pooled(times):
        for _ in range(times):
            before = Bucket(cluster, "varve").contents(pooled(cluster)[0])

            def has_changed(before=before):
                return cluster.sql(query) and Bucket(cluster, "varve").contents(pooled(cluster)[0]) != before

            wait_until(has_changed, "pooled samples")

    with traffic(cluster, lambda rng: query):
        wait_until(lambda: "would spare 0%" in coordinator.log(), "a choice at rest")
    ask_until_pooled(2)
    choices = coordinator.log().count("samples of calm in")
    cluster.stop_node(coordinator.name)
    cluster.start_node(coordinator.name)
    ask_until_pooled(4)
    assert coordinator.log().count("samples of calm in") == choices


@pytest.mark.parametrize(("first", "second"), [("shop", "channel"), ("channel", "shop")])
def test_coordinators_with_unlike_traffic_agree_on_one_order(make_cluster, first, second):
    cluster = make_cluster(workers=1, coordinators=2)
    cluster.sql(f"CREATE TABLE shared AS {ROWS}")

    def by(key):
        return lambda rng: f"SELECT sum(DISTINCT amount) FROM shared WHERE {key} = {rng.randrange(3)}"

    def choices():
        return sum(node.log().count("samples of shared in") for node in cluster.nodes("coordinator"))

    def orders():
        return len(cluster.sql("FROM sys.history WHERE operation = 'CLUSTER'"))

    # The shop is the better key, so it stays if it comes first. If it comes second, it may replace the other for good.
    allowed = [1] if first == "shop" else [1, 2]
    with traffic(cluster, by(first), coordinator=0):
        wait_until(orders, "an order")
        with traffic(cluster, by(second), coordinator=1):
            before = choices()
            wait_until(lambda: choices() >= before + 3, "three further choices", timeout_s=150)
    assert orders() in allowed


@pytest.mark.parametrize(
    ("table", "test", "measure"),
    [("fixed", "=", "count(DISTINCT basket)"), ("left_open", "<>", "distinct_set(basket)")],
)
def test_counts_that_do_not_add_up_get_sets(cluster, table, test, measure):
    cluster.sql(f"CREATE TABLE {table} WITH (auto_compact = false) AS SELECT *, i >> 3 AS basket FROM ({ROWS}) rows")
    query = f"SELECT day, count(DISTINCT basket) FROM {table} WHERE channel {test} {{}} GROUP BY day"
    with traffic(cluster, lambda rng: query.format(rng.choice([1, 2]))):
        wait_until(lambda: is_served(cluster, table, query.format(1)), "a summary")
    assert chosen_for(cluster, table) == [f"BY day, channel: {measure}"]
