"""The views that earlier releases stored, as views.py saved them, mean what they meant when they were made."""

import pytest

from tests.stored_formats.archives import FOLDER, upload
from tests.stored_formats.names import VIEWS, check_views
from tests.stored_formats.views import UNQUALIFIED
from tests.support.bucket import Bucket
from tests.support.cluster import wait_until
from tests.support.sessions import rows, sqlstate

CLUSTER_OPTIONS = {"workers": 1}
ANSWERS = {
    "joined": [(1, "a", 5, 10, 20)],
    "both_ways": [(1, "a", 5)],
    "natural_join": [(2,)],
    "third": [(5,)],
    "aliased": [(5,)],
    "of_view": [(1,)],
    "spread": [(1, 2)],
    "bytes": [("A42",)],
}


@pytest.fixture
def upgrade(cluster, make_cluster):
    def open_copy(release, prefix, sample="views"):
        bucket = Bucket(cluster, "stored")
        upload(bucket, prefix, FOLDER / "samples" / f"{sample}-{release}.tar.xz")
        return make_cluster(workers=1, take_over=True, **bucket.cluster_options(prefix))

    return open_copy


def check_answers(db):
    assert {view: rows(db, view) for view in ANSWERS} == ANSWERS
    for i in range(len(UNQUALIFIED)):
        assert rows(db, f"reports.only{i}") == [(3,)]


@pytest.mark.parametrize("release", ["3b23f25", "6ad3da6"])
def test_later_columns_and_tables_change_no_view(cluster, upgrade, release):
    opened = upgrade(release, release)
    with opened.connect() as db:
        db.execute("SET search_path = reports, public")
        check_answers(db)
        db.execute("BEGIN; ALTER TABLE orders ADD tax INT; CREATE TABLE reports.only_here AS SELECT 5 AS a")
        db.execute("CREATE OR REPLACE VIEW public.inner_view AS SELECT 1 AS id, range FROM range(3)")
        check_answers(db)
        version = db.execute("COMMIT").connection.info.parameter_status("varve.version")
        db.execute(
            "CREATE OR REPLACE TABLE public.orders WITH (retention = '0s') AS SELECT n, tax, note, id FROM orders"
        )
        db.execute(f"SET as_of = {version}")
        check_answers(db)
        db.execute("RESET as_of")

        bucket = Bucket(cluster, "stored")
        earlier = set(bucket.list(f"{release}/meta/truncated/"))

        def has_checkpoint():
            db.execute("ALTER TABLE counted SET (file_rows = 10)")
            return set(bucket.list(f"{release}/meta/truncated/")) - earlier

        wait_until(has_checkpoint, "a checkpoint")
    opened.down()
    with opened.up().connect() as db:
        check_answers(db)
        assert {sqlstate(db, f"FROM reports.twice{i}") for i in range(len(UNQUALIFIED))} == {"42P09"}
        db.execute("ALTER TABLE orders DROP note; CREATE OR REPLACE TABLE pairs AS SELECT {'b': 2, 'a': 1} AS pair")
        assert rows(db, "third") == rows(db, "aliased") == [(5,)]
        assert sqlstate(db, "FROM joined") == sqlstate(db, "FROM spread") == "42703"


def test_a_view_reads_no_guess_among_several_schemas(upgrade):
    """These were made under different search paths and read different tables, but their stored texts are the same."""
    with upgrade("6ad3da6", "third").connect() as db:
        for i, query in enumerate(UNQUALIFIED):
            assert sqlstate(db, f"FROM staged{i}") == sqlstate(db, f"FROM reports.sales{i}") == "42P09"
            db.execute(f"SET search_path = staging; CREATE OR REPLACE VIEW public.staged{i} AS {query.format('sales')}")
            db.execute("RESET search_path")
            assert rows(db, f"staged{i}") == [(2,)]


def test_a_view_s_past_has_the_columns_of_its_time(upgrade):
    with upgrade("6ad3da6", "rebuilt", "rebuilt").connect() as db:
        assert rows(db, "selling AT (VERSION => 4)") == [(1,)]


def test_a_view_over_a_view_keeps_the_fields_of_the_upgrade(upgrade):
    with upgrade("6ad3da6", "layered", "layered").connect() as db:
        assert rows(db, "by_tag") == rows(db, "plain_by_tag") == [(1, "x")]
        assert rows(db, "flat") == rows(db, "deep") == [(1, 1, 2, 3)]
        db.execute("CREATE OR REPLACE TABLE t AS SELECT 1 AS id, {'b': 2, 'a': 1, 'c': 3} AS s, ['x'] AS tags")
        assert rows(db, "base") == [(1, *rows(db, "t")[0][1:])]
        assert rows(db, "plain_by_tag") == [(1, "x")]
        assert {sqlstate(db, "FROM flat"), sqlstate(db, "FROM deep")} <= {"42000", "42703"}
        db.execute("CREATE OR REPLACE VIEW base AS FROM t")
        assert {sqlstate(db, "FROM flat"), sqlstate(db, "FROM deep")} <= {"42000", "42703"}


@pytest.mark.parametrize("dialect", ["duckdb", "postgres"])
def test_arrows_whole_rows_and_sort_keys_keep_their_meaning(upgrade, dialect):
    with upgrade("c63fb75", f"names-{dialect}", "names").connect(options=f"-c dialect={dialect}") as db:
        check_views(db)
        assert rows(db, "miscounted") == [(1,)]
        for name, today in [("counted_rows", 1), ("first_shop", 2)]:
            query, [(then,)] = VIEWS[name]
            db.execute(f"CREATE VIEW new_{name} AS SELECT * FROM {name} old(a), ({query}) new(b)")
            assert rows(db, f"new_{name}") == [(then, today)]
