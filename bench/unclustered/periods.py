"""Sorts a narrow table of sales in several ways, and gives the CPU time and the cold bytes of four kinds of query."""

import argparse
import itertools
import random
import statistics
import time

from tools.local_cluster import Cluster, Connection

ROWS_AN_OUTLET_DAY = 3420
QUERIES = 60


def queries(table: str, options: argparse.Namespace, rng: random.Random) -> dict[str, str]:
    sums = f"SELECT day, sum(amount), count(*) FROM {table} WHERE {{}} GROUP BY 1"
    first = f"DATE '2026-01-05' + {rng.randrange(options.days - 7)}"
    receipts = options.outlets * options.days * ROWS_AN_OUTLET_DAY // 5
    return {
        "one outlet": sums.format(f"outlet = {rng.randrange(options.outlets)}"),
        "ten outlets": sums.format(f"outlet IN {tuple(rng.sample(range(options.outlets), 10))}"),
        "seven days": sums.format(f"day BETWEEN {first} AND {first} + 6"),
        "one receipt": f"FROM {table} WHERE receipt = {rng.randrange(receipts)}",
    }


def cost(db: Connection, texts: list[str], counter: str) -> float:
    for text in texts:
        db.execute(text.encode())
    newest = f"SELECT {counter} FROM sys.queries WHERE state = 'finished' ORDER BY started_at DESC LIMIT {len(texts)}"
    return statistics.median(float(value) for (value,) in db.execute(newest.encode()))


def load(db: Connection, options: argparse.Namespace) -> list[str]:
    a_day = options.outlets * ROWS_AN_OUTLET_DAY
    db.execute(
        f"""CREATE TABLE arrival WITH (auto_compact = false, file_rows = 2700000) AS
        SELECT n // 5 AS receipt, (hash(receipt) % {options.outlets})::INT AS outlet, (hash(n) % 200)::INT AS amount,
          DATE '2026-01-05' + greatest(0, n // {a_day} - if(receipt % 50 = 0, receipt % 21, 0))::INT AS day
        FROM range({a_day * options.days}) r(n)""".encode()
    )
    tables = ["arrival"]
    for days, file_rows in (layout.split(":") for layout in options.layouts):
        tables.append(table := f"days_{days}_rows_{file_rows}")
        order = f"cluster_by = 'period(day, {days}), outlet, day', file_rows = {file_rows}"
        db.execute(f"CREATE TABLE {table} CLONE arrival; ALTER TABLE {table} SET ({order})".encode())
        began = time.monotonic()
        db.execute(f"OPTIMIZE {table}".encode())
        print(f"{table} was sorted in {time.monotonic() - began:.0f} s")
    return tables


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--outlets", type=int, default=120)
    parser.add_argument("--days", type=int, default=168)
    parser.add_argument("--layouts", nargs="+", default=["7:1500000", "28:1500000"], metavar="DAYS:FILE_ROWS")
    options = parser.parse_args()
    settings = "-c result_reuse=off -c derived_files=off"
    with Cluster(workers=1, worker_memory="6GB", cache_size="1500MB", retention="1s", gc_interval="1s") as cluster:
        tables = load(cluster.connect(), options)
        for table in tables:
            cluster.empty_caches()
            db, rng = cluster.connect(options=settings), random.Random(0)
            cold = {
                kind: cost(db, [queries(table, options, rng)[kind]], "bytes_from_store / 1e6")
                for kind in ("one outlet", "one receipt")
            }
            print(f"{table:24} cold MB:", *(f"{kind} {value:.1f};" for kind, value in cold.items()))
        for turn, table in itertools.product(range(4), tables):
            rng = random.Random(turn)
            drawn = [queries(table, options, rng) for _ in range(QUERIES)]
            warm = {
                kind: cost(db, [each[kind] for each in drawn], "worker_cpu_ms + coordinator_cpu_ms")
                for kind in drawn[0]
            }
            if turn > 0:
                print(f"{table:24} CPU ms:", *(f"{kind} {value:.2f};" for kind, value in warm.items()))


if __name__ == "__main__":
    main()
