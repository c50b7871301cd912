"""Loads into rebuilt tables, and of nested Parquet values."""

import contextlib
import uuid

import psycopg
import pytest

from tests.support.s3 import put_object

CLUSTER_OPTIONS = {"workers": 1, "copy_from": "s3://lake", "copy_to": "s3://lake"}


@pytest.fixture
def name():
    return f"t_{uuid.uuid4().hex}"


def feed(cluster, table):
    """Makes a table that has loaded one object, and gives the job's statement."""
    put_object(cluster, f"lake/{table}/in/1.csv", b"n\n1\n")
    job = f"COPY {table} FROM 's3://lake/{table}/in/*' (ONLY_NEW)"
    cluster.sql(f"CREATE TABLE {table} (n INT); {job}")
    return job


def numbers_after(cluster, job, table):
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        cluster.sql(job)
    return [n for (n,) in cluster.sql(f"SELECT n FROM {table} ORDER BY n")]


def test_a_new_export_in_a_folder_that_the_earlier_table_loaded_is_no_repeat(cluster):
    job = feed(cluster, "archived")
    put_object(cluster, "lake/archived/months/january.csv", b"n\n0\n")
    backfill = "COPY archived FROM 's3://lake/archived/months/*'"
    cluster.sql(backfill)
    cluster.sql("COPY (FROM archived WHERE n > 0) TO 's3://lake/archived/months/february.parquet'")
    cluster.sql(f"CREATE OR REPLACE TABLE archived (n INT); {backfill}")
    assert numbers_after(cluster, job, "archived") == [0, 1]


@pytest.mark.parametrize(
    "steps",
    [
        ["{job}", "{export}", "TRUNCATE {t}; {reload}"],
        ["{job}; {export}; TRUNCATE {t}; {reload}"],
        ["{job}", "{export}", "TRUNCATE {t}; {reload}", "COPY {t} FROM 's3://lake/{t}/in/1.csv' (MARK_LOADED)"],
        ["{job}", "{export}", "{replace}; {reload}", "TRUNCATE {t}; COPY {t} FROM 's3://lake/{t}/in/*'"],
    ],
)
def test_an_export_that_the_earlier_table_loaded_back_is_no_repeat(cluster, name, steps):
    put_object(cluster, f"lake/{name}/in/1.csv", b"n\n1\n")
    statements = {
        "job": f"COPY {name} FROM 's3://lake/{name}/in/*' (ONLY_NEW)",
        "export": f"COPY {name} TO 's3://lake/{name}/all.parquet'",
        "reload": f"COPY {name} FROM 's3://lake/{name}/all.parquet'",
        "replace": f"CREATE OR REPLACE TABLE {name} (n INT)",
    }
    for step in ["{replace}", *steps, "{replace}; {reload}"]:
        cluster.sql(step.format(t=name, **statements))
    assert numbers_after(cluster, statements["job"], name) == [1]


@pytest.mark.parametrize(
    "steps",
    [
        ["{load}", "CREATE TABLE {t} AS FROM {t}_old"],
        ["{load}; CREATE TABLE {t} AS FROM {t}_old"],
        ["CREATE TABLE {t} (n INT)", "{load}", "INSERT INTO {t} FROM {t}_old"],
        ["{load}", "CREATE TABLE {t}_new AS FROM {t}_old", "DROP TABLE {t}_old", "ALTER TABLE {t}_new RENAME TO {t}"],
    ],
)
def test_what_a_table_loaded_after_its_renaming_is_in_doubt_under_the_old_name(cluster, name, steps):
    job = feed(cluster, name)
    cluster.sql(f"ALTER TABLE {name} RENAME TO {name}_old")
    put_object(cluster, f"lake/{name}/in/2.csv", b"n\n2\n")
    for step in steps:
        cluster.sql(step.format(t=name, load=job.replace(name, f"{name}_old", 1)))
    cluster.sql(f"COPY {name} FROM 's3://lake/{name}/in/1.csv' (MARK_LOADED)")
    assert numbers_after(cluster, job, name) == [1, 2]


def test_a_renamed_table_and_its_filled_successor_share_a_feed_by_reload(cluster, name):
    job = feed(cluster, name)
    cluster.sql(f"ALTER TABLE {name} RENAME TO {name}_old; CREATE TABLE {name} AS FROM {name}_old")
    cluster.sql(job.replace("ONLY_NEW", "MARK_LOADED"))
    put_object(cluster, f"lake/{name}/in/2.csv", b"n\n2\n")
    cluster.sql(job.replace(name, f"{name}_old", 1))
    assert numbers_after(cluster, job, name) == [1]
    assert numbers_after(cluster, job.replace("ONLY_NEW", "ONLY_NEW, RELOAD"), name) == [1, 2]


SHAPES = [
    ("{}", lambda v: v),
    ("{}[]", lambda v: [v]),
    ("{}[1]", lambda v: [v]),
    ("STRUCT(f {}[])", lambda v: {"f": [v]}),
]


@pytest.mark.parametrize(("kind", "wrap"), SHAPES)
def test_a_parquet_field_that_differs_in_case_fills_no_other(loads, kind, wrap):
    loads.create(f"(n INT, s {kind.format('STRUCT(price INT, price_1 INT)')})")
    file = loads.parquet({"n": [1], "s": [wrap({"price": 1, "Price": 2, "price_1": None})]})
    assert 'field "Price" of column "s" is given more than once' in loads.refusal(file)
    loads.cluster.sql(f"ALTER TABLE {loads.table} DROP s")
    loads.load(file, "--ignore-extra-columns")


@pytest.mark.parametrize(("kind", "value"), [("TEXT[1]", [["a", "b"]]), ("STRUCT(f TEXT[])", {"f": [["a", "b"]]})])
def test_inner_lists_become_no_texts_in_an_array_or_a_struct(loads, kind, value):
    loads.create(f"(c {kind})")
    loads.refusal(loads.parquet({"c": [value]}))


@pytest.mark.parametrize(("kind", "wrap"), SHAPES)
def test_no_escapes_are_read_in_parquet_strings(loads, kind, wrap):
    loads.create(f"(texts {kind.format('BLOB')}, bytes {kind.format('BLOB')})")
    for text in [r"a\x00", "ü"]:
        loads.load(loads.parquet({"texts": [wrap(text), wrap(None)], "bytes": [wrap(text.encode()), wrap(None)]}))
        assert loads.cluster.sql(f"FROM {loads.table} WHERE texts IS DISTINCT FROM bytes") == []
