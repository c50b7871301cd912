"""A short run must keep every promise, and its record must be refused once a breach is planted in it."""

import copy
import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.promises import model
from tests.promises.checker import Checker
from tests.promises.faults import CACHES
from tests.promises.grants import ROLE
from tests.promises.jobs import LASTING, coverage, shortfalls
from tests.promises.queries import expected
from tests.promises.writes import applied

PLANTS = []
SPOILT_SHAPES = (
    "count",
    "totals",
    "reach",
    "tags",
    "brands",
    "one_brand",
    "viewed",
    "archived",
    "regions",
    "catalogue",
)


def recorded(folder, *flags):
    command = [sys.executable, "-m", "tests.promises", "--seconds=10", "--rows=500000", "--processes=0", *flags]
    subprocess.run([*command, "--dir", folder], cwd=Path(__file__).parents[2], check=True)
    return [json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()]


@pytest.fixture(scope="module")
def events(tmp_path_factory):
    return recorded(tmp_path_factory.mktemp("promises"))


@pytest.fixture(scope="module")
def few_events(events):
    """Checking the other reads again would only take time."""
    others = [event for event in events if event["kind"] not in ("read", "history", "coverage")]
    return [*others, *(last_read(events, shape) for shape in SPOILT_SHAPES), of(events, "history")[-1]]


def test_a_run_under_faults_keeps_every_promise(events):
    assert list(Checker(events).breaches(processes=4)) == []
    assert {event["query"][0] for event in of(events, "read")} >= set(LASTING)
    assert of(events, "fault")
    assert shortfalls(events) == []
    assert coverage(events).keys() >= {f"{action} caches" for action in CACHES}
    assert Checker(events).guarded_reads()


def test_so_does_one_without_periods_or_derived_files(tmp_path):
    test_a_run_under_faults_keeps_every_promise(recorded(tmp_path, "--plain"))


def plant(promise):
    def register(spoil):
        PLANTS.append(pytest.param(promise, spoil, id=spoil.__name__))

    return register


def of(events, kind):
    return [event for event in events if event["kind"] == kind and "error" not in event]


def last_read(events, shape):
    return [event for event in of(events, "read") if event["query"][0] == shape][-1]


def last_attempts(events):
    last = of(events, "write")[-1]["write"]
    return [event for event in events if event.get("write") == last]


def history(events):
    return of(events, "history")[-1]["rows"]


def without_faults(events):
    events[:] = [event for event in events if event["kind"] != "fault" and "error" not in event]


def read_again(events, shape, *steps, write=-1):
    """Adds a commit, and gives a read that follows it with the rows from before."""
    version, now = max(row[0] for row in history(events)) + 1, of(events, "history")[-1]["received"]
    history(events).append([version, None, "PLANTED", f"planted{write}", 0, int(now * 10**6)])
    planted = {"write": write, "request_id": f"planted{write}", "steps": steps, "counts": [-1] * len(steps)}
    events.append(of(events, "write")[-1] | planted | {"version": version, "sent": now, "received": now})
    events.append(last_read(events, shape) | {"version": version, "sent": now + 1, "received": now + 1})
    return events[-1]


def read_behind_the_known(events):
    """Gives a read the version just before the newest that a client had been told. Any later one would be allowed."""
    read = last_read(events, "count")
    read.pop("snapshot", None)  # A transaction's later reads may be behind.
    began = read.get("begun") or read["sent"]
    told = [event["version"] for event in of(events, "read") + of(events, "write") if event["received"] < began]
    read["version"] = max(told) - 1
    return read


@plant("exact")
def sum_off_by_one(events):
    last_read(events, "reach")["rows"][0][0] += 1


@plant("exact")
def lost_group(events):
    last_read(events, "tags")["rows"].pop()


@plant("exact")
def stale_answer_under_a_current_version(events):
    read = last_read(events, "totals")
    read["rows"] = expected(applied(model.empty_tables(), of(events, "write")[0]["steps"])[0], *read["query"])


@plant("exact")
def partners_of_the_old_products(events):
    read_again(events, "brands", ["renumber", 1])


@plant("exact")
def row_order_of_the_old_brands(events):
    read_again(events, "one_brand", ["rebrand", 0, model.SKUS, 24], ["retire", 0, 20_000])


@plant("exact")
def old_definition_of_a_view(events):
    read_again(events, "viewed", ["replace_view", 900])


@plant("exact")
def restore_that_is_not_seen(events):
    read_again(events, "totals", ["restore", of(events, "write")[0]["version"], "sales"])


@plant("exact")
def dropped_table_that_answers(events):
    read_again(events, "count", ["drop_trial"])["query"] = ["cloned", 0, 9999, 0]


@plant("exact")
def bulk_load_counted_twice(events):
    steps = [["truncate_archive"], ["bulk_copy", 1000]]
    read = read_again(events, "archived", *steps)
    read["rows"] = expected(applied(model.empty_tables(), [*steps, steps[1]])[0], *read["query"])


@plant("exact")
def temporary_table_that_is_passed_over(events):
    last_read(events, "regions")["private"] = [["replace_stores", 100, 2, "TEMP"]]


@plant("exact")
def present_in_place_of_a_past_time(events):
    last_read(events, "totals")["at_us"] = int(of(events, "write")[3]["received"] * 10**6)


@plant("grants")
def read_without_a_grant(events):
    last_read(events, "totals")["user"] = "eve"


@plant("grants")
def read_after_a_role_was_taken(events):
    steps = ["grant", ROLE, "sales", []], ["give_role", "eve"], ["take_role", "eve"]
    read_again(events, "totals", *steps)["user"] = "eve"


@plant("grants")
def hidden_column_in_a_reused_result(events):
    read_again(events, "catalogue", ["grant", "eve", "products", ["brand"]])["user"] = "eve"


@plant("exact")
def rows_that_a_new_policy_hides(events):
    steps = ["guard", "sales", True], ["set_condition", "sales", "day >= {k} % 40", 9]
    read_again(events, "count", *steps)["user"] = "cy"


@plant("exact")
def backup_of_another_version(events):
    events.append(last_read(events, "totals") | {"kind": "restored read", "saved": of(events, "write")[0]["version"]})


@plant("refusals")
def refusal_despite_a_grant(events):
    read_again(events, "count", ["grant", "eve", "sales", ["day"]]).update(user="eve", error="42501")


@plant("refusals")
def past_that_is_closed_to_an_older_grant(events):
    past = read_again(events, "regions", *(["grant", "eve", table, []] for table in ("sales", "stores")))["version"]
    read = read_again(events, "regions", ["replace_stores", 100, 2], write=-2)
    read.update(user="eve", as_of=past, error="42501")


@plant("monotonic")
def temporary_table_read_at_an_older_version(events):
    read_behind_the_known(events)["private"] = [["replace_stores", 100, 2, "TEMP"]]


@plant("history")
def time_that_steps_back(events):
    history(events)[-1][-1] -= 60 * 10**6


@plant("monotonic")
def read_of_an_older_version(events):
    read_behind_the_known(events)


@plant("one snapshot")
def transaction_that_moves_on(events):
    read = last_read(events, "count")
    events += [read | {"snapshot": -1}, read | {"snapshot": -1, "version": read["version"] + 1}]


@plant("durable")
def lost_commit(events):
    history(events)[:] = [row for row in history(events) if row[3] != of(events, "write")[-1]["request_id"]]


@plant("exactly once")
def repeat_that_commits_again(events):
    history(events).append([10**5, "sales", "INSERT", of(events, "write")[-1]["request_id"], 10, 0])


@plant("exactly once")
def commit_of_nobody(events):
    history(events).append([10**5, "sales", "UPDATE", None, 1, 0])


@plant("failed means not committed")
def refused_write_that_commits(events):
    for attempt in last_attempts(events):
        attempt["error"] = "40001"


@plant("exactly once")
def repeat_that_is_refused(events):
    events.append(last_attempts(events)[0] | {"error": "42P07"})


@plant("stated errors")
def plain_repeat_that_is_stopped(events):
    events.append(of(events, "write")[0] | {"stopped": True})


@plant("stated errors")
def first_try_that_is_stopped(events):
    staging = {"write": -1, "request_id": "planted", "steps": [["stage"]], "stopped": True}
    events.append(of(events, "write")[0] | staging)


@plant("durable")
def already_committed_without_a_commit(events):
    events.append(of(events, "write")[0] | {"write": -1, "request_id": "planted", "stopped": True, "counts": []})


@plant("serial writes")
def wrong_count_of_rows(events):
    last_attempts(events)[0]["counts"][0] += 1


@plant("retention")
def current_version_refused(events):
    events.append(last_read(events, "count") | {"as_of": max(row[0] for row in history(events)), "error": "72000"})


@plant("expiry")
def expired_version_answered(events):
    without_faults(events)
    read = last_read(events, "count")
    events.append(
        read | {"as_of": of(events, "write")[0]["version"], "sent": read["sent"] + 60, "received": read["sent"] + 61}
    )


@plant("future is refused")
def future_answered(events):
    last_read(events, "count")["as_of"] = 10**6


@plant("available")
def failure_without_a_fault(events):
    without_faults(events)
    last_read(events, "count")["error"] = "57P03"


@plant("available")
def failure_beside_a_stall_that_stopped_no_client(events):
    without_faults(events)
    read = last_read(events, "count")
    events += [read | {"sent": read["sent"] + step, "received": read["received"] + step} for step in range(-1, 7)]
    stall = {"name": "stall", "harmless": False, "start": read["received"], "end": read["received"] + 5}
    events.append({"kind": "fault", **stall})
    read["error"] = "57P03"


def fail_beside(events, error, role, seconds, of_other=False):
    """Makes a read fail just as a fault of that length ends. Gives the fault."""
    without_faults(events)
    read = last_read(events, "count")
    node = f"{role}-{read['coordinator'] ^ of_other}"
    span = {"start": read["received"] - seconds, "end": read["received"]}
    events.append({"kind": "fault", "name": f"pause {role}", "node": node, "harmless": False, **span})
    read["error"] = error
    return events[-1]


@plant("available")
def failure_on_the_coordinator_that_was_not_struck(events):
    fail_beside(events, "lost", "coordinator", 7, of_other=True)


@plant("available")
def pin_lost_to_a_short_pause(events):
    fail_beside(events, "58P01", "coordinator", 1.5)


@plant("available")
def pin_lost_to_the_stores_outage(events):
    fail_beside(events, "58P01", "store", 12)


@plant("available")
def failure_after_the_coordinator_has_committed_again(events):
    fault = fail_beside(events, "57P01", "coordinator", 30)
    (read,) = (event for event in events if "error" in event)
    fault.update(start=read["sent"] - 10, end=read["sent"] - 3)
    commit = {"write": -1, "request_id": "planted", "counts": [1], "coordinator": read["coordinator"]}
    events.append(of(events, "write")[-1] | commit | {"sent": read["sent"] - 2, "received": read["sent"] - 1})


@plant("available")
def pin_lost_after_a_restart(events):
    fail_beside(events, "58P01", "coordinator", 7)["name"] = "empty coordinator"


def conflict(events, steps, rival):
    """Adds a transaction that gets 40001, while a commit with the step `rival` is made."""
    without_faults(events)
    read = read_again(events, "count", rival)
    events.pop()
    failed = {"write": -2, "request_id": "failed", "steps": steps, "error": "40001", "received": read["received"]}
    events.append(events[-1] | failed | {"sent": events[-1]["sent"] - 0.001})


@plant("available")
def appends_that_conflict(events):
    conflict(events, [["open_stores", 0, 5, 3]] * 2, ["close_stores", 0, 5])


@plant("available")
def conflict_with_another_table(events):
    conflict(events, [["close_stores", 0, 5]] * 2, ["retire", 0, 5])


@plant("available")
def single_statement_that_does_not_catch_up(events):
    conflict(events, [["close_stores", 0, 5]], ["replace_stores", 100, 2])


@plant("stated errors")
def write_that_fails_with_a_lost_worker(events):
    write = of(events, "write")[-1]
    events.append({"kind": "fault", "name": "kill worker", "harmless": True, "start": 0, "end": write["received"]})
    events.append(write | {"write": -1, "request_id": "failed", "error": "40000"})


@plant("stated errors")
def internal_error(events):
    last_read(events, "count")["error"] = "XX000"


@plant("bounded time")
def hang(events):
    last_read(events, "count")["received"] += 200


@plant("collection")
def leaked_file(events):
    of(events, "collection")[0]["leaked"].append("data/00/0-0.parquet")


@plant("temporary tables end")
def temporary_table_that_stays(events):
    history(events).append([1, "pg_temp_1.stores", "CREATE TABLE", None, 0, history(events)[0][-1]])
    collection = of(events, "collection")[0]
    collection.update(temporary=["pg_temp_1.stores"], received=collection["received"] + 3600)


@pytest.mark.parametrize(("promise", "spoil"), PLANTS)
def test_a_planted_breach_is_caught(few_events, promise, spoil):
    spoil(spoilt := copy.deepcopy(few_events))
    assert any(broken == promise for broken, _ in Checker(spoilt).breaches())


def test_planting_breaks_nothing_by_itself(few_events):
    spoilt = copy.deepcopy(few_events)
    read_again(spoilt, "totals", ["grant", ROLE, "sales", []], ["give_role", "eve"])["user"] = "eve"
    assert list(Checker(spoilt).breaches()) == []


def test_a_transaction_may_conflict_with_a_change_of_the_rows_that_it_read(few_events):
    conflict(spoilt := copy.deepcopy(few_events), [["close_stores", 0, 5]] * 2, ["open_stores", 0, 5, 3])
    assert "available" not in dict(Checker(spoilt).breaches())


@pytest.mark.parametrize(("error", "seconds"), [("lost", 0.3), ("58P01", 7)])
def test_a_coordinators_own_fault_explains_its_errors(few_events, error, seconds):
    fail_beside(spoilt := copy.deepcopy(few_events), error, "coordinator", seconds)
    assert "available" not in dict(Checker(spoilt).breaches())
