"""Replays the writes of `stock` and `trial` on a model, and holds every read, refusal and row count against it.

sys.history proposes which unclaimed versions changed these tables, but not how. Each must belong to a write whose
outcome stayed unknown, so the replay tries those that fit, and keeps the guesses that the reads bear out.
"""

import bisect
import functools
import itertools
import math
from collections import defaultdict, namedtuple

from tests.faults import data, steps

# Dropping a guess can raise a false alarm, but never hide a breach.
MOST_GUESSES = 32
MOST_CANDIDATES = 8
CHANGED_TYPE = "0A000"

# `states` has one more item than there were commits. `used` holds the batches of unknown writes, and `lateness` the
# versions that passed between their sending and their commit.
Guess = namedtuple("Guess", "states used lateness")


def is_refusal(entry):
    """One that only the model can judge."""
    state = entry.get("sqlstate")
    return (state in steps.REFUSALS and ("steps" in entry or "table" in entry)) or (
        state == CHANGED_TYPE and "until" in entry
    )


class Replay:
    def __init__(self, history):
        self._history = history
        known = (version for version, write in history.committed.items() if write.steps)
        self._versions = sorted([*known, *history.unclaimed_repairs])
        self._listed = defaultdict(list)
        for row in history.log:
            self._listed[row.version].append(row)
        self._unknown = [(history.newest_seen_before(write.sent), write) for write in history.unknown if write.steps]
        self._unknown.sort(key=lambda pair: -pair[0])

    def breaches(self):
        checks, guesses = self._checks(), [Guess([steps.EMPTY], frozenset(), 0)]
        for count, version in enumerate([None, *self._versions]):
            if version:
                guesses, breach = self._commit(guesses, version)
                yield from breach
            for check, entry in checks[count]:
                faults = [check(guess.states) for guess in guesses]
                if all(faults):
                    yield *faults[0], entry
                else:
                    guesses = [guess for guess, fault in zip(guesses, faults, strict=True) if not fault]

    def _commits_until(self, version):
        return bisect.bisect_right(self._versions, version)

    def _state_at(self, states, version):
        return states[min(self._commits_until(version), len(states) - 1)]

    def _commit(self, guesses, version):
        known, next_ones = self._history.committed.get(version), []
        for guess in guesses:
            for floor, write in [(version, known)] if known else self._candidates(guess, version):
                state_at = functools.partial(self._state_at, guess.states)
                try:
                    state = steps.apply(write.steps, guess.states[-1], version, state_at)
                except steps.RefusedError:
                    continue
                if known:
                    guess.states.append(state)
                    next_ones.append(guess)
                else:
                    lateness = guess.lateness + version - floor
                    next_ones.append(Guess([*guess.states, state], guess.used | {write.batch}, lateness))
        if next_ones:
            return sorted(next_ones, key=lambda guess: guess.lateness)[:MOST_GUESSES], []
        for guess in guesses:
            guess.states.append(guess.states[-1])
        if known:
            return guesses, [("serial writes", f"version {version} cannot follow the one before", known.attempts[0])]
        return guesses, [("exactly once", f"no write explains version {version}: {self._listed[version]}", None)]

    def _candidates(self, guess, version):
        row = self._listed[version][0]
        fitting = (
            (floor, write)
            for floor, write in self._unknown
            if floor < version and write.batch not in guess.used
            if write.tables == {row.table} and write.request_id == (row.request_id or None)
        )
        return itertools.islice(fitting, MOST_CANDIDATES)

    def _checks(self):
        """By the number of commits that each needs: a function from the states to a breach, and what it judges."""
        history, checks = self._history, defaultdict(list)

        def add(version, check, entry, *arguments):
            checks[self._commits_until(version)].append((functools.partial(check, *arguments), entry))

        for version in self._versions:
            if version in self._listed:
                add(version, self._row_counts, None, version)
        for read in history.entries["read"]:
            for view in read["views"]:
                if "changes" in view:
                    add(read["until"], self._changes, read, read["at_version"], read["until"], view)
                elif view["tables"][0] in data.REPAIRED:
                    add(read.get("at_version") or view["version"], self._view, read, view)
        by_time = sorted((write.sent, version) for version, write in history.committed.items())
        oldest_from = [*itertools.accumulate((version for _, version in by_time[::-1]), min, initial=math.inf)][::-1]
        for entry in filter(is_refusal, history.operations):
            first, last = entry.get("at_version"), entry.get("until", entry.get("at_version"))
            if entry["kind"] == "write" or not first:
                first = history.newest_seen_before(entry["start"])
                last = oldest_from[bisect.bisect_right(by_time, (entry["end"], math.inf))] - 1
            add(last, self._refusal, entry, entry, first)
        return checks

    def _row_counts(self, version, states):
        for name in data.REPAIRED:
            before, after = (len(table.rows) if (table := getattr(state, name)) else 0 for state in states[-2:])
            listed = sum(row.rows_added - row.rows_removed for row in self._listed[version] if row.table == name)
            if listed != after - before:
                return "history", f"version {version} added {after - before} rows to {name}, but lists {listed}"
        return None

    def _view(self, view, states):
        if not (table := getattr(states[-1], view["tables"][0])):
            return "exact", "a table was read that did not exist"
        if view["added"] != [list(column) for column in table.added]:
            return "exact", f"the added columns are {view['added']}, not {table.added}"
        rows = [row for row in table.rows if row[1] in view["shown"]] if "shown" in view else table.rows
        return difference("batches", view["batches"], steps.fingerprint(rows))

    def _changes(self, after, until, view, states):
        signed_rows = (
            (sign, self._versions[index], *row[:3])
            for index in range(self._commits_until(after), self._commits_until(until))
            for sign, state in ((-1, states[index]), (1, states[index + 1]))
            for row in state.stock.rows
        )
        return difference("the changes of versions", view["changes"], steps.net_changes(signed_rows))

    def _refusal(self, entry, first, states):
        """It must be right for some version that was current while the statement ran, or that it named."""
        spanned, sqlstate = states[self._commits_until(first) :], entry["sqlstate"]
        if sqlstate == CHANGED_TYPE:
            is_right = len({state.stock.added for state in spanned}) > 1
        elif entry["kind"] == "read":
            is_right = sqlstate == steps.NO_TABLE and not all(getattr(state, entry["table"]) for state in spanned)
        else:
            is_right = any(self._refuses(entry["steps"], state, states) == sqlstate for state in spanned)
        return None if is_right else ("refusals", f"no version from {first} on gives {sqlstate}")

    def _refuses(self, its_steps, state, states):
        try:
            steps.apply(its_steps, state, 0, functools.partial(self._state_at, states))
        except steps.RefusedError as refusal:
            return refusal.args[0]
        return None


def difference(what, found, expected):
    wrong = sorted({key for key, *_ in {*map(tuple, found)} ^ {*map(tuple, expected)}})
    return ("exact", f"{what} {wrong[:10]} differ from the model's") if wrong else None
