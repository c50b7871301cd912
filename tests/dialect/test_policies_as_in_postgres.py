"""Under the same policies, users get PostgreSQL's rows, counts and errors."""

import contextlib
import random

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 2}
USERS = ["ann", "bob", "eve"]
TABLES = """
    DROP TABLE IF EXISTS t CASCADE; DROP TABLE IF EXISTS access CASCADE; DROP TABLE IF EXISTS shops CASCADE;
    CREATE TABLE t (id int, shop int, owner text, code char(3), day date, n int DEFAULT 5);
    INSERT INTO t SELECT i, nullif(i % 7, 6), (ARRAY['ann', 'bob', 'staff', NULL])[1 + i % 4], 'c' || i % 3,
      DATE '2026-01-01' + i % 20, i % 10 FROM generate_series(1, 60) i;
    CREATE TABLE access (name text, shop bigint, code text, since date);
    INSERT INTO access VALUES ('ann', 1, 'c0', '2026-01-05'), ('ann', 4, 'c1', '2026-01-12'), ('ann', 1, 'c0', NULL),
      ('bob', 2, 'c2', '2026-01-01'), ('bob', NULL, NULL, NULL);
    CREATE TABLE shops AS SELECT i AS shop, i % 2 + 1 AS region FROM generate_series(0, 5) i;
    GRANT SELECT, INSERT, UPDATE, DELETE ON t, access, shops TO PUBLIC;
    ALTER TABLE t ENABLE ROW LEVEL SECURITY"""
MINE = "FROM access a WHERE name = current_user"
CONDITIONS = [
    "true",
    "owner = current_user",
    "shop IN (1, 2, 5) AND n < 8",
    "shop IS NULL OR n > id",
    "code <> 'c1 '",
    "upper(owner) LIKE upper(current_user) || '%'",
    "pg_has_role('staff', 'member') OR shop = 3",
    "pg_has_role(owner, 'member')",
    "day < current_date AND day + n > DATE '2026-01-09' AND now() > day",
    f"shop IN (SELECT shop {MINE})",
    f"shop NOT IN (SELECT shop {MINE})",
    f"shop > ALL (SELECT shop {MINE})",
    f"code::text IN (SELECT code {MINE})",
    f"(shop, code::text) IN (SELECT shop, code {MINE})",
    f"shop = (SELECT max(shop) {MINE})",
    f"shop = ANY (ARRAY(SELECT shop {MINE}))",
    "shop = ANY (ARRAY[1, 4])",
    f"EXISTS (SELECT 1 {MINE})",
    f"EXISTS (SELECT 1 {MINE} AND a.shop = t.shop)",
    f"NOT EXISTS (SELECT * {MINE} AND a.shop = t.shop)",
    f"EXISTS (SELECT 1 {MINE} AND t.shop = a.shop AND day >= since + 1)",
    f"EXISTS (SELECT 1 {MINE} AND n > 4) OR owner = 'staff'",
    f"shop IN (SELECT shop FROM shops WHERE region IN (SELECT shop {MINE}))",
    f"shop IN (SELECT shop FROM shops s WHERE EXISTS (SELECT 1 {MINE} AND a.shop < s.shop))",
    f"shop IN (WITH mine AS (SELECT shop {MINE}) SELECT shop FROM mine UNION SELECT shop + 1 FROM mine)",
    f"CASE WHEN n < 5 THEN shop IN (SELECT shop {MINE}) ELSE owner = current_user END",
]
OF_NULL_ARRAYS = [
    "'ann' <> ALL (string_to_array(owner, ','))",
    "'ann' NOT IN (SELECT unnest(string_to_array(owner, ',')))",
    "'ann' NOT IN (SELECT string_to_table(owner, ','))",
]
STATEMENTS = [
    "SELECT * FROM t",
    "SELECT count(*) FROM t",
    "SELECT min(id), max(day) FROM t",
    "SELECT id FROM t ORDER BY id DESC LIMIT 2",
    "SELECT region, count(id) FROM shops LEFT JOIN t USING (shop) GROUP BY 1",
    "SELECT count(*) FROM t a JOIN t b ON a.id = b.n WHERE a.id % 2 = 0",
    "SELECT shop FROM shops s WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.shop = s.shop AND n > 3)",
    "INSERT INTO t VALUES ({id} + 100, {shop}, current_user, 'c0', '2026-01-15', DEFAULT)",
    "INSERT INTO t SELECT id + 200, shop, owner, code, day, n FROM t WHERE n = {n} AND id < 100",
    "UPDATE t SET id = id + 1000 WHERE n = {n}",
    "UPDATE t SET shop = {shop} WHERE n = {n}",
    "UPDATE t SET code = 'c0'",
    "UPDATE t SET n = (SELECT region FROM shops s WHERE s.shop = t.shop) WHERE id % 10 = {n}",
    "UPDATE t SET day = day + region FROM shops s WHERE s.shop = t.shop AND n = {n}",
    "DELETE FROM t WHERE id % 20 = {n}",
    "DELETE FROM t USING shops s WHERE s.shop = t.shop AND id = {id}",
    """MERGE INTO t USING (VALUES ({id})) s(id) ON t.id = s.id WHEN MATCHED AND n < 3 THEN DELETE
       WHEN MATCHED THEN UPDATE SET n = {n}
       WHEN NOT MATCHED THEN INSERT VALUES (s.id + 300, {shop}, current_user, 'c0', '2026-01-15', 1)""",
]


def outcome(connection, statement):
    try:
        cursor = connection.execute(statement.encode())
    except psycopg.Error as error:
        print(error)
        return error.sqlstate
    return cursor.statusmessage, sorted(cursor.fetchall(), key=repr) if cursor.description else None


@pytest.fixture(scope="module")
def both(cluster, postgres_dsn):
    """both(statement, user) runs it on each server, and gives their common outcome."""
    with contextlib.ExitStack() as stack:
        sessions = {}

        def run(statement, user=None):
            if user not in sessions:
                login = {"prepare_threshold": None} | ({"user": user, "password": "secret"} if user else {})
                pair = psycopg.connect(postgres_dsn, autocommit=True, **login), cluster.connect(**login)
                sessions[user] = [stack.enter_context(each) for each in pair]
            expected, got = (outcome(session, statement) for session in sessions[user])
            assert got == expected, f"{user}: {statement}"
            return got

        users = "".join(f"CREATE USER {user} PASSWORD 'secret'; " for user in USERS)
        run(f"CREATE ROLE staff; {users} GRANT staff TO ann")
        yield run


def run_statements(both, rng, count):
    for statement in rng.sample(STATEMENTS, count):
        for user in USERS:
            both(statement.format(id=rng.randrange(60), shop=rng.randrange(1, 5), n=rng.randrange(10)), user)
    both("DELETE FROM t", rng.choice(USERS))
    both("SELECT * FROM t")


@pytest.mark.parametrize("condition", CONDITIONS + OF_NULL_ARRAYS)
def test_a_condition(both, condition):
    both(TABLES)
    assert both(f"CREATE POLICY p ON t USING ({condition})") == ("CREATE POLICY", None)
    run_statements(both, random.Random(condition), len(STATEMENTS))


@pytest.mark.parametrize("seed", range(15))
def test_random_policies_together(both, seed):
    rng = random.Random(seed)
    both(TABLES)
    for number in range(6):
        command = rng.choice(["ALL", "ALL", "SELECT", "INSERT", "UPDATE", "DELETE"])
        using = f"USING ({rng.choice(CONDITIONS)})" if command != "INSERT" and rng.random() < 0.9 else ""
        has_check = command not in ("SELECT", "DELETE") and rng.random() < 0.6
        check = f"WITH CHECK ({rng.choice(CONDITIONS)})" if has_check else ""
        kind = "RESTRICTIVE" if rng.random() < 0.2 else "PERMISSIVE"
        roles = rng.choice(["PUBLIC", "PUBLIC", "staff", "bob, eve"])
        statement = f"CREATE POLICY p{number} ON t AS {kind} FOR {command} TO {roles} {using} {check}"
        print(statement)
        assert both(statement) == ("CREATE POLICY", None)
    run_statements(both, rng, 12)


def test_definitions(both):
    both(TABLES)
    for statement in f"""SELECT 1
        CREATE POLICY p ON t TO staff, bob USING (shop IN (SELECT shop {MINE}))
        CREATE POLICY p ON t USING (true)
        CREATE POLICY q ON missing USING (true)
        CREATE POLICY q ON t TO nobody USING (true)
        CREATE POLICY q ON t USING (missing = 1)
        CREATE POLICY q ON t USING (shop)
        CREATE POLICY q ON t USING (shop =)
        CREATE POLICY q ON t USING (true
        CREATE POLICY q ON t USING ()
        CREATE POLICY q ON t FOR INSERT USING (true)
        CREATE POLICY q ON t FOR SELECT WITH CHECK (true)
        CREATE POLICY q ON t AS RESTRICTIVE FOR SELECT USING (t.n > 1)
        ALTER TABLE access RENAME shop TO place
        ALTER TABLE access RENAME TO rights; CREATE TABLE access AS SELECT 'ann' AS name, 3 AS shop
        DROP TABLE access; ALTER TABLE rights RENAME TO access; ALTER TABLE access ADD shop int DEFAULT 3
        ALTER TABLE t RENAME n TO m; ALTER TABLE t RENAME id TO n
        ALTER TABLE t DROP m
        ALTER TABLE t DROP m CASCADE
        ALTER TABLE access ENABLE ROW LEVEL SECURITY
        CREATE POLICY own ON access USING (place < 3)
        ALTER POLICY own ON access USING (place IN (SELECT shop FROM t))
        ALTER TABLE access DISABLE ROW LEVEL SECURITY
        ALTER POLICY p ON t RENAME TO r
        ALTER POLICY p ON t TO eve
        ALTER POLICY r ON t TO ann
        ALTER POLICY r ON t USING (shop = (SELECT place {MINE}))
        DROP POLICY IF EXISTS p ON t
        DROP POLICY p ON t
        DROP POLICY r ON t
        ALTER TABLE t DISABLE ROW LEVEL SECURITY""".splitlines():
        print(statement, both(statement))
        both("SELECT tablename, policyname, permissive, roles::text[], cmd, qual IS NULL FROM pg_policies")
        both("SELECT rowsecurity FROM pg_tables WHERE tablename = 't'")
        for user in USERS:
            both("SELECT * FROM t", user)
    for statement in "CREATE POLICY mine ON t USING (true)", "ALTER TABLE t ENABLE ROW LEVEL SECURITY":
        assert both(statement, "ann") == "42501"
