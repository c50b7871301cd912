"""Checks Varve's answers to random queries on random tables: python -m tests.differential --help"""

import argparse
import contextlib
import functools
import multiprocessing
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from tests.differential.compare import Comparison
from tests.differential.oracles import FAMILIES, ORACLES, Oracles
from tests.differential.postgres import postgres_server
from tests.differential.verdicts import Verdict
from tests.support.cluster import Cluster

NOTABLE = (Verdict.WRONG, Verdict.FAILED, Verdict.DUCKDB_DIFFERS, Verdict.PATCHED)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--oracles", nargs="*", choices=ORACLES, help="ask these (or all) instead of plain DuckDB")
    parser.add_argument("--families", nargs="+", choices=FAMILIES, help="with --oracles: leave the other queries out")
    parser.add_argument("--seed", type=int, default=1, help="the first seed; each has its own tables")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--queries", type=int, default=500, help="for each seed")
    parser.add_argument("--query", type=int, help="run only the query with this number, and show it")
    parser.add_argument("--large-rows", type=int, default=300_000, help="against DuckDB: rows in the largest table")
    parser.add_argument("--workers", type=int, nargs="+", default=[3], help="a cluster for each; seeds take turns")
    parser.add_argument("--jobs", type=int, default=4, help="seeds that run at once")
    parser.add_argument("--dsn", help="use this cluster instead of starting one")
    parser.add_argument("--verbose", action="store_true", help="show every query")
    return parser.parse_args()


def query_numbers(arguments):
    if arguments.query is not None:
        return [arguments.query]
    families = arguments.families or FAMILIES
    return [number for number in range(arguments.queries) if FAMILIES[number % len(FAMILIES)] in families]


def run_seed(arguments, postgres_dsn, dsn, seed):
    if postgres_dsn:
        checker = Oracles(dsn, postgres_dsn, seed, arguments.oracles or ORACLES)
    else:
        checker = Comparison(dsn, seed, arguments.large_rows)
    tally = Counter()
    with checker:
        for number in query_numbers(arguments):
            outcome = checker.check(number)
            tally.update({outcome.verdict.value: 1, "findings": int(outcome.is_finding)})
            if outcome.verdict in NOTABLE or arguments.verbose or arguments.query is not None:
                print(outcome.report, end="\n\n", flush=True)
    print(f"seed {seed}: {dict(tally)}", flush=True)
    return tally


def main():
    arguments = parse_arguments()
    with contextlib.ExitStack() as stack:
        postgres_dsn = None if arguments.oracles is None else stack.enter_context(postgres_server())
        clusters = [] if arguments.dsn else [stack.enter_context(Cluster(workers=count)) for count in arguments.workers]
        nodes = [cluster.nodes() for cluster in clusters]
        dsns = [cluster.dsn for cluster in clusters] or [arguments.dsn]
        pool = stack.enter_context(ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("fork")))
        seeds = range(arguments.seed, arguments.seed + arguments.seeds)
        run = functools.partial(run_seed, arguments, postgres_dsn)
        tally = sum(pool.map(run, [dsns[seed % len(dsns)] for seed in seeds], seeds), Counter())
        for cluster, before in zip(clusters, nodes, strict=True):
            if cluster.nodes() != before:
                print(f"A NODE CRASHED\n{cluster.log_tails()}")
                tally["findings"] += 1
    print(f"in all: {dict(tally)}")
    return tally["findings"] > 0


if __name__ == "__main__":
    sys.exit(main())
