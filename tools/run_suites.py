"""Usage: run_suites.py DEPS JOBS PATH...

Runs the Python tests under the paths. Each file is a suite with a pytest of its own.

Nodes size their pools by the cores that they see, so each suite sees eight, or all of a smaller machine's. Every four
jobs make a lane on such a set of cores. A lane runs the fault tests first, one at a time, and then two other suites at
a time if there are at least eight jobs. A test that only waits runs beside them all.

Each takes the longest suite first, by the times of earlier runs, which DEPS keeps. Failures are printed last, with any
time for which the machine stood still.
"""

import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from itertools import cycle, islice
from pathlib import Path
from threading import Event, Lock, Thread
from xml.etree import ElementTree

WAITING = "tests/integration/failures/test_absent_coordinator.py"
FAULT_PATHS = (
    "tests/faults/",
    "tests/promises/",
    "tests/integration/failures/",
    "tests/integration/limits/",
    "tests/integration/store/",
    "tests/integration/writes/test_random_writes.py",
)
# Each of these folders is one suite, since its files share a cluster. It runs in the environment of its name in DEPS.
CLIENT_FOLDERS = ("tests/clients", "tests/iceberg")
# These go first while no run has timed them.
SLOW_NAMES = {
    "clients",
    "iceberg",
    "test_answers",
    "test_audits",
    "test_bench",
    "test_bounded_statements",
    "test_each_object",
    "test_faults",
    "test_full_store",
    "test_long_faults",
    "test_overload",
    "test_promises",
    "test_random_chosen",
    "test_random_writes",
    "test_single_faults",
}
MOST_LINES_OF_FAILURE = 150
MOST_CHARACTERS_OF_ERROR = 1500
JOBS_OF_LANE, CORES_OF_SUITE = 4, 8
STALL_S = 1


@dataclass
class Outcome:
    suite: str
    start: float
    seconds: float
    is_failure: bool
    output: str
    counts: Counter[str] = field(default_factory=Counter)  # Of the tests that "passed", "failed" and were "skipped".


def is_fault_test(suite: str) -> bool:
    return suite.startswith(FAULT_PATHS)


def find_suites(paths: list[str]) -> set[str]:
    files = (str(file) for path in map(Path, paths) for file in ([path] if path.is_file() else path.rglob("test_*.py")))
    return {next((folder for folder in CLIENT_FOLDERS if file.startswith(f"{folder}/")), file) for file in files}


def in_order(suites: set[str], seconds: dict[str, float]) -> list[str]:
    def expected_seconds(suite: str) -> float:
        return seconds.get(suite, 300 if Path(suite).stem in SLOW_NAMES else Path(suite).stat().st_size / 300)

    return sorted(suites, key=lambda suite: (not is_fault_test(suite), -expected_seconds(suite), suite))


def plan_lanes(jobs: int, cores: list[int]) -> list[list[int]]:
    """Gives each lane's cores."""
    sets = [cores[first:][:CORES_OF_SUITE] for first in range(0, len(cores) - CORES_OF_SUITE + 1, CORES_OF_SUITE)]
    return list(islice(cycle(sets or [cores]), math.ceil(jobs / JOBS_OF_LANE)))


@contextmanager
def noting_stalls() -> Iterator[list[tuple[float, float]]]:
    """Gives the start and length of each time for which this process could not run."""
    stalls, done = [], Event()

    def watch() -> None:
        while (start := time.monotonic()) and not done.wait(0.1):
            if (length := time.monotonic() - start) > STALL_S:
                stalls.append((start, length))

    Thread(target=watch).start()
    try:
        yield stalls
    finally:
        done.set()


def count_tests(report: Path) -> Counter[str]:
    counts: Counter[str] = Counter()
    for case in ElementTree.parse(report).iter("testcase"):
        marks = {child.tag for child in case}
        counts["failed" if marks & {"failure", "error"} else "skipped" if "skipped" in marks else "passed"] += 1
    return counts


def run_suite(suite: str, cores: list[int], deps: Path) -> Outcome:
    """Keeps the suite's folder if it fails, since that may hold a fault run's record."""
    folder = Path(tempfile.mkdtemp(prefix="suite-"))
    python = deps / Path(suite).name / "bin/python" if suite in CLIENT_FOLDERS else sys.executable
    report, log = folder / "report.xml", folder / "output.log"
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), str(python), "-m", "pytest", suite]
    command += ["-p", "no:cacheprovider", "-rfEs", f"--basetemp={folder}/tmp", f"--junitxml={report}"]
    command += ["-o", "verbosity_assertions=2"]  # Or pytest would cut the one breach that explains a failure.
    start = time.monotonic()
    # A pipe would keep us waiting for any node that has outlived its test.
    with log.open("w") as output:
        status = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output).returncode
    outcome = Outcome(suite, start, time.monotonic() - start, status != 0, log.read_text(errors="replace"))
    if report.exists():
        outcome.counts = count_tests(report)
    if outcome.is_failure:
        outcome.counts["failed"] = max(1, outcome.counts["failed"])
        outcome.output += f"pytest ended with status {status}. Its whole output is in {log}\n"
    else:
        shutil.rmtree(folder, ignore_errors=True)
    return outcome


def run_lanes(suites: list[str], lanes: list[list[int]], run: Callable[[str, list[int]], Outcome]) -> list[Outcome]:
    waiting, outcomes, lock, start = list(suites), [], Lock(), time.monotonic()

    def take(takes: Callable[[str], bool]) -> str | None:
        with lock:
            if suite := next(filter(takes, waiting), None):
                waiting.remove(suite)
            return suite

    def work(cores: list[int], takes: Callable[[str], bool]) -> None:
        while suite := take(takes):
            outcomes.append(outcome := run(suite, cores))
            times = f"in {outcome.seconds:4.0f} s, until {time.monotonic() - start:4.0f} s"
            with lock:
                print(f"{'FAILED' if outcome.is_failure else 'ok':6} {times}, core {cores[0]:2} {suite}", flush=True)

    def run_lane(cores: list[int]) -> None:
        work(cores, lambda suite: is_fault_test(suite) and suite != WAITING)
        others = [pool.submit(work, cores, WAITING.__ne__) for _ in range(min(2, len(lanes)))]
        for other in others:
            other.result()

    with ThreadPoolExecutor(3 * len(lanes) + 1) as pool:
        try:
            tasks = [pool.submit(work, lanes[0], WAITING.__eq__), *(pool.submit(run_lane, cores) for cores in lanes)]
            for task in tasks:
                task.result()
        finally:
            with lock:
                waiting.clear()  # So that Ctrl-C starts no further suite.
    return outcomes


def report(outcomes: list[Outcome], stalls: list[tuple[float, float]]) -> None:
    print(f"\nThe suites took {sum(outcome.seconds for outcome in outcomes):.0f} s in all. The longest:")
    for outcome in sorted(outcomes, key=lambda outcome: -outcome.seconds)[:15]:
        print(f"{outcome.seconds:6.0f} s {outcome.suite}")
    for outcome in outcomes:
        for line in outcome.output.splitlines():
            if line.startswith("SKIPPED "):
                print(line)
        if not outcome.is_failure and " warnings summary " in outcome.output:
            print(f"\n-- {outcome.suite} warned:\n{outcome.output.partition(' warnings summary ')[2].lstrip('=')}")
    failures = [outcome for outcome in outcomes if outcome.is_failure]
    for outcome in failures:
        lines = outcome.output.splitlines()
        # The nodes' logs follow the error, and could push it out of the last lines.
        errors = [line for line in lines[:-MOST_LINES_OF_FAILURE] if line.startswith(("E ", "___"))]
        print(f"\n-- {outcome.suite} FAILED:", *errors[:MOST_LINES_OF_FAILURE], sep="\n")
        print(*lines[-MOST_LINES_OF_FAILURE:], sep="\n")
    print()
    for outcome in failures:
        named = [line for line in outcome.output.splitlines() if line.startswith(("FAILED ", "ERROR "))]
        for line in named[:10] or [f"FAILED {outcome.suite}"]:
            print(line[:MOST_CHARACTERS_OF_ERROR])
        if first := next((line for line in outcome.output.splitlines() if line.startswith("E ")), None):
            print(f"FAILED {outcome.suite} first with: {first[1:].strip()[:MOST_CHARACTERS_OF_ERROR]}")
        for start, length in stalls:
            if outcome.start - length < start < outcome.start + outcome.seconds:
                print(f"FAILED {outcome.suite} beside a stall of {length:.1f} s, {start - outcome.start:.0f} s in")
    counts = sum((outcome.counts for outcome in outcomes), Counter[str]())
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")


def main(deps: Path, jobs: int, paths: list[str]) -> bool:
    times = deps / "suite-seconds.json"
    seconds = json.loads(times.read_text()) if times.exists() else {}
    lanes = plan_lanes(jobs, sorted(os.sched_getaffinity(0)))
    with noting_stalls() as stalls:
        outcomes = run_lanes(in_order(find_suites(paths), seconds), lanes, partial(run_suite, deps=deps))
    seconds |= {outcome.suite: round(outcome.seconds, 1) for outcome in outcomes if not outcome.is_failure}
    fresh = times.with_suffix(f".{os.getpid()}")
    fresh.write_text(json.dumps(seconds, indent=1, sort_keys=True))
    fresh.replace(times)
    report(outcomes, stalls)
    return bool(outcomes) and not any(outcome.is_failure for outcome in outcomes)


if __name__ == "__main__":
    sys.exit(0 if main(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]) else 1)
