"""Sends the same text to PostgreSQL and to Varve's default dialect. Varve must give the same result, or an error."""

import contextlib
import math
import random
import re
import struct
from dataclasses import dataclass
from decimal import Decimal

import psycopg

from tests.differential.as_written import shop
from tests.differential.as_written.known_errors import ONLY_IN_POSTGRES, ONLY_IN_VARVE, is_among
from tests.differential.as_written.statements import is_ordered, random_statement
from tests.differential.sessions import Session, as_statements, random_settings
from tests.differential.verdicts import SHOWN_ROWS, Outcome, Verdict, agreement, is_error, summary
from tests.support.short_cuts import BOTH_WAYS, SHORT_CUTS

LEAST_ANSWERED_SHARE = 0.95
# A client reads the types of one kind alike.
KINDS = {"int2": "integer", "int4": "integer", "int8": "integer", "varchar": "text", "bpchar": "text", "name": "text"}
# Relative, then absolute. A numeric ends at its 20th place, and a percentage of it two places earlier. Floats are added
# up in another order.
TOLERANCES = {"numeric": (0, Decimal("1e-17")), "float8": (1e-12, 1e-12), "float4": (0, 0), "integer": (0, 0)}
TOLERANCES["sum of float4"] = (1e-5, 1e-5)
# Without one of these, a statement's numerics must agree in every digit.
ROUNDS = re.compile(r"[/^]|float\S* AS numeric\)|\b(avg|sqrt|stddev\w*|var\w*|pow\w*|ln|log\w*|exp)\(", re.IGNORECASE)
# A call of a function on numerics without a scale.
HAS_OWN_PLACES = re.compile(r"\bbare_\d|'::numeric\).* FROM samples")


@dataclass
class Result:
    names: list[str]
    kinds: list[str]
    rows: list[tuple]


def kind_of(oid):
    type = psycopg.postgres.types.get(oid)
    if type is None or type.name.startswith(("record", "reg")):  # A row or an object's name is sent as text.
        return "text"
    return KINDS.get(type.name, type.name) + ("[]" if oid == type.array_oid else "")


def last_result(session, statement):
    """Several statements run in a transaction that is undone."""
    if " ; " not in statement:
        return session.execute(statement).pgresult
    with session.transaction(force_rollback=True):
        return [session.execute(part).pgresult for part in statement.split(" ; ")][-1]


def ask(session, statement):
    try:
        result = last_result(session, statement)
    except psycopg.Error as error:
        return error
    columns = range(result.nfields)
    kinds = [kind_of(result.ftype(column)) for column in columns]

    def cell(row, column):
        text = result.get_value(row, column)
        return None if text is None else (Decimal if kinds[column] in TOLERANCES else str)(text.decode())

    rows = [tuple(cell(row, column) for column in columns) for row in range(result.ntuples)]
    if not is_ordered(statement):
        rows.sort(key=in_any_order)
    return Result([result.fname(column).decode() for column in columns], kinds, rows)


def in_any_order(row):
    return [(value is None, value != value, value == value and value) for value in row]


def without_last_zeros(result):
    """The manual lets a number in an array or in JSON end in other zeros. Text in quotes keeps its own."""

    def trimmed(kind, cell):
        if cell is None or kind not in ("numeric[]", "json", "jsonb"):
            return cell
        return re.sub(r'"[^"]*"|(\.\d+)', lambda part: part[1].rstrip("0").rstrip(".") if part[1] else part[0], cell)

    rows = (tuple(map(trimmed, result.kinds, row)) for row in result.rows)
    return Result(result.names, result.kinds, sorted(rows, key=in_any_order))


def is_beyond_numeric(result):
    """The manual says that such a constant stays a float."""
    return any(not (value.is_finite() and -20 <= value.adjusted() < 18) for (value,) in result.rows if value)


def same_cell(kind, expected, actual, is_exact=False):
    if kind == "float4" and None not in (expected, actual):  # One real can have two shortest spellings.
        return struct.pack("f", expected) == struct.pack("f", actual) or expected == actual
    relative, absolute = (0, 0) if is_exact and kind == "numeric" else TOLERANCES.get(kind, (0, 0))
    if not absolute or None in (expected, actual):
        return expected == actual or str(expected) == str(actual) == "NaN"
    if kind == "numeric" and expected.is_finite() and actual.is_finite():
        return abs(expected - actual) <= absolute
    return str(expected) == str(actual) or math.isclose(expected, actual, rel_tol=relative, abs_tol=absolute)


def first_difference(expected, actual, is_exact=False):
    """None if there is none."""
    pairs = [("names", expected.names, actual.names), ("types", expected.kinds, actual.kinds)]
    pairs.append(("number of rows", len(expected.rows), len(actual.rows)))
    differing = [pair for pair in pairs if pair[1] != pair[2]] or [
        ("row", one, other)
        for one, other in zip(expected.rows, actual.rows, strict=True)
        if not all(same_cell(*cells, is_exact) for cells in zip(expected.kinds, one, other, strict=True))
    ]
    return "{}: PostgreSQL has {}, Varve {}".format(*differing[0]) if differing else None


def judge(postgres, varve, statement):
    expected = ask(postgres, statement)
    if is_error(expected):
        must_fail = isinstance(expected, psycopg.DataError) and not is_among(ONLY_IN_POSTGRES, expected)
        # PostgreSQL casts a write's constants while it plans, and Varve only for the rows that it changes.
        if " ; " in statement and is_error(ask(postgres, "EXPLAIN " + statement.split(" ; ")[0])):
            must_fail = False
        if must_fail and not is_error(actual := ask(varve, statement)):
            return Verdict.WRONG, f"PostgreSQL has {summary(expected)}, Varve {actual.rows[:SHOWN_ROWS]}"
        return Verdict.SKIPPED, f"PostgreSQL: {expected}"
    actual = ask(varve, statement)
    if is_error(actual):
        return Verdict.UNSUPPORTED if is_among(ONLY_IN_VARVE, actual) else Verdict.FAILED, summary(actual)
    if "(NULL::" in statement and set(actual.rows) == {(None,)}:  # DuckDB folds a call of a NULL constant to any NULL.
        actual.kinds = expected.kinds
    if expected.kinds == ["numeric"] and actual.kinds[0].startswith("float") and is_beyond_numeric(expected):
        expected.kinds = actual.kinds
    if statement.startswith("SELECT sum(float4_") and expected.kinds == actual.kinds:
        expected.kinds = actual.kinds = ["sum of float4"]
    if HAS_OWN_PLACES.search(statement):
        expected, actual = without_last_zeros(expected), without_last_zeros(actual)
    difference = first_difference(expected, actual, is_exact=not ROUNDS.search(statement))
    return (Verdict.WRONG, difference) if difference else agreement(actual.rows)


def answered_share(verdicts):
    """Of the statements that PostgreSQL accepts, among these counts of verdicts."""
    return 1 - verdicts[Verdict.UNSUPPORTED] / max(verdicts.total() - verdicts[Verdict.SKIPPED], 1)


class AsWritten(contextlib.AbstractContextManager):
    """Makes the seed's tables in a schema of their own, and drops it at the end."""

    def __init__(self, dsn, postgres_dsn, seed, traps=False):
        self.seed, self.traps = seed, traps
        self.varve, self.postgres = Session.open(dsn), Session.open(postgres_dsn)
        for session in (self.varve, self.postgres):
            session.execute(f"CREATE SCHEMA shop{seed}")
            session.set({"search_path": f"shop{seed}", "TimeZone": shop.ZONES[seed % len(shop.ZONES)]})
            for statement in shop.setup(seed):
                session.execute(statement)

    def __exit__(self, *_):
        for session in (self.varve, self.postgres):
            with session, contextlib.suppress(psycopg.OperationalError):  # The coordinator may have crashed.
                session.execute(f"DROP SCHEMA shop{self.seed} CASCADE")

    @property
    def is_connected(self):
        return not self.varve.closed

    def check(self, number):
        rng = random.Random(f"as written {self.seed} {number}")
        statement = random_statement(rng, "trap" if self.traps else "statement")
        settings = random_settings(self.seed, number)
        self.varve.set(settings)
        verdict, detail = self.judge(statement)
        if verdict in (Verdict.AGREED, Verdict.AGREED_ON_NOTHING):
            for way, (other, why) in zip(BOTH_WAYS, self.varve.both_ways(lambda: self.judge(statement)), strict=True):
                if other != verdict:
                    verdict, detail = other, f"{why}\nSET {SHORT_CUTS} = '{way}'"
                    break
        title = f"{verdict.value}: --as-written{' --traps' * self.traps} --seed {self.seed} --query {number}"
        return Outcome(verdict, f"{title}\n{detail}\n{as_statements(settings)}\n{statement}")

    def judge(self, statement):
        return judge(self.postgres, self.varve, statement)
