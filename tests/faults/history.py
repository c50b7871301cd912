"""What the record alone says about the order of commits, and about when the cluster was left in peace."""

import bisect
import itertools
import math
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field

from tests.faults import data
from tests.faults.record import Timing
from tests.support.doubts import may_be_in_doubt

OPERATIONS = ("write", "read", "history", "rescheduling", "files", "optimize")
STALL, STALL_S = "machine_stall", 3
# These faults leave all replicas and the store alone, so they can put no time in doubt.
SPARING_THE_LOG = ("kill_coordinator", "pause_coordinator", "sleep_past_lease", "kill_all_workers")
COMPACT, COMPACTOR, OPTIMIZE = "COMPACT", "compaction", "OPTIMIZE"

LogRow = namedtuple("LogRow", "version stamp table request_id rows_added rows_removed operation user")
# One that no client was told of. It committed after `sent`, and before `acknowledged`.
Untold = namedtuple("Untold", "version sent acknowledged")


def outcome_is_unknown(attempt):
    if attempt["outcome"] == "hung" or attempt.get("sqlstate") == "40003":
        return True
    return attempt["outcome"] == "lost" and attempt.get("may_commit", False)


@dataclass
class Write:
    batch: int
    adds: dict
    clears: list
    request_id: str | None
    steps: list  # If it is a repairer's.
    attempts: list = field(default_factory=list)  # Those that committed, or may have.
    version: int | None = None
    acknowledged: float = math.inf
    had_by: float = math.inf  # The oldest version at which ONLY_NEW passed over its objects.

    @property
    def sent(self):
        return min(attempt["start"] for attempt in self.attempts)

    @property
    def tables(self):
        return {*self.adds, *self.clears, *(step[1] for step in self.steps)}


class History:
    def __init__(self, record):
        self.entries = defaultdict(list)
        for entry in sorted(record, key=lambda entry: entry["start"]):
            self.entries[entry["kind"]].append(entry)
        self.timing = Timing(**self.entries["settings"][0]["timing"])
        self.operations = [entry for kind in OPERATIONS for entry in self.entries[kind]]
        self._collect_writes()
        self._collect_dead_connections()
        self._collect_timestamps()
        self._collect_sightings()
        self._collect_untold()
        self._collect_disruptions()

    def _collect_writes(self):
        self.writes = {}
        for attempt in self.entries["write"]:
            fields = {name: attempt[name] for name in ("batch", "adds", "clears", "request_id")}
            write = self.writes.setdefault(attempt["batch"], Write(**fields, steps=attempt.get("steps", [])))
            write.had_by = min(write.had_by, attempt.get("had_by", math.inf))
            if "version" in attempt or outcome_is_unknown(attempt):
                write.attempts.append(attempt)
            if "version" in attempt and attempt["end"] < write.acknowledged:
                write.version, write.acknowledged = attempt["version"], attempt["end"]
        self.committed = {write.version: write for write in self.writes.values() if write.version}
        self.unknown = [write for write in self.writes.values() if write.attempts and not write.version]
        self._changes, self._clearings = defaultdict(list), defaultdict(list)
        for version, write in sorted(self.committed.items()):
            for table in write.tables:
                self._changes[table].append(version)
            for table in write.clears:
                self._clearings[table].append(version)

    def _collect_dead_connections(self):
        """A client learns that an idle connection's coordinator was killed only when it next uses it."""
        kills = [(index, fault) for fault in self.entries["fault"] for index in fault.get("killed_coordinators", [])]
        self._found_dead, last_used = set(), {}
        for entry in sorted(self.operations, key=lambda entry: entry["start"]):
            connection = (entry.get("client"), entry.get("coordinator"))
            since = last_used.pop(connection, math.inf)
            if entry["outcome"] == "ok" and not entry.get("impatient"):
                last_used[connection] = entry["end"]
            elif entry["outcome"] == "lost" and len(entry.get("sent", [])) == 1:
                its_kills = (fault for index, fault in kills if index == entry["coordinator"])
                if any(since < fault["end"] < entry["start"] for fault in its_kills):
                    self._found_dead.add(id(entry))

    def _collect_sightings(self):
        seen = [(entry["end"], entry["version"]) for entry in self.entries["write"] if "version" in entry]
        seen += [(read["end"], view["version"]) for read in self.entries["read"] for view in read["views"]]
        timed = [read for read in self.entries["read"] if read["views"] and "at_time" in read]
        seen += [(read["end"], self.version_at(read["at_time"]) or 0) for read in timed]
        seen.sort()
        self._sighting_times = [time for time, _ in seen]
        self._newest_seen = [0, *itertools.accumulate((version for _, version in seen), max)]

    def _collect_untold(self):
        """A version needs no writer only if every listing of it shows a compaction of one table, and nothing else."""
        listed = defaultdict(list)
        for row in self.log:
            listed[row.version].append(row)
        self.compactions, self._compacted, sent = {}, defaultdict(list), -math.inf
        self.unclaimed_repairs = {}
        for version in sorted({*listed, *self.committed}):
            if version in self.committed:
                sent = max(sent, self.committed[version].sent)
                continue
            untold, (row, *more) = Untold(version, sent, self._first_seen(version)), listed[version]
            if not more and (is_plain_compaction(row) or self._was_optimized(row, untold)):
                self.compactions[version] = untold
                self._compacted[row.table].append(version)
            elif row.table in data.REPAIRED and all(other.table == row.table for other in more):
                self.unclaimed_repairs[version] = untold
                bisect.insort(self._changes[row.table], version)
        versions = range(min(self.committed, default=1), self._newest_seen[-1] + 1)
        explained = {*self.committed, *self.compactions, *self.unclaimed_repairs}
        self.unclaimed = [version for version in versions if version not in explained]

    def _was_optimized(self, row, untold):
        is_plain = (row.operation, row.table) == (OPTIMIZE, data.REPAIRED[0]) and changes_nothing(row)
        statements = (entry for entry in self.entries["optimize"] if entry["start"] < untold.acknowledged)
        return is_plain and any(entry["outcome"] != "ok" or entry["end"] > untold.sent for entry in statements)

    def _first_seen(self, version):
        index = bisect.bisect_left(self._newest_seen, version)
        return self._sighting_times[index - 1] if index < len(self._newest_seen) else math.inf

    def _collect_timestamps(self):
        self.log = sorted({LogRow(*row) for entry in self.entries["history"] for row in entry.get("rows", [])}, key=str)
        self.timestamps = sorted({(version, stamp) for version, stamp, *_ in self.log})

    def _collect_disruptions(self):
        """The harness sees only its own process stall, so a stall counts only if no client had an answer either."""
        answers = sorted(entry["end"] for entry in self.operations if entry["outcome"] == "ok")
        silences = [(a, b) for a, b in itertools.pairwise([*answers, math.inf]) if b - a > STALL_S]
        faults = [fault for fault in self.entries["fault"] if not fault["harmless"]]
        disruptive = [f for f in faults if f["name"] != STALL or overlaps(f, silences)]
        self._disruptions = self._spans(disruptive)
        self._disruptions_of_log = self._spans(f for f in disruptive if f["name"] not in SPARING_THE_LOG)
        self._injected = self._spans(f for f in faults if f["name"] != STALL)

    def _spans(self, faults):
        """Merged spans in which failures are excused. So is the start, when nodes are still coming up."""
        spans = [[-math.inf, min((entry["end"] for entry in self.entries["ready"]), default=math.inf)]]
        for fault in faults:
            start, end = fault["start"], fault["end"] + self.timing.recovery
            if start > spans[-1][1]:
                spans.append([start, end])
            spans[-1][1] = max(spans[-1][1], end)
        return spans

    def newest_seen_before(self, time):
        return self._newest_seen[bisect.bisect_left(self._sighting_times, time)]

    def version_at(self, stamp):
        index = bisect.bisect_right(self.timestamps, stamp, key=lambda pair: pair[1])
        return self.timestamps[index - 1][0] if index else None

    def is_in_doubt(self, read, version):
        if "at_time" not in read:
            return False
        moment, committed = read["at_time"] / 1e6, dict(self.timestamps)[version] / 1e6
        seen, error = self._first_seen(version), self.timing.clock_error
        return may_be_in_doubt(read.get("message"), moment, committed, seen, self._disruptions_of_log, error)

    def last_clearing(self, tables, version):
        """The oldest version whose rows can still be in all the tables at `version`."""
        before = (self._clearings[table][: bisect.bisect_right(self._clearings[table], version)] for table in tables)
        return max((versions[-1] for versions in before if versions), default=0)

    def commits(self, table, first, last):
        return [self.committed[version] for version in between(self._changes[table], first, last)]

    def replacement(self, tables, version):
        """The first write after `version` that is known to have changed one of the tables."""
        first = first_after(version, [self._changes[table] for table in tables])
        return self.committed.get(first) or self.unclaimed_repairs.get(first)

    def next_compaction(self, tables, version):
        return self.compactions.get(first_after(version, [self._compacted[table] for table in tables]))

    def longest_calm(self, start, end):
        """The longest stretch between the two times that no disruptive fault excuses."""
        longest = 0
        for begins, ends in self._disruptions:
            longest, start = max(longest, min(begins, end) - start), max(start, ends)
        return max(longest, end - start)

    def is_calm(self, entry):
        return id(entry) not in self._found_dead and not overlaps(entry, self._disruptions)

    def only_a_stall_excuses(self, entry):
        return overlaps(entry, self._disruptions) and not overlaps(entry, self._injected)


def changes_nothing(row):
    return row.rows_added == row.rows_removed == 0 and not row.request_id


def is_plain_compaction(row):
    is_ours = row.table in (*data.FILE_ROWS, *data.REPAIRED, data.VISITS)
    is_merge = (row.operation, row.user) == (COMPACT, COMPACTOR) and is_ours
    return (is_merge or is_chosen_order(row)) and changes_nothing(row)


def is_chosen_order(row):
    return (row.operation, row.user, row.table) == ("CLUSTER", "upkeep", data.VISITS)


def first_after(version, lists):
    later = (versions[i] for versions in lists if (i := bisect.bisect_right(versions, version)) < len(versions))
    return min(later, default=None)


def overlaps(entry, spans):
    return any(begins <= entry["end"] and entry["start"] <= ends for begins, ends in spans)


def between(versions, first, last):
    return versions[bisect.bisect_left(versions, first) : bisect.bisect_right(versions, last)]
