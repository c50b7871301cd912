"""What tests ask of a connection besides rows."""

import psycopg
import pytest


def version(connection):
    return int(connection.info.parameter_status("varve.version"))


def sqlstate(connection, statement):
    with pytest.raises(psycopg.Error) as caught:
        connection.execute(statement)
    return caught.value.sqlstate


def rows(connection, source):
    return connection.execute(f"SELECT * FROM {source} ORDER BY ALL").fetchall()


def commit(connection, statement):
    """Gives the version that the statement made."""
    connection.execute(statement)
    return version(connection)


def answer(connection, query):
    return connection.execute(query).fetchall()
