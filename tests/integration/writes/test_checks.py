"""No path brings a row that breaks a CHECK constraint. tests/dialect/cases/checks.sql has the other cases."""

import itertools

import pytest

from tests.integration.access.bound_sessions import outcome
from tests.support.sessions import commit

CLUSTER_OPTIONS = {"workers": 1, "copy_from": "s3://lake", "copy_to": "s3://lake"}
ADD = "ALTER TABLE lines ADD CONSTRAINT positive CHECK (n > 0)"
numbers = itertools.count()


@pytest.fixture
def sessions(cluster):
    schema = f"checks{next(numbers)}"
    cluster.sql(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.lines AS FROM (VALUES (1, 1), (2, 2)) v(id, n)")
    options = f"-c search_path={schema}"
    with cluster.connect(options=options) as one, cluster.connect(options=options) as other:
        yield one, other


@pytest.fixture
def db(sessions):
    sessions[0].execute(ADD)
    return sessions[0]


def values(session, table="lines"):
    return outcome(session, f"SELECT n FROM {table} ORDER BY id")


def copy_in(session, text):
    with session.cursor().copy("COPY lines FROM STDIN") as copy:
        copy.write(text)


def test_copy_from_the_client(db):
    with pytest.raises(Exception, match='violates the check constraint "positive"'):
        copy_in(db, "3\t3\n4\t0\n")
    copy_in(db, "3\t3\n4\t\\N\n")
    assert values(db) == [1, 2, 3, None]


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_a_feed_loads_nothing_while_an_object_breaks_it(db, kind):
    feed = f"COPY lines FROM 's3://lake/{kind}/' (ONLY_NEW)"
    db.execute(f"COPY (SELECT 3 AS id, 3 AS n) TO 's3://lake/{kind}/a.{kind}'")
    db.execute(f"COPY (SELECT 4 AS id, -4 AS n) TO 's3://lake/{kind}/b.{kind}'")
    assert outcome(db, feed) == "23514"
    assert values(db) == [1, 2]
    db.execute("ALTER TABLE lines DROP CONSTRAINT positive, ADD CHECK (n <> 0)")
    db.execute(feed)
    assert values(db) == [1, 2, 3, -4]


@pytest.mark.parametrize("masks", ["always", "never"])
def test_changes_with_and_without_masks(db, masks):
    db.execute(f"SET masks = {masks}")
    assert outcome(db, "UPDATE lines SET n = 0 WHERE id = 1") == "23514"
    db.execute("UPDATE lines SET n = 5 WHERE id = 1; INSERT INTO lines VALUES (3, 3), (4, NULL)")
    db.execute("DELETE FROM lines WHERE id = 4")
    db.execute("ALTER TABLE lines ALTER n SET NOT NULL")
    db.execute("OPTIMIZE lines")
    assert values(db) == [5, 2, 3]


def test_restore(sessions):
    db = sessions[0]
    bad = commit(db, "INSERT INTO lines VALUES (3, 0)")
    good = commit(db, "UPDATE lines SET n = 3 WHERE id = 3")
    db.execute(f"{ADD}; DELETE FROM lines")
    assert outcome(db, f"RESTORE lines TO VERSION {bad}") == "23514"
    db.execute(f"RESTORE lines TO VERSION {good}")
    assert values(db) == [1, 2, 3]
    assert outcome(db, "INSERT INTO lines VALUES (4, 0)") == "23514"


def test_a_clone_has_it_and_publish_tests_it(db):
    db.execute("CREATE TABLE fix CLONE lines")
    assert outcome(db, "UPDATE fix SET n = 0 WHERE id = 1") == "23514"
    db.execute("ALTER TABLE fix DROP CONSTRAINT positive")
    db.execute("UPDATE fix SET n = 0 WHERE id = 1")
    assert outcome(db, "ALTER TABLE lines PUBLISH fix") == "23514"
    db.execute("UPDATE fix SET n = 7 WHERE id = 1")
    db.execute("ALTER TABLE lines PUBLISH fix")
    assert values(db) == [7, 2]


def test_undrop_brings_it_back(db):
    db.execute("DROP TABLE lines")
    db.execute("UNDROP TABLE lines")
    assert outcome(db, "INSERT INTO lines VALUES (4, 0)") == "23514"


WRITES = [
    "INSERT INTO lines VALUES (3, 0)",
    "INSERT INTO lines SELECT 3, n - n FROM lines",
    "UPDATE lines SET n = 0",
    "RESTORE lines TO VERSION {bad}",
]


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("writer_is_first", [True, False])
def test_of_a_new_constraint_and_a_write_that_breaks_it_one_commits(sessions, write, writer_is_first):
    writer, owner = sessions
    bad = commit(writer, "INSERT INTO lines VALUES (3, 0)")
    writer.execute("DELETE FROM lines WHERE id = 3")
    writer.execute(f"BEGIN; {write.format(bad=bad)}")
    owner.execute(f"BEGIN; {ADD}")
    order = (writer, owner) if writer_is_first else (owner, writer)
    assert [outcome(session, "COMMIT") for session in order] == [None, "40001"]
    assert (0 in values(owner)) == writer_is_first


def test_a_load_of_good_rows_does_not_stop_a_new_constraint(sessions):
    writer, owner = sessions
    owner.execute(f"BEGIN; {ADD}")
    writer.execute("INSERT INTO lines VALUES (3, 3)")
    owner.execute("COMMIT")
    assert outcome(writer, "INSERT INTO lines VALUES (4, 0)") == "23514"


def test_it_binds_a_user_under_policies(cluster, db):
    [schema] = outcome(db, "SELECT current_schema()")
    db.execute("""CREATE USER ann PASSWORD 'p'; GRANT WRITE ON lines TO ann;
        ALTER TABLE lines ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON lines USING (id = 1)""")
    with cluster.connect(user="ann", password="p", options=f"-c search_path={schema}") as ann:
        for write in "UPDATE lines SET n = 0", "INSERT INTO lines VALUES (1, 0)":
            assert outcome(ann, write) == "23514"
        for refused in "INSERT INTO lines VALUES (2, 1)", "ALTER TABLE lines ADD CHECK (n < 2)":
            assert outcome(ann, refused) == "42501"
        ann.execute("UPDATE lines SET n = 9")
    assert values(db) == [9, 2]
