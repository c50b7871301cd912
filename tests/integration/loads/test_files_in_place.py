"""read_parquet, read_csv and iceberg_scan give the rows that COPY would load, to those who may COPY them."""

import gzip
import io

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.bucket import Bucket
from tests.support.sessions import answer, rows, sqlstate

CLUSTER_OPTIONS = {"workers": 3, "copy_from": "s3://lake,s3://varve", "copy_to": "s3://lake"}
SOURCES = {
    "parquet": "read_parquet('s3://lake/parquet/')",
    "csv": "read_csv('s3://lake/csv/*/*.csv', columns => {'id': 'bigint', 'shop': 'bigint', 'amount': 'decimal(9,2)', "
    "'note': 'text', 'part': 'bigint'})",
    "iceberg": "iceberg_scan('s3://lake/iceberg/metadata/v1.metadata.json')",
}
QUERIES = [
    "SELECT count(*) FROM {s} s",
    "SELECT shop, sum(amount), count(DISTINCT note), max(part) FROM {s} s WHERE id % 3 = 0 GROUP BY 1 ORDER BY 1",
    "SELECT sum(a), max(s.b), sum(amount) FROM {s} s(a, b)",
    "SELECT id, note FROM {s} s ORDER BY amount DESC, id LIMIT 5",
    "SELECT count(*) FROM (SELECT id FROM {s} s LIMIT 7) few",
    "SELECT id, amount FROM {s} s WHERE id % 50 = 0 ORDER BY note, id",
    "SELECT region, count(*) FROM {s} s JOIN shops USING (shop) WHERE region <> 'r1' GROUP BY 1 ORDER BY 1",
    "SELECT shops.shop, count(s.id) FROM shops LEFT JOIN {s} s ON s.shop = shops.shop + 10 GROUP BY 1 ORDER BY 1",
    "SELECT count(*), sum(a.amount) FROM {s} a JOIN {s} b ON a.id = b.id + 1",
    "SELECT count(*), count(s.id) FROM sales t FULL JOIN {s} s ON s.id = t.id * 2",
    "SELECT count(*) FROM sales WHERE id NOT IN (SELECT id * 2 FROM {s} s)",
    "SELECT shop, (SELECT max(id) FROM {s} s WHERE s.shop = shops.shop) FROM shops ORDER BY 1",
    "SELECT count(*) FROM (SELECT id FROM {s} s UNION ALL SELECT id FROM sales UNION ALL SELECT 1 FROM {s} s) u",
    "SELECT id FROM sales EXCEPT SELECT id FROM {s} s WHERE id > 2 ORDER BY 1",
    "WITH w AS (SELECT shop, id FROM {s} s) SELECT (SELECT count(*) FROM w), (SELECT max(id) FROM w WHERE shop = 2)",
    "SELECT sum(n) FROM (SELECT row_number() OVER (PARTITION BY shop ORDER BY id) AS n FROM {s} s) ranked",
    "SELECT shop, median(id), count(*) FROM {s} s GROUP BY ROLLUP (shop) ORDER BY 1",
    "SELECT note, count(*) FROM {s} s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
]


@pytest.fixture(scope="module")
def lake(cluster):
    cluster.sql(
        "CREATE TABLE shops AS SELECT range AS shop, 'r' || range % 3 AS region FROM range(20);"
        "CREATE TABLE sales AS SELECT range AS id, range % 17 AS shop, (range % 999 / 4.0)::decimal(9,2) AS amount,"
        " nullif('n' || range % 5000, 'n7') AS note, range % 40 AS part FROM range(200000)"
    )
    cluster.sql("COPY sales TO 's3://lake/parquet/' (PARTITION_BY (part))")
    cluster.sql("COPY sales TO 's3://lake/csv/' (FORMAT csv, HEADER, PARTITION_BY (part))")
    cluster.sql("COPY sales TO 's3://lake/iceberg/' (FORMAT iceberg)")
    return Bucket(cluster, "lake")


@pytest.fixture
def db(cluster, lake):
    with cluster.connect() as session:
        yield session


@pytest.fixture
def ada(cluster, lake):
    cluster.sql("DROP USER IF EXISTS ada; CREATE USER ada PASSWORD 'p'")
    with cluster.connect(user="ada", password="p") as session:
        yield session


def put(lake, key, content):
    lake.request("PUT", key, body=content.encode() if isinstance(content, str) else content)


def parquet(**columns):
    pq.write_table(pa.table(columns), file := io.BytesIO())
    return file.getvalue()


@pytest.mark.parametrize(
    ("kind", "setting"),
    [
        *((kind, "optimizer = on") for kind in SOURCES),
        ("parquet", "force_exchange = shuffle"),
        ("parquet", "optimizer = off"),
    ],
)
def test_queries_answer_as_they_do_over_a_table(db, kind, setting):
    expected = [answer(db, query.format(s="sales")) for query in QUERIES]
    db.execute(f"SET {setting}")
    for query, wanted in zip(QUERIES, expected, strict=True):
        assert answer(db, query.format(s=SOURCES[kind])) == wanted, query


def test_workers_read_filter_and_group_the_shares(db):
    plan = "\n".join(line for (line,) in answer(db, "EXPLAIN " + QUERIES[1].format(s=SOURCES["parquet"])))
    on_workers = plan.partition("shares of s3://lake/parquet/")[2]
    assert all(step in on_workers for step in ("AGGREGATE", "FILTER", "VARVE_OBJECT_SCAN")), plan


def test_objects_give_the_rows_that_copy_loads(db, lake):
    put(lake, "odd/day=2026-01-31/a.csv", 'Id;At;Code;Text\n1;2026-01-31 10:00+02;007;"two\nlines"\n2;;12;""\n')
    put(lake, "odd/day=NULL/b.csv.gz", gzip.compress(b"text,id,late\nx,3,true\n"))
    put(lake, "odd/_SUCCESS", "")
    db.execute("SET TimeZone = 'Asia/Tokyo'")
    source = "read_csv('s3://lake/odd/', filename_column => 'file')"
    db.execute(f"CREATE TEMP TABLE copied AS FROM {source} LIMIT 0")
    db.execute("COPY copied FROM 's3://lake/odd/' (FORMAT csv, HEADER, MULTILINE auto, FILENAME_COLUMN file)")
    assert rows(db, source) == rows(db, "copied")
    assert answer(db, f"SELECT id, code, text, late, day::text FROM {source} ORDER BY 1") == [
        (1, "007", "two\nlines", None, "2026-01-31"),
        (2, "12", "", None, "2026-01-31"),
        (3, None, "x", True, None),
    ]


def test_writes_and_parameters_take_objects(db, lake):
    put(lake, "fixes/a.parquet", parquet(id=[1, 2], tags=[["a"], []]))
    put(lake, "fixes/b.parquet", parquet(id=[3], tags=[["b", None]]))
    db.execute("CREATE TEMP TABLE t AS FROM read_parquet('s3://lake/fixes/a.parquet')")
    db.execute("INSERT INTO t FROM read_parquet(%s)", ["s3://lake/fixes/*.parquet"])
    db.execute("DELETE FROM t WHERE id + 1 IN (SELECT id FROM read_parquet('s3://lake/fixes/b.parquet'))")
    db.execute(
        "MERGE INTO t USING read_parquet('s3://lake/fixes/b.parquet') f ON t.id = f.id"
        " WHEN MATCHED THEN UPDATE SET id = 9"
    )
    assert rows(db, "t") == [(1, ["a"]), (1, ["a"]), (9, ["b", None])]


def test_many_objects_are_judged_by_the_first_and_the_last_unless_they_are_text(db, lake):
    for number in range(101):
        put(lake, f"many/{number:03}.csv", f"it's\n{'007' if number == 50 else 7}\n")
        put(lake, f"many/{number:03}.parquet", parquet(n=[number], **({"late": ["x"]} if number > 90 else {})))
    assert answer(db, "SELECT sum(n), count(late) FROM read_parquet('s3://lake/many/*.parquet')") == [(5050, 10)]
    codes = """SELECT count(DISTINCT "it's") FROM read_csv('s3://lake/many/*.csv'{})"""
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="state them") as refusal:
        db.execute(codes.format(""))
    suggested = str(refusal.value).partition("suggest")[2]
    assert answer(db, codes.format("," + suggested.replace("BIGINT", "text"))) == [(2,)]


def test_no_value_is_changed_to_fit(db, lake):
    put(lake, "bad/a.csv", "1,a\n2.5,b\n")
    source = "read_csv('s3://lake/bad/', header => false, columns => {'n': 'int', 's': 'text'})"
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match=r"bad/a.csv.*line 2"):
        db.execute(f"SELECT sum(n) FROM {source}")
    assert answer(db, f"SELECT max(s) FROM {source}") == [("b",)]


@pytest.mark.parametrize(
    ("source", "code"),
    [
        ("read_csv('s3://lake/nothing/')", "58P01"),
        ("read_csv('s3://elsewhere/a.csv')", "42501"),
        ("read_parquet('s3://varve/**')", "58P01"),
        ("read_csv('a.csv')", "42501"),
        ("read_csv(NULL)", "42501"),
        ("read_parquet(['s3://lake/parquet/'])", "42501"),
        ("read_parquet('s3://lake/iceberg/data/')", "0A000"),
        ("read_parquet('s3://lake/csv/')", "22P04"),
        ("read_parquet('s3://lake/parquet/', header => true)", "0A000"),
        ("read_csv('s3://lake/csv/', header => false)", "22023"),
        ("read_csv('s3://lake/csv/', columns => 'id')", "22023"),
        ("read_csv('s3://lake/csv/', columns => {'id': 'bigint'})", "42703"),
        ("iceberg_scan('s3://lake/iceberg/')", "22023"),
        ("read_parquet('s3://lake/parquet/') WITH ORDINALITY", "0A000"),
        ("varve_object_scan()", "42501"),
    ],
)
def test_bad_calls_are_refused(db, source, code):
    assert sqlstate(db, f"SELECT * FROM {source}") == code


def test_nothing_that_is_kept_outlives_the_objects(db, lake):
    put(lake, "live/a.csv", "shop\n1\n")
    db.execute("CREATE VIEW live AS FROM read_csv('s3://lake/live/')")
    query = "SELECT sum(shop) FROM live JOIN shops USING (shop) WHERE shop > %s"
    for key, shop, total in [("a", 1, 1), ("a", 2, 2), ("b", 5, 7)]:
        put(lake, f"live/{key}.csv", f"shop\n{shop}\n")
        assert [db.execute(query, [0], prepare=True).fetchall() for _ in range(4)] == [[(total,)]] * 4
    put(lake, "live/b.csv", "shop,more\n5,x\n")
    assert rows(db, "read_csv('s3://lake/live/b.csv')") == [(5, "x")]
    put(lake, "live/b.csv", "shop,more\n5,6\n")
    assert rows(db, "read_csv('s3://lake/live/b.csv')") == [(5, 6)]
    assert sqlstate(db, "CREATE MATERIALIZED VIEW kept AS FROM read_csv('s3://lake/live/a.csv')") == "0A000"


@pytest.mark.parametrize("kind", SOURCES)
def test_a_grant_on_the_location_is_needed_for_each_statement(db, ada, kind):
    db.execute(f"CREATE OR REPLACE VIEW shown AS FROM {SOURCES[kind]}; GRANT SELECT ON shown, shops TO ada")
    queries = [f"SELECT count(*) FROM {source} JOIN shops USING (shop)" for source in (SOURCES[kind], "shown")]
    for query in [*queries, f"EXPLAIN {queries[0]}", f"DESCRIBE FROM {SOURCES[kind]}"]:
        answer(db, query)
        assert sqlstate(ada, query) == "42501"
    db.execute(f"GRANT READ FILES ON LOCATION 's3://lake/{kind}/' TO ada")
    assert [ada.execute(query, prepare=True).fetchall() for query in queries * 3] == [[(200000,)]] * 6
    ada.execute("BEGIN; SELECT count(*) FROM shops")
    db.execute(f"REVOKE READ FILES ON LOCATION 's3://lake/{kind}/' FROM ada")
    assert sqlstate(ada, queries[0]) == "42501"
    ada.execute("ROLLBACK")
    assert [sqlstate(ada, query) for query in queries] == ["42501"] * 2


def test_a_policy_cannot_read_objects(db):
    policy = f"CREATE POLICY p ON shops USING (shop IN (SELECT shop FROM {SOURCES['parquet']}))"
    assert sqlstate(db, policy) == "42501"
