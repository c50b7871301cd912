"""Concurrent clients write at random while files are compacted and collected, and nodes are killed and paused.

sys.history then tells the order of the commits. Replayed in that order on a simple model, they must give what was read
during the run, and what every retained version holds afterwards. A seed fixes each client's choices, not their timing.
"""

import collections
import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support import table_model as m
from tests.support.clone_rule import REFUSAL as CHANGED_CLONE
from tests.support.sessions import version

TABLES = ["a", "b", "c"]
COLUMNS = ["x", "y", "z"]
TYPES = {23: "INTEGER", 20: "BIGINT"}
WRITERS, LEAST_WRITES_EACH, LEASE_S = 4, 150, 2
# What a statement may be told when another has changed its table.
REFUSALS = {"40001", "42P01", "42P07", "42701", "42703", "23502"}
COLLECTED = {"72000", "58P01"}
FAULT_ERRORS = {None, "40003", "57P01", "57P03"}  # None: the connection was lost.
COUNT_MASKS = "SELECT count(mask_key) FROM sys.files"


def read(connection, table, at):
    """The table's content as the model gives it, or the SQLSTATE if there is none to read."""
    try:
        cursor = connection.execute(f"SELECT *, {m.LOADED} FROM {table} AT (VERSION => {at})")
    except psycopg.Error as error:
        if error.sqlstate not in ("42P01", "72000"):
            raise
        return error.sqlstate
    return [(column.name, TYPES[column.type_code]) for column in cursor.description], collections.Counter(cursor)


@contextlib.contextmanager
def tolerating(codes):
    try:
        yield
    except psycopg.Error as error:
        if error.sqlstate not in codes:
            raise
        time.sleep(0.05)


class LostPins:
    """A statement may find its version collected only if its lease was closed and that version has left retention."""

    def __init__(self):
        self.losses = []
        self.pauses = collections.defaultdict(list)  # By node: from when to when.

    @contextlib.contextmanager
    def noting(self, coordinator, tables, *, past=(), present=True):
        """Around statements that read `tables` at the versions `past`, and at their own if `present`."""
        began = time.time()
        try:
            yield
        except psycopg.Error as error:
            if error.sqlstate not in COLLECTED:
                raise
            self.losses.append((error, f"coordinator-{coordinator}", began, time.time(), tables, past, present))

    def check(self, model, replaced_at):
        """`replaced_at` has the time at which each version but the last was followed by the next."""
        for error, node, began, ended, tables, past, present in self.losses:
            paused = max((min(ended, end) - max(began, start) for start, end in self.pauses[node]), default=0)
            assert paused > LEASE_S, f"{node} was not paused for a lease, yet: {error}"
            # A commit is stamped before it is confirmed, so a statement can still get the version that it replaces.
            own = [at for at, moment in enumerate(replaced_at) if present and moment > began - LEASE_S]
            aged = [at for at in [*past, *own] if at < model.version and replaced_at[at] < ended - m.FLEETING_S]
            used = [model.versions[at].get(name) for at in aged for name in tables]
            assert any(table and table.fleeting for table in used), f"{tables} stayed in retention, yet: {error}"


class Client:
    def __init__(self, cluster, seed, number, expected_errors, pins):
        self.cluster, self.number, self.expected_errors, self.pins = cluster, number, expected_errors, pins
        self.random = random.Random(f"{seed} {number}")
        self.keys = itertools.count(number, WRITERS)
        self.last_key = number
        self.writes = {}  # By request ID: the statements, and the version or error that they got.
        self.reads = []
        self.refused_clones = []  # Each has the statements, the version before them, and the time of the refusal.

    def run(self, faults):
        while len(self.writes) < LEAST_WRITES_EACH or not faults.done():
            coordinator = self.random.randrange(2)
            with tolerating(self.expected_errors), self.cluster.connect(coordinator) as connection:
                for step in [self.read, self.write] * 10:
                    step(connection, coordinator)
        return self

    def past(self, connection):
        return max(version(connection) - self.random.choice([0, 1, 3, 10, 40]), 0)

    def read(self, connection, coordinator):
        connection.execute("SELECT 1")
        table, at = self.random.choice(TABLES), self.past(connection)
        with self.pins.noting(coordinator, [table], past=[at], present=False):
            self.reads.append((table, at, read(connection, table, at)))

    def write(self, connection, coordinator):
        count = self.random.choice([1, 1, 1, 2, 3])
        tables = self.random.choices(TABLES, k=count)
        with self.pins.noting(coordinator, TABLES):  # Listing columns reads every table.
            statements = [self.draw(connection, name, alone=count == 1) for name in tables]
            tables += [statement.source for statement in statements if isinstance(statement, m.Clone)]
            past = [statement.version for statement in statements if isinstance(statement, m.Clone | m.Restore)]
            with self.pins.noting(coordinator, tables, past=past):
                self.commit(connection, statements)

    def commit(self, connection, statements):
        request = f"{self.number}-{len(self.writes)}"
        self.writes[request] = (statements, None)
        before = version(connection)
        try:
            connection.execute(f"SET masks = {'never' if len(self.writes) % 3 == 0 else 'always'}")
            connection.execute(f"SET request_id = '{request}'")
            with connection.transaction() if len(statements) > 1 else contextlib.nullcontext():
                for statement in statements:
                    connection.execute(statement.sql())
            self.writes[request] = (statements, version(connection))
        except psycopg.Error as error:
            if CHANGED_CLONE in str(error):
                self.refused_clones.append((statements, before, time.time()))
            is_refusal = error.sqlstate in REFUSALS or CHANGED_CLONE in str(error)
            if is_refusal or error.sqlstate in COLLECTED:
                self.writes[request] = (statements, error.sqlstate)
            names_the_past = any(isinstance(statement, m.Clone | m.Restore | m.Undrop) for statement in statements)
            if not is_refusal and not (error.sqlstate == "72000" and names_the_past):
                raise

    def new_keys(self, count):
        keys = list(itertools.islice(self.keys, count))
        self.last_key = keys[-1]
        return keys

    def draw(self, connection, table, alone):
        pick, chance = self.random.choice, self.random.random()
        query = "SELECT column_name FROM information_schema.columns WHERE table_name = %s"
        columns = [name for (name,) in connection.execute(query, [table])]
        if not columns:
            clone = m.Clone(table, pick(TABLES), self.past(connection))
            return pick([m.Create(table, chance < 0.4), clone, m.Undrop(table) if alone else clone])
        if chance < 0.35:
            filled = [name for name in columns[1:] if self.random.random() < 0.8]
            rows = [{"k": key} | {name: self.random.randrange(9) for name in filled} for key in self.new_keys(4)]
            return m.Insert(table, rows)
        column, other = pick(columns[1:] or COLUMNS), pick([name for name in COLUMNS if name not in columns] or COLUMNS)
        if chance < 0.65:
            loaded, key = self.past(connection), self.random.randrange(self.last_key + 1)
            own_old_key = self.last_key - WRITERS * self.random.randrange(self.last_key // WRITERS % 12 + 1)
            return pick(
                [
                    m.Delete(table, "k", key, key + 20),
                    m.Delete(table, column, 3, 3),
                    m.Delete(table, m.LOADED, loaded - 2, loaded),
                    m.Update(table, column, self.random.randrange(3)),
                    m.Merge(table, column, sorted({own_old_key, *self.new_keys(1)})),
                ]
            )
        if chance < 0.85:
            changes = [m.DropColumn(table, column), m.RenameColumn(table, column, other), m.SetNotNull(table, column)]
            return pick([*changes, m.Widen(table, pick(columns)), *[m.AddColumn(table, other)] * 3])
        restore = m.Restore(table, self.past(connection))
        return pick(
            [restore, restore, restore, m.Drop(table), m.Drop(table), m.Truncate(table), m.Rename(table, pick(TABLES))]
        )


def keep_compacting(cluster, expected_errors, pins, done):
    """Far more often than the background would, so that writes run into it."""
    for table in itertools.cycle(TABLES):
        if done.wait(0.03):
            return
        with tolerating({"42P01", *expected_errors}), pins.noting(0, [table]):
            cluster.sql(f"OPTIMIZE {table}")


def follow(cluster, expected_errors, pins, done):
    """Reads each version as soon as it exists, and looks for a mask, because many will have expired by the end."""
    reads, at, masked = [], 0, 0
    for coordinator in itertools.cycle(range(2)):
        if done.wait(0.01):
            break
        with tolerating(expected_errors), cluster.connect(coordinator) as connection:
            connection.execute("SELECT 1")
            while at <= version(connection):
                for table in TABLES:
                    with pins.noting(coordinator, [table], past=[at], present=False):
                        reads.append((table, at, read(connection, table, at)))
                with tolerating(COLLECTED):
                    masked = masked or connection.execute(COUNT_MASKS).fetchone()[0]
                at += 1
    return reads, masked


def inject_faults(cluster, seed, pauses):
    """Kills and pauses every node but the store, and the coordinators more often: once for longer than a lease."""
    chosen = random.Random(seed)
    nodes = [node.name for node in cluster.nodes() if node.role != "store"]
    coordinators = [node.name for node in cluster.nodes("coordinator")]
    faults = [(name, kills, chosen.uniform(0.1, 1)) for name in nodes + coordinators for kills in (True, False)]
    faults += [(name, False, LEASE_S + 1) for name in coordinators]
    for name, kills, seconds in chosen.sample(faults, len(faults)):
        time.sleep(chosen.uniform(0.1, 0.5))
        began = time.time()
        (cluster.kill if kills else cluster.pause)(name)
        time.sleep(seconds)
        (cluster.start_node if kills else cluster.resume)(name)
        if not kills:
            pauses[name].append((began, time.time()))


def is_lasting(cluster, table, at):
    with cluster.connect(options=f"-c as_of={at}") as connection, tolerating({"72000"}):
        return (table, "1d") in connection.execute("SELECT table_name, retention FROM sys.tables").fetchall()
    return False


def count_masked_files(cluster, at):
    with cluster.connect(options=f"-c as_of={at}") as connection, tolerating({"72000"}):
        return connection.execute(COUNT_MASKS).fetchone()[0]
    return 0


def replay(cluster, writes):
    """The model of every version, given what sys.history says was committed."""
    model, committed = m.Model(), {}
    columns = "version, min(request_id), min(operation), epoch(min(committed_at))"
    for number, request, operation, moment in cluster.sql(f"SELECT {columns} FROM sys.history GROUP BY 1 ORDER BY 1"):
        model.times[number] = moment
        assert number == model.version + 1
        assert request or operation in ("OPTIMIZE", "COMPACT")
        assert request not in committed, f"{request} was committed twice"
        if request:
            committed[request] = number
            if isinstance(first := writes[request][0][0], m.Undrop):
                first.gave_lasting = is_lasting(cluster, first.table, number)
        model.commit(writes[request][0] if request else [])
    for request, (statements, outcome) in writes.items():
        if request in committed:
            assert outcome in (None, committed[request]), f"{statements} got {outcome}, but made {committed[request]}"
        elif isinstance(outcome, int):
            trial = model.at(outcome)
            trial.commit(statements)
            assert trial.tables == model.versions[outcome], f"{statements} was acknowledged, but made no version"
    return model, [writes[request][0] for request in committed]


def add_later_compactions(cluster, model):
    """The background may have replaced the model's last version since the replay, so that it could expire."""
    query = f"SELECT DISTINCT version, operation FROM sys.history WHERE version > {model.version} ORDER BY 1"
    for number, operation in cluster.sql(query):
        assert (number, operation) in ((model.version + 1, "COMPACT"), (model.version + 1, "OPTIMIZE"))
        model.commit([])


def check(model, table, at, found):
    expected = model.versions[at].get(table)
    if found == "72000":
        assert expected and expected.fleeting and at < model.version, f"{table} at {at} expired"
    else:
        assert found == (expected.content() if expected else "42P01"), f"{table} at {at}"


@pytest.mark.parametrize(("seed", "faulty"), [(1, False), (2, True)])
def test_every_version_matches_the_model(make_cluster, seed, faulty):
    cluster = make_cluster(coordinators=2, gc_interval="300ms", lease_timeout=f"{LEASE_S}s", store_latency_ms=2)
    done, errors, pins = threading.Event(), FAULT_ERRORS if faulty else set(), LostPins()
    with ThreadPoolExecutor(WRITERS + 3) as pool:
        follower = pool.submit(follow, cluster, errors, pins, done)
        compactor = pool.submit(keep_compacting, cluster, errors, pins, done)
        faults = pool.submit(inject_faults if faulty else lambda *_: None, cluster, seed, pins.pauses)
        try:
            clients = list(pool.map(lambda n: Client(cluster, seed, n, errors, pins).run(faults), range(WRITERS)))
        finally:
            done.set()
    compactor.result()
    faults.result()

    cluster.empty_caches()
    model, commits = replay(cluster, {request: write for client in clients for request, write in client.writes.items()})
    reads, masked = follower.result()
    reads += [seen for client in clients for seen in client.reads]
    with cluster.connect() as connection:
        reads += [(name, at, read(connection, name, at)) for at in range(model.version + 1) for name in TABLES]
    masked += sum(count_masked_files(cluster, at) for at in range(0, model.version, 5))
    add_later_compactions(cluster, model)
    for table, at, found in reads:
        check(model, table, at, found)
    for statements, before, moment in (refused for client in clients for refused in client.refused_clones):
        met = [before, *(at for at, committed in model.times.items() if at > before and committed <= moment)]
        assert any(model.may_refuse_clone(at, statements) for at in met), f"{statements} publishes no changed clone"
    times = cluster.sql("SELECT epoch(min(committed_at)) FROM sys.history GROUP BY version ORDER BY version")
    pins.check(model, [moment for (moment,) in times[: model.version]])

    seen = collections.Counter(type(statement).__name__ for statements in commits for statement in statements)
    seen["compaction"] = model.version - len(commits)
    seen["expired"] = sum(found == "72000" for _, _, found in reads)
    seen["masked"] = masked
    seen["changed clone"] = sum(len(client.refused_clones) for client in clients)
    seen["caught up"] = cluster.node("coordinator-0").log().count("has caught up")
    seen["lost pin"] = len(pins.losses)
    seen["unknown outcome"] = sum(outcome is None for client in clients for _, outcome in client.writes.values())
    print(f"{model.version} versions, {len(reads)} reads: {dict(seen)}")
    assert all(seen[kind] for kind in ("Insert", "Delete", "AddColumn", "Restore", "compaction", "masked")), seen
