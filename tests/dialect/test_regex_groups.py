"""Random regular expressions find the matches and groups that PostgreSQL does."""

import random

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 1}
QUANTIFIERS = [""] * 8 + ["*", "*", "+", "+", "?", "?", "{2}", "{1,2}"]
NON_GREEDY = ["*?", "+?", "??", "{1,1}?"]
QUERY = (
    "SELECT regexp_match(t, %(p)s), regexp_replace(t, %(p)s, '<\\&>', 'g') FROM unnest(%(texts)s::text[]) t ORDER BY t"
)


def random_pattern(rng, quantifiers, depth=2):
    def atom():
        if depth == 0 or rng.random() < 0.55:
            return rng.choice(["a", "a", "b", "é", ".", "[ab]"])
        return rng.choice(["(", "(", "(?:"]) + random_pattern(rng, quantifiers, depth - 1) + ")"

    def branch():
        return "".join(atom() + rng.choice(quantifiers) for _ in range(rng.randint(1, 3)))

    return "|".join(branch() for _ in range(rng.choice([1, 1, 2])))


@pytest.mark.parametrize("quantifiers", [QUANTIFIERS, QUANTIFIERS + NON_GREEDY, ["", *NON_GREEDY]], ids=len)
def test_random_patterns(cluster, postgres_dsn, quantifiers):
    rng = random.Random(len(quantifiers))
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect() as varve:
        for _ in range(250):
            pattern = rng.choice(["", "^"]) + random_pattern(rng, quantifiers) + rng.choice(["", "$"])
            texts = ["".join(rng.choices("aabé", k=rng.randint(0, 7))) for _ in range(12)]
            expected, got = (db.execute(QUERY, {"p": pattern, "texts": texts}).fetchall() for db in (postgres, varve))
            assert got == expected, pattern


def test_a_long_match_is_not_read_again_for_each_character(cluster):
    with cluster.connect() as db:
        db.execute("SET statement_timeout = '5s'")  # Reading it again would take many minutes.
        found = db.execute("SELECT length((regexp_match('x=' || repeat('a', 900000), '(.*)(=|:)(.*)'))[3])")
        assert found.fetchall() == [(900000,)]
        found = db.execute(r"SELECT regexp_match(repeat('ab,', 100000) || 'z', '^(\w+,?)*$')")
        assert found.fetchall() == [(["z"],)]


@pytest.mark.parametrize(
    ("text", "pattern", "first"),
    [
        ("'x.' || repeat('a', 600000)", r"(.*)([^.]*\.|:)(.*)", 1),
        ("repeat('a', 600000) || ':'", "^(.*?)(a*=|:)$", 600000),
        ("repeat('a', 600000)", "^(a|a.*z)*$", 1),
    ],
)
def test_nor_is_one_whose_parts_read_far_before_they_fail(cluster, text, pattern, first):
    with cluster.connect() as db:
        db.execute("SET statement_timeout = '60s'")  # In linear time it takes under a second.
        assert db.execute(f"SELECT length((regexp_match({text}, %s))[1])", [pattern]).fetchall() == [(first,)]


def test_parts_see_anchors_letter_case_and_classes(cluster, postgres_dsn):
    texts = ["Ab ab\nAB", "ab", "a\nb ba", "", "b a1 AB\n"]
    patterns = [r"(a|ab)(\y.*|b)", r"(?n)(.*$|a)(\s*)(^.*|b)", "(?i)(A|ab)+(B|)(.*)", r"(^a|\w)*(\W|$)(b\Y|.*)"]
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect() as varve:
        for pattern in patterns:
            expected, got = (db.execute(QUERY, {"p": pattern, "texts": texts}).fetchall() for db in (postgres, varve))
            assert got == expected, pattern
