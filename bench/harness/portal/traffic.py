"""Sends a portal's queries, from several processes."""

import itertools
import multiprocessing
import random
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from bench.harness.portal.writes import Write, keep_writing
from bench.harness.sender import Outcome, Sender
from bench.harness.traffic import sleep_until
from bench.harness.varve_cluster import Usage, Varve
from tools.local_cluster import Cluster

ANALYSTS_SHAPES = ("ad hoc", "audit")
TIME_TO_CONNECT_S = 3


class Query(NamedTuple):
    shape: str
    scope: str
    sql: str


class Portal(Protocol):
    def pages(self, seed: str) -> Iterator[list[Query]]: ...


class Reply(NamedTuple):
    query: Query
    due: float
    outcome: Outcome

    @property
    def latency(self) -> float:
        return self.outcome.done - self.due


@dataclass(frozen=True)
class Share:
    """One process's part of the traffic. Without a rate, each connection sends as soon as it is free."""

    varve: Varve
    portal: Portal
    seed: str
    rate: float | None
    connections: int
    start: float
    end: float
    most_ad_hoc: float  # Queries a second, over the run so far.

    def send(self) -> list[Reply]:
        sent: list[tuple[float, Query]] = []
        sender = Sender([self.varve.open(number) for number in range(self.connections)])
        outcomes = sender.run(self._schedule(sent))
        return [
            Reply(query, due if self.rate else outcome.sent, outcome)
            for (due, query), outcome in zip(sent, outcomes, strict=True)
        ]

    def _schedule(self, sent: list[tuple[float, Query]]) -> Iterator[tuple[float, str]]:
        rng = random.Random(self.seed)
        requests = itertools.count()
        due, ad_hoc = self.start, 0
        for page in self.portal.pages(self.seed):
            due += rng.expovariate(self.rate / len(page)) if self.rate else 0
            now = due if self.rate else time.monotonic()
            if now > self.end:
                return
            if page[0].shape == "ad hoc":
                if ad_hoc >= self.most_ad_hoc * max(now - self.start, 1):
                    continue
                ad_hoc += 1
            for query in page:
                sent.append((due, query))
                yield due, f'/* {{"request": "{self.seed}-{next(requests)}"}} */ {query.sql}'


def drive(
    cluster: Cluster,
    shares: list[Share],
    facts: str,
    writes: list[Write],
    warm_up: float,
    watch: AbstractContextManager[Usage],
) -> tuple[list[Reply], Usage]:
    """Gives each share a process, and each kind of write a connection. `watch` covers the time after the warm-up."""
    start, end = shares[0].start, shares[0].end
    by_kind = [[write for write in writes if write.kind == kind] for kind in {write.kind for write in writes}]
    with (
        ProcessPoolExecutor(len(shares), multiprocessing.get_context("spawn")) as senders,
        ThreadPoolExecutor(max(len(by_kind), 1)) as writers,
    ):
        sending = [senders.submit(share.send) for share in shares]
        writing = [writers.submit(keep_writing, cluster.connect(), facts, some, start, end) for some in by_kind]
        sleep_until(start + warm_up)
        with watch as usage:
            sleep_until(end)
        for writer in writing:
            writer.result()
        return [reply for sender in sending for reply in sender.result()], usage
