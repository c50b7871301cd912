"""The manual's caveats that allow a loss or a leak: each is PostgreSQL's behaviour too, or else an open bug."""

import itertools
from decimal import Decimal

import psycopg
import pytest

from tests.support.sessions import answer

numbers = itertools.count()


def open_bug(number):
    """PostgreSQL passes the test, and Varve is expected to fail it."""
    failing = pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {number}")
    return pytest.mark.parametrize("dsn", ["postgres", pytest.param("varve", marks=failing)], indirect=True)


@pytest.fixture(params=["postgres", "varve"])
def dsn(request):
    if request.param == "postgres":
        return request.getfixturevalue("postgres_dsn")
    return request.getfixturevalue("cluster").dsns[0]


@pytest.fixture
def db(dsn):
    with psycopg.connect(dsn, autocommit=True) as connection:
        yield connection


@pytest.fixture
def new_user(dsn, db):
    """Gives the session of a new user, who may create schemas."""
    sessions = []

    def make():
        name = f"user{next(numbers)}"
        db.execute(f"CREATE USER {name} PASSWORD 'secret'; GRANT CREATE ON DATABASE {db.info.dbname} TO {name}")
        sessions.append(psycopg.connect(dsn, autocommit=True, user=name, password="secret"))
        return sessions[-1]

    yield make
    for session in sessions:
        session.close()


def is_refused(db, statement):
    try:
        db.execute(statement)
    except psycopg.DatabaseError:
        return True
    return False


def test_two_stray_quotes_join_the_rows_between_them(db):
    db.execute("CREATE TABLE quoted (n INT, note TEXT)")
    with db.cursor().copy("COPY quoted FROM STDIN (FORMAT csv)") as copy:
        copy.write('1,"a\n2,b\n3,c"\n')
    assert answer(db, "SELECT * FROM quoted") == [(1, "a\n2,b\n3,c")]


def test_a_policy_that_computes_a_schemas_name_trusts_whoever_makes_it(db, new_user):
    ada = new_user()
    db.execute(f"""CREATE TABLE guarded AS SELECT 1 AS n; ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
        CREATE POLICY teams ON guarded USING (has_schema_privilege('team_' || current_user, 'CREATE'));
        GRANT SELECT ON guarded TO {ada.info.user}""")
    assert is_refused(ada, "SELECT n FROM guarded")
    ada.execute(f"CREATE SCHEMA team_{ada.info.user}")
    assert answer(ada, "SELECT n FROM guarded") == [(1,)]


def test_an_open_cursor_runs_on_after_a_revocation(db, new_user):
    ada = new_user()
    db.execute(f"CREATE TABLE revoked AS SELECT 1 AS n; GRANT SELECT ON revoked TO {ada.info.user}")
    ada.execute("BEGIN; DECLARE c CURSOR FOR SELECT n FROM revoked")
    db.execute(f"REVOKE SELECT ON revoked FROM {ada.info.user}")
    assert answer(ada, "FETCH c") == [(1,)]


@open_bug(7370)
def test_a_bare_numeric_keeps_its_value_or_refuses_it(db):
    value = "0.123456789012345678901234"
    db.execute("CREATE TABLE exact (x NUMERIC)")
    if not is_refused(db, f"INSERT INTO exact VALUES ({value})"):
        assert answer(db, "SELECT x FROM exact") == [(Decimal(value),)]


@open_bug(7371)
def test_a_materialized_view_keeps_its_rows_until_it_is_refreshed(db):
    db.execute("CREATE TABLE source AS SELECT 1 AS n")
    db.execute("CREATE MATERIALIZED VIEW kept AS SELECT n FROM source")
    db.execute("TRUNCATE source")
    assert answer(db, "SELECT n FROM kept") == [(1,)]


@open_bug(7372)
def test_a_schemas_maker_cannot_read_what_others_put_there(new_user):
    ada, bob = new_user(), new_user()
    ada.execute(f"CREATE SCHEMA adas; GRANT ALL ON SCHEMA adas TO {bob.info.user}")
    bob.execute("CREATE TABLE adas.bobs AS SELECT 1 AS n")
    assert is_refused(ada, "SELECT n FROM adas.bobs")


@open_bug(7373)
def test_a_primary_key_holds_or_is_refused(db):
    if not is_refused(db, "CREATE TABLE keyed (id INT PRIMARY KEY)"):
        assert is_refused(db, "INSERT INTO keyed VALUES (1), (1)")


@open_bug(7374)
def test_a_grant_on_a_table_needs_usage_of_its_schema(db, new_user):
    ada = new_user()
    db.execute(f"CREATE SCHEMA hr; CREATE TABLE hr.pay AS SELECT 1 AS n; GRANT SELECT ON hr.pay TO {ada.info.user}")
    assert is_refused(ada, "SELECT n FROM hr.pay")
