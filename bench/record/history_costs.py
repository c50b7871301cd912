"""What reading and deleting from a large sys.query_history cost. It runs some real statements, and files copies of
their segments under earlier hours until the history has so many rows."""

import argparse
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

from bench.harness.portal.costs import markdown
from bench.record.write_costs import cpu_seconds
from tests.support.s3 import stand_in_request
from tools.local_cluster import Cluster

REAL = 20_000
HOURS = 700
FOLDER = "db/meta/history/"
TILE = (
    "SELECT store, count(*) AS sales, sum(amount) AS revenue, avg(amount) AS mean FROM sales"
    " WHERE day BETWEEN {} AND {} AND store IN ({}, {}, {}) GROUP BY store ORDER BY revenue DESC LIMIT 10"
)
LAST_HOUR = "started_at >= date_trunc('hour', now())"
STATEMENTS = {
    "The last hour by label": f"SELECT query_tag, count(*) FROM sys.query_history WHERE {LAST_HOUR} GROUP BY 1",
    "count(*)": "SELECT count(*) FROM sys.query_history",
    "CPU by label": "SELECT query_tag, sum(worker_cpu_ms + coordinator_cpu_ms) FROM sys.query_history GROUP BY 1",
    "A LIKE on the text": "SELECT count(*) FROM sys.query_history WHERE sql LIKE '%IN (7, 7, %'",
    "A delete by the text": "DELETE FROM sys.query_history WHERE sql = 'SELECT ' || '''secret'''",
}


def run_tiles(cluster: Cluster) -> None:
    draw = random.Random(1)
    cluster.sql("CREATE TABLE sales AS SELECT i % 400 AS day, i % 97 AS store, i AS amount FROM range(1000) t(i)")
    for team in range(20):
        with cluster.connect(options=f"-c query_tag=team{team}") as db:
            for _ in range(REAL // 20):
                db.execute(TILE.format(*(draw.randrange(400) for _ in range(5))), prepare=False)


def keys_under(cluster: Cluster, prefix: str) -> list[str]:
    listing = stand_in_request(cluster, "GET", "/varve", parameters={"list-type": "2", "prefix": prefix})
    return [key.text or "" for key in ElementTree.fromstring(listing).findall(".//{*}Key")]


def multiply(cluster: Cluster, rows: int) -> int:
    """Gives the bytes of the copies."""
    [(real,)] = cluster.sql("SELECT count(*) FROM sys.query_history")
    cluster.stop_node("coordinator-0")  # A save would replace segments, and sweep the copies.
    segments = [stand_in_request(cluster, "GET", f"/varve/{key}") for key in keys_under(cluster, FOLDER)]

    def copy(number: int) -> None:
        hour = int(time.time() // 3600) - 2 - number % HOURS
        for place, segment in enumerate(segments):
            key = f"{FOLDER}{hour:08}/{number:016x}-{place:06}/{1:020}"
            stand_in_request(cluster, "PUT", f"/varve/{key}", body=segment)

    copies = range(rows // real)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(copy, copies))
    # An index that cannot be read is made anew from a listing, which takes in the copies.
    stand_in_request(cluster, "PUT", f"/varve/{keys_under(cluster, 'db/meta/history-index/0')[-1]}", body=b"outdated")
    cluster.start_node("coordinator-0")
    return len(copies) * sum(map(len, segments))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="a new folder for the cluster")
    parser.add_argument("--rows", type=float, default=1e6)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    figures: dict[str, list[str]] = {name: [] for name in STATEMENTS}
    with Cluster(options.dir, workers=1, store_latency_ms=27).up() as cluster:
        run_tiles(cluster)
        print(f"The copies take {multiply(cluster, int(options.rows)) >> 20} MB", flush=True)
        db = cluster.connect()
        for _ in range(options.rounds):
            db.execute("SELECT 'secret'")
            for name, statement in STATEMENTS.items():
                began, cpu = time.monotonic(), cpu_seconds(cluster)
                cursor = db.execute(statement)
                figures[name].append(f"{time.monotonic() - began:.2f} ({cpu_seconds(cluster) - cpu:.2f})")
                print(name, cursor.fetchone() if cursor.description else cursor.rowcount, figures[name][-1], flush=True)
    rows = [[name, ", ".join(each)] for name, each in figures.items()]
    print(markdown([["Statement", "Seconds (core-seconds) in each round"], *rows]))


if __name__ == "__main__":
    main()
