"""Random histories of grants, roles, replacements, restores, clones, moves and dropped columns, against a model."""

import contextlib
import copy
import os
import random
from collections import Counter

import psycopg
import pytest

from tests.support.clone_rule import REFUSAL, CloneRule
from tests.support.past_model import History
from tests.support.sessions import answer, commit, version

CLUSTER_OPTIONS = {"workers": 1}
STEPS = 150
SEEDS = range(int(os.environ.get("VARVE_PAST_SEEDS", "6")))


def attempt(db, statement):
    """The names of its columns and its rows, which are none if it is refused."""
    try:
        cursor = db.execute(statement)
    except psycopg.errors.InsufficientPrivilege:
        return [], []
    return [column.name for column in cursor.description], cursor.fetchall()


def net_changes(rows):
    net = Counter()
    for *values, change, _ in rows:
        net[tuple(values)] += 1 if change == "insert" else -1
    return {row: count for row, count in net.items() if count}


def check_changes(admin, history, first):
    now = history.version
    for table in history.tables:
        for path in {state.path for state in (table.at(now - 1), table.at(now)) if state}:
            if now not in table.states and now != table.dropped:
                continue
            due = history.difference(path, now)
            if due or history.find(path, now):
                rows = answer(admin, f"FROM table_changes('{path}', {now - 1}, {now})")
                assert (net_changes(rows), len(rows)) == (due, sum(map(abs, due.values()))), path
            if history.find(path, now) is table:
                rows = answer(admin, f"FROM table_changes('{path}', {first}, {now})")
                assert net_changes(rows) == table.state.values(table.state.columns), path


def check_reads(db, user, history, chance):
    table = chance.choice(history.tables[-8:])
    at, state = chance.choice(list(table.states.items()))
    due, _ = history.open_columns(user, table, at)
    past = f"{state.path} AT (VERSION => {at})"
    names, rows = attempt(db, f"FROM {past}")
    assert names == due, (user, past)
    assert not names or Counter(rows) == state.values(names), (user, past)

    db.execute(f"SET as_of = {at}")
    listed = f"FROM information_schema.columns WHERE table_schema || '.' || table_name = '{state.path}'"
    assert [name for (name,) in answer(db, f"SELECT column_name {listed} ORDER BY ordinal_position")] == names
    assert attempt(db, f"FROM {state.path}")[0] == names
    db.execute("RESET as_of")

    last = chance.randint(at, history.version)
    with contextlib.suppress(psycopg.errors.UndefinedTable):
        rows = attempt(db, f"FROM table_changes('{state.path}', {max(0, at - chance.randint(1, 9))}, {last})")[1]
        assert {value for row in rows for value in row[:-2]} <= history.open_values(user), (user, past, last)

    db.execute("BEGIN; CREATE TEMP TABLE own (n INT)")
    try:
        db.execute(f"CREATE OR REPLACE TABLE pg_temp.own CLONE {past}")
        assert names == list(state.columns), (user, past)
    except psycopg.errors.InsufficientPrivilege:
        by_columns = any(column for _, column in table.last.grants)
        assert names != list(state.columns) or by_columns, (user, past)
    db.execute("ROLLBACK")


@pytest.mark.parametrize(("seed", "swaps"), [(seed, 0) for seed in SEEDS] + [(1000 + seed, 8) for seed in SEEDS[::2]])
def test_users_get_what_is_open_and_nothing_else(cluster, seed, swaps):
    chance = random.Random(seed)
    history = History(chance, f"h{seed}", swaps)
    with contextlib.ExitStack() as stack:
        admin = stack.enter_context(cluster.connect())
        admin.execute(f"SET masks = {'always' if seed % 3 else 'never'}")
        first = commit(admin, "; ".join(history.setup()))
        clones = CloneRule()
        users = {user: stack.enter_context(cluster.connect(user=user, password="p")) for user in history.users}
        for _ in range(STEPS):
            before = copy.deepcopy(history, {id(chance): chance})
            statement = history.step(version(admin) + 1)
            print(history.version, statement)
            try:
                clones.follow(statement, admin.execute(statement).rowcount)
            except psycopg.errors.ObjectNotInPrerequisiteState as error:
                if REFUSAL not in str(error):
                    raise
                clones.follow(statement)
                clones.refuse()
                history = before
                continue
            assert version(admin) == history.version
            clones.commit(history.version)
            check_changes(admin, history, first)
            listed = answer(admin, f"FROM sys.grants WHERE starts_with(user_name, 'h{seed}_')")
            assert set(listed) == history.listed_grants()
            for user, db in users.items():
                check_reads(db, user, history, chance)
