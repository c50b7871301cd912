"""Random repairs on clones of one table, which is meanwhile corrected, loaded, rebuilt, restored and published to.

Each row of the model has an identity that the database never sees. So the model knows which rows each side has changed,
and what a publication must leave, without comparing any values. Values come from a small range, so many rows are equal.
"""

import copy
import itertools
import random
import re
from collections import Counter
from dataclasses import dataclass, field

from tests.support.s3 import put_object


@dataclass
class Side:
    name: str
    columns: dict  # Each column's identity, by its name.
    rows: dict = field(default_factory=dict)  # By identity, each with its values by the columns' identities.
    record: set = field(default_factory=set)
    # The rest tells what it has done since the clone was made.
    touched: set = field(default_factory=set)
    grazed: set = field(default_factory=set)  # An update has matched these rows, and changed nothing on balance.
    written: set = field(default_factory=set)  # It has updated these columns in rows that the table had then.
    loaded: set = field(default_factory=set)
    updates: list = field(default_factory=list)  # Each has its rows before and after, and whether it masked them.
    brought: list = field(default_factory=list)  # Another clone's publication has added these rows.
    has_published_updates: bool = False  # A publication does not say which columns they assigned.
    is_altered: bool = False
    base_columns: set = field(default_factory=set)

    @property
    def has_dropped(self):
        return not self.base_columns <= set(self.columns.values())

    def begin(self, name):
        """Gives a copy that has done nothing yet."""
        return Side(
            name, *copy.deepcopy((self.columns, self.rows, self.record)), base_columns=set(self.columns.values())
        )

    def content(self):
        return Counter(tuple(row.get(column) for column in self.columns.values()) for row in self.rows.values())

    def has_shifted(self, columns, masked_too):
        """Whether one update gave a row values that another of its rows had before."""
        for before, after, masked in self.updates:
            old, new = ({tuple(map(row.get, columns or row)) for row in rows} for rows in (before, after))
            if old & new and (masked_too or not masked):
                return True
        return False


class RepairHistory:
    def __init__(self, cluster, seed, run, notices=None):
        """`run` sends a statement, and gives its rows or the SQLSTATE of its refusal. It may add to `notices`."""
        self.cluster, self.random, self.send, self.folder = cluster, random.Random(seed), run, f"lake/repairs{seed}"
        self.numbers, self.statements, self.outcomes = itertools.count(), [], Counter()
        self.objects, self.lapsed, self.base_rows = {}, set(), set()
        self.notices, self.load_of = notices, {}
        self.table = Side("sales", {name: next(self.numbers) for name in ("k", "a", "b")})
        self.run("CREATE TABLE sales (k INT, a INT, b INT) WITH (auto_compact = false)")

    def run(self, statement, refusals=(None,)):
        self.statements.append(statement)
        result = self.send(statement)
        refusal = result if isinstance(result, str) else None
        self.check(refusal in refusals, f"it got {refusal} in place of {refusals}")
        return refusal

    def check(self, holds, breach):
        assert holds, ";\n".join([*self.statements, f"-- {breach}"])

    def play(self, repairs):
        steps = [self.update] * 3 + [self.permute, self.delete] * 2 + [self.insert, self.load, self.load, self.compact]
        for _ in range(repairs):
            while len(self.table.rows) < 20:
                self.insert(self.table)
            if self.random.random() < 0.2:
                self.rebuild()
            if self.random.random() < 0.15:
                self.load_again_after_restore()
            if self.random.random() < 0.3:
                self.permute_a_new_load()
            job = self.start_job() if self.random.random() < 0.4 else None
            base, clone = self.clone()
            if job:
                self.publish_job(job)
            chosen = self.random.choices(steps, k=self.random.randrange(2, 6))
            chosen += self.random.choices([self.add, self.drop, self.retype], k=self.random.choice([0, 0, 0, 1, 1, 2]))
            for step in self.random.sample(chosen, len(chosen)):
                step(self.random.choice([self.table, clone]))
            self.publish(base, clone)

    def clone(self):
        self.table, self.base_rows = self.table.begin("sales"), set(self.table.rows)
        clone = self.table.begin(f"fix{next(self.numbers)}")
        self.run(f"CREATE TABLE {clone.name} CLONE sales")
        return self.table.begin("sales"), clone

    def start_job(self):
        """A job works on a clone of its own, which is still open when the repair's clone is made."""
        _, job = self.clone()
        self.random.choice([self.insert, self.load])(job)
        self.random.choice([self.update, self.permute, self.delete, self.compact])(job)
        return job

    def publish_job(self, job):
        self.run(f"ALTER TABLE sales PUBLISH {job.name}")
        # The publication makes all of the job's changes in one commit, which may rewrite files.
        job.name, job.updates = "sales", [(before, after, False) for before, after, _ in job.updates]
        job.brought = [row for key, row in job.rows.items() if key not in self.base_rows]
        job.has_published_updates = bool(job.written)
        self.table = job

    def permute_a_new_load(self):
        """Its rows have a unique k, and are mostly equal otherwise. One side permutes k, and the other deletes."""
        first = next(self.numbers) * 100
        rest = len(self.table.columns) - 1
        self.insert(self.table, [[first + n, *[int(self.random.random() < 0.3)] * rest] for n in range(6)])
        base, clone = self.clone()
        one, other = self.random.sample([self.table, clone], 2)
        self.permute(one, (first, first + self.random.randrange(2, 6)))
        self.delete(other, (first + self.random.randrange(6),) * 2)
        self.publish(base, clone)

    def load_again_after_restore(self):
        """An undone object loads through a clone only while neither that nor the table has been written."""
        key = f"{self.folder}/undone{next(self.numbers)}.csv"
        put_object(self.cluster, key, b"k\n1\n")
        load = f"COPY {{}} (k) FROM 's3://{key}' (FORMAT csv, HEADER, ONLY_NEW)"
        [(version,)] = self.send("SELECT max(version) FROM sys.history")
        self.run(load.format("sales"))
        self.run(f"RESTORE TABLE sales TO VERSION {version}")
        base, clone = self.clone()
        written = self.random.choice([None, self.table, clone])
        if written:
            self.insert(written)
        self.outcomes["restored"] += 1
        if not self.run(load.format(clone.name), ["55000" if written is clone else None]):
            self.add_rows(clone, [[1]])
        if written is self.table:
            self.run(f"ALTER TABLE sales PUBLISH {clone.name}", ["55000"])
        else:
            self.publish(base, clone)

    def add_rows(self, side, rows):
        load = next(self.numbers)
        for values in rows:
            identity = next(self.numbers)
            side.rows[identity] = dict(zip(side.columns.values(), values, strict=False))
            self.load_of[identity] = load

    def insert(self, side, rows=None):
        draw = lambda: [self.random.randrange(8), *(self.random.randrange(2) for _ in list(side.columns)[1:])]  # noqa: E731
        rows = rows or [draw() for _ in range(self.random.randrange(1, 12))]
        self.run(f"INSERT INTO {side.name} VALUES {', '.join(str(row) for row in rows)}".translate({91: 40, 93: 41}))
        self.add_rows(side, rows)

    def load(self, side):
        if not self.objects or self.random.random() < 0.3:
            key = f"{self.folder}/{len(self.objects)}.csv"
            self.objects[key] = self.random.randrange(8)
            put_object(self.cluster, key, f"k\n{self.objects[key]}\n".encode())
        key, only_new = self.random.choice(list(self.objects)[-2:]), self.random.random() < 0.5
        statement = f"COPY {side.name} (k) FROM 's3://{key}' (FORMAT csv, HEADER{', ONLY_NEW' * only_new})"
        has_lapsed = only_new and key in self.lapsed - side.record
        self.outcomes["lapsed"] += has_lapsed
        if not self.run(statement, ["55000" if has_lapsed else None]) and not (only_new and key in side.record):
            self.add_rows(side, [[self.objects[key]]])
            side.record.add(key)
            side.loaded.add(key)

    def choose_rows(self, side, span=None):
        """Gives a condition with its rows, and whether the next statement masks them."""
        masked, low = self.random.random() < 0.5, self.random.randrange(9)
        self.run(f"SET masks = {'always' if masked else 'never'}")
        ranges = {"k": span or (low, low + self.random.choice([0, 0, 2]))}
        if not span and len(side.columns) > 1 and self.random.random() < 0.5:
            ranges[self.random.choice(list(side.columns)[1:])] = (self.random.randrange(2),) * 2

        def matches(row):
            values = {name: row.get(side.columns[name]) for name in ranges}
            return all(values[name] in range(low, high + 1) for name, (low, high) in ranges.items())

        condition = " AND ".join(f"{name} BETWEEN {low} AND {high}" for name, (low, high) in ranges.items())
        return condition, [identity for identity, row in side.rows.items() if matches(row)], masked

    def update(self, side):
        name, (condition, chosen, masked) = self.random.choice(list(side.columns)), self.choose_rows(side)
        self.run(f"UPDATE {side.name} SET {name} = coalesce({name}, 0) + 1 WHERE {condition}")
        self.assign(side, side.columns[name], chosen, masked, lambda value: (value or 0) + 1)

    def permute(self, side, span=None):
        """Mirrors a range of k, which leaves the rows in its middle as they were."""
        start = self.random.randrange(7)
        low, high = span or (start, start + self.random.randrange(1, 4))
        condition, chosen, masked = self.choose_rows(side, (low, high))
        self.run(f"UPDATE {side.name} SET k = {low + high} - k WHERE {condition}")
        self.assign(side, side.columns["k"], chosen, masked, lambda value: low + high - value)

    def assign(self, side, column, chosen, masked, change):
        before = {key: {own: side.rows[key].get(own) for own in side.columns.values()} for key in chosen}
        after = {key: row | {column: change(row[column])} for key, row in before.items()}
        side.updates.append((list(before.values()), list(after.values()), masked))
        # Rows of one load that only change places are unchanged, unless a dropped column has told them apart.
        old, new = (
            Counter((self.load_of[key], *row.values()) for key, row in rows.items()) for rows in (before, after)
        )
        loads = {load for load, *_ in old - new}
        if side.has_dropped:
            loads = {self.load_of[key] for key in chosen}
        changed = {key for key in chosen if self.load_of[key] in loads and before[key] != after[key]}
        side.rows.update({key: after[key] for key in changed})
        side.touched |= changed
        side.grazed |= set(chosen) - changed
        if self.base_rows & changed:
            side.written.add(column)

    def delete(self, side, span=None):
        condition, chosen, _ = self.choose_rows(side, span)
        self.run(f"DELETE FROM {side.name} WHERE {condition}")
        side.rows = {identity: row for identity, row in side.rows.items() if identity not in chosen}
        side.touched.update(chosen)

    def compact(self, side):
        self.run(f"OPTIMIZE {side.name}")

    def add(self, side):
        column = next(self.numbers)
        self.run(f"ALTER TABLE {side.name} ADD c{column} INT")
        side.columns, side.is_altered = side.columns | {f"c{column}": column}, True
        return f"c{column}"

    def drop(self, side, name=None):
        if len(side.columns) > 2:
            name = name or self.random.choice(list(side.columns)[1:])
            self.run(f"ALTER TABLE {side.name} DROP {name}")
            side.columns, side.is_altered = {own: key for own, key in side.columns.items() if own != name}, True

    def retype(self, side):
        old, new = list(side.columns)[-1], self.add(side)
        self.run(f"UPDATE {side.name} SET {new} = coalesce({old}, 0)")
        side.rows = {key: row | {side.columns[new]: row.get(side.columns[old]) or 0} for key, row in side.rows.items()}
        side.touched.update(side.rows)
        self.drop(side, old)

    def rebuild(self):
        self.run("CREATE TABLE rebuilt WITH (auto_compact = false) AS FROM sales")
        self.run("DROP TABLE sales")
        self.run("ALTER TABLE rebuilt RENAME TO sales")
        self.lapsed |= self.table.record
        self.table.record = set()
        self.load_of.update(dict.fromkeys(self.table.rows, -len(self.statements)))  # They are one new load.

    def conflicts(self, base, clone):
        table, found = self.table, set()
        if table.touched & clone.touched & self.base_rows:
            found.add("rows")
        if table.loaded & clone.loaded:
            found.add("objects")
        if table.is_altered and clone.is_altered:
            found.add("columns")
        for side, other in itertools.permutations([table, clone]):
            new_rows = [row for identity, row in other.rows.items() if identity not in self.base_rows]
            for column in set(base.columns.values()) - set(side.columns.values()):
                if column in other.written or any(row.get(column) is not None for row in new_rows):
                    found.add("dropped column")
        return found

    def is_in_doubt(self, base, clone):
        """The manual allows a refusal if a shift hides which rows an update has changed, or in which columns."""
        for side, other in itertools.permutations([self.table, clone]):
            kept = [column for column in base.columns.values() if column in other.columns.values()]
            matched = other.touched | other.grazed
            if side.grazed & matched or (matched and side.has_shifted(None, masked_too=False)):
                return True
            # Those rows have written their values, even if they have gone again.
            dropped = set(base.columns.values()) - set(kept)
            if any(row.get(column) is not None for row in side.brought for column in dropped):
                return True
            if dropped and side.has_published_updates:
                return True
            if len(kept) < len(base.columns) and side.has_shifted(kept, masked_too=True):
                return True
        return False

    def publish(self, base, clone):
        self.try_to_publish(base, clone)
        for side in (self.table, clone):
            found = Counter(self.send(f"SELECT {', '.join(side.columns)} FROM {side.name}"))
            self.check(found == side.content(), f"{side.name} has {found} in place of {side.content()}")

    def check_notices(self, base, clone):
        altered, steady = (clone, self.table) if clone.is_altered else (self.table, clone)
        gained = len(steady.rows.keys() - self.base_rows)
        due = [gained] * len(altered.columns.keys() - base.columns.keys()) if gained else []
        counts = [int(count) for count in re.findall(r"has its default in (\d+) row", " ".join(self.notices))]
        self.check(counts == due, f"the notices count {counts} in place of {due}")

    def try_to_publish(self, base, clone):
        if self.notices:
            self.notices.clear()
        table, conflicts = self.table, self.conflicts(base, clone)
        refusals = ["40001"] if conflicts else [None, "40001"] if self.is_in_doubt(base, clone) else [None]
        if self.run(f"ALTER TABLE sales PUBLISH {clone.name}", refusals):
            self.outcomes.update(conflicts or ["in doubt"])
            return
        self.outcomes["published"] += 1
        if self.notices is not None:
            self.check_notices(base, clone)
        changed = clone.touched | (clone.rows.keys() - self.base_rows)
        table.rows = {key: row for key, row in table.rows.items() if key not in changed}
        table.rows |= {key: row for key, row in clone.rows.items() if key in changed}
        table.record |= clone.record
        if clone.is_altered:
            table.columns = clone.columns
