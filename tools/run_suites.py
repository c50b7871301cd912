"""Usage: run_suites.py DEPS JOBS PATH...

Runs the Python tests under the paths. Each file is a suite with a pytest of its own, and three lanes share them:

- The main lane runs one suite for every four jobs, on all cores. It takes the fault tests first, which no other lane
  may run, so they always have as many neighbours and the same cores.
- The side lane runs as many again, but only on the upper half of the cores. A machine with under 8 jobs has none.
- A test that only waits has a lane to itself.

Each lane takes the longest suite first, by the times of earlier runs, which DEPS keeps. Failures are printed last.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from threading import Lock
from xml.etree import ElementTree

WAITING = "tests/integration/failures/test_absent_coordinator.py"
FAULT_FOLDERS = (
    "tests/faults/",
    "tests/promises/",
    "tests/integration/failures/",
    "tests/integration/limits/",
    "tests/integration/store/",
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


@dataclass
class Outcome:
    suite: str
    seconds: float
    is_failure: bool
    output: str
    counts: Counter[str] = field(default_factory=Counter)  # Of the tests that "passed", "failed" and were "skipped".


@dataclass
class Lane:
    name: str
    width: int
    cores: list[int]
    takes: Callable[[str], bool]


def is_fault_test(suite: str) -> bool:
    return suite.startswith(FAULT_FOLDERS)


def find_suites(paths: list[str]) -> set[str]:
    files = (str(file) for path in map(Path, paths) for file in ([path] if path.is_file() else path.rglob("test_*.py")))
    return {next((folder for folder in CLIENT_FOLDERS if file.startswith(f"{folder}/")), file) for file in files}


def in_order(suites: set[str], seconds: dict[str, float]) -> list[str]:
    def expected_seconds(suite: str) -> float:
        return seconds.get(suite, 300 if Path(suite).stem in SLOW_NAMES else Path(suite).stat().st_size / 300)

    return sorted(suites, key=lambda suite: (not is_fault_test(suite), -expected_seconds(suite), suite))


def plan_lanes(jobs: int, cores: list[int]) -> list[Lane]:
    width = (jobs + 3) // 4
    return [
        Lane("waiting", 1, cores, lambda suite: suite == WAITING),
        Lane("main", width, cores, lambda suite: suite != WAITING),
        Lane("side", width if jobs >= 8 else 0, cores[len(cores) // 2 :], lambda suite: not is_fault_test(suite)),
    ]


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
    start = time.monotonic()
    # A pipe would keep us waiting for any node that has outlived its test.
    with log.open("w") as output:
        status = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output).returncode
    outcome = Outcome(suite, time.monotonic() - start, status != 0, log.read_text(errors="replace"))
    if report.exists():
        outcome.counts = count_tests(report)
    if outcome.is_failure:
        outcome.counts["failed"] = max(1, outcome.counts["failed"])
        outcome.output += f"pytest ended with status {status}. Its whole output is in {log}\n"
    else:
        shutil.rmtree(folder, ignore_errors=True)
    return outcome


def run_lanes(suites: list[str], lanes: list[Lane], run: Callable[[str, list[int]], Outcome]) -> list[Outcome]:
    waiting, outcomes, lock, start = list(suites), [], Lock(), time.monotonic()

    def take(lane: Lane) -> str | None:
        with lock:
            if suite := next(filter(lane.takes, waiting), None):
                waiting.remove(suite)
            return suite

    def work(lane: Lane) -> None:
        while suite := take(lane):
            outcomes.append(outcome := run(suite, lane.cores))
            times = f"in {outcome.seconds:4.0f} s, until {time.monotonic() - start:4.0f} s"
            with lock:
                print(f"{'FAILED' if outcome.is_failure else 'ok':6} {times}, {lane.name:7} {suite}", flush=True)

    places = [lane for lane in lanes for _ in range(lane.width)]
    with ThreadPoolExecutor(len(places)) as pool:
        try:
            list(pool.map(work, places))
        finally:
            with lock:
                waiting.clear()  # So that Ctrl-C starts no further suite.
    return outcomes


def report(outcomes: list[Outcome]) -> None:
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
        print(*named[:10] or [f"FAILED {outcome.suite}"], sep="\n")
    counts = sum((outcome.counts for outcome in outcomes), Counter[str]())
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")


def main(deps: Path, jobs: int, paths: list[str]) -> bool:
    times = deps / "suite-seconds.json"
    seconds = json.loads(times.read_text()) if times.exists() else {}
    lanes = plan_lanes(jobs, sorted(os.sched_getaffinity(0)))
    outcomes = run_lanes(in_order(find_suites(paths), seconds), lanes, partial(run_suite, deps=deps))
    seconds |= {outcome.suite: round(outcome.seconds, 1) for outcome in outcomes if not outcome.is_failure}
    fresh = times.with_suffix(f".{os.getpid()}")
    fresh.write_text(json.dumps(seconds, indent=1, sort_keys=True))
    fresh.replace(times)
    report(outcomes)
    return bool(outcomes) and not any(outcome.is_failure for outcome in outcomes)


if __name__ == "__main__":
    sys.exit(0 if main(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]) else 1)
