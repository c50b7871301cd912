"""A large file is sorted in pieces, each of which commits by itself, so a fault undoes little of a sort."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import wait_until
from tests.support.sessions import answer, commit, version

CLUSTER_OPTIONS = {"workers": 3}
ROWS, PIECES = 3_000_000, 3
# Each piece has a period of its own. Periods are counted from 4, which as a day is the first Monday.
TABLE = f"""CREATE OR REPLACE TABLE t WITH (cluster_by = 'period(n, {ROWS // PIECES}), outlet', auto_compact = false) AS
    SELECT n, (n % 40)::INT AS outlet FROM range(4, {ROWS} + 4) r(n)"""
SOME = "n % 100003 = 5"


@pytest.fixture
def db(cluster):
    with cluster.connect() as db:
        db.execute(TABLE)
        assert len(files(db)) == 1
        db.execute("SET masks = always")
        yield db


def files(db):
    return dict(answer(db, "SELECT file_id, row_count FROM sys.files WHERE table_name = 't'"))


def content(db, at="", where="true"):
    return answer(db, f"SELECT count(*), sum(hash(n, outlet, _loaded_version)) FROM t {at} WHERE {where}")


def merges_after(db, since):
    merges = f"SELECT version FROM sys.history WHERE version > {since} AND operation IN ('OPTIMIZE', 'COMPACT')"
    return sorted(made for (made,) in answer(db, merges))


def test_each_piece_is_a_version_with_the_same_rows(db):
    db.execute(f"DELETE FROM t WHERE {SOME}")
    before, loaded = content(db), version(db)
    db.execute("OPTIMIZE t")
    merges = merges_after(db, loaded)
    assert len(merges) >= PIECES
    assert [content(db, f"AT (VERSION => {made})") for made in merges] == [before] * len(merges)
    assert answer(db, f"SELECT count(*) FROM table_changes('t', {loaded}, {merges[-1]})") == [(0,)]
    assert len(files(db)) == PIECES


@pytest.mark.parametrize("done", [1, 2])
def test_an_interrupted_sort_goes_on_with_the_rows_that_are_left(cluster, db, done):
    """A restore brings back the moment after some pieces, and the coordinator then forgets all that it knew."""
    before, loaded = content(db), version(db)
    db.execute("OPTIMIZE t")
    restored = commit(db, f"RESTORE TABLE t TO VERSION {merges_after(db, loaded)[done - 1]}")
    interrupted = files(db)
    cluster.kill("coordinator-0")
    cluster.start_node("coordinator-0")
    with cluster.connect() as db:
        db.execute("ALTER TABLE t SET (auto_compact = true)")
        wait_until(lambda: len(merges_after(db, restored)) >= PIECES - done, "the other pieces", 240)
        assert len(interrupted.keys() & files(db).keys()) == done
        assert list(files(db).values()) == [ROWS // PIECES] * PIECES
        assert content(db) == before


def test_pieces_catch_up_with_rows_that_are_deleted_meanwhile(cluster, db):
    db.execute(f"CREATE WAREHOUSE sorting SIZE {PIECES}")
    cluster.wait_for_workers(PIECES, "sorting")
    workers = [f"worker-sorting-{number}" for number in range(PIECES)]
    expected = content(db, where=f"NOT {SOME}")
    with cluster.connect() as sorter, ThreadPoolExecutor() as pool:
        sorter.execute("SET warehouse = sorting")
        for worker in workers:
            cluster.pause(worker)
        optimized = pool.submit(sorter.execute, "OPTIMIZE t")
        try:
            wait_until(
                lambda: answer(db, "FROM sys.pins JOIN sys.queries USING (query_id) WHERE sql = 'OPTIMIZE t'"), "it"
            )
            deleted = commit(db, f"DELETE FROM t WHERE {SOME}")
        finally:
            for worker in workers:
                cluster.resume(worker)
        optimized.result()
    db.execute("DROP WAREHOUSE sorting")
    assert "has caught up" in cluster.node("coordinator-0").log()
    merges = merges_after(db, deleted)
    assert [content(db, f"AT (VERSION => {made})") for made in merges] == [expected] * max(PIECES, len(merges))


def test_a_write_wins_over_all_the_pieces_that_followed_its_snapshot(cluster, db):
    expected = content(db, where=f"NOT {SOME}")
    with db.transaction():
        db.execute(f"DELETE FROM t WHERE {SOME}")
        cluster.sql("OPTIMIZE t")
    assert content(db) == expected
    db.execute("OPTIMIZE t")
    assert content(db) == expected


def test_summaries_and_copies_give_right_answers_between_the_pieces(db):
    queries = ["SELECT outlet, count(*), sum(n) FROM t {} GROUP BY 1 ORDER BY 1", "SELECT outlet FROM t {} WHERE n = 7"]
    expected = [answer(db, query.format("")) for query in queries]
    db.execute("ALTER TABLE t SET (cluster_by = '')")
    db.execute("CREATE SUMMARY totals AS SELECT outlet, count(*), sum(n) FROM t GROUP BY 1")
    db.execute("CREATE SORTED COPY by_n AS SELECT n, outlet FROM t ORDER BY n")
    db.execute("OPTIMIZE t")
    ordered = commit(db, f"ALTER TABLE t SET (cluster_by = 'period(n, {ROWS // PIECES}), outlet')")
    db.execute("OPTIMIZE t")
    merges = merges_after(db, ordered)
    assert len(merges) == PIECES
    for made, (query, right) in itertools.product(merges, zip(queries, expected, strict=True)):
        assert answer(db, query.format(f"AT (VERSION => {made})")) == right
