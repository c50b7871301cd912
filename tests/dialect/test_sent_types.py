"""A result's columns have PostgreSQL's types, whether or not the statement is described first."""

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 1}
DATE = "pg_type t WHERE t.typname = 'date'"


@pytest.fixture(scope="module")
def both(cluster, postgres_dsn):
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect() as varve:
        for db in (postgres, varve):
            db.execute("CREATE SCHEMA sent; SET search_path = sent; CREATE TABLE days (day date)")
            db.execute("CREATE VIEW staged AS SELECT 1 AS id, NULL AS zip, ARRAY[NULL] AS tags")
        yield postgres, varve


def answers(db, query):
    """The types and rows of a plain query, of a description, and of a prepared statement's binary result."""
    raw, values = db.pgconn, [b"1082"] * query.count("$1")
    results = [raw.exec_(query.replace("$1", "1082").encode()), raw.prepare(b"", query.encode())]
    results += [raw.describe_prepared(b""), raw.exec_prepared(b"", values, result_format=1)]
    return [
        result.error_message
        or [
            (result.ftype(i), [result.get_value(row, i) for row in range(result.ntuples)])
            for i in range(result.nfields)
        ]
        for result in results
    ]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT NULL, ARRAY[NULL], NULL::int, 1 + NULL",
        "SELECT NULL UNION ALL SELECT NULL",
        "VALUES (NULL, 1)",
        "WITH w AS (SELECT NULL AS a) SELECT a, (SELECT NULL), coalesce(NULL, NULL) FROM w",
        "SELECT * FROM staged WHERE id < $1",
        "SELECT data_type::text FROM information_schema.columns WHERE table_name = 'staged' ORDER BY ordinal_position",
        f"SELECT oid, typarray, typelem, typlen::int8, count(*) OVER () AS typrelid FROM {DATE}",
        "SELECT t.oid, a.typelem FROM pg_type t LEFT JOIN pg_type a ON a.oid = t.typarray WHERE t.oid = $1",
        f"WITH w AS (SELECT oid FROM {DATE} UNION SELECT typarray FROM {DATE}) SELECT * FROM w ORDER BY 1",
        f"SELECT typarray, count(*) AS oid FROM {DATE} GROUP BY 1",
        f"SELECT (SELECT a.oid FROM pg_type a WHERE a.typelem = t.oid LIMIT 1) FROM {DATE}",
        f"SELECT oid FROM {DATE} AND EXISTS (SELECT FROM pg_type a WHERE a.typelem = t.oid)",
        "SELECT a.oid FROM pg_type t, LATERAL (SELECT oid FROM pg_type WHERE typelem = t.oid) a WHERE t.oid = $1",
        "SELECT relname::text FROM pg_statio_all_tables WHERE schemaname = 'sent'",
        f"SELECT oid::bigint, CAST(typarray AS int8), (SELECT t.oid)::int8 FROM {DATE} GROUP BY 1, 2, t.oid",
        f"SELECT x::bigint, y FROM (SELECT oid AS x, typarray::bigint AS y FROM {DATE}) s",
        f"SELECT (SELECT oid FROM {DATE})::bigint",
        f"SELECT array_agg(typname), array_agg(DISTINCT typname), array_agg(typname ORDER BY oid) FROM {DATE}",
        "SELECT a FROM (SELECT array_agg(typname) AS a FROM pg_type WHERE oid = $1) s",
        f"SELECT array_agg(typname::text), array_agg(typname)::text[], array_agg(typname || '') FROM {DATE}",
        "SELECT array_agg(name) FROM pg_settings WHERE name = 'TimeZone'",
        "SELECT n + NULL, NULL - n, n % NULL, round(n, NULL), abs(n + NULL) FROM (VALUES (1.5::numeric(9, 2))) v(n)",
        "SELECT coalesce(n + NULL, 1) FROM (VALUES (1.5::numeric(9, 2))) v(n)",
        "SELECT a[NULL], d[NULL], b || NULL FROM (VALUES (ARRAY[1], ARRAY[current_date], 'b'::bytea)) v(a, d, b)",
        "SELECT interval '1 day' + NULL",
        "SELECT NULL + span, span - NULL, NULL - span FROM (VALUES (interval '1 day')) v(span)",
        "SELECT current_date - NULL, NULL - current_date, now() - NULL, NULL - localtimestamp, now() + NULL",
        "SELECT localtime - NULL, NULL - localtime, localtime + NULL, NULL + localtime",
        "SELECT s - NULL, NULL - ms FROM (SELECT now()::timestamp(0) AS s, now()::timestamp(3) AS ms) v",
        "SELECT t - NULL FROM (SELECT timetz '10:00+02' AS t) v",
        "SELECT gcd(k, NULL), lcm(NULL, k) FROM (SELECT 4 AS k) v",
    ],
)
def test_as_in_postgres(both, query):
    postgres, varve = both
    assert answers(varve, query) == answers(postgres, query)


def test_a_binary_copy_has_the_described_types(both):
    copied = []
    for db in both:
        with db.cursor().copy(
            f"COPY (SELECT oid, typarray, typlen::int8, oid::bigint FROM {DATE}) TO STDOUT (FORMAT binary)"
        ) as copy:
            copied.append(b"".join(map(bytes, copy)))
    assert copied[0] == copied[1]
