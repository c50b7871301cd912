"""The policies that 0.3.0 and 0.4.0 stored open what they should or nothing."""

import pytest

from tests.conftest import reported
from tests.integration.access.bound_sessions import outcome
from tests.integration.access.test_random_rebuilds import play
from tests.stored_formats import guarded
from tests.stored_formats.archives import FOLDER, upload
from tests.stored_formats.returned import HISTORIES
from tests.stored_formats.swapped import RENAMES
from tests.support.bucket import Bucket
from tests.support.cluster import Cluster
from tests.support.rebuild_model import History

CLUSTER_OPTIONS = {"workers": 1}
each_place = pytest.mark.parametrize("place", guarded.PLACES)


def open_sample(cluster, name, commit="6e2826f6"):
    bucket = Bucket(cluster, "stored")
    upload(bucket, name, FOLDER / "samples" / f"{name}-{commit}.tar.xz")
    options = {"old_replicas_stopped": True, **bucket.cluster_options(name)}
    with reported(Cluster(workers=1, take_over=True, **options)) as opened:
        yield opened.up()


@pytest.fixture(scope="module")
def opened(cluster):
    yield from open_sample(cluster, "guarded")


@pytest.fixture(scope="module")
def swapped(cluster):
    yield from open_sample(cluster, "swapped")


@pytest.fixture(scope="module")
def spared(cluster):
    yield from open_sample(cluster, "spared", "24e0f495")


@pytest.fixture
def collected(cluster):
    yield from open_sample(cluster, "collected")


@pytest.fixture
def returned(cluster):
    yield from open_sample(cluster, "returned")


@pytest.fixture
def republished(cluster):
    yield from open_sample(cluster, "republished")


def as_ann(opened, schema):
    return opened.connect(user="ann", password="p", options=f"-c search_path={schema} -c timezone=America/Los_Angeles")


@each_place
@pytest.mark.parametrize(
    ("history", "present", "past"),
    [
        ("rebuilt", [10], [10]),
        ("swapped_at_once", [10], {"checkpointed": "42501", "logged": [10]}),  # No checkpoint has that rename.
        ("restored", [10], [10]),
        ("dropped", "42P01", [10]),
        ("keyword", "42702", "42702"),
        ("time", [10], [10]),
        ("regclass", "42P09", "42P09"),
        ("role", "42501", "42501"),
    ],
)
def test_a_policy_opens_its_rows_or_none(opened, place, history, present, past):
    with as_ann(opened, f"{place}_{history}") as ann:
        [first] = outcome(ann, "FROM first")
        assert outcome(ann, "SELECT amount FROM sales") == present
        due = past[place] if isinstance(past, dict) else past
        assert outcome(ann, f"SELECT amount FROM sales AT (VERSION => {first})") == due


@each_place
@pytest.mark.parametrize(
    ("history", "present", "past"),
    [("undropped", [10], [10]), ("alike", [10], [10]), ("later", [10], "42501"), ("stranger", [10, 20], "42501")],
)
def test_a_name_that_passed_on_before_the_upgrade_is_followed(swapped, place, history, present, past):
    with as_ann(swapped, f"{place}_{history}") as ann:
        [first] = outcome(ann, "FROM first")
        assert outcome(ann, "SELECT amount FROM sales ORDER BY 1") == present
        assert outcome(ann, f"SELECT amount FROM sales AT (VERSION => {first}) ORDER BY 1") == past


@each_place
@pytest.mark.parametrize(("history", "past"), [("alike", [10]), ("renamed", "42501"), ("staged", "42501")])
def test_the_tables_of_0_4_0_get_their_families(spared, place, history, past):
    with as_ann(spared, f"{place}_{history}") as ann:
        [first] = outcome(ann, "FROM first")
        assert outcome(ann, f"SELECT amount FROM sales AT (VERSION => {first})") == past


def test_the_swaps_of_0_4_0_replay_by_its_spare_names(spared):
    swapped = "SELECT count(DISTINCT version) FROM sys.history WHERE table_name = 'logged_spare.access'"
    assert spared.sql(swapped) == [(2,)]
    assert spared.sql("FROM logged_alike.access") == spared.sql("FROM counted") == [(1,)]


@each_place
def test_a_model_that_0_4_0_opened_is_still_rebuilt(spared, place):
    with spared.connect(options=f"-c search_path={place}_opened") as db:
        assert outcome(db, RENAMES) is None


def test_rebuilds_that_began_before_the_upgrade_neither_open_nor_close_a_past(republished):
    histories = [History.loaded(text) for (text,) in republished.sql("SELECT saved FROM histories ORDER BY seed")]
    assert len(histories) == 8
    for seed, history in enumerate(histories):
        play(republished, history, seed, 0)
        play(republished, history, seed, 3)


def test_the_history_tells_of_a_collected_table_and_a_stranger_counts(collected):
    with as_ann(collected, "checkpointed_stranger") as ann:
        [first] = outcome(ann, "FROM first")
        sources = ["checkpointed_undropped.sales", f"sales AT (VERSION => {first})"]
        assert [outcome(ann, f"SELECT amount FROM {source} ORDER BY 1") for source in sources] == [[10], "42501"]


def test_an_old_view_follows_what_came_back_and_refuses_a_namesake(returned):
    # Once it is collected, nothing tells of an UNDROP whose own transaction replaced the table.
    due = {name: "42P01" if name in ("made_again", "at_once_gone") else [10] for name in HISTORIES}
    with as_ann(returned, "checkpointed_schema") as ann:
        assert {name: outcome(ann, f"SELECT amount FROM checkpointed_{name}.sales") for name in HISTORIES} == due
        returned.sql("DROP SCHEMA hr; GRANT CREATE ON DATABASE varve TO ann")
        ann.execute("CREATE SCHEMA hr")
        assert outcome(ann, "SELECT amount FROM sales") == "3F000"


@each_place
def test_another_restore_leaves_a_policy_its_column(opened, place):
    with as_ann(opened, f"{place}_restored") as ann:
        opened.sql(f"RESTORE TABLE {place}_restored.sales TO VERSION {outcome(ann, 'FROM first')[0]}")
        assert outcome(ann, "SELECT amount FROM sales") == [10]


def test_a_quoted_time_asks_about_no_rights(opened):
    with as_ann(opened, "logged_time") as ann:
        ann.execute("BEGIN; UPDATE sales SET origin = 3")
        opened.sql("GRANT READ ON counted TO bob")
        ann.execute("COMMIT")


def test_a_password_does_not_undo_an_earlier_nologin(opened):
    opened.sql("ALTER USER bob PASSWORD 'p'")
    assert opened.sql("SELECT rolcanlogin FROM pg_roles WHERE rolname = 'bob'") == [(False,)]
