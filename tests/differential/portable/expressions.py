"""Values and conditions that mean the same in Varve and PostgreSQL, and that cannot fail."""

import re

from tests.differential.column_types import quote
from tests.differential.expressions import COMPARISONS
from tests.differential.portable.dialects import either
from tests.differential.portable.tables import (
    BOOLEAN,
    COLUMNS,
    DATE,
    DECIMAL,
    DOUBLE,
    INSTANT,
    INTEGER,
    TEXT,
    TIMESTAMP,
    WIDE,
)
from tests.differential.tables import Column

ORDERINGS = ("=", "<>", "<", "<=", ">", ">=")
NUMBERS, TIMES = (INTEGER, WIDE, DECIMAL, DOUBLE), (DATE, TIMESTAMP, INSTANT)
BY_FAMILY = {type.family: type for type in COLUMNS.values()}
WORDS = {
    "unit": ("year", "quarter", "month", "month", "week", "day", "day", "hour", "minute", "second", "decade"),
    "part": ("year", "quarter", "month", "week", "day", "dow", "isodow", "doy", "isoyear", "hour", "minute"),
    "span": ("1 day", "1 month", "-1 month", "1 year", "90 minutes", "1 month 1 day", "-36 hours"),
    "k": ("1", "2", "3", "(-1)", "(-2)"),
}


def part_of(family):
    """A part of infinity is NULL in Varve."""
    operand = "{0}::timestamp" if family == "date" else "{0}"
    return [family], either(
        "date_part('{part}', {0})", f"CASE WHEN isfinite({{0}}) THEN date_part('{{part}}', {operand})::int END"
    )


# By result: the operands' families, and a template that may also name WORDS.
FORMS = {
    INTEGER: [
        *((["integer"], form) for form in ("{0} + {k}", "{k} - {0}", "{0} * {k}", "{0} % {k}", "-{0}", "abs({0})")),
        *((["integer", "integer"], form) for form in ("{0} + {1}", "{0} - {1}")),
        (["integer"], "{0} " + either("//", "/") + " {k}"),
        *((["text"], "length({0})"), (["boolean"], "{0}::INTEGER"), (["decimal"], "{0}::INTEGER % 100")),
    ],
    WIDE: [(["integer"], "{0}::BIGINT"), (["wide"], "{0} % 7"), (["wide"], "{0} " + either("//", "/") + " 3")],
    DECIMAL: [
        *((["decimal"], form) for form in ("-{0}", "{0} + {k}", "round({0})", "floor({0})", "round({0}, 1)")),
        *((["decimal"], "{0}::DECIMAL(12,1)"), (["integer"], "{0}::DECIMAL(12,2)"), (["integer"], "{0} * 0.5")),
    ],
    DOUBLE: [
        *((["float"], form) for form in ("-{0}", "{0} + {k}", "{0} * {k}", "abs({0})", "ceil({0})")),
        (["integer"], "{0}::DOUBLE PRECISION"),
    ],
    TEXT: [
        *((["text"], form) for form in ("lower({0})", "upper({0})", "left({0}, {k})", "{0} || 'c'", "trim({0})")),
        *((["integer"], "{0}::TEXT"), (["date"], "{0}::TEXT"), (["text", "text"], "concat({0}, {1})")),
    ],
    DATE: [(["date"], "{0} + {k}"), (["timestamp"], "{0}::DATE"), (["instant"], "{0}::DATE")],
    TIMESTAMP: [
        *[(["date"], "date_trunc('{unit}', {0}" + either("", "::timestamp") + ")")] * 3,
        *[(["timestamp"], "date_trunc('{unit}', {0})")] * 3,
        *(([family], f"{{0}} {sign} INTERVAL '{{span}}'") for family in ("date", "timestamp") for sign in "+-"),
        *((["date"], "{0}::TIMESTAMP"), (["instant"], "{0}::TIMESTAMP"), (["timestamp", "interval"], "{0} + {1}")),
    ],
    INSTANT: [
        *[(["instant"], "date_trunc('{unit}', {0})")] * 2,
        *(
            (["instant"], "{0} + INTERVAL '{span}'"),
            (["date"], "{0}::TIMESTAMPTZ"),
            (["timestamp"], "{0}::TIMESTAMPTZ"),
        ),
    ],
}
DATE_PARTS = [part_of(type.family) for type in TIMES]
PLACE = re.compile(r"\{(\w+)\}")


class Expressions:
    """An expression is a Column whose name is its SQL."""

    def __init__(self, rng, world, columns):
        self.rng = rng
        self.world = world
        self.columns = columns

    def any_type(self):
        integers = any(column.type == INTEGER for column in self.columns) and self.rng.random() < 0.4
        return INTEGER if integers else self.rng.choice(self.columns).type

    def peer_type(self, type):
        """Mostly the same."""
        kin = next((kin for kin in (NUMBERS, TIMES) if type in kin), [type])
        return self.rng.choice(kin) if self.rng.random() < (0.5 if type in TIMES else 0.15) else type

    def literal(self, type):
        text = "NULL" if self.rng.random() < 0.03 else self.rng.choice(self.world.values[type])
        if type == INTEGER and text != "NULL":
            return f"({text})"
        return f"CAST({text if text == 'NULL' else quote(text)} AS {type.name})"

    def filled(self, form, depth):
        families, template = form
        operands = [self.sql(BY_FAMILY[family], depth - 1) for family in families]
        words = {word: self.rng.choice(choices) for word, choices in WORDS.items() if f"{{{word}}}" in template}
        return "(" + PLACE.sub(lambda place: words.get(place[1]) or operands[int(place[1])], template) + ")"

    def sql(self, type, depth=1):
        rng, fitting = self.rng, [column.name for column in self.columns if column.type == type]
        if depth <= 0 or (fitting and rng.random() < 0.55):
            return rng.choice(fitting) if fitting else self.literal(type)
        if type == BOOLEAN:
            return self.condition(0, depth - 1)
        if type in FORMS and rng.random() < 0.75:
            return self.filled(rng.choice(FORMS[type]), depth)
        x, y = self.sql(type, depth - 1), rng.choice([self.sql(type, 0), self.literal(type)])
        if rng.random() < 0.3:
            return f"(CASE WHEN {self.condition(0, 0)} THEN {x} {rng.choice(['', f'ELSE {y}'])} END)"
        return f"{rng.choice(['coalesce', 'coalesce', 'nullif', 'least', 'greatest'])}({x}, {y})"

    def value(self, type=None, depth=1):
        type = type or self.any_type()
        return Column(self.sql(type, depth), type)

    def condition(self, nesting=1, depth=1):
        rng = self.rng
        if nesting > 0 and rng.random() < 0.3:
            return self.combined([self.condition(nesting - 1, depth) for _ in range(rng.randint(2, 3))])
        return self.row_test() if rng.random() < 0.05 else self.test_of(self.value(depth=depth), depth)

    def row_test(self):
        rng, types = self.rng, [self.any_type() for _ in range(self.rng.randint(2, 3))]

        def row():
            return f"({', '.join(self.literal(type) if rng.random() < 0.3 else self.sql(type, 0) for type in types)})"

        if rng.random() < 0.3:
            return f"({row()} {rng.choice(['IN', 'NOT IN'])} ({row()}, {row()}))"
        return f"({row()} {rng.choice(COMPARISONS)} {row()})"

    def combined(self, conditions):
        return f"({self.rng.choice(['', '', 'NOT '])}({self.rng.choice([' OR ', ' AND ']).join(conditions)}))"

    def test_of(self, value, depth=1):
        rng, x, peer = self.rng, value.name, self.peer_type(value.type)
        y, negated = self.sql(peer, depth - 1), rng.choice(["", "", "NOT "])

        def constant():
            return self.literal(peer)

        def compared():
            return f" {rng.choice(COMPARISONS)} ".join(rng.sample([x, constant()], 2))

        forms = [
            *[compared] * 5,
            *[lambda: f"{x} {rng.choice(COMPARISONS)} {y}"] * 3,
            lambda: f"{x} IS {negated}NULL",
            lambda: f"{x} {negated}IN ({', '.join(constant() for _ in range(rng.choice([1, 2, 7])))})",
            lambda: f"{x} {negated}IN ({y}, {constant()})",
            lambda: f"{x} {negated}BETWEEN {' AND '.join(rng.sample([constant(), constant(), y], 2))}",
            lambda: f"{negated}({x} = {y} OR ({x} IS NULL AND {y} IS NULL))",
            lambda: f"({compared()}) {rng.choice(['AND', 'OR'])} ({compared()})",
            lambda: f"({compared()}) IS {negated}{rng.choice(['TRUE', 'FALSE'])}",
        ]
        if value.type == TEXT:
            pattern = quote(rng.choice(["a%", "%c", "a_", "%", "", "_%", "%b%", "é%", "a"]))
            forms += [lambda: f"{x} {negated}{rng.choice(['LIKE', 'ILIKE'])} {pattern}"] * 4
            regex = quote(rng.choice(["", "^a", "c$", "^ab$", "a.c", "b", "^(a|é)", "^a.*", "^$"]))
            forms += [lambda: negated + either(f"regexp_matches({x}, {regex})", f"({x} ~ {regex})")] * 2
        return f"({rng.choice(forms)()})"

    def date_value(self):
        if self.rng.random() < 0.15:
            return Column(self.filled(self.rng.choice(DATE_PARTS), self.rng.choice([1, 2])), INTEGER)
        type = self.rng.choice([DATE, TIMESTAMP, TIMESTAMP, INSTANT])
        return Column(self.filled(self.rng.choice(FORMS[type]), self.rng.choice([1, 1, 2])), type)

    def aggregate(self, distinct=True):
        """Any order of the rows gives the same."""
        rng, value = self.rng, self.rng.choice(self.columns)
        x, type = value.name, value.type
        once = rng.choice(["", "", "DISTINCT "]) if distinct else ""
        calls = [("count(*)", INTEGER), (f"count({once}{x})", INTEGER)]
        calls += [(f"{name}({x})", type) for name in (("bool_and", "bool_or") if type == BOOLEAN else ("min", "max"))]
        if type in (INTEGER, DECIMAL, DOUBLE):
            calls += [(f"sum({once}{x})", type)] * 2
        if type == INTEGER:
            calls.append((f"sum({x} + {rng.choice(WORDS['k'])})", type))
        call, type = rng.choice(calls)
        return Column(call + (f" FILTER (WHERE {self.test_of(value, 0)})" if rng.random() < 0.15 else ""), type)


def narrowed(call):
    """Sums of integers are wider in Varve than in PostgreSQL, where they may become decimals."""
    return Column(f"({call.name})::INTEGER", INTEGER) if call.name.startswith("sum") and call.type == INTEGER else call


def direction(rng):
    return f"{rng.choice(['ASC', 'DESC'])} NULLS {rng.choice(['FIRST', 'LAST'])}"


def order_by(rng, keys):
    return "ORDER BY " + ", ".join(f"{key} {direction(rng)}" for key in keys)
