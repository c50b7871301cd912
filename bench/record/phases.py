"""Loads and settles a portal's database, and measures runs that start from it."""

import re
import shutil
import sys
import tempfile
import time
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path

from bench.harness.contest import pinned
from bench.harness.portal import checks, costs
from bench.harness.portal.holding import STRETCH_S, Judge, objection
from bench.harness.portal.traffic import Loop, Reply, Traffic, drive
from bench.harness.portal.writes import Write, writing
from bench.harness.varve_cluster import Varve, load_missing_tables, new_cluster, watch_usage
from bench.record import figures
from bench.record.portals import Portal
from bench.record.saved import Saved, link_store
from tools.local_cluster import Cluster

# These classes of SQLSTATE say that the program cannot answer a statement, however little else it has to do.
UNSUPPORTED = ("0A", "22", "42", "54")
CHOSEN_PERIOD = re.compile(r"period\(([^,)]+)(?:, *\d+)?\)")


def say(portal: Portal, news: str) -> None:
    print(f"{time.strftime('%X')} {portal.name}: {news}", file=sys.stderr, flush=True)


def cluster_in(folder: Path, options: Namespace, *, take_over: bool = False) -> Cluster:
    return new_cluster(
        folder,
        options.varve_cores,
        binary=options.varve,
        workers=options.workers,
        worker_memory=f"{1000 * options.memory / options.workers:.0f}MB",
        cache_size=f"{1000 * options.cache / options.workers:.0f}MB",
        coordinator_memory=f"{1000 * options.coordinator_memory:.0f}MB",
        take_over=take_over or None,
    )


@contextmanager
def beside_writes(cluster: Cluster, portal: Portal, saved: Saved, seed: int, options: Namespace) -> Iterator[Loop]:
    """Gives the closed loop, from which the others are made. The writes and their rows are added to `saved`."""
    periods_s = {kind: period / options.write_pace for kind, period in portal.write_periods_s.items()}
    users = portal.users(seed, saved.first_version, saved.writes)
    loop = Loop(Varve(tuple(cluster.dsns)), users, str(seed), options.clients, options.seconds)
    rows = saved.folder / "rows"
    rows.mkdir(exist_ok=True)
    with pinned(options.client_cores), writing(cluster, portal.make_write, periods_s, seed, rows, saved.writes):
        yield replace(loop, senders=options.senders, kept_share=options.kept_share)


def check(portal: Portal, writes: list[Write], loops: list[Traffic], most: int) -> str:
    replies = [reply for traffic in loops for reply in traffic.replies]
    checked = checks.check(portal.oracle(), writes, replies, most)
    return f"{len(checked)} of {len({reply.query.shape for reply in checked})} shapes"


@dataclass
class WeeklyFiles:
    """On a small table, Varve chooses longer periods than it would at full size, so that tiles span fewer files. This
    declares each order that it has chosen again, with periods of a week."""

    cluster: Cluster
    done: set[str] = field(default_factory=set)

    def __call__(self, news: list[Reply], start: float) -> bool:
        for table, order in self.cluster.sql("SELECT table_name, cluster_by FROM sys.tables"):
            if table not in self.done and CHOSEN_PERIOD.search(order or ""):
                self.done.add(table)
                weekly = CHOSEN_PERIOD.sub(r"period(\1, 7)", order)
                self.cluster.sql(f"ALTER TABLE {table} SET (cluster_by = '{weekly}')")
        return False


def settle(portal: Portal, folder: Path, options: Namespace) -> None:
    """Makes the saved database in `folder`."""
    seed = options.seed + 1_000_000  # No run has the users that the layout was chosen for.
    with tempfile.TemporaryDirectory(prefix="settling-", dir=options.dir) as scratch:
        saved = Saved(Path(scratch) / "saved")
        saved.folder.mkdir()
        with cluster_in(Path(scratch) / "cluster", options) as cluster:
            began = time.monotonic()
            load_missing_tables(cluster, portal.table_files())
            load_s = time.monotonic() - began
            for view in portal.views:
                cluster.sql(view)
            saved.first_version = int(cluster.sql("SHOW varve.version")[0][0])
            say(portal, f"loaded in {load_s:.0f} s; settling for {options.settle:.0f} s")
            with beside_writes(cluster, portal, saved, seed, options) as loop:
                loop, watch = replace(loop, seconds=options.settle), watch_usage(cluster)
                traffic = drive(loop, watch, WeeklyFiles(cluster)) if options.weekly_files else drive(loop, watch)
        link_store(cluster.dir, saved.folder)
        shutil.rmtree(cluster.dir)
        saved.figures = figures.of_settling(load_s, traffic)
        say(portal, f"{saved.figures}; right were {check(portal, saved.writes, [traffic], options.checks // 4)}")
        saved.write_notes()
        saved.folder.rename(folder)


def unanswered_shapes(traffic: Traffic) -> dict[str, str]:
    """Each has one of its errors."""
    errors = ((reply.query.shape, reply.outcome.error or "") for reply in traffic.replies)
    return {shape: error for shape, error in errors if error.startswith(UNSUPPORTED)}


def measure(portal: Portal, settled: Saved, seed: int, options: Namespace) -> tuple[dict[str, str], str]:
    """One run. It gives the portal's column of the table, and the details that go before the table."""
    with tempfile.TemporaryDirectory(prefix="run-", dir=options.dir) as scratch:
        saved = replace(settled, folder=Path(scratch), writes=list(settled.writes))
        link_store(settled.folder, saved.folder / "cluster")
        with cluster_in(saved.folder / "cluster", options, take_over=True) as cluster:
            with beside_writes(cluster, portal, saved, seed, options) as loop:
                closed = drive(replace(loop, warm_up=options.warm_up), watch_usage(cluster))
                closed_costs = costs.recent_costs(cluster, closed)
                unanswered = unanswered_shapes(closed)
                say(portal, f"{closed.rate():.0f} a second in the closed loop")

                varve = replace(loop.varve, settings=("result_reuse = off",))
                without_reuse = replace(loop, varve=varve, seed=f"{seed}-off", seconds=loop.seconds / 2)
                fresh = drive(without_reuse, watch_usage(cluster))

                trials: list[figures.Trial] = []
                sent = len(closed.measured) / options.seconds
                rates = [options.rate] if options.rate else [max(round(share * sent), 1) for share in options.shares]
                open_loop = replace(loop, connections=options.connections, seconds=options.hold)
                for rate in rates if options.hold else ():
                    trial = replace(open_loop, seed=f"{seed}-{rate}", rate=rate, warm_up=min(STRETCH_S, options.hold))
                    traffic = drive(trial, watch_usage(cluster), Judge(unanswered).has_failed)
                    why_not = objection(traffic, saved.writes, unanswered)
                    trials.append(figures.Trial(rate, traffic, why_not, costs.recent_costs(cluster, traffic)))
                    say(portal, str(trials[-1]))
                    if not why_not or time.monotonic() > fresh.end + options.search:
                        break
            storage, layout = figures.of_storage(cluster), figures.layout(cluster)
        # The cluster is down by now, so the oracle has its cores and its memory.
        loops = [closed, fresh, *(trial.traffic for trial in trials)]
        checked = check(portal, saved.writes, loops, options.checks)

    run = figures.Run(closed, closed_costs, fresh, trials, unanswered, saved.writes[len(settled.writes) :])
    column = run.column() | storage | settled.figures | {"Answers computed anew, all right": checked, "Seed": str(seed)}
    return column, f"## {portal.name}, seed {seed}\n\n{layout}\n\n{run.details()}\n"
