"""Random scalar expressions, conditions and aggregates.

Each has one right answer, whatever the order of the rows, and hardly any can fail: which rows reach an expression
differs from plan to plan.
"""

import re

from tests.differential.column_types import (
    BIGINT,
    BOOLEAN,
    COMMON,
    DATE,
    DOUBLE,
    HUGEINT,
    INTEGER,
    RARE,
    TIMESTAMP,
    TIMESTAMPTZ,
    VARCHAR,
    quote,
)
from tests.differential.tables import Column

# Around a literal that is to be sent as a parameter.
PARAMETER_START, PARAMETER_END = "\x01", "\x02"

COMPARISONS = ("=", "=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM")
NUMBERS = ("integer", "decimal", "float")
SPELLED_AS_IN_POSTGRES = (*NUMBERS, "boolean", "text", "instant", "time", "uuid", "interval")
# Plain DuckDB compares these with other types in a type that does not hold their values.
UNMIXABLE = {"HUGEINT", "UHUGEINT", "DECIMAL(38,10)", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"}

# By family: a template and its result's type, where None is the argument's.
FUNCTIONS = {
    "integer": [
        ("{} % 7", HUGEINT),
        ("{} // 10", HUGEINT),
        ("TRY({} + 1)", HUGEINT),
        ("TRY_CAST({} AS INT)", INTEGER),
    ],
    "decimal": [("{}::DOUBLE", DOUBLE), ("TRY_CAST({} AS BIGINT)", BIGINT), ("-{}", None)],
    "float": [("-{}", None), ("floor({})", None), ("isnan({})", BOOLEAN), ("TRY_CAST({} AS INT)", INTEGER)],
    "boolean": [("NOT {}", None), ("{}::INT", INTEGER)],
    "text": [
        *((call, None) for call in ("lower({})", "left({}, 2)", "right({}, 1)", "{} || 'é'", "{}[2:9]")),
        *(("length({})", BIGINT), ("TRY_CAST({} AS INT)", INTEGER), ("regexp_replace({}, '[0-4]', '', 'g')", None)),
    ],
    "instant": [
        *(("{}::DATE", DATE), ("{}::TIMESTAMP", TIMESTAMP), ("{}::TIMESTAMP::TIMESTAMPTZ", TIMESTAMPTZ)),
        *(("year({})", BIGINT), ("hour({})", BIGINT), ("date_trunc('month', {})::DATE", DATE)),
        *(("({} + INTERVAL 1 DAY)::TIMESTAMP", TIMESTAMP), ("strftime({}, '%Y-%m %H')", VARCHAR)),
        ("timezone('Asia/Kolkata', {}::TIMESTAMP)", TIMESTAMPTZ),
    ],
    "interval": [("epoch({})", DOUBLE)],
    "blob": [("octet_length({})", BIGINT)],
    "json": [("{} ->> 'k'", VARCHAR)],
    "enum": [("enum_code({})", INTEGER)],
    "list": [("{}[1]", INTEGER), ("len({})", BIGINT), ("list_transform({}, x -> x // 2)", None)],
    "texts": [("{}[1]", VARCHAR), ("list_contains({}, 'x')", BOOLEAN), ("list_filter({}, x -> x > 'w')", None)],
    "array": [("{}[2]", INTEGER)],
    "lists": [("{}[2][1]", BIGINT), ("len(flatten({}))", BIGINT)],
    "struct": [("({}).a", INTEGER), ("({}).b", VARCHAR)],
    "deep": [("({}[1]).s.x", INTEGER), ("({}[1]).l[1]", DATE)],
    "map": [("{}['k']", INTEGER), ("cardinality({})::BIGINT", BIGINT)],
}

# Over any value {x} that has no lookalikes, a unique or at least tie-breaking order {x}, and a small integer {i}.
EXACT_AGGREGATES = [
    *(("count(*)", BIGINT), ("count({x})", BIGINT), ("count(DISTINCT {x})", BIGINT), ("count(DISTINCT {x})", BIGINT)),
    *(("min({x})", None), ("max({x})", None), ("first({x} ORDER BY {x} DESC NULLS FIRST)", None)),
    *(("arg_min({x}, {x})", None), ("max_by({x}, {x})", None), ("any_value({x} ORDER BY {x})", None)),
    *(("quantile_disc({x}, 0.3)", None), ("min(DISTINCT {x})", None)),
    *(("sum({i})", HUGEINT), ("sum(DISTINCT {i})", HUGEINT), ("bit_xor({i})", BIGINT), ("bit_and({i})", BIGINT)),
    *(("bit_or({i})", BIGINT), ("median({i})", DOUBLE), ("count_if({i} > 3)", HUGEINT)),
    *(("bool_and({i} > 0)", BOOLEAN), ("bool_or({i} = 1)", BOOLEAN), ("regr_count({i}, {i})::BIGINT", BIGINT)),
    *(("md5(string_agg({x}::VARCHAR, ',' ORDER BY {x}))", VARCHAR), ("md5(histogram({i})::VARCHAR)", VARCHAR)),
    *(("md5(list_sort(list(DISTINCT {i}))::VARCHAR)", VARCHAR), ("max({i}, 3)::VARCHAR", VARCHAR)),
]
ROUNDED_AGGREGATES = [
    *(f"{name}({{f}})" for name in ("sum", "avg", "fsum", "favg", "stddev_samp", "var_pop", "sem")),
    *("avg({i})", "avg(DISTINCT {i})", "sum(DISTINCT {f})", "covar_pop({f}, {i})", "regr_avgx({f}, {i})"),
    *("regr_sxy({f}, {i})", "entropy({i})", "product(sign({f}))", "quantile_cont({f}, 0.9)", "mad({f})"),
]


def settled(value):
    """0.0 and -0.0 are equal, so either may come first in an order. This leaves only the first."""
    return Column(f"({value.name} + 0)", value.type, value.values) if value.type.family == "float" else value


class Expressions:
    """An expression is a Column whose name is its SQL. If plain DuckDB is to judge it, it avoids that one's faults."""

    def __init__(self, rng, columns, for_plain_duckdb):
        self.rng = rng
        self.columns = columns
        self.for_plain_duckdb = for_plain_duckdb

    def cast(self, text, type):
        """Without its optimiser, plain DuckDB overwrites its heap on a bare cast to a struct."""
        value = f"TRY_CAST({text} AS {type.name})"
        return f"[{value}][1]" if self.for_plain_duckdb and type.family == "struct" else value

    def are_comparable(self, a, b, also_across=()):
        related = a.family == b.family or {a.family, b.family} <= set(also_across)
        return a.name == b.name or (related and not (self.for_plain_duckdb and {a.name, b.name} & UNMIXABLE))

    def column(self, *families):
        fitting = [column for column in self.columns if column.type.family in families]
        return self.rng.choice(fitting or self.columns)

    def text_of(self, value):
        return self.rng.choice(value.values if value.values and self.rng.random() < 0.8 else value.type.edges)

    def literal(self, value):
        """Mostly of the value's own type; otherwise DuckDB has to cast one side."""
        rng, type = self.rng, value.type
        if rng.random() < 0.02:
            return "NULL"
        text = quote(self.text_of(value))
        if rng.random() < 0.1 and type.family in SPELLED_AS_IN_POSTGRES and re.fullmatch(r"id|c\d+", value.name):
            return rng.choice([text, PARAMETER_START + text + PARAMETER_END])  # Typed by its context.
        if rng.random() < 0.05:
            text = PARAMETER_START + text + PARAMETER_END + "::VARCHAR"
        if rng.random() < 0.15:
            type = rng.choice([other for other in COMMON + RARE if self.are_comparable(type, other, NUMBERS)])
        return self.cast(text, type)

    def value(self):
        rng, column = self.rng, self.column()
        if rng.random() < 0.7:
            return column
        general = [("{}::VARCHAR", VARCHAR), ("{} IS NULL", BOOLEAN)]
        if column.type.family != "array":
            general.append((f"coalesce({{}}, {self.cast(quote(self.text_of(column)), column.type)})", None))
        template, type = rng.choice(FUNCTIONS.get(column.type.family, []) * 2 + general)
        if self.for_plain_duckdb:  # Its TRY would also turn its input into NULL.
            template = template.replace("TRY({} + 1)", "TRY(({} + 1) | 0)")
        sql = f"({template.replace('{}', column.name, 1)})"
        keeps_values = type is None or type.family == column.type.family
        return Column(sql, type or column.type, column.values if keeps_values else ())

    def condition(self, depth=2):
        rng = self.rng
        if depth > 0 and rng.random() < 0.25:
            parts = [self.condition(depth - 1) for _ in range(rng.randint(2, 3))]
            return f"{rng.choice(['', '', 'NOT '])}({rng.choice([' OR ', ' OR ', ' AND ']).join(parts)})"
        value = self.value()
        x, negated = value.name, rng.choice(["", "", "NOT "])

        def compared():
            return f"{x} {rng.choice(COMPARISONS)} {self.literal(value)}"

        def listed():
            return ", ".join(self.literal(value) for _ in range(rng.choice([1, 2, 3, 8, 30])))

        forms = [
            *[compared] * 3,
            lambda: f"{x} {rng.choice(['<>', '<=', '>='])} {self.literal(value)}",
            lambda: f"{x} IS {rng.choice(['', 'NOT '])}NULL",
            lambda: f"{x} {negated}IN ({listed()})",
            lambda: f"{compared()} OR {rng.choice([compared(), f'{x} IS NULL'])}",
            lambda: f"({compared()}) IS NOT {rng.choice(['TRUE', 'FALSE'])}",
            lambda: f"{x} {negated}BETWEEN {self.literal(value)} AND {self.literal(value)}",
        ]
        if peers := [column.name for column in self.columns if self.are_comparable(value.type, column.type)]:
            forms.append(lambda: f"{x} {rng.choice(COMPARISONS)} {rng.choice(peers)}")
        if value.type.family == "text":
            forms += [lambda: self.text_condition(value)] * 5
        return f"({rng.choice(forms)()})"

    def text_condition(self, value):
        rng, x, text = self.rng, value.name, self.text_of(value)
        start = text[: rng.randint(0, len(text))]
        collation = rng.choice(["nocase", "noaccent", "nocase.noaccent", "de"])
        return rng.choice(
            [
                f"{x} {rng.choice(['LIKE', 'NOT LIKE', 'ILIKE'])} {quote(start + rng.choice(['%', '_%', '%1']))}",
                f"{x} LIKE {quote('%' + text[-2:] + rng.choice(['', '%']))}",
                f"starts_with({x}, {quote(start)})",
                f"{x} COLLATE {collation} {rng.choice(COMPARISONS[:7])} {quote(text.upper())}",
                f"regexp_matches({x}, '^[a-w].*[13]$')",
            ]
        )

    def small_integer(self):
        column = self.column("integer")
        if column.type.family != "integer":
            return f"length({column.name}::VARCHAR)"
        return column.name if column.type == INTEGER else f"TRY_CAST({column.name} AS INTEGER)"

    def modest_float(self):
        """Sums of these differ between orders by rounding alone."""
        column = self.column("float", "decimal")
        x = column.name if column.type.family in NUMBERS else self.small_integer()
        return f"(CASE WHEN abs({x}::DOUBLE) < 1e4 THEN {x}::DOUBLE END)"

    def call(self, template, x=""):
        sql = template.format(x=x, i=f"({self.small_integer()} % 100000)", f=self.modest_float())
        if sql.endswith(")") and not sql.startswith("md5") and self.rng.random() < 0.25:
            sql += f" FILTER (WHERE {self.condition(0)})"
        return sql

    def exact_aggregate(self):
        value = self.value()
        if value.type.family in ("integer", "decimal") and self.rng.random() < 0.3 and "HUGE" not in value.type.name:
            return Column(f"sum({value.name})::VARCHAR", VARCHAR)
        template, type = self.rng.choice(EXACT_AGGREGATES)
        if self.for_plain_duckdb or not template.startswith(("min({x})", "max({x})", "count(")):
            value = settled(value)
        return Column(self.call(template, value.name), type or value.type, () if type else value.values)

    def rounded_aggregate(self):
        return Column(self.call(self.rng.choice(ROUNDED_AGGREGATES)), DOUBLE)
