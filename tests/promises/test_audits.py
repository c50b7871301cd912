"""A short run of the auditors must keep every promise, and its record must be refused once a breach is planted."""

import copy

import pytest

from tests.promises.checker import Checker
from tests.promises.clients import is_conflict_of_rows
from tests.promises.jobs import STEPPED, TILES, shortfalls
from tests.promises.queries import expected
from tests.promises.test_promises import history, last_read, of, read_again, recorded, without_faults

PLANTS = []


@pytest.fixture(scope="module")
def events(tmp_path_factory):
    """A table needs a million rows to have placement groups."""
    return recorded(tmp_path_factory.mktemp("audits"), "--clients=audits", "--rows=1100000", "--seconds=20")


@pytest.fixture(scope="module")
def few_events(events):
    """Checking the other reads again would only take time. The last reading of the history then has only these."""
    reads = [last_read(events, shape) for shape in ("count", "mended", *STEPPED, *TILES)]
    reads.append([event for event in of(events, "read") if event.get("is_kept")][-1])
    reads = list({event["settings"]["query_tag"]: event for event in reads}.items())
    reading = of(events, "statements")[-1]
    reading = reading | {"rows": [row for row in reading["rows"] if row[0] in dict(reads)]}
    others = [event for event in events if event["kind"] not in ("read", "history", "statements", "comparison")]
    compared = {event["comparison"][0]: event for event in of(events, "comparison")}
    return [*others, *(read for _, read in reads), *compared.values(), reading, of(events, "history")[-1]]


def test_a_run_under_faults_keeps_every_promise(events):
    assert list(Checker(events).breaches(processes=4)) == []
    assert of(events, "fault")
    assert shortfalls(events) == []
    assert any(" FOR VERSION AS OF " in event["sql"] for event in of(events, "read"))


def plant(promise):
    def register(spoil):
        PLANTS.append(pytest.param(promise, spoil, id=spoil.__name__))

    return register


def newest(events):
    return max(row[0] for row in history(events))


def commit(events, *steps):
    """Adds a commit after all others, and gives it."""
    read_again(events, "count", *steps, write=-len(events))
    events.pop()
    return events[-1]


def fork_and_change(events, fixed, changed):
    first = 10**9 + 1000 * len(events)
    commit(events, ["add_lines", first, 10, 0, 1])
    commit(events, ["fork", newest(events)])
    commit(events, ["update", first + fixed, first + fixed, 1, "fix"])
    commit(events, ["update", first + changed, first + changed, 2, "lines"])


def refuse_publishing(events):
    conflict = next(event for event in events if is_conflict_of_rows(event))
    now = events[-1]["received"] + 1
    events.append(conflict | {"write": -(10**9), "request_id": "refused", "sent": now, "received": now})


def tagged_read(events):
    return [event for event in of(events, "read") if event.get("is_kept")][-1]


def comparison(events, how):
    return next(event for event in of(events, "comparison") if event["comparison"][0] == how)


def reading_and_read(events):
    """Gives the reading of the history, and a read that it has, which is the first of its rows."""
    (reading,) = of(events, "statements")
    read = last_read(events, "count") | {"settings": {"query_tag": "planted"}, "user": None}
    read.update(sent=reading["sent"] - 100, received=reading["sent"] - 99)
    reading["rows"].insert(0, ["planted", "varve", "finished", read["version"]])
    events.append(read)
    return reading, read


@plant("exact")
def tile_that_lacks_a_file(events):
    last_read(events, "tile_reach")["rows"][0][1] -= 1


def cells_that_miss(events, *steps):
    """The answer is right for the version before those steps."""
    read = read_again(events, "takings", ["add_lines", 10**9, 300, 0, 1])
    read.update(query=["takings", 0, 9999, 0], user=None, as_of=None)
    read.pop("at_us", None)
    read["rows"] = due(events, read)
    for step in steps:
        read["version"] = commit(events, step)["version"]


def due(events, read):
    (checker := Checker(events)).guarded_reads()
    return next(expected(t, *read["query"]) for v, _, t, _ in checker.replay().states() if v == read["version"])


@plant("exact")
def cells_that_miss_a_correction(events):
    cells_that_miss(events, ["delete", 10**9, 10**9 + 300, 1, "lines"])


@plant("exact")
def cells_that_miss_a_moved_shop(events):
    cells_that_miss(events, ["move_shop", 100, 9])


@plant("exact")
def publishing_that_is_not_seen(events):
    cells_that_miss(events, ["fork", newest(events)], ["add_lines", 2 * 10**9, 300, 0, 1, "fix"], ["publish"])


@plant("publishing")
def publishing_over_a_changed_row(events):
    fork_and_change(events, 3, 3)
    commit(events, ["publish"])


@plant("publishing")
def conflict_of_different_rows(events):
    fork_and_change(events, 3, 4)
    refuse_publishing(events)


@plant("exactly once")
def clone_that_is_published_twice(events):
    published = next(event for event in of(events, "write") if event["steps"] == [["publish"]])
    history(events).append([10**5, "lines", "PUBLISH", published["request_id"], 0, 0])


@plant("exact")
def tag_of_another_version(events):
    read = read_again(events, "count", ["insert", 10**9, 10, 0, 1])
    read.update(query=["count", 0, 9999, 0], user=None, as_of=read["version"] - 1, tag="q4", is_kept=True)
    read.pop("at_us", None)
    read["rows"] = due(events, read)


@plant("available")
def tag_that_has_expired(events):
    without_faults(events)
    tagged_read(events)["error"] = "72000"


@plant("tags")
def tagged_file_that_was_collected(events):
    of(events, "tagged files")[0]["missing"].append("data/00/0-0.parquet")


@plant("tags")
def dropped_tag_that_answers(events):
    last_read(events, "count")["is_dropped"] = True


@plant("retention")
def tag_of_the_present_that_is_refused(events):
    tagging = next(event for event in of(events, "write") if event["steps"][0][0] == "create_tag")
    events.append(tagging | {"write": -1, "request_id": "refused", "as_of": newest(events), "error": "72000"})


@plant("expiry")
def version_that_outlives_its_tag(events):
    without_faults(events)
    read = last_read(events, "count")
    first = next(event["steps"][0][2] for event in of(events, "write") if event["steps"][0][0] == "create_tag")
    events.append(read | {"as_of": first, "is_kept": False, "sent": read["sent"] + 600, "received": read["sent"] + 601})


@plant("comparisons")
def row_that_is_left_out_of_a_difference(events):
    comparison(events, "removed")["rows"][0][0] += 1


@plant("comparisons")
def change_that_is_listed_twice(events):
    comparison(events, "net changes")["rows"][0][1] += 7


@plant("query history")
def statement_that_is_missing(events):
    without_faults(events)
    reading_and_read(events)[0]["rows"].pop(0)


def crash(events, read, seconds_later):
    span = {"start": read["received"] + seconds_later, "end": read["received"] + seconds_later + 1}
    node = f"coordinator-{read['coordinator']}"
    events.append({"kind": "fault", "name": "empty coordinator", "node": node, "harmless": False, **span})


@plant("query history")
def statement_that_a_much_later_crash_loses(events):
    without_faults(events)
    reading, read = reading_and_read(events)
    reading["rows"].pop(0)
    crash(events, read, 30)


@plant("query history")
def statement_that_was_seen_and_is_lost(events):
    without_faults(events)
    reading, read = reading_and_read(events)
    events.append(copy.deepcopy(reading) | {"sent": read["received"] + 1, "received": read["received"] + 2})
    reading["rows"].pop(0)
    crash(events, read, 3)


@plant("query history")
def statement_that_is_saved_twice(events):
    rows = reading_and_read(events)[0]["rows"]
    rows.append(rows[0])


@plant("query history")
def statement_of_another_version(events):
    reading_and_read(events)[0]["rows"][0][3] += 1


@plant("grants")
def statement_of_another_user(events):
    reading_and_read(events)[0]["user"] = "cy"


@plant("query history")
def deletion_that_misses_its_statement(events):
    without_faults(events)
    next(event for event in of(events, "erasure") if event["count"])["count"] = 0


@plant("erasure")
def deleted_statement_that_comes_back(events):
    erased = next(event for event in of(events, "erasure") if event["count"])
    of(events, "stored secrets")[-1]["found"].append(erased["secret"])


@pytest.mark.parametrize(("promise", "spoil"), PLANTS)
def test_a_planted_breach_is_caught(few_events, promise, spoil):
    spoil(spoilt := copy.deepcopy(few_events))
    assert any(broken == promise for broken, _ in Checker(spoilt).breaches())


def test_planting_breaks_nothing_by_itself(few_events):
    cells_that_miss(spoilt := copy.deepcopy(few_events))
    fork_and_change(spoilt, 3, 4)
    commit(spoilt, ["publish"])
    fork_and_change(spoilt, 3, 3)
    refuse_publishing(spoilt)
    assert {"exact", "publishing"}.isdisjoint(dict(Checker(spoilt).breaches()))


def test_a_crash_may_lose_the_last_statements(few_events):
    without_faults(spoilt := copy.deepcopy(few_events))
    reading, read = reading_and_read(spoilt)
    reading["rows"].pop(0)
    crash(spoilt, read, 3)
    assert not any("planted" in what for broken, what in Checker(spoilt).breaches() if broken == "query history")
