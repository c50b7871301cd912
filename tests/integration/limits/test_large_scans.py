"""Scans of more row groups than their workers hold at once."""

import pytest

CLUSTER_OPTIONS = {"workers": 1}
FILES = 5000
ROWS = 2 * FILES


@pytest.fixture(scope="module")
def session(cluster, without_reuse):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE t (i BIGINT) WITH (file_rows = 2, auto_compact = false)")
        connection.execute(f"INSERT INTO t FROM range({ROWS})")
        assert connection.execute("SELECT count(*) FROM sys.files").fetchone() == (FILES,)
        yield connection


def test_each_row_is_given_once(session):
    assert sorted(i for (i,) in session.execute("SELECT i FROM t")) == list(range(ROWS))


def test_each_row_is_shuffled_once(session):
    session.execute("SET force_exchange = shuffle")
    joined = session.execute("SELECT count(*), sum(a.i) FROM t a JOIN t b USING (i)").fetchone()
    assert joined == (ROWS, sum(range(ROWS)))
