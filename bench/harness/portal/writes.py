"""Sends the writes that go on beside a portal's queries."""

import random
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import psycopg

from tools.local_cluster import Cluster, wait_until

# A write that overload, a conflict or a stalled node refuses has changed nothing, so the run can go on.
REFUSALS = ("53", "40000", "40001", "57P03", "58030")


@dataclass
class Write:
    """One commit. It copies each CSV file of `rows` into its table, and then runs `sql`. If those tables are temporary
    ones, `staging` makes them."""

    kind: str
    sql: str = ""
    rows: dict[str, Path] = field(default_factory=dict)
    staging: str = ""
    request_id: uuid.UUID = field(default_factory=uuid.uuid4)
    version: int | None = None  # It stays None if the write is refused.
    refusal: str = ""
    began: float = 0
    acknowledged: float = 0

    def apply(self, db: psycopg.Connection[Any]) -> None:
        """A commit whose outcome is unknown is repeated under its request ID, since the oracle must know of it."""
        self.began = time.monotonic()
        if self.staging:
            db.execute(self.staging.encode())
            self._copy(db)
        try:
            self._commit(db)
        except psycopg.errors.StatementCompletionUnknown:
            wait_until(lambda: self._repeat(db), "the outcome of a write")
        finally:
            db.execute("RESET request_id")

    def _copy(self, db: psycopg.Connection[Any]) -> None:
        for table, file in self.rows.items():
            with db.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, HEADER)".encode()) as copy:
                copy.write(file.read_bytes())

    def _commit(self, db: psycopg.Connection[Any]) -> None:
        db.execute(f"SET request_id = '{self.request_id}'".encode())
        with db.transaction() if len(self.rows) > 1 else nullcontext():
            if not self.staging:
                self._copy(db)
            if self.sql:
                db.execute(self.sql.encode())
        self.acknowledged = time.monotonic()
        self.version = int(db.info.parameter_status("varve.version") or "")

    def _repeat(self, db: psycopg.Connection[Any]) -> bool:
        try:
            self._commit(db)
        except psycopg.Error as error:
            if not (error.sqlstate or "").startswith((*REFUSALS, "40003")):
                raise
        return self.version is not None


# It takes the kind, the write's number among those of its kind, a source of chance, and a folder for the rows.
type MakeWrite = Callable[[str, int, random.Random, Path], Write]


@contextmanager
def writing(
    cluster: Cluster, make: MakeWrite, periods_s: Mapping[str, float], seed: int, folder: Path, writes: list[Write]
) -> Iterator[None]:
    """Sends each kind of write on a connection of its own for as long as the block runs, and appends it to `writes`.

    The numbers go on from those that `writes` already has. A write that outlasts its period delays the next one.
    """
    stop = threading.Event()

    def keep_writing(kind: str, number: int) -> None:
        rng, due = random.Random(f"{seed} {kind}"), time.monotonic() + periods_s[kind] / 2
        with cluster.connect() as db:
            while True:
                write = make(kind, number, rng, folder)
                if stop.wait(due - time.monotonic()):
                    return
                try:
                    write.apply(db)
                except psycopg.Error as error:
                    if not (error.sqlstate or "").startswith(REFUSALS):
                        raise
                    write.refusal = f"{error.sqlstate} {error}"
                writes.append(write)
                number, due = number + 1, max(due + periods_s[kind], time.monotonic())

    numbers = [sum(write.kind == kind for write in writes) for kind in periods_s]
    with ThreadPoolExecutor(max(len(periods_s), 1)) as pool:
        writers = pool.map(keep_writing, periods_s, numbers)
        try:
            yield
        finally:
            stop.set()
        list(writers)
