"""Tells from a transaction's SQL whether it must, or may, be refused for putting a clone in its source's place.

The refusal is due if both have surely changed, and the name is the source's. It is allowed if both may have changed,
and the source or a table that replaced it has had the name. A table that takes over such a name may count as a change.
"""

import re
from dataclasses import dataclass, replace

REFUSAL = "and its clone have both changed"
NO, MAYBE, YES = range(3)
NAME = r"([\w.]+)"


@dataclass(frozen=True)
class Origin:
    source: int
    first_name: str
    line: frozenset  # These are the source and the tables that have replaced it.
    names: frozenset  # They have had these since the clone was made.
    is_sure: bool  # The manual leaves no doubt that it still counts.
    source_changed: int = NO
    clone_changed: int = NO


@dataclass(frozen=True)
class Table:
    name: str
    origins: tuple = ()
    changed_in: int = 0  # A drop counts too, since a clone that races it cannot tell what came before.
    dropped_in: int = 0
    heir: int | None = None


class CloneRule:
    def __init__(self, dropped_tables_expire=False):
        self.dropped_tables_expire = dropped_tables_expire
        self.versions = {0: ({}, {})}  # Each has the tables by their identities, and those by their names.
        self.roll_back()

    def __deepcopy__(self, _):
        return self  # A model's copy shares it, since it rolls back by itself.

    def roll_back(self, to=None):
        self.version = max(self.versions) if to is None else to
        self.tables, self.live = (dict(part) for part in self.versions[self.version])
        self.truncated, self.is_due, self.is_allowed = set(), False, False

    def commit(self, version):
        assert not self.is_due, "a changed clone has taken the place of its changed source"
        self.versions[version] = self.tables, self.live
        self.roll_back()

    def refuse(self):
        assert self.is_allowed, "no changed clone was to take the place of its changed source"
        self.roll_back()

    def follow(self, text, rows=-1):
        """`rows` is the count that a single statement gave, if that is known."""
        statements = [part.strip() for part in text.split(";")]
        for statement in statements:
            self.follow_one(statement, rows if len(statements) == 1 else -1)

    def follow_one(self, statement, rows):
        if found := re.match(
            rf"CREATE (?:OR REPLACE )?TABLE {NAME} CLONE {NAME}(?: AT \(VERSION => (\d+))?", statement
        ):
            self.clone(found[1], found[2], found[3] and int(found[3]))
        elif found := re.match(rf"CREATE (?:OR REPLACE )?TABLE {NAME}", statement):
            self.create(found[1])
        elif found := re.match(rf"DROP TABLE (?:IF EXISTS )?{NAME}", statement):
            self.drop(found[1])
        elif found := re.match(rf"UNDROP TABLE {NAME}", statement):
            self.undrop(found[1])
        elif found := re.match(rf"ALTER TABLE {NAME} RENAME TO {NAME}", statement):
            self.rename(found[1], "".join(found[1].rpartition(".")[:2]) + found[2])
        elif found := re.match(rf"ALTER TABLE {NAME} SET SCHEMA {NAME}", statement):
            self.rename(found[1], f"{found[2]}.{found[1].rpartition('.')[2]}")
        elif found := re.match(rf"ALTER TABLE {NAME} (?:ADD|DROP|RENAME) ", statement):
            self.change(found[1], YES)
        elif found := re.match(rf"(?:ALTER TABLE {NAME} ALTER|RESTORE TABLE {NAME}|TRUNCATE {NAME})", statement):
            self.change(found[found.lastindex], YES if rows > 0 else MAYBE)
            if found[3]:
                self.truncated.add(found[3])
        elif found := re.match(rf"(?:INSERT INTO|DELETE FROM|UPDATE|MERGE INTO|COPY(?= \S+ FROM)) {NAME}", statement):
            self.change(found[1], MAYBE if rows < 0 else YES if rows else NO)

    def edit_origins(self, edit, of=None):
        for identity in self.tables if of is None else [of]:
            if (table := self.tables[identity]).origins:
                self.tables[identity] = replace(table, origins=tuple(map(edit, table.origins)))

    def change(self, name, how):
        if how == NO:
            return
        identity = self.live[name]
        self.tables[identity] = replace(self.tables[identity], changed_in=self.version + 1)
        self.edit_origins(lambda origin: replace(origin, clone_changed=max(origin.clone_changed, how)), identity)

        def note(origin):
            seen = how if origin.source == identity else MAYBE if name in origin.names else NO
            return replace(origin, source_changed=seen) if seen > origin.source_changed else origin

        self.edit_origins(note)
        if how == YES:
            self.truncated.discard(name)

    def drop(self, name, heir=None):
        if (identity := self.live.pop(name, None)) is not None:
            now = self.version + 1
            self.tables[identity] = replace(self.tables[identity], changed_in=now, dropped_in=now, heir=heir)
        return identity

    def create(self, name, origins=()):
        identity = len(self.tables)
        replaced = self.drop(name, heir=identity)
        self.tables[identity] = Table(name, origins)
        self.edit_origins(lambda old: replace(old, line=old.line | {identity}) if replaced in old.line else old)
        self.arrive(identity, name)
        return identity

    def undrop(self, name, identity=None):
        if identity is None:
            gone = [(table.dropped_in, key) for key, table in self.tables.items() if table.name == name]
            identity = max(entry for entry in gone if self.was_committed(entry[1]))[1]
        self.arrive(identity, name)

    def was_committed(self, identity):
        return any(identity in live.values() for _, live in self.versions.values())

    def rename(self, name, new_name):
        if name in self.truncated:
            self.truncated.add(new_name)
        self.arrive(self.live.pop(name), new_name)

    def clone(self, name, source_name, at):
        live_then = self.live if at is None else self.versions[max(v for v in self.versions if v <= at)][1]
        identity = live_then[source_name]
        source, line = self.tables[identity], [identity]
        while (heir := self.tables[line[-1]].heir) is not None and heir not in line:
            line.append(heir)
        names = frozenset({source_name, *(self.tables[member].name for member in line)})
        origins = tuple(replace(origin, is_sure=origin.is_sure and at is None) for origin in source.origins)
        if source.name != name or at is not None:
            is_sure = name not in names and len(line) == 1
            since = MAYBE if at is not None and source.changed_in > at else NO
            origins = (Origin(identity, source_name, frozenset(line), names, is_sure, since), *origins)
        made = self.create(name, origins)
        # The name now has the source's own rows, so the source may take it once more.
        level = lambda old: replace(old, is_sure=False, line=old.line | {made}) if name in old.names else old  # noqa: E731
        for member in line:
            self.edit_origins(level, member)

    def is_retained(self, table):
        return not self.dropped_tables_expire or table.dropped_in in (0, self.version + 1)

    def arrive(self, identity, name):
        met = [origin for origin in self.tables[identity].origins if name in origin.names]
        self.is_allowed |= any(origin.clone_changed and origin.source_changed for origin in met)
        if met:
            nearest, source = met[0], self.tables[met[0].source]
            self.is_due |= (
                nearest.is_sure
                and nearest.clone_changed == nearest.source_changed == YES
                and name in (nearest.first_name, source.name)
                and self.is_retained(source)
                and not self.truncated & {name, source.name}
            )
            self.edit_origins(lambda origin: replace(origin, is_sure=False), identity)
        self.tables[identity] = replace(self.tables[identity], name=name, dropped_in=0)
        self.live[name] = identity

        def note(origin):
            changed = origin.source_changed
            if name in origin.names and origin.source != identity:
                changed = max(changed, MAYBE)
            names = origin.names | {name} if identity in origin.line else origin.names
            is_same = (names, changed) == (origin.names, origin.source_changed)
            return origin if is_same else replace(origin, names=names, source_changed=changed)

        self.edit_origins(note)
