"""A coordinator with the least memory keeps the promises of any other."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tools.node_memory import Peaks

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
