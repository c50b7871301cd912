"""A short run with aimed faults must keep its promises, and its checker must find what is planted."""

import pytest

from tests.promises.aimed import prepared_run
from tests.promises.aimed_checker import NEEDED, PRICES, Checker, object_url

RAN = {"shape": "writes", "counts": [1, 1], "found": [], "stopped": False, "altered": False}
SKIPPED = RAN | {"counts": [0, 0]}


@pytest.fixture(scope="module")
def records(tmp_path_factory):
    """The second goes on until a client that is not recorded has taken a row from each table."""
    with prepared_run(tmp_path_factory.mktemp("aimed"), files=10_400) as run:
        run.drive(seconds=12, seed=1)
        run.finish()
        honest = list(run.recorder.events)
        run.cluster.sql("DELETE FROM wide WHERE n = 999; DELETE FROM ledger WHERE n = 999")
        run.finish()
    return honest, run.recorder.events


def broken(events):
    return {promise for promise, _ in Checker(events).breaches()}


def test_aimed_faults_break_no_promise(records):
    checker = Checker(records[0])
    breaches = list(checker.breaches())
    assert not breaches, f"{len(breaches)} breaches. The first: {breaches[0]}"
    assert checker.coverage().keys() >= {"scan ok", "text ok", "try ok", "try 22023", "kill coordinator"}
    assert [path for path in NEEDED if not checker.coverage()[path]] == []
    assert any(fault["node"].startswith("worker") for fault in checker.of["fault"])


def test_a_row_that_the_cluster_loses_is_missed(records):
    assert broken(records[1]) == {"exact"}


def test_a_lost_update_is_missed(records):
    last = Checker(records[0]).of["merge"][-1]
    assert broken([*records[0], last | {"k": 0, "sent": last["sent"] + 1e-6}]) == {"exact"}


@pytest.mark.parametrize(
    ("promise", "kind", "change"),
    [
        (None, "try", SKIPPED),
        ("a repeat is never executed", "try", RAN),
        ("a repeat is never executed", "try", SKIPPED | {"shape": "temporary"}),
        ("a repeat is never executed", "try", SKIPPED | {"stopped": True}),
        ("other rows are refused", "try", SKIPPED | {"altered": True}),
        ("exactly once", "try", SKIPPED | {"version": 1}),
        ("exactly once", "try", RAN | {"job": 1}),
        ("exact", "text", {"answer": 0.5}),
        ("exact", "slice", {"as_of": 1, "condition": "day <> {k} % 20"}),
        ("exactly once", "erase", {"version": 1}),
        ("durable", "feed", {"count": 0, "stored": 10**6}),
        ("exactly once", "feed", {}),
        ("exact", "arrivals", {"answer": [[object_url(0), 0, " ".join(PRICES), [4, 4]]]}),
        ("exact", "export", {"answer": [0, None, None]}),
        ("monotonic", "scan", {"version": 1, "sent": 1e12, "received": 1e12}),
        ("available", "scan", {"error": "40000"}),
        ("bounded time", "scan", {"received": 1e12}),
    ],
)
def test_a_planted_exchange_is_judged(records, promise, kind, change):
    events = list(records[0])
    events.append(next(event for event in events if event["kind"] == kind and "version" in event) | change)
    assert promise in broken(events) if promise else not broken(events)
