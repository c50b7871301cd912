"""The databases that releases 0.3.0 to 0.5.0 stored, as depot.py saved them, give the answers that they should."""

from decimal import Decimal

import pytest

from tests.conftest import reported
from tests.stored_formats import depot
from tests.stored_formats.archives import FOLDER, upload
from tests.support.bucket import Bucket
from tests.support.cluster import Cluster, wait_until
from tests.support.s3 import put_object
from tests.support.sessions import answer, rows, sqlstate
from tests.support.summaries import checked

CLUSTER_OPTIONS = {"workers": 1}
pytestmark = pytest.mark.parametrize("schema", depot.SCHEMAS)
LIVE = [i for i in range(4000) if i % 100 != 7 and i not in (200, 300)]


@pytest.fixture(scope="module", params=["6e2826f6", "24e0f495", "60fdef5b"])
def opened(cluster, request):
    bucket = Bucket(cluster, "stored")
    upload(bucket, request.param, FOLDER / "samples" / f"depot-{request.param}.tar.xz")
    depot.deliver(cluster)
    options = {"old_replicas_stopped": True, **bucket.cluster_options(request.param)}
    with reported(Cluster(workers=1, take_over=True, copy_from=depot.LAKE, **options)) as opened:
        yield opened.up()


def connect(opened, schema, **options):
    db = opened.connect(**options)
    db.execute(f"SET search_path = {schema}")
    return db


def amount_of(ids):
    return sum(Decimal(i) / 4 for i in ids if i != 100)


@pytest.mark.parametrize("derived_files", ["on", "off"])
def test_masked_rows_stay_away_from_tables_summaries_and_copies(opened, schema, derived_files):
    with connect(opened, schema) as db:
        db.execute(f"SET derived_files = {derived_files}")
        regions = [[i for i in LIVE if i % 2 == odd] for odd in range(2)]
        assert rows(db, "(SELECT region, count(*), sum(amount) FROM sales JOIN stores USING (store) GROUP BY 1)") == [
            (f"r{odd}", len(ids), amount_of(ids)) for odd, ids in enumerate(regions)
        ]
        ids = [i for i in LIVE if i % 5 == 0]
        assert answer(db, "SELECT sum(id), sum(amount) FROM sales WHERE units = 0") == [(sum(ids), amount_of(ids))]
        declared = f"sys.derived WHERE declared AND table_name = '{schema}.sales' AND name LIKE 'by%'"
        assert rows(db, f"(SELECT name FROM {declared})") == [("by_region",), ("by_units",)]


def test_summaries_and_copies_come_to_serve_by_themselves_while_queries_are_answered(opened, schema):
    """No earlier test here asks for a build, and a summary of those releases has a form that is no longer read."""
    due = [(f"r{odd}", amount_of(i for i in LIVE if i % 2 == odd)) for odd in range(2)]
    by_region = "SELECT region, sum(amount) FROM sales JOIN stores USING (store) GROUP BY 1 ORDER BY 1"
    serving = f"SELECT name FROM sys.derived WHERE table_name = '{schema}.sales' AND serves_now"
    with connect(opened, schema) as db:

        def has_settled():
            assert answer(db, by_region) == due
            return {("by_region",), ("by_units",)} <= set(answer(db, serving))

        wait_until(has_settled, "the new layout")
        assert checked(db, by_region) == {"by_region"}


def test_the_past_keeps_its_rows(opened, schema):
    with connect(opened, schema) as db:
        [(loaded,)] = answer(db, "SELECT _loaded_version FROM sales WHERE id = 0")
        counts = [answer(db, f"SELECT count(*) FROM sales AT (VERSION => {loaded + later})") for later in range(2)]
        assert counts == [[(4000,)], [(3960,)]]
        assert answer(db, f"SELECT count(*) FROM table_changes('sales', {loaded}, {loaded + 1})") == [(40,)]


def test_a_summary_that_a_wrong_rule_built_is_not_read(opened, schema):
    with connect(opened, schema) as db:
        db.execute("OPTIMIZE sales")
        assert rows(db, "spellings") == [("1.1", 1998), ("1.10", 1960)]


def test_numbers_keep_their_places_and_views_their_tables(opened, schema):
    with connect(opened, schema) as db:
        assert rows(db, "(SELECT id, price::text, octet_length(code) FROM prices)") == [
            (1, "1.50", 4),
            (2, "2", 4),
            (3, "0.125", None),
        ]
        assert rows(db, "(SELECT rates[1] FROM prices WHERE id = 1)") == [(Decimal("1.5"),)]
        assert rows(db, "halves") == [(1, 3), (2, 4), (3, Decimal("0.25"))]
        assert rows(db, "(SELECT id, rate::text FROM tied)") == [(2, "2"), (3, "0.125")]


def test_policies_and_grants_bind_the_present_and_the_past(opened, schema):
    with connect(opened, schema) as db:
        [(replaced,)] = answer(db, "SELECT DISTINCT _loaded_version FROM pay")
    with connect(opened, schema, user=f"{schema}_clerk", password="p") as clerk:
        assert rows(clerk, "(SELECT shop, pay FROM pay)") == [(1, 100), (2, 200)]
        assert rows(clerk, f"(SELECT store, pay FROM pay AT (VERSION => {replaced - 1}))") == [(1, 10), (2, 20)]
        assert answer(clerk, "SELECT count(units) FROM sales") == [(len(LIVE),)]
        assert sqlstate(clerk, "SELECT amount FROM sales") == "42703"


def test_loaded_objects_are_not_loaded_again(cluster, opened, schema):
    put_object(cluster, "lake/in/3.csv", b"n\n300\n")
    with connect(opened, schema) as db:
        db.execute(depot.LOAD)
        assert rows(db, "feed") == [(1,), (20,), (300,)]


def test_requests_are_not_executed_again(opened, schema):
    with connect(opened, schema) as db:
        for name, statements in depot.REQUESTS.items():
            db.execute(f"SET request_id = '{schema}-{name}'")
            for statement in statements:
                db.execute(statement)
        db.execute(f"SET request_id = '{schema}-parameters'")
        db.execute(*depot.WITH_PARAMETERS)
        assert rows(db, "ledger") == [(1,), (4,), (6,), (100,)]
