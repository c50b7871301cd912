"""A model of the states and steps of journal/files-and-states.md.

It plays random histories, and compares each query that a state serves with the same query over the plain rows. Each of
MISTAKES leaves out one rule of the design, and must then give a wrong answer or read a collected file.

    python -m tests.design.states_model [HISTORIES]
"""

import itertools
import random
import sys
from collections import Counter, defaultdict, namedtuple

Row = namedtuple("Row", "day store product basket amount weight loaded")
Cell = namedtuple("Cell", "day store product rows total low weight baskets")
# A mask changes `dead` and keeps `id`. `group` is the range of stores that the file was cut for.
File = namedtuple("File", "id items dead group")
# `rows_changed` is the last version that did more to the rows than add some.
Table = namedtuple("Table", "version files rows_changed")
Products = namedtuple("Products", "version aisles")
# A sorted copy has keys too: they say which of its rows a step replaces together.
Definition = namedtuple("Definition", "keys counts is_copy has_extreme", defaults=[False, False, True])
# It sums the rows of `table` at `as_of` that lie in `days`, and were loaded by `through` or at `as_of` itself.
State = namedtuple("State", "definition table as_of through days products files spreads")

DAYS, STORES, PRODUCTS = range(4), range(4), range(6)
RETENTION = 5
DEFINITIONS = [
    Definition(("day", "store", "product"), counts=True),
    Definition(("store", "product"), counts=True),
    Definition(("store",), counts=True),
    Definition(("day",), counts=True),
    Definition(("day",), has_extreme=False),
    Definition(("store", "product"), has_extreme=False),
    Definition(("day", "product")),
    Definition(("product",)),
    Definition(("day", "store"), is_copy=True),
]
QUERIES = list(itertools.product([None, "day", "store", "aisle"], [None, "day", "store", "aisle"]))
MISTAKES = {
    "restore": "a restore does not count as a change of rows",
    "future": "a state serves versions before its own",
    "dimension": "a state serves any version of a dimension",
    "own rows": "the rows that a prepared change inserts are also read as later loads",
    "racing load": "a prepared state claims the loads that committed while it was prepared",
    "racing change": "a prepared state is attached although another change came first",
    "loaded": "compaction gives rows its own version as the one that loaded them",
    "fresh": "counts are added to those of later loads without comparing their values",
    "continued": "a step only appends a load that continues a counted value",
    "spread": "a step does not look for values that span a key",
    "uncovered": "counts serve a query that also reads uncovered days",
    "join": "two ranges of days are joined without recomputing the values that both have",
    "member": "a cell is mended by subtraction although it lost a row of its stored member",
    "null": "a sum that subtraction brings to zero is kept",
    "extreme": "a cell is mended by subtraction although it lost its extreme",
    "float": "floats are subtracted",
    "unlisted": "a missing key is in the class of a NULL aisle",
    "group": "a file is skipped by today's group of the key, not by its statistics",
    "shared": "dropping a state deletes the files that it shares with others",
    "expired": "a step starts from a version that has been collected",
}


class Breach(Exception):
    pass


def grouped(items, key):
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def known(values):
    return [value for value in values if value is not None]


def baskets_of(rows):
    return set(known(row.basket for row in rows))


def cell_of(rows):
    """The least product of the cell's own rows stands for its class."""
    amounts = known(row.amount for row in rows)
    product = min(known(row.product for row in rows), default=None)
    measures = sum(amounts) if amounts else None, min(amounts, default=None), sum(row.weight for row in rows)
    return Cell(rows[0].day, rows[0].store, product, len(rows), *measures, len(baskets_of(rows)))


def merged(cells):
    _, _, _, rows, totals, lows, weights, baskets = map(known, zip(*cells, strict=True))
    measures = sum(totals) if totals else None, min(lows, default=None), sum(weights), sum(baskets)
    return Cell(*cells[0][:3], sum(rows), *measures)


def value_of(item, name, aisles):
    return aisles.get(item.product) if name == "aisle" else getattr(item, name)


def answer(cells, rows, aisles, group, where):
    """The query as written. It joins a cell's stored member as it would a row's product."""
    result = {}
    passing = [item for item in cells + rows if where is None or value_of(item, where, aisles) == 1]
    for key, items in grouped(passing, lambda item: group and value_of(item, group, aisles)).items():
        own = [item for item in items if type(item) is Row]
        total = merged([item for item in items if type(item) is Cell] + ([cell_of(own)] if own else []))
        listed = sum(getattr(item, "rows", 1) for item in items if item.product in aisles)
        result[key] = {**total._asdict(), "listed": listed}
    return result


class Database:
    def __init__(self, seed, mistake=None):
        self.random, self.mistake, self.seen = random.Random(seed), mistake, Counter()
        self.ids, self.stored, self.recent = itertools.count(1), set(), []
        self.version, self.horizon, self.group_bounds = 0, 0, [2]
        self.tables = [[Table(0, (), 0)]]
        self.products = [Products(0, {product: product % 3 for product in PRODUCTS[:-1]})]
        self.states, self.pins = [], []

    # Files

    def group_of(self, store):
        return sum(store is None or store >= bound for bound in self.group_bounds)

    def write(self, items, cut=lambda item: None):
        parts = grouped(items, cut)
        files = [File(next(self.ids), tuple(part), frozenset(), group) for group, part in parts.items()]
        self.stored |= {file.id for file in files}
        return files

    def write_by_groups(self, items):
        return self.write(items, lambda item: self.group_of(item.store))

    def read(self, files):
        if any(file.id not in self.stored for file in files):
            raise Breach("a collected file was read")
        return [item for file in files for at, item in enumerate(file.items) if at not in file.dead]

    @staticmethod
    def masked(files, goes):
        return [f._replace(dead=f.dead | {at for at, item in enumerate(f.items) if goes(item)}) for f in files]

    def pruned(self, files, where, aisles):
        """Statistics cover masked items too. A filter on the aisle prunes by its set of products."""
        if where == "store" and self.mistake == "group":
            return [file for file in files if file.group in (None, self.group_of(1))]
        column = "product" if where == "aisle" else where
        wanted = [product for product, aisle in aisles.items() if aisle == 1] if where == "aisle" else [1]

        def may_pass(file):
            values = known(getattr(item, column) for item in file.items)
            return bool(values) and any(min(values) <= value <= max(values) for value in wanted)

        return [file for file in files if where is None or may_pass(file)]

    @staticmethod
    def at(history, version):
        return next((each for each in reversed(history) if each.version <= version), None)

    def collect(self):
        """A pin keeps a version, and the states that its query saw."""
        self.horizon = max(self.horizon, self.version - RETENTION)
        versions = {*range(self.horizon, self.version + 1), *(version for version, _ in self.pins)}
        holders = known(self.at(history, version) for history in self.tables for version in versions)
        holders += self.states + [state for _, states in self.pins for state in states]
        self.stored &= {file.id for holder in holders for file in holder.files}

    # Steps

    def class_of(self, product, aisles):
        return product in aisles or self.mistake == "unlisted", aisles.get(product)

    def key_of(self, definition, aisles):
        def key(item):
            return tuple(self.class_of(item.product, aisles) if k == "product" else getattr(item, k) for k in keys)

        keys = definition.keys
        return key

    def is_summed(self, state, row):
        return row.loaded <= state.through or (row.loaded == state.as_of and self.mistake != "own rows")

    def cells_of(self, definition, rows, aisles):
        groups = grouped(rows, self.key_of(definition, aisles)).values()
        return rows if definition.is_copy else [cell_of(group) for group in groups]

    @staticmethod
    def spreads_of(some, all_rows):
        """For the baskets of some rows: each column in which a basket's rows differ, with the basket's days."""
        baskets = grouped(all_rows, lambda row: row.basket)
        return frozenset(
            (column, row.day)
            for basket in baskets_of(some)
            for column in ("day", "store", "product")
            if len({getattr(row, column) for row in baskets[basket]}) > 1
            for row in baskets[basket]
        )

    def build(self, definition, table, days):
        all_rows, products = self.read(self.tables[table][-1].files), self.products[-1]
        rows = [row for row in all_rows if row.day in days]
        files = self.write_by_groups(self.cells_of(definition, rows, products.aisles))
        spreads = self.spreads_of(rows, all_rows)
        return State(definition, table, self.version, self.version, days, products, files, spreads)

    def subtracted(self, definition, pieces, outs, ins):
        """The old cell, less the old rows, plus the new. None if only all of its rows can tell."""
        lost = cell_of(outs)
        has_member = "product" in definition.keys and self.mistake != "member"
        kept = [piece for piece in pieces if not has_member or all(row.product != piece.product for row in outs)]
        if not kept:
            return None
        old = merged([kept[0], *(piece for piece in pieces if piece is not kept[0])])
        left = old._replace(rows=old.rows - lost.rows, weight=old.weight - lost.weight)
        if lost.total is not None:
            left = left._replace(total=old.total - lost.total)
        doubts = {
            "null": left.total == 0,
            "extreme": definition.has_extreme and lost.low == old.low,
            "float": any(row.weight for row in outs),
        }
        if left.rows == 0 or any(doubt for name, doubt in doubts.items() if name != self.mistake):
            return None
        return merged([left, cell_of(ins)]) if ins else left

    def step(self, state, files, aisles, also_touched=()):
        """Returns the files and spreads that sum these rows under these aisles, from the difference to the state."""
        definition, old, all_after = state.definition, state.products.aisles, self.read(files)
        all_before = self.read(self.at(self.tables[state.table], state.as_of).files)
        before = [row for row in all_before if row.day in state.days and self.is_summed(state, row)]
        after = [row for row in all_after if row.day in state.days]
        pairs = {(self.class_of(p, old), self.class_of(p, aisles)) for p in PRODUCTS}
        if old.keys() == aisles.keys() and len(pairs) == len(dict(pairs)) == len({new for _, new in pairs}):
            old = aisles  # Classes were only renamed.
        moved = {p for p in PRODUCTS if self.class_of(p, old) != self.class_of(p, aisles)}
        stays = [row for row in before if row.product not in moved or "product" not in definition.keys]
        same = Counter(stays) & Counter(after)
        gone, come = (list((Counter(rows) - same).elements()) for rows in (before, after))

        old_key, new_key = self.key_of(definition, old), self.key_of(definition, aisles)
        outs, ins, pieces = grouped(gone, old_key), grouped(come, new_key), grouped(self.read(state.files), old_key)
        touched = set(outs) | set(map(new_key, also_touched))
        if definition.counts and self.mistake != "continued":
            counted = baskets_of(before)
            touched |= {new_key(row) for row in come if row.basket in counted}
        patch = self.cells_of(definition, [row for row in come if new_key(row) not in touched], aisles)
        for key in sorted(touched, key=str):
            may_subtract = outs[key] and not definition.counts and not definition.is_copy
            cell = self.subtracted(definition, pieces[key], outs[key], ins[key]) if may_subtract else None
            self.seen["cells subtracted" if cell else "cells recomputed"] += 1
            patch += [cell] if cell else self.cells_of(definition, [r for r in after if new_key(r) == key], aisles)
        spreads = state.spreads | self.spreads_of([] if self.mistake == "spread" else come, all_after)
        files = [*self.masked(state.files, lambda item: old_key(item) in touched), *self.write(patch)]
        if self.random.random() < 0.3:  # Folding merges the pieces of each cell, and cuts the files by groups.
            items = self.read(files)
            files = self.write_by_groups(items if definition.is_copy else map(merged, grouped(items, new_key).values()))
        return {"files": files, "spreads": spreads}

    def can_step_from(self, state):
        return state.as_of >= self.horizon or self.mistake == "expired"

    def advanced(self, state, table, also_touched=()):
        if not self.can_step_from(state):
            return self.build(state.definition, table, state.days)
        products = self.products[-1]
        stepped = self.step(state, self.tables[table][-1].files, products.aisles, also_touched)
        return state._replace(table=table, as_of=self.version, through=self.version, products=products, **stepped)

    def joined(self, late):
        """Builds the day before a state's range, and joins the two."""
        late = self.advanced(late, late.table)
        early = self.build(late.definition, late.table, range(late.days.start - 1, late.days.start))
        days, files = range(early.days.start, late.days.stop), early.files + late.files
        both = late._replace(days=days, files=files, spreads=early.spreads | late.spreads)
        rows = self.read(self.tables[late.table][-1].files)
        ours, theirs = (baskets_of(row for row in rows if row.day in each.days) for each in (early, late))
        shared = [row for row in rows if row.basket in ours & theirs and row.day in days and self.mistake != "join"]
        return self.advanced(both, late.table, shared)

    def newest(self, definition, table):
        return next((s for s in reversed(self.states) if (s.definition, s.table) == (definition, table)), None)

    def upkeep(self, definition, table):
        state = self.newest(definition, table) or self.newest(definition, 0)  # A clone starts from its source's.
        if state is None:
            self.states.append(self.build(definition, table, DAYS[self.random.randrange(3) :]))
        elif state.days != DAYS and state.table == table and self.random.random() < 0.5:
            self.states.append(self.joined(state))
        else:
            self.states.append(self.advanced(state, table))

    def drop_a_state(self):
        dropped = self.states.pop(self.random.randrange(len(self.states)))
        if self.mistake == "shared":
            self.stored -= {file.id for file in dropped.files}

    # Writes. Rows that a write inserts have no version until it commits.

    def new_lines(self):
        pick = self.random.choice
        is_new = not self.recent or self.random.random() > 0.15
        self.recent.append((next(self.ids), pick([*DAYS, 3, 3]), pick(STORES)) if is_new else pick(self.recent[-3:]))
        basket, day, store = self.recent[-1]
        if self.random.random() < 0.04:
            basket, day, store = pick([basket, None]), pick(DAYS), pick([store, 1, None])
        products, amounts, weights = [*PRODUCTS, None], [None, None, *range(-1, 4)], [0] * 20 + [0.25, float("inf")]
        count = pick([1, 2, 3])
        return [Row(day, store, pick(products), basket, pick(amounts), pick(weights), None) for _ in range(count)]

    def stamped(self, files):
        def stamp(row):
            return row._replace(loaded=self.version) if row.loaded is None else row

        return tuple(file._replace(items=tuple(map(stamp, file.items))) for file in files)

    def commit(self, table, files, changes_rows):
        self.version += 1
        history = self.tables[table]
        changed = self.version if changes_rows else history[-1].rows_changed
        history.append(Table(self.version, self.stamped(files), changed))

    def load(self, table):
        self.commit(table, [*self.tables[table][-1].files, *self.write(self.new_lines() + self.new_lines())], False)

    def compact(self, table):
        files = self.tables[table][-1].files
        inputs = [file for file in files if self.random.random() < 0.7]
        rows = [row._replace(loaded=None) if self.mistake == "loaded" else row for row in self.read(inputs)]
        periods = grouped(rows, lambda row: row.day // 2).values()
        outputs = [file for period in periods for file in self.write_by_groups(period)]
        self.commit(table, [*(file for file in files if file not in inputs), *outputs], False)

    def restore(self, table):
        past = self.at(self.tables[table], self.random.randint(self.horizon, self.version))
        self.commit(table, past.files if past else (), self.mistake != "restore")

    def clone(self, table):
        self.version += 1
        self.tables.append([Table(self.version, self.tables[table][-1].files, self.version)])

    def split_a_group(self, table):
        self.group_bounds = sorted({*self.group_bounds, self.random.choice(STORES[1:])})

    def drawn_aisles(self):
        aisles, pick = dict(self.products[-1].aisles), self.random.choice
        if self.random.random() < 0.2:
            return {product: {0: 1, 1: 0}.get(aisle, aisle) for product, aisle in aisles.items()}
        for product in self.random.sample(PRODUCTS, pick([1, 1, 1, 3])):
            aisles[product] = pick([0, 1, 2, None])
            if self.random.random() < 0.25:
                del aisles[product]
        return aisles

    def change(self, table, of_products=None, may_race=True):
        """Changes rows or products. Mostly it prepares its states first, while other writes may commit."""
        pick, base, seen = self.random.choice, self.version, self.tables[table][-1]
        of_products = self.random.random() < 0.5 if of_products is None else of_products
        rows, products = self.read(seen.files), self.products[-1]
        aisles = self.drawn_aisles() if of_products else products.aisles
        chosen = set() if of_products else set(self.random.sample(rows, min(len(rows), pick([1, 2, 3, 9]))))
        edits = [{"amount": pick([None, 0, 5])}, {"product": pick([0, 5, None])}, {"weight": 0}, {"day": 2}]
        new = [row._replace(**pick(edits)) for row in rows if row in chosen and self.random.random() < 0.5]
        added = [] if of_products else self.write(new + self.new_lines() * pick([0, 1]))
        staged = [*self.masked(seen.files, chosen.__contains__), *added]
        starts = known(self.newest(each, table) for each in DEFINITIONS if self.random.random() < 0.8)
        prepared = [s._replace(**self.step(s, staged, aisles)) for s in starts if self.can_step_from(s)]

        while may_race and self.random.random() < 0.4:
            pick([self.load, self.load, self.compact, lambda table: self.change(table, not of_products, False)])(table)
        now = self.tables[table][-1]
        is_overtaken = now.rows_changed > base or self.products[-1].version > base
        if of_products:
            self.version += 1
            self.products.append(Products(self.version, aisles))
            products = self.products[-1]
        else:
            files = self.masked(now.files, lambda row: row in chosen)
            self.commit(table, [*files, *added], True)
        through = self.version if self.mistake == "racing load" else base
        for state in prepared if not is_overtaken or self.mistake == "racing change" else []:
            files = self.stamped(state.files) if state.definition.is_copy else state.files
            self.states.append(state._replace(as_of=self.version, through=through, products=products, files=files))
            self.seen["prepared states"] += 1

    # Queries

    def serves(self, state, table, version):
        """The look-up. It reads no data."""
        has_rows = self.at(self.tables[table], version).rows_changed <= state.as_of
        has_classes = state.products is self.at(self.products, version) or self.mistake == "dimension"
        looks_up = "product" in state.definition.keys
        is_due = state.as_of <= version or self.mistake == "future"
        return state.table == table and has_rows and is_due and (has_classes or not looks_up)

    def counts_add_up(self, state, all_rows, rest, group, where):
        days = [1] if where == "day" else DAYS
        is_covered = all(day in state.days for day in days) or self.mistake == "uncovered"
        later = baskets_of(row for row in rest if not self.is_summed(state, row))
        are_fresh = not later & baskets_of(row for row in all_rows if self.is_summed(state, row))
        # A group of a NULL aisle has two classes, so only a filter fixes the product's class.
        fixed = {group, where, "product" if where == "aisle" else None}
        open_keys = set(state.definition.keys) - fixed
        spans = any(column in open_keys and day in days for column, day in state.spreads)
        return state.definition.counts and is_covered and (are_fresh or self.mistake == "fresh") and not spans

    def check(self, state, version, plain):
        definition, files = state.definition, self.at(self.tables[state.table], version).files
        aisles, all_rows = self.at(self.products, version).aisles, self.read(files)
        for group, where in QUERIES:
            used = {"product" if name == "aisle" else name for name in known([group, where])}
            if not definition.is_copy and not used <= set(definition.keys):
                continue
            rows = self.read(self.pruned(files, where, aisles))
            rest = [row for row in rows if row.day not in state.days or not self.is_summed(state, row)]
            items = self.read(self.pruned(state.files, where, aisles))
            fields = ["rows", "total", "weight"] + ["low"] * definition.has_extreme
            fields += ["listed"] * (definition.is_copy or "product" in definition.keys)
            fields += ["baskets"] * (definition.is_copy or self.counts_add_up(state, all_rows, rest, group, where))
            if (group, where) not in plain:
                plain[group, where] = answer([], all_rows, aisles, group, where)
            got, wanted = (
                {key: [values[field] for field in fields] for key, values in result.items()}
                for result in (answer(items, rest, aisles, group, where), plain[group, where])
            )
            if got != wanted:
                raise Breach(definition, group, where, got, wanted)
            self.seen.update({"answers": 1, "beside rows": bool(rest), "with counts": "baskets" in fields})

    def check_version(self, version, states):
        for table, history in enumerate(self.tables):
            plain = {}
            for state in states if self.at(history, version) else []:
                if self.serves(state, table, version):
                    self.check(state, version, plain)

    def play(self):
        writes = [self.load] * 4 + [self.change] * 5 + [self.compact, self.restore, self.clone, self.split_a_group]
        for _ in range(3):
            self.load(0)
        for _ in range(24):
            table = self.random.randrange(min(len(self.tables), 2))
            self.random.choice(writes)(table)
            for definition in DEFINITIONS:
                if self.random.random() < 0.3:
                    self.upkeep(definition, table)
            while len(self.states) > 24:
                self.drop_a_state()
            if self.random.random() < 0.1:
                self.pins.append((self.random.randint(self.horizon, self.version), list(self.states)))
            self.collect()
            self.check_version(self.version, self.states)
            self.check_version(self.random.randint(self.horizon, self.version), self.states)
        for version, states in self.pins:
            self.check_version(version, states)
        return self.seen


def first_breach(mistake, histories):
    """Returns the seed of the first history in which the mistake shows, or None."""
    for seed in range(histories):
        try:
            Database(seed, mistake).play()
        except Breach:
            return seed
    return None


if __name__ == "__main__":
    count = int(sys.argv[1]) if sys.argv[1:] else 200
    print(f"{count} histories agree: {dict(sum((Database(seed).play() for seed in range(count)), Counter()))}")
    for name, text in MISTAKES.items():
        print(f"History {first_breach(name, count)} breaks if {text}.")
