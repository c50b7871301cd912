"""A coordinator with the least memory keeps the promises of any other."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tools.node_memory import Peaks, private_bytes

FLAG_MB = 192


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 3202, which shows only sometimes")
def test_it_parses_long_statements_within_its_memory(make_cluster):
    own = make_cluster(workers=1, coordinator_memory=f"{FLAG_MB}MB")
    statement = f"SELECT CASE {'WHEN n = 17 THEN 42 ' * 400_000} END FROM range(1) r(n)"

    def send(_):
        with contextlib.suppress(psycopg.OperationalError), own.connect() as db:
            db.execute(statement)

    with Peaks([own.node("coordinator-0")]) as peaks, ThreadPoolExecutor(8) as threads:
        list(threads.map(send, range(64)))
    assert peaks.by_name["coordinator-0"] <= 1.25 * (FLAG_MB << 20)


@pytest.mark.xfail(strict=True, raises=(AssertionError, psycopg.errors.OutOfMemory), reason="bug 3202")
def test_it_keeps_a_long_history_within_its_memory(make_cluster):
    """The longest names and request IDs fill it with a third of the million rows that sys.history may have."""
    own = make_cluster(workers=1, coordinator_memory=f"{FLAG_MB}MB")
    pid, schema, tables = own.node("coordinator-0").pid, "s" * 63, [f"t{number:062}" for number in range(200)]
    with own.connect() as db:
        db.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}")
        db.execute(";".join(f"CREATE TABLE {table} (n INT)" for table in tables))
        for number in range(1600):
            changes = ";".join(f"ALTER TABLE {table} SET (retention = '{8 + number % 2}d')" for table in tables)
            db.execute(f"SET LOCAL request_id = '{number:0254}'; {changes}")
            assert private_bytes(pid) <= 1.25 * (FLAG_MB << 20)
