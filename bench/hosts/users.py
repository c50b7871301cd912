"""Skewed dashboard traffic from several processes, all of which connect before the first query is due."""

import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import timedelta
from itertools import cycle
from multiprocessing import get_context
from multiprocessing.connection import Connection
from typing import Self

from bench.dashboards import dashboards, sales
from bench.dashboards.dashboards import Query
from bench.harness.sender import Sender
from bench.harness.traffic import Reply
from bench.harness.varve_cluster import Varve

type Schedule = list[tuple[float, Query]]

CLOSED_LOOP_QUERIES = 16_000
SMALL_QUERY_DAYS = 1


@dataclass(frozen=True)
class Mix:
    """A few saved dashboards get most of the traffic. With `small`, each tile is one store's trend over a day.
    With `last_days`, all look at the newest days only, whose few files cannot be owned evenly."""

    shapes: Sequence[str] = tuple(dashboards.SHAPES)
    small: bool = False
    last_days: int = 0

    def arrivals(self, seed: str, rate: float, seconds: float) -> Schedule:
        tiles = dashboards.arrivals(seed, rate * len(dashboards.SHAPES) / len(self.shapes), seconds)
        return [(due, self._resized(query)) for due, query in tiles if query.shape in self.shapes]

    def _resized(self, query: Query) -> Query:
        if not self.small and not self.last_days:
            return query
        last = sales.LAST_DAY if self.last_days else query.last_day
        days = min((query.last_day - query.first_day).days + 1, SMALL_QUERY_DAYS if self.small else self.last_days)
        first = last - timedelta(days - 1)
        old, new = (
            dashboards.WINDOW.format(first=a, last=b) for a, b in ((query.first_day, query.last_day), (first, last))
        )
        return Query(query.shape, query.sql.replace(old, new), first, last, query.parameters)


@dataclass(frozen=True)
class Plan:
    """With `clients`, a closed loop that goes round the schedule's queries for `seconds`; else an open one."""

    schedule: Schedule
    seconds: float
    clients: int = 0

    @classmethod
    def closed(cls, mix: Mix, seed: str, clients: int, seconds: float) -> Self:
        return cls(mix.arrivals(seed, CLOSED_LOOP_QUERIES, 1), seconds, clients)

    @classmethod
    def open(cls, mix: Mix, seed: str, phases: Sequence[tuple[float, float]]) -> Self:
        """Each phase is a rate and a duration."""
        schedule, began = [], 0.0
        for number, (rate, seconds) in enumerate(phases):
            schedule += [(began + due, query) for due, query in mix.arrivals(f"{seed}/{number}", rate, seconds)]
            began += seconds
        return cls(schedule, began)


def send(engine: Varve, connections: range, plan: Plan, pipe: Connection) -> None:
    sender = Sender([engine.open(number) for number in connections])
    pipe.send(None)
    start = pipe.recv()

    def without_pause() -> Iterator[tuple[float, str]]:
        for _, query in cycle(plan.schedule):
            if time.monotonic() > start + plan.seconds:
                return
            yield start, query.sql

    on_time = ((start + due, query.sql) for due, query in plan.schedule)
    pipe.send((sender.run(without_pause() if plan.clients else on_time), time.process_time()))


class Users:
    """Good for one run."""

    def __init__(self, engine: Varve, plan: Plan, connections: int, processes: int) -> None:
        self._plan = plan
        self._shares: list[tuple[Schedule, Connection]] = []
        self.busiest_process = 0.0
        connections = plan.clients or connections
        processes = min(processes, connections)
        context = get_context("spawn")
        for number in range(processes):
            ours, theirs = context.Pipe()
            share = Plan(plan.schedule[number::processes], plan.seconds, plan.clients)
            numbers = range(connections * number // processes, connections * (number + 1) // processes)
            context.Process(target=send, args=(engine, numbers, share, theirs), daemon=True).start()
            theirs.close()
            self._shares.append((share.schedule, ours))
        for _, pipe in self._shares:
            pipe.recv()

    def run(self, start: float) -> list[Reply]:
        """In an open loop, latency counts from the time that a query is due."""
        for _, pipe in self._shares:
            pipe.send(start)
        replies = []
        for schedule, pipe in self._shares:
            outcomes, cpu_seconds = pipe.recv()
            self.busiest_process = max(self.busiest_process, cpu_seconds / self._plan.seconds)
            for (due, query), outcome in zip(cycle(schedule), outcomes, strict=False):
                replies.append(Reply(query, outcome.sent if self._plan.clients else start + due, *outcome))
        return replies
