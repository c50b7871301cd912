"""Loads a seed's tables into Varve and plain DuckDB, and compares their answers to its queries."""

import contextlib
import dataclasses
import threading

import duckdb
import psycopg

from tests.differential.queries import random_query
from tests.differential.sessions import NO_SHORT_CUTS, VarveSession, as_statements, random_settings
from tests.differential.tables import computed_in_place, random_tables, sample_values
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

DUCKDB_OPTIONS = {
    "threads": 1,
    "memory_limit": "4GB",
    "temp_directory": "",
    "disable_database_invalidation": True,
    # A checkpoint compresses even tables in memory, and the run-length encoding takes -0.0 and 0.0 for one value.
    "force_compression": "uncompressed",
}
DUCKDB_TIMEOUT_S = 10
DUCKDB_ERRORS = (duckdb.Error, UnicodeDecodeError)  # Some of its messages are cut inside a character.
DUCKDB_BAD_VALUES = (duckdb.DataError, duckdb.InvalidInputException)
DUCKDB_GIVES_UP = (duckdb.InterruptException, duckdb.OutOfMemoryException)
VARVE_GIVES_UP = (psycopg.errors.QueryCanceled, psycopg.errors.OutOfMemory)


class Comparison(contextlib.AbstractContextManager):
    """Makes the seed's tables, and drops them at the end."""

    def __init__(self, dsn, seed, large_rows):
        self.seed = seed
        self.varve, self.arbiter = VarveSession.open(dsn), VarveSession.open(dsn)
        self.arbiter.set(NO_SHORT_CUTS)
        self.duck = duckdb.connect(config=DUCKDB_OPTIONS)
        self.duck.execute("SET TimeZone = 'UTC'")
        self.tables = random_tables(seed, large_rows)
        for table in self.tables:
            self.varve.load(table)
            for statement, _ in table.statements:
                self.duck.execute(statement)
            sample_values(table, self.duck)

    def __exit__(self, *_):
        with self.varve, self.arbiter, self.duck:
            self.varve.drop(self.tables)

    @property
    def is_connected(self):
        return not (self.varve.closed or self.arbiter.closed)

    def ask_duckdb(self, query, optimizer):
        self.duck.execute(f"SET TimeZone = '{query.time_zone}'; PRAGMA {optimizer}_optimizer")
        timer = threading.Timer(DUCKDB_TIMEOUT_S, self.duck.interrupt)
        timer.start()
        try:
            return self.duck.execute(query.duckdb_sql, query.parameters).fetchall()
        except DUCKDB_ERRORS as error:
            return error
        finally:
            timer.cancel()

    def ask_patched_duckdb(self, query):
        """The coordinator's own DuckDB, with no optimiser, file or worker involved."""
        return self.arbiter.ask(dataclasses.replace(query, sql=computed_in_place(self.tables, query.duckdb_sql)))

    def check(self, number):
        query, settings = random_query(self.seed, number, self.tables), random_settings(self.seed, number)
        self.varve.set(settings)
        verdict, detail = self.judge(query)
        context = f"{as_statements(settings)}\n{query.time_zone} {query.parameters}"
        return Outcome(
            verdict, f"{verdict.value}: --seed {self.seed} --query {number}\n{detail}\n{context}\n{query.sql}"
        )

    def judge(self, query):
        expected = self.ask_duckdb(query, "enable")
        answers = self.varve.ask_with_reuse(query) + self.varve.both_ways(lambda: self.varve.ask(query))
        if is_error(expected):
            return self.judge_without_duckdb(query, expected, answers)
        others = [answer for answer in answers if is_error(answer) or not same_rows(query, expected, answer)]
        if not others:
            return agreement(expected)
        verdict, second_opinion = self.settle(query, answers)
        return verdict, difference("DuckDB", expected, others[0]) + second_opinion

    def judge_without_duckdb(self, query, failure, answers):
        """Plain DuckDB gave no answer. Varve may refuse the query too, or must agree with a second opinion."""
        if isinstance(failure, DUCKDB_GIVES_UP) and any(isinstance(answer, VARVE_GIVES_UP) for answer in answers):
            return Verdict.SKIPPED, str(failure)
        if all(map(is_error, answers)) and isinstance(self.ask_patched_duckdb(query), psycopg.Error):
            return refusal(answers[0]), summary(answers[0])
        verdict, second_opinion = self.settle(query, answers)
        if verdict in (Verdict.DUCKDB_DIFFERS, Verdict.PATCHED):
            verdict = Verdict.ONLY_VARVE_ANSWERS
        return verdict, difference("DuckDB", failure, answers[0]) + second_opinion

    def settle(self, query, answers):
        """A difference is excused only if a second opinion sides with every answer of Varve's."""

        def supports(opinion):
            if is_error(opinion):
                is_bad_value = is_about_values(opinion) or isinstance(opinion, DUCKDB_BAD_VALUES)
                return is_bad_value and all(map(is_about_values, answers))
            return all(not is_error(answer) and same_rows(query, opinion, answer) for answer in answers)

        unoptimized = self.ask_duckdb(query, "disable")
        if supports(unoptimized):
            return Verdict.DUCKDB_DIFFERS, ""
        patched = self.ask_patched_duckdb(query)
        if supports(patched) or all(
            is_error(patched) and refusal(patched) == refusal(a) != Verdict.FAILED for a in answers
        ):
            return Verdict.PATCHED, ""
        errors = list(filter(is_error, [patched, *answers]))
        verdict = Verdict.FAILED if errors else Verdict.WRONG
        if errors and all(map(is_about_values, errors)):
            verdict = Verdict.ONE_PLAN_FAILS
        return verdict, "\n" + difference("Patched DuckDB", patched, answers[0])
