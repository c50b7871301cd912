"""The workload's writes.

A write is recorded once for each attempt, with its `batch`, the tables that it `clears`, the rows that it `adds` to
each table, its `request_id` if it has one, and `form`, which says how it was sent.
"""

import contextlib
import itertools
import tempfile
import time
from pathlib import Path

from tests.faults import data, steps

RETRY_PAUSE_S = 0.1
IMPATIENT_SHARE = 0.15
REPEATED_SHARE = 0.15
SHARD_ROWS = 40_000
BULK_ROWS = 400_000
WAREHOUSE_SIZES = (3, 5, 4, 6)
FINAL_REFUSALS = (*steps.REFUSALS, "72000")


def is_answered(write, attempt):
    """A repairer's transaction may conflict with the steady appends however often it is sent.

    A single statement must get through in the end, even if a fault excused its first conflict.
    """
    if attempt["outcome"] == "ok" or (write["form"] == "row changes" and attempt["sqlstate"] == "40001"):
        return True
    return "steps" in write and attempt["sqlstate"] in FINAL_REFUSALS


class Writers:
    def __init__(self, binary):
        self._binary = binary
        self._batches = itertools.count(1)
        self._sizes = itertools.cycle(WAREHOUSE_SIZES)

    def create_tables(self, client):
        statements = []
        for table, rows in data.CREATED.items():
            statements += [f"CREATE TABLE {table} ({data.COLUMNS})", f"ALTER TABLE {table} SET (file_rows = {rows})"]
        statements += [f"ALTER TABLE {table} SET (cluster_by = 'period(batch, 16), amount')" for table in data.SORTED]
        created = self.send(client, self.new("create", clears=data.CREATED), statements + data.DERIVED + data.POLICY)
        guest = ["CREATE USER {user} PASSWORD '{password}'", "GRANT READ ON SCHEMA public TO {user}"]
        self.send(client, self.new("create"), [statement.format_map(data.GUEST) for statement in guest])
        return created

    def create_visits(self, client):
        self.send(client, self.new("create", clears=[data.VISITS]), [data.CREATE_VISITS])
        self.fill(client, data.VISITS, data.VISIT_ROWS)

    def add_visits(self, client):
        """Each batch has every value of each key."""
        self.send(client, self.new("more visits", {data.VISITS: client.random.randint(600, 9_000)}))

    def insert(self, client):
        adds = {client.random.choice(["orders", "payments"]): client.random.randint(1, 300)}
        self.send(client, self.new("insert", adds, named=client.random.random() < 0.5))

    def transaction(self, client):
        adds = dict.fromkeys(["orders", "payments"], client.random.randint(1, 300))
        form = client.random.choices(["transaction", "rollback"], [5, 1])[0]
        self.send(client, self.new(form, adds, named=form == "transaction" and client.random.random() < 0.5))

    def row_by_row(self, client):
        """Several INSERT ... VALUES, whose rows wait in memory. A row that outlives ROLLBACK TO spoils the sums."""
        choices, rows, pieces = client.random, client.random.randint(4, 60), client.random.randint(2, 4)
        form = choices.choice(["values", "savepoints"])
        write = self.new(form, dict.fromkeys(["orders", "payments"], rows), named=choices.random() < 0.5)
        statements = []
        for piece, table in itertools.product(range(pieces), write["adds"]):
            kept = data.insert_values(table, write["batch"], range(piece, rows, pieces))
            ways = [
                [kept],
                ["SAVEPOINT a", kept, "RELEASE a"],
                ["SAVEPOINT a", kept, "ROLLBACK TO a", kept],
                [kept, "SAVEPOINT a", kept, "SAVEPOINT b", data.insert(table, write["batch"], 1), "ROLLBACK TO a"],
            ]
            statements += [kept] if form == "values" else choices.choice(ways)
        self.send(client, write, statements)

    def extend_chain(self, client):
        self.send(client, self.new("chain", {"chain": 1}, named=client.random.random() < 0.5))

    def truncate(self, client):
        tables = client.random.choice([["orders"], ["payments"], ["orders", "payments"], ["chain"]])
        self.send(client, self.new("truncate", clears=tables))

    def refill(self, client):
        table, rows = client.random.choice([("shards", SHARD_ROWS), ("bulk", BULK_ROWS)])
        self.fill(client, table, rows, replace=client.random.random() < 0.35)

    def fill(self, client, table, rows, replace=False):
        self.send(client, self.new("refill", {table: rows}, clears=[table] if replace else []))

    def resize(self, client):
        self.send(client, self.new("resize"), [f"ALTER WAREHOUSE main SET SIZE = {next(self._sizes)}"])

    def load(self, client):
        table, rows = client.random.choice(["orders", "payments"]), client.random.randint(2, 500)
        write = self.new("load", {table: rows}, named=client.random.random() < 0.5)
        with tempfile.TemporaryDirectory() as folder:
            files = [Path(folder, f"{half}.csv") for half in range(2)]
            for half, file in enumerate(files):
                file.write_text(data.as_csv(write["batch"], range(half, rows, 2)))
            naming = ["--request-id", write["request_id"]] if write["request_id"] else []
            arguments = [*naming, table, *map(str, files)]
            self._deliver(client, write, lambda: client.load(self._binary, arguments, **write))

    def probe(self, client, coordinator):
        """One attempt through one coordinator."""
        write = self.new("insert", {"orders": 1}, named=False)
        statements = [data.insert("orders", write["batch"], 1)]
        return self._attempt(client, write, statements, coordinator=coordinator)

    def new(self, form, adds=None, clears=(), named=True):
        """A write that clears a table always has a request_id, so the checker knows its version."""
        batch = next(self._batches)
        request_id = f"batch-{batch}" if named else None
        return {"form": form, "batch": batch, "adds": adds or {}, "clears": list(clears), "request_id": request_id}

    def send(self, client, write, statements=None):
        statements = statements or [
            *(f"TRUNCATE {table}" for table in write["clears"]),
            *(data.insert(table, write["batch"], rows) for table, rows in write["adds"].items()),
        ]

        def attempt():
            impatient = client.random.random() < IMPATIENT_SHARE
            return self._attempt(client, write, statements, impatient=impatient)

        first = self._deliver(client, write, attempt)
        if write["form"] == "insert" and write["request_id"] and client.random.random() < REPEATED_SHARE:
            other = self.new("misuse", {"orders": 1}) | {"request_id": write["request_id"]}
            self._attempt(client, other, [data.insert("orders", other["batch"], 1)])
        return first

    def _deliver(self, client, write, attempt):
        """A write with a request_id is sent until it is answered, and sometimes once more. Any other is sent once."""
        result = attempt()
        if write["request_id"]:
            while not is_answered(write, result):
                time.sleep(RETRY_PAUSE_S)
                result = attempt()
            if result["outcome"] == "ok" and client.random.random() < REPEATED_SHARE:
                attempt()
        return result

    def _attempt(self, client, write, statements, coordinator=None, impatient=False):
        """An impatient client sets a short timeout, or hangs up, at about the time of the commit."""
        if write["form"] == "rollback":
            statements = ["BEGIN", *statements, "ROLLBACK"]
        elif len(statements) > 1:
            statements = ["BEGIN", *statements, "COMMIT"]

        def body(entry):
            patience_s, hangs_up = client.random.uniform(0.005, 0.3), client.random.random() < 0.5
            if "steps" in write:
                client.execute(f"SET masks = {'always' if write['batch'] % 3 else 'never'}")
            if write["request_id"]:
                client.execute(f"SET request_id = '{write['request_id']}'")
            if impatient and not hangs_up:
                client.execute(f"SET statement_timeout = {round(patience_s * 1000)}")
            for statement in statements[:-1]:
                client.execute(statement)
            entry["may_commit"] = write["form"] != "rollback"
            with client.hanging_up_after(patience_s) if impatient and hangs_up else contextlib.nullcontext():
                client.execute(statements[-1])
            if entry["may_commit"]:
                entry["version"] = client.version()

        return client.run("write", body, coordinator, impatient=impatient, **write)
