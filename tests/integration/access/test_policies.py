"""No way of reading or writing a table gets past its row policies. tests/dialect compares their meaning with
PostgreSQL's."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import psycopg
import pytest

from tests.support.bucket import Bucket
from tests.support.metrics import count
from tests.support.sessions import answer, commit, rows, sqlstate

CLUSTER_OPTIONS = {"workers": 2}
PROTECT = """ALTER TABLE t ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON t USING (shop IN (SELECT shop FROM access WHERE name = current_user))"""
SHOPS = "SELECT DISTINCT shop FROM {} ORDER BY 1"
schemas = (f"s{number}" for number in itertools.count())


@pytest.fixture
def sessions(cluster):
    """The administrator, ann, who has shops 1 and 3, and bob, who has shop 2. Only ann's notes are numbers."""
    schema = next(schemas)
    cluster.sql("CREATE USER IF NOT EXISTS ann PASSWORD 'pw'; CREATE USER IF NOT EXISTS bob PASSWORD 'pw'")
    cluster.sql(f"CREATE SCHEMA {schema}; GRANT WRITE ON SCHEMA {schema} TO PUBLIC")
    logins = [{}, {"user": "ann", "password": "pw"}, {"user": "bob", "password": "pw"}]
    admin, ann, bob = (cluster.connect(options=f"-c search_path={schema}", **login) for login in logins)
    with admin, ann, bob:
        admin.execute("""CREATE TABLE access AS FROM (VALUES ('ann', 1), ('ann', 3), ('bob', 2)) v(name, shop);
            CREATE TABLE t AS SELECT i::int AS id, (i % 4)::int AS shop, if(i % 2 = 1, '7', 'secret') AS note,
              if(i % 2 = 1, 1, 2000000000) AS n FROM range(4000) r(i)""")
        yield admin, ann, bob


def shops(session, source="t"):
    return [shop for (shop,) in answer(session, SHOPS.format(source))]


def test_users_share_a_plan_and_no_result(cluster, sessions):
    admin, ann, bob = sessions
    assert shops(ann) == shops(admin) == [0, 1, 2, 3]
    admin.execute(PROTECT)
    for _ in range(2):
        assert [shops(session) for session in sessions] == [[0, 1, 2, 3], [1, 3], [2]]
    admin.execute("UPDATE access SET shop = 0 WHERE shop = 3")
    plans, tests = count(cluster, "plans_reused"), count(cluster, "row_tests_made")
    for _ in range(3):
        assert (shops(ann), shops(bob)) == ([0, 1], [2])
    assert (count(cluster, "plans_reused") - plans, count(cluster, "row_tests_made") - tests) == (1, 2)


def test_todays_policies_govern_the_past(sessions):
    admin, ann, _ = sessions
    first = commit(admin, "INSERT INTO access VALUES ('ann', 0)")
    second = commit(admin, "UPDATE t SET shop = (shop + 1) % 4 WHERE id < 4")
    admin.execute("CREATE OR REPLACE TABLE t AS SELECT n, note, id, shop FROM t")
    admin.execute(f"DELETE FROM access WHERE shop = 0; CREATE VIEW old AS FROM t AT (VERSION => {first}); {PROTECT}")
    assert shops(ann, f"t AT (VERSION => {first})") == shops(ann, "old") == [1, 3]
    changes = f"SELECT id, shop, _change FROM table_changes('t', {first}, {second}) ORDER BY 1"
    assert answer(ann, changes) == [(0, 1, "insert"), (1, 1, "delete"), (2, 3, "insert"), (3, 3, "delete")]
    last = commit(admin, "DROP TABLE t")
    assert shops(ann, f"table_changes('t', {first}, {last})") == [1, 3]
    ann.execute(f"SET as_of = {first}")
    assert shops(ann) == [1, 3]


def just_now():
    return f"t AT (TIMESTAMP => '{datetime.now(UTC)}')"


def test_a_transactions_old_rights_open_no_later_rows(sessions):
    admin, ann, _ = sessions
    admin.execute(PROTECT)
    ann.execute("BEGIN")
    assert shops(ann) == [1, 3]
    admin.execute("DELETE FROM access WHERE shop = 3; UPDATE t SET note = 'secret' WHERE shop = 3")
    assert sqlstate(ann, f"SELECT note FROM {just_now()}") == "40001"


def test_a_recent_time_mixes_no_versions_of_a_policy_and_its_subquery(sessions):
    admin, ann, _ = sessions
    admin.execute(PROTECT)

    def renumber():
        for shift in range(1, 150):
            admin.execute(f"""UPDATE access SET shop = shop + 1;
                ALTER POLICY own ON t USING (shop IN (SELECT shop - {shift} FROM access WHERE name = current_user))""")

    with ThreadPoolExecutor(1) as pool:
        renumbering = pool.submit(renumber)
        while not renumbering.done():
            assert shops(ann, just_now()) == shops(ann, "t AT (TIMESTAMP => now())") == [1, 3]
            assert ann.execute(SHOPS.format(f"{just_now()} WHERE id > %s"), [0]).fetchall() == [(1,), (3,)]
        renumbering.result()


def test_a_version_without_the_policys_column_is_closed(sessions):
    admin, ann, _ = sessions
    first = commit(admin, "ALTER TABLE t RENAME shop TO place")
    admin.execute(f"ALTER TABLE t ADD shop int DEFAULT 1; {PROTECT}")
    assert sqlstate(ann, f"FROM t AT (VERSION => {first - 1})") == "42501"
    assert sqlstate(ann, f"FROM table_changes('t', {first - 2}, {first + 1})") == "42501"
    assert sqlstate(admin, f"RESTORE TABLE t TO VERSION {first}") == "2BP01"
    assert sqlstate(admin, "CREATE OR REPLACE TABLE t AS SELECT id FROM t") == "2BP01"


@pytest.mark.parametrize(
    "statements",
    [
        "RESTORE TABLE t TO VERSION {}",
        "CREATE OR REPLACE TABLE t AS SELECT shop, id FROM t",
        "CREATE OR REPLACE TABLE t AS SELECT shop, id FROM t | RESTORE TABLE t TO VERSION {}",
        "CREATE OR REPLACE TABLE t CLONE t AT (VERSION => {})",
        "CREATE TABLE u AS SELECT shop FROM t; CREATE OR REPLACE TABLE t CLONE u",
        "CREATE TABLE u CLONE t AT (VERSION => {}); DROP TABLE t; ALTER TABLE u RENAME TO t",
        "CREATE TABLE u CLONE t; DROP TABLE t; ALTER TABLE u RENAME TO t | ALTER TABLE access RENAME TO rights",
        "CREATE TABLE u CLONE t; ALTER TABLE t DISABLE ROW LEVEL SECURITY | CREATE OR REPLACE TABLE t CLONE u",
        "DROP TABLE t | UNDROP TABLE t",
        "CREATE OR REPLACE TABLE access AS SELECT shop, name FROM access",
    ],
)
def test_policies_outlast(sessions, statements):
    admin, ann, _ = sessions
    for statement in statements.format(commit(admin, PROTECT) - 1).split("|"):
        admin.execute(statement)
    assert shops(ann) == [1, 3]


def test_a_clone_of_the_past_gets_the_policies_of_its_transaction(sessions):
    admin, ann, _ = sessions
    then = commit(admin, "DELETE FROM t WHERE id = 0")
    admin.execute(f"{PROTECT}; CREATE TABLE u CLONE t AT (VERSION => {then})")
    assert shops(ann, "u") == [1, 3]


def test_an_early_clone_gets_no_later_rows(sessions):
    admin, ann, _ = sessions
    ann.execute("BEGIN; CREATE TABLE u CLONE t")
    admin.execute(f"{PROTECT}; INSERT INTO t (shop) VALUES (9)")
    ann.execute("COMMIT")
    assert shops(ann, "u") == [0, 1, 2, 3]


def test_a_policy_keeps_its_tables_through_a_restart(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql("CREATE TABLE t AS FROM range(3) r(shop); CREATE TABLE access AS SELECT 'ann' AS name, 1 AS shop")
    cluster.sql(f"CREATE USER ann PASSWORD 'pw'; GRANT READ ON SCHEMA public TO ann; {PROTECT}")
    bucket = Bucket(cluster, "varve")
    with cluster.connect() as db:
        while not bucket.list("db/meta/truncated/"):
            db.execute("ALTER TABLE t SET (file_rows = 10)")
    cluster.down()
    cluster.up()
    cluster.sql("ALTER TABLE access RENAME TO rights")
    with cluster.connect(user="ann", password="pw") as ann:
        assert shops(ann) == [1]


def test_a_user_cannot_put_another_table_in_the_subquerys_place(sessions):
    admin, ann, _ = sessions
    admin.execute(PROTECT)
    ann.execute("CREATE TEMP TABLE access AS SELECT 'ann' AS name, 2 AS shop")
    assert shops(ann) == shops(ann, "(WITH access AS (SELECT 'ann' AS name, 2 AS shop) FROM t)") == [1, 3]
    admin.execute("DROP TABLE access")
    ann.execute("CREATE TABLE access AS SELECT 'ann' AS name, 2 AS shop")
    assert sqlstate(ann, "FROM t") == "42P01"


def test_what_would_reach_all_rows_is_refused(sessions):
    admin, ann, _ = sessions
    before = commit(admin, PROTECT) - 1
    ann.execute("CREATE TABLE mine AS SELECT 1 AS id")
    for statement in [
        "TRUNCATE t",
        f"RESTORE TABLE t TO VERSION {before}",
        "CREATE TABLE u CLONE t",
        f"CREATE TABLE u CLONE t AT (VERSION => {before})",
        "DELETE FROM t WHERE id = 1; CREATE TABLE u CLONE t",
        "CREATE OR REPLACE TABLE t AS FROM t",
        "DROP POLICY own ON t",
        "SELECT stats(n) FROM t",
        "CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM mine JOIN t USING (id) GROUP BY n",
        "CREATE SORTED COPY c AS SELECT id FROM mine JOIN t USING (id) ORDER BY n",
    ]:
        assert sqlstate(ann, statement) == "42501", statement
    with pytest.raises(psycopg.errors.FeatureNotSupported), ann.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write_row((1, 2, "", 1))
    assert answer(admin, "SELECT count(*) FROM t") == [(4000,)]


def test_copies_and_parameters_have_only_the_users_rows(sessions):
    admin, ann, _ = sessions
    admin.execute(f"{PROTECT}; CREATE VIEW ids AS SELECT id % 4 AS shop FROM t; ALTER TABLE t ADD extra int")
    with ann.cursor().copy("COPY t (shop) TO STDOUT") as copy:
        assert set(copy.rows()) == {("1",), ("3",)}
    ann.execute("CREATE TABLE u AS FROM t")
    assert shops(ann, "u") == shops(ann, "ids") == shops(ann, "query_table('t')") == [1, 3]
    assert [column.name for column in ann.execute("PIVOT (SELECT shop FROM t) ON shop").description] == ["1", "3"]
    ann.cursor().executemany("INSERT INTO t (id, shop) VALUES (%s, %s)", [("-1", "1"), ("-2", "3")])
    assert ann.execute("UPDATE t SET shop = %s WHERE id < %s", ["3", "1"]).rowcount == 2
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        ann.execute("INSERT INTO t (id, shop) VALUES (%s, %s)", [-3, 2])


@pytest.mark.parametrize("condition", [None, "id % 2 = 1", "shop = 1 OR id % 4 = 3", "note::int = 7", "note < 'a'"])
@pytest.mark.parametrize("setting", ["pruning = on", "fused_kernels = off", "optimizer = off"])
def test_no_expression_fails_on_a_hidden_row(sessions, condition, setting):
    admin, ann, _ = sessions
    admin.execute(f"{PROTECT}; CREATE TABLE facts AS SELECT (i % 4000)::int AS id FROM range(40000) r(i)")
    if condition:
        admin.execute(f"ALTER POLICY own ON t USING ({condition})")
    ann.execute(f"SET {setting}")
    for test in [
        "note::int = 7",
        "n * 2 > 0",
        "n::int2 = 1",
        "n::numeric(4, 1) = 1",
        "1 / (id % 2) = 1",
        "1 / (shop % 2) = 1",
        "json_extract(note, '$') IS NOT NULL",
        "ln(2 - n) = 0",
        "chr(n) <> ''",
        "CASE WHEN note = 'secret' THEN error(note) ELSE true END",
    ]:
        for query, expected in {
            f"SELECT count(*) FROM t WHERE {test}": 2000,
            f"SELECT count(*) FILTER ({test}) FROM t": 2000,
            f"SELECT count(*) FROM facts JOIN t USING (id) WHERE {test.replace('(id', '(t.id')}": 20000,
            f"SELECT count(*) FROM facts JOIN t USING (id) GROUP BY {test}": 20000,
        }.items():
            assert answer(ann, query) == [(expected,)], query
        assert ann.execute(f"DELETE FROM t WHERE NOT ({test})").rowcount == 0


def test_neither_plans_nor_system_tables_tell_of_hidden_rows(sessions):
    admin, ann, _ = sessions
    admin.execute(PROTECT)
    assert answer(ann, "EXPLAIN FROM t WHERE n > 2100000000") == answer(ann, "EXPLAIN FROM t WHERE n > 5")
    assert answer(ann, "EXPLAIN ANALYZE FROM t")[1] == ("Rows: 2000",)
    named = "WHERE table_name = current_schema() || '.t'"
    assert rows(ann, f"sys.files {named}") == rows(ann, f"sys.history {named}") == []
    assert answer(ann, f"SELECT row_count, pg_table_size('t') FROM sys.tables {named}") == [(None, 0)]
    assert answer(ann, "SELECT reltuples FROM pg_class WHERE oid = 't'::regclass") == [(-1,)]
    work = "files_pruned, worker_cpu_ms, served_by, savings"
    assert answer(ann, f"SELECT DISTINCT {work} FROM sys.queries") == [(None,) * 4]
    assert answer(admin, f"SELECT row_count FROM sys.tables {named}") == [(4000,)]


def test_whether_a_query_fails_tells_nothing_of_hidden_values(sessions):
    admin, ann, _ = sessions
    admin.execute(PROTECT)
    ann.execute("CREATE TABLE mine AS SELECT 'x' || i AS bad FROM range(9) r(i)")

    def outcome(bound):
        try:
            return answer(ann, f"SELECT count(*) FROM t JOIN mine ON bad::int = id WHERE note > '{bound}'")
        except psycopg.DataError as error:
            return error.sqlstate

    assert outcome("secres") == outcome("secret")


@pytest.mark.parametrize(("call", "unset"), [("'app.shop'", "42704"), ("'app.shop', true", None)])
def test_a_policy_reads_the_setting_of_its_user(sessions, call, unset):
    admin, ann, bob = sessions
    admin.execute(f"{PROTECT}; ALTER POLICY own ON t USING (shop = current_setting({call})::int)")
    admin.execute(f"CREATE VIEW chosen AS SELECT pg_catalog.current_setting({call})::int AS shop")
    for shop in 1, 2, 1:
        ann.execute(f"SET app.shop = {shop}")
        assert shops(ann) == shops(ann, "chosen") == [shop]
        assert sqlstate(bob, SHOPS.format("t")) == unset if unset else shops(bob) == []


def test_a_policy_may_use_a_column_that_the_user_cannot_see(sessions):
    admin, ann, _ = sessions
    [(schema,)] = answer(admin, "SELECT current_schema()")
    admin.execute(f"{PROTECT}; REVOKE READ ON SCHEMA {schema} FROM PUBLIC")
    admin.execute("GRANT SELECT (id) ON t TO ann")
    assert sqlstate(ann, "FROM t") == "42501"
    admin.execute("GRANT SELECT ON access TO ann")
    assert rows(ann, "t WHERE id < 5") == [(1,), (3,)]
    admin.execute("REVOKE SELECT ON access FROM ann")
    assert sqlstate(ann, "SELECT * FROM t WHERE id < 5 ORDER BY ALL") == "42501"


@pytest.mark.parametrize("last", ["SELECT * FROM t", "COMMIT"])
@pytest.mark.parametrize("write", ["INSERT INTO t (shop) VALUES (2)", "DELETE FROM t WHERE shop = 2"])
def test_a_new_policy_stops_an_open_transaction(sessions, write, last):
    admin, ann, _ = sessions
    ann.execute(f"BEGIN; {write}")
    admin.execute(PROTECT)
    assert sqlstate(ann, last) == "40001"
    ann.execute("ROLLBACK")
    assert answer(admin, "SELECT count(*) FROM t") == [(4000,)]


@pytest.mark.parametrize("statement", ["CREATE POLICY other ON t USING (true)", "CREATE OR REPLACE TABLE t CLONE t"])
def test_no_commit_undoes_a_policy_that_it_has_not_seen(cluster, sessions, statement):
    admin, ann, _ = sessions
    with cluster.connect(options=admin.info.options) as other:
        other.execute(f"BEGIN; {statement}")
        admin.execute(PROTECT)
        assert sqlstate(other, "COMMIT") == "40001"
    assert shops(ann) == [1, 3]


@pytest.mark.parametrize(
    ("condition", "code"),
    [
        ("random() < 0.5", "0A000"),
        ("(SELECT name FROM access a WHERE a.shop = t.shop) = current_user", "0A000"),
        ("EXISTS (SELECT 1 FROM access a JOIN access b ON b.shop = t.shop WHERE a.shop = 1)", "0A000"),
        ("EXISTS (SELECT 1 FROM access a WHERE EXISTS (SELECT 1 FROM access b WHERE b.shop = t.shop))", "0A000"),
        ("EXISTS (SELECT 1 FROM access a WHERE a.shop = t.shop OFFSET 1)", "0A000"),
        ("shop IN (SELECT shop FROM passing)", "42P16"),
        ("shop = $1", "42000"),
    ],
)
def test_a_condition_that_cannot_be_kept_is_refused(sessions, condition, code):
    admin = sessions[0]
    admin.execute("CREATE TEMP TABLE passing (shop int)")
    assert sqlstate(admin, f"CREATE POLICY p ON t USING ({condition})") == code
