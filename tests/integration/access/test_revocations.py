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
def test_it_does_not_commit_past_a_grant_that_it_could_not_see(cluster, db, name, target, meanwhile):
    db.execute(f"CREATE TABLE public.{name} (n int); GRANT SELECT ON public.{name} TO {name}")
    revoke = f"REVOKE ALL ON {target.format(name)} FROM {name}"
    held = f"SELECT 1 FROM sys.grants WHERE user_name = '{name}' AND object_name <> '{name}'"
    db.execute("BEGIN; SELECT count(*) FROM sys.grants")
    cluster.sql(meanwhile.format(name))
    db.execute(revoke)
    assert sqlstate(db, "COMMIT") == "40001"
    assert answer(db, held) == [(1,)]
    db.execute(revoke)
    assert answer(db, held) == []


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
