"""Each kind of breach of a row change, repair or schema change is planted in a sound record, and must be caught.

The rows that reads return are written out here, so the model is tested too.
"""

import pytest

from tests.faults import steps
from tests.faults.history import LogRow
from tests.faults.story import TIMING, Story
from tests.faults.writers import is_answered

# (batch, i, amount, _loaded_version)
ROW_0, ROW_1, ROW_2 = LOADED = [(7, 0, 7, 4), (7, 1, 8, 4), (7, 2, 9, 4)]
RAISE_ROW_1 = ["update", "stock", 100, 0, 1]
RAISED, RAISED_TWICE = ([ROW_0, (7, 1, amount, 4), ROW_2] for amount in (108, 208))
DELETE_ROW_2 = ["delete", "stock", 0, 2]
ADD_X = ["add_column", "stock", "x"]
SET_X = ["set_column", "stock", "x", 5]
CLONE, DROP, UNDROP = ["clone", "trial", 4], ["drop", "trial"], ["undrop", "trial"]


class RepairStory(Story):
    """Version 4 puts the rows LOADED into `stock`."""

    def __init__(self):
        super().__init__()
        self.version = 3
        self.commit(["append", "stock", 7, 3])

    def send(self, *its_steps, batch=None, **fields):
        return self.write(batch or len(self.record), adds=[], form=its_steps[0][0], steps=list(its_steps), **fields)

    def commit(self, *its_steps, **fields):
        self.version += 1
        return self.send(*its_steps, version=self.version, **fields)

    def lose_reply(self, step, **fields):
        return self.send(step, outcome="lost", may_commit=True, impatient=True, **fields)

    def lists(self, version, operation="UPDATE", request_id=None, rows_added=0, user="client"):
        self.version = max(self.version, version)
        row = LogRow(version, 100 * version, "stock", request_id, rows_added, 0, operation, user)
        self.operation("history", rows=[list(row)])

    def shows(self, rows, table="stock", added=(), **fields):
        view = {"tables": [table], "version": self.version, "added": list(added), "batches": steps.fingerprint(rows)}
        self.operation("read", form="repaired", views=[view], table=table, **fields)


@pytest.fixture
def story():
    return RepairStory()


def with_x(*values):
    return [(*row, value) for row, value in zip(LOADED, values, strict=True)]


@pytest.mark.parametrize(
    ("commits", "right", "wrong"),
    [
        ([RAISE_ROW_1], RAISED, [LOADED, RAISED_TWICE, [*RAISED, ROW_1], [ROW_0, (7, 1, 108, 5), ROW_2]]),
        ([RAISE_ROW_1, RAISE_ROW_1], RAISED_TWICE, [RAISED]),
        ([DELETE_ROW_2], [ROW_0, ROW_1], [LOADED, [], [ROW_0, ROW_0, ROW_1, ROW_1]]),
        ([["append", "stock", 9, 1], ["unload", "stock", 4]], [(9, 0, 9, 5)], [[], [ROW_1, (9, 0, 9, 5)]]),
        (
            [DELETE_ROW_2, ["merge", "stock", 100, 7, 3]],
            [(7, 1, 108, 4), (7, 2, 100, 6)],
            [[(7, 1, 108, 4)], [(7, 1, 108, 4), (7, 2, 109, 4)], [ROW_0, (7, 1, 108, 4), (7, 2, 100, 6)]],
        ),
        ([RAISE_ROW_1, DELETE_ROW_2, ["restore", "stock", 5]], RAISED, [LOADED, RAISED[:2], [*RAISED, *RAISED[:2]]]),
    ],
)
def test_rows_that_a_change_got_wrong(commits, right, wrong):
    for rows in [right, *wrong]:
        story = RepairStory()
        for step in commits:
            story.commit(step)
        story.shows(rows)
        assert story.broken() == (set() if rows is right else {"exact"}), rows


def test_half_a_transaction_of_changes(story):
    story.commit(RAISE_ROW_1, DELETE_ROW_2)
    story.shows(RAISED)
    assert story.broken() == {"exact"}


@pytest.mark.parametrize(("rows", "broken"), [(LOADED, set()), (RAISED, {"exact"})])
@pytest.mark.parametrize("commits", [[CLONE, RAISE_ROW_1], [RAISE_ROW_1, CLONE]])
def test_a_clone_that_follows_its_source(story, commits, rows, broken):
    for step in commits:
        story.commit(step)
    story.shows(rows, "trial")
    assert story.broken() == broken


@pytest.mark.parametrize(("rows", "broken"), [(RAISED, set()), (LOADED, {"exact"})])
def test_an_undrop_that_brings_back_an_older_table(story, rows, broken):
    for step in (CLONE, RAISE_ROW_1, ["clone", "trial", 6], DROP, UNDROP):
        story.commit(step)
    story.shows(rows, "trial")
    assert story.broken() == broken


def test_a_dropped_table_that_can_be_read(story):
    story.commit(CLONE)
    story.commit(DROP)
    story.shows(LOADED, "trial")
    assert story.broken() == {"exact"}


@pytest.mark.parametrize(
    ("commits", "added", "rows", "wrong_added", "wrong_rows"),
    [
        ([["widen_column", "stock", "x"]], [["x", "BIGINT"]], with_x(5, None, 5), [["x", "INTEGER"]], with_x(5, 0, 5)),
        (
            [["rename_column", "stock", "x", "y"]],
            [["y", "INTEGER"]],
            with_x(5, None, 5),
            [["x", "INTEGER"]],
            with_x(None, None, None),
        ),
        ([["drop_column", "stock", "x"], ADD_X], [["x", "INTEGER"]], with_x(None, None, None), [], with_x(5, None, 5)),
        ([["restore", "stock", 4]], [], LOADED, [["x", "INTEGER"]], with_x(5, None, 5)),
    ],
)
def test_columns_that_a_change_got_wrong(story, commits, added, rows, wrong_added, wrong_rows):
    for step in [ADD_X, SET_X, *commits]:
        story.commit(step)
    story.shows(rows, added=added)
    assert story.broken() == set()
    for planted in ({"rows": rows, "added": wrong_added}, {"rows": wrong_rows, "added": added}):
        story.shows(**planted)
        assert story.broken() == {"exact"}
        story.record.pop()


def test_the_past_with_todays_columns(story):
    story.commit(ADD_X)
    story.shows(LOADED, tables=["stock"], at_version=4)
    assert story.broken() == set()
    story.shows(with_x(None, None, None), added=[["x", "INTEGER"]], tables=["stock"], at_version=4)
    assert story.broken() == {"exact"}


def test_a_stale_read_after_a_change(story):
    story.commit(RAISE_ROW_1)
    story.version = 4
    story.shows(LOADED)
    assert story.broken() == {"monotonic"}


def test_a_write_to_a_column_that_was_gone(story):
    story.commit(SET_X)
    assert story.broken() == {"serial writes"}


@pytest.mark.parametrize(
    ("rows", "broken"), [(RAISED, set()), ([ROW_0, ROW_1], set()), (LOADED, {"exact"}), (RAISED[:2], {"exact"})]
)
def test_one_version_belongs_to_exactly_one_unknown_change(story, rows, broken):
    story.lose_reply(RAISE_ROW_1)
    story.lose_reply(DELETE_ROW_2)
    story.lists(5, rows_added=len(rows) - len(LOADED))
    story.shows(rows)
    assert story.broken() == broken


def test_an_unknown_change_that_shows_without_a_version(story):
    story.lose_reply(RAISE_ROW_1)
    story.shows(LOADED)
    assert story.broken() == set()
    story.shows(RAISED)
    assert story.broken() == {"exact"}


def test_an_unknown_change_that_commits_twice(story):
    story.lose_reply(RAISE_ROW_1)
    story.lists(5)
    story.lists(6)
    assert story.broken() == {"exactly once"}


def test_a_change_that_commits_after_failing(story):
    story.send(RAISE_ROW_1, sqlstate="57014", impatient=True)
    story.lists(5)
    assert story.broken() == {"exactly once"}


def test_an_unknown_change_cannot_explain_another_tables_version(story):
    story.lose_reply(RAISE_ROW_1)
    story.write(99, version=6)
    assert story.broken() == {"exactly once"}


@pytest.mark.parametrize("form", ["row changes", *steps.SQL])
def test_only_a_transaction_is_given_up_after_a_conflict(form):
    conflict = {"outcome": "error", "sqlstate": "40001"}
    assert is_answered({"form": form, "steps": []}, conflict) == (form == "row changes")


@pytest.mark.parametrize("sqlstate", ["42701", "40001"])
def test_a_repeat_that_is_refused_because_it_had_committed(story, sqlstate):
    story.fault()
    first = story.commit(ADD_X, request_id="add")
    story.send(ADD_X, batch=first["batch"], request_id="add", sqlstate=sqlstate)
    assert story.broken() == {"exactly once"}


@pytest.mark.parametrize(
    ("step", "sqlstate", "broken"),
    [
        (ADD_X, "42701", set()),
        (SET_X, "42703", {"refusals"}),
        (DROP, "42P01", {"refusals"}),
        (UNDROP, "42P07", set()),
        (RAISE_ROW_1, "40001", {"available"}),
    ],
)
def test_a_refusal_that_no_version_explains(story, step, sqlstate, broken):
    story.commit(ADD_X)
    story.commit(CLONE)
    story.send(step, sqlstate=sqlstate)
    story.commit(["drop_column", "stock", "x"])
    story.commit(DROP)
    assert story.broken() == broken


@pytest.mark.parametrize(("version", "broken"), [(4, set()), (5, {"refusals"})])
def test_a_table_that_is_missing_from_the_past(story, version, broken):
    story.commit(CLONE)
    story.commit(DROP)
    story.refusal("42P01", table="trial", tables=["trial"], at_version=version)
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("wait", "sqlstate", "broken"),
    [(0, None, set()), (0, "72000", {"retention"}), (TIMING.expiry, "72000", set()), (TIMING.expiry, None, {"expiry"})],
)
@pytest.mark.parametrize(
    ("step", "table"), [(["restore", "stock", 5], "stock"), (["clone", "trial", 5], "stock"), (UNDROP, "trial")]
)
def test_bringing_back_the_past_follows_retention(story, step, table, wait, sqlstate, broken):
    for earlier in (CLONE, DROP, RAISE_ROW_1):
        story.commit(earlier)
    story.time += wait
    (story.send if sqlstate else story.commit)(step, sqlstate=sqlstate, tables=[table], at_version=5)
    assert story.broken() == broken


@pytest.mark.parametrize(("listed", "broken"), [(-1, set()), (0, {"history"})])
def test_a_false_row_count(story, listed, broken):
    story.commit(DELETE_ROW_2)
    story.lists(5, "DELETE", rows_added=listed)
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("changes", "broken"),
    [([(-1, 5, 7, 1, 8), (1, 5, 7, 1, 108)], set()), ([(1, 5, 7, 1, 108)], {"exact"}), ([], {"exact"})],
)
def test_false_table_changes(story, changes, broken):
    story.commit(RAISE_ROW_1)
    view = {"tables": ["stock"], "version": 5, "changes": steps.net_changes(changes)}
    story.operation("read", form="changes", views=[view], tables=["stock"], at_version=4, until=5)
    assert story.broken() == broken


@pytest.mark.parametrize(("rows", "broken"), [([ROW_0, ROW_1], set()), (LOADED, {"exact"})])
@pytest.mark.parametrize(("operation", "user"), [("COMPACT", "compaction"), ("OPTIMIZE", "client")])
def test_a_merge_of_files_that_brings_back_deleted_rows(story, operation, user, rows, broken):
    story.commit(DELETE_ROW_2)
    story.operation("optimize")
    story.lists(6, operation, user=user)
    story.shows(rows)
    assert story.broken() == broken


def test_an_optimize_that_nobody_sent(story):
    story.lists(5, "OPTIMIZE")
    assert story.broken() == {"history", "exactly once"}
