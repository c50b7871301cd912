"""Writes that Varve takes for a repeat though they are new, or for new though they are a repeat."""

import contextlib

import psycopg
import pytest

from tests.support.sessions import answer

CLUSTER_OPTIONS = {"copy_from": "s3://lake", "copy_to": "s3://lake"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7375")
def test_a_request_id_that_is_used_again_for_a_refilled_source_stores_its_rows_or_fails(cluster):
    move = "SET LOCAL request_id = 'nightly'; INSERT INTO sales SELECT * FROM staged"
    with cluster.connect() as db:
        db.execute("CREATE TABLE sales (n INT); CREATE TABLE staged AS SELECT 1 AS n")
        db.execute(move)
        db.execute("TRUNCATE staged; INSERT INTO staged VALUES (2)")
        with contextlib.suppress(psycopg.DatabaseError):
            db.execute(move)
            assert answer(db, "SELECT n FROM sales ORDER BY n") == [(1,), (2,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7376")
def test_only_new_does_not_double_the_rows_of_the_tables_own_export(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE arrivals AS SELECT 1 AS n")
        db.execute("COPY arrivals TO 's3://lake/in/saved.parquet'")
        with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            db.execute("COPY arrivals FROM 's3://lake/in/' (ONLY_NEW)")
        assert answer(db, "SELECT n FROM arrivals") == [(1,)]
