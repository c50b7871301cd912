"""The database that c63fb75 stored, as shop.py saved it, gives the answers that it gave then."""

import contextlib

import psycopg
import pytest

from tests.conftest import reported
from tests.stored_formats import shop
from tests.stored_formats.archives import FOLDER, upload
from tests.support.bucket import Bucket
from tests.support.cluster import Cluster
from tests.support.sessions import commit, rows, sqlstate, version

CLUSTER_OPTIONS = {"workers": 1}
pytestmark = pytest.mark.parametrize("schema", shop.SCHEMAS)


@pytest.fixture(scope="module")
def opened(cluster):
    bucket = Bucket(cluster, "stored")
    upload(bucket, "shop", FOLDER / "samples" / "shop-c63fb75.tar.xz")
    with reported(Cluster(workers=1, take_over=True, **bucket.cluster_options("shop"))) as opened:
        yield opened.up()


def connect(opened, schema, **options):
    db = opened.connect(**options)
    db.execute(f"SET search_path = {schema}")
    return db


def version_that_added(db, n):
    [(added,)] = rows(db, f"(SELECT _loaded_version FROM ledger WHERE n = {n})")
    return added


def test_views_keep_their_values_types_and_names(opened, schema):
    with connect(opened, schema) as db:
        assert {name: repr(rows(db, name)) for name in shop.VIEWS} == {
            name: repr(answer) for name, (_, answer) in shop.VIEWS.items()
        }
        assert [column.name for column in db.execute("FROM unnamed").description] == [
            "count_star()",
            "max((units / 2))",
        ]


def test_a_user_s_queries_keep_their_answers(opened, schema):
    with connect(opened, schema, user=f"{schema}_analyst", password="p") as db:
        for query, answer in shop.VIEWS.values():
            assert repr(rows(db, f"({query})")) == repr(answer), query
        assert sqlstate(db, "DELETE FROM sales") == "42501"


def test_the_past_keeps_its_answers(opened, schema):
    with connect(opened, schema) as db:
        db.execute(f"SET as_of = {version_that_added(db, 1) - 4}")  # Between the two updates.
        assert rows(db, "halves") == [(1.0,), (3.5,), (4.5,)]
        assert rows(db, "best") == [(2,)]


def test_a_time_finds_its_version(opened, schema):
    with connect(opened, schema) as db:
        [(time,)] = rows(db, f"(SELECT committed_at FROM sys.history WHERE version = {version_that_added(db, 10)})")
        assert rows(db, f"(SELECT n FROM ledger AT (TIMESTAMP => TIMESTAMPTZ '{time}'))") == [(1,), (10,)]


def test_a_repeat_reports_the_first_version(opened, schema):
    with connect(opened, schema) as db:
        for name, n in [("plain", 1), ("divided", 10)]:
            db.execute(f"SET request_id = '{schema}-{name}'")
            assert commit(db, shop.REQUESTS[name]) == version_that_added(db, n)
        db.execute(f"SET request_id = '{schema}-parameters'")
        db.execute(*shop.WITH_PARAMETERS)
        assert version(db) == version_that_added(db, 1_000_000)


@pytest.mark.parametrize("name", ["kept", "dropped", "staged", "emptied"])
def test_a_request_with_temporary_tables_never_commits_again(opened, schema, name):
    with connect(opened, schema) as db:
        db.execute(shop.STAGE)
        db.execute(f"SET request_id = '{schema}-{name}'")
        with contextlib.suppress(psycopg.Error):  # A repeat may be told that it has committed already.
            db.execute(shop.REQUESTS[name])
    assert opened.sql(f"SELECT sum(n) FROM {schema}.ledger") == [(1_111_111,)]
