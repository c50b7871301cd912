"""Draws statements from grammar.txt and traps.txt."""

import re
from pathlib import Path

from tests.differential.as_written.shop import TABLES

ALIASES = {"sales": "s", "stores": "t", "products": "p"}
JOINS = (
    *["sales s"] * 5,
    "sales s JOIN stores t ON t.store_id = s.store_id",
    'sales AS "s" LEFT OUTER JOIN products AS "p" ON "s"."product_id" = "p"."product_id"',
    "sales s JOIN products p USING (product_id) LEFT JOIN stores t USING (store_id)",
)
PLACEHOLDER = re.compile(r"\{\{|\}\}|\{([\w.]+)(:\d)?\}")
# How often a kind that columns have is a column: with depth left, and without.
COLUMN_SHARES = (0.3, 0.85)


def read_grammar():
    text = "\n".join(Path(__file__).with_name(name).read_text() for name in ("grammar.txt", "traps.txt"))
    text = re.sub(r"(?m)^#.*", "", text)
    parts = re.split(r"(?m)^\[([\w.]+)\]$", text)[1:]
    return {kind: re.split(r" ¦ |\n+", forms.strip()) for kind, forms in zip(parts[::2], parts[1::2], strict=True)}


GRAMMAR = read_grammar()


class Writer:
    def __init__(self, rng):
        self.rng = rng
        self.tables = rng.choice(JOINS)
        self.family = None
        self.columns = {}
        for table in filter(self.tables.__contains__, TABLES):
            for name, (_, kind, _) in TABLES[table].items():
                self.columns.setdefault(kind, []).append(f"{ALIASES[table]}.{name}")

    def write(self, kind, depth):
        if kind == "tables":
            return self.tables
        if kind == "same":
            kind = self.family = self.family or self.rng.choice(GRAMMAR["family"])
        if kind in self.columns and self.rng.random() < COLUMN_SHARES[depth <= 0]:
            return self.rng.choice(self.columns[kind])
        if f"{kind}.leaf" in GRAMMAR:
            kind, depth = kind if depth > 0 else f"{kind}.leaf", depth - 1
        repeated = {}

        def fill(placeholder):
            if not placeholder[1]:
                return placeholder[0][0]
            text = self.write(placeholder[1], depth)
            return repeated.setdefault(placeholder[0], text) if placeholder[2] else text

        return PLACEHOLDER.sub(fill, self.rng.choice(GRAMMAR[kind]))


def random_statement(rng, kind="statement"):
    return Writer(rng).write(kind, rng.choice([1, 1, 2, 2, 3]))


def is_ordered(statement):
    """Whether it has an ORDER BY outside all parentheses."""
    _, found, rest = statement.rpartition("ORDER BY")
    return bool(found) and rest.count("(") == rest.count(")")
