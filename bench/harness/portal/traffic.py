"""Sends a portal's queries, from several processes."""

import math
import multiprocessing
import random
import sys
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_EXCEPTION, Future, ProcessPoolExecutor, wait
from contextlib import AbstractContextManager
from dataclasses import dataclass
from queue import Queue
from typing import NamedTuple, Protocol

from bench.harness.sender import Outcome, Sender
from bench.harness.varve_cluster import Usage, Varve

ANALYSTS_SHAPES = ("ad hoc", "audit")
PROGRESS_EVERY_S = 0.5
# Queries that are still under way so long after a loop's end are canceled, and count as refused.
PATIENCE_S = 15


class Query(NamedTuple):
    shape: str
    scope: str
    sql: str
    is_ordered: bool = True  # Otherwise its rows may come in any order.

    @property
    def reads_clock(self) -> bool:
        return "NOW()" in self.sql or "CURRENT_TIMESTAMP" in self.sql


class Users(Protocol):
    def pages(self, seed: str) -> Iterator[list[Query]]: ...


class Reply(NamedTuple):
    query: Query
    due: float
    outcome: Outcome

    @property
    def latency(self) -> float:
        """A refusal is infinitely slow."""
        return math.inf if self.outcome.error else self.outcome.done - self.due


@dataclass(frozen=True)
class Loop:
    """The traffic to send. With a rate it is an open loop. Without, each connection sends as soon as it is free."""

    varve: Varve
    users: Users
    seed: str
    connections: int
    seconds: float
    warm_up: float = 0
    rate: float | None = None
    senders: int = 4
    kept_share: float = 1  # This share of the texts have their rows kept for checks, which takes memory.
    most_ad_hoc: float = math.inf  # In queries a second, over the run so far.


@dataclass(frozen=True)
class Traffic:
    """What a loop got back. Replies that were due before `start` are the warm-up's, and `usage` leaves it out."""

    replies: list[Reply]
    usage: Usage
    start: float
    end: float

    @property
    def measured(self) -> list[Reply]:
        return [reply for reply in self.replies if self.start <= reply.due < self.end]

    def rate(self, start: float | None = None, end: float | None = None) -> float:
        """Answers a second."""
        start, end = start or self.start, end or self.end
        return sum(start <= one.outcome.done < end and not one.outcome.error for one in self.replies) / (end - start)


@dataclass(frozen=True)
class Signals:
    """A sender reports an empty list once it has connected, takes its starting time, and then reports its replies
    without their texts and rows, until `stop` is set."""

    progress: Queue[list[Reply]]
    starts: Queue[float]
    stop: threading.Event


class Share:
    """One process's part of a loop."""

    def __init__(self, loop: Loop, number: int, signals: Signals) -> None:
        self._loop = loop
        self._seed = f"{loop.seed}-{number}"
        self._signals = signals
        self._sent: list[tuple[float, Query]] = []
        self._unreported: list[Reply] = []
        self._end = math.inf

    def send(self) -> list[Reply]:
        count = max(self._loop.connections // self._loop.senders, 1)
        sender = Sender([self._loop.varve.open(number) for number in range(count)], self._keeps_rows, self._note)
        self._signals.progress.put([])
        outcomes = sender.run(self._schedule(self._signals.starts.get()), self._gives_up)
        return [self._reply(number, outcome) for number, outcome in enumerate(outcomes)]

    def _gives_up(self) -> bool:
        return time.monotonic() > self._end + PATIENCE_S

    def _reply(self, number: int, outcome: Outcome) -> Reply:
        due, query = self._sent[number]
        return Reply(query, due if self._loop.rate else outcome.sent, outcome)

    def _keeps_rows(self, number: int) -> bool:
        return zlib.crc32((self._sent[number][1].sql + self._loop.seed).encode()) < self._loop.kept_share * 2**32

    def _note(self, number: int, outcome: Outcome) -> None:
        query, due, _ = self._reply(number, outcome)
        self._unreported.append(Reply(query._replace(sql=""), due, outcome._replace(rows=None)))

    def _schedule(self, start: float) -> Iterator[tuple[float, str]]:
        loop, rng = self._loop, random.Random(self._seed)
        due, reported, ad_hoc = start, start, 0
        self._end = start + loop.warm_up + loop.seconds
        for page in loop.users.pages(self._seed):
            due += rng.expovariate(loop.rate / loop.senders / len(page)) if loop.rate else 0
            now = due if loop.rate else time.monotonic()
            if now > self._end or self._gives_up():
                return
            if time.monotonic() > reported + PROGRESS_EVERY_S:
                self._signals.progress.put(self._unreported)
                reported, self._unreported = time.monotonic(), []
                if self._signals.stop.is_set():
                    self._end = reported
                    return
            if page[0].shape == "ad hoc":
                if ad_hoc >= loop.most_ad_hoc / loop.senders * max(now - start, 1):
                    continue
                ad_hoc += 1
            for query in page:
                self._sent.append((due, query._replace(sql=sys.intern(query.sql))))
                yield due, f'/* {{"request": "{self._seed}-{len(self._sent)}"}} */ {query.sql}'


def pause(sending: list[Future[list[Reply]]], seconds: float) -> None:
    """Raises what a sender raises meanwhile."""
    until = time.monotonic() + seconds
    for ended in wait(sending, max(seconds, 0), FIRST_EXCEPTION).done:
        ended.result()
    time.sleep(max(until - time.monotonic(), 0))


def drive(
    loop: Loop,
    watch: AbstractContextManager[Usage],
    is_enough: Callable[[list[Reply], float], bool] = lambda replies, start: False,
) -> Traffic:
    """`watch` covers the time after the warm-up. In that time `is_enough` sees the replies as they come, each once,
    with the time at which the warm-up ended. It can end the loop early."""
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(loop.senders, context) as pool:
        signals = Signals(manager.Queue(), manager.Queue(), manager.Event())
        sending = [pool.submit(Share(loop, number, signals).send) for number in range(loop.senders)]
        try:
            try:
                while signals.progress.qsize() < loop.senders:
                    pause(sending, 0.05)
            finally:
                began = time.monotonic()
                for _ in sending:
                    signals.starts.put(began)
            start, end = began + loop.warm_up, began + loop.warm_up + loop.seconds
            pause(sending, start - time.monotonic())
            with watch as usage:
                while time.monotonic() < end:
                    pause(sending, min(end - time.monotonic(), PROGRESS_EVERY_S))
                    news = [reply for _ in range(signals.progress.qsize()) for reply in signals.progress.get()]
                    if is_enough(news, start):
                        end = min(end, time.monotonic())
                        signals.stop.set()
        except BaseException:
            signals.stop.set()
            raise
        return Traffic([reply for sender in sending for reply in sender.result()], usage, start, end)
