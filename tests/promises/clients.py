"""Clients that record what they send and receive, and judge nothing."""

import contextlib
import itertools
import json
import threading
import time
from datetime import UTC, datetime
from decimal import Decimal

import psycopg

from tests.promises import model, writes
from tests.promises.queries import QUERIES, TABLE_AND_ALIAS, shortened
from tests.support.sessions import committed_version

GIVE_UP_S = 150
UNKNOWN = ("lost", "40003")
UNDER_FAULTS = (*UNKNOWN, "40001", "57P01", "57P03", "58P01", "72000")
# A host that loses power closes no connection.
CONNECTION = {"connect_timeout": 30, "keepalives_idle": 5, "keepalives_interval": 3, "keepalives_count": 5}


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


def plain_rows(cursor):
    return [[int(value) if isinstance(value, Decimal) else value for value in row] for row in cursor.fetchall()]


def is_final(event):
    """Whether repeating this attempt at a write cannot help."""
    is_expired = event["error"] == "72000" and event["as_of"]
    return event["error"] not in UNDER_FAULTS or is_expired or is_conflict_of_rows(event)


def is_conflict_of_rows(event):
    return event.get("error") == "40001" and "of the same rows" in event.get("message", "")


class Client:
    serials = itertools.count(1)

    def __init__(self, dsns, recorder, random, **login):
        self.dsns, self.recorder, self.random, self.login = dsns, recorder, random, login
        self.mask_settings = itertools.cycle(["always", "always", "never"])
        self.spare_settings = itertools.cycle(["auto", "auto", "always"])
        self.connections = {}
        self.last_used = {}
        self.coordinator = 0

    def close(self):
        while self.connections:
            self.connections.popitem()[1].close()

    @contextlib.contextmanager
    def recorded(self, kind, *, stay=False, **event):
        """One exchange, with any coordinator unless it must `stay`. An error is recorded, and ends the session."""
        if not stay:
            self.coordinator = self.random.randrange(len(self.dsns))
        event |= {"kind": kind, "coordinator": self.coordinator, "sent": time.time()}
        event["idle_since"] = self.last_used[self.coordinator] if self.coordinator in self.connections else time.time()
        try:
            yield event
            event.setdefault("version", self.version())
        except psycopg.Error as error:
            if kind == "write" and (version := committed_version(error)):
                event |= {"version": version, "stopped": True}
            else:
                event |= {"error": error.sqlstate or "lost", "message": str(error)}
            if connection := self.connections.pop(self.coordinator, None):
                connection.close()
            time.sleep(0.2 if event.get("error") in ("lost", "57P03") else 0)
        self.last_used[self.coordinator] = time.time()
        self.recorder.add(**event, received=time.time())

    def version(self):
        return int(self.connections[self.coordinator].info.parameter_status("varve.version") or 0)

    def cursor(self):
        if self.coordinator not in self.connections:
            dsn = self.dsns[self.coordinator]
            self.connections[self.coordinator] = psycopg.connect(dsn, autocommit=True, **CONNECTION, **self.login)
            self.last_used[self.coordinator] = time.time()
        return psycopg.RawCursor(self.connections[self.coordinator])

    def run(self, sql, parameters=None):
        return self.cursor().execute(sql, parameters)

    def control(self, sql, *, stay=False):
        """A statement that the model does not follow. Says whether it succeeded."""
        with self.recorded("control", stay=stay, sql=sql) as event:
            self.run(sql)
        return "error" not in event

    def resize(self, size, *, stay=False):
        """Says whether it succeeded. The reset ends an earlier write's batch, as whose rest it would count."""
        sql = f"ALTER WAREHOUSE main SET SIZE = {size}"
        with self.recorded("control", stay=stay, sql=sql) as event:
            self.run("RESET request_id")
            self.run(sql)
        return "error" not in event

    def draw_settings(self, plain):
        draw = self.random
        return {
            "result_reuse": "off" if draw.random() < 0.3 and not plain else "on",
            "force_exchange": "off" if plain else draw.choices(["off", "shuffle", "broadcast"], [12, 2, 1])[0],
            "shuffle_spares": next(self.spare_settings),
            "warehouse": "solo" if draw.random() < 0.3 and not plain else "main",
        }

    def read(self, query, *, stay=False, plain=False, fetch=None, warehouse=None, exchange="read", **context):
        """`context` may have `as_of`, or `at_us` for a time; the `snapshot` of a transaction; and `private` steps,
        which only this session sees. `fetch` runs the SQL in place of a single statement."""
        settings = self.draw_settings(plain) | ({"warehouse": warehouse} if warehouse else {})
        template, constants = QUERIES[query[0]][0], dict(zip("abk", query[1:], strict=True))
        bound = [name for name in constants if f"{{{name}}}" in template]
        bound = bound if self.random.random() < 0.3 and not (plain or fetch) else []
        sql = template.format(**constants | {name: f"${number}" for number, name in enumerate(bound, 1)})
        kind, past = "VERSION", context.get("as_of")
        if micros := context.get("at_us"):
            moment = datetime.fromtimestamp(micros // 10**6, UTC).replace(microsecond=micros % 10**6)
            kind, past = "TIMESTAMP", f"'{moment}'"
        if past:
            sql = self.name_past(sql, settings, kind, past, context.get("tag"))
        context |= {"user": self.login.get("user"), "query": query, "sql": sql, "settings": settings}
        with self.recorded(exchange, stay=stay, **context) as event:
            self.run("; ".join(f"SET {name} = {value}" for name, value in settings.items()))
            rows = fetch(sql, event) if fetch else plain_rows(self.run(sql, [constants[n] for n in bound] or None))
            event["rows"] = shortened(sorted(rows) if query[0] == "stream" else rows)
            for name in settings.keys() & {"as_of", "query_tag"}:
                self.run(f"RESET {name}")
        return "error" not in event

    def name_past(self, sql, settings, kind, past, _tag):
        """Gives the SQL for a read of the past, which may also be named in the `settings`."""
        if self.random.random() < 0.5:
            settings["as_of"] = past
            return sql
        return TABLE_AND_ALIAS.sub(rf"\g<0> AT ({kind} => {past})", sql)

    def send_step(self, name, *arguments):
        sql, cursor = writes.sql_of(name, *arguments), self.cursor()
        if name == "copy":
            with cursor.copy(sql) as stream:
                stream.write(model.new_sales_csv(*arguments))
        else:
            cursor.execute(sql)
        return cursor.rowcount

    def attempt(self, steps, write, request_id, ending="COMMIT", *, as_of=None, tables=()):
        """Gives the event. `as_of` is the past version of `tables` that the steps need."""
        in_block = len(steps) > 1 or ending == "ROLLBACK"
        kind = "write" if ending == "COMMIT" else "rollback"
        context = {"steps": steps, "write": write, "request_id": request_id, "as_of": as_of, "tables": tables}
        with self.recorded(kind, **context, counts=[]) as event:
            self.run(f"SET request_id = '{request_id}'" if request_id else "RESET request_id")
            self.run(f"SET masks = {next(self.mask_settings)}")
            if in_block:
                self.run("BEGIN")
            for step in steps:
                event["counts"].append(self.send_step(*step))
            if in_block:
                self.run(ending)
        return event

    def write(self, *steps, **past):
        """Repeats the write until it succeeds or is surely refused, and sometimes once more. Gives its version."""
        write, deadline, unknown = next(self.serials), time.time() + GIVE_UP_S, False
        while "error" in (event := self.attempt(steps, write, f"w{write}", **past)):
            unknown |= event["error"] in UNKNOWN
            if not unknown or is_final(event) or time.time() > deadline:
                return None
        if self.random.random() < 0.25:
            self.attempt(steps, write, f"w{write}", **past)
        return event["version"]

    def read_history(self, after):
        columns = "version, table_name, operation, request_id, rows_added, epoch_us(committed_at)"
        with self.recorded("history") as event:
            event["rows"] = plain_rows(self.run(f"SELECT {columns} FROM sys.history WHERE version > {after}"))
        return max((row[0] for row in event.get("rows", ())), default=after)
