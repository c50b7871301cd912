"""Sends queries to an engine, in a closed or an open loop, and records every reply."""

import os
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from multiprocessing import get_context
from typing import Any, Protocol

import psycopg

from bench.dashboards.dashboards import Query, fresh_queries
from bench.harness.sender import Outcome, Sender

Rows = list[tuple[Any, ...]]
Client = Callable[[Query], tuple[Rows, int | None]]
# Time for the senders' processes to start and connect.
LEAD_SECONDS = 3.0
# A process can send far more; this keeps connections free through a stall of half a second.
RATE_PER_PROCESS = 200
CONNECTIONS_PER_PROCESS = 96


class Engine(Protocol):
    @property
    def name(self) -> str: ...

    def connect(self, number: int) -> Client:
        """A client for one thread. It gives a query's rows and, if the engine has versions, the one that it read."""


class Server(Engine, Protocol):
    def open(self, number: int) -> psycopg.Connection[Any]: ...


@dataclass(frozen=True, slots=True)
class Reply:
    query: Query
    due: float
    sent: float
    done: float
    rows: Rows | None = None
    version: int | None = None
    error: str | None = None

    @property
    def latency(self) -> float:
        return self.done - self.due


def ask(client: Client, query: Query, due: float) -> Reply:
    sent = time.monotonic()
    try:
        rows, version = client(query)
    except Exception as error:
        return Reply(query, due, sent, time.monotonic(), error=str(error))
    return Reply(query, due, sent, time.monotonic(), rows, version)


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


def flatten(parts: Iterable[list[Reply]]) -> list[Reply]:
    return [reply for part in parts for reply in part]


def closed_loop(
    engine: Engine, clients: int, seconds: float, seed: str, queries: Callable[[str], Iterable[Query]] = fresh_queries
) -> list[Reply]:
    """Each client sends its next query when the last is answered. The replies that arrive in time count."""
    connections = [engine.connect(number) for number in range(clients)]
    end = time.monotonic() + seconds

    def keep_asking(number: int) -> list[Reply]:
        replies = []
        for query in queries(f"{seed}/{number}"):
            reply = ask(connections[number], query, time.monotonic())
            if reply.done > end:
                break
            replies.append(reply)
        return replies

    with ThreadPoolExecutor(clients) as pool:
        return flatten(pool.map(keep_asking, range(clients)))


def open_loop(engine: Server, schedule: list[tuple[float, Query]], start: float, senders: int = 0) -> list[Reply]:
    """Sends each query at its time, whatever became of the earlier ones. Latency counts from that time."""
    rate = len(schedule) / max(schedule[-1][0], 1)
    processes = senders or min(1 + int(rate / RATE_PER_PROCESS), len(os.sched_getaffinity(0)))
    shares = [schedule[number::processes] for number in range(processes)]
    with ProcessPoolExecutor(processes, mp_context=get_context("spawn")) as pool:
        outcomes = pool.map(partial(send_share, engine, start), [[(at, q.sql) for at, q in share] for share in shares])
        return [
            Reply(query, start + moment, *outcome)
            for share, part in zip(shares, outcomes, strict=True)
            for (moment, query), outcome in zip(share, part, strict=True)
        ]


def send_share(engine: Server, start: float, schedule: list[tuple[float, str]]) -> list[Outcome]:
    connections = [engine.open(number) for number in range(CONNECTIONS_PER_PROCESS)]
    return Sender(connections).run([(start + moment, sql) for moment, sql in schedule])
