"""The statements that repair `stock` and its clone `trial`, each as SQL and as a change to a model.

A step is recorded as [name, table, arguments...]. A row is (batch, i, amount, _loaded_version, added columns...).
"""

import zlib
from collections import Counter, defaultdict, namedtuple

Table = namedtuple("Table", "added rows")  # `added` has the (name, type) of each column that ALTER made.
# `dropped` is the table that UNDROP would bring back, paired with the `dropped` before it.
State = namedtuple("State", "stock trial dropped")
EMPTY = State(Table((), ()), None, None)
FIXED = 4
NO_TABLE, NO_COLUMN, TABLE_EXISTS, COLUMN_EXISTS = REFUSALS = ("42P01", "42703", "42P07", "42701")

SQL = {
    "append": "INSERT INTO {0} (batch, i, amount) SELECT {1}, i, i + {1} FROM range({2}) t(i)",
    "update": "UPDATE {0} SET amount = amount + {1} WHERE batch >= {2} AND i % 3 = {3}",
    "delete": "DELETE FROM {0} WHERE batch >= {1} AND i % 7 = {2}",
    "unload": "DELETE FROM {0} WHERE _loaded_version <= {1}",
    "merge": "MERGE INTO {0} t USING (SELECT {2} AS batch, i FROM range({3}) r(i)) s "
    "ON t.batch = s.batch AND t.i = s.i WHEN MATCHED AND t.i % 5 = 0 THEN DELETE "
    "WHEN MATCHED THEN UPDATE SET amount = t.amount + {1} "
    "WHEN NOT MATCHED THEN INSERT (batch, i, amount) VALUES (s.batch, s.i, {1})",
    "restore": "RESTORE TABLE {0} TO VERSION {1}",
    "clone": "CREATE OR REPLACE TABLE {0} CLONE stock AT (VERSION => {1})",
    "drop": "DROP TABLE {0}",
    "undrop": "UNDROP TABLE {0}",
    "add_column": "ALTER TABLE {0} ADD {1} INTEGER",
    "drop_column": "ALTER TABLE {0} DROP {1}",
    "rename_column": "ALTER TABLE {0} RENAME {1} TO {2}",
    "widen_column": "ALTER TABLE {0} ALTER {1} TYPE BIGINT",
    "set_column": "UPDATE {0} SET {1} = {2} WHERE i % 2 = 0",
}


class RefusedError(Exception):
    """Its argument is the SQLSTATE."""


def sql(step):
    return SQL[step[0]].format(*step[1:])


def fingerprint(rows):
    """[first value, rows, checksum] for each group of rows with the same first value."""
    groups = defaultdict(list)
    for row in rows:
        groups[row[0]].append(repr(list(row)))
    return [[key, len(texts), zlib.crc32("".join(sorted(texts)).encode())] for key, texts in sorted(groups.items())]


def net_changes(signed_rows):
    """From (sign, version, batch, i, amount). A row that changed only in an added column cancels out."""
    net = Counter()
    for sign, *row in signed_rows:
        net[tuple(row)] += sign
    return fingerprint((*row, count) for row, count in net.items() if count)


def apply(steps, state, version, state_at):
    for name, target, *arguments in steps:
        table = getattr(state, target)
        if name == "undrop":
            if table or not state.dropped:
                raise RefusedError(TABLE_EXISTS if table else NO_TABLE)
            state = state._replace(trial=state.dropped[0], dropped=state.dropped[1])
        elif name == "clone":
            dropped = (table, state.dropped) if table else state.dropped
            state = state._replace(trial=state_at(*arguments).stock, dropped=dropped)
        elif not table:
            raise RefusedError(NO_TABLE)
        elif name == "drop":
            state = state._replace(trial=None, dropped=(table, state.dropped))
        elif name == "restore":
            state = state._replace(stock=state_at(*arguments).stock)
        elif name in COLUMN_CHANGES:
            state = state._replace(**{target: COLUMN_CHANGES[name](table, *arguments)})
        else:
            rows = ROW_CHANGES[name](table.rows, (version, *[None] * len(table.added)), *arguments)
            state = state._replace(**{target: table._replace(rows=tuple(rows))})
    return state


def replaced(values, index, *new):
    return (*values[:index], *new, *values[index + 1 :])


def raised(row, by):
    return replaced(row, 2, row[2] + by)


def append(rows, new_tail, batch, count):
    return [*rows, *((batch, i, i + batch, *new_tail) for i in range(count))]


def update(rows, _, by, min_batch, remainder):
    return (raised(row, by) if row[0] >= min_batch and row[1] % 3 == remainder else row for row in rows)


def delete(rows, _, min_batch, remainder):
    return (row for row in rows if row[0] < min_batch or row[1] % 7 != remainder)


def unload(rows, _, last_version):
    return (row for row in rows if row[3] > last_version)


def merge(rows, new_tail, by, batch, count):
    unmatched = set(range(count))
    for row in rows:
        if row[0] != batch or row[1] >= count:
            yield row
            continue
        unmatched.discard(row[1])
        if row[1] % 5:
            yield raised(row, by)
    yield from ((batch, i, by, *new_tail) for i in sorted(unmatched))


def position(table, column):
    if column not in dict(table.added):
        raise RefusedError(NO_COLUMN)
    return list(dict(table.added)).index(column)


def unused(table, column):
    if column in dict(table.added):
        raise RefusedError(COLUMN_EXISTS)
    return column


def add_column(table, column):
    return Table((*table.added, (unused(table, column), "INTEGER")), tuple((*row, None) for row in table.rows))


def drop_column(table, column):
    index = position(table, column)
    return Table(replaced(table.added, index), tuple(replaced(row, FIXED + index) for row in table.rows))


def rename_column(table, column, name):
    index = position(table, column)
    return table._replace(added=replaced(table.added, index, (unused(table, name), table.added[index][1])))


def widen_column(table, column):
    return table._replace(added=replaced(table.added, position(table, column), (column, "BIGINT")))


def set_column(table, column, value):
    index = FIXED + position(table, column)
    return table._replace(rows=tuple(row if row[1] % 2 else replaced(row, index, value) for row in table.rows))


ROW_CHANGES = {change.__name__: change for change in (append, update, delete, unload, merge)}
COLUMN_CHANGES = {
    change.__name__: change for change in (add_column, drop_column, rename_column, widen_column, set_column)
}
