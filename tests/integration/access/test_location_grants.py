"""The store's folders are open to administrators, and to others only by grants on locations."""

import itertools

import psycopg
import pytest

from tests.support.bucket import Bucket
from tests.support.sessions import answer, sqlstate

CLUSTER_OPTIONS = {"copy_from": "s3://lake", "copy_to": "s3://lake"}
numbers = itertools.count()


@pytest.fixture(scope="module", autouse=True)
def files(cluster):
    for key in "in/a.csv", "in/deep/b.csv", "inner/c.csv", "In/d.csv", "in.csv":
        cluster.sql(f"COPY (SELECT '{key}' AS name) TO 's3://lake/{key}'")
    cluster.sql("COPY (SELECT 'ice' AS name) TO 's3://lake/ice/' (FORMAT iceberg)")


@pytest.fixture
def admin(cluster):
    with cluster.connect() as session:
        yield session


@pytest.fixture
def ada(cluster):
    cluster.sql("DROP USER IF EXISTS ada; DROP ROLE IF EXISTS feeds")
    cluster.sql("CREATE USER ada PASSWORD 'p'; CREATE ROLE feeds; GRANT feeds TO ada")
    with cluster.connect(user="ada", password="p") as session:
        session.execute("CREATE TEMP TABLE mine (name text)")
        yield session


def load(session, pattern, options=""):
    """Gives the loaded names, or the error's SQLSTATE."""
    try:
        session.execute(f"TRUNCATE mine; COPY mine FROM 's3://lake/{pattern}' {options}")
    except psycopg.Error as error:
        return error.sqlstate
    return [name for (name,) in answer(session, "SELECT name FROM mine ORDER BY 1")]


def export(folder):
    return f"COPY (SELECT 1 AS a) TO 's3://lake/{folder}{next(numbers)}.csv'"


@pytest.mark.parametrize(
    ("pattern", "options"),
    [
        *[("in/a.csv", ""), ("in/**", ""), ("in/missing.csv", ""), ("in/**", "(ONLY_NEW)"), ("none/**", "(ONLY_NEW)")],
        *[("in/**", "(MARK_LOADED)"), ("ice/metadata/v1.metadata.json", "(FORMAT iceberg)")],
    ],
)
def test_without_a_grant_nothing_is_read_or_listed(ada, pattern, options):
    assert load(ada, pattern, options) == "42501"


def test_a_grant_opens_its_folder_and_no_neighbour(admin, ada):
    admin.execute("GRANT READ FILES ON LOCATION 's3://lake/in' TO ada")
    assert load(ada, "in/**") == ["in/a.csv", "in/deep/b.csv"]
    assert load(ada, "in/deep/b.csv") == ["in/deep/b.csv"]
    for pattern in "inner/c.csv", "In/d.csv", "in.csv", "in*/*", "i?/a.csv", "**", "in**":
        assert load(ada, pattern) == "42501", pattern
    assert load(ada, "in/../inner/c.csv") == load(ada, "in//a.csv") == "22023"


def test_reading_and_writing_are_apart(cluster, admin, ada):
    assert sqlstate(ada, export("out/")) == "42501"
    admin.execute("GRANT READ FILES ON LOCATION 's3://lake/in/' TO ada")
    admin.execute("GRANT WRITE FILES ON LOCATION 's3://lake/out/' TO ada")
    ada.execute(export("out/"))
    assert load(ada, "out/*") == "42501"
    for statement in export("in/"), export("out"), "COPY mine TO 's3://lake/outer/' (FORMAT iceberg)":
        assert sqlstate(ada, statement) == "42501"
    assert len(Bucket(cluster, "lake").list("out")) == 1


def test_each_file_of_an_iceberg_table_needs_the_grant(admin, ada):
    admin.execute("GRANT READ FILES ON LOCATION 's3://lake/ice/metadata' TO ada")
    assert load(ada, "ice/metadata/v1.metadata.json") == "42501"
    admin.execute("GRANT READ FILES ON LOCATION 's3://lake/ice/data' TO ada")
    assert load(ada, "ice/metadata/v1.metadata.json") == ["ice"]


def test_a_grant_goes_no_further_than_the_operators_folders(admin, ada):
    admin.execute("GRANT ALL ON LOCATION 's3://varve', 's3://other' TO ada")
    for bucket in "varve", "other":
        assert sqlstate(ada, f"COPY mine FROM 's3://{bucket}/**'") == "42501"
        assert sqlstate(ada, f"COPY mine TO 's3://{bucket}/a.csv'") == "42501"


@pytest.mark.parametrize("statement", ["COPY mine FROM 's3://lake/in/**' (ONLY_NEW)", export("late/")])
def test_a_revocation_reaches_an_open_transaction(admin, ada, statement):
    admin.execute("GRANT READ FILES, WRITE FILES ON LOCATION 's3://lake' TO feeds")
    ada.execute("BEGIN; COPY mine FROM 's3://lake/in/a.csv'")
    admin.execute("REVOKE feeds FROM ada")
    assert sqlstate(ada, statement) == "42501"
    ada.execute("ROLLBACK")


def test_a_revocation_takes_the_folders_below_and_tells_of_those_above(admin, ada):
    listing = "SELECT object_name, level FROM sys.grants WHERE scope = 'location' ORDER BY 1, 2"
    admin.execute("GRANT ALL ON LOCATION 's3://lake/in/deep' TO ada")
    admin.execute("GRANT READ FILES ON LOCATION 's3://lake/inner' TO ada")
    admin.execute("REVOKE READ FILES ON LOCATION 's3://lake/in' FROM ada")
    assert answer(ada, listing) == [("s3://lake/in/deep/", "write files"), ("s3://lake/inner/", "read files")]
    assert load(ada, "in/deep/b.csv") == "42501"
    notices = []
    admin.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    admin.execute("REVOKE ALL ON LOCATION 's3://lake/inner/x' FROM ada")
    assert notices == ['"ada" still has that through a grant on location "s3://lake/inner/"; revoke that too']


def test_only_administrators_grant_locations(admin, ada):
    admin.execute("GRANT ALL ON LOCATION 's3://lake' TO ada")
    assert sqlstate(ada, "GRANT READ FILES ON LOCATION 's3://lake/in' TO feeds") == "42501"
    assert sqlstate(ada, "REVOKE READ FILES ON LOCATION 's3://lake/in' FROM feeds") == "42501"
    admin.execute("REVOKE ALL ON LOCATION 's3://lake' FROM ada; ALTER USER ada ADMIN")
    assert load(ada, "in.csv") == ["in.csv"]


@pytest.mark.parametrize(
    ("statement", "code"),
    [
        ("GRANT READ FILES ON LOCATION 's3://lake/in/*' TO ada", "22023"),
        ("GRANT READ FILES ON LOCATION 's3://lake/in/../x' TO ada", "22023"),
        ("GRANT READ FILES ON LOCATION '/tmp' TO ada", "22023"),
        ("GRANT READ FILES ON LOCATION 's3://' TO ada", "22023"),
        ("GRANT READ FILES ON LOCATION lake TO ada", "42601"),
        ("GRANT READ FILES ON LOCATION 's3://lake' TO nobody", "42704"),
        ("GRANT READ ON LOCATION 's3://lake' TO ada", "0A000"),
        ("GRANT READ FILES ON SCHEMA public TO ada", "0A000"),
    ],
)
@pytest.mark.usefixtures("ada")
def test_refusals(admin, statement, code):
    assert sqlstate(admin, statement) == code


def test_a_new_rejects_table_is_open_only_to_its_maker(cluster, admin, ada):
    admin.execute("""CREATE SCHEMA shop; CREATE TABLE shop.sales (name int); CREATE USER eve PASSWORD 'p';
        GRANT WRITE ON SCHEMA shop TO ada, eve; GRANT READ FILES ON LOCATION 's3://lake/in' TO ada""")
    for key in "a.csv", "deep/b.csv":
        ada.execute(f"COPY shop.sales FROM 's3://lake/in/{key}' (REJECTS_TABLE 'shop.bad')")
    lines = [("in/a.csv",), ("in/deep/b.csv",)]
    assert answer(ada, "SELECT content FROM shop.bad ORDER BY 1") == lines
    with cluster.connect(user="eve", password="p") as eve:
        assert answer(eve, "SELECT content FROM shop.bad") == []
        assert sqlstate(eve, "CREATE TABLE shop.twin CLONE shop.bad") == "42501"
        ada.execute("ALTER TABLE shop.bad DISABLE ROW LEVEL SECURITY")
        assert answer(eve, "SELECT content FROM shop.bad ORDER BY 1") == lines
