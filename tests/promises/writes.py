"""Each write twice: as SQL, and as what it must do to the model.

A write gives its SQL and a function of the tables. That returns the entries that change, of which None removes one, and
the count of changed rows. Beside tables, there are `default` (of sales.bonus), `dropped`, `saved` and `past` versions.
"""

import re

import numpy as np

from tests.promises import grants, policies
from tests.promises.model import (
    BULK_FOLDER,
    COLUMNS,
    SKU_STEP,
    SKUS,
    Table,
    between,
    bulk_sums,
    empty_tables,
    new_sales,
    new_sales_sql,
)

UNCOUNTED = -1
WRITES = {}
OF_ACCESS = grants.CHANGES | policies.CHANGES
TARGET = re.compile(r"\b(sales|stores|customers|products|trial|archive|marked|lines|shops|big_sales)\b")
READING = re.compile(r"DELETE|UPDATE|MERGE")
REDEFINING = re.compile(r"CREATE|ALTER|RESTORE|DROP|UNDROP")


def write(function):
    WRITES[function.__name__] = function
    return function


def sql_of(name, *arguments):
    return (WRITES | OF_ACCESS)[name](*arguments)[0]


def may_conflict(step, rival):
    """Whether a transaction's step can fail because another commit has the step `rival`."""
    ours, theirs = sql_of(*step), sql_of(*rival)
    targets = [TARGET.findall(sql)[:1] for sql in (ours, theirs)]
    if not targets[0] or targets[0] != targets[1] or rival[0] in OF_ACCESS:
        return False
    return bool(READING.match(ours) or REDEFINING.match(theirs))


def applied(tables, steps):
    """The tables after a transaction's steps, and each step's count of rows."""
    counts = []
    for name, *arguments in steps:
        changes, count = ({}, UNCOUNTED) if name in OF_ACCESS else WRITES[name](*arguments)[1](tables)
        tables = {name: value for name, value in (tables | changes).items() if value is not None}
        counts.append(int(count))
    return tables, counts


def appending(table, rows):
    return lambda t: ({table: t[table].plus(rows)}, len(rows))


def deleting(table, condition):
    def apply(t):
        hit = condition(t[table])
        return {table: t[table].where(~hit)}, hit.sum()

    return apply


def updating(table, condition, changes):
    def apply(t):
        hit = condition(t[table])
        return {table: t[table].updated(hit, **changes(t[table]))}, hit.sum()

    return apply


def with_bonus(rows, bonus):
    return Table(vars(rows) | {"bonus": np.full(len(rows), bonus)})


def with_default(t, rows):
    return with_bonus(rows, t["default"]) if "default" in t else rows


@write
def insert(*rows):
    sql = f"INSERT INTO sales BY NAME {new_sales_sql(*rows)}"
    return sql, lambda t: appending("sales", with_default(t, new_sales(*rows)))(t)


@write
def copy(*rows):
    return f"COPY sales ({', '.join(COLUMNS['sales'])}) FROM STDIN (FORMAT csv)", insert(*rows)[1]


@write
def delete(low, high, step, table="sales"):
    sql = f"DELETE FROM {table} WHERE id BETWEEN {low} AND {high} AND id % {step} = 0"
    return sql, deleting(table, lambda s: between(s.id, low, high) & (s.id % step == 0))


@write
def update(low, high, k, table="sales"):
    """Two of these give different rows in either order."""
    changes = f"amount = (amount * 3 + {k}) % 100003, store = (store + {k}) % 230"
    return f"UPDATE {table} SET {changes} WHERE id BETWEEN {low} AND {high}", updating(
        table,
        lambda s: between(s.id, low, high),
        lambda s: {"amount": np.fmod(s.amount * 3 + k, 100003), "store": (s.store + k) % 230},
    )


@write
def merge(*rows):
    first, count = rows[:2]

    def apply(t):
        s, source = t["sales"], with_default(t, new_sales(*rows))
        hit = between(s.id, first, first + count - 1)
        s = s.updated(hit, amount=s.amount + 1, tag=s.id % 17)
        return {"sales": s.plus(source.where(~np.isin(source.id, s.id[hit])))}, count

    sql = (
        f"MERGE INTO sales s USING ({new_sales_sql(*rows)}) n"
        f" ON s.id = n.id AND s.id BETWEEN {first} AND {first + count}"
        " WHEN MATCHED THEN UPDATE SET amount = s.amount + 1, tag = 't' || s.id % 17"
        " WHEN NOT MATCHED THEN INSERT BY NAME"
    )
    return sql, apply


@write
def reconcile(first, count, store):
    """The subquery is constant, so that the write reads one table. Rows that it leaves unmatched must stay."""
    sql = (
        f"MERGE INTO sales s USING range({first}, {first + count}) n(id) ON s.id = n.id"
        f" AND s.id BETWEEN {first} AND {first + count} AND s.store IN (SELECT i FROM range({store}) r(i))"
        " WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN DO NOTHING"
    )
    return sql, deleting("sales", lambda s: between(s.id, first, first + count - 1) & (s.store < store))


@write
def open_stores(first, count, regions):
    """Keys that exist already make the join's key no longer unique."""
    i = np.arange(first, first + count)
    sql = f"INSERT INTO stores SELECT i, 't' || i % {regions}, i % 5 + 1 FROM range({first}, {first + count}) r(i)"
    return sql, appending("stores", Table({"store": i, "region": i % regions, "rate": i % 5 + 1}))


@write
def replace_stores(count, regions, how="OR REPLACE"):
    sql = (
        f"CREATE {how} TABLE stores AS SELECT i::INT AS store,"
        f" 't' || i % {regions} AS region, (i % 5 + 1)::INT AS rate FROM range({count}) r(i)"
    )
    return sql, lambda _: open_stores(0, count, regions)[1](empty_tables())


@write
def close_stores(low, high):
    sql = f"DELETE FROM stores WHERE store BETWEEN {low} AND {high}"
    return sql, deleting("stores", lambda s: between(s.store, low, high))


@write
def move_stores(low, high, region):
    """Reads all of the table that it writes."""
    changes = f"region = 't{region}', rate = (SELECT sum(rate) FROM stores) % 9 + 1"
    return f"UPDATE stores SET {changes} WHERE store BETWEEN {low} AND {high}", updating(
        "stores", lambda s: between(s.store, low, high), lambda s: {"region": region, "rate": s.rate.sum() % 9 + 1}
    )


@write
def refill_stores(version, store):
    """After a DELETE in its transaction, also the newest version must give the committed rows."""
    sql = f"INSERT INTO stores SELECT * FROM stores AT (VERSION => {version}) WHERE store <> {store}"

    def apply(t):
        old = t["past"][version]["stores"]
        return appending("stores", old.where(old.store != store))(t)

    return sql, apply


@write
def stage(*rows):
    return f"CREATE TEMP TABLE staging AS {new_sales_sql(*rows)}", lambda _: ({}, UNCOUNTED)


@write
def insert_staged(*rows):
    return "INSERT INTO sales BY NAME FROM staging", insert(*rows)[1]


@write
def drop_staging():
    return "DROP TABLE staging", lambda _: ({}, UNCOUNTED)


@write
def savepoint():
    return "SAVEPOINT s", lambda t: ({"saved": t}, UNCOUNTED)


@write
def roll_back_to():
    return "ROLLBACK TO s", lambda t: (dict.fromkeys(t) | t["saved"], UNCOUNTED)


@write
def add_customers(first, count):
    i = np.arange(first, first + count)
    sql = f"INSERT INTO customers SELECT i, 't' || i % 7 FROM range({first}, {first + count}) r(i)"
    return sql, appending("customers", Table({"cust": i, "segment": i % 7}))


@write
def move_customers(low, high, segment):
    sql = f"UPDATE customers SET segment = 't{segment}' WHERE cust BETWEEN {low} AND {high}"
    return sql, updating("customers", lambda c: between(c.cust, low, high), lambda _: {"segment": segment})


@write
def add_products(count):
    i = np.arange(count)
    sql = f"INSERT INTO products SELECT i * {SKU_STEP}, 't' || i % 23, i % 5 FROM range({count}) r(i)"
    return sql, appending("products", Table({"sku": i, "brand": i % 23, "weight": i % 5}))


def skus_between(low, high):
    return f"sku BETWEEN {low * SKU_STEP} AND {high * SKU_STEP}", lambda p: between(p.sku, low, high)


@write
def rebrand(low, high, k):
    where, condition = skus_between(low, high)
    sql = f"UPDATE products SET brand = 't' || (sku // {SKU_STEP} + {k}) % 23 WHERE {where}"
    return sql, updating("products", condition, lambda p: {"brand": (p.sku + k) % 23})


@write
def retire(low, high):
    where, condition = skus_between(low, high)
    return f"DELETE FROM products WHERE {where}", deleting("products", condition)


@write
def renumber(k):
    """Gives every sale another product, or none, in a table of the same size."""
    sql = f"UPDATE products SET sku = (sku + {k * SKU_STEP}) % {SKUS * SKU_STEP}"
    return sql, updating("products", lambda p: p.sku >= 0, lambda p: {"sku": (p.sku + k) % SKUS})


@write
def add_bonus(default):
    sql = f"ALTER TABLE sales ADD COLUMN bonus INT DEFAULT {default}"
    return sql, lambda t: ({"sales": with_bonus(t["sales"], default), "default": default}, UNCOUNTED)


@write
def set_default(default):
    return f"ALTER TABLE sales ALTER bonus SET DEFAULT {default}", lambda _: ({"default": default}, UNCOUNTED)


@write
def raise_bonus(low, high):
    sql = f"UPDATE sales SET bonus = bonus + id % 7 WHERE id BETWEEN {low} AND {high}"
    return sql, updating("sales", lambda s: between(s.id, low, high), lambda s: {"bonus": s.bonus + s.id % 7})


@write
def widen_bonus():
    return "ALTER TABLE sales ALTER bonus TYPE BIGINT", lambda _: ({}, UNCOUNTED)


@write
def drop_bonus():
    def apply(t):
        return {"sales": Table({name: vars(t["sales"])[name] for name in COLUMNS["sales"]}), "default": None}, UNCOUNTED

    return "ALTER TABLE sales DROP COLUMN IF EXISTS bonus", apply


@write
def restore(version, table):
    names = [table, "default"] if table == "sales" else [table]
    sql = f"RESTORE TABLE {table} TO VERSION {version}"
    return sql, lambda t: ({name: t["past"][version].get(name) for name in names}, UNCOUNTED)


@write
def clone(version):
    sql = f"CREATE TABLE trial CLONE sales AT (VERSION => {version})"
    return sql, lambda t: ({"trial": t["past"][version]["sales"]}, UNCOUNTED)


@write
def drop_trial():
    return "DROP TABLE IF EXISTS trial", lambda t: ({"trial": None, "dropped": t.get("trial")}, UNCOUNTED)


@write
def undrop():
    return "UNDROP TABLE trial", lambda t: ({"trial": t["dropped"]}, UNCOUNTED)


@write
def add_lines(first, count, day, spread, table="lines"):
    rows = first, count, day, spread
    return f"INSERT INTO {table} {new_sales_sql(*rows)}", lambda t: appending(table, new_sales(*rows))(t)


@write
def open_shops(count):
    i = np.arange(count)
    sql = f"INSERT INTO shops SELECT i, 't' || i % 6 FROM range({count}) r(i)"
    return sql, appending("shops", Table({"store": i, "region": i % 6}))


@write
def move_shop(store, region):
    sql = f"UPDATE shops SET region = 't{region}' WHERE store = {store}"
    return sql, updating("shops", lambda d: d.store == store, lambda _: {"region": region})


@write
def close_shop(store):
    return f"DELETE FROM shops WHERE store = {store}", deleting("shops", lambda d: d.store == store)


@write
def reopen_shop(store, region):
    def apply(t):
        rows = Table({"store": np.array([store]), "region": np.array([region])})
        return appending("shops", rows.where(~np.isin(rows.store, t["shops"].store)))(t)

    source = f"(SELECT {store} AS store, 't{region}' AS region) n"
    return f"MERGE INTO shops d USING {source} ON d.store = n.store WHEN NOT MATCHED THEN INSERT BY NAME", apply


@write
def fork(version, is_named=True):
    """A clone that names no version gets that of its transaction."""
    sql = f"CREATE OR REPLACE TABLE fix CLONE lines{f' FOR VERSION AS OF {version}' * is_named}"
    return sql, lambda t: (dict.fromkeys(["fix", "fix's base"], t["past"][version]["lines"]), UNCOUNTED)


def both_have_changed_a_row(t):
    """No two lines have one ID, so their values tell them apart without _loaded_version."""
    return len(t["fix's base"].surplus(t["fix"]).surplus(t["lines"])) > 0


@write
def publish():
    def apply(t):
        base, fix = t["fix's base"], t["fix"]
        return {"lines": t["lines"].surplus(base.surplus(fix)).plus(fix.surplus(base))}, UNCOUNTED

    return "ALTER TABLE lines PUBLISH fix", apply


@write
def create_tag(name, version):
    return f"CREATE TAG {name} AS OF VERSION {version}", lambda _: ({}, UNCOUNTED)


@write
def drop_tag(name):
    return f"DROP TAG IF EXISTS {name}", lambda _: ({}, UNCOUNTED)


@write
def replace_marked(*rows):
    sql = f"CREATE OR REPLACE TABLE marked WITH (auto_compact = false) AS {new_sales_sql(*rows)}"
    return sql, lambda _: ({"marked": new_sales(*rows)}, UNCOUNTED)


@write
def replace_view(floor):
    sql = f"CREATE OR REPLACE VIEW big_sales AS SELECT day, tag, amount FROM sales WHERE amount > {floor}"
    return sql, lambda _: ({"big_sales": Table({"floor": np.array([floor])})}, UNCOUNTED)


def archiving(count, extra):
    def apply(t):
        sums = bulk_sums(count)
        return {"archive": t["archive"].plus(sums.updated(True, amount=sums.amount + extra * sums.count))}, count

    return apply


@write
def bulk_copy(count):
    return f"COPY archive FROM '{BULK_FOLDER}/*.parquet'", archiving(count, 0)


@write
def bulk_iceberg(count):
    return f"COPY archive FROM '{BULK_FOLDER}/table/metadata/v1.metadata.json'", archiving(count, 0)


@write
def bulk_insert(count, extra):
    return f"INSERT INTO archive SELECT id, day, amount + {extra}, noise FROM staged", archiving(count, extra)


@write
def truncate_archive():
    return "TRUNCATE archive", lambda _: ({"archive": empty_tables()["archive"]}, UNCOUNTED)
