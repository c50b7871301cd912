"""ONLY_NEW doubts an object whose rows were copied out of a table before that was replaced or restored."""

import itertools

import pytest

from tests.support.s3 import put_object
from tests.support.sessions import commit, sqlstate

CLUSTER_OPTIONS = {"workers": 1, "copy_from": "s3://lake", "copy_to": "s3://lake"}
numbers = itertools.count()


def failing(value, bug):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=bug))


@pytest.fixture
def feed(cluster):
    """A session with an empty table t, and a folder with two objects under in/."""
    name = f"replaced{next(numbers)}"
    for n in (1, 2):
        put_object(cluster, f"lake/{name}/in/{n}.csv", f"n\n{n}\n".encode())
    with cluster.connect(options=f"-c search_path={name}") as db:
        db.execute(f"CREATE SCHEMA {name}; CREATE TABLE t (n INT)")
        yield db, f"s3://lake/{name}"


@pytest.mark.parametrize(
    "steps",
    [
        "{load_and_copy} | DROP TABLE aside",
        failing("{load_and_copy} | RESTORE TABLE aside TO VERSION {renamed}", "bug 3514"),
        failing("{load_and_copy} | CREATE OR REPLACE TABLE aside (n INT); INSERT INTO aside VALUES (9)", "bug 3514"),
        failing("CREATE OR REPLACE TABLE aside (n INT) | {load_and_copy}", "bug 3514"),
    ],
    ids=["dropped", "restored", "replaced", "emptied first"],
)
def test_a_name_keeps_what_its_renamed_table_loaded(feed, steps):
    db, folder = feed
    db.execute(f"COPY t FROM '{folder}/in/1.csv' (ONLY_NEW)")
    renamed = commit(db, "ALTER TABLE t RENAME TO aside")
    load_and_copy = f"COPY aside FROM '{folder}/in/*' (ONLY_NEW) | CREATE TABLE copied AS FROM aside"
    for step in steps.format(load_and_copy=load_and_copy, renamed=renamed).split(" | "):
        db.execute(step)
    db.execute("ALTER TABLE copied RENAME TO t")
    assert sqlstate(db, f"COPY t FROM '{folder}/in/2.csv' (ONLY_NEW)") == "55000"


@pytest.mark.parametrize(
    "emptying", ["TRUNCATE t", failing("TRUNCATE t; CREATE OR REPLACE TABLE t AS FROM t", "bug 3515")]
)
def test_loads_keep_their_order_across_a_replacement(feed, emptying):
    db, folder = feed
    job, export = f"COPY t FROM '{folder}/in/*' (ONLY_NEW)", f"'{folder}/export.parquet'"
    for step in ["BEGIN", job, f"COPY t TO {export}", emptying, f"COPY t FROM {export}", "COMMIT"]:
        db.execute(step)
    db.execute(f"CREATE OR REPLACE TABLE t (n INT); COPY t FROM {export}")
    assert sqlstate(db, job) == "55000"
