"""ASOF joins. For PostgreSQL they are spelled out: the nearest row among those that meet the whole condition."""

from tests.differential.portable.dialects import either
from tests.differential.portable.relations import Scope
from tests.differential.portable.tables import BOOLEAN, INTEGER
from tests.differential.queries import names


def asof_join(relations):
    rng, world = relations.rng, relations.world

    def source(tables):
        return relations.table(rng.choice(tables)) if rng.random() < 0.6 else relations.relation(Scope(1))

    left, rows = source([*world.small[3:], world.medium] * 4 + [world.large]), source([*world.small, world.medium])
    shared = [a.type for a in left.columns for b in rows.columns if a.type == b.type != BOOLEAN]
    time = relations.over(rows).value(rng.choice(shared or [INTEGER]))
    times = relations.select([time, *rows.columns[:4]], f"FROM {rows.sql}")
    # One row for each time, since of two that are equally near, either is right.
    first = times.columns[0].name
    order = ", ".join(f"{column.name} NULLS LAST" for column in times.columns)
    right = relations.select(times.columns, f"FROM {times.sql} ORDER BY {order}", f"SELECT DISTINCT ON ({first})")

    ours, theirs = relations.over(left), relations.over(right)
    keys = [column.name for column in left.columns if column.type == time.type] or ["NULL"]
    comparison, key = rng.choice([">=", ">=", ">", "<=", "<"]), right.columns[0].name
    if keys == ["NULL"]:
        return asof_join(relations)
    conditions = [f"{rng.choice(keys)} {comparison} {key}"]
    for _ in range(rng.choice([0, 0, 1, 1, 2])):
        conditions.append(relations.link(ours, theirs, ["=", "=", "IS NOT DISTINCT FROM"]))
    if rng.random() < 0.4:
        # A second plain inequality between the sides would be refused, since either could be the time.
        further = [ours.condition(0), theirs.condition(0), f"({relations.link(ours, theirs)} OR {theirs.condition(0)})"]
        conditions.append(rng.choice(further))
    on = " AND ".join(rng.sample(conditions, len(conditions)))

    kind = rng.choice(["", "", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
    nearest = f"SELECT * FROM {right.sql} WHERE {on} ORDER BY {key} {'DESC' if '>' in comparison else 'ASC'} LIMIT 1"
    columns = left.columns[:3] + (right.columns[:3] if kind not in ("SEMI", "ANTI") else [])
    if kind in ("SEMI", "ANTI"):
        spelled_out = f"{left.sql} WHERE {'NOT' * (kind == 'ANTI')} EXISTS ({nearest})"
    else:
        spelled_out = f"{left.sql} {'LEFT' * (kind in ('LEFT', 'FULL'))} JOIN LATERAL ({nearest}) AS nearest ON true"
    if kind in ("RIGHT", "FULL"):
        nulls = ", ".join("NULL" for _ in left.columns[:3])
        matched = f"SELECT {key} FROM {left.sql}, LATERAL ({nearest}) AS nearest"
        spelled_out += f" UNION ALL SELECT {nulls}, {names(right.columns[:3])} FROM {right.sql}"
        spelled_out += f" WHERE ({key} IN ({matched})) IS NOT TRUE"
    return relations.select(columns, "FROM " + either(f"{left.sql} ASOF {kind} JOIN {right.sql} ON {on}", spelled_out))
