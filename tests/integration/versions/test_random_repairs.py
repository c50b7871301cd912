"""Random repairs on clones are published or refused just as a model says that knows each row by an identity."""

import contextlib
import itertools
import os
import random
import threading

import psycopg
import pytest

from tests.faults.checker import EXCUSED_BY_FAULTS
from tests.support.cluster import wait_until
from tests.support.repair_model import RepairHistory

CLUSTER_OPTIONS = {"copy_from": "s3://lake"}
SEEDS = range(int(os.environ.get("VARVE_REPAIR_SEEDS", "3")))


def outcome(db, statement):
    try:
        cursor = db.execute(statement)
    except psycopg.Error as error:
        if error.sqlstate not in ("40001", "55000"):
            raise
        return error.sqlstate
    return cursor.fetchall() if cursor.description else []


@pytest.mark.parametrize("seed", SEEDS)
def test_each_refusal_is_due_and_each_publication_is_right(cluster, seed):
    with cluster.connect(options=f"-c search_path=repairs{seed}") as db:
        db.execute(f"CREATE SCHEMA repairs{seed}")
        notices = []
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        history = RepairHistory(cluster, seed, lambda statement: outcome(db, statement), notices)
        history.play(40)
    print(history.outcomes)
    assert all(history.outcomes[kind] for kind in ("published", "rows", "dropped column", "restored")), history.outcomes


def test_so_it_is_if_the_coordinator_is_killed_while_it_publishes(make_cluster):
    cluster = make_cluster(**CLUSTER_OPTIONS, lease_timeout="5s")
    delays, requests, sessions = random.Random(1), itertools.count(), [cluster.connect()]

    def publish(statement, request):
        """Gives the outcome in a list, or nothing if a fault came first."""
        try:
            with cluster.connect() as db:
                db.execute(f"SET request_id = '{request}'")
                return [outcome(db, statement)]
        except psycopg.Error as error:
            if error.sqlstate not in (None, "40003", *EXCUSED_BY_FAULTS):
                raise
            return []

    def run(statement):
        if "PUBLISH" not in statement:
            return outcome(sessions[0], statement)
        request, killer = next(requests), threading.Timer(delays.uniform(0, 0.15), cluster.kill, ["coordinator-0"])
        killer.start()
        known = publish(statement, request)
        killer.join()
        cluster.start_node("coordinator-0")
        sessions.pop().close()
        if not known:
            wait_until(lambda: known.extend(publish(statement, request)) or known, "the outcome")
        sessions.append(cluster.connect())
        return known[0]

    with contextlib.ExitStack() as stack:
        stack.callback(lambda: [session.close() for session in sessions])
        history = RepairHistory(cluster, 100, run)
        history.play(8)
    assert history.outcomes["published"], history.outcomes
