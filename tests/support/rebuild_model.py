"""Random rebuilds of two published tables, in the ways that people write them and cut into commits at random.

The model knows what the catalog cannot: which names are published. So what a reader may see shares no rule with the
program, and has no exception. Only what she must be shown goes by the manual's families. Every table has the shops 1
and 2, and a policy opens one of them.
"""

import json
from dataclasses import asdict, dataclass, field

PUBLISHED = ("sales", "items")
SHOPS = [1, 2]
# Each step is a method of History and its names: t is the published one, s the staged one and o the spare one.
EXCHANGE = "rename t o, rename s t, rename o s"
REBUILDS = [
    "create s, rename t o, rename s t, drop o",
    "create s, rename t o, rename s t",
    "create s, rename t o, rename s t, replace o",
    "create s, rename t o, rename s t, commit, drop t, rename o t",
    "create s, drop t, rename s t",
    "create s, drop t, rename s t, create s",
    "rename t o, create t, drop o",
    "drop t, create t",
    "replace t",
    *(f"create s{f', {EXCHANGE}' * times}{end}" for times in (1, 2, 3) for end in ("", ", drop s")),
]


@dataclass(eq=False)
class Table:
    published: str | None = None  # The published name that it has had.
    shop: int | None = None  # The one that its policy opens.
    is_granted: bool = False
    heir: int | None = None
    dropped_as: str | None = None
    is_name_reused: bool = False  # That ends the grants on it, as in every release.
    # The histories that an earlier release played lack these versions, so fewer of their reads are due.
    granted_in: int | None = None
    dropped_in: int | None = None
    left: dict = field(default_factory=dict)  # When it last left each name.


class History:
    """The user `{schema}_s` has a grant on the schema, and `{schema}_t` grants on published tables."""

    def __init__(self, schema):
        self.schema, self.tables = schema, []
        self.holders, self.last_holders = {}, {}  # By name, each as its place in `tables`.
        self.shops, self.grants = (
            dict.fromkeys(PUBLISHED),
            dict.fromkeys(PUBLISHED, True),
        )  # What a rebuild gives again.
        self.rights_changed = dict.fromkeys(PUBLISHED, 0)  # How many `pasts` there were then.
        self.pasts = []  # A name, a version and the table that had it, for each time that a table got a name.

    def saved(self):
        return json.dumps(vars(self), default=asdict)

    @classmethod
    def loaded(cls, text):
        vars(history := cls("")).update(json.loads(text))
        history.tables = [Table(**table, granted_in=0 if table["is_granted"] else None) for table in history.tables]
        return history

    def play(self, random, commit, steps):
        """Yields after each commit. `commit` runs a transaction and gives its version."""
        statements, before = [], dict(self.holders)
        for statement in self.statements(random, steps):
            statements += [statement] if statement else []
            if statements and (not statement or random.random() < 0.5):
                self.note(commit("; ".join(statements)), before)
                statements, before = [], dict(self.holders)
                yield

    def note(self, version, before):
        for name, own in before.items():
            if self.holders.get(name) != own:
                self.last_heir(own).left[name] = version
        for own, table in enumerate(self.tables):
            table.is_name_reused |= self.holders.get(table.dropped_as) not in [None, *before.values()]
            if not table.is_granted or table.granted_in is None:
                table.granted_in = version if table.is_granted else None
            if own not in self.holders.values() and table.dropped_in is None:
                table.dropped_in = version
        for name in self.holders.keys() & PUBLISHED:
            self.tables[self.holders[name]].published = name
        self.last_holders |= self.holders
        self.pasts += [[name, version, own] for name, own in self.holders.items() if before.get(name) != own]

    def statements(self, random, steps):
        """None ends a transaction."""
        if not self.tables:
            yield f"""CREATE SCHEMA {self.schema}; CREATE USER {self.schema}_s PASSWORD 'p';
                CREATE USER {self.schema}_t PASSWORD 'p'; GRANT READ ON SCHEMA {self.schema} TO {self.schema}_s"""
            yield from map(self.create, PUBLISHED)
        for _ in range(steps):
            yield None
            name = random.choice(PUBLISHED)
            if random.random() < 0.3:
                yield self.change_rights(name, random.choice([None, *SHOPS]), random.random() < 0.7)
                continue
            prefix = random.choice(["", f"{name}_"])
            names = {"t": name, "s": f"{prefix}new", "o": f"{prefix}old"}
            yield from (self.drop(names[role]) for role in "so" if names[role] in self.holders)
            for verb, *roles in map(str.split, random.choice(REBUILDS).split(", ")):
                yield None if verb == "commit" else getattr(self, verb)(*map(names.get, roles))
        yield None

    def change_rights(self, name, shop, is_granted):
        self.shops[name], self.grants[name], self.rights_changed[name] = shop, is_granted, len(self.pasts)
        return self.give_rights(name)

    def give_rights(self, name):
        """An open table says so, since a protected one may have had its name."""
        table, statements = self.tables[self.holders[name]], []
        if name in PUBLISHED:
            table.shop, table.is_granted = self.shops[name], self.grants[name]
            grant = "GRANT SELECT ON {} TO {}_t" if table.is_granted else "REVOKE ALL ON {} FROM {}_t"
            statements = [grant.format(name, self.schema), f"DROP POLICY IF EXISTS p ON {name}"]
            statements += [f"CREATE POLICY p ON {name} USING (shop = {table.shop})"] if table.shop else []
        return "; ".join([*statements, f"ALTER TABLE {name} {'EN' if table.shop else 'DIS'}ABLE ROW LEVEL SECURITY"])

    def make(self, name, table):
        self.holders[name] = len(self.tables)
        self.tables.append(table)
        return f"TABLE {name} WITH (retention = '3650d') AS SELECT unnest(ARRAY{SHOPS}) AS shop"

    def create(self, name):
        return f"CREATE {self.make(name, Table())}; {self.give_rights(name)}"

    def replace(self, name):
        old = self.tables[self.holders[name]]
        heir = Table(shop=old.shop, is_granted=old.is_granted, granted_in=old.granted_in, left=dict(old.left))
        statement = f"CREATE OR REPLACE {self.make(name, heir)}"
        old.heir = self.holders[name]
        return f"{statement}; {self.give_rights(name)}"

    def rename(self, old, new):
        self.holders[new] = self.holders.pop(old)
        return f"ALTER TABLE {old} RENAME TO {new}; {self.give_rights(new)}"

    def drop(self, name):
        self.tables[self.holders.pop(name)].dropped_as = name
        return f"DROP TABLE {name}"

    def last_heir(self, own):
        table = self.tables[own]
        return table if table.heir is None else self.last_heir(table.heir)

    def family(self, own):
        """The tables that names and replacements tie to it, and their names."""
        tables, names, count = [self.last_heir(own)], set(), 0
        while count != (count := len(tables) + len(names)):
            for name, _, holder in self.pasts:
                if name in names or self.last_heir(holder) in tables:
                    names.add(name)
                    tables += [] if self.last_heir(holder) in tables else [self.last_heir(holder)]
        return tables, names

    def allowed(self, user, name, own):
        """The shops that today's rights let her have: those on the table, and on the published one."""
        table = self.last_heir(own)
        judge = self.tables[own].published
        if not judge or self.holders.get(name) == own:
            judge = name
        published = self.last_heir(self.last_holders[judge])
        needs_both = table.dropped_as  # A grant follows a table that is only renamed.
        if user == "t" and not (table.is_granted and (published.is_granted or not needs_both)):
            return []
        return [shop for shop in SHOPS if {table.shop, published.shop} <= {None, shop}]

    def is_due(self, user, place):
        """Whether she must get them: nothing but rebuilds has happened since, and the family asks nothing more."""
        name, version, own = self.pasts[place]
        if name not in PUBLISHED or name not in self.holders or place < self.rights_changed[name]:
            return False
        table, (members, names) = self.last_heir(own), self.family(own)
        others = [other for other in members if other is not table and (other.dropped_in or version + 1) > version]
        if self.holders[name] != own and any(other.shop not in (None, table.shop) for other in others):
            return False
        if user == "t" and table.dropped_as and table.is_granted:
            names -= {left for left, when in table.left.items() if when <= table.granted_in} - {name}
            holders = (self.last_heir(self.last_holders[held]) for held in names)
            if any(holder in others and not holder.is_granted for holder in holders):
                return False
        return user == "s" or (self.grants[name] and not self.last_heir(own).is_name_reused)
