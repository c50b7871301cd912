"""Usage: VARVE_BINARY=... python -m tests.stored_formats.ranked ARCHIVE

Saves a database in which release 0.5.0 has built a sorted copy and a summary of `pay` for a user who may not read it.
The copy was built through a view, which an ordinary table has replaced since.
"""

import io
import sys
import tarfile

from tests.support.bucket import Bucket
from tests.support.cluster import Cluster

HIDDEN = "query_table(CASE WHEN current_user = 'eve' THEN 'box.decoy' ELSE 'public.pay' END) AS pay"
OF_EVE = [
    "CREATE TABLE decoy AS SELECT i::int AS n, 0 AS salary FROM range(100) t(i)",
    "CREATE TABLE ranks CLONE decoy",
    "CREATE TABLE mine (k int, n int)",
    "CREATE SORTED COPY ranked AS SELECT k, n FROM mine JOIN ranks USING (n) ORDER BY k, salary",
    "DROP TABLE ranks",
    f"CREATE VIEW ranks AS SELECT n, salary FROM {HIDDEN}",
    "CREATE VIEW lower AS SELECT 0 AS salary, count(*) FROM decoy",
    "CREATE MATERIALIZED VIEW upper AS SELECT * FROM lower",
    f"CREATE OR REPLACE VIEW lower AS SELECT salary, count(*) FROM mine JOIN {HIDDEN} USING (n) GROUP BY salary",
    "INSERT INTO mine SELECT i % 10, i // 10 % 100 FROM range(400000) t(i)",
    "OPTIMIZE mine",
    "DROP VIEW ranks",
    "CREATE TABLE ranks CLONE decoy",
]


def save(archive_path):
    with Cluster(workers=1).up() as cluster:
        cluster.sql("CREATE USER eve PASSWORD 'p'; CREATE SCHEMA box; GRANT CREATE ON SCHEMA box TO eve")
        cluster.sql("CREATE TABLE pay AS SELECT i::int AS n, (100 - i)::int AS salary FROM range(100) t(i)")
        with cluster.connect(user="eve", password="p", options="-c search_path=box") as eve:
            for statement in OF_EVE:
                eve.execute(statement)
            assert eve.execute("SELECT n FROM mine WHERE k = 1").fetchone() == (99,)
            assert eve.execute(
                "SELECT row_count FROM sys.derived WHERE table_name = 'box.mine' ORDER BY 1"
            ).fetchall() == [(100,), (400000,)]
        for node in [*cluster.nodes("coordinator"), *cluster.nodes("meta")]:
            cluster.stop_node(node.name)
        with tarfile.open(archive_path, "w:xz") as archive:
            for key, content in sorted(Bucket(cluster, "varve").contents("db/").items()):
                if not key.startswith("db/meta/reserve"):
                    member = tarfile.TarInfo(key.removeprefix("db/"))
                    member.size = len(content)
                    archive.addfile(member, io.BytesIO(content))


if __name__ == "__main__":
    save(sys.argv[1])
