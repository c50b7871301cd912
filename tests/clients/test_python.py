"""psycopg 3, psycopg2 and asyncpg."""

import asyncio
import contextlib
import datetime
import uuid
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import asyncpg
import psycopg
import psycopg2
import pytest
from psycopg.types import TypeInfo

from tests.clients.service import ENDLESS, HOSTILE

NOON = datetime.datetime(2026, 3, 1, 12, tzinfo=datetime.UTC)
VALUES = (True, 2**40, 1.5, Decimal("12.345"), HOSTILE, b"\0\xff\\x41", NOON.date(), NOON, [1, None], ["a,b", "{"])
TYPES = ("bool", "int8", "float8", "numeric(9,3)", "text", "bytea", "date", "timestamptz", "int4[]", "text[]")
both_psycopgs = pytest.mark.parametrize("driver", [psycopg, psycopg2], ids=["psycopg", "psycopg2"])


@pytest.fixture
def db(service):
    with psycopg.connect(service.uri()) as connection:
        yield connection


def create_for_values(name):
    return f"CREATE TABLE scratch.{name} ({', '.join(f'c{i} {type}' for i, type in enumerate(TYPES))})"


@pytest.mark.parametrize("binary", [False, True])
def test_psycopg_parameters_stay_values(db, binary):
    values = (*VALUES, uuid.uuid4(), datetime.timedelta(days=1, seconds=2))
    query = "SELECT " + ", ".join(["%b" if binary else "%t"] * (len(values) - 3)) + ", %s::text[], %s, %s"
    for _ in range(7):  # It prepares the sixth.
        assert db.execute(query, values, binary=binary).fetchone() == values


def test_psycopg_nested_transactions_and_pipelines(db):
    with db.transaction():
        db.execute("CREATE TABLE scratch.nested (n INTEGER NOT NULL)")
        with pytest.raises(psycopg.errors.NotNullViolation), db.transaction():
            db.cursor().executemany("INSERT INTO scratch.nested VALUES (%s)", [[1], [None], [2]])
        with db.transaction(), db.cursor().copy("COPY scratch.nested FROM STDIN") as copy:
            copy.write_row([3])
    assert db.execute("FROM scratch.nested").fetchall() == [(3,)]


def test_psycopg_looks_types_up(db):
    found = TypeInfo.fetch(db, "double precision")
    assert (found.name, found.oid, found.array_oid, found.regtype) == ("float8", 701, 1022, "double precision")
    assert TypeInfo.fetch(db, "hstore") is None


def test_psycopg2_inlines_values(service):
    with psycopg2.connect(service.uri()) as db, db.cursor() as cursor:
        cursor.execute(create_for_values("inlined"))
        cursor.execute("INSERT INTO scratch.inlined VALUES %s", [VALUES])
        cursor.execute("FROM scratch.inlined")
        assert tuple(bytes(v) if isinstance(v, memoryview) else v for v in cursor.fetchone()) == VALUES


@both_psycopgs
def test_named_cursors(service, driver):
    with driver.connect(service.uri()) as db, db.cursor("sales") as cursor:
        cursor.execute("SELECT id FROM sales WHERE id >= %s ORDER BY id", [10])
        assert [id for (id,) in cursor] == list(range(10, 5000))


@both_psycopgs
def test_cancel_through_another_coordinator(service, balanced_port, driver):
    with contextlib.closing(driver.connect(service.uri(balanced_port))) as db:
        running = ThreadPoolExecutor().submit(db.cursor().execute, ENDLESS)
        service.await_endless()
        db.cancel()
        assert isinstance(running.exception(), driver.errors.QueryCanceled)


@both_psycopgs
def test_failover(service, doomed, driver):
    uri = service.uri(doomed.port, service.port) + "&target_session_attrs=read-write"
    first = driver.connect(uri)
    assert first.info.port == doomed.port
    doomed.kill()
    with pytest.raises(driver.OperationalError):
        first.cursor().execute("SELECT 1")
    with driver.connect(uri) as db, db.cursor() as cursor:
        cursor.execute("SELECT count(*) FROM sales")
        assert cursor.fetchone() == (5000,)


def test_asyncpg(service, doomed, balanced_port):
    async def use_pool():
        async with asyncpg.create_pool(service.uri(doomed.port, service.port), min_size=1, max_size=1) as pool:
            await pool.execute(create_for_values("bound"))
            marks = ", ".join(f"${i + 1}" for i in range(len(VALUES)))
            await pool.executemany(f"INSERT INTO scratch.bound VALUES ({marks})", [VALUES] * 2)
            doomed.kill()
            await pool.expire_connections()
            assert [tuple(row) for row in await pool.fetch("FROM scratch.bound")] == [VALUES] * 2
            async with pool.acquire() as db, db.transaction(), db.transaction():
                rows = db.cursor("SELECT id FROM sales WHERE id = ANY($1) ORDER BY id", [7, 5, 3], prefetch=2)
                assert [row["id"] async for row in rows] == [3, 5, 7]

    async def cancel():
        db = await asyncpg.connect(service.uri(balanced_port))
        running = asyncio.create_task(db.execute(ENDLESS))
        await asyncio.to_thread(service.await_endless)
        running.cancel()
        await asyncio.wait([running])
        assert await db.fetchval("SELECT 1") == 1
        await db.close()

    asyncio.run(use_pool())
    asyncio.run(cancel())


def test_asyncpg_keeps_the_fraction_of_an_operand_in_a_division(service):
    async def check():
        db = await asyncpg.connect(service.uri())
        query = "SELECT cents * $1 / 100 FROM (SELECT 250 AS cents) t"
        answers = [await db.fetchval(query, factor) for factor in (1.5, Decimal("0.5"), 3, None)]
        await db.close()
        return answers

    assert asyncio.run(check()) == [Decimal("3.75"), Decimal("1.25"), 7, None]


def test_asyncpg_copies_floats_into_numerics(service):
    prices = [19.99, -0.07, 123456789.12, 0.5, 100.0]

    async def check():
        db = await asyncpg.connect(service.uri())
        await db.execute("CREATE TEMP TABLE prices (fixed numeric(12, 2), bare numeric, several numeric(12, 2)[])")
        await db.copy_records_to_table("prices", records=[(price, price, [price, None]) for price in prices])
        for unfit in (19.999, 0.1 + 0.2, Decimal("0.10000000000000001"), Decimal("19.99" + "0" * 40 + "1")):
            with pytest.raises(asyncpg.DataError, match="would be rounded"):
                await db.copy_records_to_table("prices", records=[(unfit, 0, [])])
        rows = await db.fetch("SELECT * FROM prices ORDER BY fixed")
        await db.close()
        return [tuple(row) for row in rows]

    assert asyncio.run(check()) == [(n, n, [n, None]) for n in sorted(Decimal(str(price)) for price in prices)]


def test_an_asyncpg_cursor_reads_what_was_there_when_it_was_opened(service):
    async def check():
        db = await asyncpg.connect(service.uri())
        await db.execute("CREATE TABLE scratch.queue AS FROM range(3) r(n)")
        async with db.transaction():
            await db.execute("INSERT INTO scratch.queue VALUES (3)")
            before_delete = await db.cursor("FROM scratch.queue ORDER BY n")
            await db.execute("DELETE FROM scratch.queue WHERE n < $1", 2)
            before_error = await db.cursor("FROM scratch.queue WHERE n > $1 ORDER BY n", 0)
            with pytest.raises(asyncpg.DataError):
                async with db.transaction():
                    await db.execute("SELECT 'x'::INT")
            assert [n for (n,) in await before_delete.fetch(9)] == [0, 1, 2, 3]
            assert [n for (n,) in await before_error.fetch(9)] == [2, 3]
        await db.close()

    asyncio.run(check())


def test_an_unread_asyncpg_cursor_fails_and_delays_no_other_statement(service):
    async def check():
        db = await asyncpg.connect(service.uri())
        await db.execute("CREATE TABLE scratch.unread AS SELECT 'x' AS s")
        async with db.transaction():
            for between in ("SELECT 1", "INSERT INTO scratch.unread VALUES ('y')"):
                bad = await db.cursor("SELECT sum(s::INT) FROM scratch.unread")
                await db.execute(between)
                with pytest.raises(asyncpg.DataError):
                    async with db.transaction():
                        await bad.fetch(1)
            endless = await db.cursor("SELECT sum(n % 7) FROM range(1000000000000) r(n)")
            with pytest.raises(asyncpg.QueryCanceledError):
                async with db.transaction():
                    await db.execute("SET LOCAL statement_timeout = '1s'")
                    await endless.fetch(1)
        assert await db.fetchval("SELECT count(*) FROM scratch.unread") == 2
        await db.close()

    asyncio.run(check())


def test_a_write_does_not_wait_for_an_unread_asyncpg_cursor(service):
    async def check():
        db = await asyncpg.connect(service.uri())
        await db.execute("CREATE TABLE scratch.awaited AS FROM range(100000) r(n); SET statement_timeout = '60s'")
        async with db.transaction():
            tables = "scratch.awaited a, scratch.awaited b, scratch.awaited c"
            await db.cursor(f"SELECT sum((a.n * b.n + c.n) % 7) FROM {tables}")
            await db.execute("INSERT INTO scratch.awaited VALUES (-1)")
            earlier = await db.cursor("SELECT count(*), min(n), to_timestamp(0) FROM scratch.awaited")
            await db.execute("DELETE FROM scratch.awaited WHERE n < 5; SET LOCAL TimeZone = 'Asia/Tokyo'")
            await db.execute("DROP TABLE scratch.awaited")
            await db.execute("SET LOCAL app.progress = 1")
            count, least, instant = await earlier.fetchrow()
            assert (count, least, instant.timestamp()) == (100001, -1, 0)
        with pytest.raises(asyncpg.FeatureNotSupportedError, match="depend on TimeZone"):
            async with db.transaction():
                zoned = await db.cursor("SELECT current_setting('TimeZone')")
                await db.execute("SET LOCAL TimeZone = 'Asia/Tokyo'")
                await zoned.fetchrow()
        await db.close()

    asyncio.run(check())


def test_a_write_in_a_failed_transaction_spoils_no_unread_asyncpg_cursor(service):
    async def check():
        db = await asyncpg.connect(service.uri())
        async with db.transaction():
            cursor = await db.cursor("FROM range(3)")
            await db.execute("SAVEPOINT p")
            for refused in ("SELECT 'x'::INT", "CREATE TABLE scratch.refused (n INT)"):
                with pytest.raises(asyncpg.PostgresError):
                    await db.execute(refused)
            await db.execute("ROLLBACK TO p")
            assert len(await cursor.fetch(9)) == 3
        await db.close()

    asyncio.run(check())


def test_an_asyncpg_cursor_of_a_kept_statement_sees_no_later_commit(service):
    async def check():
        db, other = [await asyncpg.connect(service.uri()) for _ in range(2)]
        await db.execute("CREATE TABLE scratch.kept AS FROM range(3) r(n)")
        await db.fetch("FROM scratch.kept")
        async with db.transaction():
            cursor = await db.cursor("FROM scratch.kept")
            await other.execute("DELETE FROM scratch.kept")
            assert len(await cursor.fetch(9)) == 3
        for connection in (db, other):
            await connection.close()

    asyncio.run(check())


def test_each_part_of_an_asyncpg_cursor_has_its_own_timeout(service):
    async def check():
        db = await asyncpg.connect(service.uri())
        await db.transaction().start()
        cursor = await db.cursor("SELECT md5(repeat(n::TEXT, 200)) FROM range(9000000) r(n)")
        await cursor.fetch(1)
        await db.execute("SET statement_timeout = '100ms'")
        with pytest.raises(asyncpg.QueryCanceledError):
            await cursor.fetch(9_000_000)
        await db.close()

    asyncio.run(check())


def test_asyncpg_recovers_from_a_changed_result(service):
    async def check():
        db = await asyncpg.connect(service.uri())
        for columns in ("100 AS revenue, 7 AS cost", "7 AS cost, 100 AS revenue", "1 AS tax, 100.0 AS revenue"):
            await db.execute(f"CREATE OR REPLACE TABLE scratch.rebuilt AS SELECT {columns}")
            assert (await db.fetchrow("FROM scratch.rebuilt"))["revenue"] == 100
        await db.close()

    asyncio.run(check())


@pytest.mark.parametrize(
    ("query", "value", "expected"),
    [
        ("SELECT id FROM sales ORDER BY id LIMIT $1::INTEGER", 1, 0),
        ("SELECT count(*) FROM sales WHERE sold_at >= $1::date", datetime.date(2026, 1, 1), 5000),
        ("SELECT id + $1 FROM sales WHERE id = 1", 2, 3),
        ("SELECT id * (1 - $1) FROM sales WHERE id = 4", 0.25, 3),
        ("SELECT count(*) * $1 FROM sales", 0.5, 2500),
        ("SELECT id FROM sales ORDER BY id LIMIT 1 OFFSET $1 * 2", 2, 4),
        ("SELECT sold_at + $1 FROM sales WHERE id = 0", datetime.timedelta(hours=12), NOON),
        ("SELECT note || $1 FROM sales WHERE id = 1", "x", "n1x"),
        ("SELECT amount * $1 FROM sales WHERE id = 41", 0.19, Decimal("1.9475")),
        ("SELECT {'a': 1.5} = $1", '{"a": 1.5}', True),
    ],
)
def test_asyncpg_takes_the_described_types(service, query, value, expected):
    async def fetch():
        db = await asyncpg.connect(service.uri())
        assert await db.fetchval(query, value) == expected
        await db.close()

    asyncio.run(fetch())


def test_psycopg2_writes_values_into_the_text(service):
    values = [Decimal("0E-8"), Decimal("1234567890.12345678")]
    with contextlib.closing(psycopg2.connect(service.uri())) as db, db.cursor() as cursor:
        cursor.execute("/* today's */ SELECT %s, %s, 1 = ANY(%s)", [values, "1\u00a0g", []])
        assert cursor.fetchone() == (values, "1\u00a0g", False)


def test_asyncpg_prepares_an_insert_again_when_its_column_changes_type(service):
    async def insert():
        db = await asyncpg.connect(service.uri())
        await db.execute("CREATE TABLE scratch.widened (n REAL)")
        await db.execute("INSERT INTO scratch.widened VALUES ($1)", 1)
        await db.execute("ALTER TABLE scratch.widened ALTER n TYPE DOUBLE")
        await db.execute("INSERT INTO scratch.widened VALUES ($1)", 2.123456789012)
        assert [n for (n,) in await db.fetch("FROM scratch.widened ORDER BY n")] == [1, 2.123456789012]
        await db.close()

    asyncio.run(insert())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7323")
def test_a_whole_float_of_asyncpg_does_not_divide_as_an_integer(service):
    """PostgreSQL refuses the statement, so the right value and a refusal would both do."""

    async def divide():
        db = await asyncpg.connect(service.uri())
        try:
            return await db.fetchval("SELECT $1 / $2", 1.0, 4.0)
        except asyncpg.PostgresError:
            return None
        finally:
            await db.close()

    assert asyncio.run(divide()) in (0.25, None)
