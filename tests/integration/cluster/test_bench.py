"""The benchmark at a tiny scale: it runs the main job with every answer checked. Its figures are not judged here."""

import dataclasses
import hashlib
import itertools
import random
import re
import subprocess
import sys
import time
from pathlib import Path

import psycopg
import pytest

from bench.dashboards.dashboards import fresh_queries
from bench.dashboards.sales import Sales
from bench.harness import oracle as oracle_module
from bench.harness.oracle import Oracle, WrongAnswer
from bench.harness.peers import DuckDBOnParquet
from bench.harness.portal import holding, traffic
from bench.harness.portal.checks import WrongAnswerError
from bench.harness.portal.writes import Write
from bench.harness.sender import Outcome
from bench.harness.traffic import Reply, ask
from bench.harness.varve_cluster import Usage
from bench.tools import oracle as tools_oracle
from bench.tools import users as tools_users
from bench.tools.data import LOADED_UNTIL, Firm, connect
from bench.tools.shapes import SHAPES
from bench.tools.writes import make_write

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


def test_the_benchmark_of_record_measures_each_portal_and_starts_again_from_a_saved_database(tmp_path, pytestconfig):
    def rows_of_table(flags):
        command = [sys.executable, "-m", "bench", "record", "--dir", tmp_path, "--size=tiny", "--saved=first"]
        output = subprocess.check_output([*command, *flags.split()], cwd=pytestconfig.rootpath, text=True)
        rows = (line.strip("| ").split(" | ") for line in output.rpartition("## ")[2].splitlines())
        return {label: cells for label, *cells in rows}

    def saved_files():
        return {file: file.stat().st_mtime_ns for file in tmp_path.glob("saved-*/**/*") if file.is_file()}

    first = rows_of_table("--hold 0 --checks 60 --seconds 3")
    assert [int(rate) > 0 for rate in first["Closed loop, answers a second"]] == [True] * 3
    assert [int(checked.split()[0]) > 0 for checked in first["Answers computed anew, all right"]] == [True] * 3
    assert first["Shapes that are refused, and their queries"][:2] == ["0 (0.0%)"] * 2

    before = saved_files()
    again = rows_of_table("--portals marketplace --rate 50 --connections 1100 --checks 20")
    assert "Rate that holds" in again
    moving = rows_of_table("--portals marketplace --rate 20 --hold 6 --checks 10 --events 0:size=3 3:wipe=all")
    assert moving["Refused"] == ["0"]
    assert saved_files() == before


def tile(due, seconds, shape="totals", error=None):
    return traffic.Reply(traffic.Query(shape, "store", ""), due, Outcome(due, due + seconds, error=error))


def test_a_rate_holds_only_if_every_stretch_is_quick_and_nothing_is_refused():
    quick = [tile(100 + number / 10, 0.1) for number in range(300)]

    def objection(*more, writes=(), unanswered=()):
        return holding.objection(traffic.Traffic([*quick, *more], Usage(), 100, 130), list(writes), unanswered)

    assert objection(tile(95, 9), tile(105, 2), tile(115, 2), tile(115, 9, "ad hoc")) is None
    assert objection(tile(115, 2), tile(116, 2)) == "tiles' p99 2.0 s"
    assert objection(tile(115, 11, "ad hoc")) == "analysts' p99 11 s"
    assert objection(tile(115, 0, error="53000 busy")) == "1 refused with 53000"
    assert objection(tile(115, 0, "pivot", "0A000 unknown"), unanswered=["pivot"]) is None
    assert objection(writes=[Write("load", began=110)]) == "a write was refused"

    judge = holding.Judge()
    assert not judge.has_failed([tile(100, 2), tile(101, 2), *quick[:50]], 100)
    assert judge.has_failed(quick[50:], 100)


def tools_queries(firm, count, clock_shift_s=0):
    pages = tools_users.Portal(firm, 1, LOADED_UNTIL, clock_shift_s).pages("1")
    return list(itertools.islice(itertools.chain.from_iterable(pages), count))


def test_the_portal_of_tools_is_as_it_was_frozen(tmp_path):
    firm, rng = Firm(tmp_path, 200_000_000, 1), random.Random(1)
    queries = tools_queries(firm, 5000)
    assert len({query.shape for query in queries}) == 1 + sum(map(len, SHAPES.values())) == 37
    writes = [
        make_write(firm, kind, n, rng, tmp_path) for kind in ("correction", "dimension", "rebuild") for n in range(4)
    ]
    texts = [*firm.facts(0, 1).values(), *firm.dimensions().values(), *(one.sql for one in (*queries, *writes))]
    assert hashlib.sha256(" ".join("".join(texts).split()).encode()).hexdigest()[:16] == "509685500540e5fd"


def test_the_oracle_of_tools_agrees_with_postgresql_and_notices_a_missed_write(tmp_path, postgres_dsn):
    firm, rng = Firm(tmp_path, 100_000, 1), random.Random(1)
    oracle = tools_oracle.Oracle(firm)
    queries = tools_queries(firm, 3000, round(time.time() - LOADED_UNTIL.timestamp()))
    scopes = [*tools_users.SCOPES, "analyst"]
    widest = {query.shape: query for query in sorted(queries, key=lambda query: scopes.index(query.scope))}

    with psycopg.connect(postgres_dsn, autocommit=True) as db, connect() as source:

        def reply_to(query):
            sent, rows = time.monotonic(), db.execute(query.sql).fetchall()
            return traffic.Reply(query, sent, Outcome(sent, time.monotonic(), rows))

        for table, files in firm.table_files().items():
            rows = source.read_parquet(list(map(str, files)))
            db.execute(f"CREATE TABLE {table} ({', '.join(map('{} {}'.format, rows.columns, rows.types))})")
            rows.write_csv(str(tmp_path / "rows.csv"))
            with db.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write((tmp_path / "rows.csv").read_bytes())
        db.execute("ANALYZE; SET TimeZone = 'UTC'")
        for kind in ("correction", "dimension", "rebuild"):
            for number in range(4):
                db.execute((write := make_write(firm, kind, number, rng, tmp_path)).sql)
                oracle.apply(write)
        for query in widest.values():
            oracle.check(reply_to(query))

        db.execute("DELETE FROM orders WHERE platform = 'web'")
        with pytest.raises(WrongAnswerError):
            oracle.check(reply_to(widest["Power BI: cards"]))


def test_the_benchmarks_environment_has_what_they_import():
    sources = "".join(file.read_text() for file in Path("bench").rglob("*.py"))
    imported = set(re.findall(r"^(?:import|from) (\w+)[\w.]*(?:$| import | as )", sources, re.MULTILINE))
    listed = set(re.findall(r"^(?:python-)?(\w+)=", Path("bench/environment.txt").read_text(), re.MULTILINE))
    assert imported - sys.stdlib_module_names - listed == {"bench", "tests", "tools"}
