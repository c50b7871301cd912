"""The retail portal runs, stays as it was frozen, and notices wrong answers."""

import hashlib
import itertools
import random
import re
import shutil
import subprocess
import sys

import duckdb
import psycopg
import pytest

from bench.harness.portal import checks
from bench.harness.portal.traffic import Query, Reply
from bench.harness.portal.writes import Write
from bench.harness.sender import Outcome
from bench.retail import oracle, partials, remote, shapes, shares
from bench.retail.data import Retailer
from bench.retail.users import Portal
from bench.retail.writes import make_write
from tests.support.cluster import Cluster


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """The runs share their data and their cluster's store."""
    return tmp_path_factory.mktemp("retail")


def run_workload(folder, options, *more):
    common = "--lines 2e5 --clients 4 --senders 2 --warm-up 0 --checks 30"
    sizes = "--cores 4 --worker-memory 1GB --coordinator-memory 1GB --cache-size 1GB"
    command = [sys.executable, "-m", "bench.retail", "--dir", folder, *f"{common} {sizes} {options}".split(), *more]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert "were computed anew, and agree" in output
    assert ". 0 failed." in output
    return output


def test_every_shape_is_answered_rightly_beside_the_writes_a_resize_and_a_lost_worker(folder):
    writes, events = "--correct-every 5 --change-dimension-every 3", "--resize 0:2 --kill 3"
    output = run_workload(folder, f"--seconds 15 --checks 200 {writes} {events}")
    assert "resized to 2 workers" in output
    assert "killed worker-main-" in output


def test_duckdb_takes_its_turn_at_the_same_queries(folder):
    output = run_workload(folder, "--peer --warm-up 0.5 --seconds 2 --checks 5")
    assert float(re.search(r"rate is (\S+) times DuckDB's", output)[1]) > 0
    mean, worst = map(float, re.search(r"geometric mean (\S+), worst (\S+)", output).groups())
    assert mean >= worst
    assert all(f"| `{shape}` |" in output for shape in (*shapes.SHAPES, "ad hoc", "audit"))


class FailsHalfWay(Retailer):
    def sales_query(self, baskets):
        return super().sales_query(baskets.replace("(20000 + n", "(missing"))


def step(folder, name, options, *more):
    own = [] if name == "share" else ["--dir", folder, "--lines", "2e5"]
    command = [sys.executable, "-m", "bench", "apart", name, *own, *options.split(), *more]
    return subprocess.run(command, capture_output=True, text=True)


def test_a_given_cluster_makes_the_rows_itself_and_resumes_and_shares_check_its_answers(folder, tmp_path):
    retailer = Retailer(tmp_path, 200_000, 1)
    with Cluster(workers=2, coordinators=2, port=0, worker_memory="1GB", coordinator_memory="1GB") as cluster:
        cluster.sql("CREATE TABLE sales (mine INTEGER)")
        with pytest.raises(SystemExit, match="tables of its own named sales"):
            remote.prepare(cluster, retailer)
        cluster.sql("DROP TABLE sales")
        remote.claim(cluster, retailer)
        with pytest.raises(psycopg.Error, match="missing"):
            remote.fill_sales(cluster, FailsHalfWay(tmp_path, 200_000, 1), step=10_000)
        assert cluster.sql("SELECT count(DISTINCT basket_id), max(basket_id) FROM sales") == [(20_000, 19_999)]
        with pytest.raises(SystemExit, match="--lines 200000 --data-seed 1"):
            remote.prepare(cluster, Retailer(tmp_path, 200_000, 2))

        assert step(tmp_path, "fill", "--dsns", *cluster.dsns).returncode == 0
        assert not list(tmp_path.glob("*/sales*"))
        files = Retailer(folder, 200_000, 1).table_files()
        with remote.connect_as_duckdb(cluster) as db:
            for table in ("sales", "returns"):
                digest = f"SELECT count(*), sum(hash(line_id, COLUMNS(*)::VARCHAR) % 1000003) FROM {table}"
                source = duckdb.read_parquet(list(map(str, files[table])))
                assert db.execute(digest).fetchall() == source.query(table, digest).fetchall()

        options = "--clients 4 --senders 1 --warm-up 0 --seconds 2 --write-pace 20 --kept-share 1 --checks 40"
        for seed in (1, 2):
            done = step(tmp_path, "run", f"{options} --most-ad-hoc 0 --seed {seed} --dsns", *cluster.dsns)
            assert "| Refused | 0 |" in done.stdout, done.stderr
            assert "| ad hoc" not in done.stdout

    archives = [tmp_path / f"{number}.zip" for number in range(2)]
    for number, archive in enumerate(archives):
        options = f"--number {number} --of 2 --to {archive} --questions"
        assert step(tmp_path, "share", options, (tmp_path / "questions.json").as_uri()).returncode == 0
    assert "WrongAnswerError" in step(tmp_path, "check", "--shares", archives[0].as_uri()).stderr
    done = step(tmp_path, "check", "--shares", *(archive.as_uri() for archive in archives))
    assert len(re.findall(r"right were \d+ answers", done.stdout)) == 2, done.stderr


def test_the_oracle_of_shares_agrees_with_the_one_that_reads_all_files(folder, tmp_path):
    retailer, rng = Retailer(folder, 200_000, 1), random.Random(1)
    kinds = ["correction", "load", "dimension", "correction", "dimension", "dimension", "dimension"]
    writes = [make_write(retailer, kind, number, rng, tmp_path) for number, kind in enumerate(kinds)]
    plain = oracle.Oracle(retailer)
    for version, write in enumerate(writes, 2):
        write.version = version
        plain.apply(write)
    queries = itertools.islice(itertools.chain.from_iterable(Portal(retailer, 1, 1).pages("1")), 5000)
    replies = [
        Reply(query, 0, Outcome(0, 0, plain.answer(oracle.audit_reading("first_sales", query.sql)), len(writes) + 1))
        for query in {query.shape: query for query in queries if partials.can_split(query.sql)}.values()
    ]

    questions, folders = shares.questions_of(retailer, writes, replies), [tmp_path / "0", tmp_path / "1"]
    for number, own in enumerate(folders):
        shares.answer_share(questions, number, len(folders), tmp_path / "share.zip", 1_000_000, "1GB")
        shutil.unpack_archive(tmp_path / "share.zip", own)
    checks.compute_anew(shares.MergingOracle(retailer, folders, replies), writes, replies)
    assert {reply.query.shape for reply in replies} == {*shapes.SHAPES, "ad hoc", "audit"}


def test_the_queries_are_those_that_earlier_figures_had(tmp_path):
    retailer = Retailer(tmp_path, 200_000_000, 1)
    queries = list(itertools.islice(itertools.chain.from_iterable(Portal(retailer, 1, 1).pages("1")), 10_000))
    assert {query.shape for query in queries} == {*shapes.SHAPES, "ad hoc", "audit"}
    text = retailer.sales_query("baskets") + "".join(query.sql for query in queries)
    assert hashlib.sha256(text.encode()).hexdigest()[:16] == "2256522a964174a3"


def test_a_wrong_or_stale_answer_is_caught(tmp_path):
    retailer = Retailer(tmp_path, 10_000, 1)
    change = Write("dimension", "UPDATE stores SET manager = 'Kim' WHERE store_id = 1", version=5, acknowledged=1)

    def check(sent, version, manager):
        query = Query("manager", "store", "SELECT manager FROM stores WHERE store_id = 1")
        reply = Reply(query, sent, Outcome(sent, 9, [(manager,)], version))
        return len(checks.check(oracle.Oracle(retailer), [change], [reply], 1))

    assert check(0, 4, "Manager 1") == check(2, 5, "Kim") == 1
    for wrong in ((0, 4, "Kim"), (2, 5, "Manager 1"), (2, 4, "Manager 1")):
        with pytest.raises(checks.WrongAnswerError):
            check(*wrong)
