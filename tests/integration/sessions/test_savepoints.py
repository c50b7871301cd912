import random

import psycopg
import pytest

from tests.support.sessions import rows, sqlstate


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE OR REPLACE TABLE t (n INTEGER NOT NULL)")
        yield connection


def test_a_rollback_takes_back_only_what_followed(cluster, db):
    db.execute("BEGIN; SAVEPOINT empty; INSERT INTO t VALUES (9); ROLLBACK TO empty")
    db.execute("INSERT INTO t VALUES (1), (2); SAVEPOINT a; SET TimeZone = 'Asia/Tokyo'")
    for _ in range(2):
        db.execute("UPDATE t SET n = n * 10; SAVEPOINT b; DELETE FROM t WHERE n = 10; CREATE TABLE u AS FROM t")
        assert rows(db, "u") == [(20,)]
        db.execute("ROLLBACK TO SAVEPOINT a")
        assert rows(db, "t") == [(1,), (2,)]
    assert db.info.parameter_status("TimeZone") == "UTC"
    assert sqlstate(db, "RELEASE b") == "3B001"
    db.execute("ROLLBACK TO a; RELEASE a; INSERT INTO t VALUES (3); COMMIT")
    assert cluster.sql("FROM t ORDER BY n") == [(1,), (2,), (3,)]
    assert sqlstate(db, "FROM u") == "42P01"


def test_an_error_needs_a_rollback_and_a_commit_without_one_keeps_nothing(db):
    db.execute("BEGIN; INSERT INTO t VALUES (1); SAVEPOINT a")
    assert sqlstate(db, "INSERT INTO t VALUES (NULL)") == "23502"
    assert [sqlstate(db, text) for text in ("SELECT 1", "RELEASE a", "SAVEPOINT b")] == ["25P02"] * 3
    assert db.execute("COMMIT").statusmessage == "ROLLBACK"
    assert rows(db, "t") == []
    assert sqlstate(db, "SAVEPOINT a") == "25P01"
    assert sqlstate(db, "BEGIN; ROLLBACK TO a") == "3B001"


def test_a_repeated_name_means_the_newest(db):
    db.execute("BEGIN; SAVEPOINT a; INSERT INTO t VALUES (1); SAVEPOINT A; INSERT INTO t VALUES (2); ROLLBACK TO a")
    assert rows(db, "t") == [(1,)]
    db.execute("RELEASE a; ROLLBACK TO a; COMMIT")
    assert rows(db, "t") == []


def test_a_rollback_closes_only_later_cursors(db):
    db.execute("BEGIN; DECLARE early CURSOR FOR FROM range(5); SAVEPOINT a; INSERT INTO t VALUES (1)")
    db.execute("DECLARE late CURSOR FOR FROM t; ROLLBACK TO a")
    assert db.execute("FETCH 1 FROM early").fetchall() == [(0,)]
    assert sqlstate(db, "FETCH 1 FROM late") == "34000"


def test_reads_that_were_rolled_back_still_conflict(cluster, db):
    db.execute("BEGIN; SAVEPOINT a; SELECT count(*) FROM t; ROLLBACK TO a; INSERT INTO t VALUES (1)")
    cluster.sql("INSERT INTO t VALUES (2)")
    with pytest.raises(psycopg.errors.SerializationFailure):
        db.execute("COMMIT")


def test_savepoints_are_bounded(db):
    db.execute("BEGIN;" + "".join(f"SAVEPOINT a{n};" for n in range(1000)))
    assert sqlstate(db, "SAVEPOINT b") == "54000"


# A row writes the held ones only if it is refused, or if they take too much room.
@pytest.mark.parametrize(
    ("failing", "following"),
    [("INSERT INTO t VALUES (NULL)", "INSERT INTO t VALUES (2)"), ("INSERT INTO t SELECT n + 1 FROM t",) * 2],
)
def test_rows_before_a_savepoint_outlast_a_silent_store(cluster, db, failing, following):
    """Drivers wrap each statement in a savepoint, and never look whether that worked."""
    db.execute("BEGIN; SAVEPOINT auto; INSERT INTO t VALUES (1); SET LOCAL statement_timeout = '300ms'")
    cluster.pause("store")
    try:
        db.execute("SAVEPOINT hidden; RELEASE hidden; RELEASE auto; SAVEPOINT auto")
        for _ in range(2):
            assert sqlstate(db, failing) == "57014"
            db.execute("ROLLBACK TO auto")
    finally:
        cluster.resume("store")
    db.execute(f"SET LOCAL statement_timeout = 0; {following}; ROLLBACK TO auto; {following}; COMMIT")
    assert cluster.sql("FROM t ORDER BY n") == [(1,), (2,)]


def test_a_repeated_name_forgets_its_oldest_at_the_limit(db):
    db.execute("BEGIN; SAVEPOINT first; INSERT INTO t VALUES (1);" + "SAVEPOINT again;" * 1500)
    db.execute("ROLLBACK TO again;" + "RELEASE again;" * 999)
    assert rows(db, "t") == [(1,)]
    assert sqlstate(db, "ROLLBACK TO again") == "3B001"
    db.execute("ROLLBACK TO first; COMMIT")
    assert rows(db, "t") == []


def test_only_the_most_repeated_name_forgets(db):
    db.execute("BEGIN; SAVEPOINT mine; INSERT INTO t VALUES (1);" + "SAVEPOINT auto;" * 1000)
    db.execute("SAVEPOINT mine; SAVEPOINT other; RELEASE mine; ROLLBACK TO mine")
    assert rows(db, "t") == []


FAILING = "SELECT if(n = 9000, 'x', '1')::INT FROM range(10000) r(n)"


@pytest.mark.parametrize("verb", ["FETCH", "MOVE"])
def test_a_cursor_that_failed_can_be_closed_but_not_read(db, verb):
    db.execute(f"BEGIN; INSERT INTO t VALUES (1); DECLARE c CURSOR FOR {FAILING}; SAVEPOINT a")
    for state in ("22P02", "55000"):
        assert sqlstate(db, f"{verb} ALL c") == state
        db.execute("ROLLBACK TO a")
    db.execute("CLOSE c; COMMIT")
    assert rows(db, "t") == [(1,)]


def test_held_cursors_that_failed_keep_neither_their_names_nor_their_room(db):
    for name in ("c", "c", *(f"c{n}" for n in range(101))):
        db.execute(f"DECLARE {name} CURSOR WITH HOLD FOR {FAILING}")
        assert sqlstate(db, f"FETCH ALL {name}") == "22P02"
    db.execute("CLOSE c100")


def test_rows_share_a_file_under_a_savepoint_for_each(db):
    """As psqlODBC sends them."""
    db.execute("BEGIN; SAVEPOINT s")
    for n in range(300):
        db.execute(f"RELEASE s; SAVEPOINT s; INSERT INTO t VALUES ({n})")
    db.execute("ROLLBACK TO s; COMMIT")
    assert rows(db, "t") == [(n,) for n in range(299)]
    assert db.execute("SELECT file_count FROM sys.tables WHERE table_name = 't'").fetchall() == [(1,)]


def test_a_commit_joins_the_rows_of_savepoints_that_were_never_released(db):
    db.execute("; ".join(["BEGIN", *(f"SAVEPOINT s; INSERT INTO t VALUES ({n})" for n in range(15)), "COMMIT"]))
    assert rows(db, "t") == [(n,) for n in range(15)]
    assert db.execute("SELECT file_count FROM sys.tables WHERE table_name = 't'").fetchall() == [(1,)]


def test_rows_before_savepoints_outlast_a_silent_store_that_a_valid_row_meets(cluster, db):
    db.execute("; ".join(["BEGIN", *(f"INSERT INTO t VALUES ({n}); SAVEPOINT s" for n in range(16))]))
    cluster.pause("store")
    try:
        assert sqlstate(db, "SET LOCAL statement_timeout = '300ms'; INSERT INTO t VALUES (-1)") == "57014"
    finally:
        cluster.resume("store")
    db.execute("ROLLBACK TO s; COMMIT")
    assert rows(db, "t") == [(n,) for n in range(16)]


@pytest.mark.parametrize("seed", range(4))
def test_random_savepoints_keep_just_the_rows_before_them(db, seed):
    chance, names = random.Random(seed), [f"held{seed}_{i}" for i in range(2 + 6 * seed)]
    db.execute("; ".join(f"CREATE TABLE {name} (n INT NOT NULL)" for name in names))
    kept, saved = [], []

    def check(name):
        assert rows(db, name) == [(n,) for table, n in kept if table == name]

    db.execute("BEGIN")
    for n in range(600):
        name, depth, dice = chance.choice(names), chance.randrange(len(saved) or 1), chance.random()
        if dice < 0.55:
            db.execute(f"INSERT INTO {name} VALUES ({n})")
            kept.append((name, n))
        elif dice < 0.75 or not saved:
            db.execute(f"SAVEPOINT s{len(saved)}")
            saved.append(len(kept))
        elif dice < 0.87:
            db.execute(f"RELEASE s{depth}")
            del saved[depth:]
        elif dice < 0.97:
            if dice < 0.9:
                assert sqlstate(db, f"INSERT INTO {name} VALUES ({n}), (NULL)") == "23502"
            db.execute(f"ROLLBACK TO s{depth}")
            del kept[saved[depth] :], saved[depth + 1 :]
        else:
            check(name)
    db.execute("COMMIT")
    for name in names:
        check(name)
