"""Loads a seed's tables into Varve and DuckDB, and compares their answers to its queries."""

import contextlib
import enum
import math
import random
import threading
from collections import Counter
from dataclasses import dataclass

import duckdb
import psycopg

from tests.differential.queries import random_query
from tests.differential.tables import random_tables, sample_values

DUCKDB_OPTIONS = {"threads": 1, "memory_limit": "4GB", "temp_directory": "", "disable_database_invalidation": True}
DUCKDB_TIMEOUT_S = 10
VARVE_TIMEOUT_S = 120
SHOWN_ROWS = 4
DUCKDB_ERRORS = (duckdb.Error, UnicodeDecodeError)  # Some of its messages are cut inside a character.

# Each query runs under a random choice of these.
SETTINGS = {
    "force_exchange": ["off", "off", "shuffle", "shuffle", "broadcast"],
    "pruning": ["on", "on", "off"],
    "fused_kernels": ["on", "on", "off"],
    "result_reuse": ["on", "off"],
}


class Verdict(enum.Enum):
    AGREED = "agreed"
    AGREED_ON_NOTHING = "agreed on an empty result"
    SKIPPED = "DuckDB gave no answer"
    DUCKDB_DIFFERS = "DuckDB's answer depends on its optimiser"
    WRONG = "WRONG ANSWER"
    FAILED = "ERROR FROM VARVE"


@dataclass(frozen=True)
class Outcome:
    verdict: Verdict
    report: str = ""

    @property
    def is_finding(self):
        return self.verdict in (Verdict.WRONG, Verdict.FAILED)


def close(a, b):
    return a == b or (None not in (a, b) and math.isclose(float(a), float(b), rel_tol=1e-7, abs_tol=1e-4))


def same_rows(query, expected, actual):
    if not query.rounded_columns:
        return expected == actual if query.ordered else Counter(expected) == Counter(actual)
    cut = -query.rounded_columns
    expected, actual = (sorted(rows, key=lambda row: repr(row[:cut])) for rows in (expected, actual))
    return len(expected) == len(actual) and all(
        a[:cut] == b[:cut] and all(map(close, a[cut:], b[cut:])) for a, b in zip(expected, actual, strict=True)
    )


def is_about_values(error):
    """As opposed to a timeout, a lack of memory or an internal error."""
    return isinstance(error, psycopg.DataError | psycopg.NotSupportedError | psycopg.errors.DatatypeMismatch)


def difference(expected, actual):
    missing, extra = Counter(expected) - Counter(actual), Counter(actual) - Counter(expected)
    return (
        f"DuckDB has {len(expected)} rows, Varve {len(actual)}\n"
        f"only in DuckDB: {list(missing)[:SHOWN_ROWS]}\nonly in Varve: {list(extra)[:SHOWN_ROWS]}"
    )


class Comparison(contextlib.AbstractContextManager):
    """Makes the seed's tables, and drops them at the end.

    Varve shares DuckDB's optimiser, and so its mistakes. Without `optimize` they show, but DuckDB is much slower.
    """

    def __init__(self, dsn, seed, large_rows, optimize=True):
        self.seed = seed
        self.optimize = optimize
        self.varve = psycopg.connect(dsn, autocommit=True, cursor_factory=psycopg.RawCursor)
        self.varve.execute(f"SET statement_timeout = '{VARVE_TIMEOUT_S}s'")
        self.duck = duckdb.connect(config=DUCKDB_OPTIONS)
        self.duck.execute("SET TimeZone = 'UTC'")
        self.tables = random_tables(seed, large_rows)
        for table in self.tables:
            self.load(table)

    def __exit__(self, *_):
        with self.varve, self.duck:
            for table in self.tables:
                self.varve.execute(f"DROP TABLE {table.name}")

    def load(self, table):
        self.varve.execute(f"DROP TABLE IF EXISTS {table.name}")
        for statement, rows in table.statements:
            self.duck.execute(statement)
            self.varve.execute(statement)
            table.versions.append((int(self.varve.info.parameter_status("varve.version")), rows))
            if len(table.versions) == 1:
                self.varve.execute(f"ALTER TABLE {table.name} SET ({table.options})")
        sample_values(table, self.duck)

    def ask_duckdb(self, query, optimize):
        optimizer = "enable" if optimize else "disable"
        self.duck.execute(f"SET TimeZone = '{query.time_zone}'; PRAGMA {optimizer}_optimizer")
        timer = threading.Timer(DUCKDB_TIMEOUT_S, self.duck.interrupt)
        timer.start()
        try:
            return self.duck.execute(query.duckdb_sql, query.parameters).fetchall()
        finally:
            timer.cancel()

    def ask_without_optimizer(self, query):
        """None for an error."""
        with contextlib.suppress(*DUCKDB_ERRORS):
            return self.ask_duckdb(query, optimize=False)

    def ask_varve(self, query, comment=""):
        self.varve.execute(f"SET TimeZone = '{query.time_zone}'")
        return self.varve.execute(query.sql + comment, query.parameters or None).fetchall()

    def check(self, number):
        query = random_query(self.seed, number, self.tables)
        rng = random.Random(f"settings {self.seed} {number}")
        settings = "; ".join(f"SET {name} = {rng.choice(values)!r}" for name, values in SETTINGS.items())
        self.varve.execute(settings)
        verdict, detail = self.judge(query, reusing="result_reuse = 'on'" in settings)
        replay = f"--seed {self.seed} --query {number}"
        context = f"{settings}\n{query.time_zone} {query.parameters}"
        return Outcome(verdict, f"{verdict.value}: {replay}\n{detail}\n{context}\n{query.sql}")

    def judge(self, query, reusing):
        try:
            expected = self.ask_duckdb(query, self.optimize)
        except DUCKDB_ERRORS as error:
            return Verdict.SKIPPED, str(error)
        try:
            # The second is answered by the kept result, and the third, whose text is new, by partial results.
            answers = [self.ask_varve(query, comment) for comment in (["", "", " -- again"] if reusing else [""])]
        except psycopg.Error as error:
            if self.varve.broken:
                raise
            # Which rows reach an expression that can fail is up to the plan.
            excused = is_about_values(error) and self.ask_without_optimizer(query) is None
            return Verdict.DUCKDB_DIFFERS if excused else Verdict.FAILED, f"{error.sqlstate} {error}"
        actual = next((answer for answer in answers if not same_rows(query, expected, answer)), None)
        if actual is None:
            return Verdict.AGREED if expected else Verdict.AGREED_ON_NOTHING, ""
        plain = self.ask_without_optimizer(query)
        excused = plain is not None and same_rows(query, plain, actual)
        return Verdict.DUCKDB_DIFFERS if excused else Verdict.WRONG, difference(expected, actual)
