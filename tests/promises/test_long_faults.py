"""The promises hold under faults that outlast a lease and a link, beside backups and an overloaded warehouse."""

import pytest

from tests.promises import crowd
from tests.promises.checker import Checker
from tests.promises.excuses import LEASE_S
from tests.promises.test_promises import of, recorded


@pytest.mark.timeout(1500)
def test_long_faults_backups_and_overload_break_no_promise(tmp_path):
    flags = ["--seconds=90", "--lengths", "7", "--roles", "coordinator", "store", "all", "host"]
    events = recorded(tmp_path, *flags, "--backups", "--overload")
    checker = Checker(events)
    assert list(checker.breaches(processes=4)) == []
    assert any(fault["end"] - fault["start"] > LEASE_S for fault in checker.disruptions)
    assert of(events, "restored read")
    assert any(step[0] == "reconcile" for event in of(events, "write") for step in event["steps"])
    assert any(event["query"][0] == "unsold" for event in of(events, "read"))
    crowded = [event for event in checker.of["read"] if event["settings"]["warehouse"] == crowd.WAREHOUSE]
    assert {event.get("error") for event in crowded} >= {None, "53000"}
