"""Records clients under faults, and checks the record against the promises of docs/guarantees.md."""

import argparse
import json
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from tests.promises.checker import Checker
from tests.promises.clients import FIRST_ROWS
from tests.promises.run import ALL_ROLES, record


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promises", description=__doc__)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument(
        "--seed", type=int, default=1, help="decides the faults and the clients' choices, not the timing"
    )
    parser.add_argument("--roles", nargs="*", choices=ALL_ROLES, default=ALL_ROLES, help="whom faults strike")
    parser.add_argument("--rows", type=int, default=FIRST_ROWS, help="sales at the start; more are shuffled more")
    parser.add_argument("--dir", type=Path, help="keeps the record and the logs; otherwise only a breach does")
    parser.add_argument("--check", type=Path, metavar="RECORD", help="only checks an earlier record")
    options = parser.parse_args()
    if options.check:
        events = [json.loads(line) for line in options.check.read_text().splitlines()]
    else:
        folder = options.dir or Path(tempfile.mkdtemp(prefix="varve-promises-"))
        print("Recording in", folder, flush=True)
        events = record(folder, options.seconds, options.seed, options.roles, options.rows)
    print(dict(sorted(Counter(f"{event['kind']} {event.get('error', '')}".strip() for event in events).items())))
    breaches = list(Checker(events).breaches())
    for promise, what in breaches[:40]:
        print(f"{promise}: {what}")
    print("Breaches:", dict(Counter(promise for promise, _ in breaches)) or 0)
    if not (breaches or options.check or options.dir):
        shutil.rmtree(folder)
    return bool(breaches)


if __name__ == "__main__":
    sys.exit(main())
