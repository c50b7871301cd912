"""However tables are rebuilt, their past shows nothing that today's rights deny, and stays open to their readers."""

import functools
import os
import random

import pytest

from tests.integration.access.bound_sessions import outcome
from tests.support.rebuild_model import History
from tests.support.sessions import commit

CLUSTER_OPTIONS = {"workers": 1}
SEEDS = range(int(os.environ.get("VARVE_REBUILD_SEEDS", "6")))


def connect(cluster, history, user=None):
    login = {"user": f"{history.schema}_{user}", "password": "p"} if user else {}
    return cluster.connect(options=f"-c search_path={history.schema}", **login)


def printed_commit(admin, statements):
    print(version := commit(admin, statements), statements)
    return version


def check(users, history, places):
    for place in places:
        name, version, table = history.pasts[place]
        for user, session in users.items():
            seen = outcome(session, f"SELECT shop FROM {name} AT (VERSION => {version}) ORDER BY 1")
            refusals = [] if history.is_due(user, place) else ["42501"]
            assert seen in [history.allowed(user, name, table), *refusals], (user, name, version)


def begin(cluster, schema):
    history = History(schema)
    with connect(cluster, history) as admin:
        list(history.play(random.Random(0), functools.partial(printed_commit, admin), 0))
    return history


def play(cluster, history, seed, steps):
    """Some pasts are checked after each commit, and all of them at the end."""
    chance = random.Random(seed)
    with connect(cluster, history) as admin, connect(cluster, history, "s") as s, connect(cluster, history, "t") as t:
        users = {"s": s, "t": t}
        for _ in history.play(chance, functools.partial(printed_commit, admin), steps):
            check(users, history, set(chance.choices(range(len(history.pasts)), k=8)))
        check(users, history, range(len(history.pasts)))


@pytest.mark.parametrize("seed", SEEDS)
def test_rebuilds_neither_open_nor_close_a_past(cluster, seed):
    play(cluster, begin(cluster, f"h{seed}"), seed, 20)


@pytest.mark.parametrize(("schema", "shop", "is_granted"), [("by_policy", 1, True), ("by_grant", None, False)])
def test_a_planted_leak_is_caught(cluster, schema, shop, is_granted):
    history = begin(cluster, schema)
    with connect(cluster, history) as admin:
        before = dict(history.holders)
        rebuild = [history.rename("sales", "old"), history.create("sales"), history.drop("old")]
        history.note(commit(admin, "; ".join(rebuild)), before)
    play(cluster, history, 0, 0)
    history.change_rights("sales", shop, is_granted)  # The database is not told, so the first table's past stays open.
    with pytest.raises(AssertionError, match="sales"):
        play(cluster, history, 0, 0)
