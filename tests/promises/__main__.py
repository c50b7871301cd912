"""Records clients under faults, and checks the record against the promises of the manual."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from tests.promises.checker import Checker
from tests.promises.faults import ACTIONS
from tests.promises.jobs import coverage, shortfalls
from tests.promises.run import OutsideCluster, record_here, record_outside
from tools.namespaces import ISOLATION, why_no_isolation

SHOWN = 5


def parse():
    parser = argparse.ArgumentParser(prog="python -m tests.promises", description=__doc__)
    add = parser.add_argument
    add("--seconds", type=float, default=120)
    add("--seed", type=int, default=1, help="decides the faults and the clients' choices, not the timing")
    add("--roles", nargs="*", choices=ACTIONS, default=list(ACTIONS), help="whom faults strike")
    add("--lengths", nargs="+", type=float, help="of faults, in seconds and rising; by default they suit --seconds")
    add("--clients", nargs="+", choices=["general", "audits"], default=["general"], help="see jobs.py and auditors.py")
    add("--rows", type=int, default=1_500_000, help="sales at the start; a bulk load has seven times as many")
    add("--plain", action="store_true", help="without periods or derived files, so workers scan and reorder all rows")
    add("--backups", action="store_true", help="takes one every 30 s, and reads the last one at the end")
    add("--overload", action="store_true", help="of one more warehouse")
    add("--think", type=float, default=0.05, help="a client's seconds between jobs")
    add("--dir", type=Path, help="keeps the record and the logs; otherwise only a breach does")
    add("--processes", type=int, default=4, help="for checking; 0 only records")
    add("--check", type=Path, nargs="+", metavar="FILE", help="only checks a record, and any files of faults")
    add("--dsn", action="append", help="only records, from an empty cluster that has the flags in hosts.py")
    add("--store-endpoint", help="of that cluster; the keys come from the environment")
    add("--isolated", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def check(files, processes):
    events = [json.loads(line) for file in files for line in file.read_text().splitlines()]
    print(dict(sorted(Counter(f"{event['kind']} {event.get('error', '')}".strip() for event in events).items())))
    print("At least:", dict(coverage(events)) | {"guarded reads": Checker(events).guarded_reads()})
    if lacking := shortfalls(events):
        print("Too little happened. There were no", " and no ".join(lacking))
    counts = Counter()
    for promise, what in Checker(events).breaches(processes):
        counts[promise] += 1
        if counts[promise] <= SHOWN:
            print(f"{promise}: {what}", flush=True)
    print("Breaches:", dict(counts) or 0)
    return bool(counts or lacking)


def main():
    options = parse()
    if options.check:
        return check(options.check, options.processes)
    folder = (options.dir or Path(tempfile.mkdtemp(prefix="varve-promises-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    path = folder / "record.jsonl"
    if options.isolated:
        return record_here(path, options, is_isolated=True)
    print("Recording in", folder, flush=True)
    if options.dsn:
        keys = {name: os.environ[name] for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")}
        return record_outside(OutsideCluster(options.dsn, options.store_endpoint, keys), path, options)
    if reason := why_no_isolation():
        print("No partitions, since", reason)
        record_here(path, options, is_isolated=False)
    else:
        inside = [sys.executable, "-m", __package__, *sys.argv[1:], "--dir", folder, "--isolated"]
        subprocess.run([*ISOLATION, *inside], check=True)
    is_broken = options.processes > 0 and check([path], options.processes)
    if not (is_broken or options.dir):
        shutil.rmtree(folder)
    return is_broken


if __name__ == "__main__":
    sys.exit(main())
