"""The repair guide shows what it says while a feed loads the same table, and the repair loses none of those loads."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from threading import Event

from tests.integration.manual.test_examples import ROOT, SQL_BLOCK, STATEMENT, cell, table_of
from tests.support.cluster import wait_until
from tests.support.sessions import answer

FED_DAY = date(2026, 4, 1)
FIRST_FED_ID = 1000
IS_OF_FEED = {
    "sale_id": lambda value: value >= FIRST_FED_ID,
    "sale_date": lambda value: value == FED_DAY,
    "version": lambda value: value > 6,  # The guide's mistake ends there.
}


def feed(cluster, loaded, is_done):
    with cluster.connect(coordinator=1) as db:
        while not is_done.is_set():
            db.execute(f"INSERT INTO sales VALUES ({FIRST_FED_ID + len(loaded)}, '{FED_DAY}', 1)")
            loaded.append((FIRST_FED_ID + len(loaded),))
            time.sleep(0.01)


def without_the_feed(cursor):
    names = [column.name for column in cursor.description]
    is_of_feed = IS_OF_FEED.get(names[0], lambda _: False)
    return table_of([names, *(map(cell, row) for row in cursor if not is_of_feed(row[0]))])


def test_the_repair_guide_runs_beside_a_feed(make_cluster):
    (_, mistake, _), *steps, (_, undoing, _) = SQL_BLOCK.findall((ROOT / "docs/repairing-a-bad-load.md").read_text())
    cluster, loaded, is_done = make_cluster(workers=2, coordinators=2), [], Event()
    with cluster.connect() as db, ThreadPoolExecutor() as pool:

        def run(block, before_each=lambda: None):
            for statement, _ in STATEMENT.findall(block):
                before_each()
                cursor = db.execute(statement)
            return cursor

        def await_a_load():
            known = len(loaded)
            wait_until(lambda: len(loaded) > known or (feeding.done() and feeding.result()), "a load")

        run(mistake)
        feeding = pool.submit(feed, cluster, loaded, is_done)
        try:
            for _, block, printed in steps:
                cursor = run(block, await_a_load)
                if printed:
                    assert without_the_feed(cursor) == table_of(line.split("|") for line in printed.splitlines())
        finally:
            is_done.set()
        feeding.result()
        fed = f"SELECT sale_id FROM sales {{}} WHERE sale_id >= {FIRST_FED_ID} ORDER BY 1"
        assert answer(db, fed.format("")) == loaded
        before_repair = answer(db, fed.format("AT (TAG => 'before_repair')"))
        assert 0 < len(before_repair) < len(loaded)
        assert run(undoing).fetchall() == [(8 + len(before_repair),)]
