"""Each statement of cases/*.sql gives the names and the text that PostgreSQL gives.

A file has a session and a schema of its own. A statement ends a line with a semicolon. One that follows the line
`-- refused CODE` is accepted by PostgreSQL, and must get that error here. One that follows the line `-- bug N` is
expected to fail, as a test of its own.
"""

import functools
import re
from pathlib import Path

import psycopg
import pytest

from tests.support.short_cuts import BOTH_WAYS, SHORT_CUTS

CASES = sorted((Path(__file__).parent / "cases").glob("*.sql"))
CLUSTER_OPTIONS = {"workers": 2}
# These only read, so they can be repeated with all short cuts forbidden and forced.
QUERY = re.compile(r"(--.*\n)*(SELECT|WITH)\b(?![\s\S]*\b(INSERT|UPDATE|DELETE|INTO|set_config)\b)", re.IGNORECASE)


def statements_of(file):
    return [statement.strip() for statement in file.read_text().split(";\n") if statement.strip()]


def marked(word, statement):
    mark = re.search(rf"^-- {word} (\w+)$", statement, re.MULTILINE)
    return mark and mark[1]


KNOWN_BUGS = [
    pytest.param(file, i, id=f"{file.stem}-{i}", marks=pytest.mark.xfail(strict=True, reason=f"bug {bug}"))
    for file in CASES
    for i, statement in enumerate(statements_of(file))
    if (bug := marked("bug", statement))
]


def answer(connection, statement):
    try:
        result = connection.execute(statement.encode()).pgresult
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate} {error}"
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return [result.fname(column) for column in columns], rows if "ORDER BY" in statement else sorted(rows, key=repr)


def difference(postgres, varve, statement):
    """None if there is none. A statement that PostgreSQL refuses is a mistake in the file, even if it shows a bug."""
    expected, got = answer(postgres, statement), answer(varve, statement)
    assert not isinstance(expected, str), f"{statement}\n  PostgreSQL: {expected}"
    refusal = marked("refused", statement)
    is_right = str(got).startswith(f"ERROR {refusal}") if refusal else got == expected
    if not is_right:
        return f"{statement}\n  PostgreSQL: {expected}\n  Varve:      {got}"
    for way in BOTH_WAYS if QUERY.match(statement) and not refusal else []:
        varve.execute(f"SET {SHORT_CUTS} = '{way}'")
        got = answer(varve, statement)
        varve.execute(f"RESET {SHORT_CUTS}")
        # Other plans may order rows that tie otherwise, and an ORDER BY in the text may be only a window's.
        if isinstance(got, str) or (got[0], sorted(got[1], key=repr)) != (expected[0], sorted(expected[1], key=repr)):
            return f"{statement}\n  PostgreSQL: {expected}\n  With short_cuts = '{way}': {got}"
    return None


@pytest.fixture(scope="module")
def differences(cluster, postgres_dsn):
    """differences(file) has an entry for each statement. A file is run only once, since it makes tables."""

    @functools.cache
    def run(file):
        login = {"user": "builder", "password": "pw"} if file.stem == "dbt" else {}
        if login:
            cluster.sql("CREATE USER builder PASSWORD 'pw'; GRANT CREATE ON DATABASE varve TO builder")
        with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect(**login) as varve:
            for connection in (postgres, varve):
                connection.execute(f'CREATE SCHEMA "{file.stem}"; SET search_path = "{file.stem}"')
            return [difference(postgres, varve, statement) for statement in statements_of(file)]

    return run


@pytest.mark.parametrize("file", CASES, ids=lambda file: file.stem)
def test_as_in_postgres(differences, file):
    pairs = zip(statements_of(file), differences(file), strict=True)
    found = [text for statement, text in pairs if text and not marked("bug", statement)]
    assert not found, "\n".join(found)


@pytest.mark.parametrize(("file", "position"), KNOWN_BUGS)
def test_known_bug(differences, file, position):
    assert differences(file)[position] is None
