"""Run by the Python of tools/analysis-environment.txt, with the name of a tool and a connection URI."""

import contextlib
import functools
import sys
from urllib.parse import parse_qs, urlsplit

COLUMNS = ["id", "amount", "note", "sold_at", "tags"]


def check_keys(inspector):
    assert inspector.get_pk_constraint("store_list", "shop")["constrained_columns"] == ["name"]
    assert [key["referred_table"] for key in inspector.get_foreign_keys("storeXlist", "shop")] == ["store_list"]
    assert [index["column_names"] for index in inspector.get_indexes("storeXlist", "shop")] == [["opened", "name"]]


def superset(uri):
    import sqlalchemy

    inspector = sqlalchemy.inspect(sqlalchemy.create_engine(uri))
    assert (inspector.get_table_names(), inspector.get_view_names()) == (["sales"], ["big_sales"])
    assert [column["name"] for column in inspector.get_columns("sales")] == COLUMNS
    assert inspector.get_indexes("sales") == inspector.get_foreign_keys("sales") == []
    check_keys(inspector)
    assert sqlalchemy.Table("sales", sqlalchemy.MetaData(), autoload_with=inspector.bind).c.keys() == COLUMNS


def adbc(uri):
    from adbc_driver_postgresql import dbapi

    with dbapi.connect(uri) as db, db.cursor() as cursor:
        cursor.execute("SELECT id, note, tags FROM sales ORDER BY id")
        rows = cursor.fetch_arrow_table()
        assert (len(rows), rows.to_pylist()[7]) == (5000, {"id": 7, "note": "n7", "tags": [7]})
        assert db.adbc_get_table_schema("sales").names == COLUMNS


def odbc(uri):
    import pyodbc

    to = urlsplit(uri)
    connect = functools.partial(
        pyodbc.connect,
        driver=f"{sys.prefix}/lib/psqlodbcw.so",
        server=to.hostname,
        port=to.port,
        database="varve",
        uid=to.username,
        pwd=to.password,
        sslmode="verify-full",
        pqopt=f"{{sslrootcert={parse_qs(to.query)['sslrootcert'][0]}}}",
        UseDeclareFetch=1,
    )
    db = connect()
    rows = db.execute("SELECT id FROM sales ORDER BY id")
    assert [id for (id,) in rows.fetchmany(150)] == list(range(150))
    db.commit()
    assert [id for (id,) in rows.fetchall()] == list(range(150, 5000))
    assert [column.column_name for column in db.cursor().columns("sales")] == COLUMNS
    assert db.execute("SELECT unhex('00ff5c') = ?", b"\0\xff\\").fetchval() in (True, "1")
    assert db.execute("SELECT 1000 * ? = 400", 0.4).fetchval() in (True, "1")
    numbered = "FROM (SELECT row_number() OVER () n FROM range(300000))"
    with contextlib.closing(connect(Fetch=100_000)) as in_large_parts:
        for connection, padding in ((db, ""), (in_large_parts, "x" * 100)):
            try:
                connection.execute(f"SELECT '{padding}', if(n = 290000, 'x', '1')::INT {numbered}").fetchall()
                raise AssertionError("no error")
            except pyodbc.Error as error:
                assert error.args[0] == "22P02"
            connection.rollback()
        rows = in_large_parts.execute(f"SELECT n, repeat('x', 100) {numbered}").fetchall()
        assert [n for n, _ in rows] == list(range(1, 300_001))
    assert [key.column_name for key in db.cursor().primaryKeys("store_list", schema="shop")] == ["name"]
    assert [key.fktable_name for key in db.cursor().foreignKeys("store_list", schema="shop")] == ["storeXlist"]
    assert [key.column_name for key in db.cursor().statistics("storeXlist", schema="shop")] == ["opened", "name"]
    assert db.cursor().primaryKeys("sales").fetchall() == []
    assert db.cursor().foreignKeys("sales").fetchall() == db.cursor().foreignKeys(foreignTable="sales").fetchall() == []


if __name__ == "__main__":
    {"superset": superset, "adbc": adbc, "odbc": odbc}[sys.argv[1]](sys.argv[2])
