"""Usage: python -m tests.stored_formats.make ARCHIVE

Saves a small database as today's build stores it. Add an archive when a format changes; never replace a released one.
"""

import io
import sys
import tarfile

from tests.support.bucket import Bucket
from tests.support.cluster import Cluster, wait_until

# Each makes one version.
STATEMENTS = [
    """CREATE TABLE sales WITH (cluster_by = 'day', file_rows = 40, auto_compact = false, retention = '3650d') AS
       SELECT range::INTEGER AS id, DATE '2026-01-01' + (range % 10)::INTEGER AS day,
              (range / 4)::DECIMAL(9,2) AS amount, 'ü' || range % 3 AS tag, [range, NULL] AS parts FROM range(100)""",
    "SET request_id = 'load-2'; INSERT INTO sales VALUES (100, '2026-01-11', 0.5, NULL, [])",
    "UPDATE sales SET amount = 0 WHERE id < 10",
    "CREATE SCHEMA trial; CREATE TABLE trial.sales CLONE sales AT (VERSION => 1)",
    "ALTER TABLE sales ADD note TEXT, ALTER id TYPE BIGINT",
    "CREATE VIEW total AS SELECT sum(amount) AS amount FROM sales",
    "CREATE USER ada PASSWORD 'p'; GRANT READ ON sales TO ada",
    "CREATE TABLE counted (n INTEGER NOT NULL)",
]


def main(archive_path):
    with Cluster(workers=1).up() as cluster, cluster.connect() as db:
        for statement in STATEMENTS:
            db.execute(statement)
        bucket = Bucket(cluster, "varve")

        def has_checkpoint():
            db.execute("ALTER TABLE counted SET (file_rows = 10)")
            return bucket.list("db/meta/truncated/")

        wait_until(has_checkpoint, "a checkpoint")
        wait_until(lambda: len(bucket.list("db/meta/log/")) < 100, "the log to be truncated")
        db.execute("INSERT INTO counted VALUES (1), (2)")
        db.execute("DELETE FROM counted WHERE n = 1")
        db.execute("DROP TABLE trial.sales")
        for node in cluster.nodes("meta"):
            cluster.pause(node.name)
        with tarfile.open(archive_path, "w:xz") as archive:
            for key in bucket.list("db/"):
                content = bucket.request("GET", key)
                member = tarfile.TarInfo(key.removeprefix("db/"))
                member.size = len(content)
                archive.addfile(member, io.BytesIO(content))


if __name__ == "__main__":
    main(sys.argv[1])
