"""Numbers in PostgreSQL's dialect: what cases/numbers.sql cannot show by comparing text."""

import random
from decimal import ROUND_HALF_UP, Context, Decimal

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 2}
LAST_PLACE = Decimal("1e-20")


@pytest.fixture(scope="module")
def both(cluster, postgres_dsn):
    """Connections to PostgreSQL and to Varve, whose table `pairs` has numbers of every length."""
    rng = random.Random(1)

    def number(digits, places):
        return f"{Decimal(rng.choice([-1, 1]) * rng.randrange(1, 10 ** rng.randint(1, digits))).scaleb(-places):f}"

    rows = ", ".join(
        f"({id}, {number(12, 2)}, {number(10, 6)}, {number(9, 0)}, {number(26, 10)}, "
        f"'{rng.uniform(-1, 1) * 10 ** rng.randint(-8, 16)!r}')"
        for id in range(5000)
    )
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect() as varve:
        for db in (postgres, varve):
            db.execute(
                "CREATE TABLE pairs (id int, a numeric(12,2), b numeric(10,6), n int, w numeric(30,10), f float8)"
            )
            db.execute(f"INSERT INTO pairs VALUES {rows}")
        yield postgres, varve


@pytest.mark.parametrize("kernels", ["on", "off"])
@pytest.mark.parametrize(
    "value",
    [
        *("a / b", "b / a", "a / n", "n / a", "w / n", "w / 7", "a / 100.0", "a / 8", "a * b", "w * b", "a * n"),
        *(
            "round(a / n, 2)",
            "round(a / 6, 2)",
            "floor(a / 0.3)",
            "ceil(n / 1.5)",
            "trunc(b / 7, 3)",
            "(a / 6)::bigint",
        ),
        *("f::numeric", "f::real::numeric", "f::numeric(30,4)", "avg(a) OVER (PARTITION BY id / 7)"),
        *(
            "sqrt(abs(a))",
            "sqrt(abs(w))",
            "ln(abs(b))",
            "ln(abs(w))",
            "ln(1 + b * 0.000001)",
            "log(abs(a))",
            "log(2, id + 1)",
        ),
        *("log(abs(a) + 1.01, abs(b))", "exp(b % 40)", "power(b, 2)", "power(1.05, id % 300)", "(a % 9 + 10) ^ -3"),
        *("power(abs(a), 0.37)", "power(-0.5, id % 30)", "power(abs(b) + 1, 1 / 3.0)"),
        *("avg(n) OVER (ORDER BY id ROWS 2 PRECEDING)", "sum(a / 3) OVER (PARTITION BY id % 9)"),
    ],
)
def test_every_digit_up_to_the_20th_place_is_postgres_own(both, value, kernels):
    postgres, varve = both
    varve.execute(f"SET result_reuse = off; SET fused_kernels = {kernels}")
    query = f"SELECT max(v) FROM (SELECT id, {value} AS v FROM pairs) t GROUP BY id ORDER BY id"
    context = Context(prec=60, rounding=ROUND_HALF_UP)
    assert [v for (v,) in varve.execute(query)] == [context.quantize(v, LAST_PLACE) for (v,) in postgres.execute(query)]


@pytest.mark.parametrize(
    "value",
    ["1 / 0", "1.0 / 0", "n / id", "a / id", "f / id", "n % id", "a % id", "div(a, id)", "INTERVAL '1 day' / id"],
)
def test_division_by_zero_is_an_error(both, value):
    for db in both:
        with pytest.raises(psycopg.errors.DivisionByZero):
            db.execute(f"SELECT max({value}) FROM pairs")


@pytest.mark.parametrize(
    "value", ["w * 1e6 / 3", "w * w * w", "id / 3e25", "exp(b)", "(f * 1e30)::numeric", "(f * 'NaN')::numeric"]
)
def test_a_value_that_38_digits_cannot_hold_is_an_error(both, value):
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        both[1].execute(f"SELECT max({value}) FROM pairs")


@pytest.mark.parametrize("direction", ["ASC", "DESC"])
@pytest.mark.parametrize(
    "rows",
    [
        *(f"SELECT id FROM pairs ORDER BY {key}" for key in ("a / b", "abs(a / n)", "w * n", "nullif(a * b, 0)")),
        *(f"SELECT id / 3 FROM pairs GROUP BY 1 ORDER BY {key}" for key in ("avg(a)", "sum(n)", "sum(w)")),
    ],
)
def test_the_first_rows_by_a_wide_number(both, rows, direction):
    both[1].execute("SET fused_kernels = on; SET force_exchange = shuffle")
    expected, got = (db.execute(f"{rows} {direction}, 1 LIMIT 30").fetchall() for db in both)
    both[1].execute("RESET force_exchange")
    assert got == expected


@pytest.mark.parametrize("divisor", [2, Decimal(2), Decimal("0.3"), 2.0, "2"])
def test_a_parameter_divides_by_its_type(both, divisor):
    query = "SELECT id / %s, 9 / %s, id * %s FROM pairs WHERE id = 7"
    expected, got = (db.execute(query, [divisor] * 3).fetchall() for db in both)
    assert got == expected


@pytest.mark.parametrize(
    ("write", "parameters"),
    [
        ("INSERT INTO made VALUES (0.075, 0)", None),
        ("INSERT INTO made VALUES (0, '0.075')", None),
        ("INSERT INTO made VALUES (%s, 0)", [Decimal("0.075")]),
        ("INSERT INTO made VALUES (%s, 0)", ["0.075"]),
        ("INSERT INTO made VALUES (%s, 0)", [0.075]),
        ("INSERT INTO made SELECT b, b FROM pairs", None),
        ("UPDATE made SET bare = 1 / 3.0", None),
        ("MERGE INTO made USING (SELECT 0.075 AS v) s ON true WHEN MATCHED THEN UPDATE SET total = v", None),
    ],
)
def test_a_column_whose_scale_was_inferred_does_not_round(both, write, parameters):
    varve = both[1]
    varve.execute("CREATE OR REPLACE TABLE made AS SELECT sum(a) AS total, a::numeric AS bare FROM pairs GROUP BY a")
    with pytest.raises(psycopg.errors.NumericValueOutOfRange, match="more places"):
        varve.execute(write, parameters)
    varve.execute("UPDATE made SET total = 1.500, bare = 0.25::float8")
    assert varve.execute("SELECT DISTINCT * FROM made").fetchall() == [(Decimal("1.50"), Decimal("0.25"))]


def test_the_types_of_columns_that_a_query_makes(both):
    types = {
        **{"a": (12, 2), "a::numeric(20,1)": (20, 1), "0.0": (38, 20), "n::numeric": (38, 20), "a / b": (38, 20)},
        "CASE WHEN n > 0 THEN (-9e27)::numeric(38,10) END": (38, 10),
        **{"n / 100.0": (37, 2), "round(b, 1)": (37, 1), "coalesce(a, 0)": (37, 2), "sum(n::bigint) OVER ()": (37, 0)},
    }
    columns = ", ".join(f'{value} AS "{value}"' for value in types)
    both[1].execute(f"CREATE TABLE typed AS WITH q AS (SELECT {columns} FROM pairs) SELECT * FROM q ORDER BY 1 LIMIT 9")
    assert {
        column.name: (column.precision, column.scale) for column in both[1].execute("FROM typed").description
    } == types


def test_a_real_beside_a_decimal_prunes_files(cluster):
    cluster.sql(
        "CREATE TABLE reals WITH (file_rows = 10, auto_compact = false) "
        "AS SELECT (i * 0.1)::real AS r FROM range(50) t(i)"
    )
    query = "SELECT count(r) FROM reals WHERE r > 3.9"  # The nearest real is greater.
    assert cluster.sql(query) == [(11,)]
    assert "2 of 5 files" in str(cluster.sql(f"EXPLAIN {query}"))


def test_a_median_of_money_is_not_rounded(cluster):
    assert cluster.sql("SELECT median(a), quantile_cont(a, 0.5) FROM (VALUES (1.25), (1.50)) t(a)") == [(1.375, 1.375)]


def test_numeric_in_a_json_structure_keeps_its_digits(cluster):
    query = """SELECT from_json('{"n": 0.12345}', '{"n": "NUM' || 'ERIC"}').n"""
    assert cluster.sql(query) == [(Decimal("0.12345"),)]


def test_fields_of_dates_still_serve_where_only_duckdb_takes_them(cluster):
    query = "SELECT extract(year FROM d) // 10, make_date(extract(year FROM d), date_part('month', d), 1)::text"
    assert cluster.sql(f"{query} FROM (SELECT DATE '2024-03-09' AS d)") == [(202, "2024-03-01")]


def test_duckdb_s_dialect_keeps_its_numbers(cluster):
    with cluster.connect() as db:
        db.execute("SET dialect = duckdb")
        row = db.execute("SELECT 7 / 2, 1 / 0, 1 % 0, round(2.5::float8), avg(1.5), typeof(sum(1)), 1e3").fetchone()
    assert repr(row) == "(3.5, inf, None, 3.0, 1.5, 'HUGEINT', 1000.0)"


def test_duckdb_s_dialect_keeps_its_aggregates(cluster):
    query = "SELECT percentile_disc(0.07::float8) WITHIN GROUP (ORDER BY i), var_pop('inf'::float8) FILTER (i = 1)"
    with cluster.connect() as db:
        for dialect, expected in {"postgres": "(8, nan)", "duckdb": "(7, 0.0)"}.items():
            db.execute(f"SET dialect = {dialect}")
            assert repr(db.execute(f"{query} FROM range(1, 101) t(i)").fetchone()) == expected


def test_workers_aggregate_in_kernels(both):
    query = (
        "SELECT n / 10, avg(a), sum(n), sum(a * b), sum(a / b), stddev(a), var_pop(f), corr(f, a) FROM pairs GROUP BY 1"
    )
    both[1].execute("SET fused_kernels = on")
    plan = "\n".join(line for (line,) in both[1].execute(f"EXPLAIN {query}"))
    assert "Path: fused" in plan
    assert "numeric_avg(partial)" in plan


NUMBERS = [
    *("a", "a + b", "a * b", "a % 7", "-a", "n::numeric", "round(a / 7, 3)", "round(a, 5)", "(a / 7)::numeric(20, 4)"),
    *("trim_scale(a / 8)", "trim_scale(id / 2.0)", "floor(a / 7)", "nullif(a, 1)", "CASE WHEN n > 0 THEN a END"),
    *("sum(a) OVER (ORDER BY id)", "lag(b) OVER (ORDER BY id)", "round(avg(a) OVER (), 2)", "abs(a) + 1"),
]
NUMBERS_WITH_PLACES_BY_ROW = [
    *("id / 2.0", "a / 100.0", "a / b + 1", "greatest(n, -0.5)", "coalesce(nullif(id, 1), a)", "sqrt(abs(a))"),
    *("CASE WHEN n > 0 THEN a ELSE 0 END", "avg(id) OVER ()", "avg(id::bigint) OVER ()", "sum(id / 2.0) OVER ()"),
    *("lag(a, 1, 0) OVER (ORDER BY id)", "(id || '.50')::numeric", "variance(id::bigint) OVER ()"),
]
TEXTS = [
    "SELECT x::text FROM (SELECT id, {} AS x FROM pairs WHERE id < 9) t ORDER BY id",
    "WITH t AS MATERIALIZED (SELECT {} AS x FROM pairs WHERE id < 9) SELECT 'top ' || max(x) FROM t",
    "SELECT concat(x) FROM (SELECT id, {} AS x FROM pairs WHERE id < 9 UNION ALL SELECT 9, NULL) t ORDER BY id",
    "SELECT (SELECT format('%s', x) FROM pairs p WHERE p.id = t.id) FROM (SELECT id, {} x FROM pairs WHERE id < 9) t"
    " ORDER BY id",
    "SELECT array_agg(x ORDER BY id)::text FROM (SELECT id, {} AS x FROM pairs WHERE id < 9) t",
    "SELECT array_to_string(array_agg(x ORDER BY id), ' ') FROM (SELECT id, {} AS x FROM pairs WHERE id < 9) t",
    "SELECT jsonb_build_object('x', x) ->> 'x' FROM (SELECT id, {} AS x FROM pairs WHERE id < 9) t ORDER BY id",
]


@pytest.mark.parametrize("text", TEXTS)
def test_text_has_postgres_zeros(both, text):
    rounded = [f"round({number}, 4)" for number in NUMBERS_WITH_PLACES_BY_ROW]
    for number in NUMBERS + NUMBERS_WITH_PLACES_BY_ROW + rounded:
        expected, got = (db.execute(text.format(number)).fetchall() for db in both)
        assert got == expected, number


def test_a_column_that_a_query_made_keeps_its_places(both):
    for db in both:
        db.execute("CREATE TABLE rates AS SELECT coalesce(sum(a), 0) AS total, 0.0 AS rate FROM pairs WHERE id < 0")
        db.execute("UPDATE rates SET rate = 1.50")
    assert both[1].execute("SELECT rate::text, total::text FROM rates").fetchall() == [("1.50", "0")]
    for column in ("total", "rate"):
        query = f"""SELECT trim_scale({column})::text, to_char({column}, '0.0'), to_jsonb({column}),
            (SELECT json_agg(rates) FROM rates) FROM rates"""
        expected, got = (db.execute(query).fetchall() for db in both)
        assert got == expected


def test_the_other_dialect_makes_text_of_any_number(cluster):
    with cluster.connect() as db:
        db.execute("SET dialect = duckdb")
        db.execute("CREATE VIEW spelled AS SELECT greatest(n, 0.5)::text AS x FROM (VALUES (2)) t(n)")
        db.execute("SET dialect = postgres")
        assert db.execute("SELECT x FROM spelled").fetchall() == [("2.0",)]


def test_places_past_the_twentieth_are_rounded(both):
    query = "SELECT {} FROM pairs WHERE id BETWEEN 30 AND 60 ORDER BY id"
    expected = both[0].execute(query.format("round(exp(-1.0 * id), 20)")).fetchall()
    assert both[1].execute(query.format("exp(-1.0 * id)")).fetchall() == expected


def test_a_bare_numeric_can_be_summarized(cluster):
    cluster.sql("CREATE TABLE to_summarize (x numeric); INSERT INTO to_summarize VALUES (1.50), (1.5)")
    assert cluster.sql("SELECT q50 FROM (SUMMARIZE to_summarize)") == [("1.5",)]
