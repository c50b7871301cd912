"""How much of a statement was answered from earlier results."""

import os
from dataclasses import dataclass

SEEDS = [int(seed) for seed in os.environ.get("VARVE_REUSE_SEEDS", "1 2").split()]


@dataclass(frozen=True)
class Work:
    """In files."""

    scanned: int
    reused: int


def last_work(connection):
    """Of the connection's previous statement."""
    query = """SELECT files_counted - files_reused, files_reused FROM sys.queries
               WHERE pid = pg_backend_pid() AND state <> 'running' ORDER BY started_at DESC LIMIT 1"""
    return Work(*connection.execute(query).fetchone())


def planned_as_written(query):
    """A form feed is a space too rare for the query to have a shape, so its plan is made with its constants."""
    return query + "\f"
