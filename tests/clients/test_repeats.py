"""A job that stages rows in a temporary table, written as each driver's manual does, learns how its repeat ended."""

import asyncio
import contextlib

import asyncpg
import psycopg
import psycopg2
import pytest

CREATE = "CREATE TEMP TABLE s (n INT)"


def with_cursor(db, name, values, steps):
    with contextlib.closing(db), db, db.cursor() as cursor:
        cursor.execute(f"SET LOCAL request_id = '{name}'; {CREATE}")
        cursor.executemany("INSERT INTO s VALUES (%s)", values)
        for step in steps:
            cursor.execute(step)


def with_psycopg(uri, *job):
    with_cursor(psycopg.connect(uri), *job)


def with_psycopg2(uri, *job):
    with_cursor(psycopg2.connect(uri), *job)


def with_asyncpg(uri, name, values, steps):
    async def run():
        db = await asyncpg.connect(uri)
        try:
            async with db.transaction(), db.transaction():
                await db.execute(f"SET LOCAL request_id = '{name}'; {CREATE}")
                await db.executemany("INSERT INTO s VALUES ($1)", values)
                for step in steps:
                    await db.fetch(step)
        finally:
            await db.close()

    asyncio.run(run())


@pytest.mark.parametrize("queries", [[], ["SELECT count(*) FROM s"]], ids=["only writes", "with a query"])
@pytest.mark.parametrize("send", [with_psycopg, with_psycopg2, with_asyncpg])
def test_only_the_same_rows_are_called_committed(service, send, queries):
    table = f"scratch.{send.__name__}_{len(queries)}"
    service.cluster.sql(f"CREATE TABLE {table} (n INT)")

    def attempt(last):
        try:
            return send(service.uri(), table, [[1]] * 500 + [[last]], [*queries, f"INSERT INTO {table} FROM s"])
        except (psycopg.Error, asyncpg.PostgresError) as error:
            return error.sqlstate
        except psycopg2.Error as error:
            return error.pgcode

    assert [attempt(last) for last in (1, 1, 2)] == [None, "25V01", "22023"]
    assert service.cluster.sql(f"SELECT sum(n) FROM {table}") == [(501,)]
    service.cluster.sql(f"DROP TABLE {table}")
