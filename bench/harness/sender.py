"""Sends queries on schedule over many connections from one thread, so that a process can send thousands a second."""

import gc
import math
import resource
import select
import time
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import psycopg
from psycopg.adapt import Transformer
from psycopg.pq import DiagnosticField, ExecStatus
from psycopg.pq.abc import PGconn, PGresult

# The poller counts its timeout in whole milliseconds, so the rest of a wait is spent in naps of this length.
NAP_S = 0.0001


class Outcome(NamedTuple):
    sent: float
    done: float
    rows: list[tuple[Any, ...]] | None = None
    version: int | None = None
    error: str | None = None  # It begins with the SQLSTATE.


def allow_many_connections() -> None:
    """Raises the limit on open files, for this process and for those that it starts."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


class Sender:
    """Queries are numbered in the order of the schedule. Only those that `keeps_rows` accepts have their rows decoded.
    `on_outcome` hears of each as it ends. With `extended`, they go by the extended protocol."""

    def __init__(
        self,
        connections: list[psycopg.Connection[Any]],
        keeps_rows: Callable[[int], bool] = lambda number: True,
        on_outcome: Callable[[int, Outcome], None] = lambda number, outcome: None,
        extended: bool = False,
    ) -> None:
        self._extended = extended
        self._keeps_rows = keeps_rows
        self._on_outcome = on_outcome
        self._connections = connections
        self._transformer = Transformer(connections[0])
        self._free = deque(connection.pgconn for connection in connections)
        self._poller = select.epoll()
        self._busy: dict[int, tuple[PGconn, int, float, list[PGresult]]] = {}
        self._outcomes: dict[int, Outcome] = {}
        self._canceled: set[int] = set()
        # Most answers repeat, and are decoded and sent back only once.
        self._decoded: dict[tuple[object, ...], list[tuple[Any, ...]]] = {}

    def run(self, schedule: Iterable[tuple[float, str]], gives_up: Callable[[], bool] = lambda: False) -> list[Outcome]:
        """A query that is due while every connection is busy waits for one. Once `gives_up` says so, the queries that
        are under way are canceled. Throws if a connection breaks."""
        gc.disable()
        for number, (due, sql) in enumerate(schedule):
            while (wait := due - time.monotonic()) > 0 or not self._free:
                self._receive(wait if self._free else math.inf)
                self._cancel_if(gives_up)
            connection = self._free.popleft()
            self._busy[connection.socket] = connection, number, time.monotonic(), []
            if self._extended:
                connection.send_query_params(sql.encode(), None)
            else:
                connection.send_query(sql.encode())
            self._poller.register(connection.socket, select.EPOLLIN)
            self._receive(0)
        while self._busy:
            self._receive(math.inf)
            self._cancel_if(gives_up)
        return [self._outcomes[number] for number in range(len(self._outcomes))]

    def _cancel_if(self, gives_up: Callable[[], bool]) -> None:
        for connection, number, _, _ in self._busy.values() if gives_up() else ():
            if number not in self._canceled:
                self._canceled.add(number)
                connection.cancel_conn().blocking()

    def _receive(self, wait: float) -> None:
        if 0 < wait < 0.001:
            time.sleep(min(wait, NAP_S))
        for socket, _ in self._poller.poll(math.floor(1000 * min(wait, 1)) / 1000):
            connection, number, sent, results = self._busy[socket]
            connection.consume_input()
            while not connection.is_busy():
                if (result := connection.get_result()) is not None:
                    results.append(result)
                    continue
                self._outcomes[number] = self._outcome(connection, results[-1], sent, self._keeps_rows(number))
                self._on_outcome(number, self._outcomes[number])
                self._poller.unregister(socket)
                del self._busy[socket]
                self._free.append(connection)
                break

    def _outcome(self, connection: PGconn, result: PGresult, sent: float, keeps_rows: bool) -> Outcome:
        done = time.monotonic()
        if result.status != ExecStatus.TUPLES_OK:
            sqlstate = (result.error_field(DiagnosticField.SQLSTATE) or b"08006").decode()
            return Outcome(sent, done, error=f"{sqlstate} {result.get_error_message()}")
        version = int(connection.parameter_status(b"varve.version") or b"")
        if not keeps_rows:
            return Outcome(sent, done, version=version)
        columns = range(result.nfields)
        cells = (result.get_value(row, column) for row in range(result.ntuples) for column in columns)
        key = (result.ntuples, *map(result.ftype, columns), *cells)
        if key not in self._decoded:
            self._transformer.set_pgresult(result)
            self._decoded[key] = self._transformer.load_rows(0, result.ntuples, tuple)
        return Outcome(sent, done, self._decoded[key], version)
