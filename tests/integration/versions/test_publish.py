"""ALTER TABLE ... PUBLISH does to a table what has been done to its clone, and keeps what the table has gained."""

import itertools
import random
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psycopg
import pytest

from tests.support.bucket import Bucket
from tests.support.s3 import put_object
from tests.support.sessions import answer, commit, rows, sqlstate, version
from tests.support.summaries import checked

CLUSTER_OPTIONS = {"copy_from": "s3://lake"}
PUBLISH = "ALTER TABLE sales PUBLISH fix"
RETYPE = (
    "ALTER TABLE fix ADD typed TEXT | UPDATE fix SET typed = amount | ALTER TABLE fix DROP amount"
    " | ALTER TABLE fix RENAME typed TO amount"
)
numbers = itertools.count()


@pytest.fixture
def schema(cluster):
    name = f"s{next(numbers)}"
    cluster.sql(f"CREATE SCHEMA {name}")
    return name


@pytest.fixture
def connect(cluster, schema):
    return lambda **login: cluster.connect(options=f"-c search_path={schema}", **login)


@pytest.fixture
def db(connect):
    with connect() as session:
        session.execute("CREATE TABLE sales (id INT, amount INT) WITH (auto_compact = false)")
        session.execute("INSERT INTO sales VALUES (1, 10), (2, 20), (3, NULL)")
        session.execute("CREATE TABLE fix CLONE sales")
        yield session


def play(db, steps):
    for step in steps.split(" | "):
        db.execute(step)


def content(db, table):
    """Texts tell values apart that compare as equal."""
    return Counter(answer(db, f"SELECT COLUMNS(*)::VARCHAR, _loaded_version FROM {table}"))


@pytest.mark.parametrize("dialect", ["duckdb", "postgres"])
def test_it_is_one_commit_that_keeps_later_loads(db, schema, dialect):
    play(db, "UPDATE fix SET amount = 11 WHERE id = 1 | DELETE FROM fix WHERE id = 3 | INSERT INTO fix VALUES (4, 40)")
    play(db, "INSERT INTO sales VALUES (3, NULL) | UPDATE sales SET amount = 22 WHERE id = 2 | OPTIMIZE sales")
    loaded = dict(answer(db, "SELECT id, _loaded_version FROM fix"))
    db.execute(f"SET dialect = {dialect}")
    before = version(db)
    assert commit(db, PUBLISH) == before + 1
    assert answer(db, "SELECT * FROM sales ORDER BY id") == [(1, 11), (2, 22), (3, None), (4, 40)]
    assert dict(answer(db, "SELECT id, _loaded_version FROM sales WHERE id <> 3")) == loaded
    history = f"SELECT operation, rows_added, rows_removed, statement FROM sys.history WHERE version = {before + 1}"
    assert answer(db, f"{history} AND table_name = '{schema}.sales'") == [("PUBLISH", 2, 2, PUBLISH)]
    assert sqlstate(db, PUBLISH) == "55000"


def test_a_conflict_names_a_row_and_changes_nothing(db):
    play(db, "UPDATE fix SET amount = 0 | UPDATE sales SET amount = 21 WHERE id = 2")
    before = version(db)
    with pytest.raises(psycopg.errors.SerializationFailure, match=r"1 of the same rows.* id = 2, amount = 20;"):
        db.execute(PUBLISH)
    assert (rows(db, "sales"), version(db)) == ([(1, 10), (2, 21), (3, None)], before)


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        (
            "ALTER TABLE fix RENAME TO other | DELETE FROM other WHERE id > 1 | ALTER TABLE other RENAME TO fix",
            [(1, 10)],
        ),
        ("TRUNCATE fix | INSERT INTO sales VALUES (4, 40)", [(4, 40)]),
        ("DROP TABLE fix | BEGIN | CREATE TABLE fix CLONE sales; DELETE FROM fix WHERE id > 1 | COMMIT", [(1, 10)]),
        ("DELETE FROM fix WHERE id > 1 | BEGIN | INSERT INTO sales VALUES (2, 20)", [(1, 10), (2, 20)]),
        ("DELETE FROM fix WHERE id > 1 | ALTER TABLE sales ADD z INT DEFAULT 7, ALTER id TYPE BIGINT", [(1, 10, 7)]),
        ("UPDATE fix SET amount = 0 | DELETE FROM fix WHERE id > 1 | ALTER TABLE sales DROP amount", "40001"),
        ("UPDATE fix SET id = 9 WHERE id = 1 | ALTER TABLE sales DROP amount", [(2,), (3,), (9,)]),
        ("UPDATE fix SET amount = 30 - amount | ALTER TABLE sales DROP amount", "40001"),
        ("INSERT INTO fix VALUES (4, 4) | ALTER TABLE sales DROP amount", "40001"),
        ("ALTER TABLE fix DROP amount | UPDATE sales SET amount = NULL WHERE id = 1", "40001"),
        ("ALTER TABLE fix DROP amount | DELETE FROM fix WHERE id = 1 | DELETE FROM sales WHERE id = 2", [(3,)]),
        (f"{RETYPE} | INSERT INTO sales VALUES (4, 40)", "40001"),
        (f"{RETYPE} | UPDATE sales SET amount = 99 WHERE id = 1", "40001"),
        (f"BEGIN | {RETYPE} | COMMIT | UPDATE sales SET id = 9 WHERE id = 1", "40001"),
        (f"{RETYPE} | OPTIMIZE sales", [(1, "10"), (2, "20"), (3, None)]),
        (f"{RETYPE.replace('fix', 'sales')} | UPDATE fix SET amount = 99 WHERE id = 1", "40001"),
        (
            "UPDATE fix SET amount = greatest(amount, 15) WHERE id < 3 | DELETE FROM sales WHERE id = 3",
            [(1, 15), (2, 20)],
        ),
        (
            "UPDATE sales SET amount = greatest(amount, 15) WHERE id < 3 | DELETE FROM fix WHERE id = 3",
            [(1, 15), (2, 20)],
        ),
        ("UPDATE fix SET amount = amount | DELETE FROM sales WHERE id > 1", [(1, 10)]),
        ("DELETE FROM fix WHERE id = 1 | BEGIN | DELETE FROM sales WHERE id = 2", [(3, None)]),
        (
            "ALTER TABLE fix ADD z INT DEFAULT 7 | UPDATE fix SET z = 8, amount = 30 WHERE id = 3"
            " | ALTER TABLE fix ALTER amount SET NOT NULL | INSERT INTO sales VALUES (4, 40)",
            [(1, 10, 7), (2, 20, 7), (3, 30, 8), (4, 40, 7)],
        ),
        ("ALTER TABLE fix DROP amount | DELETE FROM fix WHERE id > 1 | INSERT INTO sales VALUES (4, 4)", "40001"),
        (
            "ALTER TABLE fix DROP amount | DELETE FROM fix WHERE id > 1 | INSERT INTO sales VALUES (4, NULL)",
            [(1,), (4,)],
        ),
        ("ALTER TABLE fix ADD y INT | ALTER TABLE sales ADD z INT", "40001"),
        (
            "ALTER TABLE fix ADD y INT | UPDATE fix SET y = 1 | ALTER TABLE fix DROP y | ALTER TABLE sales ADD z INT",
            "40001",
        ),
        ("DELETE FROM fix WHERE id = 1 | DELETE FROM sales WHERE id = 1 | INSERT INTO sales VALUES (1, 10)", "40001"),
        ("INSERT INTO fix VALUES (NULL, 1) | ALTER TABLE sales ALTER id SET NOT NULL", "23502"),
        ("CREATE OR REPLACE TABLE sales AS FROM sales", "55000"),
        ("CREATE OR REPLACE TABLE fix AS FROM sales", "55000"),
        ("DROP TABLE fix | UNDROP TABLE fix", "55000"),
        ("ALTER TABLE fix DROP amount | RESTORE fix TO VERSION {cloned}", "55000"),
        ("DELETE FROM fix WHERE id = 1 | VACUUM fix RETAIN 0 HOURS", "72000"),
        ("BEGIN | DELETE FROM fix WHERE id = 1", "25001"),
        ("DROP TABLE fix", "42P01"),
        ("DROP TABLE fix | CREATE VIEW fix AS FROM sales", "42809"),
    ],
)
@pytest.mark.parametrize("masks", ["always", "never"])
def test_histories(db, steps, expected, masks):
    play(db, f"SET masks = {masks} | " + steps.format(cloned=version(db)))
    if isinstance(expected, str):
        assert sqlstate(db, PUBLISH) == expected
    else:
        play(db, f"{PUBLISH} | COMMIT")
        assert rows(db, "sales") == expected


@pytest.mark.parametrize("dropper", ["sales", "fix"])
@pytest.mark.parametrize("begin", ["", "BEGIN; "])
def test_a_dropped_column_lets_it_take_no_other_row_for_one_that_both_have_deleted(db, dropper, begin):
    play(db, "INSERT INTO sales VALUES (5, 1), (5, 2) | CREATE OR REPLACE TABLE fix CLONE sales")
    play(db, "DELETE FROM fix WHERE amount = 1")
    steps = ["DELETE FROM sales WHERE amount = 1", f"ALTER TABLE {dropper} DROP amount"]
    play(db, " | ".join([steps[1], begin + steps[0]] if dropper == "fix" else [begin + steps[0], steps[1]]))
    assert sqlstate(db, PUBLISH) == "40001"


@pytest.mark.parametrize("masks", ["always", "never"])
@pytest.mark.parametrize(("shifter", "deleter"), [("fix", "sales"), ("sales", "fix")])
@pytest.mark.parametrize(
    "shift", ["UPDATE {0} SET id = id + 1", "UPDATE {0} SET id = 4 WHERE id = 3 | UPDATE {0} SET id = 3 WHERE id = 2"]
)
def test_a_row_that_comes_to_equal_another_hides_no_conflict(db, shift, shifter, deleter, masks):
    play(db, f"SET masks = {masks} | UPDATE sales SET amount = 5 | CREATE OR REPLACE TABLE fix CLONE sales")
    play(db, f"{shift.format(shifter)} | DELETE FROM {deleter} WHERE id = 3")
    assert sqlstate(db, PUBLISH) == "40001"


def test_nor_does_one_that_another_clone_s_publication_has_shifted(db):
    play(db, "UPDATE sales SET amount = 5 | CREATE OR REPLACE TABLE fix CLONE sales | CREATE TABLE shifted CLONE sales")
    play(db, "UPDATE shifted SET id = id + 1 | ALTER TABLE sales PUBLISH shifted | DELETE FROM fix WHERE id = 3")
    assert sqlstate(db, PUBLISH) == "40001"


@pytest.mark.parametrize(
    ("repair", "rival"),
    [
        ("ALTER TABLE fix DROP amount", "INSERT INTO sales VALUES (4, 40)"),
        ("UPDATE fix SET id = id + 1", "DELETE FROM sales WHERE id = 3"),
    ],
)
def test_a_conflict_counts_that_is_committed_while_it_runs(connect, db, repair, rival):
    play(db, "UPDATE sales SET amount = 5 | ALTER TABLE sales SET (file_rows = 1) | OPTIMIZE sales")
    play(db, f"CREATE OR REPLACE TABLE fix CLONE sales | {repair} | BEGIN | {PUBLISH}")
    with connect() as other:
        other.execute(rival)
    assert sqlstate(db, "COMMIT") == "40001"


@pytest.mark.parametrize(
    "gain",
    [
        "INSERT INTO sales VALUES (4, 40), (5, 50)",
        "CREATE TABLE job CLONE sales | INSERT INTO job VALUES (4, 40), (5, 50) | DELETE FROM job WHERE id = 3"
        " | CREATE OR REPLACE TABLE fix CLONE sales | ALTER TABLE sales PUBLISH job",
    ],
)
def test_a_notice_counts_the_rows_that_a_new_column_leaves_at_its_default(db, gain):
    play(db, f"{gain} | ALTER TABLE fix ADD z INT | UPDATE fix SET z = id WHERE id < 3")
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute(PUBLISH)
    assert notices == ['the new column "z" has its default in 2 rows that "sales" has gained since the clone was made']


@pytest.mark.parametrize("name", ["#1fffffff", "#20000001", "#1FFFFFFF"])
@pytest.mark.parametrize("kind", ["int", "int[]"])
def test_a_column_may_have_the_name_of_a_hidden_one(db, name, kind):
    value = "7" if kind == "int" else "'{7}'"
    play(db, f'SET dialect = postgres | CREATE TABLE odd (total numeric, "{name}" {kind})')
    play(db, f"INSERT INTO odd VALUES (1.50, {value}), (2.0, {value}) | CREATE TABLE mended CLONE odd")
    play(db, "UPDATE mended SET total = 3.000 WHERE total = 2 | ALTER TABLE odd PUBLISH mended | OPTIMIZE odd")
    text = value.strip("'")
    assert answer(db, f'SELECT total::text, "{name}"::text FROM odd ORDER BY 1') == [("1.50", text), ("3.000", text)]


def test_values_that_look_alike_arrive_as_they_are(db):
    db.execute("SET dialect = postgres")
    db.execute("CREATE TABLE odd (id int, n numeric, f float8, i interval, c char(4), j jsonb, a text[])")
    db.execute("""INSERT INTO odd SELECT k, 1.5, 0, '1 day', 'a', '{"k": 1}', '{x}' FROM generate_series(1, 7) k""")
    db.execute("CREATE TABLE mended CLONE odd")
    changes = ["n = 1.500", "f = '-0'", "i = '24 hours'", "c = 'b'", "j = '[]'", "a = '{\"x \"}'"]
    for number, change in enumerate(changes, 1):
        db.execute(f"UPDATE mended SET {change} WHERE id = {number}")
    db.execute("ALTER TABLE odd PUBLISH mended")
    texts = "SELECT n::text, f::text, i::text, c, j::text, a::text FROM {} ORDER BY id"
    assert answer(db, texts.format("odd")) == answer(db, texts.format("mended"))
    assert len(set(answer(db, texts.format("odd")))) == 7


def test_the_clones_objects_join_the_record(cluster, db, schema):
    load = f"COPY {{}} FROM 's3://lake/{schema}/{{}}*' (FORMAT csv, ONLY_NEW)"
    for name, line in [("a", b"4,40\n"), ("b", b"5,50\n"), ("c", b"6,60\n")]:
        put_object(cluster, f"lake/{schema}/{name}.csv", line)
    db.execute("CREATE TABLE twice CLONE sales")
    for table, name in [("fix", "a"), ("sales", "b"), ("twice", "b")]:
        db.execute(load.format(table, name))
    with pytest.raises(psycopg.errors.SerializationFailure, match="both loaded the same object"):
        db.execute("ALTER TABLE sales PUBLISH twice")
    db.execute(PUBLISH)
    assert db.execute(load.format("sales", "")).rowcount == 1
    assert answer(db, "SELECT id FROM sales WHERE id > 3 ORDER BY id") == [(4,), (5,), (6,)]


@pytest.fixture
def feed(cluster, db, schema):
    """Plays steps in which `LOAD t` copies one object of one row, and `FORGET t` notes that it is gone."""
    key = f"{schema}/a.csv"
    put_object(cluster, f"lake/{key}", b"4,40\n")

    def run(steps):
        for step in steps.split(" | "):
            verb, table, *options = step.split()
            if verb == "FORGET":
                Bucket(cluster, "lake").delete(key)
                db.execute(f"COPY {table} FROM 's3://lake/{schema}/*' (FORMAT csv, ONLY_NEW, FORGET_DELETED)")
                put_object(cluster, f"lake/{key}", b"4,40\n")
            elif verb == "LOAD":
                db.execute(f"COPY {table} FROM 's3://lake/{schema}/*' ({', '.join(['FORMAT csv', *options])})")
            else:
                db.execute(step.format(cloned=cloned))

    cloned = version(db)
    return run


CLONE = "CREATE OR REPLACE TABLE fix CLONE sales"
REBUILD = "LOAD sales | CREATE TABLE rebuilt AS FROM sales | DROP TABLE sales | ALTER TABLE rebuilt RENAME TO sales"
RESTORE = "LOAD sales | RESTORE TABLE sales TO VERSION {cloned}"
RECREATE = "ALTER TABLE sales RENAME TO saved | CREATE TABLE sales (id INT, amount INT)"
PUT_BACK = "INSERT INTO sales VALUES (4, 40)"


@pytest.mark.parametrize(
    ("steps", "refusal"),
    [
        (f"{REBUILD} | {CLONE} | LOAD fix ONLY_NEW", "55000"),
        (f"{REBUILD} | BEGIN ; | {CLONE} | LOAD fix ONLY_NEW", "55000"),
        (f"{REBUILD} | {CLONE} | CREATE TABLE second CLONE fix | LOAD second ONLY_NEW", "55000"),
        (f"{REBUILD} | {CLONE} | CREATE OR REPLACE TABLE fix AS FROM fix | LOAD fix ONLY_NEW", "55000"),
        (f"{RESTORE} | {PUT_BACK} | {CLONE} | LOAD fix ONLY_NEW", "55000"),
        (f"{RESTORE} | {CLONE} | LOAD fix ONLY_NEW | {PUT_BACK} | {PUBLISH}", "55000"),
        (f"{RESTORE} | {CLONE} | INSERT INTO fix VALUES (4, 40) | LOAD fix ONLY_NEW", "55000"),
        (f"{RESTORE} | {CLONE} | CREATE TABLE b CLONE fix | INSERT INTO b VALUES (4, 40) | LOAD b ONLY_NEW", "55000"),
        (f"LOAD sales | {RECREATE} | {CLONE} | INSERT INTO fix FROM saved | LOAD fix ONLY_NEW", "55000"),
        (f"{RECREATE} | {CLONE} | LOAD saved | INSERT INTO fix FROM saved | LOAD fix ONLY_NEW | {PUBLISH}", "55000"),
        (f"LOAD sales | DELETE FROM sales | {CLONE} | LOAD fix | LOAD sales | {PUBLISH}", "40001"),
        (f"LOAD fix ONLY_NEW | LOAD sales ONLY_NEW | FORGET sales | {PUBLISH}", "40001"),
        (f"LOAD fix ONLY_NEW | LOAD sales ONLY_NEW | FORGET fix | {PUBLISH}", "40001"),
        (
            f"LOAD sales | {CLONE} | CREATE TABLE b CLONE sales | LOAD fix | LOAD b"
            f" | ALTER TABLE sales PUBLISH b | {PUBLISH}",
            "40001",
        ),
    ],
)
def test_no_load_through_a_clone_doubles_an_object(feed, steps, refusal):
    *earlier, last = steps.split(" | ")
    feed(" | ".join(earlier))
    with pytest.raises(psycopg.Error) as caught:
        feed(last)
    assert caught.value.sqlstate == refusal


@pytest.mark.parametrize(
    ("steps", "copies"),
    [
        (f"{REBUILD} | LOAD sales MARK_LOADED | {CLONE} | LOAD fix ONLY_NEW", 1),
        (f"{REBUILD} | {CLONE} | LOAD fix MARK_LOADED", 1),
        (f"{REBUILD} | {CLONE} | DELETE FROM fix WHERE id = 4 | LOAD fix ONLY_NEW RELOAD", 1),
        (f"{RESTORE} | {CLONE} | LOAD fix ONLY_NEW", 1),
        (f"LOAD sales | {RECREATE} | {CLONE} | LOAD fix ONLY_NEW", 1),
        (f"{RESTORE} | {CLONE} | LOAD fix | INSERT INTO sales VALUES (5, 50)", 1),
        (f"LOAD sales | {CLONE} | DELETE FROM fix WHERE id = 4 | LOAD fix", 1),
        (f"LOAD sales | {CLONE} | FORGET fix", 2),
    ],
)
def test_the_table_s_job_goes_on_from_what_the_clone_has_recorded(db, feed, steps, copies):
    feed(f"{steps} | {PUBLISH} | LOAD sales ONLY_NEW")
    assert answer(db, "SELECT count(*) FROM sales WHERE id = 4") == [(copies,)]


def test_it_needs_rights_to_all_rows_and_keeps_grants_and_policies(connect, db, schema):
    db.execute(f"CREATE USER {schema} PASSWORD 'p'; GRANT READ ON sales TO {schema}; GRANT WRITE ON fix TO {schema}")
    db.execute("UPDATE fix SET amount = 0")
    with connect(user=schema, password="p") as user:
        for step in [f"GRANT WRITE ON sales TO {schema}", f"GRANT ADMIN ON fix TO {schema}"]:
            assert sqlstate(user, PUBLISH) == "42501"
            db.execute(step)
        db.execute("ALTER TABLE sales ENABLE ROW LEVEL SECURITY; CREATE POLICY one ON sales USING (id = 1)")
        assert sqlstate(user, PUBLISH) == "42501"
        db.execute(PUBLISH)
        assert rows(user, "sales") == [(1, 0)]
    play(db, "CREATE OR REPLACE TABLE fix CLONE sales | DROP POLICY one ON fix | ALTER TABLE fix DROP id")
    assert sqlstate(db, PUBLISH) == "2BP01"


def test_a_clone_is_published_once_and_whole(connect, db):
    db.execute("INSERT INTO fix VALUES (4, 40)")
    with connect() as other:
        for rival in ["INSERT INTO fix VALUES (5, 50)", PUBLISH]:
            other.execute(f"BEGIN; {PUBLISH}")
            db.execute(rival)
            assert sqlstate(other, "COMMIT") == "40001"
    assert rows(db, "sales") == rows(db, "fix")


def test_it_commits_beside_a_feed(connect, db):
    db.execute("ALTER TABLE sales SET (auto_compact = true); UPDATE fix SET amount = -1")
    has_begun, is_done = Event(), Event()

    def feed():
        with connect() as session:
            for count in itertools.count(1):
                session.execute("INSERT INTO sales VALUES (1, 10)")
                has_begun.set()
                if is_done.is_set():
                    return count

    with ThreadPoolExecutor() as pool:
        fed = pool.submit(feed)
        try:
            assert has_begun.wait(60)
            db.execute(PUBLISH)
        finally:
            is_done.set()
    assert Counter(rows(db, "sales")) == {(1, -1): 1, (2, -1): 1, (3, -1): 1, (1, 10): fed.result()}


def random_change(choose, table):
    few = f"id % 40 = {choose.randrange(40)}"
    return choose.choice(
        [
            f"INSERT INTO {table} SELECT i % 300, i % 7, 1, NULL FROM range({choose.randrange(1, 400)}) t(i)",
            f"UPDATE {table} SET amount = amount + 1 WHERE {few}",
            f"UPDATE {table} SET shop = (shop + 1) % 7, note = 'moved' WHERE {few}",
            f"UPDATE {table} SET id = id + 40 WHERE {few}",  # Rows come to equal others.
            f"UPDATE {table} SET amount = amount WHERE shop = 1",
            f"DELETE FROM {table} WHERE {few}",
            f"OPTIMIZE {table}",
        ]
    )


@pytest.mark.parametrize("seed", range(3))
def test_random_histories_agree_with_a_model(db, seed):
    choose = random.Random(seed)
    db.execute(
        "CREATE OR REPLACE TABLE sales WITH (cluster_by = 'shop', file_rows = 500, auto_compact = false)"
        " AS SELECT i % 300 AS id, i % 5 AS shop, 1 AS amount, NULL::TEXT AS note FROM range(2000) t(i)"
    )
    by_shop = "SELECT shop, sum(amount), count(*) FROM sales GROUP BY shop"
    db.execute(f"CREATE SUMMARY by_shop AS {by_shop}; CREATE SORTED COPY by_id AS SELECT * FROM sales ORDER BY id")
    outcomes = Counter()
    for _ in range(12):
        play(db, "OPTIMIZE sales | DROP TABLE fix | CREATE TABLE fix CLONE sales")
        base = content(db, "sales")
        groups, rewriters = {"sales": set(), "fix": set()}, set()
        for _ in range(choose.randrange(2, 10)):
            masks, side = choose.choice(["always", "never"]), choose.choice(["sales", "fix"])
            play(db, f"SET masks = {masks} | {(change := random_change(choose, side))}")
            groups[side].update(re.findall(r"id % 40 = (\d+)", change))
            if masks == "never" and change.startswith("UPDATE") and "id % 40" in change:
                rewriters.add(side)
        # Values alone do not tell all conflicts. test_random_repairs.py knows the rows themselves.
        may_conflict = groups["sales"] & groups["fix"] or (rewriters and all(groups.values()))
        table, clone = content(db, "sales"), content(db, "fix")
        try:
            db.execute(PUBLISH)
        except psycopg.errors.SerializationFailure:
            assert may_conflict
        else:
            assert base - clone <= table
            table = table - (base - clone) + (clone - base)
            outcomes["published"] += 1
        assert (content(db, "sales"), content(db, "fix")) == (table, clone)
        outcomes.update(checked(db, by_shop) | checked(db, "SELECT id, amount FROM sales WHERE id = 7"))
    assert outcomes["published"] > 0
    assert outcomes["by_shop"] > 0


def test_a_join_on_all_columns_of_a_wide_table_is_planned(db):
    """Each key adds a filter to the scan, and estimating the rows above those took exponential time."""
    names = [f"c{n}" for n in range(48)]
    columns = ", ".join(f"(i * 7 + {n}) % {100_000 - n} AS {name}" for n, name in enumerate(names))
    db.execute(f"CREATE OR REPLACE TABLE sales AS SELECT {columns} FROM range(250_000) t(i)")
    play(db, "DROP TABLE fix | CREATE TABLE fix CLONE sales | UPDATE fix SET c1 = -1 WHERE c0 < 10 | " + PUBLISH)
    db.execute("SET statement_timeout = '120s'")
    few = f"(SELECT {', '.join(names)} FROM fix WHERE c1 = -1 GROUP BY ALL)"
    same = " AND ".join(f"sales.{name} IS NOT DISTINCT FROM few.{name}" for name in names)
    changed = answer(db, "SELECT count(*) FROM fix WHERE c1 = -1")[0][0]
    assert db.execute(f"DELETE FROM sales USING {few} AS few WHERE {same}").rowcount == changed > 0


def test_a_row_that_a_rewrite_has_only_carried_is_no_conflict_without_a_key(db):
    play(db, "SET masks = never | TRUNCATE sales | INSERT INTO sales VALUES (1, -1), (1, 2), (2, 2), (3, 2)")
    play(db, f"{CLONE} | UPDATE fix SET amount = abs(amount) WHERE id = 1 | DELETE FROM sales WHERE id = 3")
    db.execute(PUBLISH)
    assert rows(db, "sales") == [(1, 1), (1, 2), (2, 2)]


@pytest.mark.xfail(strict=True, reason="bug 7241")
def test_nor_is_one_that_only_the_assigned_column_tells_from_others(db):
    play(db, "SET masks = never | TRUNCATE sales | INSERT INTO sales VALUES (1, -1), (1, 2), (1, 3)")
    play(db, f"{CLONE} | UPDATE fix SET amount = abs(amount) WHERE amount < 3 | DELETE FROM sales WHERE amount = 3")
    db.execute(PUBLISH)
    assert rows(db, "sales") == [(1, 1), (1, 2)]


@pytest.mark.parametrize("masks", ["always", "never"])
@pytest.mark.parametrize(("rotator", "deleter"), [("fix", "sales"), ("sales", "fix")])
@pytest.mark.parametrize(
    "rotation",
    [
        "UPDATE {0} SET id = id % 7 + 1",
        "UPDATE {0} SET amount = amount, ID = id % 7 + 1",
        "MERGE INTO {0} USING (SELECT 1) ON true WHEN MATCHED THEN UPDATE SET id = id % 7 + 1",
        "BEGIN | DELETE FROM {0} WHERE id = 9 -- Stray. | UPDATE {0} SET id = id % 7 + 1 | COMMIT",
        "BEGIN | DELETE FROM {0} WHERE id = 9 /*{1}*/ AND true | UPDATE {0} SET id = id % 7 + 1 | COMMIT",
        "BEGIN | ALTER TABLE {0} RENAME id TO k | UPDATE {0} SET k = k % 7 + 1"
        " | ALTER TABLE {0} RENAME k TO id | COMMIT",
    ],
)
def test_an_update_that_permutes_a_unique_column_hides_no_conflict(db, rotation, rotator, deleter, masks):
    play(db, f"SET masks = {masks} | TRUNCATE sales | INSERT INTO sales VALUES (9, 9)")
    play(db, f"INSERT INTO sales SELECT i, (i = 7)::INT FROM generate_series(1, 7) AS days(i) | {CLONE}")
    play(db, f"{rotation.format(rotator, 'x' * 1000)} | DELETE FROM {deleter} WHERE id = 3")
    assert sqlstate(db, PUBLISH) == "40001"


@pytest.mark.parametrize("masks", ["always", "never"])
@pytest.mark.parametrize(
    "repair",
    [
        "UPDATE sales SET amount = greatest(amount, 15) WHERE id < 3 | DELETE FROM fix WHERE id = 3",
        "DELETE FROM fix WHERE id = 3 | BEGIN | UPDATE sales SET amount = greatest(amount, 15) WHERE id < 3",
        "DELETE FROM sales WHERE id = 3 | MERGE INTO fix USING (VALUES (1, 15), (2, 20)) AS right_ones(k, v) ON id = k"
        " WHEN MATCHED THEN UPDATE SET amount = v",
    ],
)
def test_columns_that_were_not_assigned_tell_the_rows_apart(db, repair, masks):
    play(db, f"SET masks = {masks} | {repair} | {PUBLISH} | COMMIT")
    assert rows(db, "sales") == [(1, 15), (2, 20)]


def test_a_row_that_another_clone_brought_has_not_written_a_column_in_which_it_has_null(db):
    play(db, f"CREATE TABLE job CLONE sales | INSERT INTO job VALUES (4, NULL) | {CLONE}")
    play(db, f"ALTER TABLE sales PUBLISH job | ALTER TABLE fix DROP amount | {PUBLISH}")
    assert rows(db, "sales") == [(1,), (2,), (3,), (4,)]
