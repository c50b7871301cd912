"""Holds a record against each promise. A breach is a pair of the promise's name and what happened."""

import bisect
import itertools
import math
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from tests.promises import crowd
from tests.promises.clients import UNDER_FAULTS, UNKNOWN, is_conflict_of_rows, is_final
from tests.promises.excuses import RECOVERY_S, Excuses
from tests.promises.queries import columns_read
from tests.promises.replay import UNKNOWN_NAME, Replay, brief
from tests.promises.statements import history_breaches
from tests.promises.writes import may_conflict
from tests.support.doubts import may_be_in_doubt

RETENTION_S = 4
GC_INTERVAL_S = 1
EXPIRY_SLACK_S = 5
CLOCK_ERROR_S = 0.5
STALL_S = 3
LONGEST_S = 150
SESSION_S = 30  # From the last write of a temporary table until it is dropped, with slack.
ORPHANS_LAST_S = 660
UNSENT = ("COMPACT", "ALTER WAREHOUSE", "RESIZE WAREHOUSE naps FROM 1 TO 0", "RESIZE WAREHOUSE naps FROM 0 TO 1")
EXCHANGES = ("read", "write", "rollback", "control", "history", "coverage", "comparison", "statements", "erasure")
EVERY_TABLE = "*"


class Running:
    """The greatest value among the pairs whose key is less than a given one."""

    def __init__(self, pairs, default=0):
        pairs = sorted(pairs)
        self._keys = [key for key, _ in pairs]
        self._greatest = list(itertools.accumulate((value for _, value in pairs), max, initial=default))

    def below(self, key):
        return self._greatest[bisect.bisect_left(self._keys, key)]


class Checker:
    def __init__(self, events):
        self.of = defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        rows = {tuple(row) for event in self.of["history"] for row in event.get("rows", ())}
        self.history = sorted(rows, key=lambda row: row[0])
        self.committed_at = {row[0]: row[-1] / 10**6 for row in self.history}
        by_time = Running((row[-1], row[0]) for row in self.history)
        self.of["read"] = [e | {"as_of": by_time.below(e["at_us"] + 1)} if "at_us" in e else e for e in self.of["read"]]
        self.exchanges = [event for kind in EXCHANGES for event in self.of[kind]]
        self.answered = [event for event in self.of["read"] + self.of["write"] if "error" not in event]
        self.newest_seen = Running((event["received"], event["version"]) for event in self.answered)
        self.disruptions = [fault for fault in self.of["fault"] if self.is_disruptive(fault)]
        self.attempts = defaultdict(list)
        for event in self.of["write"]:
            self.attempts[event["write"]].append(event)
        firsts = (attempts[0] for attempts in self.attempts.values())
        self.excuses = Excuses(self.disruptions, [e for e in firsts if "error" not in e and sum(e["counts"]) > 0])
        self.commits = {}  # From a version to the first attempt of its write.

    def breaches(self, processes=1):
        for check in (self.writes, self.versions, self.order, self.snapshots, self.retention, self.errors, self.end):
            yield from check()
        yield from self.tags()
        yield from history_breaches(self.of, self.excuses)
        replay = self.replay()
        if processes == 1:
            yield from replay.breaches()
            return
        with ProcessPoolExecutor(processes, mp_context=get_context("spawn")) as pool:
            yield from itertools.chain(*pool.map(replay.share_of_breaches, range(processes), [processes] * processes))

    def replay(self):
        committed = {event["write"] for event in self.commits.values()}
        firsts = (attempts[0] for write, attempts in self.attempts.items() if write not in committed)
        newest_sent = Running((event["sent"], version) for version, event in self.commits.items())

        def with_versions_met(event):
            floor = self.newest_seen.below(event["sent"])
            return event, range(floor, max(floor, newest_sent.below(event["received"])) + 1)

        refusals = [with_versions_met(event) for event in self.of["read"] if event.get("error") in UNKNOWN_NAME]
        conflicts = [with_versions_met(event) for event in self.of["write"] if is_conflict_of_rows(event)]
        compared = [event for event in self.of["comparison"] if "error" not in event]
        reads = [event for event in self.answered if event["kind"] == "read"]
        reads += [event for event in self.of["restored read"] if "error" not in event]
        unchanging = [event for event in firsts if "error" not in event]
        return Replay(self.commits, unchanging, reads, refusals, compared, conflicts)

    def guarded_reads(self):
        list(self.writes())
        return self.replay().guarded_reads()

    def is_disruptive(self, fault):
        """A stall of one thread of the harness is none. It counts only if no client had an answer either."""
        if fault["name"] != "stall":
            return not fault["harmless"]
        answers = sorted(event["received"] for event in self.answered)
        gaps = itertools.pairwise([-math.inf, *answers, math.inf])
        return any(end - start > STALL_S and start < fault["end"] and fault["start"] < end for start, end in gaps)

    def writes(self):
        """Gives each write its version, by its request_id or else by its count of rows."""
        versions = defaultdict(set)
        for version, table, operation, request_id, added, _ in self.history:
            is_temporary = (table or "").startswith("pg_temp")
            if version > self.of["set up"][0]["version"] and operation not in UNSENT and not is_temporary:
                versions[request_id or added].add(version)
        for attempts in self.attempts.values():
            first = attempts[0]
            found = versions.pop(first["request_id"] or first["steps"][0][2], set())
            told = {attempt["version"] for attempt in attempts if "error" not in attempt}
            stopped = any(attempt.get("stopped") for attempt in attempts)  # It was told "already committed".
            changed = stopped or any("error" not in attempt and max(attempt["counts"]) > 0 for attempt in attempts)
            if stopped and not any(step[0] == "stage" for step in first["steps"]):
                yield "stated errors", f"a repeat without temporary tables is stopped: {brief(first)}"
            unrefused = [attempt for attempt in attempts if attempt.get("error", "lost") in UNKNOWN]
            if unrefused and unrefused[0].get("stopped"):
                yield "stated errors", f"called a repeat before any try could have committed: {brief(unrefused[0])}"
            if len(found) > 1 or (found and told - found) or found & self.commits.keys():
                yield "exactly once", f"committed as {found}, told {told}: {brief(first)}"
            if changed and not found:
                yield "durable", f"not in the history: {brief(first)}"
            if found and not unrefused:
                yield "failed means not committed", brief(first)
            if found and len(attempts) > 1 and "error" in attempts[-1] and is_final(attempts[-1]):
                yield "exactly once", f"committed as {found}, but its repeat is refused: {brief(attempts[-1])}"
            self.commits |= dict.fromkeys(found, first)
        if versions:
            yield "exactly once", f"nobody's commits: {dict(versions)}"

    def versions(self):
        """Each version is listed, always with the same time, and times increase."""
        times = sorted({(row[0], row[-1]) for row in self.history})
        for before, after in itertools.pairwise(times):
            if after[0] != before[0] + 1 or after[1] <= before[1]:
                yield "history", f"{after} follows {before}"
        for version, event in self.commits.items():
            told = min((a["received"] for a in self.attempts[event["write"]] if "error" not in a), default=math.inf)
            if not event["sent"] - CLOCK_ERROR_S < self.committed_at[version] < told + CLOCK_ERROR_S:
                yield "history", f"dated {self.committed_at[version]}: {brief(event)}"

    def order(self):
        begun = set()
        for event in sorted(self.answered, key=lambda event: event["received"]):
            floor = self.newest_seen.below(event.get("begun") or event["sent"])
            if event["kind"] == "write":
                if self.commits.get(event["version"]) is event and event["version"] <= floor:
                    yield "monotonic", f"committed behind {floor}: {brief(event)}"
            elif event["version"] < floor and event.get("snapshot") not in begun:
                yield "monotonic", f"read behind {floor}: {brief(event)}"
            if event.get("snapshot"):
                begun.add(event["snapshot"])

    def snapshots(self):
        versions = {}
        for event in self.answered:
            if event.get("snapshot") and versions.setdefault(event["snapshot"], event["version"]) != event["version"]:
                yield "one snapshot", brief(event)

    def is_future(self, event, slack_s=0):
        if "at_us" in event:
            return event["at_us"] / 10**6 > (event["sent"] if slack_s < 0 else event["received"]) + slack_s
        return (event.get("as_of") or 0) > self.history[-1][0]

    def is_in_doubt(self, event):
        if "at_us" not in event or not (version := event["as_of"]):
            return False
        seen = min((other["received"] for other in self.answered if other["version"] >= version), default=math.inf)
        moment, committed = event["at_us"] / 10**6, self.committed_at[version]
        of_log = (fault for fault in self.disruptions if not fault.get("node", "").startswith("coordinator"))
        spans = [(fault["start"], fault["end"] + RECOVERY_S) for fault in of_log]
        return may_be_in_doubt(event.get("message"), moment, committed, seen, spans, CLOCK_ERROR_S)

    def retention(self):
        """A version was replaced after the last read that still found it was sent, and before a later one was seen."""
        current = (event for event in self.answered if event["kind"] == "read" and not event.get("snapshot"))
        last_sent = Running((event["version"], event["sent"]) for event in current)
        first_seen = Running(((-event["version"], -event["received"]) for event in self.answered), -math.inf)
        changes = defaultdict(list)
        for version, table, *_ in self.history:
            changes[table].append(version)
        retentions = defaultdict(lambda: RETENTION_S, self.of["set up"][0]["retentions"])
        for event in self.of["read"] + self.of["write"] + self.of["comparison"]:
            if not (as_of := event.get("as_of")) or event.get("is_kept"):
                continue
            if self.is_future(event, CLOCK_ERROR_S):
                if "error" not in event:
                    yield "future is refused", brief(event)
                continue
            tables = event.get("tables") or columns_read(event["query"][0])
            tables = changes.keys() - {None} if EVERY_TABLE in tables else tables
            places = {table: bisect.bisect_right(changes[table], as_of) for table in tables}
            replaced = {table: changes[table][at] for table, at in places.items() if at < len(changes[table])}
            if event.get("error") == "72000":
                if all(event["received"] < last_sent.below(by) + retentions[table] for table, by in replaced.items()):
                    yield "retention", f"replaced by {replaced}: {brief(event)}"
            elif "error" not in event and event["kind"] != "write":
                for table, by in replaced.items():
                    latest = -first_seen.below(1 - by)
                    late = event["sent"] > latest + retentions[table] + 2 * GC_INTERVAL_S + EXPIRY_SLACK_S
                    if not late or self.excuses.near(latest, event["sent"]):
                        continue
                    if places[table] not in (bisect.bisect_right(changes[table], v) for v in self.tagged_for(event)):
                        yield "expiry", f"replaced by {by} before {latest}: {brief(event)}"

    def tagged_for(self, read):
        """The versions that a tag may have kept for it."""
        tagged = {}
        for version, event in sorted(self.commits.items()):
            match event["steps"]:
                case [["create_tag", name, kept]] if event["sent"] < read["received"]:
                    tagged[name] = kept
                case [["drop_tag", name]] if version <= self.newest_seen.below(read["sent"]):
                    tagged.pop(name, None)
        return tagged.values()

    def tags(self):
        for event in self.of["read"]:
            if event.get("is_dropped") and "error" not in event:
                yield "tags", f"it was dropped: {brief(event)}"
        for event in self.of["tagged files"]:
            if event["missing"]:
                yield "tags", f"the store lacks files: {brief(event)}"

    def had_rival(self, write):
        floor = self.newest_seen.below(write["sent"])
        rivals = (e for version, e in self.commits.items() if version > floor and e["sent"] < write["received"])
        return any(may_conflict(ours, theirs) for e in rivals for theirs in e["steps"] for ours in write["steps"])

    def is_by_the_manual(self, event):
        """Whether this error needs no disruptive fault. Other checks judge the reasons of refusals."""
        match event["error"]:
            case "40001" if is_conflict_of_rows(event):
                return True
            case "42704":
                return event.get("is_dropped")
            case "40001":  # A single statement catches up by itself.
                return (len(event.get("steps", ())) > 1 or event["kind"] == "rollback") and self.had_rival(event)
            case "72000":
                return event.get("as_of") and not event.get("is_kept")
            case "XX001":
                return event.get("has_damaged_mask")
            case code if code in crowd.REFUSALS:
                return event.get("settings", {}).get("warehouse") == crowd.WAREHOUSE
            case "22023":
                return self.is_future(event, -CLOCK_ERROR_S) or self.is_in_doubt(event)
        return event["kind"] == "read" and event["error"] in UNKNOWN_NAME

    def errors(self):
        for event in self.exchanges:
            if event["received"] - event["sent"] > LONGEST_S:
                yield "bounded time", brief(event)
            if "error" not in event or self.is_by_the_manual(event):
                continue
            if event["error"] not in UNDER_FAULTS:
                yield "stated errors", brief(event)
            elif not self.excuses.cover(event):
                yield "available", brief(event)

    def end(self):
        for event in self.of["crash"]:
            yield "no crash", brief(event)
        for event in self.of["recovery"]:
            if not event["served"]:
                yield "recovery", brief(event)
        for event in self.of["restored read"]:
            if "error" in event:
                yield "backups", brief(event)
        spoilt = [event["spoilt"] for event in self.of["damage"] if "spoilt" in event]
        for event in self.of["backup"]:
            if "error" in event:
                faults = self.excuses.near(event["sent"], event["received"])
                is_excused = any("coordinator" not in f["name"] for f in faults) and "damaged" not in event["error"]
                if event["status"] < 0:
                    yield "no crash", brief(event)
                elif not (is_excused or any(key in event["error"] for key in spoilt)):
                    yield "available", brief(event)
            elif event["saved"] < self.newest_seen.below(event["sent"]):
                yield "backups", f"it lacks an acknowledged write: {brief(event)}"
        for event in self.of["collection"]:
            if event["leaked"] or event["missing"]:
                yield "collection", brief(event)
            for table in event["temporary"]:
                written = max(self.committed_at[row[0]] for row in self.history if row[1] == table)
                grace = ORPHANS_LAST_S * bool(self.excuses.near(written, written + SESSION_S))
                if event["received"] > written + SESSION_S + grace:
                    yield "temporary tables end", f"{table}, last written at {written}: {brief(event)}"
