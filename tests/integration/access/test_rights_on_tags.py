"""What a user may read at a tag does not depend on which other versions are kept.

A restored backup has only today's and the tagged versions, so it shows at once what expiry does in time.
"""

import itertools
import random

import psycopg
import pytest

from tests.integration.store.test_backup import restore
from tests.support.bucket import Bucket

USERS = ["ada", "bob"]
GUARD = "ALTER TABLE {0} ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON {0} USING (a = 1); GRANT SELECT ON {0} TO ada"


@pytest.fixture
def first(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql("; ".join(f"CREATE USER {user} PASSWORD 'p'" for user in USERS))
    return cluster


@pytest.fixture
def restored(first, make_cluster):
    def make():
        first.varve("backup", "--to", "s3://backups/one")
        assert restore(first, "s3://backups/one", "s3://restored/one").returncode == 0
        return make_cluster(workers=1, **Bucket(first, "restored").cluster_options("one"))

    return make


def outcome(db, statement):
    try:
        cursor = db.execute(statement)
        return ([column.name for column in cursor.description], sorted(cursor)) if cursor.description else None
    except psycopg.Error as error:
        return error.sqlstate


def run(cluster, *statements):
    with cluster.connect() as db:
        for statement in statements:
            db.execute(statement)


def read(cluster, table, tag="q4"):
    with cluster.connect(user="ada", password="p") as ada:
        return outcome(ada, f"SELECT * FROM {table} AT (TAG => '{tag}')")


def rebuild(name, guard=GUARD):
    """It gives the statements of dbt."""
    schema, table = name.split(".")
    return [
        f"BEGIN; CREATE TABLE {name}_tmp AS SELECT * FROM {name}; ALTER TABLE {name} RENAME TO {table}_backup; "
        f"ALTER TABLE {name}_tmp RENAME TO {table}; {guard.format(name)}; COMMIT",
        f"DROP TABLE {schema}.{table}_backup",
    ]


# Bug 7033.
def test_a_tag_keeps_just_the_columns_that_the_table_had_since_her_grant(first, restored):
    run(
        first,
        "CREATE TABLE t AS SELECT 1 AS a, 2 AS early, 3 AS late; CREATE TABLE gone AS SELECT 1 AS a, 2 AS b",
        "CREATE TAG q4",
        "ALTER TABLE t DROP early",
        "INSERT INTO t VALUES (4, 5); INSERT INTO gone VALUES (3, 4)",
        "GRANT SELECT ON t TO ada; GRANT SELECT (b) ON gone TO ada",
        "ALTER TABLE t DROP late; DROP TABLE gone",
    )
    for cluster in (first, restored()):
        assert [read(cluster, "t"), read(cluster, "gone")] == [(["a", "late"], [(1, 3)]), (["b"], [(2,)])]


# Bug 7032.
def test_a_revocation_reaches_a_dropped_table_by_any_name_of_its_line(first, restored):
    ways = {"t0": "ALL TABLES IN SCHEMA s0", "t1": "s1.t1", "t2": "between.t2"}
    run(first, 'CREATE SCHEMA archive; CREATE SCHEMA "between"')
    for n in range(3):
        run(first, f"CREATE SCHEMA s{n}; CREATE TABLE s{n}.t{n} AS SELECT 1 AS a; GRANT SELECT ON s{n}.t{n} TO ada")
    run(first, "CREATE TAG q4")
    for n, table in enumerate(ways):
        for now, then in ((f"s{n}", '"between"'), ('"between"', "archive")):
            run(first, *[f"CREATE OR REPLACE TABLE {now}.{table} AS SELECT 2 AS a"] * 2)
            run(first, f"ALTER TABLE {now}.{table} SET SCHEMA {then}")
        run(first, f"CREATE OR REPLACE TABLE archive.{table} AS SELECT 3 AS a", f"DROP TABLE archive.{table}")
    for cluster in (restored(), first):
        for n, (table, way) in enumerate(ways.items()):
            assert read(cluster, f"s{n}.{table}") == (["a"], [(1,)])
            run(cluster, f"REVOKE ALL ON {way.replace('between', '"between"')} FROM ada")
            assert read(cluster, f"s{n}.{table}") == "42501"


# Bug 7036.
def test_rebuilds_with_equal_policies_leave_a_tag_open_and_another_policy_closes_it(first, restored):
    names = ["public.same", "public.other"]
    run(first, *(f"CREATE TABLE {name} AS SELECT 1 AS a UNION ALL SELECT 2; {GUARD.format(name)}" for name in names))
    run(first, "CREATE TAG q4", *rebuild("public.other", GUARD.replace("a = 1", "a = 2")))
    for _ in range(12):
        run(first, *itertools.chain(*map(rebuild, names)))
    for cluster in (first, restored()):
        assert [read(cluster, name) for name in names] == [(["a"], [(1,)]), "42501"]


def random_change(choose, schemas):
    schema, other = choose.choices(schemas, weights=[4, 1], k=2)
    table, column, user = f"{schema}.{choose.choice('tttu')}", choose.choice("bcd"), choose.choice(USERS)
    granted = choose.choice(
        [f"SELECT ON {table}"] * 2 + [f"SELECT (a, {column}) ON {table}", f"READ ON SCHEMA {schema}"]
    )
    return choose.choice(
        [
            [f"CREATE TABLE {table} AS SELECT 1 AS a, 2 AS b, 3 AS c"],
            [f"CREATE OR REPLACE TABLE {table} AS SELECT 1 AS a, 4 AS {column}"],
            [f"INSERT INTO {table} (a) VALUES ({choose.randrange(2, 999)})"],
            [f"ALTER TABLE {table} ADD {column} int DEFAULT 5"],
            [f"ALTER TABLE {table} DROP {column}"],
            [f"ALTER TABLE {table} DROP {column}"],
            [f"ALTER TABLE {table} RENAME {column} TO {choose.choice('bcd')}"],
            [f"ALTER TABLE {table} SET SCHEMA {other}"],
            [f"ALTER TABLE {table} RENAME TO {choose.choice('tu')}"],
            [f"DROP TABLE {table}"],
            [f"GRANT {granted} TO {user}"],
            [f"GRANT {granted} TO {user}"],
            [f"GRANT {granted} TO {user}"],
            [f"REVOKE {granted} FROM {user}"],
            [f"REVOKE ALL ON ALL TABLES IN SCHEMA {schema} FROM {user}"],
            [*rebuild(table), "ROLLBACK"],
        ]
    )


def test_every_user_reads_the_same_at_every_tag_after_random_histories(first, restored):
    choose = random.Random(7033)
    histories = [(f"s{n}", f"o{n}") for n in range(12)]
    tags = [f"tag{n}" for n in range(3)]

    def change_each(db, steps, choose):
        for schemas, _ in itertools.product(histories, range(steps)):
            for statement in random_change(choose, schemas):
                outcome(db, statement)

    def reads(cluster):
        found = {}
        for user in USERS:
            with cluster.connect(user=user, password="p") as db:
                for schema, table, tag in itertools.product(itertools.chain(*histories), "tu", tags):
                    found[user, schema, table, tag] = outcome(db, f"FROM {schema}.{table} AT (TAG => '{tag}')")
        return found

    with first.connect() as db:
        for schema, other in histories:
            db.execute(f"CREATE SCHEMA {schema}; CREATE SCHEMA {other}")
            db.execute(f"CREATE TABLE {schema}.t AS SELECT 1 AS a, 2 AS b, 3 AS c, 4 AS d")
        for tag in tags:
            db.execute(f"CREATE TAG {tag}")
            change_each(db, 7, choose)
    second = restored()
    before = reads(first)
    assert reads(second) == before
    assert sum(isinstance(each, tuple) for each in before.values()) >= 10
    for cluster in (first, second):
        with cluster.connect() as db:
            change_each(db, 7, random.Random(7032))
    assert reads(second) == reads(first)


# Bug 7422.
def test_the_expiry_of_her_own_rebuilds_leaves_a_tag_open(first, restored):
    def read(cluster):
        with cluster.connect(user="ada", password="p") as ada:
            return ada.execute("FROM t AT (TAG => 'q4')").fetchall()

    swap = "CREATE TABLE t_tmp AS FROM t; ALTER TABLE t RENAME TO t_backup; ALTER TABLE t_tmp RENAME TO t"
    guard = "ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (a = 1)"
    first.sql("GRANT CREATE ON SCHEMA public TO ada; CREATE TABLE t AS SELECT 1 AS a; GRANT SELECT ON t TO ada")
    first.sql("CREATE TAG q4")
    first.sql("ALTER TABLE t RENAME TO t_2026")
    with first.connect(user="ada", password="p") as ada:
        ada.execute(f"CREATE TABLE t AS SELECT 1 AS a; {guard}")
        for _ in range(2):
            ada.execute(f"BEGIN; {swap}; {guard}; COMMIT")
            ada.execute("DROP TABLE t_backup")
    assert read(first) == [(1,)]
    assert read(restored()) == [(1,)]
