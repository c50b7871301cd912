"""The tables as arrays, and their rows twice: as SQL, and as those arrays."""

import functools

import numpy as np

NULL = -1  # Stands for NULL in sales.cust, which is never negative.
SKUS = 50_000
SKU_STEP = 1_000_003  # The arrays hold a SKU's number, and the tables this multiple, which no array can index.
BULK_FOLDER = "s3://lake/in"
BULK_OBJECTS = 6
BULK_DAYS = 50
COLUMNS = {
    "sales": ("id", "day", "store", "cust", "amount", "tag", "sku"),
    "lines": ("id", "day", "store", "cust", "amount", "tag", "sku"),  # It changes seldom enough for summaries to last.
    "shops": ("store", "region"),
    "stores": ("store", "region", "rate"),
    "customers": ("cust", "segment"),
    "products": ("sku", "brand", "weight"),
    "archive": ("day", "count", "amount", "id"),  # Too large to hold, so each load adds its sums by day.
}
SCHEMA = (
    "CREATE TABLE sales (id BIGINT, day INT, store INT, cust INT, amount BIGINT, tag TEXT, sku BIGINT)"
    " WITH (file_rows = 245760)",
    "CREATE TABLE lines (id BIGINT, day INT, store INT, cust INT, amount BIGINT, tag TEXT, sku BIGINT)"
    " WITH (file_rows = 30000)",
    "CREATE TABLE shops (store INT, region TEXT)",
    "CREATE TABLE stores (store INT, region TEXT, rate INT)",
    "CREATE TABLE customers (cust INT, segment TEXT)",
    "CREATE TABLE products (sku BIGINT, brand TEXT, weight INT)",
    "CREATE TABLE staged (id BIGINT, day INT, amount BIGINT, noise BIGINT)",
    "CREATE TABLE archive (id BIGINT, day INT, amount BIGINT, noise BIGINT) WITH (cluster_by = 'day')",
)
LAYOUT = (
    "ALTER TABLE sales SET (cluster_by = 'period(day, 14), store, day')",
    "CREATE SORTED COPY by_brand AS SELECT day, store, amount FROM sales JOIN products USING (sku) ORDER BY brand",
    "CREATE SORTED COPY by_store AS SELECT id, day, amount, tag FROM sales ORDER BY store",
    "CREATE SUMMARY daily AS SELECT day, tag, count(*), sum(amount) FROM sales GROUP BY 1, 2",
    "CREATE SUMMARY daily_weights AS SELECT day, weight, count(*), sum(amount)"
    " FROM sales LEFT JOIN products USING (sku) GROUP BY 1, 2",
    "ALTER TABLE lines SET (cluster_by = 'period(day, 7), store, day')",
    "CREATE SUMMARY visits AS SELECT count(DISTINCT id), count(DISTINCT sku), sum(id)"
    " FROM lines JOIN shops USING (store) GROUP BY day, store, region",
    "CREATE SUMMARY receipts AS SELECT min(day), max(day), min(store), max(store) FROM lines GROUP BY cust",
)
ID_SUMS = "VIEW id_sums AS SELECT day, sum(id * 2) AS ids FROM lines GROUP BY 1"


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

    def surplus(self, other):
        """Its rows that `other` lacks, as EXCEPT ALL gives them."""
        ours, theirs = self.hashes(), np.sort(other.hashes())
        order = np.argsort(ours)
        ours = ours[order]
        earlier_copies = np.arange(len(ours)) - np.searchsorted(ours, ours)
        their_copies = np.searchsorted(theirs, ours, "right") - np.searchsorted(theirs, ours)
        return self.where(order[earlier_copies >= their_copies])

    def hashes(self):
        mixed = np.zeros(len(self), np.uint64)
        for values in vars(self).values():
            mixed = (mixed ^ values.astype(np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
            mixed ^= mixed >> np.uint64(29)
        return mixed


def empty_tables():
    return {name: Table({column: np.zeros(0, np.int64) for column in names}) for name, names in COLUMNS.items()}


def between(values, low, high):
    return (values >= low) & (values <= high)


def new_sales(first, count, day, spread):
    """A greater `spread` takes columns out of their bounds. Squares hardly compress, so caches put them on disk."""
    i = np.arange(first, first + count)
    cust = np.where(i % 53 == 0, NULL, i * i % 15485863 % (170003 * spread))
    amount = (i * i % 999983 % 1009 - 100) * spread**9
    store, sku = i * i % 99991 % (200 * spread), i * i % 1299709 % SKUS
    values = (i, day + (i - first) // 10000, store, cust, amount, i % (11 * spread), sku)
    return Table(dict(zip(COLUMNS["sales"], values, strict=True)))


def new_sales_sql(first, count, day, spread):
    return (
        f"SELECT i AS id, {day} + (i - {first}) // 10000 AS day, i * i % 99991 % {200 * spread} AS store,"
        f" CASE WHEN i % 53 <> 0 THEN i * i % 15485863 % {170003 * spread} END AS cust,"
        f" (i * i % 999983 % 1009 - 100) * {spread**9} AS amount, 't' || i % {11 * spread} AS tag,"
        f" i * i % 1299709 % {SKUS} * {SKU_STEP} AS sku FROM range({first}, {first + count}) r(i)"
    )


def new_sales_csv(*arguments):
    rows = zip(*vars(new_sales(*arguments)).values(), strict=True)
    return "".join(
        f"{i},{day},{store},{'' if cust == NULL else cust},{amount},t{tag},{sku * SKU_STEP}\n"
        for i, day, store, cust, amount, tag, sku in rows
    )


@functools.cache
def bulk_sums(count):
    ids = [np.arange(day, count, BULK_DAYS) for day in range(BULK_DAYS)]
    sums = np.array([(day, len(i), (i * i % 999983).sum(), i.sum()) for day, i in enumerate(ids)])
    return Table(dict(zip(COLUMNS["archive"], sums.T, strict=True)))


def bulk_exports_sql(count):
    """The noise makes the objects large enough for workers to load them."""
    for part in range(BULK_OBJECTS):
        yield (
            f"COPY (SELECT i AS id, i % {BULK_DAYS} AS day, i * i % 999983 AS amount, (hash(i) >> 1)::BIGINT AS noise"
            f" FROM range({part}, {count}, {BULK_OBJECTS}) r(i)) TO '{BULK_FOLDER}/{part}.parquet'"
        )
