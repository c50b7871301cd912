"""What tests ask of a connection besides rows."""

import re

import psycopg
import pytest


def version(connection):
    return int(connection.info.parameter_status("varve.version"))


def sqlstate(connection, statement):
    with pytest.raises(psycopg.Error) as caught:
        connection.execute(statement)
    return caught.value.sqlstate


def committed_version(error):
    """The version that the refusal of a repeat names, or None for any other error."""
    return int(re.search(r"already committed in version (\d+)", str(error))[1]) if error.sqlstate == "25V01" else None


def already_committed(connection, statement):
    with pytest.raises(psycopg.Error, match="already committed") as caught:
        connection.execute(statement)
    return committed_version(caught.value)


def rows(connection, source):
    return connection.execute(f"SELECT * FROM {source} ORDER BY ALL").fetchall()


def commit(connection, statement):
    """Gives the version that the statement made."""
    connection.execute(statement)
    return version(connection)


def answer(connection, query):
    return connection.execute(query).fetchall()


def parameter_type(connection, oid):
    """Like a driver, it takes a domain for its base type."""
    if connection.adapters.types.get(oid) is None:
        [(oid,)] = connection.execute(f"SELECT typbasetype FROM pg_type WHERE oid = {oid} AND typtype = 'd'")
    return connection.adapters.types[oid].name
