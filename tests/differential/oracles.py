"""Holds Varve against oracles that do not share DuckDB's faults.

They are PostgreSQL, Varve without its optimiser, and the rule that p, NOT p and p IS NULL partition any rows.
"""

import contextlib
import random

import psycopg

from tests.differential.portable import casts, dialects
from tests.differential.portable.families import FAMILIES as PORTABLE_FAMILIES
from tests.differential.portable.tables import random_world
from tests.differential.queries import Generator
from tests.differential.sessions import NO_SHORT_CUTS, Session, VarveSession, as_statements, random_settings
from tests.differential.tables import random_tables, sample_values
from tests.differential.verdicts import (
    Outcome,
    Verdict,
    agreement,
    difference,
    is_about_values,
    is_error,
    refusal,
    same_rows,
    summary,
)

ORACLES = ("postgres", "unoptimized", "partition")
POSTGRES_TIMEOUT_S = 2
ASKED_AGAIN = 0.2  # The share of queries that also check reuse, at twice the cost.
# Over all of DuckDB's types and functions, which PostgreSQL cannot judge.
NATIVE_FAMILIES = {"types": Generator.filtered_query, "functions": Generator.function_query}
FAMILIES = (*PORTABLE_FAMILIES, *NATIVE_FAMILIES)
NATIVE_SIZES = [(0, 1), (2, 1), (5, 2), (9, 1), (20, 3), (40, 1), (60, 2), (150, 1)]


class Oracles(contextlib.AbstractContextManager):
    """Makes the seed's tables, and drops them at the end."""

    def __init__(self, dsn, postgres_dsn, seed, oracles=ORACLES):
        self.seed = seed
        self.oracles = oracles
        self.varve, self.unoptimized = VarveSession.open(dsn), VarveSession.open(dsn)
        if "unoptimized" in oracles:
            self.unoptimized.set(NO_SHORT_CUTS)
        self.world = random_world(seed)
        self.native_tables = random_tables(seed, sizes=NATIVE_SIZES)
        for table in self.world.tables + self.native_tables:
            self.varve.load(table)
        for table in self.native_tables:
            sample_values(table, self.varve)
        self.postgres = Session.open(postgres_dsn, POSTGRES_TIMEOUT_S)
        self.postgres.set({"TimeZone": dialects.ZONE_RULES[self.world.time_zone], "search_path": "pg_temp"})
        self.postgres.execute(casts.POSTGRES_FUNCTIONS)
        for table in self.world.tables:
            self.postgres.execute(
                "; ".join([*(statement for statement, _ in table.statements), f"ANALYZE {table.name}"])
            )

    def __exit__(self, *_):
        with self.varve, self.unoptimized, self.postgres:
            self.varve.drop(self.world.tables + self.native_tables)

    @property
    def is_connected(self):
        return not (self.varve.closed or self.unoptimized.closed)

    def check(self, number):
        family, rng = FAMILIES[number % len(FAMILIES)], random.Random(f"oracles {self.seed} {number}")
        if family in NATIVE_FAMILIES:
            query = NATIVE_FAMILIES[family](Generator(rng, self.native_tables, for_plain_duckdb=False))
        else:
            query = PORTABLE_FAMILIES[family](rng, self.world)
        settings = random_settings(self.seed, number)
        self.varve.set(settings)
        verdict, detail = self.judge(query, again=rng.random() < ASKED_AGAIN)
        title = f"{verdict.value} in {family}: --oracles --seed {self.seed} --query {number}"
        context = f"{as_statements(settings)}\n{query.time_zone} {query.parameters}"
        return Outcome(verdict, f"{title}\n{detail}\n{context}\n{query.sql}")

    def judge(self, query, again):
        expected = self.postgres.answer(query.postgres_sql) if query.postgres_sql else None
        if is_error(expected) and not (query.can_fail and isinstance(expected, psycopg.DataError)):
            return Verdict.SKIPPED, f"PostgreSQL: {expected}"
        actual, *repeated = self.varve.ask_with_reuse(query) if again else [self.varve.ask(query)]
        if refusal(actual) == Verdict.UNSUPPORTED:
            return Verdict.UNSUPPORTED, summary(actual)
        opinions = []
        if "postgres" in self.oracles and query.postgres_sql:
            opinions.append(("PostgreSQL", expected))
        if "unoptimized" in self.oracles:
            opinions.append(("Without the optimiser, it", self.unoptimized.ask(query)))
        opinions += [("Asked again, it", answer) for answer in repeated]
        if "unoptimized" in self.oracles:
            titles = ["With no short cut, it", "With all short cuts forced, it"]
            opinions += zip(titles, self.varve.both_ways(lambda: self.varve.ask(query)), strict=True)
        for oracle, opinion in opinions:
            if verdict := self.weigh(query, opinion, actual):
                return verdict, difference(oracle, opinion, actual)
        if is_error(actual):
            return refusal(actual), summary(actual)
        if "partition" in self.oracles and query.partition:
            return self.check_partition(query, actual)
        return agreement(actual)

    def weigh(self, query, opinion, actual):
        """None if they agree."""
        errors = [answer for answer in (opinion, actual) if is_error(answer)]
        if not errors:
            if query.postgres_sql:
                return None if dialects.same_values(opinion, actual) else Verdict.WRONG
            return None if same_rows(query, opinion, actual) else Verdict.WRONG
        if not query.postgres_sql:
            if len(errors) == 2:  # It may be nonsense.
                return Verdict.FAILED if Verdict.FAILED in map(refusal, errors) else None
            return Verdict.ONE_PLAN_FAILS if is_about_values(errors[0]) else Verdict.FAILED
        if query.can_fail and all(isinstance(error, psycopg.DataError) for error in errors):
            return None if len(errors) == 2 else Verdict.WRONG
        return Verdict.FAILED

    def check_partition(self, query, kept):
        rest, whole = map(self.varve.ask, query.partition)
        if is_error(rest) and is_error(whole):  # The bad value is among the other rows.
            return refusal(rest), summary(rest)
        parts = rest if is_error(rest) else kept + rest
        if verdict := self.weigh(query, whole, parts):
            return verdict, difference("With no condition, it", whole, parts) + f"\n{query.partition[0].sql}"
        return agreement(whole)
