"""The comparisons of test_random_defaults.py, on the order and the derived files that Varve chose for a dashboard."""

import pytest

from tests.integration.derived.test_choices import traffic
from tests.integration.derived.test_random_defaults import SEEDS, Run
from tests.support.cluster import wait_until

CHOICES = """SELECT kind FROM sys.derived WHERE NOT declared
    UNION SELECT 'order' FROM sys.history WHERE operation = 'CLUSTER'"""


def tile(rng):
    number = rng.randrange
    return rng.choice(
        [
            *[f"SELECT code, median(price), sum(amount) FROM facts WHERE shop = {number(40)} GROUP BY 1"] * 2,
            f"SELECT code, tenant, median(price) FROM facts WHERE item = {number(500)} GROUP BY 1, 2",
            f"SELECT code, tenant, sum(amount), avg(price) FROM facts WHERE day > date '2025-03-20' + {number(9)}"
            " GROUP BY 1, 2",
        ]
    )


class ChosenRun(Run):
    ROWS, WRITES, QUERIES_A_WRITE = 4_200_000, 10, 10
    OPTIONS, DECLARED = "", ()

    def write(self):
        return self.random.choice([super().write(), super().write(), "OPTIMIZE facts"])

    def query(self):
        """One reader's grants hide the tenant, which the derived files have for her policy."""
        own = tile(self.random).replace("tenant", "length(code)")
        outer = f"SELECT kind FROM items WHERE ('c' || maker)::char(4) IN (SELECT code FROM ({own}) t)"
        return self.random.choice([own, own, outer, super().query(), super().query()])


@pytest.mark.parametrize("seed", SEEDS)
def test_a_chosen_layout_changes_no_answer(make_cluster, monkeypatch, seed):
    cluster = make_cluster()
    with cluster.connect() as db:
        run = ChosenRun(db, seed)
        monkeypatch.setenv("PGOPTIONS", "-c result_reuse=off")
        with traffic(cluster, tile):
            wait_until(lambda: db.execute(CHOICES).rowcount == 3, "an order, a copy and a summary", timeout_s=150)
        monkeypatch.delenv("PGOPTIONS")
        db.execute("OPTIMIZE facts")
        for _ in range(50):
            run.check(db)
        run.write_and_check(cluster)
    print(run.served)
    assert {name.split("_")[1] for name in run.served} == {"copy", "summary"}
