"""Variances and standard deviations of exact numbers have PostgreSQL's digits."""

import random
from decimal import Decimal

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 2}
DEVIATIONS = ("stddev", "stddev_samp", "stddev_pop")
FUNCTIONS = (*DEVIATIONS, "variance", "var_samp", "var_pop")


@pytest.fixture(scope="module")
def both(cluster, postgres_dsn):
    """Connections to PostgreSQL and to Varve. The groups of `spread` differ in their rows and in their values' size."""
    rng = random.Random(1)

    def row(id):
        group = int(rng.paretovariate(0.2)) % 900

        def number(digits, places, around=0):
            most = 10 ** (1 + group % digits) - 1
            return f"{Decimal(f'{around + rng.randint(-most, most)}e-{places}'):f}" if rng.random() < 0.9 else "NULL"

        values = [number(4, 0), number(8, 0), number(8, 0, -9 * 10**18), number(18, 0), number(4, 1), number(10, 2)]
        values += [number(12, 9), number(14, 6, 9 * 10**37), number(23, 6), number(8, 3)]
        return f"({id}, {group}, {', '.join(values)})"

    loads = [", ".join(row(id) for id in range(first, first + 1000)) for first in range(0, 4000, 1000)]
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect() as varve:
        for db in (postgres, varve):
            db.execute(
                """CREATE TABLE spread (id int, g int, small smallint, n int, far bigint, big bigint,
                     short numeric(4,1), money numeric(12,2), fine numeric(18,9), wide_far numeric(38,6),
                     wide numeric(30,6), bare numeric)"""
            )
            for rows in loads:
                db.execute(f"INSERT INTO spread VALUES {rows}")
        yield postgres, varve


def assert_same(both, query):
    expected, got = (db.execute(query).fetchall() for db in both)
    assert got == expected


@pytest.mark.parametrize("kernels", ["on", "off"])
@pytest.mark.parametrize(
    ("call", "rest"),
    [
        ("{}({})", ""),
        ("{}({})", "WHERE id < 0"),
        ("{}({})", "GROUP BY g ORDER BY g"),
        ("{}({})", "GROUP BY ROLLUP (g % 7, g) ORDER BY g % 7, g"),
        ("{}(DISTINCT {})", "GROUP BY g ORDER BY g"),
        ("{}({}) FILTER (WHERE id % 3 = 0)", "GROUP BY g ORDER BY g"),
        ("{}({}) OVER (PARTITION BY g)", "ORDER BY id"),
        ("{}({}) OVER (PARTITION BY g ORDER BY id ROWS 40 PRECEDING)", "ORDER BY id"),
    ],
)
def test_every_digit_up_to_the_last_place(both, kernels, call, rest):
    both[1].execute(f"SET fused_kernels = {kernels}")
    both[1].execute("SET result_reuse = off")
    arguments = ["small", "n", "far", "short", "money", "fine", "wide_far", "bare", "(7 * n + 1) / 7.0", "id % 2", "3"]
    for functions, values in [(FUNCTIONS, arguments), (DEVIATIONS, ["big / 2", "wide"])]:
        for value in values:
            calls = ", ".join(f"round({call.format(function, value)}, 20)" for function in functions)
            assert_same(both, f"SELECT {calls} FROM spread {rest}")


def test_a_variance_picks_the_same_groups(both):
    assert_same(both, "SELECT variance(id), stddev(id), var_pop(far), stddev_pop(money) FROM spread")
    assert_same(
        both, "SELECT g FROM spread GROUP BY g HAVING var_pop(far) = var_pop(far + 9 * 1000000000000000000) ORDER BY g"
    )


@pytest.mark.parametrize("type", ["tinyint", "utinyint", "usmallint", "uinteger", "ubigint", "hugeint"])
def test_integers_that_postgres_lacks(both, type):
    query = "SELECT variance((id % 100)::{0}), stddev_pop((id % 100)::{0}) FROM spread"
    assert both[1].execute(query.format(type)).fetchall() == both[0].execute(query.format("int")).fetchall()


@pytest.mark.parametrize(
    "value", ["variance(big)", "var_pop(wide)", "stddev(CASE WHEN id < 9 THEN -wide_far ELSE wide_far END)"]
)
def test_a_result_that_does_not_fit_is_refused(both, value):
    with pytest.raises(psycopg.errors.NumericValueOutOfRange, match="DOUBLE PRECISION"):
        both[1].execute(f"SELECT {value} FROM spread")


def test_workers_send_states(both):
    both[1].execute("SET fused_kernels = on")
    plan = "\n".join(line for (line,) in both[1].execute("EXPLAIN SELECT stddev(money) FROM spread GROUP BY g"))
    assert "Path: fused" in plan
    assert "stddev" in plan and "(partial)" in plan
