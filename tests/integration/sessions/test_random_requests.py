"""Random transactions with request IDs, sent as drivers send them, cut off at any byte and repeated elsewhere.

VARVE_SEED picks other ones.
"""

import contextlib
import itertools
import os
import random
import select
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import psycopg
import pytest
from psycopg import generators, pq
from psycopg.conninfo import conninfo_to_dict

from tests.support.sessions import committed_version, version

CLUSTER_OPTIONS = {"coordinators": 2}
SEED = int(os.environ.get("VARVE_SEED", "1"))
CLIENTS = 3
JOBS = 40
MOST_TRIES = 200


class Cutter:
    """Carries one connection, and breaks it once the client has sent `budget` more bytes."""

    def __init__(self, dsn):
        target = conninfo_to_dict(dsn)
        self.budget = float("inf")
        self.sent = 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.thread = threading.Thread(target=self.carry, args=[(target["host"], int(target["port"]))], daemon=True)
        self.thread.start()

    def carry(self, target):
        with self.listener, self.listener.accept()[0] as client, socket.create_connection(target) as server:
            for end in (client, server):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with contextlib.suppress(ConnectionError):
                while self.sent < self.budget:
                    source = select.select([client, server], [], [])[0][0]
                    if not (
                        data := source.recv(65536 if source is server else int(min(65536, self.budget - self.sent)))
                    ):
                        return
                    self.sent += len(data) if source is client else 0
                    (server if source is client else client).sendall(data)


@dataclass
class Step:
    text: str  # With %s for the value.
    value: int | None = None
    rows: list | None = None  # What a query must give.

    def plain(self):
        return self.text if self.value is None else self.text % self.value

    def parameters(self):
        return None if self.value is None else [self.value]

    def numbered(self):
        return self.text.replace("%s", "$1").encode()

    def encoded(self):
        return [str(value).encode() for value in self.parameters() or []]


def steps_of(shape, job, amount):
    """Each adds one row to the ledger, but for the last shape."""
    book = Step(f"INSERT INTO ledger VALUES ({job}, %s)", amount)

    def staged(kind):
        return [
            Step(f"CREATE {kind} TABLE s{job} (amount INT)"),
            Step(f"INSERT INTO s{job} VALUES (%s)", amount),
            Step(f"SELECT amount FROM s{job}", rows=[(amount,)]),
            Step(f"INSERT INTO ledger SELECT {job}, amount FROM s{job}"),
        ]

    return {
        "plain": [book],
        "counted": [Step("UPDATE total SET amount = amount + %s", amount), book],
        "checked": [book, Step(f"SELECT amount FROM ledger WHERE job = {job}", rows=[(amount,)])],
        "staged": [*staged(""), Step(f"DROP TABLE s{job}")],
        "temporary": staged("TEMP"),
        "consuming": [
            Step("SELECT count(*) FROM total", rows=[(1,)]),
            Step(f"INSERT INTO ledger SELECT {job}, n * %s FROM in{job}", amount),
            Step(f"DROP TABLE in{job}"),
        ],
        "idle": [Step(f"DROP TABLE IF EXISTS never{amount}")],
    }[shape]


def check(step, cursor):
    assert step.rows is None or cursor.fetchall() == step.rows


def one_message(db, name, steps):
    db.execute("; ".join([f"SET request_id = '{name}'", *(step.plain() for step in steps), "RESET request_id"]))


def one_by_one(db, name, steps):
    db.execute(f"SET request_id = '{name}'")
    with db.transaction():
        for step in steps:
            check(step, db.execute(step.plain()))


def bound_under_savepoints(db, name, steps):
    with db.transaction():
        db.execute(f"SET LOCAL request_id = '{name}'")
        for step in steps:
            with db.transaction():
                check(step, db.execute(step.text, step.parameters()))


def require_success(result):
    if result.status == pq.ExecStatus.FATAL_ERROR:
        raise psycopg.errors.error_from_result(result)


def check_result(step, result):
    require_success(result)
    assert step.rows is None or [(int(result.get_value(row, 0)),) for row in range(result.ntuples)] == step.rows


def pipelined(db, name, steps):
    """Through libpq, since psycopg's pipeline can hide an error that comes at the Sync."""

    def receive():
        while (result := db.wait(generators.fetch(db.pgconn))) is None:
            if db.closed:
                raise psycopg.OperationalError("the connection is broken")
        return result

    db.execute(f"SET request_id = '{name}'")
    db.pgconn.enter_pipeline_mode()
    for step in steps:
        db.pgconn.send_query_params(step.numbered(), step.encoded())
        db.wait(generators.send(db.pgconn))
    db.pgconn.pipeline_sync()
    db.wait(generators.send(db.pgconn))
    for step in steps:
        check_result(step, receive())
    while (result := receive()).status != pq.ExecStatus.PIPELINE_SYNC:
        require_success(result)


def described(db, name, steps):
    def exchange(send, *arguments):
        send(b"", *arguments)  # The calls that also wait would keep the cutter's thread from running.
        result, *_ = db.wait(generators.execute(db.pgconn))
        require_success(result)
        return result

    db.execute(f"SET request_id = '{name}'; BEGIN")
    for step in steps:
        exchange(db.pgconn.send_prepare, step.numbered())
        exchange(db.pgconn.send_describe_prepared)
        check_result(step, exchange(db.pgconn.send_query_prepared, step.encoded()))
    db.execute("COMMIT")


FORMS = [one_message, one_by_one, bound_under_savepoints, pipelined, described]
SHAPES = ["plain", "counted", "checked", "staged", "temporary", "consuming", "idle"]


def attempt(dsn, send, budget, may_be_stopped):
    """Gives the version, or None if it is to be repeated, and how many bytes a whole try has."""
    cutter = Cutter(dsn)
    with contextlib.closing(psycopg.connect(dsn, port=cutter.port, sslmode="disable", autocommit=True)) as db:
        logged_in = cutter.sent
        if budget:
            cutter.budget = logged_in + budget
        try:
            send(db)
            return version(db), cutter.sent - logged_in
        except psycopg.Error as error:
            if may_be_stopped and (made := committed_version(error)):
                return made, 0
            if not (budget and cutter.sent >= cutter.budget) and error.sqlstate != "40001":
                raise
            return None, 0


def run_job(cluster, chance, job, sizes):
    shape, form, amount = chance.choice(SHAPES), chance.choice(FORMS), chance.randrange(100, 1000)
    if shape == "consuming":
        cluster.sql(f"CREATE TABLE in{job} AS SELECT 1 AS n")
    tries = itertools.count()

    def send(budget=None, value=amount):
        steps = steps_of(shape, job, value)
        needs_effects = any(step.rows for step in steps[1:])
        may_be_stopped = needs_effects and next(tries) > 0
        dsn = chance.choice(cluster.dsns)
        made, size = attempt(dsn, lambda db: form(db, f"job-{job}", steps), budget, may_be_stopped)
        sizes[shape, form] = size or sizes.get((shape, form), 200)
        return made

    def cut():
        """Half of the cuts come right after the last byte, which leaves the outcome open."""
        size = sizes.get((shape, form), 200)
        return send(chance.choice([size, chance.randint(1, size)]))

    versions = [cut() for _ in range(chance.randrange(3))]
    versions.append(next(made for _ in range(MOST_TRIES) if (made := send())))
    versions += [cut(), send()]
    assert versions[-1], f"the repeat of job {job}, {shape} and {form.__name__}, met a conflict"
    assert set(versions) - {None} == {versions[-1]}, (job, shape, form.__name__)
    if chance.random() < 0.3:
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            send(value=amount + 1)
    return job, shape, amount, versions[-1]


def test_each_request_commits_exactly_once(cluster):
    cluster.sql("CREATE TABLE ledger (job INT, amount INT); CREATE TABLE total AS SELECT 0 AS amount")

    def run_client(client):
        chance, sizes = random.Random(f"{SEED} {client}"), {}
        return [run_job(cluster, chance, 1000 * (client + 1) + job, sizes) for job in range(JOBS)]

    with ThreadPoolExecutor(CLIENTS) as pool:
        jobs = [job for jobs in pool.map(run_client, range(CLIENTS)) for job in jobs]
    assert cluster.sql("FROM ledger ORDER BY job") == [
        (job, amount) for job, shape, amount, _ in jobs if shape != "idle"
    ]
    assert cluster.sql("FROM total") == [(sum(amount for _, shape, amount, _ in jobs if shape == "counted"),)]
    recorded = cluster.sql("SELECT DISTINCT request_id, version FROM sys.history WHERE request_id <> '' ORDER BY 1")
    assert recorded == [(f"job-{job}", made) for job, _, _, made in jobs]
    assert cluster.sql("SELECT table_name FROM sys.tables WHERE table_name NOT LIKE 'pg_temp%%' ORDER BY 1") == [
        ("ledger",),
        ("total",),
    ]
