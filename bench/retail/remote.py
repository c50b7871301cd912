"""A cluster that is given by addresses. Its workers make the lines from a table of numbers, without source files."""

import contextlib
import itertools
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from queue import SimpleQueue

import psycopg

from bench.harness.varve_cluster import Usage, load_missing_tables
from bench.hosts.meters import Meters
from bench.retail.data import BASKETS_A_FILE, FIRST_DAY, MOST_DAYS_TO_RETURN, TODAY, Retailer
from bench.retail.local import start_afresh
from tools.local_cluster import Cluster, Connection

DAYS_OF_RETURNS_AN_INSERT = 28
# Files are placed by hash, so it takes several for each worker to reach them all.
MOST_LANES_A_WORKER = 16
# A transaction that has made its rows waits for the earlier ones to commit, and must not leave its lane idle.
TRANSACTIONS_A_LANE = 2
# Commits in turn take a quarter of a second each, which keeps up with so many lanes. More lanes share each commit.
LANES_A_COMMIT = 32
# A lane must fit in one row group, since each row group's baskets become a file of their own.
BASKETS_A_NUMBER = 5


def connect_as_duckdb(cluster: Cluster, number: int = 0) -> Connection:
    db = cluster.connect(number % len(cluster.dsns))
    with contextlib.suppress(psycopg.errors.UndefinedObject):  # Release 0.2.0, the baseline, has no other dialect.
        db.execute("SET dialect = duckdb")
    return db


def append_in_order[T](
    cluster: Cluster,
    table: str,
    pieces: Iterable[T],
    at_once: int,
    query_of: Callable[[T], contextlib.AbstractContextManager[str]],
    pieces_a_commit: int = 1,
) -> None:
    """The transactions run side by side but commit in turn, so whatever stops them leaves a prefix of the rows."""

    def insert(number: int, batch: tuple[T, ...], previous: Future[None] | None) -> None:
        with connect_as_duckdb(cluster, number) as db, db.transaction():
            for piece in batch:
                with query_of(piece) as query:
                    db.execute(f"INSERT INTO {table} {query}".encode())
            if previous:
                previous.result()

    pool = ThreadPoolExecutor(at_once)
    try:
        inserts: list[Future[None]] = []
        for number, batch in enumerate(itertools.batched(pieces, pieces_a_commit)):
            inserts.append(pool.submit(insert, number, batch, inserts[-1] if inserts else None))
        for done, one in enumerate(inserts, 1):
            one.result()
            if done % 100 == 0:
                print(f"{time.strftime('%X')} {table}: {done} of {len(inserts)} commits", flush=True)
    finally:
        pool.shutdown(cancel_futures=True)


def create_empty(cluster: Cluster, table: str, query: str) -> None:
    with connect_as_duckdb(cluster) as db:
        db.execute(f"CREATE TABLE IF NOT EXISTS {table} AS FROM ({query}) LIMIT 0".encode())


def make_lanes(cluster: Cluster, step: int) -> list[int]:
    """Fills the table of numbers, in lanes of one file each. Names a lane of each worker once for each of its threads,
    and once more, since an insert also waits for the store."""
    threads = dict(cluster.sql("SELECT name, threads FROM sys.workers WHERE warehouse = 'main'"))
    if not threads:
        raise SystemExit("The warehouse main has no workers to make the rows.")
    cluster.sql("CREATE OR REPLACE TABLE basket_numbers (lane INTEGER, n BIGINT)")
    cluster.sql("ALTER TABLE basket_numbers SET (auto_compact = false)")

    def add(lane: int) -> int:
        with connect_as_duckdb(cluster, lane) as db:
            numbers = f"SELECT {lane}, range FROM range(0, {step}, {BASKETS_A_NUMBER})"
            db.execute(f"INSERT INTO basket_numbers {numbers}".encode())
            return int(db.info.parameter_status("varve.version") or "")

    lane_added_by: dict[int, int] = {}
    for more in itertools.batched(range(MOST_LANES_A_WORKER * len(threads)), len(threads)):
        with ThreadPoolExecutor(LANES_A_COMMIT) as pool:
            lane_added_by.update(zip(pool.map(add, more), more, strict=True))
        files = cluster.sql("SELECT owner, added_version FROM sys.files WHERE table_name = 'basket_numbers'")
        lane_of = {owner: lane_added_by[version] for owner, version in files if owner in threads}
        if len(lane_of) == len(threads):
            break
    turns = sorted((turn, lane) for owner, lane in lane_of.items() for turn in range(threads[owner] + 1))
    return [lane for _, lane in turns]


def fill_sales(cluster: Cluster, retailer: Retailer, step: int = BASKETS_A_FILE) -> None:
    """Each insert makes `step` consecutive baskets from one lane of the numbers, so that the rows of distant baskets
    never share a file. It runs on the lane's owner, so it takes the lane that was free first."""
    create_empty(cluster, "sales", retailer.sales_query("range(1)"))
    [(made,)] = cluster.sql("SELECT coalesce(max(basket_id) + 1, 0) FROM sales")
    free_lanes = SimpleQueue[int]()
    for lane in make_lanes(cluster, step):
        free_lanes.put(lane)

    @contextlib.contextmanager
    def on_free_lane(first: int) -> Iterator[str]:
        lane, end = free_lanes.get(), min(first + step, retailer.baskets)
        try:
            yield retailer.sales_query(
                f"""(SELECT unnest(range({first} + n, least({first + BASKETS_A_NUMBER} + n, {end})))
                    FROM basket_numbers WHERE lane = {lane})"""
            )
        finally:
            free_lanes.put(lane)

    firsts, lanes = range(made, retailer.baskets, step), free_lanes.qsize()
    at_once, pieces_a_commit = TRANSACTIONS_A_LANE * lanes, max(lanes // LANES_A_COMMIT, 1)
    append_in_order(cluster, "sales", firsts, at_once, on_free_lane, pieces_a_commit)
    cluster.sql("DROP TABLE basket_numbers")


def fill_returns(cluster: Cluster, retailer: Retailer) -> None:
    create_empty(cluster, "returns", retailer.returns_query("sales"))
    [(newest,)] = cluster.sql("SELECT max(return_date) FROM returns")
    first, queries = newest + timedelta(1) if newest else FIRST_DAY, []
    while first <= TODAY:
        last = first + timedelta(DAYS_OF_RETURNS_AN_INSERT - 1)
        sales = f"(FROM sales WHERE sale_date BETWEEN '{first - timedelta(MOST_DAYS_TO_RETURN)}' AND '{last}')"
        queries.append(retailer.returns_query(sales, f"return_date BETWEEN '{first}' AND '{last}'"))
        first = last + timedelta(1)
    append_in_order(cluster, "returns", queries, 2 * len(cluster.dsns), contextlib.nullcontext)


def claim(cluster: Cluster, retailer: Retailer) -> None:
    """Refuses a database with other data, which filling would add to, and a run would change."""
    tables = {name for (name,) in cluster.sql("SELECT table_name FROM sys.tables")}
    if "retail_source" not in tables:
        if taken := tables & {"sales", "returns", "basket_numbers", *retailer.dimension_files()}:
            raise SystemExit(f"The database has tables of its own named {', '.join(sorted(taken))}.")
        source = f"{retailer.lines} AS lines, {retailer.seed} AS seed, NULL::BIGINT AS loaded_version"
        cluster.sql(f"CREATE TABLE retail_source AS SELECT {source}")
    [(lines, seed)] = cluster.sql("SELECT lines, seed FROM retail_source")
    if (lines, seed) != (retailer.lines, retailer.seed):
        raise SystemExit(f"The database was filled with --lines {lines} --data-seed {seed}.")


def prepare(cluster: Cluster, retailer: Retailer, setup: Path | None = None) -> int:
    """Fills the tables, from where an earlier call was stopped, or takes back an earlier run's writes. Returns the
    version that then holds. The database remembers it, so the next run may come from another host."""
    claim(cluster, retailer)
    [(loaded,)] = cluster.sql("SELECT loaded_version FROM retail_source")
    if loaded is None:
        began = time.monotonic()
        load_missing_tables(cluster, retailer.dimension_files())
        fill_sales(cluster, retailer)
        fill_returns(cluster, retailer)
        print(f"Made in {time.monotonic() - began:.0f} s")
    version = start_afresh(cluster, loaded, setup)
    cluster.sql("UPDATE retail_source SET loaded_version = %s", [version])
    return version


@contextlib.contextmanager
def watch_usage(meters: Meters) -> Iterator[Usage]:
    """Complete once the block has ended. The metrics have no peak of memory."""
    usage = Usage()
    began = time.monotonic()
    with meters.watch() as nodes:
        yield usage
    for node in nodes.values():
        cores = node.growth["cpu_seconds_total"] / (time.monotonic() - began)
        usage.cores_used[node.role] = usage.cores_used.get(node.role, 0) + cores
        usage.store_bytes_read += int(node.growth["store_received_bytes_total"])
        for source in ("cache", "peers", "store"):
            usage.bytes_scanned[source] += int(node.growth[f"scan_bytes_from_{source}_total"])
