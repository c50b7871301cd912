"""Loads into rebuilt tables, and of nested Parquet values."""

import contextlib
import os

import psycopg
import pytest

from tests.support.cluster import default_binary
from tests.support.s3 import put_object

CLUSTER_OPTIONS = {"workers": 1, "copy_from": "s3://lake", "copy_to": "s3://lake"}
RELEASE_0_3 = os.environ.get("VARVE_6E2826F6")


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2952")
def test_a_new_export_in_a_folder_that_the_earlier_table_loaded_is_no_repeat(cluster):
    job = feed(cluster, "archived")
    put_object(cluster, "lake/archived/months/january.csv", b"n\n0\n")
    backfill = "COPY archived FROM 's3://lake/archived/months/*'"
    cluster.sql(backfill)
    cluster.sql("COPY (FROM archived WHERE n > 0) TO 's3://lake/archived/months/february.parquet'")
    cluster.sql(f"CREATE OR REPLACE TABLE archived (n INT); {backfill}")
    assert numbers_after(cluster, job, "archived") == [0, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2953")
def test_an_export_that_the_earlier_table_loaded_back_is_no_repeat(cluster):
    job = feed(cluster, "reloaded")
    cluster.sql("COPY reloaded TO 's3://lake/reloaded/all.parquet'")
    reload = "COPY reloaded FROM 's3://lake/reloaded/all.parquet'"
    cluster.sql(f"TRUNCATE reloaded; {reload}")
    cluster.sql(f"CREATE OR REPLACE TABLE reloaded (n INT); {reload}")
    assert numbers_after(cluster, job, "reloaded") == [1]


@pytest.mark.skipif(not RELEASE_0_3, reason="needs VARVE_6E2826F6")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2954")
def test_a_table_that_left_its_name_before_the_upgrade_is_an_earlier_table(make_cluster):
    own = make_cluster(binary=RELEASE_0_3, **CLUSTER_OPTIONS)
    job = feed(own, "t")
    own.sql("ALTER TABLE t RENAME TO old")
    own.down()
    own.binary = default_binary()
    own.up().sql("CREATE TABLE t AS FROM old")
    assert numbers_after(own, job, "t") == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2955")
def test_a_parquet_field_that_differs_in_case_fills_no_other(loads):
    loads.create("(s STRUCT(price INT, price_1 INT))")
    loads.run(loads.parquet({"s": [{"price": 1, "Price": 2, "price_1": None}]}))
    assert loads.cluster.sql(f"SELECT count(s.price_1) FROM {loads.table}") == [(0,)]


@pytest.mark.parametrize(("kind", "value"), [("TEXT[1]", [["a", "b"]]), ("STRUCT(f TEXT[])", {"f": [["a", "b"]]})])
def test_inner_lists_become_no_texts_in_an_array_or_a_struct(loads, kind, value):
    loads.create(f"(c {kind})")
    loads.refusal(loads.parquet({"c": [value]}))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2957")
def test_no_escapes_are_read_in_a_list_of_parquet_strings(loads):
    loads.create("(plain BLOB, listed BLOB[])")
    loads.run(loads.parquet({"plain": [r"a\x00"], "listed": [[r"a\x00"]]}))
    assert loads.cluster.sql(f"FROM {loads.table} WHERE plain <> listed[1]") == []
