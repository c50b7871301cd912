"""Small steps beside all else that can happen to a table: new types, clones, restores, policies and lost workers."""

import random
import threading

from tests.integration.derived.test_small_steps import queries, random_write, set_up
from tests.support.metrics import count
from tests.support.summaries import checked

# Older files lack these columns, so their statistics say nothing of the values that they read as.
ADDED = "SELECT day, shop, sum(tip), min(tip), sum(fee) FROM sales GROUP BY ALL"


def test_netted_cells_stay_right(make_cluster):
    cluster, rng = make_cluster(workers=3, dialect="duckdb"), random.Random(0)
    served, versions = set(), []

    def check(reader):
        for query in [*queries(rng), f"SELECT count(*), sum(hash(c)) FROM ({ADDED}) c"]:
            served.update(checked(reader, query))

    def write():
        text = random_write(rng).replace("INSERT INTO sales SELECT", "INSERT INTO sales BY NAME SELECT")
        # That statement takes the columns by their places, and lacks the added ones.
        if text.startswith("MERGE"):
            text = f"UPDATE sales SET tip = {rng.choice(['NULL', 0, 1])}, fee = NULL WHERE line % 97 = 3"
        db.execute(text)

    def write_in_transaction(end):
        db.execute("BEGIN")
        for _ in range(3):
            write()
        check(db)
        db.execute(end)

    def lose_worker():
        killer = threading.Timer(0.05, cluster.kill, [rng.choice(cluster.nodes("worker")).name])
        killer.start()
        write()
        killer.join()

    def read_the_past():
        db.execute(f"SET as_of = {rng.choice(versions)}")
        check(db)
        db.execute("RESET as_of")

    def write_under_policy():
        db.execute("""CREATE USER bea PASSWORD 'secret'; GRANT SELECT ON sales, items, days, cards TO bea;
            GRANT UPDATE, DELETE ON sales TO bea; ALTER TABLE sales ENABLE ROW LEVEL SECURITY;
            CREATE POLICY few ON sales TO bea USING (shop < 9)""")
        with cluster.connect(user="bea", password="secret", options="-c result_reuse=off") as bea:
            bea.execute("UPDATE sales SET amount = amount + 1 WHERE line % 31 = 0")
            bea.execute("DELETE FROM sales WHERE line % 331 = 0")
            check(bea)

    events = [
        lambda: db.execute("UPDATE sales SET tip = 1 WHERE line % 97 = 3"),
        lambda: db.execute("UPDATE sales SET tip = NULL WHERE line % 194 = 3"),
        lambda: write_in_transaction("COMMIT"),
        lambda: write_in_transaction("ROLLBACK"),
        lose_worker,
        read_the_past,
        write_under_policy,
        lambda: db.execute("CREATE TABLE twin CLONE sales; DELETE FROM twin WHERE line % 50 = 0"),
        lambda: db.execute(f"RESTORE TABLE sales TO VERSION {rng.choice(versions)}"),
        lambda: db.execute(f"RESTORE TABLE items TO VERSION {rng.choice(versions)}"),
        lambda: db.execute("ALTER TABLE sales ALTER amount TYPE bigint; ALTER TABLE sales ALTER item TYPE bigint"),
        lambda: db.execute("ALTER TABLE sales ALTER price TYPE decimal(20, 2)"),
        lambda: db.execute("OPTIMIZE sales"),
    ]
    with cluster.connect(options="-c result_reuse=off") as db:
        set_up(db)
        db.execute("ALTER TABLE sales ADD tip int; ALTER TABLE sales ADD fee int DEFAULT 2")
        db.execute(f"CREATE SUMMARY added AS {ADDED}")
        db.execute("OPTIMIZE sales")
        for event in events:
            versions.append(db.execute("SHOW varve.version").fetchone()[0])
            event()
            write()
            check(db)
    assert {"added", "baskets", "extremes", "sets"} <= served
    assert count(cluster, "summary_small_steps") > 0.5 * count(cluster, "summary_steps")
