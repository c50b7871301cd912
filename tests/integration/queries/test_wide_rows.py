"""Rows that DuckDB's blocks or a binary format cannot hold."""

import pytest

from tests.support.sessions import answer, sqlstate


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection


def test_a_group_whose_aggregates_exceed_a_block_is_refused(db):
    total = ", ".join(f"regr_r2(i, i + {step})" for step in range(2500))
    assert sqlstate(db, f"SELECT ARRAY[{total}] FROM range(4) s(i) GROUP BY i::TEXT") == "0A000"


def test_a_cursor_moves_past_a_ragged_array(db):
    with db.transaction():
        db.execute("DECLARE c CURSOR FOR SELECT i, [[i], [2, 3]] FROM range(3) s(i) ORDER BY i")
        assert db.execute("MOVE 2 IN c").statusmessage == "MOVE 2"
        assert answer(db, "FETCH 1 FROM c")[0][0] == 2
