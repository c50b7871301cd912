"""The workload's rows. Each write adds one batch, whose number decides all its values, so a read that returns three
sums for each batch shows exactly which writes it saw, and whether it saw each of them whole and once."""

import functools

MODULUS = 1_000_003
COLUMNS = "batch BIGINT NOT NULL, i BIGINT NOT NULL, amount BIGINT NOT NULL"
# The rows that a file may hold. `shards` has many small files, and `bulk` has files of several row groups.
FILE_ROWS = {"orders": 100, "payments": 100, "shards": 1_000, "bulk": 400_000, "chain": 100}
# The tables of `repairers`. The first always exists, and the second is its clone.
REPAIRED = ("stock", "trial")
CREATED = FILE_ROWS | {"stock": 200}
# Compaction sorts these within periods.
SORTED = ("payments", "stock")
# Each has a summary, and a copy that is sorted by this column and serves the values below this one.
SLICES = {"payments": ("i", 20), "shards": ("amount", 50_000), "stock": ("i", 10)}
DERIVED = [
    f"CREATE SUMMARY {table}_sums AS SELECT batch, count(*), sum(i), sum(amount) FROM {table} GROUP BY batch"
    for table in SLICES
] + [
    f"CREATE SORTED COPY {table}_sorted AS SELECT batch, i, amount FROM {table} ORDER BY {column}"
    for table, (column, _) in SLICES.items()
]
# A policy shows this user the rows of `stock` and of its clones whose `i` is among these, which change with `chain`.
GUEST = {"user": "guest", "password": "guest-password"}
SHOWN = "SELECT amount * 3 % 32 FROM chain ORDER BY amount DESC LIMIT 12"
POLICY = ["ALTER TABLE stock ENABLE ROW LEVEL SECURITY", f"CREATE POLICY some ON stock USING (i IN ({SHOWN}))"]

# Only in runs with --chosen. It is large enough for Varve to choose its order, a sorted copy and summaries.
VISITS, VISIT_ROWS = "visits", 4_100_000
VISIT_KEYS = {"shop": 40, "item": 501}  # Each is `i` modulo its number.
CREATE_VISITS = f"CREATE TABLE {VISITS} ({COLUMNS}, day DATE, shop INTEGER, item INTEGER, a BIGINT, b BIGINT, c BIGINT)"


def amount(batch, i):
    return (7 * i * i + batch) % MODULUS


@functools.cache
def digest(batch, rows):
    return [rows, rows * (rows - 1) // 2, sum(amount(batch, i) for i in range(rows))]


def digest_of_key(rows, key, value):
    """Of a batch's visits with that value."""
    numbers = range(value, rows, VISIT_KEYS[key])
    return [len(numbers), sum(numbers)]


def as_csv(batch, numbers):
    return "batch,i,amount\n" + "".join(f"{batch},{i},{amount(batch, i)}\n" for i in numbers)


def insert(table, batch, rows):
    """A row of `chain` holds the number of rows before it, so its writers read their target."""
    if table == "chain":
        return f"INSERT INTO chain SELECT {batch}, 0, count(*) FROM chain"
    values = [str(batch), "i", f"(7 * i * i + {batch}) % {MODULUS}"]
    if table == VISITS:
        values += ["DATE '2026-01-05' + (i >> 17)::INTEGER", *(f"i % {count}" for count in VISIT_KEYS.values())]
        values += [f"hash(i + {salt}) >> 24" for salt in range(3)]  # These make room for a copy in the budget.
    return f"INSERT INTO {table} SELECT {', '.join(values)} FROM range({rows}) t(i)"


def insert_values(table, batch, numbers):
    return f"INSERT INTO {table} VALUES " + ", ".join(f"({batch}, {i}, {amount(batch, i)})" for i in numbers)


def in_slices(table):
    """All its rows, of which its sorted copy can give a part."""
    column, bound = SLICES[table]
    rows = f"SELECT batch, i, amount FROM {table} WHERE {column}"
    return f"({rows} < {bound} UNION ALL {rows} >= {bound})"


def through_joins(table):
    """All its rows, by way of a join that gives a key set, and of one that is unused and repeats no row."""
    rows = f"SELECT t.batch, t.i, t.amount FROM {table} t LEFT JOIN chain c ON c.amount = t.i WHERE t.i"
    keys = "(SELECT amount FROM chain WHERE amount % 8 > 0)"
    return f"({rows} IN {keys} UNION ALL {rows} NOT IN {keys})"


def sums_of(rows):
    """What `summary` gives for these rows."""
    sums = {}
    for batch, i, value, *_ in rows:
        count, sum_i, sum_amount = sums.get(batch, (0, 0, 0))
        sums[batch] = count + 1, sum_i + i, sum_amount + value
    return [[batch, *values] for batch, values in sums.items()]


def summary(tables, at="", min_batch=0, slow=False):
    """Two tables are joined, which keeps the batches that both have. `slow` adds work for each row, and drops none."""
    source = f"{tables[0]} a {at}" + "".join(f" JOIN {table} b {at} USING (batch, i)" for table in tables[1:])
    work = " AND md5(a.amount::VARCHAR) <> ''" if slow else ""
    sums = "count(*), sum(i)::BIGINT, sum(a.amount)::BIGINT"
    return f"SELECT batch, {sums} FROM {source} WHERE batch >= {min_batch}{work} GROUP BY batch"
