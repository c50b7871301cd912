"""What each kind of write costs a settled portal. It sends one at a time, and counts the CPU of all of Varve's
processes until they are quiet again. It takes the options of `python -m bench record`, and needs `--saved`."""

import random
import tempfile
import time
from argparse import Namespace
from dataclasses import replace
from pathlib import Path

from bench.harness.portal.costs import markdown
from bench.harness.portal.traffic import drive
from bench.harness.varve_cluster import watch_usage
from bench.record import phases
from bench.record.options import parse_arguments
from bench.record.portals import PORTALS, Portal
from bench.record.saved import Saved, link_store
from tools.local_cluster import Cluster

KINDS = ["correction"] * 4 + ["dimension"] * 8
LOOK_EVERY_S = 1.0
QUIET_CORES = 0.3


def cpu_seconds(cluster: Cluster) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in cluster.processes())


def cpu_when_quiet(cluster: Cluster) -> tuple[float, float]:
    """Gives the CPU seconds so far, and the cores that the quiet cluster takes."""
    while True:
        before = cpu_seconds(cluster)
        time.sleep(LOOK_EVERY_S)
        if (cores := (cpu_seconds(cluster) - before) / LOOK_EVERY_S) < QUIET_CORES:
            return before + cores * LOOK_EVERY_S, cores


def measure(portal: Portal, settled: Saved, options: Namespace) -> str:
    rows: list[list[object]] = [["Write", "Commit, s", "Core-seconds, less those of a quiet cluster"]]
    with tempfile.TemporaryDirectory(prefix="run-", dir=options.dir) as scratch:
        saved = replace(settled, folder=Path(scratch), writes=list(settled.writes))
        link_store(settled.folder, saved.folder / "cluster")
        with phases.cluster_in(saved.folder / "cluster", options, take_over=True) as cluster, cluster.connect() as db:
            # A write waits only for the summaries that queries have wanted.
            with phases.beside_writes(cluster, portal, saved, options.seed, options) as loop:
                if options.warm_up:
                    drive(replace(loop, seconds=options.warm_up), watch_usage(cluster))
            for kind in KINDS:
                number = sum(write.kind == kind for write in saved.writes)
                write = portal.make_write(kind, number, random.Random(f"{options.seed} {number}"), saved.folder)
                before, idle_cores = cpu_when_quiet(cluster)
                write.apply(db)
                saved.writes.append(write)
                spent = cpu_when_quiet(cluster)[0] - before - idle_cores * (time.monotonic() - write.began)
                rows.append(
                    [" ".join(write.sql.split())[:60], f"{write.acknowledged - write.began:.1f}", f"{spent:.1f}"]
                )
    return markdown(rows)


def main() -> None:
    options = parse_arguments(__doc__)
    for name in options.portals:
        settled = Saved.read(options.dir / f"saved-{name}-{options.lines}-{options.saved}")
        print(f"## {name}\n\n{measure(PORTALS[name](options.dir, options.lines), settled, options)}\n", flush=True)


if __name__ == "__main__":
    main()
