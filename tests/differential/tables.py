"""Random tables. The same statements fill them in Varve and in DuckDB."""

import random
import zlib
from dataclasses import dataclass, field

from tests.differential.column_types import BIGINT, COMMON, INTEGER, RARE, VARCHAR, Type, quote

ROW_GROUP_ROWS = 122_880
SAMPLED_ROWS = 24


@dataclass(frozen=True)
class Column:
    name: str
    type: Type
    values: tuple[str, ...] = ()  # Some that it holds, as text, so that conditions hit something.


@dataclass
class Table:
    """Column `id` numbers the rows in the order of their commits, so a past version is a prefix."""

    name: str
    columns: list[Column]
    statements: list[tuple[str, int]]  # Each with the table's row count after it.
    options: str  # Varve's alone.
    versions: list[tuple[int, int]] = field(default_factory=list)  # With their row counts.
    has_ghosts: bool = False  # Whether Varve's files also hold rows that masks hide.

    @property
    def rows(self):
        return self.statements[-1][1]


def random_values(rng, type, rows):
    """An expression over the row number `id`."""
    name = type.name.replace("[2]", "[]")  # CASE cannot give an array; the INSERT casts the list.
    bits = f"hash(id, {rng.randrange(10**6)})"

    def below(limit):
        return f"(hash(id, {rng.randrange(10**6)}) % {limit})::BIGINT"

    def rising(n):
        return f"({type.rising.replace('{n}', f'({n})')})::{name}"

    def edges():
        chosen = rng.sample(type.edges, rng.randint(1, len(type.edges)))
        return f"[{', '.join(f'{quote(edge)}::{name}' for edge in chosen)}][{below(len(chosen))} + 1]"

    shapes = [
        lambda: rising("id"),
        lambda: rising(f"id // {rng.choice([3, 100, 2048, 5000, ROW_GROUP_ROWS])}"),
        lambda: rising(below(rng.choice([2, 5, 40, 300, 5000, max(rows, 1)]))),
        lambda: rising(below(rng.choice([5, 40]))),
        lambda: rising(f"1000 // ({below(1000)} + 1)"),
        lambda: rising(f"{rng.randrange(50)}::BIGINT"),
        lambda: f"({type.wild.replace('{h}', bits)})::{name}" if type.wild else edges(),
        edges,
    ]
    values = rng.choice(shapes)()
    if rng.random() < 0.3:
        values = f"CASE WHEN {below(rng.choice([3, 50, 20000]))} = 0 THEN {edges()} ELSE {values} END"
    gaps = [
        f"{below(2)} = 0",
        f"{below(30)} = 0",
        f"{below(30)} > 0",
        f"id // {rng.choice([50, 3000, 130000])} % 2 = 0",
    ]
    return f"CASE WHEN {rng.choice(gaps)} THEN NULL ELSE {values} END" if rng.random() < 0.5 else values


def random_table(rng, name, rows, files):
    types = [INTEGER, VARCHAR, *rng.choices(COMMON, k=5), *rng.sample(RARE, 6)]
    columns = [Column("id", BIGINT), *(Column(f"c{i}", type) for i, type in enumerate(types))]
    statements = [(f"CREATE TABLE {name} ({', '.join(f'{c.name} {c.type.name}' for c in columns)})", 0)]
    usual = [random_values(rng, type, rows) for type in types]
    # One commit has most of the rows, so that its file has several row groups.
    cuts = sorted(rng.choice([cut, rows - cut]) for cut in rng.choices(range(rows // 10 + 1), k=rng.randint(0, 4)))
    for start, end in zip([0, *cuts], [*cuts, rows], strict=True):
        values = [
            rng.choices([expression, random_values(rng, type, rows), "NULL"], [16, 3, 1])[0]
            for expression, type in zip(usual, types, strict=True)
        ]
        statements.append((f"INSERT INTO {name} SELECT id, {', '.join(values)} FROM range({start}, {end}) r(id)", end))
    options = ["auto_compact = false"]
    if files > 1:
        options.append(f"file_rows = {rows // files + 1}")
    if rng.random() < 0.4:
        options.append(f"cluster_by = '{rng.choice(columns[1:8]).name}'")
    return Table(name, columns, statements, ", ".join(options), has_ghosts=zlib.crc32(name.encode()) % 3 == 0)


def random_tables(seed, large_rows=0, sizes=None):
    """A size is a number of rows and one of files."""
    rng = random.Random(f"tables {seed}")
    usual = [(0, 1), (rng.randint(1, 3), 1), (20, 4), (300, 1), (900, 40), (7000, 1), (20000, 6), (large_rows, 1)]
    return [random_table(rng, f"s{seed}_t{i}", rows, files) for i, (rows, files) in enumerate(sizes or usual)]


def with_ghosts(insertion):
    """The statement, with a twin that has no ID for every ninth row."""
    twins = ", (VALUES (false), (true)) g(is_ghost) WHERE NOT is_ghost OR id % 9 = 0 ORDER BY r.id"
    return insertion.replace("SELECT id,", "SELECT CASE WHEN NOT is_ghost THEN id END,", 1) + twins


def computed_rows(table):
    names = ", ".join(column.name for column in table.columns)
    casts = ", ".join(f"{column.name}::{column.type.name} AS {column.name}" for column in table.columns)
    selects = (statement.removeprefix(f"INSERT INTO {table.name} ") for statement, _ in table.statements[1:])
    return " UNION ALL ".join(f"SELECT {casts} FROM ({select}) q({names})" for select in selects)


def computed_in_place(tables, sql):
    """The query, with the expressions that filled each table standing in for it."""
    rows = (f"{table.name} AS ({computed_rows(table)})" for table in tables if table.name in sql)
    return f"WITH {', '.join(rows)} {sql}"


def sample_values(table, database):
    """Takes each column's bounds and some of its values from the database's copy of the table."""
    rng = random.Random(table.name)
    ids = [rng.randrange(table.rows + 1) for _ in range(SAMPLED_ROWS)] + [rows - 1 for _, rows in table.statements]
    found = database.execute(
        f"SELECT COLUMNS(*)::VARCHAR FROM {table.name} WHERE id IN {tuple(ids)} ORDER BY ALL"
    ).fetchall()
    for bound in ("min", "max"):
        found += database.execute(f"SELECT {bound}(COLUMNS(*))::VARCHAR FROM {table.name}").fetchall()
    table.columns = [
        Column(column.name, column.type, tuple(value for value in values if value is not None))
        for column, values in zip(table.columns, zip(*found, strict=True), strict=True)
    ]
