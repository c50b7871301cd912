"""Keys and indexes are facts for the catalogs: nothing enforces them, and no plan trusts them."""

import pytest

from tests.support.sessions import answer, commit, sqlstate


@pytest.fixture
def db(cluster):
    with cluster.connect() as db:
        db.execute("DROP SCHEMA IF EXISTS k CASCADE; CREATE SCHEMA k; SET search_path = k")
        db.execute("CREATE TABLE p (id INT PRIMARY KEY, code TEXT UNIQUE); CREATE TABLE c (p INT REFERENCES p, n INT)")
        yield db


def keys(db):
    return dict(answer(db, "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint"))


def test_rows_that_break_keys_are_stored_and_counted(db):
    db.execute("INSERT INTO p VALUES (1, 'a'), (1, 'a'); INSERT INTO c VALUES (1, 10), (2, 5)")
    assert answer(db, "SELECT sum(n) FROM c LEFT JOIN p ON id = c.p") == [(25,)]
    assert answer(db, "SELECT sum(n) FROM c JOIN p ON id = c.p") == [(20,)]
    assert answer(db, "SELECT DISTINCT id FROM p") == [(1,)]
    assert answer(db, "SELECT DISTINCT enforced FROM information_schema.table_constraints") == [("NO",)]
    assert sqlstate(db, "INSERT INTO p VALUES (NULL, 'b')") == "23502"


@pytest.mark.parametrize(
    ("statement", "code"),
    [
        ("CREATE TABLE t (a INT CHECK (a > 0) NOT ENFORCED)", "0A000"),
        ("ALTER TABLE c ADD CONSTRAINT positive CHECK (n > 0) NOT VALID", "0A000"),
        ("CREATE TABLE t (a INT REFERENCES p ON DELETE CASCADE)", "0A000"),
        ("CREATE TABLE t (a INT REFERENCES p ENFORCED)", "0A000"),
        ("INSERT INTO p VALUES (1, 'a') ON CONFLICT DO NOTHING", "0A000"),
        ("TRUNCATE p CASCADE", "0A000"),
        ("CREATE INDEX ON p (lower(code))", "0A000"),
        ("CREATE UNIQUE INDEX ON p (code) WHERE id > 0", "0A000"),
        ("CREATE TABLE t (a INT, UNIQUE (b))", "42703"),
        ("CREATE TABLE t (a INT REFERENCES missing)", "42P01"),
        ("CREATE TABLE t (a INT REFERENCES c)", "42830"),
        ("CREATE TABLE t (a INT PRIMARY", "42601"),
        ("ALTER TABLE p ADD PRIMARY KEY (code)", "42P16"),
        ("ALTER TABLE p ALTER id DROP NOT NULL", "42P16"),
        ("ALTER TABLE p DROP CONSTRAINT missing", "42704"),
        ("CREATE INDEX p_pkey ON c (n)", "42P07"),
        ("DROP INDEX missing", "42704"),
        ("INSERT INTO c VALUES (1, NULL); ALTER TABLE c ADD PRIMARY KEY (n)", "23502"),
    ],
)
def test_refusals_change_nothing(db, statement, code):
    before = keys(db)
    assert sqlstate(db, statement) == code
    assert keys(db) == before
    assert sqlstate(db, "FROM t") == "42P01"


def test_keys_follow_their_columns(db):
    db.execute("ALTER TABLE ONLY c ADD CONSTRAINT pair UNIQUE (p, n) DEFERRABLE, ADD m INT UNIQUE NOT NULL DEFAULT 0")
    db.execute("ALTER TABLE c RENAME n TO total; ALTER TABLE p DROP code, DROP CONSTRAINT p_pkey")
    own = {"pair": "UNIQUE (p, total)", "c_m_key": "UNIQUE (m)"}
    assert keys(db) == own | {"c_p_fkey": "FOREIGN KEY (p) REFERENCES p(id)"}
    db.execute("DROP TABLE p")
    assert keys(db) == own


def test_names_stay_apart(db):
    db.execute("ALTER TABLE p RENAME TO old; CREATE TABLE p (id INT PRIMARY KEY); CREATE TABLE twin CLONE p")
    db.execute("CREATE INDEX i ON c USING hash (n DESC); CREATE INDEX IF NOT EXISTS i ON p (id)")
    indexes = "SELECT indexname, tablename FROM pg_indexes ORDER BY 1"
    assert answer(db, indexes) == [("i", "c"), ("p_code_key", "old"), ("p_pkey", "old"), ("p_pkey1", "p")]
    db.execute("DROP INDEX k.i; DROP INDEX IF EXISTS i")
    assert len(answer(db, indexes)) == 3


def test_keys_outlast_a_drop_and_a_restart(make_cluster):
    cluster = make_cluster()
    with cluster.connect() as db:
        made = commit(db, "CREATE TABLE t (a INT PRIMARY KEY, b INT)")
        for statement in "ALTER TABLE t ADD UNIQUE (b)", "DROP TABLE t", "UNDROP TABLE t":
            db.execute(statement)
    cluster.down()
    with cluster.up().connect() as db:
        assert set(keys(db)) == {"t_pkey", "t_b_key"}
        db.execute(f"SET as_of = {made}")
        assert set(keys(db)) == {"t_pkey"}


def test_a_user_sees_no_key_of_closed_columns(cluster, db):
    db.execute("CREATE USER ada PASSWORD 'l0velace'; GRANT SELECT (code) ON p TO ada; GRANT WRITE ON c TO ada")
    with cluster.connect(user="ada", password="l0velace") as ada:
        assert keys(ada) == {"p_code_key": "UNIQUE (code)"}
        assert sqlstate(ada, "CREATE INDEX ON k.c (n)") == "42501"


def test_a_key_that_comes_to_a_taken_name_gets_a_number(cluster):
    with cluster.connect() as db:
        db.execute("CREATE SCHEMA near; CREATE SCHEMA far; CREATE TABLE near.a (n int CONSTRAINT k PRIMARY KEY)")
        db.execute("DROP TABLE near.a; CREATE TABLE near.b (n int CONSTRAINT k PRIMARY KEY)")
        db.execute("UNDROP TABLE near.a")
        db.execute("CREATE TABLE far.c (n int CONSTRAINT k PRIMARY KEY); ALTER TABLE far.c SET SCHEMA near")
        keys = db.execute("SELECT tablename, indexname FROM pg_indexes WHERE schemaname = 'near' ORDER BY 1")
        assert keys.fetchall() == [("a", "k1"), ("b", "k"), ("c", "k2")]
