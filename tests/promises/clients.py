"""Clients that record what they send and receive, and judge nothing."""

import contextlib
import itertools
import json
import threading
import time
from decimal import Decimal

import psycopg

from tests.promises import model
from tests.promises.queries import QUERIES

FIRST_ROWS = 400_000
FIRST_NEW_ID = 100_000_000
CONTESTED = 120_000  # Rivals meet in the rows with the lowest IDs.
GIVE_UP_S = 150
DASHBOARDS = ("count", "totals", "tags", "days", "few_tags", "one_region", "regions", "orphans", "segments")


class Recorder:
    def __init__(self, path):
        self.events = []
        self.newest = 0
        self.stopping = threading.Event()
        self._path = path
        self._lock = threading.Lock()
        path.write_text("")

    def add(self, **event):
        with self._lock, self._path.open("a") as file:
            self.events.append(event)
            self.newest = max(self.newest, event.get("version", 0))
            print(json.dumps(event), file=file)


class Client:
    serials = itertools.count(1)

    def __init__(self, dsns, recorder, random):
        self.dsns, self.recorder, self.random = dsns, recorder, random
        self.connections = {}
        self.coordinator = 0

    def close(self):
        for connection in self.connections.values():
            connection.close()

    @contextlib.contextmanager
    def recorded(self, kind, *, stay=False, **event):
        """One exchange, with any coordinator unless it must `stay`. An error is recorded, and ends the session."""
        if not stay:
            self.coordinator = self.random.randrange(len(self.dsns))
        event |= {"kind": kind, "coordinator": self.coordinator, "sent": time.time()}
        try:
            yield event
            event["version"] = int(self.connections[self.coordinator].info.parameter_status("varve.version") or 0)
        except psycopg.Error as error:
            event |= {"error": error.sqlstate or "lost", "message": str(error)}
            if connection := self.connections.pop(self.coordinator, None):
                connection.close()
            time.sleep(0.2 if event["error"] == "lost" else 0)
        self.recorder.add(**event, received=time.time())

    def cursor(self):
        if self.coordinator not in self.connections:
            dsn = self.dsns[self.coordinator]
            self.connections[self.coordinator] = psycopg.connect(dsn, autocommit=True, connect_timeout=30)
        return psycopg.RawCursor(self.connections[self.coordinator])

    def run(self, sql, parameters=None):
        return self.cursor().execute(sql, parameters)

    def fetch(self, sql, parameters=None):
        return [[int(v) if isinstance(v, Decimal) else v for v in row] for row in self.run(sql, parameters)]

    def draw_query(self, shapes):
        """Half are repeats of a few texts, and the others have new constants."""
        draw = self.random
        a = draw.randrange(45)
        constants = [a, a + draw.randrange(60), draw.randrange(260)]
        if draw.random() < 0.5:
            constants = draw.choice([[0, 999, 3], [0, 9, 50], [20, 30, 3], [38, 999, 100]])
        return [draw.choice(shapes), *constants]

    def read(self, query, *, as_of=None, snapshot=None, stay=False, plain=False):
        draw = self.random
        settings = {
            "result_reuse": "off" if draw.random() < 0.3 and not plain else "on",
            "force_exchange": "off" if plain else draw.choices(["off", "shuffle", "broadcast"], [12, 2, 1])[0],
        }
        shape, *constants = query
        template, bound = QUERIES[shape][0], draw.random() < 0.3 and not plain
        sql = template.format(**dict(zip("abk", ["$1", "$2", "$3"] if bound else constants, strict=True)))
        if as_of:
            for table in model.COLUMNS:
                for alias in "sdco":
                    sql = sql.replace(f" {table} {alias} ", f" {table} {alias} AT (VERSION => {as_of}) ")
        with self.recorded(
            "read", stay=stay, query=query, sql=sql, as_of=as_of, snapshot=snapshot, **settings
        ) as event:
            self.run("; ".join(f"SET {name} = {value}" for name, value in settings.items()))
            event["rows"] = self.fetch(sql, constants[: 2 + ("$3" in sql)] if bound else None)
        return "error" not in event

    def dashboard(self):
        self.read(self.draw_query(DASHBOARDS))

    def slider(self):
        """One shape with ever new constants, which makes it a cube."""
        shape = self.random.choice(("few_tags", "one_region", "regions", "orphans"))
        for step in range(25):
            self.read([shape, self.random.randrange(30), self.random.randrange(30, 400), 1], stay=step > 0, plain=True)

    def analyst(self):
        self.read(self.draw_query([shape for shape in QUERIES if shape not in DASHBOARDS]))

    def auditor(self):
        newest = self.recorder.newest
        as_of = max(newest - int(self.random.expovariate(1 / 20)), len(model.SCHEMA))
        self.read(self.draw_query(list(QUERIES)), as_of=newest + 10**6 if self.random.random() < 0.03 else as_of)

    def transaction(self):
        """Reads for longer than the retention."""
        with self.recorded("control") as event:
            self.run("BEGIN")
        snapshot = next(self.serials)
        if "error" in event:
            return
        for _ in range(6):
            if not self.read(self.draw_query(list(QUERIES)), snapshot=snapshot, stay=True):
                return
            self.recorder.stopping.wait(1.5)
        with self.recorded("control", stay=True):
            self.run("ROLLBACK")

    def attempt(self, steps, write, request_id, ending="COMMIT"):
        """Gives the error, if any."""
        in_block = len(steps) > 1 or ending == "ROLLBACK"
        kind = "write" if ending == "COMMIT" else "rollback"
        with self.recorded(kind, steps=steps, write=write, request_id=request_id, counts=[]) as event:
            self.run(f"SET request_id = '{request_id}'" if request_id else "RESET request_id")
            if in_block:
                self.run("BEGIN")
            for name, *arguments in steps:
                sql, cursor = model.WRITES[name](*arguments)[0], self.cursor()
                if name == "copy":
                    with cursor.copy(sql) as stream:
                        stream.write(model.new_sales_csv(*arguments))
                else:
                    cursor.execute(sql)
                event["counts"].append(cursor.rowcount)
            if in_block:
                self.run(ending)
        return event.get("error")

    def write(self, steps):
        """Repeats the write until it succeeds or is surely refused, and sometimes once more."""
        write, deadline, unknown = next(self.serials), time.time() + GIVE_UP_S, False
        while error := self.attempt(steps, write, f"w{write}"):
            unknown |= error in ("lost", "40003")
            if not unknown or time.time() > deadline:
                return
        if self.random.random() < 0.25:
            self.attempt(steps, write, f"w{write}")

    def draw_sales(self, count):
        """Days and spreads grow, so that values keep leaving the bounds that plans were built on."""
        spread = self.random.randint(1, min(1 + self.recorder.newest // 25, 9))
        day = self.random.choice([self.random.randrange(40), 40 + self.recorder.newest // 10])
        return [FIRST_NEW_ID + next(self.serials) * 10_000, count, day, spread]

    def draw_step(self):
        draw = self.random
        low = draw.randrange(draw.choice([CONTESTED // 20, CONTESTED, FIRST_ROWS - 5000]))
        store, cust = draw.randrange(220), draw.randrange(150_000)
        steps = [
            [draw.choice(["insert", "copy"]), *self.draw_sales(draw.randint(1, 900))],
            ["delete", low, low + 3000, draw.randint(1, 9)],
            ["update", low, low + draw.randrange(5000), draw.randrange(99)],
            ["merge", low, 800, low // 10000, 1],
            ["open_stores", draw.choice([store, store * 5]), draw.randint(1, 30), draw.randint(3, 40)],
            ["close_stores", store, store + 5],
            ["move_stores", store, store + 40, draw.randrange(30)],
            ["replace_stores", draw.randint(150, 400), draw.randint(3, 12)],
            ["move_customers", cust, cust + 9000, draw.randrange(20)],
        ]
        return draw.choice(steps)

    def writer(self):
        steps = [self.draw_step() for _ in range(self.random.choice([1, 1, 1, 2]))]
        if self.random.random() < 0.08:
            self.attempt(steps, next(self.serials), None, "ROLLBACK")
        else:
            self.write(steps)
        self.recorder.stopping.wait(self.random.expovariate(2))

    def loader(self):
        """Has no request_id and never repeats. The history shows such a load by its count of rows."""
        write = next(self.serials)
        self.attempt([["copy", *self.draw_sales(1000 + write % 9000)]], write, None)
        self.recorder.stopping.wait(self.random.expovariate(0.7))

    def set_up(self, rows):
        for sql in model.SCHEMA:
            self.run(sql)
        spread = min(1 + rows // 500_000, 4)
        for step in (
            ["insert", 0, rows, 0, spread],
            ["open_stores", 0, 190, 6],
            ["add_customers", 0, 160_000 * spread],
        ):
            self.write([step])

    def read_history(self):
        with self.recorded("history") as event:
            event["rows"] = self.fetch("SELECT version, table_name, operation, request_id, rows_added FROM sys.history")
