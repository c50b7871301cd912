"""Runs the SQL files beside this one, whose right answers were worked out without DuckDB.

    -- case: a name
    CREATE TABLE t (d DATE);
    SELECT 1, NULL UNION ALL SELECT 2, 'x' ORDER BY 1;
    --> 1 | NULL
    --> 2 | x
    SELECT 300::TINYINT;
    --> ERROR 22003

A statement ends with the line that ends in a semicolon. Its rows follow as the protocol's text, in order if it has
ORDER BY; `--> NO ROWS` stands for none. A case has a schema of its own, and starts with what precedes the file's first
case. Each query is checked under every combination of SETTINGS, and with all short cuts forbidden and forced. A case
with UPDATE, DELETE or MERGE runs again for each way to execute those. Cases run in both dialects, unless they begin
with the line `-- only in duckdb`. One with the line `-- open bug N` is expected to fail.
"""

import itertools
import re
import uuid
from dataclasses import dataclass
from pathlib import Path

import psycopg
import pytest

from tests.support.short_cuts import BOTH_WAYS, SHORT_CUTS, USUAL

SETTINGS = {
    "result_reuse": ["off", "on"],
    "fused_kernels": ["on", "off"],
    "force_exchange": ["off", "shuffle", "broadcast"],
    SHORT_CUTS: [USUAL],
}
COMBINATIONS = [dict(zip(SETTINGS, values, strict=True)) for values in itertools.product(*SETTINGS.values())]
COMBINATIONS += [COMBINATIONS[0] | {SHORT_CUTS: way} for way in BOTH_WAYS]
WITHOUT_REUSE = [settings for settings in COMBINATIONS if settings["result_reuse"] == "off"]
STEP = re.compile(r"^(?!--|$)(.*?;)$\n?((?:^-->.*?$\n?)*)", re.MULTILINE | re.DOTALL)
QUERY = re.compile(r"\(|(SELECT|WITH|FROM|VALUES|PIVOT|UNPIVOT)\b", re.IGNORECASE)
CHANGE = re.compile(r"(UPDATE|DELETE|MERGE)\b", re.IGNORECASE)


@dataclass
class Step:
    sql: str
    expected: list[str]


def read_steps(text):
    return [Step(sql, [line[4:] for line in rows.splitlines()]) for sql, rows in STEP.findall(text)]


def read_cases():
    for path in sorted(Path(__file__).parent.glob("*.sql")):
        preamble, *cases = re.split(r"^-- case: ", path.read_text(), flags=re.MULTILINE)
        for case in cases:
            name, _, body = case.partition("\n")
            bugs = re.findall(r"^-- open (bug \d+)$", body, re.MULTILINE)
            marks = [pytest.mark.xfail(strict=True, reason=bug) for bug in bugs]
            for dialect in ["duckdb"] if body.startswith("-- only in duckdb\n") else ["duckdb", "postgres"]:
                steps = read_steps(preamble), read_steps(body)
                yield pytest.param(dialect, *steps, id=f"{path.stem}: {name}: {dialect}", marks=marks)


def rows_of(result):
    for row in range(result.ntuples):
        cells = (result.get_value(row, column) for column in range(result.nfields))
        yield " | ".join("NULL" if cell is None else cell.decode() for cell in cells)


def check(db, step, settings):
    try:
        found = list(rows_of(db.execute(step.sql.encode()).pgresult)) or ["NO ROWS"]
    except psycopg.DatabaseError as error:
        if step.expected != [f"ERROR {error.sqlstate}"]:
            pytest.fail(f"{step.sql}\nunder {settings} gave {error.sqlstate}: {error}", pytrace=False)
        return
    arrange = list if re.search(r"ORDER BY[^)]*$", step.sql, re.IGNORECASE) else sorted
    assert arrange(found) == arrange(step.expected or ["NO ROWS"]), f"{step.sql}\nunder {settings}"


def apply(db, settings):
    db.execute("; ".join(f"SET {name} = '{value}'" for name, value in settings.items()))


@pytest.mark.parametrize(("dialect", "preamble", "steps"), list(read_cases()))
def test_answer(cluster, dialect, preamble, steps):
    assert any(step.expected for step in steps), "the case expects nothing"
    changes_rows = any(CHANGE.match(step.sql) for step in steps)
    for for_writes in WITHOUT_REUSE if changes_rows else COMBINATIONS[:1]:
        with cluster.connect(prepare_threshold=None, options=f"-c dialect={dialect}") as db:
            schema = f"case_{uuid.uuid4().hex}"
            db.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}; SET statement_timeout = '60s'")
            for step in preamble + steps:
                for settings in COMBINATIONS if QUERY.match(step.sql) else [for_writes]:
                    apply(db, settings)
                    check(db, step, settings)
