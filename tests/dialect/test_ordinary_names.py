"""Words that DuckDB reserves and PostgreSQL does not can name tables and columns."""

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 1}

STATEMENTS = """
CREATE TEMP TABLE {w} (k int, {w} int)
INSERT INTO {w} (k, {w}) VALUES (1, 2), (2, 3), (3, NULL)
UPDATE {w} SET {w} = {w} + 1 WHERE {w} IN (3, 4)
DELETE FROM {w} WHERE {w} IS NULL
SELECT {w}, {w}.{w} * 2, -{w}, {w}::text AS t, coalesce({w}, 0) FROM {w} WHERE {w} BETWEEN 1 AND 9 ORDER BY {w} DESC
SELECT {w} AS {w}, sum({w}) OVER (PARTITION BY {w} ORDER BY {w}) FROM {w} GROUP BY {w} HAVING {w} > 0 ORDER BY 1
SELECT early + late FROM (SELECT 1 AS early) {w}, (SELECT 2 AS late) pt
SELECT {w}.n FROM (VALUES (1)) AS {w} (n)
SELECT {w}.k FROM {w} a JOIN {w} {w} USING ({w}) WHERE {w}.k = 1
WITH {w} ({w}) AS (SELECT 1) SELECT {w} FROM {w}
SELECT 1 {w}, 2 b
SELECT {w} AT TIME ZONE 'UTC' = {w} AT TIME ZONE 'GMT' FROM (SELECT now() AS {w}) t
SELECT {w} ->> 'a' FROM (SELECT '{{"a": 1}}'::jsonb AS {w}) t WHERE {w} ? 'a'
CREATE TEMP TABLE copy_of_{w} AS SELECT max({w}) AS {w} FROM {w}
"""


def answer(db, statement):
    result = db.execute(statement)
    return result.fetchall() if result.description else result.rowcount


def test_each_such_word_is_a_name(cluster, postgres_dsn):
    with cluster.connect() as varve, psycopg.connect(postgres_dsn, autocommit=True) as postgres:
        reserved = "SELECT keyword_name FROM duckdb_keywords() WHERE keyword_category IN ('reserved', 'type_function')"
        also_there = "SELECT word FROM pg_get_keywords() WHERE catcode IN ('R', 'T')"
        words = set(answer(varve, reserved)) - set(answer(postgres, also_there))
        assert {("at",), ("by",), ("show",), ("pivot",), ("map",)} <= words
        for (word,) in sorted(words):
            for statement in STATEMENTS.format(w=word).strip().splitlines():
                assert answer(varve, statement) == answer(postgres, statement), statement


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT at FROM (VALUES (1), (2)) t(at) QUALIFY row_number() OVER (ORDER BY at) = 2", 2),
        ("SELECT show FROM (VALUES (1), (2)) t(show) QUALIFY show = max(show) OVER ()", 2),
        ("SELECT at FROM (VALUES (1), (2)) t(at) ANTI JOIN (VALUES (1)) u(by) ON at = by", 2),
        ("SELECT list_transform([by], lambda x: x + 1)[1] FROM (VALUES (1)) t(by)", 2),
        ("SELECT (MAP {'a': map})['a'] FROM (VALUES (2)) t(map)", 2),
    ],
)
def test_the_keywords_still_work_beside_such_names(cluster, query, expected):
    assert cluster.sql(query) == [(expected,)]
