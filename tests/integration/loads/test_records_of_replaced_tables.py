"""ONLY_NEW refuses an object that has lapsed: one that a table's family has recorded, but its own record lacks."""

import itertools
from collections import Counter

import pytest

from tests.support.feed_model import FeedHistory
from tests.support.restore_model import RestoreHistory
from tests.support.s3 import put_object
from tests.support.sessions import commit, rows, sqlstate

CLUSTER_OPTIONS = {"workers": 1, "copy_from": "s3://lake,s3://elsewhere", "copy_to": "s3://lake"}
numbers = itertools.count()


def play(db, steps):
    """A step that starts with ! must be refused, and is then run with RELOAD."""
    for step in steps.split(" | "):
        if step.startswith("!"):
            assert sqlstate(db, step[1:]) == "55000", step
        db.execute(step[1:].replace("ONLY_NEW", "ONLY_NEW, RELOAD") if step.startswith("!") else step)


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
        "{first} | {second} | DROP TABLE t | CREATE TABLE t (n INT) | {second} | !{first} | {both}",
        "{first} | {restore} | INSERT INTO t VALUES (0) | !{both}",
        "ALTER TABLE t RENAME TO old | DROP TABLE old | CREATE TABLE u (n INT) | COPY u FROM '{folder}/in/*'"
        " | ALTER TABLE u RENAME TO old | DROP TABLE old | CREATE TABLE t AS SELECT 0 AS n | !{both}",
        "{first} | INSERT INTO t VALUES (0) | {restore} | {both}",
        "{first} | CREATE OR REPLACE TABLE t AS FROM t | TRUNCATE t | COPY t FROM '{folder}/in/1.csv' | {both}",
    ],
    ids=["in another order", "written since the restore", "shared spare name", "restored", "truncated"],
)
def test_a_table_loads_again_unasked_only_while_it_is_new_or_just_restored(feed, steps):
    db, folder = feed
    restore = f"RESTORE TABLE t TO VERSION {commit(db, 'INSERT INTO t VALUES (0)')}"
    first, second, both = (f"COPY t FROM '{folder}/in/{name}.csv' (ONLY_NEW)" for name in "12*")
    play(db, steps.format(first=first, second=second, both=both, restore=restore, folder=folder))
    assert rows(db, "t WHERE n > 0") == [(1,), (2,)]


@pytest.mark.parametrize(("model", "seeds"), [(FeedHistory, range(40, 46)), (RestoreHistory, range(276, 281))])
def test_no_random_history_doubles_or_drops_an_object(cluster, model, seeds):
    outcomes = Counter()
    with cluster.connect() as db:
        for seed in seeds:
            history = model(cluster, db, seed)
            history.play(25)
            outcomes += history.outcomes
    assert outcomes.keys() == {"loaded", "reloaded beside rows", "refused", "reloaded when told"}


@pytest.mark.parametrize(
    "steps",
    [
        "{first} | {second} | {restore} | {first} | !{both}",
        "{first} | {second} | {restore} | COPY t FROM '{folder}/*/1.csv' (ONLY_NEW) | !{both}",
        "{first} | CREATE OR REPLACE TABLE t (n INT) | {second} | RESTORE TABLE t TO VERSION {loaded} | {both}",
        "{second} | CREATE OR REPLACE TABLE t (n INT) | {restore} | INSERT INTO t VALUES (0) | !{both}",
        "{second} | {restore} | OPTIMIZE t | COPY t FROM '{folder}/late/*' (MARK_LOADED) | {both}",
    ],
    ids=[
        "two feeds",
        "two feeds, of which one has grown",
        "restored across a replacement",
        "and written since",
        "marked",
    ],
)
def test_a_restored_table_loads_again(cluster, feed, steps):
    db, folder = feed
    put_object(cluster, f"{folder.removeprefix('s3://')}/late/1.csv", b"n\n0\n")
    first, second, both = (f"COPY t FROM '{folder}/in/{name}.csv' (ONLY_NEW)" for name in "12*")
    restore = f"RESTORE TABLE t TO VERSION {commit(db, 'INSERT INTO t VALUES (0)')}"
    loaded = commit(db, first)
    play(db, steps.format(first=first, second=second, both=both, restore=restore, loaded=loaded, folder=folder))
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
    """These are also the commits of a mark that was right, so the user must say which it was."""
    db, folder = feed
    load = f"COPY t FROM '{folder}/in/*'"
    filled = commit(db, "INSERT INTO t VALUES (0)")
    play(db, f"{load} (MARK_LOADED) | RESTORE TABLE t TO VERSION {filled} | !{load} (ONLY_NEW) | {load} (ONLY_NEW)")
    assert rows(db, "t") == [(0,), (1,), (2,)]


@pytest.mark.parametrize(
    "mistake",
    [
        "CREATE OR REPLACE TABLE t (n INT) | {restore} | {load} (ONLY_NEW)",
        "DROP TABLE t | UNDROP TABLE t | {restore} | {load} (ONLY_NEW)",
        "{restore} | INSERT INTO t VALUES (0) | CREATE OR REPLACE TABLE t (n INT) | {restore} | {load} (ONLY_NEW)",
        "CREATE TABLE u AS FROM t | ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t | {load} (MARK_LOADED)"
        " | {restore} | !{load} (ONLY_NEW)",
    ],
    ids=["replaced", "undropped", "restored twice", "swapped and marked"],
)
def test_a_restore_across_tables_loads_again_what_was_never_marked(feed, mistake):
    db, folder = feed
    load = f"COPY t FROM '{folder}/in/*'"
    restore = f"RESTORE TABLE t TO VERSION {commit(db, 'INSERT INTO t VALUES (0)')}"
    play(db, f"{load} (ONLY_NEW) | " + mistake.format(load=load, restore=restore))
    assert rows(db, "t") == [(0,), (1,), (2,)]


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
        "COPY t FROM {export} (ONLY_NEW)",
        "INSERT INTO t VALUES (1)",
        "INSERT INTO t VALUES (0); UPDATE t SET n = 1",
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


def test_a_restore_to_before_a_rename_needs_reload(feed):
    db, folder = feed
    job = f"FROM '{folder}/in/1.csv' (ONLY_NEW)"
    inserted = commit(db, "INSERT INTO t VALUES (0)")
    db.execute(f"COPY t {job}")
    copied = commit(db, "CREATE TABLE green AS FROM t; ALTER TABLE t RENAME TO u")
    db.execute(f"RESTORE TABLE u TO VERSION {inserted}")
    play(db, f"!COPY u {job}")
    assert rows(db, "u") == [(0,), (1,)]

    db.execute(f"CREATE TABLE live (n INT); COPY live {job}")
    db.execute("DROP TABLE live; ALTER TABLE green RENAME TO live")
    db.execute(f"RESTORE TABLE live TO VERSION {copied}")
    assert sqlstate(db, f"COPY live {job}") == "55000"


def test_a_restore_to_after_an_object_s_first_load_needs_reload(feed):
    db, folder = feed
    job = f"COPY t FROM '{folder}/in/1.csv' (ONLY_NEW)"
    loaded = commit(db, job)
    db.execute(f"RESTORE TABLE t TO VERSION {loaded - 1}")
    good = commit(db, "INSERT INTO t VALUES (0)")
    copied = commit(db, f"INSERT INTO t FROM t AT (VERSION => {loaded})")
    copied_again = commit(db, "INSERT INTO t FROM t WHERE n = 0")
    for with_copy in (copied, copied_again):
        play(db, f"RESTORE TABLE t TO VERSION {good} | !{job}")
        assert rows(db, "t") == [(0,), (1,)]
        db.execute(f"RESTORE TABLE t TO VERSION {with_copy}")
        assert sqlstate(db, job) == "55000"


def test_undone_rows_that_came_back_from_outside_the_folders_for_exports_are_in_doubt(cluster, feed):
    db, folder = feed
    job = f"COPY t FROM '{folder}/in/1.csv' (ONLY_NEW)"
    loaded = commit(db, job)
    put_object(cluster, "elsewhere/copy.csv", b"n\n1\n")
    db.execute(f"RESTORE TABLE t TO VERSION {loaded - 1}")
    assert db.execute("COPY t FROM 's3://elsewhere/copy.csv'").rowcount == 1
    assert sqlstate(db, job) == "55000"


@pytest.mark.parametrize(
    "steps",
    [
        "DELETE FROM t | {restore}",
        "CREATE OR REPLACE TABLE t (n INT) | {restore}",
        "CREATE TABLE v (n INT) | INSERT INTO t FROM (WITH v (n) AS (VALUES (0)) FROM v) s",
        "MERGE INTO t USING (VALUES (-1)) s (n) ON false WHEN NOT MATCHED THEN INSERT VALUES (s.n)",
    ],
)
def test_after_a_write_one_reload_brings_back_what_a_restore_undid(feed, steps):
    db, folder = feed
    job = f"COPY t FROM '{folder}/in/*' (ONLY_NEW)"
    db.execute(f"RESTORE TABLE t TO VERSION {commit(db, job) - 1}")
    good = commit(db, "INSERT INTO t VALUES (0)")
    play(db, steps.format(restore=f"RESTORE TABLE t TO VERSION {good}") + f" | !{job} | {job}")
    assert db.execute(job.replace("ONLY_NEW", "ONLY_NEW, RELOAD")).rowcount == 0
    assert rows(db, "t WHERE n > 0") == [(1,), (2,)]


@pytest.mark.parametrize("separator", ["; ", " | "], ids=["in one transaction", "apart"])
@pytest.mark.parametrize(
    "steps",
    [
        "COPY t {job} | ALTER TABLE t RENAME TO a | ALTER TABLE a RENAME TO b | CREATE TABLE t AS FROM b",
        "ALTER TABLE t RENAME TO a | ALTER TABLE a RENAME TO b | COPY b {job} | CREATE TABLE t AS FROM b",
        "CREATE TABLE a (n INT) | COPY a {job} | CREATE TABLE b AS FROM a | DROP TABLE a | ALTER TABLE b RENAME TO a"
        " | DROP TABLE t | ALTER TABLE a RENAME TO t",
    ],
    ids=["loaded before", "loaded after", "through a shared name"],
)
def test_a_family_goes_by_all_its_names(feed, steps, separator):
    db, folder = feed
    job = f"FROM '{folder}/in/1.csv' (ONLY_NEW)"
    steps = steps.format(job=job).replace(" | ", separator)
    assert sqlstate(db, steps.replace(" | ", "; ") + f"; COPY t {job}") == "55000"
    play(db, steps)
    assert sqlstate(db, f"COPY t {job}") == "55000"


def test_varve_load_takes_a_location_and_reloads_when_told(cluster, feed, loads):
    db, folder = feed
    loads.create("(n INT)")
    for request in range(2):
        loads.load(f"{folder}/in/", "--only-new", "--request-id", f"{folder} {request}")
    cluster.sql(f"CREATE OR REPLACE TABLE {loads.table} (n INT); INSERT INTO {loads.table} VALUES (0)")
    assert "RELOAD" in loads.refusal(f"{folder}/in/", "--only-new")
    assert "needs an s3:// location" in loads.refusal(loads.csv("n / 1"), "--only-new")
    loads.load(f"{folder}/in/", "--only-new", "--reload")
    assert loads.texts() == ["0", "1", "2"]
    assert sqlstate(db, f"COPY t FROM '{folder}/in/' (RELOAD)") == "22023"
