"""The retail portal of the benchmark of record, on a running cluster of other hosts. docs/scale.md shows the steps.

No host ever has all lines: the workers make them for the load, and many hosts each make a share again for the check.
The folder keeps all writes since the load, so every run on one database must have the same --dir.
"""

import argparse
import json
import math
import pickle
import random
import shutil
import signal
import tempfile
import threading
import time
import urllib.request
import zipfile
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.harness.portal import checks, costs
from bench.harness.portal.holding import STRETCH_S, latency, objection
from bench.harness.portal.traffic import ANALYSTS_SHAPES, Loop, Query, Reply, Traffic, drive
from bench.harness.portal.writes import writing
from bench.harness.sender import allow_many_connections
from bench.harness.varve_cluster import RemoteCluster, Varve
from bench.hosts.meters import add_metrics_arguments, meters_of
from bench.record import figures, motion, portals
from bench.record.saved import NOTES, Saved
from bench.retail import events, partials, remote, shares
from bench.retail.data import Retailer

QUESTIONS = "questions.json"
DOWNLOADS_AT_ONCE = 8


class Progress:
    """Prints the replies of each 10 s as they come. It ends the loop early after SIGUSR1."""

    def __init__(self) -> None:
        self._replies: list[Reply] = []
        self._printed = time.monotonic()
        self._stop = threading.Event()
        signal.signal(signal.SIGUSR1, lambda *_: self._stop.set())

    def __call__(self, news: list[Reply], start: float) -> bool:
        self._replies += news
        if (seconds := time.monotonic() - self._printed) >= STRETCH_S:
            answers = [reply for reply in self._replies if not reply.outcome.error]
            tiles = [reply for reply in answers if reply.query.shape not in ANALYSTS_SHAPES]
            errors = Counter(reply.outcome.error[:5] for reply in self._replies if reply.outcome.error)
            times = " / ".join(f"{1000 * latency(tiles, share):.0f}" for share in (0.5, 0.9, 0.99))
            second, rate = time.monotonic() - start, len(answers) / seconds
            print(f"{time.strftime('%X')} {second:.0f} s: {rate:.0f} a second, {times} ms {dict(errors) or ''}")
            self._replies, self._printed = [], time.monotonic()
        return self._stop.is_set()


def retailer_of(options: argparse.Namespace) -> Retailer:
    return Retailer(options.dir, options.lines, portals.DATA_SEED)


def fill(options: argparse.Namespace) -> None:
    """Has the workers make the tables. It goes on from where an earlier call was stopped."""
    allow_many_connections()
    if (options.dir / NOTES).exists():
        raise SystemExit("This folder's database is filled already.")
    (options.dir / "rows").mkdir(parents=True, exist_ok=True)
    Saved(options.dir, remote.prepare(RemoteCluster(options.dsns), retailer_of(options))).write_notes()


def unchecked_replies(folder: Path) -> list[Reply]:
    return [reply for file in sorted(folder.glob("*.replies")) for reply in pickle.loads(file.read_bytes())]


def kind_to_check(query: Query) -> str | None:
    """A query over the whole chain costs the shares several times as much, so those of all shapes count as 8 kinds."""
    if not partials.can_split(query.sql):
        return None
    return str(zlib.crc32(query.shape.encode()) % 8) if query.scope == "chain" else f"{query.shape}, {query.scope}"


def send(cluster: RemoteCluster, saved: Saved, options: argparse.Namespace) -> Traffic:
    """Audits read the version at which the run begins, since a store of this size cannot keep the table as loaded."""
    portal = portals.retail(options.dir, options.lines)
    with cluster.connect() as db:
        db.execute("SELECT count(*) FROM stores")  # A read reports the newest version.
        users = portal.users(options.seed, int(db.info.parameter_status("varve.version") or ""), saved.writes)
    loop = Loop(
        Varve(tuple(cluster.dsns), tuple(options.set)),
        users,
        str(options.seed),
        options.connections if options.rate else options.clients,
        options.seconds,
        options.warm_up,
        options.rate,
        options.senders,
        options.kept_share,
        options.most_ad_hoc,
    )
    kinds = portal.write_periods_s.keys() - set(options.without)
    periods_s = {kind: portal.write_periods_s[kind] / options.write_pace for kind in kinds}
    watch = events.during(options.resize, cluster, remote.watch_usage(meters_of(options)))
    try:
        with writing(cluster, portal.make_write, periods_s, options.seed, saved.folder / "rows", saved.writes):
            return drive(loop, watch, Progress())
    finally:
        saved.write_notes()


def run(options: argparse.Namespace) -> None:
    """Sends one loop beside the writes, and adds some of its answers to the questions that wait for a check."""
    allow_many_connections()
    cluster, saved = RemoteCluster(options.dsns), Saved.read(options.dir)
    earlier = len(saved.writes)
    traffic = send(cluster, saved, options)
    query_costs = costs.recent_costs(cluster, traffic)
    chosen = checks.choose(saved.writes, traffic.replies, options.checks, kind_to_check)
    (options.dir / f"{options.seed}.replies").write_bytes(pickle.dumps(chosen))
    questions = shares.questions_of(retailer_of(options), saved.writes, unchecked_replies(options.dir))
    (options.dir / QUESTIONS).write_text(json.dumps(questions))

    column, stretches = motion.report(traffic, {})
    scanned = traffic.usage.bytes_scanned
    analysts = [reply for reply in traffic.measured if reply.query.shape in ANALYSTS_SHAPES]
    column = {
        "Seed": str(options.seed),
        "Verdict, until the answers are checked": objection(traffic, saved.writes) or "held",
        "Answers a second": f"{traffic.rate():.0f}",
        "p50 / p99, ms": " / ".join(f"{1000 * latency(traffic.measured, share):.0f}" for share in (0.5, 0.99)),
        "Analysts' p99, s": f"{latency(analysts, 0.99):.1f}",
        **column,
        "Scanned GB: from the cache + peers + the store": " + ".join(f"{size / 1e9:.1f}" for size in scanned.values()),
        **figures.of_storage(cluster),
    }
    errors = Counter(reply.outcome.error[:120].strip() for reply in traffic.measured if reply.outcome.error)
    parts = [figures.layout(cluster), costs.by_shape(query_costs, traffic.measured), costs.by_speed(query_costs)]
    parts += [figures.of_writes(saved.writes[earlier:]), stretches]
    parts += [f"Refused {count} times: {error}" for error, count in errors.most_common(4)]
    print("", *parts, costs.markdown([["", "retail"], *column.items()]), sep="\n\n")


def share(options: argparse.Namespace) -> None:
    """Makes one share of the lines on this host, and writes its partial results for the questions."""
    with urllib.request.urlopen(options.questions) as reply:
        questions = json.load(reply)
    options.to.parent.mkdir(parents=True, exist_ok=True)
    options.to.unlink(missing_ok=True)
    shares.answer_share(questions, options.number, options.of, options.to, options.most_rows, options.memory)


def check(options: argparse.Namespace) -> None:
    """Merges the partial results of all shares, and holds the waiting answers against them."""
    with tempfile.TemporaryDirectory(dir=options.dir) as scratch:

        def unpack(number: int, address: str) -> Path:
            with urllib.request.urlopen(address) as reply, tempfile.TemporaryFile(dir=scratch) as file:
                shutil.copyfileobj(reply, file)
                zipfile.ZipFile(file).extractall(f"{scratch}/{number}")
            return Path(scratch) / str(number)

        with ThreadPoolExecutor(DOWNLOADS_AT_ONCE) as pool:
            folders = list(pool.map(unpack, range(len(options.shares)), options.shares))
        runs = {file: pickle.loads(file.read_bytes()) for file in sorted(options.dir.glob("*.replies"))}
        replies = [reply for own in runs.values() for reply in own]
        oracle = shares.MergingOracle(retailer_of(options), folders, replies)
        checks.compute_anew(oracle, Saved.read(options.dir).writes, list(filter(oracle.has_partials, replies)))
        for file, own in runs.items():
            if right := [reply.query for reply in own if oracle.has_partials(reply)]:
                scopes, shapes = Counter(query.scope for query in right), {query.shape for query in right}
                print(f"Seed {file.stem}: right were {len(right)} answers of {len(shapes)} shapes: {dict(scopes)}")
                file.unlink()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    steps, adds = parser.add_subparsers(required=True), {}
    for step in (fill, run, share, check):
        own = steps.add_parser(step.__name__, help=step.__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        own.set_defaults(step=step)
        add = adds[step] = own.add_argument
        if step is not share:
            add("--dir", type=lambda text: Path(text).resolve(), required=True, help="keeps writes and answers")
            add("--lines", type=lambda text: int(float(text)), required=True)
        if step in (fill, run):
            add("--dsns", nargs="+", required=True, metavar="DSN", help="of the coordinators")
        if step is run:
            add_metrics_arguments(own)

    add = adds[run]
    add("--rate", type=float, help="queries a second; without it, a closed loop")
    add("--seconds", type=float, default=600)
    add("--warm-up", type=float, default=STRETCH_S)
    add("--resize", type=events.resize, nargs="+", default=[], metavar="SECOND:WORKERS", help="after the warm-up")
    add("--seed", type=int, default=random.randrange(1_000_000), help="of the users, their queries and the writes")
    add("--clients", type=int, default=24, help="of a closed loop")
    add("--connections", type=int, default=4000, help="of an open loop")
    add("--senders", type=int, default=4, help="processes")
    add("--most-ad-hoc", type=float, default=math.inf, help="queries a second; those past it are left out")
    add("--write-pace", type=float, default=1, help="2 sends every kind of write twice as often")
    add("--without", nargs="+", default=[], metavar="KIND", help="of writes: load, correction or dimension")
    add("--set", action="append", default=[], help="a session's setting, such as result_reuse=off")
    add("--checks", type=int, default=560, help="answers that wait for a check; some will prove too large for it")
    add("--kept-share", type=float, default=0.25, help="of the texts, whose answers are kept and compared")

    add = adds[share]
    add("--questions", required=True, metavar="URL", help=f"of the runs' {QUESTIONS}, by http: or file:")
    add("--number", type=int, required=True, help="of this share, from 0")
    add("--of", type=int, required=True, help="the number of shares")
    add("--to", type=Path, required=True, help="the archive to write; its disk needs 30 bytes for each line")
    add("--most-rows", type=int, default=3_100_000, help="of a partial result; larger ones are not checked")
    add("--memory", default="4GB")

    adds[check]("--shares", nargs="+", required=True, metavar="URL", help="of all shares' archives")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_arguments()
    arguments.step(arguments)
