"""Clients that load the same objects with ONLY_NEW, together and without a request_id.

Each batch has a folder of its own, so that an attempt which commits very late can only commit that batch. One that is
told of no new rows records the version that it read as `had_by`.
"""

import contextlib
import http.client
import os

from tests.faults import data
from tests.faults.writers import IMPATIENT_SHARE
from tests.support.s3 import signed_request

OLD_SHARE = 0.3


def lake_of(store):
    return f"s3://{store.split('/')[2]}/lake"


class Feeders:
    def __init__(self, writers, store, endpoint):
        self._writers, self._lake, self._endpoint = writers, lake_of(store), endpoint
        self._stored = []

    def store_objects(self, client):
        """A batch is given up if a PUT fails, since that may yet replace its repeat."""
        table, rows = client.random.choice(["orders", "payments"]), client.random.randint(2, 200)
        write = self._writers.new("new objects", {table: rows}, named=False)
        with contextlib.suppress(OSError, http.client.HTTPException):
            for half in range(2):
                path = f"{self._lake.removeprefix('s3:/')}/{write['batch']}/{half}.csv"
                content = data.as_csv(write["batch"], range(half, rows, 2)).encode()
                signed_request("PUT", self._endpoint, path, os.environ, body=content)
            self._stored.append(write)

    def feed(self, client):
        """An old batch has been through checkpoints, restarts and TRUNCATE since it was loaded."""
        if not self._stored:
            return
        choices = client.random
        write = choices.choice(self._stored) if choices.random() < OLD_SHARE else self._stored[-1]
        impatient, [table] = choices.random() < IMPATIENT_SHARE, write["adds"]

        def body(entry):
            entry["may_commit"] = True
            with client.hanging_up_after(choices.uniform(0.05, 0.6)) if impatient else contextlib.nullcontext():
                client.execute(f"COPY {table} FROM '{self._lake}/{write['batch']}/*' (ONLY_NEW)")
            entry["version" if client.row_count else "had_by"] = client.version()

        client.run("write", body, impatient=impatient, **write)
