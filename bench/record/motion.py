"""Measures what users notice of resizes, lost workers and restarts, in one open loop beside writes."""

import tempfile
import time
from argparse import Namespace
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

from bench.harness.portal import costs
from bench.harness.portal.holding import STRETCH_S, TILES_P99_S, latency, objection
from bench.harness.portal.traffic import ANALYSTS_SHAPES, Reply, Traffic, drive
from bench.harness.varve_cluster import watch_usage
from bench.record import figures, phases
from bench.record.portals import Portal
from bench.record.saved import Saved, link_store
from bench.retail import events

RESIZE_EVERY_S = 120
FAULT_EVERY_S = 300
PAUSE_S = 20


def churn(workers: int, seconds: int) -> list[events.Event]:
    """Resizes and faults each alternate between their two kinds. The first of each comes after half of its period."""
    resizes = enumerate(range(RESIZE_EVERY_S // 2, seconds, RESIZE_EVERY_S))
    faults = enumerate(range(FAULT_EVERY_S // 2, seconds, FAULT_EVERY_S))
    return [
        *(events.Resize(second, workers if turn % 2 else workers * 3 // 2) for turn, second in resizes),
        *(events.Pause(second, PAUSE_S) if turn % 2 else events.Kill(second, True) for turn, second in faults),
    ]


def tiles_p99(replies: list[Reply], start: float, stretch_s: int) -> dict[int, float]:
    """By the first second of each stretch. A refusal is infinitely slow."""
    stretches = defaultdict(list)
    for reply in replies:
        if reply.query.shape not in ANALYSTS_SHAPES:
            stretches[int((reply.due - start) // stretch_s) * stretch_s].append(reply)
    return {second: latency(tiles, 0.99) for second, tiles in sorted(stretches.items())}


def report(traffic: Traffic, unanswered: dict[str, str]) -> tuple[dict[str, str], str]:
    replies = [reply for reply in traffic.measured if reply.query.shape not in unanswered]
    by_stretch = tiles_p99(replies, traffic.start, STRETCH_S)
    slow = [second for second, p99 in tiles_p99(replies, traffic.start, 1).items() if p99 >= TILES_P99_S]
    column = {
        "Refused": str(sum(bool(reply.outcome.error) for reply in replies)),
        "Tiles' worst p99 in 10 s, s": f"{max(by_stretch.values(), default=0):.2f}",
        "Seconds in which it was over 1 s": str(len(slow)),
        "It stayed under 1 s from second": str(max(slow, default=-1) + 1),
        "CPU a query, ms: workers + coordinator + rest": figures.cpu_by_role(traffic),
        "Read from the store, GB": f"{traffic.usage.store_bytes_read / 1e9:.2f}",
    }
    rows: list[list[object]] = [
        ["From second", *by_stretch],
        ["Tiles' p99, s", *map("{:.2f}".format, by_stretch.values())],
    ]
    return column, f"{costs.markdown(rows)}\n\nSlow seconds: {' '.join(map(str, slow)) or 'none'}."


def measure(portal: Portal, settled: Saved, seed: int, options: Namespace) -> tuple[dict[str, str], str]:
    """Gives what phases.measure gives."""
    happening = options.events + (churn(options.workers, int(options.hold)) if options.churn else [])
    with tempfile.TemporaryDirectory(prefix="run-", dir=options.dir) as scratch:
        saved = replace(settled, folder=Path(scratch), writes=list(settled.writes))
        link_store(settled.folder, saved.folder / "cluster")
        with phases.cluster_in(saved.folder / "cluster", options, take_over=True) as cluster:
            with phases.beside_writes(cluster, portal, saved, seed, options) as loop:
                warm_up = drive(replace(loop, warm_up=options.warm_up, seconds=options.seconds), watch_usage(cluster))
                users = loop.users
            phases.say(portal, f"{warm_up.rate():.0f} a second in the closed loop")
            unanswered = phases.unanswered_shapes(warm_up)
            if options.restart == "cold":
                cluster.empty_caches(forget=False)
            elif options.restart:
                cluster.down()
                cluster.up()
            is_up = time.monotonic()
            with phases.beside_writes(cluster, portal, saved, seed + 1, options) as loop:
                loop = replace(loop, users=users, connections=options.connections, rate=options.rate)
                loop = replace(loop, seconds=options.hold, warm_up=0 if options.restart else STRETCH_S)
                traffic = drive(loop, events.during(happening, cluster, watch_usage(cluster)))
        checked = phases.check(portal, saved.writes, [traffic], options.checks)

    column, details = report(traffic, unanswered)
    verdict = objection(traffic, saved.writes, unanswered) or "held"
    column = {f"At {options.rate:.0f} a second": verdict} | column
    if options.restart:
        column["From the restart's end to the first query, s"] = f"{traffic.start - is_up:.1f}"
    column |= {"Answers computed anew, all right": checked, "Seed": str(seed)}
    return column, f"## {portal.name}, seed {seed}\n\n{details}\n"
