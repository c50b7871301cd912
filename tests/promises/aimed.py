"""Records large scans, repeated requests, both dialects, masks, derived files, loads and exports under aimed faults."""

import argparse
import contextlib
import itertools
import os
import shutil
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import psycopg
import pyarrow as pa

from tests.promises.aimed_checker import (
    ARRIVALS,
    DATED,
    DIALECTS,
    ERASURES,
    EXPORTS,
    FED,
    FEED,
    FLIPS,
    LAKE,
    MOMENTS,
    NEEDED,
    RANKED,
    REQUESTS,
    SCANS,
    SHUFFLES,
    SLICES,
    TEXTS,
    UNKNOWN,
    Checker,
    moments,
    object_text,
    object_url,
)
from tests.promises.clients import GIVE_UP_S, Recorder, plain_rows
from tests.support.cluster import Cluster, has_ended, wait_until
from tests.support.metrics import metrics
from tests.support.s3 import put_object
from tests.support.sessions import committed_version, version

FILE_ROWS, LEDGER_ROWS, FIRST_JOB = 4, 1000, 10**6
# Scans use the coordinator that is never killed, so nothing excuses their failure.
SPARED, STRUCK = 0, (1, 2)
NEEDED_OF_CLIENTS = ("scan ok", "text ok", "try ok", "try 22023", "kill coordinator")
OVERTIME_S = 100
PATHS = """SELECT count(*) FILTER (files_total >= {files} AND files_reissued > 0) AS "scans with reissued files",
    count(*) FILTER (units_redone > 0) AS "shuffles with redone work",
    count(*) FILTER (state = 'finished' AND served_by = 'by_item') AS "reads of a sorted copy",
    count(*) FILTER (state = 'finished' AND served_by = 'daily') AS "reads of a summary",
    (SELECT count(*) FROM sys.history WHERE table_name = 'dated' AND operation = 'OPTIMIZE') AS "sorts by periods",
    count(*) FILTER (files_reused > 0) AS "queries with reuse" FROM sys.queries"""


class Run:
    def __init__(self, cluster, recorder, files):
        self.cluster, self.recorder, self.files = cluster, recorder, files
        self.jobs, self.merges = itertools.count(FIRST_JOB), itertools.count(1)
        self.erasures, self.masks, self.dated_versions = itertools.count(), set(), []
        self.stored, self.exports = 0, enumerate(itertools.cycle(EXPORTS))
        self.committing = {coordinator: threading.Event() for coordinator in STRUCK}

    def set_up(self):
        self.cluster.sql(
            f"CREATE TABLE wide WITH (file_rows = {FILE_ROWS}, auto_compact = false) "
            f"AS FROM range({self.files * FILE_ROWS}) r(n)"
        )
        assert self.cluster.sql("SELECT file_count FROM sys.tables") == [(self.files,)]
        self.cluster.sql(f"CREATE TABLE ledger WITH (file_rows = 100) AS FROM range({LEDGER_ROWS}) r(n)")
        for dialect in DIALECTS:
            with self.cluster.connect(options=f"-c dialect={dialect}") as db:
                db.execute(f"CREATE VIEW {dialect}_view AS SELECT n, n / 2 AS half FROM ledger")
        for sql in (*DATED, RANKED, "OPTIMIZE ranked", FED):
            self.cluster.sql(sql)
        self.erase(Random(0))
        wait_until(lambda: self.store_object(Random(0)) or self.stored, "the store to take the first object")
        self.feed(Random(0), SPARED)

    def exchange(self, kind, coordinator, talk, **event):
        """Records one session, in which `talk` fills the event in."""
        event |= {"kind": kind, "coordinator": coordinator, "sent": time.time()}
        try:
            with contextlib.closing(self.cluster.connect(coordinator, cursor_factory=psycopg.RawCursor)) as db:
                db.execute(f"SET statement_timeout = '{GIVE_UP_S}s'")
                talk(db, event)
                event.setdefault("version", version(db))
        except psycopg.Error as error:
            if first := committed_version(error):
                event |= {"version": first, "stopped": True}
            else:
                event |= {"error": error.sqlstate or "lost", "message": str(error)}
                time.sleep(0.1)
        self.recorder.add(**event, received=time.time())
        return event

    def scan(self, draw, shapes):
        shape, k = draw.choice(shapes), draw.randint(1, 9)
        sql = SCANS[shape][0].format(k=k)

        def talk(db, event):
            db.execute(f"SET result_reuse = off; SET force_exchange = {'shuffle' if shape in SHUFFLES else 'off'}")
            if shape != "cursor":
                (event["answer"],) = plain_rows(db.execute(sql))
                return
            db.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}")
            values = []
            while rows := db.execute("FETCH 5000 FROM c").fetchall():
                values += [n for (n,) in rows]
                time.sleep(0.05)
            event["answer"] = moments(values)

        self.exchange("scan", SPARED, talk, shape=shape, k=k)

    def ask_in_both_dialects(self, draw):
        text, k, is_bound = draw.choice(list(TEXTS)), 2 ** draw.randint(1, 8), draw.random() < 0.3
        statement = (text.format(k="$1"), [k]) if is_bound else (text.format(k=k),)
        coordinator = draw.choice((SPARED, *STRUCK))

        def talk(db, event):
            if draw.random() < 0.3:  # A session may have asked the same before it changed its dialect.
                db.execute(*statement)
            db.execute(f"SET dialect = {event['dialect']}")
            ((answer,),) = db.execute(*statement).fetchall()
            event["answer"] = None if answer is None else float(answer)

        for dialect in draw.sample(DIALECTS, 2):
            self.exchange("text", coordinator, talk, text=text, k=k, dialect=dialect, bound=is_bound)

    def read_slice(self, draw, condition):
        k, past = draw.randrange(100), draw.choice(self.dated_versions) if draw.random() < 0.3 else None
        source = f"dated AT (VERSION => {past})" if past else "dated"

        def talk(db, event):
            db.execute(f"SET result_reuse = {draw.choice(['on', 'off'])}")
            sums = db.execute(f"SELECT count(*), sum(n) FROM {source} WHERE {condition.format(k=k)}")
            event |= {"answer": plain_rows(sums)[0], "as_of": past or version(db)}

        self.exchange("slice", SPARED, talk, condition=condition, k=k)

    def read_slices(self, draw):
        for condition in SLICES:
            self.read_slice(draw, condition)

    def merge(self, draw):
        """An update whose outcome is unknown is repeated, so that the last try tells the checker of it."""
        request, k, deadline = -next(self.merges), draw.randrange(FLIPS), time.time() + GIVE_UP_S

        def talk(db, event):
            db.execute(f"SET request_id = '{request}'; SET masks = always")
            db.execute(f"UPDATE ranked SET rank = 996 - rank WHERE n % {FLIPS} = {k}")
            db.execute("OPTIMIZE ranked")
            event["answer"] = plain_rows(db.execute("SELECT count(*), count(DISTINCT n), sum(n * rank) FROM ranked"))[0]

        while "error" in self.exchange("merge", SPARED, talk, k=k) and time.time() < deadline:
            pass

    def store_object(self, _):
        content = pa.compress(object_text(self.stored).encode(), "zstd", asbytes=True)
        with contextlib.suppress(OSError):
            put_object(self.cluster, object_url(self.stored).removeprefix("s3://"), content)
            self.stored += 1

    def feed(self, _, coordinator):
        def load(db, event):
            event["count"] = db.execute(FEED).rowcount

        def read(db, event):
            event["answer"] = plain_rows(db.execute(ARRIVALS))

        self.exchange("feed", coordinator, load, stored=self.stored)
        self.exchange("arrivals", SPARED, read)

    def export(self, _):
        number, options = next(self.exports)

        def talk(db, event):
            db.execute(f"COPY (SELECT n - n % 3 AS rest, n % 3 AS part FROM ledger) TO '{LAKE}/{number}/' ({options})")
            exported = version(db)
            db.execute("CREATE TEMP TABLE back (rest BIGINT, part BIGINT)")
            db.execute(f"COPY back FROM '{LAKE}/{number}/{EXPORTS[options]}'")
            (answer,) = plain_rows(db.execute(f"SELECT {MOMENTS} FROM (SELECT rest + part AS n FROM back) a"))
            event |= {"answer": answer, "version": exported}

        self.exchange("export", SPARED, talk, options=options)

    def erase(self, draw):
        job, deadline = next(self.erasures), time.time() + GIVE_UP_S

        def talk(db, event):
            db.execute(f"SET request_id = '{job}'; SET masks = always")
            db.execute(f"DELETE FROM dated WHERE n % {ERASURES} = {event['job']}")

        while (event := self.exchange("erase", draw.choice(STRUCK), talk, job=job)).get("error") in UNKNOWN:
            if time.time() > deadline:
                break
        if "version" in event:
            self.dated_versions.append(event["version"])
            self.masks.update(self.cluster.sql("SELECT mask_key FROM sys.files WHERE masked_rows > 0"))

    def attempt(self, draw, job, shape, *, altered=False, overlaps=False):
        def talk(db, event):
            db.execute(f"SET request_id = '{job}'; BEGIN")
            for step in REQUESTS[shape]:
                result = db.execute(step.format(n=-job if altered else job))
                if step.startswith("SELECT"):
                    event["found"].append(result.fetchone()[0])
                elif step.startswith("INSERT"):
                    event["counts"].append(result.rowcount)
            event["sent_commit"] = True
            self.committing[event["coordinator"]].set()
            db.execute("COMMIT")

        request = {"job": job, "shape": shape, "altered": altered, "overlaps": overlaps}
        return self.exchange("try", draw.choice(STRUCK), talk, **request, counts=[], found=[], sent_commit=False)

    def request(self, draw):
        """Repeats it as the manual says. Then it is sent once more, and once with another row."""
        job, shape, deadline = next(self.jobs), draw.choice(list(REQUESTS)), time.time() + GIVE_UP_S
        in_doubt = False
        while (event := self.attempt(draw, job, shape, overlaps=in_doubt)).get("error") in UNKNOWN:
            in_doubt |= event["sent_commit"]
            if time.time() > deadline:
                break
        if "version" in event:
            self.attempt(draw, job, shape)
            self.attempt(draw, job, shape, altered=True)

    @contextlib.contextmanager
    def fault(self, action, node):
        start = time.time()
        yield
        self.recorder.add(kind="fault", action=action, node=node, start=start, end=time.time())

    def strike_coordinator(self, draw):
        coordinator = draw.choice(STRUCK)
        node = self.cluster.node(f"coordinator-{coordinator}")
        self.committing[coordinator].clear()
        if self.committing[coordinator].wait(5):
            time.sleep(draw.uniform(0, 0.05))
            with self.fault("kill", node.name):
                os.kill(node.pid, signal.SIGKILL)
                wait_until(lambda: has_ended(node.pid), "the coordinator to end")
                self.cluster.start_node(node.name)

    def strike_workers(self, draw):
        midway = f"FROM sys.queries WHERE state = 'running' AND files_total >= {self.files} AND files_counted > 0"
        for action in draw.sample(["kill", "pause", "resize"], 3):
            wait_until(lambda: self.recorder.stopping.is_set() or self.cluster.sql(midway), "a scan under way")
            if self.recorder.stopping.is_set():
                return
            nodes = wait_until(lambda: [node for node in self.cluster.nodes("worker") if node.pid], "a worker")
            node = draw.choice(nodes)
            with contextlib.suppress(ProcessLookupError), self.fault(action, node.name):  # It may have just left.
                if action == "resize":
                    ((size,),) = self.cluster.sql("SELECT size FROM sys.warehouses")
                    self.cluster.sql(f"ALTER WAREHOUSE main SET SIZE = {draw.choice([1, 3]) if size == 2 else 2}")
                elif action == "kill":
                    os.kill(node.pid, signal.SIGKILL)
                else:
                    os.kill(node.pid, signal.SIGSTOP)
                    with contextlib.suppress(TimeoutError):  # It wakes while others repeat its work.
                        wait_until(lambda: self.cluster.sql(f"{midway} AND files_reissued > 0"), "a reissue", 3)
                    time.sleep(draw.choice([0, 0.3, 0.6, 2]))
                    os.kill(node.pid, signal.SIGCONT)
            self.recorder.stopping.wait(draw.uniform(0.5, 2))

    def drive(self, seconds, seed):
        def repeat(number, job, think_s, *arguments):
            draw = Random(f"{seed} {number}")
            while not self.recorder.stopping.wait(think_s):
                job(draw, *arguments)

        clients = [(self.scan, 0.05, ("total", "cursor")), (self.scan, 0.05, SHUFFLES)]
        clients += [(self.ask_in_both_dialects, 0.03)] * 3 + [(self.request, 0.1)] * 3
        clients += [(self.strike_workers, 0), (self.strike_coordinator, 1.5)]
        clients += [(self.read_slices, 0.05), (self.erase, 0.3), (self.merge, 0.5)]
        clients += [(self.export, 0.5), (self.store_object, 0.3), *((self.feed, 0.2, struck) for struck in STRUCK)]
        with ThreadPoolExecutor(len(clients)) as pool:
            tasks = [pool.submit(repeat, number, *client) for number, client in enumerate(clients)]
            try:
                time.sleep(seconds)
                # A busy machine gets less done, so clients and faults go on until each path was met.
                deadline = time.time() + OVERTIME_S
                while time.time() < deadline and lacking(Checker([*self.recorder.events, self.ending()])):
                    time.sleep(1)
            finally:
                self.recorder.stopping.set()
            for task in tasks:
                task.result()

    def finish(self):
        self.scan(Random(0), ["total"])
        self.ask_in_both_dialects(Random(0))
        self.read_slices(Random(0))
        self.feed(Random(0), SPARED)
        self.recorder.add(**self.ending())

    def ending(self):
        named = self.cluster.sql("SELECT DISTINCT request_id::int, version FROM sys.history WHERE request_id <> ''")
        end = {"commits": [row for row in named if row[0] >= FIRST_JOB], "wide": self.files * FILE_ROWS}
        end |= {"erasures": [row for row in named if 0 <= row[0] < FIRST_JOB], "ledger": LEDGER_ROWS}
        with self.cluster.connect(SPARED, row_factory=psycopg.rows.dict_row) as db:
            paths = db.execute(PATHS.format(files=self.files)).fetchone()
        paths["wide merges"] = metrics(self.cluster.node(f"coordinator-{SPARED}")).get("varve_wide_merges_total", 0)
        return {"kind": "end", "paths": paths | {"masks": len(self.masks)}, **end}


def lacking(checker):
    coverage = checker.coverage()
    lacks = [path for path in (*NEEDED, *NEEDED_OF_CLIENTS) if not coverage.get(path)]
    return lacks + ["a fault of a worker"] * all(
        not fault["node"].startswith("worker") for fault in checker.of["fault"]
    )


@contextlib.contextmanager
def prepared_run(folder, files):
    store = {"store_latency_ms": 3, "store_error_rate": 0.002, "copy_from": LAKE, "copy_to": LAKE}
    with Cluster(folder / "cluster", coordinators=3, coordinator_memory="1GB", **store) as cluster:
        run = Run(cluster, Recorder(folder / "record.jsonl"), files)
        run.set_up()
        yield run


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promises.aimed", description=__doc__)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--seed", type=int, default=1, help="decides the choices, not the timing")
    parser.add_argument("--files", type=int, default=16_000, help="each has one row group")
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="varve-promises-"))
    print("Recording in", folder, flush=True)
    with prepared_run(folder, options.files) as run:
        run.drive(options.seconds, options.seed)
        run.finish()
    checker = Checker(run.recorder.events)
    breaches = list(checker.breaches())
    breaches += [("too little happened", path) for path in lacking(checker)]
    print(checker.coverage(), *breaches[:10], f"Breaches: {len(breaches)}", sep="\n")
    if not breaches:
        shutil.rmtree(folder)
    return bool(breaches)


if __name__ == "__main__":
    sys.exit(main())
