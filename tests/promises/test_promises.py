"""A short run must keep every promise, and its record must be refused once a breach is planted in it."""

import copy

import pytest

from tests.promises import model
from tests.promises.checker import Checker
from tests.promises.queries import QUERIES, expected
from tests.promises.run import record

PLANTS = []


@pytest.fixture(scope="module")
def events(tmp_path_factory):
    return record(tmp_path_factory.mktemp("promises"), seconds=20, seed=1)


def test_a_run_under_faults_keeps_every_promise(events):
    assert list(Checker(events).breaches()) == []
    assert {event["query"][0] for event in events if "query" in event and "rows" in event} == set(QUERIES)
    assert any(event["kind"] == "fault" for event in events)


def plant(promise):
    def register(spoil):
        PLANTS.append(pytest.param(promise, spoil, id=spoil.__name__))

    return register


def of(events, kind):
    return [event for event in events if event["kind"] == kind and "error" not in event]


def last_read(events, shape):
    return [event for event in of(events, "read") if event["query"][0] == shape][-1]


def history(events):
    return of(events, "history")[-1]["rows"]


def without_faults(events):
    events[:] = [event for event in events if event["kind"] not in ("fault", "stall") and "error" not in event]


@plant("exact")
def sum_off_by_one(events):
    last_read(events, "windows")["rows"][0][0] += 1


@plant("exact")
def lost_group(events):
    last_read(events, "distincts")["rows"].pop()


@plant("exact")
def stale_answer_under_a_current_version(events):
    read = last_read(events, "totals")
    read["rows"] = expected(model.applied(model.empty_tables(), of(events, "write")[0]["steps"])[0], *read["query"])


@plant("monotonic")
def read_of_an_older_version(events):
    last_read(events, "count")["version"] -= 3


@plant("one snapshot")
def transaction_that_moves_on(events):
    read = last_read(events, "count")
    events += [read | {"snapshot": -1}, read | {"snapshot": -1, "version": read["version"] + 1}]


@plant("durable")
def lost_commit(events):
    history(events)[:] = [row for row in history(events) if row[3] != of(events, "write")[-1]["request_id"]]


@plant("exactly once")
def repeat_that_commits_again(events):
    history(events).append([10**5, "sales", "INSERT", of(events, "write")[-1]["request_id"], 10])


@plant("exactly once")
def commit_of_nobody(events):
    history(events).append([10**5, "sales", "UPDATE", None, 1])


@plant("failed means not committed")
def refused_write_that_commits(events):
    of(events, "write")[-1]["error"] = "40001"


@plant("serial writes")
def wrong_count_of_rows(events):
    of(events, "write")[-1]["counts"][0] += 1


@plant("retention")
def current_version_refused(events):
    events.append(last_read(events, "count") | {"as_of": max(row[0] for row in history(events)), "error": "72000"})


@plant("expiry")
def expired_version_answered(events):
    without_faults(events)
    read = last_read(events, "count")
    events.append(read | {"as_of": 4, "sent": read["sent"] + 60, "received": read["sent"] + 61})


@plant("future is refused")
def future_answered(events):
    last_read(events, "count")["as_of"] = 10**6


@plant("available")
def failure_without_a_fault(events):
    without_faults(events)
    last_read(events, "count")["error"] = "57P03"


@plant("stated errors")
def internal_error(events):
    last_read(events, "count")["error"] = "XX000"


@plant("bounded time")
def hang(events):
    last_read(events, "count")["received"] += 200


@plant("collection")
def leaked_file(events):
    of(events, "collection")[0]["stored"] += 1


@pytest.mark.parametrize(("promise", "spoil"), PLANTS)
def test_a_planted_breach_is_caught(events, promise, spoil):
    last_reads = [last_read(events, shape) for shape in QUERIES]  # Checking the others again would only take time.
    spoilt = copy.deepcopy([event for event in events if event["kind"] != "read" or event in last_reads])
    spoil(spoilt)
    assert any(broken == promise for broken, _ in Checker(spoilt).breaches())
