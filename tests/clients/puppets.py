"""Usage: puppets.py DRIVER URI

A puppet connects without autocommit and says "ready". Each line of its input is an order: the milliseconds after which
to cancel, or -1, and a statement. It runs that as its driver's users would, and says "ok" or the SQLSTATE.
"""

import asyncio
import sys
import threading
from urllib.parse import urlsplit


def orders():
    print("ready", flush=True)
    for line in sys.stdin:
        milliseconds, sql = line.strip().split(" ", 1)
        yield (None if milliseconds == "-1" else int(milliseconds) / 1000), sql


def obey_by_dbapi(db, cancel_of, error_type, state_of):
    for seconds, sql in orders():
        cursor = db.cursor()
        timer = threading.Timer(seconds, cancel_of(cursor))
        timer.start()
        try:
            db.commit() if sql == "COMMIT" else db.rollback() if sql == "ROLLBACK" else cursor.execute(sql)
            outcome = "ok"
        except error_type as error:
            outcome = state_of(error)
        timer.cancel()
        timer.join()
        print(outcome, flush=True)


def run_psycopg(uri):
    import psycopg

    with psycopg.connect(uri, prepare_threshold=None) as db:
        obey_by_dbapi(db, lambda _: db.cancel_safe, psycopg.Error, lambda error: error.sqlstate)


def run_odbc(uri):
    import pyodbc

    to = urlsplit(uri)
    login = {"server": to.hostname, "port": to.port, "uid": to.username, "pwd": to.password, "database": "varve"}
    db = pyodbc.connect(driver=f"{sys.prefix}/lib/psqlodbcw.so", **login)
    obey_by_dbapi(db, lambda cursor: cursor.cancel, pyodbc.Error, lambda error: error.args[0])


async def run_asyncpg(uri):
    import asyncpg

    db = await asyncpg.connect(uri)
    for seconds, sql in orders():
        try:
            if not db.is_in_transaction():
                await db.execute("BEGIN")
            await db.fetch(sql, timeout=None if seconds is None else seconds + 0.001)
            print("ok", flush=True)
        except TimeoutError:
            print("57014", flush=True)
        except asyncpg.PostgresError as error:
            print(error.sqlstate, flush=True)


if __name__ == "__main__":
    runs = {"psycopg": run_psycopg, "odbc": run_odbc, "asyncpg": lambda uri: asyncio.run(run_asyncpg(uri))}
    runs[sys.argv[1]](sys.argv[2])
