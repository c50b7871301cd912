"""Sends the same text to PostgreSQL and to Varve's default dialect. Varve must give the same result, or an error."""

import contextlib
import math
import random
import struct
from dataclasses import dataclass
from decimal import Decimal

import psycopg

from tests.differential.as_written import shop
from tests.differential.as_written.statements import is_ordered, random_statement
from tests.differential.sessions import Session, as_statements, random_settings
from tests.differential.verdicts import Outcome, Verdict, agreement, is_error, summary

LEAST_ANSWERED_SHARE = 0.95
# A client reads the types of one kind alike.
KINDS = {"int2": "integer", "int4": "integer", "int8": "integer", "varchar": "text", "bpchar": "text", "jsonb": "json"}
# Relative, then absolute. A numeric ends at its 20th place, and has a double's digits after a root or a variance.
# Floats are added up in another order.
TOLERANCES = {"numeric": (1e-12, 1e-17), "float8": (1e-12, 1e-12), "float4": (0, 0), "integer": (0, 0)}


@dataclass
class Result:
    names: list[str]
    kinds: list[str]
    rows: list[tuple]


def kind_of(oid):
    type = psycopg.postgres.types[oid]
    return KINDS.get(type.name, type.name) + ("[]" if oid == type.array_oid else "")


def ask(session, statement):
    try:
        result = session.execute(statement).pgresult
    except psycopg.Error as error:
        return error
    columns = range(result.nfields)
    kinds = [kind_of(result.ftype(column)) for column in columns]

    def cell(row, column):
        text = result.get_value(row, column)
        return None if text is None else (Decimal if kinds[column] in TOLERANCES else str)(text.decode())

    rows = [tuple(cell(row, column) for column in columns) for row in range(result.ntuples)]
    if not is_ordered(statement):
        rows.sort(key=lambda row: [(value is None, value) for value in row])
    return Result([result.fname(column).decode() for column in columns], kinds, rows)


def same_cell(kind, expected, actual):
    if kind == "float4" and None not in (expected, actual):  # One real can have two shortest spellings.
        return struct.pack("f", expected) == struct.pack("f", actual) or expected == actual
    relative, absolute = TOLERANCES.get(kind, (0, 0))
    if not relative or None in (expected, actual):
        return expected == actual or str(expected) == str(actual) == "NaN"
    return str(expected) == str(actual) or math.isclose(expected, actual, rel_tol=relative, abs_tol=absolute)


def first_difference(expected, actual):
    """None if there is none."""
    pairs = [("names", expected.names, actual.names), ("types", expected.kinds, actual.kinds)]
    pairs.append(("number of rows", len(expected.rows), len(actual.rows)))
    differing = [pair for pair in pairs if pair[1] != pair[2]] or [
        ("row", one, other)
        for one, other in zip(expected.rows, actual.rows, strict=True)
        if not all(map(same_cell, expected.kinds, one, other))
    ]
    return "{}: PostgreSQL has {}, Varve {}".format(*differing[0]) if differing else None


def answered_share(verdicts):
    """Of the statements that PostgreSQL accepts, among these counts of verdicts."""
    return 1 - verdicts[Verdict.UNSUPPORTED] / max(verdicts.total() - verdicts[Verdict.SKIPPED], 1)


class AsWritten(contextlib.AbstractContextManager):
    """Makes the seed's tables in a schema of their own, and drops it at the end."""

    def __init__(self, dsn, postgres_dsn, seed):
        self.seed = seed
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
        statement = random_statement(random.Random(f"as written {self.seed} {number}"))
        settings = random_settings(self.seed, number)
        self.varve.set(settings)
        verdict, detail = self.judge(statement)
        title = f"{verdict.value}: --as-written --seed {self.seed} --query {number}"
        return Outcome(verdict, f"{title}\n{detail}\n{as_statements(settings)}\n{statement}")

    def judge(self, statement):
        expected = ask(self.postgres, statement)
        if is_error(expected):
            return Verdict.SKIPPED, f"PostgreSQL: {expected}"
        actual = ask(self.varve, statement)
        if is_error(actual):
            is_clear = isinstance(actual, psycopg.DataError | psycopg.ProgrammingError | psycopg.NotSupportedError)
            return Verdict.UNSUPPORTED if is_clear else Verdict.FAILED, summary(actual)
        difference = first_difference(expected, actual)
        return (Verdict.WRONG, difference) if difference else agreement(actual.rows)
