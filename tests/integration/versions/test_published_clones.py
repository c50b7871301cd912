"""A clone may not take the place of its source if both have changed since it was made."""

import itertools
import random

import psycopg
import pytest

from tests.support.clone_rule import REFUSAL, CloneRule
from tests.support.sessions import rows, sqlstate, version

CLUSTER_OPTIONS = {"workers": 1}
numbers = itertools.count()

REPAIR, LOAD = "UPDATE trial SET amount = 20 WHERE id = 2", "INSERT INTO sales VALUES (3, 30)"
REPLACE = "CREATE OR REPLACE TABLE sales CLONE trial"
SWAP = "ALTER TABLE sales RENAME TO spare; ALTER TABLE trial RENAME TO sales; ALTER TABLE spare RENAME TO trial"
# A bar parts transactions. The last one publishes.
WAYS = [
    REPLACE,
    SWAP,
    "DROP TABLE sales; ALTER TABLE trial RENAME TO sales",
    "DROP TABLE sales; CREATE TABLE sales CLONE trial",
    "ALTER TABLE sales RENAME TO old | ALTER TABLE trial RENAME TO sales",
    "DROP TABLE sales | ALTER TABLE trial RENAME TO sales",
    "CREATE TABLE second CLONE trial | CREATE OR REPLACE TABLE sales CLONE second",
    "ALTER TABLE trial RENAME TO second | CREATE OR REPLACE TABLE sales CLONE second",
    f"CREATE OR REPLACE TABLE trial CLONE trial | {REPLACE}",
    f"DROP TABLE trial | UNDROP TABLE trial | {REPLACE}",
    f"DROP TABLE sales | UNDROP TABLE sales | {REPLACE}",
    f"ALTER TABLE sales RENAME TO old | ALTER TABLE old RENAME TO sales | {REPLACE}",
]


@pytest.fixture
def db(cluster):
    name = f"published{next(numbers)}"
    with cluster.connect(options=f"-c search_path={name}") as db:
        db.execute(f"CREATE SCHEMA {name}; CREATE TABLE sales (id INT, amount INT)")
        play(db, "INSERT INTO sales VALUES (1, 10) | INSERT INTO sales VALUES (2, 2000)")
        db.execute("CREATE TABLE trial CLONE sales")
        yield db


def play(db, steps):
    for step in steps.split(" | "):
        db.execute(step)


@pytest.mark.parametrize("way", WAYS)
def test_no_spelling_takes_back_a_load(db, way):
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=r"both changed.*TRUNCATE it first"):
        play(db, f"{REPAIR} | {LOAD} | {way}")


@pytest.mark.parametrize("way", WAYS)
def test_a_repair_is_published_if_its_source_was_only_compacted(db, way):
    play(db, f"{REPAIR} | OPTIMIZE sales | DELETE FROM sales WHERE id = 9 | COMMENT ON TABLE sales IS 'x' | {way}")
    assert rows(db, "sales") == [(1, 10), (2, 20)]


@pytest.mark.parametrize("way", WAYS)
def test_a_backup_that_was_only_compacted_can_go_back(db, way):
    play(db, f"DELETE FROM sales | {LOAD} | OPTIMIZE trial | {way}")
    assert rows(db, "sales") == [(1, 10), (2, 2000)]


@pytest.mark.parametrize(
    "change",
    [
        "DELETE FROM {} WHERE id = 1",
        "TRUNCATE {}",
        "ALTER TABLE {} ADD note TEXT",
        "MERGE INTO {} t USING (VALUES (1)) s (id) ON s.id = t.id WHEN MATCHED THEN UPDATE SET amount = 0",
    ],
)
def test_each_change_of_rows_or_columns_counts(db, change):
    play(db, f"{change.format('trial')} | {change.format('sales')}")
    assert sqlstate(db, REPLACE) == "55000"


def test_a_rebuilt_or_renamed_source_counts_too(db):
    db.execute(REPAIR)
    assert sqlstate(db, f"CREATE OR REPLACE TABLE sales AS FROM sales; {REPLACE}") == "55000"
    play(db, f"{LOAD} | ALTER TABLE sales RENAME TO revenue")
    assert sqlstate(db, "CREATE OR REPLACE TABLE revenue CLONE trial") == "55000"


def test_a_load_counts_that_commits_while_the_clone_s_transaction_is_open(cluster, db):
    [(schema,)] = db.execute("SELECT current_schema()")
    db.execute("BEGIN; CREATE OR REPLACE TABLE trial CLONE sales")
    cluster.sql(LOAD.replace("sales", f"{schema}.sales"))
    play(db, f"COMMIT | {REPAIR}")
    assert sqlstate(db, REPLACE) == "55000"


@pytest.mark.parametrize(
    "way",
    [
        f"TRUNCATE sales; {REPLACE}",
        f"TRUNCATE sales; {SWAP}",
        "CREATE OR REPLACE TABLE sales AS SELECT * FROM trial",
        f"CREATE OR REPLACE TABLE trial CLONE sales | {REPAIR} | DELETE FROM trial WHERE id = 3 | {REPLACE}",
    ],
)
def test_the_ways_round_that_the_error_names_work(db, way):
    play(db, f"{REPAIR} | {LOAD}")
    assert sqlstate(db, REPLACE) == "55000"
    assert rows(db, "sales") == [(1, 10), (2, 2000), (3, 30)]
    play(db, way)
    assert rows(db, "sales") == [(1, 10), (2, 20)]


def test_a_published_clone_can_be_published_again_until_its_source_changes(db):
    play(db, f"{REPAIR} | {REPLACE} | DELETE FROM trial WHERE id = 1 | {REPLACE} | {REPAIR} | {LOAD}")
    assert sqlstate(db, REPLACE) == "55000"
    db.execute("CREATE OR REPLACE TABLE trial CLONE sales")
    assert rows(db, "trial") == [(2, 20), (3, 30)]


def test_two_tables_that_began_as_clones_can_go_on_swapping(db):
    for _ in range(3):
        play(db, f"{REPAIR} | {SWAP} | {LOAD}")
    assert rows(db, "sales") == [(1, 10), (2, 20), (3, 30), (3, 30)]


@pytest.mark.parametrize(
    "way_back",
    ["CREATE OR REPLACE TABLE trial CLONE second", "DROP TABLE trial; ALTER TABLE second RENAME TO trial"],
)
def test_a_clone_stays_one_when_its_own_clone_takes_its_place(db, way_back):
    play(db, f"CREATE TABLE second CLONE trial | {REPAIR.replace('trial', 'second')} | {way_back} | {LOAD}")
    assert sqlstate(db, REPLACE) == "55000"


def test_a_repair_that_is_published_again_takes_back_no_load(db):
    play(db, f"{REPAIR} | {REPLACE} | {LOAD}")
    assert sqlstate(db, REPLACE) == "55000"


def test_publishing_a_clone_s_past_leaves_its_later_changes_unpublished(db):
    cloned = version(db)
    play(db, f"{REPAIR} | DELETE FROM trial WHERE id = 1 | {REPLACE} AT (VERSION => {cloned + 1}) | {LOAD}")
    assert sqlstate(db, REPLACE) == "55000"


@pytest.mark.parametrize(
    "before", ["DROP TABLE trial", "ALTER TABLE trial RENAME TO other", "CREATE OR REPLACE TABLE trial (n INT)"]
)
def test_a_clone_s_past_counts_after_the_transaction_has_taken_its_name(db, before):
    play(db, f"{REPAIR} | {LOAD}")
    assert sqlstate(db, f"{before}; {REPLACE} AT (VERSION => {version(db)})") == "55000"


def test_a_copy_under_the_source_s_old_name_does_not_level_the_renamed_source(db):
    play(db, f"{LOAD} | ALTER TABLE sales RENAME TO revenue | CREATE TABLE sales CLONE trial | {REPAIR}")
    assert sqlstate(db, "CREATE OR REPLACE TABLE revenue CLONE trial") == "55000"
    db.execute(REPLACE)


def test_a_clone_is_checked_that_was_made_under_its_renamed_source_s_old_name(db):
    play(db, "DROP TABLE trial | ALTER TABLE sales RENAME TO trial")
    db.execute(f"CREATE TABLE sales CLONE sales AT (VERSION => {version(db) - 1})")
    play(db, f"{REPAIR} | {LOAD}")
    assert sqlstate(db, "CREATE OR REPLACE TABLE trial CLONE sales") == "55000"


@pytest.mark.parametrize(
    "stranger", ["CREATE TABLE {0} (n INT)", "CREATE TABLE x (n INT); ALTER TABLE x RENAME TO {0}"]
)
def test_a_stranger_under_the_source_s_name_takes_no_origin_along(db, stranger):
    play(db, f"ALTER TABLE sales RENAME TO revenue | {REPAIR} | {LOAD.replace('sales', 'revenue')}")
    play(db, f"DROP TABLE revenue | {stranger.format('revenue')} | ALTER TABLE revenue RENAME TO report")
    play(db, "CREATE OR REPLACE TABLE report CLONE trial | UNDROP TABLE revenue")
    assert sqlstate(db, "CREATE OR REPLACE TABLE revenue CLONE trial") == "55000"
    db.execute("ALTER TABLE revenue RENAME TO income")
    assert sqlstate(db, "CREATE OR REPLACE TABLE income CLONE trial") == "55000"


@pytest.mark.parametrize("depth", [9, 70])
def test_no_line_of_clones_is_too_long_to_count(db, depth):
    play(db, f"{REPAIR} | {LOAD} | ALTER TABLE trial RENAME TO c0")
    db.execute("; ".join(f"CREATE TABLE c{n + 1} CLONE c{n}" for n in range(depth)))
    db.execute(f"ALTER TABLE c{depth} RENAME TO trial")
    assert sqlstate(db, REPLACE) == "55000"
    db.execute(f"TRUNCATE sales; {REPLACE}")


def random_statement(choose, clones):
    name, other = choose.choice("abcd"), choose.choice(sorted(clones.live))
    made = [f"CREATE OR REPLACE TABLE {name} CLONE {other}"] * 3 + [f"CREATE OR REPLACE TABLE {name} (n INT)"]
    if name in clones.live:
        drops = [f"DROP TABLE {name}"] * 3 if len(clones.live) > 1 else []
        return choose.choice([f"INSERT INTO {name} VALUES (1)"] * 6 + made + drops)
    was_dropped = any(table.name == name for table in clones.tables.values())
    return choose.choice(
        [f"ALTER TABLE {other} RENAME TO {name}"] * 4 + [f"UNDROP TABLE {name}"] * 4 * was_dropped + made
    )


@pytest.mark.parametrize("seed", [0, 5, 11])  # Release 0.5.0 fails the last two.
def test_random_names_are_refused_just_where_that_is_due(db, seed):
    choose, clones, due = random.Random(seed), CloneRule(), 0
    clones.follow("CREATE TABLE a (n INT)")
    db.execute("CREATE TABLE a (n INT)")
    clones.commit(version(db))
    for _ in range(300):
        print(statement := random_statement(choose, clones))
        clones.follow(statement, 1)
        due += clones.is_due
        try:
            db.execute(statement)
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            if REFUSAL not in str(error):
                raise
            clones.refuse()
        else:
            clones.commit(version(db))
    assert due > 0
