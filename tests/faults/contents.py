"""Checks that one order of commits explains every row that was read.

An acknowledged write's version is known. Versions have no gaps, so each of the others belongs to a write whose outcome
stayed unknown. Every read narrows down the versions that such a write can have, and in the end the unclaimed versions
and the unknown writes must pair off. The server's own account, sys.history, only says which versions are compactions.
No write can have one of those, so any row that comes or goes with one is a breach.
"""

import math

from tests.faults import data
from tests.faults.history import between

NEVER = 0


def version_read(history, read, view=None):
    if "at_time" in read:
        return history.version_at(read["at_time"])
    return read.get("at_version") or view["version"]


class Contents:
    def __init__(self, history):
        self._history = history
        self.candidates = {}  # By batch: the versions that an unknown write can have.
        self._claimants = {version: [] for version in history.unclaimed}
        for write in (write for write in history.unknown if not write.steps):
            floor = history.newest_seen_before(write.sent)
            versions = [version for version in history.unclaimed if floor < version <= write.had_by]
            self.candidates[write.batch] = {NEVER, *versions} if write.had_by == math.inf else {*versions}
            for version in versions:
                self._claimants[version].append(write)

    def breaches(self):
        for write in self._history.writes.values():
            if write.had_by < (write.version or math.inf) and not self.candidates.get(write.batch):
                yield "durable", f"batch {write.batch} was passed over at version {write.had_by}, but not loaded", None
        for read in self._history.entries["read"]:
            for view in (view for view in read["views"] if view["tables"][0] in (*data.FILE_ROWS, data.VISITS)):
                if (version := version_read(self._history, read, view)) is not None:
                    yield from ((promise, text, read) for promise, text in self._check(view, version))
        yield from self._pair_off()

    def claimants(self, version):
        return [write for write in self._claimants[version] if version in self.candidates[write.batch]]

    def _check(self, view, version):
        history, tables = self._history, view["tables"]
        first = history.last_clearing(tables, version)

        def matches(write):
            return write.batch >= view.get("min_batch", 0) and all(table in write.adds for table in tables)

        seen = {batch: sums for batch, *sums in view["batches"]}
        if len(seen) < len(view["batches"]):
            yield "exact", "a group came twice"
        expected = {write.batch for write in history.commits(tables[0], first, version) if matches(write)}
        if missing := expected - seen.keys():
            yield "durable", f"acknowledged batches {sorted(missing)} are missing at version {version}"

        open_versions = set(between(history.unclaimed, first, version))
        unsure = {write.batch for v in open_versions for write in self.claimants(v) if matches(write)}
        for batch in unsure - seen.keys():
            self.candidates[batch] -= open_versions
            if not self.candidates[batch]:
                yield "exact", f"batch {batch} was seen by another read, but is missing at version {version}"
        for batch in seen.keys() - expected:
            if batch in unsure:
                self.candidates[batch] &= open_versions
            elif batch in history.writes and not history.writes[batch].attempts:
                yield "failed means not committed", f"batch {batch} was refused or rolled back, but is there"
            else:
                yield "exact", f"batch {batch} does not belong to version {version}"

        if tables == ["chain"]:
            if sorted(seen.values()) != [[1, 0, position] for position in range(len(seen))]:
                yield "serial writes", "two writers of `chain` did not run as if in turn"
            return
        for batch in seen.keys() & (expected | unsure):
            rows = history.writes[batch].adds[tables[0]]
            whole = data.digest_of_key(rows, *view["only"]) if "only" in view else data.digest(batch, rows)
            if seen[batch] != whole:
                yield "exact", f"batch {batch} has the sums {seen[batch]}, not {whole}"

    def _pair_off(self):
        """If each side can be covered by a matching of its own, one matching covers both."""
        by_version = {version: [write.batch for write in self.claimants(version)] for version in self._claimants}
        for version in unmatched(by_version):
            yield "exactly once", f"no write explains version {version}: one committed twice, or after failing", None
        for batch in unmatched({batch: sorted(v) for batch, v in self.candidates.items() if v and NEVER not in v}):
            yield "exact", f"batch {batch} was read, but no version is left for it", None


def unmatched(options):
    """The keys that a largest matching leaves without one of their options."""
    holders = {}

    def place(key, tried):
        free = next((option for option in options[key] if option not in holders), None)
        for option in options[key] if free is None else [free]:
            if option not in tried:
                tried.add(option)
                if option not in holders or place(holders[option], tried):
                    holders[option] = key
                    return True
        return False

    return [key for key in options if not place(key, set())]
