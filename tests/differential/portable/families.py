"""The families of queries that PostgreSQL can judge. Each is a function of a random generator and a World."""

from tests.differential.expressions import COMPARISONS
from tests.differential.portable.asof import asof_join
from tests.differential.portable.casts import cast_query
from tests.differential.portable.dialects import filtered, portable
from tests.differential.portable.relations import SUBQUERIES, Relation, Relations, Scope
from tests.differential.portable.tables import INTEGER
from tests.differential.portable.windows import OFFSETS, Windows, random_frame
from tests.differential.queries import names
from tests.differential.tables import Column


def all_of(relations, source):
    """Now and then under a condition, which the optimiser will try to push down."""
    shown = relations.rng.sample(source.columns, min(len(source.columns), relations.rng.choice([2, 9, 9])))
    select = f"SELECT {names(shown)} FROM {source.sql}"
    if relations.rng.random() < 0.25:
        return filtered(select, relations.over(source).condition(0), relations.world)
    return portable(select, relations.world)


def rewrite_query(rng, world, make_condition):
    relations = Relations(rng, world)
    source = relations.table(rng.choice([*world.small[2:], world.medium, world.medium]), others=9)
    value, condition = make_condition(relations.over(source))
    if rng.random() < 0.3:
        return portable(f"SELECT id, {value.name}, {condition} FROM {source.sql}", world)
    return filtered(f"SELECT id FROM {source.sql}", condition, world)


def date_query(rng, world):
    def make_condition(over):
        value = over.date_value()
        if rng.random() < 0.5:  # The shape that the optimiser turns into a range.
            sides = rng.sample([value.name, over.literal(over.peer_type(value.type))], 2)
            return value, f"({f' {rng.choice(COMPARISONS)} '.join(sides)})"
        tests = [over.test_of(value) for _ in range(rng.choice([1, 1, 1, 2]))]
        return value, over.combined(tests)

    return rewrite_query(rng, world, make_condition)


def condition_query(rng, world):
    return rewrite_query(rng, world, lambda over: (over.value(depth=2), over.condition(2, rng.choice([1, 2]))))


def nested_query(steps):
    def query(rng, world):
        relations = Relations(rng, world)
        return all_of(relations, rng.choice(steps)(relations, Scope(rng.choice([1, 1, 2, 2, 3]))))

    return query


def correlated_cte(relations, scope):
    source = relations.leaf(scope)
    inner = relations.with_ctes(Scope(scope.depth, tuple(source.columns)))
    if relations.rng.random() < 0.5:
        return relations.select(source.columns[:2] + inner.columns, f"FROM {source.sql}, LATERAL {inner.sql}")
    count = Column(f"(SELECT count({inner.columns[-1].name}) FROM {inner.sql})", INTEGER)
    return relations.select([*source.columns[:2], count], f"FROM {source.sql}")


def unordered_window_query(relations, source):
    """Without ORDER BY rows may come in any order, so only what is the same for all orders is asked."""
    rng = relations.rng
    frame, offset = random_frame(rng, "ROWS", OFFSETS[INTEGER]), rng.choice([1, 3, 500, 2047, 2100])
    calls = [f"{name} OVER ({frame})" for name in ("count(*)", "sum(4)", "first_value(4)", "last_value(4)")]
    calls += [f"lag(4, {offset}) OVER ()", f"lead(4, {offset}, 5) OVER ()", "row_number() OVER ()"]
    calls += ["count(*) OVER (ROWS UNBOUNDED PRECEDING)"]
    calls += [f"{name}(id) OVER (ROWS CURRENT ROW) - id" for name in ("first_value", "last_value", "sum")]
    return portable(f"SELECT {rng.choice(calls)} FROM {source.sql}", relations.world)


def window_query(rng, world):
    relations = Relations(rng, world)
    table = rng.choices([rng.choice(world.small[1:]), world.medium, world.large], [12, 12, 1])[0]
    columns = table.columns[:3] + rng.sample(table.columns[3:], 3)
    rows = f"SELECT {names(columns)} FROM {table.name}"
    kept = rng.choice(["true", "true", "id % 10 = 0", "id % 3 > 0"])
    rows = f"{rows} WHERE {kept}" + (f" UNION ALL {rows} WHERE NOT ({kept})" if rng.random() < 0.2 else "")
    source = Relation(f"({rows}) AS source", columns)
    if rng.random() < 0.1:
        return unordered_window_query(relations, source)
    windows = Windows(relations.over(source), ["id"], relations.new_name)
    if table is world.large:  # PostgreSQL needs the square of the rows for most frames.
        calls = relations.some(lambda: rng.choice([windows.rank, windows.position])(), 2)
    else:
        calls = relations.some(lambda: rng.choice([windows.shared, windows.extended])(), 3)
    computed = f"(SELECT {names(columns)}, {', '.join(call.inner for call in calls)} FROM {source.sql}) AS computed"
    return all_of(relations, relations.select([*columns[:2], *(call.value for call in calls)], f"FROM {computed}"))


def asof_query(rng, world):
    relations = Relations(rng, world)
    return all_of(relations, asof_join(relations))


FAMILIES = {
    "dates": date_query,
    "conditions": condition_query,
    "joins": nested_query([Relations.join, Relations.join_tree]),
    "subqueries": nested_query(SUBQUERIES),
    "ctes": nested_query([Relations.with_ctes, correlated_cte]),
    "windows": window_query,
    "asof": asof_query,
    "casts": cast_query,
}
