"""Values keep their meaning on their way into JSON and out of it."""

import json

import pytest

from tests.support.sessions import answer, sqlstate


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection


def test_the_fields_of_a_row_have_keys(db):
    db.execute("SET dialect = duckdb")  # PostgreSQL sends a row as text.
    row = {"f1": "A7", "f2": 3}
    query = "SELECT (s, n), array_agg((s, n)), to_json((n, (s, n))) FROM (VALUES ('A7', 3)) v(s, n) GROUP BY s, n"
    assert answer(db, query) == [(row, [row], {"f1": 3, "f2": row})]
    with db.cursor().copy("COPY (SELECT (1, '[2]'::JSON)) TO STDOUT") as copy:
        assert [json.loads(text) for (text,) in copy.rows()] == [{"f1": 1, "f2": [2]}]


@pytest.mark.parametrize(
    "instant",
    [
        """from_json(j, '{"seen": "TIMESTAMPTZ"}').seen""",
        "TRY_CAST(j->'seen' AS TIMESTAMPTZ)",
        "TRY_CAST(j AS STRUCT(seen TIMESTAMPTZ)).seen",
        "TRY_CAST(j AS MAP(TEXT, TIMESTAMPTZ))['seen']",
        "TRY_CAST(json_array(j->'seen') AS TIMESTAMPTZ[])[1]",
    ],
)
def test_an_instant_in_json_is_read_like_its_text(db, instant):
    db.execute("""
        CREATE TABLE IF NOT EXISTS payloads AS SELECT json_object('seen', s) AS j FROM unnest([
            '2026-03-07 02:30', '2026-03-07 02:30+09', '2026-03-07 02:30 Europe/Berlin', 'soon', NULL]) u(s)
    """)
    for zone in ("America/New_York", "Asia/Tokyo", "UTC"):
        db.execute(f"SET TimeZone = '{zone}'")
        query = "SELECT count({0}), sum(epoch({0})) FROM payloads"
        assert answer(db, query.format(instant)) == answer(db, query.format("TRY_CAST(j->>'seen' AS TIMESTAMPTZ)"))


def test_a_time_in_json_is_of_the_session_s_zone(db):
    db.execute("SET TimeZone = 'Asia/Tokyo'")
    assert answer(db, """SELECT '"02:30"'::JSON::TIMETZ::TEXT""") == [("02:30:00+09",)]
    assert sqlstate(db, """SELECT '"soon"'::JSON::TIMESTAMPTZ""").startswith("22")
