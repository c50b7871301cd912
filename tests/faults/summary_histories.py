"""Compares summaries' answers with those from rows, at random versions of racing histories, while nodes fail.

    python -m tests.faults.summary_histories --seconds 600 --seed 1

Its sessions have a warehouse of their own. One fault takes the workers from `main`, so that summaries miss writes and
must catch up. It ends with 1 if an answer differs, a step's state differs from a fresh build, or a step fails for any
other cause than a fault.
"""

import argparse
import random
import re
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import psycopg

from tests.integration.derived.test_small_steps import ROWS, STAR, lines, queries, random_write, set_up
from tests.support.metrics import count
from tests.support.summaries import CHECK_EACH_STEP, without_upkeep
from tools.local_cluster import Cluster

# Faults and races end statements with these.
EXPECTED = ("08", "40", "53", "57", "58")
OPTIONS = "-c result_reuse=off -c warehouse=other"
# It changes too many rows for a small step.
BULK_WRITE = "UPDATE sales SET price = (price + 1) % 9 WHERE shop < 95"
UNEXPECTED_MISS = re.compile(r"unexpected fallback|internal error|without a state of a summary: (?!08|40|5[378])")


@dataclass
class History:
    cluster: Cluster
    done: threading.Event = field(default_factory=threading.Event)
    versions: list[int] = field(default_factory=list)
    counts: Counter = field(default_factory=Counter)

    def repeat(self, action, coordinator, seed):
        rng = random.Random(seed)
        try:
            while not self.done.is_set():
                try:
                    with self.cluster.connect(coordinator, options=OPTIONS, connect_timeout=5) as db:
                        db.execute("SET dialect = duckdb")
                        while not self.done.is_set():
                            action(db, rng)
                except psycopg.Error as error:
                    if not (error.sqlstate or "08").startswith(EXPECTED):
                        raise
                    self.counts["interruptions"] += 1
                    self.done.wait(0.2)
        finally:
            self.done.set()

    def write(self, db, rng):
        statements = [random_write(rng) for _ in range(rng.choice([1, 1, 1, 1, 3]))]
        if rng.random() < 0.15:
            statements = [BULK_WRITE]
        db.execute(f"BEGIN; {'; '.join(statements)}; COMMIT" if statements[1:] else statements[0])
        self.versions.append(int(db.info.parameter_status("varve.version")))
        self.counts["writes"] += 1
        self.done.wait(rng.uniform(0, 3))

    def load(self, db, rng):
        first = rng.randrange(2 * ROWS)
        db.execute(f"INSERT INTO sales {lines(first, first + 9)}")
        self.done.wait(1)

    def compare(self, db, rng):
        past = rng.choice(self.versions[-4:]) if self.versions and rng.random() < 0.3 else None
        db.execute(f"SET as_of = '{past}'" if past else "RESET as_of")
        with db.transaction():
            for query in queries(rng):
                db.execute("SET LOCAL derived_files = off")
                expected = db.execute(query).fetchall()
                db.execute("SET LOCAL derived_files = on")
                assert db.execute(query).fetchall() == expected, query
                self.counts["compared"] += 1
                if rng.random() < 0.05:
                    plan = db.execute("EXPLAIN " + query).fetchall()
                    self.counts.update(explained=1, served=any("Served by" in line for (line,) in plan))

    def note_ways(self):
        """These are lower bounds, since a coordinator that is killed forgets its counts."""
        for way in ("steps", "halved_steps", "nearby_searches", "witness_searches"):
            self.counts[way] = max(self.counts[way], int(count(self.cluster, f"summary_{way}")))

    def disturb(self, rng):
        names = [node.name for role in ("worker", "coordinator") for node in self.cluster.nodes(role)]
        while not self.done.wait(rng.uniform(5, 20)):
            self.note_ways()
            name = rng.choice(names)
            self.counts["faults"] += 1
            if rng.random() < 0.4:
                with without_upkeep(self.cluster):
                    self.done.wait(rng.uniform(4, 15))
            elif rng.random() < 0.6:
                self.cluster.kill(name)
                if name.startswith("coordinator"):  # The supervisor starts workers again by itself.
                    self.cluster.start_node(name)
            else:
                self.cluster.pause(name)
                time.sleep(rng.uniform(0.5, 3))
                self.cluster.resume(name)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    with Cluster(workers=2, coordinators=2, env=CHECK_EACH_STEP) as cluster, ThreadPoolExecutor(8) as pool:
        with cluster.connect() as db:
            db.execute("SET dialect = duckdb")
            set_up(db)
            if options.seed % 2:  # Steps then seek rows by their places.
                db.execute("UPDATE sales SET shop = 0 WHERE shop IS NULL")
                db.execute("ALTER TABLE sales SET (cluster_by = 'period(day, 7), shop')")
                db.execute(
                    f"CREATE SUMMARY by_day AS SELECT day, shop, count(DISTINCT basket) FROM {STAR} GROUP BY ALL"
                )
                db.execute("OPTIMIZE sales")
            db.execute("CREATE WAREHOUSE other SIZE = 2")
        cluster.wait_for_workers(2, "other")
        history = History(cluster)
        actions = [history.write] * 2 + [history.compare] * 4 + [history.load]
        jobs = [pool.submit(history.repeat, each, n % 2, f"{options.seed} {n}") for n, each in enumerate(actions)]
        jobs.append(pool.submit(history.disturb, random.Random(options.seed)))
        history.done.wait(options.seconds)
        history.done.set()
        try:
            for job in jobs:
                job.result()
        finally:
            print(dict(history.counts))
        logs = "".join(node.log() for node in cluster.nodes("coordinator"))
        if misses := [line for line in logs.splitlines() if UNEXPECTED_MISS.search(line)]:
            sys.exit("\n".join(misses[:10]))


if __name__ == "__main__":
    main()
