"""The benchmark at a tiny scale: it runs the main job with every answer checked. Its figures are not judged here."""

import dataclasses
import subprocess
import sys

import pytest

from bench.dashboards import fresh_queries
from bench.oracle import Oracle, WrongAnswer
from bench.peers import DuckDBOnParquet
from bench.sales import Sales
from bench.traffic import ask

ROWS = 400_000


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    made = Sales(tmp_path_factory.mktemp("bench") / f"sales-{ROWS}-1", ROWS, 1)
    made.generate()
    return made


def test_dashboards_stay_right_through_loads_a_resize_and_a_kill(data, pytestconfig):
    flags = f"--rows {ROWS} --workers 2 --cores 2 --seconds 6 --rounds 1 --rates 10 --runs capacity storm"
    command = [sys.executable, "-m", "bench", "--data", data.folder.parent, *flags.split()]
    output = subprocess.run(command, cwd=pytestconfig.rootpath, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert output.count(" 0 failed") == 4, output


def test_bulk_loads_and_many_writers_lose_no_row(data, pytestconfig):
    flags = f"--year-rows {ROWS} --days 3 --inputs mixed --memory-gb 1 --writers 16 --seconds 2 --cores 2"
    command = [sys.executable, "-m", "bench.loading", "--data", data.folder.parent, *flags.split()]
    output = subprocess.run(command, cwd=pytestconfig.rootpath, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert (output.count(" 0 failed"), output.count("of scratch disk")) == (2, 2), output


def test_the_oracle_notices_a_missing_row_and_a_missed_load(data):
    oracle = Oracle(data)
    query = next(q for q in fresh_queries("1") if q.shape == "region_by_channel" and q.last_day.day > 25)
    reply = ask(DuckDBOnParquet(data).connect(0), query, 0)
    oracle.note_load(5)
    oracle.check([dataclasses.replace(reply, version=4)])
    for wrong in (dataclasses.replace(reply, rows=reply.rows[1:]), dataclasses.replace(reply, version=5)):
        with pytest.raises(WrongAnswer):
            oracle.check([wrong])
