"""A quick slice of the comparison with DuckDB, and the smallest form of each wrong answer that it has found."""

from collections import Counter

import pytest

from tests.differential.compare import Comparison
from tests.differential.queries import Query
from tests.differential.verdicts import EXCUSES, Verdict, overused_excuses
from tests.support.metrics import SAVINGS

CLUSTER_OPTIONS = {"workers": 3, "dialect": "duckdb"}
QUERIES = 200


@pytest.mark.parametrize(("seed", "large_rows"), [(1, 150_000), (2, 10_000)])
def test_random_queries_agree_with_duckdb(cluster, seed, large_rows):
    nodes = cluster.nodes()
    with Comparison(cluster.dsn, seed, large_rows) as comparison:
        outcomes = [comparison.check(number) for number in range(QUERIES)]
        # Hardly one random join in 200 is by a small table's bare column, as a key set needs.
        join = f"{comparison.tables[-1].name} JOIN {comparison.tables[3].name} small USING (id)"
        by_key = Query(f"SELECT sum(id)::VARCHAR FROM {join} WHERE small.id % 50 < 7", (), "UTC", False, 0)
        comparison.varve.set({"force_exchange": "off", "pruning": "on"})
        assert comparison.judge(by_key)[0] == Verdict.AGREED
        assert cluster.sql("SELECT sum(masked_rows) > 0 FROM sys.files") == [(True,)]
    findings = [outcome.report for outcome in outcomes if outcome.is_finding]
    assert not findings, f"replay with python -m tests.differential --large-rows {large_rows}\n" + "\n\n".join(findings)
    print(*(outcome.report for outcome in outcomes if outcome.verdict in EXCUSES), sep="\n\n")
    verdicts = Counter(outcome.verdict for outcome in outcomes)
    assert not overused_excuses(verdicts)
    assert verdicts[Verdict.AGREED] > QUERIES / 2
    assert cluster.sql("SELECT sum(files_reused) > 0 FROM sys.queries") == [(True,)]
    [(savings,)] = cluster.sql("SELECT string_agg(DISTINCT savings) FROM sys.queries")
    assert [saving for saving in SAVINGS if saving not in savings] == []
    assert cluster.nodes() == nodes


def test_the_patched_duckdb_judges_a_full_join_in_a_correlated_subquery(cluster):
    with Comparison(cluster.dsn, 3, 10) as comparison:
        t = comparison.tables[2].name
        join = f"(SELECT id AS a FROM {t}) FULL JOIN (SELECT id AS b FROM {t}) ON a < b"
        sql = f"SELECT (SELECT regr_count(a, b) FROM {join} WHERE a = id + 100)::VARCHAR FROM {t}"
        query = Query(sql, (), "UTC", False, 0)
        assert comparison.settle(query, [[("0",)] * 20])[0] == Verdict.PATCHED
        assert comparison.settle(query, [[("1",)] * 20])[0] == Verdict.WRONG


def test_is_distinct_from_in_an_or_keeps_a_row_group_of_nulls(cluster):
    cluster.sql("CREATE TABLE gaps AS SELECT NULL::INT AS x FROM range(3)")
    cluster.sql("INSERT INTO gaps VALUES (1), (2)")
    assert cluster.sql("SELECT count(*) FROM gaps WHERE x IS DISTINCT FROM 1 OR x > 5") == [(4,)]


def test_a_failing_try_leaves_its_input_alone(cluster):
    rows = "SELECT [1, NULL, 127][i + 1]::TINYINT AS x FROM range(3) r(i)"
    cluster.sql(f"CREATE TABLE tiny AS {rows}")
    for source in ("tiny", f"({rows})"):
        assert cluster.sql(f"SELECT TRY(x + 1), x FROM {source} ORDER BY ALL") == [(2, 1), (None, 127), (None, None)]
    in_lambda = "SELECT list_transform(list(x ORDER BY x), y -> coalesce(TRY(y + 1), y)) FROM tiny"
    assert cluster.sql(in_lambda) == [([2, 127, None],)]


def test_a_function_never_sees_dictionary_entries_that_were_filtered_out(cluster):
    rows = """SELECT i % 2 = 0 AS is_json, if(is_json, '{"k": 7}', 'plain text') AS body FROM range(1000) r(i)"""
    cluster.sql(f"CREATE TABLE events AS {rows}")
    assert cluster.sql("SELECT DISTINCT body ->> 'k' FROM events WHERE is_json") == [("7",)]
    assert cluster.sql("SELECT count(CASE WHEN json_valid(body) THEN body ->> 'k' END) FROM events") == [(500,)]


def test_one_text_for_a_whole_row_group_becomes_a_struct_with_a_null_field(cluster):
    nodes = cluster.nodes()
    cluster.sql("CREATE TABLE notes AS SELECT i, '{a: NULL, b: 1}' AS note FROM range(5000) r(i)")
    query = "SELECT count(*) FROM notes WHERE TRY_CAST(note AS STRUCT(a INT, b INT)) IS DISTINCT FROM {a: NULL, b: i}"
    for _ in range(10):  # The fault overwrote the heap, which shows only later.
        assert cluster.sql(query) == [(4999,)]
    assert cluster.nodes() == nodes


@pytest.mark.parametrize("zone", ["Asia/Kathmandu", "America/New_York"])
def test_a_date_equals_its_midnight_in_every_time_zone(cluster, zone):
    with cluster.connect(autocommit=False) as session:
        session.execute(f"SET TimeZone = '{zone}'; CREATE TABLE days AS SELECT DATE '2024-03-08' AS day")
        for condition in ("day = TIMESTAMPTZ '2024-03-08'", "date_trunc('month', day) = TIMESTAMPTZ '2024-03-01'"):
            assert session.execute(f"SELECT count(*) FROM days WHERE {condition}").fetchall() == [(1,)]
        session.rollback()


def test_clustering_by_a_float_keeps_the_sign_of_zero(cluster):
    cluster.sql("CREATE TABLE zeros (x DOUBLE)")
    cluster.sql("ALTER TABLE zeros SET (cluster_by = 'x')")
    cluster.sql("INSERT INTO zeros VALUES (NULL), ('1'), ('-0.0'), ('-1')")
    assert cluster.sql("SELECT x::VARCHAR FROM zeros") == [("-1.0",), ("-0.0",), ("1.0",), (None,)]


def test_a_try_cast_that_fails_matches_no_comparison(cluster):
    cluster.sql("CREATE TABLE wide AS SELECT unnest([1, 10000000000]) AS x")
    for condition in ("> 0", "<> 5", "NOT IN (5, 6)"):
        assert cluster.sql(f"SELECT x FROM wide WHERE TRY_CAST(x AS INT) {condition}") == [(1,)]


def test_in_a_subquery_casts_in_the_time_zone_of_the_session(cluster):
    with cluster.connect() as session:
        session.execute("SET TimeZone = 'Asia/Kathmandu'")
        query = "SELECT TIMESTAMPTZ '2024-03-08' IN (SELECT TIMESTAMP '2024-03-08' FROM range(2))"
        assert session.execute(query).fetchall() == [(True,)]


def test_selecting_from_empty_lists_gives_nulls(cluster):
    nodes = cluster.nodes()
    cluster.sql("CREATE TABLE masks AS SELECT i, []::STRUCT(l DATE[])[] AS empty FROM range(3) r(i)")
    for lists in ("empty", "[]::STRUCT(l DATE[])[]"):
        calls = f"list_where({lists}, [i < 5, true])::VARCHAR, list_select({lists}, [i])::VARCHAR"
        assert cluster.sql(f"SELECT DISTINCT {calls} FROM masks") == [("[NULL, NULL]", "[NULL]")]
    query = "SELECT list_select([i, 7], [2, 3, 1]), list_where([i, 7], [false, true, true]) FROM masks WHERE i = 1"
    assert cluster.sql(query) == [([7, None, 1], [7, None])]
    assert cluster.nodes() == nodes


def test_the_hour_of_an_infinite_time_is_null(cluster):
    cluster.sql("CREATE TABLE ends AS SELECT unnest(['-infinity', '2024-03-08 05:00'])::TIMESTAMP AS t, 'x' AS x")
    assert cluster.sql("SELECT hour(t), list(x) FROM ends GROUP BY 1 ORDER BY 1") == [(5, ["x"]), (None, ["x"])]
    assert cluster.sql("SELECT count(*) FROM ends WHERE month(t::DATE) IS NULL OR hour(t) IS NULL") == [(1,)]


def test_null_structs_in_skipped_rows_leave_later_ones_alone(cluster):
    rows = "SELECT i, CASE WHEN i >= 2048 THEN {a: i, b: 'x'} END AS point FROM range(6000) r(i)"
    cluster.sql(f"CREATE TABLE points AS {rows}")
    query = "SELECT count(*) FILTER (point::VARCHAR IS NULL), sum(point.a) FROM points WHERE i >= 3000"
    assert cluster.sql(query) == [(0, sum(range(3000, 6000)))]


def test_a_large_bignum_minus_itself_is_zero(cluster):
    cluster.sql("CREATE TABLE big AS SELECT repeat('9', i) AS digits FROM range(1, 60) r(i)")
    zeros = "(digits::BIGNUM - trim(digits)::BIGNUM)::VARCHAR, (digits::BIGNUM + -digits::BIGNUM)::VARCHAR"
    assert cluster.sql(f"SELECT DISTINCT {zeros} FROM big") == [("0", "0")]
    assert cluster.sql(f"SELECT {zeros} FROM (SELECT '99999' AS digits)") == [("0", "0")]
    assert cluster.sql("SELECT (1000::BIGNUM - 1000::BIGNUM)::VARCHAR, (1000::BIGNUM - 1::BIGNUM)::VARCHAR") == [
        ("0", "999")
    ]
