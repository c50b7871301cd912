"""Builds small records by hand, for the tests of the checker."""

import dataclasses

from tests.faults import data
from tests.faults.checker import Checker
from tests.faults.history import LogRow
from tests.faults.record import Timing

TIMING = Timing()
ROWS = 5
BOTH = ["orders", "payments"]


class Story:
    """Version 1 makes the tables, 2 adds batch 2 to both, and 3 adds batch 3 to `orders`. Entries are 0.1 s apart."""

    def __init__(self):
        self.time = 0
        self.record = []
        self.add("settings", timing=dataclasses.asdict(TIMING))
        self.add("ready")
        self.write(1, adds=[], clears=[*BOTH, "chain"], version=1)
        self.write(2, adds=BOTH, version=2)
        self.write(3, version=3, request_id="third")
        self.store = self.add("store", needed=["a"], stored=["a"])

    def add(self, kind, **fields):
        self.time += 0.1
        self.record.append({"kind": kind, "start": self.time, "end": self.time + 0.05} | fields)
        return self.record[-1]

    def operation(self, kind, sqlstate=None, **fields):
        return self.add(kind, **{"outcome": "error" if sqlstate else "ok", "sqlstate": sqlstate} | fields)

    def write(self, batch, adds=("orders",), **fields):
        usual = {"form": "insert", "batch": batch, "clears": [], "request_id": None}
        return self.operation("write", **usual | {"adds": dict.fromkeys(adds, ROWS)} | fields)

    def unknown_write(self, batch, **fields):
        return self.write(batch, outcome="lost", may_commit=True, impatient=True, **fields)

    def read(self, version, batches, source=("orders",), **fields):
        return self.operation("read", form="query", views=[view(version, batches, source)], **fields)

    def refusal(self, sqlstate, **fields):
        return self.operation("read", sqlstate, form="query", views=[], **fields)

    def history(self, *rows):
        inserts = [[2, 200, table, None, ROWS] for table in BOTH] + list(rows)
        self.operation("history", rows=[[*row, 0, "INSERT", "client"] for row in inserts])

    def compaction(self, version, **changes):
        row = LogRow(version, 100 * version, "orders", None, 0, 0, "COMPACT", "compaction")
        self.operation("history", rows=[list(row._replace(**changes))])

    def fault(self, seconds=1, harmless=False, name="test", **fields):
        self.add("fault", name=name, harmless=harmless, **fields)["end"] += seconds

    def broken(self):
        return {breach.promise for breach in Checker(self.record).breaches}


def view(version, batches, source):
    return {"tables": list(source), "version": version, "batches": [[b, *data.digest(b, ROWS)] for b in batches]}
