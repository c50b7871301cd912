"""What drivers send besides plain statements means the same as in PostgreSQL."""

import contextlib

import psycopg
import pytest


@pytest.fixture
def both(cluster, postgres_dsn):
    with cluster.connect() as varve, psycopg.connect(postgres_dsn, autocommit=True) as postgres:
        yield varve, postgres


def answer(connection, statement, values):
    result = connection.pgconn.exec_params(statement.encode(), [value.encode() for value in values])
    assert not result.error_message
    return [result.get_value(row, 0) for row in range(result.ntuples)]


@pytest.mark.parametrize(
    ("statement", "values"),
    [
        ("SELECT sum(i) / count(*) FROM generate_series(1, $1) i", ["4"]),
        ("SELECT sum(i) / count(*) FROM generate_series($1, length('four')) i", ["1"]),
        ("SELECT sum(i) / count(*) FROM generate_series($1::int, $2) i", ["1", "4"]),
        ("SELECT sum(i) / count(*) FROM generate_series(1, $1, $2) i", ["4", "1"]),
        ("SELECT sum(i) / count(*) FROM (SELECT generate_series(1, $1) AS i) s", ["4"]),
        ("SELECT i FROM generate_series(3000000000, $1) i", ["3000000001"]),
        ("SELECT format($1, 'a'::bytea)", ["%s"]),
        ("SELECT concat_ws($1, 'b', 'a'::bytea)", [","]),
        ("SELECT concat_ws($1, 'b', ARRAY[1, 2])", [","]),
        ("SELECT $1 || 'a'::bytea", ["b"]),
        ("SELECT $1 || ARRAY[1]", ["{2}"]),
    ],
)
def test_untyped_parameters(both, statement, values):
    own, expected = (answer(db, statement, values) for db in both)
    assert own == expected


@pytest.mark.parametrize(
    "statement",
    [
        *(
            f"SELECT {test} FROM padded ORDER BY i"
            for test in [
                "$1 BETWEEN c AND x",
                "$1 BETWEEN x AND c",
                "$1 NOT BETWEEN c AND v",
                "$1 BETWEEN v AND c",
                "$1 BETWEEN 'a' AND c",
                "$1 BETWEEN c AND 'ab'",
                "c = $1 AND x = $1",
                "x = $1 OR c = $1",
                "c IN ($1, 'z') AND length($1) = 2",
                "x = $1 AND x LIKE $1 || '%'",
                "EXISTS (SELECT 1 FROM padded p WHERE p.c = $1 AND padded.x = $1)",
            ]
        ),
        "SELECT count(*) FROM padded a JOIN padded b ON a.c = $1 AND b.x = $1",
        "SELECT c = $1 FROM padded GROUP BY c = $1 ORDER BY 1",
        "UPDATE padded SET x = $1 WHERE c = $1",
        "DELETE FROM padded WHERE v = $1 OR c = $1",
    ],
)
def test_the_first_use_of_a_text_decides_whether_its_spaces_count(both, statement):
    answers = []
    for db in both:
        db.execute("CREATE TEMP TABLE padded (i int, c char(4), v varchar(5), x text)")
        db.execute("INSERT INTO padded VALUES (1, 'ab', 'ab', 'ab'), (2, 'ab', 'ab ', 'ab '), (3, 'a', 'a', 'b')")
        answers.append((answer(db, statement, ["ab "]), answer(db, "SELECT x FROM padded ORDER BY i", [])))
    assert answers[0] == answers[1]


def test_discard_all_outlasts_the_rest_of_its_pipeline(both):
    for db in both:
        db.execute("SET app.tenant = 'earlier'")
        with contextlib.suppress(psycopg.errors.UndefinedTable), db.pipeline():
            db.execute("DISCARD ALL")
            db.execute("SELECT * FROM missing")
        assert not db.execute("SELECT current_setting('app.tenant', true)").fetchone()[0]


@pytest.mark.parametrize("source", ["texts", "(SELECT ARRAY[v[1]], t::varchar[], v::text[], c FROM texts)"])
def test_a_binary_copy_names_the_type_of_its_arrays_of_text(both, source):
    copies = []
    for db in both:
        db.execute("CREATE TEMP TABLE texts (t text[], v varchar[], n varchar(3)[], c char(2)[])")
        db.execute("INSERT INTO texts VALUES ('{a}', '{b,NULL}', '{}', '{d}')")
        for _ in range(3):
            with db.cursor().copy(f"COPY {source} TO STDOUT (FORMAT binary)") as copy:
                copies.append(b"".join(copy))
    assert copies == copies[-1:] * 6
