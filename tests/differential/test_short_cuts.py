"""No short cut changes an answer, and each one that src/sql/short_cuts.h names is really taken.

Every statement runs with all of them forbidden, as usual, with all forced, and with random mixes, since one short cut
often keeps another from being reached. No write commits, so all runs see one snapshot.
"""

import os
import random

import pytest

from tests.differential import retail_queries
from tests.differential.sessions import Session, as_statements
from tests.support.short_cuts import FORBIDDEN, FORCED, SHORT_CUTS, USUAL, count_taken
from tests.support.summaries import SHORT_HASHES

CLUSTER_OPTIONS = {"workers": 2}
SEED = int(os.environ.get("VARVE_SHORT_CUTS_SEED", "1"))
STATEMENTS = 500
MIXES = 2
PLAIN = {SHORT_CUTS: FORBIDDEN, "force_exchange": "off", "result_reuse": "off"}


def random_ways(rng, names):
    """The usual way comes twice, so that a kept result answers."""
    usual = PLAIN | {SHORT_CUTS: USUAL, "result_reuse": "on"}
    ways = [usual, usual, PLAIN | {SHORT_CUTS: FORCED}]
    for _ in range(MIXES):
        signs = rng.choices(["", "+", "-"], [rng.choice([4, 12]), 5, 1], k=len(names))
        mix = [*(sign + name for sign, name in zip(signs, names, strict=True) if sign), "+small_partitions"]
        exchange = rng.choice(["off", "off", "off", "shuffle", "broadcast"])
        ways.append(PLAIN | {SHORT_CUTS: ",".join(mix), "force_exchange": exchange})
    return ways


def answer(session, statements, settings):
    session.set(settings)
    *writes, query = statements
    if writes:
        with session.transaction(force_rollback=True):
            return [session.execute(write).rowcount for write in writes], session.execute(query).fetchall()
    rows = session.answer(query)
    return sorted(rows, key=repr) if isinstance(rows, list) and not query.endswith("ORDER BY 2, 1") else rows


def make_shop(session):
    """Gives the version before the shop's DELETE."""
    for statement in retail_queries.SETUP:
        if "DELETE" in statement:
            version = session.info.parameter_status("varve.version")
        session.execute(statement)
    return version


@pytest.fixture(scope="module")
def shop(cluster):
    with Session.open(cluster.dsn) as session:
        yield session, make_shop(session)


def assert_same_answers(session, version, names, numbers):
    differences = []
    for number in numbers:
        rng = random.Random(f"short cuts {SEED} {number}")
        statements = retail_queries.random_statements(rng, number, version)
        expected = answer(session, statements, PLAIN)
        assert not isinstance(expected, Exception), f"{statements}: {expected}"
        for settings in random_ways(rng, names):
            if (got := answer(session, statements, settings)) != expected:
                differences.append(
                    f"{as_statements(settings)};\n{'; '.join(statements)}\n  {got!s:.200}\n  not {expected!s:.200}"
                )
                break
    assert not differences, f"{len(differences)} differ\n" + "\n\n".join(differences[:20])


def test_every_short_cut_is_taken_and_none_changes_an_answer(cluster, shop):
    before = count_taken(cluster)
    assert before
    assert_same_answers(*shop, sorted(before), range(STATEMENTS))
    taken = count_taken(cluster) - before
    print(taken)
    assert [name for name in before if name not in taken] == []


def test_hashes_of_a_few_bits_change_no_answer(make_cluster):
    cluster = make_cluster(env=SHORT_HASHES)
    with Session.open(cluster.dsn) as session:
        version = make_shop(session)
        assert_same_answers(session, version, sorted(count_taken(cluster)), range(STATEMENTS, STATEMENTS * 13 // 10))


def test_a_forbidden_short_cut_is_never_taken(cluster, shop):
    session, version = shop
    before = count_taken(cluster)
    for number in range(STATEMENTS // 3):
        statements = retail_queries.random_statements(random.Random(f"short cuts {SEED} {number}"), number, version)
        if len(statements) == 1:  # A write always prunes the table that it changes, since its conflicts go by that.
            answer(session, statements, PLAIN | {"result_reuse": "on"})
    assert count_taken(cluster) - before == {}


def test_only_a_cluster_under_test_heeds_the_setting(cluster, make_cluster):
    query, misspelt = "SELECT count(*) FROM generate_series(1, 3)", {SHORT_CUTS: "+no_such_thing"}
    with Session.open(cluster.dsn) as session:
        assert session.answer(query, settings=misspelt).sqlstate == "22023"
    usual = make_cluster(workers=1, has_test_settings=False)
    with Session.open(usual.dsn) as session:
        assert session.answer(query, settings=misspelt) == [("3",)]
    assert not count_taken(usual)
