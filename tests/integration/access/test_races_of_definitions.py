"""A transaction's change of access conflicts with another commit, or has the effect that it would have after it."""

import contextlib
import itertools

import psycopg
import pytest

from tests.integration.access.bound_sessions import PROTECT, outcome

CLUSTER_OPTIONS = {"workers": 1}
NUMBERS = itertools.count()
PUBLISH = "CREATE TABLE n CLONE t; GRANT READ ON n TO {reader}; %s; ALTER TABLE n RENAME TO t"
TIGHTEN = "ALTER POLICY low ON t USING (k < 1)"
# The transaction, and the other commit.
RACES = {
    "clone-and-drop": (PUBLISH % "DROP TABLE t", TIGHTEN),
    "clone-and-rename": (PUBLISH % "ALTER TABLE t RENAME TO old", TIGHTEN),
    "past-clone": (PUBLISH.replace("CLONE t", "CLONE t AT (VERSION => @)") % "DROP TABLE t", TIGHTEN),
    "idle-enable": (
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY; INSERT INTO t VALUES (99)",
        "ALTER TABLE t DISABLE ROW LEVEL SECURITY",
    ),
    "idle-alter": (
        "ALTER POLICY low ON t USING (k < 3); INSERT INTO t VALUES (99)",
        "ALTER POLICY low ON t USING (true)",
    ),
    "replace": ("CREATE OR REPLACE TABLE t CLONE t", TIGHTEN),
}


def seen_by(cluster, reader, schema):
    with cluster.connect(user=reader, password="p") as db, contextlib.suppress(psycopg.errors.InsufficientPrivilege):
        return db.execute(f"SELECT k FROM {schema}.t ORDER BY k").fetchall()
    return None


def play(cluster, own, other, overlap):
    """What the reader sees afterwards."""
    schema, reader, role = (f"{name}_{next(NUMBERS)}" for name in ("schema", "reader", "role"))
    cluster.sql(f"CREATE SCHEMA {schema}; CREATE USER {reader} PASSWORD 'p'; CREATE ROLE {role}")
    own, other = (text.format(reader=reader, role=role) for text in (own, other))
    with cluster.connect(options=f"-c search_path={schema}") as db:
        db.execute(f"CREATE TABLE t AS SELECT range::INT AS k FROM range(5); GRANT READ ON t TO {reader}")
        db.execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY low ON t USING (k < 3)")
        own = own.replace("@", db.info.parameter_status("varve.version"))
        if overlap:
            db.execute(f"BEGIN; {own}")
        cluster.sql(f"SET search_path = {schema}; {other}")
        db.execute("COMMIT" if overlap else own)
    return seen_by(cluster, reader, schema)


@pytest.mark.parametrize(("own", "other"), RACES.values(), ids=RACES)
def test_a_commit_beside_a_change_of_policies_opens_no_row(cluster, own, other):
    due = play(cluster, own, other, overlap=False)
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        assert play(cluster, own, other, overlap=True) == due


def test_a_grant_does_not_pass_to_a_later_namesake_of_its_role(cluster):
    own = "CREATE OR REPLACE TABLE t AS SELECT 0 AS k; REVOKE READ ON t FROM {reader}; GRANT READ ON t TO {role}"
    other = "DROP ROLE {role}; CREATE ROLE {role}; GRANT {role} TO {reader}"
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        assert play(cluster, own, other, overlap=True) is None


@pytest.mark.parametrize(
    ("own", "other"),
    [
        ("DROP TABLE t RESTRICT; CREATE VIEW t AS SELECT 1 AS k", "CREATE VIEW v AS SELECT k FROM t"),
        ("CREATE POLICY few ON t AS RESTRICTIVE TO {role} USING (k < 1)", "DROP ROLE {role}"),
        ("DROP ROLE {role}", "CREATE POLICY more ON t USING (pg_has_role('{role}', 'member'))"),
    ],
)
def test_a_drop_and_a_new_use_of_its_object_do_not_both_commit(cluster, own, other):
    errors = psycopg.errors
    for overlap in (False, True):
        with pytest.raises(
            (errors.SerializationFailure, errors.DependentObjectsStillExist, errors.UndefinedObject)
        ) as e:
            play(cluster, own, other, overlap)
        assert "was dropped" not in str(e.value) or e.value.sqlstate == "40001", overlap


@pytest.mark.parametrize("use", ["CREATE VIEW v AS FROM access", PROTECT], ids=["view", "policy"])
def test_a_new_use_of_a_table_does_not_commit_after_its_drop(sales, use):
    sales.run(f"BEGIN; {use}")
    sales.cluster.sql(f"DROP TABLE {sales.schema}.access RESTRICT")
    assert outcome(sales.admin, "COMMIT") == "40001"


@pytest.mark.parametrize(
    ("own", "other", "refusal"),
    [
        ("DROP origin", "CREATE POLICY home ON sales USING (origin = 2)", "40001"),
        ("DROP origin CASCADE", "ALTER POLICY own ON sales WITH CHECK (origin = 1)", "40001"),
        ("ALTER shop DROP NOT NULL", "ALTER TABLE sales ADD PRIMARY KEY (shop)", "40001"),
        ("DROP origin", "CREATE POLICY sold ON sales AS RESTRICTIVE USING (amount > 0)", None),
        ("ADD note text", "ALTER TABLE sales ADD PRIMARY KEY (shop)", None),
    ],
)
def test_a_change_of_columns_conflicts_with_a_new_policy_or_key_that_needs_them(sales, own, other, refusal):
    sales.run(f"{PROTECT}; ALTER TABLE sales ALTER shop SET NOT NULL | BEGIN; ALTER TABLE sales {own}")
    with sales.connect() as second:
        second.execute(other)
    assert outcome(sales.admin, "COMMIT") == refusal
    assert sales.amounts() == [10]
