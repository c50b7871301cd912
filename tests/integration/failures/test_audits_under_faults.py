"""Clones are published and tags are made and dropped, beside a feed and while nodes are killed. The clients record what
they send and get, and each repeats a write under its request_id until it knows the outcome."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from tests.faults.checker import EXCUSED_BY_FAULTS, EXCUSED_IN_COMMITS
from tests.faults.client import Client
from tests.faults.record import Recorder, read_record
from tests.support.cluster import wait_until

KEPT_TAGS = 3
PATIENCE_S = 180
# Each is killed while a statement that begins so is under way, or just after it.
KILLS = [
    *itertools.product(["coordinator", "meta-0", "worker-main-0"], ["ALTER TABLE", "CREATE TAG"]),
    ("coordinator", "DROP TAG"),
    ("all", "ALTER TABLE"),
]


class Auditors:
    """Repair n raises the amounts of batch 0 to n, and adds batch -n. The feed adds the batches from 1 on."""

    def __init__(self, cluster, record):
        recorder = Recorder(record)
        self.feeder = Client("feeder", cluster.dsns, recorder, random.Random(1))
        self.repairer = Client("repairer", cluster.dsns, recorder, random.Random(2))
        self.stopping = Event()
        self.batches = self.repairs = 0

    def until_ok(self, client, *statements, **fields):
        def body(entry):
            entry["rows"] = [client.execute(statement) for statement in statements][-1]

        deadline = time.monotonic() + PATIENCE_S
        while (entry := client.run("audit", body, **fields))["outcome"] != "ok":
            assert entry["sqlstate"] in (None, *EXCUSED_BY_FAULTS, *EXCUSED_IN_COMMITS), entry
            assert time.monotonic() < deadline, entry
            time.sleep(0.1)

    def write(self, client, statement):
        self.until_ok(client, f"SET request_id = '{statement}'", statement)

    def read(self, source, repair):
        query = f"SELECT batch, count(*), sum(amount)::INT FROM {source} GROUP BY ALL ORDER BY ALL"
        self.until_ok(self.repairer, "SET result_reuse = off", query, repair=repair)

    def feed(self):
        while not self.stopping.wait(0.1):
            self.write(self.feeder, f"INSERT INTO sales VALUES ({self.batches + 1}, 0)")
            self.batches += 1

    def repair(self):
        while not self.stopping.is_set():
            n = self.repairs + 1
            for statement in [
                f"CREATE TABLE fix{n} CLONE sales",
                f"UPDATE fix{n} SET amount = amount + 1 WHERE batch = 0",
                f"INSERT INTO fix{n} VALUES (-{n}, 0)",
                f"ALTER TABLE sales PUBLISH fix{n}",
                f"DROP TABLE fix{n}",
                f"CREATE TAG repair{n}",
                *([f"DROP TAG repair{n - KEPT_TAGS}"] if n > KEPT_TAGS else []),
            ]:
                self.write(self.repairer, statement)
            for table in (f"fix{n}", "sales"):
                self.until_ok(self.repairer, f"VACUUM {table} RETAIN 0 HOURS")
            for kept in range(max(1, n - KEPT_TAGS + 1), n + 1):
                self.read(f"sales AT (TAG => 'repair{kept}')", kept)
            self.repairs = n


def kill(cluster, victim, entry):
    if victim == "all":
        cluster.kill_all()
        cluster.up()
    elif victim.startswith("worker"):
        cluster.kill(victim)
    else:
        name = f"coordinator-{entry['coordinator']}" if victim == "coordinator" else victim
        cluster.kill(name)
        cluster.start_node(name)


def expected(repairs, batches):
    return [[batch, 100, 100 * repairs] if batch == 0 else [batch, 1, 0] for batch in range(-repairs, batches + 1)]


def test_each_repair_counts_once_and_each_tag_stays_whole(make_cluster, tmp_path):
    cluster = make_cluster(workers=2, coordinators=2, gc_interval="1s", lease_timeout="5s")
    cluster.sql("CREATE TABLE sales AS SELECT 0 AS batch, 0 AS amount FROM range(100)")
    auditors, delays = Auditors(cluster, tmp_path / "record"), random.Random(3)
    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(auditors.feed), pool.submit(auditors.repair)]
        try:
            for victim, start in KILLS:
                while not any(client.done() for client in clients):
                    entry = auditors.repairer.in_flight
                    if entry and any(sent.startswith(start) for sent in entry["sent"]):
                        time.sleep(delays.uniform(0, 0.03 if start == "ALTER TABLE" else 0.003))
                        kill(cluster, victim, entry)
                        break
                    time.sleep(0.0005)
                goal = auditors.repairs + 1
                has_gone_on = lambda goal=goal: auditors.repairs >= goal or any(client.done() for client in clients)  # noqa: E731
                wait_until(has_gone_on, "another repair", PATIENCE_S)
        finally:
            auditors.stopping.set()
        for client in clients:
            client.result()
    auditors.read("sales", auditors.repairs)

    *tagged, last = (entry for entry in read_record(tmp_path / "record") if "repair" in entry and "rows" in entry)
    assert last["rows"] == expected(auditors.repairs, auditors.batches)
    first_reads = {}
    for read in tagged:
        assert read["rows"] == expected(read["repair"], read["rows"][-1][0]), read
        assert read["rows"] == first_reads.setdefault(read["repair"], read["rows"]), read
    assert len(first_reads) == auditors.repairs >= len(KILLS)
