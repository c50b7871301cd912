"""ONLY_NEW doubts an object whose rows were copied out of a table before that was replaced or restored."""

import itertools
from collections import Counter

import psycopg
import pytest

from tests.support.feed_model import FeedHistory
from tests.support.restore_model import RestoreHistory
from tests.support.s3 import put_object
from tests.support.sessions import commit, rows, sqlstate

CLUSTER_OPTIONS = {"workers": 1, "copy_from": "s3://lake,s3://elsewhere", "copy_to": "s3://lake"}
numbers = itertools.count()


def failing(steps, bug):
    return pytest.param(steps, marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=f"bug {bug}"))


@pytest.fixture
def feed(cluster):
    """A session with an empty table t, and a folder with two objects under in/."""
    name = f"replaced{next(numbers)}"
    for n in (1, 2):
        put_object(cluster, f"lake/{name}/in/{n}.csv", f"n\n{n}\n".encode())
    with cluster.connect(options=f"-c search_path={name}") as db:
        db.execute(f"CREATE SCHEMA {name}; CREATE TABLE t (n INT)")
        yield db, f"s3://lake/{name}"


@pytest.mark.parametrize(
    "steps",
    [
        "{load_and_copy} | DROP TABLE aside",
        "{load_and_copy} | RESTORE TABLE aside TO VERSION {renamed}",
        "{load_and_copy} | CREATE OR REPLACE TABLE aside (n INT); INSERT INTO aside VALUES (9)",
        "CREATE OR REPLACE TABLE aside (n INT) | {load_and_copy}",
    ],
    ids=["dropped", "restored", "replaced", "emptied first"],
)
def test_a_name_keeps_what_its_renamed_table_loaded(feed, steps):
    db, folder = feed
    db.execute(f"COPY t FROM '{folder}/in/1.csv' (ONLY_NEW)")
    renamed = commit(db, "ALTER TABLE t RENAME TO aside")
    load_and_copy = f"COPY aside FROM '{folder}/in/*' (ONLY_NEW) | CREATE TABLE copied AS FROM aside"
    for step in steps.format(load_and_copy=load_and_copy, renamed=renamed).split(" | "):
        db.execute(step)
    db.execute("ALTER TABLE copied RENAME TO t")
    assert sqlstate(db, f"COPY t FROM '{folder}/in/2.csv' (ONLY_NEW)") == "55000"


@pytest.mark.parametrize("emptying", ["TRUNCATE t", "TRUNCATE t; CREATE OR REPLACE TABLE t AS FROM t"])
def test_loads_keep_their_order_across_a_replacement(feed, emptying):
    db, folder = feed
    job, export = f"COPY t FROM '{folder}/in/*' (ONLY_NEW)", f"'{folder}/export.parquet'"
    for step in ["BEGIN", job, f"COPY t TO {export}", emptying, f"COPY t FROM {export}", "COMMIT"]:
        db.execute(step)
    db.execute(f"CREATE OR REPLACE TABLE t (n INT); COPY t FROM {export}")
    assert sqlstate(db, job) == "55000"


@pytest.mark.parametrize(
    "steps",
    [
        "ALTER TABLE t RENAME TO u | CREATE TABLE t CLONE u | COPY u {job} | INSERT INTO t FROM u WHERE n = 2",
        "COPY t {job} | CREATE TABLE kept AS FROM t | {restore} | INSERT INTO t FROM kept WHERE n = 2",
        "COPY t {job} | CREATE TABLE kept AS FROM t | {restore} | DROP TABLE t; ALTER TABLE kept RENAME TO t",
    ],
    ids=["caught up", "put back", "swapped back"],
)
def test_rows_that_came_after_an_object_s_load_may_be_copies_of_it(feed, steps):
    db, folder = feed
    job = f"FROM '{folder}/in/2.csv' (ONLY_NEW)"
    first = commit(db, f"COPY t FROM '{folder}/in/1.csv'")
    for step in steps.format(job=job, restore=f"RESTORE TABLE t TO VERSION {first}").split(" | "):
        db.execute(step)
    assert sqlstate(db, f"COPY t {job}") == "55000"


@pytest.mark.parametrize(
    "steps",
    [
        "{first} | {second} | DROP TABLE t | CREATE TABLE t (n INT) | {second} | {first}",
        "{first} | {restore} | INSERT INTO t VALUES (0)",
        "ALTER TABLE t RENAME TO old | DROP TABLE old | CREATE TABLE u (n INT) | COPY u FROM '{folder}/in/*'"
        " | ALTER TABLE u RENAME TO old | DROP TABLE old | CREATE TABLE t AS SELECT 0 AS n",
        "{first} | INSERT INTO t VALUES (0) | {restore}",
        "{first} | CREATE OR REPLACE TABLE t AS FROM t | TRUNCATE t | COPY t FROM '{folder}/in/1.csv'",
    ],
    ids=["in another order", "written since the restore", "shared spare name", "restored", "truncated"],
)
def test_a_table_that_cannot_have_a_copy_loads_again(feed, steps):
    db, folder = feed
    restore = f"RESTORE TABLE t TO VERSION {commit(db, 'INSERT INTO t VALUES (0)')}"
    first, second, both = (f"COPY t FROM '{folder}/in/{name}.csv' (ONLY_NEW)" for name in "12*")
    for step in [*steps.format(first=first, second=second, restore=restore, folder=folder).split(" | "), both]:
        db.execute(step)
    assert rows(db, "t WHERE n > 0") == [(1,), (2,)]


@pytest.mark.parametrize(("model", "seeds"), [(FeedHistory, range(40, 46)), (RestoreHistory, range(276, 281))])
def test_no_random_history_doubles_or_drops_an_object(cluster, model, seeds):
    outcomes = Counter()
    with cluster.connect() as db:
        for seed in seeds:
            history = model(cluster, db, seed)
            history.play(25)
            outcomes += history.outcomes
    assert outcomes.keys() == {"loaded", "reloaded beside rows", "refused"}


@pytest.mark.parametrize(
    "steps",
    [
        "{first} | {second} | {restore} | {first}",
        "{first} | {second} | {restore} | COPY t FROM '{folder}/*/1.csv' (ONLY_NEW)",
        "{first} | CREATE OR REPLACE TABLE t (n INT) | {second} | RESTORE TABLE t TO VERSION {loaded}",
        "{second} | CREATE OR REPLACE TABLE t (n INT) | {restore} | INSERT INTO t VALUES (0)",
    ],
    ids=["two feeds", "two feeds, of which one has grown", "restored across a replacement", "and written since"],
)
def test_a_restored_table_loads_again(cluster, feed, steps):
    db, folder = feed
    put_object(cluster, f"{folder.removeprefix('s3://')}/late/1.csv", b"n\n0\n")
    first, second, both = (f"COPY t FROM '{folder}/in/{name}.csv' (ONLY_NEW)" for name in "12*")
    restore = f"RESTORE TABLE t TO VERSION {commit(db, 'INSERT INTO t VALUES (0)')}"
    loaded = commit(db, first)
    for step in steps.format(first=first, second=second, restore=restore, loaded=loaded, folder=folder).split(" | "):
        db.execute(step)
    db.execute(both)
    assert rows(db, "t WHERE n > 0") == [(1,), (2,)]


@pytest.mark.parametrize(
    "steps",
    [
        "COPY t {job} | {staged} | DROP TABLE t",
        "{staged} | COPY t {job} | DROP TABLE t",
        "{staged} | {through_export} | COPY t {job} | DROP TABLE t",
        "{replaced_aside} | DROP TABLE aside | CREATE TABLE aside (n INT) | {copied}",
        "{replaced_aside} | ALTER TABLE aside RENAME TO other | UNDROP TABLE aside | {copied}",
    ],
    ids=["staged later", "staged earlier", "staged by an export", "made again", "undropped"],
)
def test_an_object_whose_rows_the_table_has_is_refused(feed, steps):
    db, folder = feed
    job = f"FROM '{folder}/in/1.csv' (ONLY_NEW)"
    export = f"'{folder}/export.parquet'"
    parts = {
        "restore": f"RESTORE TABLE t TO VERSION {commit(db, 'INSERT INTO t VALUES (1)')}",
        "staged": f"CREATE TABLE stage (n INT) | COPY stage {job} | CREATE TABLE green AS FROM stage",
        "through_export": f"COPY green TO {export} | CREATE OR REPLACE TABLE green (n INT) | COPY green FROM {export}",
        "replaced_aside": "TRUNCATE t | ALTER TABLE t RENAME TO aside | CREATE OR REPLACE TABLE aside (n INT)",
        "copied": f"COPY aside {job} | CREATE TABLE green AS FROM aside",
    }
    for step in steps.format(job=job, folder=folder, **parts).split(" | "):
        db.execute(step)
    db.execute("ALTER TABLE green RENAME TO t")
    assert rows(db, "t") == [(1,)]
    assert sqlstate(db, f"COPY t {job}") == "55000"


def test_an_object_whose_mark_a_restore_took_back_is_refused_beside_its_rows(feed):
    db, folder = feed
    inserted = commit(db, "INSERT INTO t VALUES (1)")
    db.execute(f"COPY t FROM '{folder}/in/1.csv' (MARK_LOADED)")
    db.execute(f"RESTORE TABLE t TO VERSION {inserted}")
    assert sqlstate(db, f"COPY t FROM '{folder}/in/1.csv' (ONLY_NEW)") == "55000"


@pytest.mark.parametrize(
    "mistake", ["DELETE FROM t", "CREATE OR REPLACE TABLE t (n INT)", "DROP TABLE t; CREATE TABLE t (n INT)"]
)
def test_a_restored_copy_of_staged_rows_stays_in_doubt(feed, mistake):
    db, folder = feed
    job = f"FROM '{folder}/in/1.csv' (ONLY_NEW)"
    db.execute(f"CREATE TABLE stage (n INT); COPY stage {job}; CREATE TABLE green AS FROM stage")
    db.execute(f"COPY t {job}")
    swapped = commit(db, "DROP TABLE t; ALTER TABLE green RENAME TO t")
    db.execute(mistake)
    db.execute(f"RESTORE TABLE t TO VERSION {swapped}")
    assert sqlstate(db, f"COPY t {job}") == "55000"


def test_a_mistaken_mark_can_be_taken_back(feed):
    db, folder = feed
    load = f"COPY t FROM '{folder}/in/*'"
    empty = commit(db, "TRUNCATE t")
    db.execute(f"{load} (MARK_LOADED)")
    db.execute(f"RESTORE TABLE t TO VERSION {empty}")
    with db.transaction(force_rollback=True):
        assert db.execute(f"{load} (ONLY_NEW)").rowcount == 2

    # Beside rows, these are the commits of a mark that was right, so the user must say which it was.
    filled = commit(db, "INSERT INTO t VALUES (0)")
    db.execute(f"{load} (MARK_LOADED)")
    db.execute(f"RESTORE TABLE t TO VERSION {filled}")
    assert sqlstate(db, f"{load} (ONLY_NEW)") == "55000"
    db.execute(f"{load}; {load} (ONLY_NEW)")
    assert rows(db, "t") == [(0,), (1,), (2,)]


@pytest.mark.parametrize(
    "mistake",
    [
        "CREATE OR REPLACE TABLE t (n INT)",
        "DROP TABLE t | UNDROP TABLE t",
        "CREATE TABLE u AS FROM t | ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t | {load} (MARK_LOADED)",
    ],
    ids=["replaced", "undropped", "swapped and marked"],
)
def test_new_rows_do_not_stop_the_reload_of_what_a_restore_undid(cluster, feed, mistake):
    db, folder = feed
    put_object(cluster, f"{folder.removeprefix('s3://')}/late.csv", b"n\n0\n")
    load = f"COPY t FROM '{folder}/in/*'"
    good = commit(db, "INSERT INTO t VALUES (0)")
    for step in [
        f"{load} (ONLY_NEW)",
        *mistake.format(load=load).split(" | "),
        f"RESTORE TABLE t TO VERSION {good}",
        "INSERT INTO t SELECT 0 FROM generate_series(1, 2)",
        "MERGE INTO t USING (VALUES (-1)) s (n) ON s.n = t.n WHEN NOT MATCHED THEN INSERT VALUES (s.n)",
        "DELETE FROM t WHERE n = (SELECT min(n) FROM t)",
        "CREATE TABLE gone AS SELECT -5 AS n",
        "WITH v (n) AS (VALUES (-5)), w AS (FROM v) INSERT INTO t SELECT n FROM w",
        "MERGE INTO t USING gone ON gone.n = t.n WHEN MATCHED THEN UPDATE SET n = -6",
        "INSERT INTO t WITH v (n) AS (VALUES (-5)) SELECT n FROM v",
        "MERGE INTO t USING gone ON gone.n = t.n WHEN MATCHED THEN DELETE",
        "WITH v (n) AS (VALUES (-7)) MERGE INTO t USING v ON v.n = t.n WHEN NOT MATCHED THEN INSERT VALUES (v.n)",
        f"COPY t FROM '{folder}/late.csv' (ONLY_NEW)",
        f"{load} (ONLY_NEW)",
    ]:
        db.execute(step)
    assert rows(db, "t WHERE n > 0") == [(1,), (2,)]


@pytest.mark.parametrize(
    "way_back",
    [
        "INSERT INTO t FROM t AT (VERSION => {loaded})",
        "INSERT INTO t SELECT n FROM table_changes('t', {loaded} - 1, {loaded})",
        "INSERT INTO t VALUES ((SELECT n FROM kept))",
        "MERGE INTO t USING kept ON kept.n = t.n WHEN NOT MATCHED THEN INSERT VALUES (kept.n)",
        "MERGE INTO t USING kept ON kept.n = t.n WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (kept.n)",
        "WITH v AS (FROM kept) INSERT INTO t FROM v",
        "WITH kept AS (FROM kept) INSERT INTO t FROM kept",
        "INSERT INTO t WITH v AS (FROM kept), kept (n) AS (VALUES (1)) FROM v",
        "INSERT INTO t SELECT n FROM kept, (WITH kept (m) AS (VALUES (0)) FROM kept) s",
        "INSERT INTO t FROM (WITH v AS (FROM kept) FROM v) s",
        'SET dialect = postgres; WITH "Kept" (n) AS (VALUES (0)) INSERT INTO t SELECT n FROM kept',
        "INSERT INTO t SELECT min::int FROM (SUMMARIZE kept)",
        "INSERT INTO t SELECT bin FROM histogram_values(kept, n)",
        "WITH RECURSIVE kept AS (FROM kept UNION FROM kept) INSERT INTO t FROM kept",
        "CREATE TEMP VIEW v AS FROM kept; INSERT INTO t SELECT n FROM v, (WITH v (m) AS (VALUES (0)) FROM v) s",
        "DROP TABLE kept;"
        "INSERT INTO t SELECT n FROM kept AT (VERSION => {copied}), (WITH kept AS (VALUES (0)) SELECT 0)",
        "INSERT INTO t FROM kept; RESTORE TABLE t TO VERSION {empty}; INSERT INTO t FROM kept",
        "CREATE OR REPLACE TABLE t AS FROM kept",
        "COPY t FROM {export}",
        "COPY t FROM {export}; RESTORE TABLE t TO VERSION {empty}; COPY t FROM {export}",
        "COPY t FROM STDIN",
        failing("COPY t FROM {export} (ONLY_NEW)", 3900),
        failing("INSERT INTO t VALUES (1)", 3900),
    ],
)
def test_undone_rows_that_were_put_back_are_in_doubt(feed, way_back):
    db, folder = feed
    job, export = f"COPY t FROM '{folder}/in/1.csv' (ONLY_NEW)", f"'{folder}/export.parquet'"
    loaded = commit(db, job)
    db.execute(f"COPY t TO {export}")
    copied = commit(db, "CREATE TABLE kept AS FROM t")
    db.execute(f"RESTORE TABLE t TO VERSION {loaded - 1}")
    if way_back.endswith("STDIN"):
        with db.cursor().copy(way_back) as copy:
            copy.write("1\n")
    else:
        db.execute(way_back.format(loaded=loaded, copied=copied, empty=loaded - 1, export=export))
    assert rows(db, "t") == [(1,)]
    assert sqlstate(db, job) == "55000"


def test_a_restore_to_before_a_rename_doubts_only_the_loads_of_the_name_s_earlier_tables(feed):
    db, folder = feed
    job = f"FROM '{folder}/in/1.csv' (ONLY_NEW)"
    inserted = commit(db, "INSERT INTO t VALUES (0)")
    db.execute(f"COPY t {job}")
    copied = commit(db, "CREATE TABLE green AS FROM t; ALTER TABLE t RENAME TO u")
    db.execute(f"RESTORE TABLE u TO VERSION {inserted}")
    assert db.execute(f"COPY u {job}").rowcount == 1

    db.execute(f"CREATE TABLE live (n INT); COPY live {job}")
    db.execute("DROP TABLE live; ALTER TABLE green RENAME TO live")
    db.execute(f"RESTORE TABLE live TO VERSION {copied}")
    assert sqlstate(db, f"COPY live {job}") == "55000"


def test_a_restore_takes_back_a_copy_s_doubt_with_its_rows(feed):
    db, folder = feed
    job = f"COPY t FROM '{folder}/in/1.csv' (ONLY_NEW)"
    loaded = commit(db, job)
    db.execute(f"RESTORE TABLE t TO VERSION {loaded - 1}")
    good = commit(db, "INSERT INTO t VALUES (0)")
    copied = commit(db, f"INSERT INTO t FROM t AT (VERSION => {loaded})")
    copied_again = commit(db, "INSERT INTO t FROM t WHERE n = 0")
    for with_copy in (copied, copied_again):
        db.execute(f"RESTORE TABLE t TO VERSION {good}")
        assert db.execute(job).rowcount == 1
        assert rows(db, "t") == [(0,), (1,)]
        db.execute(f"RESTORE TABLE t TO VERSION {with_copy}")
        assert sqlstate(db, job) == "55000"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 3900")
def test_undone_rows_that_came_back_from_outside_the_folders_for_exports_are_in_doubt(cluster, feed):
    db, folder = feed
    job = f"COPY t FROM '{folder}/in/1.csv' (ONLY_NEW)"
    loaded = commit(db, job)
    put_object(cluster, "elsewhere/copy.csv", b"n\n1\n")
    db.execute(f"RESTORE TABLE t TO VERSION {loaded - 1}")
    assert db.execute("COPY t FROM 's3://elsewhere/copy.csv'").rowcount == 1
    assert sqlstate(db, job) == "55000"


def refused(steps, bug):
    refusal = psycopg.errors.ObjectNotInPrerequisiteState
    return pytest.param(steps, marks=pytest.mark.xfail(strict=True, raises=refusal, reason=f"bug {bug}"))


@pytest.mark.parametrize(
    "steps",
    [
        "DELETE FROM t | {restore}",
        refused("CREATE OR REPLACE TABLE t (n INT) | {restore}", 3941),
        "INSERT INTO t FROM (WITH v (n) AS (VALUES (0)) FROM v) s",
        "WITH RECURSIVE v (n) AS (SELECT 0 UNION SELECT n FROM v) INSERT INTO t FROM v",
        "MERGE INTO t USING (WITH v (n) AS (VALUES (5)) FROM v) s ON false WHEN NOT MATCHED THEN INSERT VALUES (s.n)",
        refused("CREATE TABLE v (n INT) | INSERT INTO t FROM (WITH v (n) AS (VALUES (0)) FROM v) s", 4251),
    ],
)
def test_an_undone_load_can_wait_while_nothing_is_copied(feed, steps):
    db, folder = feed
    job = f"COPY t FROM '{folder}/in/1.csv' (ONLY_NEW)"
    db.execute(f"RESTORE TABLE t TO VERSION {commit(db, job) - 1}")
    good = commit(db, "INSERT INTO t VALUES (0)")
    for step in steps.format(restore=f"RESTORE TABLE t TO VERSION {good}").split(" | "):
        db.execute(step)
    assert db.execute(job).rowcount == 1
