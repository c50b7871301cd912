"""Parameters whose type follows from their value: untyped numbers, and numerics that no decimal holds."""

from decimal import Decimal

import psycopg
import pytest

NUMERIC = 1700
AMOUNTS = [Decimal("123456789.12345678"), Decimal("123456789.12345679")]


@pytest.fixture(scope="module", params=["postgres", "duckdb"])
def db(request, cluster):
    with cluster.connect() as db:
        db.execute(f"SET dialect = {request.param}")
        db.execute("CREATE OR REPLACE TABLE sales (qty int, amount numeric(26, 8), day date)")
        db.execute(f"INSERT INTO sales VALUES (7, {AMOUNTS[0]}, '2026-01-10'), (8, {AMOUNTS[1]}, NULL)")
        yield db


def first_value(result):
    assert result.ntuples, result.error_message
    text = result.get_value(0, 0).decode()
    return text.rstrip("0").rstrip(".") if "." in text else text


@pytest.mark.parametrize(
    "value",
    [
        *("qty / -$1", "-$1 / qty", "qty / +$1", "qty // -$1", "qty / ($1 + $2)", "$2 / $1", "qty // ($1 * $2)"),
        *("qty // $1", "divide(qty * $1, 4)", "day - ($1 - 1)", "left('abcdef', $1 - 1)", "(qty * $1) & 6"),
    ],
)
def test_an_untyped_number_acts_as_written_even_once_it_is_described(db, value):
    query = f"SELECT {value} FROM sales WHERE qty = 7"
    values = [b"2", b"3"][: 1 + ("$2" in value)]
    expected = first_value(db.pgconn.exec_(query.replace("$1", "2").replace("$2", "3").encode()))
    assert first_value(db.pgconn.exec_params(query.encode(), values)) == expected
    db.pgconn.prepare(b"", query.encode())
    description = db.pgconn.describe_prepared(b"")
    types = [description.param_type(i) for i in range(len(values))]
    assert NUMERIC not in types
    assert first_value(db.pgconn.exec_params(query.encode(), values, types)) == expected


def test_a_negated_parameter_keeps_a_fraction_that_it_has(db):
    assert first_value(db.pgconn.exec_params(b"SELECT min(qty) / -$1 FROM sales", [b"2.5"])) == "-2.8"


@pytest.mark.parametrize("prepare", [False, True])
@pytest.mark.parametrize("parameter", ["%s", "%b", "%s::numeric"])
def test_an_infinite_parameter_leaves_exact_numbers_exact(db, parameter, prepare):
    def rows(query, number):
        return [value for (value,) in db.execute(query, [Decimal(number)], prepare=prepare)]

    capped = f"SELECT least(amount, {parameter}) FROM sales ORDER BY qty"
    assert rows(capped, "5") == [5, 5]
    assert rows(capped, "Infinity") == rows(capped, "NaN") == AMOUNTS
    assert rows(f"SELECT qty FROM sales WHERE amount BETWEEN {AMOUNTS[1]} AND {parameter}", "Infinity") == [8]
    assert rows(f"SELECT count(*) FROM sales WHERE amount > {parameter}", "-Infinity") == [2]
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        rows(f"SELECT amount FROM sales UNION SELECT {parameter}", "NaN")


def test_an_infinite_float_still_makes_floats(db):
    query = "SELECT least(amount, %s) FROM sales WHERE qty = 7"
    assert db.execute(query, [Decimal("Infinity")]).fetchone() == (AMOUNTS[0],)
    assert isinstance(db.execute(query, [float("inf")]).fetchone()[0], float)


@pytest.mark.xfail(strict=True, reason="bug 7321")
def test_a_described_power_keeps_its_digits(cluster):
    with cluster.connect() as db:
        db.pgconn.prepare(b"", b"SELECT power(qty * $1, -30) FROM (VALUES (7)) sales(qty)")
        db.pgconn.describe_prepared(b"")
        assert float(db.pgconn.exec_prepared(b"", [b"2"]).get_value(0, 0)) == pytest.approx(14.0**-30, abs=0, rel=1e-9)
