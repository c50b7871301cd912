"""What VACUUM and OPTIMIZE do to summaries: how much, at whose cost, and what they leave of erased values."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.bucket import Bucket
from tests.support.cluster import wait_until
from tests.support.metrics import count
from tests.support.sessions import answer
from tests.support.stored_texts import findings

BY_CUSTOMER = "SELECT sum(cents), count(*) FROM sales GROUP BY day, customer"
DIGEST = f"SELECT sum(hash(cells)) FROM ({BY_CUSTOMER}) cells"
# Each correction takes a step. These are for the statement's few passes, and for corrections that are tried again.
MOST_FURTHER_STEPS = 30


@pytest.fixture
def shop(make_cluster):
    cluster = make_cluster(workers=1, dialect="duckdb", gc_interval="200ms")
    cluster.sql("""CREATE TABLE sales WITH (auto_compact = false) AS
        SELECT i AS id, i % 90 AS day, (hash(i) % 200000)::int AS customer, i % 97 AS cents FROM range(600000) t(i)""")
    return cluster


def beside_corrections(shop, statement):
    """Gives the number of corrections."""
    is_done, corrected = threading.Event(), []

    def correct():
        with shop.connect(options="-c masks=always") as db:
            while not is_done.is_set():
                corrected.append(db.execute("UPDATE sales SET cents = cents + 1 WHERE id = %s", [len(corrected)]))

    with ThreadPoolExecutor() as pool:
        corrections = pool.submit(correct)
        try:
            wait_until(lambda: corrected, "a correction")
            shop.sql(statement)
        finally:
            is_done.set()
        corrections.result()
    return len(corrected)


class StillThereError(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=StillThereError, reason="bug 7263")
def test_no_correction_brings_back_the_cells_that_vacuum_has_dropped(shop):
    def files():
        return {key for (key,) in shop.sql("SELECT unnest(object_keys) FROM sys.derived")}

    shop.sql(f"CREATE SUMMARY by_customer AS {BY_CUSTOMER}")
    for customer in range(20):
        shop.sql("OPTIMIZE sales")
        with_the_customer = files()
        shop.sql(f"DELETE FROM sales WHERE customer = {customer}")
        beside_corrections(shop, "VACUUM sales RETAIN 0 HOURS")
        if with_the_customer <= files():
            raise StillThereError


@pytest.mark.parametrize("statement", ["VACUUM sales RETAIN 0 HOURS", "OPTIMIZE sales"])
def test_corrections_beside_it_cost_no_further_passes(shop, statement):
    shop.sql(f"CREATE SUMMARY by_customer AS {BY_CUSTOMER}")
    shop.sql("OPTIMIZE sales")
    shop.sql("DELETE FROM sales WHERE customer = 7")
    steps = count(shop, "summary_steps")
    corrections = beside_corrections(shop, statement)
    assert count(shop, "summary_steps") - steps <= corrections + MOST_FURTHER_STEPS
    with shop.connect(options="-c result_reuse=off") as db:
        served = answer(db, DIGEST)
        db.execute("DROP SUMMARY by_customer")
        assert answer(db, DIGEST) == served


def test_the_statement_is_charged_for_the_builds_that_it_waits_for(shop):
    with shop.connect() as db:
        db.execute("OPTIMIZE sales")
        spent = count(shop, "upkeep_cpu_microseconds")
        db.execute(f"CREATE SUMMARY by_customer AS {BY_CUSTOMER}")
        db.execute("OPTIMIZE sales")
        spent = count(shop, "upkeep_cpu_microseconds") - spent
        [(charged_ms,)] = answer(
            db, "SELECT worker_cpu_ms FROM sys.queries WHERE sql = 'OPTIMIZE sales' ORDER BY started_at DESC LIMIT 1"
        )
    assert charged_ms * 1000 > spent / 20


def test_an_erased_value_leaves_the_facts_of_a_summary(make_cluster):
    erased = "zz-erased-zz"
    cluster = make_cluster(workers=1, gc_interval="200ms")
    store = Bucket(cluster, "varve")
    with cluster.connect() as db:
        db.execute("CREATE TABLE visits AS SELECT i % 5 AS day, 'c' || i AS email FROM generate_series(1, 100) i")
        db.execute("INSERT INTO visits VALUES (1, %s)", [erased])
        db.execute("CREATE SUMMARY visitors AS SELECT count(DISTINCT email) FROM visits GROUP BY day")
        db.execute("OPTIMIZE visits")
        db.execute("DELETE FROM visits WHERE email = %s", [erased])
        db.execute("VACUUM visits RETAIN 0 HOURS")
        assert answer(db, "SELECT serves_now FROM sys.derived") == [(True,)]
        wait_until(lambda: not any(findings(store, "db/data/", erased)), "the collection")
        db.execute("CREATE TABLE ticks (a int)")
        # The first checkpoint may have been begun before the collection.
        seen = set(store.list("db/meta/checkpoints/"))
        wanted = len(seen) + 2
        while len(seen) < wanted:
            db.execute("COMMENT ON TABLE ticks IS 'a checkpoint follows enough commits'")
            seen |= set(store.list("db/meta/checkpoints/"))
    wait_until(lambda: set(findings(store, "db/meta/parts/", erased)) == {False}, "a checkpoint without it", 20)
