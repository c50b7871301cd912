"""One analyst's queries and exports, each in Varve and then in DuckDB with all the same cores."""

import os
import socket
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from itertools import islice

import duckdb

from bench.analysts import queries
from bench.dashboards import sales
from bench.dashboards.scenarios import Bench
from bench.harness.contest import pinned
from bench.harness.oracle import WrongAnswer

ROUNDS = 3
EXPORTS = {
    "export of all columns": "SELECT * FROM sales WHERE sale_id < {rows}",
    "export of three": "SELECT sale_id, customer_id, quantity FROM sales WHERE sale_id < {rows}",
    "sorted export": "SELECT sale_id, customer_id, quantity, revenue, channel FROM sales WHERE sale_id < {rows} "
    "ORDER BY 2, 1",
}
EXPORTED_SHARE = 10
READY = b"Z\0\0\0\5I"


def timed[T](run: Callable[[], T]) -> tuple[T, float]:
    start = time.perf_counter()
    return run(), 1000 * (time.perf_counter() - start)


def discard_export(descriptor: int, query: str) -> int:
    """Gives its number of rows. psql takes longer over each row than the server does, so the socket is read bare."""
    text = f"COPY ({query}) TO STDOUT (FORMAT csv)\0".encode()
    room = bytearray(1 << 20)
    tail = b""
    with socket.socket(fileno=os.dup(descriptor)) as link:
        link.settimeout(600)
        link.sendall(b"Q" + (len(text) + 4).to_bytes(4) + text)
        while not tail.endswith(READY):
            size = link.recv_into(room)
            if size == 0:
                raise ConnectionError("the coordinator has gone")
            tail = tail[-64:] + room[max(0, size - 64) : size]
    return int(tail.removesuffix(b"\0" + READY).rpartition(b"COPY ")[2])


def print_table(times: dict[str, list[tuple[float, float]]]) -> None:
    print("| Query | Varve, ms | DuckDB, ms | Ratio |\n|---|--:|--:|--:|")
    medians = {name: [statistics.median(one) for one in zip(*pairs, strict=True)] for name, pairs in times.items()}
    for name, (ours, theirs) in (*sorted(medians.items()), ("Sum", map(sum, zip(*medians.values(), strict=True)))):
        print(f"| {name} | {ours:,.0f} | {theirs:,.0f} | {theirs / ours:.2f} |")


def compare(bench: Bench, ask: dict[str, Callable[[str], object]], texts: list[tuple[str, str]]) -> None:
    times = defaultdict(list)
    for name, text in texts:
        with pinned(bench.other_cores):
            answer, ours = timed(partial(ask["Varve"], text))
        with pinned(bench.cores):
            expected, theirs = timed(partial(ask["DuckDB"], text))
        if answer != expected:
            raise WrongAnswer(f"{text} gave other rows")
        times[name].append((ours, theirs))
    print_table(times)


def run(bench: Bench, data: sales.Sales) -> None:
    with pinned(bench.cores):  # Its threads inherit that.
        plain = duckdb.connect(config={"threads": len(bench.cores)})
    with plain, bench.varve(reuse=False).open(0) as session:
        plain.execute(f"ATTACH '{data.native_copy}' AS source (READ_ONLY); USE source")
        for query in islice(queries.fresh_queries("warm-up"), len(queries.SHAPES)):
            plain.execute(query.sql)
        drawn = islice(queries.fresh_queries(f"alone {bench.seed}"), ROUNDS * len(queries.SHAPES))
        rows: dict[str, Callable[[str], object]] = {
            "Varve": lambda text: session.execute(text.encode()).fetchall(),
            "DuckDB": lambda text: plain.execute(text).fetchall(),
        }
        compare(bench, rows, [(query.shape, query.sql) for query in drawn])

        counts: dict[str, Callable[[str], object]] = {
            "Varve": partial(discard_export, session.fileno()),
            "DuckDB": lambda text: plain.execute(
                f"COPY ({text}) TO '/dev/null' (FORMAT csv, USE_TMP_FILE false)"
            ).fetchall()[0][0],
        }
        exports = [(name, text.format(rows=data.rows // EXPORTED_SHARE)) for name, text in EXPORTS.items()]
        compare(bench, counts, ROUNDS * exports)
