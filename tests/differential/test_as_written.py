"""A quick slice of the comparison with PostgreSQL of statements as tools write them."""

from collections import Counter

import pytest

from tests.differential.as_written.check import LEAST_ANSWERED_SHARE, AsWritten, answered_share
from tests.differential.verdicts import Verdict

STATEMENTS = 750


@pytest.mark.parametrize("seed", [1, 4])
def test_random_statements_get_postgres_answers(cluster, postgres_dsn, seed):
    with AsWritten(cluster.dsn, postgres_dsn, seed) as comparison:
        outcomes = [comparison.check(number) for number in range(STATEMENTS)]
    findings = [outcome.report for outcome in outcomes if outcome.is_finding]
    assert not findings, "replay with python -m tests.differential\n" + "\n\n".join(findings)
    verdicts = Counter(outcome.verdict for outcome in outcomes)
    assert verdicts[Verdict.AGREED] > STATEMENTS * 0.8, verdicts
    assert answered_share(verdicts) >= LEAST_ANSWERED_SHARE


def test_clashing_names_quoted_values_and_writes_get_postgres_answers(cluster, postgres_dsn):
    with AsWritten(cluster.dsn, postgres_dsn, 2, traps=True) as comparison:
        outcomes = [comparison.check(number) for number in range(STATEMENTS)]
    findings = [outcome.report for outcome in outcomes if outcome.is_finding]
    assert not findings, "replay with python -m tests.differential\n" + "\n\n".join(findings)
    verdicts = Counter(outcome.verdict for outcome in outcomes)
    assert verdicts[Verdict.AGREED] > STATEMENTS * 0.6, verdicts  # PostgreSQL finds many of the names ambiguous.
    assert answered_share(verdicts) >= LEAST_ANSWERED_SHARE


def test_a_difference_is_reported(cluster, postgres_dsn):
    with AsWritten(cluster.dsn, postgres_dsn, 0) as comparison:
        assert comparison.judge("SELECT id FROM sales")[0] == Verdict.AGREED
        assert comparison.judge("SELECT id FROM sales ORDER BY random()")[0] == Verdict.WRONG
        assert comparison.judge("SELECT 10000000000000.00 + (version() LIKE '%Varve%')::int * 0.01")[0] == Verdict.WRONG
        assert comparison.judge("SELECT 1 + random() / 1000")[0] == Verdict.WRONG
        assert comparison.judge("SELECT 1 / (version() NOT LIKE '%Varve%')::int")[0] == Verdict.FAILED
        assert comparison.judge("SELECT 1 / (version() LIKE '%Varve%')::int")[0] == Verdict.WRONG
