"""Holds a record against the promises of docs/guarantees.md. Exits with 1 if one was broken, or too little happened."""

import argparse
import itertools
import json
import math
import re
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass

from tests.faults import data, steps
from tests.faults.contents import Contents, version_read
from tests.faults.history import COMPACT, COMPACTOR, OPTIMIZE, History, between, is_chosen_order, outcome_is_unknown
from tests.faults.record import read_record
from tests.faults.replay import Replay, is_refusal
from tests.support.metrics import SAVINGS

# What a fault explains: a queue behind lost workers, a connection that is ended, a part that is down.
EXCUSED_BY_FAULTS = ("53000", "57P01", "57P03")
EXCUSED_IN_COMMITS = ("40001", "40003")  # A closed lease, and an unknown outcome.
EXCUSED_IN_LOADS = ("08001", "08006")  # How `varve load` says that it has no connection.
FILES_GONE = ("72000", "58P01")
# The transactions that read rows of a table that they write, and the INSERT that does.
MAY_CONFLICT = ("row changes", "chain")
SHOWN_BREACHES = 20
SERVED_BY = {"read a summary": r"\w+_sums", "read a sorted copy": r"\w+_sorted", "met a spoilt file": "not used"}
SERVED_BY |= {f"read a chosen {kind}": rf"{data.VISITS}_{kind}_\w+" for kind in ("summary", "copy")}

# A run with fewer of any of these has shown too little.
MINIMUMS = {
    "insert": 20,
    "transaction": 10,
    "values": 5,
    "savepoints": 5,
    "load": 10,
    "loads of new objects": 5,
    "loads that another was quicker than": 2,
    "loads that passed over objects from before a fault": 2,
    "chain": 5,
    "truncate": 5,
    "refill": 5,
    "resize": 2,
    "rollback": 2,
    **dict.fromkeys(["append", "optimize", "repaired", "repaired past", "under a policy"], 5),
    **dict.fromkeys([*steps.SQL.keys() - {"append"}, "row changes", "changes"], 1),
    "query": 20,
    "join": 10,
    "scan": 10,
    "cursor": 3,
    "snapshot": 3,
    "at": 10,
    "as_of": 3,
    "past reads by time": 5,
    "past reads that had to succeed": 5,
    "past reads refused": 5,
    "reads that outlived their version's retention": 1,
    "compactions": 2,
    "masks": 1,
    "reads of masked files": 1,
    "sorts by periods": 2,
    "derived files spoilt": 2,
    "merges by OPTIMIZE": 2,
    "reads of compacted rows": 10,
    "unknown outcomes": 2,
    "repeats of a committed request": 3,
    "queries with stolen files": 1,
    "queries with reissued files": 1,
    "queries with a shuffle": 5,
    "queries that read a summary": 5,
    "queries that read a sorted copy": 5,
    **{f"queries with a {saving}": 5 for saving in SAVINGS},
    "queries that reused some files": 1,
    "queries that reused all files": 1,
}
MINIMUMS_OF_CHOICES = {
    "chosen orders": 1,
    "sorts by a chosen order": 1,
    "queries that read a chosen summary": 5,
    "queries that read a chosen copy": 5,
}


@dataclass(frozen=True)
class Breach:
    promise: str
    text: str
    entry: dict | None

    def __str__(self):
        return f"{self.promise}: {self.text}" + (f"\n    {json.dumps(self.entry)[:900]}" if self.entry else "")


class Checker:
    def __init__(self, record):
        self._history = History(record)
        self._contents = Contents(self._history)
        self._timing = self._history.timing
        checks = [
            self._contents.breaches,
            Replay(self._history).breaches,
            self._derived,
            self._order,
            self._requests,
            self._log,
            self._past,
            self._failures,
            self._end,
        ]
        self.breaches = [Breach(*found) for check in checks for found in check()]
        self.counts = self._count()

    def shortfalls(self, scale=1):
        minimums = MINIMUMS | (MINIMUMS_OF_CHOICES if self._history.entries["settings"][0].get("chosen") else {})
        few = {kind: self.counts[kind] for kind, least in minimums.items() if self.counts[kind] < least * scale}
        return few | {f"{name} outside a stall": 0 for name in self._hidden_by_stalls()}

    def _hidden_by_stalls(self):
        """A harmless fault must fail nothing, and it shows that only while nothing is excused."""
        history = self._history
        harmless = [fault for fault in history.entries["fault"] if fault["harmless"]]
        hidden = {fault["name"] for fault in harmless if history.only_a_stall_excuses(fault)}
        return sorted(hidden - {fault["name"] for fault in harmless if history.is_calm(fault)})

    def report(self, scale=1):
        lines = [f"{count:>9,}  {kind}" for kind, count in sorted(self.counts.items())]
        lines += [f"too few: {kind} ({count})" for kind, count in self.shortfalls(scale).items()]
        lines += map(str, self.breaches[:SHOWN_BREACHES])
        return "\n".join([*lines, f"breaches: {dict(Counter(breach.promise for breach in self.breaches)) or 'none'}"])

    def _derived(self):
        for read in self._history.entries["read"]:
            if len(set(read.get("sums", ()))) > 1:
                yield "exact", "the rows, their summary and their sorted copy differ", read

    def _order(self):
        history = self._history
        for read in history.entries["read"]:
            versions, floor = {view["version"] for view in read["views"]}, history.newest_seen_before(read["start"])
            if len(versions) > 1:
                yield "one snapshot", f"a transaction read the versions {sorted(versions)}", read
            if versions and min(versions) < floor:
                yield "monotonic", f"version {min(versions)} was read after {floor} had been seen", read
        for write in history.committed.values():
            if write.version <= (floor := history.newest_seen_before(write.sent)):
                yield "monotonic", f"version {write.version} was made after {floor} had been seen", write.attempts[0]

    def _requests(self):
        history = self._history
        for attempt in history.entries["write"]:
            write = history.writes[attempt["batch"]]
            if "version" not in attempt:
                is_repeat = write.version and write.version <= history.newest_seen_before(attempt["start"])
                if is_repeat and (is_refusal(attempt) or attempt.get("sqlstate") in ("72000", "40001")):
                    yield "exactly once", f"a request that had made version {write.version} was refused", attempt
            elif attempt["form"] == "misuse":
                yield "exactly once", "a request_id was accepted for different content", attempt
            elif attempt["version"] != write.version:
                yield "exactly once", f"the same request got version {write.version} too", attempt
            elif history.committed[write.version] is not write:
                yield "durable", f"two writes were given version {write.version}", attempt

    def _log(self):
        """sys.history must agree with what the writers were told, and with itself."""
        history, logged = self._history, defaultdict(dict)
        for (earlier, first), (later, second) in itertools.pairwise(history.timestamps):
            if later != earlier + 1 or second <= first:
                yield "history", f"version {earlier} at {first} is followed by version {later} at {second}", None
        for row in history.log:
            rows_added = 0 if row.table in data.REPAIRED else row.rows_added or 0  # `Replay` knows those.
            logged[row.version][row.table] = (row.request_id or None, rows_added)
            is_merge = COMPACT in row.operation or OPTIMIZE in row.operation or row.user == COMPACTOR
            if is_merge and row.version not in history.compactions:
                yield "history", f"version {row.version} is a client's, or more than a compaction: {row}", None
        for version in logged.keys() & history.committed.keys():
            write = history.committed[version]
            told = {table: (write.request_id, write.adds.get(table, 0)) for table in write.tables or [None]}
            if logged[version] != told:
                yield "history", f"version {version} is listed as {logged[version]}, not {told}", None

    def _earliest_expiry(self, tables, version):
        """No write or compaction can have replaced the version before it was sent."""
        history, known = self._history, self._history.replacement(tables, version)
        unclaimed = between(history.unclaimed, version + 1, known.version if known else math.inf)
        suspects = [write for v in unclaimed for write in self._contents.claimants(v) if write.tables & {*tables}]
        sent = [write.sent for write in [*suspects, known, history.next_compaction(tables, version)] if write]
        return min(sent, default=math.inf) + self._timing.retention

    def _must_be_expired(self, tables, version, time):
        """Time counts only while the log moves, so only calm time is held against the cluster."""
        history = self._history
        commits = filter(None, [history.replacement(tables, version), history.next_compaction(tables, version)])
        return any(history.longest_calm(commit.acknowledged, time) > self._timing.expiry for commit in commits)

    def _past_reads(self):
        for read in self._history.entries["read"]:
            if "tables" in read and (version := version_read(self._history, read)) is not None:
                yield read, version

    def _is_past(self, read, version):
        newest = self._history.newest_seen_before(read["start"])
        if "at_version" in read:
            return version <= newest
        return version < newest or read["at_time"] / 1e6 < read["start"] - self._timing.clock_error

    def _past(self):
        history = self._history
        for attempt in (attempt for attempt in history.entries["write"] if "at_version" in attempt):
            tables, version, write = attempt["tables"], attempt["at_version"], history.writes[attempt["batch"]]
            if "version" in attempt and self._must_be_expired(tables, version, write.sent):
                yield "expiry", f"version {version} was brought back too long after its retention", attempt
            elif attempt.get("sqlstate") in FILES_GONE and attempt["end"] < self._earliest_expiry(tables, version):
                yield "retention", f"version {version} was refused inside its retention", attempt
        for read, version in self._past_reads():
            state, tables = read.get("sqlstate"), read["tables"]
            if read["views"] and version > history.newest_seen_before(math.inf):
                yield "future is refused", f"version {version} was read, but never existed", read
            elif read["views"] and self._must_be_expired(tables, version, read["start"]):
                yield "expiry", f"version {version} was read too long after its retention", read
            elif state in FILES_GONE and read["end"] < self._earliest_expiry(tables, version):
                yield "retention", f"version {version} was refused inside its retention", read
            elif state == "22023" and self._is_past(read, version) and not history.is_in_doubt(read, version):
                yield "retention", f"version {version} exists, but was refused as the future", read

    def _failures(self):
        for entry in self._history.operations:
            if entry["outcome"] == "hung" or entry.get("slowest", 0) > self._timing.longest_statement:
                yield "bounded time", "a statement did not end in time", entry
            elif entry["outcome"] == "ok" or is_provoked(entry):
                continue
            elif self._history.is_calm(entry):
                yield "available", "an operation failed with no disruptive fault near it", entry
            elif entry.get("sqlstate") in FILES_GONE:
                if "tables" not in entry and entry["end"] - entry["start"] < self._timing.retention:
                    yield "retention", "a version was lost before it could have left retention", entry
            elif entry["outcome"] == "error" and not is_excused_by_faults(entry):
                yield "stated errors", f"no fault explains the SQLSTATE {entry['sqlstate']}", entry

    def _end(self):
        for incident in self._history.entries["incident"]:
            yield "no crash", incident["what"], None
        if not self._history.entries["store"]:
            yield "recovery", "the closing audit through every coordinator did not finish", None
        for entry in self._history.entries["store"]:
            needed, stored = set(entry["needed"]), set(entry["stored"] or [])
            if needed - stored:
                yield "durable", f"the store lacks {sorted(needed - stored)[:5]}", None
            if stored - needed:
                yield "collection", f"{len(stored - needed)} files are left over: {sorted(stored - needed)[:5]}", None

    def _has_compacted_rows(self, read, view):
        history, tables = self._history, view["tables"]
        version = version_read(history, read, view) or 0
        compaction = history.next_compaction(tables, history.last_clearing(tables, version))
        return bool(tables[0] in data.FILE_ROWS and view["batches"] and compaction) and compaction.version <= version

    def _count(self):
        history, counts = self._history, Counter()
        for entry in history.operations:
            counts["operations"] += 1
            counts["operations that no fault excused"] += history.is_calm(entry)
            if entry["outcome"] != "ok":
                counts[f"failed: {entry.get('sqlstate') or entry['outcome']}"] += 1
                if history.only_a_stall_excuses(entry) and not is_provoked(entry):
                    counts["failures that only a stall excused"] += 1
            elif "form" in entry:
                counts[entry["form"]] += 1
        for write in history.writes.values():
            counts["unknown outcomes"] += sum(map(outcome_is_unknown, write.attempts))
            counts["repeats of a committed request"] += sum(a["start"] > write.acknowledged for a in write.attempts)
        for entry in (entry for entry in history.entries["write"] if entry["form"] == "new objects"):
            counts["loads of new objects"] += "version" in entry
            if "had_by" in entry and (write := history.writes[entry["batch"]]).version:
                counts["loads that another was quicker than"] += entry["start"] < write.acknowledged
                counts["loads that passed over objects from before a fault"] += any(
                    write.acknowledged < fault["start"] < fault["end"] < entry["start"]
                    for fault in history.entries["fault"]
                )
        for read, version in self._past_reads():
            counts["past reads by time"] += "at_time" in read and read["outcome"] == "ok"
            counts["past reads refused"] += read.get("sqlstate") == "72000"
            counts["past reads that had to be refused"] += self._must_be_expired(read["tables"], version, read["start"])
            if read["outcome"] == "ok":
                counts["past reads that had to succeed"] += read["end"] < self._earliest_expiry(read["tables"], version)
        for read in history.entries["read"]:
            counts["reads of compacted rows"] += any(self._has_compacted_rows(read, view) for view in read["views"])
            if read["outcome"] == "ok" and read["form"] in ("cursor", "snapshot"):
                views = read["views"]
                write = history.replacement({view["tables"][0] for view in views}, views[0]["version"])
                outlived = write is not None and read["end"] > write.acknowledged + self._timing.expiry
                counts["reads that outlived their version's retention"] += outlived
        counts.update(of_queries := self._count_queries())
        counts["masks"] = len({key for entry in history.entries["rescheduling"] for (key,) in entry.get("masks", [])})
        counts["reads of masked files"] = sum(read.get("masked", False) for read in history.entries["read"])
        merges = {(row.version, row.table) for row in history.log if row.operation in (COMPACT, OPTIMIZE)}
        counts["sorts by periods"] = sum(table in data.SORTED for _, table in merges)
        orders = [row.version for row in history.log if is_chosen_order(row)]
        counts["chosen orders"] = len(orders)
        first_order = min(orders, default=math.inf)
        counts["sorts by a chosen order"] = sum(table == data.VISITS and at > first_order for at, table in merges)
        counts["compactions"] = sum(row.operation == COMPACT for row in history.log)
        counts["merges by OPTIMIZE"] = sum(row.operation == OPTIMIZE for row in history.log)
        untold = len(history.unclaimed) + len(history.unclaimed_repairs)
        counts["versions"] = len(history.committed) + untold + len(history.compactions)
        counts["versions whose writer never learned of them"] = untold
        counts["repairs whose writer never learned of them"] = len(history.unclaimed_repairs)
        counts.update(f"fault: {fault['name']}" for fault in history.entries["fault"])
        # Only the layout may be built while the faults rest. The queries of such a time were left out above.
        kept = {*MINIMUMS_OF_CHOICES, *of_queries}
        for calm in history.entries["calm"]:
            counts.subtract({kind: count for kind, count in calm["counts"].items() if kind not in kept})
        return counts

    def _count_queries(self):
        scans, shuffles, served, savings = map(self._seen_queries, ("rows", "shuffles", "served", "savings"))
        counts = {
            "queries with stolen files": sum(stolen > 0 for stolen, *_ in scans),
            "queries with reissued files": sum(reissued > 0 for _, reissued, *_ in scans),
            "queries that reused some files": sum(0 < reused < counted for *_, reused, counted in scans),
            "queries that reused all files": sum(0 < reused == counted for *_, reused, counted in scans),
            "queries with a shuffle": len(shuffles),
            "queries that made shuffled rows again": sum(redone > 0 for (redone,) in shuffles),
        }
        for what, names in SERVED_BY.items():
            counts[f"queries that {what}"] = sum(bool(re.fullmatch(names, name)) for (name,) in served)
        for saving in SAVINGS:
            counts[f"queries with a {saving}"] = sum(saving in names.split(", ") for (names,) in savings)
        return counts

    def _seen_queries(self, field):
        """What the looks at sys.queries saw of each query, once. One that began while the faults rested is left out."""
        entries = self._history.entries
        queries = {query: values for entry in entries["rescheduling"] for query, *values in entry.get(field, [])}
        calms = entries["calm"]
        return [values for *values, at in queries.values() if not any(c["start"] <= at <= c["end"] for c in calms)]


def is_excused_by_faults(entry):
    commits, loads = entry["kind"] in ("write", "optimize"), entry.get("form") == "load"
    return entry["sqlstate"] in EXCUSED_BY_FAULTS + EXCUSED_IN_COMMITS * commits + EXCUSED_IN_LOADS * loads


def is_provoked(entry):
    """Failures that the workload brings on itself, with or without faults. `_past` and `Replay` judge them."""
    state = entry.get("sqlstate")
    if entry.get("impatient") and (entry["outcome"] == "lost" or state in ("57014", "40003")):
        return True
    if is_refusal(entry) or ("tables" in entry and state == "72000"):
        return True
    if entry["kind"] == "write":
        return (state == "22023" and entry["form"] == "misuse") or (state == "40001" and entry["form"] in MAY_CONFLICT)
    return "tables" in entry and state == "22023"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+", help="the workload's record, and one that lists the faults")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the least number of each kind of operation")
    options = parser.parse_args()
    checker = Checker(read_record(*options.records))
    print(checker.report(options.scale))
    sys.exit(bool(checker.breaches or checker.shortfalls(options.scale)))


if __name__ == "__main__":
    main()
