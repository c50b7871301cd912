"""Each query's latency and CPU time when nothing else runs."""

import statistics
import time

import psutil

from bench.dashboards.dashboards import Query
from bench.harness import traffic
from bench.harness.contest import Contest, cores_besides, pinned
from bench.harness.report import latencies_of
from bench.harness.traffic import Engine, Reply

TIMES_ALONE = 5


def ask_in_turn(engine: Engine, tiles: list[Query], pids: list[int]) -> list[tuple[Reply, float]]:
    """Each reply, with the CPU seconds that the engine's processes used meanwhile."""

    def cpu_seconds() -> float:
        # What clock_getcpuclockid gives, which Python lacks. The times in /proc are in steps of 10 ms.
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)

    client = engine.connect(0)
    measured = []
    for query in tiles:
        before = cpu_seconds()
        measured.append((traffic.ask(client, query, time.monotonic()), cpu_seconds() - before))
    return measured


def alone(contest: Contest, engine: Engine, tiles: list[Query]) -> dict[str, tuple[float, float]]:
    """By shape: the median latency and the mean CPU time, in seconds. The peer keeps to one thread a query."""
    owner = contest.processes_of(engine)
    if isinstance(owner, psutil.Process):
        measured = contest.peer_process(engine).submit(ask_in_turn, engine, tiles, [owner.pid]).result()
    else:
        with pinned(cores_besides(contest.cores)):
            measured = ask_in_turn(engine, tiles, [process.pid for process in owner.processes()])
    contest.check([reply for reply, _ in measured])
    figures = {}
    for shape in {tile.shape for tile in tiles}:
        replies, cpu = zip(*(pair for pair in measured if pair[0].query.shape == shape), strict=True)
        figures[shape] = statistics.median(latencies_of(list(replies))), statistics.mean(cpu)
    return figures


def print_ratios(contest: Contest, peer: Engine, varve: Engine, tiles: list[Query]) -> None:
    theirs, ours = alone(contest, peer, tiles), alone(contest, varve, tiles)
    print("| Query | Varve, ms | Its CPU, ms | DuckDB, ms | Its CPU, ms |\n|---|--:|--:|--:|--:|")
    rows = {f"`{shape}`": (*ours[shape], *theirs[shape]) for shape in sorted(ours, key=lambda s: -ours[s][1])}
    for name, figures in (*rows.items(), ("All", map(sum, zip(*rows.values(), strict=True)))):
        print(f"| {name} | " + " | ".join(f"{1000 * seconds:.1f}" for seconds in figures) + " |")
    ratios = {shape: theirs[shape][1] / ours[shape][1] for shape in ours}
    worst = min(ratios, key=ratios.__getitem__)
    print(
        f"DuckDB's CPU over Varve's: geometric mean {statistics.geometric_mean(ratios.values()):.2f}, "
        f"worst {ratios[worst]:.2f} ({worst})"
    )
