from decimal import Decimal

import pandas as pd
import pytest
import sqlalchemy as sa

from tests.clients.analysis_checks import check_keys
from tests.clients.service import HOST, HOSTILE

pytestmark = pytest.mark.filterwarnings("error")


@pytest.fixture(params=["psycopg", "psycopg2"])
def engine(service, request):
    engine = sa.create_engine(service.uri().replace("postgresql", f"postgresql+{request.param}", 1))
    yield engine
    engine.dispose()


def test_inspection(engine):
    inspector = sa.inspect(engine)
    assert inspector.default_schema_name == "public"
    assert inspector.get_schema_names() == ["information_schema", "public", "scratch", "shop", "sys"]
    assert (inspector.get_table_names(), inspector.get_view_names()) == (["sales"], ["big_sales"])
    assert sorted(inspector.get_table_names("shop")) == ["storeXlist", "store_list"]
    assert [inspector.has_table(name) for name in ("sales", "salaries", "store_list")] == [True, False, False]
    check_keys(inspector)
    assert "amount > 1000" in inspector.get_view_definition("big_sales")
    assert inspector.get_enums() == inspector.get_sequence_names() == inspector.get_materialized_view_names() == []


def test_reflection(engine):
    metadata = sa.MetaData()
    metadata.reflect(engine, views=True)
    sales = metadata.tables["sales"]
    assert [(column.name, column.type.compile(engine.dialect), column.nullable) for column in sales.c] == [
        ("id", "BIGINT", False),
        ("amount", "NUMERIC(12, 2)", True),
        ("note", "TEXT", True),
        ("sold_at", "TIMESTAMP WITH TIME ZONE", True),
        ("tags", "INTEGER[]", True),
    ]
    with engine.connect() as db:
        query = sa.select(sales.c.note, sales.c.tags).where(sales.c.id.in_([1, 2, 3])).order_by(sales.c.id)
        assert db.execute(query.limit(1).offset(1)).all() == [("n2", [2])]


def test_tables_made_in_one_transaction_are_told_apart(engine):
    with engine.connect() as db:
        db.exec_driver_sql("CREATE TABLE scratch.one (a INTEGER); CREATE TABLE scratch.two (b TEXT)")
        columns = sa.inspect(db).get_multi_columns("scratch", filter_names=["one", "two"])
        assert {name: [c["name"] for c in found] for (_, name), found in columns.items()} == {
            "one": ["a"],
            "two": ["b"],
        }


@pytest.mark.parametrize("method", [None, "multi"])
def test_pandas(engine, method):
    frame = pd.DataFrame({"n": range(200), "Text": HOSTILE, "x": [0.1, None] * 100, "flag": [True, False] * 100})
    frame["sold_at"] = pd.date_range("2026-03-01", periods=200, freq="h", tz="UTC")
    for if_exists in ("replace", "append"):
        frame.to_sql("frame", engine, schema="scratch", if_exists=if_exists, index=False, method=method)
    doubled = pd.concat([frame, frame]).sort_values("n", ignore_index=True)
    stored = pd.read_sql_table("frame", engine, schema="scratch").sort_values("n", ignore_index=True)
    pd.testing.assert_frame_equal(stored, doubled)
    query = sa.text('SELECT n FROM scratch.frame WHERE "Text" = :text AND n < :n')
    assert [len(part) for part in pd.read_sql(query, engine, params={"text": HOSTILE, "n": 5}, chunksize=6)] == [6, 4]


def send_frame(engine, table, request_id, if_exists):
    with engine.begin() as db:
        db.exec_driver_sql(f"SET LOCAL request_id = '{request_id}'")
        pd.DataFrame({"n": range(10)}).to_sql(table, db, schema="scratch", index=False, if_exists=if_exists)


def test_pandas_repeats_an_append(engine):
    name = f"twice_{engine.driver}"
    for request in ("creates", "appends", "appends"):
        send_frame(engine, name, f"{name} {request}", "append")
    assert len(pd.read_sql_table(name, engine, schema="scratch")) == 20


@pytest.mark.parametrize("if_exists", ["append", "replace"])
def test_pandas_does_not_commit_again_the_request_that_created_its_table(engine, if_exists):
    """It finds the table the second time, and so sends other writes."""
    name = f"once_{engine.driver}_{if_exists}"
    send_frame(engine, name, name, if_exists)
    with pytest.raises(sa.exc.DBAPIError, match="already used"):
        send_frame(engine, name, name, if_exists)
    assert len(pd.read_sql_table(name, engine, schema="scratch")) == 10


def test_a_pool_fails_over(service, doomed):
    query = {"host": [f"{HOST}:{port}" for port in (doomed.port, service.port)]}
    query |= {"sslmode": "verify-full", "sslrootcert": str(service.certificate)}
    url = sa.URL.create("postgresql+psycopg", service.user, service.password, database="varve", query=query)
    engine = sa.create_engine(url, pool_pre_ping=True)
    for port in (doomed.port, service.port):
        with engine.connect() as db:
            assert db.connection.driver_connection.info.port == port
            assert db.scalar(sa.text("SELECT count(*) FROM sales")) == 5000
        doomed.kill()
    engine.dispose()


AGE, REFUND, PAID = sa.cast(27, sa.Integer), sa.cast(4, sa.Numeric(12, 2)), sa.cast(1000, sa.Numeric(12, 2))


def test_division(engine):
    large, missing = sa.cast(2**53 + 1, sa.BigInteger), sa.cast(None, sa.Numeric(12, 2))
    with engine.connect() as db:
        assert db.execute(sa.select(AGE // 10, (AGE + 3) // (AGE - 20) * 2, large // 1)).one() == (2, 8, 2**53 + 1)
        row = db.execute(sa.select(REFUND / PAID, AGE / 10, PAID // AGE, missing / PAID, PAID)).one()
        assert row == (Decimal("0.004"), Decimal("2.7"), 37, None, 1000)
