"""Whatever a kept plan was made for, it gives a query the columns, rows or error of a plan made with its constants."""

import random
import re

import psycopg
import pytest

from tests.support.metrics import count
from tests.support.reuse import SEEDS, planned_as_written

SHAPES = 60
RUNS_OF_A_SHAPE = 12
TABLES = """
    CREATE TABLE kinds AS SELECT i::INT AS kind, 'k' || i % 3 AS label, i AS place FROM range(6) r(i);
    CREATE TABLE facts (kind INT, n SMALLINT, price DECIMAL(6, 2), ratio REAL, name TEXT, code CHAR(4), day DATE,
                        seen TIMESTAMP, zoned TIMESTAMPTZ);
    CREATE VIEW wide AS SELECT facts.*, label FROM facts LEFT JOIN kinds USING (kind)"""
LOAD = """
    INSERT INTO facts
    SELECT nullif(i % 8, 7), nullif(i % 11, 3), i % 40 * 0.25, i % 10 * 0.1, nullif('k' || i % 5, 'k4'), 'k' || i % 3,
           t::DATE, t, t
    FROM (SELECT i, TIMESTAMP '2026-02-25' + nullif(i % 50, 9) * INTERVAL '7 hours' AS t
          FROM range({0}, {0} + 60) r(i)) s"""
CHANGES = [
    LOAD,
    "SET timezone = 'Asia/Kathmandu'",
    "SET timezone = 'America/New_York'",
    "SET dialect = duckdb",
    "SET dialect = postgres",
    *["UPDATE kinds SET kind = 2 WHERE place = 3", "UPDATE kinds SET kind = place"] * 2,
    "UPDATE facts SET n = n + 20 WHERE kind = {0} % 9",
]
# Operands, their usual constants, and those that change a comparison's type or fail. # is a digit.
KINDS = [
    (
        "kind, n, price, ratio, n + 1, extract(day FROM seen), extract(hour FROM zoned)",
        ["#", "#", "'#'", "0.#", "1# / 2", "-#", "$1"],
        ["NULL", "70000", "2.005", "'x'", "1e0", "DATE '2026-01-01'", "2147483647 + #", "nullif(1, 1)", "1 / 0"],
    ),
    (
        "name, code, label, upper(name)",
        ["'k#'", "'k1'", "'k' || #", "'k2'::text"],
        ["'k1 '", "''", "'K1' COLLATE nocase", "#", "'k12'::varchar(2)", "'k' -- and\n'1'", "'/* k1 */'", "'k''1'"],
    ),
    (
        "day, seen, zoned, CAST(seen AS DATE), zoned::DATE, date_trunc('month',day), date_trunc('day',zoned)",
        ["'2026-03-0#'", "DATE '2026-02-26' + #", "TIMESTAMP '2026-03-0# 04:00'", "'2026-03-0#'::timestamptz"],
        ["'infinity'", "'2026-03-01 02:00+03'", "now() - INTERVAL '# days'", "current_date - #", "'soon'", "#"],
    ),
]
TESTS = ["= {}", "<> {}", "< {}", ">={}", "BETWEEN {} AND {}", "NOT BETWEEN {} AND {}", "IN ({})", "IN ({}, {})"]
TESTS += ["NOT IN ({}, {})", "IN ({}, {}, {}, {}, {}, {})", "= {} IS NOT TRUE"]
# Each ? becomes a condition, and each ! the one before it.
FORMS = [
    "SELECT count(*), sum(price) FROM wide WHERE ? AND ?",
    "SELECT label, count(*) FROM wide WHERE (? OR ?) /* a /* tag */ */ AND NOT ? GROUP BY ROLLUP (label)",
    "SELECT sum(CASE WHEN ? THEN n END) AS a, sum(CASE WHEN ? THEN n END) AS b FROM wide WHERE ! OR n IS NULL",
    "SELECT ?, count(*) FILTER (WHERE ?) FROM wide GROUP BY 1",
    "SELECT ? AS test, count(*) FROM wide GROUP BY ! HAVING count(*) > 2",
    "WITH w AS (SELECT * FROM wide WHERE ?) SELECT n, rank() OVER (ORDER BY n) FROM w WHERE n IN (SELECT kind FROM w)",
    "SELECT facts.n, kinds.label FROM facts JOIN kinds USING (kind) WHERE ?",
    "SELECT n, label FROM facts FULL JOIN kinds USING (kind) WHERE ? OR label IS NULL",
    "SELECT k, count(n) FROM kinds d(k, l) LEFT JOIN wide ON k = kind AND ? GROUP BY k",
    "SELECT k, s FROM (SELECT kind k, sum(n) s FROM wide WHERE ? GROUP BY 1) a LEFT JOIN kinds d(k, l) USING (k)",
    "SELECT l FROM kinds d(k, l) WHERE NOT EXISTS (SELECT 1 FROM wide WHERE kind = k AND ?)",
    "SELECT n FROM (SELECT *, 1 AS part FROM wide UNION ALL SELECT *, 2 FROM wide WHERE ?) u WHERE ? AND part = 2",
]


class Shape:
    def __init__(self, rng):
        self.rng = rng
        self.form = rng.choice(FORMS)
        self.conditions = []
        for operands, usual, odd in rng.choices(KINDS, k=self.form.count("?")):
            self.conditions.append((f"{rng.choice(operands.split(', '))} {rng.choice(TESTS)}", usual, odd))

    def query(self):
        rng, query = self.rng, self.form
        for condition, usual, odd in self.conditions:
            constants = [rng.choice(odd if rng.random() < 0.04 else usual) for _ in range(condition.count("{}"))]
            written = re.sub("#", lambda _: str(rng.randint(1, 9)), condition.format(*constants))
            query = query.replace("?", written, 1)
        return query.replace("!", written) + " ORDER BY ALL"


def outcome(session, query, value):
    result = session.pgconn.exec_params(query.encode(), [value] if "$1" in query else [])
    if result.error_message:
        return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
    columns = [(result.fname(i), result.ftype(i), result.fmod(i)) for i in range(result.nfields)]
    return columns, [[result.get_value(row, i) for i in range(result.nfields)] for row in range(result.ntuples)]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_shape_s_plan_serves_any_constants(cluster, seed):
    rng = random.Random(seed)
    before = count(cluster, "plans_reused")
    with cluster.connect(options=f"-c search_path=s{seed} -c result_reuse=off") as session:
        session.execute(f"CREATE SCHEMA s{seed}; {TABLES}; {LOAD.format(0)}")
        for _ in range(SHAPES):
            shape = Shape(rng)
            for _ in range(RUNS_OF_A_SHAPE):
                if rng.random() < 0.1:
                    session.execute(rng.choice(CHANGES).format(rng.randrange(1000)))
                query, value = shape.query(), rng.choice([b"1", b"2", b"5", b"6", None])
                assert outcome(session, query, value) == outcome(session, planned_as_written(query), value), query
    assert count(cluster, "plans_reused") - before > SHAPES * RUNS_OF_A_SHAPE / 3
