"""Each kind of breach is planted in a sound record, and must be caught."""

import argparse
import dataclasses

import pytest

from tests.faults import sanitizers, store_listing, workload
from tests.faults.checker import MINIMUMS, Checker
from tests.faults.deployment import crashed_workers
from tests.faults.history import STALL
from tests.faults.record import read_record
from tests.faults.story import BOTH, ROWS, TIMING, Story, view


@pytest.fixture
def story():
    return Story()


def test_a_sound_record_passes_but_shows_too_little(story):
    story.read(3, [2, 3])
    story.read(3, [2], BOTH)
    story.write(4, adds=[], clears=["orders"], version=4)
    story.read(4, [])
    story.read(4, [2], ["payments"])
    story.read(4, [2], tables=["orders"], at_version=2)
    story.write(3, version=3, request_id="third")
    assert story.broken() == set()
    assert Checker(story.record).shortfalls().keys() == MINIMUMS.keys()


@pytest.mark.parametrize("column", [1, 2, 3])
def test_a_batch_that_is_partial_doubled_or_altered(story, column):
    story.read(3, [2, 3])["views"][0]["batches"][0][column] += 1
    assert story.broken() == {"exact"}


@pytest.mark.parametrize(("source", "batches"), [(["orders"], [2, 3, 3]), (["orders"], [2, 3, 9]), (BOTH, [2, 3])])
def test_rows_that_nobody_wrote(story, source, batches):
    story.read(3, batches, source)
    assert story.broken() == {"exact"}


@pytest.mark.parametrize(("sums", "broken"), [([7, 7, 7], set()), ([7, 8, 7], {"exact"}), ([7, 7, 8], {"exact"})])
def test_a_summary_or_sorted_copy_that_differs_from_the_rows(story, sums, broken):
    story.read(3, [2, 3], sums=sums)
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("batch", "told", "broken"),
    [
        (3, {"had_by": 3}, set()),
        (3, {"had_by": 2}, {"durable"}),
        (4, {"had_by": 3}, {"durable"}),
        (3, {"version": 4}, {"exactly once"}),
    ],
)
def test_objects_that_are_passed_over_too_soon_or_loaded_again(story, batch, told, broken):
    story.write(batch, form="new objects", **told)
    assert story.broken() == broken


@pytest.mark.parametrize(("batches", "is_sound"), [([2, 3, 4], True), ([2, 3, 5], False)])
def test_objects_that_are_passed_over_settle_an_unknown_outcome(story, batches, is_sound):
    story.unknown_write(4, form="new objects")
    story.unknown_write(5)
    story.write(4, form="new objects", had_by=4)
    story.read(4, batches)
    assert (story.broken() == set()) == is_sound


def test_rows_of_a_later_version(story):
    story.read(3, [2, 3], tables=["orders"], at_version=2)
    assert story.broken() == {"exact"}


def test_rows_that_outlive_a_truncate(story):
    story.write(4, clears=["orders"], version=4)
    story.read(4, [3, 4])
    assert story.broken() == {"exact"}


def test_a_lost_write(story):
    story.read(3, [2])
    assert story.broken() == {"durable"}


def test_a_version_that_is_given_twice(story):
    story.write(4, version=3)
    assert "durable" in story.broken()


def test_a_stale_read(story):
    story.read(2, [2])
    assert story.broken() == {"monotonic"}


def test_a_read_that_goes_back_behind_another_read(story):
    story.unknown_write(4)
    story.read(4, [2, 3, 4])
    story.read(3, [2, 3])
    assert story.broken() == {"monotonic"}


def test_a_commit_behind_an_earlier_one(story):
    story.write(4, version=5)
    story.write(5, version=4)
    assert story.broken() == {"monotonic"}


def test_a_transaction_that_changes_its_version(story):
    story.write(4, version=4)["end"] += 1
    story.read(3, [2, 3])["views"].append(view(4, [2], ["payments"]))
    assert story.broken() == {"one snapshot"}


@pytest.mark.parametrize("committed", [True, False])
def test_an_unknown_write_may_go_either_way(story, committed):
    story.unknown_write(4)
    story.read(3, [2, 3])
    story.write(5, version=4 + committed)
    story.read(4 + committed, [2, 3, 4, 5] if committed else [2, 3, 5])
    assert story.broken() == set()


def test_an_unknown_write_that_comes_and_goes(story):
    story.unknown_write(4)
    story.read(4, [2, 3, 4])
    story.read(4, [2, 3])
    assert "exact" in story.broken()


def test_half_a_transaction(story):
    story.unknown_write(4, adds=BOTH)
    story.read(4, [2], ["payments"])
    story.read(4, [2, 3, 4])
    assert "exact" in story.broken()


def test_two_unknown_writes_in_one_version(story):
    story.unknown_write(4)
    story.unknown_write(5)
    story.read(4, [2, 3, 4, 5])
    assert story.broken() == {"exact"}


@pytest.mark.parametrize("failure", [{"sqlstate": "57014"}, {"outcome": "lost"}, {"form": "rollback"}])
def test_a_write_that_commits_after_failing(story, failure):
    story.write(4, impatient=True, **failure)
    story.read(4, [2, 3, 4])
    assert story.broken() == {"failed means not committed", "exactly once"}


def test_a_request_that_commits_twice_unseen(story):
    story.unknown_write(4, request_id="fourth")
    story.write(4, request_id="fourth", version=5)
    assert story.broken() == {"exactly once"}


def test_a_repeat_with_a_new_version(story):
    story.write(3, request_id="third", version=4)
    assert story.broken() == {"exactly once"}


def test_a_request_id_accepted_for_other_content(story):
    story.write(4, form="misuse", request_id="third", version=4)
    assert story.broken() == {"exactly once"}


@pytest.mark.parametrize(("positions", "broken"), [([0, 1], set()), ([0, 0], {"serial writes"})])
def test_writers_that_read_their_target(story, positions, broken):
    for batch in (4, 5):
        story.write(batch, adds=["chain"], version=batch)
    story.read(5, [], ["chain"])["views"][0]["batches"] = [[4, 1, 0, positions[0]], [5, 1, 0, positions[1]]]
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("version", "wait", "broken"), [(2, 0, {"retention"}), (2, TIMING.retention, set()), (3, 1000, {"retention"})]
)
def test_a_refusal_of_the_past(story, version, wait, broken):
    story.time += wait
    story.refusal("72000", tables=["orders"], at_version=version)
    assert story.broken() == broken


@pytest.mark.parametrize(("harmless", "broken"), [(True, {"expiry"}), (False, set())])
def test_a_read_long_after_retention(story, harmless, broken):
    story.fault(harmless=harmless)
    story.time += TIMING.expiry
    story.read(3, [2], tables=["orders"], at_version=2)
    assert story.broken() == broken


def test_the_future(story):
    story.refusal("22023", tables=["orders"], at_version=4)
    assert story.broken() == set()
    story.read(3, [2, 3], tables=["orders"], at_version=4)
    story.refusal("22023", tables=["orders"], at_version=3)
    assert story.broken() == {"future is refused", "retention"}


@pytest.mark.parametrize(("seconds_ahead", "broken"), [(1, set()), (-0.1, {"retention"})])
def test_a_time_that_is_refused_as_the_future(story, seconds_ahead, broken):
    story.history([3, 300, "orders", "third", ROWS])
    story.refusal("22023", tables=["orders"], at_time=(story.time + seconds_ahead) * 1e6)
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("seen_after", "fault", "broken"),
    [
        (0.5, None, {"retention"}),
        (5, None, set()),
        (0.5, "kill_everything", set()),
        (0.5, "kill_coordinator", {"retention"}),
    ],
)
def test_a_time_is_in_doubt_only_if_its_commit_was_seen_late_or_the_log_was_struck(story, seen_after, fault, broken):
    committed = story.time + 1
    story.time = committed + seen_after
    story.write(4, version=4, request_id="fourth")["start"] = committed - 0.1
    if fault:
        story.fault(name=fault)
    story.history([3, 300, "orders", "third", ROWS], [4, committed * 1e6, "orders", "fourth", ROWS])
    story.refusal("22023", tables=["orders"], at_time=(committed + 0.4) * 1e6, message="may have missed the commit")
    assert story.broken() == broken


@pytest.mark.parametrize(("time", "broken"), [(299, set()), (300, {"durable"})])
def test_a_time_means_the_version_that_was_current(story, time, broken):
    story.history([3, 300, "orders", "third", ROWS])
    story.read(3, [2], tables=["orders"], at_time=time)
    assert story.broken() == broken


@pytest.mark.parametrize(
    "row", [[3, 200, "orders", "third", ROWS], [3, 300, "orders", None, ROWS], [4, 300, "orders", None, ROWS]]
)
def test_a_false_history(story, row):
    story.history(row)
    assert story.broken() == {"history"}


def test_a_compaction_needs_no_client(story):
    story.read(3, [2, 3])
    story.compaction(4)
    story.read(4, [2, 3])
    story.read(4, [2], ["payments"])
    assert story.broken() == set()
    counts = Checker(story.record).counts
    assert (counts["compactions"], counts["reads of compacted rows"]) == (1, 1)


@pytest.mark.parametrize(("batches", "broken"), [([2], {"durable"}), ([2, 3, 9], {"exact"})])
def test_a_compaction_that_loses_or_invents_a_batch(story, batches, broken):
    story.compaction(4)
    story.read(4, batches)
    assert story.broken() == broken


@pytest.mark.parametrize("column", [1, 2, 3])
def test_a_compaction_that_doubles_or_alters_rows(story, column):
    story.compaction(4)
    story.read(4, [2, 3])["views"][0]["batches"][0][column] *= 2
    assert story.broken() == {"exact"}


def test_a_compaction_that_brings_back_truncated_rows(story):
    story.write(4, adds=[], clears=["orders"], version=4)
    story.compaction(5)
    story.read(5, [2, 3])
    assert story.broken() == {"exact"}


def test_an_unknown_write_that_appears_with_a_compaction(story):
    story.unknown_write(4)
    story.compaction(4)
    story.read(4, [2, 3, 4])
    assert story.broken() == {"exact"}


def test_an_acknowledged_write_that_is_listed_as_a_compaction(story):
    story.write(4, adds=[], clears=["orders"], version=4)
    story.compaction(4)
    assert story.broken() == {"history"}


@pytest.mark.parametrize("listed", [True, False])
def test_a_request_that_commits_twice_beside_a_compaction(story, listed):
    story.unknown_write(4, request_id="fourth")
    story.compaction(4)
    if listed:
        story.compaction(5, operation="INSERT", user="client", request_id="fourth", rows_added=ROWS)
    story.write(4, request_id="fourth", version=6)
    assert story.broken() == {"exactly once"}


@pytest.mark.parametrize(
    "sign",
    [
        {"request_id": "third"},
        {"rows_added": ROWS},
        {"rows_removed": ROWS},
        {"rows_added": ROWS, "rows_removed": ROWS},
        {"user": "client"},
        {"operation": "TRUNCATE"},
        {"operation": "COMPACT, INSERT"},
        {"table": None},
    ],
)
@pytest.mark.parametrize("also_listed_plainly", [True, False])
def test_an_unread_commit_that_poses_as_a_compaction(story, sign, also_listed_plainly):
    story.compaction(4, **sign)
    if also_listed_plainly:
        story.compaction(4)
    story.write(4, adds=[], clears=["orders"], version=5)
    assert story.broken() == {"history", "exactly once"}


@pytest.mark.parametrize(
    ("table", "wait", "broken"),
    [("orders", 0, {"retention"}), ("orders", TIMING.retention, set()), ("payments", 1000, {"retention"})],
)
def test_a_compaction_starts_the_retention_of_its_table_alone(story, table, wait, broken):
    story.time += 1000
    story.write(4, adds=["chain"], version=4)
    story.compaction(5, table=table)
    story.time += wait
    story.refusal("72000", tables=["orders"], at_version=3)
    assert story.broken() == broken


@pytest.mark.parametrize(("version", "broken"), [(3, {"expiry"}), (4, set())])
def test_a_read_long_after_a_compaction(story, version, broken):
    story.compaction(4)
    story.read(4, [2, 3])
    story.time += TIMING.expiry
    story.read(4, [2, 3], tables=["orders"], at_version=version)
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("harmless", "wait", "sqlstate", "broken"),
    [
        (False, 0, "57P03", set()),
        (True, 0, "57P03", {"available"}),
        (False, 1 + TIMING.recovery, "57P03", {"available"}),
        (False, 0, "53000", set()),
        *((False, 0, code, {"stated errors"}) for code in ("XX000", "53100", "53200", "08P01", "08006", "40001")),
        (False, 0, "58P01", {"retention"}),
    ],
)
def test_which_failures_a_fault_excuses(story, harmless, wait, sqlstate, broken):
    story.fault(harmless=harmless)
    story.time += wait
    story.refusal(sqlstate)
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("killed", "used_since", "broken"),
    [([0], False, set()), ([0], True, {"available"}), ([1], False, {"available"}), ([], False, {"available"})],
)
def test_an_idle_connection_may_be_lost_only_with_its_coordinator(story, killed, used_since, broken):
    story.read(3, [2, 3], coordinator=0)
    story.fault(killed_coordinators=killed)
    story.time += TIMING.recovery / 2
    if used_since:
        story.read(3, [2, 3], coordinator=0)
    story.time += TIMING.recovery
    story.refusal(None, outcome="lost", sent=["SELECT 1"], coordinator=0)
    assert story.broken() == broken


@pytest.mark.parametrize(("clients_stalled", "broken"), [(True, set()), (False, {"available"})])
def test_a_stall_excuses_a_failure_only_if_it_stopped_the_clients_too(story, clients_stalled, broken):
    story.fault(5, name=STALL)
    for _ in range(5):
        story.time += 1
        if not clients_stalled:
            story.read(3, [2, 3])
    story.read(3, [2, 3])
    story.refusal("57P03")
    assert story.broken() == broken
    assert Checker(story.record).counts["failures that only a stall excused"] == clients_stalled


def test_a_harmless_fault_that_a_stall_hid_must_be_repeated(story):
    story.fault(5, name=STALL)
    story.time += 5
    story.fault(harmless=True)
    assert "test outside a stall" in Checker(story.record).shortfalls()
    story.time += TIMING.recovery
    story.fault(harmless=True)
    assert "test outside a stall" not in Checker(story.record).shortfalls()


def test_a_lost_pin(story):
    story.refusal("58P01")["end"] += TIMING.expiry
    assert story.broken() == {"available"}


@pytest.mark.parametrize("form", ["insert", "truncate", "refill", "resize", "rollback"])
def test_a_write_that_reads_no_row_and_conflicts(story, form):
    story.write(4, form=form, sqlstate="40001")
    assert story.broken() == {"available"}


@pytest.mark.parametrize("ending", [{"outcome": "hung"}, {"slowest": TIMING.longest_statement + 1}])
def test_a_hang(story, ending):
    story.fault()
    story.refusal("57P03", **ending)
    assert story.broken() == {"bounded time"}


@pytest.mark.parametrize(("stored", "broken"), [([], {"durable"}), (["a", "b"], {"collection"})])
def test_the_store_at_the_end(story, stored, broken):
    story.store["stored"] = stored
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("listings", "broken"), [(["ab", "abc", "c"], set()), (["a", "abc", "c"], {"durable", "collection"})]
)
def test_a_compaction_during_the_closing_audit(story, tmp_path, monkeypatch, listings, broken):
    """The files a and b are merged into c after the store's first listing, which also shows a dead file."""
    live, stored = iter(["ab", "ab", "c", "c"]), iter([listings[0] + "z", *listings[1:]])
    monkeypatch.setattr(workload, "POLL_S", 0)
    monkeypatch.setattr(workload.Workload, "_live_files", lambda *_: set(next(live)))
    monkeypatch.setattr(store_listing, "table_files", lambda *_: next(stored))
    record = tmp_path / "record.jsonl"
    options = argparse.Namespace(record=record, binary="", store="", store_endpoint="", **dataclasses.asdict(TIMING))
    workload.Workload(options)._audit_store(None)
    story.store.update(read_record(record)[0])
    assert story.broken() == broken


def test_an_unfinished_audit_and_a_crash(story):
    story.record.remove(story.store)
    story.add("incident", what="meta-0 ended by itself")
    assert story.broken() == {"recovery", "no crash"}


def test_a_worker_that_ends_unasked_has_crashed():
    log = """draining w1
        w1 (pid 6) has ended with status 0
        w2 (pid 7) has ended with signal 9
        w1 (pid 8) has ended with status 0
        draining w1
        w1 (pid 9) has ended with signal 11"""
    log = "".join(f'{{"level":"info","message":"{line.strip()}"}}\n' for line in log.splitlines())
    crashes = ["w1 (pid 8) ended by itself with status 0", "w1 (pid 9) ended by itself with signal 11"]
    assert crashed_workers(log, killed={7}) == crashes


INLINED = "std::g() /env/include/c++/g.h:1 (varve+0x1)\n    #2 "


@pytest.mark.parametrize(
    ("second", "count"),
    [
        ("f() <null> (libcrypto.so.3", 0),
        (INLINED + "duckdb::F() <null> (varve", 0),
        ("varve::F() f.cpp:7 (varve", 1),
        ("varve::F(duckdb::Value) <null> (varve", 1),
        ("<null> <null> (varve", 1),
        (INLINED + "varve::F() f.cpp:7 (varve", 1),
        ("duckdb::F() f.hpp:7 (varve", 1),
    ],
)
def test_only_races_between_prebuilt_libraries_are_left_out(tmp_path, second, count):
    first = "duckdb::F() <null> (varve"
    stacks = [f"    #0 memcpy x.cpp:1 (libtsan.so.2+0x1)\n    #1 {name}+0x2)\n" for name in (first, second)]
    report = (
        f"WARNING: ThreadSanitizer: data race\n  Read of size 8:\n{stacks[0]}\n  Previous write of size 8:\n{stacks[1]}"
    )
    closing = "ThreadSanitizer: reported 1 warnings\n"
    (tmp_path / "sanitizer.1").write_text(f"{sanitizers.RULE}{report}{sanitizers.RULE}{closing}")
    assert len(sanitizers.reports(tmp_path)) == count
    (tmp_path / "sanitizer.2").write_text("==2==ERROR: AddressSanitizer: heap-use-after-free\n" + stacks[0])
    assert len(sanitizers.reports(tmp_path)) == count + 1


@pytest.mark.parametrize(
    ("owner", "other", "freed_first", "count"),
    [
        ("~PendingCall", "read", False, 0),
        ("~PendingCall", "read", True, 1),
        ("~PendingCall", "write", False, 1),
        ("varve::G()", "read", False, 1),
    ],
)
def test_only_a_calls_error_may_be_freed_after_a_read(tmp_path, owner, other, freed_first, count):
    use = "    #0 varve::F() f.cpp:7 (varve+0x1)\n"
    free = f"    #0 std::exception_ptr::_M_release() e.cc:1 (libstdc++.so.6+0x2)\n    #1 {owner} g.cpp:1 (varve+0x3)\n"
    later, earlier = (use, free) if freed_first else (free, use)
    accesses = f"  Write of size 8:\n{later}\n  Previous {other} of size 8:\n{earlier}"
    (tmp_path / "sanitizer.1").write_text(f"WARNING: ThreadSanitizer: data race\n{accesses}")
    assert len(sanitizers.reports(tmp_path)) == count


def test_a_query_counts_once_and_by_when_it_began(story):
    calm = story.add("calm", counts={"queries with a dropped join": 1})
    before, during = calm["start"] - 1, calm["start"]
    story.operation("rescheduling", savings=[["a", "key set, dropped join", before]], shuffles=[["a", 0, before]])
    story.operation(
        "rescheduling",
        savings=[["a", "key set, dropped join", before], ["b", "dropped join", during], ["c", "key set", before]],
        shuffles=[["b", 1, during]],
    )
    counts = Checker(story.record).counts
    assert [counts[f"queries with a {kind}"] for kind in ("dropped join", "key set", "shuffle")] == [1, 2, 1]
    assert counts["queries that made shuffled rows again"] == 0
