"""The benchmark of record: reporting portals on Varve's defaults, with eight workers and writes always on.

It loads each portal and lets the database settle under traffic. Each run then starts from a copy of that database, and
measures a closed loop, the same without reuse, and open loops at falling rates until one holds. A run with a wrong
answer has no figures. With events, a run is one open loop through resizes, losses or a restart instead.
docs/performance.md describes the method.
"""

import fcntl
import os
import tempfile
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.harness.sender import allow_many_connections
from bench.record import figures, motion, phases
from bench.record.options import parse_arguments
from bench.record.portals import PORTALS, Portal
from bench.record.saved import Saved


@contextmanager
def locked(path: Path) -> Iterator[None]:
    """Runs that share a folder take turns at making what is missing there."""
    with path.with_name(f".{path.name}.lock").open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


def run_portal(portal: Portal, options: Namespace) -> list[dict[str, str]]:
    name = f"{portal.name}-{options.lines}"
    with locked(options.dir / name):
        portal.table_files()
    phases.say(portal, "the source files are ready")
    if not (options.runs or options.saved):
        return []
    with tempfile.TemporaryDirectory(prefix="unsaved-", dir=options.dir) as scratch:
        folder = options.dir / f"saved-{name}-{options.saved}" if options.saved else Path(scratch) / name
        with locked(folder):
            if not folder.exists():
                phases.settle(portal, folder, options)
        columns = []
        for seed in range(options.seed, options.seed + options.runs):
            measure = motion.measure if options.in_motion else phases.measure
            column, details = measure(portal, Saved.read(folder), seed, options)
            print(details, flush=True)
            columns.append(column)
        return columns


def main() -> None:
    options = parse_arguments(__doc__)
    options.dir.mkdir(parents=True, exist_ok=True)
    os.sched_setaffinity(0, options.cores)
    allow_many_connections()
    columns = {name: run_portal(PORTALS[name](options.dir, options.lines), options) for name in options.portals}
    if options.runs:
        print(
            f"## {options.lines:,} lines, {options.workers} workers on {len(options.varve_cores)} cores, "
            f"rates held for {options.hold:.0f} s\n\n{figures.table(columns)}"
        )


if __name__ == "__main__":
    main()
