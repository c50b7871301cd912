"""Many connections that ask in an open loop, from a few processes, and reconnect when their coordinator goes."""

import asyncio
import contextlib
import random
import resource
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import cycle, islice
from multiprocessing import get_context
from multiprocessing.connection import Connection
from typing import Any

import psycopg

RATE_PER_PROCESS = 500
CONNECTIONS_PER_PROCESS = 500
RECONNECT_PAUSE_S = 0.1


@dataclass(frozen=True)
class Question:
    sql: str
    rows: list[tuple[Any, ...]]


type Asker = Callable[[random.Random], Question]


@dataclass(frozen=True)
class Answer:
    due: float
    done: float
    error: str | None = None


@dataclass
class Record:
    answers: list[Answer] = field(default_factory=list)
    reconnected: list[float] = field(default_factory=list)

    def between(self, start: float, end: float) -> "Record":
        return Record([answer for answer in self.answers if start <= answer.due < end])

    def summary(self) -> str:
        errors = [answer.error for answer in self.answers if answer.error]
        text = f"{len(self.answers)} queries, {spread([1000 * (a.done - a.due) for a in self.answers])}"
        wrong = sum(error.startswith("wrong") for error in errors)
        return f"{text}, {wrong} wrong, {len(errors) - wrong} failed" + (f" ({errors[0][:150]})" if errors else "")


def spread(millis: Sequence[float]) -> str:
    ordered = sorted(millis)
    median, p99 = (ordered[int(len(ordered) * share)] for share in (0.5, 0.99))
    return f"median {median:.2f} ms, p99 {p99:.2f} ms, slowest {ordered[-1]:.1f} ms"


def interrupt(turn: asyncio.Future[Any]) -> None:
    if not turn.done():
        turn.set_result(None)


@dataclass(frozen=True)
class Crowd:
    """One process's share of the users."""

    dsns: tuple[str, ...]
    connections: int
    spare: str | None
    record: Record = field(default_factory=Record)

    async def connect(self, dsn: str) -> psycopg.AsyncConnection[Any]:
        options = "-c result_reuse=off"
        return await psycopg.AsyncConnection.connect(dsn, autocommit=True, prepare_threshold=None, options=options)

    async def reconnect(self, dsn: str) -> psycopg.AsyncConnection[Any]:
        while True:
            with contextlib.suppress(psycopg.OperationalError):
                connection = await self.connect(self.spare or dsn)
                await connection.execute("SELECT 1")
                self.record.reconnected.append(time.monotonic())
                return connection
            await asyncio.sleep(RECONNECT_PAUSE_S)

    async def be_user(self, dsn: str, connection: psycopg.AsyncConnection[Any], idle: asyncio.Queue[Any]) -> None:
        loop = asyncio.get_running_loop()
        while True:
            # An idle connection becomes readable only when it breaks. Then its turn is a check.
            turn = loop.create_future()
            idle.put_nowait(turn)
            loop.add_reader(connection.fileno(), interrupt, turn)
            asked = await turn
            loop.remove_reader(connection.fileno())
            due, question = asked or (0, Question("SELECT 1", [(1,)]))
            try:
                rows = await (await connection.execute(question.sql.encode())).fetchall()
                error = None if rows == question.rows else f"wrong: {question} gave {rows}"
            except psycopg.Error as failure:
                error = f"{failure.sqlstate}: {failure}"
            if asked:
                self.record.answers.append(Answer(due, time.monotonic(), error))
            if connection.broken:
                connection = await self.reconnect(dsn)

    async def ask(self, asker: Asker, rate: float, idle: asyncio.Queue[Any], stop: Callable[[], bool]) -> int:
        chance, due, asked = random.Random(), time.monotonic(), 0
        while not stop():
            due += chance.expovariate(rate)
            question = asker(chance)
            await asyncio.sleep(due - time.monotonic())
            while (turn := await idle.get()).done():
                pass
            turn.set_result((due, question))
            asked += 1
        return asked

    async def serve(self, pipe: Connection) -> None:
        idle: asyncio.Queue[Any] = asyncio.Queue()
        dsns = islice(cycle(self.dsns), self.connections)
        users = [asyncio.create_task(self.be_user(dsn, await self.connect(dsn), idle)) for dsn in dsns]
        pipe.send(None)
        while order := await asyncio.to_thread(pipe.recv):
            asker, rate = order
            asked = await self.ask(asker, rate, idle, pipe.poll)
            pipe.recv()
            while len(self.record.answers) < asked:
                await asyncio.sleep(0.01)
            pipe.send(self.record)
            self.record.answers.clear()
            self.record.reconnected.clear()
        del users

    def run(self, pipe: Connection) -> None:
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
        asyncio.run(self.serve(pipe))


class Users:
    """Connects them all, evenly over the addresses. One whose connection breaks goes to `spare`, if there is one."""

    def __init__(self, dsns: Sequence[str], connections: int, top_rate: float, spare: str | None = None) -> None:
        count = max(-(-connections // CONNECTIONS_PER_PROCESS), -(-int(top_rate) // RATE_PER_PROCESS))
        crowd = Crowd(tuple(dsns), connections // count, spare)
        context = get_context("spawn")
        self.pipes: list[Connection] = []
        for _ in range(count):
            ours, theirs = context.Pipe()
            context.Process(target=crowd.run, args=(theirs,), daemon=True).start()
            self.pipes.append(ours)
        for pipe in self.pipes:
            pipe.recv()

    def close(self) -> None:
        for pipe in self.pipes:
            pipe.send(None)

    @contextlib.contextmanager
    def asking(self, asker: Asker, rate: float) -> Iterator[Record]:
        """Latency counts from the moment that a query is due. The record is filled in when the block ends."""
        record = Record()
        for pipe in self.pipes:
            pipe.send((asker, rate / len(self.pipes)))
        yield record
        for pipe in self.pipes:
            pipe.send("stop")
        for pipe in self.pipes:
            part: Record = pipe.recv()
            record.answers += part.answers
            record.reconnected += part.reconnected

    def ask_for(self, seconds: float, asker: Asker, rate: float) -> Record:
        with self.asking(asker, rate) as record:
            time.sleep(seconds)
        return record
