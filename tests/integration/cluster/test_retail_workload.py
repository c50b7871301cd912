"""The workload of record runs, stays as it was frozen, and notices wrong answers."""

import hashlib
import itertools
import re
import subprocess
import sys

import pytest

from bench.harness.sender import Outcome
from bench.retail import oracle, shapes
from bench.retail.data import Retailer
from bench.retail.traffic import Reply
from bench.retail.users import Portal, Query
from bench.retail.writes import Write


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """The runs share their data and their cluster's store."""
    return tmp_path_factory.mktemp("retail")


def run_workload(folder, options):
    common = "--lines 2e5 --clients 4 --senders 2 --warm-up 0 --checks 30"
    sizes = "--cores 4 --worker-memory 1GB --coordinator-memory 1GB --cache-size 1GB"
    command = [sys.executable, "-m", "bench.retail", "--dir", folder, *f"{common} {sizes} {options}".split()]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert "were computed anew, and agree" in output
    assert ". 0 failed." in output
    return output


def test_every_shape_is_answered_rightly_beside_the_writes(folder):
    run_workload(folder, "--seconds 15 --correct-every 5 --change-dimension-every 3 --checks 200")


def test_the_warehouse_is_resized_and_loses_a_worker_during_a_run(folder):
    output = run_workload(folder, "--seconds 4 --resize 0:2 --kill 3")
    assert "resized to 2 workers" in output
    assert "killed worker-main-" in output


def test_duckdb_takes_its_turn_at_the_same_queries(folder):
    output = run_workload(folder, "--peer --warm-up 0.5 --seconds 2 --checks 5")
    assert float(re.search(r"rate is (\S+) times DuckDB's", output)[1]) > 0
    mean, worst = map(float, re.search(r"geometric mean (\S+), worst (\S+)", output).groups())
    assert mean >= worst
    assert all(f"| `{shape}` |" in output for shape in (*shapes.SHAPES, "ad hoc", "audit"))


def test_the_queries_are_those_that_earlier_figures_had(tmp_path):
    retailer = Retailer(tmp_path, 200_000_000, 1)
    queries = list(itertools.islice(itertools.chain.from_iterable(Portal(retailer, 1, 1).pages("1")), 10_000))
    assert {query.shape for query in queries} == {*shapes.SHAPES, "ad hoc", "audit"}
    text = retailer.sales_query("baskets") + "".join(query.sql for query in queries)
    assert hashlib.sha256(text.encode()).hexdigest()[:16] == "9d44fca9e364cdb4"


def test_a_wrong_or_stale_answer_is_caught(tmp_path):
    retailer = Retailer(tmp_path, 10_000, 1)
    change = Write("dimension", 0, "UPDATE stores SET manager = 'Kim' WHERE store_id = 1", version=5, acknowledged=1)

    def check(sent, version, manager):
        query = Query("manager", "store", "SELECT manager FROM stores WHERE store_id = 1")
        return oracle.check(retailer, [change], [Reply(query, sent, Outcome(sent, 9, [(manager,)], version))], 1)

    assert check(0, 4, "Manager 1") == check(2, 5, "Kim") == 1
    for wrong in ((0, 4, "Kim"), (2, 5, "Manager 1"), (2, 4, "Manager 1")):
        with pytest.raises(oracle.WrongAnswerError):
            check(*wrong)
