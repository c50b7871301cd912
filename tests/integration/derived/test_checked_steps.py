"""Whatever a step makes must equal a fresh build. The cluster checks that, so these tests only make history."""

import os
import random

import pytest

from tests.support.cluster import FALLBACK_MARK
from tests.support.metrics import count
from tests.support.summaries import SHORT_HASHES, checked
from tools.local_cluster import wait_until

ROWS = 24_000
STAR = """{} LEFT JOIN products USING (code) LEFT JOIN makers USING (maker) LEFT JOIN cards USING (card)
    LEFT JOIN seasons USING (day)"""
OF_SALES = "table_name IN ('sales', current_schema() || '.sales')"
SUMMARIES = {
    "places": f"SELECT place, count(*), sum(units), min(line) FROM {STAR} GROUP BY 1",
    "countries": f"SELECT country, tier, sum(units), sum(weight) FROM {STAR} GROUP BY 1, 2",
    "baskets": f"SELECT day::text, tier, count(DISTINCT basket), max(units) FROM {STAR} GROUP BY day, tier",
    "sets": f"SELECT shop, season, distinct_set(basket), max(note) FROM {STAR} GROUP BY 1, 2",
    "prices": "SELECT shop, 'EUR ' || sum(price) FROM {} GROUP BY 1",
    "taxes": "SELECT shop, units, sum(tax) FROM {} GROUP BY 1, 2",
}


# Labels that differ in two digits, and UUIDs whose halves are exchanged, often have the same hash.
def code(n):
    return f"'SKU-000' || ({n}) % 10 || '-00000' || lpad((({n}) / 10)::text, 2, '0')"


def place(n):
    return f"'Row ' || 1 + ({n}) % 9 || ' Shelf ' || 1 + ({n}) / 9 % 9"


def card(n):
    return f"(lpad((({n}) % 12 + 8)::text, 16, '0') || '8' || lpad((({n}) / 12)::text, 15, '0'))::uuid"


def day(n):
    return f"CASE {n} WHEN 0 THEN DATE '-infinity' WHEN 1 THEN DATE 'infinity' ELSE DATE '2026-01-01' + ({n}) END"


def lines(first, end):
    """The weights are sums of halves, which add up alike in any order."""
    return f"""SELECT n, {day("n / 4 % 23")}, {place("n / 4 % 29")}, {code("n * 7 % 331")}, {card("n / 4 % 139")},
        n / 4, n % 5, n % 3, 2.5, n % 11 * 0.5::float8, 'a' FROM generate_series({first}, {end - 1}) g(n)"""


def declare(db):
    declared = {name for (name,) in db.execute(f"SELECT name FROM sys.derived WHERE {OF_SALES}")}
    for name in SUMMARIES.keys() - declared:
        db.execute(f"CREATE SUMMARY {name} AS {SUMMARIES[name].format('sales')}")
    db.execute("OPTIMIZE sales")


def set_up(db):
    db.execute(f"""CREATE TABLE sales (line int NOT NULL, day date NOT NULL, shop text NOT NULL, code text, card uuid,
            basket int NOT NULL, units int NOT NULL, tax int, price numeric, weight float8, note char(3))
            WITH (auto_compact = false);
        INSERT INTO sales {lines(0, ROWS)};
        CREATE TABLE products AS SELECT {code("n")} AS code, {place("n")} AS place, n % 20 AS maker
            FROM generate_series(0, 299) g(n);
        CREATE TABLE makers AS SELECT n AS maker, {place("n * 5")} AS country FROM generate_series(0, 18) g(n);
        CREATE TABLE cards AS SELECT {card("n")} AS card, {place("n % 12 * 7")} AS tier
            FROM generate_series(0, 119) g(n);
        CREATE TABLE seasons AS SELECT {day("n")} AS day, {card("n % 3 * 11 + 1")} AS season
            FROM generate_series(1, 20) g(n)""")
    declare(db)
    # The planner makes a key whole if it doubts that the looked-up table's is unique, and no map would then be tested.
    keys = str(db.execute(f"SELECT definition FROM sys.derived WHERE {OF_SALES}").fetchall())
    assert all(key in keys for key in ["products.place", "makers.country", "cards.tier", "seasons.season"])


def served(db, table="sales"):
    queries = (query.format(table).replace("distinct_set(", "count(DISTINCT ") for query in SUMMARIES.values())
    return set().union(*(checked(db, query) for query in queries))


def writes(rng):
    """Gives one write of each kind."""
    some = rng.randrange

    def few():
        return rng.choice([
            f"line % 997 = {some(997)}",
            f"basket = {some(ROWS // 4)}",
            f"code = {code(some(331))}",
            f"card = {card(some(139))}",
        ])  # fmt: skip

    def new_key(table, key, value):
        return f"UPDATE {table} SET {key} = {value} WHERE NOT EXISTS (FROM {table} WHERE {key} = {value}) AND {key} = "

    changes = [
        f"code = {code(some(331))}", f"card = {card(some(139))}", f"day = {day(some(23))}", "code = NULL, card = NULL",
        f"shop = {place(some(81))}", "units = 0, tax = NULL, weight = 9", f"price = round(price, {some(2, 7)})",
        f"basket = {some(ROWS // 4)}", "note = 'b'",
    ]  # fmt: skip
    first = some(2 * ROWS)
    return [
        *(f"UPDATE sales SET {change} WHERE {few()}" for change in changes),
        f"DELETE FROM sales WHERE {few()}",
        f"INSERT INTO sales {lines(first, first + 12)}",
        f"UPDATE products SET place = {place(some(81))} WHERE code = {code(some(300))}",
        f"UPDATE products SET maker = {some(20)} WHERE code = {code(some(300))}",
        f"DELETE FROM products WHERE code = {code(some(300))}",
        f"UPDATE makers SET country = {place(some(81))} WHERE maker = {some(19)}",
        f"UPDATE cards SET tier = {place(some(81))} WHERE card = {card(some(120))}",
        new_key("products", "code", code(some(300, 331))) + code(some(300)),
        new_key("cards", "card", card(some(120, 139))) + card(some(120)),
        new_key("seasons", "day", day(0)) + day(1),
        # A summary with the places of a number takes large steps anyway. This makes the others take one.
        f"INSERT INTO sales {lines(2 * ROWS, 5 * ROWS)}"
        if rng.random() < 0.5
        else "UPDATE sales SET units = 4 - units",
    ]


def change_and_take_back(db, change):
    """A clone and a restored table both step across whatever has become of the files meanwhile."""
    db.execute(f"INSERT INTO sales {lines(0, 4)}")
    (before,) = db.execute("SHOW varve.version").fetchone()
    for statement in ["CREATE TABLE backup CLONE sales", change, "OPTIMIZE sales", "OPTIMIZE backup"]:
        db.execute(statement)
    served(db, "backup")
    db.execute(f"RESTORE TABLE sales TO VERSION {before}")
    declare(db)


@pytest.mark.parametrize("hashes", ["whole", "short"])
@pytest.mark.parametrize("seed", range(int(os.environ.get("VARVE_SUMMARY_SEEDS", "1"))))
def test_steps_over_labels_and_uuids_equal_builds(make_cluster, hashes, seed):
    cluster, rng = make_cluster(env=SHORT_HASHES if hashes == "short" else {}), random.Random(seed)
    with cluster.connect(options="-c result_reuse=off") as db:
        set_up(db)
        history = writes(rng)
        rng.shuffle(history)
        for write in history:
            db.execute(f"SET masks = {rng.choice(['always', 'never'])}")
            db.execute(write)
            if rng.random() < 0.3:
                db.execute("OPTIMIZE sales")
        db.execute("OPTIMIZE sales")
        assert served(db) == set(SUMMARIES)
        assert count(cluster, "summary_checks") >= count(cluster, "summary_steps") > len(history)


def test_steps_across_changed_columns_equal_builds(make_cluster):
    cluster = make_cluster()
    with cluster.connect(options="-c result_reuse=off") as db:
        changes = [*(f"DROP {column}" for column in ["tax", "shop", "weight", "basket"]), "ALTER tax TYPE bigint"]
        for number, change in enumerate(changes):
            db.execute(f"CREATE SCHEMA s{number}; SET search_path = s{number}")
            set_up(db)
            change_and_take_back(db, f"ALTER TABLE sales {change}")
            assert served(db) == set(SUMMARIES)
        assert count(cluster, "summary_checks") >= count(cluster, "summary_steps") > 0


BY_PLACE = "SELECT place, sum(units) FROM sales JOIN items USING (item) GROUP BY 1"
# With one bit, digests take most classes for one. Keys that are integers need none.
WRONG_STEPS = {"VARVE_TEST_DIGEST_BITS": "1"}


def spoil_a_step(db):
    db.execute(f"""CREATE TABLE items AS SELECT n AS item, {place("n")} AS place FROM generate_series(0, 80) g(n);
        CREATE TABLE sales AS SELECT n % 81 AS item, 1 AS units FROM generate_series(1, 8100) g(n);
        CREATE SUMMARY by_place AS {BY_PLACE}""")
    db.execute("OPTIMIZE sales")
    db.execute("INSERT INTO sales SELECT item, 1 FROM items")
    db.execute("OPTIMIZE sales")


@pytest.mark.parametrize("mode", ["each_step", "often"])
def test_a_wrong_state_is_found_reported_and_built_again(make_cluster, mode):
    cluster = make_cluster(env=WRONG_STEPS | {"VARVE_TEST_CHECK_STATES": mode})
    with cluster.connect(options="-c result_reuse=off") as db:
        spoil_a_step(db)
        wait_until(lambda: count(cluster, "summary_builds") >= 2, "a second build")
        wait_until(lambda: db.execute("SELECT serves_now FROM sys.derived").fetchone()[0], "its state")
        assert checked(db, BY_PLACE) == {"by_place"}
        assert count(cluster, "summary_differences") > 0
    with pytest.raises(AssertionError, match=f"{FALLBACK_MARK}summary by_place is wrong"):
        cluster.close()


def test_a_running_cluster_finds_no_difference_in_right_states(make_cluster):
    """Those states have tails, masks and names that a commit has completed."""
    cluster, rng = make_cluster(env={"VARVE_TEST_CHECK_STATES": "often"}), random.Random(0)
    with cluster.connect() as db:
        set_up(db)
        for shop in rng.sample(range(29), 6):
            checks = count(cluster, "summary_checks")
            db.execute(f"UPDATE sales SET units = units + 1, tax = 7, price = price + 1 WHERE shop = {place(shop)}")
            db.execute(f"INSERT INTO sales {lines(shop, shop + 9)}")
            wait_until(lambda checks=checks: count(cluster, "summary_checks") > checks, "a check")
        assert count(cluster, "summary_differences") == 0


def test_the_rounding_of_floats_is_no_difference(make_cluster):
    cluster = make_cluster()
    rows = """SELECT n, n % 7 AS shop, CASE WHEN n % 7 > 0 THEN sin(n) * 10.0::float8 ^ (n % 17) END AS x,
        cos(n)::real AS y FROM generate_series({}, {}) g(n)"""
    with cluster.connect() as db:
        db.execute(f"""CREATE TABLE t AS {rows.format(1, 50000)};
            CREATE SUMMARY sums AS SELECT sum(x), sum(y), sum(x * y), min(x), max(y) FROM t GROUP BY shop""")
        for write in [
            f"INSERT INTO t {rows.format(50001, 50500)}",
            "INSERT INTO t SELECT -n, shop, -x, -y FROM t WHERE shop = 1",
            "INSERT INTO t VALUES (0, 2, 'NaN', 0), (0, 3, 'Infinity', 1), (0, 4, '-0', '-Infinity')",
            "DELETE FROM t WHERE n % 100 = 1",
        ]:
            db.execute("OPTIMIZE t")
            db.execute(write)
        db.execute("OPTIMIZE t")
        assert count(cluster, "summary_checks") >= 4
        assert count(cluster, "summary_differences") == 0
