"""Sorted copies and summaries are declared like indexes: in transactions, by a table's administrators."""

import psycopg
import pytest

BY_MAKER = "CREATE SORTED COPY by_maker AS SELECT amount FROM sales JOIN items ON item = id ORDER BY maker, item"


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute("DROP SCHEMA IF EXISTS shop CASCADE; CREATE SCHEMA shop; SET search_path = shop")
        connection.execute(
            "CREATE TABLE sales (item int, amount int, note text); CREATE TABLE items (id int, maker text)"
        )
        yield connection


def listed(db):
    return db.execute("SELECT table_name, name, kind FROM sys.derived WHERE declared ORDER BY 1, 2").fetchall()


def code_of(db, statement):
    with pytest.raises(psycopg.Error) as refusal:
        db.execute(statement)
    return refusal.value.sqlstate


def test_a_declaration_commits_and_rolls_back(db):
    db.execute(f"BEGIN; {BY_MAKER}; ROLLBACK")
    assert listed(db) == []
    db.execute(BY_MAKER)
    assert listed(db) == [("shop.sales", "by_maker", "sorted copy")]
    assert code_of(db, BY_MAKER) == "42710"
    db.execute(BY_MAKER.replace("COPY", "COPY IF NOT EXISTS"))
    assert code_of(db, "DROP SUMMARY by_maker") == "42704"
    db.execute("DROP SORTED COPY shop.by_maker; DROP SORTED COPY IF EXISTS by_maker")
    assert listed(db) == []


def test_it_follows_its_table_and_goes_with_any_of_its_columns(db):
    db.execute(BY_MAKER)
    for change in ["DROP COLUMN note", "RENAME amount TO net", "ALTER net TYPE bigint", "RENAME TO sold"]:
        db.execute(f"ALTER TABLE sales {change}")
    db.execute("DROP TABLE sold")
    db.execute("UNDROP TABLE sold")
    assert listed(db) == [("shop.sold", "by_maker", "sorted copy")]
    db.execute("ALTER TABLE sold DROP COLUMN net")
    assert listed(db) == []


@pytest.mark.parametrize(
    "query",
    [
        "SELECT amount FROM sales",
        "SELECT amount + 1 FROM sales ORDER BY item",
        "SELECT amount FROM sales ORDER BY -item",
        "SELECT amount FROM sales WHERE item > 1 ORDER BY item",
        "SELECT amount FROM sales ORDER BY item LIMIT 5",
        "SELECT amount, maker FROM sales JOIN items ON item = id ORDER BY maker",
        "SELECT amount FROM sales JOIN items ON note = maker ORDER BY id",
        "SELECT 1 ORDER BY 1",
    ],
)
def test_a_query_that_spells_no_copy_is_refused(db, query):
    assert code_of(db, f"CREATE SORTED COPY c AS {query}") == "0A000"


def test_it_takes_the_rights_to_alter_the_table_and_to_read_the_others(cluster, db):
    db.execute("CREATE USER ann PASSWORD 'secret'; GRANT WRITE ON sales TO ann; GRANT READ ON items TO ann")
    with cluster.connect(user="ann", password="secret", options="-c search_path=shop") as ann:
        assert code_of(ann, BY_MAKER) == "42501"
        db.execute("GRANT ADMIN ON sales TO ann; REVOKE READ ON items FROM ann")
        assert code_of(ann, BY_MAKER) == "42501"
        db.execute("GRANT READ ON items TO ann")
        ann.execute(BY_MAKER)
        db.execute("REVOKE ALL ON sales FROM ann")
        assert listed(ann) == []
