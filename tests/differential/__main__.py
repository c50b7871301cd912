"""Checks Varve's answers to random queries on random tables: python -m tests.differential --help"""

import argparse
import contextlib
import functools
import multiprocessing
import sys
from collections import Counter, deque
from concurrent.futures import ProcessPoolExecutor

from tests.differential.as_written.check import LEAST_ANSWERED_SHARE, AsWritten, answered_share
from tests.differential.compare import Comparison
from tests.differential.oracles import FAMILIES, ORACLES, Oracles
from tests.differential.postgres import postgres_server
from tests.differential.verdicts import Outcome, Verdict, overused_excuses
from tests.support.cluster import Cluster

UNREMARKABLE = (Verdict.AGREED, Verdict.AGREED_ON_NOTHING, Verdict.AGREED_ON_ERROR, Verdict.SKIPPED)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--oracles", nargs="*", choices=ORACLES, help="ask these (or all) instead of plain DuckDB")
    parser.add_argument("--as-written", action="store_true", help="send PostgreSQL's SQL to it and to Varve instead")
    parser.add_argument("--traps", action="store_true", help="with --as-written: clashing names, quoted values, writes")
    parser.add_argument("--families", nargs="+", choices=FAMILIES, help="with --oracles: leave the other queries out")
    parser.add_argument("--seed", type=int, default=1, help="the first seed; each has its own tables")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--queries", type=int, default=500, help="for each seed")
    parser.add_argument("--query", type=int, help="run only the query with this number, and show it")
    parser.add_argument("--large-rows", type=int, default=300_000, help="against DuckDB: rows in the largest table")
    parser.add_argument("--workers", type=int, nargs="+", default=[3], help="sizes that seeds take in turn")
    parser.add_argument("--jobs", type=int, default=4, help="seeds that run at once")
    parser.add_argument("--verbose", action="store_true", help="show every query")
    return parser.parse_args()


def query_numbers(arguments):
    if arguments.query is not None:
        return [arguments.query]
    families = arguments.families or FAMILIES
    return [number for number in range(arguments.queries) if FAMILIES[number % len(FAMILIES)] in families]


def open_checker(arguments, postgres_dsn, dsn, seed):
    if arguments.as_written:
        return AsWritten(dsn, postgres_dsn, seed, arguments.traps)
    if postgres_dsn:
        return Oracles(dsn, postgres_dsn, seed, arguments.oracles or ORACLES)
    return Comparison(dsn, seed, arguments.large_rows)


def outcomes(arguments, postgres_dsn, seed):
    """Each seed has a cluster to itself, so that a crash is laid to the right query. A new cluster then goes on."""
    numbers = deque(query_numbers(arguments))
    while numbers:
        with Cluster(workers=arguments.workers[seed % len(arguments.workers)]) as cluster:
            nodes = cluster.nodes()
            with open_checker(arguments, postgres_dsn, cluster.dsn, seed) as checker:
                while numbers and checker.is_connected:
                    yield checker.check(numbers.popleft())
            if cluster.nodes() != nodes:
                yield Outcome(Verdict.FAILED, f"A NODE CRASHED: --seed {seed}\n{cluster.log_tails()}")


def by_name(tally):
    return {verdict.value: count for verdict, count in tally.items()}


def run_seed(arguments, postgres_dsn, seed):
    tally = Counter()
    for outcome in outcomes(arguments, postgres_dsn, seed):
        tally[outcome.verdict] += 1
        if outcome.verdict not in UNREMARKABLE or arguments.verbose or arguments.query is not None:
            print(outcome.report, end="\n\n", flush=True)
    print(f"seed {seed}: {by_name(tally)}", flush=True)
    return tally


def main():
    arguments = parse_arguments()
    needs_postgres = arguments.as_written or arguments.oracles is not None
    with (
        postgres_server() if needs_postgres else contextlib.nullcontext() as postgres_dsn,
        ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("fork")) as pool,
    ):
        seeds = range(arguments.seed, arguments.seed + arguments.seeds)
        tally = sum(pool.map(functools.partial(run_seed, arguments, postgres_dsn), seeds), Counter())
    overused = overused_excuses(tally)
    print(f"in all: {by_name(tally)}", *overused, sep="\n")
    if arguments.as_written:
        print(f"Varve answered {answered_share(tally):.1%} of those that PostgreSQL did")
        if answered_share(tally) < LEAST_ANSWERED_SHARE:
            return True
    return bool(overused) or any(Outcome(verdict).is_finding for verdict in tally)


if __name__ == "__main__":
    sys.exit(main())
