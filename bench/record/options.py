"""The command line. Its defaults are the setting from which every headline figure comes."""

import argparse
import math
import os
import random
from pathlib import Path

from bench.record.portals import PORTALS
from bench.retail import events

SIZES: dict[str, dict[str, object]] = {
    "full": {},
    "dev": {"lines": 30_000_000, "weekly_files": True, "settle": 240, "warm_up": 20, "seconds": 30, "hold": 60},
    "tiny": {
        **{"lines": 100_000, "settle": 2, "warm_up": 0, "seconds": 2, "hold": 2, "shares": [0.3]},
        **{"workers": 2, "memory": 2, "coordinator_memory": 1, "cache": 1, "clients": 4, "connections": 40},
        **{"senders": 1, "write_pace": 10, "kept_share": 1},
    },
}


def core_list(text: str) -> list[int]:
    spans = [part.split("-") for part in text.split(",")]
    return sorted({core for span in spans for core in range(int(span[0]), int(span[-1]) + 1)})


def parse_arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="keeps source files and saved databases; runs may share it")
    add("--portals", nargs="+", choices=PORTALS, default=list(PORTALS))
    add("--size", choices=SIZES, default="full", help="dev and tiny change the defaults below")
    add("--varve", type=Path, help="the program; without it, $VARVE_BINARY or else build/bin/varve")
    add("--cores", type=core_list, help="such as 16-31; without it, the first 16. The last quarter are the clients'")
    add("--saved", metavar="NAME", help="start from this settled database, which is made first if it is missing")
    add("--runs", type=int, default=1, help="each starts from a copy of the settled database; 0 only prepares")
    add("--seed", type=int, help="of the users, their queries and the writes; without it, a new one")
    add("--rate", type=float, help="try only whether this many queries a second hold")

    add = parser.add_argument_group("The length of each phase, in seconds").add_argument
    add("--settle", type=float, default=600, help="a closed loop after the load, while Varve chooses its layout")
    add("--warm-up", type=float, default=60, help="a closed loop at the start of a run, while the caches fill")
    add("--seconds", type=float, default=60, help="the closed loop; that with reuse off takes half as long")
    add("--hold", type=float, default=300, help="for how long a rate must hold; 0 leaves the open loop out")
    add("--search", type=float, default=math.inf, help="no further rate is tried once the open loops took so long")

    add = parser.add_argument_group("One open loop at --rate through events, in place of a run's phases").add_argument
    add(
        "--events", type=events.event, nargs="+", default=[], help="such as 30:size=12 60:kill=all 90:wipe 120:pause=20"
    )
    add("--churn", action="store_true", help="a resize by half every 2 minutes, and a lost disk or a pause every 5")
    add("--restart", choices=["cold", "disks"], help="begin just after all has restarted, without or with the caches")

    add = parser.add_argument_group("The setting").add_argument
    add("--lines", type=lambda text: int(float(text)), default=200_000_000)
    add("--weekly-files", action=argparse.BooleanOptionalAction, default=False, help="cut any chosen order by weeks")
    add("--workers", type=int, default=8)
    add("--memory", type=float, default=12, help="of all workers, in GB")
    add("--cache", type=float, default=24, help="of all workers' disks, in GB")
    add("--coordinator-memory", type=float, default=4, help="in GB")
    add("--clients", type=int, default=24, help="of a closed loop")
    add("--connections", type=int, default=4000, help="of an open loop")
    add("--senders", type=int, default=4, help="processes")
    add("--write-pace", type=float, default=1, help="2 sends every kind of write twice as often")
    shares = [0.8, 0.65, 0.5, 0.35, 0.2]
    add("--shares", type=float, nargs="+", default=shares, help="of the closed loop's rate, tried until one holds")
    add("--checks", type=int, default=120, help="answers that DuckDB computes anew in each run")
    add("--kept-share", type=float, default=0.25, help="of the texts, whose answers are kept and compared")

    parser.set_defaults(**SIZES[parser.parse_args().size])
    options = parser.parse_args()
    options.in_motion = bool(options.events or options.churn or options.restart)
    if options.in_motion and not (options.rate and options.hold):
        parser.error("events need a --rate, and last for --hold seconds")
    if not all(0 <= event.second < options.hold for event in options.events):
        parser.error("each event must fall within --hold")
    allowed = os.sched_getaffinity(0)
    options.cores = options.cores or sorted(allowed)[:16]
    if not allowed.issuperset(options.cores):
        parser.error(f"--cores may only name these: {sorted(allowed)}")
    clients = max(len(options.cores) // 4, 1)
    options.varve_cores, options.client_cores = options.cores[:-clients] or options.cores, options.cores[-clients:]
    options.seed = random.randrange(1_000_000) if options.seed is None else options.seed
    options.dir = options.dir.resolve()
    return options
