"""Each statement of cases/*.sql gives the names and the text that PostgreSQL gives.

A file has a session and a schema of its own. A statement ends a line with a semicolon. One that follows the line
`-- refused CODE` is accepted by PostgreSQL, and must get that error here.
"""

import re
from pathlib import Path

import psycopg
import pytest

CASES = sorted((Path(__file__).parent / "cases").glob("*.sql"))
CLUSTER_OPTIONS = {"workers": 2}


def answer(connection, statement):
    try:
        result = connection.execute(statement.encode()).pgresult
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate} {error}"
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return [result.fname(column) for column in columns], rows if "ORDER BY" in statement else sorted(rows, key=repr)


def differences(postgres, varve, script):
    for statement in filter(str.strip, script.split(";\n")):
        expected, got = answer(postgres, statement), answer(varve, statement)
        refusal = re.search(r"^-- refused (\w+)", statement, re.MULTILINE)
        is_right = str(got).startswith(f"ERROR {refusal[1]}") if refusal else got == expected
        if isinstance(expected, str) or not is_right:
            yield f"{statement.strip()}\n  PostgreSQL: {expected}\n  Varve:      {got}"


@pytest.mark.parametrize("file", CASES, ids=lambda file: file.stem)
def test_as_in_postgres(cluster, postgres_dsn, file):
    script = f'CREATE SCHEMA "{file.stem}";\nSET search_path = "{file.stem}";\n{file.read_text()}'
    login = {"user": "builder", "password": "pw"} if file.stem == "dbt" else {}
    if login:
        cluster.sql("CREATE USER builder PASSWORD 'pw'; GRANT CREATE ON DATABASE varve TO builder")
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect(**login) as varve:
        found = list(differences(postgres, varve, script))
    assert not found, "\n".join(found)
