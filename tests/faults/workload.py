"""Runs clients against a new, empty database until the time is up or SIGTERM comes, and records what they see.

Then it waits for its clients, audits the database through every coordinator, and waits for the store to be cleaned up.
By then every fault must have ended. The store's keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
"""

import argparse
import contextlib
import dataclasses
import http.client
import os
import random
import signal
import threading
import time
import traceback

from psycopg.conninfo import make_conninfo

from tests.faults import data, store_listing, writers
from tests.faults.client import Client
from tests.faults.feeders import Feeders
from tests.faults.readers import Readers
from tests.faults.record import Recorder, Timing, now
from tests.faults.repairers import Repairers
from tests.support.derived_loss import spoil_derived

CLEAN_UP_LIMIT_S = 120
POLL_S = 0.3
DERIVED_OBJECTS = "SELECT unnest(object_keys) FROM sys.derived"


class Workload:
    def __init__(self, options):
        self._options = options
        self._timing = Timing(**{field.name: getattr(options, field.name) for field in dataclasses.fields(Timing)})
        self._recorder = Recorder(options.record)
        self._writers = writers.Writers(options.binary)
        self._clients = []
        self._spoilt = set()  # Each may be missing, or have been written back just after its collection.
        self.stopping = threading.Event()

    def run(self):
        self._note(
            "settings",
            timing=dataclasses.asdict(self._timing),
            coordinators=len(self._options.dsn),
            chosen=self._options.chosen,
        )
        auditor = self._new_client("auditor")
        self._readers = Readers(self._timing, self._writers.create_tables(auditor)["version"])
        self._repairers = Repairers(self._writers, self._readers, self._timing)
        self._writers.fill(auditor, "shards", writers.SHARD_ROWS)
        self._writers.fill(auditor, "bulk", writers.BULK_ROWS)
        if self._options.chosen:
            self._writers.create_visits(auditor)
        self._note("ready")
        threads = [self._start(self._repeat, *role) for role in self._roles()]
        self.stopping.wait(self._options.seconds)
        self.stopping.set()
        if self._finish(threads, self._timing.longest_statement):
            self._finish([self._start(self._audit, auditor)], self._timing.longest_statement + CLEAN_UP_LIMIT_S)

    def _roles(self):
        """Each client's task, and its mean pause between two operations."""
        write, read, repair = self._writers, self._readers, self._repairers
        single = [
            (write.refill, 1),
            (write.resize, 4),
            (read.history, 0.3),
            (read.rescheduling, 2),
            (repair.change_columns, 0.4),
            (repair.restore, 1.5),
            (repair.rehearse, 0.2),
            (repair.optimize, 1),
        ]
        many = [(write.insert, 0.1), (write.transaction, 0.2), (write.load, 0.3), (write.extend_chain, 0.4)]
        many += [(read.small, 0.1), (read.scan, 0.1), (read.past, 0.1), (read.cursor, 0.2), (read.snapshot, 0.2)]
        many += [(write.truncate, 2)]
        many += [(repair.append, 0.3), (repair.change_rows, 0.3), (repair.read, 0.2), (repair.read_past, 0.2)]
        many += [(write.row_by_row, 0.3)]
        homes = [n % len(self._options.dsn) for n in range(self._options.clients)]
        roles = [(*role, None) for role in single] + [(*role, home) for home in homes for role in many]
        roles += [(read.derived, 0.2, None), (repair.read_derived, 0.2, None), (self._spoil_derived, 1, None)]
        roles += [(read.joined, 0.3, None)]
        if self._options.chosen:
            roles += [(write.add_visits, 2, None), *((read.visits, 0.05, home) for home in 2 * homes)]
        # A client's place decides its seed, so new ones go last.
        feeders = Feeders(write, self._options.store, self._options.store_endpoint)
        roles += [(feeders.store_objects, 1, None), *((feeders.feed, 0.2, home) for home in homes)]
        return [
            (self._new_client(f"{task.__name__}-{n}", home), task, pause) for n, (task, pause, home) in enumerate(roles)
        ] + [(self._new_client("guest", **data.GUEST), repair.read_as_guest, 0.2)]

    def _spoil_derived(self, client):
        def body(entry):
            if keys := client.execute(DERIVED_OBJECTS):
                (key,) = client.random.choice(keys)
                path = f"/{self._options.store.removeprefix('s3://')}/{key}"
                if spoil_derived(self._options.store_endpoint, path, os.environ, client.random):
                    self._spoilt.add(key)
                    entry.update(form="derived files spoilt", key=key)

        client.run("files", body)

    def _new_client(self, name, home=None, **login):
        choices = random.Random(f"{self._options.seed} {name}")
        dsns = [make_conninfo(dsn, **login) for dsn in self._options.dsn]
        self._clients.append(Client(name, dsns, self._recorder, choices, home))
        return self._clients[-1]

    def _repeat(self, client, task, pause_s):
        while not self.stopping.wait(client.random.uniform(0, 2 * pause_s)):
            task(client)

    def _start(self, function, *arguments):
        def guarded():
            try:
                function(*arguments)
            except Exception:
                self._note("incident", what="a client failed: " + traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def _finish(self, threads, limit_s):
        deadline = now() + limit_s
        for thread in threads:
            thread.join(max(0, deadline - now()))
        for entry in filter(None, [client.in_flight for client in self._clients]):
            self._recorder.add(entry | {"outcome": "hung", "end": now()})
        return not any(thread.is_alive() for thread in threads)

    def _audit(self, client):
        for coordinator in range(len(self._options.dsn)):
            self._until_ok(self._writers.probe, client, coordinator)
            self._until_ok(self._readers.everything, client, coordinator)
            self._until_ok(self._repairers.read, client, coordinator)
        self._until_ok(self._readers.history, client)
        self._audit_store(client)

    def _audit_store(self, client):
        """Compaction goes on, so a listing is held against the files that were live both before and after it."""
        after = self._live_files(client)
        began, needed, stored = now(), after, set()
        while now() < began + CLEAN_UP_LIMIT_S:
            time.sleep(POLL_S)
            with contextlib.suppress(OSError, http.client.HTTPException):
                stored = set(store_listing.table_files(self._options.store_endpoint, self._options.store))
                stored -= self._spoilt
                before, after = after, self._live_files(client)
                needed = before & after
                if needed - stored or before == after == stored:
                    break
        self._note("store", start=began, needed=sorted(needed), stored=sorted(stored))

    def _live_files(self, client):
        def body(entry):
            entry["rows"] = client.execute("SELECT object_key, mask_key FROM sys.files")
            entry["rows"] += client.execute(DERIVED_OBJECTS)

        rows = self._until_ok(client.run, "files", body)["rows"]
        return {key for keys in rows for key in keys if key} - self._spoilt

    def _until_ok(self, operation, *arguments):
        while (entry := operation(*arguments))["outcome"] != "ok":
            time.sleep(POLL_S)
        return entry

    def _note(self, kind, **fields):
        self._recorder.add({"kind": kind, "start": now(), "end": now()} | fields)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dsn", action="append", required=True, help="once for each coordinator")
    parser.add_argument("--binary", required=True, help="varve, for its load command")
    parser.add_argument("--store", required=True, help="s3://BUCKET/PREFIX")
    parser.add_argument("--store-endpoint", required=True)
    parser.add_argument("--record", required=True, help="the file to write")
    parser.add_argument("--seconds", type=float)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--clients", type=int, default=2, help="of each of the 15 busy kinds")
    parser.add_argument("--chosen", action="store_true", help="also a large table, whose layout Varve chooses")
    for field in dataclasses.fields(Timing):
        parser.add_argument("--" + field.name.replace("_", "-"), type=float, default=field.default, help="seconds")
    workload = Workload(parser.parse_args())
    signal.signal(signal.SIGTERM, lambda *_: workload.stopping.set())
    workload.run()
    os._exit(0)  # A hung client's thread is still inside libpq.


if __name__ == "__main__":
    main()
