"""DuckDB on its own storage, in order of arrival, takes its turn at the queries that Varve was sent."""

import itertools
import random
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

import duckdb

from bench.dashboards.dashboards import Query
from bench.harness import traffic
from bench.harness.alone import TIMES_ALONE, print_ratios
from bench.harness.contest import Contest
from bench.harness.peers import DuckDBNative
from bench.harness.portal import checks
from bench.harness.portal.traffic import ANALYSTS_SHAPES, Reply, Traffic
from bench.harness.portal.traffic import Query as PortalQuery
from bench.harness.report import print_run
from bench.harness.varve_cluster import Varve, watch_usage
from bench.retail import oracle
from bench.retail.data import FIRST_DAY, TODAY, WIDE_VIEW, Retailer
from bench.retail.shapes import SHAPES
from bench.retail.users import Portal
from tools.local_cluster import Cluster


class Peer(DuckDBNative):
    """It keeps no versions. Without writes, an audit's version has the rows of now."""

    def connect(self, number: int) -> traffic.Client:
        run = super().connect(number)
        return lambda query: run(replace(query, sql=oracle.audit_reading("sales", query.sql)))


def database_of(retailer: Retailer) -> Path:
    file = retailer.folder / f"duckdb-{duckdb.__version__}-{retailer.lines}-{retailer.seed}.db"
    if not file.exists():
        unfinished = file.with_suffix(".part")
        with duckdb.connect(unfinished) as db:
            for table, files in retailer.table_files().items():
                db.execute(f"CREATE OR REPLACE TABLE {table} AS FROM read_parquet(?)", [list(map(str, files))])
            db.execute(WIDE_VIEW)
        unfinished.rename(file)
    return file


def for_harness(query: PortalQuery) -> Query:
    return Query(query.shape, query.sql, FIRST_DAY, TODAY)


def dealt_out(queries: list[Query], clients: int, seed: str) -> Iterator[Query]:
    """A closed loop ends each client's seed with its number."""
    return itertools.islice(itertools.cycle(queries), int(seed.rpartition("/")[2]), None, clients)


def some_of_each_shape(portal: Portal, seed: int) -> list[Query]:
    queries = itertools.chain.from_iterable(portal.pages(f"alone {seed}"))
    chosen = [
        for_harness(query)
        for shape in (*SHAPES, *ANALYSTS_SHAPES)
        for query in itertools.islice((query for query in queries if query.shape == shape), TIMES_ALONE)
    ]
    return random.Random(seed).sample(chosen, len(chosen))


class Answers:
    """Nothing is written, so a text has one answer, whichever engine gives it."""

    def __init__(self, replies: list[Reply]) -> None:
        self._rows = {reply.query.sql: reply.outcome.rows or [] for reply in replies if not reply.outcome.error}

    def require_same(self, replies: list[traffic.Reply]) -> None:
        for reply in replies:
            rows = reply.rows or []
            if reply.error:
                raise SystemExit(f"There is no ratio, since a query failed: {reply.query.sql}\n{reply.error}")
            if not checks.are_equal(rows, first := self._rows.setdefault(reply.query.sql, rows)):
                raise checks.WrongAnswerError(f"{reply.query.sql}\ngave both {first}\nand {rows}")


def compare(
    retailer: Retailer,
    cluster: Cluster,
    varve: Varve,
    cores: list[int],
    ours: Traffic,
    tiles: list[Query],
) -> None:
    """`ours` is Varve's closed loop. The peer warms up for as long as Varve did.
    Then each engine is asked the `tiles` one at a time."""
    replies, start, end = ours.replies, ours.start, ours.end
    peer = Peer(database_of(retailer))
    in_order = sorted(replies, key=lambda reply: reply.due)
    warming = [for_harness(reply.query) for reply in in_order if reply.due < start]
    contest = Contest(cluster, cores, partial(dealt_out, warming, len(cores)), Answers(replies).require_same)
    if warming:
        contest.check(contest.closed_loop(peer, start - in_order[0].due, ""))
    contest.queries = partial(dealt_out, [for_harness(reply.query) for reply in in_order[len(warming) :]], len(cores))
    with watch_usage(contest.processes_of(peer)) as usage:
        theirs = contest.closed_loop(peer, end - start, "")
    contest.check(theirs)
    if not theirs:
        raise SystemExit("DuckDB finished no query. Raise --seconds.")
    print_ratios(contest, peer, varve, tiles)
    print_run(peer.name, theirs, end - start, usage)
    print(f"Varve's rate is {ours.rate() * (end - start) / len(theirs):.2f} times DuckDB's")
