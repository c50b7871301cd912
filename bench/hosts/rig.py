"""Runs traffic against a cluster that is given by addresses, with a load every 2 s, and checks every answer."""

import os
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cached_property

from bench.harness.traffic import sleep_until
from bench.harness.varve_cluster import RemoteCluster, Varve
from bench.hosts.data import Data
from bench.hosts.meters import Meters
from bench.hosts.oracle import Oracle
from bench.hosts.report import COUNTERS, Result
from bench.hosts.users import Plan, Users

LOAD_PERIOD_S = 2
MAX_PROCESSES = 6
WARMING_CLIENTS = 4
QUERIES_A_PROCESS = 500


@dataclass
class Rig:
    cluster: RemoteCluster
    data: Data
    meters: Meters
    connections: int
    warehouse: str = "main"

    @cached_property
    def oracle(self) -> Oracle:
        return Oracle(self.data)

    @cached_property
    def table(self) -> str:
        """Any warehouse but main loads a clone in a schema of its name, so that several runs can go on at once."""
        if self.warehouse == "main":
            return "sales"
        self.cluster.sql(f"CREATE SCHEMA IF NOT EXISTS {self.warehouse}")
        self.cluster.sql(f"CREATE TABLE IF NOT EXISTS {self.warehouse}.sales CLONE sales")
        return f"{self.warehouse}.sales"

    def threads(self) -> int:
        return int(
            self.cluster.sql("SELECT sum(threads) FROM sys.workers WHERE warehouse = %s", [self.warehouse])[0][0]
        )

    def engine(self, *settings: str) -> Varve:
        place = (f"warehouse = '{self.warehouse}'", f"search_path = {self.warehouse}, public")
        return Varve(tuple(self.cluster.dsns), ("result_reuse = off", *place, *settings))

    def run(self, plan: Plan, settings: Sequence[str] = (), resizes: Sequence[tuple[float, float]] = ()) -> Result:
        """Each resize is a time in the run and a size."""
        earlier_loads = self.data.loads_in(self.cluster, self.table)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            numbers = range(earlier_loads + int(plan.seconds / LOAD_PERIOD_S))
            files = list(pool.map(self.data.source.load_file, numbers))[earlier_loads:]
        wanted = plan.clients // 16 if plan.clients else len(plan.schedule) / plan.seconds / QUERIES_A_PROCESS
        processes = min(MAX_PROCESSES, 1 + int(max(wanted, 0 if plan.clients else self.connections / 500)))
        users = Users(self.engine(*settings), plan, self.connections, processes)
        versions: list[int] = []
        load_seconds: list[float] = []
        events: list[str] = []

        def keep_loading() -> None:
            for number, file in enumerate(files):
                sleep_until(start + number * LOAD_PERIOD_S)
                if (began := time.monotonic()) < start + plan.seconds:
                    versions.append(self.cluster.load(self.table, file))
                    load_seconds.append(time.monotonic() - began)

        def keep_resizing() -> None:
            for moment, size in resizes:
                sleep_until(start + moment)
                began = time.monotonic()
                self.cluster.resize(int(size), self.warehouse)
                events.append(f"at {began - start:.0f} s, to {size:g} workers in {time.monotonic() - began:.0f} s")

        with ThreadPoolExecutor() as pool, self.meters.watch() as usages:
            start, since = time.monotonic() + 0.1, time.time()
            chores = [pool.submit(keep_loading), pool.submit(keep_resizing)]
            replies = users.run(start)
        for chore in chores:
            chore.result()
        statements = self.cluster.sql(
            f"SELECT sql, {', '.join(COUNTERS)} FROM sys.queries "
            "WHERE state = 'finished' AND warehouse = %s AND started_at >= to_timestamp(%s)",
            [self.warehouse, since],
        )
        self.oracle.check(replies, earlier_loads, versions)
        return Result(start, plan.seconds, replies, usages, statements, load_seconds, events, users.busiest_process)

    def warm_up(self, plan: Plan) -> None:
        """All that each shape can reach is read once by the files' owners, and then the traffic runs."""
        queries = {(query.shape, query.last_day): query for _, query in plan.schedule}.values()
        widest = [query for query in queries if query.first_day == query.last_day or query.last_day.day % 6 in (1, 2)]

        def read(number: int) -> None:
            client = self.engine("work_stealing = off").connect(number)
            for query in widest[number::WARMING_CLIENTS]:
                client(query)

        with ThreadPoolExecutor(WARMING_CLIENTS) as pool:
            list(pool.map(read, range(WARMING_CLIENTS)))
        self.run(plan)
