"""Changes that mask rows and leave their files in place, against the same changes in plain DuckDB."""

import collections
import itertools

import duckdb
import pytest

from tests.support.bucket import Bucket
from tests.support.cluster import wait_until
from tests.support.damage import flipped
from tests.support.sessions import commit, sqlstate

CLUSTER_OPTIONS = {"workers": 2, "dialect": "duckdb"}
numbers = itertools.count()
GROUP = 122_880
ROWS = f"""
    SELECT i AS id, (hash(i) % 50)::INTEGER AS shop, (CASE WHEN i % 11 > 0 THEN i % 97 END)::DECIMAL(8, 2) AS amount,
           CASE WHEN i = 77 THEN 'none' ELSE (i % 13)::VARCHAR END AS code,
           CASE WHEN i % 1000 = 0 THEN [i, NULL] END AS tags
    FROM range({2 * GROUP + 3000}) r(i)"""
QUERIES = [
    "SELECT count(*) FROM {t}",
    "SELECT count(*), min(id), max(id) FROM {t} WHERE id >= 0",
    "SELECT shop, count(*), count(amount), sum(amount), count(DISTINCT code) FROM {t} GROUP BY 1 ORDER BY 1",
    "SELECT sum(id) FROM {t} WHERE shop = 7",
    "SELECT id FROM {t} ORDER BY id LIMIT 10",
    "SELECT count(*) FROM {t} WHERE tags = [1000, NULL]",
    "SELECT count(*), sum(b.amount), max(b.code) FROM {t} a JOIN {t} b ON a.id + 1 = b.id",
    "SELECT sum(hash(t::VARCHAR)) FROM {t} t",
]
SCRIPTS = {
    "scattered": ["DELETE FROM {t} WHERE id % 100 = 0", "UPDATE {t} SET amount = amount + 1 WHERE id % 300 IN (0, 1)"],
    "a row group": [f"DELETE FROM {{t}} WHERE id BETWEEN {GROUP} AND {2 * GROUP}", "UPDATE {t} SET shop = 7"],
    "merge": [
        f"""MERGE INTO {{t}} USING (VALUES (3), (4), (5), ({GROUP + 9}), ({2 * GROUP + 1}), (-4)) s(id) USING (id)
            WHEN MATCHED AND s.id = 3 THEN UPDATE SET code = '99' WHEN MATCHED AND s.id = 5 THEN UPDATE SET tags = [5]
            WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)"""
    ],
    "changed columns": [
        "ALTER TABLE {t} ADD COLUMN extra INTEGER DEFAULT 5",
        "ALTER TABLE {t} ALTER COLUMN amount TYPE DECIMAL(20, 2)",
        "UPDATE {t} SET extra = 1 WHERE id = 200000",
        "DELETE FROM {t} WHERE extra = 5 AND id % 7 = 0",
    ],
    "a rewrite afterwards": [
        "DELETE FROM {t} WHERE id % 3 = 0",
        "SET masks = never",
        "UPDATE {t} SET amount = 0 WHERE id % 5 = 0",
    ],
    "a transaction": [
        "BEGIN",
        "DELETE FROM {t} WHERE id = 1",
        "UPDATE {t} SET code = '99' WHERE id IN (2, 200000)",
        "UPDATE {t} SET shop = 99 WHERE id IN (2, 3)",
        "COMMIT",
    ],
}


@pytest.fixture
def db(cluster):
    with cluster.connect(options="-c masks=always") as connection:
        yield connection


@pytest.fixture
def table(db):
    name = f"t{next(numbers)}"
    db.execute(f"CREATE TABLE {name} AS {ROWS}")
    db.execute(f"ALTER TABLE {name} SET (auto_compact = false)")
    return name


def plain_copy(table):
    plain = duckdb.connect()
    plain.execute(f"CREATE TABLE {table} AS {ROWS}")
    return plain


def assert_alike(db, plain, table):
    for kernels, query in itertools.product(["on", "off"], QUERIES):
        db.execute(f"SET fused_kernels = {kernels}; SET result_reuse = {kernels}")
        assert db.execute(query.format(t=table)).fetchall() == plain.execute(query.format(t=table)).fetchall(), query


def files(db, table, columns="object_key, masked_rows"):
    return db.execute(f"SELECT {columns} FROM sys.files WHERE table_name = %s ORDER BY bytes DESC", [table]).fetchall()


def changes(db, table, version):
    query = f"SELECT _change, id FROM table_changes('{table}', {version - 1}, {version})"
    return collections.Counter(db.execute(query))


@pytest.mark.parametrize("script", SCRIPTS)
def test_every_reader_sees_only_the_live_rows(db, table, script):
    plain = plain_copy(table)
    for statement in SCRIPTS[script]:
        assert_alike(db, plain, table)
        done = db.execute(statement.format(t=table))
        if not statement.startswith("SET"):
            assert plain.execute(statement.format(t=table)).fetchall() in ([], [(done.rowcount,)])
    assert_alike(db, plain, table)
    db.execute(f"OPTIMIZE {table}")
    assert not any(rows for _, rows in files(db, table))
    assert_alike(db, plain, table)


def test_a_masked_file_keeps_its_owner_and_its_rows_keep_their_version(db, table):
    before = files(db, table, "file_id, object_key, owner")
    loaded = db.execute(f"SELECT DISTINCT _loaded_version FROM {table}").fetchall()
    for row in range(8):
        updated = commit(db, f"UPDATE {table} SET code = 'x' WHERE id = {row}")
        assert files(db, table, "file_id, object_key, owner, masked_rows")[0] == (*before[0], row + 1)
    assert db.execute(f"SELECT DISTINCT _loaded_version FROM {table}").fetchall() == loaded
    counted = db.execute("SELECT rows_added, rows_removed FROM sys.history WHERE version = %s", [updated])
    assert counted.fetchall() == [(1, 1)]


@pytest.mark.parametrize("kernels", ["on", "off"])
def test_a_deleted_value_raises_no_error(db, table, kernels):
    db.execute(f"SET fused_kernels = {kernels}; SET result_reuse = off")
    query = f"SELECT count(*) FROM {table} WHERE code::INTEGER = 100"
    assert sqlstate(db, query) == "22P02"
    db.execute(f"DELETE FROM {table} WHERE code = 'none'")
    for _ in range(3):
        assert db.execute(query).fetchall() == [(0,)]


@pytest.mark.parametrize("change", ["ALTER COLUMN amount SET NOT NULL", "ADD PRIMARY KEY (id, amount)"])
def test_only_live_nulls_keep_a_column_from_becoming_not_null(db, table, change):
    db.execute(f"DELETE FROM {table} WHERE amount IS NULL AND id > 0")
    assert sqlstate(db, f"ALTER TABLE {table} {change}") == "23502"
    db.execute(f"DELETE FROM {table} WHERE id = 0")
    altered = commit(db, f"ALTER TABLE {table} {change}")
    assert not changes(db, table, altered)


def test_changes_between_masks_that_have_parted(db, table):
    first = commit(db, f"DELETE FROM {table} WHERE id = 1")
    second = commit(db, f"UPDATE {table} SET shop = CASE WHEN id = 2 THEN 99 ELSE shop END WHERE id IN (2, 3)")
    back = commit(db, f"RESTORE TABLE {table} TO VERSION {first}")
    db.execute(f"DELETE FROM {table} WHERE id = {GROUP}")
    across = commit(db, f"RESTORE TABLE {table} TO VERSION {second}")
    assert changes(db, table, first) == {("delete", 1): 1}
    assert changes(db, table, second) == changes(db, table, back) == {("delete", 2): 1, ("insert", 2): 1}
    assert changes(db, table, across) == {("delete", 2): 1, ("insert", 2): 1, ("insert", GROUP): 1}


def test_the_choice_follows_the_cost(db):
    db.execute("SET masks = auto")
    db.execute("CREATE TABLE large AS SELECT i AS id, hash(i) AS a, hash(-i) AS b FROM range(1500000) r(i)")
    db.execute("CREATE TABLE small AS FROM large LIMIT 100000")
    for name, condition, is_masked in [
        ("large", "id = 5", True),
        ("small", "id = 5", False),
        ("large", "a % 3 = 0", False),
    ]:
        db.execute(f"DELETE FROM {name} WHERE {condition}")
        assert any(rows for _, rows in files(db, name)) == is_masked


def test_a_damaged_mask_is_refused_until_it_is_mended(cluster, db, table):
    db.execute(f"DELETE FROM {table} WHERE id < 10")
    bucket, key = Bucket(cluster, "varve"), "db/" + files(db, table, "mask_key")[0][0]
    content = bucket.request("GET", key)
    bucket.request("PUT", key, body=flipped(content, 6))
    cluster.empty_caches()
    with cluster.connect(options="-c masks=always") as cold:
        assert sqlstate(cold, f"SELECT min(id) FROM {table}") == "XX001"
        assert sqlstate(cold, f"DELETE FROM {table} WHERE id = 10") == "XX001"
        assert "damaged" in cluster.varve("backup", "--to", "s3://backups/damaged", check=False).stderr
        bucket.request("PUT", key, body=content)
        assert cold.execute(f"SELECT min(id) FROM {table}").fetchall() == [(10,)]


def test_a_data_file_is_collected_with_its_last_entry(make_cluster):
    cluster = make_cluster(retention="1s", gc_interval="300ms", dialect="duckdb")

    def await_objects(count):
        wait_until(lambda: len(Bucket(cluster, "varve").list("db/data/")) == count, f"{count} objects")

    with cluster.connect(options="-c masks=always") as db:
        db.execute("CREATE TABLE t WITH (auto_compact = false) AS FROM range(100) r(id)")
        db.execute("DELETE FROM t WHERE id = 0")
        db.execute("CREATE TABLE twin CLONE t")
        for row in (1, 2):
            db.execute(f"DELETE FROM t WHERE id = {row}")
        await_objects(3)
        db.execute("DROP TABLE t")
        await_objects(2)
    cluster.empty_caches()
    assert cluster.sql("SELECT min(id), sum(id) FROM twin") == [(1, 4950)]
    cluster.sql("DROP TABLE twin")
    await_objects(0)
