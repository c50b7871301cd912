"""One client's connection, which records each operation whatever becomes of it."""

import contextlib
import os
import re
import socket
import subprocess
import threading

import psycopg
from psycopg.conninfo import make_conninfo

from tests.faults.record import now

# Without these, a client waits for hours on a host that lost power while it was cut off.
NETWORK_LIMITS = {
    "connect_timeout": 5,
    "keepalives_idle": 5,
    "keepalives_interval": 1,
    "keepalives_count": 10,
    "tcp_user_timeout": 15_000,
}
MESSAGE_LENGTH = 300


class Client:
    """With a `home`, it uses other coordinators only for an operation that follows a failure or repeats a write.

    If all clients roamed, they would soon all wait at a paused coordinator, and nothing would happen behind its back.
    """

    def __init__(self, name, dsns, recorder, random, home=None):
        self.name = name
        self.random = random
        self.in_flight = None
        self.columns = None  # Of the last statement's result.
        self.row_count = None
        self._dsns = [make_conninfo(dsn, **NETWORK_LIMITS) for dsn in dsns]
        self._recorder = recorder
        self._connections = {}
        self._connection = None
        self._home = home
        self._last = {"outcome": "ok"}

    @contextlib.contextmanager
    def _recorded(self, kind, coordinator, fields):
        roams = self._home is None or self._last["outcome"] != "ok" or fields.get("batch", 0) == self._last.get("batch")
        usual = self.random.randrange(len(self._dsns)) if roams else self._home
        index = usual if coordinator is None else coordinator
        entry = {"kind": kind, "client": self.name, "coordinator": index, "start": now(), "sent": [], **fields}
        self.in_flight = entry
        yield entry
        self.in_flight, self._last = None, entry
        self._recorder.add(entry | {"end": now()})

    def run(self, kind, body, coordinator=None, **fields):
        """Runs body(entry) on any coordinator, and gives the entry. A failed operation's session is not used again."""
        with self._recorded(kind, coordinator, fields) as entry:
            index, self._connection = entry["coordinator"], None
            try:
                if index not in self._connections:
                    self._connections[index] = psycopg.connect(
                        self._dsns[index], autocommit=True, prepare_threshold=None
                    )
                self._connection = self._connections[index]
                body(entry)
                entry["outcome"] = "ok"
            except psycopg.Error as error:
                outcome = "error" if error.sqlstate else "lost" if self._connection else "unreachable"
                entry.update(outcome=outcome, sqlstate=error.sqlstate, message=str(error)[:MESSAGE_LENGTH])
            if self._connection and (entry["outcome"] != "ok" or entry.get("impatient")):
                self._connections.pop(index).close()
        return entry

    def execute(self, statement):
        entry, began = self.in_flight, now()
        if entry["sent"][-1:] != [statement]:
            entry["sent"].append(statement)
        try:
            cursor = self._connection.execute(statement)
            self.columns, self.row_count = cursor.description, cursor.rowcount
            return [list(row) for row in cursor.fetchall()] if cursor.description else []
        finally:
            entry["slowest"] = max(entry.get("slowest", 0), round(now() - began, 3))

    def version(self):
        return int(self._connection.info.parameter_status("varve.version"))

    @contextlib.contextmanager
    def hanging_up_after(self, seconds):
        with socket.socket(fileno=os.dup(self._connection.fileno())) as link:

            def hang_up():
                with contextlib.suppress(OSError):
                    link.shutdown(socket.SHUT_RDWR)

            timer = threading.Timer(seconds, hang_up)
            timer.start()
            try:
                yield
            finally:
                timer.cancel()
                timer.join()

    def load(self, binary, arguments, **fields):
        """`varve load` itself reports a connection that broke too late as 40003, so it has no outcome `lost`."""
        with self._recorded("write", None, fields) as entry:
            entry["sent"].append(" ".join(["load", *arguments]))
            command = [binary, "load", "--dsn", self._dsns[entry["coordinator"]], *arguments]
            result = subprocess.run(command, capture_output=True, text=True)
            if result.returncode == 0:
                entry.update(outcome="ok", version=int(result.stdout.splitlines()[-1]))
            else:
                code = re.search(r"ERROR ([0-9A-Z]{5})", result.stderr)
                message = f"exit {result.returncode}: {result.stderr[:MESSAGE_LENGTH]}"
                entry.update(outcome="error", sqlstate=code and code[1], message=message)
            entry["slowest"] = round(now() - entry["start"], 3)
        return entry
