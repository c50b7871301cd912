"""Replays the commits on the model, and holds each answer and refusal against it."""

import bisect
import functools
import itertools
from collections import Counter, defaultdict

from tests.promises import comparisons, grants, model, policies, writes
from tests.promises.queries import columns_read, expected

UNKNOWN_NAME = ("42000", "42501", "42703", "42P01")
REPLACING = {"stores": "replace_stores", "big_sales": "replace_view"}


def brief(event):
    return str({key: value for key, value in event.items() if key != "rows"})


class Timeline:
    """A value for each version, given in the order of the versions at which it changes."""

    def __init__(self, first):
        self._versions, self._values = [-1], [first]

    def add(self, version, value):
        self._versions.append(version)
        self._values.append(value)

    def at(self, version):
        return self._values[bisect.bisect_right(self._versions, version) - 1]


def can_read(shape, columns):
    return all(table in columns and read <= set(columns[table]) for table, read in columns_read(shape).items())


def pasts_needed(steps):
    return [arguments[0] for name, *arguments in steps if name in ("restore", "clone", "refill_stores", "fork")]


class Replay:
    def __init__(self, commits, unchanging, reads, refusals, compared, conflicts):
        """`commits` has a write's first attempt by version. A refusal, and a PUBLISH that met a conflict, come with the
        versions that they may have met."""
        self.commits, self.refusals = commits, refusals
        self.unchanging, self.reads = defaultdict(list), defaultdict(list)
        self.compared, self.conflicts = defaultdict(list), conflicts
        for event in compared:
            self.compared[event.get("newer") or event["version"]].append(event)
        for event in unchanging:
            self.unchanging[event["version"]].append(event)
        for event in reads:
            self.reads[event.get("saved") or event.get("as_of") or event["version"]].append(event)
        self.grants = Timeline(held := set())
        self.rules = Timeline(rules := {})
        for version in sorted(commits):
            self.grants.add(version, held := grants.applied(held, commits[version]["steps"]))
            self.rules.add(version, rules := policies.applied(rules, commits[version]["steps"]))

    def guarded_reads(self):
        """How many answers a policy has bound."""
        return sum(
            any(self.rules.at(read["version"]).get(("guarded", table)) for table in columns_read(read["query"][0]))
            for read in itertools.chain(*self.reads.values())
            if read["user"] in policies.TENANTS
        )

    def states(self):
        """Each version that matters, the tables before and at it, and the counts of rows that its commit changed."""
        needed = Counter(version for event in self.commits.values() for version in pasts_needed(event["steps"]))
        needed.update(event["as_of"] for events in self.compared.values() for event in events)
        past = {}
        tables = model.empty_tables() | {"past": past}
        firsts_met = (versions[0] for _, versions in self.conflicts)
        for version in sorted({*self.reads, *self.unchanging, *self.commits, *self.compared, *needed, *firsts_met}):
            steps = self.commits[version]["steps"] if version in self.commits else []
            before, (tables, counts) = tables, writes.applied(tables, steps)
            if needed[version]:
                past[version] = tables
            yield version, before, tables, counts
            for used in (*pasts_needed(steps), *(event["as_of"] for event in self.compared.get(version, ()))):
                needed[used] -= 1
                if not needed[used]:
                    del past[used]

    def share_of_breaches(self, share, shares):
        return list(self.breaches(share, shares))

    def breaches(self, share=0, shares=1):
        columns = Timeline({})
        unexplained = self.conflicts[share::shares]
        for index, (version, before, tables, counts) in enumerate(self.states()):
            if any(version in met for _, met in unexplained) and writes.both_have_changed_a_row(tables):
                unexplained = [(event, met) for event, met in unexplained if version not in met]
            columns.add(version, {name: list(vars(t)) for name, t in tables.items() if isinstance(t, model.Table)})
            if index % shares == share:
                yield from self.counts(version, tables, counts)
                yield from self.answers(version, tables, columns.at(version))
                yield from self.differences(version, before, tables)
        for event, versions in unexplained:
            yield "publishing", f"no row was changed on both sides in {versions}: {brief(event)}"
        for event, versions in self.refusals[share::shares]:
            states = ((columns.at(event.get("as_of") or version), self.grants.at(version)) for version in versions)
            is_granted = all(can_read(event["query"][0], grants.visible(*state, event["user"])) for state in states)
            if is_granted and not self.is_closed(event, versions[-1]):
                yield "refusals", f"no reason in {versions}: {brief(event)}"

    def is_closed(self, read, newest):
        """Whether it reads the past of a table or view that was replaced before its user's present grant."""
        if not (read["user"] and read.get("as_of")):
            return False
        later = [version for version in sorted(self.commits) if read["as_of"] < version <= newest]
        for table in columns_read(read["query"][0]).keys() & REPLACING:
            replacing = (v for v in later if any(step[0] == REPLACING[table] for step in self.commits[v]["steps"]))
            if (replaced := next(replacing, None)) is None:
                continue
            lasting = self.grants.at(replaced - 1).intersection(*(self.grants.at(v) for v in later if v >= replaced))
            if not grants.visible({table: [grants.WHOLE]}, lasting, read["user"]):
                return True
        return False

    def counts(self, version, tables, counts):
        event = self.commits.get(version)
        pairs = zip(event["counts"], counts, strict=True) if event and "error" not in event else ()
        if any(told != due and writes.UNCOUNTED not in (told, due) for told, due in pairs):
            yield "serial writes", f"should have changed {counts} rows: {brief(event)}"
        for event in self.unchanging[version]:
            after, counts = writes.applied(tables, event["steps"])
            if max(counts) > 0 or after.keys() - {"dropped"} != tables.keys() - {"dropped"}:
                yield "serial writes", f"should have changed {counts} rows: {brief(event)}"

    def differences(self, version, before, tables):
        event = self.commits.get(version)
        if event and ["publish"] in event["steps"] and writes.both_have_changed_a_row(before):
            yield "publishing", f"it should have met a conflict: {brief(event)}"
        for event in self.compared.get(version, ()):
            how, table, k = event["comparison"]
            if event["rows"] != (
                rows := comparisons.expected(how, tables["past"][event["as_of"]][table], tables[table], k)
            ):
                yield "comparisons", f"{event['rows']} in place of {rows}: {brief(event)}"

    def answers(self, version, tables, columns):
        shared_answer = functools.cache(functools.partial(expected, tables))
        for event in self.reads[version]:
            shape, private = event["query"][0], event.get("private")
            seen = grants.visible(columns, self.grants.at(event["version"]), event["user"])
            if not can_read(shape, seen):
                yield "grants" if can_read(shape, columns) else "exact", f"should have been refused: {brief(event)}"
                continue
            if private:
                rows = expected(writes.applied(tables, private)[0], *event["query"])
            elif event["user"] in policies.TENANTS:
                rules = self.rules.at(event["version"])  # Today's govern the past too.
                rows = expected(policies.shown(tables, rules, event["user"], columns_read(shape)), *event["query"])
            elif shape == "catalogue":
                products = model.Table({name: vars(tables["products"])[name] for name in seen["products"]})
                rows = expected(tables | {"products": products}, *event["query"])
            else:
                rows = shared_answer(*event["query"])
            if event["rows"] != rows:
                got, due = next(pair for pair in itertools.zip_longest(event["rows"], rows) if pair[0] != pair[1])
                is_wider = got and due and len(got) > len(due)
                yield "grants" if is_wider else "exact", f"{got} in place of {due}: {brief(event)}"
