"""Columns in mixed case, as a file's header gives them, under names that PostgreSQL would not find."""

import pytest

from tests.support.sessions import sqlstate

CLUSTER_OPTIONS = {"workers": 1}


@pytest.fixture(scope="module")
def db(cluster):
    with cluster.connect() as db:
        db.execute("""CREATE TABLE imported ("Id" int, "Status" text); CREATE TABLE orders (id int);
            INSERT INTO imported VALUES (1, 'open'), (2, 'closed'), (3, 'open'); INSERT INTO orders VALUES (1), (2)""")
        yield db


def test_a_name_that_fits_two_scopes_is_refused(db):
    closed = "SELECT {} FROM imported WHERE status = 'closed'"
    assert sqlstate(db, f"DELETE FROM orders WHERE id IN ({closed.format('id')})") == "42702"
    assert db.execute(f"SELECT id FROM orders WHERE id IN ({closed.format('imported.id')})").fetchall() == [(2,)]


def test_a_group_key_is_the_column_that_the_select_list_reads(db):
    assert len(db.execute("SELECT id > 1 AS id, count(*) FROM imported GROUP BY id").fetchall()) == 3
    assert len(db.execute('SELECT "Id" > 1 AS id, count(*) FROM imported GROUP BY id').fetchall()) == 2


def test_a_collated_sort_key_is_an_input_column_so_two_of_its_name_are_ambiguous(db):
    assert sqlstate(db, 'SELECT b."Status" FROM imported a, imported b ORDER BY "Status" COLLATE "C"') == "42702"
