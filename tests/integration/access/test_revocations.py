"""A revocation takes all that it names, or says what it leaves."""

import itertools

import pytest

from tests.support.sessions import answer, sqlstate

CLUSTER_OPTIONS = {"workers": 1, "copy_from": "s3://lake/"}
numbers = itertools.count()


@pytest.fixture
def name(cluster):
    """This names the test's schema and its user."""
    name = f"r{next(numbers)}"
    cluster.sql(f"CREATE SCHEMA {name}; CREATE USER {name} PASSWORD 'p'")
    return name


@pytest.fixture
def db(cluster, name):
    with cluster.connect(options=f"-c search_path={name}") as session:
        yield session


@pytest.fixture
def user(cluster, name):
    with cluster.connect(user=name, password="p", options=f"-c search_path={name}") as session:
        yield session


NEW_TABLE = "CREATE TABLE {0}.pay (n int); GRANT SELECT ON {0}.pay TO {0}"


# Bug 7126.
@pytest.mark.parametrize(
    ("target", "meanwhile"),
    [
        ("ALL TABLES IN SCHEMA {0}", NEW_TABLE),
        ("SCHEMA {0}", NEW_TABLE),
        ("ALL TABLES IN SCHEMA {0}", "ALTER TABLE public.{0} SET SCHEMA {0}"),
        ("LOCATION 's3://lake/hr/'", "GRANT READ FILES ON LOCATION 's3://lake/hr/pay/' TO {0}"),
    ],
)
def test_it_takes_a_grant_that_commits_after_its_snapshot(cluster, db, name, target, meanwhile):
    db.execute(f"CREATE TABLE public.{name} (n int); GRANT SELECT ON public.{name} TO {name}")
    revoke = f"REVOKE ALL ON {target.format(name)} FROM {name}"
    held = f"SELECT 1 FROM sys.grants WHERE user_name = '{name}' AND object_name <> '{name}'"
    db.execute("BEGIN; SELECT count(*) FROM sys.grants")
    cluster.sql(meanwhile.format(name))
    db.execute(revoke)
    assert cluster.sql(held) == [(1,)]
    db.execute("COMMIT")
    assert answer(db, held) == []


# Bug 7420.
@pytest.mark.parametrize("target", ["ALL TABLES IN SCHEMA", "SCHEMA"])
@pytest.mark.parametrize(
    "meanwhile",
    [
        "CREATE TABLE other (n int)",
        "CREATE OR REPLACE TABLE own AS SELECT 1 AS n",
        "ALTER TABLE own RENAME TO other",
        "DROP TABLE own",
        "DROP TABLE own; UNDROP TABLE own",
        "GRANT SELECT (n) ON own TO {0}",
    ],
)
def test_its_grantee_cannot_hold_it_up(db, user, name, target, meanwhile):
    db.execute(f"CREATE TABLE pay (n int); GRANT SELECT ON pay TO {name}; GRANT CREATE ON SCHEMA {name} TO {name}")
    user.execute("CREATE TABLE own (n int)")
    db.execute(f"BEGIN; REVOKE ALL ON {target} {name} FROM {name}")
    for statement in meanwhile.format(name).split(";"):
        user.execute(statement)
    db.execute("COMMIT")
    assert sqlstate(user, "FROM pay") == "42501"
    held = answer(db, f"SELECT object_name FROM sys.grants WHERE user_name = '{name}'")
    assert held == ([] if target == "SCHEMA" else [(name,)])


def test_it_takes_only_what_it_names_as_its_transaction_has_left_the_schema(db, user, name):
    db.execute(f"CREATE TABLE pay (n int); CREATE TABLE {name}_out (n int); CREATE TABLE public.{name}_in (n int)")
    db.execute(f"GRANT SELECT, INSERT ON pay, {name}_out, public.{name}_in TO {name}")
    db.execute(f"""BEGIN; ALTER TABLE {name}_out SET SCHEMA public; ALTER TABLE public.{name}_in SET SCHEMA {name};
        CREATE TABLE early (n int); GRANT SELECT, INSERT ON early TO {name};
        REVOKE INSERT ON ALL TABLES IN SCHEMA {name} FROM {name};
        CREATE TABLE late (n int); GRANT SELECT, INSERT ON late TO {name}; COMMIT""")
    for table in ["pay", f"{name}_in", "early"]:
        assert sqlstate(user, f"INSERT INTO {table} VALUES (1)") == "42501"
        assert answer(user, f"FROM {table}") == []
    for table in [f"public.{name}_out", "late"]:
        user.execute(f"INSERT INTO {table} VALUES (1)")


# Bug 7038.
@pytest.mark.parametrize("holder", ["{0}_role", "public"])
@pytest.mark.parametrize(
    ("granted", "revoked", "place"),
    [
        ("READ ON SCHEMA {0}", "ALL ON SCHEMA {0}", 'schema "{0}"'),
        ("READ ON SCHEMA {0}", "SELECT ON pay", 'schema "{0}"'),
        ("SELECT ON pay", "SELECT ON pay", 'table "{0}.pay"'),
        ("SELECT ON pay", "SELECT ON ALL TABLES IN SCHEMA {0}", 'table "{0}.pay"'),
        ("READ FILES ON LOCATION 's3://lake/{0}/'", "ALL ON LOCATION 's3://lake/{0}/in/'", 'location "s3://lake/{0}/"'),
    ],
)
def test_a_notice_tells_what_a_role_keeps_open(db, name, holder, granted, revoked, place):
    db.execute(f"CREATE TABLE pay (n int); CREATE ROLE {name}_role; GRANT {name}_role TO {name}")
    db.execute(f"GRANT {granted} TO {holder}".format(name))
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute(f"REVOKE {revoked} FROM {name}".format(name))
    assert notices == [
        f'"{name}" still has that through a grant to "{holder}" on {place}; revoke that too'.format(name)
    ]


@pytest.mark.xfail(strict=True, reason="bug 7122")
def test_a_write_does_not_commit_once_its_policys_table_has_lost_her_row(db, user, name):
    db.execute("CREATE TABLE sales AS SELECT 1 AS store; CREATE TABLE who_sees AS SELECT 1 AS store")
    db.execute("ALTER TABLE sales ENABLE ROW LEVEL SECURITY")
    db.execute("CREATE POLICY own ON sales USING (store IN (SELECT store FROM who_sees))")
    db.execute(f"GRANT ALL ON sales TO {name}; GRANT SELECT ON who_sees TO {name}")
    user.execute("BEGIN; DELETE FROM sales")
    db.execute("DELETE FROM who_sees")
    assert sqlstate(user, "COMMIT") == "40001"


# Bug 7421.
def test_another_users_rebuild_does_not_fail_a_writer_whose_policy_asks_about_roles(cluster):
    cluster.sql("""CREATE USER ann PASSWORD 'p'; CREATE USER etl PASSWORD 'p'; CREATE ROLE clerks; GRANT clerks TO ann;
        CREATE SCHEMA desk; GRANT CREATE ON SCHEMA desk TO etl""")
    cluster.sql("""CREATE TABLE sales (n int); ALTER TABLE sales ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON sales USING (pg_has_role('clerks', 'member')); GRANT ALL ON sales TO ann""")
    with cluster.connect(user="ann", password="p") as ann, cluster.connect(user="etl", password="p") as etl:
        etl.execute("CREATE TABLE desk.model (n int)")
        ann.execute("BEGIN; INSERT INTO sales VALUES (1)")
        etl.execute("CREATE OR REPLACE TABLE desk.model AS SELECT 1 AS n")
        ann.execute("COMMIT")
    assert cluster.sql("FROM sales") == [(1,)]
