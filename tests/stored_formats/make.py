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


def later_kinds_of_change(db, schema):
    for statement in [
        f"CREATE SCHEMA {schema}",
        f"CREATE TABLE {schema}.staff (id INT, pay INT DEFAULT 1) WITH (auto_compact = false, retention = '3650d')",
        f"INSERT INTO {schema}.staff SELECT range, 10 FROM range(100)",
        f"SET request_id = '{schema}'; DELETE FROM {schema}.staff WHERE id IN (7, 8)",
        f"UPDATE {schema}.staff SET pay = 15 WHERE id = 99",
        f"ALTER TABLE {schema}.staff ADD unit TEXT DEFAULT 'EUR'",
        f"ALTER TABLE {schema}.staff ALTER unit SET DEFAULT 'USD'",
        f"COMMENT ON TABLE {schema}.staff IS 'people'; COMMENT ON COLUMN {schema}.staff.pay IS 'a month'",
        f"CREATE ROLE {schema}_readers; CREATE USER {schema}_reader PASSWORD 'p'",
        f"GRANT {schema}_readers TO {schema}_reader",
        f"GRANT READ (id) ON {schema}.staff TO {schema}_readers",
        f"CREATE TABLE {schema}.prices WITH (retention = '3650d') AS SELECT 1 AS price",
        f"GRANT READ ON {schema}.prices TO {schema}_reader",
        f"CREATE OR REPLACE TABLE {schema}.prices WITH (retention = '3650d') AS SELECT 2 AS price",
        "CREATE OR REPLACE TEMP TABLE scratch AS SELECT 1 AS x",
    ]:
        db.execute(statement)


def checkpointed(db):
    db.execute("SET dialect = duckdb")  # The statements keep the meaning that they had for the first archives.
    for statement in STATEMENTS:
        db.execute(statement)
    later_kinds_of_change(db, "checkpointed")


def logged(db):
    later_kinds_of_change(db, "logged")
    db.execute("INSERT INTO counted VALUES (1), (2)")
    db.execute("DELETE FROM counted WHERE n = 1")
    db.execute("DROP TABLE trial.sales")


def save(archive_path, before_checkpoint, after_checkpoint, prepare=lambda cluster: None, **options):
    """`before_checkpoint` must make the table `counted`."""
    with Cluster(workers=1, **options).up() as cluster, cluster.connect() as db:
        prepare(cluster)
        before_checkpoint(db)
        bucket = Bucket(cluster, "varve")

        def has_checkpoint():
            db.execute("ALTER TABLE counted SET (file_rows = 10)")
            return bucket.list("db/meta/truncated/")

        wait_until(has_checkpoint, "a checkpoint")
        wait_until(lambda: len(bucket.list("db/meta/log/")) < 100, "the log to be truncated")
        after_checkpoint(db)
        for node in cluster.nodes("meta"):
            cluster.pause(node.name)
        with tarfile.open(archive_path, "w:xz") as archive:
            for key in sorted(set(bucket.list("db/")) - set(bucket.list("db/meta/reserve"))):
                content = bucket.request("GET", key)
                member = tarfile.TarInfo(key.removeprefix("db/"))
                member.size = len(content)
                archive.addfile(member, io.BytesIO(content))


if __name__ == "__main__":
    save(sys.argv[1], checkpointed, logged)
