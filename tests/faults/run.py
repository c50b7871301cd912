"""Starts a cluster on this machine, injects seeded faults under the workload, and checks the record.

The seed decides the faults and the clients' choices, but not the timing between processes.
"""

import argparse
import contextlib
import dataclasses
import itertools
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

from tests.faults import sanitizers
from tests.faults.checker import MINIMUMS_OF_CHOICES, Checker
from tests.faults.deployment import COORDINATORS, NODES, STORE, Deployment
from tests.faults.faults import CLOCK_JUMP_S, FAULTS, save_disks
from tests.faults.history import STALL, STALL_S
from tests.faults.record import Recorder, Timing, now, read_record
from tests.support.cluster import default_binary, to_flags, wait_until
from tools import namespaces

MIXES = {"harmless": [True], "disruptive": [False], "all": [True, False]}
# Most faults are short. Some outlast a lease, and the 6 s after which a silent link is closed.
SHORT_S, LONG_S, LONG_SHARE = (0.3, 2), 6.5, 0.2
GAP_S = (0.5, 2)
OVERTIME_S = 240
LONGEST_CALMS_S = 900  # In all.


class Run:
    def __init__(self, options):
        self._options = options
        self._random = random.Random(options.seed)
        self._timing = Timing(clock_error=Timing.clock_error + (CLOCK_JUMP_S if options.faketime else 0))
        self._record, self._fault_record = options.dir / "record.jsonl", options.dir / "faults.jsonl"
        self._recorder = Recorder(self._fault_record)
        self._record.touch()
        self._calm_s = 0
        os.environ.update(sanitizers.environment(options.dir))
        machines = namespaces.IsolatedHosts(NODES) if options.isolated else namespaces.LoopbackHosts(NODES)
        self._cluster = Deployment(
            options.dir, options.binary, machines, self._timing, options.power_loss, options.faketime, options.minio
        )

    def run(self):
        threading.Thread(target=self._watch_for_stalls, daemon=True).start()
        try:
            self._cluster.start_all()
            with self._workload():
                wait_until(lambda: any(entry["kind"] == "ready" for entry in read_record(self._record)), "the tables")
                save_disks(self._cluster)
                self._inject_faults()
        finally:
            incidents = self._cluster.close()
        for what in incidents + sanitizers.reports(self._options.dir):
            self._recorder.add({"kind": "incident", "start": now(), "end": now(), "what": what})
        return self._check()

    def _watch_for_stalls(self):
        """A machine that thrashes stops every process at once, this one too. That is a disruptive fault like others."""
        last = now()
        while True:
            time.sleep(0.1)
            start, last = last, now()
            if last - start > STALL_S:
                self._note_fault(STALL, False, start)

    def _note_fault(self, name, harmless, start, **more):
        self._recorder.add({"kind": "fault", "name": name, "harmless": harmless, "start": start, "end": now(), **more})

    def _check(self):
        return Checker(read_record(self._record, self._fault_record))

    @contextlib.contextmanager
    def _workload(self):
        options, cluster = self._options, self._cluster
        flags = {"binary": options.binary, "store": STORE, "store_endpoint": cluster.endpoint, "record": self._record}
        flags |= {"seed": options.seed, "clients": options.clients, **dataclasses.asdict(self._timing)}
        command = [sys.executable, "-m", "tests.faults.workload", *to_flags(flags), *["--chosen"] * options.chosen]
        process = subprocess.Popen([*command, *(f"--dsn={dsn}" for dsn in cluster.dsns)], env=cluster.env)
        try:
            yield
            process.terminate()
            process.wait()
        finally:
            process.kill()

    def _inject_faults(self):
        """Every fault once; then more, until the time is up and the clients have done enough."""
        options, began = self._options, now()
        chosen = [fault for fault in FAULTS if fault.harmless in MIXES[options.mix]]
        chosen = [fault for fault in chosen if not fault.needs or getattr(options, fault.needs)]
        chosen = [fault for fault in chosen if not options.only or fault.name in options.only]
        # The harmless faults come together, so that there are stretches in which nothing may fail.
        shuffles = (self._random.sample(chosen, len(chosen)) for _ in itertools.count())
        rounds = (sorted(shuffle, key=lambda fault: not fault.harmless) for shuffle in shuffles)
        for count, fault in enumerate(itertools.chain.from_iterable(rounds), 1):
            self._inject(fault)
            time.sleep(self._random.uniform(*GAP_S))
            overtime = now() - began - options.seconds - self._calm_s
            if count >= len(chosen) and overtime > 0 and (overtime > OVERTIME_S or not self._check().shortfalls()):
                return
            if options.calm_for_choices and count % len(chosen) == 0:
                self._rest_until_choices_are_built()

    def _rest_until_choices_are_built(self):
        """A sort or build that a fault ends starts again. If it takes longer than any gap, it needs a calm."""
        start, checker = now(), self._check()
        before = checker.counts
        if not checker.shortfalls().keys() & MINIMUMS_OF_CHOICES.keys():
            return
        # One more read of each shows that it is there now. It may have been spoilt since an earlier one.
        wanted = {kind: checker.counts[kind] + kind.startswith("queries") or 1 for kind in MINIMUMS_OF_CHOICES}
        while self._calm_s + now() - start < LONGEST_CALMS_S and any(checker.counts[k] < n for k, n in wanted.items()):
            time.sleep(2)
            checker = self._check()
        self._recorder.add({"kind": "calm", "start": start, "end": now(), "counts": checker.counts - before})
        self._calm_s += now() - start

    def _draw_seconds(self):
        if self._random.random() >= LONG_SHARE:
            return self._random.uniform(*SHORT_S)
        return LONG_S + (self._options.longest_fault - LONG_S) * self._random.random() ** 4

    def _inject(self, fault):
        """A disruptive fault may have a worker killed or paused on top of it."""
        start, choices = now(), random.Random(self._random.random())
        pids = [self._cluster.pid(name) for name in COORDINATORS]
        with fault.inject(self._cluster, choices):
            extra = contextlib.nullcontext()
            if not fault.harmless and self._random.random() < 0.5:
                on_top = self._random.choice([each for each in FAULTS if each.name.endswith("_worker")])
                extra = on_top.inject(self._cluster, choices)
            with extra:
                time.sleep(fault.seconds or self._draw_seconds())
        killed = [index for index, name in enumerate(COORDINATORS) if self._cluster.pid(name) != pids[index]]
        self._note_fault(fault.name, fault.harmless, start, killed_coordinators=killed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--dir", type=Path, required=True, help="a new folder, for the nodes, their logs and the record"
    )
    parser.add_argument("--binary", type=Path, default=default_binary())
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=0, help="go on for at least this long")
    parser.add_argument("--mix", choices=MIXES, default="all")
    parser.add_argument("--only", nargs="+", choices=[fault.name for fault in FAULTS], metavar="FAULT")
    parser.add_argument("--clients", type=int, default=2, help="of each of the 15 busy kinds")
    parser.add_argument("--chosen", action="store_true", help="also a large table, whose layout Varve chooses")
    parser.add_argument(
        "--calm-for-choices",
        action="store_true",
        help="for a slowed program: after each round, faults rest until that layout is built",
    )
    parser.add_argument("--longest-fault", type=float, default=8, help="seconds")
    parser.add_argument("--minio", action="store_true", help="MinIO in place of the stand-in store")
    parser.add_argument("--power-loss", action="store_true", help="the store's disk loses power too; needs root")
    parser.add_argument("--faketime", metavar="LIBRARY", help="clocks jump too; the path of libfaketimeMT.so.1")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.power_loss and os.geteuid() and not options.isolated:
        parser.error("--power-loss needs root")
    if not options.isolated:
        if (reason := namespaces.why_no_isolation()) is None:
            command = [*namespaces.ISOLATION, sys.executable, "-m", "tests.faults.run", *sys.argv[1:], "--isolated"]
            os.execvp(command[0], command)
        if options.power_loss:
            parser.error(f"--power-loss cannot work, because {reason}")
        print(f"No partitions and no full disks, because {reason}")
    options.dir, options.binary = options.dir.resolve(), options.binary.resolve()
    options.dir.mkdir(parents=True)
    checker = Run(options).run()
    print(checker.report())
    sys.exit(bool(checker.breaches or checker.shortfalls()))


if __name__ == "__main__":
    main()
