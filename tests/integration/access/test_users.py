"""Users and grants, as clients meet them."""

import itertools
import time

import psycopg
import pytest

from tests.support.sessions import answer, commit, rows, sqlstate

CLUSTER_OPTIONS = {"coordinators": 2}
DENIED = "42501"
numbers = itertools.count()


class Shop:
    """A schema with a table, and a user without grants, who connects to the other coordinator."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.name = f"u{next(numbers)}"
        self.schema = f"s_{self.name}"
        self.admin = cluster.connect(options=f"-c search_path={self.schema}")
        self.admin.execute(f"CREATE SCHEMA {self.schema}; CREATE USER {self.name} PASSWORD 'pässword'")
        self.loaded = commit(self.admin, "CREATE TABLE t AS SELECT 1 AS x")
        self.user = self.login()

    def login(self, password="pässword"):
        return self.cluster.connect(1, user=self.name, password=password, options=f"-c search_path={self.schema}")

    def grant(self, what):
        self.admin.execute(f"GRANT {what} TO {self.name}")

    def revoke(self, what):
        self.admin.execute(f"REVOKE {what} FROM {self.name}")


@pytest.fixture
def shop(cluster):
    shop = Shop(cluster)
    with shop.admin, shop.user:
        yield shop


def reads(shop):
    return [
        "SELECT sum(x) FROM t",
        "SELECT count(*) FROM t",
        "SELECT (SELECT x FROM t LIMIT 1)",
        "EXPLAIN SELECT * FROM t",
        "DESCRIBE t",
        f"SELECT * FROM t AT (VERSION => {shop.loaded})",
        f"SELECT * FROM table_changes('t', {shop.loaded - 1}, {shop.loaded})",
        f"BEGIN; SET LOCAL as_of = {shop.loaded}; SELECT * FROM t; COMMIT",
    ]


WRITES = ["INSERT INTO t VALUES (2)", "UPDATE t SET x = 3 WHERE x = 2", "DELETE FROM t WHERE false", "OPTIMIZE t"]
CHANGES = [
    "ALTER TABLE t ADD y INT",
    "ALTER TABLE t SET (retention = '1d')",
    "GRANT READ ON t TO PUBLIC",
    "DROP TABLE t",
]


def check(connection, allowed, denied):
    for statement in denied:
        assert sqlstate(connection, statement) == DENIED, statement
        connection.rollback()
    for statement in allowed:
        connection.execute(statement)


def test_each_level_allows_its_statements_and_no_more(shop):
    for statement in reads(shop) * 2:
        shop.admin.execute(statement)  # Leaves results that could be reused.
    check(shop.user, [], reads(shop) + WRITES + CHANGES)
    shop.grant("READ ON t")
    writes = [*WRITES, "TRUNCATE t", f"RESTORE TABLE t TO VERSION {shop.loaded}"]
    check(shop.user, reads(shop) * 2, writes + CHANGES)
    shop.revoke("ALL ON t")
    check(shop.user, [], reads(shop))
    shop.grant("ADMIN ON TABLE t")
    shop.revoke("ADMIN ON t")
    check(shop.user, writes, [*CHANGES, "CREATE TABLE mine (x INT)", "CREATE TABLE mine CLONE t"])
    shop.grant("ADMIN ON t")
    check(shop.user, CHANGES, ["CREATE SCHEMA other", "CREATE WAREHOUSE w", "CREATE USER v PASSWORD 'p'"])


def test_copy_and_prepared_statements_are_checked_each_time(shop):
    shop.grant("READ ON t")
    for _ in range(3):
        assert shop.user.execute("SELECT x FROM t WHERE x = %s", [1], prepare=True).fetchall() == [(1,)]
    with pytest.raises(psycopg.errors.InsufficientPrivilege), shop.user.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write_row([5])
    shop.revoke("READ ON t")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        shop.user.execute("SELECT x FROM t WHERE x = %s", [1], prepare=True)
    with pytest.raises(psycopg.errors.InsufficientPrivilege), shop.user.cursor().copy("COPY t TO STDOUT") as copy:
        list(copy)


def test_a_grant_follows_its_table_and_not_its_name(shop):
    shop.grant("READ ON t")
    shop.admin.execute("ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT 2 AS x")
    assert rows(shop.user, "old") == rows(shop.user, f"t AT (VERSION => {shop.loaded})") == [(1,)]
    check(shop.user, [], ["SELECT * FROM t"])
    shop.revoke("READ ON old")
    shop.grant("WRITE ON t")
    check(shop.user, [], [f"FROM t AT (VERSION => {shop.loaded})", f"RESTORE TABLE t TO VERSION {shop.loaded}"])
    shop.admin.execute("DROP TABLE t")
    shop.admin.execute("UNDROP TABLE t")
    assert rows(shop.user, "t") == [(2,)]


def test_a_table_that_leaves_a_schema_takes_its_past_along(shop):
    shop.grant(f"WRITE ON SCHEMA {shop.schema}")
    past = f"t AT (VERSION => {shop.loaded})"
    assert rows(shop.user, past) == [(1,)]
    shop.admin.execute(f"CREATE SCHEMA {shop.name}_secret; ALTER TABLE t SET SCHEMA {shop.name}_secret")
    denied = [f"FROM {past}", f"CREATE TABLE c CLONE {past}", f"CREATE TABLE c CLONE {shop.name}_secret.t"]
    check(shop.user, [], denied)
    shop.admin.execute(f"DROP TABLE {shop.name}_secret.t")
    check(shop.user, [], [*denied[:2], f"UNDROP TABLE {shop.name}_secret.t"])


def test_a_creator_administers_a_table_and_a_view_needs_its_tables(shop):
    shop.grant("WRITE ON SCHEMA public")
    mine = f"public.{shop.name}"
    check(shop.user, [], [f"CREATE TABLE {mine} AS FROM t", f"CREATE VIEW {mine} AS FROM t"])
    shop.user.execute(f"BEGIN; CREATE TABLE {mine} AS SELECT 7 AS x; GRANT READ ON {mine} TO PUBLIC; COMMIT")
    shop.revoke("READ ON SCHEMA public")
    grants = rows(shop.user, f"(SELECT user_name, level FROM sys.grants WHERE object_name = '{shop.name}')")
    assert grants == [("public", "read"), (shop.name, "admin")]
    check(shop.user, [f"DROP TABLE {mine}"], [f"ALTER TABLE {mine} SET SCHEMA {shop.schema}"])

    shop.admin.execute("CREATE VIEW v AS FROM t")
    shop.grant("READ ON v")
    check(shop.user, [], ["FROM v"])
    shop.grant("READ ON t")
    assert rows(shop.user, "v") == [(1,)]


def test_system_tables_show_only_what_the_user_may_read(shop):
    shop.admin.execute("CREATE TABLE open AS SELECT 1 AS x")
    shop.grant("READ ON open")
    name = f"{shop.schema}.open"
    for table in ("tables", "files", "history"):
        listed = f"(SELECT DISTINCT table_name FROM sys.{table} WHERE table_name LIKE '{shop.schema}.%')"
        assert rows(shop.user, listed) == [(name,)]
    columns = f"(SELECT table_name FROM information_schema.columns WHERE table_schema = '{shop.schema}')"
    assert rows(shop.user, columns) == [("open",)]
    for table in ("queries", "users"):
        assert rows(shop.user, f"(SELECT DISTINCT user_name FROM sys.{table})") == [(shop.name,)]
    with shop.admin.transaction():
        shop.admin.execute("FROM t")
        assert rows(shop.user, "(SELECT query_id FROM sys.pins EXCEPT SELECT query_id FROM sys.queries)") == []


def shown(connection, statement):
    """All that the client learns, be it rows or an error."""
    try:
        cursor = connection.execute(statement)
        return str(cursor.fetchall()) if cursor.description else ""
    except psycopg.Error as error:
        return str(error)
    finally:
        connection.rollback()


def test_no_result_error_or_hint_shows_an_unreadable_table(shop):
    made = commit(shop.admin, "CREATE TABLE pay AS SELECT range AS id, 'hush' || range AS hush_name FROM range(3)")
    shop.admin.execute("CREATE VIEW v AS SELECT id FROM pay WHERE hush_name > 'hush'; CREATE TABLE twin CLONE pay")
    shop.admin.execute("CREATE TABLE gone CLONE pay; CREATE TABLE was CLONE pay")
    shop.admin.execute("DROP TABLE gone; CREATE OR REPLACE TABLE was AS SELECT 1 AS id")
    last = commit(shop.admin, "CREATE TABLE mine (id INT, note TEXT)")
    shop.grant("ADMIN ON mine")
    shop.grant("WRITE ON was")
    shop.grant("WRITE ON SCHEMA public")
    queries = [
        "FROM pay",
        "FROM twin",
        "FROM v",
        "FROM pai",
        "SELECT hash_name FROM pay",
        "SELECT min(COLUMNS(*)), max(COLUMNS(*)) FROM pay",
        "SELECT id % 2, max(COLUMNS(*)) FROM pay GROUP BY 1",
        "SUMMARIZE pay",
        "DESCRIBE v",
        "PIVOT (FROM pay AS p(a, b)) ON b USING count(*)",
        "FROM query_table('pay')",
        "FROM query('FROM pay')",
        "EXPLAIN ANALYZE FROM pay",
        "EXPLAIN FROM v",
        f"FROM gone AT (VERSION => {last - 2})",
        f"FROM was AT (VERSION => {last - 2})",
        f"FROM table_changes('was', {made}, {last})",
        f"FROM table_changes('pay', {made}, {made})",
        "FROM varve_changed_files(0)",
        "SHOW ALL TABLES",
        "SELECT * FROM (FROM mine LIMIT 0) FULL JOIN (SHOW ALL TABLES) ON true",
        *(f"FROM duckdb_{what}()" for what in ("tables", "views", "columns", "types", "constraints")),
        *(f"FROM information_schema.{what}" for what in ("columns", "views")),
        *(f"FROM pg_catalog.pg_{what}" for what in ("attribute", "views", "enum")),
        "FROM pragma_table_info('pay')",
        *(f"FROM sys.{what}" for what in ("tables", "files", "history", "queries", "grants")),
    ]
    changes = [
        "INSERT INTO mine FROM pay",
        "INSERT INTO pay VALUES (1)",
        "UPDATE mine SET note = (SELECT max(b) FROM pay AS p(a, b))::INT",
        "UPDATE pay SET hash_name = 1",
        "DELETE FROM mine USING pay WHERE hash_name = note",
        "MERGE INTO mine USING pay ON false WHEN NOT MATCHED THEN INSERT VALUES (pay.id, hash_name)",
        "ALTER TABLE pay SET (cluster_by = 'hash_name')",
        "ALTER TABLE pay ALTER id TYPE DATE",
        f"RESTORE TABLE was TO VERSION {last - 2}",
        f"CREATE TABLE public.{shop.name} CLONE was AT (VERSION => {last - 2})",
        f"CREATE VIEW public.{shop.name} AS FROM v",
        "UNDROP TABLE gone",
    ]
    with shop.cluster.connect(1, options=f"-c search_path={shop.schema}") as admin:
        # On the user's coordinator, which then has results and partial aggregates to reuse.
        assert sum("hush" in shown(admin, query) for query in queries * 2) > len(queries)
    assert [query for query in queries if "hush" in shown(shop.user, query)] == []
    check(shop.user, [], changes)


def test_a_reused_result_is_not_another_users(shop):
    shop.grant("READ ON t")
    with shop.cluster.connect(1, options=f"-c search_path={shop.schema}") as admin:
        for query in ["SELECT current_user, x FROM t", "SELECT session_user, x FROM t"] * 2:
            assert admin.execute(query).fetchall() == [("varve", 1)]
            assert shop.user.execute(query).fetchall() == [(shop.name, 1)]


def test_a_new_user_does_not_see_the_queries_of_a_former_one_of_that_name(shop):
    shop.user.execute("SELECT 'hush'")
    shop.admin.execute(f"DROP USER {shop.name}; CREATE USER {shop.name} PASSWORD 'another'")
    with shop.login("another") as successor:
        assert rows(successor, "(SELECT count(*) FROM sys.queries)") == [(1,)]


def test_only_administrators_signal_the_connections_of_others(shop):
    assert not shop.user.execute("SELECT pg_terminate_backend(%s)", [shop.admin.info.backend_pid]).fetchone()[0]
    with shop.login() as second:
        assert shop.user.execute("SELECT pg_cancel_backend(%s)", [second.info.backend_pid]).fetchone()[0]
        assert shop.admin.execute("SELECT pg_cancel_backend(%s)", [second.info.backend_pid]).fetchone()[0]


def test_warehouses_have_their_own_grants(shop):
    shop.grant("READ ON t")
    shop.admin.execute("CREATE WAREHOUSE etl")
    assert sqlstate(shop.user, "SET warehouse = etl") == "42704"
    shop.grant("READ ON WAREHOUSE etl")
    check(shop.user, ["SET warehouse = etl", "FROM t"], ["ALTER WAREHOUSE etl SET SIZE = 1"])
    shop.grant("WRITE ON WAREHOUSE etl")
    check(shop.user, ["ALTER WAREHOUSE etl SET SIZE = 1"], ["DROP WAREHOUSE etl", "ALTER WAREHOUSE main SET SIZE = 1"])
    shop.admin.execute("DROP WAREHOUSE etl; CREATE WAREHOUSE etl")
    assert sqlstate(shop.user, "SELECT sum(x + 41) FROM t") == "42704"
    shop.admin.execute("DROP WAREHOUSE etl")


def test_a_commit_needs_the_grants_of_its_own_moment(shop):
    shop.admin.execute(f"ALTER USER {shop.name} ADMIN")
    shop.user.execute(f"BEGIN; INSERT INTO t VALUES (2); ALTER USER {shop.name} ADMIN")
    shop.admin.execute(f"ALTER USER {shop.name} NOADMIN")
    assert sqlstate(shop.user, "COMMIT") == DENIED
    assert rows(shop.admin, "t") == [(1,)]
    check(shop.user, [], [f"ALTER USER {shop.name} ADMIN", "ALTER USER varve PASSWORD 'p'"])


def test_a_session_ends_with_its_user(shop):
    shop.admin.execute(f"DROP USER {shop.name}; CREATE USER {shop.name} PASSWORD 'another' ADMIN")
    assert sqlstate(shop.user, "FROM t") == "28000"
    for name, password in [(shop.name, "pässword"), ("public", "p"), ("nobody", "p")]:
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            shop.cluster.connect(user=name, password=password)


def test_passwords_change_and_are_kept_nowhere(shop):
    secret = f"secret-{time.time_ns()}"
    shop.user.execute(f"ALTER USER {shop.name} PASSWORD '{secret}'")
    shop.login(secret).close()
    assert secret not in str(rows(shop.admin, "(SELECT sql FROM sys.queries)"))
    files = [path for part in ("store", "coordinator-1") for path in (shop.cluster.dir / part).rglob("*")]
    assert not [path for path in files if path.is_file() and secret.encode() in path.read_bytes()]

    shop.user.pgconn.change_password(shop.name.encode(), b"as psql sends it")
    shop.login("as psql sends it").close()
    assert sqlstate(shop.user, f"ALTER USER {shop.name} PASSWORD ''") == "22023"


def test_users_and_grants_survive_the_loss_of_every_process(make_cluster):
    cluster = make_cluster(workers=1, coordinators=2)
    shop = Shop(cluster)
    shop.grant("READ ON t")
    cluster.kill_all()
    cluster.up()
    with shop.login() as user:
        check(user, ["FROM t"], WRITES)


def test_a_role_gives_its_grants_and_those_of_its_roles_until_it_is_taken_away(shop):
    inner, outer = f"{shop.name}_readers", f"{shop.name}_analysts"
    shop.admin.execute(f"CREATE ROLE {inner}; CREATE ROLE {outer} NOLOGIN; GRANT READ ON t TO {inner}")
    shop.admin.execute(f"GRANT {inner} TO {outer}")
    assert sqlstate(shop.user, f"GRANT {outer} TO {shop.name}") == DENIED
    assert sqlstate(shop.admin, f"GRANT {outer} TO {inner}") == "0LP01"
    with pytest.raises(psycopg.OperationalError, match="password"):
        shop.cluster.connect(user=inner, password="any")
    for take_away in (f"REVOKE {outer} FROM {shop.name}", f"DROP ROLE {outer}; CREATE ROLE {outer} ADMIN"):
        shop.grant(outer)
        assert answer(shop.user, f"SELECT sum(x), pg_has_role('{inner}', 'USAGE') FROM t") == [(1, True)]
        assert sqlstate(shop.user, "DELETE FROM t") == DENIED
        shop.admin.execute(take_away)
        assert sqlstate(shop.user, "SELECT sum(x) FROM t") == DENIED


def test_a_role_does_not_open_columns_that_were_dropped_before_it_was_given(shop):
    role = f"{shop.name}_role"
    shop.admin.execute(f"ALTER TABLE t ADD secret INT DEFAULT 7; CREATE ROLE {role}; GRANT READ ON t TO {role}")
    dropped = commit(shop.admin, "ALTER TABLE t DROP secret")
    shop.grant(role)
    assert answer(shop.user, f"FROM t AT (VERSION => {dropped - 1})") == [(1,)]


def test_a_grant_on_columns_hides_the_others_on_every_path(shop):
    past = commit(shop.admin, "ALTER TABLE t ADD secret INT DEFAULT 7; INSERT INTO t VALUES (2, 8)")
    shop.admin.execute("CREATE VIEW v AS FROM t")
    shop.grant("SELECT (x) ON t")
    shop.grant("READ ON v")
    assert answer(shop.user, "FROM t ORDER BY x") == [(1,), (2,)]
    assert answer(shop.user, "SELECT column_name FROM information_schema.columns WHERE table_name = 't'") == [("x",)]
    assert ("column", f"{shop.schema}.t.x") in answer(shop.user, "SELECT scope, object_name FROM sys.grants")
    with shop.cluster.connect(1, options=f"-c search_path={shop.schema}") as admin:
        for source in ("t", f"t AT (VERSION => {past})", "v", f"table_changes('t', {past - 1}, {past})"):
            assert answer(admin, f"SELECT max(secret) FROM {source}") == [(8,)]
            assert sqlstate(shop.user, f"SELECT max(secret) FROM {source}") == "42703"
    for clone in ("t", f"t AT (VERSION => {past})"):
        shop.user.execute("CREATE OR REPLACE TEMP TABLE own (n INT)")
        assert sqlstate(shop.user, f"CREATE TABLE pg_temp.copy CLONE {clone}") == DENIED
    assert sqlstate(shop.user, "UPDATE t SET x = 0") == DENIED
    shop.revoke("ALL ON t")
    assert sqlstate(shop.user, "SELECT x FROM t") == DENIED


def test_a_revocation_reaches_the_past_of_replaced_tables(shop):
    shop.grant("SELECT ON t")
    shop.admin.execute("CREATE OR REPLACE TABLE t AS SELECT 2 AS x")
    shop.admin.execute("ALTER TABLE t RENAME TO u")
    shop.admin.execute("CREATE OR REPLACE TABLE u AS SELECT 3 AS x")
    past = f"FROM t AT (VERSION => {shop.loaded})"
    assert answer(shop.user, past) == [(1,)]
    shop.revoke("SELECT ON u")
    assert sqlstate(shop.user, past) == DENIED


def test_a_grant_on_columns_follows_undrop_and_hides_the_sort_key(shop):
    shop.admin.execute("ALTER TABLE t ADD secret INT; ALTER TABLE t SET (cluster_by = 'secret')")
    shop.grant("SELECT (x) ON t")
    shop.admin.execute("DROP TABLE t")
    shop.admin.execute("UNDROP TABLE t")
    assert answer(shop.user, "FROM t") == [(1,)]
    assert answer(shop.user, "SELECT coalesce(cluster_by, '') FROM sys.tables") == [("",)]


def test_a_revoked_warehouse_is_closed_to_a_transaction_that_has_written(cluster):
    cluster.sql(
        "CREATE USER vera PASSWORD 'p'; CREATE WAREHOUSE aside SIZE = 1; CREATE TABLE notes AS FROM range(3000)"
    )
    cluster.sql("GRANT WRITE ON notes TO vera; GRANT READ ON WAREHOUSE aside TO vera")
    with cluster.connect(user="vera", password="p") as vera:
        vera.execute("SET warehouse = aside; BEGIN; INSERT INTO notes VALUES (1); SELECT sum(range) FROM notes")
        cluster.sql("REVOKE ALL ON WAREHOUSE aside FROM vera")
        with pytest.raises(psycopg.errors.UndefinedObject):
            vera.execute("SELECT sum(range * range) FROM notes")
