"""Sends the writes that go on beside a portal's queries."""

import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg


@dataclass
class Write:
    kind: str  # load, correction or dimension
    due: float  # In seconds from the start.
    sql: str = ""
    rows: Path | None = None  # As CSV.
    # Once it is acknowledged.
    version: int | None = None
    began: float = 0
    acknowledged: float = 0

    def apply(self, db: psycopg.Connection[Any], facts: str) -> None:
        """Rows go into the table `facts`, or into `fixes` if there is a statement to read them."""
        self.began = time.monotonic()
        if self.rows and self.sql:
            db.execute(f"CREATE OR REPLACE TEMP TABLE fixes AS SELECT * FROM {facts} LIMIT 0".encode())
        if self.rows:
            table = "fixes" if self.sql else facts
            with db.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, HEADER)".encode()) as copy:
                copy.write(self.rows.read_bytes())
        if self.sql:
            db.execute(self.sql.encode())
        self.acknowledged = time.monotonic()
        self.version = int(db.info.parameter_status("varve.version") or "")


def keep_writing(db: psycopg.Connection[Any], facts: str, writes: list[Write], start: float, end: float) -> None:
    """A write that is refused for overload or a conflict stays unacknowledged. Any other error ends the run."""
    for write in writes:
        time.sleep(max(start + write.due - time.monotonic(), 0))
        if time.monotonic() > end:
            return
        try:
            write.apply(db, facts)
        except psycopg.Error as error:
            if not (error.sqlstate or "").startswith(("53", "40001")):
                raise
