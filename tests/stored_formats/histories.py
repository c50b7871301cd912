"""Usage: VARVE_BINARY=... python -m tests.stored_formats.histories rights|feeds ARCHIVE

Saves a database with histories whose rules release 0.4.0 kept in its catalog: names that pass between tables, grants,
and records of loaded objects. Each history has a schema and a user of its own, once in a checkpoint and once in the log
after it. The same program then opens the archive, and its answers to each history's questions are saved beside it.
"""

import contextlib
import json
import sys
from pathlib import Path

import psycopg

from tests.stored_formats.archives import upload
from tests.stored_formats.make import save
from tests.support.bucket import Bucket
from tests.support.cluster import Cluster
from tests.support.sessions import version

PLACES = ["checkpointed", "logged"]
LAKE = "s3://lake"
KEPT = "WITH (auto_compact = false, retention = '3650d')"
OBJECTS = {"a.csv": b"shop,amount\n1,100\n", "b.csv": b"shop,amount\n1,200\n", "c.csv": b"shop,amount\n2,300\n"}

# In all statements, {user} is the history's user, {schema} its schema, and {0}, {1}... the versions of its steps.
SALES = f"CREATE TABLE sales {KEPT} AS FROM (VALUES (1, 10), (2, 20)) v(shop, amount)"
FEED = f"CREATE TABLE sales (shop INT, amount INT) {KEPT}"
STAGE = f"CREATE TABLE staged {KEPT} AS SELECT shop, amount + 1 AS amount FROM sales"
SWAP = "ALTER TABLE sales RENAME TO spare; ALTER TABLE staged RENAME TO sales"
REPLACE = f"CREATE OR REPLACE TABLE sales {KEPT} AS SELECT shop, amount + 1 AS amount FROM sales"
READ = "GRANT READ ON sales TO {user}"
READ_SCHEMA = "GRANT READ ON SCHEMA {schema} TO {user}"
PROTECT = "ALTER TABLE sales ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON sales USING (shop = 1)"
DROP = "DROP TABLE sales"
RESTORE = "RESTORE TABLE sales TO VERSION "


def load(names, options="ONLY_NEW", table="sales"):
    return f"COPY {table} FROM '{LAKE}/{names}.csv' ({options})"


NAMES = {
    "renamed": [SALES, READ, PROTECT, "ALTER TABLE sales RENAME TO spare"],
    "replaced": [SALES, READ, REPLACE, PROTECT, REPLACE, "ALTER TABLE sales RENAME amount TO paid"],
    "swapped": [SALES, READ, PROTECT, STAGE, f"{SWAP}; {PROTECT}; {READ}", "DROP TABLE spare"],
    "swapped_twice": [SALES, READ, *[STAGE, f"{SWAP}; {READ}", "DROP TABLE spare"] * 2],
    "swapped_without_grant": [SALES, READ, STAGE, SWAP, "DROP TABLE spare"],
    "protected_later": [SALES, READ_SCHEMA, STAGE, SWAP, "DROP TABLE spare", PROTECT],
    "opened": [SALES, READ_SCHEMA, PROTECT, STAGE, f"{SWAP}; ALTER TABLE sales DISABLE ROW LEVEL SECURITY"],
    "exchanged": [SALES, READ_SCHEMA, STAGE, f"{SWAP}; ALTER TABLE spare RENAME TO staged", PROTECT],
    "swap_undone": [
        SALES,
        READ_SCHEMA,
        PROTECT,
        STAGE,
        f"{SWAP}; {PROTECT}",
        "DROP TABLE sales; ALTER TABLE spare RENAME TO sales",
    ],
    "dropped": [SALES, READ, PROTECT, DROP],
    "undropped": [SALES, READ, PROTECT, DROP, "UNDROP TABLE sales"],
    "made_again": [SALES, READ_SCHEMA, DROP, SALES, PROTECT],
    "made_again_open": [SALES, READ_SCHEMA, PROTECT, DROP, SALES],
    "followed_by_view": [SALES, READ_SCHEMA, PROTECT, STAGE, DROP, "CREATE VIEW sales AS FROM staged"],
    "cloned": [SALES, READ_SCHEMA, PROTECT, "CREATE TABLE spare CLONE sales", REPLACE, RESTORE + "{2}"],
}
GRANTS = {
    "all": [SALES, PROTECT, "GRANT ALL ON sales TO {user}"],
    "all_then_less": [SALES, "GRANT ALL ON sales TO {user}", "REVOKE DELETE ON sales FROM {user}"],
    "all_revoked": [SALES, "GRANT ALL PRIVILEGES ON sales TO {user}", "REVOKE ALL ON sales FROM {user}"],
    "all_on_schema": [SALES, PROTECT, "GRANT ALL ON SCHEMA {schema} TO {user}"],
    "all_on_all_tables": [SALES, STAGE, "GRANT ALL ON ALL TABLES IN SCHEMA {schema} TO {user}"],
    "all_by_role": [SALES, "CREATE ROLE {user}s; GRANT {user}s TO {user}", "GRANT ALL ON sales TO {user}s", DROP],
    "write_revoked": [SALES, "GRANT WRITE ON sales TO {user}", "REVOKE WRITE ON sales FROM {user}"],
    "read_revoked": [SALES, "GRANT WRITE ON sales TO {user}", "REVOKE SELECT ON sales FROM {user}"],
    "single_grants": [SALES, "GRANT SELECT, INSERT ON sales TO {user}", REPLACE],
    "columns": [SALES, "GRANT SELECT (shop) ON sales TO {user}", "ALTER TABLE sales DROP amount"],
}
LOADS = {
    "loaded": [FEED, load("a"), load("b"), "DELETE FROM sales WHERE amount = 100"],
    "marked": [FEED, load("a", "MARK_LOADED"), load("b")],
    "truncated": [FEED, load("a"), "TRUNCATE sales"],
    "load_undone": [FEED, load("a"), load("b"), RESTORE + "{1}"],
    "load_undone_and_repeated": [FEED, load("a"), load("b"), RESTORE + "{0}", load("b"), load("a")],
    "load_undone_and_written": [FEED, load("a"), RESTORE + "{0}", "INSERT INTO sales VALUES (3, 30)", load("a")],
    "load_undone_and_copied": [FEED, load("a"), RESTORE + "{0}", "INSERT INTO sales FROM sales AT (VERSION => {1})"],
    "mark_undone": [FEED, load("a", "MARK_LOADED"), RESTORE + "{0}"],
    "loaded_and_replaced": [FEED, load("a"), REPLACE, load("b")],
    "loaded_and_emptied": [FEED, load("a"), f"{REPLACE} LIMIT 0"],
    "loaded_and_swapped": [FEED, load("a"), STAGE, SWAP, "DROP TABLE spare"],
    "loaded_twice_in_order": [FEED, load("a"), load("b"), DROP, FEED, load("a"), load("b")],
    "loaded_and_made_again": [FEED, load("a"), DROP, FEED],
    "loaded_and_undropped": [FEED, load("a"), DROP, "UNDROP TABLE sales"],
    "loaded_and_cloned": [FEED, load("a"), "CREATE TABLE spare CLONE sales", load("b"), load("b", table="spare")],
}
FILES = {
    "periods": [
        f"""CREATE TABLE sales {KEPT} AS SELECT (i % 7)::INT AS shop, i::INT AS amount,
            DATE '2026-01-05' + (i // 100)::INT AS day FROM range(2800) t(i)""",
        "ALTER TABLE sales SET (cluster_by = 'period(day, 7), shop, day', file_rows = 400)",
        "CREATE SUMMARY by_shop AS SELECT shop, count(*), sum(amount) FROM sales GROUP BY 1",
        "CREATE SORTED COPY by_amount AS SELECT shop, amount FROM sales ORDER BY amount",
        "OPTIMIZE sales",
        "INSERT INTO sales VALUES (1, 5000, '2026-01-06')",
        "SET masks = always; DELETE FROM sales WHERE amount % 100 = 7",
        "CREATE TABLE spare CLONE sales",
        "UPDATE sales SET amount = 0 WHERE amount = 1500",
        READ,
    ],
}
# Together they would fill so much of the log that a second checkpoint would take it in.
SAMPLES = {"rights": NAMES | GRANTS, "feeds": LOADS | FILES}


def deliver(cluster):
    bucket = Bucket(cluster, "lake")
    for name, content in OBJECTS.items():
        bucket.request("PUT", name, body=content)


def fill(db, sample, place, versions):
    """Adds to `versions` those that each history's steps made."""
    for name, steps in SAMPLES[sample].items():
        schema = f"{place}_{name}"
        db.execute(f"CREATE SCHEMA {schema}; CREATE USER {schema} PASSWORD 'p'")
        db.execute(f"SET search_path = {schema}")
        made = versions[schema] = []
        for step in steps:
            db.execute(step.format(*made, user=schema, schema=schema))
            made.append(version(db))
    db.execute("RESET search_path; RESET masks")


def told(db, statement):
    """Gives a query's rows, "done" for another statement, or the SQLSTATE of a refusal."""
    try:
        cursor = db.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return str(cursor.fetchall()) if cursor.description else "done"


def answers(cluster, schema, versions):
    """Asks about one history. The later questions write, so a database can be asked only once."""
    totals = "SELECT count(*), sum(shop), sum(amount)::BIGINT FROM {}"
    found = {}
    with cluster.connect() as admin, cluster.connect(user=schema, password="p") as user:
        for who, db in {"admin": admin, "user": user}.items():
            db.execute(f"SET search_path = {schema}")
            for table in ("sales", "spare", "staged"):
                found[f"{who} reads {table}"] = told(db, f"SELECT count(*), sum(shop) FROM {table}")
                for step, made in enumerate(versions):
                    past = f"{table} AT (VERSION => {made})"
                    found[f"{who} reads {table} after step {step}"] = told(db, totals.format(past))
        found["admin groups"] = told(admin, "SELECT shop, sum(amount)::BIGINT FROM sales GROUP BY 1 ORDER BY 1")
        found["admin looks up"] = told(admin, "SELECT shop, amount FROM sales WHERE amount IN (7, 8, 1500) ORDER BY 2")
        for name in "abc":
            found[f"admin loads {name}"] = told(admin, load(name))
        found["admin reads what is loaded"] = told(admin, totals.format("sales"))
        found["user inserts"] = told(user, "INSERT INTO sales (shop) VALUES (1)")
        found["user deletes"] = told(user, "DELETE FROM sales WHERE shop = 2")
        found["user alters"] = told(user, "ALTER TABLE sales ADD note TEXT")
        found["user creates"] = told(user, "CREATE TABLE hers (n INT)")
        found["admin undrops"] = told(admin, "UNDROP TABLE sales")
        found["user reads at last"] = told(user, "SELECT count(*), sum(shop) FROM sales")
    # To keep the record short, an absent answer means that there is no such table.
    return {question: answer for question, answer in found.items() if answer != "42P01"}


@contextlib.contextmanager
def opened(store_cluster, archive):
    bucket = Bucket(store_cluster, "stored")
    upload(bucket, archive.name, archive)
    deliver(store_cluster)
    options = {"take_over": True, "old_replicas_stopped": True, **bucket.cluster_options(archive.name)}
    with Cluster(workers=1, copy_from=LAKE, **options) as cluster:
        yield cluster.up()


def record_of(archive):
    return archive.with_name(archive.name.removesuffix(".tar.xz") + ".json")


def main(sample, archive):
    versions = {}

    def checkpointed(db):
        db.execute("CREATE TABLE counted (n INTEGER)")
        fill(db, sample, "checkpointed", versions)

    save(archive, checkpointed, lambda db: fill(db, sample, "logged", versions), prepare=deliver, copy_from=LAKE)
    with Cluster(workers=1).up() as store_cluster, opened(store_cluster, archive) as cluster:
        record = {name: {"versions": made, "answers": answers(cluster, name, made)} for name, made in versions.items()}
    record_of(archive).write_text(json.dumps(record, indent=1) + "\n")


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
