"""Publications after commits that do several things at once."""

import pytest

from tests.support.s3 import put_object
from tests.support.sessions import sqlstate

CLUSTER_OPTIONS = {"copy_from": "s3://lake"}


def test_an_exchange_beside_a_dropped_column_is_a_conflict(cluster):
    with cluster.connect(options="-c search_path=s7450") as db:
        db.execute("CREATE SCHEMA s7450")
        db.execute("SET masks = always")
        db.execute("CREATE TABLE sales (who TEXT, seat INT)")
        db.execute("INSERT INTO sales VALUES ('ann', 1), ('bob', 2)")
        db.execute("CREATE TABLE fix CLONE sales")
        db.execute("BEGIN")
        db.execute("UPDATE fix SET seat = 3 - seat")
        db.execute("ALTER TABLE fix DROP who")
        db.execute("COMMIT")
        db.execute("DELETE FROM sales WHERE who = 'ann'")
        assert sqlstate(db, "ALTER TABLE sales PUBLISH fix") == "40001"


def test_a_write_to_a_dropped_column_counts_though_its_value_went_elsewhere(cluster):
    with cluster.connect(options="-c search_path=s7451") as db:
        db.execute("CREATE SCHEMA s7451")
        db.execute("CREATE TABLE sales (id INT, status TEXT, revision INT)")
        db.execute("INSERT INTO sales VALUES (1, 'open', 0), (2, 'paid', 0)")
        db.execute("CREATE TABLE fix CLONE sales")
        db.execute("ALTER TABLE sales DROP status")
        db.execute("BEGIN")
        db.execute("UPDATE fix SET status = 'paid', revision = 1 WHERE id = 1")
        db.execute("DELETE FROM fix WHERE id = 2")
        db.execute("COMMIT")
        assert sqlstate(db, "ALTER TABLE sales PUBLISH fix") == "40001"


def test_a_write_in_the_load_s_own_transaction_bars_a_lapsed_object(cluster):
    with cluster.connect(options="-c search_path=s7452") as db:
        db.execute("CREATE SCHEMA s7452")
        put_object(cluster, "lake/in7452/a.csv", b"1\n")
        db.execute("CREATE TABLE sales (id INT)")
        db.execute("ALTER TABLE sales RENAME TO saved")
        db.execute("CREATE TABLE sales (id INT)")
        db.execute("CREATE TABLE fix CLONE sales")
        db.execute("COPY saved FROM 's3://lake/in7452/' (FORMAT csv, ONLY_NEW)")
        db.execute("BEGIN")
        db.execute("INSERT INTO fix FROM saved")
        db.execute("COPY fix FROM 's3://lake/in7452/' (FORMAT csv, ONLY_NEW)")
        db.execute("COMMIT")
        assert sqlstate(db, "ALTER TABLE sales PUBLISH fix") == "55000"


def test_so_does_a_write_of_the_clone_whose_own_clone_loads_it(cluster):
    with cluster.connect(options="-c search_path=nested") as db:
        db.execute("CREATE SCHEMA nested")
        put_object(cluster, "lake/nested/a.csv", b"1\n")
        db.execute("CREATE TABLE sales (id INT)")
        db.execute("ALTER TABLE sales RENAME TO saved")
        db.execute("CREATE TABLE sales (id INT)")
        db.execute("CREATE TABLE fix CLONE sales")
        db.execute("COPY saved FROM 's3://lake/nested/' (FORMAT csv, ONLY_NEW)")
        db.execute("INSERT INTO fix FROM saved")
        db.execute("CREATE TABLE job CLONE fix")
        db.execute("COPY job FROM 's3://lake/nested/' (FORMAT csv, ONLY_NEW)")
        db.execute("ALTER TABLE fix PUBLISH job")
        assert sqlstate(db, "ALTER TABLE sales PUBLISH fix") == "55000"


@pytest.mark.parametrize("masks", ["always", "never"])
@pytest.mark.parametrize(
    ("assigned", "refusal"), [("seat = 3 - seat, revision = 1", "40001"), ("revision = revision + 5", None)]
)
def test_a_swap_in_a_dropped_column_is_a_write_and_an_update_beside_it_is_none(cluster, masks, assigned, refusal):
    schema = f"swap_{masks}_{refusal}".lower()
    with cluster.connect(options=f"-c search_path={schema}") as db:
        db.execute(f"CREATE SCHEMA {schema}")
        db.execute(f"SET masks = {masks}")
        db.execute("CREATE TABLE sales (seat INT, revision INT)")
        db.execute("INSERT INTO sales VALUES (1, 0), (2, 2)")
        db.execute("CREATE TABLE fix CLONE sales")
        db.execute("ALTER TABLE sales DROP seat")
        db.execute(f"UPDATE fix SET {assigned}")
        if refusal:
            assert sqlstate(db, "ALTER TABLE sales PUBLISH fix") == refusal
        else:
            db.execute("ALTER TABLE sales PUBLISH fix")
            assert db.execute("FROM sales ORDER BY ALL").fetchall() == [(5,), (7,)]


@pytest.mark.xfail(strict=True, reason="bug 7454")
def test_a_comment_does_not_bring_a_conflict(cluster):
    with cluster.connect(options="-c search_path=s7454") as db:
        db.execute("CREATE SCHEMA s7454")
        db.execute("SET masks = never")
        db.execute("CREATE TABLE sales (id INT, amount INT)")
        db.execute("INSERT INTO sales VALUES (1, 10), (2, 20), (3, 30)")
        db.execute("CREATE TABLE fix CLONE sales")
        db.execute("DELETE FROM sales WHERE id = 3")
        db.execute("BEGIN")
        db.execute("UPDATE fix SET amount = greatest(amount, 15) WHERE id < 3 -- The least price.")
        db.execute("INSERT INTO fix VALUES (4, 40)")
        db.execute("COMMIT")
        assert db.execute("ALTER TABLE sales PUBLISH fix").statusmessage
