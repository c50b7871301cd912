"""A change by a join reads only the files that may have the other side's keys, and conflicts only on those keys."""

import itertools

import duckdb
import pytest

from tests.support.sessions import sqlstate

CLUSTER_OPTIONS = {"workers": 2, "dialect": "duckdb"}
numbers = itertools.count()
FILES = 200
ROWS = f"""SELECT i::INTEGER AS id, lpad(nullif(i, 300)::VARCHAR, 4, '0') AS code, i / 1 AS ratio,
           DATE '2026-01-01' + id // 8 AS day, 0 AS cents FROM range({4 * FILES}) r(i)"""
FIXES = """SELECT id::BIGINT AS id, lpad(id::VARCHAR, 4, '0') AS code,
                  DATE '2026-01-01' + (id // 8 % 999)::INTEGER AS day
           FROM (VALUES (5), (700), (NULL), (-3), (5000000000)) v(id)"""
UPSERT = "WHEN MATCHED THEN UPDATE SET cents = 1 WHEN NOT MATCHED THEN INSERT (code) VALUES (f.code)"
PRUNED = [
    "UPDATE {t} t SET cents = 1 FROM {f} f WHERE t.id = f.id AND f.id < epoch(now())",
    "UPDATE {t} t SET cents = 1 FROM {f} f WHERE t.id = f.id",
    "DELETE FROM {t} t USING {f} f WHERE t.code = f.code",
    "DELETE FROM {t} t USING {f} f WHERE t.code IS NOT DISTINCT FROM f.code",
    "DELETE FROM {t} t USING (SELECT id FROM {f} UNION ALL SELECT id + 50 FROM {f}) f WHERE t.id = f.id",
    "DELETE FROM {t} WHERE id IN (SELECT id + 1 FROM {f})",
    "DELETE FROM {t} t WHERE EXISTS (FROM {f} f WHERE f.code = t.code)",
    "DELETE FROM {t} t USING (VALUES (-0.0::DOUBLE), ('NaN'), (9)) f(x) WHERE t.ratio = f.x",
    "MERGE INTO {t} t USING {f} f ON t.id = f.id AND t.day = f.day " + UPSERT,
    "MERGE INTO {t} t USING (FROM {f} WHERE id IS NULL) f ON t.id = f.id " + UPSERT,
    "WITH f AS (SELECT id, max(code) AS code FROM {f} GROUP BY 1) MERGE INTO {t} t USING f ON t.id = f.id " + UPSERT,
]
UNPRUNED = [
    "MERGE INTO {t} t USING {f} f ON t.id = f.id WHEN NOT MATCHED BY SOURCE AND t.id % 99 = 0 THEN DELETE",
    "MERGE INTO {t} t USING {f} f ON t.id = f.id WHEN NOT MATCHED BY SOURCE AND t.id % 99 = 0 THEN DELETE " + UPSERT,
    "DELETE FROM {t} t WHERE id % 99 = 5 AND NOT EXISTS (FROM {f} f WHERE f.id = t.id)",
    "DELETE FROM {t} WHERE id IN (SELECT id FROM {f}) OR id % 99 = 0",
    "UPDATE {t} t SET cents = 1 FROM {f} f WHERE TRY_CAST(t.id AS INT1) IS NOT DISTINCT FROM TRY_CAST(f.id AS INT1)",
    "UPDATE {t} t SET cents = 1 FROM {f} f WHERE t.id % 99 = f.id",
    "UPDATE {t} t SET cents = (SELECT count(*) + 1 FROM {f} f WHERE f.id = t.id) WHERE id % 99 = 5",
]


@pytest.fixture(scope="module")
def source(cluster):
    cluster.sql(f"CREATE TABLE source WITH (file_rows = 4, auto_compact = false, cluster_by = 'id') AS {ROWS}")
    cluster.sql(f"CREATE TABLE fixes AS {FIXES}")


@pytest.fixture
def table(cluster, source):
    name = f"t{next(numbers)}"
    cluster.sql(f"CREATE TABLE {name} CLONE source")
    return name


@pytest.mark.parametrize("template", PRUNED + UNPRUNED)
def test_a_join_prunes_the_changed_table_and_changes_the_same_rows(cluster, table, template):
    plain, statement = duckdb.connect(), template.format(t=table, f="fixes")
    plain.execute(f"CREATE TABLE {table} AS {ROWS}; CREATE TABLE fixes AS {FIXES}; {statement}")
    cluster.sql(statement)
    assert cluster.sql(f"FROM {table} ORDER BY ALL") == plain.execute(f"FROM {table} ORDER BY ALL").fetchall()
    [(read,)] = cluster.sql("SELECT files_counted FROM sys.queries WHERE sql = %s", [statement])
    assert (read < 10) == (template in PRUNED)


@pytest.mark.parametrize("function", ["unnest([{key}])", "range({key}, 9999, 9999)", "query('SELECT ' || {key})"])
def test_a_merge_finds_a_key_that_is_drawn_while_it_is_bound(cluster, table, function):
    keys = function.format(key=f"floor(random() * {4 * FILES})::INTEGER")
    for _ in range(3):
        cluster.sql(f"MERGE INTO {table} USING {keys} f(k) ON id = k WHEN NOT MATCHED THEN INSERT (id) VALUES (k)")
    assert cluster.sql(f"SELECT count(*) FROM {table}") == [(4 * FILES,)]


def test_a_row_conflicts_whose_key_was_drawn_while_its_query_was_bound(cluster, table):
    with cluster.connect() as db:
        db.execute("BEGIN")
        [(key,)] = db.execute(f"FROM query('SELECT id FROM {table} WHERE id = ' || floor(random() * {4 * FILES}))")
        db.execute(f"INSERT INTO {table} (id) VALUES (-1)")
        cluster.sql(f"DELETE FROM {table} WHERE id = {key}")
        assert sqlstate(db, "COMMIT") == "40001"


@pytest.mark.parametrize(("arriving", "outcome"), [(1500, None), (3000, None), (1000, "40001"), (2000, "40001")])
def test_only_a_row_with_one_of_its_keys_conflicts_with_a_merge(cluster, table, arriving, outcome):
    with cluster.connect() as db:
        db.execute("CREATE TEMP TABLE batch AS FROM (VALUES (5), (1000), (2000)) v(id)")
        db.execute("BEGIN")
        db.execute(f"MERGE INTO {table} USING batch USING (id) WHEN NOT MATCHED THEN INSERT (id) VALUES (batch.id)")
        cluster.sql(f"INSERT INTO {table} (id) VALUES ({arriving})")
        if outcome:
            assert sqlstate(db, "COMMIT") == outcome
        else:
            db.execute("COMMIT")
    assert cluster.sql(f"SELECT count(*) FROM {table} WHERE id >= 1000") == [(1 if outcome else 3,)]
