"""Random histories around a table t that a job feeds with ONLY_NEW.

Each object has one row of its own, so the rows show what was doubled or left out. The model knows which record a table
has, as the manual tells it, and nothing of when a load is in doubt.
"""

import contextlib
import copy
import itertools
import random
from collections import Counter
from dataclasses import dataclass, field

import psycopg

from tests.support.clone_rule import REFUSAL, CloneRule
from tests.support.s3 import put_object
from tests.support.sessions import version

NAMES = ["t", "t", "t", "u", "v"]


@dataclass(eq=False)
class Table:
    record: frozenset = frozenset()
    was_t: bool = False
    past: list = field(default_factory=list)  # Its version, name and record after each commit.


class RolledBackError(Exception):
    """The transaction would have put a changed clone in the place of its changed source."""


class FeedHistory:
    TRANSACTIONAL = ("tables", "exports", "ever_recorded")

    def __init__(self, cluster, db, seed):
        self.cluster, self.db, self.random, self.folder = cluster, db, random.Random(seed), f"lake/history{seed}"
        self.tables, self.objects, self.exports, self.ever_recorded = {}, {}, [], set()
        self.statements, self.outcomes, self.numbers = [], Counter(), itertools.count()
        self.clones = CloneRule()
        self.run(f"CREATE SCHEMA history{seed}; SET search_path = history{seed}")

    def steps(self):
        steps = [self.feed] * 5 + [self.rename, self.create, self.load_export] * 2
        steps += [self.copy, self.insert, self.export, self.swap, self.restore, self.clone, self.remove, self.mark]
        return steps

    def play(self, transactions):
        self.create("t")
        self.commit()
        for _ in range(transactions):
            with contextlib.suppress(RolledBackError):
                self.run("BEGIN")
                for step in self.random.choices(self.steps(), k=self.random.choice([1, 1, 1, 5])):
                    name = self.random.choice(NAMES)
                    (step if name in self.tables else self.random.choice([self.create, self.copy]))(name)
                self.commit()
        for name in sorted(self.tables):
            self.try_to_double(name)

    def commit(self):
        try:
            self.run("COMMIT")
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            self.check(REFUSAL in str(error), "nothing else is refused at its commit")
            self.check(self.clones.is_allowed, "only a changed clone is refused its changed source's place")
            self.clones.roll_back()
            vars(self).update(copy.deepcopy(self.committed))
            raise RolledBackError from error
        for name, table in self.tables.items():
            table.past.append((version(self.db), name, table.record))
        self.committed = copy.deepcopy({part: getattr(self, part) for part in self.TRANSACTIONAL})

    def run(self, statement):
        self.statements.append(statement)
        self.clones.follow(statement, self.db.execute(statement).rowcount)
        if statement == "ROLLBACK":
            self.clones.roll_back()
        elif self.db.info.transaction_status == psycopg.pq.TransactionStatus.IDLE:
            self.check(not self.clones.is_due, "no changed clone takes its changed source's place")
            self.clones.commit(version(self.db))

    def check(self, holds, promise):
        assert holds, ";\n".join([*self.statements, f"-- {promise}"])

    def rows(self, name):
        return Counter(n for (n,) in self.db.execute(f"SELECT n FROM {name}"))

    def any_table(self):
        return self.random.choice(sorted(self.tables))

    def place(self, name, table):
        table.was_t |= name == "t"
        self.tables[name] = table

    def replace(self, name, definition, record):
        self.run(f"CREATE OR REPLACE TABLE {name} {definition}")
        self.place(name, Table(record, name in self.tables and self.tables[name].was_t))

    def create(self, name):
        self.replace(name, "(n INT)", frozenset())

    def copy(self, name):
        self.replace(name, f"AS FROM {self.any_table()}", self.tables.get(name, Table()).record)

    def clone(self, name):
        source = self.any_table()
        self.replace(name, f"CLONE {source}", self.tables[source].record)

    def insert(self, name):
        self.run(f"INSERT INTO {name} SELECT n FROM {self.any_table()} EXCEPT SELECT n FROM {name}")

    def remove(self, name):
        self.run(self.random.choice([f"TRUNCATE {name}", f"DELETE FROM {name} WHERE n % 2 = 0"]))

    def rename(self, name):
        new_name = self.random.choice([other for other in NAMES if other != name])
        self.run(f"DROP TABLE IF EXISTS {new_name}; ALTER TABLE {name} RENAME TO {new_name}")
        self.place(new_name, self.tables.pop(name))

    def swap(self, name):
        other = self.any_table()
        for old, new in [(name, "spare"), (other, name), ("spare", other)]:
            if old != new:
                self.run(f"ALTER TABLE {old} RENAME TO {new}")
                self.place(new, self.tables.pop(old))

    def restore(self, name):
        table = self.tables[name]
        if past := [state for state in table.past if state[1] == name]:
            at, _, table.record = self.random.choice(past)
            self.run(f"RESTORE TABLE {name} TO VERSION {at}")

    def export(self, name):
        self.exports.append((f"s3://{self.folder}/out/{len(self.statements)}.csv", self.rows(name)))
        self.run(f"COPY {name} TO '{self.exports[-1][0]}'")

    def load_export(self, name):
        if not self.exports:
            self.export(self.any_table())
        url, rows = self.random.choice(self.exports[-2:])
        # ONLY_NEW knows objects and not rows, so it cannot keep an export from the table that still has them.
        if self.rows(name) & rows or self.random.random() < 0.5:
            self.run(f"COPY {name} FROM '{url}'")
        else:
            self.try_only_new(name, url)

    def note(self, name, numbers):
        self.tables[name].record |= numbers
        self.ever_recorded |= numbers

    def mark(self, name):
        for number in sorted(self.rows(name).keys() - self.tables[name].record)[:3]:
            self.run(f"COPY {name} FROM 's3://{self.objects[number]}' (MARK_LOADED)")
            self.note(name, {number})

    def try_only_new(self, name, url):
        self.run("SAVEPOINT load")
        try:
            self.run(f"COPY {name} FROM '{url}' (ONLY_NEW)")
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            self.check("MARK_LOADED" in str(error) and "RELOAD" in str(error), "both remedies are named")
            self.run("ROLLBACK TO load")
            return False
        return True

    def deliver(self):
        number = next(self.numbers)
        self.objects[number] = f"{self.folder}/in/{self.random.choice(['east', 'west'])}/{number}.csv"
        put_object(self.cluster, self.objects[number], f"n\n{number}\n".encode())
        return number

    def may_refuse(self, name, new):
        return bool(new & self.ever_recorded)

    def feed(self, name):
        if not self.tables[name].was_t:
            return
        self.deliver()
        key = self.random.choice(list(self.objects.values())[-4:])
        prefix = key.rsplit("/", self.random.randrange(3))[0]
        new = {n for n, other in self.objects.items() if other.startswith(prefix)} - self.tables[name].record
        before, is_reload = self.rows(name), bool(new & self.ever_recorded)
        url = f"s3://{key}" if prefix == key else f"s3://{prefix}/**"
        if not self.try_only_new(name, url):
            self.check(self.may_refuse(name, new), "objects of which the table can have no copy are loaded")
            self.outcomes["refused"] += 1
            if new & before.keys() or self.random.random() < 0.5:
                return
            self.run(f"COPY {name} FROM '{url}' (ONLY_NEW, RELOAD)")
            self.outcomes["reloaded when told"] += 1
        self.check(self.rows(name) == before + Counter(new), "each unrecorded object is loaded once")
        self.check(name != "t" or not new & before.keys(), "no row is doubled")
        self.note(name, new)
        self.outcomes["reloaded beside rows" if is_reload and before else "loaded"] += 1

    def try_to_double(self, name):
        self.run("BEGIN" if name == "t" else f"BEGIN; DROP TABLE IF EXISTS t; ALTER TABLE {name} RENAME TO t")
        for number in sorted(self.rows("t").keys() - self.tables[name].record):
            self.check(not self.try_only_new("t", f"s3://{self.objects[number]}"), "no row is doubled")
        self.run("ROLLBACK")
