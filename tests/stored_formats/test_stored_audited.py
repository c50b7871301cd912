"""The database that release 0.5.0 stored, as audited.py saved it, gives the answers that it should."""

from collections import Counter

import pytest

from tests.conftest import reported
from tests.stored_formats import audited
from tests.stored_formats.archives import FOLDER, upload
from tests.stored_formats.test_stored_depot import connect
from tests.support.bucket import Bucket
from tests.support.cluster import Cluster
from tests.support.s3 import put_object
from tests.support.sessions import answer, rows, sqlstate
from tests.support.summaries import checked

CLUSTER_OPTIONS = {"workers": 1}
pytestmark = pytest.mark.parametrize("schema", audited.SCHEMAS)
LIVE = [i for i in range(20_500) if i % 1000 != 7]


@pytest.fixture(scope="module")
def opened(cluster):
    bucket = Bucket(cluster, "stored")
    upload(bucket, "audited", FOLDER / "samples/audited-60fdef5b.tar.xz")
    audited.deliver(cluster)
    options = {"copy_from": audited.LAKE, "copy_to": audited.LAKE, "query_history": "3650d"}
    options |= {"take_over": True, "old_replicas_stopped": True, **bucket.cluster_options("audited")}
    with reported(Cluster(workers=1, **options)) as opened:
        yield opened.up()


def aisle_of(pick):
    return 0 if pick % 480 == 1 else pick % 8


def units_by(key, picks):
    sums = Counter()
    for pick in picks:
        sums[key(pick)] += 1 + pick % 7
    return sums


def test_no_state_that_a_wrong_step_made_is_read(opened, schema):
    with connect(opened, schema) as db:
        due = units_by(lambda pick: f"Bay {'ABCDEFGH'[pick % 8]} Level {1 + pick % 480 // 8 % 6}", LIVE)
        assert dict(answer(db, audited.BY_LOCATION)) == due
        db.execute("OPTIMIZE picks")
        assert checked(db, audited.BY_LOCATION) == {"by_location"}


def test_summaries_and_copies_serve_and_follow_later_writes(opened, schema):
    in_one_aisle = "SELECT sum(id) FROM picks JOIN bins USING (bin) WHERE aisle = 1"
    with connect(opened, schema) as db:
        assert {aisle: units for aisle, _, units in answer(db, audited.BY_AISLE)} == units_by(aisle_of, LIVE)
        assert answer(db, in_one_aisle) == [(sum(pick for pick in LIVE if aisle_of(pick) == 1),)]
        db.execute("UPDATE bins SET aisle = 3 WHERE bin = 2")
        db.execute("OPTIMIZE picks")
        assert checked(db, audited.BY_AISLE) == {"by_aisle"}
        checked(db, in_one_aisle)
        copies = f"sys.derived WHERE table_name = '{schema}.picks' AND name = 'in_aisles'"
        assert answer(db, f"SELECT row_count > 0 FROM {copies}") == [(True,)]


def test_tags_keep_their_versions(opened, schema):
    with connect(opened, schema) as db:
        db.execute(f"SET as_of = '{schema}_built'")
        due = units_by(lambda pick: pick % 8, range(20_000))
        assert {aisle: units for aisle, _, units in answer(db, audited.BY_AISLE)} == due
        db.execute("RESET as_of")
        assert rows(db, f"prices AT (TAG => '{schema}_listed')") == [(1, 10), (2, 20), (3, 30), (4, 40)]


def test_clones_keep_their_origins(opened, schema):
    with connect(opened, schema) as db:
        assert rows(db, "listed") == [(n, price, "none") for n, price in enumerate([11, 20, 32, 40, 50], 1)]
        assert sqlstate(db, "ALTER TABLE listed PUBLISH published") == "55000"
        assert sqlstate(db, "ALTER TABLE listed PUBLISH clashing") == "40001"
        assert sqlstate(db, "CREATE OR REPLACE TABLE listed CLONE pending") == "55000"
        db.execute("ALTER TABLE listed PUBLISH pending")
        assert rows(db, "(SELECT id, price FROM listed)") == [(1, 11), (3, 32), (4, 40), (5, 50)]


def test_grants_on_folders_hold(cluster, opened, schema):
    put_object(cluster, "lake/in/2.csv", b"n\n20\n")
    put_object(cluster, "lake/other/3.csv", b"n\n300\n")
    with connect(opened, schema, user=f"{schema}_feeder", password="p") as feeder:
        feeder.execute("COPY feed FROM 's3://lake/in/' (ONLY_NEW)")
        assert rows(feeder, "feed") == [(1,), (20,)]
        feeder.execute(f"COPY feed TO 's3://lake/out/{schema}.csv'")
        assert sqlstate(feeder, "COPY feed FROM 's3://lake/other/3.csv'") == "42501"
        assert sqlstate(feeder, "COPY feed TO 's3://lake/in/4.csv'") == "42501"


def test_the_query_history_is_whole_and_can_be_deleted_from(opened, schema):
    labelled = f"FROM sys.query_history WHERE query_tag = '{schema}' AND sql LIKE 'SELECT%'"
    with connect(opened, schema) as db:
        assert [text for (text,) in answer(db, f"SELECT sql {labelled} ORDER BY started_at")] == audited.LABELLED
        assert db.execute(f"DELETE {labelled} AND sql LIKE '%forgotten%'").rowcount == 1
        assert answer(db, f"SELECT sql {labelled}") == [(audited.LABELLED[0],)]
