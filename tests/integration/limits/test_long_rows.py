"""Rows that are long, but far from huge, fit a small node and heed a timeout."""

import contextlib

import psycopg
import pytest

from tests.integration.limits.test_bounded_statements import assert_timeout_ends_the_work
from tools.node_memory import Peaks

FLAG_MB = 256
CLUSTER_OPTIONS = {"workers": 1, "worker_memory": f"{FLAG_MB}MB", "coordinator_memory": f"{FLAG_MB}MB"}
VECTOR = [0.5] * 3072
PAGES = "(SELECT repeat('lorem ipsum dolor ', 1000) || i AS body, i FROM range(1500) r(i))"
NUMBERS = str(list(range(900)))
SLOW = {
    "matches": f"SELECT sum(regexp_count(body, 'l.*z|m')) FROM {PAGES}",
    "matches on workers": "SELECT sum(regexp_count(repeat('lorem ', 4000) || i, 'l.*z|m')) FROM numbers",
    "patterns": "SELECT count(*) FILTER ('a' ~ ('(\\pL|\\d){200}' || i)) FROM numbers",
    "like": f"SELECT count(*) FILTER (body LIKE '%{'a_' * 1000}b%') FROM letters",
    "containment": f"SELECT count(*) FILTER (('{NUMBERS[:-1]}, ' || i || ']')::jsonb @> '{NUMBERS}') FROM numbers",
    "dimensions": "SELECT '" + "{" * 900 + "1" + "}" * 900 + "'::int" + "[]" * 900,
    "classes": "SELECT regexp_count('a', repeat('[[:', 300000) || i) FROM numbers WHERE i < 5",
}


@pytest.fixture(scope="module", autouse=True)
def tables(cluster):
    cluster.sql("CREATE TABLE numbers AS SELECT range AS i FROM range(2000)")
    cluster.sql("CREATE TABLE letters AS SELECT repeat('a', 8000) || i AS body FROM range(1000) r(i)")
    cluster.sql("CREATE TABLE embeddings (id INT, v DOUBLE[3072], w DOUBLE[3072])")
    cluster.sql(f"INSERT INTO embeddings VALUES (1, '{VECTOR}', '{VECTOR}')")


@pytest.mark.parametrize("name", SLOW)
def test_a_timeout_ends_a_function_between_rows(cluster, name):
    assert_timeout_ends_the_work(cluster, cluster.nodes("coordinator") + cluster.nodes("worker"), SLOW[name])


@pytest.mark.parametrize(
    "query",
    [
        "SELECT v, w FROM embeddings",
        "SELECT first(v), first(w) FROM embeddings GROUP BY id",
        "SELECT min(v), arg_max(w, id) FROM embeddings",
        "SELECT v, w FROM embeddings GROUP BY v, w",
    ],
)
def test_one_row_of_long_arrays_fits_a_small_worker(cluster, query):
    assert cluster.sql(query) == [(VECTOR, VECTOR)]


def test_a_policy_over_long_texts_stays_within_the_flag(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE sales AS SELECT i::TEXT AS code FROM range(1000) r(i)")
        db.execute("CREATE TABLE allowed AS SELECT i || repeat('x', 4000) AS code FROM range(9990) r(i)")
        db.execute("CREATE USER ada PASSWORD 'p'; GRANT READ ON SCHEMA public TO ada")
        db.execute("ALTER TABLE sales ENABLE ROW LEVEL SECURITY")
        db.execute("CREATE POLICY own ON sales USING (code IN (SELECT code FROM allowed))")
    with Peaks(cluster.nodes("coordinator")) as peaks, contextlib.suppress(psycopg.errors.OutOfMemory):
        ada = cluster.connect(user="ada", password="p")
        assert ada.execute("SELECT count(*) FROM sales").fetchone() == (0,)
    assert peaks.by_name["coordinator-0"] < 1.25 * (FLAG_MB << 20)


def test_a_policy_may_have_as_much_text_as_the_limit_says(make_cluster):
    cluster = make_cluster(workers=1, coordinator_memory=f"{FLAG_MB}MB")
    cluster.sql("""CREATE TABLE allowed AS SELECT i || repeat('x', 4000) AS code FROM range(1000) r(i);
        CREATE TABLE sales AS FROM allowed LIMIT 3; CREATE USER ada PASSWORD 'p'; GRANT READ ON SCHEMA public TO ada;
        ALTER TABLE sales ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON sales USING (code IN (FROM allowed))""")
    with cluster.connect(user="ada", password="p") as ada:
        assert ada.execute("SELECT count(*) FROM sales a JOIN sales b USING (code)").fetchone() == (3,)


def test_long_texts_that_begin_alike_are_told_apart(cluster):
    texts = sorted(f"{start * length}{end}" for start in "ab" for length in (63, 64, 65, 90) for end in ("", "c", "d"))
    cluster.sql(f"CREATE TABLE alike WITH (file_rows = 2, auto_compact = false) AS SELECT unnest(ARRAY{texts}) AS s")
    with cluster.connect() as db:
        for place, text in enumerate(texts):
            due = {f"= '{text}'": 1, f"< '{text}'": place, f"<> '{text}'": 23, f"> '{text}'": 23 - place}
            for test, count in (due | {f"IN {(*texts[:place], 'x', 'y')}": place}).items():
                assert db.execute(f"SELECT count(*) FROM alike WHERE s {test}").fetchone() == (count,), test


def test_kept_definitions_leave_a_small_coordinator_room(make_cluster):
    db = make_cluster(workers=1, coordinator_memory="192MB").connect()
    db.execute(f"CREATE TABLE small (n INT); CREATE TABLE wide ({', '.join(f'c{i} INT' for i in range(1600))})")
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="--coordinator-memory"):
        for turn in range(1000):
            db.execute(f"COMMENT ON TABLE wide IS '{turn}'")
    db.execute("INSERT INTO small VALUES (1)")
    assert db.execute("SELECT sum(n) FROM small").fetchone() == (1,)
    db.execute("ALTER TABLE wide SET (retention = 0)")
    db.execute("DROP TABLE wide")
