"""A quick slice of the checks against PostgreSQL, the missing optimiser and the partition rule."""

from collections import Counter

import pytest

from tests.differential.oracles import FAMILIES, Oracles
from tests.differential.portable.dialects import filtered
from tests.differential.verdicts import EXCUSES, Verdict, overused_excuses

QUERIES = 400


@pytest.mark.parametrize("seed", [1, 2])
def test_random_queries_pass_the_oracles(cluster, postgres_dsn, seed):
    nodes = cluster.nodes()
    with Oracles(cluster.dsn, postgres_dsn, seed) as oracles:
        outcomes = [oracles.check(number) for number in range(QUERIES)]
    findings = [outcome.report for outcome in outcomes if outcome.is_finding]
    assert not findings, "replay with python -m tests.differential\n" + "\n\n".join(findings)
    print(*(outcome.report for outcome in outcomes if outcome.verdict in EXCUSES), sep="\n\n")
    assert not overused_excuses(Counter(outcome.verdict for outcome in outcomes))
    for index, family in enumerate(FAMILIES):
        verdicts = Counter(outcome.verdict for outcome in outcomes[index :: len(FAMILIES)])
        assert verdicts[Verdict.AGREED] > verdicts.total() * 0.4, f"{family} checks little: {verdicts}"
    assert cluster.nodes() == nodes


@pytest.mark.parametrize("oracle", ["postgres", "unoptimized", "partition"])
def test_an_oracle_reports_an_answer_that_it_does_not_share(cluster, postgres_dsn, oracle):
    with Oracles(cluster.dsn, postgres_dsn, 3, [oracle]) as oracles:
        rows = f"SELECT id FROM {oracles.world.large.name}"
        assert oracles.judge(filtered(rows, "id < 9", oracles.world), again=False)[0] == Verdict.AGREED
        assert oracles.judge(filtered(rows, "random() < 0.5", oracles.world), again=False)[0] == Verdict.WRONG


def test_the_optimizer_can_be_turned_off(cluster):
    query = "EXPLAIN SELECT * FROM range(3) a(x), range(3) b(y) WHERE x = y"
    with cluster.connect() as session:
        assert "CROSS_PRODUCT" not in str(session.execute(query).fetchall())
        session.execute("SET optimizer = off")
        assert "CROSS_PRODUCT" in str(session.execute(query).fetchall())
