"""The benchmark at a tiny scale: it runs the main job with every answer checked. Its figures are not judged here."""

import dataclasses
import itertools
import re
import subprocess
import sys
from pathlib import Path

import duckdb
import pytest

from bench.dashboards.dashboards import fresh_queries
from bench.dashboards.sales import LAST_DAY, Sales
from bench.harness import oracle as oracle_module
from bench.harness.oracle import Oracle, WrongAnswer
from bench.harness.peers import DuckDBOnParquet
from bench.harness.traffic import Reply, ask
from bench.unclustered import oracle as wide_oracle
from bench.unclustered import tiles
from bench.unclustered.shop import Shop, dimension_change

ROWS = 400_000


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    made = Sales(tmp_path_factory.mktemp("bench") / f"sales-{ROWS}-1", ROWS, 1)
    made.generate()
    return made


def test_dashboards_stay_right_through_loads_a_resize_a_kill_and_a_pause(data, pytestconfig):
    flags = f"--rows {ROWS} --workers 2 --cores 2 --seconds 6 --rounds 1 --rates 10 --runs capacity repeated storm"
    flags += " --reuse off on --peers duckdb duckdb-parquet"
    command = [sys.executable, "-m", "bench", "dashboards", "--data", data.folder.parent, *flags.split()]
    output = subprocess.run(command, cwd=pytestconfig.rootpath, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert output.count(" 0 failed") == 5, output


def test_bulk_loads_and_many_writers_lose_no_row(data, pytestconfig):
    flags = f"--year-rows {ROWS} --days 3 --inputs mixed --memory-gb 1 --writers 16 --seconds 2 --cores 2"
    flags += " --runs bulk writers"
    command = [sys.executable, "-m", "bench.loading", "--data", data.folder.parent, *flags.split()]
    output = subprocess.run(command, cwd=pytestconfig.rootpath, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert (output.count(" 0 failed"), output.count("of scratch disk")) == (2, 4), output


def test_the_second_schema_gets_the_answers_of_duckdb(tmp_path, pytestconfig):
    flags = "--rows 90000 --workers 2 --coordinators 1 --cores 2 --seconds 1 --runs alone"
    command = [sys.executable, "-m", "bench.schemas.trips", "--data", tmp_path, *flags.split()]
    output = subprocess.run(command, cwd=pytestconfig.rootpath, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert (output.count("| `"), output.count("| inf |")) == (30, 0), output


def test_the_wide_benchmark_checks_answers_through_loads_and_a_changed_dimension(tmp_path, pytestconfig):
    flags = "--rows 120000 --customers 5000 --coordinators 1 --cores 2 --worker-memory 1GB --seconds 1 --rounds 1"
    command = [sys.executable, "-m", "bench.unclustered", "--data", tmp_path, *flags.split()]
    command += ["--rates", "150", "--open-seconds", "6"]
    output = subprocess.run(command, cwd=pytestconfig.rootpath, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert (output.count("| `"), output.count("| inf |"), output.count("from empty")) == (14, 0, 1), output


def test_the_oracle_notices_a_missing_row_and_a_missed_load(data):
    oracle = Oracle(data)
    query = next(q for q in fresh_queries("1") if q.shape == "region_by_channel" and q.last_day.day > 25)
    reply = ask(DuckDBOnParquet(data).connect(0), query, 0)
    oracle.note_load(5)
    oracle.check([dataclasses.replace(reply, version=4)])
    for wrong in (dataclasses.replace(reply, rows=reply.rows[1:]), dataclasses.replace(reply, version=5)):
        with pytest.raises(WrongAnswer):
            oracle.check([wrong])


def test_the_sums_by_day_give_the_plain_answers(data, monkeypatch):
    plain, summing = Oracle(data), Oracle(data)
    replies = []
    for version, query in enumerate(itertools.islice(fresh_queries("2"), 48), start=1):
        if version % 12 == 0:
            for oracle in (plain, summing):
                oracle.note_load(version)
        reply = Reply(query, 0, 0, 0, version=version)
        replies.append(dataclasses.replace(reply, rows=plain.expected(reply)))
    monkeypatch.setattr(oracle_module, "PLAIN_ANSWERS", 1)
    summing.check(replies)
    with pytest.raises(WrongAnswer):
        summing.check([dataclasses.replace(reply, version=1) for reply in replies])


def test_the_wide_sums_by_day_follow_loads_and_a_changed_dimension(tmp_path, monkeypatch):
    shop = Shop(tmp_path, 120_000, 5000, 1)
    shop.generate()
    load, change = shop.load_file(0, LAST_DAY), dimension_change(1).replace("% 1000", "% 2")
    plain = duckdb.connect()
    plain.execute(f"ATTACH '{shop.native_copy}' AS source (READ_ONLY); COPY FROM DATABASE source TO memory")
    queries = [query for _, query in tiles.arrivals("1", 100, 1)]
    assert {query.shape for query in queries} == set(tiles.SHAPES)
    replies = []
    for version, write in enumerate(["SELECT 1", f"INSERT INTO sales FROM '{load}'", change], start=1):
        plain.execute(write)
        replies += [Reply(query, 0, 0, 0, plain.execute(query.sql).fetchall(), version) for query in queries]
    plain.close()
    monkeypatch.setattr(wide_oracle, "PLAIN_ANSWERS", 0)

    def check(load_version, change_version):
        oracle = wide_oracle.ChangingOracle(shop)
        oracle.note_load(load_version, load)
        oracle.note_change(change_version, change)
        oracle.check(replies)

    check(2, 3)
    for late in [(3, 3), (2, 4)]:
        with pytest.raises(WrongAnswer):
            check(*late)


def test_the_marketplace_gets_the_answers_of_duckdb_beside_writes(tmp_path, pytestconfig):
    flags = "--rows 1e5 --cores 2 --senders 1 --clients 3 --warm-up 0 --seconds 8 --checks 66"
    command = [sys.executable, "-m", "bench", "marketplace", "--dir", tmp_path, *flags.split()]
    output = subprocess.check_output(command, cwd=pytestconfig.rootpath, text=True)
    assert "and agree" in output, output
    assert ". 0 failed." in output, output


def test_the_benchmarks_environment_has_what_they_import():
    sources = "".join(file.read_text() for file in Path("bench").rglob("*.py"))
    imported = set(re.findall(r"^(?:import|from) (\w+)[\w.]*(?:$| import | as )", sources, re.MULTILINE))
    listed = set(re.findall(r"^(?:python-)?(\w+)=", Path("bench/environment.txt").read_text(), re.MULTILINE))
    assert imported - sys.stdlib_module_names - listed == {"bench", "tests", "tools"}
