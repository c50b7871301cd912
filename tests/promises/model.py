"""The tables as arrays, and each write twice: as SQL, and as what it must do to those arrays."""

import numpy as np

NULL = -1  # Stands for NULL in sales.cust, which is never negative.
COLUMNS = {
    "sales": ("id", "day", "store", "cust", "amount", "tag"),
    "stores": ("store", "region", "rate"),
    "customers": ("cust", "segment"),
}
SCHEMA = (
    "CREATE TABLE sales (id BIGINT, day INT, store INT, cust INT, amount BIGINT, tag TEXT) WITH (file_rows = 60000)",
    "CREATE TABLE stores (store INT, region TEXT, rate INT)",
    "CREATE TABLE customers (cust INT, segment TEXT)",
)


class Table:
    """Never changed in place, so a copy of the dictionary of tables is a snapshot. The text 't7' is held as 7."""

    def __init__(self, columns):
        vars(self).update(columns)

    def __len__(self):
        return len(next(iter(vars(self).values())))

    def where(self, mask):
        return Table({name: values[mask] for name, values in vars(self).items()})

    def plus(self, other):
        return Table({name: np.concatenate([values, vars(other)[name]]) for name, values in vars(self).items()})

    def updated(self, mask, **changes):
        return Table(vars(self) | {name: np.where(mask, new, vars(self)[name]) for name, new in changes.items()})


def empty_tables():
    return {name: Table({column: np.zeros(0, np.int64) for column in names}) for name, names in COLUMNS.items()}


def between(values, low, high):
    return (values >= low) & (values <= high)


def new_sales(first, count, day, spread):
    """A greater `spread` takes columns out of their bounds. Squares hardly compress, so caches put them on disk."""
    i = np.arange(first, first + count)
    cust = np.where(i % 53 == 0, NULL, i * i % 15485863 % (170003 * spread))
    amount = (i * i % 999983 % 1009 - 100) * spread**9
    values = (i, day + (i - first) // 10000, i * i % 99991 % (200 * spread), cust, amount, i % (11 * spread))
    return Table(dict(zip(COLUMNS["sales"], values, strict=True)))


def new_sales_sql(first, count, day, spread):
    return (
        f"SELECT i AS id, {day} + (i - {first}) // 10000 AS day, i * i % 99991 % {200 * spread} AS store,"
        f" CASE WHEN i % 53 <> 0 THEN i * i % 15485863 % {170003 * spread} END AS cust,"
        f" (i * i % 999983 % 1009 - 100) * {spread**9} AS amount, 't' || i % {11 * spread} AS tag"
        f" FROM range({first}, {first + count}) r(i)"
    )


def new_sales_csv(*arguments):
    rows = zip(*vars(new_sales(*arguments)).values(), strict=True)
    return "".join(f"{i},{d},{s},{'' if c == NULL else c},{a},t{t}\n" for i, d, s, c, a, t in rows)


# A write gives its SQL, its table, and a function from all tables to that table's rows and the count of changed ones.


def insert(*rows):
    return f"INSERT INTO sales {new_sales_sql(*rows)}", "sales", lambda t: (t["sales"].plus(new_sales(*rows)), rows[1])


def copy(*rows):
    return "COPY sales FROM STDIN (FORMAT csv)", *insert(*rows)[1:]


def delete(low, high, step):
    def apply(t):
        hit = between(t["sales"].id, low, high) & (t["sales"].id % step == 0)
        return t["sales"].where(~hit), hit.sum()

    return f"DELETE FROM sales WHERE id BETWEEN {low} AND {high} AND id % {step} = 0", "sales", apply


def update(low, high, k):
    """Two of these give different rows in either order."""

    def apply(t):
        s = t["sales"]
        hit = between(s.id, low, high)
        return s.updated(hit, amount=np.fmod(s.amount * 3 + k, 100003), store=(s.store + k) % 230), hit.sum()

    changes = f"amount = (amount * 3 + {k}) % 100003, store = (store + {k}) % 230"
    return f"UPDATE sales SET {changes} WHERE id BETWEEN {low} AND {high}", "sales", apply


def merge(*rows):
    first, count = rows[:2]

    def apply(t):
        s, source = t["sales"], new_sales(*rows)
        s = s.updated(between(s.id, first, first + count - 1), amount=s.amount + 1, tag=s.id % 17)
        return s.plus(source.where(~np.isin(source.id, s.id[s.id < first + count]))), count

    sql = (
        f"MERGE INTO sales s USING ({new_sales_sql(*rows)}) n"
        f" ON s.id = n.id AND s.id BETWEEN {first} AND {first + count}"
        " WHEN MATCHED THEN UPDATE SET amount = s.amount + 1, tag = 't' || s.id % 17"
        " WHEN NOT MATCHED THEN INSERT BY NAME"
    )
    return sql, "sales", apply


def open_stores(first, count, regions):
    """Keys that exist already make the join's key no longer unique."""
    i = np.arange(first, first + count)
    rows = Table({"store": i, "region": i % regions, "rate": i % 5 + 1})
    sql = f"INSERT INTO stores SELECT i, 't' || i % {regions}, i % 5 + 1 FROM range({first}, {first + count}) r(i)"
    return sql, "stores", lambda t: (t["stores"].plus(rows), count)


def replace_stores(count, regions):
    sql = (
        "CREATE OR REPLACE TABLE stores AS SELECT i::INT AS store,"
        f" 't' || i % {regions} AS region, (i % 5 + 1)::INT AS rate FROM range({count}) r(i)"
    )
    return sql, "stores", lambda _: open_stores(0, count, regions)[2](empty_tables())


def close_stores(low, high):
    def apply(t):
        hit = between(t["stores"].store, low, high)
        return t["stores"].where(~hit), hit.sum()

    return f"DELETE FROM stores WHERE store BETWEEN {low} AND {high}", "stores", apply


def move_stores(low, high, region):
    """Reads all of the table that it writes."""

    def apply(t):
        s = t["stores"]
        hit = between(s.store, low, high)
        return s.updated(hit, region=region, rate=s.rate.sum() % 9 + 1), hit.sum()

    changes = f"region = 't{region}', rate = (SELECT sum(rate) FROM stores) % 9 + 1"
    return f"UPDATE stores SET {changes} WHERE store BETWEEN {low} AND {high}", "stores", apply


def add_customers(first, count):
    i = np.arange(first, first + count)
    sql = f"INSERT INTO customers SELECT i, 't' || i % 7 FROM range({first}, {first + count}) r(i)"
    return sql, "customers", lambda t: (t["customers"].plus(Table({"cust": i, "segment": i % 7})), count)


def move_customers(low, high, segment):
    def apply(t):
        hit = between(t["customers"].cust, low, high)
        return t["customers"].updated(hit, segment=segment), hit.sum()

    return f"UPDATE customers SET segment = 't{segment}' WHERE cust BETWEEN {low} AND {high}", "customers", apply


WRITES = {
    write.__name__: write
    for write in (
        *(insert, copy, delete, update, merge),
        *(open_stores, replace_stores, close_stores, move_stores, add_customers, move_customers),
    )
}


def applied(tables, steps):
    """The tables after a transaction's steps, and each step's count of rows."""
    counts = []
    for name, *arguments in steps:
        _, table, apply = WRITES[name](*arguments)
        rows, count = apply(tables)
        tables = tables | {table: rows}
        counts.append(int(count))
    return tables, counts
