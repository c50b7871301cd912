"""Random renames, swaps, replacements, restores, drops, clones, grants, roles and expiry, against a model."""

import contextlib
import copy
import os
import random

import psycopg
import pytest

from tests.integration.access.bound_sessions import outcome
from tests.integration.store.test_backup import restore
from tests.support.bucket import Bucket
from tests.support.clone_rule import REFUSAL, CloneRule
from tests.support.policy_model import History
from tests.support.sessions import version
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 1, "gc_interval": "100ms"}
STEPS = 105
SEEDS = range(int(os.environ.get("VARVE_POLICY_SEEDS", "4")))


def connect(cluster, history, **login):
    return cluster.connect(options=f"-c search_path={history.role}", **login)


@contextlib.contextmanager
def readers(cluster, history):
    """One has a grant on the schema, and the other only grants on columns."""
    with (
        connect(cluster, history, user=f"{history.role}_u", password="p") as of_schema,
        connect(cluster, history, user=f"{history.role}_c", password="p") as of_columns,
    ):
        yield of_schema, of_columns


def check(users, history, table, at=None):
    name, columns = table.at(at or history.version)
    source = f"{name} AT (VERSION => {at})" if at else name
    rows, refusals = history.open_rows(table, at or history.version)
    bounds = (set(columns), set(columns)), history.granted_columns(table, at or history.version)
    for user, (fewest, most) in zip(users, bounds, strict=True):
        case = source, user.info.user
        try:
            cursor = user.execute(f"FROM {source}")
        except psycopg.Error as error:
            assert error.sqlstate in refusals | (set() if fewest else {"42501"}), case
            continue
        shown = [column.name for column in cursor.description]
        assert fewest <= set(shown) <= most, case
        assert rows is not None, case
        assert sorted(cursor) == sorted(tuple(row[own] for own in columns if own in shown) for row in rows), case


def await_expiry(admin, history):
    for table in history.tables:
        if table.expired_through == history.version:
            query = f"FROM {table.name} AT (VERSION => {history.version - 1})"
            wait_until(lambda query=query: outcome(admin, query) == "72000", "a version to expire")


def play(cluster, seed, role, swaps=0):
    """The present is checked after each step, and every version at intervals."""
    history = History(random.Random(seed), role, swaps)
    with connect(cluster, history) as admin:
        admin.execute(f"""CREATE SCHEMA {role}; CREATE ROLE {role}; CREATE USER {role}_u PASSWORD 'p';
            CREATE USER {role}_c PASSWORD 'p'; GRANT {role} TO {role}_u, {role}_c;
            GRANT READ ON SCHEMA {role} TO {role}_u; CREATE TABLE keys AS SELECT 'o' AS k, 'x' AS o;
            GRANT READ ON keys TO {role}_c""")
        clones = CloneRule(dropped_tables_expire=True)
        clones.follow("CREATE TABLE keys")
        clones.commit(version(admin))
        with readers(cluster, history) as users:
            for step in range(1, STEPS + 1):
                before = copy.deepcopy(history, {id(history.random): history.random})
                statement, refusal = history.step(version(admin) + 1)
                print(version(admin) + 1, statement, refusal)
                try:
                    clones.follow(statement, admin.execute(statement).rowcount)
                    clones.commit(version(admin))
                    got = None
                except psycopg.Error as error:
                    got = error.sqlstate
                    if not refusal and REFUSAL in str(error):
                        clones.follow(statement)
                        clones.refuse()
                        history = before
                        continue
                assert got == refusal
                assert refusal or version(admin) == history.version
                await_expiry(admin, history)
                for table in history.live:
                    check(users, history, table)
                for table, at in history.pasts() if step % 15 == 0 else ():
                    check(users, history, table, at)
    return history


@pytest.mark.parametrize("seed", SEEDS)
def test_a_user_gets_the_rows_of_todays_policies_at_every_version(cluster, seed):
    play(cluster, seed, f"h{seed}")


@pytest.mark.parametrize("seed", SEEDS[::2])
def test_rebuilds_by_renames_close_just_the_pasts_that_they_must(cluster, seed):
    play(cluster, seed, f"r{seed}", swaps=12)


@pytest.mark.parametrize(
    ("role", "leak"),
    [("open_rows", "ALTER TABLE {} DISABLE ROW LEVEL SECURITY"), ("all_columns", "GRANT READ ON {} TO all_columns_c")],
)
def test_a_planted_leak_is_caught(cluster, role, leak):
    history = play(cluster, 1, role)
    with connect(cluster, history) as admin, readers(cluster, history) as users:
        for table in history.live:
            admin.execute(leak.format(table.name))
        with pytest.raises(AssertionError):
            for table, at in history.pasts():
                check(users, history, table, at)


def test_a_restored_backup_binds_as_its_source_did(make_cluster):
    cluster = make_cluster(**CLUSTER_OPTIONS)
    history = play(cluster, 1, "saved")
    assert any(table.policy for table in history.live)
    cluster.varve("backup", "--to", "s3://backups/policies")
    assert restore(cluster, "s3://backups/policies", "s3://restored/policies").returncode == 0
    restored = make_cluster(workers=1, **Bucket(cluster, "restored").cluster_options("policies"))
    with readers(restored, history) as users:
        for table in history.live:
            check(users, history, table)
