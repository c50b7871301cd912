"""What a check of one query comes to, and when two answers are the same."""

import enum
import math
from collections import Counter
from dataclasses import dataclass

import psycopg

SHOWN_ROWS = 4
# The patched DuckDB cannot vouch for its own patches, so one that breaks something common must show in their number.
MOST_PATCHED_SHARE = 0.01
MOST_PATCHED_BY_CHANCE = 2


class Verdict(enum.Enum):
    AGREED = "agreed"
    AGREED_ON_NOTHING = "agreed on an empty result"
    AGREED_ON_ERROR = "agreed on an error"
    SKIPPED = "nothing to compare"
    UNSUPPORTED = "Varve does not support it"
    DUCKDB_DIFFERS = "DuckDB's answer depends on its optimiser"
    PATCHED = "our patches change DuckDB's answer"
    WRONG = "WRONG ANSWER"
    FAILED = "ERROR FROM VARVE"


@dataclass(frozen=True)
class Outcome:
    verdict: Verdict
    report: str = ""

    @property
    def is_finding(self):
        return self.verdict in (Verdict.WRONG, Verdict.FAILED)


def most_patched(queries):
    """How many differences from plain DuckDB our patches may excuse among that many queries."""
    return MOST_PATCHED_BY_CHANCE + int(queries * MOST_PATCHED_SHARE)


def agreement(rows):
    return Verdict.AGREED if rows else Verdict.AGREED_ON_NOTHING, ""


def is_error(answer):
    return isinstance(answer, Exception)


def is_about_values(error):
    """As opposed to a timeout, a lack of memory or an internal error."""
    return isinstance(error, psycopg.DataError | psycopg.NotSupportedError | psycopg.errors.DatatypeMismatch)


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


def summary(answer):
    return f"{answer.sqlstate} {answer}" if is_error(answer) else f"{len(answer)} rows, as {answer[:1]}"


def difference(oracle, expected, actual):
    if is_error(expected) or is_error(actual):
        return f"{oracle}: {summary(expected)}\nVarve: {summary(actual)}"
    missing, extra = Counter(expected) - Counter(actual), Counter(actual) - Counter(expected)
    return (
        f"{oracle} has {len(expected)} rows, Varve {len(actual)}\n"
        f"only there: {list(missing)[:SHOWN_ROWS]}\nonly in Varve: {list(extra)[:SHOWN_ROWS]}"
    )
