"""Holds random ASOF joins against a model that tries every pair. MODEL_SEEDS asks for a longer run."""

import operator
import os
import random
from collections import Counter, namedtuple

import pytest

Row = namedtuple("Row", "id a b t v")
SIZES = [(0, 5), (5, 0), (3, 8), (30, 30), (100, 60), (40, 5000), (4500, 30)]
SEEDS = range(int(os.environ.get("MODEL_SEEDS", len(SIZES))))
INEQUALITIES = {">=": operator.ge, ">": operator.gt, "<=": operator.le, "<": operator.lt}
# Each keeps the order of the integer that it is made from.
KEY_KINDS = [
    "{}",
    "{}::SMALLINT",
    "{}::UBIGINT",
    "({} / 4)",
    "{}::DECIMAL(12, 2)",
    "({} + 100000000000000000000000000)",
    "(DATE '2020-01-01' + {})",
    "(TIMESTAMP '2020-01-01' + to_hours({}))",
    "to_hours({})",
    "('a long common beginning ' || ({} + 100000))",
    "CASE WHEN {0} IS NOT NULL THEN [{0} // 10, {0}] END",
    "CASE WHEN {0} IS NOT NULL THEN row({0} // 10, {0}::TEXT) END",
]
INPUTS = [
    "{}",
    "(FROM {0} WHERE id % 2 = 0 UNION ALL FROM {0} WHERE id % 2 = 1)",
    "(FROM {0} EXCEPT ALL FROM {0} WHERE id < 0)",
    "(FROM {0} INTERSECT ALL FROM {0})",
    "(FROM {} ORDER BY v LIMIT 100000)",
]


def known(*values):
    return None not in values


FURTHER = {
    "true": lambda _l, _r: True,
    "l.v <> r.v": lambda x, y: known(x.v, y.v) and x.v != y.v,
    "(l.v = r.v OR r.id % 50 = 7)": lambda x, y: (known(x.v) and x.v == y.v) or y.id % 50 == 7,
    "(l.id + r.id) % 997 = 0": lambda x, y: (x.id + y.id) % 997 == 0,
    "l.v > 1": lambda x, _r: known(x.v) and x.v > 1,
    "r.v > 1": lambda _l, y: known(y.v) and y.v > 1,
    "l.t - r.t < 9": lambda x, y: x.t - y.t < 9,
    "r.t - l.t <= l.v": lambda x, y: known(x.v) and y.t - x.t <= x.v,
    "20 > abs(r.t - l.t)": lambda x, y: abs(x.t - y.t) < 20,
    "abs(l.t - r.t) > 6": lambda x, y: abs(x.t - y.t) > 6,
    "l.v + r.v IN (SELECT 3 UNION SELECT 4)": lambda x, y: known(x.v, y.v) and x.v + y.v in (3, 4),
    "EXISTS (FROM range(3) e(k) WHERE k = l.v AND k < r.v)": lambda x, y: known(x.v, y.v) and x.v < min(3, y.v),
}


def create(db, rng, name, count, times):
    def number(limit):
        return None if rng.random() < 0.15 else rng.randrange(limit)

    # Times do not repeat, so no two rows are equally near.
    picks = rng.sample(range(times), count)
    rows = [Row(i, number(3), number(2), None if rng.random() < 0.1 else t, number(5)) for i, t in enumerate(picks)]
    db.execute(f"CREATE TABLE {name} (id INT, a INT, b INT, t INT, v INT) WITH (file_rows = {1 + count // 3})")
    if rows:
        db.execute(f"INSERT INTO {name} VALUES {', '.join(str(tuple(row)) for row in rows).replace('None', 'NULL')}")
    return rows


def equality(rng, column):
    kind, get = rng.choice(KEY_KINDS), operator.attrgetter(column)
    left, right = kind.format(f"l.{column}"), kind.format(f"r.{column}")
    if rng.random() < 0.4:
        return f"{left} IS NOT DISTINCT FROM {right}", lambda x, y: get(x) == get(y)
    return f"{right} = {left}", lambda x, y: known(get(x)) and get(x) == get(y)


def model(kind, left, right, sign, tests):
    pairs, nearest = [], max if ">" in sign else min
    for x in left:
        near = [y for y in right if known(x.t, y.t) and INEQUALITIES[sign](x.t, y.t) and all(t(x, y) for t in tests)]
        pairs.append((x.id, nearest(near, key=lambda y: y.t).id if near else None))
    if kind in ("SEMI", "ANTI"):
        return [(x,) for x, y in pairs if (y is None) == (kind == "ANTI")]
    if kind in ("RIGHT", "FULL"):
        pairs += [(None, y) for y in {y.id for y in right} - {y for _, y in pairs}]
    return [(x, y, None if y is None else right[y].v) for x, y in pairs if y is not None or kind in ("LEFT", "FULL")]


@pytest.mark.parametrize("seed", SEEDS)
def test_asof_joins(cluster, seed):
    rng = random.Random(seed)
    sizes = SIZES[seed % len(SIZES)]
    with cluster.connect(options="-c dialect=duckdb") as db:
        left = create(db, rng, f"l{seed}", sizes[0], 2 * max(sizes))
        right = create(db, rng, f"r{seed}", sizes[1], 2 * max(sizes))
        for _ in range(10 if max(sizes) > 1000 else 30):
            db.execute(f"SET force_exchange = {rng.choice(['off', 'shuffle', 'broadcast'])}")
            kind = rng.choice(["INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
            sign, key = rng.choice(list(INEQUALITIES)), rng.choice(["{}", rng.choice(KEY_KINDS[:-1])])
            tests = dict(equality(rng, column) for column in rng.sample("ab", rng.randrange(3)))
            tests |= dict(rng.sample(list(FURTHER.items()), rng.randrange(3)))
            times = key.format("l.t"), key.format(rng.choice(["r.t"] * 5 + ["(r.t + (SELECT 0))"]))
            flipped = sign.translate(str.maketrans("<>", "><"))
            terms = [rng.choice([f"{times[0]} {sign} {times[1]}", f"{times[1]} {flipped} {times[0]}"]), *tests]
            rng.shuffle(terms)
            carried = rng.choice(["r.id", "r.id", "r.text::INT", "r.small::INT"])
            lateral = "WHERE l.id >= 0" * (kind in ("INNER", "LEFT") and max(sizes) < 1000 and rng.random() < 0.4)
            query = f"""SELECT l.id{f", {carried}, r.v" * (kind not in ("SEMI", "ANTI"))}
                FROM {rng.choice(INPUTS).format(f"l{seed}")} l ASOF {kind} JOIN
                (SELECT *, lpad(id::TEXT, 30, '0') AS text, id::SMALLINT AS small
                 FROM {rng.choice(INPUTS).format(f"r{seed}")} {lateral}) r ON {" AND ".join(terms)}"""
            found = db.execute(query.encode()).fetchall()
            assert Counter(found) == Counter(model(kind, left, right, sign, tests.values())), query
