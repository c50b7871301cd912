"""While a coordinator has no free thread, control statements still run, and cancels and timeouts reach only work."""

import contextlib

import pytest

from tests.support.busy_threads import SMALL_COORDINATOR, busy_threads
from tests.support.wire import FLUSH, SYNC, Wire, bind, describe, execute, parse, query

CLUSTER_OPTIONS = SMALL_COORDINATOR | {"coordinators": 2}
DELETE = "DELETE FROM prices"
LONG_DELETE = f"{DELETE} WHERE id IN ({', '.join(map(str, range(40_000)))})"
COMMENTED_BEGIN = "/* no guess finds this */ BEGIN"


def extended(text):
    return [parse(text), bind(), describe("P"), execute()]


# Each has its messages, and the answers to each of its requests.
REQUESTS = {
    "alone": ([query(DELETE)], ["E(57014) Z"]),
    "long": ([query(LONG_DELETE)], ["E(57014) Z"]),
    "a query of a new shape": ([query("SELECT max(id) AS unseen FROM prices")], ["E(57014) Z"]),
    "BEGIN as its own request": ([query("BEGIN"), query(DELETE)], ["C Z", "E(57014) Z"]),
    "BEGIN behind a comment": ([query(COMMENTED_BEGIN), query(DELETE)], ["C Z", "E(57014) Z"]),
    "BEGIN before a long one": ([query("BEGIN"), query(LONG_DELETE)], ["C Z", "E(57014) Z"]),
    "one script": ([query(f"BEGIN; SAVEPOINT a; {DELETE}; COMMIT")], ["C C E(57014) Z"]),
    "SET of what the catalog knows": ([query("SET warehouse = main"), query(DELETE)], ["C Z", "E(57014) Z"]),
    "resets": (
        [query("DISCARD ALL; RESET ALL; CLOSE ALL; DEALLOCATE ALL; UNLISTEN *; BEGIN; COMMIT"), query(DELETE)],
        ["C C C C C C C Z", "E(57014) Z"],
    ),
    "extended": (
        [*extended("BEGIN"), SYNC, *extended("SAVEPOINT a"), *extended(DELETE), SYNC],
        ["1 2 n C Z", "1 2 n C 1 2 E(57014) Z"],
    ),
    "described": ([parse(DELETE, "s"), describe("S", "s"), bind(statement="s"), execute(), SYNC], ["1 E(57014) Z"]),
}


@pytest.fixture(scope="module")
def calm(cluster):
    """A connection to the other coordinator. Meanwhile a statement would wait for about 10 s at the first."""
    with cluster.connect(1) as db:
        db.execute("CREATE TABLE prices AS FROM range(3) r(id); CREATE TABLE orders (id int)")
        with contextlib.ExitStack() as stack:
            writers = [cluster.connect(sslmode="disable") for _ in range(2)]
            for writer in writers:
                stack.callback(writer.close)
                writer.execute("BEGIN; INSERT INTO orders VALUES (1); SAVEPOINT a")
            with busy_threads(cluster, waiting=160):
                yield db, writers


def connect(cluster, how):
    db = cluster.connect(sslmode="disable", options="-c statement_timeout=200" if how == "timeout" else "")
    return db, contextlib.closing(Wire(db))


@pytest.mark.parametrize("how", ["cancel", "function", "timeout"])
@pytest.mark.parametrize("name", REQUESTS)
def test_the_first_work_is_what_fails(cluster, calm, name, how):
    other, _ = calm
    messages, answers = REQUESTS[name]
    db, opened = connect(cluster, how)
    with opened as wire:
        wire.send(*messages)
        if how == "cancel":
            db.cancel_safe()
        elif how == "function":
            assert other.execute("SELECT pg_cancel_backend(%s)", [db.info.backend_pid]).fetchall() == [(True,)]
        assert [wire.say() for _ in answers] == answers
        assert wire.say(query("ROLLBACK")) == "C Z"
    assert other.execute("SELECT count(*) FROM prices").fetchall() == [(3,)]


def test_a_cancel_that_meets_only_control_statements_is_forgotten(cluster, calm):
    db, opened = connect(cluster, "cancel")
    with opened as wire:
        assert wire.say(query("SET app.tenant = 'a'")) == "C Z"
        wire.send(query("/* it waits */ DISCARD ALL"))
        db.cancel_safe()
        assert wire.say() == "C Z"
        assert wire.say(query("SHOW app.tenant")) == "E(42704) Z"


@pytest.mark.parametrize(("number", "messages"), [(0, [query("COMMIT")]), (1, [*extended("COMMIT"), FLUSH, SYNC])])
def test_a_canceled_commit_ends_its_transaction(calm, number, messages):
    other, writers = calm
    db = writers[number]
    with contextlib.closing(Wire(db)) as wire:
        wire.send(*messages)
        db.cancel_safe()
        assert wire.say().endswith("E(57014) Z")
        assert wire.say(query("ROLLBACK TO a")) == "E(25P01) Z"
    assert other.execute("FROM orders").fetchall() == []
