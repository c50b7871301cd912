"""The query history that release 0.5.0 stored, as queried.py saved it, can be read, added to and deleted from."""

import pytest

from tests.stored_formats.archives import FOLDER, upload
from tests.stored_formats.queried import MARKS
from tests.support.bucket import Bucket
from tests.support.cluster import wait_until
from tests.support.sessions import answer
from tests.support.stored_texts import findings

CLUSTER_OPTIONS = {"workers": 1}
MARKED = "SELECT sql, coordinator FROM sys.query_history WHERE query_tag = 'marks' ORDER BY sql"


def test_it_opens_whole(cluster, make_cluster):
    bucket = Bucket(cluster, "stored")
    upload(bucket, "queried", FOLDER / "samples" / "queried-60fdef5b.tar.xz")

    def is_stored(text):
        return any(findings(bucket, "queried/meta/history", text))

    assert is_stored("deleted earlier")
    opened = make_cluster(workers=1, take_over=True, **bucket.cluster_options("queried"))
    marks = [(f"SELECT 'mark {number}'", f"coordinator-{number % 2}") for number in range(MARKS)]
    assert opened.sql(MARKED) == marks
    assert opened.sql("SELECT sql FROM sys.query_history WHERE contains(sql, %s)", ["deleted earlier"]) == []
    with opened.connect(user="ada", password="p") as ada:
        assert answer(ada, MARKED) == marks[:1]

    with opened.connect(options="-c query_tag=marks") as db:
        db.execute("SELECT 'mark 9'")
    with opened.connect() as db:
        assert db.execute("DELETE FROM sys.query_history WHERE sql = %s", [marks.pop(3)[0]]).rowcount == 1
    assert [is_stored(text) for text in ("mark 2", "mark 3", "deleted earlier")] == [True, False, False]
    opened.down()
    assert opened.up().sql(MARKED) == [*marks, ("SELECT 'mark 9'", "coordinator-0")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7407")
def test_it_goes_no_later_than_newer_statements(cluster, make_cluster):
    bucket = Bucket(cluster, "stored")
    upload(bucket, "brief", FOLDER / "samples" / "queried-60fdef5b.tar.xz")
    options = {"query_history": "2s", "gc_interval": "1s", **bucket.cluster_options("brief")}
    opened = make_cluster(workers=1, take_over=True, **options)
    opened.sql("SELECT 'newer'")
    wait_until(lambda: not opened.sql("FROM sys.query_history WHERE sql = %s", ["SELECT 'newer'"]), "its expiry")
    assert opened.sql(MARKED) == []
