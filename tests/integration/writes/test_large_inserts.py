"""Clustered inserts that workers write."""

from tests.support.sessions import answer


def test_a_range_may_be_far_larger_than_its_workers_memory(make_cluster):
    rows = 3_000_000
    notes = ", ".join(f"'a note on sale ' || (n // 100 + {column}) AS c{column}" for column in range(16))
    with make_cluster(workers=3, worker_memory="256MB", coordinator_memory="2GB").connect() as db:
        db.execute(f"CREATE TABLE sales AS SELECT n * 7919 % 20000000 AS customer, {notes} FROM range({rows}) r(n)")
        db.execute("SET force_exchange = shuffle")
        db.execute("CREATE TABLE sorted WITH (cluster_by = 'customer', auto_compact = false) AS FROM sales")
        db.execute("RESET force_exchange")
        digest = "SELECT count(*), sum(hash(customer, c0, c15)) FROM "
        assert answer(db, digest + "sorted") == answer(db, digest + "sales")
        assert answer(db, "SELECT shuffled_bytes > 0 FROM sys.queries WHERE sql LIKE 'CREATE TABLE sorted%'") == [
            (True,)
        ]
        assert answer(db, "SELECT count(*) <= 7 FROM sys.files WHERE table_name = 'sorted'") == [(True,)]
