"""Sends the portal's queries, from several processes."""

import itertools
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from bench.harness.sender import Outcome, Sender
from bench.harness.varve_cluster import Varve
from bench.retail.users import Portal, Query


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
