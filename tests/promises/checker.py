"""Holds a record against each promise. A breach is a pair of the promise's name and what happened."""

import bisect
import functools
import itertools
import math
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from tests.promises import model
from tests.promises.faults import is_harmless
from tests.promises.queries import expected, tables_of

PROCESSES = 4
RETENTION_S = 4
GC_INTERVAL_S = 1
EXPIRY_SLACK_S = 5
RECOVERY_S = 15
LONGEST_S = 150
UNKNOWN = ("lost", "40003")
UNDER_FAULTS = (*UNKNOWN, "40000", "40001", "57P01", "57P03", "58030", "58P01", "72000")


def brief(event):
    return str({key: value for key, value in event.items() if key != "rows"})


class Checker:
    def __init__(self, events):
        self.of = defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.exchanges = self.of["read"] + self.of["write"] + self.of["rollback"] + self.of["control"]
        self.answered = [event for event in self.of["read"] + self.of["write"] if "error" not in event]
        self.history = sorted(self.of["history"][-1]["rows"], key=lambda row: row[0])
        self.attempts = defaultdict(list)
        for event in self.of["write"]:
            self.attempts[event["write"]].append(event)
        self.commits = {}  # From a version to the attempts of its write.

    def breaches(self):
        for check in (self.writes, self.order, self.snapshots, self.retention, self.errors, self.end):
            yield from check()
        with ProcessPoolExecutor(PROCESSES, mp_context=get_context("spawn")) as pool:
            yield from dict.fromkeys(itertools.chain(*pool.map(self.wrong_answers, range(PROCESSES))))

    def disrupted(self, start, end):
        faults = (fault for fault in self.of["fault"] if not is_harmless(fault["role"]))
        return any(f["sent"] <= end and start <= f["received"] + RECOVERY_S for f in (*faults, *self.of["stall"]))

    def writes(self):
        """Gives each write its version, by its request_id or else by its count of rows."""
        versions = defaultdict(set)
        for version, table, operation, request_id, added in self.history:
            if table and operation != "COMPACT" and version > len(model.SCHEMA):
                versions[request_id or added].add(version)
        for attempts in self.attempts.values():
            first = attempts[0]
            found = versions.pop(first["request_id"] or first["steps"][0][2], set())
            told = {attempt["version"] for attempt in attempts if "error" not in attempt}
            changed = any("error" not in attempt and any(attempt["counts"]) for attempt in attempts)
            if len(found) > 1 or (found and told - found) or found & self.commits.keys():
                yield "exactly once", f"committed as {found}, told {told}: {brief(first)}"
            if changed and not found:
                yield "durable", f"not in the history: {brief(first)}"
            if found and all(attempt.get("error", "lost") not in UNKNOWN for attempt in attempts):
                yield "failed means not committed", brief(first)
            self.commits |= dict.fromkeys(found, attempts)
        if versions:
            yield "exactly once", f"nobody's commits: {dict(versions)}"

    def wrong_answers(self, share):
        return list(self.answers(share))

    def answers(self, share):
        """Replays the commits in order, and compares a share of the answers with the model at their versions."""
        reads, unchanging = defaultdict(list), defaultdict(list)
        committed = {attempts[0]["write"] for attempts in self.commits.values()}
        for event in self.answered:
            if event["kind"] == "read":
                reads[event["as_of"] or event["version"]].append(event)
            elif event["write"] not in committed and event is self.attempts[event["write"]][0]:
                unchanging[event["version"]].append(event)
        tables = model.empty_tables()
        for version in sorted({*reads, *unchanging, *self.commits}):
            if attempts := self.commits.get(version):
                first = attempts[0]
                tables, counts = model.applied(tables, first["steps"])
                if "error" not in first and any(
                    told not in (n, -1) for told, n in zip(first["counts"], counts, strict=True)
                ):
                    yield "serial writes", f"should have changed {counts} rows: {brief(first)}"
            for event in unchanging[version]:
                if any(counts := model.applied(tables, event["steps"])[1]):
                    yield "serial writes", f"should have changed {counts} rows: {brief(event)}"
            answer = functools.cache(functools.partial(expected, tables))
            for event in reads[version] if version % PROCESSES == share else ():
                if event["rows"] != (rows := answer(*event["query"])):
                    got, due = next(p for p in itertools.zip_longest(event["rows"], rows) if p[0] != p[1])
                    yield "exact", f"{got} in place of {due}: {brief(event)}"

    def order(self):
        seen = sorted(self.answered, key=lambda event: event["received"])
        times = [event["received"] for event in seen]
        newest = [0, *itertools.accumulate((event["version"] for event in seen), max)]
        begun = set()
        for event in seen:
            floor = newest[bisect.bisect_left(times, event["sent"])]
            if event["kind"] == "write":
                if self.commits.get(event["version"], [None])[0] is event and event["version"] <= floor:
                    yield "monotonic", f"committed behind {floor}: {brief(event)}"
            elif event["version"] < floor and event["snapshot"] not in begun:
                yield "monotonic", f"read behind {floor}: {brief(event)}"
            if event.get("snapshot"):
                begun.add(event["snapshot"])

    def snapshots(self):
        versions = {}
        for event in self.answered:
            if event.get("snapshot") and versions.setdefault(event["snapshot"], event["version"]) != event["version"]:
                yield "one snapshot", brief(event)

    def retention(self):
        """A version was replaced after the last read that still found it was sent, and before a later one was seen."""
        current = [event for event in self.answered if event["kind"] == "read" and not event["snapshot"]]
        for event in self.of["read"]:
            if not (as_of := event["as_of"]):
                continue
            if as_of > self.history[-1][0]:
                if "error" not in event:
                    yield "future is refused", brief(event)
                continue
            tables = tables_of(event["query"][0])
            replaced = next((v for v, table, *_ in self.history if v > as_of and table in tables), math.inf)
            if event.get("error") == "72000":
                earliest = max((e["sent"] for e in current if e["version"] < replaced), default=0)
                if replaced == math.inf or event["received"] < earliest + RETENTION_S:
                    yield "retention", f"replaced by {replaced} after {earliest}: {brief(event)}"
            elif "error" not in event:
                latest = min((e["received"] for e in self.answered if e["version"] >= replaced), default=math.inf)
                late = event["sent"] > latest + RETENTION_S + 2 * GC_INTERVAL_S + EXPIRY_SLACK_S
                if late and not self.disrupted(latest, event["sent"]):
                    yield "expiry", f"replaced by {replaced} before {latest}: {brief(event)}"

    def stores_replaced_under(self, write):
        rivals = (e for e in self.of["write"] if e["sent"] < write["received"] and write["sent"] < e["received"])
        return any(step[0].endswith("_stores") for step in write.get("steps", ())) and any(
            step[0] == "replace_stores" for rival in rivals if rival is not write for step in rival["steps"]
        )

    def errors(self):
        killed = [f for f in self.of["fault"] if f["role"] in ("coordinator", "all") and f["action"] != "pause"]
        for event in self.exchanges:
            if event["received"] - event["sent"] > LONGEST_S:
                yield "bounded time", brief(event)
            error, as_of = event.get("error"), event.get("as_of")
            in_block = len(event.get("steps", ())) > 1 or event["kind"] == "rollback"
            replaced = error == "40001" and self.stores_replaced_under(event)
            future = as_of and as_of > self.history[-1][0]
            if not error or replaced or (error, in_block) == ("40001", True):
                continue
            if (error == "72000" and as_of) or (error == "22023" and future):
                continue
            found_lost_later = error == "lost" and any(fault["sent"] < event["received"] for fault in killed)
            if error not in UNDER_FAULTS:
                yield "stated errors", brief(event)
            elif not found_lost_later and not self.disrupted(event["sent"], event["received"]):
                yield "available", brief(event)

    def end(self):
        for event in self.of["crash"]:
            yield "no crash", brief(event)
        for event in self.of["recovery"]:
            if not event["served"]:
                yield "recovery", brief(event)
        for event in self.of["collection"]:
            if event["stored"] != event["live"]:
                yield "collection", brief(event)
